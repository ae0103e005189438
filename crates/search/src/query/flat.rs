//! The search without an index, for few points or few queries: a float32 matrix product discards, and the contract ranks the rest.
//!
//! Write `q` and `x` for a query and a point less a common centre, in float32, and `Q` and `X` for their squared norms.
//! The *key* of a pair is `(1 − ε) X − 2 q·x`, as computed. With `u` = 2⁻²⁴ and `d` dimensions, these are its errors
//! as an estimate of `D − Q − ε X`, where `D` is the contract's squared distance:
//!
//! - Centring moves `q − x` by at most `u (|q| + |x|)`, and so its square by about `4 u (Q + X)`.
//! - The first term is off by at most `(d + 2) u X`.
//! - The sum, fused or not, loses at most `(d + 1) u` of its terms' sizes, which add up to at most `Q + 2 X`.
//!
//! That makes under `(3 d + 9) u (Q + X)`. So with `ε = (4 d + 32) u`, and room to spare for rounding the bounds themselves,
//! `key − ε Q ≤ D − Q ≤ key + 2 ε X + ε Q`. Call `key + 2 ε X` the point's *ceiling*. If `keep` points have ceilings of
//! at most `T`, any point whose key is above `T + 2 ε Q` is farther than all of them.

use std::ops::Range;

use rayon::prelude::*;

use super::settle::Ranking;
use crate::layout::Matrix;
use crate::lists::RowWriter;
use crate::patch::REPEATED;
use crate::simd::{Floats, LANES, Lanes, Simd, gather_tile, merge_into, unrolled, vectorised, with_simd};
use crate::{Cancelled, Kernel, Lists};

/// Among this many points, an index saves a query nothing. `journal/designs/no-index.md` has the measurements.
const FEW_POINTS: usize = 2048;
/// Building an index costs as much as the first number of queries and the second for each dimension, up to the third.
const FEW_QUERIES: [usize; 3] = [128, 4, 1024];
/// Finding `T` costs the square of the lists' length.
const KEEP_MAX: usize = 128;
/// A *group* of so many tiles of queries is compared with each point together.
const TILES: usize = 4;
const GROUP: usize = TILES * LANES;
/// The points that are multiplied together. Their sums fill most of the registers.
const ROWS: usize = 6;
/// The keys of a group and a *span* of so many points stay in the second cache.
const SPAN: usize = 2048;
/// A group keeps at most so many pairs from all its spans, since each further span tests them again. Ties are never ruled out.
const KEPT_PAIRS_MAX: usize = GROUP * SPAN / 4;
/// The centre is the mean of about so many points.
const CENTRE_SAMPLE: usize = 32;
/// Below this squared norm, no sum overflows.
const NORM_MAX: f32 = 1e37;
/// Far more than a key can lose by underflow.
const UNDERFLOW_MAX: f32 = 1e-36;
/// A thread is given at least so many coordinates to centre.
const SHARED_VALUES_MIN: usize = 1 << 15;

/// A value for each query of a group.
type Keys = [Floats; TILES];

/// The first `k` points for each row of `queries`, or without any, each point's first `k` others.
///
/// `None` if cancelled, or if an [`Index`](crate::Index) should do it: because that is faster, or float32 rules out too little.
/// It is also `None` if any value is not finite, so the caller need not have checked them.
pub fn flat_neighbours(
    (dim, ids, coords): (usize, &[u64], &[f32]),
    queries: Option<&[f32]>,
    k: usize,
    kernel: Kernel,
    cancelled: Cancelled,
) -> Option<Lists> {
    let (is_own, keep) = (queries.is_none(), k + usize::from(queries.is_none()));
    let (points, queries) = (Matrix { dim, coords }, Matrix { dim, coords: queries.unwrap_or(coords) });
    let is_small = points.len() <= FEW_POINTS
        || queries.len() <= FEW_QUERIES[2].min(FEW_QUERIES[0] + FEW_QUERIES[1] * dim);
    if !is_small || points.len() >= REPEATED as usize || k == 0 || keep > KEEP_MAX.min(points.len()) {
        return None;
    }
    let mut lists = Lists::empty(queries.len(), k);
    let stripes = lists.stripes();
    with_simd!(kernel, simd => {
        let flat = Flat::new(simd, points, keep)?;
        Vec::from_iter(0..queries.len() as u32).par_chunks(GROUP).with_max_len(1).try_for_each(|rows| {
            let candidates = flat.candidates(simd, &flat.group(simd, queries, rows)?, cancelled)?;
            let mut ranking = Ranking::new(points, ids);
            vectorised!(simd, for (&row, candidates) in rows.iter().zip(&candidates) {
                ranking.rank(simd, queries.row(row), candidates, f64::INFINITY, keep);
                let writer = &mut RowWriter::new(k, &stripes);
                if is_own { ranking.write_without(row, row, writer) } else { ranking.write(row, writer) }
            });
            Some(())
        })
    })?;
    drop(stripes);
    Some(lists)
}

struct Flat<'a> {
    points: Matrix<'a>,
    keep: usize,
    centre: Vec<Floats>,
    /// Each point's `X`.
    norms: Vec<f32>,
    epsilon: f32,
}

struct Group {
    len: usize,
    /// Each coordinate of `−2 q`.
    columns: Vec<Keys>,
    /// `2 ε Q`, and the allowance for underflow.
    margins: Keys,
}

/// What a group has learnt from some points.
struct Seen {
    /// The points are dealt to four times `keep` *classes*, and this is the lowest ceiling in each.
    /// The first `keep` points seldom share one, so the `keep`-th of these is nearly the least `T`.
    ceilings: Vec<Keys>,
    /// The pairs that are not ruled out: the query's place in the group, the point's row, and their key.
    pairs: Vec<(u32, u32, f32)>,
}

impl<'a> Flat<'a> {
    /// `None` if a key could overflow.
    fn new<S: Simd>(simd: S, points: Matrix<'a>, keep: usize) -> Option<Self> {
        let mut centre = vec![Floats::default(); points.dim.div_ceil(LANES)];
        let sample = points.coords.chunks(points.dim).step_by(points.len().div_ceil(CENTRE_SAMPLE));
        let (weight, sums) = (1.0 / sample.len() as f32, bytemuck::cast_slice_mut::<_, f32>(&mut centre));
        for vector in sample {
            sums.iter_mut().zip(vector).for_each(|(sum, value)| *sum += weight * value);
        }
        let vectors = points.coords.par_chunks(points.dim).with_min_len(SHARED_VALUES_MIN / points.dim);
        let norms: Vec<f32> =
            vectors.map(|vector| vectorised!(simd, squared_norm(simd, vector, &centre))).collect();
        let epsilon = (4 * points.dim + 32) as f32 * f32::EPSILON / 2.0;
        norms.iter().all(|&norm| norm < NORM_MAX).then_some(Self { points, keep, centre, norms, epsilon })
    }

    /// `None` if a key could overflow.
    fn group<S: Simd>(&self, simd: S, queries: Matrix, rows: &[u32]) -> Option<Group> {
        let (mut columns, mut margins) = (vec![Keys::default(); queries.dim], Keys::default());
        let (mut tile, centre) = (vec![Floats::default(); queries.dim], bytemuck::cast_slice(&self.centre));
        vectorised!(simd, {
            for (at, rows) in rows.chunks(LANES).enumerate() {
                gather_tile(simd, queries.coords, rows, &mut tile);
                let mut norms = simd.splat(0.0);
                for ((column, &values), &centre) in columns.iter_mut().zip(&tile).zip(centre) {
                    let values = simd.sub(values, simd.splat(centre));
                    (column[at], norms) =
                        (simd.mul(values, simd.splat(-2.0)), simd.mul_add(values, values, norms));
                }
                if simd.above(simd.splat(NORM_MAX), norms) != u16::MAX {
                    return None;
                }
                margins[at] = simd.mul_add(norms, simd.splat(2.0 * self.epsilon), simd.splat(UNDERFLOW_MAX));
            }
            Some(Group { len: rows.len(), columns, margins })
        })
    }

    /// For each query, the rows that may be among its first `keep`. `None` if they are too many, or if cancelled.
    fn candidates<S: Simd>(&self, simd: S, group: &Group, cancelled: Cancelled) -> Option<Vec<Vec<u32>>> {
        let look = |start: usize| {
            let span = start..self.norms.len().min(start + SPAN);
            if cancelled() { None } else { self.look(simd, group, span) }
        };
        let merge = |mut all: Seen, more: Seen| {
            let limits: [f32; GROUP] = vectorised!(simd, {
                for (all, &more) in
                    all.ceilings.as_flattened_mut().iter_mut().zip(more.ceilings.as_flattened())
                {
                    *all = simd.min(*all, more);
                }
                bytemuck::cast(self.limits(simd, group, &all.ceilings))
            });
            all.pairs.extend(more.pairs);
            all.pairs.retain(|&(query, _, key)| key <= limits[query as usize]);
            (all.pairs.len() <= KEPT_PAIRS_MAX).then_some(all)
        };
        let seen = (0..self.norms.len()).into_par_iter().step_by(SPAN).map(look).try_reduce_with(merge)??;
        let mut rows = Vec::from_iter((0..group.len).map(|_| Vec::with_capacity(2 * self.keep)));
        seen.pairs.iter().for_each(|&(query, row, _)| rows[query as usize].push(row));
        Some(rows)
    }

    /// Compares a group with one span. `None` if too little is ruled out, as among many copies or in tight clusters.
    fn look<S: Simd>(&self, simd: S, group: &Group, span: Range<usize>) -> Option<Seen> {
        let keys = vectorised!(simd, self.keys(simd, group, span.clone()));
        let mut ceilings = vec![[simd.splat(f32::INFINITY); TILES]; (4 * self.keep).next_multiple_of(8)];
        let (pairs_max, present) = (group.len * (2 * self.keep + 64), u64::MAX >> (GROUP - group.len));
        let (mut places, mut count) = (vec![0; pairs_max + 2 * GROUP], 0);
        vectorised!(simd, {
            for (keys, norms) in
                keys.chunks(ceilings.len()).zip(self.norms[span.clone()].chunks(ceilings.len()))
            {
                for ((ceilings, keys), norm) in ceilings.iter_mut().zip(keys).zip(norms) {
                    for (ceiling, &key) in ceilings.iter_mut().zip(keys) {
                        *ceiling = simd.min(*ceiling, simd.add(key, simd.splat(2.0 * self.epsilon * norm)));
                    }
                }
            }
            let limits = self.limits(simd, group, &ceilings);
            for (row, keys) in keys[..span.len()].iter().enumerate() {
                let mut are_far = 0;
                for tile in 0..TILES {
                    are_far |= u64::from(simd.above(keys[tile], limits[tile])) << (tile * LANES);
                }
                count = list_bits(present & !are_far, (row * GROUP) as u32, &mut places, count);
                if count > pairs_max {
                    return None;
                }
            }
            let keys: &[f32] = bytemuck::cast_slice(&keys);
            let pair = |&place: &u32| {
                (place % GROUP as u32, span.start as u32 + place / GROUP as u32, keys[place as usize])
            };
            Some(Seen { ceilings, pairs: places[..count].iter().map(pair).collect() })
        })
    }

    /// The keys of each point of a span, and then of up to [`ROWS`] copies of its last.
    #[inline(always)]
    fn keys<S: Simd>(&self, simd: S, group: &Group, span: Range<usize>) -> Vec<Keys> {
        let mut keys = Vec::with_capacity(span.len().div_ceil(ROWS));
        let (mut centred, mut starts) = (vec![[Floats::default(); ROWS]; self.centre.len()], [0.0; ROWS]);
        for first in span.clone().step_by(ROWS) {
            for (at, start) in starts.iter_mut().enumerate() {
                let row = (first + at).min(span.end - 1);
                let (whole, rest) = self.points.row(row as u32).as_chunks();
                for ((centred, &values), &centre) in centred.iter_mut().zip(whole).zip(&self.centre) {
                    centred[at] = simd.sub(Lanes(values), centre);
                }
                if !rest.is_empty() {
                    centred[whole.len()][at] = simd.sub(simd.load(rest), self.centre[whole.len()]);
                }
                *start = (1.0 - self.epsilon) * self.norms[row];
            }
            let rows = Rows {
                centred: &centred,
                starts,
                next: self.points.coords.as_ptr().wrapping_add((first + ROWS) * self.points.dim),
            };
            let mut found = [Keys::default(); ROWS];
            if S::QUERIES == TILES {
                vectorised!(simd, rows.multiply::<S, TILES>(simd, group, 0, &mut found));
            } else {
                for tile in 0..group.len.div_ceil(LANES) {
                    vectorised!(simd, rows.multiply::<S, 1>(simd, group, tile, &mut found));
                }
            }
            keys.push(found);
        }
        keys.into_flattened()
    }

    /// The key above which each query wants no point.
    #[inline(always)]
    fn limits<S: Simd>(&self, simd: S, group: &Group, ceilings: &[Keys]) -> Keys {
        let mut limits = group.margins;
        for (tile, limit) in limits.iter_mut().enumerate() {
            let mut lowest = vec![[simd.splat(f32::INFINITY); 8]; self.keep.div_ceil(8)];
            for classes in ceilings.as_chunks::<8>().0 {
                merge_into(simd, &mut lowest, std::array::from_fn(|class| classes[class][tile]));
            }
            *limit = simd.add(*limit, lowest.as_flattened()[self.keep - 1]);
        }
        limits
    }
}

/// [`ROWS`] points, ready to be multiplied.
struct Rows<'a> {
    /// Each run of 16 coordinates of their `x`.
    centred: &'a [[Floats; ROWS]],
    /// The first term of their keys.
    starts: [f32; ROWS],
    /// The points after them, which are fetched meanwhile.
    next: *const f32,
}

impl Rows<'_> {
    /// Fills `N` tiles of their keys, from the `first` on. The sums stay in registers only if every loop over them is written out.
    #[inline(always)]
    fn multiply<S: Simd, const N: usize>(
        &self,
        simd: S,
        group: &Group,
        first: usize,
        keys: &mut [Keys; ROWS],
    ) {
        let mut sums = [[Floats::default(); N]; ROWS];
        unrolled!(row in ROWS, sums[row] = [simd.splat(self.starts[row]); N]);
        for (run, (columns, centred)) in group.columns.chunks(LANES).zip(self.centred).enumerate() {
            for (lane, column) in columns.iter().enumerate() {
                simd.prefetch(self.next.wrapping_add((run * LANES + lane) * ROWS));
                unrolled!(row in ROWS, {
                    let value = simd.splat(centred[row].0[lane]);
                    for (tile, sum) in sums[row].iter_mut().enumerate() {
                        *sum = simd.mul_add(column[first + tile], value, *sum);
                    }
                });
            }
        }
        unrolled!(row in ROWS, for (tile, &sum) in sums[row].iter().enumerate() {
            keys[row][first + tile] = sum;
        });
    }
}

/// Writes `first` plus the number of each set bit after `count` places, and returns the new count.
/// Most masks have few, so four are written whether they exist or not, which spares a branch that is hard to predict.
#[inline(always)]
fn list_bits(mut mask: u64, first: u32, places: &mut [u32], mut count: usize) -> usize {
    let end = count + mask.count_ones() as usize;
    loop {
        for place in &mut places[count..count + 4] {
            *place = first + mask.trailing_zeros();
            mask &= mask.wrapping_sub(1);
        }
        count += 4;
        if mask == 0 {
            return end;
        }
    }
}

#[inline(always)]
fn squared_norm<S: Simd>(simd: S, vector: &[f32], centre: &[Floats]) -> f32 {
    let mut sums = simd.splat(0.0);
    for (values, &centre) in vector.chunks(LANES).zip(centre) {
        let values = simd.sub(simd.load(values), centre);
        sums = simd.mul_add(values, values, sums);
    }
    sums.0.iter().take(vector.len()).sum()
}
