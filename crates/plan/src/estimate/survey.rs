//! The three stages that look at the data before the plan is made.
//!
//! A sample of one point in a thousand shows where the clusters are, but not how far a point's k-th
//! neighbour is: a small cluster seen once looks just like noise. So a few sampled points become
//! *probes*, and every shard looks for their neighbours in a *reserve* some thirty times larger.

use kestrel_search::Points;
use kestrel_task::messages::{self, Hits, PROBES, Probes, RESERVE, SAMPLE, SURVEY, Vectors};
use kestrel_task::{Files, GLIMPSE_STRIDE, JobSpec, Result};

use super::scan::nearest;
use crate::partition::frame::Frame;
use crate::sizes::{regions_max, segments_min};
use crate::stats::{frame_around, uniform};
use crate::tuning::{SAMPLED_ROWS_PER_LARGE_REGION, SAMPLED_ROWS_PER_SMALL_REGION};

/// Each probe keeps this many neighbours from the sample.
const NEIGHBOURS: usize = 24;
/// ... and about this many from the reserve, all shards together.
pub const HITS: usize = 12;
/// Neighbours are sought among this many sampled points at most.
const POOL_MAX: usize = 1 << 17;
/// With one region only the report needs the sample, and this many shards are enough for that.
const GLANCED_SHARDS: u32 = 2;

/// How many points to sample, all shards together.
fn sample_size(spec: &JobSpec) -> f64 {
    let (regions, points) = (f64::from(regions_max(spec).max(segments_min(spec))), spec.points as f64);
    let large = f64::from(spec.regions.unwrap_or(spec.workers).max(segments_min(spec))).min(regions);
    let wanted = (SAMPLED_ROWS_PER_SMALL_REGION * regions).max(SAMPLED_ROWS_PER_LARGE_REGION * large);
    let ample = if regions == 1.0 { 4096.0 } else { 16384.0 + wanted };
    let affordable = (ample * 32.0 / spec.dim as f64).min(points / 32.0);
    ample.min(affordable.max(1024.0 + 48.0 * regions)).min((1 << 24) as f64 / spec.dim as f64).min(points)
}

/// One point in this many joins the reserve. `None` if the sample is about as good.
pub fn reserve_stride(spec: &JobSpec) -> Option<f64> {
    let stride = GLIMPSE_STRIDE as f64 * (spec.dim as f64 / 32.0).max(1.0);
    (regions_max(spec) > 1 && spec.points as f64 / sample_size(spec) > 2.0 * stride).then_some(stride)
}

/// One row at random from each `stride` rows. Every row is equally likely, whatever the order or size of shards.
fn draw(rows: usize, stride: f64, stream: u64) -> Vec<u32> {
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
    let thinning = if stride >= GLIMPSE_STRIDE as f64 { GLIMPSE_STRIDE as f64 } else { 1.0 };
    let points = if thinning > 1.0 { files.glimpse()? } else { files.shard()? };
    let sampled = draw(points.len(), stride / thinning, 2 * u64::from(shard));
    SAMPLE.write(files, [(0, Vectors(points.select(&sampled).coords))])?;
    if let Some(stride) = reserve_stride(spec) {
        let mut reserve = draw(points.len(), stride / thinning, 2 * u64::from(shard) + 1);
        reserve.retain(|row| sampled.binary_search(row).is_err());
        RESERVE.write(files, [(0, Vectors(points.select(&reserve).coords))])?;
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

    /// The reserve is searched out to a probe's neighbour of this index in the sample.
    pub fn handover(&self, spec: &JobSpec) -> Option<usize> {
        reserve_stride(spec).map(|stride| ((2 * HITS) as f64 * stride / self.pool_mass(spec)).ceil() as usize)
    }

    pub fn local(&self, rows: std::ops::Range<usize>) -> Vec<f32> {
        self.frame.place_rows(&self.sample, &rows.map(|row| row as u32).collect::<Vec<_>>())
    }

    fn of(dim: usize, coords: Vec<f32>) -> Self {
        let sample = Points { dim, ids: vec![0; coords.len() / dim], coords };
        let frame = frame_around(&sample, &(0..sample.len().min(128) as u32).collect::<Vec<_>>());
        let probes = (sample.len() / 16).clamp(256, 4096).min(sample.len() / 4);
        Self { sample, frame, probes, neighbours: Vec::new() }
    }

    pub fn read(spec: &JobSpec, files: &dyn Files) -> Result<Self> {
        let messages::Survey { sample, neighbours } =
            SURVEY.read_one(files, 0)?.ok_or_else(|| SURVEY.malformed())?;
        let mut survey = Self::of(spec.dim, sample.0);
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
    let survey = Survey::of(spec.dim, vectors.concat());
    let probes = survey.local(0..survey.probes);
    let unlimited = vec![f32::INFINITY; survey.probes];
    let found = nearest(spec.dim, &probes, &unlimited, &survey.local(survey.pool()), NEIGHBOURS);

    if let Some(handover) = survey.handover(spec) {
        let limits = found.iter().map(|found| found[handover.min(found.len() - 1)].0);
        let Frame { centre, scale } = survey.frame;
        PROBES.write(
            files,
            [(0, Probes { centre, scale, vectors: Vectors(probes), limits: limits.collect() })],
        )?;
    }
    let neighbours = found.iter().flatten().map(|found| found.1 + survey.probes as u32).collect();
    SURVEY.write(files, [(0, messages::Survey { sample: Vectors(survey.sample.coords), neighbours })])
}

/// The `Probe` stage.
pub fn probe(spec: &JobSpec, files: &dyn Files) -> Result<()> {
    let Probes { centre, scale, vectors, limits } =
        PROBES.read_one(files, 0)?.ok_or_else(|| PROBES.malformed())?;
    let (frame, Vectors(coords)) =
        (Frame { centre, scale }, RESERVE.read_one(files, 0)?.ok_or_else(|| RESERVE.malformed())?);
    let reserve = Points { dim: spec.dim, ids: vec![0; coords.len() / spec.dim], coords };
    let local = frame.place_rows(&reserve, &(0..reserve.len() as u32).collect::<Vec<_>>());

    let found = nearest(spec.dim, &vectors.0, &limits, &local, 4 * HITS);
    let hits =
        (0u32..).zip(&found).flat_map(|(probe, found)| found.iter().map(move |found| (probe, found.0)));
    let (probes, squares): (Vec<u32>, Vec<f32>) = hits.unzip();
    messages::HITS.write(files, [(0, Hits { probes, squares })])
}

/// For each probe, its distances to the reserve's points nearer than its handover, ascending.
pub fn read_hits(survey: &Survey, files: &dyn Files) -> Result<Vec<Vec<f64>>> {
    let hits = messages::HITS
        .read(files, 0)?
        .into_iter()
        .flat_map(|(_, hits)| hits.probes.into_iter().zip(hits.squares));
    let distances = hits.map(|(probe, square)| (probe, f64::from(square).sqrt() / survey.frame.scale));
    let mut hits = crate::partition::plan::grouped(survey.probes, distances);
    hits.iter_mut().for_each(|hits| hits.sort_by(f64::total_cmp));
    Ok(hits)
}
