//! A random share of a shard, which a cluster stores first so that round 0 need not read the rest.

use kestrel_search::Points;

/// A presample holds one row in this many.
pub const PRESAMPLE_STRIDE: usize = 32;

/// How many rows the presample of a shard of this size has.
pub fn presample_rows(rows: usize) -> usize {
    rows.div_ceil(PRESAMPLE_STRIDE)
}

/// The presample of a shard that is not stored with it first.
pub fn presample_of(mut shard: Points) -> Points {
    lead_with_presample(&mut shard);
    shard.select(&Vec::from_iter(0..presample_rows(shard.len()) as u32))
}

/// Swaps to the front one row at random from each of [`presample_rows`] equal runs, whatever order the rows were in.
pub fn lead_with_presample(points: &mut Points) {
    let (rows, dim) = (points.len(), points.dim);
    let mut state = points.ids.first().copied().unwrap_or(0);
    for front in 0..presample_rows(rows) {
        let edge = |run: usize| (run as u64 * rows as u64 / presample_rows(rows) as u64) as usize;
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        // No earlier swap has touched this run: each took a row from an earlier one, and `front` is not past its start.
        let row = edge(front) + (state >> 33) as usize % (edge(front + 1) - edge(front));
        points.ids.swap(front, row);
        (0..dim).for_each(|axis| points.coords.swap(front * dim + axis, row * dim + axis));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sorted_rows_are_all_kept_and_a_presample_spans_them() {
        for rows in [0, 1, 31, 33, 3200] {
            let coords = (0..rows).flat_map(|row| [row as f32; 2]).collect();
            let mut points = Points { dim: 2, ids: (0..rows as u64).collect(), coords };
            lead_with_presample(&mut points);
            assert!((0..rows).all(|row| points.vector(row) == [points.ids[row] as f32; 2]));
            assert!(
                (0..rows / PRESAMPLE_STRIDE).all(|row| points.ids[row] as usize / PRESAMPLE_STRIDE == row)
            );
            points.ids.sort_unstable();
            assert!(points.ids.iter().copied().eq(0..rows as u64));
        }
    }
}
