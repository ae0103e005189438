//! Positive *steps* of very different sizes. Each is told by a Huffman code of its length in bits, and then by its bits
//! below the leading one.

use std::cmp::Reverse;

use crate::bits::{BitReader, BitWriter};

/// A step has fewer than this many bits below its leading one. That number is its *size*.
const SIZES: usize = 34;
/// The longest code, which keeps the decoder's table small.
const CODE_BITS_MAX: u32 = 10;
/// The width of the field that gives a code's length.
const LENGTH_BITS: u32 = 4;

/// Writes steps below 2^34. The reader knows how many there are.
pub fn put_steps(steps: &[u64], out: &mut BitWriter) {
    let mut weights = [0; SIZES];
    steps.iter().for_each(|step| weights[step.ilog2() as usize] += 1);
    let lengths = code_lengths(weights);
    let codes = codes(&lengths).expect("those are the lengths of a prefix code");
    let bits = (0..SIZES).map(|size| weights[size] * (lengths[size] as usize + size) + LENGTH_BITS as usize);
    let bits: usize = bits.sum();
    out.reserve(64 + bits);
    out.put_sized(bits as u64);
    out.put_all(lengths.iter().map(|&length| (length.into(), LENGTH_BITS)));
    out.put_all(steps.iter().map(|&step| {
        let (size, length) = (step.ilog2(), lengths[step.ilog2() as usize]);
        (u64::from(codes[size as usize]) | (step ^ 1 << size) << length, length + size)
    }));
}

/// Reads what [`put_steps`] wrote.
pub struct StepReader<'a> {
    input: BitReader<'a>,
    /// For any next bits: the length of the code that they begin with, its size, and the sum of the two.
    table: Box<[[u8; 4]; 1 << CODE_BITS_MAX]>,
}

impl<'a> StepReader<'a> {
    /// Leaves `input` after the steps.
    #[inline(always)]
    pub fn new(input: &mut BitReader<'a>) -> Option<Self> {
        let bits = input.take_sized()?;
        let (mut input, mut lengths) = (input.split_off(bits)?, [0; SIZES]);
        for length in &mut lengths {
            *length = input.take(LENGTH_BITS)? as u32;
        }
        let mut table = Box::new([[0; 4]; 1 << CODE_BITS_MAX]);
        for ((size, code), length) in
            (0..).zip(codes(&lengths)?).zip(lengths).filter(|&(_, length)| length > 0)
        {
            let entry = [length as u8, size, length as u8 + size, 0];
            table[code as usize..].iter_mut().step_by(1 << length).for_each(|place| *place = entry);
        }
        Some(Self { input, table })
    }

    /// The next step. `None` if the bytes run out.
    #[inline(always)]
    pub fn next(&mut self) -> Option<u64> {
        let bits = self.input.peek()?;
        let [length, size, both, _] = self.table[bits as usize % self.table.len()];
        self.input.skip(both.into());
        Some(1 << size | bits >> length & ((1 << size) - 1))
    }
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
    use super::*;

    /// Each size is half as common as the one before, which makes Huffman's codes as long as they can be.
    #[test]
    fn steps_cost_little_more_than_their_entropy() {
        let steps = Vec::from_iter((1..1u32 << 16).map(|at| 1 << at.trailing_zeros()).chain([(1 << 34) - 1]));
        let mut out = BitWriter::default();
        put_steps(&steps, &mut out);
        let bytes = out.finish();
        assert!(80 * bytes.len() < 31 * steps.len());
        let mut reader = StepReader::new(&mut BitReader::new(&bytes)).unwrap();
        assert!(steps.iter().all(|&step| reader.next() == Some(step)));
    }
}
