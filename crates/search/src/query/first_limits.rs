//! First limits for a few foreign queries among many points.
//!
//! Such queries lie far apart, so their batch starts in the wrong place for most of them. Without a limit, each would shortlist
//! thousands of points on its way home. Any `k` points give a true limit, so a poor choice here costs only time.

use std::ops::Range;

use rayon::prelude::*;

use crate::layout::{GROUP, LEAF, Matrix, WIDE_DIM_MIN};
use crate::patch::Patch;
use crate::simd::{Simd, vectorised};

/// Queries are few if the index has this many points for each.
const POINTS_PER_QUERY_MIN: usize = 16;

/// `limits_squared`, with each infinite one replaced by the `k`-th distance in a nearby leaf. `None` if that would not pay.
pub(crate) fn first_limits<S: Simd>(
    simd: S,
    (points, patches): (Matrix, &[Patch]),
    queries: Matrix,
    limits_squared: &[f64],
    k: usize,
) -> Option<Vec<f64>> {
    let (width, is_few) = ((2 * k).max(LEAF), queries.len() * POINTS_PER_QUERY_MIN <= points.len());
    if !is_few
        || points.dim >= WIDE_DIM_MIN
        || k == 0
        || width > points.len()
        || !limits_squared.contains(&f64::INFINITY)
    {
        return None;
    }
    let centres = Vec::from_iter(patches.iter().map(|patch| &patch.frame.centre[..])).concat();
    let limit = |probe: &mut Probe, (row, &limit): (usize, &f64)| {
        if limit < f64::INFINITY {
            return limit;
        }
        vectorised!(simd, {
            let query = queries.row(row as u32);
            let patch = probe
                .nearest_run(simd, query, Matrix { coords: &centres, ..points }, 0..patches.len() as u32, 1)
                .start;
            let group =
                probe.nearest_run(simd, query, points, patches[patch as usize].positions.clone(), GROUP);
            let first =
                probe.nearest_run(simd, query, points, group, LEAF).start.min((points.len() - width) as u32);
            probe.nearest_run(simd, query, points, first..first + width as u32, 1);
            *probe.squared.select_nth_unstable_by_key(k - 1, |squared| squared.to_bits()).1
        })
    };
    Some(limits_squared.par_iter().enumerate().with_min_len(LEAF).map_init(Probe::default, limit).collect())
}

/// The rows that were last measured, and their squared distances.
#[derive(Default)]
struct Probe {
    rows: Vec<u32>,
    squared: Vec<f64>,
}

impl Probe {
    /// Cuts `rows` into runs of `size`, and returns the one whose middle row is nearest.
    #[inline(always)]
    fn nearest_run<S: Simd>(
        &mut self,
        simd: S,
        query: &[f32],
        matrix: Matrix,
        rows: Range<u32>,
        size: usize,
    ) -> Range<u32> {
        let run = |start: u32| start..rows.end.min(start + size as u32);
        self.rows.clear();
        self.rows.extend(rows.clone().step_by(size).map(|start| start.midpoint(run(start).end)));
        self.squared.clear();
        for rows in self.rows.chunks(8) {
            self.squared.extend(matrix.squared_distances(simd, query, rows));
        }
        self.squared.truncate(self.rows.len());
        let nearest =
            (0..self.rows.len()).min_by_key(|&at| self.squared[at].to_bits()).expect("there are rows");
        run(rows.start + (nearest * size) as u32)
    }
}
