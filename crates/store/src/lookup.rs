//! Finding and reading a few rows of a result file, so that a lookup moves those instead of the file.

use std::io::{self, Read};
use std::sync::{Arc, Mutex};

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, UInt64Type};
use arrow_array::{ArrowPrimitiveType, RecordBatch};
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ParquetRecordBatchReaderBuilder, RowSelection, RowSelector,
};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use serde::{Deserialize, Serialize};

use crate::file::StoredFile;
use crate::frame::CHUNK_BYTES;
use crate::{Checksum, ErrorKind, Folder, Name, Result, StoreError};

/// Bounds an answer to about 15 MB at the largest k.
pub const ROWS_READ_MAX: usize = 512;

/// Bounds a request about ids, and its answer, to about 5 MB.
pub const IDS_READ_MAX: usize = 1 << 18;

/// One row of a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// The point whose list this is.
    pub id: u64,
    /// Their ids, nearest first.
    pub neighbors: Vec<u64>,
    /// The float32 distance to each. As bits: JSON has no infinity.
    pub distance_bits: Vec<u32>,
}

impl Folder {
    /// Which of `files` has `id`, and at which row. Reads only their ids.
    pub fn find_row(&self, files: &[(Name, Checksum)], id: u64) -> Result<Option<(usize, usize)>> {
        for (index, file) in files.iter().enumerate() {
            if let Some(position) = self.as_parquet(file, |blob| positions_of(blob, &[id]))?.pop() {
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

    /// The rows of `file` that have any of `ids`. Reads only its ids.
    pub fn find_ids(&self, file: &(Name, Checksum), mut ids: Vec<u64>) -> Result<Vec<usize>> {
        ids.sort_unstable();
        self.as_parquet(file, |blob| positions_of(blob, &ids))
    }

    /// The ids of some rows of a result file or a shard. Each `(skipped, taken)` of `runs` passes over so many rows
    /// and then takes so many.
    pub fn read_ids(&self, file: &(Name, Checksum), runs: &[(u32, u32)]) -> Result<Vec<u64>> {
        if runs.iter().map(|run| run.1 as usize).sum::<usize>() > IDS_READ_MAX {
            return Err(ErrorKind::Invalid.because(format_args!("ask for up to {IDS_READ_MAX} ids")));
        }
        self.as_parquet(file, |blob| ids_at(blob, runs))
    }

    /// `length` bytes of a blob, from `offset` on. Reads and verifies only the chunks that hold them.
    pub fn read_range(&self, file: &(Name, Checksum), offset: u64, length: usize) -> Result<Bytes> {
        self.as_parquet(file, |blob| blob.get_bytes(offset, length))
    }

    pub(crate) fn as_parquet<T>(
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

fn id_reader(blob: &BlobCursor) -> parquet::errors::Result<ParquetRecordBatchReaderBuilder<BlobCursor>> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(blob.clone())?;
    let only_ids = ProjectionMask::columns(reader.parquet_schema(), ["id"]);
    Ok(reader.with_projection(only_ids).with_batch_size(1 << 16))
}

/// `wanted` ascends.
fn positions_of(blob: &BlobCursor, wanted: &[u64]) -> parquet::errors::Result<Vec<usize>> {
    let (mut positions, mut rows_before) = (Vec::new(), 0);
    for batch in id_reader(blob)?.build()? {
        let batch = batch?;
        let rows = (rows_before..).zip(ids(&batch).ok_or_else(not_a_result)?);
        positions.extend(rows.filter(|(_, id)| wanted.binary_search(id).is_ok()).map(|(row, _)| row));
        rows_before += batch.num_rows();
        if positions.len() >= wanted.len() {
            break;
        }
    }
    Ok(positions)
}

fn ids_at(blob: &BlobCursor, runs: &[(u32, u32)]) -> parquet::errors::Result<Vec<u64>> {
    let (reader, mut found) = (id_reader(blob)?, Vec::new());
    let end: i64 = runs.iter().map(|&(skipped, taken)| i64::from(skipped) + i64::from(taken)).sum();
    if end > reader.metadata().file_metadata().num_rows() {
        return Err(no_such_row());
    }
    let selectors = runs.iter().flat_map(|&(skipped, taken)| {
        [RowSelector::skip(skipped as usize), RowSelector::select(taken as usize)]
    });
    for batch in reader.with_row_selection(selectors.collect()).build()? {
        found.extend_from_slice(ids(&batch?).ok_or_else(not_a_result)?);
    }
    Ok(found)
}

pub(crate) fn no_such_row() -> ParquetError {
    ParquetError::EOF("there is no such row".into())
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
    if positions.is_empty() { Ok(rows) } else { Err(no_such_row()) }
}

fn not_a_result() -> ParquetError {
    ParquetError::General("not a result file".into())
}

pub(crate) fn ids(batch: &RecordBatch) -> Option<&[u64]> {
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
pub(crate) struct BlobCursor {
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
