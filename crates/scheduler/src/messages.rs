//! All that a schedule hears from the world, and all that it asks of it. Nodes go by name.

use kestrel_task::{JobSpec, TaskError};
use serde::{Deserialize, Serialize};

use crate::metrics::Fault;
use crate::protocol::{Assignment, AttemptId, Receipt};

/// Numbers a copy or a confirmation, so that its answer can be matched to it.
pub type ChoreId = u64;

#[derive(Clone, Debug, Deserialize)]
pub struct Setup {
    pub folder: String,
    pub spec: JobSpec,
    pub shards: Vec<StoredFile>,
    /// Above every attempt of every earlier coordinator.
    pub first_attempt: AttemptId,
    /// The job fails once it has been unable to do anything for this long.
    pub stall_seconds: f64,
    /// How often a busy worker's meters are read.
    pub poll_seconds: f64,
    /// Stop as soon as the plan is known.
    pub plan_only: bool,
    /// The input lies in an object store, and the driver will move the results there. So every worker can
    /// read every shard, a shard's holders merely have it cached, and one copy of a result is enough.
    #[serde(default)]
    pub is_external: bool,
}

/// A shard or a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredFile {
    pub path: String,
    pub bytes: u64,
    pub checksum: String,
    pub rows: u64,
    pub nodes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Member {
    pub name: String,
    pub host: String,
    pub address: String,
    /// Changes whenever the node restarts, and so may have lost what it had not synced.
    pub incarnation: u64,
    /// Whether it has a worker that may be given tasks.
    pub works: bool,
    /// Whether it may be given files, which a draining node may not. What it has is read either way.
    pub stores: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Event {
    /// The node answers. Also sent when its details change.
    Up(Member),
    /// The node does not answer. It may come back, with or without its files.
    Down(String),
    Receipt(Box<Receipt>),
    /// A busy worker's meters: its process's CPU time so far, and how long its tasks
    /// have spent computing, by the clock; and whether one of them is waiting for a peer now.
    Cpu {
        node: String,
        cpu_seconds: f64,
        computing_seconds: f64,
        is_waiting: bool,
    },
    /// The worker died, or the call to it failed.
    Crashed {
        attempt: AttemptId,
        reason: String,
    },
    /// The answer to [`Action::Copy`] or [`Action::Confirm`], with the paths that were not there intact.
    ChoreDone {
        chore: ChoreId,
        absent: Vec<String>,
    },
    ChoreFailed {
        chore: ChoreId,
        unreachable: bool,
        reason: String,
    },
    /// The nodes that the catalog now lists for each shard.
    ShardsLocated(Vec<Vec<String>>),
    /// What earlier coordinators left: receipts, and each node's files as (path, checksum).
    Inherited {
        receipts: Vec<Receipt>,
        files: Vec<(String, Vec<(String, String)>)>,
    },
    /// Only for the report.
    Fault(Fault),
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case", tag = "do")]
pub enum Action {
    Run {
        node: String,
        assignment: Box<Assignment>,
    },
    Cancel {
        node: String,
        attempt: AttemptId,
    },
    /// `node` is to fetch a file from `source`, and to fsync it if it is durable.
    Copy {
        chore: ChoreId,
        node: String,
        source: String,
        path: String,
        checksum: String,
        is_durable: bool,
    },
    /// `node` is to say which of these (path, checksum) it lacks, once the others are fsynced.
    Confirm {
        chore: ChoreId,
        node: String,
        files: Vec<(String, String)>,
    },
    /// The busy workers are to stop waiting for `node`: altogether if it is down, and else as a mirror.
    GiveUp {
        node: String,
        address: String,
        is_down: bool,
    },
    /// Needs no answer.
    Delete {
        node: String,
        paths: Vec<String>,
    },
    /// Every row is in `files`, each confirmed on two live hosts. The last action.
    Commit {
        files: Vec<StoredFile>,
    },
    /// The last action.
    Fail {
        failure: Failure,
    },
}

/// Why a job cannot commit.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Failure {
    /// A task found a fault in the input, or a bug. No retry can help.
    Task(TaskError),
    /// No copy of this shard could be read for the whole of the stall time.
    ShardLost { index: u32 },
    /// Anything else, in words for the user.
    Stuck(String),
}
