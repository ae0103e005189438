//! Cutting each region into segments of equal size, for regions that are larger than memory.
//!
//! A region is halved across its widest direction again and again, as in a PCA tree. Compact segments matter only for
//! time: a search in one then seldom reaches far into the others. Equal sizes matter for memory, so vectors that
//! tie on a cut are parted by their hashes.

use kestrel_partition::{Cut, Plan, along, grouped, hash_of};
use kestrel_search::Points;
use rayon::prelude::*;

use crate::estimate::density::DensityModel;

/// Steps of the power method. Any direction is safe, and one that is nearly the widest does as well.
const POWER_STEPS: usize = 8;
/// The most directions that are tried for one cut, while over a quarter of its rows tie on it.
const DIRECTIONS_MAX: usize = 8;

/// The planes that cut every region of the plan into this many segments. `homes` has each sampled point's region.
pub fn cut_regions(density: &DensityModel, plan: &Plan, homes: &[u32], segments: u32) -> Vec<Cut> {
    if segments == 1 {
        return Vec::new();
    }
    let members = grouped(plan.regions() as usize, homes.iter().copied().zip(0usize..));
    let mut cuts = vec![Cut::default(); members.len() * (segments as usize - 1)];
    let regions = cuts.par_chunks_mut(segments as usize - 1).zip(members);
    regions.for_each(|(cuts, mut rows)| divide(density, &mut rows, cuts));
    cuts
}

/// Fills `cuts`, so that they part these rows of the sample into one more segment than there are cuts.
fn divide(density: &DensityModel, rows: &mut [usize], cuts: &mut [Cut]) {
    if cuts.is_empty() || rows.is_empty() {
        return;
    }
    let (segments, vector) = (cuts.len() + 1, |row: usize| density.vectors.vector(row));
    let (mut cut, mut count, mut tied) = (Cut::default(), 0, rows.to_vec());
    // A few huge values can set the direction, and all other rows then tie on it. Their own direction parts them.
    for _ in 0..DIRECTIONS_MAX {
        let direction = widest_direction(&density.vectors, &tied);
        (cut, count) = cut_along(density, rows, direction, (segments / 2) as f64 / segments as f64);
        tied.retain(|&row| along(&cut.direction, vector(row)) == cut.threshold);
        if tied.len() < 2 || 4 * tied.len() <= rows.len() {
            break;
        }
    }
    let ((earlier_cuts, rest), (earlier, later)) =
        (cuts.split_at_mut(segments / 2 - 1), rows.split_at_mut(count));
    rest[0] = cut;
    divide(density, earlier, earlier_cuts);
    divide(density, later, &mut rest[1..]);
}

/// Sorts the rows along a direction, and returns the cut that has this share of their points before it, and how many rows those are.
fn cut_along(density: &DensityModel, rows: &mut [usize], direction: Vec<f32>, share: f64) -> (Cut, usize) {
    // Adding zero makes the order that of `==` and `>`.
    let place = |row: usize| along(&direction, density.vectors.vector(row)) + 0.0;
    let hash = |row: usize| hash_of(density.vectors.vector(row));
    rows.sort_by(|&a, &b| place(a).total_cmp(&place(b)).then_with(|| hash(a).cmp(&hash(b))));
    let points = |&row: &usize| density.sample[row].points;
    let mut room = rows.iter().map(points).sum::<f64>() * share;
    let fits = |row: &&usize| {
        room -= points(row);
        room >= 0.0
    };
    let count = rows.iter().take_while(fits).count().max(1);
    let (last, next) = (rows[count - 1], rows[count.min(rows.len() - 1)]);
    let threshold = place(last).midpoint(place(next));
    let hash_threshold = if place(next) == threshold { hash(last) } else { u64::MAX };
    (Cut { direction, threshold, hash_threshold }, count)
}

/// About the first principal axis of the rows. Its largest coordinate is 1, unless the rows are all equal.
fn widest_direction(vectors: &Points, rows: &[usize]) -> Vec<f32> {
    let column = |axis: usize| rows.iter().map(move |&row| f64::from(vectors.vector(row)[axis]));
    let mean = Vec::from_iter((0..vectors.dim).map(|axis| column(axis).sum::<f64>() / rows.len() as f64));
    let offsets = |row: usize| vectors.vector(row).iter().zip(&mean).map(|(&x, mean)| f64::from(x) - mean);
    let mut direction = Vec::from_iter(offsets(rows[0]));
    for _ in 0..POWER_STEPS {
        let mut sums = vec![0.0; vectors.dim];
        for &row in rows {
            let product: f64 = offsets(row).zip(&direction).map(|(offset, along)| offset * along).sum();
            sums.iter_mut().zip(offsets(row)).for_each(|(sum, offset)| *sum += product * offset);
        }
        let largest = sums.iter().fold(f64::MIN_POSITIVE, |largest, sum| largest.max(sum.abs()));
        direction = Vec::from_iter(sums.iter().map(|sum| sum / largest));
    }
    direction.into_iter().map(|x| x as f32).collect()
}
