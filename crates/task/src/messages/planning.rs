//! Round 0: the sample, the probes and the plan.

use serde::{Deserialize, Serialize};

use super::Knot;
use crate::channel::{Channel, raw};
use crate::{Kind, Layout};

/// From `sample` to `survey`, under key 0: a shard's share of the sample.
pub const SAMPLE: Channel<Vectors> = Channel::new(Kind::Sample);

/// From `sample` to the same shard's `probe`, under key 0: a share about thirty times larger, with none of those rows.
pub const PROBE_SAMPLE: Channel<Vectors> = Channel::new(Kind::ProbeSample);

/// Vectors without their ids, row by row.
#[derive(Serialize, Deserialize)]
pub struct Vectors(#[serde(with = "raw")] pub Vec<f32>);

/// From `survey` to `plan`, under key 0.
pub const SURVEY: Channel<JoinedSample> = Channel::new(Kind::Survey);

/// The whole sample, in random order. Its first rows are the *probes*, whose neighbourhoods stand for everyone's.
#[derive(Serialize, Deserialize)]
pub struct JoinedSample {
    /// The sampled vectors.
    pub sample: Vectors,
    /// How many of the probes were drawn at random from the points. The others follow them, and are copies of later
    /// rows, or in a job with queries are drawn from those.
    pub random_probes: usize,
    /// The share of the result's rows that each probe stands for.
    #[serde(with = "raw")]
    pub shares: Vec<f32>,
    /// For each probe in turn, the same number of its nearest rows among the others, nearest first.
    #[serde(with = "raw")]
    pub neighbours: Vec<u32>,
}

/// From `survey` to `probe`, `limit` and `scan`, under key 0. A job that is sure to have one region has none.
pub const PROBES: Channel<Probes> = Channel::new(Kind::Probes);

/// The probes, in the coordinates `(x − centre) × scale`.
#[derive(Serialize, Deserialize)]
pub struct Probes {
    /// The origin of those coordinates.
    #[serde(with = "raw")]
    pub centre: Vec<f32>,
    /// Their scale.
    pub scale: f64,
    /// The probes' vectors.
    pub vectors: Vectors,
    /// For each probe, the squared distance within which, by the sample, the dataset has enough points.
    #[serde(with = "raw")]
    pub limits: Vec<f32>,
    /// The centres of the queries' [knots](Knot), row by row, in the input's own coordinates.
    pub knot_centres: Vectors,
}

/// From `probe` to `limit`, under key 0.
pub const HITS: Channel<Hits> = Channel::new(Kind::Hits);
/// From `scan` to `plan`, under key 0.
pub const NEARBY: Channel<Hits> = Channel::new(Kind::Nearby);

/// The points of one shard, or of its share of the probe sample, that lie within a probe's limit.
#[derive(Default, Serialize, Deserialize)]
pub struct Hits {
    /// For each such point, the number of its probe.
    #[serde(with = "raw")]
    pub probes: Vec<u32>,
    /// And its squared distance from that probe, in the probes' coordinates.
    #[serde(with = "raw")]
    pub squares: Vec<f32>,
    /// From `scan` only: its direction from that probe, row by row, at any scale.
    #[serde(with = "raw")]
    pub directions: Vec<i8>,
    /// From `scan` only: the shard's least and greatest id, which tell how many bytes an id will take.
    pub id_range: [u64; 2],
    /// From `scan` only: for each of [`Probes::knot_centres`], the shard's nearest points.
    pub knots: Vec<Knot>,
}

/// From `limit` to `scan` and `plan`, under key 0.
pub const LIMITS: Channel<Limits> = Channel::new(Kind::Limits);

/// The same as [`Probes::limits`], shortened by what `probe` found.
#[derive(Serialize, Deserialize)]
pub struct Limits(#[serde(with = "raw")] pub Vec<f32>);

/// From `draft` to `plan`, under key 0.
pub const DRAFT: Channel<EarlyDraft> = Channel::new(Kind::Draft);

/// A plan that was made from the sample alone. Its lists have an entry for each distinct sampled vector.
#[derive(Serialize, Deserialize)]
pub struct EarlyDraft {
    /// The regions that were asked for.
    pub regions: u32,
    /// The most points that one was to hold.
    pub region_points: f64,
    /// The typical radius that it assumed.
    pub radius: f64,
    /// A [`PlanBlock::Tree`].
    pub tree: PlanBlock,
    /// The vector's region.
    #[serde(with = "raw")]
    pub homes: Vec<u32>,
    /// A guess at its remote queries.
    #[serde(with = "raw")]
    pub remote_queries: Vec<f64>,
    /// Its work after the home search, over the mean of its cloud's, if that was counted.
    pub later_factors: Vec<Option<f32>>,
}

/// From `plan` to every later task, under the keys that [`PlanBlock`] names.
pub const PLAN: Channel<PlanBlock> = Channel::new(Kind::Plan);

/// One of the plan's blocks. A task fetches only those that it needs.
#[derive(Serialize, Deserialize)]
pub enum PlanBlock {
    /// Where each point lives.
    Tree {
        /// The root comes first, and every node before its children.
        nodes: Vec<(Split, Vec<Child>)>,
        /// The region of each cell.
        #[serde(with = "raw")]
        cell_regions: Vec<u32>,
        /// The number of regions, some of which may have no cell.
        regions: u32,
        /// For each region in turn, the planes that cut it into segments: one fewer than it has segments.
        cuts: Vec<Cut>,
    },
    /// How the work is divided.
    Layout(Layout),
    /// The regions whose borders get no support, ascending. The block is absent if there are none.
    WithoutSupport(Vec<u32>),
    /// With queries only: how many of its parts each region uses.
    QueryParts(Vec<u32>),
    /// The points from which shards answer their knots of queries. The block is absent if there are none.
    Knots(Vec<Knot>),
}

impl PlanBlock {
    /// The key of [`PlanBlock::Tree`].
    pub const TREE: u32 = 0;
    /// The key of [`PlanBlock::Layout`].
    pub const LAYOUT: u32 = 1;
    /// The key of [`PlanBlock::WithoutSupport`].
    pub const WITHOUT_SUPPORT: u32 = 2;
    /// The key of [`PlanBlock::QueryParts`].
    pub const QUERY_PARTS: u32 = 3;
    /// The key of [`PlanBlock::Knots`].
    pub const KNOTS: u32 = 4;
}

/// How a node of the plan's tree chooses a child for a vector `x`.
#[derive(Serialize, Deserialize)]
pub enum Split {
    /// There is only one child.
    Whole,
    /// The first child is the inside of this sphere, and the second its outside.
    Sphere {
        /// The sphere's centre.
        #[serde(with = "raw")]
        centre: Vec<f32>,
        /// Its radius.
        radius: f64,
    },
    /// The child is the one with the highest `pivot · (x − centre) × scale + bias`.
    Diagram {
        /// The origin of the diagram's coordinates.
        #[serde(with = "raw")]
        centre: Vec<f32>,
        /// Their scale.
        scale: f64,
        /// One pivot for each child, row by row, as the high halves of float32 values.
        #[serde(with = "raw")]
        pivots: Vec<u16>,
        /// One bias for each child.
        #[serde(with = "raw")]
        biases: Vec<f32>,
    },
}

/// A plane that parts some of a region's segments from the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cut {
    /// The plane's normal.
    #[serde(with = "raw")]
    pub direction: Vec<f32>,
    /// A vector whose product with the normal is above this goes to the later segments.
    pub threshold: f64,
    /// So does one whose product equals the threshold, if its hash is above this.
    pub hash_threshold: u64,
}

/// A child in the plan's tree.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Child {
    /// Another node, by its place in the list.
    Node(u32),
    /// A leaf, by its number.
    Cell(u32),
}
