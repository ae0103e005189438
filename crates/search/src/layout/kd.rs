//! The order within a cell: a k-d tree whose cuts fall between groups, then leaves, then tiles.
//!
//! Cuts across the axes make leaves that boxes fit. But where a group spreads in many dimensions, boxes rule out
//! little however they are cut. Such a cell is *oblique*: its groups are cut across their own widest directions,
//! which makes more compact leaves, and a search rules those out by planes.

use super::{GROUP, LEAF};
use crate::simd::{LANES, Lanes, Simd};

const SAMPLE: usize = 32;
/// A cell is oblique if its groups spread in this many dimensions on average.
const OBLIQUE_DIMENSIONS_MIN: f32 = 9.0;
/// A direction is found from about this many rows, in this many rounds.
const DIRECTION_SAMPLE: usize = 128;
const DIRECTION_ROUNDS: usize = 4;
/// A direction's length is two to this power.
const DIRECTION_BITS: u32 = 14;

/// A vector's leading coordinates, in steps.
type Leading = [i16; LANES];

/// The rows of a cell in tree order, and whether the cell is oblique.
#[inline(always)]
pub(super) fn order<S: Simd>(simd: S, leading: &[Leading]) -> (Vec<u32>, bool) {
    // Each entry is a row in its low half, under the coordinate being cut, so no two are equal.
    let mut entries: Vec<i32> = (0..leading.len() as i32).collect();
    cut(simd, leading, &mut entries, GROUP, false);
    let mut dimensions = 0.0;
    for group in entries.chunks(GROUP) {
        // The participation ratio, which is `n` for equal spreads along `n` axes and none along the rest.
        let spreads = spreads(simd, leading, group).map(f64::from);
        let (sum, squares) = spreads.iter().fold((0.0, 1.0), |sums, x| (sums.0 + x, sums.1 + x * x));
        dimensions += (sum * sum / squares) as f32 * group.len() as f32;
    }
    let is_oblique = leading.len() > GROUP && dimensions >= OBLIQUE_DIMENSIONS_MIN * leading.len() as f32;
    for group in entries.chunks_mut(GROUP) {
        cut(simd, leading, group, LEAF, is_oblique);
        for leaf in group.chunks_mut(LEAF) {
            cut(simd, leading, leaf, LANES, false);
        }
    }
    (entries.into_iter().map(|entry| entry as u32 & 0xFFFF).collect(), is_oblique)
}

/// Halves a node again and again, until its parts have `unit` rows, but for the last.
#[inline(always)]
fn cut<S: Simd>(simd: S, leading: &[Leading], entries: &mut [i32], unit: usize, is_oblique: bool) {
    let mut pending = vec![entries];
    while let Some(node) = pending.pop() {
        if node.len() <= unit {
            continue;
        }
        let spreads = spreads(simd, leading, node);
        let axis = (1..LANES).fold(0, |best, axis| if spreads[axis] > spreads[best] { axis } else { best });
        let direction = if is_oblique { Some(widest_direction(leading, node, axis)) } else { None };
        for entry in node.iter_mut() {
            let (row, vector) = (*entry & 0xFFFF, &leading[*entry as usize & 0xFFFF]);
            let key = match &direction {
                Some(direction) => dot(vector, direction) >> DIRECTION_BITS,
                None => vector[axis % LANES].into(),
            };
            *entry = key << 16 | row;
        }
        let cut = node.len().div_ceil(unit) / 2 * unit;
        node.select_nth_unstable(cut);
        let (left, right) = node.split_at_mut(cut);
        pending.extend([right, left]);
    }
}

/// The variances of a sample of the node along each axis, times a common factor.
#[inline(always)]
fn spreads<S: Simd>(simd: S, leading: &[Leading], node: &[i32]) -> [f32; LANES] {
    let vector = |entry: i32| Lanes(leading[entry as usize & 0xFFFF].map(f32::from));
    let (origin, mut count) = (vector(node[0]), 0.0);
    let (mut sums, mut squares) = (simd.splat(0.0), simd.splat(0.0));
    for &entry in node.iter().step_by((node.len() / SAMPLE).clamp(1, 32)) {
        let offset = simd.sub(vector(entry), origin);
        (sums, squares) = (simd.add(sums, offset), simd.add(squares, simd.mul(offset, offset)));
        count += 1.0;
    }
    simd.sub(simd.mul(squares, simd.splat(count)), simd.mul(sums, sums)).0
}

/// Starting from an axis, turns a direction to run from the mean of the rows behind the middle to that of the
/// rows beyond it, as 2-means would.
#[inline(always)]
fn widest_direction(leading: &[Leading], node: &[i32], axis: usize) -> Leading {
    let (mut sample, mut sums) = (Vec::with_capacity(2 * DIRECTION_SAMPLE), [0; LANES]);
    for &entry in node.iter().step_by((node.len() / DIRECTION_SAMPLE).max(1)) {
        let vector = leading[entry as usize & 0xFFFF];
        (0..LANES).for_each(|at| sums[at] += i32::from(vector[at]));
        sample.push(vector);
    }
    let mean = sums.map(|sum| (sum / sample.len() as i32) as i16);
    for vector in &mut sample {
        (0..LANES).for_each(|at| vector[at] -= mean[at]);
    }
    let mut direction = [0; LANES];
    direction[axis] = 1 << DIRECTION_BITS;
    for _ in 0..DIRECTION_ROUNDS {
        let mut sums = [0; LANES];
        for vector in &sample {
            let sign = dot(vector, &direction).signum();
            (0..LANES).for_each(|at| sums[at] += sign * i32::from(vector[at]));
        }
        let length = sums.iter().map(|&sum| f64::from(sum) * f64::from(sum)).sum::<f64>().sqrt().max(1.0);
        direction = sums.map(|sum| (f64::from(sum) * f64::from(1 << DIRECTION_BITS) / length) as i16);
    }
    direction
}

#[inline(always)]
fn dot(a: &Leading, b: &Leading) -> i32 {
    let mut sum = 0;
    for (&a, &b) in a.iter().zip(b) {
        sum += i32::from(a) * i32::from(b);
    }
    sum
}
