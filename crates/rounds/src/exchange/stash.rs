//! Sketches as a region keeps them between its own tasks, where time matters more than bytes.
//!
//! Each row is its difference from the row before, in steps of the grid: a byte for the bits that the largest takes, and
//! then so many bits for each. Centres lie within 2²² steps of zero, so all the arithmetic here is exact.

use kestrel_search::simd::widely;

/// Adding this to a whole number below 2⁵¹ leaves it in the low bits of the sum.
const SHIFT: f64 = (3u64 << 51) as f64;
/// A difference has up to 24 bits and a sign.
const WIDTH_MAX: usize = 25;

/// Encodes the `centres` of sketches on the grid of this exponent.
pub fn stash(dim: usize, exponent: i8, centres: &[f32]) -> Vec<u8> {
    let (origin, per_step) = (vec![0.5 * step(exponent); dim], step(exponent).recip());
    let (mut out, mut folded, mut bytes) =
        (Vec::new(), vec![0u32; dim.next_multiple_of(2)], vec![0; 4 * dim + 16]);
    widely(
        #[inline(always)]
        || {
            let mut before = &origin[..];
            for row in centres.chunks_exact(dim) {
                let mut all = 0;
                for ((folded, &centre), &before) in folded.iter_mut().zip(row).zip(before) {
                    let steps = (f64::from((centre - before) * per_step) + SHIFT).to_bits() as i32;
                    *folded = (steps << 1 ^ steps >> 31) as u32;
                    all |= *folded;
                }
                let width = (u32::BITS - all.leading_zeros()) as usize;
                let (mut pending, mut bits, mut at) = (0u64, 0, 0);
                for &[low, high] in folded.as_chunks().0 {
                    pending |= (u64::from(low) | u64::from(high) << width) << bits;
                    bits += 2 * width;
                    bytes[at..at + 8].copy_from_slice(&pending.to_le_bytes());
                    (pending, at, bits) = (pending >> (bits & !7), at + bits / 8, bits % 8);
                }
                out.push(width as u8);
                out.extend_from_slice(&bytes[..(dim * width).div_ceil(8)]);
                before = row;
            }
        },
    );
    // The reader loads eight bytes at a time.
    out.extend([0; 8]);
    out.shrink_to_fit();
    out
}

/// Fills `centres`, whose length says how many were stashed. `None` if the bytes are malformed.
pub fn unstash(mut bytes: &[u8], dim: usize, exponent: i8, centres: &mut [f32]) -> Option<()> {
    let (step, mut cells, mut folded) = (step(exponent), vec![0i32; dim], vec![0u32; dim]);
    widely(
        #[inline(always)]
        || {
            for row in centres.chunks_exact_mut(dim) {
                let width =
                    Some(usize::from(*bytes.split_off_first()?)).filter(|&width| width <= WIDTH_MAX)?;
                for (axis, folded) in folded.iter_mut().enumerate() {
                    let (at, skipped) = (axis * width / 8, axis * width % 8);
                    *folded = (bytemuck::pod_read_unaligned::<u64>(bytes.get(at..at + 8)?) >> skipped) as u32;
                }
                bytes = bytes.get((dim * width).div_ceil(8)..)?;
                for ((centre, cell), folded) in row.iter_mut().zip(&mut cells).zip(&folded) {
                    let folded = (folded & ((1 << width) - 1)) as i32;
                    *cell = cell.wrapping_add(folded >> 1 ^ -(folded & 1));
                    *centre = (*cell as f32 + 0.5) * step;
                }
            }
            Some(())
        },
    )
}

fn step(exponent: i8) -> f32 {
    f64::from_bits(((1023 + i64::from(exponent)) as u64) << 52) as f32
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    proptest! {
        /// The cells reach both ends of a refined grid, at the least and the greatest step that one can have.
        #[test]
        fn centres_come_back_exactly(
            cells in vec(prop_oneof![Just(-1 << 22), Just((1 << 22) - 1), -1i32 << 22..1 << 22], 0..200),
            shift in select(vec![0, 0, 7, 18, 23]),
            dim in 1..30usize,
            exponent in select(vec![-123, -9, 100]),
        ) {
            let cells = &cells[..cells.len() / dim * dim];
            let centres = Vec::from_iter(cells.iter().map(|cell| ((cell >> shift) as f32 + 0.5) * step(exponent)));
            let (bytes, mut read) = (stash(dim, exponent, &centres), vec![0.0; centres.len()]);
            prop_assert!(unstash(&bytes, dim, exponent, &mut read).is_some());
            prop_assert_eq!(&read, &centres);
            prop_assert!(centres.is_empty() || unstash(&bytes[..bytes.len() - 9], dim, exponent, &mut read).is_none());
        }
    }
}
