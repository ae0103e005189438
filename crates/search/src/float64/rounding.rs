//! From float64 points to the float32 ones that are searched in their place, and the proof of what that search can miss.
//!
//! A point `x` is centred, scaled and clamped, coordinate by coordinate, and then rounded:
//!
//! ```text
//! x' = clamp(s (x - c), ±CLAMP)      in real numbers
//! x~ = x' as computed and rounded to float32
//! ```
//!
//! Centring spends float32's bits on the points' differences. The scale `s` is a power of two that brings a typical
//! point into float32's range, and the clamp does that for all the others. The proof holds for any `c` and `s`.
//!
//! **Claim.** If the contract's squared distance from `q` to `p` is at most `L`, that from `q~` to `p~` is at most
//! [`Rounding::reach`] of `L`. So a point whose rounded distance is beyond that cannot come before `L`, nor tie with it.
//!
//! 1. The contract's sum errs by a factor under `ROUND_UP`, and by at most 2⁻¹⁰⁷⁵ for each square that underflows.
//!    So the real distance is `D ≤ sqrt((L + UNDERFLOW) ROUND_UP)`. A finite `L` means that nothing overflowed.
//! 2. Clamping moves no two numbers apart, so `|q' - p'| ≤ s D`, and therefore `|p'| ≤ |q'| + s D`.
//! 3. Each coordinate is rounded in the subtraction and in the cast, by 2⁻⁵³ and 2⁻²⁴ of its size, or by under 2⁻¹⁴⁹
//!    if it is subnormal. A difference that overflows is clamped, as its real value is, since `s 2¹⁰²³ > CLAMP`.
//!    So `|x~ - x'| ≤ e |x'| + 2⁻¹⁴³` in up to 4,096 dimensions, where `e = 2⁻²⁴ + 2⁻⁵²`.
//! 4. By the triangle inequality, `|q~ - p~| ≤ s D (1 + e) + 2 e |q'| + 2⁻¹⁴²`.
//! 5. `RELATIVE_ERROR` exceeds `e` by a thousandth, and `ABSOLUTE_ERROR` is four times 2⁻¹⁴². That pays for using
//!    `|q~|` in place of `|q'|`. A second `ROUND_UP` covers the contract's sum on the rounded points, and our own.

use rayon::prelude::*;

use super::{Vectors, sample};
use crate::ROUND_UP;

const fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

const RELATIVE_ERROR: f64 = 1.001 * power_of_two(-24);
const ABSOLUTE_ERROR: f64 = power_of_two(-140);
/// What the squares of 4,096 differences can lose together by underflow, with room to spare.
const UNDERFLOW: f64 = power_of_two(-530) * power_of_two(-530);
const CLAMP: f64 = power_of_two(60);
/// Bounds the scale both ways. Differences beyond 2^±540 have squares that are all infinite, or all zero.
const SCALE_EXPONENT_MAX: i32 = 540;
/// A query is *blurred* if its rounding error is over this share of the distance to its last neighbour. About
/// `k * dim` times this share of further candidates then lie within the error, so a nearer centre is the better cure.
const BLURRED_SHARE: f64 = power_of_two(-10);
/// The centre and the scale are medians of this many points.
const SAMPLE_ROWS: usize = 127;

/// One choice of centre and scale.
pub(super) struct Rounding {
    centre: Vec<f64>,
    scale: f64,
}

impl Rounding {
    /// Suits most of `rows`, which must not be empty. Medians keep a few outliers from spoiling it for the rest.
    pub fn fit(vectors: Vectors, rows: &[u32]) -> Self {
        let median = |mut values: Vec<f64>| {
            let middle = values.len() / 2;
            *values.select_nth_unstable_by(middle, f64::total_cmp).1
        };
        let sampled = Vec::from_iter(sample(rows, SAMPLE_ROWS).map(|&row| vectors.row(row)));
        let centre =
            Vec::from_iter((0..vectors.dim).map(|at| median(sampled.iter().map(|x| x[at]).collect())));
        let offset = |x: &&[f64]| x.iter().zip(&centre).map(|(x, c)| (x - c).abs()).fold(0.0, f64::max);
        let typical = median(sampled.iter().map(offset).collect());
        let exponent = if typical > 0.0 { -typical.log2() as i32 } else { 0 };
        Self { centre, scale: power_of_two(exponent.clamp(-SCALE_EXPONENT_MAX, SCALE_EXPONENT_MAX)) }
    }

    fn round<'a>(&'a self, vector: &'a [f64]) -> impl Iterator<Item = f32> + 'a {
        vector.iter().zip(&self.centre).map(|(x, c)| (self.scale * (x - c)).clamp(-CLAMP, CLAMP) as f32)
    }

    /// The rounded vectors of `rows`, end to end.
    pub fn round_rows(&self, vectors: Vectors, rows: impl IndexedParallelIterator<Item = u32>) -> Vec<f32> {
        let mut coords = vec![0.0; rows.len() * vectors.dim];
        coords.par_chunks_exact_mut(vectors.dim).zip(rows).for_each(|(out, row)| {
            out.iter_mut().zip(self.round(vectors.row(row))).for_each(|(out, value)| *out = value);
        });
        coords
    }

    /// The part of step 4's bound that does not depend on the distance: `2 e |q'|`, and the subnormals' share.
    pub fn error(&self, query: &[f64]) -> f64 {
        let squared_norm: f64 = self.round(query).map(|x| f64::from(x) * f64::from(x)).sum();
        2.0 * RELATIVE_ERROR * squared_norm.sqrt() + ABSOLUTE_ERROR
    }

    /// The greatest rounded squared distance of a point whose own is at most `squared`, from a query with this `error`.
    #[inline]
    pub fn reach(&self, squared: f64, error: f64) -> f64 {
        let distance = self.scale * ((squared + UNDERFLOW) * ROUND_UP).sqrt();
        (distance * (1.0 + RELATIVE_ERROR) + error).powi(2) * ROUND_UP
    }

    /// Whether this rounding is too coarse for a query whose last neighbour lies at this squared distance.
    pub fn blurs(&self, query: &[f64], squared: f64) -> bool {
        let is_clamped = self.round(query).any(|x| f64::from(x.abs()) == CLAMP);
        is_clamped || self.error(query) > BLURRED_SHARE * self.scale * squared.sqrt()
    }
}
