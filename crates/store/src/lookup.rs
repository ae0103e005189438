//! Finding and reading a few rows of a result file, so that a lookup moves those instead of the file.

use std::io::{self, Read};
use std::sync::{Arc, Mutex};

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, UInt64Type};
use arrow_array::{ArrowPrimitiveType, RecordBatch};
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder, RowSelection};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use serde::{Deserialize, Serialize};

use crate::file::StoredFile;
use crate::frame::CHUNK_BYTES;
use crate::{Checksum, ErrorKind, Folder, Name, Result, StoreError};

/// Bounds an answer to about 15 MB at the largest k.
pub const ROWS_READ_MAX: usize = 512;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub id: u64,
    pub neighbors: Vec<u64>,
    /// As bits: JSON has no infinity.
    pub distance_bits: Vec<u32>,
}

impl Folder {
    /// Which of `files` has `id`, and at which row. Reads only their ids.
    pub fn find_row(&self, files: &[(Name, Checksum)], id: u64) -> Result<Option<(usize, usize)>> {
        for (index, file) in files.iter().enumerate() {
            if let Some(position) = self.as_parquet(file, |blob| position_of(blob, id))? {
                return Ok(Some((index, position)));
            }
        }
        Ok(None)
    }

    /// The rows at `positions`, which must ascend. Reads only the row groups that hold them.
    pub fn read_rows(&self, file: &(Name, Checksum), positions: &[usize]) -> Result<Vec<Row>> {
        if positions.len() > ROWS_READ_MAX || !positions.is_sorted_by(|a, b| a < b) {
            return Err(
                ErrorKind::Invalid.because(format_args!("ask for up to {ROWS_READ_MAX} rows, ascending"))
            );
        }
        self.as_parquet(file, |blob| rows_at(blob, positions))
    }

    fn as_parquet<T>(
        &self,
        (name, checksum): &(Name, Checksum),
        read: impl FnOnce(&BlobCursor) -> parquet::errors::Result<T>,
    ) -> Result<T> {
        let stored = self.open_file(name, Some(*checksum))?;
        stored.expect_blob()?;
        let blob = BlobCursor { blob: Arc::new(Blob { stored, state: Mutex::default() }), offset: 0 };
        read(&blob).map_err(|error| {
            let failure = blob.blob.state.lock().unwrap().failure.take();
            failure.unwrap_or_else(|| ErrorKind::Invalid.because(error).about(name))
        })
    }
}

fn position_of(blob: &BlobCursor, id: u64) -> parquet::errors::Result<Option<usize>> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(blob.clone())?;
    let only_ids = ProjectionMask::columns(reader.parquet_schema(), ["id"]);
    let mut rows_before = 0;
    for batch in reader.with_projection(only_ids).with_batch_size(1 << 16).build()? {
        let batch = batch?;
        if let Some(row) = ids(&batch).ok_or_else(not_a_result)?.iter().position(|&other| other == id) {
            return Ok(Some(rows_before + row));
        }
        rows_before += batch.num_rows();
    }
    Ok(None)
}

fn rows_at(blob: &BlobCursor, mut positions: &[usize]) -> parquet::errors::Result<Vec<Row>> {
    let metadata = ArrowReaderMetadata::load(blob, Default::default())?;
    let (mut rows, mut start) = (Vec::new(), 0_usize);
    for (index, group) in metadata.metadata().row_groups().iter().enumerate() {
        let end = start.saturating_add(usize::try_from(group.num_rows())?);
        let within;
        (within, positions) = positions.split_at(positions.partition_point(|&position| position < end));
        if !within.is_empty() {
            let ranges = within.iter().map(|position| position - start..position - start + 1);
            let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(blob.clone(), metadata.clone())
                .with_row_groups(vec![index])
                .with_row_selection(RowSelection::from_consecutive_ranges(ranges, end - start));
            for batch in reader.build()? {
                let batch = batch?;
                for at in 0..batch.num_rows() {
                    rows.push(row(&batch, at).ok_or_else(not_a_result)?);
                }
            }
        }
        start = end;
    }
    if positions.is_empty() { Ok(rows) } else { Err(ParquetError::EOF("there is no such row".into())) }
}

fn not_a_result() -> ParquetError {
    ParquetError::General("not a result file".into())
}

fn ids(batch: &RecordBatch) -> Option<&[u64]> {
    Some(batch.column_by_name("id")?.as_primitive_opt::<UInt64Type>()?.values())
}

fn row(batch: &RecordBatch, at: usize) -> Option<Row> {
    let distance_bits = list::<Float32Type>(batch, "distances", at)?.into_iter().map(f32::to_bits).collect();
    Some(Row { id: ids(batch)?[at], neighbors: list::<UInt64Type>(batch, "neighbors", at)?, distance_bits })
}

fn list<T: ArrowPrimitiveType>(batch: &RecordBatch, column: &str, at: usize) -> Option<Vec<T::Native>> {
    let list = batch.column_by_name(column)?.as_list_opt::<i32>()?.value(at);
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
