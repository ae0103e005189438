//! A Parquet file's footer, and the signs in it that the file would be misread.

use arrow_ipc::Type;
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::reader::ChunkReader;

use crate::Problem;

/// The end of one file, and the start of the next.
const SEAM: &[u8] = b"PAR1PAR1";
/// Writers leave fewer bytes than this between what a footer describes and the footer itself.
const UNDESCRIBED_BYTES_MAX: u64 = 4 << 20;

/// Refuses files that were joined, as by `cat`. The last one's footer would describe the first one's pages.
pub(super) fn read(file: &impl ChunkReader) -> Result<ParquetMetaData, Problem> {
    let metadata = ParquetMetaDataReader::new().parse_and_finish(file)?;
    let footer_bytes = u32::from_le_bytes(file.get_bytes(file.len() - 8, 4)?.as_chunks().0[0]);
    let described = metadata.row_groups().iter().flat_map(|group| group.columns()).map(end_of).max();
    // Offsets count from the last file's start, so the bytes that they leave over are those of the files before it.
    let spare = file.len().saturating_sub(described.unwrap_or(0).max(4) as u64 + u64::from(footer_bytes) + 8);
    let start = spare.saturating_sub(UNDESCRIBED_BYTES_MAX);
    if spare > 0
        && file.get_bytes(start, (spare + 4 - start) as usize)?.windows(SEAM.len()).any(|bytes| bytes == SEAM)
    {
        return Err(Problem::Joined);
    }
    Ok(metadata)
}

/// Where a chunk's pages, indexes and Bloom filter end.
fn end_of(chunk: &ColumnChunkMetaData) -> i64 {
    let start = chunk.dictionary_page_offset().filter(|&at| at > 0).unwrap_or(chunk.data_page_offset());
    let extras = [
        chunk.offset_index_offset().zip(chunk.offset_index_length()),
        chunk.bloom_filter_offset().zip(chunk.bloom_filter_length()),
    ];
    let ends = extras.into_iter().flatten().map(|(at, bytes)| at.saturating_add(bytes.into()));
    ends.fold(start.saturating_add(chunk.compressed_size()), i64::max)
}

/// Whether Arrow's schema says that the tensors in `column` are stored in another order than their own.
pub(super) fn has_permuted_tensors(metadata: &ParquetMetaData, column: &str) -> bool {
    columns_where(metadata, is_permuted).iter().any(|name| name == column)
}

/// Whether `kestrel orphans copy` has marked the vectors as those that a cosine dataset had stored.
pub(super) fn has_unit_vectors(metadata: &ParquetMetaData) -> bool {
    let mut entries = metadata.file_metadata().key_value_metadata().into_iter().flatten();
    entries.any(|entry| entry.key == "kestrel.unit-vectors")
}

/// The columns that Parquet may hold as plain numbers, though they count some unit that only Arrow's schema names:
/// durations, times, and other libraries' types, such as pandas' months. `kestrel.io.kept_types` has the same rule.
pub(super) fn columns_with_units(metadata: &ParquetMetaData) -> Vec<String> {
    columns_where(metadata, |field| match field.type_type() {
        Type::Duration | Type::Timestamp | Type::Date | Type::Time | Type::Interval => true,
        Type::Int | Type::FloatingPoint => {
            field.custom_metadata().into_iter().flatten().any(|entry| {
                entry.key() == Some("ARROW:extension:name") && entry.value() != Some("arrow.bool8")
            })
        }
        _ => false,
    })
}

/// The names of the fields of Arrow's schema that pass `test`.
fn columns_where(metadata: &ParquetMetaData, test: fn(arrow_ipc::Field<'_>) -> bool) -> Vec<String> {
    let mut entries = metadata.file_metadata().key_value_metadata().into_iter().flatten();
    let encoded = entries.find(|entry| entry.key == "ARROW:schema").and_then(|entry| entry.value.as_ref());
    let bytes = encoded.and_then(|text| BASE64_STANDARD.decode(text).ok()).unwrap_or_default();
    // A marker and a length come before the message.
    let message = bytes.get(8..).and_then(|bytes| arrow_ipc::root_as_message(bytes).ok());
    let fields = message.and_then(|message| message.header_as_schema()?.fields());
    fields
        .into_iter()
        .flatten()
        .filter(|&field| test(field))
        .filter_map(|field| Some(field.name()?.into()))
        .collect()
}

/// A tensor's parameters are JSON in its field's metadata.
fn is_permuted(field: arrow_ipc::Field<'_>) -> bool {
    let values = field.custom_metadata().into_iter().flatten().filter_map(|entry| entry.value());
    values.filter_map(|json| json.split_once(r#""permutation":["#)).any(|(_, rest)| {
        let axes = rest.split(']').next().unwrap_or_default();
        !axes.split(',').map(|axis| axis.trim().parse::<u32>().ok()).is_sorted()
    })
}
