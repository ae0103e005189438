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
//! Finding that least value costs as much as comparing one query with the whole leaf, so a [block](super::block) of about 64
//! active queries shares it: `u` runs from the block's mean to the leaf's. The points' own radii are taken off each
//! `u · p` before the least is found, so one long radius does not widen the whole leaf.
//!
//! A whole group is tested in the same way first. Its front costs 16 times a leaf's, so a *run* of 512 queries of the
//! batch shares it.
//!
//! Any `u` is right, and a poor one costs only time. So it is shortened and rounded to bytes, and the points' side
//! is computed on the bytes that the sieve reads, less their rounding error. That halves its instructions, and
//! spares fetching the group's tiles. All the dot products are exact.
//!
//! Divided by `|u|`, all of these are lengths along `u`. Call the least `u · p / |u|` the *front* `F`, and let the least
//! `u · p / |u| − radius` be `F − lead`. A point within the query's reach `r`, or within its own radius plus the query's `ε`, then needs
//!
//! ```text
//!     u · q / |u| + max(r, ε + lead)  ≥  F.
//! ```
//!
//! The computed front is strictly less than `F`, so the test may be strict. A zero `u` is given a length of 1, for which
//! the first inequality still holds. Where the two sides are close, the test has a dozen roundings of lengths under
//! 2 × 32,100 steps. They are among those that the frame's margin pays for.

use std::ops::Range;

use super::block::{BLOCK_TILES, Block};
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
    Floats, Ints, LANES, Simd, TUNED_DIM, each_half, first_lanes, mean_word, pair, set_bits, specialised,
    unrolled, vectorised,
};

/// Sixteen planes at a time, one in each lane: between each run and a group, or between a block and each leaf.
#[derive(Default)]
pub(super) struct Planes {
    /// The words of the means of the near queries in each run.
    run_means: Vec<Ints>,
    block: Block,
    /// The words of `u`.
    directions: Vec<Ints>,
    /// Its rows of bytes, as a query's.
    bytes: Vec<Ints>,
    /// `|u|`, or 1 if `u` is zero.
    lengths: Floats,
    /// These three are as in [`Plane`].
    scales: Floats,
    fronts: Floats,
    leads: Floats,
    /// For each leaf, what cancels the excess of a sum with such bytes.
    starts: [[Ints; LEAF_TILES]; LANES],
    /// What each point's radius adds to its sum, and the longest radius in steps.
    radii: [[Ints; LEAF_TILES]; LANES],
    longest: f32,
    /// The most that each point's sum counts as. That keeps a point that is omitted out of the fronts.
    ceilings: [[Ints; LEAF_TILES]; LANES],
    /// The masks for which those were made.
    masks: [Option<[u16; LEAF_TILES]>; LANES],
}

/// One plane, with its lengths in steps along `u`.
#[derive(Clone, Copy)]
struct Plane {
    /// `1/|u|`.
    scale: f32,
    /// Less than the least `u · p / |u|`.
    front: f32,
    /// How far the front moves towards the queries when each point's radius is taken off.
    lead: f32,
}

impl Plane {
    /// How far along `u` some queries reach. One that ends at or before the front can match no point behind it.
    /// It is given each one's `u · q`, and its reach and what it adds to a point's radius, in steps.
    #[inline(always)]
    fn ends<S: Simd, const BOTH_WAYS: bool>(
        self,
        simd: S,
        products: Ints,
        [own, added]: [Floats; 2],
    ) -> Floats {
        let reaches = if BOTH_WAYS { simd.max(simd.add(simd.splat(self.lead), added), own) } else { own };
        simd.mul_add(simd.to_floats(products), simd.splat(self.scale), reaches)
    }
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
                if self.masks[leaf].replace(mask[leaf]) != Some(mask[leaf]) {
                    self.ceilings[leaf] = ceilings(simd, mask[leaf]);
                }
            }
        }
    }

    /// Finds the plane between each of the given `runs` and the group.
    #[inline(always)]
    pub fn face<S: Simd, const BOTH_WAYS: bool>(&mut self, simd: S, tiles: &Tiles, group: usize, runs: u16) {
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
    }

    /// Takes out of `reached`, which lists tiles of one run and their lanes, the lanes that fall short of the run's plane.
    #[inline(always)]
    pub fn thin<S: Simd, const BOTH_WAYS: bool>(
        &self,
        simd: S,
        probes: &Probes,
        run: usize,
        reached: &mut [(usize, u16)],
    ) {
        let (plane, width) = (self.plane(run), self.directions.len());
        specialised!(width in [6, 7, 8, 9, 10, 11, 12], {
            let (directions, words) = (&self.directions[..width], &probes.words[..width]);
            // A copy of the leading words can stay in registers.
            let mut leading = [0; TUNED_DIM / 2];
            leading.iter_mut().zip(directions).for_each(|(word, direction)| *word = direction.0[run]);
            for (tile, lanes) in reached {
                let mut sums = simd.splat_int(0);
                unrolled!(word in width, {
                    let direction = *leading.get(word).unwrap_or(&directions[word].0[run]);
                    sums = simd.dot_pairs(sums, words[word].tile(*tile), simd.splat_int(direction));
                });
                let reaches = [probes.reaches.tile(*tile).as_floats(), probes.errors.tile(*tile).as_floats()];
                *lanes &= simd.above(plane.ends::<S, BOTH_WAYS>(simd, sums, reaches), simd.splat(plane.front));
            }
        });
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
        let (mut counts, leaves) = ([0; LANES], tiles.leaves_in(group));
        let mut rest = &active.tiles[..];
        self.block.start(self.directions.len());
        while !rest.is_empty() {
            self.block.advance(simd, active, &mut rest);
            // The error of the block's mean leaves each difference within 16 bits.
            for ((direction, &means), &mean) in
                self.directions.iter_mut().zip(tiles.means(group)).zip(&self.block.mean)
            {
                *direction = each_half(means, simd.splat_int(mean), i16::wrapping_sub);
            }
            vectorised!(simd, self.shorten(simd));
            vectorised!(
                simd,
                self.find_fronts::<S, BOTH_WAYS>(simd, tiles, group, first_lanes(leaves), |leaf| leaf..leaf
                    + 1)
            );
            let lists = (&mut tags[..leaves], &mut counts);
            vectorised!(
                simd,
                match self.block.count.div_ceil(LANES) {
                    1 => self.deal_block::<S, BOTH_WAYS, 1>(simd, lists),
                    2 => self.deal_block::<S, BOTH_WAYS, 2>(simd, lists),
                    3 => self.deal_block::<S, BOTH_WAYS, 3>(simd, lists),
                    4 => self.deal_block::<S, BOTH_WAYS, 4>(simd, lists),
                    5 => self.deal_block::<S, BOTH_WAYS, 5>(simd, lists),
                    _ => self.deal_block::<S, BOTH_WAYS, BLOCK_TILES>(simd, lists),
                }
            );
        }
        counts
    }

    /// Appends to each leaf's tags the queries of the block that reach its plane. The block has `N` tiles.
    #[inline(always)]
    fn deal_block<S: Simd, const BOTH_WAYS: bool, const N: usize>(
        &self,
        simd: S,
        (tags, counts): (&mut [Column], &mut [usize; LANES]),
    ) {
        let Block { first, ref words, ref reaches, .. } = self.block;
        let (directions, words) = (&self.directions[..], &words[..self.directions.len()]);
        for (leaf, (tags, count)) in tags.iter_mut().zip(counts).enumerate() {
            let mut sums = [simd.splat_int(0); N];
            unrolled!(word in directions.len(), {
                let direction = simd.splat_int(directions[word].0[leaf]);
                for (sum, &words) in sums.iter_mut().zip(&words[word]) {
                    *sum = simd.dot_pairs(*sum, words, direction);
                }
            });
            let (plane, mut ends) = (self.plane(leaf), [Floats::default(); N]);
            for part in 0..N {
                ends[part] =
                    plane.ends::<S, BOTH_WAYS>(simd, sums[part], [reaches[0][part], reaches[1][part]]);
            }
            *count += simd.list_above(ends, plane.front, first as i32, tags.rest(*count));
        }
    }

    #[inline(always)]
    fn plane(&self, lane: usize) -> Plane {
        Plane { scale: self.scales.0[lane], front: self.fronts.0[lane], lead: self.leads.0[lane] }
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
        self.lengths = simd.root(simd.max(simd.to_floats(norms), simd.splat(1.0)));
        self.scales = simd.div(simd.splat(1.0), self.lengths);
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
        specialised!(rows in [4, 5, 6, 7, 8, 9, 10, 11, 12], for plane in set_bits(planes) {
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
        let [plain, with_radii] =
            tiles.byte_frame(group).fronts(simd, &self.directions, self.lengths, most, self.longest);
        self.fronts = simd.mul(plain, self.scales);
        if BOTH_WAYS {
            self.leads = simd.mul(simd.sub(plain, with_radii), self.scales);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::matrix;
    use crate::layout::{GROUP, LEAF};
    use crate::simd::{halves, with_simd};
    use crate::{Index, Kernel, Points};

    /// How far each point lies behind a front that it alone makes, along the direction in which its bytes were rounded.
    fn depths_behind_fronts<S: Simd>(simd: S, index: &Index) -> Vec<f32> {
        let tiles = index.patches[0].tiles(simd, matrix(index.points()));
        let rounding = |at: usize, half: usize, steps: i32| {
            let byte = |offset: i32| {
                let word = simd.splat_int(pair(steps + offset, steps + offset));
                halves(tiles.byte_frame(0).coarsen(simd, at, word, &mut Ints::default()).0[0])[half]
            };
            let room = |sign: i32| (1..).find(|offset| byte(sign * offset) != byte(0)).unwrap();
            room(1) - room(-1)
        };
        let mut planes = Planes::default();
        planes.enter(simd, &Probes::new(index.points().dim), tiles.width);
        let depth = |point: usize| {
            let words = tiles.tile(point / LANES).words().iter();
            let image = Vec::from_iter(words.map(|word| halves(word.0[point % LANES]).map(|half| half / -2)));
            for (at, &[low, high]) in image.iter().enumerate() {
                planes.directions[at] = simd.splat_int(pair(rounding(at, 0, low), rounding(at, 1, high)));
            }
            let mut mask = GroupMask::default();
            mask.as_flattened_mut()[point / LANES] = 1 << (point % LANES);
            planes.load::<S, true>(simd, tiles, 0, (&[Floats::default(); GROUP / LANES], 0.0), &mask);
            planes.shorten(simd);
            planes.find_fronts::<S, true>(simd, tiles, 0, 1, |_| point / LEAF..point / LEAF + 1);
            let direction = planes.directions.iter().flat_map(|word| halves(word.0[0]));
            let product: i32 = direction.zip(image.as_flattened()).map(|(u, p)| u * p).sum();
            product as f32 * planes.plane(0).scale - planes.plane(0).front
        };
        (0..GROUP).map(depth).collect()
    }

    /// The upper limit shows that the test has no slack in which a wrong margin could hide.
    #[test]
    fn a_front_lies_just_before_the_point_that_rounds_farthest_from_it() {
        let coords = Vec::from_iter((0..1024 * 24).map(|at| f64::from(at).powi(3).sin() as f32));
        let points = Points { dim: 24, ids: Vec::from_iter(0..1024), coords };
        for kernel in Kernel::available() {
            let index = Index::build_with(points.clone(), kernel, &|| false).unwrap();
            let depths = with_simd!(kernel, simd => depths_behind_fronts(simd, &index));
            let least = depths.into_iter().fold(f32::INFINITY, f32::min);
            assert!(0.0 < least && least < 5.0, "{kernel:?}: {least} steps");
        }
    }
}
