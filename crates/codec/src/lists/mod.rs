//! Many short lists of ascending positions, such as the neighbours of consecutive points of an index.
//!
//! The positions that occur at all are told once, and the lists hold their *ranks* among those. A list may copy some of its
//! ranks from one earlier list, its *reference*, as in WebGraph (Boldi and Vigna, 2004). The rest are told by their gaps,
//! and the first of them by its difference from that of the list before.

mod huffman;

use std::ops::Range;

use crate::bits::{BitReader, BitWriter, FIELD_BITS_MAX, fold_sign, unfold_sign};
use huffman::{StepReader, put_steps};

/// A reference is sought among the last so many lists that had each rank.
const RECENT_LISTS: usize = 4;
/// About the bits that a rank saves by being copied.
const COPY_SAVING_BITS: i32 = 8;
/// About the bits that naming a reference costs. Each of its ranks costs one more.
const REFERENCE_BITS: i32 = 9;

/// Encodes lists that strictly ascend, given end to end. The caller stores their `counts`.
/// It takes two bits of memory for each position up to the greatest.
pub fn write_lists(counts: &[u32], positions: &[u32]) -> Vec<u8> {
    if positions.is_empty() {
        return Vec::new();
    }
    let ((distinct, ranks), spans) = (rank(positions), spans(counts));
    let (references, mut steps, mut first) =
        (choose_references(&spans, &ranks, distinct.len()), Vec::new(), 0);
    // For each rank, one more than the list that has yet to tell it.
    let (mut flags, mut untold) = (BitWriter::default(), vec![0; distinct.len()]);
    for (list, (span, &reference)) in spans.iter().zip(&references).enumerate() {
        let (own, mark) = (&ranks[span.clone()], list as u32 + 1);
        own.iter().for_each(|&rank| untold[rank as usize] = mark);
        let offered = if reference > 1 { &ranks[spans[list + 1 - reference as usize].clone()] } else { &[] };
        flags.reserve(offered.len());
        flags.put_all(
            offered.iter().map(|&rank| ((std::mem::take(&mut untold[rank as usize]) == mark).into(), 1)),
        );
        let mut rest = own.iter().copied().filter(|&rank| untold[rank as usize] == mark);
        let Some(mut last) = rest.next() else { continue };
        steps.push(1 + fold_sign(i64::from(last) - i64::from(std::mem::replace(&mut first, last))));
        steps.extend(rest.map(|rank| u64::from(rank - std::mem::replace(&mut last, rank))));
    }
    let mut out = BitWriter::default();
    out.reserve(64);
    out.put_sized(distinct.len() as u64);
    [distinct, references, steps].iter().for_each(|steps| put_steps(steps, &mut out));
    out.append(flags);
    out.finish()
}

/// Undoes [`write_lists`]. `None` if the bytes are not those of lists that strictly ascend.
pub fn read_lists(bytes: &[u8], counts: &[u32]) -> Option<Vec<u32>> {
    let (mut input, spans) = (BitReader::new(bytes), spans(counts));
    let total = Some(spans.last().map_or(0, |span| span.end)).filter(|total| total / 8 <= bytes.len())?;
    if total == 0 {
        return Some(Vec::new());
    }
    let (count, mut gaps, mut end) = (input.take_sized()?.min(total as u64), StepReader::new(&mut input)?, 0);
    let mut distinct = Vec::with_capacity(count as usize);
    for _ in 0..count {
        end += gaps.next()?;
        distinct.push(u32::try_from(end - 1).ok()?);
    }
    let (mut references, mut steps) = (StepReader::new(&mut input)?, StepReader::new(&mut input)?);
    input.align();
    let (mut ranks, mut copied, mut told, mut first) = (vec![0; total], Vec::new(), Vec::new(), 0u32);
    for (list, span) in spans.iter().enumerate() {
        copied.clear();
        if let back @ 1.. = references.next()? as usize - 1 {
            for offered in ranks[spans[list.checked_sub(back)?].clone()].chunks(FIELD_BITS_MAX as usize) {
                let mut flags = input.take(offered.len() as u32)?;
                while flags != 0 {
                    copied.push(offered[flags.trailing_zeros() as usize]);
                    flags &= flags - 1;
                }
            }
        }
        told.resize(span.len().checked_sub(copied.len())?, 0);
        if let Some((head, tail)) = told.split_first_mut() {
            first = first.wrapping_add(unfold_sign(steps.next()? - 1) as u32);
            let mut last = first;
            *head = first;
            for rank in tail {
                last = last.wrapping_add(steps.next()? as u32);
                *rank = last;
            }
        }
        merge(&mut copied, &mut told, &mut ranks[span.clone()])?;
    }
    ranks.iter_mut().try_for_each(|rank| distinct.get(*rank as usize).map(|&position| *rank = position))?;
    Some(ranks)
}

/// Where each list lies among all of them.
fn spans(counts: &[u32]) -> Vec<Range<usize>> {
    counts.iter().scan(0, |end, &count| Some(std::mem::replace(end, *end + count as usize)..*end)).collect()
}

/// The gaps between the distinct positions, counted from minus one, and the rank of each position among them.
fn rank(positions: &[u32]) -> (Vec<u64>, Vec<u32>) {
    // For each 64 positions, a bit for each that occurs, and how many occur before them.
    let mut words = vec![(0u64, 0); positions.iter().copied().max().unwrap_or(0) as usize / 64 + 1];
    positions.iter().for_each(|&position| words[position as usize / 64].0 |= 1 << (position % 64));
    let (mut gaps, mut end) = (Vec::new(), 0);
    for (word, start) in words.iter_mut().zip((1u64..).step_by(64)) {
        let mut bits = word.0;
        word.1 = gaps.len() as u32;
        while bits != 0 {
            let next = start + u64::from(bits.trailing_zeros());
            gaps.push(next - std::mem::replace(&mut end, next));
            bits &= bits - 1;
        }
    }
    let rank = |&position: &u32| {
        let (bits, before) = words[position as usize / 64];
        before + (bits & ((1 << (position % 64)) - 1)).count_ones()
    };
    (gaps, positions.iter().map(rank).collect())
}

/// For each list, one more than how far back its reference lies. One means that it has none.
fn choose_references(spans: &[Range<usize>], ranks: &[u32], distinct: usize) -> Vec<u64> {
    // Lists are numbered from one here. Zero stands for none, and starts with so low a saving that it never wins.
    let (mut recent, mut savings) = (vec![[0u32; RECENT_LISTS]; distinct], vec![i32::MIN]);
    let mut rivals = Vec::new();
    let choose = |(span, list): (&Range<usize>, u32)| {
        rivals.clear();
        for &rank in &ranks[span.clone()] {
            let lists = recent[rank as usize];
            rivals.push(lists);
            recent[rank as usize] = std::array::from_fn(|at| if at == 0 { list } else { lists[at - 1] });
        }
        let mut best = i64::from(list);
        for &rival in rivals.as_flattened() {
            savings[rival as usize] += COPY_SAVING_BITS;
            best = best.max(i64::from(savings[rival as usize]) << 32 | i64::from(rival));
        }
        rivals.as_flattened().iter().for_each(|&rival| savings[rival as usize] -= COPY_SAVING_BITS);
        savings.push(-REFERENCE_BITS - span.len() as i32);
        u64::from(list - best as u32) + 1
    };
    spans.iter().zip(1..).map(choose).collect()
}

/// Fills `out` with two lists in order. `None` unless it then strictly ascends.
#[inline(always)]
fn merge(first: &mut Vec<u32>, second: &mut Vec<u32>, out: &mut [u32]) -> Option<()> {
    first.push(u32::MAX);
    second.push(u32::MAX);
    let mut taken = 0;
    for (at, place) in out.iter_mut().enumerate() {
        let (a, b) = (*first.get(taken)?, *second.get(at - taken)?);
        *place = a.min(b);
        taken += usize::from(a < b);
    }
    out.windows(2).fold(true, |ascends, pair| ascends & (pair[0] < pair[1])).then_some(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::testing::damaged;

    /// The counts and positions of lists that share some of them.
    fn lists() -> impl Strategy<Value = (Vec<u32>, Vec<u32>)> {
        let position = (any::<u32>(), 10..40u32).prop_map(|(bits, shift)| bits >> shift.min(25));
        let flatten = |lists: Vec<BTreeSet<u32>>| {
            (lists.iter().map(|list| list.len() as u32).collect(), lists.into_iter().flatten().collect())
        };
        vec(prop_oneof![btree_set(position.clone(), 0..3), btree_set(position, 0..90)], 0..30)
            .prop_map(flatten)
    }

    proptest! {
        #[test]
        fn any_lists_come_back((counts, positions) in lists()) {
            prop_assert_eq!(read_lists(&write_lists(&counts, &positions), &counts), Some(positions));
        }

        #[test]
        fn damage_never_gives_a_list_that_does_not_ascend(
            (counts, positions) in lists(),
            changes in vec((any::<usize>(), any::<u8>()), 1..6),
        ) {
            prop_assume!(!positions.is_empty());
            if let Some(read) = read_lists(&damaged(write_lists(&counts, &positions), &changes), &counts) {
                prop_assert!(spans(&counts).into_iter().all(|span| read[span].is_sorted_by(|a, b| a < b)));
            }
        }
    }

    #[test]
    fn a_list_like_an_earlier_one_costs_under_two_bits_a_position() {
        let positions =
            Vec::from_iter((0..1000).flat_map(|list| (0..40).map(move |at| 9973 * (7 * at + list % 7))));
        assert!(8 * write_lists(&[40; 1000], &positions).len() < 2 * positions.len());
    }
}
