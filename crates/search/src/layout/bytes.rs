//! A group's own coordinates, in which single bytes are precise enough to sieve with.
//!
//! # Bytes lose nothing
//!
//! A coordinate `x` in steps becomes `clamp(round((x − centre)·f), ±bound)`. Clamping never lengthens a
//! difference. Rounding moves each image by its *error*, a length that is measured rather than assumed: it is
//! under 0.6 of the worst case on average. So two images at distance `d` have bytes `p` and `q` at most
//! `d·f` apart, plus the query's error and the group's greatest. With `L` the square of that, the sieve tests
//! `⌊|p|²/2⌋ − q·p ≤ ⌊(L − |q|²)/2⌋`, which is `|q − p|² ≤ L` halved and rounded down on both sides.
//!
//! *Narrow* kernels compute the left side modulo 2¹⁶. It is at least `−|q|²/2 − ½`, so while `|q|² < 2¹⁶`
//! a value that should pass cannot have wrapped, unless the right side is 2¹⁵ − 1 or more, which passes
//! everything. A longer `q` is given that limit. A value that did wrap may pass, which costs only time.
//! Halving `|p|²` needs all its bits, so `f` keeps it below 2¹⁶.
//!
//! Where points have radii of their own, a point of radius `ρ` must also pass within `ρ + ε`, where `ε` is what
//! the query adds, rounding included. Take any `t > 0`, and let `R` be the group's longest radius. Then
//! `(ρ + ε)² − (1 + t)ρ² = ε² + ρ(2ε − tρ)`, which is concave in `ρ` and greatest at `ρ = min(ε/t, R)`. Call that value `E`: it is
//! the query's alone, and `(ρ + ε)² ≤ (1 + t)ρ² + E`. The bound is tight where `ε/ρ` is near `t`. So the test is
//! `⌊|p|²/2⌋ − q·p + ⌊(|q|² − E)/2⌋ ≤ max(⌊(L − E)/2⌋, ⌊(1 + t)ρ²/2⌋)`. Its left side is at least `−E/2 − 1`, so while
//! `E` is well under 2¹⁶ a value that should pass cannot have wrapped. A greater `E` passes everything.
//! No term of the bound cancels another, so floats round it by under a millionth, which the frame's spare half step covers.

use super::LEAF_TILES;
use crate::simd::{Floats, Ints, LANES, Simd, each_byte, each_half, halves, pair};

/// `f` is a whole number of these parts.
const FACTOR_UNITS: f32 = 32768.0;
/// Errors are measured in these parts of a byte's unit, each coordinate's to within one part.
/// The squares of 4,096 errors of half a unit then fit an `i32`.
const ERROR_UNITS: f32 = 1024.0;
/// Bytes span this many times a group's own width, so that few of the queries around it are clamped.
/// At 1.15, four times as many tiles passed the sieve of compact groups on AVX2.
const SPAN: f32 = 1.45;
/// The longest `p` on a narrow kernel, before rounding adds up to 32. It leaves room for longer queries.
const NARROW_NORM: f32 = 180.0;
/// What the screen adds to an omitted point's sum: half the square of a reach as long as the bytes' bound.
const OMITTED_PENALTY: i16 = 4096;

pub(crate) struct ByteFrame {
    /// A word for each word of an image.
    centre: Vec<i32>,
    /// `f` times [`FACTOR_UNITS`] in each half of a word, and the low 16 bits of twice that.
    factors: [i32; 2],
    /// For each number of leading words less one, the margin of a query that has no error of its own.
    margins: Vec<f32>,
}

/// What the queries' side of a test knows of the points' own radii.
#[derive(Clone, Copy, Default)]
pub(crate) struct Radii {
    /// `R`, in steps.
    pub longest: f32,
    /// `t`.
    pub stretch: f32,
}

/// Two products of `bound` and twice `bound` must fit an `i16` on a narrow kernel.
#[inline(always)]
pub(crate) fn bound<S: Simd>() -> i16 {
    if S::NARROW_SUMS { 90 } else { 127 }
}

/// Words of an image that make one lane of bytes.
#[inline(always)]
pub(crate) fn words_in_row<S: Simd>() -> usize {
    if S::NARROW_SUMS { 1 } else { 2 }
}

impl ByteFrame {
    /// For the given tiles of images, whose box has the given words for its lower and upper corners.
    #[inline(always)]
    pub fn around<'a, S: Simd>(
        simd: S,
        corners: impl Iterator<Item = [i32; 2]>,
        tiles: impl Iterator<Item = &'a [Ints]> + Clone,
    ) -> Self {
        let (mut centre, mut width) = (Vec::new(), 1);
        for [low, high] in corners.map(|corners| corners.map(halves)) {
            centre.push(pair((low[0] + high[0]) / 2, (low[1] + high[1]) / 2));
            width = width.max(high[0] - low[0]).max(high[1] - low[1]);
        }
        let mut scale = 2.0 * f32::from(bound::<S>()) / (SPAN * width as f32);
        if S::NARROW_SUMS {
            let mut longest = simd.splat(1.0);
            for words in tiles.clone() {
                // In floats, as a corner of the box can be far longer than any vector in it.
                let mut norms = simd.splat(0.0);
                for (&word, &centre) in words.iter().zip(&centre) {
                    let offsets = each_half(word, simd.splat_int(centre), i16::wrapping_sub);
                    norms =
                        simd.add(norms, simd.to_floats(simd.dot_pairs(simd.splat_int(0), offsets, offsets)));
                }
                longest = simd.max(longest, norms);
            }
            scale = scale.min(NARROW_NORM / longest.0.into_iter().fold(0.0, f32::max).sqrt());
        }
        let factor = i32::from((scale * FACTOR_UNITS) as i16);
        let factors = [pair(factor, factor), pair(2 * factor, 2 * factor)];
        let mut frame = Self { centre, factors, margins: Vec::new() };
        let mut greatest = vec![Ints::default(); frame.centre.len()];
        for words in tiles {
            let mut errors = simd.splat_int(0);
            for (at, (&word, greatest)) in words.iter().zip(&mut greatest).enumerate() {
                frame.coarsen(simd, at, word, &mut errors);
                *greatest = simd.max_ints(*greatest, errors);
            }
        }
        for (width, squared) in (1..).zip(greatest) {
            // Each of the two errors is measured to within a part in each coordinate. 0.02 covers the floats' rounding.
            let error = (squared.0.into_iter().fold(0, i32::max) as f32).sqrt();
            frame.margins.push((error + 2.0 * (2.0 * width as f32).sqrt()) / ERROR_UNITS + 0.02);
        }
        frame
    }

    /// Word `at` of some images, with a byte's value in each half. Its squared errors are added to `errors`.
    #[inline(always)]
    pub fn coarsen<S: Simd>(&self, simd: S, at: usize, words: Ints, errors: &mut Ints) -> Ints {
        let offsets = each_half(words, simd.splat_int(self.centre[at]), i16::wrapping_sub);
        // What rounding drops is the product's low 15 bits, read as a signed number.
        let dropped = each_half(offsets, simd.splat_int(self.factors[1]), |a, b| a.wrapping_mul(b) >> 6);
        *errors = simd.dot_pairs(*errors, dropped, dropped);
        let (scaled, bound) =
            (simd.scale_pairs(offsets, simd.splat_int(self.factors[0])), i32::from(bound::<S>()));
        simd.min_pairs(
            simd.max_pairs(scaled, simd.splat_int(pair(-bound, -bound))),
            simd.splat_int(pair(bound, bound)),
        )
    }

    /// How much rounding adds to the distance from each query, given its squared errors over `width` words.
    #[inline(always)]
    pub fn margins<S: Simd>(&self, simd: S, errors: Ints, width: usize) -> Floats {
        let margin = simd.splat(self.margins[width - 1]);
        simd.mul_add(simd.root(simd.to_floats(errors)), simd.splat(ERROR_UNITS.recip()), margin)
    }

    /// The right side of the test, given the reaches in steps, and `|q|²`.
    #[inline(always)]
    pub fn limits<S: Simd>(&self, simd: S, reaches: Floats, margins: Floats, norms: Ints) -> Ints {
        let limits = simd.halve_ints(simd.sub_ints(self.squared_reaches(simd, reaches, margins), norms));
        let wraps = if S::NARROW_SUMS { simd.above(simd.to_floats(norms), simd.splat(65535.0)) } else { 0 };
        spread_limits(simd, limits, wraps)
    }

    /// `⌊(|q|² − E)/2⌋` and `⌊(L − E)/2⌋`, where each query adds `errors` steps to the `radii`.
    /// Negative steps mean that the radii do not count, so any `E` is right, and one that cancels them is fastest.
    #[inline(always)]
    pub fn limits_both_ways<S: Simd>(
        &self,
        simd: S,
        reaches: Floats,
        margins: Floats,
        norms: Ints,
        (errors, radii): (Floats, Radii),
    ) -> [Ints; 2] {
        let added = simd.mul_add(errors, simd.splat(self.scale()), margins);
        let (longest, stretch) = (radii.longest * self.scale(), radii.stretch);
        let worst = simd.min(simd.mul(added, simd.splat(stretch.recip())), simd.splat(longest));
        let slope = simd.mul_add(worst, simd.splat(-stretch), simd.add(added, added));
        let extra = simd.mul_add(worst, slope, simd.mul_add(added, added, simd.splat(1.0)));
        let cancelling = simd.splat(-((1.0 + stretch) * longest * longest).min(32_000.0));
        let extra = simd.if_above(simd.splat(0.0), errors, cancelling, extra);
        let most = simd.splat(if S::NARROW_SUMS { 65_000.0 } else { 1e9 });
        let (wraps, extra) = (simd.above(extra, most), simd.truncate(simd.min(extra, most)));
        let limits = simd.halve_ints(simd.sub_ints(self.squared_reaches(simd, reaches, margins), extra));
        let norms = simd.halve_ints(simd.sub_ints(norms, extra));
        [
            if S::NARROW_SUMS { simd.make_pairs(norms, norms) } else { norms },
            spread_limits(simd, limits, wraps),
        ]
    }

    /// `⌊(1 + t)ρ²/2⌋` for a leaf's points, in the order of their sums, given their radii in steps and `t`.
    #[inline(always)]
    pub fn limits_of_points<S: Simd>(&self, simd: S, radii: &[Floats], stretch: f32) -> [Ints; LEAF_TILES] {
        let mut limits = [Ints::default(); LEAF_TILES];
        for (limits, &radii) in limits.iter_mut().zip(&radii[..LEAF_TILES]) {
            let half =
                simd.mul(simd.mul(radii, radii), simd.splat((1.0 + stretch) * self.scale().powi(2) / 2.0));
            *limits = simd.min_ints(simd.truncate(half), passing_all(simd));
        }
        in_order_of_sums::<S>(limits)
    }

    /// `bound × ρ` for a leaf's points, in the order of their sums, given their radii in steps. It is rounded up, but capped.
    #[inline(always)]
    pub fn products_of_radii<S: Simd>(&self, simd: S, radii: &[Floats]) -> [Ints; LEAF_TILES] {
        let (mut products, factor) = ([Ints::default(); LEAF_TILES], self.scale() * f32::from(bound::<S>()));
        for (products, &radii) in products.iter_mut().zip(&radii[..LEAF_TILES]) {
            let above = simd.mul_add(radii, simd.splat(factor), simd.splat(1.0));
            *products = simd.truncate(simd.min(above, simd.splat(self.radius_product_max::<S>())));
        }
        in_order_of_sums::<S>(products)
    }

    /// The most that a radius may add to a point's product with a direction, so that a narrow sum cannot wrap.
    /// Rounding lengthens each of the two vectors by at most half the root of the dimension.
    #[inline(always)]
    fn radius_product_max<S: Simd>(&self) -> f32 {
        let rounding = (self.centre.len() as f32 / 2.0).sqrt() + 1.0;
        let product = (f32::from(bound::<S>()) + rounding) * (NARROW_NORM + rounding);
        if S::NARROW_SUMS { f32::from(i16::MAX - product as i16) } else { 1e7 }
    }

    /// Strict lower bounds in steps on `u · p` and on `u · p − |u| × ρ`, for the `u` in each lane. It is given the
    /// greatest `−u · p` in bytes, without and with [`ByteFrame::products_of_radii`], and the longest radius in steps.
    ///
    /// The group's own points are never clamped, so each is within its rounding error of its bytes. What those
    /// products leave out of `|u| × ρ` is convex in `ρ` and 0 at 0, so it is at most 0 or its value at the longest.
    #[inline(always)]
    pub fn fronts<S: Simd>(
        &self,
        simd: S,
        directions: &[Ints],
        lengths: Floats,
        [most, most_with_radii]: [Floats; 2],
        longest: f32,
    ) -> [Floats; 2] {
        let mut centres = simd.splat_int(-1);
        for (&words, &centre) in directions.iter().zip(&self.centre) {
            centres = simd.dot_pairs(centres, words, simd.splat_int(centre));
        }
        let longest = longest * self.scale();
        let counted = (longest * f32::from(bound::<S>())).min(self.radius_product_max::<S>());
        let left_out =
            simd.max(simd.mul_add(lengths, simd.splat(longest), simd.splat(-counted)), simd.splat(0.0));
        let margins = simd.mul(self.margins(simd, simd.splat_int(0), directions.len()), lengths);
        let (centres, step) = (simd.to_floats(centres), simd.splat(-self.scale().recip()));
        [
            simd.mul_add(simd.add(most, margins), step, centres),
            simd.mul_add(simd.add(simd.add(most_with_radii, left_out), margins), step, centres),
        ]
    }

    /// The terms that suit radii of about `usual` steps and at most `longest`, to which a query adds about `error` steps.
    #[inline(always)]
    pub fn radii(&self, [usual, longest]: [f32; 2], error: f32, width: usize) -> Radii {
        // A query's own rounding adds about half of the group's margin. Any stretch is right.
        let added = error + 1.5 * self.margins[width - 1] / self.scale();
        Radii { longest, stretch: (added / usual.max(1.0)).clamp(0.001, 1.0) }
    }

    /// `L`.
    #[inline(always)]
    fn squared_reaches<S: Simd>(&self, simd: S, reaches: Floats, margins: Floats) -> Ints {
        let reaches = simd.mul_add(reaches, simd.splat(self.scale()), margins);
        simd.truncate(simd.mul(reaches, reaches))
    }

    /// `f`.
    #[inline(always)]
    pub fn scale(&self) -> f32 {
        halves(self.factors[0])[0] as f32 / FACTOR_UNITS
    }
}

/// A value for each point of a leaf, where the kernel has its sum.
#[inline(always)]
fn in_order_of_sums<S: Simd>([a, b, c, d]: [Ints; LEAF_TILES]) -> [Ints; LEAF_TILES] {
    if S::NARROW_SUMS {
        [narrow([a, b], |word| word), narrow([c, d], |word| word), c, d]
    } else {
        [a, b, c, d]
    }
}

/// For a leaf's points, in the order of their sums: the greatest sum if the point is `kept`, and otherwise the least.
#[inline(always)]
pub(crate) fn ceilings<S: Simd>(simd: S, kept: [u16; LEAF_TILES]) -> [Ints; LEAF_TILES] {
    let least = simd.splat_int(if S::NARROW_SUMS { i16::MIN.into() } else { i32::MIN });
    let mut ceilings = [Ints::default(); LEAF_TILES];
    for (ceilings, kept) in ceilings.iter_mut().zip(kept) {
        *ceilings = simd.select(kept, passing_all(simd).as_floats(), least.as_floats()).as_ints();
    }
    in_order_of_sums::<S>(ceilings)
}

/// What a narrow kernel adds to the sums of a leaf's points, so that those which are not `kept` seldom pass.
/// A kept point gets nothing, so any penalty is right.
#[inline(always)]
pub(crate) fn penalties(kept: [u16; LEAF_TILES]) -> [Ints; 2] {
    let mut penalties = [[0; LANES]; LEAF_TILES];
    for (penalties, kept) in penalties.iter_mut().zip(kept) {
        for (lane, penalty) in penalties.iter_mut().enumerate() {
            *penalty = if kept & 1 << lane == 0 { OMITTED_PENALTY } else { 0 };
        }
    }
    bytemuck::cast(penalties)
}

/// A right side that every sum meets.
#[inline(always)]
fn passing_all<S: Simd>(simd: S) -> Ints {
    simd.splat_int(if S::NARROW_SUMS { i16::MAX.into() } else { i32::MAX })
}

/// Right sides as the kernel compares them. Those in `wraps` pass everything.
#[inline(always)]
fn spread_limits<S: Simd>(simd: S, limits: Ints, wraps: u16) -> Ints {
    let most = passing_all(simd);
    let limits = simd.select(wraps, most.as_floats(), simd.min_ints(limits, most).as_floats()).as_ints();
    if S::NARROW_SUMS { simd.make_pairs(limits, limits) } else { limits }
}

/// One lane of signed bytes from two coarsened words.
#[inline(always)]
pub(crate) fn four_bytes(first: Ints, second: Ints) -> Ints {
    each_half(first, second, |first, second| first & 0xFF | second << 8)
}

/// One coarsened word of each of two tiles, as two bytes for each point.
#[inline(always)]
pub(crate) fn two_bytes(tiles: [Ints; 2]) -> Ints {
    narrow(tiles, |word| word & 0xFF | word >> 8 & 0xFF00)
}

/// 16 bits for each lane of two tiles. Each tile takes half of the vector.
#[inline(always)]
fn narrow(tiles: [Ints; 2], bits: impl Fn(i32) -> i32) -> Ints {
    let mut packed = [[0u16; LANES]; 2];
    for (packed, tile) in packed.iter_mut().zip(&tiles) {
        for (packed, &word) in packed.iter_mut().zip(&tile.0) {
            *packed = bits(word) as u16;
        }
    }
    bytemuck::cast(packed)
}

/// Adds sums of [`Simd::dot_bytes`].
#[inline(always)]
pub(crate) fn add_sums<S: Simd>(simd: S, a: Ints, b: Ints) -> Ints {
    if S::NARROW_SUMS { simd.add_pairs(a, b) } else { simd.add_ints(a, b) }
}

/// The greater of each two such sums.
#[inline(always)]
pub(crate) fn max_sums<S: Simd>(simd: S, a: Ints, b: Ints) -> Ints {
    if S::NARROW_SUMS { simd.max_pairs(a, b) } else { simd.max_ints(a, b) }
}

/// The lesser of each two.
#[inline(always)]
pub(crate) fn min_sums<S: Simd>(simd: S, a: Ints, b: Ints) -> Ints {
    if S::NARROW_SUMS { simd.min_pairs(a, b) } else { simd.min_ints(a, b) }
}

/// The greatest sum in each of 16 vectors, whose bits are given.
#[inline(always)]
pub(crate) fn greatest_sums<S: Simd>(simd: S, sums: &[Floats; LANES]) -> Floats {
    let mut rows = [Floats::default(); 8];
    for (at, row) in rows.iter_mut().enumerate() {
        let (first, second) = (&sums[at].0, &sums[at + 8].0);
        let (low, high) = (simd.join(first, second), simd.join(&first[8..], &second[8..]));
        *row = max_sums(simd, low.as_ints(), high.as_ints()).as_floats();
    }
    let columns = simd.transpose_halves(rows);
    let mut most = columns[0].as_ints();
    for column in &columns[1..] {
        most = max_sums(simd, most, column.as_ints());
    }
    if S::NARROW_SUMS {
        most.0.iter_mut().for_each(|word| *word = halves(*word)[0].max(halves(*word)[1]));
    }
    simd.to_floats(most)
}

/// A query's bytes, `bound − q` since one side of a product must be unsigned, from its coarsened words.
/// A narrow kernel takes the first word alone, twice over.
#[inline(always)]
pub(crate) fn query_bytes<S: Simd>([first, second]: [Ints; 2]) -> Ints {
    let unsigned = |word: Ints| each_half(word, word, |value, _| bound::<S>() - value);
    if S::NARROW_SUMS {
        let bytes: [u8; 4 * LANES] = bytemuck::cast(unsigned(first));
        bytemuck::cast(std::array::from_fn::<u8, { 4 * LANES }, _>(|at| bytes[at / 4 * 4 + at % 2 * 2]))
    } else {
        four_bytes(unsigned(first), unsigned(second))
    }
}

/// `bound·Σp` for a leaf's points, which a query's bytes add to each product.
#[inline(always)]
pub(crate) fn excess<S: Simd, const N: usize>(simd: S, rows: &[[Ints; N]]) -> [Ints; N] {
    let mut sums = [simd.splat_int(0); N];
    for row in rows {
        for (sum, &bytes) in sums.iter_mut().zip(row) {
            *sum = simd.dot_bytes(*sum, bounds(simd), bytes);
        }
    }
    sums
}

#[inline(always)]
fn bounds<S: Simd>(simd: S) -> Ints {
    simd.splat_int(i32::from(bound::<S>()) * 0x0101_0101)
}

/// What the sums with a leaf's points start from: `⌊|p|²/2⌋`, less their [`excess`].
#[inline(always)]
pub(crate) fn starts<S: Simd, const N: usize>(simd: S, rows: &[[Ints; N]]) -> [Ints; N] {
    let (mut shifted, excess) = ([simd.splat_int(0); N], excess(simd, rows));
    for row in rows {
        for (sum, &bytes) in shifted.iter_mut().zip(row) {
            *sum = simd.dot_bytes(*sum, each_byte(bytes, bounds(simd), u8::wrapping_add), bytes);
        }
    }
    for (sum, &excess) in shifted.iter_mut().zip(&excess) {
        *sum = if S::NARROW_SUMS {
            each_half(*sum, excess, |sum, excess| {
                ((sum.wrapping_sub(excess) as u16 / 2) as i16).wrapping_sub(excess)
            })
        } else {
            simd.sub_ints(simd.halve_ints(simd.sub_ints(*sum, excess)), excess)
        };
    }
    shifted
}
