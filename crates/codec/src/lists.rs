//! Many short lists of ascending positions, such as the neighbours of consecutive points of an index.
//!
//! A list's gaps are of all sizes, since a tree's order keeps most near points together and parts some widely. So each gap
//! is told by a Huffman code of its length in bits, and then by its bits below the leading one. A list's first position is
//! told in the same way, by its difference from that of the list before.

use std::cmp::Reverse;

use crate::bits::{BitReader, BitWriter, fold_sign, unfold_sign};

/// A step has fewer than this many bits below its leading one. That number is its *size*.
const SIZES: usize = 34;
/// The longest code, which keeps the decoder's table small.
const CODE_BITS_MAX: u32 = 10;
/// The width of the field that gives a code's length.
const LENGTH_BITS: u32 = 4;

/// Encodes lists that strictly ascend, given end to end. The caller stores their `counts`.
pub fn write_lists(counts: &[u32], mut positions: &[u32]) -> Vec<u8> {
    let (mut steps, mut first) = (Vec::with_capacity(positions.len()), 0);
    for &count in counts.iter().filter(|&&count| count > 0) {
        let list = positions.split_off(..count as usize).expect("the counts are those of the lists");
        steps.push(1 + fold_sign(i64::from(list[0]) - i64::from(std::mem::replace(&mut first, list[0]))));
        steps.extend(list.windows(2).map(|pair| u64::from(pair[1] - pair[0])));
    }
    let mut weights = [0; SIZES];
    steps.iter().for_each(|step| weights[step.ilog2() as usize] += 1);
    let (lengths, mut out) = (code_lengths(weights), BitWriter::default());
    let codes = codes(&lengths).expect("those are the lengths of a prefix code");
    let bits = (0..SIZES).map(|size| weights[size] * (lengths[size] as usize + size) + LENGTH_BITS as usize);
    out.reserve(bits.sum());
    out.put_all(lengths.iter().map(|&length| (length.into(), LENGTH_BITS)));
    out.put_all(steps.into_iter().map(|step| {
        let (size, length) = (step.ilog2(), lengths[step.ilog2() as usize]);
        (u64::from(codes[size as usize]) | (step ^ 1 << size) << length, length + size)
    }));
    out.finish()
}

/// Undoes [`write_lists`]. `None` if the bytes are not those of lists that strictly ascend.
pub fn read_lists(bytes: &[u8], counts: &[u32]) -> Option<Vec<u32>> {
    let (mut input, mut lengths) = (BitReader::new(bytes), [0; SIZES]);
    for length in &mut lengths {
        *length = input.take(LENGTH_BITS)? as u32;
    }
    // For any next bits: the length of the code that they begin with, its size, and the sum of the two.
    let mut table = [[0u8; 4]; 1 << CODE_BITS_MAX];
    for ((size, code), length) in (0..).zip(codes(&lengths)?).zip(lengths).filter(|&(_, length)| length > 0) {
        let entry = [length as u8, size, length as u8 + size, 0];
        table[code as usize..].iter_mut().step_by(1 << length).for_each(|place| *place = entry);
    }
    let mut step = || {
        let bits = input.peek()?;
        let [length, size, both, _] = table[bits as usize % table.len()];
        input.skip(both.into());
        Some(1 << size | bits >> length & ((1 << size) - 1))
    };
    let total =
        Some(counts.iter().map(|&count| count as usize).sum()).filter(|total| total / 8 <= bytes.len())?;
    let (mut positions, mut first) = (vec![0; total], 0);
    let mut rest = &mut positions[..];
    for &count in counts {
        let Some((head, tail)) = rest.split_off_mut(..count as usize)?.split_first_mut() else { continue };
        first = u32::try_from(i64::from(first) + unfold_sign(step()? - 1)).ok()?;
        let mut position = u64::from(first);
        *head = first;
        for place in tail {
            position += step()?;
            *place = u32::try_from(position).ok()?;
        }
    }
    Some(positions)
}

/// The lengths of Huffman's code, with zero for a size that does not occur. Rare sizes gain weight until no code is too long.
fn code_lengths(weights: [usize; SIZES]) -> [u32; SIZES] {
    let lengths_with = |weight_min: usize| {
        // Each tree is its weight, and a bit for each of its leaves.
        let sizes = (0..SIZES).filter(|&size| weights[size] > 0);
        let mut trees = Vec::from_iter(sizes.map(|size| (weights[size].max(weight_min), 1u64 << size)));
        let mut lengths = weights.map(|weight| u32::from(weight > 0));
        while trees.len() > 2 {
            trees.sort_unstable_by_key(|&tree| Reverse(tree));
            let joined = trees.drain(trees.len() - 2..).fold((0, 0), |a, b| (a.0 + b.0, a.1 | b.1));
            (0..SIZES).for_each(|size| lengths[size] += (joined.1 >> size & 1) as u32);
            trees.push(joined);
        }
        lengths
    };
    let least = 1 + (weights.iter().sum::<usize>() >> CODE_BITS_MAX);
    let fits = |lengths: &[u32; SIZES]| lengths.iter().all(|&length| length <= CODE_BITS_MAX);
    (0..)
        .map(|doublings| lengths_with(least << doublings))
        .find(fits)
        .expect("equal weights give short codes")
}

/// The canonical code with these lengths, lowest bit first. `None` if there is none.
fn codes(lengths: &[u32; SIZES]) -> Option<[u32; SIZES]> {
    let mut sizes = Vec::from_iter((0..SIZES).filter(|&size| lengths[size] > 0));
    sizes.sort_by_key(|&size| lengths[size]);
    let (mut codes, mut used) = ([0; SIZES], 0u32);
    for size in sizes {
        codes[size] = used.reverse_bits() >> (u32::BITS - CODE_BITS_MAX);
        used += 1 << CODE_BITS_MAX.checked_sub(lengths[size])?;
    }
    (used <= 1 << CODE_BITS_MAX).then_some(codes)
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    fn position() -> impl Strategy<Value = u32> {
        prop_oneof![Just(0), Just(u32::MAX), (any::<u32>(), 0..32u32).prop_map(|(bits, shift)| bits >> shift)]
    }

    proptest! {
        #[test]
        fn any_lists_come_back(lists in vec(btree_set(position(), 0..40), 0..40)) {
            let counts = Vec::from_iter(lists.iter().map(|list| list.len() as u32));
            let positions = Vec::from_iter(lists.into_iter().flatten());
            prop_assert_eq!(read_lists(&write_lists(&counts, &positions), &counts), Some(positions));
        }

        #[test]
        fn damage_never_gives_a_list_that_does_not_ascend(
            list in btree_set(any::<u32>(), 30),
            changes in vec((any::<usize>(), any::<u8>()), 1..6),
        ) {
            let bytes = crate::testing::damaged(write_lists(&[30], &Vec::from_iter(list)), &changes);
            prop_assert!(read_lists(&bytes, &[30]).is_none_or(|list| list.is_sorted_by(|a, b| a < b)));
        }
    }

    /// Each size of gap is half as common as the one before, which makes Huffman's codes as long as they can be.
    #[test]
    fn gaps_cost_little_more_than_their_entropy() {
        let add = |position: &mut u32, at: u32| {
            *position += 1 << at.trailing_zeros();
            Some(*position)
        };
        let positions = Vec::from_iter((1..=1 << 16).scan(0, add));
        let bytes = write_lists(&[1 << 16], &positions);
        assert!(80 * bytes.len() < 31 * positions.len());
        assert_eq!(read_lists(&bytes, &[1 << 16]), Some(positions));
    }
}
