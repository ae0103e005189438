//! One query's list while it is being found, in the contract's order on the float64 values.

use super::{Float64Index, Vectors};

/// The contract's squared distance, given the differences in index order.
#[inline]
pub(super) fn sum_of_squares(differences: impl Iterator<Item = f64>) -> f64 {
    differences.fold(0.0, |total, difference| total + difference * difference)
}

/// The first `k` by (squared distance, id) of the points that were offered and lie within a limit.
pub(super) struct Ranking<'a> {
    index: &'a Float64Index,
    vectors: Vectors<'a>,
    k: usize,
    limit: f64,
    /// No point at the limit itself with a higher id can be in the final list.
    limit_id: u64,
    pub rows: Vec<u32>,
    pub squared: Vec<f64>,
}

impl<'a> Ranking<'a> {
    pub fn new(index: &'a Float64Index, k: usize) -> Self {
        Self {
            index,
            vectors: index.points.vectors(),
            k,
            limit: 0.0,
            limit_id: u64::MAX,
            rows: Vec::new(),
            squared: Vec::new(),
        }
    }

    /// Empties the list for another query.
    pub fn restart(&mut self, limit: f64) {
        (self.limit, self.limit_id) = (limit, u64::MAX);
        self.rows.clear();
        self.squared.clear();
    }

    /// If `k` known rows all lie within the limit, no point that ties with the limit can follow them all by id and still
    /// enter the list. Where all squares overflow or underflow, that rules out nearly every point at once.
    pub fn bound_ties(&mut self, query: &[f64], rows: &[u32]) {
        if rows.len() == self.k && rows.iter().all(|&row| self.measure(query, row) <= self.limit) {
            self.limit_id = rows.iter().map(|&row| self.id(row)).fold(0, u64::max);
        }
    }

    /// No point of the final list is farther.
    #[inline]
    pub fn bound(&self) -> f64 {
        self.squared.get(self.k - 1).copied().unwrap_or(self.limit)
    }

    /// Whether a point at this squared distance would enter the list. Its `id` is asked for only in a tie.
    #[inline]
    pub fn admits(&self, squared: f64, id: impl Fn() -> u64) -> bool {
        let wins_tie = || {
            (squared < self.limit || id() <= self.limit_id)
                && self.rows.get(self.k - 1).is_none_or(|&last| id() < self.id(last))
        };
        squared < self.bound() || squared == self.bound() && wins_tie()
    }

    /// Measures some leaders, and lets them and their copies compete. Four sums run side by side, each in its own order.
    #[inline]
    pub fn offer(&mut self, query: &[f64], leaders: &[u32]) {
        let (fours, rest) = leaders.as_chunks::<4>();
        for four in fours {
            let (vectors, mut totals) =
                (four.map(|leader| &self.vectors.row(leader)[..query.len()]), [0.0; 4]);
            for (at, x) in query.iter().enumerate() {
                for (total, vector) in totals.iter_mut().zip(vectors) {
                    *total += (x - vector[at]) * (x - vector[at]);
                }
            }
            four.iter().zip(totals).for_each(|(&leader, squared)| self.insert(leader, squared));
        }
        for &leader in rest {
            self.insert(leader, self.measure(query, leader));
        }
    }

    /// Candidates come nearly in order, so most go straight to the end of the list, or past it.
    #[inline(always)]
    fn insert(&mut self, leader: u32, squared: f64) {
        if squared > self.bound() {
            return;
        }
        if self.index.copies.is_alone(leader) && self.squared.last().is_none_or(|&last| last < squared) {
            self.rows.push(leader);
            self.squared.push(squared);
        } else {
            self.insert_copies(leader, squared);
        }
    }

    fn insert_copies(&mut self, leader: u32, squared: f64) {
        for row in self.index.copies.of(leader) {
            if !self.admits(squared, || self.id(row)) {
                return;
            }
            self.rows.truncate(self.k - 1);
            self.squared.truncate(self.k - 1);
            let precedes = |&at: &usize| {
                squared < self.squared[at]
                    || squared == self.squared[at] && self.id(row) < self.id(self.rows[at])
            };
            let place = (0..self.rows.len()).rev().take_while(precedes).last().unwrap_or(self.rows.len());
            self.rows.insert(place, row);
            self.squared.insert(place, squared);
        }
    }

    #[inline]
    fn measure(&self, query: &[f64], row: u32) -> f64 {
        sum_of_squares(query.iter().zip(self.vectors.row(row)).map(|(a, b)| a - b))
    }

    #[inline]
    fn id(&self, row: u32) -> u64 {
        self.index.points.ids[row as usize]
    }
}
