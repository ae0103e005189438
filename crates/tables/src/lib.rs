//! Parquet and matrix files in, Parquet out.
//!
//! The `parquet` crate decodes all input, and writes footers and page headers. The pages of results are laid out here:
//! every list has the same length and every neighbour already has a number, and the library's writer, which knows
//! neither, adds an eighth to a job on easy data. See `journal/designs/deletions.md`.

#![deny(missing_docs)]

mod error;
mod id_type;
mod read;
mod write;

pub use error::{Problem, TableError};
pub use id_type::IdType;
pub use read::{DIM_MAX, Element, IdSource, Input, InputOptions, decode_shard_head, digest_of, hash_keys};
pub use read::{HASHED_BLOCK_BYTES, InputFile, hash_blocks};
pub use write::{
    EncodedGroup, Listed, ResultWriter, Rows, Written, encode_group, encode_shard, shard_head_bytes,
};
pub use write::{
    Reason, Score, ScoreNotes, StoredRows, attach_columns, cast_ids, cast_ids_in_place, count_rows,
    fill_scores, write_scores,
};
