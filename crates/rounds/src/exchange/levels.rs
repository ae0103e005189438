//! Rough distances: as bounds for a receiver's own use, and as whole *levels* of a query's radius for its sender.
//!
//! A point at distance `d` from a sketch with error `e` is between `d − e` and `d + e` from the sketched point itself.
//! Its level is the upper end, rounded up.

use kestrel_codec::Grid;
use kestrel_search::ROUND_UP;

use crate::radius::length;

/// Levels in one radius. A level is then about as fine as the error of a refined sketch. Twice as many sent more bytes.
const LEVELS: f64 = 128.0;
/// Far more than the rounding of a contract distance or of a level, and far less than a level.
const SLACK: f64 = 1.0 + 1e-7;

/// The least and the greatest contract distance from a point to another, whose sketch is this far from it.
/// [`ROUND_UP`] covers the rounding of both contract distances, and the last step that of the float32.
pub fn distance_bounds(squared: f64, error: f64) -> [f32; 2] {
    let distance = squared.sqrt();
    [((distance / ROUND_UP - error) as f32).next_down(), (((distance + error) * ROUND_UP) as f32).next_up()]
}

/// The levels of one query. Its sender and its receiver make the same.
#[derive(Clone, Copy)]
pub struct Levels {
    unit: f64,
    error: f64,
    /// No candidate has a higher level.
    pub top: u32,
}

impl Levels {
    /// `None` if no level would say anything: the radius is zero or infinite, or no longer than the error.
    pub fn new(radius: f64, error: f64) -> Option<Self> {
        let levels = Self { unit: radius / LEVELS, error, top: 0 };
        (error < radius && radius.is_finite())
            .then(|| Self { top: levels.of((radius + error) * SLACK), ..levels })
    }

    /// Those of a query with this code of a radius, whose sketch has an error of so many `units` of its grid.
    pub fn of_sketch(radius: u32, grid: Option<i8>, units: u32, dim: usize) -> Option<Self> {
        Self::new(length(radius), grid.map_or(0.0, |exponent| Grid { exponent }.error(units, dim)))
    }

    /// The level of a point at this distance from the sketch.
    pub fn of(self, distance: f64) -> u32 {
        ((distance + self.error) * SLACK / self.unit) as u32 + 1
    }

    /// No point of this level is farther from the query than this.
    pub fn at_most(self, level: u32) -> f64 {
        f64::from(level) * self.unit
    }

    /// The likeliest distance of a point of this level.
    pub fn middle(self, level: u32) -> f32 {
        ((f64::from(level) - 0.5) * self.unit - self.error).max(0.0) as f32
    }

    /// Whether a point of this level may be within `radius` of the query.
    pub fn may_be_within(self, level: u32, radius: f64) -> bool {
        (f64::from(level) - 1.0) * self.unit <= (radius + 2.0 * self.error) * SLACK * SLACK
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The three points lie in a line, so the triangle inequality is tight, at scales where float32 is not.
        #[test]
        fn the_bounds_hold_the_distance(
            distance in 1.0..2.0f64,
            scale in prop::sample::select(vec![1e-46, 1e-40, 1.0, 1e38, 1e39]),
            error_share in prop::sample::select(vec![0.0, 1e-9, 0.01, 0.9]),
            side in prop::sample::select(vec![-1.0, 1.0]),
        ) {
            let (distance, error) = (distance * scale, error_share * distance * scale);
            let [least, greatest] = distance_bounds((distance + side * error).powi(2), error);
            prop_assert!(f64::from(least) <= distance && distance <= f64::from(greatest));
        }

        /// The point lies in line with the query and its sketch, on either side, and on or beside the edge of a level.
        #[test]
        fn a_level_bounds_the_distance_on_both_sides(
            radius in 1e-3..1e3f64,
            error_share in 0.0..0.99f64,
            edge in 1..=128u32,
            rounding in prop::sample::select(vec![-1e-13, 0.0, 1e-13]),
            side in prop::sample::select(vec![-1.0, 1.0]),
        ) {
            let (error, distance) = (error_share * radius, radius * f64::from(edge) / LEVELS);
            let levels = Levels::new(radius, error).unwrap();
            let level = levels.of((distance + side * error).abs() * (1.0 + rounding));
            prop_assert!(distance <= levels.at_most(level) && level <= levels.top);
            prop_assert!(levels.may_be_within(level, distance));
        }
    }
}
