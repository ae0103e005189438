//! The outlier scores that a job can compute, and the groups of near-duplicates that it reports with them.
//! `docs/scores.md` defines both.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// How many groups a job reports. Each task passes on at most twice as many.
const GROUPS_MAX: usize = 200;

/// How many other ids one part may pass on. The lowest are kept, since a larger set tends to have a lower least id.
const JOINS_MAX: usize = 256;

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

/// One task's part of a [`DuplicateGroup`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DuplicatePart {
    /// The lowest id in the part. For excess copies, the lowest id of their vector in the whole job.
    pub id: u64,
    /// How many points are in the part.
    pub points: u64,
    /// The largest k-distance of any of them.
    pub k_distance: f32,
    /// The ids by which other tasks know parts of the same group. A part that others will name lists its own id.
    pub joins: Vec<u64>,
}

impl DuplicatePart {
    /// A part that is not yet known to join any other.
    pub fn new(id: u64, points: u64) -> Self {
        Self { id, points, k_distance: 0.0, joins: Vec::new() }
    }

    /// The parts that a task passes on: the largest, and the largest of those that continue elsewhere.
    /// So where there are hundreds of groups, the counts of the smaller ones may be short.
    pub fn worth_passing_on(mut parts: Vec<Self>) -> Vec<Self> {
        parts.sort_unstable_by_key(|part| (Reverse(part.points), part.id));
        let rest = parts.split_off(parts.len().min(GROUPS_MAX));
        parts.extend(rest.into_iter().filter(|part| !part.joins.is_empty()).take(GROUPS_MAX));
        for part in &mut parts {
            part.joins.sort_unstable();
            part.joins.dedup();
            part.joins.truncate(JOINS_MAX);
        }
        parts
    }
}

impl DuplicateGroup {
    /// Joins all tasks' parts, and returns the largest groups of more than `k` points, largest first.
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
