//! The form in which a cluster stores ingested points.

use std::sync::LazyLock;

use bytemuck::cast_slice;
use kestrel_search::Points;
use parquet::basic::Encoding;
use parquet::schema::types::SchemaDescriptor;

use super::chunk::{ChunkBuilder, FileWriter, schema};
use super::levels::list_levels;
use crate::IdType;

const PAGE_BYTES: usize = 256 << 10;
const GROUP_PAGES: usize = 16;

static SCHEMA: LazyLock<SchemaDescriptor> =
    LazyLock::new(|| schema(IdType::UINT64, &[("vector", "float element")]));

/// Plain, uncompressed Parquet: a shard is read by every job, and embeddings hardly compress.
pub fn encode_shard(points: &Points) -> Vec<u8> {
    let (dim, page_rows) = (points.dim, PAGE_BYTES / (4 * points.dim));
    let mut bytes = Vec::with_capacity(points.len() * (9 + 4 * dim + dim / 8) + 4096);
    let mut write = || {
        let mut file = FileWriter::new(&mut bytes, &SCHEMA)?;
        let group_rows = page_rows * GROUP_PAGES;
        for (ids, coords) in points.ids.chunks(group_rows).zip(points.coords.chunks(group_rows * dim)) {
            let [mut id_column, mut vectors] =
                [0, 1].map(|leaf| ChunkBuilder::new(SCHEMA.column(leaf), None));
            id_column.push_page(ids.len(), Encoding::PLAIN, &[cast_slice(ids)]);
            for page in coords.chunks(page_rows * dim) {
                let levels = list_levels(page.len() / dim, dim);
                vectors.push_page(page.len(), Encoding::PLAIN, &[&levels, cast_slice(page)]);
            }
            file.append_group([id_column.finish(ids.len()), vectors.finish(ids.len())])?;
        }
        file.finish()
    };
    write().expect("writing to memory cannot fail");
    bytes
}

/// Decoding a shard's first `rows` rows touches only its footer and this many bytes at its start.
pub fn shard_head_bytes(dim: usize, rows: usize) -> usize {
    let group_rows = PAGE_BYTES / (4 * dim) * GROUP_PAGES;
    rows.next_multiple_of(group_rows) * (10 + 4 * dim + dim / 4) + (64 << 10)
}
