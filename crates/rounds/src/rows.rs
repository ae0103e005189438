//! Writing finished lists as result rows.

use std::io::Write;

use kestrel_tables::{EncodedGroup, Listed, ResultWriter, Rows, Written, encode_group};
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
            slots: Vec::with_capacity(rows * k + 1),
            distances: Vec::with_capacity(rows * k + 1),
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

    /// The same for a list that is among these `slots`, whose distances have these `bits`, and which have these `places`
    /// in ascending order. Those from the k-th place on are left out.
    #[inline(always)]
    pub fn push_ranked(
        &mut self,
        id: u64,
        k: usize,
        slots: impl Iterator<Item = u32>,
        bits: &[u32],
        places: &[u32],
    ) {
        assert!(places.len() >= k, "a short list was about to be stored");
        let start = self.slots.len();
        self.ids.push(id);
        // All that are left out go to one spare place, which takes no branch.
        self.slots.resize(start + k + 1, 0);
        self.distances.resize(start + k + 1, 0.0);
        let (list, distances, mut at) = (&mut self.slots[start..], &mut self.distances[start..], 0);
        slots.for_each(|slot| {
            let place = k.min(places[at] as usize);
            (list[place], distances[place]) = (slot, f32::from_bits(bits[at]));
            at += 1;
        });
        self.slots.pop();
        self.distances.pop();
    }

    /// The same for a list whose distances are known as the result has them.
    #[inline]
    pub fn push_stored(&mut self, id: u64, k: usize, slots: &[u32], bits: &[u32]) {
        assert_eq!([slots.len(), bits.len()], [k; 2], "a short list was about to be stored");
        self.ids.push(id);
        self.slots.extend_from_slice(slots);
        self.distances.extend_from_slice(bytemuck::cast_slice(bits));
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
        self.write_and_observe(dictionary, groups, fill, |_, _, _| ()).map(drop)
    }

    /// The same, and returns what `observe` makes of each group, even if the file is not wanted. The job must have no row sink.
    pub fn write_and_observe<T: Sync, U: Send>(
        &mut self,
        dictionary: &[u64],
        groups: &[T],
        fill: impl Fn(&T) -> Group + Sync,
        observe: impl Fn(&T, &Group, Listed) -> U + Sync,
    ) -> Result<Vec<U>> {
        let Self { context, kind, .. } = *self;
        let mut observed = Vec::with_capacity(groups.len());
        if self.file.is_none() && !groups.is_empty() && context.files.wants(kind) {
            let (sink, leaves_room) = (context.files.create(kind)?, context.files.leaves_room_for_scores());
            self.file = Some(ResultWriter::new(sink, leaves_room).map_err(storage)?);
        }
        let encode = |each: &T| {
            let group = fill(each);
            let mut encoded = encode_group(group.rows(context.spec, dictionary));
            (observe(each, &group, std::mem::take(&mut encoded.listed)), encoded)
        };
        for wave in groups.chunks(rayon::current_num_threads()) {
            context.check_cancelled()?;
            let write = || match &mut self.file {
                Some(file) => self.encoded.drain(..).try_for_each(|group| file.append(group)),
                None => Ok(()),
            };
            let (written, (seen, next)): (_, (Vec<_>, _)) =
                rayon::join(write, || wave.par_iter().map(encode).unzip());
            written.map_err(storage)?;
            observed.extend(seen);
            self.encoded = next;
        }
        Ok(observed)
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
