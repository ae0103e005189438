//! The two stages that sample the data, and pick the *probes*: sampled points whose neighbourhoods stand for everyone's.

use kestrel_partition::Frame;
use kestrel_search::Points;
use kestrel_task::messages::{JoinedSample, PROBE_SAMPLE, PROBES, Probes, SAMPLE, SURVEY, Vectors};
use kestrel_task::{Files, JobSpec, PRESAMPLE_STRIDE, Result};

use super::probes::scan_stride;
use super::scan::nearest;
use crate::costs::task_memory;
use crate::sizes::{regions_max, segments_min};
use crate::stats::{frame_around, uniform};
use crate::tuning::*;

/// How many points to sample, all shards together.
fn sample_size(spec: &JobSpec) -> f64 {
    let (regions, points) = (f64::from(regions_max(spec).max(segments_min(spec))), spec.points as f64);
    let large = f64::from(spec.regions.unwrap_or(spec.workers).max(segments_min(spec))).min(regions);
    let wanted = (SAMPLED_ROWS_PER_SMALL_REGION * regions).max(SAMPLED_ROWS_PER_LARGE_REGION * large);
    let ample = if regions == 1.0 { 4096.0 } else { 16384.0 + wanted };
    let affordable = (ample * 32.0 / spec.dim as f64).min(points / 32.0);
    ample.min(affordable.max(1024.0 + 48.0 * regions)).min((1 << 24) as f64 / spec.dim as f64).min(points)
}

/// About how many of its nearest points in the whole dataset each probe looks for.
pub fn listed_points(spec: &JobSpec) -> usize {
    (LISTED_POINTS_PER_NEIGHBOUR * spec.list_length()).max(LISTED_POINTS_MIN)
}

/// Whether the probes look for their true neighbours, which only borders need. Left to itself, one process cuts its
/// data only where next to nothing crosses, unless the data is many times its memory.
fn has_scan(spec: &JobSpec) -> bool {
    regions_max(spec) > 1
        && (spec.workers > 1 || spec.regions.is_some() || segments_min(spec) > SEGMENTS_CHEAP_MAX)
}

/// Whether the sample is too sparse to limit the scan, so that shards keep a probe sample as well.
fn has_probe_sample(spec: &JobSpec) -> bool {
    let pool = sample_size(spec).min(POOL_MAX as f64);
    has_scan(spec) && spec.points as f64 / pool > listed_points(spec) as f64 / 2.0
}

/// How many probes the job wants. A listed point takes a byte for each dimension, so wide vectors may get fewer than usual.
fn probes_wanted(spec: &JobSpec) -> usize {
    let usual = (spec.points as usize / POINTS_PER_PROBE).clamp(PROBES_MIN, PROBES_MAX);
    let list_bytes = listed_points(spec) / scan_stride(spec) * (spec.dim + 8);
    let fitting = (LISTS_MEMORY_SHARE * task_memory(spec)) as usize / list_bytes;
    if has_scan(spec) { usual.min(fitting.max(PROBES_IN_SHORT_MEMORY_MIN)) } else { usual }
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
    let is_whole = regions_max(spec).max(segments_min(spec)) == 1;
    let skip = if is_whole { spec.shards.div_ceil(GLANCED_SHARDS) } else { 1 };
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

/// The sample in random order. Its first rows are the probes; the rest shape the plan, so that a
/// probe meets the plan as a stranger, like any unsampled point.
pub struct Survey {
    pub sample: Points,
    pub frame: Frame,
    pub probes: usize,
    /// For each probe, its nearest rows among the `pool()`, nearest first.
    pub neighbours: Vec<Vec<u32>>,
}

impl Survey {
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

    fn of(spec: &JobSpec, coords: Vec<f32>) -> Self {
        let dim = spec.dim;
        let sample = Points { dim, ids: vec![0; coords.len() / dim], coords };
        let frame = frame_around(&sample, &(0..sample.len().min(128) as u32).collect::<Vec<_>>());
        let probes = probes_wanted(spec).min(sample.len() / 4);
        Self { sample, frame, probes, neighbours: Vec::new() }
    }

    pub fn read(spec: &JobSpec, files: &dyn Files) -> Result<Self> {
        let JoinedSample { sample, neighbours } =
            SURVEY.read_one(files, 0)?.ok_or_else(|| SURVEY.malformed())?;
        let mut survey = Self::of(spec, sample.0);
        let each = NEIGHBOURS.min(survey.pool().len()).max(1);
        survey.neighbours = neighbours.chunks(each).map(<[u32]>::to_vec).collect();
        if survey.neighbours.len() == survey.probes { Ok(survey) } else { Err(SURVEY.malformed()) }
    }
}

/// The `Survey` stage.
pub fn survey(spec: &JobSpec, files: &dyn Files) -> Result<()> {
    let shares = SAMPLE.read(files, 0)?;
    let mut vectors = Vec::from_iter(shares.iter().flat_map(|(_, share)| share.0.chunks_exact(spec.dim)));
    for last in 1..vectors.len() {
        vectors.swap(last, (uniform(u64::MAX, last as u64) * (last + 1) as f64) as usize);
    }
    let survey = Survey::of(spec, vectors.concat());
    let probes = survey.local(0..survey.probes);
    let unlimited = vec![f32::INFINITY; survey.probes];
    // A limit that the probe sample will shorten can afford to be generous.
    let rank = listed_points(spec) * if has_probe_sample(spec) { 3 } else { 1 };
    let last = if has_scan(spec) { (rank as f64 / survey.pool_mass(spec)) as usize } else { 0 };
    // With long lists that is beyond the usual neighbours, which may all lie in a group of fewer than k points.
    let count = NEIGHBOURS.max(survey.pool().len().min(last + 1));
    let found = nearest(spec.dim, &probes, &unlimited, &survey.local(survey.pool()), count);

    if has_scan(spec) && survey.probes > 0 {
        let limits = found.iter().map(|found| found[last.min(found.len() - 1)].0);
        let Frame { centre, scale } = survey.frame;
        PROBES.write(
            files,
            [(0, Probes { centre, scale, vectors: Vectors(probes), limits: limits.collect() })],
        )?;
    }
    let neighbours = found.iter().flat_map(|found| found.iter().take(NEIGHBOURS));
    let neighbours = neighbours.map(|found| found.1 + survey.probes as u32).collect();
    SURVEY.write(files, [(0, JoinedSample { sample: Vectors(survey.sample.coords), neighbours })])
}
