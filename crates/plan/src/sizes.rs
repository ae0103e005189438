//! How large and how many a job's regions may be, from its size and its machines alone.

use kestrel_task::{Exchange, JobSpec, Layout};

use crate::costs::{self, task_memory};
use crate::tuning::*;

/// The most points that fit in one segment, without cutting it into many parts.
pub fn capacity(spec: &JobSpec) -> f64 {
    (task_memory(spec)
        / costs::memory_per_point(spec, segments_max(spec), spec.parts.unwrap_or(PARTS_FOR_MEMORY)))
    .max(1.0)
}

/// The same for a region that is searched whole. In a cluster, regions of half that size let a worker fetch for one
/// task while it computes another.
pub fn easy_capacity(spec: &JobSpec) -> f64 {
    let tasks = if spec.workers == 1 { 1.0 } else { 2.0 };
    (task_memory(spec) / tasks / costs::memory_per_point(spec, 1, spec.parts.unwrap_or(1)))
        .clamp(1.0, capacity(spec))
}

/// The fewest regions of this capacity that hold so many points. One region's size is certain, so it may be full.
pub fn regions_for(points: f64, capacity: f64) -> u32 {
    if points <= capacity { 1 } else { (points / (FILL_MAX * capacity)).ceil() as u32 }
}

/// The most segments that a region may have.
pub fn segments_max(spec: &JobSpec) -> u32 {
    spec.segments.unwrap_or(SEGMENTS_MAX)
}

/// The most segments that a region gets before more regions are tried. A cluster has its borders forecast in any case,
/// and there a further region is faster than a further segment, and is read far less often (`journal/designs/segments.md`).
pub fn cheap_segments(spec: &JobSpec) -> u32 {
    spec.segments.unwrap_or(if spec.workers > 1 { 1 } else { SEGMENTS_CHEAP_MAX })
}

/// The segments that a region of so many points is likely to need.
pub fn segments_for(spec: &JobSpec, points: f64) -> u32 {
    spec.segments.unwrap_or(regions_for(points, capacity(spec))).min(segments_max(spec))
}

/// The fewest segments, of all regions together, that the job can have if no points are repeats.
pub fn segments_min(spec: &JobSpec) -> u32 {
    let regions = spec.regions.unwrap_or(1).max(1);
    let fitting = regions_for(spec.points as f64, capacity(spec));
    fitting.max(regions * segments_for(spec, spec.points as f64 / f64::from(regions)))
}

/// One worker needs only one region. But small ones reuse memory, and overlap each other's serial
/// steps, which is worth their planning once there would be several. See `journal/designs/one-process.md`.
fn small_regions(spec: &JobSpec) -> u32 {
    let count = spec.points.div_ceil(SMALL_REGION_POINTS).min(64) as u32;
    if count >= 8 { count } else { 1 }
}

/// The most regions worth trying.
pub fn regions_max(spec: &JobSpec) -> u32 {
    // With m regions each, a worker loses about half of one to waiting, and pays the overhead of m.
    let share = 4.0 * costs::home_seconds(spec) * spec.points as f64 / f64::from(spec.workers);
    let overhead = costs::region_seconds(spec) + prices::PLANNING_SECONDS * f64::from(spec.workers);
    let each = ((0.5 * share / overhead).sqrt() as u32).clamp(1, REGIONS_PER_WORKER_MAX);
    let wanted = if spec.workers == 1 { small_regions(spec) } else { each * spec.workers };
    let wanted = u64::from(wanted).min(spec.points / REGION_POINTS_MIN) as u32;
    spec.regions.unwrap_or(wanted.max(regions_for(spec.points as f64, easy_capacity(spec)))).max(1)
}

/// The most parts in one diagram, for regions of so many points.
pub fn diagram_parts_max(spec: &JobSpec, region_points: f64) -> usize {
    let is_large = region_points >= PART_POINTS && task_memory(spec) >= LARGE_DIAGRAM_MEMORY_MIN;
    if is_large { LARGE_DIAGRAM_PARTS_MAX } else { DIAGRAM_PARTS_MAX }
}

/// The parts that a region's helpers should have to share, in each of its segments. Each of several segments is work for
/// a helper by itself, and every part reads them all.
pub fn shared_parts(segment_points: f64, segments: u32) -> u32 {
    let most = if segments > 1 { SEGMENTED_TASKS_MIN.div_ceil(segments) } else { PARTS_MAX };
    ((segment_points / PART_POINTS).round() as u32).min(most)
}

/// How many of a segment's parts are sent points. The others stay idle in `match`.
///
/// Each of them reads all the region's segments, and holds no lists. So unless the user has chosen the parts, a region
/// of several segments uses only two, which helpers can share. One would seldom read less, as it would take two waves.
pub fn receiving_parts(spec: &JobSpec, layout: Layout) -> u32 {
    let needs_few = layout.segments > 1 && layout.exchange == Exchange::Sketch && spec.parts.is_none();
    if needs_few { layout.parts.min(spec.workers.clamp(1, 2)) } else { layout.parts }
}

/// What parts add to each point's time in a region of several segments, all of which each of them reads: in the search at
/// home, and in that for other regions' points.
pub fn rereading_seconds(spec: &JobSpec, layout: Layout) -> [f64; 2] {
    let segments = if layout.segments > 1 { f64::from(layout.segments) } else { 0.0 };
    let receiving = if layout.regions > 1 { receiving_parts(spec, layout) } else { 1 };
    let each = segments * prices::SEGMENT_READ_SECONDS_PER_POINT * costs::width(spec);
    [layout.parts, receiving].map(|parts| f64::from(parts.saturating_sub(1)) * each)
}

/// How many times longer a region takes for being cut into so many segments, if each is one part.
pub fn segments_slowdown(segments: u32) -> f64 {
    let doublings = libm::log2(segments.into());
    1.0 + prices::SECOND_SEGMENT_TIME_SHARE * doublings.min(1.0)
        + prices::SEGMENTS_TIME_SHARE * doublings * doublings
}

/// The nodes of the largest host.
pub fn host_workers(spec: &JobSpec) -> u32 {
    spec.host_workers_max.max(spec.workers.div_ceil(spec.host_count()))
}

/// The share of so many regions that the fullest host owns.
pub fn host_share(spec: &JobSpec, regions: u32) -> f64 {
    f64::from((regions * host_workers(spec)).div_ceil(spec.workers)) / f64::from(regions)
}

/// The share of so many regions that the fullest rack owns. Zero without racks.
pub fn rack_share(spec: &JobSpec, regions: u32) -> f64 {
    f64::from((regions * spec.rack_workers_max).div_ceil(spec.workers)) / f64::from(regions)
}

/// The most regions, up to this count, that give every host as many for each of its cores. Any more would make the
/// busiest host slower, and copy more too. Of fewer regions than hosts, every rack gets as many.
pub fn even_over_hosts(spec: &JobSpec, regions: u32) -> u32 {
    let even = |workers: u32| {
        let each = regions * workers / spec.workers;
        (each > 0).then(|| (each * spec.workers).div_ceil(workers).min(regions))
    };
    even(host_workers(spec)).or(even(spec.rack_workers_max)).unwrap_or(regions)
}

/// One region for each node. Where nodes cannot lend each other cores, one is left without, to take over from a lost one.
pub fn regions_for_all_nodes(spec: &JobSpec) -> u32 {
    spec.workers - u32::from(spec.hosts == spec.workers && spec.workers >= SPARE_NODE_WORKERS_MIN)
}
