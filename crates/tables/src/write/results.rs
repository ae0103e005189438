//! Neighbour lists as Parquet. They are the largest thing that a job writes, and are stored twice.
//!
//! Adjacent rows share most of their neighbours, so those are dictionary-encoded. Distances are split
//! into byte planes, of which the top two compress. See `journal/designs/result-encoding.md`.

use std::io::{self, Write};
use std::sync::LazyLock;

use bytemuck::cast_slice;
use kestrel_search::IdFlip;
use kestrel_search::simd::widely;
use parquet::basic::Encoding;
use parquet::schema::types::SchemaDescriptor;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::chunk::{Chunk, ChunkBuilder, Compressor, FileWriter, id_field, schema};
use super::dictionary::Dictionary;
use super::levels::{entries, list_levels, pack_indices};
use super::scores::{blank_chunks, with_score_columns};
use crate::IdType;

/// A page and its compressed form stay in the second cache.
const PAGE_ENTRIES: usize = 32 << 10;
/// The ids of so many neighbours are looked up before any is hashed, so that their cache misses overlap.
const HASHED_ENTRIES: usize = 1 << 10;

static SCHEMA: LazyLock<SchemaDescriptor> = LazyLock::new(|| result_schema(IdType::UINT64));

pub(super) fn result_schema(id_type: IdType) -> SchemaDescriptor {
    schema(id_type, &[("neighbors", &id_field(id_type, "element")), ("distances", "float element")])
}

/// The lists of some points, which should lie near each other.
#[derive(Clone, Copy, Debug)]
pub struct Rows<'a> {
    /// The length of every list. May be 0.
    pub k: usize,
    /// The point whose list each row is.
    pub ids: &'a [u64],
    /// `k` for each id. A neighbour's id is `dictionary[slot]`.
    pub slots: &'a [u32],
    /// May be far longer than these rows need.
    pub dictionary: &'a [u64],
    /// `k` for each id.
    pub distances: &'a [f32],
    /// Turns `ids` and `dictionary` into the ids that are stored and hashed.
    pub flip: IdFlip,
}

impl Rows<'_> {
    fn pages(&self) -> impl Iterator<Item = Self> {
        let page_rows = (PAGE_ENTRIES / self.k.max(1)).max(1);
        self.ids.chunks(page_rows).enumerate().map(move |(page, ids)| {
            let values = page * page_rows * self.k..(page * page_rows + ids.len()) * self.k;
            Rows { ids, slots: &self.slots[values.clone()], distances: &self.distances[values], ..*self }
        })
    }
}

/// What a result file holds, in a form that adds up over files in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Written {
    /// The number of rows.
    pub rows: u64,
    /// The wrapping sum, lane by lane, of each row's hash: the 128-bit XXH3, seeded with the id, of
    /// the neighbours and then the distances, little-endian. The high half comes first.
    pub digest: [u64; 2],
}

impl Written {
    /// The count and the digest of these rows.
    pub fn of(rows: Rows) -> Self {
        Self::showing_lowest(rows, |_| ())
    }

    /// The same, and gives `lowest` the lowest id in each list, before it is flipped.
    fn showing_lowest(rows: Rows, mut lowest: impl FnMut(u64)) -> Self {
        let (mut written, k) = (Self::default(), rows.k);
        let batch_rows = (HASHED_ENTRIES / k.max(1)).clamp(1, rows.ids.len().max(1));
        let mut batch = vec![0; 12 * k * batch_rows];
        for (first, ids) in (0..).step_by(batch_rows).zip(rows.ids.chunks(batch_rows)) {
            for at in 0..ids.len() {
                let (neighbours, distances) = batch[12 * k * at..][..12 * k].split_at_mut(8 * k);
                let (start, mut least) = ((first + at) * k, u64::MAX);
                for (neighbour, &slot) in
                    neighbours.as_chunks_mut().0.iter_mut().zip(&rows.slots[start..][..k])
                {
                    let id = rows.dictionary[slot as usize];
                    (*neighbour, least) = (rows.flip.of(id).to_le_bytes(), least.min(id));
                }
                distances.copy_from_slice(cast_slice(&rows.distances[start..][..k]));
                lowest(least);
            }
            for (at, &id) in ids.iter().enumerate() {
                let hash = xxh3_128_with_seed(&batch[12 * k * at..][..12 * k], rows.flip.of(id));
                written = written + Self { rows: 1, digest: [(hash >> 64) as u64, hash as u64] };
            }
        }
        written
    }
}

impl std::ops::Add for Written {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let digest = [0, 1].map(|lane| self.digest[lane].wrapping_add(other.digest[lane]));
        Self { rows: self.rows + other.rows, digest }
    }
}

/// One row group, ready to be appended to a file.
pub struct EncodedGroup {
    chunks: [Chunk; 3],
    written: Written,
    /// What encoding has learnt of its lists.
    pub listed: Listed,
}

/// The neighbours in one row group's lists.
#[derive(Default)]
pub struct Listed {
    /// Their distinct slots, ascending, which is the order of the group's stored dictionary.
    pub slots: Vec<u32>,
    /// The lowest id in each list, before it is flipped.
    pub lowest_ids: Vec<u64>,
}

/// Encodes rows as one row group, so that many threads can encode for one file. The same rows always give the same bytes.
pub fn encode_group(rows: Rows) -> EncodedGroup {
    assert_eq!([rows.slots.len(), rows.distances.len()], [rows.ids.len() * rows.k; 2]);
    let compressor = &mut Compressor::new();
    let (neighbours, written, listed) = neighbours(rows, compressor);
    EncodedGroup { chunks: [ids(rows, compressor), neighbours, distances(rows, compressor)], written, listed }
}

fn ids(rows: Rows, compressor: &mut Compressor) -> Chunk {
    let ids = Vec::from_iter(rows.ids.iter().map(|&id| rows.flip.of(id)));
    let mut chunk = ChunkBuilder::new(SCHEMA.column(0), Some(compressor));
    chunk.push_page(rows.ids.len(), Encoding::PLAIN, &[cast_slice(&ids)]);
    chunk.finish(rows.ids.len())
}

/// It also makes the digest, from the group's own dictionary. Unlike the region's, that stays in the cache.
fn neighbours(rows: Rows, compressor: &mut Compressor) -> (Chunk, Written, Listed) {
    let mut chunk = ChunkBuilder::new(SCHEMA.column(1), Some(compressor));
    let mut dictionary = Dictionary::new(rows.slots, rows.dictionary);
    let (mut indices, mut packed, mut written) = (Vec::new(), Vec::new(), Written::default());
    let mut lowest_ids = Vec::with_capacity(rows.ids.len());
    for page in rows.pages() {
        let (levels, entries) = (list_levels(page.ids.len(), rows.k), entries(page.ids.len(), rows.k));
        widely(
            #[inline(always)]
            || dictionary.look_up(page.slots, &mut indices),
        );
        let compact = Rows { slots: &indices, dictionary: &dictionary.ids, ..page };
        written = written + Written::showing_lowest(compact, |id| lowest_ids.push(id));
        if rows.k == 0 {
            chunk.push_page(entries, Encoding::PLAIN, &[&levels]);
            continue;
        }
        packed.clear();
        widely(
            #[inline(always)]
            || pack_indices(&indices, dictionary.bit_width(), &mut packed),
        );
        chunk.push_page(entries, Encoding::RLE_DICTIONARY, &[&levels, &packed]);
    }
    if !dictionary.ids.is_empty() {
        rows.flip.apply(&mut dictionary.ids);
        chunk.set_dictionary(&dictionary.ids);
    }
    (chunk.finish(rows.ids.len()), written, Listed { slots: dictionary.slots, lowest_ids })
}

fn distances(rows: Rows, compressor: &mut Compressor) -> Chunk {
    let mut chunk = ChunkBuilder::new(SCHEMA.column(2), Some(compressor));
    let encoding = if rows.k == 0 { Encoding::PLAIN } else { Encoding::BYTE_STREAM_SPLIT };
    let mut planes = Vec::new();
    for page in rows.pages() {
        planes.resize(4 * page.distances.len(), 0);
        widely(
            #[inline(always)]
            || split_bytes(page.distances, &mut planes),
        );
        // The low planes are noise. Together they are long enough for zstd to see that from a sample.
        let (noise, high) = planes.split_at(planes.len() / 2);
        let (levels, (middle, top)) = (list_levels(page.ids.len(), rows.k), high.split_at(high.len() / 2));
        chunk.push_page(entries(page.ids.len(), rows.k), encoding, &[&levels, noise, middle, top]);
    }
    chunk.finish(rows.ids.len())
}

/// Fills each quarter of `planes` with one byte of every value, lowest first.
#[inline(always)]
fn split_bytes(values: &[f32], planes: &mut [u8]) {
    for (byte, plane) in planes.chunks_exact_mut(values.len().max(1)).enumerate() {
        for (out, value) in plane.iter_mut().zip(values) {
            *out = (value.to_bits() >> (8 * byte)) as u8;
        }
    }
}

/// One file of a result, with the columns `id`, `neighbors` and `distances`.
pub struct ResultWriter<W: Write + Send> {
    file: FileWriter<W>,
    leaves_room: bool,
    written: Written,
}

impl<W: Write + Send> ResultWriter<W> {
    /// With `leaves_room`, there are also blank columns for [`crate::fill_scores`].
    pub fn new(sink: W, leaves_room: bool) -> io::Result<Self> {
        let schema = if leaves_room { &with_score_columns(&SCHEMA)? } else { &*SCHEMA };
        Ok(Self { file: FileWriter::new(sink, schema)?, leaves_room, written: Written::default() })
    }

    /// Writes a row group after the others. An empty one is left out.
    pub fn append(&mut self, group: EncodedGroup) -> io::Result<()> {
        if group.written.rows == 0 {
            return Ok(());
        }
        self.written = self.written + group.written;
        let blank = self.leaves_room.then(|| blank_chunks(group.written.rows as usize));
        self.file.append_group(group.chunks.into_iter().chain(blank.into_iter().flatten()))
    }

    /// Writes the footer, and flushes and drops the sink.
    pub fn finish(self) -> io::Result<Written> {
        self.file.finish()?;
        Ok(self.written)
    }
}
