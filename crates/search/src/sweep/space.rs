//! The coordinates in which the sweep sees vectors: a few leading axes of the region, in a unit near its own size.
//!
//! The *image* of `x` is `A v`, where `v = (x − origin) / unit` and `A`, of `m` rows, is a block of an orthogonal matrix. So exact images
//! are never farther apart than their vectors, in units. With `u = 2⁻²⁴`, a computed image differs from the exact one by at most:
//!
//! - `u|v|` for the subtraction, since the unit is a power of two;
//! - `√m·u|v|` for rounding `A` to f32, which is the Frobenius norm of that error;
//! - `dim·√m·u|v|` for `m` dot products of `dim` terms with vectors no longer than 1, fused or not.
//!
//! [`Space::turn`] tells one `u|v|` more than their sum. That covers the terms of second order, the rounding of `|v|`, and the
//! 10⁻¹² by which `A` may fail to be such a block. Underflow loses under 2⁻⁸⁰, which a cluster's own error covers.

use std::f64::consts::PI;

use crate::layout::{Matrix, axes};
use crate::simd::{Floats, Simd, TUNED_DIM, specialised};
use crate::squared_distance;

/// The most axes.
pub(super) const AXES_MAX: usize = 64;
/// Sums are taken this many at a time, and the number of axes is a multiple of it.
pub(super) const TOGETHER: usize = 4;
/// The sweep takes only vectors within so many units of the origin.
pub(super) const RANGE: f64 = 1024.0;
/// The share of the squared distance between near points that may lie along the axes which are left out. On `ledger` that
/// leaves 20 of 24, which is 3% faster than all.
const DROPPED_SHARE_MAX: f64 = 0.045;

pub(super) struct Space {
    pub origin: Vec<f32>,
    /// The units in a length of 1.
    pub per_length: f32,
    /// How many axes there are. Any beyond the vectors' own are mixed with the others, and so not wasted.
    pub axes: usize,
    /// For each block of axes and each coordinate, that coordinate's weight in each axis.
    pub weights: Vec<[f32; TOGETHER]>,
}

impl Space {
    /// For data of about the given `size`, in which each of the `pairs` is two distinct rows that lie near each other.
    pub fn new(points: Matrix, origin: &[f32], size: f64, pairs: &[[u32; 2]]) -> Self {
        let (dim, mut covariance) = (points.dim, vec![0.0; points.dim * points.dim]);
        for &[a, b] in pairs {
            let (a, b) = (points.row(a), points.row(b));
            let length = squared_distance(a, b).sqrt().max(f64::MIN_POSITIVE);
            let direction =
                Vec::from_iter(a.iter().zip(b).map(|(&a, &b)| (f64::from(a) - f64::from(b)) / length));
            for (sums, factor) in covariance.chunks_exact_mut(dim).zip(&direction) {
                sums.iter_mut().zip(&direction).for_each(|(sum, value)| *sum += factor * value);
            }
        }
        let principal = axes::principal(covariance.clone(), dim, None);
        let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
        let variance =
            |axis: &Vec<f64>| dot(axis, &Vec::from_iter(covariance.chunks(dim).map(|row| dot(row, axis))));
        let (variances, mut dropped) = (principal.iter().rev().map(variance), 0.0);
        let spare = variances.take_while(|variance| {
            dropped += variance;
            dropped < DROPPED_SHARE_MAX * pairs.len() as f64
        });
        let axes = (dim - spare.count()).next_multiple_of(TOGETHER).clamp(TOGETHER, AXES_MAX);

        // A cosine transform, which is orthonormal, makes all axes about equally wide, so that each fills its byte.
        let weight = |axis: usize, column: usize| {
            let angle = |other: usize| PI / axes as f64 * (axis as f64 + 0.5) * (other as f64 + 0.5);
            let terms =
                principal.iter().take(axes).enumerate().map(|(other, row)| row[column] * angle(other).cos());
            (terms.sum::<f64>() * (2.0 / axes as f64).sqrt()) as f32
        };
        let block =
            |first: usize| (0..dim).map(move |column| std::array::from_fn(|at| weight(first + at, column)));
        Self {
            origin: origin.to_vec(),
            per_length: 2f32.powi(-size.log2().round() as i32),
            axes,
            weights: (0..axes).step_by(TOGETHER).flat_map(block).collect(),
        }
    }

    /// Whether everything within `radius` of a vector is in range.
    #[inline(always)]
    pub fn holds(&self, vector: &[f32], radius: f64) -> bool {
        (squared_distance(vector, &self.origin).sqrt() + radius) * f64::from(self.per_length) <= RANGE
    }

    /// Writes the images of a tile of vectors that are in range, and returns a bound on the error of each. It spoils the tile.
    #[inline(always)]
    pub fn turn<S: Simd>(&self, simd: S, tile: &mut [Floats], image: &mut [Floats]) -> Floats {
        let (dim, mut norms) = (tile.len(), simd.splat(0.0));
        for (column, &origin) in tile.iter_mut().zip(&self.origin) {
            *column = simd.mul(simd.sub(*column, simd.splat(origin)), simd.splat(self.per_length));
            norms = simd.mul_add(*column, *column, norms);
        }
        for (image, weights) in image.as_chunks_mut().0.iter_mut().zip(self.weights.chunks_exact(dim)) {
            *image = weighted_sums(simd, [0.0; TOGETHER], weights, tile);
        }
        let roundings = 2.0 + (dim + 1) as f32 * (self.axes as f32).sqrt();
        simd.mul(simd.root(norms), simd.splat(roundings * f32::EPSILON / 2.0))
    }
}

/// Each of the `starts`, plus the tile's columns times their weights in it.
#[inline(always)]
pub(super) fn weighted_sums<S: Simd>(
    simd: S,
    starts: [f32; TOGETHER],
    weights: &[[f32; TOGETHER]],
    tile: &[Floats],
) -> [Floats; TOGETHER] {
    let (dim, mut sums) = (tile.len(), [simd.splat(0.0); TOGETHER]);
    for (sum, start) in sums.iter_mut().zip(starts) {
        *sum = simd.splat(start);
    }
    specialised!(dim in [TUNED_DIM], for (weights, &column) in weights[..dim].iter().zip(&tile[..dim]) {
        for (sum, &weight) in sums.iter_mut().zip(weights) {
            *sum = simd.mul_add(simd.splat(weight), column, *sum);
        }
    });
    sums
}
