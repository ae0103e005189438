//! The matrix product itself: a *panel* of 64 points against a few queries at a time. This is where the time goes.
//!
//! A pair passes unless its codes lie farther apart than the longer of its two reaches plus its two errors, which is step 2 of
//! the proof in [`super::codes`], with step 4's allowance.
//!
//! The processor multiplies unsigned bytes by signed ones. So the panel's bytes are raised by an offset, and each sum starts from
//! minus the offset times the sum of the query's bytes. With [`Simd::NARROW_SUMS`], four products share an `i16`. Codes then have
//! 63 levels and the offset is 64, so that they add up to at most 4 · 127 · 63 < 2¹⁵.

use super::codes::{Codes, LEVELS, ROUNDING, Terms};
use crate::simd::{Floats, Ints, LANES, Simd, each_byte, pair, unrolled, vectorised};

const TILES: usize = 4;
/// The points in a panel.
pub(super) const PANEL: usize = TILES * LANES;
/// The queries that read a panel together. With AVX-512, their sums fill 24 of the 32 registers.
pub(super) const QUERIES: usize = 6;

/// The dot products of one query's bytes with those of each point in a panel.
pub(super) type Products = [Ints; TILES];

/// The greatest byte of the codes that a panel can take.
pub(super) const fn levels<S: Simd>() -> f32 {
    if S::NARROW_SUMS { 63.0 } else { LEVELS }
}

#[derive(Default)]
pub(super) struct Panel {
    /// For each eight bytes of a code and each tile, the first four of each point, and the second four.
    bytes: Vec<[[Ints; 2]; TILES]>,
    tiles: [TileTerms; TILES],
}

#[derive(Clone, Copy, Default)]
struct TileTerms {
    steps: Floats,
    errors: Floats,
    tails: Floats,
    /// Negated, and shortened by the allowance for rounding.
    norms: Floats,
    reaches: Floats,
}

impl Panel {
    /// Takes the codes from `first` on. The last of all fills any spare lanes.
    #[inline(always)]
    pub fn load<S: Simd>(&mut self, simd: S, codes: &Codes, first: usize, reach: impl Fn(usize) -> f32) {
        let (depth, offset) = (codes.width.div_ceil(8), levels::<S>() as u8 + 1);
        self.bytes.resize(depth, Default::default());
        for (tile, terms) in self.tiles.iter_mut().enumerate() {
            let mut rows: [&[Ints]; LANES] = [&[]; LANES];
            for (lane, bytes) in rows.iter_mut().enumerate() {
                let row = (first + tile * LANES + lane).min(codes.terms.len() - 1);
                let own = &codes.terms[row];
                (terms.steps.0[lane], terms.errors.0[lane], terms.tails.0[lane]) =
                    (own.step, own.error, own.tail);
                (terms.norms.0[lane], terms.reaches.0[lane]) = (own.norm * (ROUNDING - 1.0), reach(row));
                *bytes = codes.row(row);
            }
            for (line, out) in self.bytes.chunks_mut(LANES / 2).enumerate() {
                let mut square = [Floats::default(); LANES];
                for (raised, row) in square.iter_mut().zip(rows) {
                    *raised =
                        each_byte(row[line], row[line], |byte, _| byte.wrapping_add(offset)).as_floats();
                }
                for (out, [low, high]) in out.iter_mut().zip(simd.transpose(&square).as_chunks().0) {
                    out[tile] = [low.as_ints(), high.as_ints()];
                }
            }
        }
    }

    /// Fills `products` with those of the rows of `codes` from `first` on. The last of all stands in for any beyond it.
    #[inline(always)]
    pub fn multiply<S: Simd>(
        &self,
        simd: S,
        codes: &Codes,
        first: usize,
        products: &mut [Products; QUERIES],
    ) {
        let (mut words, mut starts): ([&[[i32; 2]]; QUERIES], _) = ([&[]; QUERIES], [0; QUERIES]);
        for query in 0..QUERIES {
            let row = (first + query).min(codes.terms.len() - 1);
            words[query] = &bytemuck::cast_slice(codes.row(row))[..self.bytes.len()];
            starts[query] = -(levels::<S>() as i32 + 1) * codes.terms[row].sum;
        }
        if S::NARROW_SUMS {
            return self.multiply_narrowly(simd, words, starts, products);
        }
        let mut sums = [Products::default(); QUERIES];
        for (sums, start) in sums.iter_mut().zip(starts) {
            *sums = [simd.splat_int(start); TILES];
        }
        for (depth, points) in self.bytes.iter().enumerate() {
            unrolled!(half in 2, unrolled!(query in QUERIES, {
                let word = simd.splat_int(words[query % QUERIES][depth][half % 2]);
                for (sums, points) in sums[query % QUERIES].iter_mut().zip(points) {
                    *sums = simd.dot_bytes(*sums, points[half % 2], word);
                }
            }));
        }
        *products = sums;
    }

    /// The same, for three queries and one tile at a time, whose sums and bytes fill AVX2's registers.
    #[inline(always)]
    fn multiply_narrowly<S: Simd>(
        &self,
        simd: S,
        words: [&[[i32; 2]]; QUERIES],
        starts: [i32; QUERIES],
        products: &mut [Products; QUERIES],
    ) {
        for (first, tile) in (0..2 * TILES).map(|turn| (turn % 2 * 3, turn / 2)) {
            let words = [0, 1, 2].map(|query| &words[first + query][..self.bytes.len()]);
            let mut sums = [simd.splat_int(0); 3];
            for (depth, points) in self.bytes.iter().enumerate() {
                unrolled!(query in 3, {
                    let [low, high] = words[query % 3][depth];
                    let halves = simd.dot_bytes(simd.splat_int(0), points[tile][0], simd.splat_int(low));
                    let halves = simd.dot_bytes(halves, points[tile][1], simd.splat_int(high));
                    sums[query % 3] = simd.dot_pairs(sums[query % 3], halves, simd.splat_int(pair(1, 1)));
                });
            }
            for (query, sums) in (first..).zip(sums) {
                products[query][tile] = simd.add_ints(sums, simd.splat_int(starts[query]));
            }
        }
    }

    /// The points that pass for a query with these terms, this reach and these products.
    #[inline(always)]
    pub fn passing<S: Simd>(&self, simd: S, own: &Terms, reach: f32, products: &Products) -> u64 {
        let mut failing = 0;
        unrolled!(tile in TILES, {
            let (terms, products) = (&self.tiles[tile % TILES], simd.to_floats(products[tile % TILES]));
            let errors = simd.add(simd.splat(own.error), terms.errors);
            let limits = simd.add(simd.max(simd.splat(reach), terms.reaches), errors);
            let room = simd.mul_add(limits, limits, terms.norms);
            let room = simd.mul_add(simd.splat(2.0 * own.tail), terms.tails, room);
            let room = simd.mul_add(simd.splat(2.0 * own.step), simd.mul(products, terms.steps), room);
            failing |= u64::from(simd.above(simd.splat(own.norm * (1.0 - ROUNDING)), room)) << (tile % TILES * LANES);
        });
        !failing
    }

    /// Both steps, for all of a few queries. It returns the points that pass for each.
    #[inline(always)]
    pub fn sieve<S: Simd>(&self, simd: S, codes: &Codes, reaches: &[f32]) -> Vec<u64> {
        let (mut products, mut masks) = ([Products::default(); QUERIES], Vec::new());
        for (row, &reach) in reaches.iter().enumerate() {
            if row % QUERIES == 0 {
                vectorised!(simd, self.multiply(simd, codes, row, &mut products));
            }
            masks.push(self.passing(simd, &codes.terms[row], reach, &products[row % QUERIES]));
        }
        masks
    }
}
