//! Writing finished lists as result rows.

use kestrel_tables::{ResultWriter, Rows, encode_group};
use kestrel_task::{Facts, Kind, Result, TaskError};
use rayon::prelude::*;

use crate::Context;
use crate::lists::Neighbourhoods;

/// The rows of one Parquet row group. Neighbours are slots of the file's dictionary.
pub struct Group {
    pub ids: Vec<u64>,
    pub slots: Vec<u32>,
    pub distances: Vec<f32>,
}

/// 32,768 rows at k = 20, which encode smallest.
pub fn group_rows(k: usize) -> usize {
    (20 << 15) / k.max(20)
}

/// Stores the lists of `rows`, which no later round can change.
pub fn settle(
    context: Context,
    kind: Kind,
    ids: &[u64],
    lists: &Neighbourhoods,
    rows: &[u32],
) -> Result<Facts> {
    let k = context.spec.list_length();
    assert!(rows.iter().all(|&row| lists.is_full(row as usize)), "a short list was about to be stored");
    let groups: Vec<_> = rows.chunks(group_rows(k)).collect();
    write_groups(context, kind, &lists.ids, &groups, |rows| {
        let mut group = Group {
            ids: rows.iter().map(|&row| ids[row as usize]).collect(),
            slots: Vec::with_capacity(rows.len() * k),
            distances: Vec::with_capacity(rows.len() * k),
        };
        for &row in *rows {
            let (slots, squared) = lists.row(row as usize);
            group.slots.extend_from_slice(slots);
            group.distances.extend(squared.iter().map(|squared| squared.sqrt() as f32));
        }
        group
    })
}

/// Encodes a few groups at a time, so that memory does not grow with the file.
pub fn write_groups<T: Sync>(
    context: Context,
    kind: Kind,
    dictionary: &[u64],
    groups: &[T],
    fill: impl Fn(&T) -> Group + Sync,
) -> Result<Facts> {
    if groups.is_empty() || !context.files.wants(kind) {
        return Ok(Facts::default());
    }
    let storage = |error: std::io::Error| TaskError::Storage(error.to_string());
    let k = context.spec.list_length();
    let (sink, leaves_room) = (context.files.create(kind)?, context.files.leaves_room_for_scores());
    let mut writer = ResultWriter::new(sink, leaves_room).map_err(storage)?;
    let mut encoded = Vec::new();
    for wave in groups.chunks(rayon::current_num_threads()) {
        if context.files.cancelled() {
            return Err(TaskError::Cancelled);
        }
        let encode = |Group { ids, slots, distances }| {
            encode_group(Rows { k, ids: &ids, slots: &slots, dictionary, distances: &distances })
        };
        // One thread writes the last wave while the others encode this one.
        let write = || encoded.drain(..).try_for_each(|group| writer.append(group));
        let (written, next) = rayon::join(write, || wave.par_iter().map(&fill).map(encode).collect());
        written.map_err(storage)?;
        encoded = next;
    }
    encoded.into_iter().try_for_each(|group| writer.append(group)).map_err(storage)?;
    let written = writer.finish().map_err(storage)?;
    Ok(Facts { rows: written.rows, digest: written.digest, ..Facts::default() })
}
