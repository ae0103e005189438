//! The protocol: everything that one task writes for another, in the order in which a job writes it.
//!
//! Each constant names a kind of file and says what its keys mean; its type says what a block holds. A field
//! described as *flags*, *numbers*, *wide numbers*, *steps* or *sorted numbers* is a list in that encoding of `kestrel_codec`.

use serde::{Deserialize, Serialize};

use crate::channel::{Channel, raw};
use crate::{DuplicatePart, Kind, Layout};

/// The key of block `number` of one lane, in files that all the segments of a region read or write together.
pub const fn lane_key(lane: u32, number: u32) -> u32 {
    assert!(lane < 1 << 12 && number < 1 << 20);
    lane << 20 | number
}

/// From `sample` to `survey`, under key 0: a shard's share of the sample.
pub const SAMPLE: Channel<Vectors> = Channel::new(Kind::Sample);

/// From `sample` to the same shard's `probe`, under key 0: a share about thirty times larger, with none of those rows.
pub const PROBE_SAMPLE: Channel<Vectors> = Channel::new(Kind::ProbeSample);

/// Vectors without their ids, row by row.
#[derive(Serialize, Deserialize)]
pub struct Vectors(#[serde(with = "raw")] pub Vec<f32>);

/// From `survey` to `plan`, under key 0.
pub const SURVEY: Channel<Survey> = Channel::new(Kind::Survey);

/// The whole sample, in random order. Its first rows are the *probes*, whose neighbourhoods stand for everyone's.
#[derive(Serialize, Deserialize)]
pub struct Survey {
    /// The sampled vectors.
    pub sample: Vectors,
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
}

/// From `limit` to `scan` and `plan`, under key 0.
pub const LIMITS: Channel<Limits> = Channel::new(Kind::Limits);

/// The same as [`Probes::limits`], shortened by what `probe` found.
#[derive(Serialize, Deserialize)]
pub struct Limits(#[serde(with = "raw")] pub Vec<f32>);

/// From `plan` to every later task, under the key [`PlanBlock::TREE`] or [`PlanBlock::LAYOUT`].
pub const PLAN: Channel<PlanBlock> = Channel::new(Kind::Plan);

/// One of the plan's two blocks. A task that needs only the second need not fetch the first.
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
}

impl PlanBlock {
    /// The key of [`PlanBlock::Tree`].
    pub const TREE: u32 = 0;
    /// The key of [`PlanBlock::Layout`].
    pub const LAYOUT: u32 = 1;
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
}

/// A child in the plan's tree.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Child {
    /// Another node, by its place in the list.
    Node(u32),
    /// A leaf, by its number.
    Cell(u32),
}

/// From `route` to `home` or `index`, keyed by segment.
pub const POINTS: Channel<RoutedPoints> = Channel::new(Kind::Points);

/// The points of one shard whose home is one segment.
#[derive(Serialize, Deserialize)]
pub struct RoutedPoints {
    /// The points, in pieces that can be decoded at the same time.
    pub runs: Vec<PointRun>,
    /// The lowest id of each group of duplicates whose excess stayed in the shard.
    #[serde(with = "raw")]
    pub representatives: Vec<u64>,
}

/// Some whole points.
#[derive(Serialize, Deserialize)]
pub enum PointRun {
    /// As they are, which takes a third more bytes and next to no time.
    Plain {
        /// The points' ids.
        #[serde(with = "raw")]
        ids: Vec<u64>,
        /// Their vectors, row by row.
        #[serde(with = "raw")]
        coords: Vec<f32>,
    },
    /// Compressed without loss.
    Packed {
        /// The number of points.
        count: u32,
        /// Their ids, from `kestrel_codec::write_sorted`.
        #[serde(with = "raw")]
        ids: Vec<u8>,
        /// Their vectors, from `kestrel_codec::pack`.
        #[serde(with = "raw")]
        vectors: Vec<u8>,
    },
}

impl PointRun {
    /// The number of points.
    pub fn count(&self) -> usize {
        match self {
            Self::Plain { ids, .. } => ids.len(),
            Self::Packed { count, .. } => *count as usize,
        }
    }
}

/// From `route` to `check-ids`, keyed by bucket.
pub const IDS: Channel<BucketIds> = Channel::new(Kind::Ids);
/// From `resend-ids` to `recheck-ids`, keyed by bucket: the quotients of the ids whose fingerprints collided.
pub const WHOLE_IDS: Channel<BucketIds> = Channel::new(Kind::WholeIds);

/// The ids of one shard that belong to one bucket.
#[derive(Serialize, Deserialize)]
pub enum BucketIds {
    /// Sorted numbers: each id divided by the number of buckets. The bucket implies the remainder.
    Quotients(#[serde(with = "raw")] Vec<u8>),
    /// Sorted numbers: a short hash of each id.
    Fingerprints(#[serde(with = "raw")] Vec<u8>),
}

/// From `check-ids` to `resend-ids`, keyed by shard.
pub const ID_COLLISIONS: Channel<IdCollisions> = Channel::new(Kind::IdCollisions);

/// Sorted numbers: the fingerprint of each of a shard's ids that shares it with another id of the bucket.
#[derive(Serialize, Deserialize)]
pub struct IdCollisions(#[serde(with = "raw")] pub Vec<u8>);

/// From `route` to the same shard's `repeats`, under key 0.
pub const SURPLUS: Channel<Vec<Excess>> = Channel::new(Kind::Surplus);

/// The copies of one vector that stay in their shard, because `k + 1` with lower ids were routed.
#[derive(Serialize, Deserialize)]
pub struct Excess {
    /// The lowest id that the vector has in this shard.
    pub representative: u64,
    /// The ids that stay.
    #[serde(with = "raw")]
    pub ids: Vec<u64>,
}

/// From `home` to `repeats`, keyed by shard.
pub const PILES: Channel<LowestIds> = Channel::new(Kind::Piles);

/// The neighbours of the excess copies that one shard has of one region's vectors.
#[derive(Serialize, Deserialize)]
pub struct LowestIds {
    /// The representatives that the shard sent.
    #[serde(with = "raw")]
    pub representatives: Vec<u64>,
    /// For each, the `k` lowest ids that its vector has in any shard.
    #[serde(with = "raw")]
    pub lowest: Vec<u64>,
}

/// From `home` to a later attempt at the same task, under key 0.
pub const SETTLED: Channel<Settled> = Channel::new(Kind::Settled);

/// Which of a region's points already have their rows stored, so that a rebuild need not search for them.
#[derive(Serialize, Deserialize)]
pub struct Settled {
    /// Flags: whether each position of the region's index is still open.
    #[serde(with = "raw")]
    pub bits: Vec<u8>,
}

/// A segment's index, from `home` or `index` to its region's later tasks. The [`lane_key`]s number its slices.
pub const INDEX: Channel<IndexSlice> = Channel::new(Kind::Index);

/// Consecutive points of an index. A point's *position* is its place among all of them.
#[derive(Serialize, Deserialize)]
pub struct IndexSlice {
    /// The number of points in all slices together.
    pub total: usize,
    /// The points' ids.
    #[serde(with = "raw")]
    pub ids: Vec<u64>,
    /// Their vectors, row by row.
    #[serde(with = "raw")]
    pub coords: Vec<f32>,
    /// What the search needs beside the points. Only the first slice has it.
    #[serde(with = "raw")]
    pub skeleton: Vec<u8>,
}

/// From `home` to the `sketch` or `send` of each region nearby, or from `profile` to its `price`, keyed by that region.
pub const PROFILES: Channel<Profile> = Channel::new(Kind::Profiles);
/// The same profiles, as their sender keeps them, keyed by receiver.
pub const OWN_PROFILES: Channel<Profile> = Channel::new(Kind::OwnProfiles);

/// A sample of a region's points near one other region. Their two profiles tell what any rule would send.
#[derive(Clone, Serialize, Deserialize)]
pub struct Profile {
    /// The largest support radius whose cost this sample can tell. The lengths below are in 128ths of it.
    pub radius_max: f64,
    /// How many of the region's points each sampled one stands for.
    pub weight: f32,
    /// Each sampled point's depth, bound and radius.
    pub points: Vec<(i8, u8, u8)>,
    /// A few points that are likely to be sent, from which the receiver learns what their searches will cost it.
    pub probes: Vec<SupportRun>,
}

/// From `profile` to the same region's `price`, under key 0.
pub const REGION_SAMPLE: Channel<RegionSample> = Channel::new(Kind::RegionSample);

/// The points that a region's profiles were drawn from.
#[derive(Serialize, Deserialize)]
pub struct RegionSample {
    /// How many of the region's points each stands for.
    pub stride: usize,
    /// Their vectors.
    pub vectors: Vectors,
    /// The codes of their radii.
    pub radii: Radii,
}

/// From `price` to `balance`, under key 0.
pub const PRICES: Channel<Prices> = Channel::new(Kind::Prices);

/// What one region's work will cost, in seconds, by a model.
#[derive(Default, Serialize, Deserialize)]
pub struct Prices {
    /// Indexing and searching its own points.
    pub home_seconds: f64,
    /// What it does for its own points after that, whatever the rules.
    pub later_seconds: f64,
    /// For each region across a border, ascending: the cost of one sketch from there.
    pub sketch_seconds: Vec<(u32, f32)>,
    /// The rules worth considering for each border. Of its two regions, only one lists them.
    pub offers: Vec<(u32, Vec<Offer>)>,
}

/// One rule for a border, as the region that lists it sees it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Offer {
    /// The support radius and the two depths.
    pub rule: [f64; 3],
    /// About how many sketches the region would send, and how many it would receive.
    pub sketches: [f32; 2],
}

/// From `balance` to every `sketch` or `send`, keyed by region.
pub const RULES: Channel<Rules> = Channel::new(Kind::Rules);
/// The rules that `sketch` or `send` followed, for those of the region's own tasks that receive points, under key 0.
pub const OWN_RULES: Channel<Rules> = Channel::new(Kind::OwnRules);

/// How one region sends its points.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Rules {
    /// For each region across a border with support, ascending: the support radius and the two depths, the reader's first.
    pub borders: Vec<(u32, [f64; 3])>,
    /// See [`crate::Layout::parts_for`].
    pub is_late: bool,
}

/// From `home` or `search` to the segment's later tasks, keyed by part.
pub const HOME_LISTS: Channel<HomeLists> = Channel::new(Kind::HomeLists);
/// What `search` found in the region's other segments, for the same tasks, keyed by part.
pub const SEGMENT_MATCHES: Channel<RemoteNeighbours> = Channel::new(Kind::SegmentMatches);

/// The neighbours within their own segment of the points whose rows are still to be stored.
#[derive(Serialize, Deserialize)]
pub struct HomeLists {
    /// The positions of those points, ascending.
    #[serde(with = "raw")]
    pub rows: Vec<u32>,
    /// The positions of their neighbours, nearest first and equally many for each. Distances are computed again.
    #[serde(with = "raw")]
    pub neighbours: Vec<u32>,
}

/// From `home` or `search` to the segment's `sketch` or `send`, under key 0.
pub const PART_RADII: Channel<Radii> = Channel::new(Kind::PartRadii);
/// All the parts' radii together, from `sketch` or `send` to the region's later tasks, keyed by lane.
pub const HOME_RADII: Channel<Radii> = Channel::new(Kind::HomeRadii);
/// The same once they have shrunk, from `shrink` to the region's `answer`, keyed by lane.
pub const FINAL_RADII: Channel<Radii> = Channel::new(Kind::FinalRadii);

/// For consecutive positions, the code of a radius beyond which no neighbour lies; zero where the list is final.
#[derive(Serialize, Deserialize)]
pub struct Radii(#[serde(with = "raw")] pub Vec<u32>);

/// The first pass, from `sketch` or `send` to each region nearby. Here and in all later passes, a segment
/// writes to the same lane of the other region. A large message is divided among that lane's parts, and keyed by part.
pub const SUPPORT: Channel<Support> = Channel::new(Kind::Support);

/// The distinct vectors that one segment sends to another region. Later messages name them only by their order here.
#[derive(Serialize, Deserialize)]
pub struct Support {
    /// The points, grouped by grid.
    pub runs: Vec<SupportRun>,
    /// Their ids, in a direct exchange where the receiver's points may list them. Otherwise empty.
    pub identities: Identities,
}

/// The ids that some distinct vectors have: for each, those of its first `k` copies.
#[derive(Default, Serialize, Deserialize)]
pub struct Identities {
    /// Numbers: how many ids each vector has beside its first.
    #[serde(with = "raw")]
    pub repeats: Vec<u8>,
    /// The ids, from `kestrel_codec::write_ids`.
    #[serde(with = "raw")]
    pub ids: Vec<u8>,
}

/// Points that are sent with the same precision.
#[derive(Clone, Serialize, Deserialize)]
pub struct SupportRun {
    /// How many points there are.
    pub count: usize,
    /// The exponent of their grid, or `None` if they are whole.
    pub grid: Option<i8>,
    /// Their sketches, or their packed vectors.
    #[serde(with = "raw")]
    pub vectors: Vec<u8>,
    /// Numbers: each sketch's error.
    #[serde(with = "raw")]
    pub errors: Vec<u8>,
    /// Flags: whether each point is a query too, or only a possible neighbour of the receiver's points.
    #[serde(with = "raw")]
    pub are_queries: Vec<u8>,
    /// Numbers: the code of each query's radius.
    #[serde(with = "raw")]
    pub radii: Vec<u8>,
}

/// From `sketch` or `send` to those of the region's own tasks that receive points. The [`lane_key`]s number the regions across its borders.
pub const RANKS: Channel<Ranks> = Channel::new(Kind::Ranks);

/// What a region needs to know of one segment's first pass, to tell which pairs it answers for.
#[derive(Default, Serialize, Deserialize)]
pub struct Ranks {
    /// Sorted numbers: the positions that were sent.
    #[serde(with = "raw")]
    pub positions: Vec<u8>,
    /// Those points' ranks. Of two points that were sent both ways, the lower goes on.
    #[serde(with = "raw")]
    pub ranks: Vec<u8>,
}

/// What `sketch` or `send` sent, for the region's `refine` or `finish`, under the same keys as it was sent.
pub const SENT: Channel<Outgoing> = Channel::new(Kind::Sent);
/// The same from `refine`, keyed by the receiving task.
pub const REFINED: Channel<Outgoing> = Channel::new(Kind::Refined);
/// The same from `complete`.
pub const COMPLETED: Channel<Outgoing> = Channel::new(Kind::Completed);

/// The points of one pass, as their sender remembers them.
#[derive(Default, Serialize, Deserialize)]
pub struct Outgoing {
    /// The points' positions, in the order in which they were sent.
    #[serde(with = "raw")]
    pub positions: Vec<u32>,
    /// The exponents of their grids.
    pub grids: Vec<Option<i8>>,
    /// The codes of their radii, as the receiver knows them.
    pub radii: Vec<u32>,
}

/// From `match` back to `refine`, keyed by the segment that sent the sketches. It is stored on two hosts, so that
/// a `match` that is redone searches only for the survivors.
pub const SURVIVORS: Channel<Survivors> = Channel::new(Kind::Survivors);

/// Flags: whether each sketch may be near enough to some point of the receiver.
#[derive(Serialize, Deserialize)]
pub struct Survivors(#[serde(with = "raw")] pub Vec<u8>);

/// What `match` found, for the region's `measure`, keyed by sender.
pub const MATCHED: Channel<Candidates> = Channel::new(Kind::Matched);
/// What `measure` left, for the region's `answer`, keyed by sender.
pub const MEASURED: Channel<Candidates> = Channel::new(Kind::Measured);

/// Another region's points as their receiver knows them so far, with the local points that they may pair with.
#[derive(Serialize, Deserialize)]
pub struct Candidates {
    /// All about each point but its vector.
    pub points: Vec<RemotePoint>,
    /// For each run of points on one grid, their sketches, or their packed vectors.
    pub vectors: Vec<Vec<u8>>,
    /// Their candidates in each of the receiver's segments.
    pub lanes: Vec<CandidateLists>,
}

/// Some remote points' candidates in one segment.
#[derive(Serialize, Deserialize)]
pub struct CandidateLists {
    /// Numbers: one more than each point's count, or zero if there were too many to keep and it must be searched for again.
    #[serde(with = "raw")]
    pub counts: Vec<u8>,
    /// The candidates' positions, end to end. Coding them would halve their bytes, for 2% of a job's time.
    #[serde(with = "raw")]
    pub positions: Vec<u32>,
}

/// One point of [`Candidates`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RemotePoint {
    /// The exponent of its grid, or `None` once it is whole.
    pub grid: Option<i8>,
    /// Its sketch's error, in the grid's units.
    pub error: u32,
    /// The code of its radius, or zero if it is no query.
    pub radius: u32,
    /// See [`Ranks::ranks`].
    pub rank: u8,
    /// Whether it is searched for in reverse. At first that holds for every point across a border with support, and in
    /// the last pass for those that came with their ids.
    pub is_wanted: bool,
}

/// The second pass, from `refine` to `measure`, keyed by receiver.
pub const REFINEMENTS: Channel<Refinements> = Channel::new(Kind::Refinements);

/// More bits of the surviving sketches.
#[derive(Serialize, Deserialize)]
pub struct Refinements {
    /// The next bits of each coordinate.
    #[serde(with = "raw")]
    pub bits: Vec<u8>,
    /// Numbers: each sketch's new error.
    #[serde(with = "raw")]
    pub errors: Vec<u8>,
}

/// From `measure` back to `shrink`, keyed by the segment that sent the sketches.
pub const ESTIMATES: Channel<Estimates> = Channel::new(Kind::Estimates);

/// What a region makes of refined sketches: which survive, and roughly how far its points are from the queries.
#[derive(Serialize, Deserialize)]
pub struct Estimates {
    /// Flags: whether each still has a candidate. The other lists are about those that do.
    #[serde(with = "raw")]
    pub survivors: Vec<u8>,
    /// Flags: whether its distances tell its sender if it matters. One for which they do not must come whole, with its ids.
    #[serde(with = "raw")]
    pub are_judged: Vec<u8>,
    /// Numbers: how many distances follow for it.
    #[serde(with = "raw")]
    pub counts: Vec<u8>,
    /// Numbers: those distances in levels, farthest first, each as a step down from the one before.
    #[serde(with = "raw")]
    pub steps: Vec<u8>,
}

/// From `measure` to the `shrink` of each segment of its own region. The [`lane_key`]s number the blocks.
pub const REVERSE_BOUNDS: Channel<ReverseBounds> = Channel::new(Kind::ReverseBounds);

/// One sender's refined sketches that may lie within the radii of one segment's points.
#[derive(Default, Serialize, Deserialize)]
pub struct ReverseBounds {
    /// The segment that sent them.
    pub sender: u32,
    /// For each match, the local point's position, and the sketch's place among the survivors of its [`Estimates`].
    #[serde(with = "raw")]
    pub pairs: Vec<[u32; 2]>,
    /// For each match, a lower and an upper bound on its distance.
    #[serde(with = "raw")]
    pub distances: Vec<[f32; 2]>,
}

/// From `shrink` to `complete`, keyed by the segment that sent the sketches.
pub const REQUESTS: Channel<Requests> = Channel::new(Kind::Requests);

/// Sorted numbers: the places, among the survivors of one [`Estimates`], of the points that a segment may still list.
#[derive(Serialize, Deserialize)]
pub struct Requests(#[serde(with = "raw")] pub Vec<u8>);

/// From `shrink` to the same segment's `complete`, keyed by the receiving task.
pub const SHRUNK: Channel<Shrunk> = Channel::new(Kind::Shrunk);

/// The survivors of one [`Estimates`], and what their sender has made of it.
#[derive(Serialize, Deserialize)]
pub struct Shrunk {
    /// The points, with the radii that the receiver knows.
    pub sent: Outgoing,
    /// The code of each one's shrunken radius.
    #[serde(with = "raw")]
    pub radii: Vec<u32>,
    /// Flags: whether it may still have a neighbour there.
    #[serde(with = "raw")]
    pub are_in_reach: Vec<u8>,
    /// See [`Estimates::are_judged`].
    #[serde(with = "raw")]
    pub are_judged: Vec<u8>,
}

/// The last pass, from `complete` to `answer`, keyed by receiver.
pub const DETAILS: Channel<Details> = Channel::new(Kind::Details);

/// The rest of the points that still matter.
#[derive(Serialize, Deserialize)]
pub struct Details {
    /// Flags: whether each survivor is completed. The other lists are about those that are.
    #[serde(with = "raw")]
    pub are_completed: Vec<u8>,
    /// The remaining bits of each coordinate.
    #[serde(with = "raw")]
    pub bits: Vec<u8>,
    /// Numbers: how far the code of each query's radius has fallen.
    #[serde(with = "raw")]
    pub shrinkage: Vec<u8>,
    /// Flags: whether each is wanted as a neighbour of the receiver's points.
    #[serde(with = "raw")]
    pub are_wanted: Vec<u8>,
    /// The ids of those that are.
    pub identities: Identities,
}

/// The ids in each of a segment's [`Details`], from `complete` to its own `answer`, under the same keys.
pub const SENT_IDS: Channel<Ids> = Channel::new(Kind::SentIds);
/// The same ids as their receiver got them, from `answer` to its own `merge`, keyed by sender.
pub const RECEIVED_IDS: Channel<Ids> = Channel::new(Kind::ReceivedIds);

/// Ids that two segments both know, and so can name by their places here.
#[derive(Default, Serialize, Deserialize)]
pub struct Ids(#[serde(with = "raw")] pub Vec<u64>);

/// From `answer` or `join` back to `merge` or `finish`, keyed by the segment that sent the points.
pub const ANSWERS: Channel<Answers> = Channel::new(Kind::Answers);

/// The neighbours that whole queries found.
#[derive(Serialize, Deserialize)]
pub struct Answers {
    /// Numbers: how many each point found.
    #[serde(with = "raw")]
    pub counts: Vec<u8>,
    /// Flags: for each distinct neighbour in the order of first use, whether its id is new to the reader.
    #[serde(with = "raw")]
    pub are_new: Vec<u8>,
    /// Steps: for each of the others, its place among the ids that the reader was sent with [`Details`].
    #[serde(with = "raw")]
    pub known: Vec<u8>,
    /// The new ids, from `kestrel_codec::write_ids`.
    #[serde(with = "raw")]
    pub ids: Vec<u8>,
    /// Numbers: the lane of each id's segment.
    #[serde(with = "raw")]
    pub lanes: Vec<u8>,
    /// Wide numbers: for each neighbour, zero for the next unused id, or how far back among the used ones it is.
    #[serde(with = "raw")]
    pub references: Vec<u8>,
    /// Wide numbers: the distances, farthest first, each as a step down from the one before or from the radius.
    /// `join` tells the bits of their exact squares, and `answer` only those of the float32 that the output needs.
    #[serde(with = "raw")]
    pub steps: Vec<u8>,
}

/// The exact squares of the distances that `answer` told, for the region's `resolve`, keyed by their receiver.
pub const TOLD: Channel<ExactDistances> = Channel::new(Kind::Told);

/// Squared distances, as the contract computes them.
#[derive(Serialize, Deserialize)]
pub struct ExactDistances(#[serde(with = "raw")] pub Vec<f64>);

/// From `answer` or `join` to the `merge` or `finish` of each segment of its own region. The [`lane_key`]s number the blocks.
pub const REVERSE_MATCHES: Channel<RemoteNeighbours> = Channel::new(Kind::ReverseMatches);

/// Those and the decoded answers, from `merge` to the segment's `finish`. The keys number the blocks from 0.
pub const GATHERED: Channel<RemoteNeighbours> = Channel::new(Kind::Gathered);

/// Points from elsewhere that came within the radii of one segment's.
#[derive(Default, Serialize, Deserialize)]
pub struct RemoteNeighbours {
    /// The segment or lane whose task told of them.
    pub sender: u32,
    /// Their ids.
    #[serde(with = "raw")]
    pub ids: Vec<u64>,
    /// The segment that each belongs to.
    #[serde(with = "raw")]
    pub owners: Vec<u32>,
    /// For each match, the position of the local vector's first copy, and the remote point's place in `ids`.
    #[serde(with = "raw")]
    pub pairs: Vec<[u32; 2]>,
    /// For each match, the squared distance; or if it was told rounded, a value that rounds the same.
    #[serde(with = "raw")]
    pub squared: Vec<f64>,
    /// The rounded matches that tie with a distance from elsewhere, ascending.
    pub tied: Vec<u64>,
}

/// From `merge` to `resolve`, keyed by the region that answered.
pub const TIES: Channel<Ties> = Channel::new(Kind::Ties);

/// Sorted numbers: the places among a region's [`Answers`] whose rounded distances cannot be ranked.
#[derive(Serialize, Deserialize)]
pub struct Ties(#[serde(with = "raw")] pub Vec<u8>);

/// Their exact distances, from `resolve` back to `finish`, keyed by the region that asked.
pub const TIE_BREAKS: Channel<ExactDistances> = Channel::new(Kind::TieBreaks);

/// From the `route` of a shard of queries to `check-query-ids`, keyed by bucket.
pub const QUERY_IDS: Channel<QueryIds> = Channel::new(Kind::QueryIds);

/// The ids of a shard's queries that hash to one bucket.
#[derive(Serialize, Deserialize)]
pub struct QueryIds(#[serde(with = "raw")] pub Vec<u64>);

/// From the `route` of a shard of queries to `query-home`, keyed by part.
pub const QUERIES: Channel<Queries> = Channel::new(Kind::Queries);

/// The queries that fall in one region, for one of its parts.
#[derive(Serialize, Deserialize)]
pub struct Queries {
    /// Their ids.
    #[serde(with = "raw")]
    pub ids: Vec<u64>,
    /// Their vectors, row by row.
    #[serde(with = "raw")]
    pub coords: Vec<f32>,
}

/// From `query-home` to the `query-remote` of the same part of each region nearby, keyed by that part.
pub const REMOTE_QUERIES: Channel<RemoteQueries> = Channel::new(Kind::RemoteQueries);

/// Queries whose balls touch the receiving region.
#[derive(Default, Serialize, Deserialize)]
pub struct RemoteQueries {
    /// Each one's place among its sender's queries, ascending.
    #[serde(with = "raw")]
    pub places: Vec<u64>,
    /// The squared distance beyond which each wants no neighbour.
    #[serde(with = "raw")]
    pub limits: Vec<f64>,
    /// Their vectors, row by row.
    #[serde(with = "raw")]
    pub coords: Vec<f32>,
}

/// From `query-home` to its own `query-merge`, under key 0. The queries are named by their ids.
pub const QUERY_LISTS: Channel<QueryLists> = Channel::new(Kind::QueryLists);
/// From `query-remote` to the `query-merge` of each part that asked, keyed by that part. The queries are named by their places.
pub const QUERY_ANSWERS: Channel<QueryLists> = Channel::new(Kind::QueryAnswers);

/// What one region holds for some queries.
#[derive(Default, Serialize, Deserialize)]
pub struct QueryLists {
    /// The queries.
    #[serde(with = "raw")]
    pub queries: Vec<u64>,
    /// The length of each one's list.
    #[serde(with = "raw")]
    pub lengths: Vec<u32>,
    /// The ids of the points in these lists, each once.
    #[serde(with = "raw")]
    pub ids: Vec<u64>,
    /// The lists, one after another and each nearest first, as places in `ids`.
    #[serde(with = "raw")]
    pub slots: Vec<u32>,
    /// The squared distance of each of those.
    #[serde(with = "raw")]
    pub squared: Vec<f64>,
}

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
}

/// From `score-ask` to its own region's `score-measure`, under key 0.
pub const NUMBERING: Channel<Numbering> = Channel::new(Kind::Numbering);

/// Who the neighbours in a region's stored rows are. Foreign points are numbered after its own, by ascending id.
#[derive(Default, Serialize, Deserialize)]
pub struct Numbering {
    /// For each row group, the number of each entry in its dictionary of neighbours.
    pub dictionaries: Vec<Numbers>,
    /// The ids of the foreign points.
    #[serde(with = "raw")]
    pub foreign_ids: Vec<u64>,
    /// Their home regions.
    #[serde(with = "raw")]
    pub owners: Vec<u32>,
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

/// The two measures of each of a region's points.
#[derive(Default, Serialize, Deserialize)]
pub struct Measures {
    /// The result file and the length of each row group.
    pub row_groups: Vec<(Kind, u32)>,
    /// How far the point is from everything.
    #[serde(with = "raw")]
    pub far: Vec<f32>,
    /// How odd it is among its neighbours, or zero.
    #[serde(with = "raw")]
    pub local: Vec<f32>,
}

/// From `score-combine` to `score-rank`, under key 0: the counts of the far and of the local measure.
pub const MEASURE_COUNTS: Channel<[Histogram; 2]> = Channel::new(Kind::MeasureCounts);

/// From `score-rank` to every `scores`, under key 0: the same counts over the whole job.
pub const MEASURE_TOTALS: Channel<[Histogram; 2]> = Channel::new(Kind::MeasureTotals);
