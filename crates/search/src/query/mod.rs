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
mod scan;
mod seed;
mod settle;
mod shortlist;

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::prelude::*;

use crate::cell::{Cell, REPEATED, copies};
use crate::layout::{GROUP, Matrix};
use crate::lists::{RowWriter, Stripe};
use crate::simd::{Floats, LANES, Simd, gather_tile, vectorised};
use crate::{Cancelled, Lists};
use probes::Probes;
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

/// The vectors of the batch in hand.
#[derive(Default)]
struct Queries<'a> {
    vectors: Vec<&'a [f32]>,
    tiles: Vec<Floats>,
    centre: Vec<f32>,
    /// Each query's distance from the centre.
    offsets: Vec<f64>,
    /// For each tile, the radius of a ball around the centre that holds all that its queries reach.
    spans: Vec<f64>,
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
        let (k, stripes, next) = (lists.k, lists.stripes(), AtomicUsize::new(0));
        (0..rayon::current_num_threads().min(batches.len())).into_par_iter().try_for_each(|_| {
            let mut worker = Worker {
                search: self,
                queries: Queries::default(),
                probes: Probes::new(self.points.dim),
                scanner: Scanner::default(),
                shortlists: Shortlists::new(self.points, self.ids),
            };
            while let Some(batch) = batches.get(next.fetch_add(1, Ordering::Relaxed)) {
                worker.answer(simd, batch, k, &stripes)?;
            }
            Some(())
        })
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
        if let Some(home) = home {
            self.visit(simd, &cells[home], 0.0);
        }
        let mut span = self.queries.measure_spans(self.shortlists.reaches());
        let mut nearby = vectorised!(simd, self.queries.cells_within(simd, cells, span));
        nearby.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        for (distance, number) in nearby {
            if cancelled() {
                return None;
            }
            // No point of the cell is nearer to the batch's centre than this.
            let gap = distance / SLACK - cells[number].frame.radius * SLACK;
            if Some(number) != home && gap <= span && self.visit(simd, &cells[number], gap) {
                span = self.queries.measure_spans(self.shortlists.reaches());
            }
        }
        Some(())
    }

    /// Returns whether any query got as far as the cell's boxes.
    fn visit<S: Simd>(&mut self, simd: S, cell: &Cell, gap: f64) -> bool {
        let Self { search, queries, probes, scanner, shortlists } = self;
        vectorised!(simd, probes.aim(simd, &cell.frame, queries, gap, shortlists.reaches()));
        for &query in &probes.far {
            vectorised!(simd, shortlists.offer_exactly(simd, query as usize, cell));
        }
        if probes.near.is_empty() {
            return !probes.far.is_empty();
        }
        scanner.scan(simd, cell.tiles(simd, search.points), probes, shortlists);
        true
    }
}

impl<'a> Queries<'a> {
    #[inline(always)]
    fn load<S: Simd>(&mut self, simd: S, matrix: Matrix<'a>, rows: &[u32]) {
        self.vectors.clear();
        self.vectors.extend(rows.iter().map(|&row| matrix.row(row)));
        self.tiles.resize(rows.len().div_ceil(LANES) * matrix.dim, Floats::default());
        for (tile, rows) in self.tiles.chunks_exact_mut(matrix.dim).zip(rows.chunks(LANES)) {
            gather_tile(simd, matrix.coords, rows, tile);
        }
        let some = || self.vectors.iter().step_by(LANES);
        let mean = |at: usize| some().map(|vector| f64::from(vector[at])).sum::<f64>() / some().len() as f64;
        self.centre = (0..matrix.dim).map(|at| mean(at) as f32).collect();
        self.offsets.clear();
        for rows in rows.chunks(8) {
            self.offsets.extend(matrix.squared_distances(simd, &self.centre, rows).map(f64::sqrt));
        }
        self.offsets.truncate(rows.len());
        self.spans = vec![f64::INFINITY; rows.len().div_ceil(LANES)];
    }

    /// Updates the spans, and returns the greatest.
    fn measure_spans(&mut self, reaches: &[Floats]) -> f64 {
        for ((span, offsets), reaches) in self.spans.iter_mut().zip(self.offsets.chunks(LANES)).zip(reaches) {
            let ends = offsets.iter().zip(reaches.0).map(|(offset, reach)| offset + f64::from(reach));
            *span = ends.fold(0.0, |most, end| if end > most { end } else { most }) * SLACK;
        }
        self.spans.iter().copied().fold(0.0, f64::max)
    }

    /// The cells whose balls come within `span` of the centre, with the distances to their centres.
    #[inline(always)]
    fn cells_within<S: Simd>(&self, simd: S, cells: &[Cell], span: f64) -> Vec<(f64, usize)> {
        let mut nearby = Vec::new();
        for (chunk, cells) in cells.chunks(8).enumerate() {
            let centres = std::array::from_fn(|index| &cells[index.min(cells.len() - 1)].frame.centre[..]);
            let distances = simd.squared_distances(&self.centre, centres).map(f64::sqrt);
            for (index, (cell, distance)) in cells.iter().zip(distances).enumerate() {
                if distance / SLACK - cell.frame.radius * SLACK <= span {
                    nearby.push((distance, 8 * chunk + index));
                }
            }
        }
        nearby
    }
}
