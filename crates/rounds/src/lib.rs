//! The tasks of the four rounds. Each is a pure function of the files that it is given.
//!
//! ```text
//! 1  route   a shard's points go to their regions              route.rs, repeats.rs, ids.rs
//!    home    a region searches itself, and asks by sketch      home.rs
//! 2  support other regions lend the points that may matter     support.rs
//! 3  absorb  the region merges them, and asks again in full    absorb.rs
//!    reach   other regions lend the nearest points             support.rs
//! 4  finish  the region merges those                           absorb.rs
//!    scores  if asked for, the Local Outlier Factor            scores/
//! ```
//!
//! Why the answer is exact: a point's radius is its k-th distance among some real points, so it bounds the
//! true one. The plan names every region that the ball of that radius can touch. Each of them either lends
//! all of its points that can be among the asker's nearest, or refuses and is asked again without error.
//! Lists are only ever ranked by the contract's distance, computed from points that travelled losslessly.

mod absorb;
mod home;
mod ids;
mod lists;
mod messages;
mod repeats;
mod route;
mod rows;
mod scores;
mod state;
mod support;

use kestrel_task::{Facts, Files, JobSpec, Result, Stage, TaskError, TaskId};

/// Runs one task of any stage.
pub fn run(task: TaskId, spec: &JobSpec, files: &dyn Files) -> Result<Facts> {
    let context = Context { index: task.index, spec, files };
    match task.stage {
        Stage::Route => route::route(context),
        Stage::CheckIds => ids::check(context),
        Stage::Home => home::home(context),
        Stage::Repeats => repeats::answer(context),
        Stage::Support => support::support(context),
        Stage::Absorb => absorb::absorb(context),
        Stage::Reach => support::reach(context),
        Stage::Finish => absorb::finish(context),
        Stage::Radii => scores::radii(context),
        Stage::Spreads => scores::spreads(context),
        Stage::Scores => scores::scores(context),
        Stage::Sample | Stage::Survey | Stage::Probe | Stage::Plan => kestrel_plan::run(task, spec, files),
    }
}

#[derive(Clone, Copy)]
struct Context<'a> {
    /// The task's shard, bucket or region.
    index: u32,
    spec: &'a JobSpec,
    files: &'a dyn Files,
}

impl Context<'_> {
    /// Runs a search that gives up with `None` when the task is cancelled.
    fn search<T>(&self, search: impl FnOnce(&(dyn Fn() -> bool + Sync)) -> Option<T>) -> Result<T> {
        search(&|| self.files.cancelled()).ok_or(TaskError::Cancelled)
    }
}
