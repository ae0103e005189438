//! Typed access to the files between tasks.
//!
//! A file holds at most one *block* under each key, and a block is one message of the file's type, serialised by
//! `postcard` into a column of bytes. The key is the reading task's index in a shuffle, and the writer's choice in state.

use std::marker::PhantomData;
use std::sync::{Arc, LazyLock};

use arrow_array::cast::AsArray;
use arrow_array::types::UInt8Type;
use arrow_array::{RecordBatch, UInt8Array};
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{BATCH_BYTES_MAX, Files, Kind, Result, Section, TaskError};

/// A kind of file, with the type of its blocks. [`crate::messages`] declares them all.
pub struct Channel<T> {
    /// The kind by which the job's graph knows these files.
    pub kind: Kind,
    message: PhantomData<fn() -> T>,
}

impl<T: Serialize + DeserializeOwned + Send> Channel<T> {
    pub(crate) const fn new(kind: Kind) -> Self {
        Self { kind, message: PhantomData }
    }

    /// Writes this task's whole file. Keys must strictly ascend. With no blocks there is no file.
    pub fn write(&self, files: &dyn Files, blocks: impl IntoIterator<Item = (u32, T)>) -> Result<()> {
        files.write(self.kind, blocks.into_iter().flat_map(Self::encode).collect())
    }

    /// The same for a file that may be larger than the task's memory. It stops at the first block that cannot be made.
    pub fn write_each(
        &self,
        files: &dyn Files,
        blocks: impl Iterator<Item = Result<(u32, T)>>,
    ) -> Result<()> {
        let mut outcome = Ok(());
        let made = blocks.map_while(|block| block.map_err(|error| outcome = Err(error)).ok());
        files.write_each(self.kind, &mut made.fuse().flat_map(Self::encode))?;
        outcome
    }

    fn encode((key, message): (u32, T)) -> impl Iterator<Item = (u32, RecordBatch)> {
        let size = postcard::experimental::serialized_size(&message).expect("messages are plain data");
        let bytes = postcard::to_extend(&message, Vec::with_capacity(size)).expect("a vector can grow");
        block_batches(bytes).map(move |batch| (key, batch))
    }

    /// The blocks under `key` in this task's inputs, each with the index of the task that wrote it, ascending.
    pub fn read(&self, files: &dyn Files, key: u32) -> Result<Vec<(u32, T)>> {
        let blocks = self.read_encoded(files, key)?;
        blocks.into_par_iter().map(|block| Ok((block[0].from, self.decode(block)?))).collect()
    }

    /// Each block owns its bytes, so that they are freed as soon as it has been decoded.
    fn read_encoded(&self, files: &dyn Files, key: u32) -> Result<Vec<Vec<Section>>> {
        Ok(files.read(self.kind, key)?.chunk_by(|a, b| a.from == b.from).map(<[Section]>::to_vec).collect())
    }

    /// The block under `key`, where at most one of this task's inputs can hold one.
    pub fn read_one(&self, files: &dyn Files, key: u32) -> Result<Option<T>> {
        let mut blocks = self.read(files, key)?;
        let block = blocks.pop().map(|(_, message)| message);
        if blocks.is_empty() { Ok(block) } else { Err(self.malformed()) }
    }

    /// The blocks under the consecutive keys from `first` on, decoding one key at a time.
    pub fn read_numbered(&self, files: &dyn Files, first: u32) -> Result<Vec<T>> {
        let mut messages = Vec::new();
        for key in first.. {
            let blocks = self.read(files, key)?;
            if blocks.is_empty() {
                break;
            }
            messages.extend(blocks.into_iter().map(|(_, message)| message));
        }
        Ok(messages)
    }

    /// The error for a block that its producer cannot have written.
    pub fn malformed(&self) -> TaskError {
        TaskError::Malformed(format!("block of {:?}", self.kind))
    }

    fn decode(&self, sections: Vec<Section>) -> Result<T> {
        let message = match &sections[..] {
            [only] => postcard::from_bytes(block_bytes(&only.batch)?),
            _ => {
                let pieces: Result<Vec<_>> =
                    sections.iter().map(|section| block_bytes(&section.batch)).collect();
                let bytes = pieces?.concat();
                // Or the block would be held three times.
                drop(sections);
                postcard::from_bytes(&bytes)
            }
        };
        message.map_err(|_| self.malformed())
    }
}

/// A block's bytes, cut into as many batches as they need, each well under [`BATCH_BYTES_MAX`].
fn block_batches(bytes: Vec<u8>) -> impl Iterator<Item = RecordBatch> {
    static SCHEMA: LazyLock<SchemaRef> =
        LazyLock::new(|| Arc::new(Schema::new(vec![Field::new("block", DataType::UInt8, false)])));
    let (length, bytes, step) = (bytes.len(), UInt8Array::from(bytes), BATCH_BYTES_MAX / 4);
    (0..length.max(1)).step_by(step).map(move |start| {
        let piece = Arc::new(bytes.slice(start, step.min(length - start)));
        RecordBatch::try_new(Arc::clone(&SCHEMA), vec![piece]).expect("the column is of bytes")
    })
}

/// The bytes of a block, or of a piece of one, that a batch holds.
pub fn block_bytes(batch: &RecordBatch) -> Result<&[u8]> {
    let bytes = batch.columns().first().and_then(|column| column.as_primitive_opt::<UInt8Type>());
    bytes.map(|bytes| &bytes.values()[..]).ok_or_else(|| TaskError::Malformed("block".to_owned()))
}

/// For `#[serde(with = "raw")]`: stores a vector of numbers as its little-endian bytes, in one copy.
pub mod raw {
    use bytemuck::Pod;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    const _: () = assert!(cfg!(target_endian = "little"));

    /// Writes the values' bytes.
    pub fn serialize<T: Pod, S: Serializer>(values: &[T], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytemuck::cast_slice(values))
    }

    /// Copies the bytes to a vector that is aligned for its values.
    pub fn deserialize<'de, T: Pod, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<T>, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        match bytes.len() % size_of::<T>() {
            0 => Ok(bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned).collect()),
            _ => Err(D::Error::custom("the last value is cut short")),
        }
    }
}
