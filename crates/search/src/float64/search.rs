//! One search: the first attempt at every query, and what is done for those that it does not prove.

use rayon::prelude::*;

use super::ranking::Ranking;
use super::rounding::Rounding;
use super::tree::{Bounds, Tree, halve};
use super::{Float64Index, Rounded, Vectors, sample};
use crate::lists::RowWriter;
use crate::{Cancelled, Lists};

/// A row that ties beyond its candidates is searched again for this many times as many.
const WIDENING: usize = 4;
/// Up to this many dimensions, the tree is faster than a second widening or another rounding.
const TREE_DIM_MAX: usize = 6;
/// In more dimensions, rows go to the tree after this many widenings.
const WIDENINGS_MAX: u32 = 4;
/// A search takes time with the square of its width, and the tree at worst measures every coordinate of every point.
/// So a row goes to the tree once that square would be over this many times the number of coordinates.
const SQUARED_WIDTH_PER_COORDINATE_MAX: usize = 4;
/// So few blurred queries do not repay an index of their own.
const TREE_QUERIES_MAX: usize = 128;
/// Each new rounding resolves some twenty bits more, and only contrived data needs many.
const ROUNDINGS_MAX: u32 = 6;
/// A new rounding is tried once it blurs at most one in eight of this many sampled queries.
const TRIAL_QUERIES: usize = 64;
/// The candidates that are held at a time, at 12 bytes each, if the search has fewer neighbours than this to find.
const CANDIDATES_MIN: usize = 1 << 18;

/// How many candidates a first attempt fetches. Two more than `k` prove nearly every row of continuous data.
pub(super) fn first_width(k: usize) -> usize {
    k + 2 + k / 64
}

/// A query whose list is not yet proved.
#[derive(Clone, Copy)]
pub(super) struct Open {
    /// Its row in the lists.
    pub slot: u32,
    /// Its row in the queries.
    pub row: u32,
    /// No neighbour has a greater squared distance.
    pub limit: f64,
}

impl Open {
    /// At zero and at infinity, points can tie however far apart they are rounded.
    fn ties_at_any_distance(&self) -> bool {
        matches!(self.limit, 0.0 | f64::INFINITY)
    }
}

/// The rows of the `k` lowest ids, or all if there are fewer.
fn lowest_rows(ids: &[u64], k: usize) -> Vec<u32> {
    let (mut rows, k) = (Vec::from_iter(0..ids.len() as u32), k.min(ids.len()));
    rows.select_nth_unstable_by_key(k - 1, |&row| ids[row as usize]);
    rows[..k].to_vec()
}

pub(super) struct Search<'a> {
    index: &'a Float64Index,
    queries: Vectors<'a>,
    cancelled: Cancelled<'a>,
    lists: Lists,
    for_tree: Vec<Open>,
}

impl<'a> Search<'a> {
    pub fn new(
        index: &'a Float64Index,
        queries: Vectors<'a>,
        lists: Lists,
        cancelled: Cancelled<'a>,
    ) -> Self {
        Self { index, queries, cancelled, lists, for_tree: Vec::new() }
    }

    /// Fetches `width` candidates for each query, and returns the queries that they do not prove.
    pub fn attempt(&mut self, rounded: &Rounded, open: &[Open], width: usize) -> Option<Vec<Open>> {
        let room = (self.lists.lengths.len() * first_width(self.lists.k)).max(CANDIDATES_MIN);
        let (rounding, queries, mut failed) = (&rounded.rounding, self.queries, Vec::new());
        for open in open.chunks(room.div_ceil(width)) {
            let coords = rounding.round_rows(queries, open.par_iter().map(|query| query.row));
            let reach = |query: &Open| match query.limit {
                f64::INFINITY => f64::INFINITY,
                limit => rounding.reach(limit, rounding.error(queries.row(query.row))),
            };
            let limits: Vec<f64> = open.par_iter().map(reach).collect();
            let candidates = rounded.index.neighbours_of(&coords, &limits, width, self.cancelled)?;
            failed.extend(self.rank(rounded, open, &candidates, false)?);
        }
        Some(failed)
    }

    /// Ranks each query's candidates, and stores its list if no other point can enter it. Returns the other queries.
    /// With `is_own`, each query is a leader, which its candidates leave out.
    pub fn rank(
        &mut self,
        rounded: &Rounded,
        open: &[Open],
        candidates: &Lists,
        is_own: bool,
    ) -> Option<Vec<Open>> {
        let Self { index, queries, cancelled, .. } = *self;
        let (k, stripes, leader_at) = (self.lists.k, self.lists.stripes(), &rounded.index.points().ids);
        let start = || (Ranking::new(index, k), RowWriter::new(k, &stripes), Vec::new());
        let failed =
            open.par_iter().enumerate().filter(|_| !cancelled()).map_init(start, |state, (at, query)| {
                let ((ranking, writer, leaders), (positions, squared)) = (state, candidates.row(at));
                let vector = queries.row(query.row);
                leaders.clear();
                leaders.extend(is_own.then_some(query.row));
                leaders.extend(positions.iter().map(|&position| leader_at[position as usize] as u32));
                ranking.restart(query.limit);
                ranking.offer(vector, leaders);
                // A point that is no candidate has a rounded distance of at least the last candidate's. If there are fewer
                // candidates than were asked for, they are all the points within reach of the limit.
                let reach = rounded.rounding.reach(ranking.bound(), rounded.rounding.error(vector));
                if squared.get(candidates.k - 1).is_some_and(|&last| last <= reach) {
                    return Some(Open { limit: ranking.bound(), ..*query });
                }
                writer.write(query.slot, &ranking.rows, &ranking.squared);
                None
            });
        Some(failed.flatten_iter().collect()).filter(|_| !cancelled())
    }

    /// Answers the queries that failed their first attempt, and returns all the lists.
    pub fn finish(mut self, failed: Vec<Open>) -> Option<Lists> {
        let Self { index, queries, cancelled, .. } = self;
        self.retry(&index.rounded, &index.copies.leaders, failed, 1)?;
        if !self.for_tree.is_empty() {
            if index.tree.get().is_none() {
                let tree = Tree::build(&index.points, &mut index.copies.leaders.clone(), cancelled)?;
                index.tree.get_or_init(|| tree);
            }
            let (tree, k, stripes) = (index.tree.get()?, self.lists.k, self.lists.stripes());
            let lowest = if self.for_tree.iter().any(Open::ties_at_any_distance) {
                lowest_rows(&index.points.ids, k)
            } else {
                Vec::new()
            };
            let answer = |ranking: &mut Ranking, query: &Open| {
                ranking.restart(query.limit);
                ranking.bound_ties(queries.row(query.row), &lowest);
                tree.search(queries.row(query.row), ranking);
                RowWriter::new(k, &stripes).write(query.slot, &ranking.rows, &ranking.squared);
            };
            self.for_tree
                .par_iter()
                .filter(|_| !cancelled())
                .for_each_init(|| Ranking::new(index, k), answer);
        }
        (!cancelled()).then_some(self.lists)
    }

    /// Gives each failed query the cure for its cause. `rounded` holds `leaders`, and is the last of `depth` roundings.
    fn retry(&mut self, rounded: &Rounded, leaders: &[u32], mut failed: Vec<Open>, depth: u32) -> Option<()> {
        let is_low = self.queries.dim <= TREE_DIM_MAX;
        let (mut blurred, mut width) = (Vec::new(), first_width(self.lists.k));
        let width_max = (SQUARED_WIDTH_PER_COORDINATE_MAX * leaders.len() * self.queries.dim).isqrt();
        for _ in 0..if is_low { 1 } else { WIDENINGS_MAX } {
            let mut tied = Vec::new();
            for query in failed {
                let cure = match query.limit {
                    _ if query.ties_at_any_distance() => &mut self.for_tree,
                    limit if rounded.rounding.blurs(self.queries.row(query.row), limit) => &mut blurred,
                    _ => &mut tied,
                };
                cure.push(query);
            }
            width = (width * WIDENING).min(leaders.len() + 1);
            failed = if width <= width_max { self.attempt(rounded, &tied, width)? } else { tied };
        }
        self.for_tree.extend(failed);
        if is_low || depth == ROUNDINGS_MAX {
            self.for_tree.extend(blurred);
            return Some(());
        }
        self.round_again(leaders, &mut blurred, depth)
    }

    /// Halves the blurred queries until one centre suits a whole group, and searches the points around each group.
    fn round_again(&mut self, leaders: &[u32], blurred: &mut [Open], depth: u32) -> Option<()> {
        if blurred.len() <= TREE_QUERIES_MAX {
            self.for_tree.extend_from_slice(blurred);
            return (!(self.cancelled)()).then_some(());
        }
        let (points, queries) = (self.index.points.vectors(), self.queries);
        let rows = Vec::from_iter(blurred.iter().map(|query| query.row));
        let (bounds, rounding) = (Bounds::of(queries, rows.iter().copied()), Rounding::fit(queries, &rows));
        let limit = blurred.iter().map(|query| query.limit).fold(0.0, f64::max);
        let is_near = |&leader: &u32| bounds.squared_gap(points.row(leader)) <= limit;
        let near: Vec<u32> = leaders.par_iter().copied().filter(is_near).collect();
        let is_blurred = |query: &&Open| rounding.blurs(queries.row(query.row), query.limit);
        if near.is_empty() {
            return Some(());
        }
        if sample(blurred, TRIAL_QUERIES).filter(is_blurred).count() > TRIAL_QUERIES / 8 {
            let mut halves = halve(queries, blurred, |query| query.row).into_iter();
            return halves.try_for_each(|half| self.round_again(&near, half, depth));
        }
        let rounded = Rounded::build(points, &near, rounding, self.cancelled)?;
        let failed = self.attempt(&rounded, blurred, first_width(self.lists.k))?;
        self.retry(&rounded, &near, failed, depth + 1)
    }
}
