//! A patch's own coordinates, in which 16-bit integers are precise enough to filter with.
//!
//! A frame centres a vector, scales it so that the patch's radius is [`RADIUS_STEPS`] *steps*, turns it
//! to the patch's principal axes, and rounds each coordinate to a whole step.
//!
//! # The margin
//!
//! Let `p` lie in the patch, and `q` within [`NEAR_STEPS`] of its centre. Let `D` be the root of the
//! contract's squared distance between them, in steps, and `d` the distance between their rounded
//! images. Then **`|d − D| ≤ margin − ½`**. With `u = 2⁻²⁴`, `m` turned coordinates, and `v` the exact
//! centred and scaled vector, one image differs from the exact rotation of `v` by at most:
//!
//! - `3u|v|` for the subtraction and the two multiplications;
//! - `√m·u|v|` for rounding the axes to f32 (the Frobenius norm of that error);
//! - `m√m·u|v|` for `m` dot products of `m` terms with unit vectors, fused or not;
//! - `½√dim` for rounding to whole steps.
//!
//! The two norms add to at most 32,100 steps, and `32,100·u < 1/512` by 2%, which covers the terms of
//! second order, the axes' own 10⁻¹², the contract's rounding (`dim · 2⁻⁵³`), and underflow (below
//! 2⁻⁶⁰ steps). Nothing overflows on the way to a result that small. Exact rotation keeps distances,
//! so the triangle inequality gives the claim. Leaving out coordinates, or measuring to a box around
//! `p`, only lowers `d`.
//!
//! The spare half step pays for the f32 arithmetic that converts and compares lengths: at most 70
//! roundings of lengths up to 32,100 steps, or 0.14 steps.

use serde::{Deserialize, Serialize};

use super::axes::{self, Axes};
use super::{LEAF, Matrix, sample};
use crate::ROUND_UP;
use crate::simd::{Floats, Ints, LANES, Simd, TUNED_DIM, gather_tile, specialised};

pub(crate) const RADIUS_STEPS: f32 = 8000.0;
/// Queries farther than this from the centre cannot be put in the frame. With the radius it stays
/// under 2¹⁵, so differences fit an `i16` and squared distances an `i32`.
pub(crate) const NEAR_STEPS: f32 = 24_000.0;
/// Axes are applied this many at a time.
pub(crate) const AXES_BLOCK: usize = 8;
/// Turning costs the square of this. Further coordinates are only centred and scaled.
const TURNED_MAX: usize = 64;
const SAMPLE: usize = 512;
/// Filters take a blur as so much longer, which covers all rounding of it, and that of [`Frame::least_squared`].
const BLUR_SLACK: f64 = 1.001;

#[derive(Serialize, Deserialize)]
pub(crate) struct Frame {
    pub centre: Vec<f32>,
    /// The distance from the centre to the patch's farthest vector, with any blur.
    pub radius: f64,
    /// In a [light copy](crate::light), the farthest that a vector lies from the one that it stands for. Otherwise zero.
    #[serde(skip)]
    pub blur: f64,
    /// The root of the steps in a unit of length; the scale itself may not fit an f32.
    root_scale: f32,
    /// For each block of axes and each turned coordinate, that coordinate's weight in each axis.
    axes: Vec<[f32; AXES_BLOCK]>,
    /// For each axis, the least and the greatest coordinate of the patch's vectors, in steps.
    pub extents: Vec<[f32; 2]>,
}

impl Frame {
    /// The centre and scale of a frame for these vectors; [`Frame::fit`] adds the axes.
    #[inline(always)]
    pub fn around<S: Simd>(simd: S, patch: Matrix) -> Self {
        Self::around_blurred(simd, patch, 0.0)
    }

    #[inline(always)]
    fn around_blurred<S: Simd>(simd: S, patch: Matrix, blur: f64) -> Self {
        let chosen = sample(patch.len(), SAMPLE);
        let mut sums = vec![0.0; patch.dim];
        for &row in &chosen {
            sums.iter_mut().zip(patch.row(row)).for_each(|(sum, &value)| *sum += f64::from(value));
        }
        let mut centre: Vec<f32> = sums.iter().map(|sum| (sum / chosen.len() as f64) as f32).collect();
        let mut radius = farthest(simd, patch, &centre) + blur * BLUR_SLACK;
        if radius > f64::from(f32::MAX) / 2.0 {
            // Subtracting any other centre could overflow.
            centre.fill(0.0);
            radius = farthest(simd, patch, &centre) + blur * BLUR_SLACK;
        }
        let root_scale = (f64::from(RADIUS_STEPS) / radius.max(1e-45)).sqrt() as f32;
        Self { centre, radius, blur, root_scale, axes: Vec::new(), extents: Vec::new() }
    }

    /// Keeps only the axes, and becomes the frame of vectors that each stand for one up to `blur` away.
    #[inline(always)]
    pub fn refit<S: Simd>(&mut self, simd: S, patch: Matrix, blur: f64) {
        *self = Self { axes: std::mem::take(&mut self.axes), ..Self::around_blurred(simd, patch, blur) };
        self.fit_extents(simd, patch);
    }

    /// Finds the axes and extents, and returns each vector's first 16 coordinates in steps.
    #[inline(always)]
    pub(super) fn fit<S: Simd>(
        &mut self,
        simd: S,
        patch: Matrix,
        inherited: Option<&Axes>,
    ) -> Vec<[i16; LANES]> {
        let turned = self.turned();
        let axes = self.axes_of(patch, inherited);
        let weights = |block: &[Vec<f64>], column: usize| {
            std::array::from_fn(|axis| block.get(axis).map_or(0.0, |axis| axis[column] as f32))
        };
        self.axes =
            axes.chunks(AXES_BLOCK).flat_map(|block| (0..turned).map(|at| weights(block, at))).collect();
        self.fit_extents(simd, patch)
    }

    #[inline(always)]
    fn fit_extents<S: Simd>(&mut self, simd: S, patch: Matrix) -> Vec<[i16; LANES]> {
        let turned = self.turned();
        let mut extents = vec![[simd.splat(f32::MAX), simd.splat(f32::MIN)]; turned];
        let (mut tile, mut centred) =
            (vec![Floats::default(); patch.dim], vec![Floats::default(); patch.dim]);
        let mut image = vec![Floats::default(); turned.next_multiple_of(LANES)];
        let mut leading = Vec::with_capacity(patch.len() + LANES);
        for rows in (0..patch.len() as u32).collect::<Vec<_>>().chunks(LANES) {
            gather_tile(simd, patch.coords, rows, &mut tile);
            self.project::<S, false>(simd, &tile, &mut centred, &mut image);
            for ([low, high], &column) in extents.iter_mut().zip(&image) {
                (*low, *high) = (simd.min(*low, column), simd.max(*high, column));
            }
            for &vector in &simd.transpose(image.first_chunk().expect("padded to 16")) {
                leading.push(simd.round(vector).0.map(|steps| steps as i16));
            }
        }
        let reduce =
            |lanes: Floats, pick: fn(f32, f32) -> f32| lanes.0.into_iter().fold(lanes.0[0], pick) + 0.0;
        self.extents =
            extents.iter().map(|&[low, high]| [reduce(low, f32::min), reduce(high, f32::max)]).collect();
        leading.truncate(patch.len());
        leading
    }

    #[inline(always)]
    pub(super) fn axes_of(&self, patch: Matrix, inherited: Option<&Axes>) -> Axes {
        axes::principal(self.covariance(patch), self.turned(), inherited)
    }

    /// Of a sample's turned coordinates. Zero for a single leaf, which has no use for good axes.
    #[inline(always)]
    fn covariance(&self, patch: Matrix) -> Vec<f64> {
        let turned = self.turned();
        let mut sums = vec![0.0f32; turned * turned];
        let mut vector = vec![0.0; turned];
        for row in sample(patch.len(), if patch.len() > LEAF { SAMPLE } else { 0 }) {
            vector.copy_from_slice(&patch.row(row)[..turned]);
            self.centre_vector(&mut vector);
            for (sums, &factor) in sums.chunks_exact_mut(turned).zip(&vector) {
                sums.iter_mut().zip(&vector).for_each(|(sum, value)| *sum += factor * value);
            }
        }
        sums.into_iter().map(f64::from).collect()
    }

    /// Whether the parts have the sizes of a fitted frame for `dim` coordinates.
    pub fn fits(&self, dim: usize) -> bool {
        self.centre.len() == dim
            && self.axes.len() == self.blocks() * self.turned()
            && self.extents.len() == self.turned()
    }

    #[inline(always)]
    fn turned(&self) -> usize {
        self.centre.len().min(TURNED_MAX)
    }

    /// How many blocks of axes there are.
    #[inline(always)]
    fn blocks(&self) -> usize {
        self.turned().div_ceil(AXES_BLOCK)
    }

    /// The most by which a distance between images is wrong, in steps. The proof is above.
    pub fn margin(&self) -> f32 {
        let turned = self.turned() as f32;
        (self.centre.len() as f32).sqrt() + (3.0 + (turned + 1.0) * turned.sqrt()) / 512.0 + 0.5
    }

    /// The blur in steps, rounded up. It is within the radius, so it cannot overflow.
    pub fn blur_steps(&self) -> f32 {
        (self.blur * BLUR_SLACK * f64::from(self.root_scale) * f64::from(self.root_scale)) as f32
    }

    /// The least squared distance to a vector, given that to the one that stands for it here.
    #[inline(always)]
    pub fn least_squared(&self, squared: f64) -> f64 {
        if self.blur == 0.0 {
            return squared;
        }
        let least = (squared.sqrt() / ROUND_UP - self.blur).max(0.0);
        least * least
    }

    /// The inverse: no vector here that is farther than this has a least distance within `reach`.
    #[inline(always)]
    pub fn blurred(&self, reach: f64) -> f64 {
        if self.blur == 0.0 { reach } else { reach * ROUND_UP * ROUND_UP + self.blur * BLUR_SLACK }
    }

    /// Multiplying a length by this twice gives steps.
    #[inline(always)]
    pub fn root_scale(&self) -> f32 {
        self.root_scale
    }

    /// Centres and scales a vector's first coordinates.
    #[inline(always)]
    pub fn centre_vector(&self, vector: &mut [f32]) {
        for (value, centre) in vector.iter_mut().zip(&self.centre) {
            *value = (*value - centre) * self.root_scale * self.root_scale;
        }
    }

    /// Centres and scales a tile, and returns its squared norms, which may be infinite but not NaN.
    #[inline(always)]
    pub fn centre_tile<S: Simd>(&self, simd: S, tile: &[Floats], centred: &mut [Floats]) -> Floats {
        let (root_scale, mut norms) = (simd.splat(self.root_scale), [simd.splat(0.0); 2]);
        for ((&column, &centre), out) in
            tile.iter().zip(&self.centre[..tile.len()]).zip(&mut centred[..tile.len()])
        {
            *out = simd.mul(simd.mul(simd.sub(column, simd.splat(centre)), root_scale), root_scale);
            norms = [norms[1], simd.mul_add(*out, *out, norms[0])];
        }
        simd.add(norms[0], norms[1])
    }

    /// Writes one block of a centred tile's image. `FUSED` is faster, but differs between kernels.
    #[inline(always)]
    pub fn turn<S: Simd, const FUSED: bool>(
        &self,
        simd: S,
        centred: &[Floats],
        block: usize,
        image: &mut [Floats],
    ) {
        let (turned, together) = (centred.len().min(TURNED_MAX), (2 * S::QUERIES).min(AXES_BLOCK));
        for first in (0..AXES_BLOCK).step_by(together) {
            let mut sums = [simd.splat(0.0); AXES_BLOCK];
            for (weights, &column) in self.axes[block * turned..][..turned].iter().zip(centred) {
                for (sum, &weight) in sums.iter_mut().zip(&weights[first..][..together]) {
                    let weight = simd.splat(weight);
                    *sum = if FUSED {
                        simd.mul_add(weight, column, *sum)
                    } else {
                        simd.add(simd.mul(weight, column), *sum)
                    };
                }
            }
            image[block * AXES_BLOCK + first..][..together].copy_from_slice(&sums[..together]);
        }
    }

    /// Centres, scales and turns a tile.
    #[inline(always)]
    pub fn project<S: Simd, const FUSED: bool>(
        &self,
        simd: S,
        tile: &[Floats],
        centred: &mut [Floats],
        image: &mut [Floats],
    ) {
        let dim = tile.len();
        specialised!(dim in [TUNED_DIM], {
            self.centre_tile(simd, &tile[..dim], centred);
            for block in 0..self.blocks() {
                self.turn::<S, FUSED>(simd, &centred[..dim], block, image);
            }
        })
    }

    /// Completes an image whose blocks have all been turned, and rounds it to words.
    /// `image` has `dim` rounded up to [`AXES_BLOCK`] vectors, the spare ones zero.
    #[inline(always)]
    pub fn round<S: Simd>(&self, simd: S, centred: &[Floats], image: &mut [Floats], words: &mut [Ints]) {
        if centred.len() > TURNED_MAX {
            image[TURNED_MAX..centred.len()].copy_from_slice(&centred[TURNED_MAX..]);
        }
        for (word, &[low, high]) in words.iter_mut().zip(image.as_chunks().0) {
            *word = simd.make_pairs(simd.round(low), simd.round(high));
        }
    }
}

#[inline(always)]
fn farthest<S: Simd>(simd: S, patch: Matrix, centre: &[f32]) -> f64 {
    let mut greatest = [0.0; 8];
    for first in (0..patch.len()).step_by(8) {
        let rows: [u32; 8] = std::array::from_fn(|offset| (first + offset).min(patch.len() - 1) as u32);
        for (greatest, squared) in greatest.iter_mut().zip(patch.squared_distances(simd, centre, &rows)) {
            *greatest = if squared > *greatest { squared } else { *greatest };
        }
    }
    greatest.into_iter().fold(0.0, f64::max).sqrt()
}
