//! What can be wrong with input, each worded as one line with its remedy.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use kestrel_task::TaskError;
use parquet::errors::ParquetError;

use crate::{DIM_MAX, IdType};

/// A problem, and the file that has it. It prints as one line.
#[derive(Debug, thiserror::Error)]
#[error("{file}: {problem}")]
pub struct TableError {
    /// The file's path, or a name for rows in memory.
    pub file: String,
    /// What is wrong with it.
    pub problem: Problem,
}

/// What is wrong with a file.
/// Rows count from 0 within their file.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its case and its fields mean")]
pub enum Problem {
    #[error("no such file or folder; check the path")]
    Missing,
    #[error("cannot be read ({0}); check the path and its permissions")]
    Unreadable(std::io::Error),
    #[error("was changed or removed while it was in use; start again once nothing writes to it")]
    Changed,
    #[error("cannot hold the ids while they are checked ({0}); free some space, or set TMPDIR")]
    NoRoomForIds(std::io::Error),
    #[error("is {0}, which is not read; convert it to Parquet, CSV, .npy, .fvecs or .fbin")]
    Format(&'static str),
    #[error(
        "is not Parquet or .npy, and its name does not say which numbers it holds; \
         end the name with .fbin, .f16bin, .u8bin, .i8bin, .fvecs or .bvecs"
    )]
    UnknownMatrix,
    #[error("has no rows; give at least one point")]
    NoRows,
    #[error("is truncated, damaged, or neither Parquet nor .npy ({0}); write or copy it again")]
    Damaged(String),
    #[error("has no column \"{name}\", only {found}; name the right one with --{role}-column")]
    NoColumn { role: &'static str, name: String, found: String },
    #[error("may have column \"{name}\" as {found}; name the right one with --{role}-column")]
    Ambiguous { role: &'static str, name: String, found: String },
    #[error(
        "column \"{0}\" does not hold integers; ids must be integers or strings, \
         unless --id-column none numbers the rows"
    )]
    IdType(String),
    #[error("does not hold its ids as {other} does; give column \"{column}\" one type in every file")]
    OtherIds { column: String, other: String },
    #[error(
        "column \"{0}\" is not a list of float32, or of other floats or 8-bit integers; cast it to list<float32>"
    )]
    VectorType(String),
    #[error("column \"{0}\" does not hold floats or integers; cast it to float32, or leave it out")]
    FeatureType(String),
    #[error(
        "column \"{0}\" is a time, a duration, a Period of pandas or another library's type; \
         convert it to a plain number, in one unit everywhere"
    )]
    Unit(String),
    #[error("holds {0}; save a two-dimensional array of float32, one row for each point")]
    ArrayType(String),
    #[error("has vectors of {0} dimensions; from 1 to {DIM_MAX} are supported")]
    Dimension(u64),
    #[error("row {row} has {found} values, but the first vector has {dim}; give all the same dimension")]
    Ragged { row: u64, found: usize, dim: usize },
    #[error("row {0} has a null id; drop the row or give it an id")]
    NullId(u64),
    #[error("row {0} has a vector that is null, is empty or holds a null; drop the row or fill it in")]
    NullVector(u64),
    #[error("row {0} is a sparse vector of Spark ML; convert the column with vector_to_array")]
    SparseVector(u64),
    #[error("has tensors with permuted axes; make them from np.ascontiguousarray of the array")]
    PermutedTensors,
    #[error("is several Parquet files joined end to end; give each as a file of its own")]
    Joined,
    #[error("has ids of 2^63 or more, and {0} has negative ones; no type holds both, so cast them to one")]
    MixedSigns(String),
    #[error("row {row} (id {id}) holds {value}; drop the row or replace the value with a finite one")]
    NotFinite { row: u64, id: i128, value: f64 },
    #[error("row {row} (id {id}) holds {value:e}, too large for float32; scale the vectors down")]
    TooLarge { row: u64, id: i128, value: f64 },
    #[error(
        "row {row} (id {id}) holds the float64 {value:?}, which float32 cannot hold exactly; \
         cast to float32, or allow rounding with --round-float64 (in Python, round_float64=True)"
    )]
    Inexact { row: u64, id: i128, value: f64 },
    #[error("row {row} (id {id}) is a zero vector, which has no cosine distance; drop the row")]
    ZeroVector { row: u64, id: i128 },
    #[error(
        "row {row} repeats id {id}, from row {first_row} of {first_file}; give each point its own id, \
         or number the rows with --id-column none"
    )]
    RepeatedId { row: u64, id: i128, first_row: u64, first_file: String },
}

impl Problem {
    pub(crate) fn damaged(reason: impl ToString) -> Self {
        Self::Damaged(reason.to_string())
    }

    /// Reads any id that it names, which was taken for a `u64`, as one of `id_type`.
    pub(crate) fn with_id_type(mut self, id_type: IdType) -> Self {
        if let Self::NotFinite { id, .. }
        | Self::TooLarge { id, .. }
        | Self::Inexact { id, .. }
        | Self::ZeroVector { id, .. }
        | Self::RepeatedId { id, .. } = &mut self
            && id_type.is_signed
        {
            *id = (*id as i64).into();
        }
        self
    }

    pub(crate) fn in_file(self, file: impl ToString) -> TableError {
        TableError { file: file.to_string(), problem: self }
    }
}

impl From<std::io::Error> for Problem {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::NotFound => Self::Missing,
            _ if error.raw_os_error().is_some() => Self::Unreadable(error),
            _ => Self::damaged(error),
        }
    }
}

impl From<ParquetError> for Problem {
    fn from(error: ParquetError) -> Self {
        Self::damaged(error)
    }
}

impl From<TableError> for TaskError {
    fn from(error: TableError) -> Self {
        TaskError::BadInput(error.to_string())
    }
}

/// Runs a parser over outside bytes. Some decoders of the `parquet` crate panic on a damaged page;
/// that is a fault of the file, so it is reported as one and nothing is printed.
pub(crate) fn distrusting<T>(parse: impl FnOnce() -> Result<T, Problem>) -> Result<T, Problem> {
    thread_local!(static IS_PARSING: Cell<bool> = const { Cell::new(false) });
    static QUIET_HOOK: Once = Once::new();
    QUIET_HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !IS_PARSING.get() {
                report(panic);
            }
        }));
    });
    let was_parsing = IS_PARSING.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(parse));
    IS_PARSING.set(was_parsing);
    outcome.unwrap_or_else(|_| Err(Problem::damaged("it cannot be decoded")))
}
