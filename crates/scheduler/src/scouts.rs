//! What a helper runs in place of a region's part.
//!
//! Where the graph has optional stages, a helper is a *scout*. It searches a light copy of the region, and leaves *leads*.
//! The owner still runs the part, but then only sifts those, and writes the same bytes. So the region's state never leaves
//! its owner, and the loss of a scout or of its leads costs only their time. In any other job, a helper gets a copy of the
//! whole index, and runs the part itself.

use kestrel_task::{FileId, Kind, Stage, TaskId, Width};

use crate::job::Job;
use crate::needs::Need;
use crate::policy::OPTIONAL_FAILURES_MAX;

/// Whether the job's helpers are scouts.
pub fn has_scouts(job: &Job) -> bool {
    !job.graph.optional_stages().is_empty()
}

/// The task by which a helper can take this one's work, if there is any.
pub fn helping_task(job: &Job, need: &Need) -> Option<Need> {
    let Some(scout) = job.graph.scouts(need.task.stage) else {
        return (job.graph.spec(need.task.stage).width == Width::Parts).then_some(*need);
    };
    let mut scout = need.optional(TaskId { stage: scout.stage, index: need.task.index });
    // Its leads have one name, and so one content, whatever an earlier run has found.
    scout.is_shortened = false;
    (!need.has_leads && is_worth_trying(job, scout.task) && is_worth_trying(job, need.task)).then_some(scout)
}

/// The task that the owner must run before this part can be scouted, if its region has no light copy.
pub fn lightening(job: &Job, part: &Need) -> Option<Need> {
    let task = TaskId { stage: Stage::Lighten, index: part.region.filter(|_| has_scouts(job))? };
    (!has_light_copy(job, task.index) && is_worth_trying(job, task)).then(|| part.optional(task))
}

/// Whether some node that can be read holds a light copy of the region.
pub fn has_light_copy(job: &Job, region: u32) -> bool {
    job.readable_holders(FileId { kind: Kind::LightCopy, index: region }).next().is_some()
}

/// The file of leads that the part is to sift, if it has any.
pub fn leads(job: &Job, part: &Need) -> Option<FileId> {
    let id = FileId { kind: job.graph.scouts(part.task.stage)?.outputs[0], index: part.task.index };
    job.readable_holders(id).next().map(|_| id)
}

/// The bytes of that file, which the owner has yet to fetch.
pub fn unsifted_bytes(job: &Job, part: &Need) -> f64 {
    part.has_leads.then(|| leads(job, part)).flatten().map_or(0.0, |id| job.expected_bytes(id))
}

/// Whether an attempt at this task can still be of use. A light copy is quickly made, and would serve a later recovery.
pub fn is_of_use(job: &Job, task: TaskId) -> bool {
    let is_wanted = |served: &Need| served.task == task || !served.has_leads;
    task.stage == Stage::Lighten || job.needs.get(task.served()).is_some_and(is_wanted)
}

/// Help that keeps failing must not fail a job that can do without it.
fn is_worth_trying(job: &Job, task: TaskId) -> bool {
    job.attempts.failed_hosts(task).len() < OPTIONAL_FAILURES_MAX
}
