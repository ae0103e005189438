//! The Local Outlier Factor (Breunig et al., 2000), from the stored lists.
//!
//! ```text
//! radius(o) = distance to o's k-th neighbour                         stage radii
//! spread(p) = mean over p's neighbours o of max(|p - o|, radius(o))  stage spreads
//! lof(p)    = mean over p's neighbours o of spread(p) / spread(o)    stage scores
//! ```
//!
//! A spread is the inverse of the paper's density. Regions exchange one id and two floats for each point
//! that is in another's lists. The stages read the result files, which are on two hosts already, so losing
//! a node while scoring repeats no search.

mod factor;
mod radii;
mod spreads;
mod wants;

use kestrel_tables::StoredRows;
use kestrel_task::{Kind, Result, RowsFile, TaskError};

pub use factor::{scores, write_scores};
pub use radii::radii;
pub use spreads::spreads;
pub use wants::Wants;

use crate::Context;

/// A region's result files. Its points are numbered through them in this order.
const ROWS: [Kind; 2] = [Kind::HomeRows, Kind::FinishRows];

/// One row group of one of the region's result files.
struct Group<'a> {
    kind: Kind,
    file: &'a StoredRows,
    number: usize,
    /// The region's numbers for its rows.
    rows: std::ops::Range<usize>,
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

fn groups(files: &[(Kind, StoredRows)]) -> Vec<Group<'_>> {
    let (mut groups, mut first) = (Vec::new(), 0);
    for (kind, file) in files {
        for (number, rows) in file.groups().into_iter().enumerate() {
            groups.push(Group { kind: *kind, file, number, rows: first..first + rows });
            first += rows;
        }
    }
    groups
}

fn damaged(error: impl std::fmt::Display) -> TaskError {
    TaskError::Malformed(format!("result file: {error}"))
}
