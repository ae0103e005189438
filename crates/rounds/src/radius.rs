//! Radii as small whole numbers, so that the two ends of a message compare exactly the same values.

use kestrel_search::ROUND_UP;

/// A code keeps a float64's exponent and seven bits of its fraction, so codes are under 1% apart.
const DROPPED_BITS: u32 = 45;

/// The code of a point that needs no neighbour from another region.
pub const FINAL: u32 = 0;

/// The code of a radius that is at least this distance, even if it was rounded as a contract distance is.
/// Codes order as distances do, and zero and infinity stay themselves.
#[inline]
pub fn code_above(distance: f64) -> u32 {
    (distance * ROUND_UP).to_bits().div_ceil(1 << DROPPED_BITS) as u32
}

/// The radius that a code stands for.
#[inline]
pub fn length(code: u32) -> f64 {
    f64::from_bits(u64::from(code) << DROPPED_BITS)
}
