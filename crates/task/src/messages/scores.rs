//! Outlier scores and groups of near-duplicates, which are made from the stored rows.

use serde::{Deserialize, Serialize};

use crate::channel::{Channel, raw};
use crate::{DuplicatePart, Kind};

/// From `finish` to its own region's `score-ask`, under key 0. It is stored on two hosts like the rows that it
/// describes, so that a node lost while scoring costs no search.
pub const OWNERS: Channel<Owners> = Channel::new(Kind::Owners);

/// The home region of each *foreign* point: one of another region that is in this region's lists.
#[derive(Default, Serialize, Deserialize)]
pub struct Owners {
    /// How many such points there are.
    pub count: u32,
    /// The regions, the one with most such points first.
    pub regions: Vec<u32>,
    /// For each foreign point by ascending id, its region's place in `regions`, Rice coded.
    #[serde(with = "raw")]
    pub places: Vec<u8>,
    /// Those among the rows that `finish` stored.
    pub anchors: PossibleAnchors,
}

/// The ids and vectors of the few points that may prove to be an [`Anchor`](crate::Anchor), by ascending id.
pub type PossibleAnchors = Vec<(u64, Vec<f32>)>;

/// From `repeats` to `score-measure`, under the vectors' home. It is stored on two hosts for the same reason as [`OWNERS`].
pub const EXCESS_COUNTS: Channel<ExcessCounts> = Channel::new(Kind::ExcessCounts);

/// The copies of one segment's vectors that stayed in one shard.
#[derive(Serialize, Deserialize)]
pub struct ExcessCounts {
    /// The lowest id that each vector has in the whole job, ascending, as Rice-coded gaps.
    #[serde(with = "raw")]
    pub ids: Vec<u8>,
    /// How many of its copies stayed, Rice coded.
    #[serde(with = "raw")]
    pub counts: Vec<u8>,
}

/// From `score-ask` to `score-answer`, under the region that owns the points.
pub const FINGERPRINTS: Channel<Fingerprints> = Channel::new(Kind::Fingerprints);

/// Names foreign points by the leading bits of their ids' hashes. One fingerprint may match several of the
/// owner's points, which are then all *candidates*. Later messages hold one value for each candidate, in order.
#[derive(Serialize, Deserialize)]
pub struct Fingerprints {
    /// The length of each.
    pub bits: u32,
    /// The distinct fingerprints, ascending, as Rice-coded gaps.
    #[serde(with = "raw")]
    pub gaps: Vec<u8>,
}

/// From `score-ask` to its own region's `score-answer` and `score-measure`, under key 0.
pub const OWN_K_DISTANCES: Channel<OwnKDistances> = Channel::new(Kind::OwnKDistances);

/// A region's points, in the order of its stored rows. A point's place in that order is its *number*.
#[derive(Default, Serialize, Deserialize)]
pub struct OwnKDistances {
    /// Each point's id.
    #[serde(with = "raw")]
    pub ids: Vec<u64>,
    /// Each point's distance to its k-th neighbour.
    #[serde(with = "raw")]
    pub k_distances: Vec<f32>,
    /// Those among all these points.
    pub anchors: PossibleAnchors,
}

/// From `score-ask` to its own region's `score-measure`, under key 0.
pub const NUMBERING: Channel<Numbering> = Channel::new(Kind::Numbering);

/// Who the neighbours in a region's stored rows are. Foreign points are numbered after its own, by ascending id.
#[derive(Default, Serialize, Deserialize)]
pub struct Numbering {
    /// For each row group, the number of each entry in its dictionary of neighbours.
    pub dictionaries: Vec<Numbers>,
    /// The foreign points of each region that has any, ascending.
    pub wanted: Vec<Wanted>,
}

/// The foreign points that one region owns, by ascending hash.
#[derive(Serialize, Deserialize)]
pub struct Wanted {
    /// That region.
    pub owner: u32,
    /// The hashes of their ids.
    #[serde(with = "raw")]
    pub hashes: Vec<u64>,
    /// Their places among all the foreign points.
    #[serde(with = "raw")]
    pub places: Vec<u32>,
}

/// The numbers of some points.
#[derive(Default, Serialize, Deserialize)]
pub struct Numbers(#[serde(with = "raw")] pub Vec<u32>);

/// From `score-ask` to `score-scale`, under key 0.
pub const K_DISTANCE_COUNTS: Channel<Histogram> = Channel::new(Kind::KDistanceCounts);

/// Counts positive floats by their leading 16 bits, which makes 128 bins for each doubling.
#[derive(Default, Serialize, Deserialize)]
pub struct Histogram {
    /// The first bin that is not empty.
    pub first: u32,
    /// The count in that bin and in each later one.
    pub counts: Vec<u64>,
}

/// From `score-scale` to every `score-measure`, under key 0: the job's usual k-distance.
pub const SCALE: Channel<f32> = Channel::new(Kind::Scale);

/// From `score-answer` to `score-measure`, under the region that asked.
pub const K_DISTANCES: Channel<KDistances> = Channel::new(Kind::KDistances);

/// The answer to [`Fingerprints`].
#[derive(Serialize, Deserialize)]
pub struct KDistances {
    /// How many candidates there are.
    pub count: u32,
    /// For each fingerprint, the bits at which the hashes of its candidates part, and then a zero. Rice coded.
    #[serde(with = "raw")]
    pub partings: Vec<u8>,
    /// The leading bits of each candidate's k-distance, Rice coded.
    #[serde(with = "raw")]
    pub values: Vec<u8>,
}

/// From `score-answer` to its own region's later stages, under key 0: each asking region, with its candidates.
pub const CANDIDATES: Channel<Vec<(u32, Numbers)>> = Channel::new(Kind::Candidates);

/// From `score-measure` to `score-combine`, under the region that owns the points.
pub const SIGHTINGS: Channel<Sightings> = Channel::new(Kind::Sightings);

/// What one region's lists say about another's points.
#[derive(Serialize, Deserialize)]
pub struct Sightings {
    /// A flag for each candidate: whether a list here vouches for it.
    #[serde(with = "raw")]
    pub vouched: Vec<u8>,
    /// The id of each part of a duplicate group here that holds candidates, with their places as Rice-coded gaps.
    pub parts: Vec<(u64, Vec<u8>)>,
}

/// For the Local Outlier Factor only, from `score-measure` to `score-combine`, under the region that asked.
pub const REACHABILITIES: Channel<Reachabilities> = Channel::new(Kind::Reachabilities);

/// Each candidate's mean reachability distance, the inverse of its density, with every bit.
#[derive(Serialize, Deserialize)]
pub struct Reachabilities(#[serde(with = "raw")] pub Vec<f32>);

/// From `score-measure` to its own region's `score-combine`, under key 0.
pub const OWN_FINDINGS: Channel<OwnFindings> = Channel::new(Kind::OwnFindings);

/// What a region's own lists say about its points.
#[derive(Default, Serialize, Deserialize)]
pub struct OwnFindings {
    /// As far as they can be known here. For the Local Outlier Factor, `local` is the mean reachability distance.
    pub measures: Measures,
    /// The far measure that each point gets if another region's list vouches for it.
    #[serde(with = "raw")]
    pub vouched_far: Vec<Measure>,
    /// See [`MEASURE_COUNTS`].
    pub late_counts: [Histogram; 3],
    /// The region's parts of duplicate groups.
    pub parts: Vec<DuplicatePart>,
    /// For each point, its place in `parts`, or `u32::MAX`.
    #[serde(with = "raw")]
    pub part_of: Vec<u32>,
    /// For the Local Outlier Factor only: as in [`Numbering`], with candidates in place of foreign points.
    pub dictionaries: Vec<Numbers>,
}

/// From `score-combine` to its own region's `scores`, under key 0.
pub const MEASURES: Channel<Measures> = Channel::new(Kind::Measures);

/// The bits of a float32 that is not negative, whose exponent carries into the sign bit, since a measure can pass the largest one.
pub type Measure = u32;

/// The measures of each of a region's points. A score other than the combined one lies in one of them, and the others are zero.
#[derive(Default, Serialize, Deserialize)]
pub struct Measures {
    /// The result file and the length of each row group.
    pub row_groups: Vec<(Kind, u32)>,
    /// How far the point is from everything.
    #[serde(with = "raw")]
    pub far: Vec<Measure>,
    /// How odd it is among its neighbours, or zero.
    #[serde(with = "raw")]
    pub local: Vec<Measure>,
    /// How odd it is beside a group of near-duplicates, or zero.
    #[serde(with = "raw")]
    pub beside: Vec<Measure>,
    /// Each run of points that are in one part of a duplicate group: the first one's number, their count, and the part's id.
    pub part_runs: Vec<(u32, u32, u64)>,
    /// The job's usual k-distance.
    pub scale: f32,
}

/// From `score-combine` to `score-rank`, under key 0: the counts of the far, the local and the beside measure.
/// Then the same, had only a point's own neighbours vouched for it. Points that come after the job are ranked among those.
pub const MEASURE_COUNTS: Channel<[[Histogram; 3]; 2]> = Channel::new(Kind::MeasureCounts);

/// From `score-combine` to `score-rank`, in blocks under the keys from 0 on: see [`DuplicatePart::worth_passing_on`].
/// Each says whether it is its segment's last, since asking for one more key takes a request to every node.
pub const GROUP_PARTS: Channel<(Vec<DuplicatePart>, bool)> = Channel::new(Kind::GroupParts);

/// From `score-rank` to every `scores`.
pub const MEASURE_TOTALS: Channel<Totals> = Channel::new(Kind::MeasureTotals);

/// What follows from the whole job.
#[derive(Default, Serialize, Deserialize)]
pub struct Totals {
    /// Under key 0: the sums of [`MEASURE_COUNTS`].
    pub counts: [[Histogram; 3]; 2],
    /// Under key 0: the segment whose files record those counts, so that later points can be ranked among the job's.
    pub recorder: Option<u32>,
    /// Under a segment's index plus 1: the id of each of its parts of a reported group, and that group's number.
    pub group_numbers: Vec<(u64, u8)>,
}
