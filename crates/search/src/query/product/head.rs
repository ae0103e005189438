//! A vector's *head*: its coordinates along the leading principal axes of all the columns, and the length of the rest, its *tail*.
//!
//! Embeddings have most of their variance in a quarter of their directions, so heads alone rule out nearly every pair.
//!
//! # The margin
//!
//! Let `A` be any matrix that lengthens no vector. Then `M = I − AᵀA` is positive semidefinite, and `t(v) = √(vᵀMv)`,
//! which is `√(|v|² − |Av|²)`, obeys the triangle inequality. Therefore
//!
//! ```text
//! |x' − y'|² = |Ax' − Ay'|² + t(x' − y')² ≥ |Ax' − Ay'|² + (t(x') − t(y'))²
//! ```
//!
//! So **two heads `(Av, t(v))` are no farther apart than their vectors,** and step 2 of [`super::codes`] gives a lower bound
//! on `D` from the heads' codes. Their error must also cover the way from the true head to the computed one:
//!
//! 1. `A` is the axes as they are stored, times a factor. By Gershgorin's theorem, the axes lengthen a squared norm by at most
//!    the greatest absolute row sum of their Gram matrix. That is computed in f64, and the factor is 10⁻⁶ under its inverse root.
//!    Nothing rests on the axes being good, or even orthogonal.
//! 2. A coordinate is a sum of `dim` products with a row of length at most one. With the roundings of `x'` and of the factor, it is
//!    off by under `(dim + 4) u |x'|`, fused or not. So `w` coordinates `h` are off by `δ = √w (dim + 4) u |x'|` at most.
//! 3. `t²` then lies between `|x'|² − (|h| + δ)²` and `|x'|² − (|h| − δ)²`, and [`ROUNDING`] covers both squared norms' sums.
//!    The tail is the middle of that range of `t`, and its error is half the range, which is above `2⁻¹⁷ |x'|`.
//!    The factor 1.01 on `δ` covers these few roundings, and the contract's.

use rayon::prelude::*;

use super::codes::{Codes, ROUNDING, dot};
use crate::simd::{Floats, LANES, Simd, vectorised};

/// A head's width is a multiple of this.
pub(super) const WIDTH_STEP: usize = 2 * LANES;
/// So many rows are multiplied by a matrix at once.
pub(super) const ROWS: usize = 8;
/// Rounds of orthogonal iteration. `journal/designs/wide-product.md` has what more would gain.
const ITERATIONS: usize = 2;

/// A matrix, as strips of [`WIDTH_STEP`] columns.
type Strips = Vec<Vec<[Floats; 2]>>;

pub(super) struct Head {
    /// An axis in each column, with roughly the greatest variance first.
    axes: Strips,
    factor: f32,
}

impl Head {
    /// Finds `width` axes for a sample of at least as many scaled vectors.
    pub fn fit<S: Simd>(simd: S, sample: &[Vec<Floats>], width: usize) -> Self {
        let (columns, mut axes) = (
            transposed(simd, sample),
            Vec::from_iter(sample.iter().step_by(sample.len() / width).take(width).cloned()),
        );
        for round in 0..ITERATIONS {
            let along = product(simd, sample, &strips(&transposed(simd, &axes)));
            axes = transposed(simd, &product(simd, &columns, &strips(&along)));
            vectorised!(simd, orthonormalise(simd, &mut axes, 1 + usize::from(round + 1 == ITERATIONS)));
        }
        let row_sum = |a: &Vec<Floats>| {
            vectorised!(simd, {
                let mut sum = 0.0;
                for b in &axes {
                    sum += precise_dot(a, b).abs();
                }
                sum
            })
        };
        let stretch = axes.par_iter().map(row_sum).reduce(|| 1.0, f64::max);
        Self { axes: strips(&transposed(simd, &axes)), factor: ((1.0 - 1e-6) / stretch.sqrt()) as f32 }
    }

    /// Its first `width` axes. They lengthen no vector either.
    pub fn narrowed(&self, width: usize) -> Self {
        Self { axes: self.axes[..width / WIDTH_STEP].to_vec(), factor: self.factor }
    }

    pub fn width(&self) -> usize {
        self.axes.len() * WIDTH_STEP
    }

    /// Writes the coordinates of up to [`ROWS`] scaled vectors.
    #[inline(always)]
    pub fn project<S: Simd>(&self, simd: S, scaled: &[Vec<Floats>], heads: &mut [Vec<Floats>]) {
        vectorised!(simd, multiply(simd, scaled, (&self.axes, self.factor), heads));
    }

    /// Appends the code of a vector's head, given its first coordinates and its squared norm.
    #[inline(always)]
    pub fn push<S: Simd>(&self, simd: S, head: &[Floats], norm: f32, codes: &mut Codes) {
        let head = &head[..codes.width / LANES];
        let (mut tail, mut error) = (0.0, f32::INFINITY);
        if norm < f32::INFINITY {
            let share =
                1.01 * (codes.width as f32).sqrt() * (self.axes[0].len() + 4) as f32 * (f32::EPSILON / 2.0);
            let (length, slip) = (dot(simd, head, head).sqrt(), share * norm.sqrt());
            let least = (norm * (1.0 - ROUNDING) - (length + slip).powi(2)).max(0.0).sqrt();
            let most = (norm * (1.0 + ROUNDING) - (length - slip).max(0.0).powi(2)).max(0.0).sqrt();
            (tail, error) = ((most + least) / 2.0, slip + (most - least) / 2.0);
        }
        codes.push(simd, head, tail, error);
    }
}

/// Sets each of `out` to one of up to [`ROWS`] rows, times the matrix, times a factor.
#[inline(always)]
fn multiply<S: Simd>(
    simd: S,
    rows: &[Vec<Floats>],
    (matrix, factor): (&Strips, f32),
    out: &mut [Vec<Floats>],
) {
    let together = if S::NARROW_SUMS { 2 } else { ROWS };
    for (number, strip) in matrix.iter().enumerate() {
        for (rows, out) in rows.chunks(together).zip(out.chunks_mut(together)) {
            let mut values: [&[f32]; ROWS] = [&[]; ROWS];
            for (at, values) in values.iter_mut().enumerate() {
                *values = &bytemuck::cast_slice(&rows[at.min(rows.len() - 1)])[..strip.len()];
            }
            let mut sums = [[simd.splat(0.0); 2]; ROWS];
            for (depth, &[low, high]) in strip.iter().enumerate() {
                for at in 0..together {
                    let value = simd.splat(values[at][depth]);
                    sums[at] =
                        [simd.mul_add(value, low, sums[at][0]), simd.mul_add(value, high, sums[at][1])];
                }
            }
            for (out, [low, high]) in out.iter_mut().zip(sums) {
                out[2 * number] = simd.mul(low, simd.splat(factor));
                out[2 * number + 1] = simd.mul(high, simd.splat(factor));
            }
        }
    }
}

fn product<S: Simd>(simd: S, rows: &[Vec<Floats>], matrix: &Strips) -> Vec<Vec<Floats>> {
    let mut out = vec![vec![Floats::default(); 2 * matrix.len()]; rows.len()];
    let blocks = rows.par_chunks(ROWS).zip(out.par_chunks_mut(ROWS));
    blocks.for_each(|(rows, out)| vectorised!(simd, multiply(simd, rows, (matrix, 1.0), out)));
    out
}

fn strips(rows: &[Vec<Floats>]) -> Strips {
    let strip = |number: usize| rows.iter().map(|row| row.as_chunks().0[number]).collect();
    (0..rows[0].len() / 2).into_par_iter().map(strip).collect()
}

/// The columns of a matrix, padded with zeros.
fn transposed<S: Simd>(simd: S, rows: &[Vec<Floats>]) -> Vec<Vec<Floats>> {
    let columns_at = |at: usize| {
        vectorised!(simd, {
            let mut columns = vec![Vec::new(); LANES];
            for rows in rows.chunks(LANES) {
                let mut square = [Floats::default(); LANES];
                square.iter_mut().zip(rows).for_each(|(values, row)| *values = row[at]);
                columns
                    .iter_mut()
                    .zip(simd.transpose(&square))
                    .for_each(|(column, values)| column.push(values));
            }
            columns
        })
    };
    (0..rows[0].len()).into_par_iter().flat_map_iter(columns_at).collect()
}

/// Gram and Schmidt's method. A second pass mends the first one's rounding. An axis that is not finite, or that the earlier
/// ones span, becomes zero.
#[inline(always)]
fn orthonormalise<S: Simd>(simd: S, axes: &mut [Vec<Floats>], passes: usize) {
    for next in 0..axes.len() {
        let (axis, earlier) = axes[..=next].split_last_mut().expect("it holds the next");
        let norm_before = dot(simd, axis, axis);
        for _ in 0..passes {
            for other in earlier.iter() {
                let share = simd.splat(-dot(simd, axis, other));
                for (values, &other) in axis.iter_mut().zip(other) {
                    *values = simd.mul_add(share, other, *values);
                }
            }
        }
        let norm = dot(simd, axis, axis);
        let is_new = norm.is_normal() && norm > 1e-12 * norm_before;
        for values in axis {
            *values =
                if is_new { simd.mul(*values, simd.splat(norm.sqrt().recip())) } else { Floats::default() };
        }
    }
}

#[inline(always)]
fn precise_dot(a: &[Floats], b: &[Floats]) -> f64 {
    let mut sums = [0.0; LANES];
    for (a, b) in a.iter().zip(b) {
        for (lane, sum) in sums.iter_mut().enumerate() {
            *sum += f64::from(a.0[lane]) * f64::from(b.0[lane]);
        }
    }
    sums.iter().sum()
}
