//! Which cells of an index are best compared in full, each pair of points serving both ways.
//!
//! Where boxes rule out almost nothing, as in noise or in many dimensions, searching each cell from the other
//! sieves every pair twice. Whether that is so is found by trying: a few queries from each large cell
//! make an ordinary search, which counts the leaves that it sieves. Any choice gives the same answers.

use rayon::prelude::*;

use super::{Search, Worker};
use crate::cell::Cell;
use crate::layout::{NEAR_STEPS, RADIUS_STEPS};
use crate::simd::{LANES, Simd};
use crate::squared_distance;

/// A smaller cell is not worth a trial.
const POINTS_MIN: usize = 8192;
/// Two cells are partners if each one's queries sieve at least this share of the other's leaves.
const SHARE_MIN: f64 = 0.75;

/// Pairs of cells, nearest first, so that reaches shrink early.
#[derive(Default)]
pub(crate) struct Partners {
    pub(super) pairs: Vec<[usize; 2]>,
    /// For each cell, its partners in ascending order.
    of_cell: Vec<Vec<usize>>,
}

impl Partners {
    /// For a search of all the index's own points. Each partner has more than `k` points. `None` if cancelled.
    pub fn find<S: Simd>(simd: S, search: Search, k: usize) -> Option<Self> {
        let cells = search.cells;
        let is_large = |cell: &Cell| cell.positions.len() >= POINTS_MIN.max(k + 1);
        if k == 0 || cells.iter().filter(|cell| is_large(cell)).count() < 2 {
            return Some(Self::default());
        }
        let opaque_from = |worker: &mut Box<Worker>, home: usize| {
            if !is_large(&cells[home]) {
                return Some(Vec::new());
            }
            let entries = cells[home].entries(search.points);
            let few: Vec<u32> = entries.iter().step_by(entries.len().div_ceil(LANES)).copied().collect();
            worker.search_own(simd, home, &few, k)?;
            let is_opaque = |&(other, sieved): &(usize, usize)| {
                let all = few.len() * cells[other].tiles(simd, search.points).leaf_count();
                other != home
                    && sieved as f64 >= SHARE_MIN * all as f64
                    && frames(&cells[other], &cells[home])
            };
            let mut opaque: Vec<usize> =
                worker.sieved.iter().copied().filter(is_opaque).map(|cell| cell.0).collect();
            opaque.sort_unstable();
            Some(opaque)
        };
        let opaque: Vec<Vec<usize>> = (0..cells.len())
            .into_par_iter()
            .map_init(|| Worker::new(search), opaque_from)
            .collect::<Option<_>>()?;

        let partners_of = |(cell, others): (usize, &Vec<usize>)| {
            others.iter().copied().filter(|&other| opaque[other].binary_search(&cell).is_ok()).collect()
        };
        let of_cell: Vec<Vec<usize>> = opaque.iter().enumerate().map(partners_of).collect();
        let mut pairs = Vec::new();
        for (cell, others) in of_cell.iter().enumerate() {
            pairs.extend(others.iter().filter(|&&other| other > cell).map(|&other| [cell, other]));
        }
        pairs.sort_by_cached_key(|&[a, b]| {
            squared_distance(&cells[a].frame.centre, &cells[b].frame.centre).to_bits()
        });
        Some(Self { pairs, of_cell })
    }

    #[inline]
    pub(super) fn are(&self, a: usize, b: usize) -> bool {
        self.of_cell.get(a).is_some_and(|others| others.binary_search(&b).is_ok())
    }
}

/// Whether every point of `other` is near enough for the frame of `cell`, with a hundredth to spare, and
/// with no difference that overflows.
fn frames(cell: &Cell, other: &Cell) -> bool {
    let farthest = squared_distance(&cell.frame.centre, &other.frame.centre).sqrt() + other.frame.radius;
    1.01 * farthest < (f64::from(NEAR_STEPS / RADIUS_STEPS) * cell.frame.radius).min(f32::MAX.into())
}
