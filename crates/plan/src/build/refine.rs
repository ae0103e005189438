//! Moves a diagram's faces to where few balls cross them.
//!
//! k-means makes parts compact, but what costs bytes is the number of balls that cross a face. So this runs
//! stochastic gradient descent on a smooth count of those crossings.
//!
//! Left alone, the descent would give every row to one part. So the two halves of a pivot have separate jobs. Its
//! bias follows its part's load, and nothing else. Its vector follows the gradient, turning its faces about a *hinge*
//! that lies among them, so that a turn moves little load. What the descent wanted of the bias becomes the part's
//! *price* (a Lagrange multiplier), and a part whose growth would save crossings is allowed a little more load.

use kestrel_partition::lanes::{dot, flat};
use kestrel_partition::rounded;
use kestrel_search::Cancelled;
use kestrel_search::simd::LANES;

use super::balance::Cloud;
use super::crossings::{Count, Sums};
use super::vicinity::Vicinity;
use crate::tuning::descent::*;

/// What the descent is asked to do.
pub struct Goal<'a> {
    /// The typical radius, in the cloud's coordinates. It stands for every row's. With the radii that rows borrow from
    /// probes, faces would shun the very probes that the forecast then counts (`journal/designs/equal-work.md`).
    pub radius: f32,
    /// The load that each row stands for by its memory alone. No part is given less load than its rows' sum.
    pub footprints: &'a [f64],
    /// The load that each part should carry.
    pub targets: &'a [f64],
    /// The share of the work of crossings that is charged to the parts on both sides of them. The rest goes by the rows' loads.
    pub crossing_share: f64,
    /// How many rows the descent may score in all, which sets its time.
    pub effort: usize,
    /// Once it is, the descent takes no further step.
    pub cancelled: Cancelled<'a>,
}

/// What the descent leaves each part with.
#[derive(Default)]
pub struct Refined {
    pub loads: Vec<f64>,
    /// Its share of the work that crossings cause.
    pub crossing_shares: Vec<f64>,
}

/// Improves these pivots and biases in place. The pivots come back as a diagram will hold them.
pub fn refine(cloud: &Cloud, goal: &Goal, pivots: &mut Vec<f32>, biases: &mut [f32]) -> Refined {
    let (dim, rows) = (cloud.dim, cloud.loads.len());
    let batch = (BATCH_ROWS_PER_PART * biases.len()).max(goal.effort / STEPS_MAX).min(rows);
    let mut count = Count {
        cloud,
        footprints: goal.footprints,
        homes: cloud.homes(pivots, biases),
        width: KERNEL_RADII * goal.radius,
        mean_load: cloud.loads.iter().sum::<f64>() / rows as f64,
        prices: vec![0.0; biases.len()],
        mean: 0.0,
    };
    let mut vicinity = Vicinity::new(dim, (pivots, biases), pivots, COUNTED_FACES);
    let mut parts = Vec::from_iter(pivots.chunks_exact(dim).zip(vicinity.spacings.clone()).map(Part::new));
    let (steps, total) = (goal.effort / batch, goal.targets.iter().sum::<f64>());
    for step in (0..steps).take_while(|_| !(goal.cancelled)()) {
        if (step + 1) % VICINITY_STEPS == 0 {
            let hinges = Vec::from_iter(parts.iter().flat_map(|part| part.hinge.iter().copied()));
            vicinity = Vicinity::new(dim, (pivots, biases), &hinges, COUNTED_FACES);
        }
        let sums = count.over((pivots, biases), &vicinity, step * batch..(step + 1) * batch);
        let (left, fresh) = (1.0 - step as f32 / steps as f32, SMOOTHING.max(1.0 / (step + 1) as f32));
        // A turn wins back some of the load that a bias has shed, so the last steps have none.
        let turning = ((left - SETTLING_SHARE) / (1.0 - SETTLING_SHARE)).max(0.0);
        count.mean += fresh * (sums.crossings.iter().sum::<f32>() / (2 * batch) as f32 - count.mean);
        let shares = sums.shares(goal, batch as f64 / rows as f64 * total, &count.prices);
        for (at, (part, pivot)) in parts.iter_mut().zip(pivots.chunks_exact_mut(dim)).enumerate() {
            let (price, blocks) = (&mut count.prices[at], at * dim.div_ceil(LANES)..);
            part.follow_faces(sums.flows[at], flat(&sums.movers[blocks.clone()]), fresh);
            let wanted = goal.targets[at] / total;
            biases[at] += part.shift((shares[at] - wanted) as f32 * batch as f32, left);
            biases[at] += part.turn(pivot, flat(&sums.pivots[blocks]), sums.biases[at], turning);
            let error = sums.biases[at] / (part.flow * count.mean).max(f32::MIN_POSITIVE);
            *price = (*price - PRICE_GAIN * finite(error, 2.0 * PRICE_MAX)).clamp(-PRICE_MAX, PRICE_MAX);
        }
        // Only differences of price mean anything.
        let mean = count.prices.iter().sum::<f32>() / parts.len() as f32;
        count.prices.iter_mut().for_each(|price| *price -= mean);
    }
    // Rounding a pivot is one more turn.
    let exact = std::mem::take(pivots);
    *pivots = rounded(&exact);
    for (at, (bias, part)) in biases.iter_mut().zip(&parts).enumerate() {
        *bias += dot(&exact[at * dim..][..dim], &part.hinge) - dot(&pivots[at * dim..][..dim], &part.hinge);
    }
    let sums = count.over((pivots, biases), &vicinity, 0..rows);
    let crossed = sums.crossings.iter().map(|count| f64::from(count + 1.0));
    let all: f64 = crossed.clone().sum();
    Refined {
        loads: sums.shares(goal, total, &vec![0.0; parts.len()]).iter().map(|share| share * total).collect(),
        crossing_shares: crossed.map(|count| count / all).collect(),
    }
}

/// The value within `±most`, or zero if it is not a number.
fn finite(value: f32, most: f32) -> f32 {
    if value.is_nan() { 0.0 } else { value.clamp(-most, most) }
}

/// What the descent remembers of one part.
struct Part {
    /// The mean of the rows by its faces.
    hinge: Vec<f32>,
    /// The distance to the nearest other pivot at the start, which is the unit of its steps.
    scale: f32,
    /// Smoothed [`Sums::flows`].
    flow: f32,
    /// The smoothed gradient, its smoothed squared length, and the weight behind that (as in Adam).
    momentum: Vec<f32>,
    power: f32,
    warmth: f32,
}

impl Part {
    fn new((pivot, scale): (&[f32], f32)) -> Self {
        Self {
            hinge: pivot.to_vec(),
            scale,
            flow: 0.0,
            momentum: vec![0.0; pivot.len()],
            power: 0.0,
            warmth: 0.0,
        }
    }

    /// Takes in a batch's [`Sums::flows`] and [`Sums::movers`], with a weight of `fresh`.
    fn follow_faces(&mut self, flow: f32, movers: &[f32], fresh: f32) {
        self.flow += fresh * (flow - self.flow);
        for (hinge, sum) in self.hinge.iter_mut().zip(movers) {
            *hinge += finite(0.5 * fresh * (sum - flow * *hinge) / self.flow, self.scale);
        }
    }

    /// The change of bias that sheds some of an overload of so many rows, when a share `left` of the steps remains.
    fn shift(&self, overload: f32, left: f32) -> f32 {
        -(left + 0.02) * finite(BIAS_GAIN * overload / self.flow, BIAS_STEP_MAX * self.scale * self.scale)
    }

    /// Moves the pivot down these derivatives, and returns the change of bias that keeps its score at the hinge.
    fn turn(&mut self, pivot: &mut [f32], by_pivot: &[f32], by_bias: f32, left: f32) -> f32 {
        let gradient =
            Vec::from_iter(by_pivot.iter().zip(&self.hinge).map(|(sum, hinge)| sum - by_bias * hinge));
        self.momentum.iter_mut().zip(&gradient).for_each(|(mean, value)| *mean = 0.8 * *mean + 0.2 * value);
        self.power = 0.95 * self.power + 0.05 * dot(&gradient, &gradient);
        self.warmth = 0.95 * self.warmth + 0.05;
        let factor = -RATE * left * self.scale * (self.warmth / self.power).sqrt();
        let turn = Vec::from_iter(self.momentum.iter().map(|mean| finite(mean * factor, self.scale)));
        pivot.iter_mut().zip(&turn).for_each(|(pivot, turn)| *pivot += turn);
        -dot(&turn, &self.hinge)
    }
}

impl Sums {
    /// Each part's share of the rows' whole `load`, by its work or by its memory, whichever is more.
    /// Its price excuses a little of its work, and none of its memory.
    fn shares(&self, goal: &Goal, load: f64, prices: &[f32]) -> Vec<f64> {
        let sum = |values: &[f64]| values.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        let crossings = Vec::from_iter(self.crossings.iter().map(|&count| f64::from(count)));
        let (loads, crossed) = (sum(&self.loads), sum(&crossings));
        let cost = CROSSING_COST * crossed / (2 * self.rows) as f64;
        // A handful of crossings says nothing of where the rest are.
        let weight = goal.crossing_share * cost / (1.0 + cost) * crossed / (crossed + crossings.len() as f64);
        let work = |at: usize| {
            let work = (1.0 - weight) * self.loads[at] / loads + weight * crossings[at] / crossed;
            work / f64::from(1.0 + LOAD_PER_PRICE * prices[at])
        };
        let mut shares = Vec::from_iter((0..crossings.len()).map(work));
        // Scaling the shares to a sum of 1 takes the full parts back under their footprints, by less in each round.
        for _ in 0..FILLING_ROUNDS {
            for (share, footprint) in shares.iter_mut().zip(&self.footprints) {
                *share = share.max(footprint / load);
            }
            let total = sum(&shares);
            shares.iter_mut().for_each(|share| *share /= total);
        }
        shares
    }
}
