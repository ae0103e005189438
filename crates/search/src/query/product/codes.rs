//! Vectors as signed bytes, and the proof of what the dot product of two such *codes* says about their distance.
//!
//! A vector `x` is centred and scaled to `x' = σ (x − c)`, in real numbers, where `σ` is a power of two. Its code is
//! `x̂ = s a`: bytes `a`, times a step `s` of its own. Any `c`, `σ`, `s` and `a` will do, because the error is measured.
//!
//! # The margin
//!
//! Let `D` be `σ` times the root of the contract's squared distance between `x` and `y`, and `u = 2⁻²⁴`.
//!
//! 1. **The error `e` is at least `|x' − x̂| + 2⁻²¹ |x'| + 2⁻⁴¹`.** The computed `x'` is off by `u |x'|`, and the computed
//!    residual by `u |x̂|` and `u` of itself, where `|x̂| ≤ 2 |x'|`. A sum of 4,096 squares in 16 lanes rounds 273 times, so
//!    it is off by under 2⁻¹⁵ of itself. Underflow loses under 2⁻⁶⁸ of a length. [`Codes::push`] adds more than all these.
//! 2. The contract's own rounding moves `D` by under `2⁻⁴⁰ (|x'| + |y'|)`, which step 1 leaves room for. So by the triangle
//!    inequality, **`D` is within `eₓ + eᵧ` of `|x̂ − ŷ|`.** This is the tighter bound for near pairs.
//! 3. `x'·y' − x̂·ŷ = (x' − x̂)·y' + x̂·(y' − ŷ)`. By Cauchy and Schwarz, with a length `l` of at least both `|x'|` and `|x̂|`,
//!    **`D²` is within `2 (eₓ lᵧ + lₓ eᵧ)` of `|x'|² + |y'|² − 2 x̂·ŷ`.** This is the tighter one for pairs at a wide angle.
//! 4. Both squared distances are computed as two squared norms less `2 sₓ sᵧ a·b`. The bytes' product is exact, as
//!    4,096 · 255 · 127 < 2³¹. The norms are off by under 2⁻¹⁵ of their sum `N`, and some twenty more roundings of terms up
//!    to `4 N` add under 2⁻¹⁷ `N`. **[`ROUNDING`] times `N` covers that.** A limit above `4 N` is twice any squared
//!    distance, so it passes the pair however it is rounded.
//!
//! A vector too long for these sums has an infinite error. No error or length is zero, so its margins are infinite, and never NaN.

use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;

use crate::simd::{Floats, Ints, LANES, Simd, each_byte, each_half};

/// The bytes in one [`Ints`].
pub(super) const LINE: usize = 4 * LANES;
/// The greatest byte of a code.
pub(super) const LEVELS: f32 = 127.0;
/// See step 4.
pub(super) const ROUNDING: f32 = 1.0 / (1u64 << 14) as f32;
/// See step 1, for these three.
const ERROR_FACTOR: f32 = 1.001;
const RELATIVE_ERROR: f32 = 1.0 / (1u64 << 20) as f32;
const ABSOLUTE_ERROR: f32 = 1.0 / (1u64 << 40) as f32;
/// The greatest squared norm of a scaled vector that has a finite error.
const NORM_MAX: f32 = 1e24;
/// The centre and the scale are medians of one vector in this many, and of at most the second number.
const SAMPLE: [usize; 2] = [64, 127];

/// A centre and a scale that bring most vectors' coordinates near one.
#[derive(Clone)]
pub(super) struct Scaling {
    centre: Vec<f32>,
    scale: f32,
}

impl Scaling {
    /// Medians keep a few outliers from spoiling it for the rest.
    pub fn fit(vectors: &[&[f32]]) -> Self {
        let median = |mut values: Vec<f32>| {
            let middle = values.len() / 2;
            *values.select_nth_unstable_by(middle, f32::total_cmp).1
        };
        let sample = super::spread(vectors, (vectors.len() / SAMPLE[0]).clamp(3, SAMPLE[1]));
        let column = |at: usize| median(sample.iter().map(|vector| vector[at]).collect());
        let centre: Vec<f32> = (0..sample[0].len()).into_par_iter().with_min_len(LINE).map(column).collect();
        let offset =
            |vector: &&[f32]| vector.iter().zip(&centre).map(|(x, c)| (x - c).abs()).fold(0.0, f32::max);
        let exponent = median(sample.iter().map(offset).collect()).log2().clamp(-126.0, 126.0) as i32;
        Self { centre, scale: f32::from_bits(((127 - exponent) as u32) << 23) }
    }

    /// Writes `x'`, padded with zeros, and returns its squared norm. One that is too long is written as zero, with an infinite norm.
    #[inline(always)]
    pub fn apply<S: Simd>(&self, simd: S, vector: &[f32], out: &mut [Floats]) -> f32 {
        let (values, padding) = bytemuck::cast_slice_mut::<_, f32>(out).split_at_mut(vector.len());
        for ((value, x), centre) in values.iter_mut().zip(vector).zip(&self.centre) {
            *value = (x - centre) * self.scale;
        }
        padding.fill(0.0);
        let norm = dot(simd, out, out);
        if norm > NORM_MAX {
            out.fill(Floats::default());
            return f32::INFINITY;
        }
        norm
    }

    /// The contract's squared distance at which `D` is just this. It is exact.
    #[inline(always)]
    pub fn squared(&self, distance: f32) -> f64 {
        let unscaled = f64::from(distance) / f64::from(self.scale);
        unscaled * unscaled
    }

    /// The floats just below and just above `D`, given the contract's squared distance.
    #[inline(always)]
    pub fn bounds(&self, squared: f64) -> [f32; 2] {
        crate::query::shortlist::bounds(squared.max(0.0) * f64::from(self.scale) * f64::from(self.scale))
    }
}

/// What is known of a code beside its bytes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Terms {
    pub step: f32,
    pub error: f32,
    /// One more coordinate, which is not rounded. See [`super::head`].
    pub tail: f32,
    /// `|x̂|²`, with the tail.
    pub norm: f32,
    /// `|x'|²`, without it.
    true_norm: f32,
    length: f32,
    /// Of the bytes.
    pub sum: i32,
    padding: u32,
}

/// The codes of some vectors, each padded to whole lines.
pub(super) struct Codes {
    /// How many bytes of a code count.
    pub width: usize,
    levels: f32,
    bytes: Vec<Ints>,
    pub terms: Vec<Terms>,
}

impl Codes {
    /// With room for `count` codes, whose bytes are at most `levels` in size.
    pub fn new(width: usize, levels: f32, count: usize) -> Self {
        Self {
            width,
            levels,
            bytes: Vec::with_capacity(count * width.div_ceil(LINE)),
            terms: Vec::with_capacity(count),
        }
    }

    #[inline(always)]
    pub fn row(&self, row: usize) -> &[Ints] {
        let lines = self.width.div_ceil(LINE);
        &self.bytes[row * lines..][..lines]
    }

    /// The bytes of those of some rows that exist.
    #[inline(always)]
    pub fn rows(&self, rows: std::ops::Range<usize>) -> &[Ints] {
        let line = |row: usize| (row * self.width.div_ceil(LINE)).min(self.bytes.len());
        &self.bytes[line(rows.start)..line(rows.end)]
    }

    /// Appends the code of `values` and `tail`, which themselves lie within `prior_error` of what they stand for.
    #[inline(always)]
    pub fn push<S: Simd>(&mut self, simd: S, values: &[Floats], tail: f32, prior_error: f32) {
        let mut largest = simd.splat(ABSOLUTE_ERROR);
        for &values in values {
            largest = simd.max(largest, simd.max(values, simd.sub(simd.splat(0.0), values)));
        }
        let step = largest.0.into_iter().fold(0.0, f32::max) / self.levels;
        let start = self.bytes.len();
        self.bytes.resize(start + self.width.div_ceil(LINE), Ints::default());
        let bytes: &mut [[i8; LANES]] = bytemuck::cast_slice_mut(&mut self.bytes[start..]);
        let ([mut residuals, mut squares], mut sums) = ([simd.splat(0.0); 2], simd.splat_int(0));
        for (bytes, &values) in bytes.iter_mut().zip(values) {
            let whole = simd.round(simd.mul(values, simd.splat(step.recip())));
            let coded = simd.mul(simd.to_floats(whole), simd.splat(step));
            let residual = simd.sub(values, coded);
            residuals = simd.mul_add(residual, residual, residuals);
            (squares, sums) = (simd.mul_add(coded, coded, squares), simd.add_ints(sums, whole));
            for (byte, whole) in bytes.iter_mut().zip(whole.0) {
                *byte = whole as i8;
            }
        }
        let true_norm = dot(simd, values, values);
        let error = (total(residuals).sqrt() + prior_error) * ERROR_FACTOR
            + RELATIVE_ERROR * true_norm.sqrt()
            + ABSOLUTE_ERROR;
        let (norm, length) = (total(squares) + tail * tail, true_norm.sqrt() * ERROR_FACTOR + error);
        self.terms.push(Terms {
            step,
            error,
            tail,
            norm,
            true_norm,
            length,
            sum: sums.0.iter().sum(),
            padding: 0,
        });
    }

    /// The exact dot products of the bytes of 16 pairs: some rows of these codes, and as many of others.
    #[inline(always)]
    pub fn dots<S: Simd>(&self, simd: S, rows: Ints, (others, other_rows): (&Self, Ints)) -> Ints {
        let (mut partial, mut dots) = ([Floats::default(); LANES], Ints::default());
        for (lane, partial) in partial.iter_mut().enumerate() {
            let (mut sums, other) = (simd.splat_int(0), other_rows.0[lane] as usize);
            for (&a, &b) in self.row(rows.0[lane] as usize).iter().zip(others.row(other)) {
                if S::NARROW_SUMS {
                    sums =
                        simd.dot_pairs(sums, each_half(a, a, |a, _| a >> 8), each_half(b, b, |b, _| b >> 8));
                    sums = simd.dot_pairs(
                        sums,
                        each_half(a, a, |a, _| a << 8 >> 8),
                        each_half(b, b, |b, _| b << 8 >> 8),
                    );
                } else {
                    // Flipping the top bit adds 128, which makes a byte unsigned.
                    sums = simd.dot_bytes(sums, each_byte(a, a, |a, _| a ^ 0x80), b);
                }
            }
            *partial = sums.as_floats();
            dots.0[lane] = if S::NARROW_SUMS { 0 } else { -128 * others.terms[other].sum };
        }
        for sums in simd.transpose(&partial) {
            dots = simd.add_ints(dots, sums.as_ints());
        }
        dots
    }

    /// Lower and upper bounds on `D` for 16 pairs of whole vectors, given their [`Self::dots`].
    #[inline(always)]
    pub fn bounds<S: Simd>(
        &self,
        simd: S,
        rows: Ints,
        (others, other_rows): (&Self, Ints),
        dots: Ints,
    ) -> [Floats; 2] {
        let [x_step, x_error, _, x_norm, x_true_norm, x_length, ..] = self.terms_of(simd, rows);
        let [y_step, y_error, _, y_norm, y_true_norm, y_length, ..] = others.terms_of(simd, other_rows);
        let twice_dot = simd.mul(simd.mul(simd.add(x_step, x_step), y_step), simd.to_floats(dots));
        let (true_norms, norms, error) =
            (simd.add(x_true_norm, y_true_norm), simd.add(x_norm, y_norm), simd.add(x_error, y_error));

        let slip = simd.mul_add(x_error, y_length, simd.mul(x_length, y_error));
        let margin = simd.mul_add(simd.splat(ROUNDING), simd.add(true_norms, norms), simd.add(slip, slip));
        let by_angle = roots(simd, simd.sub(true_norms, twice_dot), margin);
        let [lower, upper] = roots(simd, simd.sub(norms, twice_dot), simd.mul(simd.splat(ROUNDING), norms));
        [simd.max(by_angle[0], simd.sub(lower, error)), simd.min(by_angle[1], simd.add(upper, error))]
    }

    /// Each field of the [`Terms`] of some rows.
    #[inline(always)]
    fn terms_of<S: Simd>(&self, simd: S, rows: Ints) -> [Floats; 8] {
        let (terms, mut joined) = (bytemuck::cast_slice::<_, [f32; 8]>(&self.terms), [Floats::default(); 8]);
        for (lane, joined) in joined.iter_mut().enumerate() {
            *joined = simd.join(&terms[rows.0[lane] as usize], &terms[rows.0[lane + 8] as usize]);
        }
        simd.transpose_halves(joined)
    }
}

/// The roots of the least and the greatest squared distance within a margin.
#[inline(always)]
fn roots<S: Simd>(simd: S, squared: Floats, margin: Floats) -> [Floats; 2] {
    let zero = simd.splat(0.0);
    [
        simd.root(simd.max(zero, simd.sub(squared, margin))),
        simd.root(simd.max(zero, simd.add(squared, margin))),
    ]
}

/// The sum of all lanes.
#[inline(always)]
fn total(lanes: Floats) -> f32 {
    let mut sums = lanes.0;
    for half in [8, 4, 2, 1] {
        for lane in 0..half {
            sums[lane] += sums[lane + half];
        }
    }
    sums[0]
}

#[inline(always)]
pub(super) fn dot<S: Simd>(simd: S, a: &[Floats], b: &[Floats]) -> f32 {
    let mut sums = [simd.splat(0.0); 2];
    for (&a, &b) in a.iter().zip(b) {
        sums = [sums[1], simd.mul_add(a, b, sums[0])];
    }
    total(simd.add(sums[0], sums[1]))
}
