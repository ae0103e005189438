//! Outlier scores. They are known long after the lists that they belong to are stored, so they get a small
//! file of their own, row for row, and readers splice the two. One process, which may change its files,
//! leaves blank columns in them and fills them in place.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::file::metadata::{KeyValue, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::reader::ChunkReader;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

use super::cast::new_footer;
use super::chunk::{Chunk, ChunkBuilder, FileWriter, io_error};
use super::levels::pack_indices;

static SCHEMA: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    let text = "message schema { required float score; required binary reason (STRING); }";
    SchemaDescriptor::new(Arc::new(
        parquet::schema::parser::parse_message_type(text).expect("a valid schema"),
    ))
});

/// The names of the [`Reason`]s in order, each after its length, as a dictionary page holds them.
const REASON_NAMES: &[u8] = b"\x03\0\0\0far\x05\0\0\0local";

/// What the footer of a file of scores records, as lists of numbers. `python/kestrel/results/reader.py` reads them.
#[derive(Clone, Copy, Default)]
pub struct ScoreNotes<'a> {
    /// Each run of rows that are in one reported group of near-duplicates, with the group's number.
    /// `None` says that each row is a copy of its first neighbour, and so in that point's group.
    pub members: Option<&'a [(Range<u32>, u8)]>,
    /// What it takes to rank a later point among the job's. Only a few of its files have that.
    pub ranks: Option<&'a [u64]>,
}

/// Why a point has its score.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// For its distance from everything.
    Far,
    /// For being less dense than its neighbours.
    Local,
}

/// One row of the columns `score` and `reason`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Score {
    /// Higher is odder.
    pub value: f32,
    /// The measure that gave the value.
    pub reason: Reason,
}

/// A file with the columns `score` and `reason`, and a row group for each of `groups`.
pub fn write_scores(sink: impl Write + Send, groups: &[&[Score]], notes: ScoreNotes) -> io::Result<()> {
    let mut file = FileWriter::new(sink, &SCHEMA)?;
    let run = |(rows, number): &(Range<u32>, u8)| format!("{} {} {number}", rows.start, rows.len());
    let members =
        notes.members.map_or("copies".into(), |runs| Vec::from_iter(runs.iter().map(run)).join(" "));
    file.annotate(KeyValue::new("kestrel.groups".into(), members));
    if let Some(ranks) = notes.ranks {
        file.annotate(KeyValue::new(
            "kestrel.ranks".into(),
            Vec::from_iter(ranks.iter().map(u64::to_string)).join(" "),
        ));
    }
    for scores in groups {
        file.append_group(score_chunks(scores))?;
    }
    file.finish()
}

/// Their sizes depend only on the number of scores.
fn score_chunks(scores: &[Score]) -> [Chunk; 2] {
    let [mut values, mut reasons] = [0, 1].map(|column| ChunkBuilder::new(SCHEMA.column(column), None));
    let floats = Vec::from_iter(scores.iter().map(|score| score.value));
    values.push_page(scores.len(), Encoding::PLAIN, &[bytemuck::cast_slice(&floats)]);

    let mut indices = Vec::new();
    pack_indices(&Vec::from_iter(scores.iter().map(|score| score.reason as u32)), 1, &mut indices);
    reasons.set_plain_dictionary(2, REASON_NAMES);
    reasons.push_page(scores.len(), Encoding::RLE_DICTIONARY, &[&indices]);
    [values, reasons].map(|chunk| chunk.finish(scores.len()))
}

/// The room that [`fill_scores`] needs in a row group.
pub(super) fn blank_chunks(rows: usize) -> [Chunk; 2] {
    score_chunks(&vec![Score { value: f32::NAN, reason: Reason::Far }; rows])
}

pub(super) fn with_score_columns(rows: &SchemaDescriptor) -> io::Result<SchemaDescriptor> {
    side_by_side([rows, &SCHEMA].map(|schema| schema.root_schema().get_fields()))
}

/// A schema with the first fields and then the second.
pub(super) fn side_by_side(fields: [&[TypePtr]; 2]) -> io::Result<SchemaDescriptor> {
    let schema = Type::group_type_builder("schema").with_fields(fields.concat()).build().map_err(io_error)?;
    Ok(SchemaDescriptor::new(Arc::new(schema)))
}

/// Writes the file `rows` with the columns of `more`, such as its scores, after its own. Both must have the same
/// row groups. Nothing is decoded, and one row group is in memory at a time. The key-value metadata of both
/// becomes the whole file's.
pub fn attach_columns(
    rows: &impl ChunkReader,
    more: &impl ChunkReader,
    sink: impl Write + Send,
) -> io::Result<()> {
    let [rows_footer, more_footer] = footers(rows, more)?;
    let fields = [&rows_footer, &more_footer].map(|footer| footer.file_metadata().schema().get_fields());
    let mut file = FileWriter::new(sink, &side_by_side(fields)?)?;
    [&rows_footer, &more_footer].into_iter().flat_map(annotations).for_each(|pair| file.annotate(pair));
    for (left, right) in rows_footer.row_groups().iter().zip(more_footer.row_groups()) {
        let count = left.num_rows() as usize;
        let left = left.columns().iter().map(|chunk| Chunk::copy_of(rows, chunk, count));
        let right = right.columns().iter().map(|chunk| Chunk::copy_of(more, chunk, count));
        file.append_group(left.chain(right).collect::<Result<Vec<_>, _>>().map_err(io_error)?)?;
    }
    file.finish()
}

/// Overwrites the blank last columns and the footer of `rows`, which then equals what [`attach_columns`] writes.
pub fn fill_scores(rows: &File, scores: &Bytes) -> io::Result<()> {
    let [rows_footer, scores_footer] = footers(rows, scores)?;
    for (row_group, score_group) in rows_footer.row_groups().iter().zip(scores_footer.row_groups()) {
        for column in score_group.columns() {
            let (start, length) = column.byte_range();
            let blank = row_group.columns().iter().find(|blank| blank.column_path() == column.column_path());
            let room = blank.map(|blank| blank.byte_range()).filter(|room| room.1 == length);
            let (at, _) = room.ok_or_else(|| io::Error::other("the rows have no room for scores"))?;
            rows.write_all_at(&scores[start as usize..][..length as usize], at)?;
        }
    }
    let schema = rows_footer.file_metadata().schema_descr_ptr();
    let (start, footer) = new_footer(&rows_footer, schema, annotations(&scores_footer))?;
    rows.write_all_at(&footer, start)?;
    rows.set_len(start + footer.len() as u64)
}

/// A footer's key-value metadata.
pub(super) fn annotations(footer: &ParquetMetaData) -> Vec<KeyValue> {
    footer.file_metadata().key_value_metadata().cloned().unwrap_or_default()
}

fn footers(rows: &impl ChunkReader, scores: &impl ChunkReader) -> io::Result<[ParquetMetaData; 2]> {
    let rows = ParquetMetaDataReader::new().parse_and_finish(rows).map_err(io_error)?;
    let scores = ParquetMetaDataReader::new().parse_and_finish(scores).map_err(io_error)?;
    let sizes = |footer: &ParquetMetaData| Vec::from_iter(footer.row_groups().iter().map(|g| g.num_rows()));
    if sizes(&rows) != sizes(&scores) {
        return Err(io::Error::other("the columns belong to other rows"));
    }
    Ok([rows, scores])
}
