//! What one coordinator leaves for the next, beside the receipts in the stores.
//!
//! Without it a job could be handed on for ever, each coordinator counting its failures from zero, and its report
//! would omit whatever left no receipt. It is published with the job's progress, so its size must not grow with the job.

use std::collections::BTreeMap;

use kestrel_task::{Kind, Stage, TaskId};
use serde::{Deserialize, Serialize};

/// What counts towards a job's failure and towards its replication, over all its coordinators so far.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct History {
    /// The most tasks that have counted as run at any time.
    pub tasks_done: usize,
    /// The tasks that must still run, or run again.
    pub tasks_left: usize,
    /// That of the job's first plan, by which one that is made again is known to be the same.
    pub plan_checksum: Option<String>,
    /// Time with nothing in flight, since anything last succeeded.
    pub idle_seconds: f64,
    /// The latest failure, in words for the user.
    pub last_trouble: Option<String>,
    /// The tasks whose workers or nodes have been lost most, and how often. Other failures are not handed on: each
    /// coordinator needs a few of them to find the sick disks and links anew.
    pub crashes: Vec<(TaskId, u32)>,
    /// How many attempts each stage has begun.
    pub attempts: BTreeMap<Stage, u64>,
    /// The bytes of copies, which leave no receipt if a coordinator ordered them.
    pub copied_bytes: BTreeMap<Kind, u64>,
    /// Once the job must end above its limit: the most that it may spend beyond each task's first run.
    pub extra_bytes_max: Option<f64>,
    /// All that counts as replication so far. A later run of the job starts from this.
    pub replicated_bytes: BTreeMap<Kind, u64>,
}
