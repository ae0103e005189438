//! A task's only window on the world.

use std::fs::File;
use std::io::Write;

use arrow_array::RecordBatch;
use bytes::Bytes;
use kestrel_search::Points;

use crate::{Kind, Result};

/// Tasks cut what they write into batches no larger than this, so that a store can bound its buffers.
pub const BATCH_BYTES_MAX: usize = 16 << 20;

/// One record batch of an input file.
#[derive(Clone, Debug)]
pub struct Section {
    /// The index of the task that wrote it.
    pub from: u32,
    pub batch: RecordBatch,
}

/// A result file that is read back.
pub enum RowsFile {
    InMemory(Bytes),
    /// Only the columns that a task needs are then read, by the threads that decode them.
    OnDisk(File),
}

/// The inputs and outputs of one attempt at one task. The executor counts every byte that passes.
pub trait Files: Sync {
    /// The validated points of this task's shard, always in the same order.
    fn shard(&self) -> Result<Points>;

    /// One in [`crate::GLIMPSE_STRIDE`] of the shard's points, each as likely as any other, and always the same ones.
    fn glimpse(&self) -> Result<Points> {
        self.shard().map(crate::glimpse_of)
    }

    /// Every batch filed under `key` in this task's inputs of `kind`, ordered by writer and then as written.
    fn read(&self, kind: Kind, key: u32) -> Result<Vec<Section>>;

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

    /// Opens a [`crate::Class::Result`] file, which the task fills with Parquet. It counts as written
    /// once the task has dropped the writer and returned success.
    fn create(&self, kind: Kind) -> Result<Box<dyn Write + Send + '_>>;

    /// Long loops poll this, and return [`crate::TaskError::Cancelled`].
    fn cancelled(&self) -> bool;
}
