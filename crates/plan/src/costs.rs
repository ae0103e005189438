//! What things cost, in CPU seconds of one recent server core and in bytes. `journal/forecast.md` has the fits.

use kestrel_task::JobSpec;

/// A search examines about as many candidates as lie within this many radii.
pub const SEARCHED_RADII: f64 = 2.4;
/// One shard's message to one region, whatever it holds.
pub const SECTION_SECONDS: f64 = 10e-6;
pub const SECTION_BYTES: f64 = 300.0;
/// Each id, in the check for repeated ids.
pub const ID_BYTES: f64 = 6.5;

pub fn point_bytes(spec: &JobSpec) -> f64 {
    8.0 + 4.0 * spec.dim as f64
}

pub fn sketch_bytes(spec: &JobSpec) -> f64 {
    1.0 + 0.7 * spec.dim as f64
}

pub fn row_bytes(spec: &JobSpec) -> f64 {
    8.0 + 12.0 * spec.list_length() as f64
}

/// The peak memory of a region's task, for each of its points.
pub fn resident_bytes(spec: &JobSpec) -> f64 {
    3.0 * point_bytes(spec) + 16.0 * spec.list_length() as f64
}

/// Reading, assigning and packing one point.
pub fn route_seconds(spec: &JobSpec) -> f64 {
    5e-9 * point_bytes(spec)
}

/// Unpacking and indexing one point, and ranking and storing its list.
pub fn home_seconds(spec: &JobSpec) -> f64 {
    8e-9 * point_bytes(spec) + 5e-9 * row_bytes(spec)
}

/// One point's search, given the number of points within [`SEARCHED_RADII`] of it.
pub fn search_seconds(spec: &JobSpec, crowd: f64) -> f64 {
    point_bytes(spec) / 104.0 * (0.5e-6 + 2e-10 * crowd)
}

/// One visit, at both ends, for a point whose own search takes `search_seconds`.
pub fn visit_seconds(spec: &JobSpec, search_seconds: f64) -> f64 {
    10e-9 * point_bytes(spec) + 0.15 * search_seconds
}

/// The barriers, fetches and syncs of a job, however small.
pub fn fixed_seconds(spec: &JobSpec) -> f64 {
    if spec.workers > 1 { 1.0 } else { 0.1 }
}
