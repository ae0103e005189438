//! Outlier scores. They are known long after the lists that they belong to are stored, so they get a small
//! file of their own, row for row, and readers splice the two. One process, which may change its files,
//! leaves a blank column in them and fills it in place.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use parquet::file::reader::ChunkReader;
use parquet::schema::types::{SchemaDescriptor, Type};

use super::chunk::{Chunk, ChunkBuilder, FileWriter, io_error};

static SCHEMA: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    let schema = parquet::schema::parser::parse_message_type("message schema { required float lof; }");
    SchemaDescriptor::new(Arc::new(schema.expect("a valid schema")))
});

/// A file with the one column `lof`, and a row group for each of `groups`.
pub fn write_scores(sink: impl Write + Send, groups: &[Vec<f32>]) -> io::Result<()> {
    let mut file = FileWriter::new(sink, &SCHEMA)?;
    for scores in groups {
        file.append_group([score_chunk(scores)])?;
    }
    file.finish()
}

/// Its size depends only on the number of scores.
pub(super) fn score_chunk(scores: &[f32]) -> Chunk {
    let mut chunk = ChunkBuilder::new(SCHEMA.column(0), None);
    chunk.push_page(scores.len(), Encoding::PLAIN, &[bytemuck::cast_slice(scores)]);
    chunk.finish(scores.len())
}

pub(super) fn with_score_column(rows: &SchemaDescriptor) -> io::Result<SchemaDescriptor> {
    let fields = [rows, &SCHEMA].map(|schema| schema.root_schema().get_fields());
    let schema = Type::group_type_builder("schema").with_fields(fields.concat()).build().map_err(io_error)?;
    Ok(SchemaDescriptor::new(Arc::new(schema)))
}

/// Writes a result file with its scores as a last column. Nothing is decoded.
pub fn attach_scores(rows: &Bytes, scores: &Bytes, sink: impl Write + Send) -> io::Result<()> {
    let [rows_footer, scores_footer] = footers(rows, scores)?;
    let mut file = FileWriter::new(sink, &with_score_column(rows_footer.file_metadata().schema_descr())?)?;
    for (row_group, score_group) in rows_footer.row_groups().iter().zip(scores_footer.row_groups()) {
        file.append_group(Chunk::all_of(rows, row_group).chain(Chunk::all_of(scores, score_group)))?;
    }
    file.finish()
}

/// Overwrites the blank last column of `rows`, which then equals what [`attach_scores`] writes.
pub fn fill_scores(rows: &File, scores: &Bytes) -> io::Result<()> {
    let [rows_footer, scores_footer] = footers(rows, scores)?;
    for (row_group, score_group) in rows_footer.row_groups().iter().zip(scores_footer.row_groups()) {
        let (start, length) = score_group.column(0).byte_range();
        let blank = row_group.columns().last().filter(|last| last.column_path() == SCHEMA.column(0).path());
        let room = blank.map(|blank| blank.byte_range()).filter(|room| room.1 == length);
        let (at, _) = room.ok_or_else(|| io::Error::other("the rows have no room for scores"))?;
        rows.write_all_at(&scores[start as usize..][..length as usize], at)?;
    }
    Ok(())
}

fn footers(rows: &impl ChunkReader, scores: &Bytes) -> io::Result<[ParquetMetaData; 2]> {
    let rows = ParquetMetaDataReader::new().parse_and_finish(rows).map_err(io_error)?;
    let scores = ParquetMetaDataReader::new().parse_and_finish(scores).map_err(io_error)?;
    let sizes = |footer: &ParquetMetaData| Vec::from_iter(footer.row_groups().iter().map(|g| g.num_rows()));
    if sizes(&rows) != sizes(&scores) {
        return Err(io::Error::other("the scores belong to other rows"));
    }
    Ok([rows, scores])
}
