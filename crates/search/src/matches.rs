//! What a range join asks, and what it answers.

use std::ops::Range;

use crate::ROUND_UP;

/// A query of [`Index::join`](crate::Index::join), whose true position is within `error` of its given vector.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ball {
    /// The query wants every point within this distance. It may be infinite; if negative, it wants none.
    pub radius: f64,
    /// Not negative.
    pub error: f64,
    /// A point wants the query if it is within the point's own radius, provided that the radius is positive
    /// and at most this.
    pub reverse_radius_max: f64,
}

impl Ball {
    /// Whether a point with this radius of its own, at this squared distance from the given vector, matches.
    /// This is the definition of the join.
    #[inline]
    pub fn matches(&self, squared: f64, point_radius: f32) -> bool {
        let point_radius = f64::from(point_radius);
        let is_within = |radius: f64| squared.sqrt() <= (radius + self.error) * ROUND_UP;
        let counts = (0.0 < point_radius) & (point_radius <= self.reverse_radius_max);
        (self.radius >= 0.0) & is_within(self.radius) | counts & is_within(point_radius)
    }

    /// No point whose own radius is at most `point_radius_max` matches from farther away than this.
    #[inline]
    pub(crate) fn reach(&self, point_radius_max: f32) -> f64 {
        let reverse = self.reverse_radius_max.min(point_radius_max.into());
        (self.radius.max(reverse).max(0.0) + self.error) * ROUND_UP
    }
}

/// Some queries of a join, and points that match none of them, however near they lie.
#[derive(Clone, Debug)]
pub struct Omission<'a> {
    /// The numbers of the queries.
    pub queries: Range<usize>,
    /// The points' positions, ascending. A repeated vector is omitted by its first copy.
    pub positions: &'a [u32],
}

/// The points that match each query of a join.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Matches {
    /// As the threads wrote them, which saves a copy.
    pub(crate) batches: Vec<BatchMatches>,
    /// Each query's place in the order in which they were searched.
    pub(crate) places: Vec<u32>,
}

impl Matches {
    /// Positions ascending, with the contract's squared distances. `None` if the query has more than
    /// `matches_max`.
    #[inline]
    pub fn row(&self, query: usize) -> Option<(&[u32], &[f64])> {
        let place = self.places[query] as usize;
        let batch = self.batches.partition_point(|batch| batch.first <= place) - 1;
        let BatchMatches { first, rows, positions, squared } = &self.batches[batch];
        let range = rows[place - first].clone()?;
        Some((&positions[range.clone()], &squared[range]))
    }

    /// Takes the rows of these queries, in place of any that they had.
    pub(crate) fn push(&mut self, queries: &[u32], batch: BatchMatches) {
        let first = self.batches.last().map_or(0, |last| last.first + last.rows.len());
        queries.iter().zip(first..).for_each(|(&query, place)| self.places[query as usize] = place as u32);
        self.batches.push(BatchMatches { first, ..batch });
    }
}

/// The matches of the queries in consecutive places.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct BatchMatches {
    /// The place of the first query.
    first: usize,
    /// Each query's part of the other two, or `None` if it overflowed.
    rows: Vec<Option<Range<usize>>>,
    positions: Vec<u32>,
    squared: Vec<f64>,
}

impl BatchMatches {
    /// Appends the row of the next query.
    pub fn push(&mut self, row: Option<&[(u32, f64)]>) {
        let start = self.positions.len();
        self.positions.extend(row.unwrap_or_default().iter().map(|found| found.0));
        self.squared.extend(row.unwrap_or_default().iter().map(|found| found.1));
        self.rows.push(row.map(|_| start..self.positions.len()));
    }
}
