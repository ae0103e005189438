//! Validated points, from any range of rows of any number of files.

mod array;
mod blocks;
mod column;
mod digest;
mod footer;
mod id_set;
mod input;
mod pin;
mod table;
mod values;

use std::ops::Range;

use bytes::Bytes;
use kestrel_search::Points;
use kestrel_task::Metric;

pub use blocks::{HASHED_BLOCK_BYTES, InputFile, hash_blocks};
pub use digest::{digest_of, hash_keys};
pub use input::Input;
pub use table::IdSource;
pub use values::Element;

use crate::TableError;
use crate::error::distrusting;
use table::{Origin, Table};

/// The margins of every bound are proved up to this many dimensions.
pub const DIM_MAX: usize = 4096;

/// How an [`Input`] is to be read.
#[derive(Clone, Debug)]
pub struct InputOptions {
    /// The name of a table's column of ids.
    pub id_column: String,
    /// A column of lists, or else the names of a column for each coordinate, with commas between them.
    pub vector_column: String,
    /// Whether float64 may be rounded where that changes it.
    pub round_float64: bool,
    /// Arrays have no ids, so their rows are numbered, across all files, starting here.
    pub first_id: u64,
    /// Whether a table's rows are numbered too if its ids are strings or bytes, or if it has no column `id`
    /// and no other was named. The name `none` asks for that in any table.
    pub may_number_rows: bool,
    /// For cosine, every vector is read as a unit vector.
    pub metric: Metric,
    /// Whether opening a file that was written just now waits, for some milliseconds, until a further write would
    /// change its times. Only a caller that is the file's sole writer may turn this off.
    pub wait_for_clock_tick: bool,
}

impl Default for InputOptions {
    fn default() -> Self {
        Self {
            id_column: "id".into(),
            vector_column: "vector".into(),
            round_float64: false,
            first_id: 0,
            may_number_rows: false,
            metric: Metric::Euclidean,
            wait_for_clock_tick: true,
        }
    }
}

/// The inverse of [`crate::encode_shard`], for a shard's first `rows` rows, or all if it has fewer.
pub fn decode_shard_head(bytes: Bytes, rows: u64) -> Result<Points, TableError> {
    distrusting(|| {
        // A shard is not compressed, so its size bounds what a damaged footer can make us allocate.
        let values_max = bytes.len() as u64 / 4;
        let table = Table::open(Origin::Memory(bytes), &InputOptions::default())?;
        let dim = table.first_dim()?;
        table.check_dim(dim)?;
        if table.rows() * dim as u64 > values_max {
            return Err(crate::Problem::damaged("it claims more rows than it has room for"));
        }
        let rows = rows.min(table.rows());
        let mut points = Points::with_capacity(dim, rows as usize);
        table.read(0..rows, 0, false, &mut points)?;
        Ok(points)
    })
    .map_err(|problem| problem.in_file("a shard"))
}

/// The part of `wanted` that falls among `count` rows starting at `first`, counted from `first`.
fn overlap(wanted: &Range<u64>, first: u64, count: u64) -> Range<u64> {
    let within = |row: u64| row.saturating_sub(first).min(count);
    within(wanted.start)..within(wanted.end)
}

/// Those of some consecutive pieces that hold any of `wanted`, each with its own rows among them, counted from its first.
fn overlapping<T>(
    pieces: &[T],
    rows_of: fn(&T) -> &Range<u64>,
    wanted: Range<u64>,
) -> impl Iterator<Item = (&T, Range<u64>)> {
    let skipped = pieces.partition_point(|piece| rows_of(piece).end <= wanted.start);
    pieces[skipped..].iter().map_while(move |piece| {
        let &Range { start, end } = rows_of(piece);
        (start < wanted.end).then(|| (piece, overlap(&wanted, start, end - start)))
    })
}
