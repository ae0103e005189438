//! Every point within a distance of each query. The pairs can be quadratic, so only a bounded number is held at a time.

use rayon::prelude::*;

use crate::layout::{Matrix, WIDE_DIM_MIN, arrange};
use crate::simd::with_simd;
use crate::{Ball, Cancelled, Index, Kernel};

/// The matches that one join may hold for each thread, at 12 bytes each.
const MATCHES_PER_THREAD: usize = 1 << 22;
/// Each query may at first have this many matches. One that has more is searched again, among fewer others.
const FIRST_MATCHES_MAX: usize = 256;
/// It may then have this many times as many.
const WIDENING: usize = 16;

/// Takes a query's row and all its points, as squared distances and ids in ascending order.
/// It is called once for each query, from any thread.
pub type Found<'a> = &'a (dyn Fn(usize, &[(f64, u64)]) + Sync);

impl Index {
    /// Hands `found` the points whose squared distance from each row of `queries` is at most that row's limit.
    /// `None` if cancelled.
    pub fn within(
        &self,
        queries: &[f32],
        limits_squared: &[f64],
        found: Found,
        cancelled: Cancelled,
    ) -> Option<()> {
        let points = self.points();
        assert_eq!(queries.len(), limits_squared.len() * points.dim);
        let (queries, radii) = (Matrix { dim: points.dim, coords: queries }, vec![0.0; points.len()]);
        let mut open = if points.dim >= WIDE_DIM_MIN {
            self.within_if_few(queries, limits_squared, found, cancelled)?
        } else {
            let arranged =
                with_simd!(Kernel::chosen(), simd => arrange(simd, queries, u64::from, cancelled))?;
            Vec::from_iter(arranged.into_iter().flat_map(|patch| patch.rows))
        };

        // A ball is rounded up, so its matches include every point within the limit. This returns the rows that overflow.
        let attempt = |rows: &[u32], matches_max: usize| {
            let ball = |&row: &u32| Ball {
                radius: limits_squared[row as usize].sqrt(),
                error: 0.0,
                reverse_radius_max: 0.0,
            };
            let vectors = Vec::from_iter(rows.iter().map(|&row| queries.row(row))).concat();
            let matches =
                self.join(&vectors, &Vec::from_iter(rows.iter().map(ball)), &radii, matches_max, cancelled)?;
            let (mut near, mut overflowed) = (Vec::new(), Vec::new());
            for (query, &row) in rows.iter().enumerate().take_while(|_| !cancelled()) {
                let Some((positions, squared)) = matches.row(query) else {
                    overflowed.push(row);
                    continue;
                };
                near.clear();
                for (&first, &squared) in positions.iter().zip(squared) {
                    if squared <= limits_squared[row as usize] {
                        near.extend(
                            points.copies(first as usize, points.len()).map(|at| (squared, points.ids[at])),
                        );
                    }
                }
                sort(&mut near);
                found(row as usize, &near);
            }
            (!cancelled()).then_some(overflowed)
        };
        let mut matches_max = FIRST_MATCHES_MAX;
        while !open.is_empty() {
            let share = open.len().div_ceil(4 * rayon::current_num_threads());
            let batches = open.par_chunks((MATCHES_PER_THREAD / matches_max).clamp(1, share));
            open = batches.map(|rows| attempt(rows, matches_max)).collect::<Option<Vec<_>>>()?.concat();
            matches_max *= WIDENING;
        }
        Some(())
    }

    /// Answers the queries that have few points, and returns the other rows. A search for the nearest can use the product of
    /// bytes, which the join cannot. Its lists take less memory than the queries do.
    fn within_if_few(
        &self,
        queries: Matrix,
        limits_squared: &[f64],
        found: Found,
        cancelled: Cancelled,
    ) -> Option<Vec<u32>> {
        let lists = self.neighbours_of(queries.coords, limits_squared, queries.dim / 4, cancelled)?;
        let rows = (0..queries.len() as u32).into_par_iter();
        let (few, full): (Vec<u32>, _) =
            rows.partition(|&row| (lists.lengths[row as usize] as usize) < lists.k);
        few.par_iter().for_each(|&row| {
            let (positions, squared) = lists.row(row as usize);
            let ids = positions.iter().map(|&at| self.points().ids[at as usize]);
            found(row as usize, &Vec::from_iter(squared.iter().copied().zip(ids)));
        });
        Some(full)
    }
}

/// Puts squared distances and ids in the contract's order.
pub(crate) fn sort(near: &mut [(f64, u64)]) {
    near.sort_unstable_by_key(|&(squared, id)| u128::from(squared.to_bits()) << 64 | u128::from(id));
}
