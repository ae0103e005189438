//! The hashes by which a batch is known. They are stored in catalogs, and must never change.

use kestrel_search::Points;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

/// A digest of ids and vectors that ignores their order. That of a whole is the wrapping sum of its parts'.
pub fn digest_of(points: &Points) -> u128 {
    (0..points.len()).map(|row| hash_row(points.vector(row), points.ids[row])).fold(0, u128::wrapping_add)
}

fn hash_row(vector: &[f32], id: u64) -> u128 {
    xxh3_128_with_seed(bytemuck::cast_slice(vector), id)
}

/// A hash of each key. As in Arrow, a key is the part of `bytes` between two consecutive `offsets`.
pub fn hash_keys(bytes: &[u8], offsets: &[i64]) -> Vec<u64> {
    offsets.windows(2).map(|ends| xxh3_64(&bytes[ends[0] as usize..ends[1] as usize])).collect()
}
