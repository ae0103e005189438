//! The outlier scores that a job can compute, and the groups of near-duplicates that it reports with them.
//! `docs/scores.md` defines both.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::JobSpec;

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
    pub const DEFINITION: u32 = 3;
}

/// A connected set of points that lie far closer together than is usual in their dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DuplicateGroup {
    /// The lowest id in the group.
    pub id: u64,
    /// How many points are in it.
    pub points: u64,
    /// The largest k-distance of any of them, or distance between two of its [`Anchor`]s. It is zero if they are all equal.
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
    /// Those that decide which point is the anchor of its set, by ascending id.
    pub dense_members: Vec<DenseMember>,
}

/// A near-duplicate whose rounded k-distance is less than those of all lower ids in its part, or in its set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DenseMember {
    /// Its id.
    pub id: u64,
    /// Its k-distance, with every bit.
    pub k_distance: f32,
    /// Where it lies, unless it is known not to be the anchor.
    pub anchor: Option<Box<Anchor>>,
}

/// The place of a set of near-duplicates. Sets whose anchors are within reach of each other are one group, though no list links them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Anchor {
    /// The vector of one of its points. A float64 one is given by [`Self::halves_of`].
    pub vector: Vec<f32>,
    /// The largest k-distance of a near-duplicate, which is the same in the whole job.
    pub reach: f32,
}

impl Anchor {
    /// The low and the high half of the bits of each value, as they travel in place of float32.
    pub fn halves_of(values: &[f64]) -> Vec<f32> {
        bytemuck::cast_slice(values).to_vec()
    }

    /// The exact coordinates of a point with so many dimensions.
    pub fn coordinates(&self, dim: usize) -> Vec<f64> {
        if self.vector.len() == dim {
            return self.vector.iter().map(|&value| value.into()).collect();
        }
        self.vector.chunks_exact(2).map(|halves| bytemuck::cast([halves[0], halves[1]])).collect()
    }
}

impl DuplicatePart {
    /// A part that is not yet known to join any other.
    pub fn new(id: u64, points: u64) -> Self {
        Self { id, points, k_distance: 0.0, joins: Vec::new(), dense_members: Vec::new() }
    }

    /// Those of a segment's parts that the report may need: all that continue elsewhere, however small, and the
    /// whole ones that [contend](DuplicateGroup::contends) even among this segment's alone.
    pub fn worth_passing_on(parts: Vec<Self>, spec: &JobSpec) -> Vec<Self> {
        let (mut parts, mut whole): (Vec<_>, Vec<_>) =
            parts.into_iter().partition(|part| !part.joins.is_empty());
        for part in &mut parts {
            part.joins.sort_unstable();
            part.joins.dedup();
        }
        whole.sort_unstable_by_key(|part| (Reverse(part.points), part.id));
        let contends = |(place, part): &(usize, Self)| DuplicateGroup::contends(*place, part.points, spec);
        parts.extend(whole.into_iter().enumerate().take_while(contends).map(|(_, part)| part));
        parts
    }
}

impl DuplicateGroup {
    /// How many groups a job reports: the largest, and among equals those with the lowest ids.
    pub const REPORTED_MAX: usize = 200;

    /// The most linked sets that are compared by their anchors. One task does that, while the job waits.
    pub fn contenders_max(spec: &JobSpec) -> usize {
        ((1 << 17) / spec.dim).clamp(Self::REPORTED_MAX, 4096)
    }

    /// Whether a linked set of so many points may be merged by its anchor. The limit bounds the vectors that go to one task.
    pub fn may_merge(points: u64, spec: &JobSpec) -> bool {
        points > (spec.list_length() as u64).max(spec.points >> 18)
    }

    /// Whether a linked set, at this place among all of them by size, may be reported or merged.
    pub fn contends(place: usize, points: u64, spec: &JobSpec) -> bool {
        place < Self::REPORTED_MAX || place < Self::contenders_max(spec) && Self::may_merge(points, spec)
    }
}
