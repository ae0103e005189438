//! Round 0: chooses a job's regions from a sample, and forecasts their cost.
//!
//! ```text
//! tuning.rs    the planner's numbers; costs.rs and sizes.rs apply them to a job
//! estimate/    what a sample says about the data
//! build/       a plan with a given number of regions
//! choose/      forecasts, and the choice among plans
//! ```
//!
//! Each imports only from those above it. This crate only estimates, and exactness rests on `kestrel_partition`: a bad guess
//! costs time or bytes, never a neighbour. Everything gives the same bits on any processor, hence `libm` in place of
//! the system's library.

#![deny(missing_docs)]

mod build;
mod choose;
mod costs;
mod estimate;
mod sizes;
mod stats;
mod tuning;

use kestrel_task::{Files, JobSpec, Result, Stage, TaskId, TaskOutput};

use choose::{early, planner};
pub use costs::width;
pub use estimate::survey::{can_plan_within, sample_rows_max};
use estimate::{density, probes, survey};
pub use sizes::receiving_parts;
pub use tuning::{
    PROFILE_SAMPLE_MIN, SEARCHED_RADII, SKETCH_ERROR_MAX, SUPPORT_RADIUS_QUANTILE, SUPPORT_RADIUS_STRETCH,
    profile_stride,
};

/// How fast the job's workers are, in cores that have ample memory. Zero if they cannot plan it.
pub fn effective_cores(spec: &JobSpec) -> f64 {
    if !can_plan_within(spec, spec.worker_memory_bytes) {
        return 0.0;
    }
    let segments = sizes::segments_for(spec, spec.points as f64 / f64::from(spec.workers));
    f64::from(spec.workers * spec.worker_threads) / sizes::segments_slowdown(segments)
}

/// Runs one task of round 0.
pub fn run(task: TaskId, spec: &JobSpec, files: &dyn Files) -> Result<TaskOutput> {
    let mut output = TaskOutput::default();
    match task.stage {
        Stage::Sample => survey::sample(task.index, spec, files)?,
        Stage::Survey => survey::survey(spec, files)?,
        Stage::Probe => probes::probe(spec, files)?,
        Stage::Limit => probes::limit(spec, files)?,
        Stage::Draft => {
            let survey = survey::Survey::read(spec, files)?;
            let nothing = probes::Scanned::nothing(&survey);
            early::write(spec, &density::DensityModel::new(spec, survey, nothing), files)?;
        }
        Stage::Scan => probes::scan(task.index, spec, files)?,
        Stage::Plan => {
            let survey = survey::Survey::read(spec, files)?;
            let scanned = probes::Scanned::read(spec, &survey, files)?;
            let density = density::DensityModel::new(spec, survey, scanned);
            let early = early::read(&density, files)?;
            let (plan, summary) = planner::choose(spec, &density, early.as_ref(), &|| files.cancelled())?;
            plan.write(summary.chosen.layout, density.scanned.knots, files)?;
            output.plan = Some(summary);
        }
        stage => panic!("{stage:?} is not a stage of round 0"),
    }
    Ok(output)
}
