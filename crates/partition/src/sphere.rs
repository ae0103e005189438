//! A sphere that parts space into its inside and its outside, and the bound from a ball to each.

use kestrel_search::squared_distance;

use crate::lanes::square;

/// Covers the gap between a contract distance and the true one, many times over.
const SLACK: f64 = 1e-9;

/// Part 0 is the inside, and part 1 the outside.
#[derive(Clone, Debug)]
pub struct Sphere {
    /// The centre, in the data's own coordinates.
    pub centre: Vec<f32>,
    /// A point at exactly this distance from the centre is inside.
    pub radius: f64,
}

impl Sphere {
    fn distance(&self, vector: &[f32]) -> f64 {
        squared_distance(vector, &self.centre).sqrt()
    }

    /// Whether float32 suffices to tell that a ball is well inside, as nearly all are for a bounding ball. Its error is
    /// under 2 × 10⁻⁴ of the distance; what underflow loses is under 10⁻²⁰; and an overflow only says no.
    #[inline(always)]
    fn surely_holds(&self, centre: &[f32], radius: f64) -> bool {
        f64::from(square(centre, &self.centre).sqrt()) + radius + 1e-20 < 0.999 * self.radius
    }

    #[inline(always)]
    pub(crate) fn part(&self, vector: &[f32]) -> u32 {
        u32::from(!self.surely_holds(vector, 0.0) && self.distance(vector) > self.radius)
    }

    /// The parts that a ball may reach, by the triangle inequality. Both tests are strict.
    #[inline(always)]
    pub(crate) fn parts_within(&self, query: &[f32], radius: f64) -> std::ops::Range<usize> {
        if self.surely_holds(query, radius) {
            return 0..1;
        }
        let away = self.distance(query);
        let margin = radius + SLACK * (away + self.radius);
        usize::from(away - self.radius > margin)..2 - usize::from(self.radius - away > margin)
    }
}
