//! Which patches of an index are swept, and the groups of their points.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};

use rayon::prelude::*;

use super::cluster::{Cluster, REACH_MAX, ROUNDING};
use super::kmeans::KMeans;
use super::space::Space;
use crate::Cancelled;
use crate::layout::{Matrix, WIDE_DIM_MIN, sample};
use crate::patch::{Patch, REPEATED, patch_at};
use crate::query::SEEDED_MAX;
use crate::simd::{Shorts, Simd, vectorised};

/// The sizes from which the sweep is the faster, and those of its clusters.
#[derive(Clone, Copy)]
pub(super) struct Sizes {
    /// An oblique patch of over so many points is part of a *bulk*. A smaller one may be many separate clouds.
    pub bulk_patch_min: usize,
    /// Whether a flat one is too.
    pub takes_flat: bool,
    /// Making the groups takes 0.7 µs a point, and they save a query from 2 µs among 700,000 points to 10 among three million.
    /// So they are made once there have been so many queries, or one for each three points.
    pub queries_to_build: usize,
    /// A set of queries is swept if it has one for so many points. At about that density, the walk is as fast.
    pub points_per_query_to_sweep: usize,
    /// The coordinates from which an index's search of its own points is swept.
    /// With any but 0, that also takes [`Simd::SWEEP_IS_TUNED`].
    pub coordinates_to_sweep_own: usize,
    /// The least and the most points in a mean group.
    pub group: [usize; 2],
}

/// With these, small tests sweep all that can be swept. `KESTREL_SWEEP=1` chooses them, which only costs time.
pub(super) const EAGER: Sizes = Sizes {
    bulk_patch_min: 30,
    takes_flat: true,
    queries_to_build: 0,
    points_per_query_to_sweep: usize::MAX,
    coordinates_to_sweep_own: 0,
    group: [40, 150],
};
pub(super) const SIZES: Sizes = Sizes {
    bulk_patch_min: 16_384,
    takes_flat: false,
    queries_to_build: 200_000,
    points_per_query_to_sweep: 150,
    coordinates_to_sweep_own: 12_000_000,
    group: [700, 2048],
};
/// A search of this share of the index's points counts as one of all.
pub(super) const WHOLE_SHARE_MIN: f64 = 0.75;
/// For more neighbours than this, few groups are large enough for a seed.
const NEIGHBOURS_MAX: usize = 256;
/// A mean group has this many times the root of all points. Joins are fastest at 1.3 and the search at home at 0.85, each by 2%.
const GROUP_PER_ROOT: f64 = 1.0;
/// Lloyd's passes over the points.
const GROUP_PASSES: usize = 4;
/// The radii of a bulk's patches are within this factor of their median.
const RADIUS_RATIO_MAX: f64 = 8.0;
/// So many pairs of points, each so many positions apart, choose the axes.
const AXIS_PAIRS: usize = 2048;
const AXIS_PAIR_POSITIONS: u32 = 40;

/// An index's groups, which are made when they will repay it.
pub(crate) struct LazyGroups {
    sizes: Sizes,
    asked: AtomicUsize,
    /// Whether the index stays for the other parts of its search.
    is_kept: AtomicBool,
    is_claimed: AtomicBool,
    groups: OnceLock<Option<Groups>>,
}

/// The distinct vectors of the swept patches: 60 bytes for each at 20 axes, and 168 at 64.
pub(crate) struct Groups {
    pub(super) space: Space,
    pub(super) all: Vec<Group>,
    pub(super) has_patch: Vec<bool>,
    /// The mean points in a group.
    pub(super) size: usize,
    /// Fewer queries than this are better walked.
    pub(super) queries_min: usize,
}

pub(super) struct Group {
    pub cluster: Cluster,
    /// See [`Cluster::rows`].
    pub rows: Vec<Shorts>,
    pub entries: Vec<u32>,
    /// The longest of its members' errors, each with the blur of a light copy.
    pub error: f32,
}

impl Default for LazyGroups {
    fn default() -> Self {
        static IS_EAGER: LazyLock<bool> =
            LazyLock::new(|| std::env::var("KESTREL_SWEEP").is_ok_and(|value| value == "1"));
        Self::with(if *IS_EAGER { EAGER } else { SIZES })
    }
}

impl LazyGroups {
    pub(super) fn with(sizes: Sizes) -> Self {
        Self {
            sizes,
            asked: 0.into(),
            is_kept: false.into(),
            is_claimed: false.into(),
            groups: OnceLock::new(),
        }
    }

    /// See [`Index::expect_more_parts`](crate::Index::expect_more_parts).
    pub fn expect_more_parts(&self) {
        self.is_kept.store(true, Relaxed);
    }

    /// The groups for a call with so many queries. `None` if the index has no bulk, they are not worth making yet, or it is cancelled.
    ///
    /// A call that finds another making them goes without. It cannot wait, as it may run on a thread which that one needs.
    pub fn get<S: Simd>(
        &self,
        simd: S,
        (points, patches): (Matrix, &[Patch]),
        queries: usize,
        cancelled: Cancelled,
    ) -> Option<&Groups> {
        let asked = self.asked.fetch_add(queries, Relaxed) + queries;
        if asked >= self.sizes.queries_to_build.min(points.len() / 3) && !self.is_claimed.swap(true, Relaxed)
        {
            match Groups::new(simd, (points, patches), self.sizes, cancelled) {
                None if cancelled() => self.is_claimed.store(false, Relaxed),
                groups => _ = self.groups.set(groups),
            }
        }
        self.groups.get()?.as_ref()
    }

    /// The same for a search of the `k` nearest to so many of the index's own entries. It is also `None` if the walk is the faster.
    pub fn for_own<S: Simd>(
        &self,
        simd: S,
        (points, patches): (Matrix, &[Patch]),
        (entries, k): (usize, usize),
        cancelled: Cancelled,
    ) -> Option<&Groups> {
        // Without its seeds, the walk takes two or three times as long as the sweep.
        let is_seeded = k < SEEDED_MAX;
        let is_part = is_seeded && (entries as f64) < WHOLE_SHARE_MIN * points.len() as f64;
        let least = if is_seeded { self.sizes.coordinates_to_sweep_own } else { 0 };
        let is_faster = least == 0 || S::SWEEP_IS_TUNED && points.coords.len() >= least;
        (is_faster && (1..=NEIGHBOURS_MAX).contains(&k) && entries > 0).then_some(())?;
        // One part does not repay the groups, and an index that is read anew for each task never gets a second.
        let counted = match is_part {
            true if self.is_kept.load(Relaxed) => points.len(),
            true => entries.min(self.sizes.queries_to_build / 2),
            false => entries,
        };
        self.get(simd, (points, patches), counted, cancelled).filter(|groups| entries >= groups.queries_min)
    }
}

impl Groups {
    /// `None` if there is no bulk, or it is cancelled.
    fn new<S: Simd>(
        simd: S,
        (points, patches): (Matrix, &[Patch]),
        sizes: Sizes,
        cancelled: Cancelled,
    ) -> Option<Self> {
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
        if large.is_empty() || count(&large) < count(&small) {
            return None;
        }
        let mut entries = Vec::with_capacity(count(&large) + count(&small));
        entries.extend(swept().flat_map(|patch| patch.entries(points)));
        let size =
            ((GROUP_PER_ROOT * (entries.len() as f64).sqrt()) as usize).clamp(sizes.group[0], sizes.group[1]);
        let queries_min = entries.len() / sizes.points_per_query_to_sweep;
        let empty = Self { space, all: Vec::new(), has_patch, size, queries_min };
        Some(Self { all: empty.make(simd, (points, patches), entries, cancelled)?, ..empty })
    }

    /// The groups of some entries of the swept patches. `None` if cancelled.
    pub(super) fn make<S: Simd>(
        &self,
        simd: S,
        (points, patches): (Matrix, &[Patch]),
        mut entries: Vec<u32>,
        cancelled: Cancelled,
    ) -> Option<Vec<Group>> {
        let mut repeated = vec![0u32; points.len().div_ceil(32)];
        for entry in entries.iter_mut().filter(|entry| **entry & REPEATED != 0) {
            *entry &= !REPEATED;
            repeated[*entry as usize / 32] |= REPEATED >> (*entry % 32);
        }
        let is_light = patches.iter().any(|patch| patch.frame.blur > 0.0);
        let group = |positions: Vec<u32>| {
            let blurs =
                positions.iter().filter(|_| is_light).map(|&position| patch_at(patches, position).frame.blur);
            let blur = blurs.fold(0.0, f64::max);
            let mut group = vectorised!(simd, Group::new(simd, &self.space, points, positions, blur));
            group
                .entries
                .iter_mut()
                .for_each(|entry| *entry |= repeated[*entry as usize / 32] << (*entry % 32) & REPEATED);
            group
        };
        let kmeans = KMeans { simd, space: &self.space, vectors: points, size: self.size, cancelled };
        Some(kmeans.run(entries, GROUP_PASSES, |_| 0.0)?.into_par_iter().map(group).collect())
    }

    /// Whether the groups have the points of this patch.
    pub fn has_patch(&self, patch: usize) -> bool {
        self.has_patch[patch]
    }
}

impl Group {
    #[inline(always)]
    pub fn new<S: Simd>(simd: S, space: &Space, points: Matrix, positions: Vec<u32>, blur: f64) -> Self {
        let (cluster, errors) = Cluster::new(simd, space, points, &positions, 0.0);
        let error =
            errors.iter().fold(0.0, |most, &errors| simd.greatest(errors).max(most)) + reach(space, blur);
        Self { rows: cluster.rows(simd), cluster, entries: positions, error }
    }
}

/// A length in units, made longer by more than [`ROUND_UP`](crate::ROUND_UP) and [`ROUNDING`] together.
#[inline(always)]
pub(super) fn reach(space: &Space, length: f64) -> f32 {
    ((length * f64::from(space.per_length)) as f32).min(REACH_MAX) * (1.0 + 2.0 * ROUNDING)
}
