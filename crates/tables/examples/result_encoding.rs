//! Bytes and time for each result row: `encode_group` against the library's column writer.
//!
//! Takes a folder with one region's lists at k = 20, as raw ids.bin, slots.bin, dict.bin and dist.bin.

use std::sync::Arc;
use std::time::Instant;

use kestrel_tables::{ResultWriter, Rows, encode_group};
use parquet::basic::{Compression, Encoding};
use parquet::data_type::{FloatType, Int64Type};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::ColumnPath;

const K: usize = 20;

fn load<T: bytemuck::Pod>(name: &str) -> Vec<T> {
    let folder = std::env::args().nth(1).expect("a folder");
    bytemuck::pod_collect_to_vec(&std::fs::read(format!("{folder}/{name}.bin")).unwrap())
}

fn library(groups: &[Rows], codec: Compression, is_tuned: bool, out: &mut Vec<u8>) {
    let schema = "message m { required int64 id;
        required group n (LIST) { repeated group list { optional int64 e; } }
        required group d (LIST) { repeated group list { optional float e; } } }";
    let path = |name: &str| ColumnPath::new(vec![name.into(), "list".into(), "e".into()]);
    let properties = WriterProperties::builder()
        .set_compression(codec)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_dictionary_enabled(false)
        .set_dictionary_page_size_limit(16 << 20)
        .set_column_dictionary_enabled(path("n"), is_tuned)
        .set_column_encoding(path("d"), if is_tuned { Encoding::BYTE_STREAM_SPLIT } else { Encoding::PLAIN });
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut file = SerializedFileWriter::new(out, schema, Arc::new(properties.build())).unwrap();
    let repetitions: Vec<i16> = (0..groups[0].slots.len()).map(|at| (at % K != 0).into()).collect();
    let definitions = vec![2; repetitions.len()];
    for rows in groups {
        let mut group = file.next_row_group().unwrap();
        let near: Vec<i64> = rows.slots.iter().map(|&slot| rows.dictionary[slot as usize] as i64).collect();
        let (definitions, repetitions) = (Some(&definitions[..near.len()]), Some(&repetitions[..near.len()]));
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(bytemuck::cast_slice(rows.ids), None, None).unwrap();
        column.close().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&near, definitions, repetitions).unwrap();
        column.close().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<FloatType>().write_batch(rows.distances, definitions, repetitions).unwrap();
        column.close().unwrap();
        group.close().unwrap();
    }
    file.close().unwrap();
}

fn main() {
    let (ids, slots, dictionary, distances) = (load::<u64>("ids"), load("slots"), load("dict"), load("dist"));
    let groups = |rows: usize| -> Vec<Rows> {
        let columns = ids.chunks(rows).zip(slots.chunks(rows * K)).zip(distances.chunks(rows * K));
        columns
            .map(|((ids, slots), distances)| Rows { k: K, ids, slots, dictionary: &dictionary, distances })
            .collect()
    };
    let mut out = Vec::new();
    let mut measure = |name: String, write: &dyn Fn(&mut Vec<u8>)| {
        let mut once = || {
            out.clear();
            let start = Instant::now();
            write(&mut out);
            start.elapsed()
        };
        let best = (0..5).map(|_| once()).min().unwrap().as_secs_f64();
        let rows = ids.len() as f64;
        println!("{name:50} {:6.1} bytes {:6.3} us", out.len() as f64 / rows, best * 1e6 / rows);
    };
    for rows in [16 << 10, 32 << 10, 64 << 10, 128 << 10] {
        measure(format!("ours, groups of {rows}"), &|out| {
            let mut writer = ResultWriter::new(out).unwrap();
            groups(rows).into_iter().for_each(|group| writer.append(encode_group(group)).unwrap());
            writer.finish().unwrap();
        });
    }
    for codec in [Compression::UNCOMPRESSED, Compression::SNAPPY, Compression::ZSTD(Default::default())] {
        for is_tuned in [false, true] {
            let name =
                format!("library, {codec}, {}", if is_tuned { "dictionary and split" } else { "plain" });
            measure(name, &|out| library(&groups(32 << 10), codec, is_tuned, out));
        }
    }
}
