//! What things cost, in CPU seconds of one recent server core and in bytes. `journal/forecast.md` says how well they hold.

use kestrel_task::{Exchange, JobSpec};

/// A search examines about as many candidates as lie within this many radii.
pub const SEARCHED_RADII: f64 = 2.4;
/// One shard's message to one region, whatever it holds.
pub const SECTION_SECONDS: f64 = 10e-6;
pub const SECTION_BYTES: f64 = 300.0;
/// One task fetching from one node, however little.
pub const FETCH_SECONDS: f64 = 200e-6;
/// Scheduling one task, and storing its files.
pub const TASK_SECONDS: f64 = 5e-3;
/// Drafting and forecasting one region, while every other worker waits.
pub const PLANNING_SECONDS: f64 = 0.7e-3;
/// Writing one byte for another node, and its reading there.
pub const BYTE_SECONDS: f64 = 3e-9;
/// A task holds all its mail at once, and some of it twice on the way in or out. A guess.
pub const MAIL_COPIES: f64 = 1.5;
/// An id and two floats, for each point in another region's lists.
pub const SCORING_BYTES: f64 = 16.0;
/// A lent point, as a share of a packed one: most have been sketched already.
const LOAN_SHARE: f64 = 0.82;
const ID_BYTES: f64 = 8.0;

/// One of `count` ids that are sent in order. It costs this much if they are random, and less otherwise.
pub fn sorted_id_bytes(count: usize) -> f64 {
    (65.6 - (count as f64).log2()).min(64.0) / 8.0
}

/// Each id, in the check for repeated ids.
pub fn id_check_bytes(spec: &JobSpec) -> f64 {
    sorted_id_bytes((spec.points / u64::from(spec.shards.max(1))) as usize)
}

pub fn point_bytes(spec: &JobSpec) -> f64 {
    8.0 + 4.0 * spec.dim as f64
}

fn sketch_bytes(spec: &JobSpec) -> f64 {
    1.5 + 0.7 * spec.dim as f64
}

/// Sketches, the rough distances that answer them, requests and loans. `packed` is the bytes of a packed point.
/// The more distances that one visit finds, the smaller the steps between them.
pub fn frugal_bytes(spec: &JobSpec, packed: f64, visits: f64, distances: f64, loans: f64) -> f64 {
    let replies = 0.2 * visits + 0.125 * distances + 0.65 * (visits * distances).sqrt();
    visits * sketch_bytes(spec) + replies + LOAN_SHARE * loans * packed
}

/// Whole queries, which have a limit in place of an id, and their answers: a slot and a distance for each
/// neighbour, and its id once. An exact query finds fewer than its sketch would.
pub fn direct_bytes(spec: &JobSpec, packed: f64, visits: f64, distances: f64, loans: f64) -> f64 {
    let answers = (0.75 * distances).min(visits * spec.list_length() as f64);
    visits * (packed - 4.0) + answers * 10.0 + 1.3 * loans * ID_BYTES
}

pub fn row_bytes(spec: &JobSpec) -> f64 {
    8.0 + 12.0 * spec.list_length() as f64
}

/// The peak memory of a region's tasks, given its points, their visits, and the points that it borrows.
pub fn task_bytes(spec: &JobSpec, points: f64, visits: f64, borrowed: f64) -> f64 {
    let lists = 16.0 * spec.list_length() as f64;
    let home = points * (3.0 * point_bytes(spec) + lists);
    let finish = points.min(visits) * (point_bytes(spec) + lists) + borrowed * 3.0 * point_bytes(spec);
    // Open points are held twice while they are set aside, and again while they are read back.
    let copied = (points + points.min(visits)) * (point_bytes(spec) + row_bytes(spec));
    home.max(finish).max(copied) + visits * (24.0 + sketch_bytes(spec))
}

/// Reading, assigning and packing one point.
pub fn route_seconds(spec: &JobSpec) -> f64 {
    0.5e-6 * width(spec)
}

/// Unpacking and indexing one point, and ranking and storing its list.
pub fn home_seconds(spec: &JobSpec) -> f64 {
    let k = spec.list_length() as f64;
    0.8e-6 * width(spec) + k * (40e-9 + 0.1e-9 * k)
}

/// The cost of handling a vector, against one of 24 dimensions.
fn width(spec: &JobSpec) -> f64 {
    (spec.dim + 16) as f64 / 40.0
}

/// One point's search, given the number of points within [`SEARCHED_RADII`] of it.
pub fn search_seconds(spec: &JobSpec, crowd: f64) -> f64 {
    width(spec) * (0.5e-6 + 3e-8 * crowd.sqrt() + 1e-10 * crowd)
}

/// One point's search in a blob of this many points, where nothing prunes.
pub fn blob_seconds(dim: usize, points: f64) -> f64 {
    2e-6 + 5e-12 * (dim + 2) as f64 * points
}

/// The mean visits of a cloud's points, if it is cut into so many parts and its radii are `reach` times its spread.
pub fn cut_visits(reach: f64, parts: f64) -> f64 {
    0.9 * reach * libm::log2(parts)
}

/// Answering one point's sketches and merging the replies.
pub fn boundary_seconds(spec: &JobSpec, crowd: f64, visits: f64) -> f64 {
    // Each visit is a search, though a short one, and being open at all costs another.
    let open = visits / (visits + 0.7);
    let searches = visits * (2.5e-6 + 8e-9 * crowd.sqrt()) + open * 2.5e-8 * crowd.sqrt();
    width(spec) * searches + open * home_seconds(spec)
}

/// The share of [`boundary_seconds`] that an exchange spends.
pub fn later_share(exchange: Exchange) -> f64 {
    if exchange == Exchange::Direct { 0.6 } else { 1.0 }
}

/// The barriers, fetches and syncs of a job, however small.
pub fn fixed_seconds(spec: &JobSpec) -> f64 {
    if spec.workers > 1 { 1.0 } else { 0.1 }
}

/// What a region costs however small it is, chiefly its fetches from every node.
pub fn region_seconds(spec: &JobSpec) -> f64 {
    TASK_SECONDS
        + FETCH_SECONDS * f64::from(spec.workers.min(spec.shards))
        + SECTION_SECONDS * f64::from(spec.shards)
}
