//! A first reach for the index's own points, from the leaves around them.
//!
//! Starting from an infinite reach, a query would shortlist most of the first points that it meets.
//! Instead, deal the nearby points into buckets and take each bucket's nearest: the `k`-th smallest
//! of those is the distance to at least the `k`-th neighbour, and seldom to much more. With a query in
//! each lane, all of this is `min` and `max`.

use std::ops::Range;

use super::Worker;
use crate::cell::{Cell, REPEATED, Tiles};
use crate::layout::{LEAF, LEAF_TILES};
use crate::simd::{Floats, Ints, LANES, Simd};

/// Leaves around a query; there is a bucket for each of their 64 lanes.
const LEAVES: usize = 4;
/// Buckets filled side by side, so that no sum waits for its own last term.
const TOGETHER: usize = 8;
const KEEP_MAX: usize = 40;

#[inline(always)]
pub(super) fn from_home<S: Simd>(simd: S, worker: &mut Worker, home: &Cell, entries: &[u32]) {
    let Worker { search, queries, probes, shortlists, .. } = worker;
    let (tiles, keep) = (home.tiles(simd, search.points), shortlists.keep());
    // With 64 points or more, every bucket has a real one.
    if keep > KEEP_MAX || tiles.count < LEAF {
        return;
    }
    queries.fit_hulls(0..shortlists.reaches().len(), shortlists.reaches());
    probes.aim(simd, &home.frame, queries, shortlists.reaches());
    debug_assert_eq!(probes.near.len(), entries.len());
    let mut smallest = [Floats::default(); KEEP_MAX];
    for (tile, words) in probes.tile_words(tiles.width) {
        let middle = entries[(tile * LANES + LANES / 2).min(entries.len() - 1)] & !REPEATED;
        let leaf = tiles.entries().partition_point(|entry| entry & !REPEATED < middle) / LEAF;
        let first = (leaf / LEAVES * LEAVES).min(tiles.leaf_count().saturating_sub(LEAVES));
        smallest.fill(simd.splat(f32::INFINITY));
        let mut norms = simd.splat_int(0);
        for &word in words {
            norms = simd.dot_pairs(norms, word, word);
        }
        for bucket in (0..LEAF).step_by(TOGETHER) {
            let mut nearest = nearest_in_buckets(
                simd,
                tiles,
                first..tiles.leaf_count().min(first + LEAVES),
                bucket,
                words,
                norms,
            );
            for slot in &mut smallest[..keep] {
                for value in &mut nearest {
                    (*slot, *value) = (simd.min(*slot, *value), simd.max(*slot, *value));
                }
            }
        }
        shortlists.seed(tile, probes.ruler.bounds(simd, smallest[keep - 1])[1]);
    }
}

/// The least squared distance from each query to each of a few buckets.
#[inline(always)]
fn nearest_in_buckets<S: Simd>(
    simd: S,
    tiles: &Tiles,
    leaves: Range<usize>,
    bucket: usize,
    words: &[Ints],
    norms: Ints,
) -> [Floats; TOGETHER] {
    let (part, lane) = (bucket / LANES % LEAF_TILES, bucket % LANES / TOGETHER * TOGETHER);
    let mut nearest = [simd.splat(f32::INFINITY); TOGETHER];
    for leaf in leaves {
        let (leaf_norms, rows) = tiles.leaf(leaf);
        let mut sums = [norms; TOGETHER];
        for (&word, row) in words.iter().zip(rows) {
            for (offset, sum) in sums.iter_mut().enumerate() {
                *sum = simd.dot_pairs(*sum, word, simd.splat_int(row[part].0[lane + offset]));
            }
        }
        for (offset, nearest) in nearest.iter_mut().enumerate() {
            let squared = simd.add_ints(sums[offset], simd.splat_int(leaf_norms[part].0[lane + offset]));
            *nearest = simd.min(*nearest, simd.to_floats(squared));
        }
    }
    nearest
}
