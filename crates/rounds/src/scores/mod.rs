//! Outlier scores and groups of near-duplicates, from the stored lists. `docs/scores.md` defines them.
//!
//! ```text
//! score-ask      names the foreign points in a region's lists to their owners      census.rs, exchange.rs, fingerprints.rs
//! score-scale    one task: finds the job's usual k-distance                        ranks.rs
//! score-answer   tells the askers those points' k-distances                        exchange.rs
//! score-measure  reads the lists, and tells owners what they say of their points   measure.rs, duplicates.rs
//! score-combine  finishes each point's measures, and counts their values           measure.rs, lof.rs
//! score-rank     one task: adds up the counts, and the groups of near-duplicates   ranks.rs, groups.rs
//! scores         stores each point's score and reason, and its group               ranks.rs
//! ```
//!
//! No score depends on where regions end. A neighbour's k-distance is rounded alike whether or not it travelled,
//! and whatever is gathered from many lists is a count or a flag. The stages start from result files, which are on
//! two hosts already, so losing a node while scoring repeats no search.

mod anchors;
mod census;
mod duplicates;
mod exchange;
mod fingerprints;
mod groups;
mod lof;
mod measure;
mod number_table;
mod ranks;
mod wants;

use std::ops::Range;

use kestrel_tables::StoredRows;
use kestrel_task::{Channel, Kind, Metric, Result, RowsFile, Scoring, TaskError};
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use anchors::Anchors;
pub use exchange::{answer, ask};
pub use measure::{combine, measure};
pub use ranks::{rank, scale, score_excess, scores};
pub use wants::Wants;

use crate::Context;

/// A region's result files. Its points are numbered through them in this order.
const ROWS: [Kind; 2] = [Kind::HomeRows, Kind::FinishRows];

/// One row group of one of the region's result files.
struct RowGroup<'a> {
    kind: Kind,
    file: &'a StoredRows,
    number: usize,
    /// The region's numbers for its rows.
    rows: Range<usize>,
}

fn open_rows(context: Context) -> Result<Vec<(Kind, StoredRows)>> {
    let mut files = Vec::new();
    for kind in ROWS {
        let rows = match context.files.read_rows(kind)? {
            Some(RowsFile::InMemory(bytes)) => StoredRows::in_memory(bytes),
            Some(RowsFile::OnDisk(file)) => StoredRows::on_disk(file),
            None => continue,
        };
        files.push((kind, rows.map_err(damaged)?));
    }
    Ok(files)
}

fn row_groups(files: &[(Kind, StoredRows)]) -> Vec<RowGroup<'_>> {
    let (mut groups, mut first) = (Vec::new(), 0);
    for (kind, file) in files {
        for (number, rows) in file.groups().into_iter().enumerate() {
            groups.push(RowGroup { kind: *kind, file, number, rows: first..first + rows });
            first += rows;
        }
    }
    groups
}

/// The one block under key 0, or an empty message if the file was not written.
fn read_state<T: Default + Send + Serialize + DeserializeOwned>(
    context: Context,
    channel: Channel<T>,
) -> Result<T> {
    Ok(channel.read_one(context.files, 0)?.unwrap_or_default())
}

fn scoring(context: Context) -> Scoring {
    context.spec.scores.expect("only a job with scores has these stages")
}

/// A ratio of lengths, as one of the job's distances. A cosine distance goes as the square of a length.
fn in_metric(context: Context, ratio: f32) -> f32 {
    if context.spec.metric == Metric::Cosine { ratio * ratio } else { ratio }
}

/// An unstable sort. On one thread the standard library's is faster than rayon's.
fn sort_by_key<T: Send, K: Ord>(values: &mut [T], key: impl Fn(&T) -> K + Sync) {
    match rayon::current_num_threads() {
        1 => values.sort_unstable_by_key(key),
        _ => values.par_sort_unstable_by_key(key),
    }
}

/// The refusal of points whose scores would not follow their definition, since float32 cannot hold `what`.
fn out_of_range(what: &str) -> TaskError {
    TaskError::BadInput(format!(
        "float32 cannot hold {what}, so the scores would be wrong; scale the points, or drop or clip the extreme values"
    ))
}

fn damaged(error: impl std::fmt::Display) -> TaskError {
    TaskError::Malformed(format!("result file: {error}"))
}
