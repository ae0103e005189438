//! A tight knot inside a wider cloud, such as a bot inside a merchant, is walled off by a sphere.
//!
//! Flat walls cannot do that with few pivots, and one diagram cannot serve two scales in float32.

use kestrel_search::{Points, squared_distance};

/// Rows tried as the centre, and rows measured from each. The sample is in random order.
const CENTRES: usize = 16;
const ROWS_MAX: usize = 256;
const KNOT_ROWS_MIN: usize = 16;
/// A knot ends where the distance must grow this many times over to take in a twentieth more rows.
const CONTRAST: f64 = 8.0;
/// Covers the gap between a contract distance and the true one, many times over.
const SLACK: f64 = 1e-9;

/// Part 0 is the inside, and part 1 the outside.
#[derive(Clone, Debug)]
pub struct Sphere {
    pub centre: Vec<f32>,
    pub radius: f64,
}

impl Sphere {
    fn distance(&self, vector: &[f32]) -> f64 {
        squared_distance(vector, &self.centre).sqrt()
    }

    pub fn part(&self, vector: &[f32]) -> u32 {
        u32::from(self.distance(vector) > self.radius)
    }

    /// The parts that a ball may reach, by the triangle inequality. Both tests are strict.
    pub fn parts_within(&self, query: &[f32], radius: f64) -> std::ops::Range<usize> {
        let away = self.distance(query);
        let margin = radius + SLACK * (away + self.radius);
        usize::from(away - self.radius > margin)..2 - usize::from(self.radius - away > margin)
    }
}

/// The sphere about the largest knot that holds at least a twelfth of the rows, if there is one.
pub fn find_knot(points: &Points, rows: &[u32]) -> Option<Sphere> {
    let rows = &rows[..rows.len().min(ROWS_MAX)];
    let fewest = KNOT_ROWS_MIN.max(rows.len() / 12);
    let around = |&centre: &u32| {
        let centre = points.vector(centre as usize);
        let mut distances: Vec<f64> =
            rows.iter().map(|&row| squared_distance(centre, points.vector(row as usize)).sqrt()).collect();
        distances.sort_unstable_by(f64::total_cmp);
        let ends_at = |&at: &usize| {
            distances.get(at + 2 + at / 20).is_some_and(|&next| next > CONTRAST * distances[at])
        };
        let end = (fewest..distances.len()).find(ends_at)?;
        Some((end, Sphere { centre: centre.to_vec(), radius: 0.4 * CONTRAST * distances[end] }))
    };
    rows.iter().take(CENTRES).filter_map(around).max_by_key(|knot| knot.0).map(|knot| knot.1)
}
