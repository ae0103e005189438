//! Searching, a *batch* of neighbouring queries at a time.
//!
//! Naively, each query would measure every point and keep the first `k`. Instead each has a *reach*,
//! a proven upper bound on the distance to its `k`-th neighbour, which shrinks as the batch goes
//! through the patches from nearest to farthest:
//!
//! 1. [`probes`] puts the queries that may reach a patch into the patch's frame, as 16-bit integers.
//! 2. [`scan`] narrows them down by the patch's groups and then by its leaves, with [`boxes`] or [`planes`],
//!    and runs each leaf through a [`sieve`] with all the queries that remain for it, so it is fetched once for the batch.
//! 3. [`shortlist`] keeps the points that come within reach, and tightens the reach, which for the
//!    index's own points starts from a [`seed`]. Queries too [`far`] for the frame take another way here.
//! 4. [`settle`] ranks the few that are still within it at the end, by the contract's arithmetic.
//!
//! Steps 1 to 3 only discard points that are provably *farther* than `k` others or than the query's
//! limit, so neither the kernel nor the order of the work can change a result.
//!
//! The range [`join`] shares steps 1 and 2, and can [`mask`] points out of them.
//!
//! A light copy finds [`leads`] by steps 1 to 3, and its owner takes step 4.
//!
//! Patches between which boxes rule out next to nothing are [`partners`], and compared [`both_ways`] instead.
//! Among wide vectors, a [`product`] of all pairs may take the place of this whole *tree*.

mod block;
mod both_ways;
mod boxes;
mod column;
mod far;
mod fetches;
mod first_limits;
mod flat;
mod join;
mod join_batches;
mod leads;
mod mask;
mod partners;
mod planes;
mod probes;
mod product;
mod queries;
mod scan;
mod screen;
mod seed;
mod settle;
mod shortlist;
mod shortlisted;
mod sieve;

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rayon::prelude::*;

use crate::layout::Matrix;
use crate::lists::{RowWriter, Stripe};
use crate::patch::{Patch, REPEATED, copies};
use crate::simd::{LANES, Simd, vectorised};
use crate::{Cancelled, Lists};
pub use column::thread_bytes;
pub(crate) use fetches::{Fetches, fetch};
pub(crate) use first_limits::first_limits;
pub use flat::flat_neighbours;
pub(crate) use join::Join;
use mask::Mask;
pub(crate) use partners::Partners;
use probes::Probes;
pub(crate) use product::Product;
use queries::Queries;
use scan::Scanner;
pub(crate) use seed::KEEP_MAX as SEEDED_MAX;
use shortlist::{FarQuery, Shortlists};

/// Makes up for rounding in f64 sums of up to 4,096 squares (2⁻⁴¹), with plenty to spare.
const SLACK: f64 = 1.0 + 1e-9;

/// Queries that lie near each other.
pub(crate) enum Batch<'a> {
    /// Distinct vectors of the index itself, all from patch `home`.
    Own {
        home: usize,
        entries: Vec<u32>,
        wanted: &'a Wanted<'a>,
    },
    Foreign {
        queries: Matrix<'a>,
        rows: &'a [u32],
        limits_squared: &'a [f64],
    },
}

impl Batch<'_> {
    pub fn len(&self) -> usize {
        match self {
            Self::Own { entries, .. } => entries.len(),
            Self::Foreign { rows, .. } => rows.len(),
        }
    }
}

/// The positions whose neighbours are asked for. The first of the range has row 0.
pub(crate) struct Wanted<'a> {
    pub positions: Range<u32>,
    /// One for each row; without them, all are wanted.
    pub flags: Option<&'a [bool]>,
}

impl<'a> Wanted<'a> {
    pub fn new(positions: Range<usize>, flags: Option<&'a [bool]>) -> Self {
        Self { positions: positions.start as u32..positions.end as u32, flags }
    }

    /// The row of an entry's first wanted copy.
    #[inline(always)]
    pub fn row_of(&self, points: Matrix, entry: u32) -> Option<u32> {
        Some(self.among(points, entry).next()? - self.positions.start)
    }

    /// The wanted positions among the copies of an entry.
    #[inline(always)]
    pub fn among(&self, points: Matrix, entry: u32) -> impl Iterator<Item = u32> {
        let Range { start, end } = self.positions;
        copies(points, entry).take_while(move |&position| position < end).filter(move |&position| {
            position >= start && self.flags.is_none_or(|flags| flags[(position - start) as usize])
        })
    }
}

/// How many queries may make a batch before their state overflows the cache.
pub(crate) fn batch_rows(k: usize, dim: usize) -> usize {
    ((1 << 21) / (20 * k + 10 * dim)).next_power_of_two().clamp(4 * LANES, column::BATCH_MAX)
}

/// How many batches an index has been asked, and how many of them it has answered.
#[derive(Default)]
pub(crate) struct Progress {
    pub asked: AtomicUsize,
    pub answered: AtomicUsize,
}

impl Progress {
    pub fn clear(&self) {
        self.answered.store(0, Relaxed);
        self.asked.store(0, Relaxed);
    }
}

/// What all the threads of a search share.
#[derive(Clone, Copy)]
pub(crate) struct Search<'a> {
    pub points: Matrix<'a>,
    pub ids: &'a [u64],
    pub patches: &'a [Patch],
    pub partners: &'a Partners,
    pub cancelled: Cancelled<'a>,
    pub progress: &'a Progress,
}

/// One thread's state, reused from batch to batch.
struct Worker<'a> {
    search: Search<'a>,
    queries: Queries<'a>,
    probes: Probes,
    scanner: Scanner,
    shortlists: Shortlists<'a>,
    /// Each patch that the last batch scanned, and how many of its leaves were sieved for a query.
    sieved: Vec<(usize, usize)>,
}

impl<'a> Search<'a> {
    /// Fills the rows of every batch. `None` if cancelled.
    pub fn run<S: Simd>(self, simd: S, batches: &[Batch<'a>], lists: &mut Lists) -> Option<()> {
        let (k, stripes) = (lists.k, lists.stripes());
        self.each_batch(batches, |worker, batch| worker.answer(simd, batch, k, &stripes))?;
        drop(stripes);
        if self.partners.pairs.is_empty() { Some(()) } else { both_ways::complete(simd, self, lists) }
    }

    /// What `answer` gives for each batch. `None` if it ever gives that.
    fn each_batch<T: Send>(
        self,
        batches: &[Batch<'a>],
        answer: impl Fn(&mut Worker<'a>, &Batch<'a>) -> Option<T> + Sync,
    ) -> Option<Vec<T>> {
        self.progress.asked.fetch_add(batches.len(), Relaxed);
        let answer = |worker: &mut Box<Worker<'a>>, batch: &Batch<'a>| {
            answer(worker, batch).inspect(|_| _ = self.progress.answered.fetch_add(1, Relaxed))
        };
        with_workers(batches, || Worker::new(self), answer)
    }
}

/// What `answer` gives for each batch. It is lent a worker, of which each thread makes about one. `None` if it ever gives that.
pub(crate) fn with_workers<B: Sync, W: Send, T: Send>(
    batches: &[B],
    new_worker: impl Fn() -> W + Sync,
    answer: impl Fn(&mut W, &B) -> Option<T> + Sync,
) -> Option<Vec<T>> {
    let idle = Mutex::new(Vec::new());
    let answer = |batch| {
        let reused = idle.lock().expect("only pushed to and popped").pop();
        let mut worker = reused.unwrap_or_else(&new_worker);
        let answer = answer(&mut worker, batch)?;
        idle.lock().expect("only pushed to and popped").push(worker);
        Some(answer)
    };
    // Rayon starts threads far apart, so they seldom wait for each other to build a patch's tiles.
    batches.par_iter().with_max_len(1).map(answer).collect()
}

impl<'a> Worker<'a> {
    /// Boxed, and made in a frame of its own, as it is too large for each level of rayon's recursion to hold.
    #[inline(never)]
    fn new(search: Search<'a>) -> Box<Self> {
        Box::new(Self {
            search,
            queries: Queries::default(),
            probes: Probes::new(search.points.dim),
            scanner: Scanner::new(search.points.dim.div_ceil(2)),
            shortlists: Shortlists::new(search.points, search.ids),
            sieved: Vec::new(),
        })
    }

    fn answer<S: Simd>(
        &mut self,
        simd: S,
        batch: &Batch<'a>,
        k: usize,
        stripes: &[Mutex<Stripe>],
    ) -> Option<()> {
        let points = self.search.points;
        match *batch {
            Batch::Own { home, ref entries, wanted } => {
                self.search_own(simd, home, entries, k)?;
                let mut writer = RowWriter::new(k, stripes);
                vectorised!(simd, {
                    for (query, &entry) in entries.iter().enumerate() {
                        let ranking = self.shortlists.settle(simd, query);
                        for position in wanted.among(points, entry) {
                            ranking.write_without(position, position - wanted.positions.start, &mut writer);
                        }
                    }
                });
            }
            Batch::Foreign { queries, rows, limits_squared } => {
                vectorised!(simd, self.queries.load(simd, queries, rows));
                let limit = |query: usize| limits_squared[rows[query] as usize];
                vectorised!(simd, self.shortlists.reset(k, &self.queries.vectors, limit));
                self.visit_patches(simd, None, |_| false)?;
                let mut writer = RowWriter::new(k, stripes);
                vectorised!(simd, {
                    for (query, &row) in rows.iter().enumerate() {
                        self.shortlists.settle(simd, query).write(row, &mut writer);
                    }
                });
            }
        }
        Some(())
    }

    /// Fills the shortlists of some entries of patch `home`.
    fn search_own<S: Simd>(&mut self, simd: S, home: usize, entries: &[u32], k: usize) -> Option<()> {
        let rows: Vec<u32> = entries.iter().map(|entry| entry & !REPEATED).collect();
        vectorised!(simd, self.queries.load(simd, self.search.points, &rows));
        // A point finds itself too.
        vectorised!(simd, self.shortlists.reset(k + 1, &self.queries.vectors, |_| f64::INFINITY));
        vectorised!(simd, seed::from_home(simd, self, &self.search.patches[home], entries));
        let partners = self.search.partners;
        self.visit_patches(simd, Some(home), |patch| partners.are(home, patch))
    }

    /// Offers the shortlists every point that may be within reach: `home` first, then outwards, but
    /// for the patches that are skipped.
    fn visit_patches<S: Simd>(
        &mut self,
        simd: S,
        home: Option<usize>,
        skips: impl Fn(usize) -> bool,
    ) -> Option<()> {
        let Search { patches, cancelled, .. } = self.search;
        self.sieved.clear();
        let reaches = self.shortlists.reaches();
        vectorised!(simd, self.queries.fit_hulls(0..reaches.len(), reaches));
        if let Some(home) = home {
            self.visit(simd, home);
        }
        for patch in vectorised!(simd, self.queries.nearby_patches(simd, patches)) {
            if cancelled() {
                return None;
            }
            if Some(patch) != home && !skips(patch) {
                self.visit(simd, patch);
            }
        }
        Some(())
    }

    fn visit<S: Simd>(&mut self, simd: S, number: usize) {
        let Self { search, queries, probes, scanner, shortlists, sieved } = self;
        let patch = &search.patches[number];
        probes.aim(simd, &patch.frame, queries, shortlists.reaches());
        for &query in &probes.far {
            let mut seeker = FarQuery { shortlists, query: query as usize, frame: &patch.frame };
            vectorised!(
                simd,
                far::offer(
                    simd,
                    search.points,
                    patch,
                    queries.vectors[query as usize],
                    &Mask::NONE,
                    &mut seeker
                )
            );
            vectorised!(simd, shortlists.merge_far_uppers(simd, query as usize));
        }
        if !probes.near.is_empty() {
            scanner.scan(simd, patch.tiles(simd, search.points), probes, shortlists);
            sieved.push((number, scanner.leaves_sieved));
        }
        let active = probes
            .near
            .iter()
            .map(|near| near.0)
            .chain(probes.far.iter().map(|&query| query as usize / LANES));
        vectorised!(simd, queries.fit_hulls(active, shortlists.reaches()));
    }
}
