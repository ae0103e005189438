//! The parts that lie near each part of a diagram.
//!
//! A row that is scored against every pivot makes a plan's time grow as the square of its regions. But from one
//! step to the next a row stays in its part or moves to one nearby, and only nearby faces come close to it.

use kestrel_partition::lanes::{Columns, TopTwo, flat, padded, squares};
use kestrel_search::simd::{Kernel, Simd, vectorised, with_simd};

use super::balance::Cloud;
use crate::tuning::{REACHABLE_PARTS, rows_at_a_time};

/// For each part, itself and then the others whose faces are nearest to it, nearest first.
pub struct Vicinity {
    parts: Vec<Vec<u32>>,
    /// The distance from each pivot to the nearest other.
    pub spacings: Vec<f32>,
}

impl Vicinity {
    /// Lists `count` others for each part, or all. Faces are measured from the parts' `centres`, which are given row by row.
    pub fn new(dim: usize, (pivots, biases): (&[f32], &[f32]), centres: &[f32], count: usize) -> Self {
        let (columns, padded_biases) = (Columns::from_rows(dim, pivots), padded(biases.iter().copied(), 0.0));
        let (mut scores, mut spans) = (padded_biases.clone(), padded_biases.clone());
        let (mut vicinity, mut keys) = (Self { parts: Vec::new(), spacings: Vec::new() }, Vec::new());
        for (own, (pivot, centre)) in pivots.chunks_exact(dim).zip(centres.chunks_exact(dim)).enumerate() {
            scores.copy_from_slice(&padded_biases);
            with_simd!(Kernel::chosen(), simd => vectorised!(simd, {
                columns.add_dots(simd, centre, &mut scores);
                for (span, block) in spans.iter_mut().zip(columns.blocks()) {
                    *span = simd.root(simd.max(squares(simd, block, pivot), simd.splat(1e-12)));
                }
            }));
            let (scores, spans) = (&flat(&scores)[..biases.len()], flat(&spans));
            // Depths are not negative here, so their bits sort as they do.
            let key = |(other, (score, span)): (usize, (&f32, &f32))| {
                let depth = (scores[own] - score) / span;
                u64::from(if depth > 0.0 { depth.to_bits() } else { 0 }) << 32 | other as u64
            };
            keys.clear();
            keys.extend(scores.iter().zip(spans).enumerate().map(key));
            keys.swap_remove(own);
            if keys.len() > count {
                keys.select_nth_unstable(count);
                keys.truncate(count);
            }
            keys.sort_unstable();
            let others = keys.iter().map(|&key| key as u32);
            vicinity.spacings.push(others.clone().map(|other| spans[other as usize]).fold(1e6, f32::min));
            vicinity.parts.push([own as u32].into_iter().chain(others).collect());
        }
        vicinity
    }

    /// The parts near this one, without itself.
    pub fn around(&self, part: usize) -> &[u32] {
        &self.parts[part][1..]
    }

    /// Calls `found` with each of the parts' former `members`, and the two pivots that now score highest for it. Only the
    /// [`REACHABLE_PARTS`] nearest to its former part are tried. Without `RUNNER_UP`, only the first is set.
    pub fn top_two<const RUNNER_UP: bool>(
        &self,
        cloud: &Cloud,
        (pivots, biases): (&[f32], &[f32]),
        members: &[Vec<u32>],
        mut found: impl FnMut(u32, TopTwo),
    ) {
        for (parts, rows) in self.parts.iter().zip(members).filter(|(_, rows)| !rows.is_empty()) {
            let parts = &parts[..parts.len().min(REACHABLE_PARTS)];
            let columns = Columns::gather(cloud.dim, pivots, parts);
            let biases = padded(parts.iter().map(|&part| biases[part as usize]), f32::NEG_INFINITY);
            for rows in rows.chunks(rows_at_a_time(cloud.dim)) {
                let tops =
                    Columns::gather(cloud.dim, cloud.local, rows).top_two::<RUNNER_UP>(&columns, &biases);
                for (&row, TopTwo { first, second, lead }) in rows.iter().zip(tops) {
                    found(row, TopTwo { first: parts[first as usize], second: parts[second as usize], lead });
                }
            }
        }
    }
}
