//! What a distance means. The search itself is always Euclidean: a metric only changes the points as they are
//! read, and the distances as they are written.

use serde::{Deserialize, Serialize};

/// The distance that a job reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Metric {
    /// The square root of the squared distance.
    #[default]
    Euclidean,
    /// Half the squared distance between the unit vectors, which is one minus the cosine of their angle.
    Cosine,
}

impl Metric {
    /// The distance in a result row. It never falls as the squared distance grows.
    #[inline]
    pub fn distance(self, squared: f64) -> f32 {
        match self {
            Self::Euclidean => squared.sqrt() as f32,
            Self::Cosine => (0.5 * squared) as f32,
        }
    }

    /// A squared distance to which [`Self::distance`] gives this value.
    #[inline]
    pub fn squared(self, distance: f32) -> f64 {
        match self {
            Self::Euclidean => f64::from(distance) * f64::from(distance),
            Self::Cosine => 2.0 * f64::from(distance),
        }
    }
}
