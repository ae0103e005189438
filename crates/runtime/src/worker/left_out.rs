//! The rows of a shard that a job does without. The shard stays as it is, and each task that reads it drops them.

use std::io::Read;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use flate2::read::ZlibDecoder;
use kestrel_search::Points;

/// Drops the rows that `bitmap` marks from `points`, which are a shard's first. `None` if it has no bit for some.
///
/// It is the base64 of a zlib stream with a bit for each row, highest first, as `Omission` in `left_out.py` writes it.
pub fn drop_marked(mut points: Points, bitmap: &str) -> Option<Points> {
    let mut bits = vec![0u8; points.len().div_ceil(8)];
    ZlibDecoder::new(&STANDARD.decode(bitmap).ok()?[..]).read_exact(&mut bits).ok()?;
    let (dim, mut count) = (points.dim, 0);
    for row in (0..points.len()).filter(|row| bits[row / 8] & (0x80 >> (row % 8)) == 0) {
        points.ids[count] = points.ids[row];
        points.coords.copy_within(row * dim..(row + 1) * dim, count * dim);
        count += 1;
    }
    points.ids.truncate(count);
    points.coords.truncate(count * dim);
    Some(points)
}
