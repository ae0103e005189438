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
use crate::simd::{
    Floats, Ints, LANES, Lanes, Simd, first_lanes, prefetch_row, set_bits, specialised, vectorised,
};
use crate::squared_distance;

/// A vector that may be among a query's nearest.
pub(super) struct Offer {
    pub query: usize,
    pub entry: u32,
    /// A lower and an upper bound on its distance.
    pub bounds: [f32; 2],
}

/// Each query has a record of whole vectors: first its smallest upper bounds in ascending order, in
/// `depth` vectors; then its candidates in no order, a vector of entries and one of lower bounds in turn.
pub(super) struct Shortlists<'a> {
    points: Matrix<'a>,
    /// How many points each query wants.
    keep: usize,
    depth: usize,
    /// Each query's vector and squared limit.
    queries: Vec<(&'a [f32], f64)>,
    records: Vec<Ints>,
    /// How many candidates each query has.
    lengths: Vec<u32>,
    reaches: Vec<Floats>,
    /// For each tile, the queries that have had offers since their reaches were last updated.
    offered: Vec<u16>,
    /// The candidates of an even and of an odd query, side by side.
    entries: [Vec<i32>; 2],
    ranking: Ranking<'a>,
}

/// How many candidates a record has room for: at least twice `keep`.
#[inline(always)]
fn capacity(depth: usize) -> usize {
    (2 * depth + 1) * LANES
}

/// How many vectors a record has.
#[inline(always)]
fn stride(depth: usize) -> usize {
    depth + 2 * capacity(depth) / LANES
}

impl<'a> Shortlists<'a> {
    pub fn new(points: Matrix<'a>, ids: &'a [u64]) -> Self {
        Self {
            points,
            keep: 0,
            depth: 0,
            queries: Vec::new(),
            records: Vec::new(),
            lengths: Vec::new(),
            reaches: Vec::new(),
            offered: Vec::new(),
            entries: Default::default(),
            ranking: Ranking::new(points, ids),
        }
    }

    /// Starts a batch whose queries want their first `keep` points within a squared distance.
    pub fn reset(&mut self, keep: usize, vectors: &[&'a [f32]], limit_squared: impl Fn(usize) -> f64) {
        let count = vectors.len();
        (self.keep, self.depth) = (keep, keep.div_ceil(LANES));
        self.queries.clear();
        self.queries
            .extend(vectors.iter().enumerate().map(|(query, &vector)| (vector, limit_squared(query))));
        self.records.resize(self.records.len().max(count * stride(self.depth)), Ints::default());
        self.lengths = vec![0; count];
        self.reaches = vec![Floats::default(); count.div_ceil(LANES)];
        self.offered = vec![0; count.div_ceil(LANES)];
        self.entries.iter_mut().for_each(|entries| entries.resize(capacity(self.depth), 0));
        for (query, record) in self.records.chunks_exact_mut(stride(self.depth)).take(count).enumerate() {
            record[..self.depth].fill(Lanes([f32::INFINITY; LANES]).as_ints());
            self.reaches[query / LANES].0[query % LANES] = bounds(self.queries[query].1)[1];
        }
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

    /// The median reach of a few of the given queries.
    pub fn typical_reach(&self, queries: &[i32]) -> f32 {
        let mut some: [u32; 7] =
            std::array::from_fn(|index| self.reach(queries[index * queries.len() / 7] as usize).to_bits());
        f32::from_bits(*some.select_nth_unstable(3).1)
    }

    /// Sets the reaches of a tile of queries that have no limits.
    #[inline(always)]
    pub fn seed(&mut self, tile: usize, reaches: Floats) {
        self.reaches[tile] = reaches;
    }

    /// Adds vectors, each of which must be new to its query. Reaches follow only when asked to.
    #[inline(always)]
    pub fn offer<S: Simd>(&mut self, simd: S, mut offers: impl Iterator<Item = Offer>) {
        let depth = self.depth;
        while let Some(full) = specialised!(depth in [2], self.offer_until_full(simd, depth, &mut offers)) {
            vectorised!(simd, self.make_room(simd, full));
        }
    }

    #[inline(always)]
    fn offer_until_full<S: Simd>(
        &mut self,
        simd: S,
        depth: usize,
        offers: &mut impl Iterator<Item = Offer>,
    ) -> Option<usize> {
        let (records, lengths, offered) =
            (&mut self.records[..], &mut self.lengths[..], &mut self.offered[..]);
        for Offer { query, entry, bounds: [lower, upper] } in offers {
            let (uppers, candidates) = records[query * stride(depth)..][..stride(depth)].split_at_mut(depth);
            // To insert into a sorted list, each place takes the median of itself, its predecessor
            // and the new value.
            let (new, mut before) = (simd.splat(upper), simd.splat(0.0));
            for place in uppers {
                let sorted = place.as_floats();
                *place = simd.min(sorted, simd.max(simd.shift_in(before, sorted), new)).as_ints();
                before = sorted;
            }
            let length = lengths[query] as usize;
            put(candidates, length, entry, lower);
            lengths[query] += 1;
            offered[query / LANES] |= 1 << (query % LANES);
            if length + 1 == capacity(depth) {
                return Some(query);
            }
        }
        None
    }

    /// Updates the reaches of the first tile from `start` that has had offers, and says which lanes had.
    #[inline(always)]
    pub fn shrink_next_tile(&mut self, start: usize) -> Option<(usize, u16)> {
        let tile = start + self.offered[start..].iter().position(|&lanes| lanes != 0)?;
        let lanes = std::mem::take(&mut self.offered[tile]);
        for lane in set_bits(lanes) {
            self.shrink(tile * LANES + lane);
        }
        Some((tile, lanes))
    }

    #[inline(always)]
    fn shrink(&mut self, query: usize) {
        let last = self.records[query * stride(self.depth) + self.depth - 1].0[(self.keep - 1) % LANES];
        let reach = &mut self.reaches[query / LANES].0[query % LANES];
        *reach = f32::from_bits(reach.to_bits().min(last as u32));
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
                    self.offer(simd, std::iter::once(Offer { query, entry, bounds: bounds(squared) }));
                    self.shrink(query);
                }
            }
        }
        // It has no probe in this cell to tighten.
        self.offered[query / LANES] &= !(1 << (query % LANES));
    }

    /// Lists a query's candidates that are within reach in `self.entries[query % 2]`, and counts them.
    #[inline(always)]
    fn list<S: Simd>(&mut self, simd: S, query: usize) -> usize {
        let (length, reach) = (self.lengths[query] as usize, simd.splat(self.reach(query)));
        let candidates =
            &self.records[query * stride(self.depth) + self.depth..][..2 * length.div_ceil(LANES)];
        let (out, mut count) = (&mut self.entries[query % 2][..], 0);
        for (index, &[entries, lowers]) in candidates.as_chunks().0.iter().enumerate() {
            let kept = first_lanes(length - index * LANES) & !simd.above(lowers.as_floats(), reach);
            simd.compress(kept, entries, &mut out[count..]);
            count += kept.count_ones() as usize;
        }
        count
    }

    /// Frees places in a full record. If bounds cannot, as among ties, exact ranking does.
    #[inline(always)]
    fn make_room<S: Simd>(&mut self, simd: S, query: usize) {
        self.shrink(query);
        let (mut count, reach) = (self.list(simd, query), self.reach(query));
        let candidates = &mut self.records[query * stride(self.depth)..][self.depth..stride(self.depth)];
        if 2 * count > self.keep + capacity(self.depth) {
            let entries = bytemuck::cast_slice(&self.entries[query % 2][..count]);
            let best = self.ranking.best_entries(simd, self.queries[query].0, entries, self.keep);
            for (place, &(squared, entry)) in best.iter().enumerate() {
                put(candidates, place, entry, bounds(squared)[0]);
            }
            count = best.len();
        } else {
            let mut kept = 0;
            for place in 0..capacity(self.depth) {
                let [entry, lower] =
                    [0, 1].map(|half| candidates[place / LANES * 2 + half].0[place % LANES] as u32);
                put(candidates, kept, entry, f32::from_bits(lower));
                kept += usize::from(f32::from_bits(lower) <= reach);
            }
        }
        self.lengths[query] = count as u32;
    }

    /// The query's answer, once every cell has been visited. Queries are settled in order, so that the
    /// next one's candidates can be fetched meanwhile.
    #[inline(always)]
    pub fn settle<S: Simd>(&mut self, simd: S, query: usize) -> &mut Ranking<'a> {
        for next in query + usize::from(query > 0)..self.queries.len().min(query + 2) {
            let count = self.list(simd, next);
            self.lengths[next] = count as u32;
            for &entry in &self.entries[next % 2][..count] {
                prefetch_row(simd, self.points.coords, self.points.dim, entry as u32 & !REPEATED);
            }
        }
        let (vector, limit_squared) = self.queries[query];
        let entries = &self.entries[query % 2][..self.lengths[query] as usize];

        self.ranking.rank(simd, vector, bytemuck::cast_slice(entries), limit_squared, self.keep);
        &mut self.ranking
    }
}

#[inline(always)]
fn put(candidates: &mut [Ints], place: usize, entry: u32, lower: f32) {
    let [entries, lowers] = &mut candidates.as_chunks_mut().0[place / LANES];
    (entries.0[place % LANES], lowers.0[place % LANES]) = (entry as i32, lower.to_bits() as i32);
}

/// The floats just below and just above the root of an exact squared distance.
#[inline(always)]
fn bounds(squared: f64) -> [f32; 2] {
    let distance = squared.sqrt() as f32;
    [distance.next_down(), distance.next_up()]
}
