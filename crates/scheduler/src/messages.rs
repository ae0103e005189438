//! All that a schedule hears from the world, and all that it asks of it. Nodes go by name.

use kestrel_task::{JobSpec, TaskError};
use serde::{Deserialize, Serialize};

use crate::metrics::Fault;
use crate::protocol::{Assignment, AttemptId, Receipt};

/// Numbers a store operation, which is a copy or a confirmation, so that its answer can be matched to it.
pub type OperationId = u64;

/// What a schedule starts from.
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

/// A node, as the cluster lists it.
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

/// A reading of a busy worker.
#[derive(Clone, Debug, Deserialize)]
pub struct Meters {
    pub node: String,
    /// Its process's CPU time so far.
    pub cpu_seconds: f64,
    /// How long its tasks have spent computing, by the clock.
    pub computing_seconds: f64,
    /// Whether one of them is waiting for a peer now.
    pub is_waiting: bool,
}

/// Something that has happened.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Event {
    /// The node answers. Also sent when its details change.
    Up(Member),
    /// The node does not answer. It may come back, with or without its files.
    Down(String),
    Receipt(Box<Receipt>),
    Cpu(Meters),
    /// The worker died, or the call to it failed.
    Crashed {
        attempt: AttemptId,
        reason: String,
    },
    /// The answer to [`Action::Copy`] or [`Action::Confirm`], with the paths that were not there intact.
    OperationDone {
        operation: OperationId,
        absent: Vec<String>,
    },
    OperationFailed {
        operation: OperationId,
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

/// Something that the coordinator is to do.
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
    /// From `time` on, `node` may use this many threads beyond its own. See [`Assignment::borrowed_threads`].
    Lend {
        node: String,
        threads: u32,
        time: f64,
    },
    /// `node` is to fetch a file from `source`, and to fsync it if it is durable.
    Copy {
        operation: OperationId,
        node: String,
        source: String,
        path: String,
        checksum: String,
        is_durable: bool,
        /// It only saves time, and so is made only while the limit on replication has room for it.
        is_optional: bool,
    },
    /// `node` is to say which of these (path, checksum) it lacks, once the others are fsynced.
    Confirm {
        operation: OperationId,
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
