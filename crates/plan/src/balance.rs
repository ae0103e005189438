//! Cuts a connected cloud into convex parts of given loads.

use crate::diagram::voronoi_biases;
use crate::lanes::{Columns, Podium, dot, padded, widely};
use crate::stats::grouped;

/// Rows farther out than this, in a frame whose median row is at 1, count for load but not for shape.
const STRAY_LENGTH: f32 = 5.0;
const SHAPING_ROUNDS: usize = 12;
const BALANCING_ROUNDS: usize = 24;
const TOLERANCE: f64 = 0.04;

/// Weighted rows in local coordinates.
pub struct Cloud<'a> {
    pub dim: usize,
    pub local: &'a [f32],
    pub loads: &'a [f64],
}

impl Cloud<'_> {
    fn row(&self, row: u32) -> &[f32] {
        &self.local[row as usize * self.dim..][..self.dim]
    }

    fn mean(&self, rows: &[u32]) -> Option<Vec<f32>> {
        let (mut mean, mut count) = (vec![0.0; self.dim], 0.0);
        for row in rows.iter().map(|&row| self.row(row)).filter(|row| !is_stray(row)) {
            mean.iter_mut().zip(row).for_each(|(mean, value)| *mean += value);
            count += 1.0;
        }
        (count > 0.0).then(|| mean.iter().map(|sum| sum / count).collect())
    }

    /// The direction of these rows' greatest spread, and their standard deviation along it.
    fn long_axis(&self, rows: impl ExactSizeIterator<Item = u32>) -> (Vec<f32>, f64) {
        let step = rows.len() / 512 + 1;
        let few: Vec<u32> = rows.step_by(step).collect();
        let mean = self.mean(&few).unwrap_or_else(|| vec![0.0; self.dim]);
        let few = few.iter().map(|&row| self.row(row)).filter(|row| !is_stray(row));
        let offsets: Vec<f32> = few.flat_map(|row| row.iter().zip(&mean).map(|(a, b)| a - b)).collect();
        let (mut axis, mut length) = (offsets.get(..self.dim).map_or(mean, <[f32]>::to_vec), 0.0);
        widely(
            #[inline(always)]
            || {
                for _ in 0..8 {
                    let mut sum = vec![0.0f32; self.dim];
                    for offset in offsets.chunks_exact(self.dim) {
                        let along = dot(offset, &axis);
                        sum.iter_mut().zip(offset).for_each(|(sum, value)| *sum += along * value);
                    }
                    length = dot(&sum, &sum).sqrt().max(1e-18);
                    axis = sum.iter().map(|value| value / length).collect();
                }
            },
        );
        (axis, (f64::from(length) / (offsets.len() / self.dim).max(1) as f64).sqrt())
    }

    /// The greatest standard deviation in any direction.
    pub fn spread(&self) -> f64 {
        self.long_axis(0..self.loads.len() as u32).1
    }

    /// Sorts `rows` along their direction of greatest spread.
    pub fn sort_lengthwise(&self, rows: &mut [u32]) {
        let (axis, _) = self.long_axis(rows.iter().copied());
        let mut keyed = Vec::with_capacity(rows.len());
        widely(
            #[inline(always)]
            || {
                for &row in rows.iter() {
                    keyed.push((dot(self.row(row), &axis), row));
                }
            },
        );
        keyed.sort_by(|a, b| a.0.total_cmp(&b.0));
        rows.iter_mut().zip(keyed).for_each(|(row, keyed)| *row = keyed.1);
    }

    /// Gives each row its part, by halving lengthwise again and again.
    fn bisect(&self, rows: &mut [u32], targets: &[f64], first: u32, parts: &mut [u32]) {
        if targets.len() == 1 {
            return rows.iter().for_each(|&row| parts[row as usize] = first);
        }
        self.sort_lengthwise(rows);
        let (left, right) = targets.split_at(targets.len() / 2);
        let total: f64 = rows.iter().map(|&row| self.loads[row as usize]).sum();
        let mut wanted = total * left.iter().sum::<f64>() / targets.iter().sum::<f64>();
        let taken = rows.iter().take_while(|&&row| {
            wanted -= self.loads[row as usize];
            wanted > -0.5 * self.loads[row as usize]
        });
        let (left_rows, right_rows) = rows.split_at_mut(taken.count());
        self.bisect(left_rows, left, first, parts);
        self.bisect(right_rows, right, first + left.len() as u32, parts);
    }

    /// Pivots and biases whose parts carry about the target loads: k-means, with each pivot's bias
    /// moved to shed or attract the rows that it holds or misses most narrowly.
    pub fn split(&self, targets: &[f64]) -> (Vec<f32>, Vec<f32>) {
        let count = self.loads.len();
        let mut parts = vec![0; count];
        self.bisect(&mut (0..count as u32).collect::<Vec<_>>(), targets, 0, &mut parts);
        let columns = Columns::from_rows(self.dim, self.local);
        let (mut pivots, mut bonuses) = (vec![0.0; targets.len() * self.dim], vec![0.0; targets.len()]);
        let mut best = (f64::INFINITY, Vec::new());
        for round in 0..SHAPING_ROUNDS + BALANCING_ROUNDS {
            if round < SHAPING_ROUNDS {
                let members = grouped(targets.len(), parts.iter().copied().zip(0..));
                for (pivot, rows) in pivots.chunks_exact_mut(self.dim).zip(members) {
                    self.mean(&rows).inspect(|mean| pivot.copy_from_slice(mean));
                }
            }
            let mut biases = voronoi_biases(self.dim, &pivots);
            biases.iter_mut().zip(&bonuses).for_each(|(bias, bonus)| *bias += bonus);
            let padded = padded(biases.iter().copied(), f32::NEG_INFINITY);
            let podiums = columns.podiums::<true>(&Columns::from_rows(self.dim, &pivots), &padded);
            parts = podiums.iter().map(|podium| podium.first).collect();
            let excess = self.rebalance(&podiums, targets, &mut bonuses);
            if round + 1 >= SHAPING_ROUNDS && excess < best.0 {
                best = (excess, biases);
            }
            if best.0 < TOLERANCE {
                break;
            }
        }
        (pivots, best.1)
    }

    /// Moves each bonus part of the way to the value that would meet its target if no other moved.
    /// Returns the largest relative excess before the move.
    fn rebalance(&self, podiums: &[Podium], targets: &[f64], bonuses: &mut [f32]) -> f64 {
        let mut surplus: Vec<f64> = targets.iter().map(|target| -target).collect();
        podiums.iter().zip(self.loads).for_each(|(podium, load)| surplus[podium.first as usize] += load);
        let mut movable = vec![Vec::new(); targets.len()];
        for (podium, &load) in podiums.iter().zip(self.loads) {
            if surplus[podium.first as usize] > 0.0 {
                movable[podium.first as usize].push((podium.lead, load as f32));
            }
            if surplus[podium.second as usize] < 0.0 {
                movable[podium.second as usize].push((podium.lead, load as f32));
            }
        }
        for ((bonus, &surplus), mut rows) in bonuses.iter_mut().zip(&surplus).zip(movable) {
            let total: f64 = rows.iter().map(|row| f64::from(row.1)).sum();
            if total > 0.0 {
                let rank = (rows.len() as f64 * (0.6 * surplus.abs() / total).min(0.5)) as usize;
                let lead = rows.select_nth_unstable_by(rank, |a, b| a.0.total_cmp(&b.0)).1.0;
                *bonus -= lead * surplus.signum() as f32;
            }
        }
        surplus.iter().zip(targets).map(|(surplus, target)| surplus / target).fold(0.0, f64::max)
    }
}

fn is_stray(row: &[f32]) -> bool {
    dot(row, row) > STRAY_LENGTH * STRAY_LENGTH
}
