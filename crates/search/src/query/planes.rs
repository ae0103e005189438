//! Ruling a leaf out by a plane between it and a query, for cells in which boxes are too loose.
//!
//! In many dimensions a box's corners reach far beyond its points, and a few units of distance in each
//! coordinate leave no gap in any. A plane across the line between a query and a leaf loses much less. For any
//! direction `u`, every point `p` of the leaf has
//!
//! ```text
//!     |u| × |p − q|  ≥  u · p − u · q  ≥  (least u · p of the leaf) − u · q.
//! ```
//!
//! Finding that least value costs as much as comparing one query with the whole leaf, so a *block* of 64
//! visitors shares it: `u` runs from the block's mean to the leaf's. The points' own radii are taken off each
//! `u · p` before the least is found, so one long radius does not widen the whole leaf.
//!
//! Any `u` is right, and a poor one costs only time. So it is shortened and rounded to bytes, and the points' side
//! is computed on the bytes that the sieve reads, less their rounding error. That halves its instructions, and
//! spares fetching the group's tiles. All the dot products are exact. The few roundings that follow are among those
//! that the frame's margin pays for.

use super::boxes::Visitors;
use super::column::Column;
use crate::cell::Tiles;
use crate::layout::LEAF_TILES;
use crate::layout::bytes::{bound, excess, query_bytes, widen, words_in_row};
use crate::simd::{Floats, Ints, LANES, Simd, each_half, first_lanes, mean_word, pair};

/// Tiles of visitors in a block.
const BLOCK_TILES: usize = 4;

/// The planes between one block of visitors and each leaf of a group, a leaf in each lane.
pub(super) struct Planes {
    /// The words of `u`.
    directions: Vec<Ints>,
    /// Its rows of bytes, as a query's.
    bytes: Vec<Ints>,
    /// For each leaf, what a sum with such bytes has beside the product.
    excesses: [[Ints; LEAF_TILES]; LANES],
    /// `|u|`.
    lengths: Floats,
    /// The least `u · p`, and the least `u · p − |u| × radius`.
    fronts: [Floats; 2],
}

impl Planes {
    pub fn new(width: usize) -> Self {
        Self {
            directions: Vec::with_capacity(width),
            bytes: Vec::with_capacity(width),
            excesses: Default::default(),
            lengths: Floats::default(),
            fronts: Default::default(),
        }
    }

    /// As [`Visitors::deal`], for at least 16 visitors, on their first `width` words. If `BOTH_WAYS`, `radii` has
    /// those of the group's points, in steps.
    #[inline(always)]
    pub fn deal<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        visitors: &Visitors,
        (tiles, group, radii): (&Tiles, usize, &[Floats]),
        width: usize,
        tags: &mut [Column; LANES],
    ) -> [usize; LANES] {
        let (mut counts, leaves) = ([0; LANES], (tiles.leaf_count() - group * LANES).min(LANES));
        for (leaf, sums) in self.excesses.iter_mut().enumerate().take(leaves) {
            let bytes = tiles.bytes::<S>(group * LANES + leaf, width);
            if S::NARROW_SUMS {
                [sums[0], sums[1]] = excess(simd, bytes.as_chunks().0);
            } else {
                *sums = excess(simd, bytes.as_chunks().0);
            }
        }
        for first in (0..visitors.count.div_ceil(LANES)).step_by(BLOCK_TILES) {
            self.aim(simd, visitors, first, &tiles.means(group)[..width]);
            self.find_fronts::<S, BOTH_WAYS>(simd, tiles, group, leaves, radii);
            let (mut present, mut block_tags) = ([0; BLOCK_TILES], [Ints::default(); BLOCK_TILES]);
            let mut reaches = [[Floats::default(); 2]; BLOCK_TILES];
            for part in 0..BLOCK_TILES {
                let tile = first + part;
                present[part] = first_lanes(visitors.count.saturating_sub(tile * LANES));
                block_tags[part] = visitors.tags(simd, tile, 0);
                let limits = if BOTH_WAYS { &visitors.forward } else { &visitors.limits };
                reaches[part] =
                    [simd.root(simd.to_floats(limits.tile(tile))), visitors.errors.tile(tile).as_floats()];
            }
            for (leaf, (tags, count)) in tags.iter_mut().zip(&mut counts).enumerate().take(leaves) {
                let mut sums = [simd.splat_int(0); BLOCK_TILES];
                for (directions, column) in self.directions.iter().zip(&visitors.words) {
                    let direction = simd.splat_int(directions.0[leaf]);
                    for (sum, &words) in sums.iter_mut().zip(column.tiles::<BLOCK_TILES>(first)) {
                        *sum = simd.dot_pairs(*sum, words, direction);
                    }
                }
                let (length, mut len) = (simd.splat(self.lengths.0[leaf]), *count);
                let number = Visitors::leaf_tag(simd, leaf);
                for part in 0..BLOCK_TILES {
                    let along = simd.to_floats(sums[part]);
                    let mut gaps = simd.sub(
                        simd.splat(self.fronts[0].0[leaf]),
                        simd.mul_add(reaches[part][0], length, along),
                    );
                    if BOTH_WAYS {
                        let ends = simd.mul_add(reaches[part][1], length, along);
                        gaps = simd.min(gaps, simd.sub(simd.splat(self.fronts[1].0[leaf]), ends));
                    }
                    let mask = present[part] & !simd.above(gaps, simd.splat(0.0));
                    tags.append(simd, len, mask, simd.add_ints(block_tags[part], number));
                    len += mask.count_ones() as usize;
                }
                *count = len;
            }
        }
        counts
    }

    /// Points the directions from the block that starts at tile `first` to the leaves' `means`.
    #[inline(always)]
    fn aim<S: Simd>(&mut self, simd: S, visitors: &Visitors, first: usize, means: &[Ints]) {
        let mut norms = simd.splat_int(0);
        self.directions.clear();
        for (column, &means) in visitors.words.iter().zip(means) {
            let mut block = [Ints::default(); BLOCK_TILES];
            for (part, words) in block.iter_mut().enumerate() {
                // The last 16 visitors stand in for those that a short block lacks.
                *words = column.window(((first + part) * LANES).min(visitors.count - LANES));
            }
            let direction = each_half(means, simd.splat_int(mean_word(block)), i16::wrapping_sub);
            norms = simd.dot_pairs(norms, direction, direction);
            self.directions.push(direction);
        }
        // No coordinate then exceeds the bound, and no product with a point exceeds 2¹⁵ on a narrow kernel.
        let scale = simd.div(
            simd.splat(bound::<S>().into()),
            simd.root(simd.max(simd.to_floats(norms), simd.splat(1.0))),
        );
        let mut norms = simd.splat_int(0);
        for direction in &mut self.directions {
            let mut halves = [simd.splat_int(pair(1, 0)), simd.splat_int(pair(0, 1))];
            for half in &mut halves {
                let values = simd.to_floats(simd.dot_pairs(simd.splat_int(0), *direction, *half));
                *half = simd.round(simd.mul(values, scale));
            }
            *direction = simd.make_pairs(halves[0], halves[1]);
            norms = simd.dot_pairs(norms, *direction, *direction);
        }
        self.lengths = simd.root(simd.to_floats(norms));
        self.bytes.clear();
        for words in self.directions.chunks(words_in_row::<S>()) {
            self.bytes.push(query_bytes(simd, [words[0], words.get(1).copied().unwrap_or_default()]));
        }
    }

    #[inline(always)]
    fn find_fronts<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        tiles: &Tiles,
        group: usize,
        leaves: usize,
        radii: &[Floats],
    ) {
        // The greatest `−u · p` in bytes: a leaf to each vector, and once transposed a leaf to each lane.
        let mut greatest = [[Floats::default(); LANES]; 2];
        let (width, frame) = (self.directions.len(), tiles.byte_frame(group));
        for leaf in 0..leaves {
            let bytes = tiles.bytes::<S>(group * LANES + leaf, width);
            let sums = if S::NARROW_SUMS {
                widen(self.products(simd, leaf, bytes.as_chunks().0))
            } else {
                self.products(simd, leaf, bytes.as_chunks().0)
            };
            let (mut most, length) =
                ([simd.splat(f32::MIN); 2], simd.splat(frame.scale() * self.lengths.0[leaf]));
            for (part, &sum) in sums.iter().enumerate() {
                let along = simd.to_floats(sum);
                most[0] = simd.max(most[0], along);
                if BOTH_WAYS {
                    most[1] = simd.max(most[1], simd.mul_add(radii[leaf * LEAF_TILES + part], length, along));
                }
            }
            [greatest[0][leaf], greatest[1][leaf]] = most;
        }
        for (fronts, greatest) in self.fronts.iter_mut().zip(&greatest).take(1 + usize::from(BOTH_WAYS)) {
            let mut most = simd.splat(f32::MIN);
            for &lanes in &simd.transpose(greatest) {
                most = simd.max(most, lanes);
            }
            *fronts = frame.least_products(simd, &self.directions, self.lengths, most);
        }
    }

    /// `−u · p` for the points of a leaf, given its rows of bytes.
    #[inline(always)]
    fn products<S: Simd, const N: usize>(&self, simd: S, leaf: usize, rows: &[[Ints; N]]) -> [Ints; N] {
        let mut sums = [simd.splat_int(0); N];
        for (row, directions) in rows.iter().zip(&self.bytes) {
            let direction = simd.splat_int(directions.0[leaf % LANES]);
            for (sum, &points) in sums.iter_mut().zip(row) {
                *sum = simd.dot_bytes(*sum, direction, points);
            }
        }
        for (sum, &excess) in sums.iter_mut().zip(&self.excesses[leaf % LANES]) {
            *sum = if S::NARROW_SUMS {
                each_half(*sum, excess, i16::wrapping_sub)
            } else {
                simd.sub_ints(*sum, excess)
            };
        }
        sums
    }
}
