//! Round 0: pivots, cells, regions, their bounds, and the forecast.
//!
//! ```text
//! survey.rs    sample every shard; measure a few probes' neighbourhoods
//! terrain.rs   from those, each sampled point's radius and cost at full scale
//! grow.rs      cut space into a tree of cells: around knots (knot.rs), along gaps (gaps.rs),
//!              and last of all evenly (balance.rs, refine.rs)
//! draft.rs     weigh the cuts, and pack the cells into regions (bundles.rs)
//! forecast.rs  play the rounds for the probes (play.rs), and price that (costs.rs)
//! planner.rs   choose among drafts
//! ```
//!
//! All of that only estimates: a bad guess costs time or bytes, never a neighbour. Exactness rests on
//! [`Plan::assign`] being a function of the vector, and on the bounds in `view.rs`, `wall.rs` and `knot.rs`.
//! Everything gives the same bits on any processor, hence `libm` in place of the system's library.

mod balance;
mod bundles;
mod costs;
mod diagram;
mod draft;
mod forecast;
mod frame;
mod gaps;
mod grow;
mod knot;
mod lanes;
mod plan;
mod planner;
mod play;
mod refine;
mod scan;
mod separator;
mod stats;
mod storage;
mod survey;
mod terrain;
mod tuning;
mod view;
mod visits;
mod wall;

use kestrel_task::{Facts, Files, JobSpec, Result, Stage, TaskId};

pub use plan::Plan;
pub use separator::Separator;
pub use storage::read_exchange;
pub use visits::{Visit, Walk};

/// Runs one task of round 0.
pub fn run(task: TaskId, spec: &JobSpec, files: &dyn Files) -> Result<Facts> {
    let mut facts = Facts::default();
    match task.stage {
        Stage::Sample => survey::sample(task.index, spec, files)?,
        Stage::Survey => survey::survey(spec, files)?,
        Stage::Probe => survey::probe(spec, files)?,
        Stage::Plan => {
            let survey = survey::Survey::read(spec, files)?;
            let hits = survey::read_hits(&survey, files)?;
            let (plan, summary) = planner::choose(spec, &terrain::Terrain::new(spec, survey, &hits))?;
            plan.write(&summary.chosen, files)?;
            facts.plan = Some(summary);
        }
        stage => panic!("{stage:?} is not a stage of round 0"),
    }
    Ok(facts)
}
