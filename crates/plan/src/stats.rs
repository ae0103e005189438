//! Small statistics that give the same bits on every machine.

use kestrel_partition::Frame;
use kestrel_search::{Points, squared_distance};

/// The upper median, or `None` of nothing.
pub fn median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.into_iter().collect();
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// A number in [0, 1) that looks random, and depends only on its arguments.
pub fn uniform(stream: u64, index: u64) -> f64 {
    let bits = xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), stream);
    (bits >> 11) as f64 / (1u64 << 53) as f64
}

/// A frame that puts the bulk of these rows about 1 from the origin. A minority of far rows has no say.
pub fn frame_around(points: &Points, rows: &[u32]) -> Frame {
    let few: Vec<&[f32]> =
        rows.iter().step_by(rows.len() / 128 + 1).map(|&row| points.vector(row as usize)).collect();
    let centre: Vec<f32> = (0..points.dim)
        .map(|axis| median(few.iter().map(|vector| f64::from(vector[axis]))).unwrap_or(0.0) as f32)
        .collect();
    let squares = few.iter().map(|vector| squared_distance(vector, &centre));
    let scale = median(squares.filter(|&square| square > 0.0)).map_or(1.0, |square| 1.0 / square.sqrt());
    Frame { centre, scale }
}
