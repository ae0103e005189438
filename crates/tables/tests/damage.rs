//! Whatever happens to a file's bytes, reading it gives valid points or an error, never a panic.

use std::sync::Arc;

use kestrel_search::Points;
use kestrel_tables::{Input, InputOptions, decode_shard, decode_shard_head, encode_shard, shard_head_bytes};
use parquet::basic::{Compression, Encoding};
use parquet::data_type::{FloatType, Int64Type};
use parquet::file::properties::{WriterProperties, WriterVersion};
use parquet::file::writer::SerializedFileWriter;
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
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn a_shard_reads_back(values in 1024..2_500_000usize, dim in 1..=1024usize) {
        let points = points(values / dim, dim);
        prop_assert!(decode_shard(encode_shard(&points).into()).unwrap() == points);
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
        assert_valid_or_one_line(decode_shard(bytes.into()).map_err(|error| error.to_string()));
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
