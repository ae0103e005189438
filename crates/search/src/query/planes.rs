//! Ruling a group or a leaf out by a plane between it and a query, for patches in which boxes are too loose.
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
//! active queries shares it: `u` runs from the block's mean to the leaf's. The points' own radii are taken off each
//! `u · p` before the least is found, so one long radius does not widen the whole leaf.
//!
//! A whole group is tested in the same way first. Its front costs 16 times a leaf's, so a *run* of 512 queries of the
//! batch shares it.
//!
//! Any `u` is right, and a poor one costs only time. So it is shortened and rounded to bytes, and the points' side
//! is computed on the bytes that the sieve reads, less their rounding error. That halves its instructions, and
//! spares fetching the group's tiles. All the dot products are exact. The few roundings that follow are among those
//! that the frame's margin pays for.

use std::ops::Range;

use super::boxes::ActiveQueries;
use super::column::Column;
use super::mask::GroupMask;
use super::probes::{Probes, RUN_TILES};
use crate::layout::LEAF_TILES;
use crate::layout::bytes::{
    add_sums, bound, ceilings, excess, greatest_sums, max_sums, min_sums, query_bytes, words_in_row,
};
use crate::patch::Tiles;
use crate::simd::{
    Floats, Ints, LANES, Simd, each_half, first_lanes, mean_word, pair, set_bits, specialised, unrolled,
    vectorised,
};

/// Tiles of active queries in a block.
const BLOCK_TILES: usize = 4;

/// Sixteen planes at a time, one in each lane: between each run and a group, or between a block and each leaf.
#[derive(Default)]
pub(super) struct Planes {
    /// The words of the means of the near queries in each run.
    run_means: Vec<Ints>,
    /// The words of `u`.
    directions: Vec<Ints>,
    /// Its rows of bytes, as a query's.
    bytes: Vec<Ints>,
    /// `|u|` and `−|u|`.
    lengths: Floats,
    backwards: Floats,
    /// Less than the least `u · p`, and than the least `u · p − |u| × radius`.
    fronts: [Floats; 2],
    /// For each leaf, what cancels the excess of a sum with such bytes.
    starts: [[Ints; LEAF_TILES]; LANES],
    /// What each point's radius adds to its sum, and the longest radius in steps.
    radii: [[Ints; LEAF_TILES]; LANES],
    longest: f32,
    /// The most that each point's sum counts as. That keeps a point that is omitted out of the fronts.
    ceilings: [[Ints; LEAF_TILES]; LANES],
}

impl Planes {
    /// Starts on a patch, where planes will read `width` words.
    #[inline(always)]
    pub fn enter<S: Simd>(&mut self, simd: S, probes: &Probes, width: usize) {
        self.directions.resize(width, Ints::default());
        self.run_means.clear();
        self.run_means.resize(width, Ints::default());
        self.bytes.resize(width.div_ceil(words_in_row::<S>()), Ints::default());
        for run in probes.near.chunk_by(|a, b| a.0 / RUN_TILES == b.0 / RUN_TILES) {
            for (means, column) in self.run_means.iter_mut().zip(&probes.words) {
                means.0[run[0].0 / RUN_TILES] =
                    mean_word(simd, run.iter().map(|&(tile, near)| (column.tile(tile), near)));
            }
        }
    }

    /// Starts on a group. If `BOTH_WAYS`, it is given the radii of its points in steps, and the longest of them,
    /// and its fronts are those of the points that `mask` keeps.
    #[inline(always)]
    pub fn load<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        tiles: &Tiles,
        group: usize,
        (radii, longest): (&[Floats], f32),
        mask: &GroupMask,
    ) {
        self.longest = longest;
        for leaf in 0..tiles.leaves_in(group) {
            let (bytes, starts) =
                (tiles.bytes::<S>(group * LANES + leaf, self.directions.len()), &mut self.starts[leaf]);
            if S::NARROW_SUMS {
                [starts[0], starts[1]] = excess(simd, bytes.as_chunks().0);
            } else {
                *starts = excess(simd, bytes.as_chunks().0);
            }
            for start in starts {
                *start = match S::NARROW_SUMS {
                    true => each_half(*start, *start, |sum, _| sum.wrapping_neg()),
                    false => simd.sub_ints(simd.splat_int(0), *start),
                };
            }
            if BOTH_WAYS {
                self.radii[leaf] =
                    tiles.byte_frame(group).products_of_radii(simd, &radii[leaf * LEAF_TILES..]);
                self.ceilings[leaf] = ceilings(simd, mask[leaf]);
            }
        }
    }

    /// Takes out of `reached`, which lists tiles of probes and their lanes, those that fall short of the plane
    /// between their run and the group. Only the given `runs` are tested.
    #[inline(always)]
    pub fn thin<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        (tiles, group): (&Tiles, usize),
        probes: &Probes,
        runs: u16,
        reached: &mut Vec<(usize, u16)>,
    ) {
        for ((direction, &mean), &runs) in
            self.directions.iter_mut().zip(tiles.mean(group)).zip(&self.run_means)
        {
            *direction = each_half(simd.splat_int(mean), runs, i16::wrapping_sub);
        }
        vectorised!(simd, self.shorten(simd));
        vectorised!(
            simd,
            self.find_fronts::<S, BOTH_WAYS>(simd, tiles, group, runs, |_| 0..tiles.leaves_in(group))
        );
        let (mut kept, width) = (0, self.directions.len());
        specialised!(width in [8, 9, 10, 11, 12], {
            let (directions, words) = (&self.directions[..width], &probes.words[..width]);
            for at in 0..reached.len() {
                let (tile, mut lanes) = reached[at];
                let run = tile / RUN_TILES % LANES;
                if runs >> run & 1 == 1 {
                    let mut sums = [simd.splat_int(0); 2];
                    unrolled!(word in width, {
                        let direction = simd.splat_int(directions[word].0[run]);
                        sums = [sums[1], simd.dot_pairs(sums[0], words[word].tile(tile), direction)];
                    });
                    let reaches = [probes.reaches.tile(tile).as_floats(), probes.errors.tile(tile).as_floats()];
                    lanes &= self.reaching::<S, BOTH_WAYS>(simd, run, simd.add_ints(sums[0], sums[1]), reaches);
                }
                reached[kept] = (tile, lanes);
                kept += usize::from(lanes != 0);
            }
        });
        reached.truncate(kept);
    }

    /// As [`ActiveQueries::deal`], by a plane between each block and each leaf.
    #[inline(always)]
    pub fn deal<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        active: &ActiveQueries,
        (tiles, group): (&Tiles, usize),
        tags: &mut [Column; LANES],
    ) -> [usize; LANES] {
        let (mut counts, leaves, width) = ([0; LANES], tiles.leaves_in(group), self.directions.len());
        for first in (0..active.count.div_ceil(LANES)).step_by(BLOCK_TILES) {
            let (mut present, mut weights) = ([0; BLOCK_TILES], [Ints::default(); BLOCK_TILES]);
            let weight = ((1 << 15) / (active.count - first * LANES).min(BLOCK_TILES * LANES) as i32)
                .min(i16::MAX.into());
            let mut reaches = [[Floats::default(); 2]; BLOCK_TILES];
            for part in 0..BLOCK_TILES {
                let tile = first + part;
                present[part] = first_lanes(active.count.saturating_sub(tile * LANES));
                let all = simd.splat_int(pair(weight, weight)).as_floats();
                weights[part] = simd.select(present[part], all, simd.splat(0.0)).as_ints();
                reaches[part] = [active.reaches.tile(tile).as_floats(), active.errors.tile(tile).as_floats()];
            }
            for ((direction, &means), column) in
                self.directions.iter_mut().zip(tiles.means(group)).zip(&active.words)
            {
                let mut shares = simd.splat_int(0);
                for (&words, &weights) in column.tiles::<BLOCK_TILES>(first).iter().zip(&weights) {
                    shares = simd.add_pairs(shares, simd.scale_pairs(words, weights));
                }
                // Roundings and carries may move the mean by 48 steps, which leaves each difference within 16 bits.
                let block = shares.0.into_iter().fold(0, |sum: i32, word| sum.wrapping_add(word));
                *direction = each_half(means, simd.splat_int(block), i16::wrapping_sub);
            }
            vectorised!(simd, self.shorten(simd));
            vectorised!(
                simd,
                self.find_fronts::<S, BOTH_WAYS>(simd, tiles, group, first_lanes(leaves), |leaf| leaf..leaf
                    + 1)
            );
            specialised!(width in [8, 9, 10, 11, 12], {
                let (directions, words) = (&self.directions[..width], &active.words[..width]);
                for (leaf, (tags, count)) in tags.iter_mut().zip(&mut counts).enumerate().take(leaves) {
                    let mut sums = [simd.splat_int(0); BLOCK_TILES];
                    unrolled!(word in width, {
                        let direction = simd.splat_int(directions[word].0[leaf]);
                        for (sum, &words) in sums.iter_mut().zip(words[word].tiles::<BLOCK_TILES>(first)) {
                            *sum = simd.dot_pairs(*sum, words, direction);
                        }
                    });
                    for part in 0..BLOCK_TILES {
                        let mask = present[part] & self.reaching::<S, BOTH_WAYS>(simd, leaf, sums[part], reaches[part]);
                        tags.append_numbers(simd, *count, mask, first + part);
                        *count += mask.count_ones() as usize;
                    }
                }
            });
        }
        counts
    }

    /// Which of a tile of queries reach a plane, given each one's `u · q`, and its reach and what it
    /// adds to a point's radius, in steps.
    #[inline(always)]
    fn reaching<S: Simd, const BOTH_WAYS: bool>(
        &self,
        simd: S,
        plane: usize,
        products: Ints,
        reaches: [Floats; 2],
    ) -> u16 {
        let backwards = simd.splat(self.backwards.0[plane]);
        let mut least = simd.mul_add(reaches[0], backwards, simd.splat(self.fronts[0].0[plane]));
        if BOTH_WAYS {
            least = simd.min(least, simd.mul_add(reaches[1], backwards, simd.splat(self.fronts[1].0[plane])));
        }
        simd.above(simd.to_floats(products), least)
    }

    /// Shortens the directions to bytes.
    #[inline(always)]
    fn shorten<S: Simd>(&mut self, simd: S) {
        let mut norms = simd.splat_int(0);
        for &direction in &self.directions {
            norms = simd.dot_pairs(norms, direction, direction);
        }
        // One that is shorter already stays so. No coordinate then exceeds the bound, and no product with a point exceeds 2¹⁵ on a narrow kernel.
        let lengths = simd.root(simd.max(simd.to_floats(norms), simd.splat(1.0)));
        let factors = simd.div(simd.splat(32768.0 * f32::from(bound::<S>())), lengths);
        let factors = simd.truncate(simd.min(factors, simd.splat(i16::MAX.into())));
        let (factors, mut norms) = (simd.make_pairs(factors, factors), simd.splat_int(0));
        for direction in &mut self.directions {
            *direction = simd.scale_pairs(*direction, factors);
            norms = simd.dot_pairs(norms, *direction, *direction);
        }
        self.lengths = simd.root(simd.to_floats(norms));
        self.backwards = simd.sub(simd.splat(0.0), self.lengths);
        for (bytes, words) in self.bytes.iter_mut().zip(self.directions.chunks(words_in_row::<S>())) {
            *bytes = query_bytes::<S>([words[0], words.get(1).copied().unwrap_or_default()]);
        }
    }

    /// Finds the fronts of some planes, each over some of the group's leaves.
    #[inline(always)]
    fn find_fronts<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        tiles: &Tiles,
        group: usize,
        planes: u16,
        leaves: impl Fn(usize) -> Range<usize>,
    ) {
        // The greatest `−u · p` in bytes: a plane to each vector, and once transposed a plane to each lane.
        let mut greatest = [[Floats::default(); LANES]; 2];
        let (rows, vectors) = (self.bytes.len(), if S::NARROW_SUMS { 2 } else { LEAF_TILES });
        specialised!(rows in [4, 5, 6, 8, 9, 10, 11, 12], for plane in set_bits(planes) {
            let mut most = [simd.splat_int(if S::NARROW_SUMS { pair(-32768, -32768) } else { i32::MIN }); 2];
            for leaf in leaves(plane) {
                let bytes = &tiles.bytes::<S>(group * LANES + leaf, self.directions.len())[..rows * vectors];
                let mut sums = self.starts[leaf % LANES];
                let directions = &self.bytes[..rows];
                unrolled!(row in rows, {
                    let direction = simd.splat_int(directions[row].0[plane % LANES]);
                    for (sum, &points) in sums.iter_mut().zip(&bytes[row * vectors..][..vectors]) {
                        *sum = simd.dot_bytes(*sum, direction, points);
                    }
                });
                let (radii, ceilings) = (&self.radii[leaf % LANES], &self.ceilings[leaf % LANES]);
                for ((&sum, &radii), &ceilings) in sums[..vectors].iter().zip(radii).zip(ceilings) {
                    let sum = if BOTH_WAYS { min_sums(simd, sum, ceilings) } else { sum };
                    most[0] = max_sums(simd, most[0], sum);
                    if BOTH_WAYS {
                        most[1] = max_sums(simd, most[1], add_sums(simd, sum, radii));
                    }
                }
            }
            [greatest[0][plane % LANES], greatest[1][plane % LANES]] = [most[0].as_floats(), most[1].as_floats()];
        });
        let most = [
            greatest_sums(simd, &greatest[0]),
            if BOTH_WAYS { greatest_sums(simd, &greatest[1]) } else { Floats::default() },
        ];
        self.fronts =
            tiles.byte_frame(group).fronts(simd, &self.directions, self.lengths, most, self.longest);
    }
}
