//! The matrix product itself: a *panel* of 64 points against a few queries at a time. This is where the time goes.
//!
//! A pair passes unless its codes lie farther apart than the longer of its two reaches plus its two errors, which is step 2 of
//! the proof in [`super::codes`], with step 4's allowance.
//!
//! The processor multiplies unsigned bytes by signed ones. So the panel's bytes are raised by an offset, and each sum starts from
//! minus the offset times the sum of the query's bytes. With [`Simd::NARROW_SUMS`], four products share an `i16`. Codes then have
//! 63 levels and the offset is 64, so that they add up to at most 4 · 127 · 63 < 2¹⁵.

use super::codes::{Codes, LEVELS, ROUNDING};
use crate::simd::{Floats, Ints, LANES, Simd, each_byte, pair, unrolled};

const TILES: usize = 4;
/// The points in a panel.
pub(super) const PANEL: usize = TILES * LANES;
/// The queries that read a panel together. With AVX-512, their sums fill 24 of the 32 registers.
pub(super) const QUERIES: usize = 6;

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

    /// For each of some rows of `codes`, with its reach, the points that pass. Each row of `dots` gets its products.
    #[inline(always)]
    pub fn sieve<S: Simd>(
        &self,
        simd: S,
        codes: &Codes,
        rows: [usize; QUERIES],
        reaches: [f32; QUERIES],
        dots: &mut [[Ints; TILES]],
    ) -> [u64; QUERIES] {
        let (queries_at_once, tiles_at_once) =
            if S::NARROW_SUMS { (QUERIES / 2, 1) } else { (QUERIES, TILES) };
        let mut masks = [[0u16; TILES]; QUERIES];
        for first in (0..QUERIES).step_by(queries_at_once) {
            for first_tile in (0..TILES).step_by(tiles_at_once) {
                let mut words: [&[[i32; 2]]; QUERIES] = [&[]; QUERIES];
                let mut sums = [[simd.splat_int(0); TILES]; QUERIES];
                for query in 0..queries_at_once {
                    let row = rows[first + query];
                    words[query] = &bytemuck::cast_slice(codes.row(row))[..self.bytes.len()];
                    sums[query] = [simd.splat_int(-(levels::<S>() as i32 + 1) * codes.terms[row].sum); TILES];
                }
                for (depth, points) in self.bytes.iter().enumerate() {
                    if S::NARROW_SUMS {
                        unrolled!(query in queries_at_once, {
                            let ([low, high], points) = (words[query % QUERIES][depth], &points[first_tile]);
                            let halves = simd.dot_bytes(simd.splat_int(0), points[0], simd.splat_int(low));
                            let halves = simd.dot_bytes(halves, points[1], simd.splat_int(high));
                            let sums = &mut sums[query % QUERIES][0];
                            *sums = simd.dot_pairs(*sums, halves, simd.splat_int(pair(1, 1)));
                        });
                        continue;
                    }
                    unrolled!(half in 2, unrolled!(query in QUERIES, {
                        let word = simd.splat_int(words[query % QUERIES][depth][half % 2]);
                        for (sums, points) in sums[query % QUERIES].iter_mut().zip(points) {
                            *sums = simd.dot_bytes(*sums, points[half % 2], word);
                        }
                    }));
                }
                unrolled!(query in queries_at_once, {
                    let at = (first + query) % QUERIES;
                    let (own, reach) = (&codes.terms[rows[at]], simd.splat(reaches[at]));
                    for (tile, &sums) in (first_tile..).zip(&sums[query % QUERIES][..tiles_at_once]) {
                        if let Some(dots) = dots.get_mut(rows[at]) {
                            dots[tile] = sums;
                        }
                        let terms = &self.tiles[tile];
                        let limits = simd.add(simd.max(reach, terms.reaches), simd.add(simd.splat(own.error), terms.errors));
                        let room = simd.mul_add(limits, limits, terms.norms);
                        let room = simd.mul_add(simd.splat(2.0 * own.tail), terms.tails, room);
                        let room = simd.mul_add(simd.splat(2.0 * own.step), simd.mul(simd.to_floats(sums), terms.steps), room);
                        masks[at][tile] = !simd.above(simd.splat(own.norm * (1.0 - ROUNDING)), room);
                    }
                });
            }
        }
        bytemuck::cast(masks)
    }
}
