//! Running one attempt at one task on a node, against its own disk and its peers' stores.
//!
//! No attempt waits for its outputs to be synced. Durable ones are written here and on a node of another host, both
//! start syncing in the background, and the coordinator confirms them before it commits. For the others, see `flushing`.

mod attempts;
mod flushing;
mod inputs;
mod kept;
mod left_out;
mod outputs;
mod turn;

use std::collections::{HashMap, HashSet};
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Mutex, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use arrow_array::RecordBatch;
use bytes::Bytes;
use cpu_time::ThreadTime;
use kestrel_search::Points;
use kestrel_store::{Client, Durability, ErrorKind, Folder, Name, Peer, StoreError, failpoint};
use kestrel_task::{
    Cached, Class, FileId, Files, JobSpec, Kind, Result, RowsFile, Section, SetAside, Stage, TaskError,
    TaskId, TaskOutput,
};

use self::attempts::{Attempts, Running};
use self::flushing::Flushers;
use self::inputs::{PlanCache, Reads};
use self::outputs::Outputs;
use self::turn::{Core, Loan, Turn};
use crate::cache::Cache;
use kestrel_scheduler::protocol::{
    self, Assignment, AttemptId, NodeId, Receipt, Source, StoredReceipt, TASK_FORMAT, Unfinished, Waits,
    Written,
};

/// Short, because another mirror will do as well.
const MIRROR_SILENCE: Duration = Duration::from_secs(1);
const MIRROR_TIMEOUT: Duration = Duration::from_secs(5);

const TASK_NICENESS: i32 = 10;

/// What the tasks do: `kestrel_rounds::run`, outside this crate's tests.
pub type Program = fn(TaskId, &JobSpec, &dyn Files) -> Result<TaskOutput>;

/// Reads the shard of this number from an object store, and encodes it as a cluster would store it.
pub type ShardLoader = Box<dyn Fn(u32) -> Result<Bytes> + Send + Sync>;

/// A task that waits for one step of its disk gets on, for this long.
const DISK_STEP_MAX: Duration = Duration::from_secs(30);

/// Call [`Self::run`] from two threads or so: one task then computes while another moves its files.
pub struct Worker {
    node: String,
    folder: Folder,
    client: Client,
    threads: usize,
    /// The processors that borrowed threads may run on, if the process is pinned to fewer.
    host_cores: Vec<usize>,
    program: Program,
    shard_loader: Option<ShardLoader>,
    attempts: Attempts,
    plans: PlanCache,
    cache: Cache,
    core: Core,
    flushers: OnceLock<Flushers>,
    /// How many calls to other nodes are being waited for.
    peer_waits: AtomicU32,
    /// See [`Self::has_advanced`].
    advanced: AtomicBool,
    /// By folder, the checksum of the plan under which its files may have been cached.
    plan_checksums: Mutex<HashMap<String, String>>,
    /// The folders in which an attempt could not store its work. Held inputs may have taken the room, so none is held again.
    cramped: Mutex<HashSet<String>>,
}

impl Worker {
    /// A worker for the node of this name, which keeps its outputs in `folder` and reads its peers' through `client`.
    pub fn new(node: String, folder: Folder, client: Client, threads: usize, program: Program) -> Self {
        let (attempts, plans, threads) = (Attempts::default(), PlanCache::default(), threads.max(1));
        Self {
            node,
            folder,
            client,
            threads,
            host_cores: Vec::new(),
            program,
            shard_loader: None,
            attempts,
            plans,
            cache: Cache::default(),
            core: Core::new(threads),
            flushers: OnceLock::new(),
            peer_waits: AtomicU32::new(0),
            advanced: AtomicBool::new(false),
            plan_checksums: Mutex::default(),
            cramped: Mutex::default(),
        }
    }

    /// A worker that gets shards from `loader`, not from other nodes, and caches them on its own disk.
    pub fn with_shard_loader(self, loader: Option<ShardLoader>) -> Self {
        Self { shard_loader: loader, ..self }
    }

    /// For a worker that is pinned to its node's processors: those of its whole host, which borrowed threads may use.
    pub fn with_host_cores(self, host_cores: Vec<usize>) -> Self {
        Self { host_cores, ..self }
    }

    /// From `time` on, by the clock of the job in `folder`, tasks may use this many threads beyond the worker's own.
    pub fn lend(&self, folder: &str, threads: u32, time: f64) {
        self.core.lend(Loan { threads, folder: folder.to_owned(), time });
    }

    /// Every failure, a panic included, comes back in the receipt.
    pub fn run(&self, assignment: &Assignment) -> Receipt {
        self.run_in_turn(std::slice::from_ref(assignment)).remove(0)
    }

    /// Runs one after another. All count as running from now, so that those which wait are cancelled and handed over too.
    pub fn run_in_turn(&self, assignments: &[Assignment]) -> Vec<Receipt> {
        let begin = |each: &Assignment| self.attempts.begin(&each.folder, each.attempt, each.task);
        let (all, mut delay) = (Vec::from_iter(assignments.iter().map(begin)), 0.0);
        let run = |(assignment, running)| {
            let receipt = self.run_after(delay, assignment, &running);
            delay += receipt.seconds;
            receipt
        };
        assignments.iter().zip(all).map(run).collect()
    }

    /// Runs an attempt that has waited `delay` seconds for others of its call.
    fn run_after(&self, delay: f64, assignment: &Assignment, running: &Running) -> Receipt {
        let (started, own_cpu) = (Instant::now(), ThreadTime::now());
        self.lend(&assignment.folder, assignment.borrowed_threads, assignment.start);
        let (reads, outputs, waits, success) = Default::default();
        let turn = Turn::new(&self.core);
        let attempt = Attempt {
            worker: self,
            assignment,
            started,
            delay,
            stop: running.stop(),
            turn,
            reads,
            outputs,
            waits,
            success,
        };
        let mut cpu_seconds = 0.0;
        let mut written = Vec::new();
        let outcome = attempt.perform(&mut cpu_seconds, &mut written);
        let receipt = attempt.receipt(outcome, written, cpu_seconds + own_cpu.elapsed().as_secs_f64());
        let receipt = attempt.keep_held_if_suspended(receipt);
        // A receipt that is not kept costs only a task redone, and only if the coordinator is lost too.
        let path = protocol::receipt_path(&assignment.folder, assignment.attempt);
        let _ = attempt.keep(&path, stored(&receipt).into(), &self.client);
        attempt.release_held(&receipt);
        attempt.flush_work(&receipt, &path);
        running.end(&receipt);
        receipt
    }

    /// For a new coordinator: the attempts that are running in `folder`, whose receipts it will [`Self::collect`].
    pub fn hand_over(&self, folder: &str) -> Vec<Unfinished> {
        let unfinished = |(attempt, task)| Unfinished { task, attempt, node: self.node.clone() };
        self.attempts.hand_over(folder).into_iter().map(unfinished).collect()
    }

    /// Of an attempt that was handed over: its receipt, or `Some(None)` while it runs. `None` if it is unknown.
    pub fn collect(&self, folder: &str, attempt: AttemptId) -> Option<Option<Receipt>> {
        self.attempts.collect(folder, attempt)
    }

    /// For how long, in all, a task has wanted the processor and not been waiting for a peer.
    pub fn computing_seconds(&self) -> f64 {
        self.core.held().as_secs_f64()
    }

    /// Whether a task is waiting for another node, and so may be using no CPU without being hung.
    pub fn is_waiting(&self) -> bool {
        self.peer_waits.load(Ordering::Relaxed) > 0
    }

    /// Whether, since the last call, a task has read or written a file or looked whether it is cancelled, which all
    /// long loops do, or is waiting for a disk that moves. CPU time cannot tell that on a starved machine or a slow disk,
    /// since an idle worker uses some too.
    pub fn has_advanced(&self) -> bool {
        self.advanced.swap(false, Ordering::Relaxed) || self.folder.watch().is_moving(DISK_STEP_MAX)
    }

    /// Drops what is cached for the job in `folder`; or, with `None`, all that is cached, unless a task is running.
    pub fn release(&self, folder: Option<&str>) {
        let is_idle = self.attempts.is_idle();
        self.cache.retain(|(cached, _)| folder.map_or(!is_idle, |folder| folder != cached));
    }

    /// See [`Client::give_up_on`].
    pub fn give_up_on(&self, peer: Peer, is_down: bool) {
        self.client.give_up_on(peer, is_down);
    }

    /// Stops one attempt, even if it has yet to begin; or, with `None`, all that are running in `folder`.
    /// These keep the inputs that they hold, since their job may be resumed.
    pub fn cancel(&self, folder: &str, attempt: Option<AttemptId>) {
        self.attempts.cancel(folder, attempt);
    }
}

/// The [`Files`] of one assignment.
struct Attempt<'a> {
    worker: &'a Worker,
    assignment: &'a Assignment,
    started: Instant,
    /// The seconds from the assignment's start to its own.
    delay: f64,
    stop: &'a AtomicBool,
    turn: Turn<'a>,
    reads: Mutex<Reads>,
    outputs: Mutex<Outputs>,
    waits: Mutex<Waits>,
    /// What the task reports and its CPU time, once it has computed without an error.
    success: OnceLock<(TaskOutput, f64)>,
}

impl Attempt<'_> {
    fn perform(&self, cpu_seconds: &mut f64, written: &mut Vec<Written>) -> Result<TaskOutput> {
        if self.peer(self.assignment.node)?.node != self.worker.node {
            return Err(TaskError::Storage(format!("node {} was given another's task", self.worker.node)));
        }
        self.check_plan()?;
        self.failpoint("start")?;
        let Assignment { folder, attempt, task, stage, .. } = self.assignment;
        let mut mark = None;
        // Round 0 moves nothing that counts as replication.
        if stage.round > 0 {
            let client = self.worker.client.clone().without_accusing();
            let _ = self.keep(&protocol::mark_path(folder, *attempt, *task), Bytes::new(), &client);
            mark = self.flush_mark();
            self.leave_interim_receipt(&[]);
        }
        // The plan's figure for a task's memory covers its own region's files, and no others.
        if self.assignment.stage.is_regional() {
            // A task between two that read the region's index leaves it there, though it has no use for it.
            let is_between = stage.is_undivided() && task.stage < Stage::Finish;
            let is_its = |file: FileId| {
                self.only_file(file.kind) == Some(file)
                    || is_between && file.index == task.index && stage.input(file.kind).is_none()
            };
            self.worker.cache.retain(|(folder, file)| *folder == self.assignment.folder && is_its(*file));
        }
        let output = self.compute_in_pool(cpu_seconds)?;
        self.failpoint("computed")?;
        if let Ok(output) = &output {
            self.success.get_or_init(|| (output.clone(), *cpu_seconds));
            self.waiting(|waits| &mut waits.outputs, || self.secure_mark(mark));
        }
        // If an output failed, that is the cause of whatever the task made of it.
        let output = self
            .waiting(|waits| &mut waits.outputs, || self.finish_outputs(output.is_ok(), written))
            .and(output)?;
        self.failpoint("end").map(|()| output)
    }

    /// With all that it has read so far.
    fn receipt(&self, outcome: Result<TaskOutput>, written: Vec<Written>, cpu_seconds: f64) -> Receipt {
        let disk_free_bytes = self.worker.folder.space().ok().map(|space| space.free_bytes);
        let (assignment, waits) = (self.assignment, *self.waits.lock().unwrap());
        let reads = self.reads();
        Receipt {
            task: assignment.task,
            attempt: assignment.attempt,
            wanted: assignment.wanted.clone(),
            start: assignment.start + self.delay,
            plan_checksum: assignment.plan_checksum.clone(),
            node: self.worker.node.clone(),
            outcome,
            written,
            read: reads.by_kind.values().copied().collect(),
            kept: reads.kept.values().copied().collect(),
            reused: reads.reused.clone(),
            unreachable: reads.unreachable.iter().cloned().collect(),
            missing: reads.missing.iter().cloned().collect(),
            seconds: self.started.elapsed().as_secs_f64(),
            cpu_seconds,
            waits,
            disk_free_bytes,
        }
    }

    /// The caches know files by name, so under a second plan they would serve the first one's.
    fn check_plan(&self) -> Result<()> {
        let Assignment { folder, plan_checksum: Some(checksum), .. } = self.assignment else { return Ok(()) };
        let mut known = self.worker.plan_checksums.lock().unwrap();
        let is_same = known.entry(folder.clone()).or_insert_with(|| checksum.clone()) == checksum;
        if is_same { Ok(()) } else { Err(TaskError::BadInput(protocol::SECOND_PLAN.to_owned())) }
    }

    /// See [`Worker::has_advanced`]. All of a task's threads come here often, so it writes only if it must.
    fn note_advance(&self) {
        if !self.worker.advanced.load(Ordering::Relaxed) {
            self.worker.advanced.store(true, Ordering::Relaxed);
        }
    }

    /// Threads of its own let the task's CPU time be told from its neighbour's.
    fn compute_in_pool(&self, cpu_seconds: &mut f64) -> Result<Result<TaskOutput>> {
        let (own, borrowed) = (self.worker.threads, self.assignment.borrowed_threads_max as usize);
        // The plan leaves a tenth of the memory for the threads' buffers, which grow with the dimension.
        let JobSpec { worker_memory_bytes, dim, .. } = self.assignment.spec;
        let affordable = worker_memory_bytes as usize / 10 / kestrel_search::thread_bytes(dim);
        let threads = affordable.clamp(1, own + borrowed);
        let run_thread = |thread: rayon::ThreadBuilder| {
            yield_to_services();
            if let Some(number) = thread.index().checked_sub(own) {
                self.turn.admit(number as u32);
                allow_cores(&self.worker.host_cores);
            }
            thread.run();
        };
        thread::scope(|scope| {
            let spawn = |thread| {
                thread::Builder::new()
                    .name("task".into())
                    .spawn_scoped(scope, || run_thread(thread))
                    .map(drop)
            };
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).spawn_handler(spawn).build();
            let outcome = pool.map(|pool| (pool.install(|| self.compute()), pool));
            self.turn.end();
            let (output, pool) =
                outcome.map_err(|error| TaskError::Storage(format!("cannot start threads: {error}")))?;
            *cpu_seconds =
                pool.broadcast(|_| ThreadTime::now().as_duration().as_secs_f64()).into_iter().sum();
            Ok(output)
        })
    }

    fn compute(&self) -> Result<TaskOutput> {
        if self.cancelled() {
            return Err(TaskError::Cancelled);
        }
        let Assignment { task, spec, .. } = self.assignment;
        catch_unwind(AssertUnwindSafe(|| (self.worker.program)(*task, spec, self))).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            Err(TaskError::Malformed(format!(
                "state: task {task} panicked: {}",
                text.unwrap_or("no message")
            )))
        })
    }

    /// The one file of `kind` that the task reads or writes, if there is just one.
    fn only_file(&self, kind: Kind) -> Option<FileId> {
        let Assignment { task, stage, inputs, .. } = self.assignment;
        match inputs.get(&kind).map(Vec::as_slice) {
            _ if stage.outputs.contains(&kind) => Some(FileId { kind, index: task.index }),
            Some([Source(index, _)]) => Some(FileId { kind, index: *index }),
            _ => None,
        }
    }

    /// Adds the time that `wait` takes to one of the receipt's accounts.
    fn waiting<T>(&self, account: fn(&mut Waits) -> &mut f32, wait: impl FnOnce() -> T) -> T {
        let (started, outcome) = (Instant::now(), wait());
        *account(&mut self.waits.lock().unwrap()) += started.elapsed().as_secs_f32();
        outcome
    }

    fn take_turn(&self) -> Result<()> {
        self.waiting(|waits| &mut waits.core, || self.turn.take(self.stop))
    }

    /// Lets another task have the core while `fetch` waits for peers. A look at the plan is too brief for
    /// that: the other task would keep the core for seconds, with this one half done.
    fn fetching<T>(&self, kind: Kind, fetch: impl FnOnce() -> T) -> T {
        if kind.class() != Class::Control {
            self.turn.give();
        }
        self.waiting(|waits| &mut waits.inputs, || self.calling_peers(fetch))
    }

    /// See [`Worker::is_waiting`].
    fn calling_peers<T>(&self, call: impl FnOnce() -> T) -> T {
        self.worker.peer_waits.fetch_add(1, Ordering::Relaxed);
        let outcome = call();
        self.worker.peer_waits.fetch_sub(1, Ordering::Relaxed);
        outcome
    }

    fn failpoint(&self, moment: &str) -> Result<()> {
        let task = self.assignment.task.to_string();
        let stage = task.rsplit_once('-').map_or("", |(stage, _)| stage);
        failpoint::hit(&format!("task.{stage}.{moment}")).map_err(|error| self.cannot_store(error.into()))
    }

    /// Leaves a mark or a receipt here and on a mirror, where a later coordinator will look for it.
    fn keep(&self, path: &str, bytes: Bytes, client: &Client) -> kestrel_store::Result<()> {
        let name = Name::new(path)?;
        if let Some(mirror) = self.mirrors().into_iter().next() {
            let client = client.impatient(MIRROR_SILENCE, Some(MIRROR_TIMEOUT));
            let (name, bytes) = (name.clone(), bytes.clone());
            thread::Builder::new().spawn(move || {
                client.put_blob(&mirror, &name, &bytes, Durability::Scratch, &AtomicBool::new(false))
            })?;
        }
        self.worker.folder.write_blob(&name, &bytes, Durability::Scratch).map(drop)
    }

    /// Those that have just failed to answer come last.
    fn mirrors(&self) -> Vec<Peer> {
        let others = self.assignment.mirrors.iter().filter(|&&node| node != self.assignment.node);
        let mut mirrors: Vec<_> = others.filter_map(|&node| self.peer(node).ok()).collect();
        mirrors.sort_by_cached_key(|peer| self.worker.client.suspects(peer));
        mirrors
    }

    fn peer(&self, node: NodeId) -> Result<Peer> {
        let (node, address) =
            self.assignment.peers.get(&node).cloned().ok_or_else(|| {
                TaskError::Malformed(format!("assignment: node number {node} has no address"))
            })?;
        Ok(Peer { node, address })
    }

    fn name(&self, file: FileId) -> Result<Name> {
        Name::new(&protocol::path(&self.assignment.folder, file)).map_err(malformed_assignment)
    }

    fn cannot_store(&self, error: StoreError) -> TaskError {
        match error.kind {
            ErrorKind::Cancelled => TaskError::Cancelled,
            _ => TaskError::Storage(format!("node {} cannot store its work: {error}", self.worker.node)),
        }
    }
}

impl Files for Attempt<'_> {
    fn shard(&self) -> Result<Points> {
        self.read_shard(false)
    }

    fn presample(&self) -> Result<Points> {
        self.read_shard(true)
    }

    fn read(&self, kind: Kind, key: u32) -> Result<Vec<Section>> {
        self.read_sections(kind, key)
    }

    fn cached(&self, kind: Kind, load: &mut dyn FnMut() -> Result<Cached>) -> Result<Cached> {
        let Some(file) = self.only_file(kind) else { return load() };
        let entry = self.worker.cache.entry((self.assignment.folder.clone(), file));
        // The task that is loading the value needs the core to do so.
        let value = entry.get_or_load(load, || self.turn.give())?;
        self.take_turn().map(|()| value)
    }

    fn read_rows(&self, kind: Kind) -> Result<Option<RowsFile>> {
        Ok(self.read_result(kind)?.map(RowsFile::InMemory))
    }

    fn wants(&self, kind: Kind) -> bool {
        self.assignment.wanted.contains(&kind)
    }

    fn write(&self, kind: Kind, sections: Vec<(u32, RecordBatch)>) -> Result<()> {
        self.write_each(kind, &mut sections.into_iter())
    }

    fn write_each(&self, kind: Kind, sections: &mut dyn Iterator<Item = (u32, RecordBatch)>) -> Result<()> {
        let mut sections = sections.peekable();
        if !self.wants(kind) || sections.peek().is_none() {
            Ok(())
        } else {
            self.write_sections(kind, sections)
        }
    }

    fn create(&self, kind: Kind) -> Result<Box<dyn Write + Send + '_>> {
        Ok(if self.wants(kind) { Box::new(self.create_rows(kind)?) } else { Box::new(std::io::sink()) })
    }

    fn set_aside(&self, bytes: Vec<u8>) -> Result<SetAside<'_>> {
        let sealed = self.worker.folder.set_aside(&bytes).map_err(|error| self.cannot_store(error))?;
        Ok(Box::new(move || sealed.into_blob().map_err(|error| self.cannot_store(error))))
    }

    fn cancelled(&self) -> bool {
        self.note_advance();
        self.stop.load(Ordering::Relaxed)
    }
}

/// Lowers the calling thread's priority. Stores, etcd and the coordinator share hosts with many tasks, need
/// little CPU, and are taken for dead if they have to queue for it.
fn yield_to_services() {
    // On Linux this affects one thread. If it is refused, the task merely competes as an equal.
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(TASK_NICENESS);
    }
}

/// Lets the calling thread run on these processors, if any are given. If that is refused, it stays on its node's.
fn allow_cores(cores: &[usize]) {
    #[cfg(target_os = "linux")]
    if !cores.is_empty() {
        let mut set = rustix::thread::CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        let _ = rustix::thread::sched_setaffinity(None, &set);
    }
}

fn stored(receipt: &Receipt) -> Vec<u8> {
    serde_json::to_vec(&StoredReceipt { format: TASK_FORMAT, receipt }).expect("a receipt is plain data")
}

fn malformed_assignment(error: StoreError) -> TaskError {
    TaskError::Malformed(format!("assignment: {error}"))
}
