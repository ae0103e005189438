//! Parquet for results and for stored shards, with pages laid out directly from the engine's arrays.

mod chunk;
mod dictionary;
mod levels;
mod results;
mod shard;

pub use results::{EncodedGroup, ResultWriter, Rows, Written, encode_group};
pub use shard::encode_shard;
