//! Exact search among float64 points, by the contract's rule on their own values.
//!
//! The float32 index finds a few more candidates than are wanted among the rounded points. They are ranked in float64, and
//! the rounding's error proves that no other point could enter the list. A row that is not proved is searched again:
//!
//! ```text
//! many points tie with its last neighbour      for more candidates                       search.rs
//! its neighbours are closer than the error     among points rounded about a near centre  search.rs, rounding.rs
//! neither helps, or such rows are few          in a kd-tree of the float64 values        tree.rs
//! ```
//!
//! `rounding.rs` has the proof, and `journal/designs/float64.md` the measurements.

mod copies;
mod ranking;
mod rounding;
mod search;
mod tree;

use std::ops::Range;
use std::sync::OnceLock;

use rayon::prelude::*;

use crate::{Cancelled, Found, Index, Kernel, Lists, Points};
use copies::Copies;
use rounding::Rounding;
use search::{Open, Search, first_width};
use tree::Tree;

/// Finite float64 vectors with their ids.
pub struct Float64Points {
    /// The coordinates in a vector: at least one.
    pub dim: usize,
    /// One for each row.
    pub ids: Vec<u64>,
    /// The vectors, end to end. They may be the caller's own array.
    pub coords: Box<dyn AsRef<[f64]> + Send + Sync>,
}

impl Float64Points {
    fn vectors(&self) -> Vectors<'_> {
        Vectors { dim: self.dim, coords: (*self.coords).as_ref() }
    }
}

impl From<&Points> for Float64Points {
    fn from(points: &Points) -> Self {
        let coords = Vec::from_iter(points.coords.iter().copied().map(f64::from));
        Self { dim: points.dim, ids: points.ids.clone(), coords: Box::new(coords) }
    }
}

#[derive(Clone, Copy)]
struct Vectors<'a> {
    dim: usize,
    coords: &'a [f64],
}

impl<'a> Vectors<'a> {
    #[inline]
    fn row(self, row: u32) -> &'a [f64] {
        &self.coords[row as usize * self.dim..][..self.dim]
    }
}

/// At most `count` items, evenly spaced.
fn sample<T>(items: &[T], count: usize) -> impl Iterator<Item = &T> {
    items.iter().step_by(items.len().div_ceil(count).max(1))
}

/// A float32 index of some leaders, whose rows are its ids.
struct Rounded {
    rounding: Rounding,
    index: Index,
}

impl Rounded {
    fn build(vectors: Vectors, leaders: &[u32], rounding: Rounding, cancelled: Cancelled) -> Option<Self> {
        let coords = rounding.round_rows(vectors, leaders.par_iter().copied());
        let points =
            Points { dim: vectors.dim, ids: leaders.iter().map(|&row| row.into()).collect(), coords };
        Some(Self { rounding, index: Index::build_with(points, Kernel::chosen(), cancelled)? })
    }
}

/// From one to 2³¹ float64 points, arranged for exact search. In its lists, positions are the rows of [`Self::points`].
///
/// Every method runs on the current rayon pool, and returns `None` if it is cancelled.
pub struct Float64Index {
    points: Float64Points,
    copies: Copies,
    rounded: Rounded,
    /// Built when a query first needs it.
    tree: OnceLock<Tree>,
}

impl Float64Index {
    /// About the most memory that a point takes, beside its float64 vector: two float32 indexes, and the tree.
    pub fn point_bytes(dim: usize) -> usize {
        96 + 16 * dim
    }

    /// About the most memory that a query takes while it is searched, its list included.
    pub fn query_bytes(dim: usize, k: usize) -> usize {
        96 + 4 * dim + 12 * (k + first_width(k))
    }

    /// Indexes the points, whose ids must be distinct.
    pub fn build(points: Float64Points, cancelled: Cancelled) -> Option<Self> {
        let (copies, vectors) = (Copies::find(&points), points.vectors());
        let rounded =
            Rounded::build(vectors, &copies.leaders, Rounding::fit(vectors, &copies.leaders), cancelled)?;
        Some(Self { points, copies, rounded, tree: OnceLock::new() })
    }

    /// The points, in the order in which they were given.
    pub fn points(&self) -> &Float64Points {
        &self.points
    }

    /// As [`Index::neighbours_of`], for a `k` of at least one.
    pub fn neighbours_of(
        &self,
        queries: &Float64Points,
        limits_squared: &[f64],
        k: usize,
        cancelled: Cancelled,
    ) -> Option<Lists> {
        assert_eq!((queries.dim, queries.ids.len()), (self.points.dim, limits_squared.len()));
        let open =
            Vec::from_iter((0..).zip(limits_squared).map(|(row, &limit)| Open { slot: row, row, limit }));
        let mut search = Search::new(self, queries.vectors(), Lists::empty(open.len(), k), cancelled);
        let failed = search.attempt(&self.rounded, &open, first_width(k))?;
        search.finish(failed)
    }

    /// As [`Index::within`]. The rounded points within [`Rounding::reach`] of a limit include all that are within it.
    pub fn within(
        &self,
        queries: &Float64Points,
        limits_squared: &[f64],
        found: Found,
        cancelled: Cancelled,
    ) -> Option<()> {
        let (Rounded { rounding, index }, points, queries) =
            (&self.rounded, self.points.vectors(), queries.vectors());
        let rows = (0..limits_squared.len() as u32).into_par_iter();
        let reach = |row: u32| rounding.reach(limits_squared[row as usize], rounding.error(queries.row(row)));
        let reaches: Vec<f64> = rows.clone().map(reach).collect();
        let measure = |row: usize, candidates: &[(f64, u64)]| {
            let mut near = Vec::with_capacity(candidates.len());
            for &(_, leader) in candidates {
                let pairs = queries.row(row as u32).iter().zip(points.row(leader as u32));
                let squared = ranking::sum_of_squares(pairs.map(|(a, b)| a - b));
                if squared <= limits_squared[row] {
                    near.extend(
                        self.copies.of(leader as u32).map(|copy| (squared, self.points.ids[copy as usize])),
                    );
                }
            }
            crate::within::sort(&mut near);
            found(row, &near);
        };
        index.within(&rounding.round_rows(queries, rows), &reaches, &measure, cancelled)
    }

    /// As [`Index::percent_searched`].
    pub fn percent_searched(&self) -> u8 {
        self.rounded.index.percent_searched()
    }

    /// How many distinct vectors there are. They are numbered so that near ones lie together.
    pub fn distinct(&self) -> usize {
        self.copies.leaders.len()
    }

    /// The rows that hold one distinct vector.
    pub fn rows_of(&self, distinct: usize) -> impl Iterator<Item = u32> {
        self.copies.of(self.rounded.index.points().ids[distinct] as u32)
    }

    /// The first `k` points of each of a range of distinct vectors, with none left out. `k` is at least one.
    pub fn neighbours_of_distinct(
        &self,
        range: Range<usize>,
        k: usize,
        cancelled: Cancelled,
    ) -> Option<Lists> {
        let leaders = &self.rounded.index.points().ids[range.clone()];
        let open = |(slot, &leader): (u32, &u64)| Open { slot, row: leader as u32, limit: f64::INFINITY };
        let open = Vec::from_iter((0..).zip(leaders).map(open));
        let candidates = self.rounded.index.self_neighbours_in(range, first_width(k) - 1, None, cancelled)?;
        let mut search = Search::new(self, self.points.vectors(), Lists::empty(open.len(), k), cancelled);
        let failed = search.rank(&self.rounded, &open, &candidates, true)?;
        drop(candidates);
        search.finish(failed)
    }
}
