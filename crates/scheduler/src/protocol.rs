//! What a coordinator tells a worker, and what it hears back. Both travel as JSON.

use std::collections::BTreeMap;

use kestrel_task::{FileId, JobSpec, Kind, Stage, StageSpec, TaskError, TaskId, TaskOutput};
use serde::de::value::{Error, StrDeserializer};
use serde::{Deserialize, Serialize};

/// A node's number, as one coordinator counts them.
pub type NodeId = u32;

/// Unique within a job, across all its coordinators.
pub type AttemptId = u64;

/// All that a worker needs for one attempt at one task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// The folder of this job's files, the same in every store. See [`path`].
    pub folder: String,
    /// The task to run.
    pub task: TaskId,
    /// Names this run of it, in its receipt and in a cancellation.
    pub attempt: AttemptId,
    /// What every task is told about the job.
    pub spec: JobSpec,
    /// The task's stage, as this job's graph has it.
    pub stage: StageSpec,
    /// The outputs whose keys the receipt must list.
    pub shuffled: Vec<Kind>,
    /// The node that is to run it, and to keep its outputs.
    pub node: NodeId,
    /// Seconds into the job, by the coordinator's clock.
    pub start: f64,
    /// The name and store address of every node numbered here.
    pub peers: BTreeMap<NodeId, (String, String)>,
    /// For holders of sections, the node of their host to ask first, if it is another. A worker that always
    /// asks the same one needs a connection and a request for each host, instead of for each node.
    pub relays: BTreeMap<NodeId, NodeId>,
    /// Set if the stage reads [`Kind::Shard`].
    pub shard: Option<Shard>,
    /// Every other kind that the stage reads, each with its files in ascending order.
    pub inputs: BTreeMap<Kind, Vec<Source>>,
    /// The outputs to store. The others are safe already, and are discarded.
    pub wanted: Vec<Kind>,
    /// Nodes on other hosts for the second copy of durable outputs, best first. If none takes it the
    /// task still succeeds, and the coordinator has the file copied later.
    pub mirrors: Vec<NodeId>,
    /// Scratch outputs up to this size get a second copy too, never synced, to shorten a recovery.
    pub spare_bytes_max: u64,
    /// The threads that the node may use beyond its own, because other nodes of its host are idle. A later
    /// assignment or [`crate::Action::Lend`] replaces it, also for attempts that are running.
    #[serde(default)]
    pub borrowed_threads: u32,
    /// The most that it can come to during this attempt.
    #[serde(default)]
    pub borrowed_threads_max: u32,
    /// That of the job's plan, once it has one. Files have the same names under any plan, so only this tells them apart.
    #[serde(default)]
    pub plan_checksum: Option<String>,
}

/// One stored file of a dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shard {
    /// Its name in every store.
    pub path: String,
    /// What a copy must match.
    pub checksum: String,
    /// The points in it.
    pub rows: u64,
    /// Those that the job does without, as a compressed bitmap.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_out: Option<String>,
    /// Best first.
    pub holders: Vec<NodeId>,
}

/// An input file: the index of the task that wrote it, and the nodes that hold it, best first.
/// A tuple, because an assignment may list thousands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source(pub u32, pub Vec<NodeId>);

/// Where `file` lies in a store. Every attempt writes the same bytes, so all use the same name.
pub fn path(folder: &str, file: FileId) -> String {
    format!("{folder}/{file}")
}

/// Where a worker leaves a receipt, on its own node and its first mirror, for a later coordinator.
pub fn receipt_path(folder: &str, attempt: AttemptId) -> String {
    format!("{folder}/receipt-{attempt}.json")
}

/// Where a running attempt that holds its inputs on disk says so, on its own node alone. A later coordinator takes this
/// for the receipt of an attempt that has left no other and no longer runs, and so sends the task back to that node.
pub fn interim_receipt_path(folder: &str, attempt: AttemptId) -> String {
    format!("{folder}/interim-{attempt}.json")
}

/// Where a worker leaves an empty file as it begins an attempt, on the same nodes. An attempt that dies together with its
/// coordinator still counts by that.
pub fn mark_path(folder: &str, attempt: AttemptId, task: TaskId) -> String {
    format!("{folder}/begun-{attempt}-{task}")
}

/// The attempt and its stage, if this is a [`mark_path`].
pub fn parse_mark(path: &str) -> Option<(AttemptId, Stage)> {
    let (attempt, task) = path.rsplit('/').next()?.strip_prefix("begun-")?.split_once('-')?;
    let stage = StrDeserializer::<Error>::new(task.rsplit_once('-')?.0);
    Some((attempt.parse().ok()?, Stage::deserialize(stage).ok()?))
}

/// Raise it whenever a release changes what a task writes, or what it takes its inputs to mean. A coordinator that finds
/// receipts of another format starts the job again.
pub const TASK_FORMAT: u32 = 9;

/// Why a job fails if its coordinator or a worker meets two plans in its folder.
pub const SECOND_PLAN: &str = "the job's plan was lost, and round 0 has made another plan; \
                               check that all hosts run one version, and run the job again";

/// A receipt as it is left in the stores.
#[derive(Serialize)]
pub struct StoredReceipt<'a> {
    /// [`TASK_FORMAT`].
    pub format: u32,
    /// Its fields are beside that one.
    #[serde(flatten)]
    pub receipt: &'a Receipt,
}

/// What became of an attempt. One that failed or was cancelled still reports what it moved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// The task that was run.
    pub task: TaskId,
    /// The assignment's.
    pub attempt: AttemptId,
    /// The assignment's. An output that was wanted and is not in `written` does not exist.
    pub wanted: Vec<Kind>,
    /// The assignment's.
    pub start: f64,
    /// The assignment's.
    #[serde(default)]
    pub plan_checksum: Option<String>,
    /// The name of the node that ran it. Numbers mean nothing to the next coordinator.
    pub node: String,
    /// What the task reports, or why it stopped.
    pub outcome: Result<TaskOutput, TaskError>,
    /// The files that it stored.
    pub written: Vec<Written>,
    /// The bytes that it read, by kind.
    pub read: Vec<Read>,
    /// What it fetched of an input that it could not complete, and kept on its node. That is not in `read`, but in
    /// that of the attempt that uses it.
    #[serde(default)]
    pub kept: Vec<Read>,
    /// The attempts whose kept inputs it took over.
    #[serde(default)]
    pub reused: Vec<AttemptId>,
    /// Nodes that did not answer this worker, whether or not it managed without them.
    pub unreachable: Vec<String>,
    /// Inputs that a node did not have, or had corrupt. A shard is listed as its task's index.
    pub missing: Vec<(FileId, String)>,
    /// From its start to its end, by the clock.
    pub seconds: f64,
    /// This task's alone, though others shared the process.
    pub cpu_seconds: f64,
    /// The part of `seconds` in which it did not compute.
    pub waits: Waits,
    /// The space that was free on its node's disk when it ended, if that could be told.
    #[serde(default)]
    pub disk_free_bytes: Option<u64>,
}

/// An attempt that a new coordinator finds still running.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unfinished {
    /// The task that it runs.
    pub task: TaskId,
    /// The assignment's.
    pub attempt: AttemptId,
    /// The name of its node.
    pub node: String,
}

/// The seconds of an attempt in which it did not compute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    /// For other nodes to send its inputs.
    pub inputs: f32,
    /// For another task to give up the core.
    pub core: f32,
    /// For its outputs to be named here and taken by a mirror.
    pub outputs: f32,
}

/// A file that an attempt stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Written {
    /// What the file holds.
    pub kind: Kind,
    /// The size of one copy.
    pub bytes: u64,
    /// The store's checksum of the whole file.
    pub checksum: String,
    /// The distinct keys of its sections, ascending. Only for the kinds in [`Assignment::shuffled`].
    pub keys: Vec<u32>,
    /// About how many bytes each of those keys has, which tells how much work its reader will have.
    #[serde(default)]
    pub key_bytes: Vec<u64>,
    /// The node that took the second copy.
    pub mirror: Option<String>,
}

/// What an attempt read of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// The kind of file.
    pub kind: Kind,
    /// All that it read of that kind, from any node.
    pub bytes: u64,
    /// The part of `bytes` that came from other nodes.
    pub remote_bytes: u64,
}
