//! Writing finished lists as result rows.

use kestrel_tables::{ResultWriter, Rows, Written, encode_group};
use kestrel_task::{Facts, Kind, Metric, Result, TaskError};
use rayon::prelude::*;

use crate::Context;

/// The rows of one Parquet row group. Neighbours are slots of the file's dictionary.
pub struct Group {
    pub ids: Vec<u64>,
    pub slots: Vec<u32>,
    pub distances: Vec<f32>,
    pub metric: Metric,
}

impl Group {
    /// Makes room for `rows` lists of `k`.
    pub fn with_capacity(rows: usize, k: usize, metric: Metric) -> Self {
        Self {
            metric,
            ids: Vec::with_capacity(rows),
            slots: Vec::with_capacity(rows * k),
            distances: Vec::with_capacity(rows * k),
        }
    }

    /// Adds the final list of point `id`, as squared distances and slots.
    #[inline]
    pub fn push(&mut self, id: u64, k: usize, list: impl ExactSizeIterator<Item = (f64, u32)> + Clone) {
        assert_eq!(list.len(), k, "a short list was about to be stored");
        self.ids.push(id);
        self.slots.extend(list.clone().map(|(_, slot)| slot));
        self.distances.extend(list.map(|(squared, _)| self.metric.distance(squared)));
    }

    fn rows<'a>(&'a self, k: usize, dictionary: &'a [u64]) -> Rows<'a> {
        Rows { k, ids: &self.ids, slots: &self.slots, dictionary, distances: &self.distances }
    }
}

/// 32,768 rows at k = 20, which encode smallest.
pub fn group_rows(k: usize) -> usize {
    (20 << 15) / k.max(20)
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
    if let Some(sink) = context.files.row_sink() {
        let put = |group| -> Result<Written> {
            context.check_cancelled()?;
            let group = fill(group);
            sink.put(kind, &group.ids, &group.slots, dictionary, &group.distances);
            Ok(Written::of(group.rows(k, dictionary)))
        };
        let written = groups.par_iter().map(put).try_reduce(Written::default, |a, b| Ok(a + b))?;
        return Ok(Facts { rows: written.rows, digest: written.digest, ..Facts::default() });
    }
    let (sink, leaves_room) = (context.files.create(kind)?, context.files.leaves_room_for_scores());
    let mut writer = ResultWriter::new(sink, leaves_room).map_err(storage)?;
    let mut encoded = Vec::new();
    for wave in groups.chunks(rayon::current_num_threads()) {
        if context.files.cancelled() {
            return Err(TaskError::Cancelled);
        }
        let encode = |group: Group| encode_group(group.rows(k, dictionary));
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
