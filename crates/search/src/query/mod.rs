//! Searching, a *batch* of neighbouring queries at a time.
//!
//! Naively, each query would measure every point and keep the first `k`. Instead each has a *reach*,
//! a proven upper bound on the distance to its `k`-th neighbour, which shrinks as the batch goes
//! through the cells from nearest to farthest:
//!
//! 1. [`probes`] puts the queries that may reach a cell into the cell's frame, as 16-bit integers.
//! 2. [`scan`] narrows them down by the boxes of the cell's groups and leaves, and runs each leaf
//!    against all the queries that remain for it, so a leaf is fetched once for the whole batch.
//! 3. [`shortlist`] keeps the points that come within reach, and tightens the reach.
//! 4. [`settle`] ranks the few that are still within it at the end, by the contract's arithmetic.
//!
//! Steps 1 to 3 only discard points that are provably *farther* than `k` others or than the query's
//! limit, so neither the kernel nor the order of the work can change a result.

mod probes;
mod queries;
mod scan;
mod seed;
mod settle;
mod shortlist;
mod sieve;

use std::sync::Mutex;

use rayon::prelude::*;

use crate::cell::{Cell, REPEATED, copies};
use crate::layout::{GROUP, Matrix};
use crate::lists::{RowWriter, Stripe};
use crate::simd::{LANES, Simd, vectorised};
use crate::{Cancelled, Lists};
use probes::Probes;
use queries::Queries;
use scan::Scanner;
use shortlist::Shortlists;

/// Makes up for rounding in f64 sums of up to 1,024 squares (2⁻⁴³), with plenty to spare.
const SLACK: f64 = 1.0 + 1e-9;

/// Queries that lie near each other.
pub(crate) enum Batch<'a> {
    /// Distinct vectors of the index itself, all from cell `home`.
    Own {
        home: usize,
        entries: Vec<u32>,
        wanted: Option<&'a [bool]>,
    },
    Foreign {
        queries: Matrix<'a>,
        rows: &'a [u32],
        limits_squared: &'a [f64],
    },
}

/// How many queries make a batch: a group, unless their state would then overflow the cache.
pub(crate) fn batch_rows(k: usize, dim: usize) -> usize {
    ((1 << 21) / (20 * k + 10 * dim)).next_power_of_two().clamp(4 * LANES, GROUP)
}

/// What all the threads of a search share.
#[derive(Clone, Copy)]
pub(crate) struct Search<'a> {
    pub points: Matrix<'a>,
    pub ids: &'a [u64],
    pub cells: &'a [Cell],
    pub cancelled: Cancelled<'a>,
}

/// One thread's state, reused from batch to batch.
struct Worker<'a> {
    search: Search<'a>,
    queries: Queries<'a>,
    probes: Probes,
    scanner: Scanner,
    shortlists: Shortlists<'a>,
}

impl<'a> Search<'a> {
    /// Fills the rows of every batch. `None` if cancelled.
    pub fn run<S: Simd>(self, simd: S, batches: &[Batch<'a>], lists: &mut Lists) -> Option<()> {
        let (k, stripes) = (lists.k, lists.stripes());
        let worker = || Worker {
            search: self,
            queries: Queries::default(),
            probes: Probes::new(self.points.dim),
            scanner: Scanner::default(),
            shortlists: Shortlists::new(self.points, self.ids),
        };
        // Threads start far apart, so they seldom wait for each other to build a cell's tiles. Short
        // runs keep any from being left alone with a stretch of costly batches.
        let run = (batches.len() / (32 * rayon::current_num_threads())).max(1);
        batches
            .par_iter()
            .with_max_len(run)
            .try_for_each_init(worker, |worker, batch| worker.answer(simd, batch, k, &stripes))
    }
}

impl<'a> Worker<'a> {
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
                let rows: Vec<u32> = entries.iter().map(|entry| entry & !REPEATED).collect();
                vectorised!(simd, self.queries.load(simd, points, &rows));
                // A point finds itself too.
                self.shortlists.reset(k + 1, &self.queries.vectors, |_| f64::INFINITY);
                vectorised!(simd, seed::from_home(simd, self, &self.search.cells[home], entries));
                self.visit_cells(simd, Some(home))?;
                let mut writer = RowWriter::new(k, stripes);
                vectorised!(simd, {
                    for (query, &entry) in entries.iter().enumerate() {
                        let is_wanted =
                            |&position: &u32| wanted.is_none_or(|wanted| wanted[position as usize]);
                        let ranking = self.shortlists.settle(simd, query);
                        for position in copies(points, entry).filter(is_wanted) {
                            ranking.write_without(position, &mut writer);
                        }
                    }
                });
            }
            Batch::Foreign { queries, rows, limits_squared } => {
                vectorised!(simd, self.queries.load(simd, queries, rows));
                self.shortlists.reset(k, &self.queries.vectors, |query| limits_squared[rows[query] as usize]);
                self.visit_cells(simd, None)?;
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

    /// Offers the shortlists every point that may be within reach: `home` first, then outwards.
    fn visit_cells<S: Simd>(&mut self, simd: S, home: Option<usize>) -> Option<()> {
        let Search { cells, cancelled, .. } = self.search;
        let reaches = self.shortlists.reaches();
        vectorised!(simd, self.queries.fit_hulls(0..reaches.len(), reaches));
        if let Some(home) = home {
            self.visit(simd, &cells[home]);
        }
        for cell in vectorised!(simd, self.queries.nearby_cells(simd, cells)) {
            if cancelled() {
                return None;
            }
            if Some(cell) != home {
                self.visit(simd, &cells[cell]);
            }
        }
        Some(())
    }

    fn visit<S: Simd>(&mut self, simd: S, cell: &Cell) {
        let Self { search, queries, probes, scanner, shortlists } = self;
        probes.aim(simd, &cell.frame, queries, shortlists.reaches());
        for &query in &probes.far {
            vectorised!(simd, shortlists.offer_exactly(simd, query as usize, cell));
        }
        if !probes.near.is_empty() {
            scanner.scan(simd, &cell.frame, cell.tiles(simd, search.points), probes, shortlists);
        }
        let visitors =
            probes.tiles.iter().copied().chain(probes.far.iter().map(|&query| query as usize / LANES));
        vectorised!(simd, queries.fit_hulls(visitors, shortlists.reaches()));
    }
}
