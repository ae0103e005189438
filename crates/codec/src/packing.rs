//! Lossless packing of vectors that lie near each other.
//!
//! A float spends nine bits on sign and exponent, and its leading mantissa bits on what nearby points
//! share. For each run of points and each dimension, the values' range is cut into equal buckets whose
//! width is a power of two. A value is then its bucket's number and its rank among the floats in that
//! bucket. Unlike an offset between bit patterns, this does not pay 31 bits wherever a range spans zero.

use kestrel_search::simd::widely;

use crate::bits::{BitReader, BitWriter, bit_length, fold_sign, unfold_sign};
use crate::floats::{exponent_of, float, floor, power_of_two, rank};

const RUN_POINTS: usize = 192;
const BUCKET_BITS_MAX: u32 = 5;
const BUCKETS_MAX: usize = 1 << BUCKET_BITS_MAX;
/// The spacing of subnormal float32 values is 2^-149.
const EXPONENT_MIN: i32 = -149;

/// Appends nothing about ids or counts: the caller stores those. Turns -0.0 into 0.0, which changes no distance.
pub fn pack<'a>(dim: usize, vectors: impl Iterator<Item = &'a [f32]>) -> Vec<u8> {
    widely(
        #[inline(always)]
        || write_runs(dim, vectors),
    )
}

#[inline(always)]
fn write_runs<'a>(dim: usize, mut vectors: impl Iterator<Item = &'a [f32]>) -> Vec<u8> {
    let mut out = BitWriter::default();
    let mut run: Vec<f32> = Vec::with_capacity(RUN_POINTS * dim);
    let (mut lows, mut highs) = (vec![0.0; dim], vec![0.0; dim]);
    loop {
        run.clear();
        vectors.by_ref().take(RUN_POINTS).for_each(|vector| run.extend(vector.iter().map(|x| x + 0.0)));
        if run.is_empty() {
            return out.finish();
        }
        lows.fill(f32::INFINITY);
        highs.fill(f32::NEG_INFINITY);
        for vector in run.chunks_exact(dim) {
            for ((low, high), &x) in lows.iter_mut().zip(&mut highs).zip(vector) {
                *low = if x < *low { x } else { *low };
                *high = if x > *high { x } else { *high };
            }
        }
        out.reserve(run.len() * 40 + dim * 128);
        for axis in 0..dim {
            write_axis(Grid::spanning(lows[axis], highs[axis]), run[axis..].iter().step_by(dim), &mut out);
        }
    }
}

/// All the buckets come before all the ranks, so that a reader knows every width before it needs it.
#[inline(always)]
fn write_axis<'a>(grid: Grid, values: impl ExactSizeIterator<Item = &'a f32>, out: &mut BitWriter) {
    let (count, mut column) = (values.len(), [0f32; RUN_POINTS]);
    column.iter_mut().zip(values).for_each(|(slot, &x)| *slot = x);
    let (scale, first) = (power_of_two(-grid.exponent), grid.first);
    let mut numbers = [0u8; RUN_POINTS];
    for (number, &x) in numbers.iter_mut().zip(&column[..count]) {
        *number = (floor(f64::from(x) * scale) - first) as u8 % BUCKETS_MAX as u8;
    }
    grid.write(out);
    out.put_all(numbers.as_chunks::<8>().0[..count.div_ceil(8)].iter().map(|eight| {
        (eight.iter().rev().fold(0, |field, &number| field << grid.bits | u64::from(number)), 8 * grid.bits)
    }));
    let buckets = grid.buckets();
    out.put_all(column[..count].iter().zip(&numbers).map(|(&x, &number)| {
        let (start, width) = buckets[usize::from(number) % BUCKETS_MAX];
        (u64::from(rank(x).wrapping_sub(start) as u32), width)
    }));
}

/// Fills `coords`, whose length says how many vectors were packed. `None` if the bytes run out.
pub fn unpack(bytes: &[u8], dim: usize, coords: &mut [f32]) -> Option<()> {
    widely(
        #[inline(always)]
        || read_runs(bytes, dim, coords),
    )
}

#[inline(always)]
fn read_runs(bytes: &[u8], dim: usize, coords: &mut [f32]) -> Option<()> {
    let mut input = BitReader::new(bytes);
    for run in coords.chunks_mut(RUN_POINTS * dim) {
        for axis in 0..dim {
            let grid = Grid::read(&mut input)?;
            let mut numbers = [0u8; RUN_POINTS];
            for eight in &mut numbers.as_chunks_mut::<8>().0[..(run.len() / dim).div_ceil(8)] {
                let field = input.take(8 * grid.bits)?;
                *eight = std::array::from_fn(|at| {
                    (field >> (at as u32 * grid.bits)) as u8 & ((1 << grid.bits) - 1)
                });
            }
            let buckets = grid.buckets().map(|(start, width)| (start, width, ((1u64 << width) - 1) as u32));
            for (vector, &number) in run.chunks_exact_mut(dim).zip(&numbers) {
                let (start, width, mask) = buckets[usize::from(number) % BUCKETS_MAX];
                vector[axis] = float(start.wrapping_add((input.peek()? as u32 & mask) as i32));
                input.skip(width);
            }
        }
    }
    Some(())
}

/// Buckets `first..first + 2^bits`, where bucket `b` is `[b, b + 1) * 2^exponent`.
struct Grid {
    exponent: i32,
    first: i64,
    bits: u32,
}

impl Grid {
    fn spanning(low: f32, high: f32) -> Self {
        let (low, high) = (f64::from(low), f64::from(high));
        // No finer than the floats themselves, so that the edges of every used bucket are floats.
        let spacing = (exponent_of(low.abs().max(high.abs())) - 23).max(EXPONENT_MIN);
        let mut exponent = (exponent_of(high - low) + 1 - BUCKET_BITS_MAX as i32).max(spacing);
        loop {
            let scale = power_of_two(-exponent);
            let first = floor(low * scale);
            let bits = bit_length((floor(high * scale) - first) as u64);
            if bits <= BUCKET_BITS_MAX {
                return Self { exponent, first, bits };
            }
            exponent += 1;
        }
    }

    /// For each bucket, the rank of its first float and the bits that tell its floats apart.
    #[inline(always)]
    fn buckets(&self) -> [(i32, u32); BUCKETS_MAX] {
        let step = power_of_two(self.exponent);
        let edge = |bucket: usize| rank(((self.first + bucket as i64) as f64 * step) as f32);
        let (mut table, mut start) = ([(0, 0); BUCKETS_MAX], edge(0));
        for (bucket, entry) in table.iter_mut().enumerate().take(1 << self.bits) {
            let end = edge(bucket + 1);
            *entry = (start, bit_length(u64::from(end.abs_diff(start).saturating_sub(1))));
            start = end;
        }
        table
    }

    fn write(&self, out: &mut BitWriter) {
        out.put((self.exponent - EXPONENT_MIN) as u64, 9);
        out.put(self.bits.into(), 3);
        out.put_sized(fold_sign(self.first));
    }

    fn read(input: &mut BitReader) -> Option<Self> {
        let exponent = input.take(9)? as i32 + EXPONENT_MIN;
        let bits = input.take(3)? as u32;
        let first = unfold_sign(input.take_sized()?);
        (bits <= BUCKET_BITS_MAX).then_some(Self { exponent, first, bits })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn round_trip(dim: usize, coords: &[f32]) -> (Vec<f32>, usize) {
        let bytes = pack(dim, coords.chunks_exact(dim));
        let mut back = vec![f32::NAN; coords.len()];
        unpack(&bytes, dim, &mut back).unwrap();
        (back, bytes.len())
    }

    fn any_finite() -> impl Strategy<Value = f32> {
        use proptest::num::f32::{NEGATIVE, NORMAL, POSITIVE, SUBNORMAL, ZERO};
        prop_oneof![
            POSITIVE | NEGATIVE | NORMAL | SUBNORMAL | ZERO,
            prop::sample::select(vec![f32::MAX, f32::MIN, 1.0, -1.0, f32::MIN_POSITIVE]),
        ]
    }

    proptest! {
        #[test]
        fn any_values_come_back(dim in 1..5usize, mut coords in prop::collection::vec(any_finite(), 0..900)) {
            coords.truncate(coords.len() / dim * dim);
            prop_assert_eq!(round_trip(dim, &coords).0, coords);
        }

        #[test]
        fn close_values_come_back(
            centre in any_finite(),
            shift in 0..31u32,
            offsets in prop::collection::vec(any::<i32>(), 1..300),
        ) {
            let near = |offset: &i32| rank(centre).saturating_add(offset >> shift);
            let limit = rank(f32::MAX);
            let coords: Vec<_> = offsets.iter().map(|offset| float(near(offset).clamp(-limit, limit))).collect();
            prop_assert_eq!(round_trip(1, &coords).0, coords);
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
            unpack(&bytes, 3, &mut [0.0; 30]);
        }
    }

    #[test]
    fn a_range_that_spans_zero_still_shrinks() {
        let coords: Vec<_> = (0..1920).map(|i| (i * 7919 % 1920) as f32 / 1000.3 - 0.96).collect();
        assert!(round_trip(1, &coords).1 * 8 < coords.len() * 28);
    }
}
