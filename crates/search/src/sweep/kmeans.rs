//! Cutting vectors into round clusters of about one size. Any cut gives the same answers.
//!
//! The rows are split from the top down, by k-means of a sample. Then, in each of Lloyd's passes, a row may move to one of the
//! clusters that lie nearest to its own.

use rayon::prelude::*;

use super::cluster::MEMBERS_MAX;
use super::space::{Space, TOGETHER, weighted_sums};
use crate::Cancelled;
use crate::layout::{Matrix, sample};
use crate::simd::{
    Floats, LANES, Simd, TUNED_DIM, fold_lanes, gather_tile, prefetch_row, specialised, vectorised,
};

/// The most parts into which rows are split at once, the rows that are sampled for each, and the passes over that sample.
const PARTS_MAX: usize = 16;
const SAMPLED_PER_PART: usize = 96;
const SAMPLE_PASSES: usize = 4;
/// A part is split again if it is over this many times the size that is asked for.
const OVERSIZE: f64 = 1.45;
/// A row may move to so many clusters, and in the last pass to so many. One that stays in the wrong cluster sticks out towards
/// the right one, and a sweep pays for whatever sticks out farthest.
const NEARBY: usize = 32;
const NEARBY_LAST: usize = 128;
/// A row that lies over this many times as far from its centre as the median one, and this many units, would coarsen the bytes
/// of all the others. Such rows make clusters of their own.
const OUTLYING_RATIO: f32 = 2.5;
const OUTLYING_UNITS_MIN: f32 = 0.25;
/// The rows that one thread takes at a time.
const ROWS_AT_ONCE: usize = 8192;

/// Vectors that are all in the range of a space.
#[derive(Clone, Copy)]
pub(super) struct KMeans<'a, S> {
    pub simd: S,
    pub space: &'a Space,
    pub vectors: Matrix<'a>,
    /// The mean rows in a cluster.
    pub size: usize,
    pub cancelled: Cancelled<'a>,
}

/// For each of some centres, the count of its rows, and the sum of their differences from the space's origin.
struct Sums {
    counts: Vec<u32>,
    totals: Vec<f32>,
}

impl<S: Simd> KMeans<'_, S> {
    /// Clusters of 1 to [`MEMBERS_MAX`] rows, those in which near ones mostly follow each other. The rows of each descend
    /// roughly by their distance from its centre plus their `reach`, in units. `None` if cancelled.
    pub fn run(
        self,
        rows: Vec<u32>,
        passes: usize,
        reach: impl Fn(u32) -> f32 + Sync,
    ) -> Option<Vec<Vec<u32>>> {
        let mut clusters = self.split(rows, (OVERSIZE * self.size as f64) as usize);
        if clusters.len() > 1 {
            let mut centres: Vec<f32> = clusters.par_iter().flat_map_iter(|rows| self.mean(rows)).collect();
            let nearby = self.nearby(&centres, NEARBY);
            for _ in 1..passes {
                (!(self.cancelled)()).then_some(())?;
                clusters = self.improve(clusters, &nearby, &mut centres);
            }
            (!(self.cancelled)()).then_some(())?;
            let nearby = self.nearby(&centres, NEARBY_LAST);
            let assign = |(rows, nearby): (&Vec<u32>, &Vec<u32>)| {
                self.assign(rows, &self.some_of(&centres, nearby), None)
            };
            let labels = clusters.par_iter().zip(&nearby).map(assign).collect();
            clusters = regroup(clusters, labels, &nearby);
        }
        let most = (2 * self.size).min(MEMBERS_MAX);
        let parts = clusters.into_par_iter().flat_map_iter(|rows| self.split(rows, most));
        let (mut clusters, outliers): (Vec<_>, Vec<_>) =
            parts.map(|rows| self.outermost_first(&rows, OUTLYING_RATIO, &reach)).unzip();
        let outliers = self.split(outliers.concat(), most).into_par_iter();
        clusters.par_extend(outliers.map(|rows| self.outermost_first(&rows, f32::MAX, &reach).0));
        (!(self.cancelled)()).then_some(clusters)
    }

    /// Parts of at most `most` rows, none empty.
    fn split(self, rows: Vec<u32>, most: usize) -> Vec<Vec<u32>> {
        if rows.len() <= most {
            return Vec::from_iter((!rows.is_empty()).then_some(rows));
        }
        let count = match (rows.len() as f64 / self.size as f64).round() {
            many if many > PARTS_MAX as f64 => (many.sqrt().round() as usize).min(PARTS_MAX),
            few => (few as usize).max(2),
        };
        let chosen =
            Vec::from_iter(sample(rows.len(), SAMPLED_PER_PART * count).iter().map(|&at| rows[at as usize]));
        let seed = |part: usize| self.vectors.row(chosen[(2 * part + 1) * chosen.len() / (2 * count)]);
        let mut centres = Vec::from_iter((0..count).map(seed)).concat();
        for _ in 0..SAMPLE_PASSES {
            let mut sums = Sums::new(count, self.vectors.dim);
            self.assign(&chosen, &centres, Some(&mut sums));
            self.move_centres(&sums, &mut centres);
        }
        let labels: Vec<u8> =
            rows.par_chunks(ROWS_AT_ONCE).flat_map_iter(|rows| self.assign(rows, &centres, None)).collect();
        let mut parts = vec![Vec::new(); count];
        rows.iter().zip(labels).for_each(|(&row, label)| parts[usize::from(label)].push(row));
        if parts.iter().any(|part| part.len() > rows.len() - rows.len() / 32 - 1) {
            // Near duplicates may be cut anywhere.
            parts = rows.chunks(rows.len().div_ceil(2)).map(<[u32]>::to_vec).collect();
        }
        drop(rows);
        parts.into_par_iter().flat_map_iter(|part| self.split(part, most)).collect()
    }

    /// For each centre, the nearest so many, itself first.
    fn nearby(self, centres: &[f32], count: usize) -> Vec<Vec<u32>> {
        let centres = Matrix { dim: self.vectors.dim, coords: centres };
        let all = Vec::from_iter(0..centres.len() as u32);
        let nearest = |&own: &u32| {
            let squared = self.squared_from(centres.row(own), centres, &all).into_iter();
            let mut keys = Vec::from_iter(
                squared.zip(0..).map(|(squared, other)| (other != own, squared.to_bits(), other)),
            );
            let count = count.min(keys.len());
            keys.select_nth_unstable(count - 1);
            keys[..count].sort_unstable();
            keys[..count].iter().map(|key| key.2).collect()
        };
        all.par_iter().map(nearest).collect()
    }

    /// The centres with these numbers.
    fn some_of(self, centres: &[f32], numbers: &[u32]) -> Vec<f32> {
        let centres = Matrix { dim: self.vectors.dim, coords: centres };
        Vec::from_iter(numbers.iter().map(|&number| centres.row(number))).concat()
    }

    /// One of Lloyd's passes.
    fn improve(self, clusters: Vec<Vec<u32>>, nearby: &[Vec<u32>], centres: &mut [f32]) -> Vec<Vec<u32>> {
        let dim = self.vectors.dim;
        let assign = |(rows, nearby): (&Vec<u32>, &Vec<u32>)| {
            let mut sums = Sums::new(nearby.len(), dim);
            (self.assign(rows, &self.some_of(centres, nearby), Some(&mut sums)), sums)
        };
        let (labels, sums): (_, Vec<_>) = clusters.par_iter().zip(nearby).map(assign).unzip();
        let mut all = Sums::new(clusters.len(), dim);
        for (sums, nearby) in sums.into_iter().zip(nearby) {
            for ((&to, count), totals) in nearby.iter().zip(&sums.counts).zip(sums.totals.chunks_exact(dim)) {
                all.counts[to as usize] += count;
                all.totals[to as usize * dim..].iter_mut().zip(totals).for_each(|(sum, total)| *sum += total);
            }
        }
        self.move_centres(&all, centres);
        regroup(clusters, labels, nearby)
    }

    /// The number of each row's nearest centre, to whose `sums` it is added.
    fn assign(self, rows: &[u32], centres: &[f32], mut sums: Option<&mut Sums>) -> Vec<u8> {
        let (Self { simd, space, vectors, .. }, dim) = (self, self.vectors.dim);
        let (count, origin) = (centres.len() / dim, &centres[..dim]);
        // Half the squared distance from a centre, less a term that is the same for all.
        let mut starts = vec![[f32::MAX; TOGETHER]; count.div_ceil(TOGETHER)];
        let mut weights = vec![[0.0; TOGETHER]; starts.len() * dim];
        for (number, centre) in centres.chunks_exact(dim).enumerate() {
            let (weights, mut norm) = (&mut weights[number / TOGETHER * dim..], 0.0);
            for ((weights, value), origin) in weights.iter_mut().zip(centre).zip(origin) {
                let offset = (value - origin) * space.per_length;
                (weights[number % TOGETHER], norm) = (-offset, norm + offset * offset);
            }
            starts[number / TOGETHER][number % TOGETHER] = norm / 2.0;
        }
        let (mut labels, mut tile) = (Vec::with_capacity(rows.len()), vec![Floats::default(); dim]);
        vectorised!(
            simd,
            for (number, tile_rows) in rows.chunks(LANES).enumerate() {
                for &ahead in rows.iter().skip((number + 1) * LANES).take(LANES) {
                    prefetch_row(simd, vectors.coords, dim, ahead);
                }
                gather_tile(simd, vectors.coords, tile_rows, &mut tile);
                for (column, &origin) in tile.iter_mut().zip(origin) {
                    *column = simd.mul(simd.sub(*column, simd.splat(origin)), simd.splat(space.per_length));
                }
                let (mut least, mut nearest) = (simd.splat(f32::MAX), simd.splat(0.0));
                for (block, (&starts, weights)) in starts.iter().zip(weights.chunks_exact(dim)).enumerate() {
                    for (at, score) in weighted_sums(simd, starts, weights, &tile).into_iter().enumerate() {
                        nearest = simd.if_above(
                            least,
                            score,
                            simd.splat((block * TOGETHER + at) as i32 as f32),
                            nearest,
                        );
                        least = simd.min(score, least);
                    }
                }
                for (&row, label) in tile_rows.iter().zip(simd.truncate(nearest).0) {
                    labels.push(label as u8);
                    if let Some(sums) = &mut sums {
                        sums.add(simd, label as usize, vectors.row(row), &space.origin);
                    }
                }
            }
        );
        labels
    }

    /// Moves each centre that has rows to their mean.
    fn move_centres(self, sums: &Sums, centres: &mut [f32]) {
        let dim = self.vectors.dim;
        for ((centre, totals), &count) in
            centres.chunks_exact_mut(dim).zip(sums.totals.chunks(dim)).zip(&sums.counts)
        {
            for ((value, total), origin) in
                centre.iter_mut().zip(totals).zip(&self.space.origin).filter(|_| count > 0)
            {
                *value = origin + total / count as f32;
            }
        }
    }

    fn mean(self, rows: &[u32]) -> Vec<f32> {
        let (mut sums, mut mean) = (Sums::new(1, self.vectors.dim), self.space.origin.clone());
        vectorised!(
            self.simd,
            for (at, &row) in rows.iter().enumerate() {
                if let Some(&ahead) = rows.get(at + LANES) {
                    prefetch_row(self.simd, self.vectors.coords, self.vectors.dim, ahead);
                }
                sums.add(self.simd, 0, self.vectors.row(row), &self.space.origin);
            }
        );
        self.move_centres(&sums, &mut mean);
        mean
    }

    /// Roughly the squared distances of some rows from `centre`, in units.
    fn squared_from(self, centre: &[f32], vectors: Matrix, rows: &[u32]) -> Vec<f32> {
        let (simd, dim, mut all) = (self.simd, vectors.dim, Vec::with_capacity(rows.len()));
        vectorised!(
            simd,
            specialised!(dim in [TUNED_DIM], for &row in rows {
                let mut sums = simd.splat(0.0);
                for (values, centre) in vectors.row(row)[..dim].chunks(LANES).zip(centre[..dim].chunks(LANES)) {
                    let offsets = simd.mul(simd.sub(simd.load(values), simd.load(centre)), simd.splat(self.space.per_length));
                    sums = simd.mul_add(offsets, offsets, sums);
                }
                all.push(fold_lanes(sums, |a, b| a + b));
            })
        );
        all
    }

    /// A cluster's rows in order, and apart from them those that lie over `ratio` times as far out as the median one.
    fn outermost_first(self, rows: &[u32], ratio: f32, reach: impl Fn(u32) -> f32) -> (Vec<u32>, Vec<u32>) {
        let squared = self.squared_from(&self.mean(rows), self.vectors, rows);
        let median = squared.clone().select_nth_unstable_by(rows.len() / 2, f32::total_cmp).1.sqrt();
        let limit = ratio * median.max(OUTLYING_UNITS_MIN);
        let (mut keys, mut outliers) = (Vec::with_capacity(rows.len()), Vec::new());
        for (&row, length) in rows.iter().zip(squared.into_iter().map(f32::sqrt)) {
            if length > limit {
                outliers.push(row);
            } else {
                keys.push(u64::from(!(length + reach(row)).to_bits()) << 32 | u64::from(row));
            }
        }
        keys.sort_unstable();
        (keys.iter().map(|&key| key as u32).collect(), outliers)
    }
}

/// Moves each row to the cluster that its label names, among those `nearby` its own.
fn regroup(clusters: Vec<Vec<u32>>, labels: Vec<Vec<u8>>, nearby: &[Vec<u32>]) -> Vec<Vec<u32>> {
    let mut counts = vec![0; clusters.len()];
    for (labels, nearby) in labels.iter().zip(nearby) {
        labels.iter().for_each(|&label| counts[nearby[usize::from(label)] as usize] += 1);
    }
    let mut moved = Vec::from_iter(counts.into_iter().map(Vec::with_capacity));
    for ((rows, labels), nearby) in clusters.into_iter().zip(labels).zip(nearby) {
        rows.into_iter()
            .zip(labels)
            .for_each(|(row, label)| moved[nearby[usize::from(label)] as usize].push(row));
    }
    moved
}

impl Sums {
    fn new(count: usize, dim: usize) -> Self {
        Self { counts: vec![0; count], totals: vec![0.0; count * dim] }
    }

    #[inline(always)]
    fn add<S: Simd>(&mut self, simd: S, centre: usize, vector: &[f32], origin: &[f32]) {
        let dim = vector.len();
        self.counts[centre] += 1;
        specialised!(dim in [TUNED_DIM], {
            let totals = self.totals[centre * dim..][..dim].chunks_mut(LANES);
            for ((totals, values), origin) in totals.zip(vector[..dim].chunks(LANES)).zip(origin[..dim].chunks(LANES)) {
                let sums = simd.add(simd.load(totals), simd.sub(simd.load(values), simd.load(origin)));
                totals.copy_from_slice(&sums.0[..values.len()]);
            }
        })
    }
}
