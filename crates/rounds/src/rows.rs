//! Writing finished lists as result rows.

use std::io::Write;

use kestrel_tables::{EncodedGroup, ResultWriter, Rows, Written, encode_group};
use kestrel_task::{JobSpec, Kind, Metric, Result, TaskError, TaskOutput};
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

    /// The same for a list in two slices, whose roots can be taken several at a time.
    #[inline]
    pub fn push_list(&mut self, id: u64, k: usize, slots: &[u32], squared: &[f64]) {
        assert_eq!([slots.len(), squared.len()], [k; 2], "a short list was about to be stored");
        let metric = self.metric;
        self.ids.push(id);
        self.slots.extend_from_slice(slots);
        self.distances.extend(squared.iter().map(|&squared| metric.distance(squared)));
    }

    fn rows<'a>(&'a self, spec: &JobSpec, dictionary: &'a [u64]) -> Rows<'a> {
        let (k, flip) = (spec.list_length(), spec.id_flip());
        Rows { k, flip, ids: &self.ids, slots: &self.slots, dictionary, distances: &self.distances }
    }
}

/// 32,768 rows at k = 20, which encode smallest.
pub fn group_rows(k: usize) -> usize {
    (20 << 15) / k.max(20)
}

/// Writes one file of all these groups.
pub fn write_groups<T: Sync>(
    context: Context,
    kind: Kind,
    dictionary: &[u64],
    groups: &[T],
    fill: impl Fn(&T) -> Group + Sync,
) -> Result<TaskOutput> {
    let mut writer = GroupWriter::new(context, kind);
    writer.write(dictionary, groups, fill)?;
    writer.finish()
}

/// Encodes a result file a few groups at a time, so that memory does not grow with it.
pub struct GroupWriter<'a> {
    context: Context<'a>,
    kind: Kind,
    /// Made for the first group, since a task without rows has no file.
    file: Option<ResultWriter<Box<dyn Write + Send + 'a>>>,
    /// The last wave of groups, which is written while the next is encoded.
    encoded: Vec<EncodedGroup>,
    /// The rows that went to the job's row sink in place of a file.
    sunk: Written,
}

impl<'a> GroupWriter<'a> {
    /// Starts this task's file of `kind`.
    pub fn new(context: Context<'a>, kind: Kind) -> Self {
        Self { context, kind, file: None, encoded: Vec::new(), sunk: Written::default() }
    }

    /// Appends what `fill` makes of each of `groups`, unless the file is not wanted. Slots are places in `dictionary`.
    pub fn write<T: Sync>(
        &mut self,
        dictionary: &[u64],
        groups: &[T],
        fill: impl Fn(&T) -> Group + Sync,
    ) -> Result<()> {
        let Self { context, kind, .. } = *self;
        if groups.is_empty() || !context.files.wants(kind) {
            return Ok(());
        }
        if let Some(sink) = context.files.row_sink() {
            let put = |group| -> Result<Written> {
                context.check_cancelled()?;
                let group = fill(group);
                sink.put(kind, &group.ids, &group.slots, dictionary, &group.distances);
                Ok(Written::of(group.rows(context.spec, dictionary)))
            };
            self.sunk =
                self.sunk + groups.par_iter().map(put).try_reduce(Written::default, |a, b| Ok(a + b))?;
            return Ok(());
        }
        if self.file.is_none() {
            let (sink, leaves_room) = (context.files.create(kind)?, context.files.leaves_room_for_scores());
            self.file = Some(ResultWriter::new(sink, leaves_room).map_err(storage)?);
        }
        let file = self.file.as_mut().expect("it was just made");
        for wave in groups.chunks(rayon::current_num_threads()) {
            context.check_cancelled()?;
            let encode = |group: Group| encode_group(group.rows(context.spec, dictionary));
            let write = || self.encoded.drain(..).try_for_each(|group| file.append(group));
            let (written, next) = rayon::join(write, || wave.par_iter().map(&fill).map(encode).collect());
            written.map_err(storage)?;
            self.encoded = next;
        }
        Ok(())
    }

    /// Ends the file.
    pub fn finish(self) -> Result<TaskOutput> {
        let mut written = self.sunk;
        if let Some(mut file) = self.file {
            self.encoded.into_iter().try_for_each(|group| file.append(group)).map_err(storage)?;
            written = file.finish().map_err(storage)?;
        }
        Ok(TaskOutput { rows: written.rows, digest: written.digest, ..TaskOutput::default() })
    }
}

fn storage(error: std::io::Error) -> TaskError {
    TaskError::Storage(error.to_string())
}
