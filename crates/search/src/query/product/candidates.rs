//! The points that may yet be among one query's first `keep`.
//!
//! The bounds on a distance are far wider than its real error, since roundings seldom conspire. So the reach is not taken from the
//! upper bounds, but *guessed*, and the guess is checked at the end:
//!
//! A point is dropped only if its lower bound is above the reach, which never grows, or if `keep` others precede it exactly. The answer
//! is cut off at the last reach, so it is the start of the true list, and holds all of it that lies within that reach.
//! **It is therefore complete if it is full, or if the reach is still the query's own limit.** Any other query goes to the tree.

use super::codes::Scaling;
use crate::query::settle::Ranking;
use crate::simd::Simd;

/// A distance is taken to be at most this many standard deviations above the middle of its bounds.
/// If roundings are independent, one is under half the bounds' width over the root of the dimension.
const DEVIATIONS: f32 = 4.0;

#[derive(Clone, Copy)]
struct Candidate {
    lower: f32,
    /// What the distance very likely is at most.
    likely: f32,
    entry: u32,
}

/// What the lists of one search have in common.
#[derive(Clone, Copy)]
pub(super) struct Policy<'a> {
    pub scaling: &'a Scaling,
    pub keep: usize,
    /// The most candidates in a list.
    room: usize,
    /// A query that needs more exact distances than this is *blurred*: the codes are too coarse for it, and the tree takes it over.
    pub exact_max: usize,
    /// How far [`Candidate::likely`] lies on the way from the lower bound to the upper.
    likely_share: f32,
}

impl<'a> Policy<'a> {
    pub fn new(scaling: &'a Scaling, keep: usize, points: usize, dim: usize) -> Self {
        // The more dimensions, the more alike distances are, and the more of them lie within the margin.
        let room = 2 * keep + dim / 8 + 16;
        let likely_share = 0.5 + 0.5 * DEVIATIONS / (dim as f32).sqrt();
        // An exact distance costs as much as a hundred pairs of the product.
        Self { scaling, keep, room, exact_max: 4 * room + points / 64, likely_share }
    }
}

pub(super) struct Candidates<'a> {
    vector: &'a [f32],
    list: Vec<Candidate>,
    /// Negative once the query is blurred.
    pub reach: f32,
    /// How many candidates have come that may shorten the reach.
    promising: usize,
    exact_count: usize,
}

impl<'a> Candidates<'a> {
    pub fn new(vector: &'a [f32], reach: f32, policy: Policy) -> Self {
        Self { vector, list: Vec::with_capacity(policy.room), reach, promising: 0, exact_count: 0 }
    }

    /// Adds an entry that is new to the query. Returns whether [`Self::tighten`] must be called before the next.
    #[inline(always)]
    pub fn offer(&mut self, entry: u32, [lower, upper]: [f32; 2], policy: Policy) -> bool {
        if lower > self.reach {
            return false;
        }
        let likely = lower + policy.likely_share * (upper - lower);
        self.list.push(Candidate { lower, likely, entry });
        self.promising += usize::from(likely < self.reach);
        self.list.len() >= policy.room || self.promising >= policy.keep / 2 + 12
    }

    /// Shortens the reach, and makes room. An exact distance reads a whole vector, so only a list that stays crowded is ranked.
    #[inline(always)]
    pub fn tighten<S: Simd>(&mut self, simd: S, ranking: &mut Ranking, policy: Policy) {
        self.prune(policy.keep);
        if self.list.len() <= policy.room - (policy.room - policy.keep) / 8 {
            return;
        }
        self.exact_count += self.list.len();
        if self.exact_count > policy.exact_max {
            (self.list, self.reach) = (Vec::new(), -1.0);
            return;
        }
        let entries = Vec::from_iter(self.list.drain(..).map(|each| each.entry));
        for &(squared, entry) in ranking.best_entries(simd, self.vector, &entries, policy.keep) {
            let [lower, likely] = policy.scaling.bounds(squared);
            self.list.push(Candidate { lower, likely, entry });
        }
        self.prune(policy.keep);
    }

    /// Shortens the reach to the `keep`-th likely distance, drops what lies beyond it, and returns it.
    pub fn prune(&mut self, keep: usize) -> f32 {
        self.promising = 0;
        if self.list.len() >= keep {
            // These distances are positive, so their bits are in their order.
            let last = self.list.select_nth_unstable_by_key(keep - 1, |each| each.likely.to_bits()).1;
            self.reach = self.reach.min(last.likely);
            // Unlike `retain`, this has no branch to mispredict.
            let mut kept = 0;
            for at in 0..self.list.len() {
                self.list[kept] = self.list[at];
                kept += usize::from(self.list[at].lower <= self.reach);
            }
            self.list.truncate(kept);
        }
        self.reach
    }

    /// Leaves the query's answer in `ranking`, once every point has been offered. It must not be blurred.
    #[inline(always)]
    pub fn settle<S: Simd>(self, simd: S, ranking: &mut Ranking, limit_squared: f64, policy: Policy) {
        let entries = Vec::from_iter(self.list.iter().map(|each| each.entry));
        ranking.rank(
            simd,
            self.vector,
            &entries,
            limit_squared.min(policy.scaling.squared(self.reach)),
            policy.keep,
        );
    }
}
