//! Cuts a connected cloud into convex parts of given loads.

use kestrel_partition::lanes::{Columns, TopTwo, dot, padded, square, widely};
use kestrel_partition::{grouped, rounded, voronoi_biases};

use super::vicinity::Vicinity;
use crate::estimate::scan::nearest;
use crate::stats::median;
use crate::tuning::k_means::*;
use crate::tuning::{REACHABLE_PARTS, SHAPING_ROWS_PER_PART, rows_at_a_time};

/// A diagram's pivots, row by row, and their biases.
pub type Pivots = (Vec<f32>, Vec<f32>);

/// Weighted rows in local coordinates.
pub struct Cloud<'a> {
    pub dim: usize,
    pub local: &'a [f32],
    pub loads: &'a [f64],
}

impl Cloud<'_> {
    #[inline(always)]
    pub fn row(&self, row: u32) -> &[f32] {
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

    /// The typical distance from a row to the nearest of a thousand others.
    pub fn spacing(&self) -> f64 {
        let rows = self.loads.len().min(1024);
        let (probes, others) = self.local[..rows * self.dim].split_at((rows / 2).min(16) * self.dim);
        let found = nearest(self.dim, probes, &[f32::INFINITY; 16][..probes.len() / self.dim], others, 1);
        median(found.iter().flatten().map(|near| f64::from(near.0).sqrt())).unwrap_or(0.0)
    }

    /// Sorts `rows` along their direction of greatest spread, and returns it.
    pub fn sort_lengthwise(&self, rows: &mut [u32]) -> Vec<f32> {
        let axis = rounded(&self.long_axis(rows.iter().copied()).0);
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
        axis
    }

    /// How many of these rows carry the share of the first half of the targets.
    fn middle(&self, rows: &[u32], targets: &[f64]) -> usize {
        let total: f64 = rows.iter().map(|&row| self.loads[row as usize]).sum();
        let mut wanted =
            total * targets[..targets.len() / 2].iter().sum::<f64>() / targets.iter().sum::<f64>();
        let taken = rows.iter().take_while(|&&row| {
            wanted -= self.loads[row as usize];
            wanted > -0.5 * self.loads[row as usize]
        });
        taken.count()
    }

    /// Gives each row its part, by halving lengthwise again and again.
    fn bisect(&self, rows: &mut [u32], targets: &[f64], first: u32, parts: &mut [u32]) {
        if targets.len() == 1 {
            return rows.iter().for_each(|&row| parts[row as usize] = first);
        }
        self.sort_lengthwise(rows);
        let (left, right) = targets.split_at(targets.len() / 2);
        let (left_rows, right_rows) = rows.split_at_mut(self.middle(rows, targets));
        self.bisect(left_rows, left, first, parts);
        self.bisect(right_rows, right, first + left.len() as u32, parts);
    }

    /// Pivots and biases whose parts carry about the target loads: k-means, with each pivot's bias
    /// moved in every round to shed or attract load.
    pub fn split(&self, targets: &[f64]) -> Pivots {
        // The rows are in random order, so the first few stand for all.
        let count = self.loads.len().min(SHAPING_ROWS_PER_PART * targets.len() + 4096);
        let share = self.loads[..count].iter().sum::<f64>() / self.loads.iter().sum::<f64>();
        let few =
            Cloud { dim: self.dim, local: &self.local[..count * self.dim], loads: &self.loads[..count] };
        few.k_means(&Vec::from_iter(targets.iter().map(|target| target * share)))
    }

    fn k_means(&self, targets: &[f64]) -> Pivots {
        let count = self.loads.len();
        let mut parts = vec![0; count];
        self.bisect(&mut (0..count as u32).collect::<Vec<_>>(), targets, 0, &mut parts);
        let (mut pivots, mut bonuses) = (vec![0.0; targets.len() * self.dim], vec![0.0; targets.len()]);
        let biases = |pivots: &[f32], bonuses: &[f32]| {
            Vec::from_iter(
                voronoi_biases(self.dim, pivots).iter().zip(bonuses).map(|(bias, bonus)| bias + bonus),
            )
        };
        for round in 0..SHAPING_ROUNDS {
            self.recentre(&mut pivots, &parts, round > 0);
            let diagram = (&pivots[..], &biases(&pivots, &bonuses)[..]);
            let vicinity = Vicinity::new(self.dim, diagram, &pivots, SHAPING_FACES);
            let top_two = self.top_two_near(diagram, &vicinity, &parts);
            parts = top_two.iter().map(|top| top.first).collect();
            let shifts = self.shifts(&top_two, &self.overload(&top_two, targets));
            bonuses.iter_mut().zip(shifts).for_each(|(bonus, shift)| *bonus += 0.7 * shift);
        }
        let biases = biases(&pivots, &bonuses);
        (pivots, biases)
    }

    /// Moves each pivot to the mean of its part. With `robust`, a row pulls no harder for being far from
    /// the pivot (Weiszfeld's step), so that a pivot settles inside a dense core that holds most of its rows.
    fn recentre(&self, pivots: &mut [f32], parts: &[u32], robust: bool) {
        let (dim, mut sums, mut weights) =
            (self.dim, vec![0.0; pivots.len()], vec![0.0; pivots.len() / self.dim]);
        widely(
            #[inline(always)]
            || {
                for (row, &part) in self.local.chunks_exact(dim).zip(parts) {
                    let at = part as usize * dim..(part as usize + 1) * dim;
                    let far = if robust {
                        square(row, &pivots[at.clone()]).sqrt()
                    } else {
                        dot(row, row).sqrt().max(STRAY_LENGTH)
                    };
                    let weight = 1.0 / (far + 1e-9);
                    weights[part as usize] += weight;
                    sums[at].iter_mut().zip(row).for_each(|(sum, value)| *sum += weight * value);
                }
            },
        );
        for ((pivot, sums), weight) in
            pivots.chunks_exact_mut(dim).zip(sums.chunks_exact(dim)).zip(weights).filter(|part| part.1 > 0.0)
        {
            pivot.iter_mut().zip(sums).for_each(|(pivot, sum)| *pivot = sum / weight);
        }
    }

    /// These pivots as a diagram will hold them, with better biases. `None` if some part stays far too heavy.
    pub fn level(&self, targets: &[f64], pivots: &[f32], mut biases: Vec<f32>) -> Option<Pivots> {
        let pivots = rounded(pivots);
        let (mut error, mut excess, mut best) = (f64::INFINITY, 0.0, biases.clone());
        let (mut shifts, mut stride) = (Vec::new(), 1.0);
        let vicinity = Vicinity::new(self.dim, (&pivots, &biases), &pivots, REACHABLE_PARTS);
        let mut homes = self.homes(&pivots, &biases);
        for _ in 0..BALANCING_ROUNDS {
            let top_two = self.top_two_near((&pivots, &biases), &vicinity, &homes);
            let overload = self.overload(&top_two, targets);
            if overload.iter().all(|overload| overload.abs() < TOLERANCE) {
                return Some((pivots, biases));
            }
            let squares = overload.iter().map(|overload| overload * overload).sum();
            if squares < error {
                (error, best, stride) = (squares, biases, f32::min(2.0 * stride, 1.0));
                excess = overload.iter().map(|overload| overload.max(0.0)).sum::<f64>()
                    / targets.iter().sum::<f64>();
                shifts = self.shifts(&top_two, &overload);
                homes = top_two.iter().map(|top| top.first).collect();
            } else {
                stride *= 0.4;
            }
            biases = best.iter().zip(&shifts).map(|(bias, shift)| bias + stride * shift).collect();
        }
        (excess < EXCESS_MAX).then_some((pivots, best))
    }

    /// One face across the cloud's length, with half the targets on each side. Crude, but it cannot fail.
    pub fn halve(&self, targets: &[f64]) -> Pivots {
        let mut rows: Vec<u32> = (0..self.loads.len() as u32).collect();
        let axis = self.sort_lengthwise(&mut rows);
        let at = self.middle(&rows, targets).clamp(1, rows.len() - 1);
        let face = dot(self.row(rows[at - 1]), &axis).midpoint(dot(self.row(rows[at]), &axis));
        ([vec![0.0; self.dim], axis].concat(), vec![0.0, -face])
    }

    /// The pivot that scores highest for each row.
    pub fn homes(&self, pivots: &[f32], biases: &[f32]) -> Vec<u32> {
        let (pivots, biases) =
            (Columns::from_rows(self.dim, pivots), padded(biases.iter().copied(), f32::NEG_INFINITY));
        let chunks = self.local.chunks(rows_at_a_time(self.dim) * self.dim);
        let tops =
            chunks.flat_map(|rows| Columns::from_rows(self.dim, rows).top_two::<false>(&pivots, &biases));
        tops.map(|top| top.first).collect()
    }

    /// The two that score highest for each row, in the vicinity of its part in `homes`.
    fn top_two_near(&self, diagram: (&[f32], &[f32]), vicinity: &Vicinity, homes: &[u32]) -> Vec<TopTwo> {
        let mut top_two = vec![TopTwo { first: 0, second: 0, lead: 0.0 }; homes.len()];
        let members = grouped(diagram.1.len(), homes.iter().copied().zip(0..));
        vicinity.top_two::<true>(self, diagram, &members, |row, top| top_two[row as usize] = top);
        top_two
    }

    fn overload(&self, top_two: &[TopTwo], targets: &[f64]) -> Vec<f64> {
        let mut overload: Vec<f64> = targets.iter().map(|target| -target).collect();
        top_two.iter().zip(self.loads).for_each(|(top, load)| overload[top.first as usize] += load);
        overload
    }

    /// Changes to the biases that would cancel each part's overload: a step of Newton's method.
    ///
    /// Load flows across a face in proportion to the change in its two biases, like current along a wire.
    /// Each face's conductance comes from its own rows, so parts of very different sizes all move at their own scale.
    fn shifts(&self, top_two: &[TopTwo], overload: &[f64]) -> Vec<f32> {
        let parts = overload.len();
        let rows = top_two.iter().zip(self.loads).map(|(top, &load)| {
            (top.first.min(top.second), (top.first.max(top.second) as usize, load as f32, top.lead))
        });
        let (mut wires, mut faces) = (vec![Vec::new(); parts], vec![(0.0f32, 0.0f32); parts]);
        for (part, rows) in grouped(parts, rows).into_iter().enumerate() {
            for &(other, load, lead) in &rows {
                // Averaging roots keeps a few strays from setting the scale.
                faces[other] = (faces[other].0 + load, faces[other].1 + load * lead.sqrt());
            }
            for (other, ..) in rows {
                let (load, roots) = std::mem::take(&mut faces[other]);
                if roots > 0.0 {
                    let conductance =
                        f64::from(load) * CONDUCTANCE * f64::from(load / roots) * f64::from(load / roots);
                    wires[part].push((other, conductance, f64::from(load)));
                    wires[other].push((part, conductance, f64::from(load)));
                }
            }
        }
        let mut shifts = vec![0.0f64; parts];
        for _ in 0..40 {
            for (part, wires) in wires.iter().enumerate().filter(|(_, wires)| !wires.is_empty()) {
                let (mut pull, mut conductance, mut nearby) = (0.0, 0.0, 0.0);
                for &(other, wire, load) in wires {
                    (pull, conductance, nearby) =
                        (pull + wire * shifts[other], conductance + wire, nearby + load);
                }
                // Flow is linear only for a part of the load by the faces, and a leak stops the whole from drifting.
                shifts[part] =
                    (pull - overload[part].clamp(-0.3 * nearby, 0.3 * nearby)) / (LEAK * conductance);
            }
        }
        shifts
            .into_iter()
            .map(|shift| if shift.is_nan() { 0.0 } else { shift.clamp(-1e6, 1e6) as f32 })
            .collect()
    }
}

fn is_stray(row: &[f32]) -> bool {
    dot(row, row) > STRAY_LENGTH * STRAY_LENGTH
}
