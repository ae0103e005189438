//! The exchange's heuristics. They change bytes and time, never an answer. `journal/half-depth-exchange.md` has
//! the measurements behind them.

/// A coarse sketch's typical error is between half of this share of its radius and all of it. Bytes are within 1%
/// from 0.08 to 0.18, and a finer sketch is searched faster.
pub const SKETCH_ERROR_MAX: f64 = 0.11;
/// The typical radius of the points that support is sent for, as a share of the support radius. Bytes hardly depend on it.
pub const SUPPORT_RADIUS_TYPICAL: f64 = 0.7;
/// No support radius exceeds this quantile of the radii near its border. At 0.9 the exchange sends 4% more, and at
/// 0.995 under 1% less, for a slower search.
pub const SUPPORT_RADIUS_QUANTILE: f64 = 0.97;
/// The support radii that two regions try, as shares of the largest allowed.
pub const SUPPORT_RADIUS_SHARES: [f64; 8] = [1.0, 0.92, 0.84, 0.76, 0.68, 0.58, 0.45, 0.3];

/// A point that is sent to the busier of two regions counts as at most this many sent the other way. Pricing by load
/// took the busiest search from up to 1.7 times the mean to under 1.5, for 0.01 of replication.
pub const PRICE_MAX: f64 = 3.0;

/// Profiles are drawn from one point in this many. One in 8 chose no better rules.
pub const PROFILE_STRIDE: usize = 32;
/// But from at least this many of a region's points, if it has them.
pub const PROFILE_SAMPLE_MIN: usize = 256;
/// And from at most this many, which keeps their search to a hundredth of a large region's.
pub const PROFILE_SAMPLE_MAX: usize = 32_768;
/// A profile with fewer points is not worth its message.
pub const PROFILE_POINTS_MIN: usize = 4;
/// The most points in one profile. Choosing a rule takes time in proportion.
pub const PROFILE_POINTS_MAX: usize = 1024;

/// A sender's points are divided among the receiver's parts only in blocks of at least this many. Undivided, one
/// neighbour's points made a part eight times as long as the mean.
pub const BLOCK_POINTS_MIN: usize = 8192;

/// The most candidates that are kept for one sketch. With a third as many, searching again doubled the time of `measure`.
pub fn candidates_max(k: usize) -> usize {
    8 * k + 16
}
