//! Many vectors rounded to one grid, of any step and origin.
//!
//! Unlike a sketch's, these cells need not nest, so the step can be just what its user wants. The grid passes through the
//! first vector, so it can be fine however far from zero the vectors lie.

use kestrel_search::ROUND_UP;
use kestrel_search::simd::Simd;

use crate::bits::{BitReader, BitWriter};
use crate::cells::{put_cells, take_cells};
use crate::floats::{Extent, floor};
use crate::sketch::squared_error;

/// The most steps that the vectors may span on any axis. Their cells are then small enough to be compressed.
const STEPS_MAX: f64 = (1 << 20) as f64;

/// Rounds one or more row-major vectors by about `error` each, or by more if they span too many such steps. Returns their
/// bytes, and a distance that none is farther than from what [`read_rounded`] gives for it. That is measured, not assumed.
pub fn write_rounded(dim: usize, vectors: &[f32], error: f64) -> (Vec<u8>, f64) {
    let (mut cells, mut centre, mut worst) = (vec![0; vectors.len()], vec![0.0; dim], 0.0f64);
    let Extent { lows, highs, .. } = compiled_for!(simd, dim => Extent::of(dim, vectors));
    let span =
        lows.iter().zip(highs).map(|(&low, high)| f64::from(high) - f64::from(low)).fold(0.0, f64::max);
    // Rounding moves a point by about `step * sqrt(dim / 12)`.
    let step = ((error / (dim as f64 / 12.0).sqrt()).max(span / STEPS_MAX) as f32)
        .clamp(f32::from_bits(1), f32::MAX);
    let scale = f64::from(step).recip();
    compiled_for!(simd, dim => {
        let (origin, centre) = (&vectors[..dim], &mut centre[..dim]);
        for (vector, cells) in vectors.chunks_exact(dim).zip(cells.chunks_exact_mut(dim)) {
            for ((cell, &x), &origin) in cells.iter_mut().zip(vector).zip(origin) {
                *cell = floor((f64::from(x) - f64::from(origin)) * scale + 0.5) as i32;
            }
            place(origin, step, cells, centre);
            worst = worst.max(squared_error(vector, centre));
        }
    });
    let mut out = BitWriter::default();
    out.reserve(32 * (dim + 1));
    out.put_all([step].iter().chain(&vectors[..dim]).map(|value| (value.to_bits().into(), u32::BITS)));
    put_cells(dim, &cells, &mut out);
    (out.finish(), worst.sqrt() * ROUND_UP)
}

/// Fills `centres`, whose length says how many vectors were written. `None` if the bytes are malformed.
pub fn read_rounded(bytes: &[u8], dim: usize, centres: &mut [f32]) -> Option<()> {
    let (mut input, mut cells) = (BitReader::new(bytes), vec![0; centres.len()]);
    let mut value = || Some(f32::from_bits(input.take(u32::BITS)? as u32)).filter(|value| value.is_finite());
    let (step, origin) = (value()?, (0..dim).map(|_| value()).collect::<Option<Vec<f32>>>()?);
    take_cells(&mut input, dim, &mut cells)?;
    compiled_for!(simd, dim => {
        for (centre, cells) in centres.chunks_exact_mut(dim).zip(cells.chunks_exact(dim)) {
            place(&origin[..dim], step, cells, centre);
        }
    });
    Some(())
}

/// Writes the point of the grid that has these cells. It is always finite.
#[inline(always)]
fn place(origin: &[f32], step: f32, cells: &[i32], centre: &mut [f32]) {
    for ((centre, &cell), &origin) in centre.iter_mut().zip(cells).zip(origin) {
        *centre = ((f64::from(origin) + f64::from(cell) * f64::from(step)) as f32).clamp(f32::MIN, f32::MAX);
    }
}

#[cfg(test)]
mod tests {
    use kestrel_search::squared_distance;
    use proptest::prelude::*;

    use super::*;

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
}
