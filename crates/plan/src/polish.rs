//! Moves a diagram's walls to where few balls cross them.
//!
//! k-means makes parts compact, but what costs bytes is the number of points within a radius of a
//! wall. So this descends a smooth count of those, while a price on each part keeps the loads on target.

use kestrel_search::simd::{Floats, Kernel, LANES, Simd, vectorised, with_simd};

use crate::balance::Cloud;
use crate::lanes::{Columns, Largest, dot, flat, padded, square};
use crate::stats::median;

const STEPS: usize = 300;
const ROWS_FOR_EACH_PART: usize = 1500;
/// The first step moves a pivot by this share of the distance to the next. Steps then shrink to nothing.
const RATE: f32 = 0.04;
/// A row this many radii from a wall no longer counts.
const REACH: f32 = 1.5;

/// The derivatives of the smooth count, with lanes for pivots.
struct Gradient {
    pivots: Vec<Floats>,
    biases: Vec<Floats>,
    /// For each pair of pivots, the pull to change the distance between them.
    stretches: Vec<Floats>,
    loads: Vec<f64>,
}

pub fn polish(cloud: &Cloud, radii: &[f32], targets: &[f64], pivots: &mut [f32], biases: &mut [f32]) {
    let (dim, parts) = (cloud.dim, targets.len());
    let floor = 0.1 * median(radii.iter().map(|&radius| radius.into())).unwrap_or(0.0) as f32 + 1e-6;
    let rows = radii.len().min(ROWS_FOR_EACH_PART * (parts + 4));
    let sharpness: Vec<f32> = radii[..rows].iter().map(|radius| 1.0 / (REACH * radius.max(floor))).collect();
    let share = cloud.loads[..rows].iter().sum::<f64>() / targets.iter().sum::<f64>();
    // A pivot turns its walls about where it began, and not about the origin, which may be far from its part.
    let hinges = pivots.to_vec();
    let (mut debts, mut prices) = (vec![0.0; parts], vec![0.0; parts]);
    let (mut turns, mut shifts) = (vec![Momentum::new(dim); parts], vec![Momentum::new(1); parts]);
    for step in 0..STEPS {
        let pivot = |at: usize| &pivots[at * dim..][..dim];
        let spans: Vec<Vec<f32>> = (0..parts)
            .map(|a| (0..parts).map(|b| square(pivot(a), pivot(b)).sqrt().max(1e-6)).collect())
            .collect();
        let terms = Terms {
            pivots: Columns::from_rows(dim, pivots),
            biases: padded(biases.iter().copied(), -1e30),
            closeness: spans
                .iter()
                .flat_map(|spans| padded(spans.iter().map(|span| 1.0 / span), 1.0))
                .collect(),
            prices: padded(prices.iter().copied(), 0.0),
        };
        let gradient =
            with_simd!(Kernel::chosen(), simd => vectorised!(simd, terms.gradient(simd, cloud, &sharpness)));
        let (rate, stride) = (RATE * (1.0 - step as f32 / STEPS as f32), gradient.biases.len() * LANES);
        let stretch = |a: usize, b: usize| {
            flat(&gradient.stretches)[a * stride + b] + flat(&gradient.stretches)[b * stride + a]
        };
        let mut moves = Vec::with_capacity(pivots.len());
        for part in 0..parts {
            let excess = (gradient.loads[part] / (share * targets[part]) - 1.0).min(1.0) as f32;
            debts[part] += 0.04 * excess;
            prices[part] = debts[part] + 2.5 * excess;

            let (hinge, on_bias) = (&hinges[part * dim..][..dim], flat(&gradient.biases)[part]);
            let on_axis = |axis: usize| {
                gradient.pivots[part / LANES * dim + axis].0[part % LANES] - on_bias * hinge[axis]
            };
            let mut on_pivot: Vec<f32> = (0..dim).map(on_axis).collect();
            for (other, span) in spans[part].iter().enumerate() {
                let pull = stretch(part, other) / (span * span);
                on_pivot
                    .iter_mut()
                    .zip(pivot(part))
                    .zip(pivot(other))
                    .for_each(|((sum, a), b)| *sum += pull * (a - b));
            }
            let near = (0..parts)
                .filter(|&other| other != part)
                .map(|other| spans[part][other])
                .fold(f32::MAX, f32::min);
            let turn = turns[part].step(&on_pivot, rate * near);
            biases[part] += shifts[part].step(&[on_bias], 0.2 * rate * near * near)[0] - dot(&turn, hinge);
            moves.extend(turn);
        }
        pivots.iter_mut().zip(moves).for_each(|(pivot, step)| *pivot += step);
    }
}

struct Terms {
    pivots: Columns,
    biases: Vec<Floats>,
    /// One over the distance between each two pivots.
    closeness: Vec<Floats>,
    prices: Vec<Floats>,
}

impl Terms {
    /// A row at `t` reaches from a wall counts `(1 − t²)⁴`, and as much of its load is likely to change sides.
    #[inline(always)]
    fn gradient<S: Simd>(&self, simd: S, cloud: &Cloud, sharpness: &[f32]) -> Gradient {
        let (dim, blocks, zero) = (cloud.dim, self.biases.len(), simd.splat(0.0));
        let mut total = Gradient {
            pivots: vec![zero; blocks * dim],
            biases: vec![zero; blocks],
            stretches: vec![zero; self.closeness.len()],
            loads: vec![0.0; self.pivots.len],
        };
        let heft = sharpness.len() as f64 / cloud.loads[..sharpness.len()].iter().sum::<f64>();
        let mut scores = self.biases.clone();
        for ((row, &load), &sharpness) in cloud.local.chunks_exact(dim).zip(cloud.loads).zip(sharpness) {
            scores.copy_from_slice(&self.biases);
            self.pivots.add_dots(simd, row, &mut scores);
            let mut largest = Largest::new();
            for (block, &scores) in scores.iter().enumerate() {
                largest.offer(simd, block, scores);
            }
            let (own, best) = largest.get(simd);
            let own = own.min(self.pivots.len - 1);
            total.loads[own] += load;
            let (price, weight) =
                (simd.splat(flat(&self.prices)[own]), simd.splat((1.2 * heft * load) as f32));
            let mut pushes = zero;
            for (block, score) in scores.iter_mut().enumerate() {
                let steepness = simd.mul(self.closeness[own * blocks + block], simd.splat(sharpness));
                let t = simd.min(simd.mul(simd.sub(simd.splat(best), *score), steepness), simd.splat(1.0));
                let fall = simd.sub(simd.splat(1.0), simd.mul(t, t));
                let cube = simd.mul(fall, simd.mul(fall, fall));
                let crowding = simd.mul(simd.mul(cube, t), simd.splat(8.0));
                let toll =
                    simd.mul(simd.mul(simd.mul(cube, fall), weight), simd.sub(price, self.prices[block]));
                let stretch = &mut total.stretches[own * blocks + block];
                *stretch = simd.fused(crowding, t, *stretch);
                // From here on, the derivative by each score.
                *score = simd.if_above(t, zero, simd.mul(simd.sub(crowding, toll), steepness), zero);
                pushes = simd.add(pushes, *score);
            }
            scores[own / LANES].0[own % LANES] = -dot(&pushes.0, &[1.0; LANES]);
            for ((&push, sums), bias) in
                scores.iter().zip(total.pivots.chunks_exact_mut(dim)).zip(&mut total.biases)
            {
                *bias = simd.add(*bias, push);
                for (sum, &value) in sums.iter_mut().zip(row) {
                    *sum = simd.fused(push, simd.splat(value), *sum);
                }
            }
        }
        total
    }
}

/// Steps of about a given length down a smoothed gradient (as in Adam, with one scale for the whole vector).
#[derive(Clone)]
struct Momentum {
    mean: Vec<f32>,
    power: f32,
    warmth: f32,
}

impl Momentum {
    fn new(dim: usize) -> Self {
        Self { mean: vec![0.0; dim], power: 0.0, warmth: 0.0 }
    }

    fn step(&mut self, gradient: &[f32], length: f32) -> Vec<f32> {
        self.mean.iter_mut().zip(gradient).for_each(|(mean, value)| *mean = 0.8 * *mean + 0.2 * value);
        self.power = 0.95 * self.power + 0.05 * dot(gradient, gradient);
        self.warmth = 0.95 * self.warmth + 0.05;
        let factor = -length * (self.warmth / self.power).sqrt();
        self.mean
            .iter()
            .map(|mean| mean * factor)
            .map(|step| if step.is_finite() { step } else { 0.0 })
            .collect()
    }
}
