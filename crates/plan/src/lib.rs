//! Round 0: pivots, cells, regions, their bounds, and the forecast.
//!
//! ```text
//! partition/   the plan, and the proven bounds from a ball to a region
//! tuning.rs    the planner's numbers; costs.rs and sizes.rs apply them to a job
//! estimate/    what a sample says about the data
//! build/       a plan with a given number of regions
//! choose/      forecasts, and the choice among plans
//! ```
//!
//! Each imports only from those above it. Exactness rests on `partition` alone. The rest only estimates: a bad guess
//! costs time or bytes, never a neighbour. Everything gives the same bits on any processor, hence `libm` in place of
//! the system's library.

mod build;
mod choose;
mod costs;
mod estimate;
mod partition;
mod sizes;
mod stats;
mod tuning;

use kestrel_task::{Facts, Files, JobSpec, Result, Stage, TaskId};

use choose::planner;
use estimate::{density, probes, survey};
pub use partition::plan::Plan;
pub use partition::separator::Separator;
pub use partition::storage::read_layout;
pub use partition::visits::{Visit, Walk};
pub use tuning::{SKETCH_ERROR_MAX, SUPPORT_RADIUS_QUANTILE};

/// Runs one task of round 0.
pub fn run(task: TaskId, spec: &JobSpec, files: &dyn Files) -> Result<Facts> {
    let mut facts = Facts::default();
    match task.stage {
        Stage::Sample => survey::sample(task.index, spec, files)?,
        Stage::Survey => survey::survey(spec, files)?,
        Stage::Probe => probes::probe(spec, files)?,
        Stage::Limit => probes::limit(spec, files)?,
        Stage::Scan => probes::scan(task.index, spec, files)?,
        Stage::Plan => {
            let survey = survey::Survey::read(spec, files)?;
            let scanned = probes::Scanned::read(&survey, files)?;
            let (plan, summary) = planner::choose(spec, &density::DensityModel::new(spec, survey, scanned))?;
            plan.write(&summary.chosen, files)?;
            facts.plan = Some(summary);
        }
        stage => panic!("{stage:?} is not a stage of round 0"),
    }
    Ok(facts)
}
