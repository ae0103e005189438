//! Sketches: points rounded to a grid a few percent of their own radius wide.
//!
//! A sketch is a question: which of your points could be within my radius? The asker measures how far each
//! sketch really is from its point and sends that along, so the receiver's triangle inequality needs no
//! assumption about the rounding. Grid coordinates are Rice-coded against those of the previous point.

use kestrel_search::squared_distance;

use crate::bits::{BitReader, BitWriter, bit_length, exponent_of, fold_sign, power_of_two, unfold_sign};

/// The typical distance from a point to its sketch, as a share of the radius.
const ERROR_SHARE: f64 = 0.04;
/// Covers the rounding of a contract distance (under 2^-42 at 1,024 dimensions) and of our own few operations.
const ROUND_UP: f64 = 1.0 + 1e-9;
const GRID_COORDINATE_MAX: f64 = (1u64 << 40) as f64;
/// Reaches are rounded up to this fraction of the scale.
const REACH_STEPS: f64 = 64.0;
const REACH_BITS: u32 = 7;

/// What the receiver learns. For sketch `i` of point `x` with radius `r`, in true Euclidean distance:
/// `|x - centres[i]| <= error`, and `r + |x - centres[i]| <= reaches[i]`.
#[derive(Debug, Default)]
pub struct Sketches {
    pub centres: Vec<f32>,
    pub reaches: Vec<f64>,
    pub errors: Vec<f64>,
}

/// Points share a grid if their radii share a scale, so sorting by it first saves bytes.
pub fn sketch_scale(radius: f64) -> i32 {
    exponent_of(radius)
}

/// False if no useful grid exists: the radius is zero, huge, or tiny beside the coordinates.
pub fn can_sketch(vector: &[f32], radius: f64) -> bool {
    if !(1e-30..1e30).contains(&radius) {
        return false;
    }
    let largest = (grid_step(sketch_scale(radius), vector.len()) * GRID_COORDINATE_MAX).min(1e37);
    vector.iter().all(|&x| f64::from(x).abs() < largest)
}

/// Rounding to steps of `s` moves a point by about `s * sqrt(dim / 12)`; radii average 1.44 of their scale.
fn grid_step(scale: i32, dim: usize) -> f64 {
    error_share() * 1.44 * power_of_two(scale) * (12.0 / dim as f64).sqrt()
}

fn error_share() -> f64 {
    static SHARE: std::sync::LazyLock<f64> =
        std::sync::LazyLock::new(|| std::env::var("X_EPS").map_or(ERROR_SHARE, |v| v.parse().unwrap()));
    *SHARE
}

/// Encodes `(vector, radius)` pairs that pass [`can_sketch`].
pub fn sketch(dim: usize, points: &[(&[f32], f64)]) -> Vec<u8> {
    let mut out = BitWriter::default();
    let (mut cell, mut centre) = (vec![0i64; dim], vec![0f32; dim]);
    for run in points.chunk_by(|a, b| sketch_scale(a.1) == sketch_scale(b.1)) {
        let scale = sketch_scale(run[0].1);
        let (step, unit) = (grid_step(scale, dim), power_of_two(scale) / REACH_STEPS);
        out.reserve(256);
        out.put_sized(run.len() as u64);
        out.put_sized(fold_sign(scale.into()));
        let (mut model, mut error_max) = (Model::new(dim), 0f64);
        for &(vector, radius) in run {
            for ((cell, centre), &x) in cell.iter_mut().zip(&mut centre).zip(vector) {
                let steps = f64::from(x) / step;
                *cell = (steps + 0.5f64.copysign(steps)) as i64;
                *centre = (*cell as f64 * step) as f32;
            }
            let error = squared_distance(vector, &centre).sqrt() * ROUND_UP;
            error_max = error_max.max(error);
            out.reserve(dim * 128 + 256);
            model.write(&cell, &mut out);
            let steps = ((radius + error) * ROUND_UP / unit) as u64 + 1 - REACH_STEPS as u64;
            out.put(steps, REACH_BITS);
        }
        out.put(u64::from((error_max as f32).next_up().to_bits()), 32);
    }
    out.finish()
}

/// Appends `count` sketches to `sketches`. `None` if the bytes are not that.
pub fn read_sketches(bytes: &[u8], dim: usize, count: usize, sketches: &mut Sketches) -> Option<()> {
    let (mut input, mut left) = (BitReader::new(bytes), count);
    while left > 0 {
        let length = input.take_sized()? as usize;
        left = left.checked_sub(length)?;
        let scale = i32::try_from(unfold_sign(input.take_sized()?)).ok().filter(|scale| scale.abs() < 128)?;
        let (step, unit) = (grid_step(scale, dim), power_of_two(scale) / REACH_STEPS);
        let mut model = Model::new(dim);
        for _ in 0..length {
            sketches.centres.extend(model.read(&mut input)?.iter().map(|&cell| (cell as f64 * step) as f32));
            sketches.reaches.push((input.take(REACH_BITS)? as f64 + REACH_STEPS) * unit);
        }
        let error = f32::from_bits(input.take(32)? as u32);
        sketches.errors.resize(sketches.reaches.len(), error.into());
    }
    Some(())
}

/// What both ends know before each point: the last one, and how large recent steps were on each axis.
struct Model {
    previous: Vec<i64>,
    /// Sixteen times a moving mean of the folded steps.
    spreads: Vec<u64>,
}

/// A quotient this large is followed by the value itself.
const ESCAPE: u32 = 12;

impl Model {
    fn new(dim: usize) -> Self {
        Self { previous: vec![0; dim], spreads: vec![16 * 32; dim] }
    }

    fn write(&mut self, cell: &[i64], out: &mut BitWriter) {
        for ((previous, spread), &cell) in self.previous.iter_mut().zip(&mut self.spreads).zip(cell) {
            let (folded, shift) = (fold_sign(cell - *previous), rice_shift(*spread));
            let quotient = (folded >> shift).min(ESCAPE.into()) as u32;
            out.put(1 << quotient, quotient + 1);
            if quotient == ESCAPE {
                out.put_sized(folded);
            } else {
                out.put(folded & ((1 << shift) - 1), shift);
            }
            *previous = cell;
            learn(spread, folded);
        }
    }

    fn read(&mut self, input: &mut BitReader) -> Option<&[i64]> {
        for (previous, spread) in self.previous.iter_mut().zip(&mut self.spreads) {
            let (quotient, shift) = (input.peek()?.trailing_zeros().min(ESCAPE), rice_shift(*spread));
            input.skip(quotient + 1);
            let folded = match quotient {
                ESCAPE => input.take_sized()?,
                _ => u64::from(quotient) << shift | input.take(shift)?,
            };
            *previous = previous.wrapping_add(unfold_sign(folded));
            learn(spread, folded);
        }
        Some(&self.previous)
    }
}

fn rice_shift(spread: u64) -> u32 {
    bit_length(spread / 32).min(44)
}

/// One jump to a distant point must not spoil the codes of those after it.
fn learn(spread: &mut u64, folded: u64) {
    *spread = (*spread - *spread / 16 + folded.min(*spread / 4 + 2)).min(1 << 50);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_sketch_states_its_own_error(
            dim in 1..40usize,
            offset in prop::sample::select(vec![0.0, 1.0, -3e5, 1e20]),
            scale in prop::sample::select(vec![1e-25, 1e-6, 1.0, 1e15]),
            rows in prop::collection::vec((prop::collection::vec(-1.0..1.0f64, 40), 1e-4..4.0f64), 1..60),
        ) {
            let vector = |row: &[f64]| row[..dim].iter().map(|x| (offset + scale * x) as f32).collect::<Vec<_>>();
            let owned: Vec<_> = rows.iter().map(|(row, radius)| (vector(row), radius * scale)).collect();
            let points: Vec<_> = owned.iter().map(|(x, r)| (&x[..], *r)).filter(|&(x, r)| can_sketch(x, r)).collect();
            let mut sketches = Sketches::default();
            read_sketches(&sketch(dim, &points), dim, points.len(), &mut sketches).unwrap();
            for (at, &(vector, radius)) in points.iter().enumerate() {
                let error = squared_distance(vector, &sketches.centres[at * dim..][..dim]).sqrt();
                prop_assert!(error <= sketches.errors[at]);
                prop_assert!(radius + error <= sketches.reaches[at]);
                prop_assert!(sketches.reaches[at] < 1.5 * radius);
            }
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200), count in 0..9usize) {
            read_sketches(&bytes, 3, count, &mut Sketches::default());
        }
    }
}
