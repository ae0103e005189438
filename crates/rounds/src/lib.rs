//! The tasks of the four rounds. Each is a pure function of the files that it is given.
//!
//! ```text
//! 1  route    a shard's points go to their regions                       route.rs, repeats.rs, ids.rs
//!    home     a region searches itself, and sketches its open points     home.rs, questions.rs
//! 2  support  other regions say roughly how near their points are        support.rs
//! 3  tighten  radii shrink; the region requests what is still within     tighten.rs
//!    reach    other regions lend those points                            reach.rs
//! 4  finish   the region searches them, and stores the last lists        finish.rs
//!    scores   if asked for, the Local Outlier Factor                     scores/
//! ```
//!
//! That is the *frugal* exchange. Where the limit on replication leaves room, the plan chooses the *direct* one in
//! direct.rs instead, which sends no sketches and lends no points.
//!
//! Why the answer is exact: a point's radius is never less than its k-th distance among some real points,
//! so it bounds the true one. The plan names every region that the ball of that radius can touch, and each
//! of them lends all of its points that can be among the asker's nearest. Sketches and rough distances only
//! ever rule points out. Lists are ranked by the contract's distance, between points that travelled losslessly.

mod direct;
mod finish;
mod home;
mod ids;
mod lists;
mod messages;
mod questions;
mod reach;
mod repeats;
mod route;
mod rows;
mod scores;
mod state;
mod support;
mod tighten;

use kestrel_plan::read_exchange;
use kestrel_task::{Exchange, Facts, Files, JobSpec, Result, Stage, TaskError, TaskId};

/// Runs one task of any stage.
pub fn run(task: TaskId, spec: &JobSpec, files: &dyn Files) -> Result<Facts> {
    let context = Context { index: task.index, spec, files };
    let is_direct = || read_exchange(files).map(|exchange| exchange == Exchange::Direct);
    match task.stage {
        Stage::Route => route::route(context),
        Stage::CheckIds => ids::check(context),
        Stage::Home => home::home(context),
        Stage::Repeats => repeats::answer(context),
        Stage::Tighten if is_direct()? => direct::ask(context),
        Stage::Reach if is_direct()? => direct::answer(context),
        Stage::Finish if is_direct()? => direct::merge(context),
        Stage::Support => support::support(context),
        Stage::Tighten => tighten::tighten(context),
        Stage::Reach => reach::reach(context),
        Stage::Finish => finish::finish(context),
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
