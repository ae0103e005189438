//! The outlier scores that a job can compute, and the groups of near-duplicates that it reports with them.
//! `docs/scores.md` defines both.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

/// Which score a job stores with each row. `CONTRIBUTING.md` says how to add one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scoring {
    /// How rare the point is, either for being far from everything or for being odd among its neighbours.
    Combined,
    /// The distance to the k-th neighbour (Ramaswamy et al., 2000).
    KDistance,
    /// The Local Outlier Factor (Breunig et al., 2000), as scikit-learn computes it.
    Lof,
}

impl Scoring {
    /// Rises whenever a score's definition changes, so that `verify` knows which a stored result has. Reports of the first lack it.
    pub const DEFINITION: u32 = 2;
}

/// A connected set of points that lie far closer together than is usual in their dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DuplicateGroup {
    /// The lowest id in the group.
    pub id: u64,
    /// How many points are in it.
    pub points: u64,
    /// The largest k-distance of any of them. It is zero if they are all equal.
    pub k_distance: f32,
}

/// One segment's part of a [`DuplicateGroup`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DuplicatePart {
    /// The lowest id in the part.
    pub id: u64,
    /// How many points are in the part, with the copies of them that stayed in their shards.
    pub points: u64,
    /// The largest k-distance of any of them.
    pub k_distance: f32,
    /// The ids by which other tasks know parts of the same group. A part that others may name lists its own id.
    /// So a part without any is a whole group.
    pub joins: Vec<u64>,
}

impl DuplicatePart {
    /// A part that is not yet known to join any other.
    pub fn new(id: u64, points: u64) -> Self {
        Self { id, points, k_distance: 0.0, joins: Vec::new() }
    }

    /// Those of a segment's parts that the report may need: all that continue elsewhere, however small, and the
    /// largest whole groups. Any other has as many groups before it as a job reports.
    pub fn worth_passing_on(parts: Vec<Self>) -> Vec<Self> {
        let (mut parts, mut whole): (Vec<_>, Vec<_>) =
            parts.into_iter().partition(|part| !part.joins.is_empty());
        for part in &mut parts {
            part.joins.sort_unstable();
            part.joins.dedup();
        }
        whole.sort_unstable_by_key(|part| (Reverse(part.points), part.id));
        parts.extend(whole.into_iter().take(DuplicateGroup::REPORTED_MAX));
        parts
    }
}

impl DuplicateGroup {
    /// How many groups a job reports: the largest, and among equals those with the lowest ids.
    pub const REPORTED_MAX: usize = 200;
}
