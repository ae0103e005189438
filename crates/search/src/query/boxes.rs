//! Narrowing a batch's queries down to those that reach a group's box, and then each leaf's.
//!
//! A query is in each lane, so that a comparison gives just the mask that compresses them to a list.

use bytemuck::Zeroable;

use super::column::Column;
use super::probes::Probes;
use crate::layout::GROUP;
use crate::patch::{BoxRow, Level, Tiles, box_around, empty_box, widened};
use crate::simd::{Ints, LANES, Simd, each_half, first_lanes, set_bits, specialised};

/// Boxes tested side by side, so that no sum waits for its own last term.
const TOGETHER: usize = 4;

/// Gives the limits of a tile of probes for the group in hand. It must be `#[inline(always)]`.
pub(super) trait Limits: Fn(&Probes, usize) -> Ints + Copy {}
impl<F: Fn(&Probes, usize) -> Ints + Copy> Limits for F {}

/// The queries that may reach one group, packed together.
pub(super) struct ActiveQueries {
    pub count: usize,
    /// The batch's tiles that they came from, and their lanes there.
    pub tiles: Vec<(usize, u16)>,
    /// Where each run ends among those, once they are chosen.
    run_ends: [usize; LANES],
    /// The runs of which some query was active in the last group.
    pub last_runs: u16,
    /// These four are as in [`Probes`]. Planes have no use for the limits.
    pub limits: Column,
    pub reaches: Column,
    pub errors: Column,
    pub words: Vec<Column>,
    /// Their numbers in the batch.
    pub queries: Column,
}

impl ActiveQueries {
    pub fn new(width: usize) -> Self {
        let (words, column) = (Column::zeros(width), Column::zeroed);
        Self {
            count: 0,
            tiles: Vec::new(),
            run_ends: [0; LANES],
            last_runs: 0,
            limits: column(),
            reaches: column(),
            errors: column(),
            words,
            queries: column(),
        }
    }

    /// Lists in `tiles` the near queries within their `limits` of box `lane`. Once `enough` of a run are, the rest
    /// of it is listed untested, as is the whole of each `trusted` run. Returns a mask of those runs.
    #[inline(always)]
    pub fn choose<S: Simd>(
        &mut self,
        simd: S,
        (probes, limits): (&Probes, impl Limits),
        (boxes, lane): (&[BoxRow], usize),
        (enough, trusted): (u32, u16),
    ) -> u16 {
        self.tiles.resize(probes.near.len(), (0, 0));
        let (mut reached, mut runs, mut start) = (0, 0, 0);
        for (run, &end) in probes.run_ends.iter().enumerate() {
            let (mut rest, mut count) =
                (&probes.near[start..end], if trusted >> run & 1 == 1 { enough } else { 0 });
            while count < enough
                && let Some(&(tile, near)) = rest.split_off_first()
            {
                let [gaps] = squared_gaps(simd, &probes.words, tile, boxes, lane);
                let mask = near & simd.at_most(gaps, limits(probes, tile));
                self.tiles[reached] = (tile, mask);
                reached += usize::from(mask != 0);
                count += mask.count_ones();
            }
            if count >= enough {
                self.tiles[reached..][..rest.len()].copy_from_slice(rest);
                (reached, runs) = (reached + rest.len(), runs | 1 << run);
            }
            (start, self.run_ends[run]) = (end, reached);
        }
        self.tiles.truncate(reached);
        runs
    }

    /// Becomes the queries in `tiles`, with their first `width` words, and with their limits if those are given.
    ///
    /// Each run's tiles are first given to `thin`, which may take lanes out of them. The rest are then copied at once,
    /// while the words that it read are still in the first cache.
    #[inline(always)]
    pub fn gather<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        (probes, limits): (&Probes, Option<impl Limits>),
        width: usize,
        thin: impl Fn(usize, &mut [(usize, u16)]),
    ) {
        let (mut count, mut kept, mut start, tiles) = (0, 0, 0, &mut self.tiles[..]);
        for (run, &end) in self.run_ends[..probes.run_ends.len()].iter().enumerate() {
            thin(run, &mut tiles[start..end]);
            let first = kept;
            for at in std::mem::replace(&mut start, end)..end {
                let (tile, mask) = tiles[at];
                tiles[kept] = (tile, mask);
                kept += usize::from(mask != 0);
            }
            self.last_runs = self.last_runs & !(1 << run) | u16::from(kept > first) << run;
            specialised!(width in [6, 7, 8, 9, 10, 11, 12], {
                let (from, to) = (&probes.words[..width], &mut self.words[..width]);
                for &(tile, mask) in &tiles[first..kept] {
                    self.queries.append_numbers(simd, count, mask, tile);
                    self.reaches.append(simd, count, mask, probes.reaches.tile(tile));
                    if BOTH_WAYS {
                        self.errors.append(simd, count, mask, probes.errors.tile(tile));
                    }
                    Column::append_each(simd, (to, count), mask, (from, tile));
                    if let Some(limits) = limits {
                        self.limits.append(simd, count, mask, limits(probes, tile));
                    }
                    count += mask.count_ones() as usize;
                }
            });
        }
        self.tiles.truncate(kept);
        self.count = count;
    }

    /// Writes, for each of 16 leaves, a *tag*, which is its number, for each active query within its limit of the leaf's box.
    /// Returns how many each leaf has.
    #[inline(always)]
    pub fn deal<S: Simd>(&self, simd: S, boxes: &[BoxRow], tags: &mut [Column; LANES]) -> [usize; LANES] {
        let mut counts = [[0; TOGETHER]; LANES / TOGETHER];
        for (block, tags) in tags.as_chunks_mut::<TOGETHER>().0.iter_mut().enumerate() {
            let (first, mut lens) = (block * TOGETHER, [0; TOGETHER]);
            for tile in 0..self.count.div_ceil(LANES) {
                let gaps: [_; TOGETHER] = squared_gaps(simd, &self.words, tile, boxes, first);
                let (limits, present) = (self.limits.tile(tile), first_lanes(self.count - tile * LANES));
                for leaf in 0..TOGETHER {
                    let mask = present & simd.at_most(gaps[leaf], limits);
                    tags[leaf].append_numbers(simd, lens[leaf], mask, tile);
                    lens[leaf] += mask.count_ones() as usize;
                }
            }
            counts[block] = lens;
        }
        bytemuck::cast(counts)
    }
}

/// The squared distances from a tile of queries to `N` of 16 boxes, from `first` on.
#[inline(always)]
fn squared_gaps<S: Simd, const N: usize>(
    simd: S,
    words: &[Column],
    tile: usize,
    boxes: &[BoxRow],
    first: usize,
) -> [Ints; N] {
    let (mut sums, first) = ([simd.splat_int(0); N], first.min(LANES - N));
    for (column, [low, high]) in words.iter().zip(boxes) {
        let words = column.tile(tile);
        for (index, sum) in sums.iter_mut().enumerate() {
            let (low, high) = (simd.splat_int(low.0[first + index]), simd.splat_int(high.0[first + index]));
            let gaps = simd.gap_pairs(words, low, high);
            *sum = simd.dot_pairs(*sum, gaps, gaps);
        }
    }
    sums
}

/// The groups within the longest limit of the box around all near queries, on `width` words, in order
/// of their distance from a few of those queries.
#[inline(always)]
pub(super) fn nearest_groups<S: Simd>(simd: S, tiles: &Tiles, probes: &Probes, width: usize) -> Vec<usize> {
    if tiles.count <= GROUP {
        return vec![0];
    }
    let (mut limits, mut corners) = (simd.splat_int(0), Vec::with_capacity(width));
    for &(tile, near) in &probes.near {
        limits = simd.max_ints(limits, select(simd, near, probes.limits.tile(tile), limits));
    }
    let limit = simd.splat_int(limits.0.into_iter().fold(0, i32::max));
    for column in &probes.words[..width] {
        corners.push(corners_of(simd, column, &probes.near));
    }
    let mut order = Vec::new();
    for set in 0..tiles.count.div_ceil(GROUP * LANES) {
        let ((boxes, present), mut sums) = (tiles.boxes(Level::Group, set), simd.splat_int(0));
        for (&[least, greatest], &[low, high]) in corners.iter().zip(boxes) {
            // The gap between two intervals is that from the one's point nearest to the other.
            let nearest = each_half(each_half(low, least, i16::max), greatest, i16::min);
            let gaps = simd.gap_pairs(nearest, low, high);
            sums = simd.dot_pairs(sums, gaps, gaps);
        }
        let mut totals = simd.splat(0.0);
        for query in probes.a_few() {
            let mut sums = simd.splat_int(0);
            for (column, &[low, high]) in probes.words[..width].iter().zip(boxes) {
                let gaps = simd.gap_pairs(simd.splat_int(column.get(query)), low, high);
                sums = simd.dot_pairs(sums, gaps, gaps);
            }
            totals = simd.add(totals, simd.to_floats(sums));
        }
        let reached = set_bits(present & simd.at_most(sums, limit));
        order.extend(
            reached.map(|lane| u64::from(totals.0[lane].to_bits()) << 32 | (set * LANES + lane) as u64),
        );
    }
    order.sort_unstable();
    order.into_iter().map(|entry| entry as u32 as usize).collect()
}

/// The least and the greatest of each half of a column's words among the near queries, in every lane.
#[inline(always)]
fn corners_of<S: Simd>(simd: S, column: &Column, near: &[(usize, u16)]) -> [Ints; 2] {
    let mut corners = empty_box(simd);
    for &(tile, near) in near {
        let [low, high] = widened(corners, [column.tile(tile); 2]);
        corners = [select(simd, near, low, corners[0]), select(simd, near, high, corners[1])];
    }
    let [least, greatest] = box_around(corners);
    [simd.splat_int(least), simd.splat_int(greatest)]
}

#[inline(always)]
fn select<S: Simd>(simd: S, mask: u16, yes: Ints, no: Ints) -> Ints {
    simd.select(mask, yes.as_floats(), no.as_floats()).as_ints()
}
