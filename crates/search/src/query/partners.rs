//! Which patches of an index are best compared in full, each pair of points serving both ways.
//!
//! Where boxes rule out almost nothing, as in noise or in many dimensions, searching each patch from the other
//! sieves every pair twice. Whether that is so is found by trying: a few queries from each large patch
//! make an ordinary search, which counts the leaves that it sieves. Any choice gives the same answers.

use rayon::prelude::*;

use super::{Search, Worker};
use crate::layout::{NEAR_STEPS, RADIUS_STEPS};
use crate::patch::Patch;
use crate::simd::{LANES, Simd};
use crate::squared_distance;

/// A smaller patch is not worth a trial.
const POINTS_MIN: usize = 8192;
/// Two patches are partners if each one's queries sieve at least this share of the other's leaves.
const SHARE_MIN: f64 = 0.75;

/// Pairs of patches, nearest first, so that reaches shrink early.
#[derive(Default)]
pub(crate) struct Partners {
    pub(super) pairs: Vec<[usize; 2]>,
    /// For each patch, its partners in ascending order.
    of_patch: Vec<Vec<usize>>,
}

impl Partners {
    /// For a search of all the index's own points. Each partner has more than `k` points. `None` if cancelled.
    pub fn find<S: Simd>(simd: S, search: Search, k: usize) -> Option<Self> {
        let patches = search.patches;
        let is_large = |patch: &Patch| patch.positions.len() >= POINTS_MIN.max(k + 1);
        if k == 0 || patches.iter().filter(|patch| is_large(patch)).count() < 2 {
            return Some(Self::default());
        }
        let opaque_from = |worker: &mut Box<Worker>, home: usize| {
            if !is_large(&patches[home]) {
                return Some(Vec::new());
            }
            let entries = patches[home].entries(search.points);
            let few: Vec<u32> = entries.iter().step_by(entries.len().div_ceil(LANES)).copied().collect();
            worker.search_own(simd, home, &few, k)?;
            let is_opaque = |&(other, sieved): &(usize, usize)| {
                let all = few.len() * patches[other].tiles(simd, search.points).leaf_count();
                other != home
                    && sieved as f64 >= SHARE_MIN * all as f64
                    && frames(&patches[other], &patches[home])
            };
            let mut opaque: Vec<usize> =
                worker.sieved.iter().copied().filter(is_opaque).map(|patch| patch.0).collect();
            opaque.sort_unstable();
            Some(opaque)
        };
        let opaque: Vec<Vec<usize>> = (0..patches.len())
            .into_par_iter()
            .map_init(|| Worker::new(search), opaque_from)
            .collect::<Option<_>>()?;

        let partners_of = |(patch, others): (usize, &Vec<usize>)| {
            others.iter().copied().filter(|&other| opaque[other].binary_search(&patch).is_ok()).collect()
        };
        let of_patch: Vec<Vec<usize>> = opaque.iter().enumerate().map(partners_of).collect();
        let mut pairs = Vec::new();
        for (patch, others) in of_patch.iter().enumerate() {
            pairs.extend(others.iter().filter(|&&other| other > patch).map(|&other| [patch, other]));
        }
        pairs.sort_by_cached_key(|&[a, b]| {
            squared_distance(&patches[a].frame.centre, &patches[b].frame.centre).to_bits()
        });
        Some(Self { pairs, of_patch })
    }

    #[inline]
    pub(super) fn are(&self, a: usize, b: usize) -> bool {
        self.of_patch.get(a).is_some_and(|others| others.binary_search(&b).is_ok())
    }
}

/// Whether every point of `other` is near enough for the frame of `patch`, with a hundredth to spare, and
/// with no difference that overflows.
fn frames(patch: &Patch, other: &Patch) -> bool {
    let farthest = squared_distance(&patch.frame.centre, &other.frame.centre).sqrt() + other.frame.radius;
    1.01 * farthest < (f64::from(NEAR_STEPS / RADIUS_STEPS) * patch.frame.radius).min(f32::MAX.into())
}
