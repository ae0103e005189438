//! Parquet for results and for stored shards, with pages laid out directly from the engine's arrays.

mod cast;
mod chunk;
mod dictionary;
mod levels;
mod results;
mod scores;
mod shard;
mod stored;

pub use cast::{cast_ids, cast_ids_in_place, count_rows};
pub use results::{EncodedGroup, Listed, ResultWriter, Rows, Written, encode_group};
pub use scores::{Reason, Score, ScoreNotes, attach_columns, fill_scores, write_scores};
pub use shard::{encode_shard, shard_head_bytes};
pub use stored::StoredRows;
