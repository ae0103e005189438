//! Round 1: points on their way home, the check of ids, and what a region keeps of its own search.

use serde::{Deserialize, Serialize};

use super::{PossibleAnchors, RemoteNeighbours};
use crate::Kind;
use crate::channel::{Channel, raw};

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
pub const EXCESS: Channel<Vec<Excess>> = Channel::new(Kind::Excess);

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
pub const LOWEST_IDS: Channel<LowestIds> = Channel::new(Kind::LowestIds);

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
#[derive(Default, Serialize, Deserialize)]
pub struct Settled {
    /// Flags: whether each position of the region's index is still open.
    #[serde(with = "raw")]
    pub bits: Vec<u8>,
    /// Those among the stored rows, in a job with scores.
    pub anchors: PossibleAnchors,
}

/// A segment's index, from `home` or `index` to its region's later tasks. The [`lane_key`](super::lane_key)s number its slices.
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

/// From `home` or `search` to the segment's later tasks. Positions are keyed by part. In a job that
/// [has scouts](crate::Layout::has_scouts), distances follow under as many more keys.
pub const HOME_LISTS: Channel<HomeLists> = Channel::new(Kind::HomeLists);
/// What `search` found in the region's other segments, for the same tasks, keyed by part.
pub const SEGMENT_MATCHES: Channel<RemoteNeighbours> = Channel::new(Kind::SegmentMatches);

/// The neighbours within their own segment of the points whose rows are still to be stored.
#[derive(Serialize, Deserialize)]
pub struct HomeLists {
    /// The positions of those points, ascending.
    #[serde(with = "raw")]
    pub rows: Vec<u32>,
    /// A number for each of their neighbours, nearest first and equally many for each: its position, or the bits of its float32 distance.
    #[serde(with = "raw")]
    pub values: Vec<u32>,
}

/// From `home` or `search` to the segment's `sketch` or `send`, under key 0.
pub const PART_RADII: Channel<PackedRadii> = Channel::new(Kind::PartRadii);
/// All the parts' radii together, from `sketch` or `send` to the region's later tasks, keyed by lane.
pub const HOME_RADII: Channel<PackedRadii> = Channel::new(Kind::HomeRadii);
/// The same once they have shrunk, from `shrink` to the region's `answer`, keyed by lane.
pub const FINAL_RADII: Channel<PackedRadii> = Channel::new(Kind::FinalRadii);

/// For consecutive positions, the code of a radius beyond which no neighbour lies; zero where the list is final.
#[derive(Serialize, Deserialize)]
pub struct Radii(#[serde(with = "raw")] pub Vec<u32>);

/// The [`Radii`] of a part or a segment, in about a byte each, since other nodes get copies of them.
#[derive(Default, Serialize, Deserialize)]
pub struct PackedRadii {
    /// How many there are.
    pub count: usize,
    /// Their codes, in runs of a fixed length.
    pub runs: Vec<RadiusRun>,
}

/// Numbers: the codes of some consecutive radii.
#[derive(Serialize, Deserialize)]
pub struct RadiusRun(#[serde(with = "raw")] pub Vec<u8>);
