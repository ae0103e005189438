//! A job with a second set of points, whose rows are queries.

use serde::{Deserialize, Serialize};

use super::IndexSlice;
use crate::Kind;
use crate::channel::{Channel, raw};

/// The points that are nearest to the centre of many queries. `kestrel_partition` proves which lists follow from them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Knot {
    /// That centre.
    #[serde(with = "raw")]
    pub centre: Vec<f32>,
    /// The squared distance and the id of the first point that is left out. The distance is infinite if none is.
    pub horizon: (f64, u64),
    /// The ids of the points before it.
    #[serde(with = "raw")]
    pub ids: Vec<u64>,
    /// Their vectors, row by row.
    #[serde(with = "raw")]
    pub coords: Vec<f32>,
}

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

/// From `query-home` to the `query-remote` of each region nearby, keyed by part.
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

/// From `query-home` to the later tasks of its part, in a sketch exchange: its queries, in the form of [`super::INDEX`].
pub const QUERY_SEGMENT: Channel<IndexSlice> = Channel::new(Kind::QuerySegment);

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
