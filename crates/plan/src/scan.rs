//! Brute force between a few thousand probes and a sample, for estimates only.

use rayon::prelude::*;

use crate::lanes::{Columns, LANES, add_squares, mask, padded, set_bits, vectorized};

/// Calls `hit(state, row, square)` for every row whose squared distance from a probe is under that
/// probe's limit, in order of rows. `hit` returns the probe's limit from then on.
pub fn scan<State: Default + Send>(
    dim: usize,
    probes: &[f32],
    limits: &[f32],
    rows: &[f32],
    hit: impl Fn(&mut State, u32, f32, f32) -> f32 + Sync,
) -> Vec<State> {
    // As many probes as stay in the first-level cache.
    let batch = (256 / dim).max(1) * LANES;
    let half = dim.div_ceil(2);
    let batches =
        probes.par_chunks(batch * dim).zip(limits.par_chunks(batch)).flat_map_iter(|(probes, limits)| {
            let mut states: Vec<State> = limits.iter().map(|_| State::default()).collect();
            let (probes, mut limits) = (Columns::from_rows(dim, probes), padded(limits.iter().copied(), 0.0));
            vectorized(
                #[inline(always)]
                || {
                    for (row, vector) in (0..).zip(rows.chunks_exact(dim)) {
                        for (index, (block, limits)) in probes.blocks().zip(&mut limits).enumerate() {
                            let squares = add_squares(&block[..half], &vector[..half], [0.0; LANES]);
                            if mask(|at| squares[at] < limits[at]) == 0 {
                                continue;
                            }
                            let squares = add_squares(&block[half..], &vector[half..], squares);
                            for at in set_bits(mask(|at| squares[at] < limits[at])) {
                                limits[at] =
                                    hit(&mut states[index * LANES + at], row, squares[at], limits[at]);
                            }
                        }
                    }
                },
            );
            states
        });
    batches.collect()
}

/// Each probe's `count` nearest rows under its limit, as `(squared distance, row)`, nearest first.
pub fn nearest(
    dim: usize,
    probes: &[f32],
    limits: &[f32],
    rows: &[f32],
    count: usize,
) -> Vec<Vec<(f32, u32)>> {
    // Squares are not negative, so their bits sort as they do.
    let lists = scan(dim, probes, limits, rows, |found: &mut Vec<u64>, row, square, limit| {
        found.push(u64::from(square.to_bits()) << 32 | u64::from(row));
        if found.len() < 2 * count {
            return limit;
        }
        let last = *found.select_nth_unstable(count - 1).1;
        found.truncate(count);
        f32::from_bits((last >> 32) as u32)
    });
    let sorted = |mut found: Vec<u64>| {
        found.sort_unstable();
        found.iter().take(count).map(|&key| (f32::from_bits((key >> 32) as u32), key as u32)).collect()
    };
    lists.into_iter().map(sorted).collect()
}

/// How many rows lie under each probe's limit.
pub fn count(dim: usize, probes: &[f32], limits: &[f32], rows: &[f32]) -> Vec<u32> {
    let (probes, padded_limits) = (Columns::from_rows(dim, probes), padded(limits.iter().copied(), 0.0));
    let mut counts = Vec::new();
    vectorized(
        #[inline(always)]
        || {
            for (block, limits) in probes.blocks().zip(&padded_limits) {
                let mut within = [0; LANES];
                for vector in rows.chunks_exact(dim) {
                    let squares = add_squares(block, vector, [0.0; LANES]);
                    within = std::array::from_fn(|at| within[at] + u32::from(squares[at] < limits[at]));
                }
                counts.extend(within);
            }
        },
    );
    counts.truncate(limits.len());
    counts
}
