//! Finding one point's row in a result file, so that a lookup moves a row instead of the file.

use std::io::{self, Read};
use std::sync::{Arc, Mutex};

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, UInt64Type};
use arrow_array::{ArrowPrimitiveType, RecordBatch};
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use serde::{Deserialize, Serialize};

use crate::file::StoredFile;
use crate::frame::CHUNK_BYTES;
use crate::{Checksum, ErrorKind, Folder, Name, Result, StoreError};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub neighbors: Vec<u64>,
    /// As bits: JSON has no infinity.
    pub distance_bits: Vec<u32>,
}

impl Folder {
    /// Reads the files' ids, and the rest of only the row that matches.
    pub fn find_row(&self, files: &[(Name, Checksum)], id: u64) -> Result<Option<Row>> {
        for (name, checksum) in files {
            let stored = self.open_file(name, Some(*checksum))?;
            stored.expect_blob()?;
            let blob = BlobCursor { blob: Arc::new(Blob { stored, state: Mutex::default() }), offset: 0 };
            let found = find_in(&blob, id).map_err(|error| {
                let failure = blob.blob.state.lock().unwrap().failure.take();
                failure.unwrap_or_else(|| ErrorKind::Invalid.because(error).about(name))
            })?;
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }
}

fn find_in(blob: &BlobCursor, id: u64) -> parquet::errors::Result<Option<Row>> {
    let not_a_result = || ParquetError::General("not a result file".into());
    let metadata = ArrowReaderMetadata::load(blob, Default::default())?;
    let group_reader = |group| {
        ParquetRecordBatchReaderBuilder::new_with_metadata(blob.clone(), metadata.clone())
            .with_row_groups(vec![group])
    };
    for group in 0..metadata.metadata().num_row_groups() {
        let only_ids = ProjectionMask::columns(metadata.parquet_schema(), ["id"]);
        let mut rows_before = 0;
        for batch in group_reader(group).with_projection(only_ids).with_batch_size(1 << 16).build()? {
            let batch = batch?;
            let ids = batch.columns().first().and_then(|ids| ids.as_primitive_opt::<UInt64Type>());
            if let Some(row) = ids.ok_or_else(not_a_result)?.values().iter().position(|&other| other == id) {
                let mut rows = group_reader(group).with_offset(rows_before + row).with_limit(1).build()?;
                let row = rows.next().ok_or_else(not_a_result)??;
                let neighbors = first_list::<UInt64Type>(&row, "neighbors").ok_or_else(not_a_result)?;
                let distances = first_list::<Float32Type>(&row, "distances").ok_or_else(not_a_result)?;
                return Ok(Some(Row {
                    neighbors,
                    distance_bits: distances.into_iter().map(f32::to_bits).collect(),
                }));
            }
            rows_before += batch.num_rows();
        }
    }
    Ok(None)
}

fn first_list<T: ArrowPrimitiveType>(batch: &RecordBatch, column: &str) -> Option<Vec<T::Native>> {
    let list = batch.column_by_name(column)?.as_list_opt::<i32>()?.value(0);
    Some(list.as_primitive_opt::<T>()?.values().to_vec())
}

struct Blob {
    stored: StoredFile,
    state: Mutex<BlobState>,
}

#[derive(Default)]
struct BlobState {
    /// Parquet reads a page's header a few bytes at a time.
    last_chunk: Option<(usize, Bytes)>,
    /// Parquet's errors keep only the text of ours.
    failure: Option<StoreError>,
}

/// Verified random access to a blob.
#[derive(Clone)]
struct BlobCursor {
    blob: Arc<Blob>,
    offset: u64,
}

impl Read for BlobCursor {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let Blob { stored, state } = &*self.blob;
        let (position, within) = (self.offset as usize / CHUNK_BYTES, self.offset as usize % CHUNK_BYTES);
        if position >= stored.index.entries.len() {
            return Ok(0);
        }
        let mut state = state.lock().unwrap();
        let chunk = match state.last_chunk.take() {
            Some((last, chunk)) if last == position => chunk,
            _ => stored.frame(position).and_then(|frame| frame.chunk()).map_err(|error| {
                state.failure = Some(error.clone());
                io::Error::other(error)
            })?,
        };
        let count = chunk.get(within..).unwrap_or_default().read(out)?;
        state.last_chunk = Some((position, chunk));
        self.offset += count as u64;
        Ok(count)
    }
}

impl Length for BlobCursor {
    fn len(&self) -> u64 {
        self.blob.stored.stat.bytes
    }
}

impl ChunkReader for BlobCursor {
    type T = Self;

    fn get_read(&self, offset: u64) -> parquet::errors::Result<Self> {
        Ok(Self { offset, ..self.clone() })
    }

    fn get_bytes(&self, offset: u64, length: usize) -> parquet::errors::Result<Bytes> {
        if offset.saturating_add(length as u64) > self.len() {
            return Err(ParquetError::EOF("a range lies beyond the end of the file".into()));
        }
        let mut bytes = vec![0; length];
        self.get_read(offset)?.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}
