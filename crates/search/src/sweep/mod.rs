//! Finding a join's candidates by sweeps between clusters, where points spread in so many dimensions that boxes rule out little.
//!
//! The points of the index are cut into *groups* and the queries into *blocks*, by [`kmeans`]. Each such [`cluster`] holds its
//! members once, as bytes in the region's [`space`]. Every block then meets every group that it may reach, as a [`pair`].
//! Those three modules have the proof that no match is missed. What passes is only a candidate, so neither the clusters, nor
//! the kernel, nor which patches and queries are swept at all can change a result.
//!
//! The sweep leaves to the walk through patches what that does better, or what one unit of length cannot serve: patches that are
//! flat, or tiny or remote beside the bulk; a few scattered queries; and queries that lie far out.
//! `journal/designs/sweep.md` has the measurements.

mod cluster;
mod kmeans;
mod pair;
mod space;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};

use rayon::prelude::*;

use crate::layout::{Matrix, WIDE_DIM_MIN, sample};
use crate::patch::{Patch, REPEATED};
use crate::simd::{Floats, LANES, Shorts, Simd, pair, vectorised};
use crate::{Ball, Cancelled};
use cluster::{BYTE_MAX, Cluster, NEVER, REACH_MAX, ROUNDING, Reaches};
use kmeans::KMeans;
use pair::Sweep;
use space::Space;

/// The sizes from which the sweep is the faster, and those of its clusters.
#[derive(Clone, Copy)]
struct Sizes {
    /// An oblique patch of over so many points is part of a *bulk*. A smaller one may be many separate clouds.
    bulk_patch_min: usize,
    /// Whether a flat one is too.
    takes_flat: bool,
    /// Making the groups takes 0.7 µs a point, and they save a query from 2 µs among 700,000 points to 10 among three million.
    /// So they are made once there have been so many queries, or one for each three points.
    queries_to_build: usize,
    /// A set of queries is swept if it has one for so many points. At about that density, the walk is as fast.
    points_per_query_to_sweep: usize,
    /// The least and the most points in a mean group.
    group: [usize; 2],
}

/// With these, small tests sweep all that can be swept. `KESTREL_SWEEP=1` chooses them, which only costs time.
const EAGER: Sizes = Sizes {
    bulk_patch_min: 30,
    takes_flat: true,
    queries_to_build: 0,
    points_per_query_to_sweep: usize::MAX,
    group: [40, 150],
};
const SIZES: Sizes = Sizes {
    bulk_patch_min: 16_384,
    takes_flat: false,
    queries_to_build: 200_000,
    points_per_query_to_sweep: 400,
    group: [700, 2048],
};
/// A mean group has this many times the root of all points. From 0.8 to 1.6, the time differs by 4%.
const GROUP_PER_ROOT: f64 = 1.3;
/// A block has this share of a group's members.
const BLOCK_SHARE: f64 = 0.55;
/// The most queries of a join whose candidates one thread holds at a time. Each group is fetched from memory once for all of them.
pub(crate) const SWEPT_AT_ONCE: usize = 16_384;
/// Lloyd's passes over the points, and over the queries.
const GROUP_PASSES: usize = 4;
const BLOCK_PASSES: usize = 3;
/// The radii of a bulk's patches are within this factor of their median.
const RADIUS_RATIO_MAX: f64 = 8.0;
/// So many pairs of points, each so many positions apart, choose the axes.
const AXIS_PAIRS: usize = 2048;
const AXIS_PAIR_POSITIONS: u32 = 40;
/// A block's scale is at least this share of the median group's. A finer one would only widen the range of `G`.
const BLOCK_SCALE_SHARE_MIN: f32 = 0.8;

/// An index's groups, which are made when they will repay it.
pub(crate) struct LazyGroups {
    sizes: Sizes,
    asked: AtomicUsize,
    is_claimed: AtomicBool,
    groups: OnceLock<Option<Groups>>,
}

impl Default for LazyGroups {
    fn default() -> Self {
        static IS_EAGER: LazyLock<bool> =
            LazyLock::new(|| std::env::var("KESTREL_SWEEP").is_ok_and(|value| value == "1"));
        Self::with(if *IS_EAGER { EAGER } else { SIZES })
    }
}

impl LazyGroups {
    fn with(sizes: Sizes) -> Self {
        Self { sizes, asked: 0.into(), is_claimed: false.into(), groups: OnceLock::new() }
    }

    /// The groups for a call with so many queries, unless the index has no bulk or they are not worth making yet.
    ///
    /// A call that finds another making them goes without. It cannot wait, as it may run on a thread which that one needs.
    pub fn get<S: Simd>(
        &self,
        simd: S,
        points: Matrix,
        patches: &[Patch],
        queries: usize,
    ) -> Option<&Groups> {
        let asked = self.asked.fetch_add(queries, Relaxed) + queries;
        if asked >= self.sizes.queries_to_build.min(points.len() / 3) && !self.is_claimed.swap(true, Relaxed)
        {
            let groups = Groups::new(simd, points, patches, self.sizes);
            self.groups.get_or_init(|| groups);
        }
        self.groups.get()?.as_ref()
    }
}

/// The distinct vectors of the swept patches: 60 bytes for each at 20 axes, and 168 at 64.
pub(crate) struct Groups {
    space: Space,
    groups: Vec<Group>,
    /// For each patch, whether the groups have its points.
    pub has_patch: Vec<bool>,
    queries_min: usize,
    block_size: usize,
    block_scale_min: f32,
}

struct Group {
    cluster: Cluster,
    /// See [`Cluster::rows`].
    rows: Vec<Shorts>,
    positions: Vec<u32>,
    /// The longest of its members' errors, each with the blur of a light copy.
    error: f32,
}

struct Block {
    cluster: Cluster,
    /// Each member's words, raised, and each in both halves.
    raised: Vec<i32>,
    reaches: Reaches,
}

impl Groups {
    fn new<S: Simd>(simd: S, points: Matrix, patches: &[Patch], sizes: Sizes) -> Option<Self> {
        let is_large = |patch: &Patch| patch.positions.len() > sizes.bulk_patch_min;
        let is_bulk = |patch: &Patch| (patch.is_oblique || sizes.takes_flat) && is_large(patch);
        let mut bulk = Vec::from_iter(patches.iter().filter(|patch| is_bulk(patch)));
        bulk.sort_by(|a, b| a.frame.radius.total_cmp(&b.frame.radius));
        let usual = &bulk.get(bulk.len() / 2)?.frame;
        // Within these bounds, no sum of vectors overflows, and the unit fits an f32.
        if points.dim >= WIDE_DIM_MIN || !(1e-25..1e25).contains(&usual.radius) {
            return None;
        }
        let pairs_in = |patch: &&Patch| {
            let firsts = patch.positions.len().saturating_sub(AXIS_PAIR_POSITIONS as usize);
            let (start, chosen) = (patch.positions.start, sample(firsts, AXIS_PAIRS.div_ceil(bulk.len())));
            chosen.into_iter().map(move |at| [start + at, start + at + AXIS_PAIR_POSITIONS])
        };
        let pairs =
            Vec::from_iter(bulk.iter().flat_map(pairs_in).filter(|&[a, b]| points.row(a) != points.row(b)));
        let space = Space::new(points, &usual.centre, usual.radius, &pairs);

        let is_swept = |patch: &Patch| {
            let ratio = patch.frame.radius / usual.radius;
            // Walking to a small patch would cost more than sweeping it with the others.
            (is_bulk(patch) && ratio >= RADIUS_RATIO_MAX.recip() || !is_large(patch))
                && ratio <= RADIUS_RATIO_MAX
                && space.holds(&patch.frame.centre, patch.frame.radius)
        };
        let has_patch = Vec::from_iter(patches.iter().map(is_swept));
        let swept =
            || patches.iter().zip(&has_patch).filter(|(_, is_swept)| **is_swept).map(|(patch, _)| patch);
        let (large, small): (Vec<_>, Vec<_>) = swept().partition(|patch| is_large(patch));
        let count = |patches: &[&Patch]| patches.iter().map(|patch| patch.positions.len()).sum::<usize>();
        if count(&large) < count(&small) {
            return None;
        }
        let mut positions = Vec::with_capacity(count(&large) + count(&small));
        positions.extend(swept().flat_map(|patch| patch.entries(points)).map(|entry| entry & !REPEATED));

        let size = ((GROUP_PER_ROOT * (positions.len() as f64).sqrt()) as usize)
            .clamp(sizes.group[0], sizes.group[1]);
        let queries_min = positions.len() / sizes.points_per_query_to_sweep;
        let blur_at = |&position: &u32| {
            patches[patches.partition_point(|patch| patch.positions.end <= position)].frame.blur
        };
        let is_light = patches.iter().any(|patch| patch.frame.blur > 0.0);
        let group = |positions: Vec<u32>| {
            let blur = positions.iter().filter(|_| is_light).map(blur_at).fold(0.0, f64::max);
            vectorised!(simd, Group::new(simd, &space, points, positions, blur))
        };
        let clusters =
            KMeans { simd, space: &space, vectors: points, size }.run(positions, GROUP_PASSES, |_| 0.0);
        let groups: Vec<Group> = clusters.into_par_iter().map(group).collect();
        let mut scales = Vec::from_iter(groups.iter().map(|group| group.cluster.scale));
        scales.sort_by(f32::total_cmp);
        let block_scale_min = BLOCK_SCALE_SHARE_MIN * scales.get(scales.len() / 2)?;
        let block_size = (BLOCK_SHARE * size as f64) as usize;
        Some(Self { space, groups, has_patch, queries_min, block_size, block_scale_min })
    }

    /// Cuts some queries into blocks, and returns those and the queries that are not to be swept.
    pub fn blocks<S: Simd>(
        &self,
        simd: S,
        queries: Matrix,
        balls: &[Ball],
        rows: Vec<u32>,
    ) -> (Vec<Vec<u32>>, Vec<u32>) {
        if rows.len() < self.queries_min {
            return (Vec::new(), rows);
        }
        let (near, far) = rows.into_par_iter().partition(|&row| self.space.holds(queries.row(row), 0.0));
        let reach = |row: u32| {
            let Ball { radius, error, .. } = balls[row as usize];
            (0.5 * radius.max(0.0) + error) as f32 * self.space.per_length
        };
        (
            KMeans { simd, space: &self.space, vectors: queries, size: self.block_size }.run(
                near,
                BLOCK_PASSES,
                reach,
            ),
            far,
        )
    }
}

/// A length in units, made longer by more than [`ROUND_UP`](crate::ROUND_UP) and [`ROUNDING`] together.
#[inline(always)]
fn reach(space: &Space, length: f64) -> f32 {
    ((length * f64::from(space.per_length)) as f32).min(REACH_MAX) * (1.0 + 2.0 * ROUNDING)
}

impl Group {
    #[inline(always)]
    fn new<S: Simd>(simd: S, space: &Space, points: Matrix, positions: Vec<u32>, blur: f64) -> Self {
        let (cluster, errors) = Cluster::new(simd, space, points, &positions, 0.0);
        let error =
            errors.iter().fold(0.0, |most, &errors| simd.greatest(errors).max(most)) + reach(space, blur);
        Self { rows: cluster.rows(simd), cluster, positions, error }
    }
}

impl Block {
    #[inline(always)]
    fn new<S: Simd>(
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
        let mut raised = Vec::with_capacity(rows.len() * words);
        for row in cluster.rows(simd).chunks_exact((words + 2).div_ceil(LANES)).take(rows.len()) {
            raised.extend(bytemuck::cast_slice::<_, [u8; 2]>(row)[..words].iter().map(|bytes| {
                let word = i32::from(u16::from_ne_bytes(bytes.map(|byte| byte.wrapping_add(BYTE_MAX as u8))));
                pair(word, word)
            }));
        }
        Self { cluster, raised, reaches }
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
        Self { by_position, by_group: groups.groups.iter().map(|_| OnceLock::new()).collect() }
    }

    fn of(&self, number: usize, group: &Group) -> &[Floats] {
        self.by_group[number].get_or_init(|| {
            let mut tiles = vec![Floats::default(); group.cluster.len()];
            let radii: &mut [f32] = bytemuck::cast_slice_mut(&mut tiles);
            radii
                .iter_mut()
                .zip(&group.positions)
                .for_each(|(radius, &at)| *radius = self.by_position[at as usize]);
            tiles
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
    /// A bit for each position that matches none of the queries. It may stop short.
    pub omitted: &'a [u64],
}

/// One thread's state, reused from batch to batch.
pub(crate) struct Sweeper {
    sweep: Box<Sweep>,
    reaches: Reaches,
}

impl Default for Sweeper {
    fn default() -> Self {
        Self { sweep: bytemuck::zeroed_box(), reaches: Reaches::default() }
    }
}

impl Sweeper {
    /// Calls `found` with a query's place in the batch and a position, once for each pair that matches and for a few
    /// more. It returns whether it wants further ones for that query. `None` if cancelled.
    pub fn run<S: Simd>(
        &mut self,
        simd: S,
        groups: &Groups,
        batch: Batch,
        mut found: impl FnMut(usize, u32) -> bool,
        cancelled: Cancelled,
    ) -> Option<()> {
        let (mut blocks, mut first) = (Vec::new(), 0);
        for &size in batch.block_sizes {
            let rows = &batch.rows[first..][..size];
            blocks.push((
                first,
                vectorised!(
                    simd,
                    Block::new(
                        simd,
                        (&groups.space, groups.block_scale_min),
                        batch.queries,
                        batch.balls,
                        rows
                    )
                ),
            ));
            first += size;
        }
        let longest =
            batch.rows.iter().map(|&row| batch.balls[row as usize].reverse_radius_max).fold(0.0, f64::max);
        for (number, group) in groups.groups.iter().enumerate() {
            let is_near = |(_, block): &(usize, Block)| {
                pair::may_meet(simd, block, group, reach(&groups.space, longest))
            };
            if !vectorised!(simd, blocks.iter().any(is_near)) {
                continue;
            }
            (!cancelled()).then_some(())?;
            vectorised!(
                simd,
                self.load(simd, groups, group, (batch.radii.of(number, group), longest), batch.omitted)
            );
            for (first, block) in &mut blocks {
                let (words, mut found) =
                    (groups.space.axes / 2, |member, position| found(*first + member, position));
                vectorised!(simd, self.sweep.run(simd, words, block, (group, &self.reaches), &mut found));
            }
        }
        Some(())
    }

    /// Finds the reaches of a group's points. A radius over `longest` counts for no query.
    #[inline(always)]
    fn load<S: Simd>(
        &mut self,
        simd: S,
        groups: &Groups,
        group: &Group,
        (radii, longest): (&[Floats], f64),
        bits: &[u64],
    ) {
        let (zeros, never, longest) =
            (simd.splat(0.0), simd.splat(NEVER), simd.splat((longest as f32).next_up()));
        let is_omitted = |position: u32| {
            bits.get(position as usize / 64).is_some_and(|bits| bits >> (position % 64) & 1 == 1)
        };
        self.reaches.tiles.clear();
        for (positions, &radii) in group.positions.chunks(LANES).zip(radii) {
            let mut omitted = 0;
            if !bits.is_empty() {
                for &position in positions.iter().rev() {
                    omitted = omitted << 1 | u16::from(is_omitted(position));
                }
            }
            let counted = simd.above(radii, zeros) & !simd.above(radii, longest);
            let reaches =
                simd.min(simd.mul(radii, simd.splat(groups.space.per_length)), simd.splat(REACH_MAX));
            let reaches = simd.mul(reaches, simd.splat(1.0 + 2.0 * ROUNDING));
            self.reaches
                .tiles
                .push([simd.select(omitted, never, zeros), simd.select(counted & !omitted, reaches, never)]);
        }
        self.reaches.close(simd, &group.cluster);
    }
}
