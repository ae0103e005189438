//! Light copies, and the leads that scouts find in them for a region's owner.

use serde::{Deserialize, Serialize};

use super::SupportRun;
use crate::Kind;
use crate::channel::{Channel, raw};

/// From `lighten` to the region's scouts, under key 0.
pub const LIGHT_COPY: Channel<Sealed<LightCopy>> = Channel::new(Kind::LightCopy);
/// From `scout-search` to the same part's `search`, under key 0.
pub const SEARCH_LEADS: Channel<Sealed<Vec<SearchLeads>>> = Channel::new(Kind::SearchLeads);
/// From `scout-match` to the same part's `match`, under key 0: for each sender that has any, ascending.
pub const MATCH_LEADS: Channel<Sealed<Vec<(u32, MatchLeads)>>> = Channel::new(Kind::MatchLeads);

/// A message that means something only beside the files that it was made from.
#[derive(Serialize, Deserialize)]
pub struct Sealed<T> {
    /// Of the message and of those files together.
    pub checksum: u64,
    /// The message.
    pub message: T,
}

/// A region's index, with its vectors rounded and without its ids.
#[derive(Serialize, Deserialize)]
pub struct LightCopy {
    /// That of the index's vectors, in their order.
    pub index_checksum: u64,
    /// See [`IndexSlice::skeleton`](super::IndexSlice::skeleton).
    #[serde(with = "raw")]
    pub skeleton: Vec<u8>,
    /// Sorted numbers: the positions whose vector is that of the position before.
    #[serde(with = "raw")]
    pub later_copies: Vec<u8>,
    /// For each patch of the index, the farthest that rounding has moved any of its vectors.
    pub blurs: Vec<f64>,
    /// The vectors, in order.
    pub pieces: Vec<RoundedPiece>,
}

/// Consecutive positions of a [`LightCopy`].
#[derive(Serialize, Deserialize)]
pub struct RoundedPiece {
    /// How many there are.
    pub count: u32,
    /// The vectors of those that are first copies, from `kestrel_codec::write_rounded`.
    #[serde(with = "raw")]
    pub vectors: Vec<u8>,
}

/// The packed form of [`kestrel_search::Leads`].
#[derive(Serialize, Deserialize)]
pub struct SearchLeads {
    /// The position of the first entry.
    pub first: u32,
    /// How many entries there are.
    pub entries: u32,
    /// The length in which horizons are told.
    pub unit: f64,
    /// Numbers: each entry's horizon.
    #[serde(with = "raw")]
    pub horizons: Vec<u8>,
    /// Numbers: how many leads each has.
    #[serde(with = "raw")]
    pub counts: Vec<u8>,
    /// Their positions, from `kestrel_codec::write_lists`.
    #[serde(with = "raw")]
    pub positions: Vec<u8>,
}

/// The sketches of one [`Support`](super::Support) that a light copy does not rule out.
#[derive(Serialize, Deserialize)]
pub struct MatchLeads {
    /// How many sketches were sent.
    pub sent: u32,
    /// Flags: whether each is kept. The other fields are about those that are.
    #[serde(with = "raw")]
    pub are_kept: Vec<u8>,
    /// The sketches.
    pub runs: Vec<SupportRun>,
    /// See [`CandidateLists::counts`](super::CandidateLists::counts).
    #[serde(with = "raw")]
    pub counts: Vec<u8>,
    /// Their candidates' positions, from `kestrel_codec::write_lists`.
    #[serde(with = "raw")]
    pub positions: Vec<u8>,
}
