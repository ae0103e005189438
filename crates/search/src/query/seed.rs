//! A first reach for the index's own points, from the leaves around them.
//!
//! Starting from an infinite reach, a query would shortlist most of the first points that it meets.
//! Instead, deal the nearby points into buckets and take each bucket's nearest: the `k`-th smallest
//! of those is the distance to at least the `k`-th neighbour, and seldom to much more. With a query in
//! each lane, all of this is `min` and `max`.

use std::ops::Range;

use super::Worker;
use super::probes::Probes;
use crate::layout::{LEAF, LEAF_TILES};
use crate::patch::{Patch, REPEATED, Tiles};
use crate::simd::{Floats, Ints, LANES, Simd, merge_into};

/// Leaves around a query; there is a bucket for each of their 64 lanes.
const LEAVES: usize = 4;
/// Buckets filled side by side, so that no sum waits for its own last term.
const TOGETHER: usize = 8;
/// The most points that a seeded query may keep, itself included.
pub(crate) const KEEP_MAX: usize = 40;

#[inline(always)]
pub(super) fn from_home<S: Simd>(simd: S, worker: &mut Worker, home: &Patch, entries: &[u32]) {
    let Worker { search, queries, probes, shortlists, .. } = worker;
    let (tiles, keep) = (home.tiles(simd, search.points), shortlists.keep());
    // With 64 points or more, every bucket has a real one.
    if keep > KEEP_MAX || tiles.count < LEAF {
        return;
    }
    queries.fit_hulls(0..shortlists.reaches().len(), shortlists.reaches());
    probes.aim(simd, &home.frame, queries, shortlists.reaches());
    for &(tile, _) in &probes.near {
        let middle = entries[(tile * LANES + LANES / 2).min(entries.len() - 1)] & !REPEATED;
        let leaf = tiles.entries().partition_point(|entry| entry & !REPEATED < middle) / LEAF;
        let first = (leaf / LEAVES * LEAVES).min(tiles.leaf_count().saturating_sub(LEAVES));
        let leaves = first..tiles.leaf_count().min(first + LEAVES);
        let mut smallest = [[simd.splat(f32::INFINITY); TOGETHER]; KEEP_MAX / TOGETHER];
        for bucket in (0..LEAF).step_by(TOGETHER) {
            let nearest = nearest_in_buckets(simd, tiles, leaves.clone(), bucket, probes, tile);
            merge_into(simd, &mut smallest[..keep.div_ceil(TOGETHER)], nearest);
        }
        shortlists.bound(simd, tile, probes.ruler.bounds(simd, smallest.as_flattened()[keep - 1])[1]);
    }
}

/// The least squared distance from each query of a tile to each of a few buckets.
#[inline(always)]
fn nearest_in_buckets<S: Simd>(
    simd: S,
    tiles: &Tiles,
    leaves: Range<usize>,
    bucket: usize,
    probes: &Probes,
    queries: usize,
) -> [Floats; TOGETHER] {
    let (part, lane) = (bucket / LANES % LEAF_TILES, bucket % LANES / TOGETHER * TOGETHER);
    let mut nearest = [simd.splat_int(i32::MAX); TOGETHER];
    // As many side by side as fit the registers.
    for (block, nearest) in nearest.chunks_exact_mut(2 * S::QUERIES).enumerate() {
        let lane = lane + block * 2 * S::QUERIES;
        for leaf in leaves.clone() {
            let (tile, mut sums) = (tiles.tile(leaf * LEAF_TILES + part), [Ints::default(); TOGETHER]);
            let sums = &mut sums[..2 * S::QUERIES];
            for (offset, sum) in sums.iter_mut().enumerate() {
                *sum = simd.splat_int(tile.lines()[1].0[lane + offset]);
            }
            for (column, words) in probes.words.iter().zip(tile.words()) {
                for (offset, sum) in sums.iter_mut().enumerate() {
                    *sum = simd.dot_pairs(*sum, column.tile(queries), simd.splat_int(words.0[lane + offset]));
                }
            }
            for (nearest, &sum) in nearest.iter_mut().zip(&*sums) {
                *nearest = simd.min_ints(*nearest, sum);
            }
        }
    }
    let mut squared = [Floats::default(); TOGETHER];
    for (squared, &nearest) in squared.iter_mut().zip(&nearest) {
        *squared = simd.to_floats(simd.add_ints(nearest, probes.norms.tile(queries)));
    }
    squared
}
