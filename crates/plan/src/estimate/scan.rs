//! Brute force between a few thousand probes and many points, for estimates only.

use std::ops::Range;

use kestrel_partition::lanes::{Columns, dot, flat, padded, square, squares};
use kestrel_partition::{Diagram, Frame, grouped, rounded, voronoi_biases};
use kestrel_search::Points;
use kestrel_search::simd::{Floats, Kernel, LANES, Simd, set_bits, vectorised, with_simd};
use rayon::prelude::*;

use crate::tuning::{PROBES_PER_DISTRICT, rows_at_a_time};

/// Rows tried against a block of probes together. The sums of eight would not fit in AVX2's registers.
const ROWS: usize = 6;
/// The screen subtracts large terms, so it gives way by this share of them.
const LENIENCE: f32 = 1e-4;

/// An inverted file over the probes: the Voronoi cells of a few of them, each with the probes whose balls reach it.
pub struct Districts<'a> {
    diagram: Diagram,
    /// In the diagram's frame, row by row.
    probes: &'a [f32],
    limits: &'a [f32],
    members: Vec<Vec<u32>>,
}

impl<'a> Districts<'a> {
    /// `probes` are in the coordinates of `frame`, and in random order. `limits` are their squared radii.
    pub fn new(frame: Frame, probes: &'a [f32], limits: &'a [f32]) -> Self {
        let (dim, count) = (frame.centre.len(), limits.len().div_ceil(PROBES_PER_DISTRICT));
        let pivots = rounded(&probes[..count * dim]);
        let (diagram, mut members) =
            (Diagram::new(frame, &pivots, &voronoi_biases(dim, &pivots)), vec![Vec::new(); count]);
        for ((number, probe), limit) in (0..).zip(probes.chunks_exact(dim)).zip(limits) {
            let squares = Vec::from_iter(pivots.chunks_exact(dim).map(|pivot| square(probe, pivot)));
            let home = (0..count).min_by_key(|&at| squares[at].to_bits()).expect("there is a district");
            for (at, span) in flat(diagram.spans(home))[..count].iter().enumerate() {
                // The distance to a bisector is the difference of the squares, over twice the pivots' distance.
                if squares[at] - squares[home] <= 2.0 * span * limit.sqrt() + LENIENCE * dot(probe, probe) {
                    members[at].push(number);
                }
            }
        }
        Self { diagram, probes, limits, members }
    }

    /// As [`nearest`], among these rows of `points`, but in no order.
    pub fn nearest(&self, points: &Points, rows: &[u32], count: usize) -> Vec<Vec<(f32, u32)>> {
        let dim = points.dim;
        let districts = rows.par_chunks(1 << 14).flat_map_iter(|rows| self.diagram.choose(points, rows));
        let residents =
            grouped(self.members.len(), Vec::from_par_iter(districts).into_iter().zip(rows.iter().copied()));
        let search = |(members, rows): (&Vec<u32>, Vec<u32>)| {
            let probes =
                Vec::from_iter(members.iter().map(|&at| &self.probes[at as usize * dim..][..dim])).concat();
            let limits = Vec::from_iter(members.iter().map(|&at| self.limits[at as usize]));
            let mut hits = Vec::new();
            // So many rows at a time stay in the second-level cache.
            for rows in rows.chunks((1 << 17) / dim) {
                let found =
                    nearest(dim, &probes, &limits, &self.diagram.frame.place_rows(points, rows), count);
                for (&probe, found) in members.iter().zip(found) {
                    hits.extend(found.into_iter().map(|(square, at)| (probe, (square, rows[at as usize]))));
                }
            }
            hits
        };
        let hits = Vec::from_par_iter(self.members.par_iter().zip(residents).flat_map_iter(search));
        let mut found = grouped(self.limits.len(), hits);
        for found in found.iter_mut().filter(|found| found.len() > count) {
            found.sort_unstable_by_key(|&(square, row)| (square.to_bits(), row));
            found.truncate(count);
        }
        found
    }
}

/// Each probe's `count` nearest rows under its limit, as `(squared distance, row)`, nearest first.
pub fn nearest(
    dim: usize,
    probes: &[f32],
    limits: &[f32],
    rows: &[f32],
    count: usize,
) -> Vec<Vec<(f32, u32)>> {
    // Most pairs are ruled out by their dot product, at one operation for each axis.
    let half_square = |vector: &[f32]| (0.5 - LENIENCE) * dot(vector, vector);
    let mut screens = vec![[0.0; ROWS]; (rows.len() / dim).div_ceil(ROWS) * (dim + 1)];
    for (row, vector) in rows.chunks_exact(dim).enumerate() {
        let screen = &mut screens[row / ROWS * (dim + 1)..][..=dim];
        screen.iter_mut().zip(vector).for_each(|(axis, &value)| axis[row % ROWS] = value);
        screen[dim][row % ROWS] = half_square(vector);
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
                for (at, screen) in screens.chunks_exact(dim + 1).enumerate() {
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

/// As [`nearest`] without limits, among these `rows`. Their vectors are asked of `local` a few at a time.
pub fn nearest_among(
    dim: usize,
    probes: &[f32],
    rows: Range<usize>,
    local: impl Fn(Range<usize>) -> Vec<f32>,
    count: usize,
) -> Vec<Vec<(f32, u32)>> {
    let mut all: Vec<Vec<(f32, u32)>> = vec![Vec::new(); probes.len() / dim];
    for first in rows.clone().step_by(rows_at_a_time(dim)) {
        let limits =
            Vec::from_iter(all.iter().map(|kept| kept.get(count - 1).map_or(f32::INFINITY, |last| last.0)));
        let vectors = local(first..rows.end.min(first + rows_at_a_time(dim)));
        for (kept, found) in all.iter_mut().zip(nearest(dim, probes, &limits, &vectors, count)) {
            kept.extend(found.into_iter().map(|(square, at)| (square, first as u32 + at)));
            kept.sort_by_key(|&(square, row)| (square.to_bits(), row));
            kept.truncate(count);
        }
    }
    all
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
