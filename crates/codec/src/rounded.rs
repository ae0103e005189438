//! Many vectors rounded to one grid, of any step and origin.
//!
//! Unlike a sketch's, these cells need not nest, so the step can be just what its user wants. The grid passes through the
//! first vector, so it can be fine however far from zero the vectors lie.
//!
//! Each vector goes to the nearest corner or the nearest middle of a cell, whichever is nearer. One that is far from all corners is near
//! a middle, so that one bit takes a fifth off the greatest error in 24 dimensions, as eight bits of a finer grid would.

use kestrel_search::ROUND_UP;
use kestrel_search::simd::Simd;

use crate::bits::{BitReader, BitWriter};
use crate::cells::{put_cells, take_cells};
use crate::floats::{Extent, floor};
use crate::sketch::squared_error;

/// The most steps that the vectors may span on any axis. Their cells are then small enough to be compressed.
const STEPS_MAX: f64 = (1 << 20) as f64;
/// A coordinate is first placed to within this share of a step. A power of two.
const PARTS: i32 = 256;

/// Rounds one or more row-major vectors no farther than a plain grid with a typical `error` would, unless they span too many such
/// steps. Returns their bytes, and a distance that none is farther than from what [`read_rounded`] gives for it. That is measured, not assumed.
pub fn write_rounded(dim: usize, vectors: &[f32], error: f64) -> (Vec<u8>, f64) {
    let (mut cells, mut centre, mut worst) = (vec![0; vectors.len()], vec![0.0; dim], 0.0f64);
    let Extent { lows, highs, .. } = compiled_for!(simd, dim => Extent::of(simd, dim, vectors));
    let span =
        lows.iter().zip(highs).map(|(&low, high)| f64::from(high) - f64::from(low)).fold(0.0, f64::max);
    // Rounding moves a point by about `step * sqrt(dim / 12)`.
    let step = ((stretch(dim) * error / (dim as f64 / 12.0).sqrt()).max(span / STEPS_MAX) as f32)
        .clamp(f32::from_bits(1), f32::MAX);
    let (scale, mut are_middles) = (f64::from(step).recip(), Vec::with_capacity(vectors.len() / dim));
    compiled_for!(simd, dim => {
        let (origin, centre) = (&vectors[..dim], &mut centre[..dim]);
        for (vector, cells) in vectors.chunks_exact(dim).zip(cells.chunks_exact_mut(dim)) {
            // The middle is nearer if the coordinates lie, on the whole, within a quarter of a step of it.
            let mut from_middle = 0;
            for ((cell, &x), &origin) in cells.iter_mut().zip(vector).zip(origin) {
                *cell = floor((f64::from(x) - f64::from(origin)) * scale * f64::from(PARTS)) as i32;
                from_middle += ((*cell & (PARTS - 1)) - PARTS / 2).abs();
            }
            let is_middle = 4 * from_middle < PARTS * dim as i32;
            let lead = if is_middle { 0 } else { PARTS / 2 };
            cells.iter_mut().for_each(|cell| *cell = cell.wrapping_add(lead) >> PARTS.ilog2());
            are_middles.push(is_middle);
            place(origin, step, cells, is_middle, centre);
            worst = worst.max(squared_error(vector, centre));
        }
    });
    let mut out = BitWriter::default();
    out.reserve(32 * (dim + 1) + are_middles.len());
    out.put_all([step].iter().chain(&vectors[..dim]).map(|value| (value.to_bits().into(), u32::BITS)));
    out.put_all(are_middles.into_iter().map(|is_middle| (is_middle.into(), 1)));
    put_cells(dim, &cells, &mut out);
    (out.finish(), worst.sqrt() * ROUND_UP)
}

/// Fills `centres`, whose length says how many vectors were written. `None` if the bytes are malformed.
pub fn read_rounded(bytes: &[u8], dim: usize, centres: &mut [f32]) -> Option<()> {
    let (mut input, mut cells) = (BitReader::new(bytes), vec![0; centres.len()]);
    let mut value = || Some(f32::from_bits(input.take(u32::BITS)? as u32)).filter(|value| value.is_finite());
    let (step, origin) = (value()?, (0..dim).map(|_| value()).collect::<Option<Vec<f32>>>()?);
    let are_middles: Vec<bool> =
        (0..centres.len() / dim).map(|_| Some(input.take(1)? == 1)).collect::<Option<_>>()?;
    take_cells(&mut input, dim, &mut cells)?;
    compiled_for!(simd, dim => {
        for ((centre, cells), &is_middle) in centres.chunks_exact_mut(dim).zip(cells.chunks_exact(dim)).zip(&are_middles) {
            place(&origin[..dim], step, cells, is_middle, centre);
        }
    });
    Some(())
}

/// How many times as long a step may be with the cells' middles as without, for the same greatest error among some 10⁵ vectors.
fn stretch(dim: usize) -> f64 {
    // In squared steps: the mean and a few standard deviations, or else the most that is possible.
    let greatest = |spread: f64, most: f64| (1.0 / 12.0 + spread / (dim as f64).sqrt()).min(most);
    (greatest(0.32, 0.25) / greatest(0.06, 0.125)).sqrt()
}

/// Writes the lowest corner or the middle of the cell that has these coordinates. It is always finite.
#[inline(always)]
fn place(origin: &[f32], step: f32, cells: &[i32], is_middle: bool, centre: &mut [f32]) {
    let shift = if is_middle { 0.5 } else { 0.0 };
    for ((centre, &cell), &origin) in centre.iter_mut().zip(cells).zip(origin) {
        *centre = ((f64::from(origin) + (f64::from(cell) + shift) * f64::from(step)) as f32)
            .clamp(f32::MIN, f32::MAX);
    }
}

#[cfg(test)]
mod tests {
    use kestrel_search::squared_distance;
    use proptest::prelude::*;

    use super::*;
    use crate::testing::Random;

    proptest! {
        #[test]
        fn every_vector_comes_back_within_the_measured_error(
            dim in prop_oneof![1..40usize, Just(24)],
            offset in prop::sample::select(vec![0.0, 1.0, -3e5, 1e20]),
            scale in prop::sample::select(vec![0.0, 1e-44, 1e-6, 1.0, 1e15, 3.4e38]),
            values in prop::collection::vec(-1.0..1.0f64, 40..2000),
            error in prop::sample::select(vec![0.0, 1e-9, 0.02, 5.0, 1e300]),
        ) {
            let vectors = Vec::from_iter(values[..values.len() / dim * dim].iter().map(|x| (offset + scale * x) as f32));
            let ((bytes, worst), mut centres) = (write_rounded(dim, &vectors, error * scale), vec![0.0; vectors.len()]);
            read_rounded(&bytes, dim, &mut centres).unwrap();
            for (vector, centre) in vectors.chunks(dim).zip(centres.chunks(dim)) {
                prop_assert!(squared_distance(vector, centre).sqrt() <= worst);
            }
            prop_assert!(worst <= 4.0 * scale * error.max(1e-5));
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
            read_rounded(&bytes, 3, &mut [0.0; 30]);
        }
    }

    #[test]
    fn the_middles_save_bits_for_the_same_greatest_error() {
        let (vectors, step) = (Random::new(1).flat_cloud(20_000, 24, 0, 1.0), 1.0 / 16.0);
        let (bytes, worst) = write_rounded(24, &vectors, step * 2f64.sqrt());
        // A plain grid of this step takes at least 6.05 bits a value, and moves the worst of these by about 1.85 steps.
        let bits = 8.0 * bytes.len() as f64 / vectors.len() as f64;
        assert!(bits < 5.9 && worst < 1.9 * step, "{bits} and {worst}");
    }
}
