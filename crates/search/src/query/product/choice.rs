//! Whether the product or the tree is the faster, and how wide the heads should be. Any choice gives the same answers.
//!
//! Costs are counted in the time that the product takes for one byte of one pair. `journal/designs/wide-product.md` has the measurements.

use rayon::prelude::*;

use super::candidates::Policy;
use super::codes::{Codes, LEVELS, Scaling};
use super::head::{Head, ROWS, WIDTH_STEP};
use super::panel::{PANEL, Panel, QUERIES, levels};
use super::tables::{Tables, encode};
use super::{Query, spread};
use crate::layout::{LEAF, Matrix};
use crate::patch::Patch;
use crate::query::{Search, Worker};
use crate::simd::{Floats, Ints, LANES, Simd, first_lanes, set_bits, vectorised};

/// The cost of a pair beside its bytes: the test of its sum, and its share of loading the panel.
const PAIR_COST: f64 = 64.0;
/// A pair that passes the panel costs the first, and the second for each dimension.
const PASSED_COST: [f64; 2] = [4000.0, 6.0];
/// So many times as many pairs pass as would with the final reaches, since reaches start long and the longer of two counts.
const EARLY_FACTOR: f64 = 3.0;
/// The tree's cost for each dimension of a pair that its trial sieves. A real batch has a first reach and planes, and sieves fewer.
const TREE_COST: f64 = 0.75;
/// No head makes a pair cheaper than this.
pub(super) const PAIR_COST_MIN: f64 = PAIR_COST + WIDTH_STEP as f64;
/// The tree rules out next to nothing if a query's reach is this share of the distance within which an eighth of all points lie.
const OPAQUE_SHARE: f32 = 0.6;
/// One query in this many is surveyed, between the two other numbers.
const SURVEYED: [usize; 3] = [256, QUERIES, 8 * QUERIES];
/// A survey reads the distances to about so many points to find that eighth.
const SURVEY_POINTS: usize = 1024;
/// The tree is tried on so many runs of so many neighbouring queries.
const TRIAL: [usize; 2] = [8, LANES];
const HEAD_WIDTH_MAX: usize = 384;
/// The axes are fitted to one vector for each so many pairs and axes, which takes about 4% of a product of whole vectors.
const PAIRS_PER_FITTED_VALUE: usize = 640;
/// They are fitted to at most so many vectors, which have at most the second number of values.
const FITTED_MAX: [usize; 2] = [4096, 2 << 20];
/// Each width is tried on so many points.
const TRIED_POINTS: usize = 1024;

/// What the fine codes tell of a few queries.
pub(super) struct Survey<'a> {
    vectors: Vec<&'a [f32]>,
    /// About where each one's reach will end.
    reaches: Vec<f32>,
    /// Whether most would be blurred.
    pub is_blurred: bool,
    /// Whether most reach so far that the tree need not be tried.
    pub is_opaque: bool,
}

impl<'a> Survey<'a> {
    pub fn new<S: Simd>(simd: S, tables: &Tables, queries: &[Query<'a>], policy: Policy) -> Self {
        let queries = spread(queries, (queries.len() / SURVEYED[0]).clamp(SURVEYED[1], SURVEYED[2]));
        let vectors = Vec::from_iter(queries.iter().map(|query| query.vector));
        let stride = tables.entries.len().div_ceil(SURVEY_POINTS);
        let survey = |queries: &[Query]| {
            let codes = encode(
                simd,
                &Vec::from_iter(queries.iter().map(|query| query.vector)),
                policy.scaling,
                None,
                LEVELS,
            );
            let mut seen = Vec::from_iter(
                queries.iter().map(|query| Seen::new(policy.scaling.bounds(query.limit_squared)[1])),
            );
            for block in &tables.blocks {
                for (query, seen) in seen.iter_mut().enumerate() {
                    vectorised!(simd, seen.read(simd, (&codes, query), &block.fine, stride, policy));
                }
            }
            seen
        };
        let share = queries.len().div_ceil(rayon::current_num_threads());
        let mut seen: Vec<Seen> = queries.par_chunks(share).flat_map_iter(survey).collect();
        let opaque = seen.iter_mut().map(Seen::is_opaque).filter(|&is| is).count();
        Self {
            is_blurred: 2 * seen.iter().filter(|seen| seen.near.len() > policy.exact_max / 2).count()
                > seen.len(),
            is_opaque: 2 * opaque > seen.len(),
            reaches: seen.iter().map(|seen| seen.reach).collect(),
            vectors,
        }
    }

    /// The head with which so many pairs cost least, if any helps, and the cost of each pair.
    pub fn best_head<S: Simd>(
        &self,
        simd: S,
        points: &[&[f32]],
        scaling: &Scaling,
        pairs: usize,
    ) -> (Option<Head>, f64) {
        let dim = points[0].len();
        let whole = (None, PAIR_COST + dim as f64);
        let Some(count) = fitted_count(points.len(), dim, pairs) else { return whole };
        let scale = |vector: &&[f32]| {
            let mut scaled = vec![Floats::default(); dim.div_ceil(LANES)];
            (vectorised!(simd, scaling.apply(simd, vector, &mut scaled)), scaled)
        };
        // As directions, all vectors weigh alike, and no sum can overflow.
        let direction = |(norm, mut scaled): (f32, Vec<Floats>)| {
            let factor = norm.max(f32::MIN_POSITIVE).sqrt().recip();
            bytemuck::cast_slice_mut::<_, f32>(&mut scaled).iter_mut().for_each(|value| *value *= factor);
            scaled
        };
        let sample: Vec<_> = spread(points, count).par_iter().map(scale).map(direction).collect();
        let head = Head::fit(simd, &sample, widest(dim));
        drop(sample);

        let project = |vectors: &[&[f32]]| {
            let (norms, scaled): (Vec<f32>, Vec<_>) = vectors.iter().map(scale).unzip();
            let mut heads = vec![vec![Floats::default(); head.width() / LANES]; vectors.len()];
            head.project(simd, &scaled, &mut heads);
            norms.into_iter().zip(heads)
        };
        // Leaving out the first point makes this another sample than the one that was fitted.
        let heads = [&self.vectors, &spread(&points[1..], TRIED_POINTS)]
            .map(|vectors| vectors.par_chunks(ROWS).flat_map_iter(project).collect::<Vec<_>>());
        let cost = |steps: usize| {
            let [queries, tried] = heads.each_ref().map(|heads| {
                let mut codes = Codes::new(steps * WIDTH_STEP, levels::<S>(), heads.len());
                vectorised!(
                    simd,
                    for (norm, values) in heads {
                        head.push(simd, values, *norm, &mut codes);
                    }
                );
                codes
            });
            let passed = vectorised!(simd, self.share_passed(simd, &queries, &tried));
            (
                tried.width,
                PAIR_COST
                    + tried.width as f64
                    + EARLY_FACTOR * passed * (PASSED_COST[0] + PASSED_COST[1] * dim as f64),
            )
        };
        let best =
            (1..=head.width() / WIDTH_STEP).into_par_iter().map(cost).min_by(|a, b| a.1.total_cmp(&b.1));
        best.filter(|best| best.1 < whole.1).map_or(whole, |(width, cost)| (Some(head.narrowed(width)), cost))
    }

    #[inline(always)]
    fn share_passed<S: Simd>(&self, simd: S, queries: &Codes, points: &Codes) -> f64 {
        let (mut panel, mut passed, count) = (Panel::default(), 0, self.reaches.len());
        for first in (0..points.terms.len()).step_by(PANEL) {
            panel.load(simd, points, first, |_| 0.0);
            passed +=
                panel.sieve(simd, queries, &self.reaches).iter().map(|mask| mask.count_ones()).sum::<u32>();
        }
        f64::from(passed) / (count * points.terms.len()) as f64
    }
}

/// What a survey has seen of one query.
struct Seen {
    reach: f32,
    /// The bounds of the points that may be within it.
    near: Vec<[f32; 2]>,
    /// The distances to a sample of all points.
    sampled: Vec<f32>,
}

impl Seen {
    fn new(reach: f32) -> Self {
        Self { reach, near: Vec::new(), sampled: Vec::new() }
    }

    #[inline(always)]
    fn read<S: Simd>(
        &mut self,
        simd: S,
        query: (&Codes, usize),
        points: &Codes,
        stride: usize,
        policy: Policy,
    ) {
        let (before, middle) = (self.near.len(), |&[lower, upper]: &[f32; 2]| (lower + upper) / 2.0);
        let (count, queries) = (points.terms.len(), (query.0, simd.splat_int(query.1 as i32)));
        for first in (0..count).step_by(LANES) {
            let rows = simd.min_ints(
                simd.add_ints(Ints::INDICES, simd.splat_int(first as i32)),
                simd.splat_int(count as i32 - 1),
            );
            let [lower, upper] = points.bounds(simd, rows, queries, points.dots(simd, rows, queries));
            let (bounds, near) =
                (|lane: usize| [lower.0[lane], upper.0[lane]], !simd.above(lower, simd.splat(self.reach)));
            self.near.extend(set_bits(near & first_lanes(count - first)).map(bounds));
            let sampled = (first.next_multiple_of(stride)..count.min(first + LANES)).step_by(stride);
            self.sampled.extend(sampled.map(|row| middle(&bounds(row - first))));
        }
        if self.near.len() > before.max(policy.keep - 1) {
            let last =
                self.near.select_nth_unstable_by_key(policy.keep - 1, |bounds| middle(bounds).to_bits()).1;
            self.reach = self.reach.min(middle(last));
            self.near.retain(|bounds| bounds[0] <= self.reach);
            self.near.truncate(policy.exact_max);
        }
    }

    fn is_opaque(&mut self) -> bool {
        let eighth = self.sampled.len() / 8;
        self.reach >= OPAQUE_SHARE * *self.sampled.select_nth_unstable_by(eighth, f32::total_cmp).1
    }
}

fn widest(dim: usize) -> usize {
    (dim / 2 / WIDTH_STEP * WIDTH_STEP).min(HEAD_WIDTH_MAX)
}

/// How many vectors the axes are fitted to, unless so many pairs do not repay heads.
pub(super) fn fitted_count(points: usize, dim: usize, pairs: usize) -> Option<usize> {
    let count = (pairs / PAIRS_PER_FITTED_VALUE / widest(dim))
        .min(FITTED_MAX[0])
        .min(FITTED_MAX[1] / dim)
        .min(points);
    (count >= widest(dim)).then_some(count)
}

/// The tree's cost for one query, by trying a few. `None` if cancelled.
pub(super) fn tree_cost<S: Simd>(simd: S, search: Search, queries: &[Query], keep: usize) -> Option<f64> {
    // Copies of the patches take the trial's tiles with them, which the product has no use for.
    let skeleton = postcard::to_allocvec(search.patches).expect("patches are plain numbers");
    let patches: Vec<Patch> = postcard::from_bytes(&skeleton).expect("the skeleton was just written");
    let (runs, dim) = (spread(&Vec::from_iter(queries.chunks(TRIAL[1])), TRIAL[0]), search.points.dim);
    let leaves_sieved = |run: &&[Query]| {
        let coords = Vec::from_iter(run.iter().map(|query| query.vector)).concat();
        let mut worker = Worker::new(Search { patches: &patches, ..search });
        vectorised!(
            simd,
            worker.queries.load(simd, Matrix { dim, coords: &coords }, &Vec::from_iter(0..run.len() as u32))
        );
        worker.shortlists.reset(keep, &worker.queries.vectors, |query| run[query].limit_squared);
        worker.visit_patches(simd, None, |_| false)?;
        Some(worker.sieved.iter().map(|patch| patch.1).sum::<usize>())
    };
    let leaves = runs.par_iter().map(leaves_sieved).sum::<Option<usize>>()?;
    Some(TREE_COST * (leaves * LEAF * dim) as f64 / runs.iter().map(|run| run.len()).sum::<usize>() as f64)
}
