//! The two stages that sample the data, and pick the *probes*: sampled points whose neighbourhoods stand for everyone's.

use kestrel_partition::Frame;
use kestrel_search::Points;
use kestrel_task::messages::{JoinedSample, PROBE_SAMPLE, PROBES, Probes, SAMPLE, SURVEY, Vectors};
use kestrel_task::{Files, JobSpec, PRESAMPLE_STRIDE, Result};

use super::knots;
use super::probes::scan_stride;
use super::scan::nearest_among;
use super::strata::{Strata, stratify};
use crate::costs::{point_bytes, task_memory};
use crate::sizes::{capacity, regions_for, regions_max, segments_min};
use crate::stats::{frame_around, uniform};
use crate::tuning::*;

/// How many points to sample, all shards together.
fn sample_size(spec: &JobSpec) -> f64 {
    let most = spec.sample_rows_max.unwrap_or_else(|| sample_rows_max(spec, spec.worker_memory_bytes));
    sample_size_wanted(spec).min(most as f64)
}

/// The same where memory is plentiful.
fn sample_size_wanted(spec: &JobSpec) -> f64 {
    let (regions, points) = (f64::from(regions_max(spec).max(segments_min(spec))), spec.points as f64);
    let large = f64::from(spec.regions.unwrap_or(spec.workers).max(segments_min(spec))).min(regions);
    let wanted = (SAMPLED_ROWS_PER_SMALL_REGION * regions).max(SAMPLED_ROWS_PER_LARGE_REGION * large);
    let ample = if regions == 1.0 { 4096.0 } else { 16384.0 + wanted };
    let affordable = (ample * 32.0 / spec.dim as f64).min(points / 32.0);
    ample.min(affordable.max(rows_to_size(regions))).min((1 << 24) as f64 / spec.dim as f64).min(points)
}

/// The fewest rows that tell the sizes of so many regions or segments.
fn rows_to_size(count: f64) -> f64 {
    SAMPLED_ROWS_MIN + SAMPLED_ROWS_PER_SEGMENT_MIN * count
}

/// The smallest sample that still keeps segments within memory. Only as many count as memory calls for: any more are
/// smaller than they may be, and so have room for a rougher size.
fn sample_size_min(spec: &JobSpec) -> f64 {
    sample_size_wanted(spec).min(rows_to_size(regions_for(spec.points as f64, capacity(spec)).into()))
}

/// The rows with which `survey` and `plan` keep within so many bytes, beside the probes' lists.
fn rows_within(spec: &JobSpec, bytes: u64) -> f64 {
    let lists =
        if has_scan(spec) { (probes_wanted(spec) + added_probes_max(spec)) * list_bytes(spec) } else { 0 };
    let room = (bytes as f64 - LISTS_COPIES * lists as f64).max(0.0);
    room / (SAMPLE_COPIES * point_bytes(spec) + SAMPLED_ROW_BYTES)
}

/// Whether the job can be planned within so many bytes.
pub fn can_plan_within(spec: &JobSpec, bytes: u64) -> bool {
    sample_size_min(spec) <= rows_within(spec, bytes)
}

/// The largest sample for planning within so many bytes, or the smallest that will do if it [cannot be](can_plan_within).
pub fn sample_rows_max(spec: &JobSpec, bytes: u64) -> u64 {
    rows_within(spec, bytes).max(sample_size_min(spec)).ceil() as u64
}

/// About how many of its nearest points in the whole dataset each probe looks for.
pub fn listed_points(spec: &JobSpec) -> usize {
    (LISTED_POINTS_PER_NEIGHBOUR * spec.list_length()).max(LISTED_POINTS_MIN)
}

/// Whether the probes look for their true neighbours, which only borders need. Left to itself, one process cuts its
/// data only where next to nothing crosses, unless the data is many times its memory. But queries may cross anywhere.
fn has_scan(spec: &JobSpec) -> bool {
    regions_max(spec) > 1
        && (spec.workers > 1
            || spec.regions.is_some()
            || spec.queries.is_some()
            || segments_min(spec) > SEGMENTS_CHEAP_MAX)
}

/// Whether the sample is too sparse to limit the scan, so that shards keep a probe sample as well.
fn has_probe_sample(spec: &JobSpec) -> bool {
    let pool = sample_size(spec).min(POOL_MAX as f64);
    has_scan(spec) && spec.points as f64 / pool > listed_points(spec) as f64 / 2.0
}

/// The memory of one probe's list. A listed point takes a byte for each dimension.
fn list_bytes(spec: &JobSpec) -> usize {
    listed_points(spec) / scan_stride(spec) * (spec.dim + 8)
}

/// How many probes the job wants among its points. Wide vectors may get fewer than usual.
fn probes_wanted(spec: &JobSpec) -> usize {
    match spec.queries {
        None => probes_for(spec, PROBES_MIN),
        // They only shape the regions.
        Some(_) => PROBES_MIN.min(probes_for(spec, PROBES_MIN) / 2),
    }
}

/// How many probes the job's size calls for, and at `least` so many if they fit.
fn probes_for(spec: &JobSpec, least: usize) -> usize {
    let for_regions = PROBES_PER_REGION_MIN * spec.regions.unwrap_or(0) as usize;
    let usual = (spec.points as usize / POINTS_PER_PROBE).max(for_regions).clamp(least, PROBES_MAX);
    if has_scan(spec) { usual.min(probes_fitting(spec).max(PROBES_IN_SHORT_MEMORY_MIN)) } else { usual }
}

/// The most probes whose lists fit in memory.
fn probes_fitting(spec: &JobSpec) -> usize {
    (LISTS_MEMORY_SHARE * task_memory(spec)) as usize / list_bytes(spec)
}

/// How many probes may join the random ones: the rare points that cost the most, or else queries. Only the forecast
/// of what crosses borders uses them.
fn added_probes_max(spec: &JobSpec) -> usize {
    let room = probes_fitting(spec).saturating_sub(probes_wanted(spec));
    match spec.queries {
        _ if regions_max(spec) == 1 => 0,
        None => room.min(strata::ADDED_PROBES_MAX),
        Some(_) => probes_for(spec, queries::PROBES_MIN).min(room.max(PROBES_IN_SHORT_MEMORY_MIN)),
    }
}

/// One row at random from each `stride` rows. Every row is equally likely, whatever the order or size of shards.
pub fn draw(rows: usize, stride: f64, stream: u64) -> Vec<u32> {
    let drawn = (0..).map(|at| ((at as f64 + uniform(stream, at)) * stride) as usize);
    let mut drawn: Vec<u32> = drawn.take_while(|&row| row < rows).map(|row| row as u32).collect();
    drawn.dedup();
    drawn
}

/// The `Sample` stage.
pub fn sample(shard: u32, spec: &JobSpec, files: &dyn Files) -> Result<()> {
    if spec.holds_queries(shard) {
        return sample_queries(shard, spec, files);
    }
    let is_whole = regions_max(spec).max(segments_min(spec)) == 1;
    let skip = if is_whole { spec.point_shards().div_ceil(GLANCED_SHARDS) } else { 1 };
    if shard % skip != skip / 2 {
        return Ok(());
    }
    let stride = (spec.points as f64 / sample_size(spec) / f64::from(skip)).max(1.0);
    let thinning = if stride >= PRESAMPLE_STRIDE as f64 { PRESAMPLE_STRIDE as f64 } else { 1.0 };
    let points = if thinning > 1.0 { files.presample()? } else { files.shard()? };
    let sampled = draw(points.len(), stride / thinning, 2 * u64::from(shard));
    SAMPLE.write(files, [(0, Vectors(points.select(&sampled).coords))])?;
    if has_probe_sample(spec) {
        let mut share = draw(points.len(), PRESAMPLE_STRIDE as f64 / thinning, 2 * u64::from(shard) + 1);
        share.retain(|row| sampled.binary_search(row).is_err());
        PROBE_SAMPLE.write(files, [(0, Vectors(points.select(&share).coords))])?;
    }
    Ok(())
}

/// A shard's share of the probes that are queries.
fn sample_queries(shard: u32, spec: &JobSpec, files: &dyn Files) -> Result<()> {
    if added_probes_max(spec) == 0 {
        return Ok(());
    }
    let stride = (spec.result_rows() as f64 / added_probes_max(spec) as f64).max(1.0);
    let thinning = if stride >= PRESAMPLE_STRIDE as f64 { PRESAMPLE_STRIDE as f64 } else { 1.0 };
    let queries = if thinning > 1.0 { files.presample()? } else { files.shard()? };
    let sampled = draw(queries.len(), stride / thinning, 2 * u64::from(shard));
    SAMPLE.write(files, [(0, Vectors(queries.select(&sampled).coords))])
}

/// The sample in random order. Its first rows are the probes; the rest shape the plan, so that a
/// random probe meets the plan as a stranger, like any unsampled point.
pub struct Survey {
    pub sample: Points,
    pub frame: Frame,
    pub probes: usize,
    /// How many of the probes were drawn at random from the points. They come first, and only they may be averaged without their `shares`.
    pub random_probes: usize,
    /// The share of the result's rows that each probe stands for.
    pub shares: Vec<f32>,
    /// For each probe, its nearest rows among the `pool()`, nearest first.
    pub neighbours: Vec<Vec<u32>>,
}

impl Survey {
    /// In a job with queries, how many of the probes were drawn from those.
    pub fn query_probes(&self) -> usize {
        self.probes - self.random_probes
    }

    /// Gives each probe its nearest rows, from a list that has equally many for each.
    fn set_neighbours(&mut self, neighbours: &[u32]) {
        let each = NEIGHBOURS.min(self.pool().len()).max(1);
        self.neighbours = neighbours.chunks(each).map(<[u32]>::to_vec).collect();
    }

    pub fn pool(&self) -> std::ops::Range<usize> {
        self.probes..self.sample.len().min(self.probes + POOL_MAX)
    }

    /// How many of the job's points each row of the pool stands for.
    pub fn pool_mass(&self, spec: &JobSpec) -> f64 {
        spec.points as f64 / self.pool().len().max(1) as f64
    }

    pub fn local(&self, rows: std::ops::Range<usize>) -> Vec<f32> {
        self.frame.place_rows(&self.sample, &rows.map(|row| row as u32).collect::<Vec<_>>())
    }

    fn of(spec: &JobSpec, coords: Vec<f32>, random_probes: usize, shares: Vec<f32>) -> Self {
        let sample = unnamed_points(spec, coords);
        Self {
            frame: frame_of(&sample),
            sample,
            probes: shares.len(),
            random_probes,
            shares,
            neighbours: Vec::new(),
        }
    }

    pub fn read(spec: &JobSpec, files: &dyn Files) -> Result<Self> {
        let JoinedSample { sample, random_probes, shares, neighbours } =
            SURVEY.read_one(files, 0)?.ok_or_else(|| SURVEY.malformed())?;
        let mut survey = Self::of(spec, sample.0, random_probes, shares);
        survey.set_neighbours(&neighbours);
        if survey.neighbours.len() == survey.probes { Ok(survey) } else { Err(SURVEY.malformed()) }
    }
}

fn unnamed_points(spec: &JobSpec, coords: Vec<f32>) -> Points {
    Points { dim: spec.dim, ids: vec![0; coords.len() / spec.dim], coords }
}

fn frame_of(sample: &Points) -> Frame {
    frame_around(sample, &Vec::from_iter(0..sample.len().min(128) as u32))
}

/// Some shards' shares of the sample, in random order.
fn shuffled(spec: &JobSpec, shares: Vec<(u32, Vectors)>) -> Vec<f32> {
    let mut vectors = Vec::from_iter(shares.iter().flat_map(|(_, share)| share.0.chunks_exact(spec.dim)));
    for last in 1..vectors.len() {
        vectors.swap(last, (uniform(u64::MAX, last as u64) * (last + 1) as f64) as usize);
    }
    vectors.concat()
}

/// The `Survey` stage.
pub fn survey(spec: &JobSpec, files: &dyn Files) -> Result<()> {
    let (of_queries, of_points) =
        SAMPLE.read(files, 0)?.into_iter().partition(|share| spec.holds_queries(share.0));
    let (mut sample, mut added) =
        (unnamed_points(spec, shuffled(spec, of_points)), shuffled(spec, of_queries));
    let random = probes_wanted(spec).min(sample.len() / 4);
    let Strata { added_rows, shares } = match added.len() / spec.dim {
        queries if queries > 0 && !sample.is_empty() => Strata {
            added_rows: Vec::new(),
            shares: [vec![0.0; random], vec![1.0 / queries as f32; queries]].concat(),
        },
        // Queries of which none was drawn are taken to lie as the points do.
        _ => {
            let added_max = if spec.queries.is_some() { 0 } else { added_probes_max(spec).min(random / 2) };
            let strata = stratify(&sample, &frame_of(&sample), random, added_max);
            added = sample.select(&strata.added_rows).coords;
            strata
        }
    };
    sample.coords.reserve_exact(added.len());
    sample.coords.splice(random * spec.dim..random * spec.dim, added);
    let mut survey = Survey::of(spec, sample.coords, random, shares);
    let probes = survey.local(0..survey.probes);
    // A limit that the probe sample will shorten can afford to be generous.
    let rank = listed_points(spec) * if has_probe_sample(spec) { 3 } else { 1 };
    let last = if has_scan(spec) { (rank as f64 / survey.pool_mass(spec)) as usize } else { 0 };
    // With long lists that is beyond the usual neighbours, which may all lie in a group of fewer than k points.
    let count = NEIGHBOURS.max(survey.pool().len().min(last + 1));
    let mut found = nearest_among(spec.dim, &probes, survey.pool(), |rows| survey.local(rows), count + 1);
    // An added probe is still in the pool, and is no neighbour of its own.
    for (found, row) in found[random..].iter_mut().zip(&added_rows) {
        found.retain(|&(_, other)| other != row + added_rows.len() as u32);
    }

    let neighbours = found.iter().flat_map(|found| found.iter().take(NEIGHBOURS));
    let neighbours = Vec::from_iter(neighbours.map(|found| found.1));
    survey.set_neighbours(&neighbours);
    if has_scan(spec) && survey.probes > 0 {
        let knot_centres = Vectors(knots::centres(spec, &survey));
        let limits = found.iter().map(|found| found[last.min(found.len() - 1)].0);
        let Frame { centre, scale } = survey.frame;
        PROBES.write(
            files,
            [(0, Probes { centre, scale, vectors: Vectors(probes), limits: limits.collect(), knot_centres })],
        )?;
    }
    let Survey { sample, random_probes, shares, .. } = survey;
    SURVEY.write(
        files,
        [(0, JoinedSample { sample: Vectors(sample.coords), random_probes, shares, neighbours })],
    )
}
