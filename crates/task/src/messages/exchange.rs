//! The exchange: how borders get their rules, and the passes that follow them in rounds 2 to 4.

use serde::{Deserialize, Serialize};

use super::{Radii, Vectors};
use crate::Kind;
use crate::channel::{Channel, raw};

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
    /// Indexing its own points, and finding the borders that they must cross.
    pub index_seconds: f64,
    /// Searching for them at home.
    pub search_seconds: f64,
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
    /// For each region across a border with support, ascending: the support radius and the two depths, the reader's first;
    /// and whether the reader is the border's thin side.
    pub borders: Vec<(u32, [f64; 3], bool)>,
    /// For each region, those of its parts that may be written to. Empty if regions have no parts.
    pub parts: Vec<std::ops::Range<u32>>,
}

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
    /// The shape of the spanning tree that their sketches are coded along, if they are.
    pub tree: Option<Vec<u8>>,
    /// Their sketches, or their packed vectors.
    #[serde(with = "raw")]
    pub vectors: Vec<u8>,
    /// Flags: whether each point is a query too, or only a possible neighbour of the receiver's points.
    #[serde(with = "raw")]
    pub are_queries: Vec<u8>,
    /// An adaptive code: each sketch's error, and the code of each query's radius.
    #[serde(with = "raw")]
    pub balls: Vec<u8>,
}

/// From `sketch` or `send` to those of the region's own tasks that receive points. The [`lane_key`](super::lane_key)s number the regions across its borders.
pub const RANKS: Channel<Ranks> = Channel::new(Kind::Ranks);

/// Sorted numbers: the positions that one segment sent across one border, and that outrank the other region's points
/// of short radius. The other region answers for those pairs.
#[derive(Serialize, Deserialize)]
pub struct Ranks(#[serde(with = "raw")] pub Vec<u8>);

/// What `sketch` or `send` sent, for the region's `refine` or `finish`, under the same keys as it was sent.
pub const SENT: Channel<Outgoing> = Channel::new(Kind::Sent);
/// The same from `refine`, with the [`Refinements::errors`] that it told, keyed by the task of `measure`.
pub const REFINED: Channel<(Outgoing, Code)> = Channel::new(Kind::Refined);
/// The same from `complete`, without the grids.
pub const COMPLETED: Channel<Outgoing> = Channel::new(Kind::Completed);

/// The bytes of some code, which are stored in one copy.
#[derive(Serialize, Deserialize)]
pub struct Code(#[serde(with = "raw")] pub Vec<u8>);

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
    /// What their answers should be, once their radii have shrunk.
    pub expected: ExpectedDistances,
}

/// A guess at the distances in some [`Answers`], which both ends make from the [`Estimates`]. It is empty in a direct exchange.
#[derive(Default, Serialize, Deserialize)]
pub struct ExpectedDistances {
    /// How many each point may have.
    pub counts: Vec<u32>,
    /// Those of each point in turn, nearest first.
    #[serde(with = "raw")]
    pub distances: Vec<f32>,
}

/// From `match` back to `refine`, keyed by the segment that sent the sketches and by the part's group, as that task is numbered.
/// It is stored on two hosts, so that a `match` that is redone searches only for the survivors.
pub const SURVIVORS: Channel<Survivors> = Channel::new(Kind::Survivors);

/// Flags: whether each sketch may be near enough to some point of the receiver.
#[derive(Serialize, Deserialize)]
pub struct Survivors(#[serde(with = "raw")] pub Vec<u8>);

/// What `match` found, for the region's `measure`, keyed by sender.
pub const MATCHED: Channel<RemotePoints> = Channel::new(Kind::Matched);
/// What `measure` left, with the [`Estimates::levels`] that it told, for the region's `answer`, keyed by sender.
pub const MEASURED: Channel<(RemotePoints, Drops)> = Channel::new(Kind::Measured);

/// How far some points' levels lie below their top ones, in a form that is quicker to read than the message's.
#[derive(Serialize, Deserialize)]
pub struct Drops {
    /// Numbers: how many each point has.
    #[serde(with = "raw")]
    pub counts: Vec<u8>,
    /// Those of each point in turn, ascending.
    #[serde(with = "raw")]
    pub drops: Vec<u16>,
}

/// Another region's points as their receiver knows them so far, with the local points that they may pair with.
#[derive(Serialize, Deserialize)]
pub struct RemotePoints {
    /// All about each point but its vector.
    pub points: Vec<RemotePoint>,
    /// For each run of points on one grid, their sketches, or their packed vectors.
    pub vectors: Vec<Code>,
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

/// One point of [`RemotePoints`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RemotePoint {
    /// The exponent of its grid, or `None` once it is whole.
    pub grid: Option<i8>,
    /// Its sketch's error, in the grid's units.
    pub error: u32,
    /// The code of its radius, or zero if it is no query.
    pub radius: u32,
    /// Whether it was sent with a radius longer than the support radius, so that no point outranks it.
    pub is_long: bool,
    /// Whether it is searched for in reverse. At first that holds for every point across a border with support, and in
    /// the last pass for those that came with their ids.
    pub is_wanted: bool,
}

/// The second pass, from `refine` to the `measure` of the same group, keyed by that task.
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
    /// An adaptive code: how many distances it has, and those in levels, farthest first.
    #[serde(with = "raw")]
    pub levels: Vec<u8>,
}

/// From `measure` to the `shrink` of each segment of its own region. The [`lane_key`](super::lane_key)s number the blocks.
pub const REVERSE_BOUNDS: Channel<ReverseBounds> = Channel::new(Kind::ReverseBounds);

/// One sender's refined sketches that may lie within the radii of one segment's points.
#[derive(Default, Serialize, Deserialize)]
pub struct ReverseBounds {
    /// The segment that sent them.
    pub sender: u32,
    /// The group that measured them.
    pub group: u32,
    /// For each match, the local point's position, and the sketch's place among the survivors of its [`Estimates`].
    #[serde(with = "raw")]
    pub pairs: Vec<[u32; 2]>,
    /// For each match, a lower and an upper bound on its distance.
    #[serde(with = "raw")]
    pub distances: Vec<[f32; 2]>,
}

/// From `shrink` to `complete`, keyed by the segment that sent the sketches.
pub const REQUESTS: Channel<Requests> = Channel::new(Kind::Requests);

/// The points that a segment may still list. Each entry has a group, and sorted numbers: their places among the survivors of its [`Estimates`].
#[derive(Default, Serialize, Deserialize)]
pub struct Requests(pub Vec<(u32, Code)>);

/// From `shrink` to the same segment's `complete`, keyed by the task of `measure`.
pub const SHRUNK: Channel<Shrunk> = Channel::new(Kind::Shrunk);

/// The survivors of one [`Estimates`], and what their sender has made of it.
#[derive(Serialize, Deserialize)]
pub struct Shrunk {
    /// The points, with the radii that the receiver knows, and what their answers should be.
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

/// The last pass, from `complete` to `answer`, keyed by receiver. It is about the survivors of all that one's groups, end to end.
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
/// The same ids as their receiver got them, from `answer` to its own `merge` or `finish`, keyed by sender.
pub const RECEIVED_IDS: Channel<Ids> = Channel::new(Kind::ReceivedIds);

/// Ids that two segments both know, and so can name by their places here.
#[derive(Default, Serialize, Deserialize)]
pub struct Ids(#[serde(with = "raw")] pub Vec<u64>);

/// From `answer` or `join` back to `merge` or `finish`, keyed by the segment that sent the points.
pub const ANSWERS: Channel<Answers> = Channel::new(Kind::Answers);

/// The neighbours that whole queries found.
#[derive(Serialize, Deserialize)]
pub struct Answers {
    /// An adaptive code: how many each point found, and their distances, farthest first.
    /// `join` tells the bits of their exact squares. `answer` tells only those of the float32 that the output needs, unless the plan has room for all.
    #[serde(with = "raw")]
    pub distances: Vec<u8>,
    /// For each neighbour, which of the distinct ones it is, from `kestrel_codec::write_uses`.
    #[serde(with = "raw")]
    pub uses: Vec<u8>,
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
}

/// The exact squares of the distances that `answer` told, for the region's `resolve`, keyed by their receiver.
pub const TOLD: Channel<ExactDistances> = Channel::new(Kind::Told);

/// Squared distances, as the contract computes them.
#[derive(Serialize, Deserialize)]
pub struct ExactDistances(#[serde(with = "raw")] pub Vec<f64>);

/// From `answer` or `join` to the `merge` or `finish` of each segment of its own region. The [`lane_key`](super::lane_key)s number the blocks.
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
    /// The rounded matches that tie with a distance from elsewhere, in the order in which they were told.
    pub tied: Vec<u64>,
}

/// From `merge` to `resolve`, keyed by the region that answered.
pub const TIES: Channel<Ties> = Channel::new(Kind::Ties);

/// Sorted numbers: the places among a region's [`Answers`] whose rounded distances cannot be ranked.
#[derive(Serialize, Deserialize)]
pub struct Ties(#[serde(with = "raw")] pub Vec<u8>);

/// Their exact distances, from `resolve` back to `finish`, keyed by the region that asked.
pub const TIE_BREAKS: Channel<ExactDistances> = Channel::new(Kind::TieBreaks);
