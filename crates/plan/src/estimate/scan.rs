//! Brute force between a few thousand probes and a sample, for estimates only.

use kestrel_search::simd::{Floats, Kernel, LANES, Simd, set_bits, vectorised, with_simd};
use rayon::prelude::*;

use crate::partition::lanes::{Columns, dot, flat, padded, squares};

/// Rows tried against a block of probes together.
const ROWS: usize = 8;
/// The screen subtracts large terms, so it gives way by this share of them.
const LENIENCE: f32 = 1e-4;

/// Each probe's `count` nearest rows under its limit, as `(squared distance, row)`, nearest first.
pub fn nearest(
    dim: usize,
    probes: &[f32],
    limits: &[f32],
    rows: &[f32],
    count: usize,
) -> Vec<Vec<(f32, u32)>> {
    // Most pairs are ruled out by their first half of the axes, at one operation for each.
    let half = dim.div_ceil(2);
    let half_square = |vector: &[f32]| (0.5 - LENIENCE) * dot(&vector[..half], &vector[..half]);
    let mut screens = vec![[0.0; ROWS]; (rows.len() / dim).div_ceil(ROWS) * (half + 1)];
    for (row, vector) in rows.chunks_exact(dim).enumerate() {
        let screen = &mut screens[row / ROWS * (half + 1)..][..=half];
        screen.iter_mut().zip(vector).for_each(|(axis, &value)| axis[row % ROWS] = value);
        screen[half][row % ROWS] = half_square(vector);
    }

    // As many probes as stay in the first-level cache.
    let batch = (256 / dim).max(1) * LANES;
    let batches =
        probes.par_chunks(batch * dim).zip(limits.par_chunks(batch)).flat_map_iter(|(probes, limits)| {
            let mut search = Search {
                probes: Columns::from_rows(dim, probes),
                half_squares: padded(probes.chunks_exact(dim).map(half_square), 0.0),
                limits: padded(limits.iter().copied(), -1.0),
                found: vec![Vec::new(); limits.len()],
                count,
            };
            with_simd!(Kernel::chosen(), simd => vectorised!(simd, {
                for (at, screen) in screens.chunks_exact(half + 1).enumerate() {
                    search.offer(simd, screen, rows, at * ROWS);
                }
            }));
            search.found.into_iter().map(move |mut found| {
                found.sort_unstable();
                found
                    .iter()
                    .take(count)
                    .map(|&key| (f32::from_bits((key >> 32) as u32), key as u32))
                    .collect()
            })
        });
    batches.collect()
}

struct Search {
    probes: Columns,
    half_squares: Vec<Floats>,
    limits: Vec<Floats>,
    /// Squared distance and row in one word. Squares are not negative, so their bits sort as they do.
    found: Vec<Vec<u64>>,
    count: usize,
}

impl Search {
    #[inline(always)]
    fn offer<S: Simd>(&mut self, simd: S, screen: &[[f32; ROWS]], rows: &[f32], first: usize) {
        let (dim, (row_squares, axes)) =
            (self.probes.dim, screen.split_last().expect("a screen ends in squares"));
        for (index, block) in self.probes.lanes.chunks_exact(dim).enumerate() {
            // |p − r|² < limit  ⟺  p · r + limit / 2 − |p|² / 2 > |r|² / 2
            let mut sums =
                [simd.sub(simd.mul(self.limits[index], simd.splat(0.5)), self.half_squares[index]); ROWS];
            for (&probes, values) in block.iter().zip(axes) {
                for (sum, &value) in sums.iter_mut().zip(values) {
                    *sum = simd.fused(probes, simd.splat(value), *sum);
                }
            }
            let mut passed = 0u8;
            for (at, &sum) in sums.iter().enumerate() {
                passed |= u8::from(simd.above(sum, simd.splat(row_squares[at])) != 0) << at;
            }
            for row in set_bits(passed) {
                let Some(vector) = rows.get((first + row) * dim..(first + row + 1) * dim) else { break };
                let squares = squares(simd, block, vector);
                for lane in set_bits(simd.above(self.limits[index], squares)) {
                    let found = &mut self.found[index * LANES + lane];
                    found.push(u64::from(squares.0[lane].to_bits()) << 32 | (first + row) as u64);
                    if found.len() == 2 * self.count {
                        let last = *found.select_nth_unstable(self.count - 1).1;
                        found.truncate(self.count);
                        self.limits[index].0[lane] = f32::from_bits((last >> 32) as u32);
                    }
                }
            }
        }
    }
}

/// How many rows lie under each probe's limit.
pub fn count(probes: &Columns, limits: &[f32], rows: &[f32]) -> Vec<f32> {
    let mut counts = Vec::new();
    with_simd!(Kernel::chosen(), simd => vectorised!(simd, {
        for (block, limits) in probes.blocks().zip(padded(limits.iter().copied(), 0.0)) {
            let mut within = simd.splat(0.0);
            for vector in rows.chunks_exact(probes.dim) {
                within = simd.if_above(limits, squares(simd, block, vector), simd.add(within, simd.splat(1.0)), within);
            }
            counts.push(within);
        }
    }));
    flat(&counts)[..limits.len()].to_vec()
}
