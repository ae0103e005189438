//! All that a schedule hears from the world, and all that it asks of it. Nodes go by name.

use std::collections::BTreeMap;

use kestrel_task::{JobSpec, Kind, Pace, TaskError};
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::metrics::Fault;
use crate::protocol::{Assignment, AttemptId, Receipt, Unfinished};
use crate::redundancy::Redundancy;

/// Numbers a store operation, which is a copy or a confirmation, so that its answer can be matched to it.
pub type OperationId = u64;

/// What a schedule starts from.
#[derive(Clone, Debug, Deserialize)]
pub struct Setup {
    /// The folder of this job's files, the same in every store.
    pub folder: String,
    /// What every task is told about the job.
    pub spec: JobSpec,
    /// The input, in the order of the shards' numbers.
    pub shards: Vec<StoredFile>,
    /// The [rows to leave out](crate::protocol::Shard::left_out) of the shards that have any, by their paths.
    #[serde(default)]
    pub left_out: BTreeMap<String, String>,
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
    /// How far apart the copies of durable files must lie.
    #[serde(default)]
    pub redundancy: Redundancy,
    /// The last that an earlier coordinator published.
    #[serde(default)]
    pub history: History,
    /// How many coordinators in a row have been lost with no task done. Each counts as a crash of every task, since
    /// one that kills the coordinator's own worker leaves nobody to count it.
    #[serde(default)]
    pub barren_turns: u32,
    /// What runs of the job that failed or were cancelled have spent. See [`History::replicated_bytes`].
    #[serde(default)]
    pub earlier_runs: BTreeMap<Kind, u64>,
    /// No node counts as slow, no attempt as late, and no absence as long. Only the failpoint `job.judge_speed` sets it,
    /// for tests that must tell a task repeated for a lost file from one repeated for a crowded core.
    /// See journal/bugs/tests-that-depended-on-luck.md.
    #[serde(default)]
    pub ignores_speed: bool,
}

/// A shard or a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredFile {
    /// Its name in every store.
    pub path: String,
    /// The size of one copy.
    pub bytes: u64,
    /// The store's checksum of the whole file.
    pub checksum: String,
    /// The points or result rows in it.
    pub rows: u64,
    /// The nodes that hold a copy.
    pub nodes: Vec<String>,
}

/// A node, as the cluster lists it.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Member {
    /// Unique in the cluster, and the same after a restart.
    pub name: String,
    /// Its machine. Nodes of one host are lost together, so two copies never share one.
    pub host: String,
    /// See [`crate::Location::rack`].
    #[serde(default)]
    pub rack: String,
    /// See [`crate::Location::copyset`].
    #[serde(default)]
    pub copyset: String,
    /// Where its store listens.
    pub address: String,
    /// Changes whenever the node restarts, and so may have lost what it had not synced.
    pub incarnation: u64,
    /// Whether it has a worker that may be given tasks.
    pub works: bool,
    /// Whether it may be given files, which a draining node may not. What it has is read either way.
    pub stores: bool,
    /// Set once it is to leave, or to be drained.
    #[serde(default)]
    pub notice: Option<Notice>,
}

/// A node's word that it is about to leave.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Notice {
    /// When it goes at the latest. Without that, it waits until it is released.
    pub leaves_at: Option<f64>,
}

/// A reading of a busy worker.
#[derive(Clone, Debug, Deserialize)]
pub struct Meters {
    /// The worker's node.
    pub node: String,
    /// Its process's CPU time so far.
    pub cpu_seconds: f64,
    /// How long its tasks have spent computing, by the clock.
    pub computing_seconds: f64,
    /// Whether one of them is waiting for a peer now.
    pub is_waiting: bool,
    /// Whether one of them has got on since the last reading, however little CPU that took.
    #[serde(default)]
    pub has_advanced: bool,
}

/// Something that has happened.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Event {
    /// The node answers. Also sent when its details change.
    Up(Member),
    /// The node does not answer. It may come back, with or without its files.
    Down(String),
    /// An attempt has ended, well or badly.
    Receipt(Box<Receipt>),
    /// A busy worker's meters were read, which tells a slow or hung node from a long task.
    Cpu(Meters),
    /// The worker died, or the call to it failed.
    Crashed {
        /// The attempt that will never report.
        attempt: AttemptId,
        /// The error, in words for the user.
        reason: String,
        /// What it left to say that its inputs are still on its node. See [`crate::protocol::interim_receipt_path`].
        #[serde(default)]
        interim: Option<Box<Receipt>>,
    },
    /// The answer to [`Action::Copy`] or [`Action::Confirm`], with the paths that were not there intact.
    OperationDone {
        /// The operation that has ended.
        operation: OperationId,
        /// The paths that were missing or corrupt.
        absent: Vec<String>,
    },
    /// A copy or a confirmation could not be made.
    OperationFailed {
        /// The operation that failed.
        operation: OperationId,
        /// Whether the fault was in reaching a store, and not in the node's own disk.
        unreachable: bool,
        /// The error, in words for the user.
        reason: String,
    },
    /// The nodes that the catalog now lists for each shard.
    ShardsLocated(Vec<Vec<String>>),
    /// What earlier coordinators left: receipts, and each node's files as (path, checksum).
    Inherited {
        /// The receipts that stores still hold, which tell what has run.
        receipts: Vec<Receipt>,
        /// Each node's name, with the files that it holds.
        files: Vec<(String, Vec<(String, String)>)>,
        /// The attempts that go on, and will report like any other.
        #[serde(default)]
        running: Vec<Unfinished>,
    },
    /// What a node holds that has restarted, or was first seen after the first step. One follows each such [`Event::Up`].
    Found {
        /// The node that was asked.
        node: String,
        /// Its files of this job, as (path, checksum). Empty if it did not answer.
        files: Vec<(String, String)>,
    },
    /// The answer to [`Action::Record`].
    Recorded(Pace),
    /// Only for the report.
    Fault(Fault),
}

/// Something that the coordinator is to do.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case", tag = "do")]
pub enum Action {
    /// `node` is to make these attempts in turn, and then to send all their receipts. Most calls have just one.
    Run {
        /// The node whose worker runs them.
        node: String,
        /// All that the worker needs to know.
        assignments: Vec<Assignment>,
    },
    /// `node` is to stop an attempt. Its receipt is still expected.
    Cancel {
        /// The node that is running it.
        node: String,
        /// The attempt to stop.
        attempt: AttemptId,
    },
    /// From `time` on, `node` may use this many threads beyond its own. See [`Assignment::borrowed_threads`].
    Lend {
        /// The borrower.
        node: String,
        /// The whole loan, which replaces any earlier one.
        threads: u32,
        /// Seconds into the job, so that a message that arrives late cannot undo a newer one.
        time: f64,
    },
    /// `node` is to fetch a file from `source`, and to fsync it if it is durable.
    Copy {
        /// To be quoted in the answer.
        operation: OperationId,
        /// The node that takes the copy.
        node: String,
        /// A node that holds the file.
        source: String,
        /// The file's name in both stores.
        path: String,
        /// What the copy must match.
        checksum: String,
        /// Whether the copy must be fsynced before the answer.
        is_durable: bool,
        /// It only saves time, and so is made only while the limit on replication has room for it.
        is_optional: bool,
    },
    /// `node` is to say which of these (path, checksum) it lacks, once the others are fsynced.
    Confirm {
        /// To be quoted in the answer.
        operation: OperationId,
        /// The node that is asked.
        node: String,
        /// The results that it is thought to hold.
        files: Vec<(String, String)>,
    },
    /// The busy workers are to stop waiting for `node`: altogether if it is down, and else as a mirror.
    GiveUp {
        /// The node not to wait for.
        node: String,
        /// Where its store listens, which is how workers know it.
        address: String,
        /// Whether reads from it are given up too.
        is_down: bool,
    },
    /// This is to become the job's [`JobSpec::pace`] for every later schedule. Only then may a task read it, since
    /// a second attempt must write the same bytes.
    Record {
        /// What the schedule has measured.
        pace: Pace,
    },
    /// `node` is to delete these files. It needs no answer.
    Delete {
        /// The node whose copies go.
        node: String,
        /// Scratch files that not even a recovery would read.
        paths: Vec<String>,
    },
    /// Every row is in `files`, each confirmed on two live hosts. The last action.
    Commit {
        /// The result.
        files: Vec<StoredFile>,
    },
    /// The job has failed. The last action.
    Fail {
        /// Why the job cannot commit.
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
    ShardLost {
        /// The shard's number.
        index: u32,
    },
    /// The job's files contradict each other, so no later run may use them. In words for the user.
    Unsound(String),
    /// Anything else, in words for the user.
    Stuck(String),
}
