//! The order within a cell: a k-d tree whose cuts fall between groups, then leaves, then tiles.
//!
//! Cuts across the axes make leaves that boxes fit. But where a group spreads in many dimensions, boxes rule out
//! little however they are cut. Such a cell is *oblique*: it is cut across its nodes' own widest directions, and a
//! search rules its groups and leaves out by planes. The more compact they are, the more planes rule out, so in a
//! large cell they then trade rows with their neighbours.

use super::{CELL_MAX, GROUP, LEAF};
use crate::simd::{LANES, Lanes, Simd};

const SAMPLE: usize = 32;
/// A cell is oblique if its groups spread in this many dimensions on average.
const OBLIQUE_DIMENSIONS_MIN: f32 = 9.0;
/// Rows are traded only in a cell of more than this many. A smaller one may be many separate clouds, which are
/// searched too quickly to repay it.
const TRADING_ROWS_MIN: usize = super::partition::WHOLE_MAX;
/// Each group trades with this many neighbours, and each leaf, in this many passes. Twice as many spare a search
/// about 4% of its leaves, and cost as much as that saves (`journal/join-and-planes.md`).
const GROUP_NEIGHBOURS: usize = 10;
const LEAF_NEIGHBOURS: usize = 16;
const TRADING_PASSES: usize = 2;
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
    let trades = is_oblique && leading.len() > TRADING_ROWS_MIN;
    if trades {
        cut(simd, leading, &mut entries, GROUP, true);
        compact(leading, &mut entries, GROUP, GROUP_NEIGHBOURS);
    }
    for group in entries.chunks_mut(GROUP) {
        cut(simd, leading, group, LEAF, is_oblique);
    }
    if trades {
        compact(leading, &mut entries, LEAF, LEAF_NEIGHBOURS);
    }
    for leaf in entries.chunks_mut(LEAF) {
        cut(simd, leading, leaf, LANES, false);
    }
    (entries.into_iter().map(|entry| row(entry) as u32).collect(), is_oblique)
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
            let vector = &leading[row(*entry)];
            let key = match &direction {
                Some(direction) => dot(vector, direction) >> DIRECTION_BITS,
                None => vector[axis % LANES].into(),
            };
            *entry = key << 16 | row(*entry) as i32;
        }
        let cut = node.len().div_ceil(unit) / 2 * unit;
        node.select_nth_unstable(cut);
        let (left, right) = node.split_at_mut(cut);
        pending.extend([right, left]);
    }
}

/// Makes a cell's whole parts of `unit` rows more compact, as k-means would if it kept their sizes. There must be
/// more of them than `neighbours`.
#[inline(always)]
fn compact(leading: &[Leading], entries: &mut [i32], unit: usize, neighbours: usize) {
    const PARTS_MAX: usize = CELL_MAX / LEAF;
    let mut parts = Vec::new();
    for entries in entries.chunks_exact_mut(unit) {
        let mut sums = [0; LANES];
        for &entry in &*entries {
            (0..LANES).for_each(|at| sums[at] += i32::from(leading[row(entry)][at]));
        }
        parts.push(Part { entries, sums });
    }
    let (mut nearest, mut strays) = (vec![0; parts.len()], Default::default());
    for _ in 0..TRADING_PASSES {
        let mean = |part: &Part| part.sums.map(|sum| (sum / unit as i32) as i16);
        let (means, mut pairs) = (Vec::from_iter(parts.iter().map(mean)), Vec::new());
        for (own, own_mean) in means.iter().enumerate() {
            // Bits order as distances do, and the lowest carry the part's number.
            for (other, (nearest, mean)) in nearest.iter_mut().zip(&means).enumerate() {
                let line = difference(mean, own_mean);
                *nearest = (dot(&line, &line) as f32).to_bits() & !(PARTS_MAX as u32 - 1) | other as u32;
            }
            nearest[own] = u32::MAX;
            let others =
                nearest.select_nth_unstable(neighbours).0.iter().map(|&bits| bits as usize % PARTS_MAX);
            pairs.extend(others.map(|other| [own.min(other), own.max(other)]));
        }
        pairs.sort_unstable();
        pairs.dedup();
        for pair in pairs {
            trade(leading, parts.get_disjoint_mut(pair).expect("no part is its own neighbour"), &mut strays);
        }
    }
}

/// The rows of a leaf or a group, and their sum.
struct Part<'a> {
    entries: &'a mut [i32],
    sums: [i32; LANES],
}

/// Exchanges rows between two parts of one size until a plane across the line between their means separates them.
#[inline(always)]
fn trade(leading: &[Leading], mut parts: [&mut Part; 2], strays: &mut [Vec<i32>; 2]) {
    let mut direction = normalised(std::array::from_fn(|at| parts[1].sums[at] - parts[0].sums[at]));
    // Each row's place, under how far it lies in the direction away from the other part. Two rows are in the
    // wrong order if those add up to less than their rounding.
    let mut least = [i32::MAX; 2];
    for ((part, strays), least) in parts.iter().zip(&mut *strays).zip(&mut least) {
        direction = direction.map(|x| -x);
        strays.resize(part.entries.len(), 0);
        for (place, (stray, &entry)) in strays.iter_mut().zip(&*part.entries).enumerate() {
            *stray = (dot(&leading[row(entry)], &direction) >> DIRECTION_BITS) << 16 | place as i32;
            *least = (*least).min(*stray >> 16);
        }
    }
    // Only a row that is in the wrong order with the other part's foremost can move.
    for (strays, other) in strays.iter_mut().zip([least[1], least[0]]) {
        let mut count = 0;
        for at in 0..strays.len() {
            strays[count] = strays[at];
            count += usize::from((strays[at] >> 16) + other + 1 < 0);
        }
        strays.truncate(count);
        strays.sort_unstable();
    }
    let [first, second] = &mut parts;
    for (&a, &b) in strays[0].iter().zip(&strays[1]).take_while(|(a, b)| (*a >> 16) + (*b >> 16) + 1 < 0) {
        let (a, b) = (&mut first.entries[row(a)], &mut second.entries[row(b)]);
        let change = difference(&leading[row(*b)], &leading[row(*a)]);
        (0..LANES).for_each(|at| first.sums[at] += i32::from(change[at]));
        (0..LANES).for_each(|at| second.sums[at] -= i32::from(change[at]));
        std::mem::swap(a, b);
    }
}

/// The low half of an entry.
#[inline(always)]
fn row(entry: i32) -> usize {
    entry as usize & 0xFFFF
}

/// The direction of a vector, with a length of two to the power [`DIRECTION_BITS`], or zero.
#[inline(always)]
fn normalised(vector: [i32; LANES]) -> Leading {
    let length = vector.iter().map(|&x| f64::from(x) * f64::from(x)).sum::<f64>().sqrt().max(1.0);
    vector.map(|x| (f64::from(x) * f64::from(1 << DIRECTION_BITS) / length) as i16)
}

#[inline(always)]
fn difference(a: &Leading, b: &Leading) -> Leading {
    std::array::from_fn(|at| a[at] - b[at])
}

/// The variances of a sample of the node along each axis, times a common factor.
#[inline(always)]
fn spreads<S: Simd>(simd: S, leading: &[Leading], node: &[i32]) -> [f32; LANES] {
    let vector = |entry: i32| Lanes(leading[row(entry)].map(f32::from));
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
        let vector = leading[row(entry)];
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
        direction = normalised(sums);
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
