//! Outlier scores. They are known long after the lists that they belong to are stored, so they get a small
//! file of their own, row for row, and readers splice the two.

use std::io::{self, Write};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::file::metadata::ParquetMetaDataReader;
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
        let mut chunk = ChunkBuilder::new(SCHEMA.column(0), None);
        chunk.push_page(scores.len(), Encoding::PLAIN, &[bytemuck::cast_slice(scores)]);
        file.append_group([chunk.finish(scores.len())])?;
    }
    file.finish()
}

/// Writes a result file with its scores as a last column. Nothing is decoded.
pub fn attach_scores(rows: &Bytes, scores: &Bytes, sink: impl Write + Send) -> io::Result<()> {
    let footer = |file| ParquetMetaDataReader::new().parse_and_finish(file).map_err(io_error);
    let (rows_footer, scores_footer) = (footer(rows)?, footer(scores)?);
    let (row_groups, score_groups) = (rows_footer.row_groups(), scores_footer.row_groups());
    if !row_groups.iter().map(|group| group.num_rows()).eq(score_groups.iter().map(|group| group.num_rows()))
    {
        return Err(io::Error::other("the scores belong to other rows"));
    }
    let fields = [&rows_footer, &scores_footer].map(|footer| footer.file_metadata().schema().get_fields());
    let schema = Type::group_type_builder("schema").with_fields(fields.concat()).build().map_err(io_error)?;
    let mut file = FileWriter::new(sink, &SchemaDescriptor::new(Arc::new(schema)))?;
    for (row_group, score_group) in row_groups.iter().zip(score_groups) {
        file.append_group(Chunk::all_of(rows, row_group).chain(Chunk::all_of(scores, score_group)))?;
    }
    file.finish()
}
