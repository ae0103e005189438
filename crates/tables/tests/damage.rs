//! Whatever happens to a file's bytes, reading it gives valid points or an error, never a panic.

use std::sync::Arc;

use kestrel_search::Points;
use kestrel_tables::{Input, InputOptions, decode_shard_head, encode_shard, shard_head_bytes};
use parquet::basic::{Compression, Encoding};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::data_type::{FloatType, Int64Type};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::properties::{WriterProperties, WriterVersion};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use proptest::prelude::*;
use proptest::sample::Index;

fn points(rows: usize, dim: usize) -> Points {
    let coords = (0..rows * dim).map(|at| (at * 7 % 23) as f32 - 0.5).collect();
    Points { dim, ids: (0..rows as u64).map(|row| row << 40).collect(), coords }
}

/// Written by the library's own column writer, in several small pages.
fn parquet(points: &Points, style: usize) -> Vec<u8> {
    let codecs = [Compression::UNCOMPRESSED, Compression::SNAPPY, Compression::ZSTD(Default::default())];
    let mut properties = WriterProperties::builder()
        .set_compression(codecs[style % 3])
        .set_writer_version([WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0][style / 3 % 2])
        .set_dictionary_enabled(style / 6 == 0)
        .set_data_page_row_count_limit(16)
        .set_write_batch_size(16);
    if style / 6 == 2 {
        properties = properties.set_encoding(Encoding::BYTE_STREAM_SPLIT);
    }
    let schema = "message m { optional int64 id;
        optional group vector (LIST) { repeated group list { required float element; } } }";
    let (schema, mut bytes) = (Arc::new(parse_message_type(schema).unwrap()), Vec::new());
    let mut file = SerializedFileWriter::new(&mut bytes, schema, Arc::new(properties.build())).unwrap();
    let mut group = file.next_row_group().unwrap();

    let ids: Vec<i64> = points.ids.iter().map(|&id| id as i64).collect();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<Int64Type>().write_batch(&ids, Some(&vec![1; ids.len()]), None).unwrap();
    column.close().unwrap();

    let repetitions: Vec<i16> = (0..points.coords.len()).map(|at| (at % points.dim != 0).into()).collect();
    let definitions = vec![2; repetitions.len()];
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<FloatType>().write_batch(&points.coords, Some(&definitions), Some(&repetitions)).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    file.close().unwrap();
    bytes
}

/// Rows of the given lengths, in pages of `page_values` that begin wherever they fall, as older writers' do.
fn straddling(points: &Points, lengths: &[usize], page_values: usize) -> Vec<u8> {
    let schema =
        Arc::new(parse_message_type("message m { required int64 id; repeated float vector; }").unwrap());
    let mut file = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let (vector, mut group) = (file.schema_descr().column(1), file.next_row_group().unwrap());
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<Int64Type>().write_batch(bytemuck::cast_slice(&points.ids), None, None).unwrap();
    column.close().unwrap();

    // Levels follow their length in bytes, here as runs of one.
    let runs = |levels: &[u8]| {
        Vec::from_iter(
            (2 * levels.len() as u32)
                .to_le_bytes()
                .into_iter()
                .chain(levels.iter().flat_map(|&level| [2, level])),
        )
    };
    let repetitions =
        Vec::from_iter(lengths.iter().flat_map(|&length| (0..length).map(|at| u8::from(at > 0))));
    let mut sink = TrackedWrite::new(Vec::new());
    for (values, levels) in points.coords.chunks(page_values).zip(repetitions.chunks(page_values)) {
        let bytes = [&runs(levels)[..], &runs(&vec![1; levels.len()]), bytemuck::cast_slice(values)].concat();
        let size = bytes.len();
        let page = Page::DataPage {
            buf: bytes.into(),
            num_values: values.len() as u32,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        SerializedPageWriter::new(&mut sink).write_page(CompressedPage::new(page, size)).unwrap();
    }
    let pages = bytes::Bytes::from(sink.into_inner().unwrap());
    let metadata = ColumnChunkMetaData::builder(vector).set_num_values(repetitions.len() as i64);
    let summary = ColumnCloseResult {
        bytes_written: pages.len() as u64,
        rows_written: lengths.len() as u64,
        metadata: metadata.set_total_compressed_size(pages.len() as i64).build().unwrap(),
        bloom_filter: None,
        column_index: None,
        offset_index: None,
    };
    group.append_column(&pages, summary).unwrap();
    group.close().unwrap();
    file.into_inner().unwrap()
}

const PARQUET_STYLES: usize = 18;

fn npy(points: &Points) -> Vec<u8> {
    let (rows, dim) = (points.len(), points.dim);
    let header = format!("{{'descr': '<f4', 'fortran_order': False, 'shape': ({rows}, {dim}), }}\n");
    let length = (header.len() as u16).to_le_bytes();
    [b"\x93NUMPY\x01\x00", &length[..], header.as_bytes(), bytemuck::cast_slice(&points.coords)].concat()
}

fn open(bytes: &[u8], then: impl FnOnce(Result<Input, String>)) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let options = InputOptions { wait_for_clock_tick: false, ..InputOptions::default() };
    then(Input::open(&[file.path().into()], &options).map_err(|error| error.to_string()));
}

fn assert_valid_or_one_line(outcome: Result<Points, String>) {
    match outcome {
        Ok(points) => {
            assert_eq!(points.coords.len(), points.len() * points.dim);
            assert!(points.coords.iter().all(|value| value.is_finite()));
        }
        Err(message) => assert!(!message.contains('\n'), "{message}"),
    }
}

proptest! {
    #[test]
    fn any_range_reads_back(rows in 1..200usize, dim in 1..40usize, style in 0..PARQUET_STYLES, edges: [Index; 2]) {
        let (points, mut edges) = (points(rows, dim), edges.map(|edge| edge.index(rows + 1) as u32));
        edges.sort();
        let expected = points.select(&(edges[0]..edges[1]).collect::<Vec<_>>());
        open(&parquet(&points, style), |input| {
            assert_eq!(input.unwrap().read(edges[0].into()..edges[1].into()).unwrap(), expected);
        });
    }

    #[test]
    fn pages_may_begin_within_a_row(dim in 2..40usize, page_values in 1..300usize, start in 0..999u32, count in 1..600u32) {
        let (points, end) = (points(1000, dim), 1000.min(start + count));
        open(&straddling(&points, &[dim; 1000], page_values), |input| {
            assert_eq!(input.unwrap().read(start.into()..end.into()).unwrap(), points.select(&Vec::from_iter(start..end)));
        });
    }

    /// A long row and a later short one leave the footer's count right, and every row between them out of place.
    #[test]
    fn an_odd_row_in_a_skipped_page_is_blamed(dim in 2..40usize, page_values in 1..300usize, long in 1..50usize, start in 50..99u64) {
        let mut lengths = [dim; 100];
        (lengths[long], lengths[99]) = (dim + 1, dim - 1);
        open(&straddling(&points(100, dim), &lengths, page_values), |input| {
            let message = input.unwrap().read(start..start + 1).unwrap_err().to_string();
            assert!(message.contains(&format!("row {long} has {} values", dim + 1)), "{message}");
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn a_shard_reads_back(values in 1024..2_500_000usize, dim in 1..=1024usize) {
        let points = points(values / dim, dim);
        prop_assert!(decode_shard_head(encode_shard(&points).into(), u64::MAX).unwrap() == points);
    }

    #[test]
    fn a_shard_s_head_needs_nothing_of_its_middle(values in 1024..3_500_000usize, dim in 1..=1024usize) {
        let points = points(values / dim, dim);
        let (rows, mut bytes) = (points.len().div_ceil(32), encode_shard(&points));
        let footer = bytes.len().saturating_sub(16 << 10);
        bytes[shard_head_bytes(dim, rows).min(footer)..footer].fill(0);
        let head = points.select(&Vec::from_iter(0..rows as u32));
        prop_assert!(decode_shard_head(bytes.into(), rows as u64).unwrap() == head);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn damage_never_panics(
        style in 0..PARQUET_STYLES + 4,
        hits in prop::collection::vec(any::<(Index, u8)>(), 1..4),
        hole in prop::option::weighted(0.1, any::<(Index, u8)>()),
    ) {
        let points = points(40, 9);
        let mut bytes = match style.checked_sub(PARQUET_STYLES) {
            None => parquet(&points, style),
            Some(0 | 1) => encode_shard(&points),
            Some(_) => npy(&points.select(&[0, 1])),
        };
        hits.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
        if let Some((at, length)) = hole {
            let start = at.index(bytes.len());
            bytes.drain(start..bytes.len().min(start + usize::from(length)));
        }
        open(&bytes, |input| {
            let read = |input: Input| input.read(0..input.rows().min(1000)).map_err(|error| error.to_string());
            assert_valid_or_one_line(input.and_then(read));
        });
        assert_valid_or_one_line(decode_shard_head(bytes.into(), u64::MAX).map_err(|error| error.to_string()));
    }
}

#[test]
fn every_truncation_is_refused() {
    let points = points(20, 5);
    for bytes in [parquet(&points, 0), npy(&points)] {
        open(&bytes, |input| assert_eq!(input.unwrap().read(0..20).unwrap().coords, points.coords));
        for length in 0..bytes.len() {
            open(&bytes[..length], |input| assert!(input.err().unwrap().contains("truncated")));
        }
    }
}
