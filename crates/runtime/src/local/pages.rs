//! Packs the small blocks of a scratch file into *pages*.
//!
//! Each region may write a block of a few bytes for every other. Kept one by one, those would take hundreds of bytes each,
//! and the footers of their files would outgrow the store's cache, so that each read parsed a whole footer.
//! With pages, both costs follow the bytes that were written, and not the number of blocks.
//!
//! A page is itself a block. For each block in it, it holds the key and the length as little-endian `u32`, and then the bytes.

use std::sync::Arc;

use arrow_array::{RecordBatch, UInt8Array};
use kestrel_task::block_bytes;

/// Reading this much takes about as long as opening its file.
const PAGE_BYTES: usize = 8 << 10;
/// A block's key and length.
const HEADER_BYTES: usize = 8;

/// A section as it is kept.
pub(super) struct Packed {
    /// The key of the section, or of the first block of the page.
    pub key: u32,
    pub is_page: bool,
    pub batch: RecordBatch,
}

/// Replaces each run of small blocks by pages. A key that has several sections keeps them as they are.
pub(super) fn pack(sections: &[(u32, RecordBatch)]) -> Vec<Packed> {
    let bytes_in_page = |at: usize| {
        let has_same_key = |other: usize| sections.get(other).is_some_and(|other| other.0 == sections[at].0);
        let is_alone = !has_same_key(at.wrapping_sub(1)) && !has_same_key(at + 1);
        let batch = &sections[at].1;
        let block = block_bytes(batch).ok().filter(|_| is_alone && batch.num_columns() == 1)?;
        Some(HEADER_BYTES + block.len())
    };
    let (mut packed, mut start) = (Vec::new(), 0);
    while let Some((key, first)) = sections.get(start) {
        let totals = (start..sections.len()).map_while(bytes_in_page).scan(0, |total, bytes| {
            *total += bytes;
            (*total <= PAGE_BYTES).then_some(*total)
        });
        let (count, bytes) = (1..).zip(totals).last().unwrap_or((1, 0));
        let is_page = count > 1;
        let batch = if is_page { page_of(&sections[start..][..count], bytes) } else { first.clone() };
        packed.push(Packed { key: *key, is_page, batch });
        start += count;
    }
    packed
}

fn page_of(blocks: &[(u32, RecordBatch)], bytes: usize) -> RecordBatch {
    let mut page = Vec::with_capacity(bytes);
    for (key, batch) in blocks {
        let block = block_bytes(batch).expect("only blocks are packed");
        page.extend_from_slice([*key, block.len() as u32].map(u32::to_le_bytes).as_flattened());
        page.extend_from_slice(block);
    }
    block_like(&blocks[0].1, page)
}

/// The block under `key`. It is copied, so that a task which reads thousands of blocks does not hold their pages.
pub(super) fn find(page: &RecordBatch, key: u32) -> Option<RecordBatch> {
    let mut rest = block_bytes(page).ok()?;
    loop {
        let (found, after_key) = rest.split_first_chunk()?;
        let (length, after_length) = after_key.split_first_chunk()?;
        let (block, after_block) = after_length.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        if u32::from_le_bytes(*found) == key {
            return Some(block_like(page, block.to_vec()));
        }
        rest = after_block;
    }
}

fn block_like(other: &RecordBatch, bytes: Vec<u8>) -> RecordBatch {
    RecordBatch::try_new(other.schema(), vec![Arc::new(UInt8Array::from(bytes))])
        .expect("the column is of bytes")
}
