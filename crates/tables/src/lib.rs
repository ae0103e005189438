//! Parquet and matrix files in, Parquet out.
//!
//! The `parquet` crate handles footers, page headers, codecs and uncommon encodings. The levels of
//! list columns are checked and written here instead, a run at a time: every list has the same
//! length, and going value by value would cost as much as a tenth of a whole job.

mod error;
mod id_type;
mod read;
mod write;

pub use error::{Problem, TableError};
pub use id_type::IdType;
pub use read::{DIM_MAX, Element, IdSource, Input, InputOptions, decode_shard, decode_shard_head};
pub use write::{EncodedGroup, ResultWriter, Rows, Written, encode_group, encode_shard, shard_head_bytes};
pub use write::{
    Reason, Score, StoredRows, attach_columns, cast_ids, cast_ids_in_place, fill_scores, write_scores,
};
