//! The order within a patch: a k-d tree whose cuts fall between groups, then leaves, then tiles.
//!
//! Cuts across the axes make leaves that boxes fit. But where a group spreads in many dimensions, boxes rule out
//! little however they are cut. Such a patch is *oblique*: it is cut across its nodes' own widest directions, and a
//! search rules its groups and leaves out by planes. The more compact they are, the more planes rule out, so in a
//! large patch they then trade rows with their neighbours.

use super::{GROUP, LEAF, PATCH_MAX};
use crate::simd::{LANES, Lanes, Simd};

const SAMPLE: usize = 32;
/// A patch is oblique if its groups spread in this many dimensions on average.
const OBLIQUE_DIMENSIONS_MIN: f32 = 9.0;
/// Rows are traded only in a patch of more than this many. A smaller one may be many separate clouds, which are
/// searched too quickly to repay it.
const TRADING_ROWS_MIN: usize = super::partition::WHOLE_MAX;
/// Each group trades with this many neighbours, and each leaf, in this many passes. Twice as many spare a search
/// about 4% of its leaves, and cost about what that saves (`journal/designs/planes-for-groups.md`).
const GROUP_NEIGHBOURS: usize = 10;
const LEAF_NEIGHBOURS: usize = 16;
const TRADING_PASSES: usize = 2;
/// Each run of queries trades with this many. That takes 3% off a join, and twice as many take no more.
const RUN_NEIGHBOURS: usize = 6;
/// How often the halves of an oblique cut trade rows.
const CUT_TRADES: usize = 2;
/// A direction's length is two to this power.
const DIRECTION_BITS: u32 = 14;

/// A vector's leading coordinates, in steps.
type Leading = [i16; LANES];

/// The rows of a patch in tree order, and whether the patch is oblique.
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
        compact(simd, leading, &mut entries, GROUP, GROUP_NEIGHBOURS);
    }
    for group in entries.chunks_mut(GROUP) {
        cut(simd, leading, group, LEAF, is_oblique);
    }
    if trades {
        compact(simd, leading, &mut entries, LEAF, LEAF_NEIGHBOURS);
    }
    for leaf in entries.chunks_mut(LEAF) {
        cut(simd, leading, leaf, LANES, false);
    }
    (entries.into_iter().map(|entry| row(entry) as u32).collect(), is_oblique)
}

/// The rows of some queries, in an order in which each `run` of them is compact, and each leaf's worth within that.
#[inline(always)]
pub(super) fn order_queries<S: Simd>(simd: S, leading: &[Leading], run: usize) -> Vec<u32> {
    let mut entries: Vec<i32> = (0..leading.len() as i32).collect();
    cut(simd, leading, &mut entries, run, true);
    if entries.len() / run > RUN_NEIGHBOURS {
        compact(simd, leading, &mut entries, run, RUN_NEIGHBOURS);
    }
    for run in entries.chunks_mut(run) {
        cut(simd, leading, run, LEAF, true);
    }
    entries.into_iter().map(|entry| row(entry) as u32).collect()
}

/// Halves a node again and again, until its parts have `unit` rows, but for the last. Each cut is across an
/// axis. An oblique one is then turned by trading rows between the halves, as 2-means would turn it.
#[inline(always)]
fn cut<S: Simd>(simd: S, leading: &[Leading], entries: &mut [i32], unit: usize, is_oblique: bool) {
    let (mut pending, mut strays) = (vec![entries], Default::default());
    while let Some(node) = pending.pop() {
        if node.len() <= unit {
            continue;
        }
        let spreads = spreads(simd, leading, node);
        let axis = (1..LANES).fold(0, |best, axis| if spreads[axis] > spreads[best] { axis } else { best });
        for entry in node.iter_mut() {
            *entry = i32::from(leading[row(*entry)][axis % LANES]) << 16 | row(*entry) as i32;
        }
        let cut = node.len().div_ceil(unit) / 2 * unit;
        node.select_nth_unstable(cut);
        let (left, right) = node.split_at_mut(cut);
        if is_oblique {
            let (mut left, mut right) = (Part::of(leading, left), Part::of(leading, right));
            for _ in 0..CUT_TRADES {
                trade(simd, leading, [&mut left, &mut right], &mut strays);
            }
        }
        pending.extend([right, left]);
    }
}

/// Makes a patch's whole parts of `unit` rows more compact, as k-means would if it kept their sizes. There must be
/// more of them than `neighbours`.
#[inline(always)]
fn compact<S: Simd>(simd: S, leading: &[Leading], entries: &mut [i32], unit: usize, neighbours: usize) {
    const PARTS_MAX: usize = PATCH_MAX / LEAF;
    let mut parts = Vec::new();
    for entries in entries.chunks_exact_mut(unit) {
        parts.push(Part::of(leading, entries));
    }
    let (mut nearest, mut strays) = (vec![0; parts.len()], Default::default());
    for _ in 0..TRADING_PASSES {
        let (means, mut pairs) = (Vec::from_iter(parts.iter().map(|part| part.mean(simd))), Vec::new());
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
            trade(
                simd,
                leading,
                parts.get_disjoint_mut(pair).expect("no part is its own neighbour"),
                &mut strays,
            );
        }
    }
}

/// Some rows, and their sum.
struct Part<'a> {
    entries: &'a mut [i32],
    sums: [i32; LANES],
}

impl<'a> Part<'a> {
    #[inline(always)]
    fn of(leading: &[Leading], entries: &'a mut [i32]) -> Self {
        let mut sums = [0; LANES];
        for &entry in &*entries {
            add(&mut sums, &leading[row(entry)]);
        }
        Self { entries, sums }
    }

    #[inline(always)]
    fn mean<S: Simd>(&self, simd: S) -> Leading {
        scaled(simd, self.sums, (self.entries.len() as f32).recip())
    }
}

/// Exchanges rows between two parts until a plane across the line between their means separates them.
#[inline(always)]
fn trade<S: Simd>(simd: S, leading: &[Leading], mut parts: [&mut Part; 2], strays: &mut [Vec<i32>; 2]) {
    let line = difference(&parts[1].mean(simd), &parts[0].mean(simd));
    let scale = (1 << DIRECTION_BITS) as f32 / (dot(&line, &line).max(1) as f32).sqrt();
    let mut direction = scaled(simd, line.map(i32::from), scale);
    // Each row's place, under how far it lies in the direction away from the other part. Two rows are in the
    // wrong order if those add up to less than their rounding.
    let mut least = [i32::MAX; 2];
    for ((part, strays), least) in parts.iter().zip(&mut *strays).zip(&mut least) {
        direction = difference(&[0; LANES], &direction);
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
        add(&mut first.sums, &difference(&leading[row(*b)], &leading[row(*a)]));
        add(&mut second.sums, &difference(&leading[row(*a)], &leading[row(*b)]));
        std::mem::swap(a, b);
    }
}

/// The low half of an entry.
#[inline(always)]
fn row(entry: i32) -> usize {
    entry as usize & 0xFFFF
}

#[inline(always)]
fn scaled<S: Simd>(simd: S, vector: [i32; LANES], factor: f32) -> Leading {
    simd.round(simd.mul(simd.to_floats(Lanes(vector)), simd.splat(factor))).0.map(|x| x as i16)
}

#[inline(always)]
fn difference(a: &Leading, b: &Leading) -> Leading {
    let mut line = *a;
    for (x, &b) in line.iter_mut().zip(b) {
        *x -= b;
    }
    line
}

#[inline(always)]
fn add(sums: &mut [i32; LANES], vector: &Leading) {
    for (sum, &x) in sums.iter_mut().zip(vector) {
        *sum += i32::from(x);
    }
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

#[inline(always)]
fn dot(a: &Leading, b: &Leading) -> i32 {
    let mut sum = 0;
    for (&a, &b) in a.iter().zip(b) {
        sum += i32::from(a) * i32::from(b);
    }
    sum
}
