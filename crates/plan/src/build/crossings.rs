//! A smooth count of the balls that cross a diagram's faces, and its derivatives.
//!
//! A row at `t` widths from a face counts `(1 − t²)⁴`. Changing a pivot moves the face in proportion to the row's foot
//! on it, so each crossing adds a multiple of that foot to the derivatives of the face's two pivots.
//!
//! A row lies near dozens of faces. So the rows of one part are taken together, against sixteen faces at a time, and both
//! the depths and the derivatives are then small matrix products.

use std::array::from_fn;
use std::ops::Range;

use kestrel_partition::grouped;
use kestrel_partition::lanes::{Largest, flat, padded};
use kestrel_search::simd::{Floats, Kernel, LANES, Simd, gather_tile, vectorised, with_simd};

use super::balance::Cloud;
use super::vicinity::Vicinity;

/// The rows whose depths are summed together, and the faces whose derivatives are.
const TILE: usize = 4;
/// The most rows of one part that are taken together. They stay in the first-level cache.
const GROUP_ROWS: usize = 64;
/// One over the area under `(1 − t²)⁴`, which makes that a density.
const KERNEL_HEIGHT: f32 = 1.23;

/// The smooth count of crossings, plus what each row pays for its part.
pub struct Count<'a> {
    pub cloud: &'a Cloud<'a>,
    /// See [`super::refine::Goal::footprints`].
    pub footprints: &'a [f64],
    /// The part that each row was last found in.
    pub homes: Vec<u32>,
    /// The depth beyond which a face no longer counts.
    pub width: f32,
    pub mean_load: f64,
    /// What a row of mean load pays for lying in each part, as a share of `mean`.
    pub prices: Vec<f32>,
    /// The mean count for each row.
    pub mean: f32,
}

/// What a batch of rows adds up to, for each part. Each part's vectors fill whole blocks.
pub struct Sums {
    pub rows: usize,
    /// The derivatives of the count by the pivot, and by the bias.
    pub pivots: Vec<Floats>,
    pub biases: Vec<f32>,
    pub loads: Vec<f64>,
    pub footprints: Vec<f64>,
    /// Both into the part and out of it.
    pub crossings: Vec<f32>,
    /// The load, in mean rows, that a unit more of bias would attract.
    pub flows: Vec<f32>,
    /// The sum of the rows that would move, each times its flow.
    pub movers: Vec<Floats>,
}

impl Count<'_> {
    /// Moves these rows, whose numbers wrap around the cloud, to their new `homes`, and adds them up.
    pub fn over(&mut self, diagram: (&[f32], &[f32]), vicinity: &Vicinity, rows: Range<usize>) -> Sums {
        let (cloud, (pivots, biases)) = (self.cloud, diagram);
        let rows = Vec::from_iter(rows.map(|row| (row % cloud.loads.len()) as u32));
        let members =
            |homes: &[u32]| grouped(biases.len(), rows.iter().map(|&row| (homes[row as usize], row)));
        // The rows will be read part by part, in an order that the hardware cannot foresee.
        with_simd!(Kernel::chosen(), simd => for &row in &rows {
            cloud.row(row).iter().step_by(LANES).for_each(|value| simd.prefetch(value));
        });
        let former = members(&self.homes);
        vicinity.top_two::<false>(cloud, diagram, &former, |row, top| self.homes[row as usize] = top.first);
        let (dim, parts, blocks) = (self.cloud.dim, biases.len(), self.cloud.dim.div_ceil(LANES));
        let mut adder = Adder {
            count: self,
            pivots,
            padded_pivots: pivots
                .chunks_exact(dim)
                .flat_map(|row| padded(row.iter().copied(), 0.0))
                .collect(),
            biases,
            blocks,
            vectors: vec![Floats::default(); GROUP_ROWS * blocks],
            normals: vec![Floats::default(); dim],
            pushes: [Floats::default(); GROUP_ROWS],
            nearest: Vec::new(),
            steepness: Vec::new(),
            sums: Sums {
                rows: rows.len(),
                pivots: vec![Floats::default(); parts * blocks],
                biases: vec![0.0; parts],
                loads: vec![0.0; parts],
                footprints: vec![0.0; parts],
                crossings: vec![0.0; parts],
                flows: vec![0.0; parts],
                movers: vec![Floats::default(); parts * blocks],
            },
        };
        for row in rows.iter().map(|&row| row as usize) {
            adder.sums.loads[self.homes[row] as usize] += cloud.loads[row];
            adder.sums.footprints[self.homes[row] as usize] += self.footprints[row];
        }
        let members = members(&self.homes);
        with_simd!(Kernel::chosen(), simd => vectorised!(simd, {
            for (own, rows) in members.iter().enumerate() {
                for rows in rows.chunks(GROUP_ROWS) {
                    adder.add_group(simd, own, vicinity.around(own), rows);
                }
            }
        }));
        adder.sums
    }
}

/// Adds up one group of rows after another.
struct Adder<'a> {
    count: &'a Count<'a>,
    /// Row by row, and again with each in `blocks` blocks.
    pivots: &'a [f32],
    padded_pivots: Vec<Floats>,
    biases: &'a [f32],
    blocks: usize,
    /// The group's rows, each in `blocks` blocks.
    vectors: Vec<Floats>,
    /// The differences of the pivots of the sixteen faces in hand, axis by axis.
    normals: Vec<Floats>,
    /// For each row, the derivatives of its count by the biases beyond those faces.
    pushes: [Floats; GROUP_ROWS],
    /// For each row, minus the depth of its nearest face so far, in widths.
    nearest: Vec<Largest>,
    /// For each face so far, the widths that a unit of bias moves it.
    steepness: Vec<Floats>,
    sums: Sums,
}

impl Adder<'_> {
    #[inline(always)]
    fn add_group<S: Simd>(&mut self, simd: S, own: usize, others: &[u32], rows: &[u32]) {
        let cloud = self.count.cloud;
        for (&row, vector) in rows.iter().zip(self.vectors.chunks_exact_mut(self.blocks)) {
            bytemuck::cast_slice_mut(vector)[..cloud.dim].copy_from_slice(cloud.row(row));
        }
        self.nearest.clear();
        self.nearest.resize_with(rows.len(), Largest::new);
        self.steepness.clear();
        for others in others.chunks(LANES) {
            let feet = self.measure(simd, own, others, rows.len());
            self.pull(simd, own, others, rows.len(), feet);
        }
        for (member, &row) in rows.iter().enumerate() {
            let (face, t) = self.nearest[member].get(simd);
            if let Some(&other) = others.get(face).filter(|_| t.abs() < 1.0) {
                let load = (cloud.loads[row as usize] / self.count.mean_load) as f32;
                self.add_flow(simd, [own, other as usize], (member, load), -t, flat(&self.steepness)[face]);
            }
        }
    }

    /// Counts the crossings of the group's `rows` over sixteen faces, and fills `pushes`. Returns for each face the
    /// multiple of its pivots' difference that takes the rows, each times its push, to their feet.
    #[inline(always)]
    fn measure<S: Simd>(&mut self, simd: S, own: usize, others: &[u32], rows: usize) -> Floats {
        let (dim, width, one) = (self.normals.len(), self.count.width, simd.splat(1.0));
        gather_tile(simd, self.pivots, others, &mut self.normals);
        let mut square = simd.splat(0.0);
        for (normal, &value) in self.normals.iter_mut().zip(&self.pivots[own * dim..]) {
            *normal = simd.sub(simd.splat(value), *normal);
            square = simd.fused(*normal, *normal, square);
        }
        let span = simd.root(simd.max(square, simd.splat(1e-12)));
        let steepness = simd.div(simd.splat(1.0 / width), span);
        // A spare lane's face is infinitely deep.
        let mut offsets = simd.splat(f32::INFINITY);
        for (offset, &other) in offsets.0.iter_mut().zip(others) {
            *offset = self.biases[own] - self.biases[other as usize];
        }
        let (mut crossings, mut pushed, mut feet) = (simd.splat(0.0), simd.splat(0.0), simd.splat(0.0));
        let (vectors, block) = (flat(&self.vectors), self.steepness.len());
        for first in (0..rows).step_by(TILE) {
            let [a, b, c, d] = from_fn(|at| &vectors[(first + at) * self.blocks * LANES..][..dim]);
            let mut leads = [offsets; TILE];
            for ((((&normal, a), b), c), d) in self.normals.iter().zip(a).zip(b).zip(c).zip(d) {
                for (lead, &value) in leads.iter_mut().zip([a, b, c, d]) {
                    *lead = simd.fused(normal, simd.splat(value), *lead);
                }
            }
            for (member, lead) in (first..rows).zip(leads) {
                let t = simd.max(simd.min(simd.mul(lead, steepness), one), simd.splat(-1.0));
                self.nearest[member].offer(simd, block, simd.sub(simd.splat(0.0), t));
                let fall = simd.sub(one, simd.mul(t, t));
                let cube = simd.mul(simd.mul(fall, fall), fall);
                let push = simd.mul(simd.mul(t, cube), simd.mul(steepness, simd.splat(8.0)));
                crossings = simd.fused(cube, fall, crossings);
                (pushed, feet) = (simd.add(pushed, push), simd.fused(push, t, feet));
                self.pushes[member] = push;
            }
        }
        let (mut own_crossings, mut own_pushed) = (0.0, 0.0);
        for ((&other, crossings), pushed) in others.iter().zip(crossings.0).zip(pushed.0) {
            self.sums.crossings[other as usize] += crossings;
            self.sums.biases[other as usize] += pushed;
            (own_crossings, own_pushed) = (own_crossings + crossings, own_pushed + pushed);
        }
        self.sums.crossings[own] += own_crossings;
        self.sums.biases[own] -= own_pushed;
        self.steepness.push(steepness);
        simd.div(simd.mul(feet, simd.splat(width)), span)
    }

    /// Adds the derivatives by the pivots of the faces that have just been measured.
    #[inline(always)]
    fn pull<S: Simd>(&mut self, simd: S, own: usize, others: &[u32], rows: usize, feet: Floats) {
        let blocks = self.blocks;
        for block in 0..blocks {
            let (own_pivot, mut total) = (self.padded_pivots[own * blocks + block], simd.splat(0.0));
            for (tile, others) in others.chunks(TILE).enumerate() {
                let (mut sums, first) = ([simd.splat(0.0); TILE], tile % (LANES / TILE) * TILE);
                for (pushes, vector) in self.pushes[..rows].iter().zip(self.vectors.chunks_exact(blocks)) {
                    for (at, sum) in sums.iter_mut().enumerate() {
                        *sum = simd.fused(vector[block], simd.splat(pushes.0[first + at]), *sum);
                    }
                }
                for ((&other, sum), &foot) in others.iter().zip(sums).zip(&feet.0[first..]) {
                    let at = other as usize * blocks + block;
                    let sum = simd.fused(simd.sub(self.padded_pivots[at], own_pivot), simd.splat(foot), sum);
                    self.sums.pivots[at] = simd.add(self.sums.pivots[at], sum);
                    total = simd.add(total, sum);
                }
            }
            self.sums.pivots[own * blocks + block] = simd.sub(self.sums.pivots[own * blocks + block], total);
        }
    }

    /// Only a row's nearest face, which is `t` widths away, can move it to another part. The row then pays that part's price.
    #[inline(always)]
    fn add_flow<S: Simd>(
        &mut self,
        simd: S,
        [own, other]: [usize; 2],
        (member, load): (usize, f32),
        t: f32,
        steepness: f32,
    ) {
        let (Count { prices, mean, width, .. }, sums, blocks) = (self.count, &mut self.sums, self.blocks);
        let fall = 1.0 - t * t;
        let flow = KERNEL_HEIGHT * (fall * fall) * (fall * fall) * steepness * load;
        let (push, depth) = (flow * mean * (prices[other] - prices[own]), t * width * (steepness * width));
        for (block, &vector) in self.vectors[member * blocks..][..blocks].iter().enumerate() {
            let [own, other] = [own * blocks + block, other * blocks + block];
            let across = simd.sub(self.padded_pivots[other], self.padded_pivots[own]);
            let foot = simd.fused(across, simd.splat(depth), vector);
            for (at, push) in [(own, -push), (other, push)] {
                sums.movers[at] = simd.fused(vector, simd.splat(flow), sums.movers[at]);
                sums.pivots[at] = simd.fused(foot, simd.splat(push), sums.pivots[at]);
            }
        }
        for (part, push) in [(own, -push), (other, push)] {
            sums.flows[part] += flow;
            sums.biases[part] += push;
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_partition::voronoi_biases;

    use super::*;
    use crate::stats::uniform;

    const WIDTH: f32 = 0.4;

    /// The count, one row and one face at a time. Each pivot is followed by its bias.
    fn plain_count(cloud: &Cloud, homes: &[u32], parts: &[Vec<f64>]) -> f64 {
        let crossing = |row: &[f32], own: &[f64], other: &[f64]| {
            let across = Vec::from_iter(own.iter().zip(other).map(|(own, other)| own - other));
            let lead = row.iter().zip(&across).map(|(&x, along)| f64::from(x) * along).sum::<f64>();
            let span = across[..cloud.dim].iter().map(|along| along * along).sum::<f64>().sqrt();
            let t = (lead + across[cloud.dim]) / span / f64::from(WIDTH);
            if span > 0.0 { (1.0 - t * t).max(0.0).powi(4) } else { 0.0 }
        };
        let of_row = |(row, &home): (u32, &u32)| -> f64 {
            parts.iter().map(|other| crossing(cloud.row(row), &parts[home as usize], other)).sum()
        };
        (0..).zip(homes).map(of_row).sum()
    }

    #[test]
    fn the_count_and_its_derivatives_are_those_of_the_plain_sum() {
        for (dim, parts, rows) in [(3, 2, 301), (19, 22, 900)] {
            let local = Vec::from_iter((0..rows * dim).map(|at| uniform(1, at as u64) as f32 - 0.5));
            let cloud = Cloud { dim, local: &local, loads: &vec![1.0; rows] };
            let pivots = &local[..parts * dim];
            let diagram = (pivots, &voronoi_biases(dim, pivots)[..]);
            let mut count = Count {
                cloud: &cloud,
                footprints: cloud.loads,
                homes: vec![0; rows],
                width: WIDTH,
                mean_load: 1.0,
                prices: vec![0.0; parts],
                mean: 0.0,
            };
            let sums = count.over(diagram, &Vicinity::new(dim, diagram, pivots, parts), 0..rows);
            assert_eq!(count.homes, cloud.homes(diagram.0, diagram.1));

            let widened =
                |(pivot, bias): (&[f32], &f32)| pivot.iter().chain([bias]).map(|&x| x.into()).collect();
            let mut exact: Vec<Vec<f64>> = pivots.chunks_exact(dim).zip(diagram.1).map(widened).collect();
            let before = plain_count(&cloud, &count.homes, &exact);
            assert!((f64::from(sums.crossings.iter().sum::<f32>()) / before - 2.0).abs() < 1e-4);
            for (part, axis) in
                [0, parts - 1].into_iter().flat_map(|part| (0..=dim).map(move |axis| (part, axis)))
            {
                exact[part][axis] += 1e-7;
                let slope = (plain_count(&cloud, &count.homes, &exact) - before) / 1e-7;
                exact[part][axis] -= 1e-7;
                let by_pivot = &flat(&sums.pivots[part * dim.div_ceil(LANES)..])[..dim];
                let found = f64::from(*by_pivot.get(axis).unwrap_or(&sums.biases[part]));
                assert!(
                    (found - slope).abs() < 0.01 + 1e-3 * slope.abs(),
                    "{part}, {axis}: {found} and {slope}"
                );
            }
        }
    }
}
