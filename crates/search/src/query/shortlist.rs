//! What each query of a batch has found so far.
//!
//! A found vector is known only by a lower and an upper bound on its distance. The reach is the
//! `keep`-th smallest upper bound, as `keep` different points lie within it. A vector whose lower bound
//! is *above* the reach therefore comes after `keep` others, whatever the ids; all others stay.
//! A pile of repeats counts once here, which can only leave the reach too long.

use super::SLACK;
use super::settle::Ranking;
use crate::cell::{Cell, REPEATED};
use crate::layout::Matrix;
use crate::simd::{Floats, Ints, LANES, Lanes, Simd, first_lanes, prefetch_row, vectorised};
use crate::squared_distance;

pub(super) struct Shortlists<'a> {
    points: Matrix<'a>,
    /// How many points each query wants.
    keep: usize,
    queries: Vec<(&'a [f32], f64)>,
    reaches: Vec<Floats>,
    /// For each query, its smallest upper bounds in ascending order, in `depth` vectors.
    uppers: Vec<Floats>,
    depth: usize,
    /// For each query, `capacity` places for candidates, in no order, of which `lengths` are taken.
    entries: Vec<i32>,
    lowers: Vec<i32>,
    lengths: Vec<u32>,
    capacity: usize,
    ranking: Ranking<'a>,
}

impl<'a> Shortlists<'a> {
    pub fn new(points: Matrix<'a>, ids: &'a [u64]) -> Self {
        Self {
            points,
            keep: 0,
            queries: Vec::new(),
            reaches: Vec::new(),
            uppers: Vec::new(),
            depth: 0,
            entries: Vec::new(),
            lowers: Vec::new(),
            lengths: Vec::new(),
            capacity: 0,
            ranking: Ranking::new(points, ids),
        }
    }

    /// Starts a batch whose queries want their first `keep` points within a squared distance.
    pub fn reset(&mut self, keep: usize, vectors: &[&'a [f32]], limit_squared: impl Fn(usize) -> f64) {
        let count = vectors.len();
        (self.keep, self.depth) = (keep, keep.div_ceil(LANES));
        self.capacity = (2 * keep + 2 * LANES).next_multiple_of(LANES);
        self.queries.clear();
        self.queries
            .extend(vectors.iter().enumerate().map(|(query, &vector)| (vector, limit_squared(query))));
        self.reaches = vec![Floats::default(); count.div_ceil(LANES)];
        self.uppers.clear();
        for (query, &(_, limit_squared)) in self.queries.iter().enumerate() {
            let reach = bounds(limit_squared)[1];
            self.reaches[query / LANES].0[query % LANES] = reach;
            self.uppers.extend(std::iter::repeat_n(Lanes([reach; LANES]), self.depth));
        }
        self.lengths = vec![0; count];
        self.entries.resize(self.entries.len().max(count * self.capacity), 0);
        self.lowers.resize(self.entries.len(), 0);
    }

    #[inline(always)]
    pub fn keep(&self) -> usize {
        self.keep
    }

    /// For each tile of queries, their reaches.
    #[inline(always)]
    pub fn reaches(&self) -> &[Floats] {
        &self.reaches
    }

    #[inline(always)]
    fn reach(&self, query: usize) -> f32 {
        self.reaches[query / LANES].0[query % LANES]
    }

    /// The reaches of 16 of the given queries.
    pub fn typical_reaches(&self, queries: &[i32]) -> Floats {
        Lanes(std::array::from_fn(|lane| self.reach(queries[lane * queries.len() / LANES] as usize)))
    }

    /// Sets the reaches of a tile of queries that have been offered nothing yet.
    #[inline(always)]
    pub fn seed<S: Simd>(&mut self, simd: S, tile: usize, reaches: Floats) {
        self.reaches[tile] = reaches;
        for (uppers, reach) in self.uppers.chunks_exact_mut(self.depth).skip(tile * LANES).zip(reaches.0) {
            uppers.fill(simd.splat(reach));
        }
    }

    /// Adds a vector, which must be new to this query, and returns the query's new reach.
    #[inline(always)]
    pub fn offer<S: Simd>(&mut self, simd: S, query: usize, entry: u32, lower: f32, upper: f32) -> f32 {
        // Inserting into a sorted list: each place takes the median of itself, its predecessor and
        // the new value.
        let uppers = &mut self.uppers[query * self.depth..][..self.depth];
        let (new, mut before) = (simd.splat(upper), simd.splat(0.0));
        for sorted in uppers.iter_mut() {
            (before, *sorted) = (*sorted, simd.min(*sorted, simd.max(simd.shift_in(before, *sorted), new)));
        }
        let reach = uppers[self.depth - 1].0[(self.keep - 1) % LANES];
        self.reaches[query / LANES].0[query % LANES] = reach;
        let place = query * self.capacity + self.lengths[query] as usize;
        (self.entries[place], self.lowers[place]) = (entry as i32, lower.to_bits() as i32);
        self.lengths[query] += 1;
        if self.lengths[query] as usize == self.capacity {
            vectorised!(simd, self.make_room(simd, query));
        }
        reach
    }

    /// Offers a cell's vectors by their exact distances: the slow way, for a query that is too far
    /// from the cell for its frame. That is rare, since its reach must span several such cells.
    #[inline(always)]
    pub fn offer_exactly<S: Simd>(&mut self, simd: S, query: usize, cell: &Cell) {
        let vector = self.queries[query].0;
        let gap = squared_distance(vector, &cell.frame.centre).sqrt() / SLACK - cell.frame.radius * SLACK;
        if gap > f64::from(self.reach(query)) {
            return;
        }

        for entries in cell.tiles(simd, self.points).entries.chunks(8) {
            let rows: [u32; 8] =
                std::array::from_fn(|index| entries[index.min(entries.len() - 1)] & !REPEATED);
            let reach = f64::from(self.reach(query));
            for (&entry, squared) in entries.iter().zip(self.points.squared_distances(simd, vector, &rows)) {
                if squared <= reach * reach * SLACK {
                    let [lower, upper] = bounds(squared);
                    self.offer(simd, query, entry, lower, upper);
                }
            }
        }
    }

    /// Drops the candidates that are out of reach, and returns where the rest lie.
    #[inline(always)]
    fn prune<S: Simd>(&mut self, simd: S, query: usize) -> std::ops::Range<usize> {
        let (start, length, reach) = (query * self.capacity, self.lengths[query] as usize, self.reach(query));
        let mut end = start;
        for offset in (0..length).step_by(LANES) {
            let load =
                |values: &[i32]| -> Ints { Lanes(*values[start + offset..].first_chunk().expect("padded")) };
            let (entries, lowers) = (load(&self.entries), load(&self.lowers));
            let kept = first_lanes(length - offset) & !simd.above(lowers.as_floats(), simd.splat(reach));
            simd.compress(kept, entries, &mut self.entries[end..]);
            simd.compress(kept, lowers, &mut self.lowers[end..]);
            end += kept.count_ones() as usize;
        }
        self.lengths[query] = (end - start) as u32;
        start..end
    }

    /// Frees places in a full shortlist. If bounds cannot, as among ties, exact ranking does.
    #[inline(always)]
    fn make_room<S: Simd>(&mut self, simd: S, query: usize) {
        let places = self.prune(simd, query);
        if places.len() > (self.keep + self.capacity) / 2 {
            let entries = bytemuck::cast_slice(&self.entries[places.clone()]);
            let best = self.ranking.best_entries(simd, self.queries[query].0, entries, self.keep);
            for (place, &(squared, entry)) in places.zip(best) {
                (self.entries[place], self.lowers[place]) =
                    (entry as i32, bounds(squared)[0].to_bits() as i32);
            }
            self.lengths[query] = self.keep as u32;
        }
    }

    /// The query's answer, once every cell has been visited. Queries are settled in order.
    #[inline(always)]
    pub fn settle<S: Simd>(&mut self, simd: S, query: usize) -> &mut Ranking<'a> {
        if query == 0 {
            self.prune(simd, 0);
        }
        if query + 1 < self.queries.len() {
            for place in self.prune(simd, query + 1) {
                prefetch_row(
                    simd,
                    self.points.coords,
                    self.points.dim,
                    self.entries[place] as u32 & !REPEATED,
                );
            }
        }
        let (vector, limit_squared) = self.queries[query];
        let entries = &self.entries[query * self.capacity..][..self.lengths[query] as usize];

        self.ranking.rank(simd, vector, bytemuck::cast_slice(entries), limit_squared, self.keep);
        &mut self.ranking
    }
}

/// The floats just below and just above the root of an exact squared distance.
#[inline(always)]
fn bounds(squared: f64) -> [f32; 2] {
    let distance = squared.sqrt() as f32;
    [distance.next_down(), distance.next_up()]
}
