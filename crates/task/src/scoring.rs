//! The outlier scores that a job can compute, and the groups of near-duplicates that it reports with them.
//! `docs/scores.md` defines both.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// How many groups a job reports.
const GROUPS_MAX: usize = 200;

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
    /// largest whole groups. Any other has as many groups before it as a job reports, in the order of [`DuplicateGroup::largest`].
    pub fn worth_passing_on(parts: Vec<Self>) -> Vec<Self> {
        let (mut parts, mut whole): (Vec<_>, Vec<_>) =
            parts.into_iter().partition(|part| !part.joins.is_empty());
        for part in &mut parts {
            part.joins.sort_unstable();
            part.joins.dedup();
        }
        whole.sort_unstable_by_key(|part| (Reverse(part.points), part.id));
        parts.extend(whole.into_iter().take(GROUPS_MAX));
        parts
    }
}

impl DuplicateGroup {
    /// Joins all segments' parts, and returns the largest groups of more than `k` points, largest first, and then by id.
    pub fn largest(parts: &[DuplicatePart], k: usize) -> Vec<Self> {
        let mut lower = BTreeMap::new();
        for part in parts {
            for &other in &part.joins {
                let (a, b) = (lowest(&mut lower, part.id), lowest(&mut lower, other));
                if a != b {
                    lower.insert(a.max(b), a.min(b));
                }
            }
        }
        let mut groups = BTreeMap::new();
        for part in parts {
            let id = lowest(&mut lower, part.id);
            let group = groups.entry(id).or_insert(Self { id, points: 0, k_distance: 0.0 });
            group.points += part.points;
            group.k_distance = group.k_distance.max(part.k_distance);
        }
        let mut groups = Vec::from_iter(groups.into_values().filter(|group| group.points > k as u64));
        groups.sort_by_key(|group| Reverse(group.points));
        groups.truncate(GROUPS_MAX);
        groups
    }
}

/// Follows `lower`, which leads from an id to a lower one of the same group, to its end, and shortens the path.
fn lowest(lower: &mut BTreeMap<u64, u64>, mut id: u64) -> u64 {
    while let Some(&next) = lower.get(&id) {
        if let Some(&after) = lower.get(&next) {
            lower.insert(id, after);
        }
        id = next;
    }
    id
}
