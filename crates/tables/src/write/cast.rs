//! Gives the ids of a finished result file the type that they came in.
//!
//! Tasks write and read `uint64` alone, so this is done where a file passes to its user. `int64` has the same
//! bytes, and needs only another footer. For a narrower type the pages that hold ids are written again.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::errors::Result;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, KeyValue, ParquetMetaData, ParquetMetaDataReader,
    ParquetMetaDataWriter,
};
use parquet::file::reader::ChunkReader;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor};

use super::chunk::{Chunk, ChunkBuilder, Compressor, FileWriter, io_error};
use super::results::result_schema;
use super::scores::{annotations, side_by_side};
use crate::IdType;

/// The result file `rows`, with `id` and `neighbors` in `id_type`, which must hold every id.
pub fn cast_ids(rows: Bytes, id_type: IdType) -> io::Result<Vec<u8>> {
    if id_type.bits == 64 {
        let (start, footer) = retyped_footer(&rows, id_type)?;
        return Ok([&rows[..start as usize], &footer].concat());
    }
    let mut narrowed = Vec::with_capacity(rows.len());
    narrow(Arc::new(rows), id_type, &mut narrowed)?;
    Ok(narrowed)
}

/// Does what [`cast_ids`] does to a file on disk, with one row group in memory at a time.
pub fn cast_ids_in_place(path: &Path, id_type: IdType) -> io::Result<()> {
    let rows = File::options().read(true).write(true).open(path)?;
    if id_type.bits == 64 {
        let (start, footer) = retyped_footer(&rows, id_type)?;
        rows.write_all_at(&footer, start)?;
        return rows.set_len(start + footer.len() as u64);
    }
    let draft = path.with_extension("narrow");
    narrow(Arc::new(rows), id_type, BufWriter::new(File::create(&draft)?))?;
    fs::rename(draft, path)
}

/// How many rows the footer of the result file at `path` counts.
pub fn count_rows(path: &Path) -> io::Result<i64> {
    let footer = ParquetMetaDataReader::new().parse_and_finish(&File::open(path)?).map_err(io_error)?;
    Ok(footer.file_metadata().num_rows())
}

/// The file's footer, and the schema that it is to have.
fn open(rows: &impl ChunkReader, id_type: IdType) -> io::Result<(ParquetMetaData, SchemaDescriptor)> {
    let footer = ParquetMetaDataReader::new().parse_and_finish(rows).map_err(io_error)?;
    let lists = result_schema(id_type);
    let lists = lists.root_schema().get_fields();
    let others = footer.file_metadata().schema().get_fields().get(lists.len()..).unwrap_or_default();
    let schema = side_by_side([lists, others])?;
    Ok((footer, schema))
}

/// Where the last column chunk ends, and the footer to write there.
fn retyped_footer(rows: &impl ChunkReader, id_type: IdType) -> io::Result<(u64, Vec<u8>)> {
    let (old, schema) = open(rows, id_type)?;
    new_footer(&old, Arc::new(schema), annotations(&old))
}

/// The same, for a footer with this schema and this key-value metadata.
pub(super) fn new_footer(
    old: &ParquetMetaData,
    schema: Arc<SchemaDescriptor>,
    pairs: Vec<KeyValue>,
) -> io::Result<(u64, Vec<u8>)> {
    let pairs = Some(pairs).filter(|pairs| !pairs.is_empty());
    let (file, groups) = (old.file_metadata(), old.row_groups());
    let ranges = groups.iter().flat_map(|group| group.columns()).map(ColumnChunkMetaData::byte_range);
    let start = ranges.map(|(start, length)| start + length).max().unwrap_or(b"PAR1".len() as u64);
    let writer = file.created_by().map(String::from);
    let file = FileMetaData::new(file.version(), file.num_rows(), writer, pairs, schema, None);
    let (new, mut footer) = (ParquetMetaData::new(file, groups.to_vec()), Vec::new());
    ParquetMetaDataWriter::new(&mut footer, &new).finish().map_err(io_error)?;
    Ok((start, footer))
}

fn narrow(rows: Arc<impl ChunkReader>, id_type: IdType, sink: impl Write + Send) -> io::Result<()> {
    let (footer, schema) = open(&*rows, id_type)?;
    let mut file = FileWriter::new(sink, &schema)?;
    annotations(&footer).into_iter().for_each(|pair| file.annotate(pair));
    for group in footer.row_groups() {
        let count = group.num_rows() as usize;
        let chunks = group.columns().iter().enumerate().map(|(column, chunk)| match column {
            0 | 1 => narrow_chunk(&rows, chunk, schema.column(column), count),
            _ => Chunk::copy_of(&*rows, chunk, count),
        });
        file.append_group(chunks.collect::<Result<Vec<_>>>().map_err(io_error)?)?;
    }
    file.finish()
}

/// Ids lie in the plain pages of `id` and in the dictionary of `neighbors`, whose other pages hold none.
fn narrow_chunk(
    rows: &Arc<impl ChunkReader>,
    chunk: &ColumnChunkMetaData,
    column: ColumnDescPtr,
    count: usize,
) -> Result<Chunk> {
    let (is_list, mut compressor) = (column.max_rep_level() > 0, Compressor::new());
    let mut narrowed = ChunkBuilder::new(column, Some(&mut compressor));
    for page in SerializedPageReader::new(rows.clone(), chunk, count, None)? {
        let page = page?;
        let entries = page.num_values() as usize;
        let low_halves = || Vec::from_iter(page.buffer().as_chunks::<4>().0.iter().step_by(2).copied());
        if page.is_dictionary_page() {
            narrowed.set_dictionary(&low_halves());
        } else if is_list {
            narrowed.push_page(entries, page.encoding(), &[page.buffer()]);
        } else {
            narrowed.push_page(entries, Encoding::PLAIN, &[low_halves().as_flattened()]);
        }
    }
    Ok(narrowed.finish(count))
}
