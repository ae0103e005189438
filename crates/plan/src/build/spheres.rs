//! Chooses spheres. One encloses a dense core inside a wider cloud, such as a bot inside a merchant: flat faces cannot
//! do that with few pivots, and one diagram cannot serve two scales in float32. Another parts a cloud's small scales
//! from its large ones. A third is the bounding ball of a whole cluster.

use kestrel_partition::Sphere;
use kestrel_partition::lanes::square;
use kestrel_search::{Points, squared_distance};

use crate::stats::frame_around;
use crate::tuning::spheres::*;

/// The sphere about the largest dense core that holds over [`CORE_ROWS_MIN`] of the first `count` rows, if there is
/// one. The sample is in random order.
pub fn find_dense_core(points: &Points, rows: &[u32], count: usize) -> Option<Sphere> {
    let rows = &rows[..rows.len().min(count)];
    let around = |&centre: &u32| {
        let centre = points.vector(centre as usize);
        let mut distances: Vec<f64> =
            rows.iter().map(|&row| squared_distance(centre, points.vector(row as usize)).sqrt()).collect();
        distances.sort_unstable_by(f64::total_cmp);
        let ends_at = |&at: &usize| {
            distances.get(at + 2 + at / 20).is_some_and(|&next| next > CONTRAST * distances[at])
        };
        let end = (CORE_ROWS_MIN..distances.len()).find(ends_at)?;
        Some((end, Sphere { centre: centre.to_vec(), radius: 0.4 * CONTRAST * distances[end] }))
    };
    rows.iter().take(count / CENTRE_STRIDE).filter_map(around).max_by_key(|core| core.0).map(|core| core.1)
}

/// A sphere that halves these rows, if their distances from their centre span several decades. Few lie near it then,
/// whereas every flat face would pass close by the small ones.
pub fn find_shell(points: &Points, rows: &[u32]) -> Option<Sphere> {
    let centre = frame_around(points, rows).centre;
    let distance = |&row: &u32| squared_distance(&centre, points.vector(row as usize)).sqrt();
    let mut distances = Vec::from_iter(rows.iter().take(BALL_ROWS).map(distance));
    distances.sort_unstable_by(f64::total_cmp);
    let [low, middle, high] = [2, 5, 8].map(|tenths| distances[distances.len() * tenths / 10]);
    (rows.len() > CORE_ROWS_MIN && high > SCALES_RATIO * low).then_some(Sphere { centre, radius: middle })
}

/// A sphere that holds these rows with a little to spare, by Bădoiu and Clarkson's steps towards the farthest.
pub fn bounding_ball(points: &Points, rows: &[u32]) -> Sphere {
    let vectors = |rows: &[u32]| Vec::from_iter(rows.iter().map(|&row| points.vector(row as usize)));
    let few = vectors(&rows[..rows.len().min(BALL_ROWS)]);
    let mut centre = few[0].to_vec();
    for step in 1..=BALL_STEPS {
        let squares = few.iter().map(|vector| (square(vector, &centre), vector));
        let farthest = squares.max_by(|a, b| a.0.total_cmp(&b.0)).expect("there is a row").1;
        for (centre, &value) in centre.iter_mut().zip(*farthest) {
            *centre = ((f64::from(*centre) * step as f64 + f64::from(value)) / (step + 1) as f64) as f32;
        }
    }
    let squares = vectors(rows).into_iter().map(|vector| squared_distance(vector, &centre));
    Sphere { radius: BALL_MARGIN * squares.fold(0.0, f64::max).sqrt(), centre }
}
