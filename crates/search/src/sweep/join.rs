//! The candidates of a range join: its queries are cut into blocks, which meet every group.

use std::borrow::Cow;
use std::sync::OnceLock;

use rayon::prelude::*;

use super::cluster::{Cluster, NEVER, REACH_MAX, ROUNDING, Reaches, raise};
use super::groups::{Group, Groups, reach};
use super::kmeans::KMeans;
use super::pair::{self, Block, Sweep};
use super::space::Space;
use crate::layout::Matrix;
use crate::patch::REPEATED;
use crate::query::Fetches;
use crate::simd::{Floats, LANES, Simd, vectorised};
use crate::{Ball, Cancelled};

/// A block has this share of a group's members.
const BLOCK_SHARE: f64 = 0.7;
/// Lloyd's passes over the queries.
const BLOCK_PASSES: usize = 2;
/// A block's scale is at least this share of the median group's. A finer one would only widen the range of `G`.
const BLOCK_SCALE_SHARE_MIN: f32 = 0.8;
/// The most queries of a join whose candidates one thread holds at a time. Each group is fetched from memory once for all of them.
pub(crate) const SWEPT_AT_ONCE: usize = 16_384;

impl Groups {
    /// Cuts some queries into blocks, and returns those and the queries that are not to be swept. `None` if cancelled.
    pub fn blocks<S: Simd>(
        &self,
        simd: S,
        queries: Matrix,
        balls: &[Ball],
        rows: Vec<u32>,
        cancelled: Cancelled,
    ) -> Option<(Vec<Vec<u32>>, Vec<u32>)> {
        if rows.len() < self.queries_min {
            return Some((Vec::new(), rows));
        }
        let (near, far): (Vec<_>, _) =
            rows.into_par_iter().partition(|&row| self.space.holds(queries.row(row), 0.0));
        let reach = |row: u32| {
            let Ball { radius, error, .. } = balls[row as usize];
            (0.5 * radius.max(0.0) + error) as f32 * self.space.per_length
        };
        let size = (BLOCK_SHARE * self.size as f64) as usize;
        let kmeans = KMeans { simd, space: &self.space, vectors: queries, size, cancelled };
        Some((kmeans.run(near, BLOCK_PASSES, reach)?, far))
    }

    fn block_scale_min(&self) -> f32 {
        let mut scales = Vec::from_iter(self.all.iter().map(|group| group.cluster.scale));
        BLOCK_SCALE_SHARE_MIN * *scales.select_nth_unstable_by(self.all.len() / 2, f32::total_cmp).1
    }
}

impl Block<'_> {
    #[inline(always)]
    pub fn new<S: Simd>(
        simd: S,
        (space, scale_min): (&Space, f32),
        queries: Matrix,
        balls: &[Ball],
        rows: &[u32],
    ) -> Self {
        let (cluster, errors) = Cluster::new(simd, space, queries, rows, scale_min);
        let (mut reaches, words) = (Reaches::default(), space.axes / 2);
        for (rows, errors) in rows.chunks(LANES).zip(errors) {
            let mut ways = [Floats::default(); 2];
            for ((lane, &row), own) in rows.iter().enumerate().zip(errors.0) {
                let Ball { radius, error, reverse_radius_max } = balls[row as usize];
                let reach = |length: f64| reach(space, length) + own * (1.0 + 2.0 * ROUNDING);
                ways[0].0[lane] = if radius >= 0.0 { reach(radius + error) } else { NEVER };
                // A pair that matches by a radius no longer than the query's own also matches forwards.
                ways[1].0[lane] = if reverse_radius_max > radius.max(0.0) { reach(error) } else { NEVER };
            }
            reaches.tiles.push(ways);
        }
        reaches.close(simd, &cluster);
        let raised = raise(&cluster.rows(simd), words, rows.len());
        Self { cluster: Cow::Owned(cluster), raised, reaches }
    }
}

/// The points' radii in one join.
pub(crate) struct Radii<'a> {
    by_position: &'a [f32],
    /// Those of each group that a query has reached, in its order.
    by_group: Vec<OnceLock<Vec<Floats>>>,
}

impl<'a> Radii<'a> {
    pub fn new(groups: &Groups, by_position: &'a [f32]) -> Self {
        Self { by_position, by_group: groups.all.iter().map(|_| OnceLock::new()).collect() }
    }

    pub(super) fn of(&self, number: usize, group: &Group) -> &[Floats] {
        self.by_group[number].get_or_init(|| {
            let mut tiles = vec![Floats::default(); group.cluster.len()];
            let radii: &mut [f32] = bytemuck::cast_slice_mut(&mut tiles);
            radii
                .iter_mut()
                .zip(&group.entries)
                .for_each(|(radius, &at)| *radius = self.by_position[(at & !REPEATED) as usize]);
            tiles
        })
    }
}

/// The points that match none of some queries.
pub(crate) struct Omitted {
    /// A bit for each position. It may stop short.
    bits: Vec<u64>,
    /// Those of each group that a query has reached, a mask for each tile.
    by_group: Vec<OnceLock<Vec<u16>>>,
}

impl Omitted {
    /// `positions` ascend.
    pub fn new(groups: &Groups, positions: &[u32]) -> Self {
        let mut bits = vec![0; positions.last().map_or(0, |&last| last as usize / 64 + 1)];
        positions.iter().for_each(|&position| bits[position as usize / 64] |= 1 << (position % 64));
        Self { bits, by_group: groups.all.iter().map(|_| OnceLock::new()).collect() }
    }

    /// It is empty if no point at all is omitted.
    pub(super) fn of(&self, number: usize, group: &Group) -> &[u16] {
        let add = |mask: u16, &entry: &u32| {
            let position = (entry & !REPEATED) as usize;
            mask << 1 | self.bits.get(position / 64).map_or(0, |bits| bits >> (position % 64) & 1) as u16
        };
        self.by_group[number].get_or_init(|| match self.bits[..] {
            [] => Vec::new(),
            _ => group.entries.chunks(LANES).map(|entries| entries.iter().rfold(0, add)).collect(),
        })
    }
}

/// Some blocks of one join, which stay in the cache while the groups go by.
#[derive(Clone, Copy)]
pub(crate) struct Batch<'a> {
    pub queries: Matrix<'a>,
    pub balls: &'a [Ball],
    /// The queries of the blocks, end to end, and how many each has.
    pub rows: &'a [u32],
    pub block_sizes: &'a [usize],
    pub radii: &'a Radii<'a>,
    pub omitted: &'a Omitted,
}

/// One thread's state, reused from batch to batch.
pub(crate) struct Sweeper {
    pub(super) sweep: Box<Sweep>,
    /// Those of the group in hand.
    reaches: Reaches,
    /// The next group. The more strips one group has, the more of the next is fetched, and the more it is likely to be used.
    fetches: Fetches,
}

impl Default for Sweeper {
    fn default() -> Self {
        Self { sweep: bytemuck::zeroed_box(), reaches: Reaches::default(), fetches: Fetches::default() }
    }
}

impl Sweeper {
    /// Calls `found` with a query's place in the batch and an entry, once for each pair that matches and for a few
    /// more. It returns whether it wants further ones for that query, but may get some even so. `None` if cancelled.
    pub fn run<S: Simd>(
        &mut self,
        simd: S,
        groups: &Groups,
        batch: Batch,
        mut found: impl FnMut(usize, u32) -> bool,
        cancelled: Cancelled,
    ) -> Option<()> {
        let (mut blocks, mut first, scale_min) = (Vec::new(), 0, groups.block_scale_min());
        for &size in batch.block_sizes {
            let rows = &batch.rows[first..][..size];
            blocks.push((
                first,
                vectorised!(
                    simd,
                    Block::new(simd, (&groups.space, scale_min), batch.queries, batch.balls, rows)
                ),
            ));
            first += size;
        }
        let longest =
            batch.rows.iter().map(|&row| batch.balls[row as usize].reverse_radius_max).fold(0.0, f64::max);
        let is_near = |(_, group): &(usize, &Group)| {
            let reach_max = reach(&groups.space, longest);
            vectorised!(simd, blocks.iter().any(|(_, block)| pair::may_meet(simd, block, group, reach_max)))
        };
        let near = Vec::from_iter(groups.all.iter().enumerate().filter(is_near));
        for (place, &(number, group)) in near.iter().enumerate() {
            (!cancelled()).then_some(())?;
            let (radii, omitted) = (batch.radii.of(number, group), batch.omitted.of(number, group));
            vectorised!(
                simd,
                set_reaches(simd, &groups.space, group, (radii, longest), omitted, &mut self.reaches)
            );
            let (next_number, next) = near[(place + 1) % near.len()];
            self.fetches.clear();
            self.fetches.add(batch.radii.by_group[next_number].get().map_or(&[][..], Vec::as_slice));
            self.fetches.add(&next.cluster.tiles);
            self.fetches.add(&next.rows);
            self.fetches.add(&next.entries);
            for (first, block) in &mut blocks {
                let mut found = |pairs: &[[u16; 2]], reaches: &mut Reaches| {
                    for [query, point] in pairs.iter().map(|pair| pair.map(usize::from)) {
                        if !found(*first + query, group.entries[point]) {
                            reaches.abandon(query);
                        }
                    }
                };
                self.sweep.run(
                    simd,
                    groups.space.axes / 2,
                    block,
                    (group, &self.reaches),
                    (&mut found, &mut self.fetches),
                );
            }
        }
        Some(())
    }
}

/// Finds the reaches of a group's points. A radius over `longest` counts for no query.
#[inline(always)]
pub(super) fn set_reaches<S: Simd>(
    simd: S,
    space: &Space,
    group: &Group,
    (radii, longest): (&[Floats], f64),
    omitted: &[u16],
    reaches: &mut Reaches,
) {
    let (zeros, never, longest) =
        (simd.splat(0.0), simd.splat(NEVER), simd.splat((longest as f32).next_up()));
    reaches.tiles.resize(radii.len(), Default::default());
    for (tile, (ways, &radii)) in reaches.tiles.iter_mut().zip(radii).enumerate() {
        let omitted = omitted.get(tile).copied().unwrap_or(0);
        let counted = simd.above(radii, zeros) & !simd.above(radii, longest);
        let lengths = simd.min(simd.mul(radii, simd.splat(space.per_length)), simd.splat(REACH_MAX));
        let lengths = simd.mul(lengths, simd.splat(1.0 + 2.0 * ROUNDING));
        *ways = [simd.select(omitted, never, zeros), simd.select(counted & !omitted, lengths, never)];
    }
    reaches.close(simd, &group.cluster);
}
