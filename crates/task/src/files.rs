//! A task's only window on the world.

use std::any::Any;
use std::fs::File;
use std::io::Write;
use std::sync::Arc;

use arrow_array::RecordBatch;
use bytes::Bytes;
use kestrel_search::Points;

use crate::{Kind, Result, TaskError};

/// Tasks cut what they write into batches no larger than this, so that a store can bound its buffers.
pub const BATCH_BYTES_MAX: usize = 16 << 20;

/// One record batch of an input file.
#[derive(Clone, Debug)]
pub struct Section {
    /// The index of the task that wrote it.
    pub from: u32,
    /// The batch itself.
    pub batch: RecordBatch,
}

/// A result file that is read back.
pub enum RowsFile {
    /// The whole file, as it came from a store.
    InMemory(Bytes),
    /// Only the columns that a task needs are then read, by the threads that decode them.
    OnDisk(File),
}

/// What a task made of one of its input files, kept for later tasks. See [`Files::cached`].
pub type Cached = Arc<dyn Any + Send + Sync>;

/// Takes back the bytes that were given to [`Files::set_aside`].
pub type SetAside<'a> = Box<dyn FnOnce() -> Result<Vec<u8>> + 'a>;

/// Memory that takes result rows in place of a file.
pub trait RowSink: Sync {
    /// Takes the lists of `ids`, all of one length. A neighbour's id is `dictionary[slot]`.
    fn put(&self, kind: Kind, ids: &[u64], slots: &[u32], dictionary: &[u64], distances: &[f32]);
}

/// The inputs and outputs of one attempt at one task. The executor counts every byte that passes.
pub trait Files: Sync {
    /// The validated points of this task's shard, always in the same order.
    fn shard(&self) -> Result<Points>;

    /// The ids of those points.
    fn shard_ids(&self) -> Result<Vec<u64>> {
        Ok(self.shard()?.ids)
    }

    /// One in [`crate::PRESAMPLE_STRIDE`] of the shard's points, each as likely as any other, and always the same ones.
    fn presample(&self) -> Result<Points> {
        self.shard().map(crate::presample_of)
    }

    /// Every batch filed under `key` in this task's inputs of `kind`, ordered by writer and then as written.
    fn read(&self, kind: Kind, key: u32) -> Result<Vec<Section>>;

    /// What `load` makes of this task's one file of `kind`, or what it made for an earlier task of this
    /// worker that had the same file. A hit reads nothing, and so counts nothing.
    ///
    /// The value must depend on nothing but that file and the job, and every stage must load a kind in the
    /// same way. The stage that writes the file may offer the value too, to spare its readers the decoding.
    fn cached(&self, _kind: Kind, load: &mut dyn FnMut() -> Result<Cached>) -> Result<Cached> {
        load()
    }

    /// This task's own [`crate::Class::Result`] input of `kind`, if there is one.
    fn read_rows(&self, kind: Kind) -> Result<Option<RowsFile>>;

    /// Whether result files get a blank column, which the executor fills from their files of scores.
    fn leaves_room_for_scores(&self) -> bool {
        false
    }

    /// False for an output that an earlier attempt stored safely. The task may then skip the work
    /// behind it; if it writes it anyway, the executor discards it.
    fn wants(&self, kind: Kind) -> bool;

    /// Writes a whole Arrow file: batches of one schema, each under a key, keys ascending.
    /// With no batches, there is no file.
    fn write(&self, kind: Kind, sections: Vec<(u32, RecordBatch)>) -> Result<()>;

    /// The same for a file that may be larger than the task's memory. Each batch is stored before the next is made.
    fn write_each(&self, kind: Kind, sections: &mut dyn Iterator<Item = (u32, RecordBatch)>) -> Result<()> {
        self.write(kind, sections.collect())
    }

    /// Opens a [`crate::Class::Result`] file, which the task fills with Parquet. It counts as written
    /// once the task has dropped the writer and returned success.
    fn create(&self, kind: Kind) -> Result<Box<dyn Write + Send + '_>>;

    /// Keeps bytes for this attempt alone, on its own disk if it has one. They are no output, and go when it ends.
    fn set_aside(&self, bytes: Vec<u8>) -> Result<SetAside<'_>> {
        Ok(Box::new(move || Ok(bytes)))
    }

    /// Where result rows go instead of [`Files::create`], if the caller wants them in memory.
    fn row_sink(&self) -> Option<&dyn RowSink> {
        None
    }

    /// Tells a person who is watching how far the task's long search has got. It is called often, and must be cheap.
    fn searched(&self, _percent: u8) {}

    /// Long loops poll this, and return [`crate::TaskError::Cancelled`].
    fn cancelled(&self) -> bool;
}

impl dyn Files + '_ {
    /// [`Files::cached`], for a value of a known type.
    pub fn cached_as<T: Any + Send + Sync>(
        &self,
        kind: Kind,
        load: impl FnOnce() -> Result<T>,
    ) -> Result<Arc<T>> {
        let mut load = Some(load);
        let value = self.cached(kind, &mut || Ok(Arc::new(load.take().expect("it is loaded once")()?)))?;
        value.downcast().map_err(|_| TaskError::Malformed(format!("cache: {kind:?} was loaded as two types")))
    }
}
