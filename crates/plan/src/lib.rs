//! Pivots, cells, regions, their bounds, and the forecast.

mod balance;
mod diagram;
mod draft;
mod frame;
mod gaps;
mod lanes;
mod plan;
mod stats;
mod tables;
mod visits;
mod wall;

use arrow_array::types::Float32Type;
use kestrel_search::Points;
use kestrel_task::{Facts, Files, Forecast, JobSpec, Kind, PlanSummary, Result, Stage, TaskId};

pub use plan::Plan;
pub use visits::Visit;

/// Runs one task of round 0.
pub fn run(task: TaskId, spec: &JobSpec, files: &dyn Files) -> Result<Facts> {
    let point_bytes = 3 * (8 + 4 * spec.dim as u64) + 16 * spec.list_length() as u64;
    let fewest = (spec.points * point_bytes).div_ceil(spec.worker_memory_bytes / 2) as u32;
    let regions = spec.regions.unwrap_or(fewest.max(if spec.workers > 1 { 3 * spec.workers } else { 1 }));
    if task.stage == Stage::Sample {
        let shard = files.shard()?;
        let stride = (spec.points as f64 / (16384.0 + 256.0 * f64::from(regions))).max(1.0);
        let rows = (0..).map(|at| ((at as f64 + stats::uniform(task.index.into(), at)) * stride) as u32);
        let sample = shard.select(&rows.take_while(|&row| (row as usize) < shard.len()).collect::<Vec<_>>());
        let batch = |rows: &[f32]| (0, tables::batch([tables::lists::<Float32Type>("vectors", [rows])]));
        files.write(Kind::Sample, sample.coords.chunks(1 << 20).map(batch).collect())?;
        return Ok(Facts::default());
    }
    let coords = tables::read_lists::<Float32Type>(&files.read(Kind::Sample, 0)?, "vectors")?.concat();
    let sample = Points { dim: spec.dim, ids: vec![0; coords.len() / spec.dim], coords };
    draft::draft(&sample, &vec![1.0; sample.len()], regions).write(files)?;
    let chosen = Forecast {
        regions,
        replication: 1.0,
        seconds: 4e-6 * spec.points as f64 / f64::from(spec.workers * spec.worker_threads),
        task_memory_bytes: spec.points * point_bytes / u64::from(regions),
        disk_bytes: 8 * spec.input_bytes(),
    };
    let plan = PlanSummary {
        alternatives: vec![chosen.clone()],
        region_seconds: vec![(4e-6 * spec.points as f64 / f64::from(regions)) as f32; regions as usize],
        chosen,
        intrinsic_dimension: 0.0,
        repeat_share: 0.0,
        warning: None,
    };
    Ok(Facts { plan: Some(plan), ..Facts::default() })
}
