//! A guess at how far each member of a group is from its k-th nearest fellow. Any guess gives the same answers.
//!
//! The members are dealt into buckets, and each takes the nearest of each bucket, by bytes. The k-th nearest of those is seldom much
//! beyond its k-th nearest of all. With a member in each lane, all of this is `min` and `max`.

use super::cluster::{Cluster, dots};
use super::space::AXES_MAX;
use crate::simd::{Floats, LANES, Shorts, Simd, merge_into, pair, specialised};

/// There are about so many buckets for each neighbour.
const BUCKETS_PER_NEIGHBOUR: usize = 3;
/// A guess is this share of the distance by bytes, which leave out some axes, plus so many steps.
const STRETCH: f32 = 1.02;
const SPARE_STEPS: f32 = 2.0;

/// For each tile, the squares of its members' guesses, in units. `None` if the cluster has too few members.
#[inline(always)]
pub(super) fn guesses<S: Simd>(
    simd: S,
    (cluster, raised): (&Cluster, &[i32]),
    k: usize,
) -> Option<Vec<Floats>> {
    // A member finds itself too.
    let (words, buckets) =
        (raised.len() / cluster.count, (BUCKETS_PER_NEIGHBOUR * (k + 1)).next_multiple_of(8));
    (cluster.count > k).then_some(())?;
    let tiles = || cluster.tiles.chunks_exact(words + 2);
    let halves = Vec::from_iter(
        tiles()
            .flat_map(|tile| tile[words + 1].0)
            .map(|norm| -i32::from(norm / 2))
            .map(|half| pair(half, half)),
    );
    let mut guesses = vec![Floats::default(); cluster.len()];
    let (mut nearest, mut least) = (vec![Shorts::default(); buckets], vec![[simd.splat(0.0); 8]; k / 8 + 1]);
    for (tile, guesses) in tiles().zip(&mut guesses) {
        nearest.fill(Shorts([i16::MIN; LANES]));
        specialised!(words in [8, 10, 12], {
            let mut held = [Shorts::default(); AXES_MAX / 2 + 1];
            held[..=words].copy_from_slice(&tile[..=words]);
            for (rows, halves) in raised.chunks(buckets * words).zip(halves.chunks(buckets)) {
                for ((row, &half), nearest) in rows.chunks_exact(words).zip(halves).zip(&mut nearest) {
                    let start = simd.add_shorts(held[words], simd.splat_word(half));
                    *nearest = simd.max_shorts(*nearest, dots(simd, start, |at| simd.splat_word(row[at]), &held[..words]));
                }
            }
        });
        least.fill([simd.splat(f32::INFINITY); 8]);
        let norms = simd.widen(tile[words + 1]);
        for nearest in nearest.as_chunks::<8>().0 {
            let mut squares = [norms; 8];
            for (square, &nearest) in squares.iter_mut().zip(nearest) {
                *square = simd.mul_add(simd.widen(nearest), simd.splat(-2.0), norms);
            }
            merge_into(simd, &mut least, squares);
        }
        let steps = simd.root(simd.max(least.as_flattened()[k], simd.splat(0.0)));
        let lengths = simd.mul(
            simd.mul_add(steps, simd.splat(STRETCH), simd.splat(SPARE_STEPS)),
            simd.splat(cluster.scale),
        );
        *guesses = simd.mul(lengths, lengths);
    }
    Some(guesses)
}
