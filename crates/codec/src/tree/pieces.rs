//! Cutting rows into compact *pieces*, each small enough to compare all its pairs.
//!
//! Rows are halved across the direction in which they spread most, by the distance that the trees use. That parts far fewer
//! of them from their best parents than the order of an index does.

use kestrel_search::simd::Ints;

use super::span::{Coords, ROWS_MAX, dot, less, mean};
use crate::model::BAND;

/// A direction is found from about this many rows, by this many steps of the power method.
const SAMPLE_ROWS: usize = 64;
const STEPS: usize = 3;

/// The numbers of the rows in each piece, given their [`whitened`](super::span::whitened) coordinates.
#[inline(always)]
pub fn cut(whitened: &[Ints]) -> Vec<Vec<u32>> {
    let coords: &[Coords] = bytemuck::cast_slice(whitened);
    let (mut pending, mut pieces) = (vec![Vec::from_iter(0..coords.len() as u32)], Vec::new());
    while let Some(mut rows) = pending.pop() {
        let count = rows.len().div_ceil(ROWS_MAX);
        if count == 1 {
            pieces.push(rows);
            continue;
        }
        let lower = rows.len() * (count / 2) / count;
        let (direction, mut keys) = (widest_direction(coords, &rows), vec![0; rows.len()]);
        for (key, &row) in keys.iter_mut().zip(&rows) {
            *key = i64::from(dot(&coords[row as usize], &direction)) << 32 | i64::from(row);
        }
        let (middle, mut low, mut high) = (*keys.clone().select_nth_unstable(lower).1, 0, lower);
        for key in keys {
            rows[std::hint::select_unpredictable(key < middle, low, high)] = key as u32;
            (low, high) = (low + usize::from(key < middle), high + usize::from(key >= middle));
        }
        pending.extend([rows.split_off(lower), rows]);
    }
    pieces
}

/// About the direction in which some rows spread most. Every sum has a fixed order, so all processors get the same.
#[inline(always)]
fn widest_direction(coords: &[Coords], rows: &[u32]) -> Coords {
    let sample = rows.iter().step_by(rows.len() / SAMPLE_ROWS).map(|&row| &coords[row as usize]);
    let mean = mean(sample.clone());
    let sample = Vec::from_iter(sample.map(|row| less(row, &mean)));
    let mut direction = less(&sample[sample.len() - 1], &sample[0]);
    for _ in 0..STEPS {
        let mut sums = [0.0; BAND];
        for row in &sample {
            let along = dot(row, &direction) as f32;
            for (sum, &x) in sums.iter_mut().zip(row) {
                *sum += along * f32::from(x);
            }
        }
        let largest = sums.iter().fold(1.0f32, |largest, sum| largest.max(sum.abs()));
        direction = sums.map(|sum| (1024.0 * sum / largest) as i16);
    }
    direction
}
