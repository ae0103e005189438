//! Cutting rows into compact *pieces*, each small enough to get an exact spanning tree.
//!
//! Rows are halved across the direction in which they spread most, by the distance that the trees use. That parts far fewer
//! of them from their best parents than the order of an index does.

use kestrel_search::simd::Ints;

use super::span::ROWS_MAX;
use crate::model::BAND;

/// A direction is found from about this many rows, by this many steps of the power method.
const SAMPLE_ROWS: usize = 256;
const STEPS: usize = 6;

/// The numbers of the rows in each piece, given their [`whitened`](super::span::whitened) coordinates.
#[inline(always)]
pub fn cut(whitened: &[Ints]) -> Vec<Vec<usize>> {
    let coords: &[[i16; BAND]] = bytemuck::cast_slice(whitened);
    let (mut pending, mut pieces) = (vec![Vec::from_iter(0..coords.len())], Vec::new());
    while let Some(rows) = pending.pop() {
        let count = rows.len().div_ceil(ROWS_MAX);
        if count == 1 {
            pieces.push(rows);
            continue;
        }
        let (direction, mut keys) = (widest_direction(coords, &rows), Vec::with_capacity(rows.len()));
        for &row in &rows {
            keys.push(i64::from(dot(&coords[row], &direction)) << 32 | row as i64);
        }
        let middle = *keys.clone().select_nth_unstable(rows.len() * (count / 2) / count).1;
        let (low, high): (Vec<_>, Vec<_>) = keys.into_iter().partition(|&key| key < middle);
        pending.extend([high, low].map(|keys| keys.into_iter().map(|key| key as u32 as usize).collect()));
    }
    pieces
}

/// About the direction in which some rows spread most. Every sum has a fixed order, so all processors get the same.
#[inline(always)]
fn widest_direction(coords: &[[i16; BAND]], rows: &[usize]) -> [i16; BAND] {
    let sample = Vec::from_iter(rows.iter().step_by(rows.len() / SAMPLE_ROWS).map(|&row| coords[row]));
    let mut direction = array!(axis < BAND => sample[sample.len() - 1][axis] - sample[0][axis]);
    let mut mean = [0; BAND];
    for row in &sample {
        mean = array!(axis < BAND => mean[axis] + i32::from(row[axis]));
    }
    let mean = mean.map(|sum| (sum / sample.len() as i32) as i16);
    for _ in 0..STEPS {
        let mut sums = [0.0; BAND];
        for row in &sample {
            let centred = array!(axis < BAND => row[axis] - mean[axis]);
            let along = dot(&centred, &direction) as f32;
            for (sum, x) in sums.iter_mut().zip(centred) {
                *sum += along * f32::from(x);
            }
        }
        let largest = sums.iter().fold(1.0f32, |largest, sum| largest.max(sum.abs()));
        direction = sums.map(|sum| (1024.0 * sum / largest) as i16);
    }
    direction
}

/// Neither has a coordinate of more than 13 bits, so it cannot overflow.
#[inline(always)]
fn dot(a: &[i16; BAND], b: &[i16; BAND]) -> i32 {
    let mut sum = 0i32;
    for (&a, &b) in a.iter().zip(b) {
        sum = sum.wrapping_add(i32::from(a) * i32::from(b));
    }
    sum
}
