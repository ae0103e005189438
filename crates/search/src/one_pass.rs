//! The nearest points to a few queries, in one pass over points that have no index.
//!
//! For a thousand queries this is several times as fast as building an index, and it holds no point for longer than a moment.

use std::collections::BinaryHeap;

use crate::simd::widely;
use crate::squared_distance;

/// The points that are compared with a query together.
const BLOCK: usize = 32;
/// After each run of this many coordinates, a block is given up if all its points are too far already.
const RUN: usize = 8;

/// The first `k` points by (squared distance, id) for each query, among those offered so far.
pub struct OnePass {
    dim: usize,
    k: usize,
    queries: Vec<f32>,
    lists: Vec<List>,
}

struct List {
    /// The bits of each squared distance, which order as it does, and the id.
    found: BinaryHeap<(u64, u64)>,
    /// No point with a greater squared distance is wanted.
    limit: f64,
    /// The [`rough_limit`] of `limit`.
    rough_limit: f32,
}

/// A float32 sum of squared differences, over any of the coordinates, passes this only if the contract's passes `limit`.
///
/// Such a sum of up to 4,096 terms is too large by a factor of at most (1 + 2⁻²⁴)⁴⁰⁹⁹ < 1.0003, and by 4,096 × 2⁻¹⁵⁰ for
/// underflow. If it overflows, the true sum is over `f32::MAX / 1.0003`, which is more than any limit for which this is finite.
fn rough_limit(limit: f64) -> f32 {
    (limit * 1.001 + 1e-36) as f32
}

impl OnePass {
    /// `queries` has a row of `dim` for each of `limits`, beyond which squared distance it wants no point.
    pub fn new(dim: usize, queries: Vec<f32>, limits: &[f64], k: usize) -> Self {
        assert!(dim > 0 && k > 0 && queries.len() == dim * limits.len());
        let list = |&limit: &f64| List { found: BinaryHeap::new(), limit, rough_limit: rough_limit(limit) };
        Self { dim, k, queries, lists: limits.iter().map(list).collect() }
    }

    /// Offers the points with these ids and row-major coordinates, except those that are not `is_wanted`.
    pub fn offer(&mut self, ids: &[u64], coords: &[f32], is_wanted: impl Fn(u64) -> bool) {
        let (dim, k) = (self.dim, self.k);
        assert_eq!(coords.len(), ids.len() * dim);
        let mut columns = vec![[0.0; BLOCK]; dim];
        widely(
            #[inline(always)]
            || {
                for (ids, coords) in ids.chunks(BLOCK).zip(coords.chunks(BLOCK * dim)) {
                    for (row, vector) in coords.chunks_exact(dim).enumerate() {
                        columns.iter_mut().zip(vector).for_each(|(column, &value)| column[row] = value);
                    }
                    for (query, list) in self.queries.chunks_exact(dim).zip(&mut self.lists) {
                        let Some(sums) = rough_sums(&columns, query, list.rough_limit) else { continue };
                        for ((&id, vector), sum) in ids.iter().zip(coords.chunks_exact(dim)).zip(sums) {
                            if sum <= list.rough_limit && is_wanted(id) {
                                list.offer(squared_distance(query, vector), id, k);
                            }
                        }
                    }
                }
            },
        );
    }

    /// Each point found, in no order: its query's row, its id and its squared distance.
    pub fn found(&self) -> impl Iterator<Item = (u32, u64, f64)> {
        (0..).zip(&self.lists).flat_map(|(query, list)| {
            list.found.iter().map(move |&(bits, id)| (query, id, f64::from_bits(bits)))
        })
    }
}

/// The squared distance from `query` to each point of a block, in float32. `None` if all of them pass `limit`.
#[inline(always)]
fn rough_sums(columns: &[[f32; BLOCK]], query: &[f32], limit: f32) -> Option<[f32; BLOCK]> {
    let mut sums = [0.0; BLOCK];
    for (columns, values) in columns.chunks(RUN).zip(query.chunks(RUN)) {
        for (column, value) in columns.iter().zip(values) {
            for row in 0..BLOCK {
                sums[row] += (column[row] - value) * (column[row] - value);
            }
        }
        if sums.iter().fold(true, |all, &sum| all & (sum > limit)) {
            return None;
        }
    }
    Some(sums)
}

impl List {
    fn offer(&mut self, squared: f64, id: u64, k: usize) {
        let new = (squared.to_bits(), id);
        if squared > self.limit {
            return;
        } else if self.found.len() < k {
            self.found.push(new);
        } else if let Some(mut last) = self.found.peek_mut().filter(|last| new < **last) {
            *last = new;
        }
        if let Some(&(bits, _)) = self.found.peek().filter(|_| self.found.len() == k) {
            self.limit = f64::from_bits(bits);
            self.rough_limit = rough_limit(self.limit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lists_equal_brute_force_with_ties_and_at_every_scale() {
        for (dim, scale) in [1, 7, 24, 300]
            .into_iter()
            .flat_map(|dim| [1e-44, 1e-23, 0.1, 1.0, 3e18, 1e38].map(|scale: f32| (dim, scale)))
        {
            let value = |at: u64| ((at * at + at / 7).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40) % 7;
            let coords = Vec::from_iter((0..510 * dim as u64).map(|at| (value(at) as f32 - 3.0) * scale));
            let (queries, coords) = coords.split_at(10 * dim);
            let ids = Vec::from_iter((0..500u64).map(|row| row * 7919 % 503));
            let mut pass = OnePass::new(dim, queries.to_vec(), &[f64::INFINITY; 10], 5);
            for (ids, coords) in ids.chunks(77).zip(coords.chunks(77 * dim)) {
                pass.offer(ids, coords, |id| id % 10 != 0);
            }
            for (row, query) in (0..).zip(queries.chunks(dim)) {
                let squares = coords.chunks(dim).map(|vector| squared_distance(query, vector).to_bits());
                let mut all = Vec::from_iter(squares.zip(ids.iter().copied()).filter(|(_, id)| id % 10 != 0));
                let own = pass.found().filter(|found| found.0 == row);
                let mut found = Vec::from_iter(own.map(|(_, id, squared)| (squared.to_bits(), id)));
                all.sort_unstable();
                found.sort_unstable();
                assert_eq!(found, all[..5], "{dim} dimensions at {scale}");
            }
        }
    }
}
