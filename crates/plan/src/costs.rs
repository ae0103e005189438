//! The cost model: what each quantity of a job costs, in CPU seconds and in memory.
//!
//! Every time is a sum of quantities times prices. The prices are in [`crate::tuning::prices`], and
//! `bench/fit_costs.py` fits them to real jobs.

use std::iter::Sum;
use std::ops::{Add, Mul};

use kestrel_task::{Exchange, JobSpec};

use crate::tuning::descent::COUNTED_FACES;
use crate::tuning::prices::*;
use crate::tuning::{
    CUT_REMOTE_QUERIES, PAIR_BYTES, SKETCH_BYTES_PER_NEIGHBOUR, TASK_MEMORY_SHARE, TIE_BYTES, queries,
};

/// What some points ask of other regions, counted as if every ball were followed in full. The exchange sends about
/// half of that, and its prices allow for it.
#[derive(Clone, Copy, Debug, Default)]
pub struct RemoteWork {
    /// The points whose balls touch another region.
    pub open: f64,
    /// For each point, the other regions that its ball touches after the home search.
    pub remote_queries: f64,
    /// For each point, the square root of its remote queries times its candidates. A search takes the square root of its
    /// candidates, and the remote queries share those.
    pub remote_depth: f64,
}

impl RemoteWork {
    /// The typical remote work of one point with so many candidates and remote queries, where no probe has measured it.
    pub fn guess(candidates: f64, remote_queries: f64) -> Self {
        Self {
            open: remote_queries / (remote_queries + 0.7),
            remote_queries,
            remote_depth: (remote_queries * candidates).sqrt(),
        }
    }

    /// Combines two of these, quantity by quantity.
    pub fn zip(self, other: Self, combine: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            open: combine(self.open, other.open),
            remote_queries: combine(self.remote_queries, other.remote_queries),
            remote_depth: combine(self.remote_depth, other.remote_depth),
        }
    }

    /// The CPU seconds that all rounds after the home search spend on it.
    pub fn seconds(&self, spec: &JobSpec, exchange: Exchange) -> f64 {
        let searching =
            SECONDS_PER_REMOTE_QUERY * self.remote_queries + SECONDS_PER_REMOTE_DEPTH * self.remote_depth;
        let sketched =
            width(spec) * searching + SECONDS_PER_OPEN_NEIGHBOUR * self.open * spec.list_length() as f64;
        sketched * if exchange == Exchange::Direct { DIRECT_TIME_SHARE } else { 1.0 }
    }
}

impl Add for RemoteWork {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, f64::add)
    }
}

impl Mul<f64> for RemoteWork {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        self.zip(self, |value, _| value * factor)
    }
}

impl Sum for RemoteWork {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), Self::add)
    }
}

/// The bytes of one point of the input.
pub fn point_bytes(spec: &JobSpec) -> f64 {
    8.0 + 4.0 * spec.dim as f64
}

/// The cost of handling a vector, against one of 24 dimensions.
pub fn width(spec: &JobSpec) -> f64 {
    (spec.dim + 16) as f64 / 40.0
}

/// The memory that one task may use.
pub fn task_memory(spec: &JobSpec) -> f64 {
    TASK_MEMORY_SHARE * spec.worker_memory_bytes as f64
}

/// The memory of a point that has no list, in an index that is being built or searched.
pub fn indexed_point_bytes(spec: &JobSpec) -> f64 {
    3.0 * point_bytes(spec) + queries::INDEX_BYTES_PER_POINT
}

/// The peak memory of a segment's tasks for each of its points. `journal/designs/memory.md` holds it against each stage.
///
/// The first sum is the index with its tables, what a receiver has in hand or what other regions have found, and one part's
/// lists. The second is the search of other segments, if nearly all of a part's neighbours lie there. With queries, it is
/// the index and the room that it must leave for them.
pub fn memory_per_point(spec: &JobSpec, segments: u32, parts: u32) -> f64 {
    if spec.queries.is_some() {
        return indexed_point_bytes(spec) / queries::INDEX_MEMORY_SHARE;
    }
    let (point, k, parts) = (point_bytes(spec), spec.list_length() as f64, f64::from(parts));
    let across_segments = if segments > 1 { 2.1 * point + (point + 40.0 * k) / parts } else { 0.0 };
    (3.0 * point + k * (4.0 + 12.0 / parts)).max(across_segments)
}

/// The same while a segment holds all its `pairs` with other regions, beside its bare points and one part's lists.
/// That is more only where most neighbours lie abroad, or lists are long. So many of the pairs are `tied`.
pub fn merging_memory_per_point(spec: &JobSpec, parts: u32, pairs: f64, tied: f64) -> f64 {
    let of_part = spec.list_length() as f64 * 12.0 + TIE_BYTES * tied;
    point_bytes(spec) + of_part / f64::from(parts) + PAIR_BYTES * pairs
}

/// The same while a receiver holds an index with its tables, and all that one sender sent: so many `sketches` for each of its own points.
/// That is more only among a few regions, where a sender may send nearly all that it has to one of them.
pub fn receiving_memory_per_point(spec: &JobSpec, sketches: f64) -> f64 {
    let point = point_bytes(spec);
    2.0 * point + sketches * (point + SKETCH_BYTES_PER_NEIGHBOUR * spec.list_length() as f64)
}

/// Reading, assigning and packing one point.
pub fn route_seconds(spec: &JobSpec) -> f64 {
    ROUTE_SECONDS_PER_POINT * width(spec)
}

/// Unpacking and indexing one point, and its share of the lists.
pub fn home_seconds(spec: &JobSpec) -> f64 {
    let lists = (spec.result_rows() as f64 / spec.points.max(1) as f64).min(1.0);
    HOME_SECONDS_PER_POINT * width(spec) + lists * list_seconds(spec)
}

/// Ranking and storing one list.
pub fn list_seconds(spec: &JobSpec) -> f64 {
    let k = spec.list_length() as f64;
    k * (HOME_SECONDS_PER_NEIGHBOUR + HOME_SECONDS_PER_NEIGHBOUR_PAIR * k)
}

/// One point's search, given its candidates: the points within [`crate::tuning::SEARCHED_RADII`] of it.
pub fn search_seconds(spec: &JobSpec, candidates: f64) -> f64 {
    width(spec) * (SEARCH_SECONDS_PER_DEPTH * candidates.sqrt() + SEARCH_SECONDS_PER_CANDIDATE * candidates)
}

/// Scoring one row, and adding up its crossings, while a diagram of so many parts is refined.
pub fn refining_seconds(dim: usize, parts: usize) -> f64 {
    (REFINING_SECONDS_PER_ROW + REFINING_SECONDS_PER_FACE * parts.min(COUNTED_FACES) as f64)
        * (dim + 8) as f64
        / 32.0
}

/// The mean remote queries of a cloud's points, if it is cut into so many parts and its radii are `reach` times its spread.
pub fn cut_remote_queries(reach: f64, parts: f64) -> f64 {
    (CUT_REMOTE_QUERIES * reach * libm::log2(parts)).min(parts - 1.0)
}

/// What a region costs however small it is, chiefly its fetches from every node.
pub fn region_seconds(spec: &JobSpec) -> f64 {
    TASK_SECONDS
        + FETCH_SECONDS * f64::from(spec.workers.min(spec.point_shards()))
        + BLOCK_SECONDS * f64::from(spec.point_shards())
}
