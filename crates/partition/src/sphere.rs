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

    /// For each part, a true distance that none of its points is nearer to `query` than. It is negative for the query's own part.
    ///
    /// Let `c` be the centre and `R` the radius. A computed distance is within `ε` = 2⁻⁴⁰ of the true one, relatively, since no
    /// square of a difference of float32 values overflows or underflows in float64. So [`Sphere::part`] puts a point `y` inside
    /// only if `|y − c| ≤ R (1 + ε)`, and outside only if `|y − c| ≥ R (1 − ε)`. With `a` the computed distance of the query `x`,
    ///
    /// ```text
    ///     inside:   |x − y|  ≥  |x − c| − |y − c|  ≥  a − R − ε (a + R)
    ///     outside:  |x − y|  ≥  |y − c| − |x − c|  ≥  R − a − ε (a + R)
    /// ```
    ///
    /// [`SLACK`] is over a thousand times `ε`, so it also covers the four roundings here, each under `2⁻⁵² (a + R)`.
    #[inline(always)]
    pub(crate) fn gaps(&self, query: &[f32]) -> [f64; 2] {
        let away = self.distance(query);
        let margin = SLACK * (away + self.radius);
        [away - self.radius - margin, self.radius - away - margin]
    }

    /// The part that holds all of a ball, if one does.
    #[inline(always)]
    pub(crate) fn only_part(&self, query: &[f32], radius: f64) -> Option<usize> {
        if self.surely_holds(query, radius) {
            return Some(0);
        }
        self.gaps(query).iter().position(|&gap| gap > radius).map(|missed| 1 - missed)
    }
}
