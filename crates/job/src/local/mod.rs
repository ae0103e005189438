//! A whole job in one process: the tasks that a cluster would run, a stage at a time, on one pool.
//!
//! Tasks see only their own inputs here too, and their files are counted at the size that a store
//! would give them, so the report's replication is what that many machines would exchange.

mod budget;
mod files;
mod shelf;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use cpu_time::ProcessTime;
use kestrel_tables::Input as Dataset;
use kestrel_task::{FileId, Input, JobSpec, PlanSummary, Result, Scoring, Stage, TaskError, TaskId, Width};
use serde::{Deserialize, Serialize};

use crate::protocol::Receipt;
use crate::tally::{Report, Tally};
use budget::Budget;
use files::TaskFiles;
use shelf::Shelf;

#[derive(Clone, Debug, Deserialize)]
pub struct Options {
    pub k: usize,
    pub regions: Option<u32>,
    pub max_replication: Option<f64>,
    pub deadline_seconds: Option<f64>,
    #[serde(default)]
    pub scores: Option<Scoring>,
    pub threads: usize,
    pub memory_bytes: u64,
    pub disk_bytes: Option<u64>,
    /// Chosen from the input and the memory, unless it is set.
    pub shard_rows: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Event<'a> {
    /// Before any point moves.
    Planned(&'a PlanSummary),
    /// When a stage starts, and as each of its tasks ends.
    Progress { round: u8, stage: Stage, done: usize, tasks: usize },
}

/// Writes the result's Parquet files into `folder`, where scratch files also lie while it runs.
pub fn run(
    input: &Dataset,
    options: &Options,
    folder: &Path,
    observe: &(dyn Fn(Event) + Sync),
    cancelled: &AtomicBool,
) -> Result<Report> {
    let budget = Budget::new(input, options);
    let shards = input.cut(budget.shards);
    let spec = JobSpec {
        k: options.k,
        dim: input.dim(),
        points: input.rows(),
        shards: shards.len() as u32,
        regions: options.regions,
        max_replication: options.max_replication,
        deadline_seconds: options.deadline_seconds,
        scores: options.scores,
        workers: 1,
        worker_threads: budget.threads as u32,
        worker_memory_bytes: budget.task_bytes,
        worker_disk_bytes: options.disk_bytes,
        explain: false,
    };
    let pool =
        rayon::ThreadPoolBuilder::new().num_threads(budget.threads as usize).stack_size(STACK_BYTES).build();
    let pool = pool.map_err(|error| TaskError::BadInput(format!("{error}; ask for fewer threads")))?;
    let shelf = Shelf::new(folder, budget.shelf_bytes);
    let (started, failed) = (Instant::now(), AtomicBool::new(false));
    let job = Job { input, shards, spec, folder, shelf, budget, pool, started, observe, cancelled, failed };

    let mut tally = Tally::new(job.spec.clone());
    for &stage in Stage::ALL {
        for receipt in job.run_stage(stage, tally.plan())? {
            tally.add(&receipt);
            receipt
                .outcome
                .iter()
                .flat_map(|facts| &facts.plan)
                .for_each(|plan| observe(Event::Planned(plan)));
        }
    }
    if tally.rows() != input.rows() {
        return Err(TaskError::Malformed(format!(
            "result: {} rows for {} points",
            tally.rows(),
            input.rows()
        )));
    }
    Ok(tally.report(started.elapsed().as_secs_f64(), 1))
}

/// A thread that waits for its task's subtasks may start another task on the same stack.
const STACK_BYTES: usize = 16 << 20;

struct Job<'a> {
    input: &'a Dataset,
    shards: Vec<Range<u64>>,
    spec: JobSpec,
    folder: &'a Path,
    shelf: Shelf,
    budget: Budget,
    pool: rayon::ThreadPool,
    started: Instant,
    observe: &'a (dyn Fn(Event) + Sync),
    cancelled: &'a AtomicBool,
    failed: AtomicBool,
}

impl Job<'_> {
    fn is_stopping(&self) -> bool {
        self.cancelled.load(Relaxed) || self.failed.load(Relaxed)
    }

    /// Returns receipts of success, in the order of their tasks.
    fn run_stage(&self, stage: Stage, plan: Option<&PlanSummary>) -> Result<Vec<Receipt>> {
        let (tasks, cpu_before) = (self.tasks(stage, plan), ProcessTime::now());
        let round = stage.spec().round;
        let report = |done| (self.observe)(Event::Progress { round, stage, done, tasks: tasks.len() });
        let is_alone =
            stage.spec().width == Width::Regions && plan.is_some_and(|plan| plan.chosen.regions == 1);
        report(0);

        let (queue, receipts) = (Mutex::new(tasks.iter()), Mutex::new(Vec::new()));
        let next = || queue.lock().unwrap().next().filter(|_| !self.is_stopping());
        // The lanes wait outside the pool. Inside it, a thread that was waiting for a subtask could
        // take up a whole lane, and hold its own task back until the end of the stage.
        let lane = || {
            while let Some(&task) = next() {
                let receipt = self.pool.install(|| self.run_task(task, is_alone));
                let mut receipts = receipts.lock().unwrap();
                receipts.push(receipt);
                report(receipts.len());
            }
        };
        std::thread::scope(|scope| {
            (1..self.budget.tasks_at_once(stage, plan).min(tasks.len()))
                .for_each(|_| drop(scope.spawn(lane)));
            lane();
        });
        let mut receipts: Vec<Receipt> = receipts.into_inner().unwrap();
        receipts.sort_by_key(|receipt| receipt.task);
        self.check(&receipts)?;
        last_inputs(stage).for_each(|input| self.shelf.discard(input.kind(), ..));

        // Tasks borrow each other's threads, so the stage's time is shared out by their lengths.
        let seconds: f64 = receipts.iter().map(|receipt| receipt.seconds).sum();
        let busy_threads = cpu_before.elapsed().as_secs_f64() / seconds.max(f64::MIN_POSITIVE);
        receipts.iter_mut().for_each(|receipt| receipt.cpu_seconds = receipt.seconds * busy_threads);
        Ok(receipts)
    }

    /// Those that have something to do, the longest first.
    fn tasks(&self, stage: Stage, plan: Option<&PlanSummary>) -> Vec<TaskId> {
        let mut indices: Vec<u32> = match stage.spec().width {
            Width::Fixed(count) => (0..count).collect(),
            Width::Shards => (0..self.spec.shards).collect(),
            Width::IdBuckets => (0..self.spec.id_buckets()).collect(),
            Width::Regions => {
                let plan = plan.expect("regions come after the plan");
                let seconds = |&region: &u32| plan.region_seconds[region as usize];
                let mut regions: Vec<u32> = (0..plan.chosen.regions).collect();
                regions.sort_by(|a, b| seconds(b).total_cmp(&seconds(a)));
                regions
            }
        };
        if let Some(kind) = stage.spec().idle_without {
            indices.retain(|&index| !self.shelf.inputs(TaskId { stage, index }, kind).is_empty());
        }
        indices.into_iter().map(|index| TaskId { stage, index }).collect()
    }

    fn run_task(&self, task: TaskId, is_alone: bool) -> Receipt {
        let (files, start) = (TaskFiles::new(self, task, is_alone), self.started.elapsed().as_secs_f64());
        let outcome = catch_unwind(AssertUnwindSafe(|| kestrel_rounds::run(task, &self.spec, &files)))
            .unwrap_or_else(|_| {
                Err(TaskError::Malformed(format!("state in {task}: this is a bug in Kestrel")))
            })
            .and_then(|facts| self.attach_scores(task).map(|()| facts));
        self.failed.fetch_or(outcome.is_err(), Relaxed);
        for input in last_inputs(task.stage) {
            if let Input::Own(kind) = input {
                self.shelf.discard(kind, task.index..=task.index);
            }
        }
        let (written, read) = files.into_traffic();
        Receipt {
            waits: Default::default(),
            task,
            attempt: 0,
            wanted: task.stage.spec().outputs.to_vec(),
            start,
            node: "local".into(),
            outcome,
            written,
            read,
            unreachable: Vec::new(),
            missing: Vec::new(),
            seconds: self.started.elapsed().as_secs_f64() - start,
            cpu_seconds: 0.0,
            disk_free_bytes: None,
        }
    }

    /// A user's folder has the scores in the same files as the lists.
    fn attach_scores(&self, task: TaskId) -> Result<()> {
        let outputs = if self.spec.scores.is_some() { task.stage.spec().outputs } else { &[] };
        let kinds = Stage::ALL.iter().flat_map(|stage| stage.spec().outputs);
        kinds
            .filter(|kind| kind.scores().is_some_and(|scores| outputs.contains(&scores)))
            .try_for_each(|&kind| files::attach_scores(self.folder, FileId { kind, index: task.index }))
    }

    /// Fails with the first error that did not merely follow from another.
    fn check(&self, receipts: &[Receipt]) -> Result<()> {
        let mut errors = receipts.iter().filter_map(|receipt| receipt.outcome.as_ref().err());
        match errors.find(|error| **error != TaskError::Cancelled) {
            Some(&TaskError::RepeatedId { id, shards }) => {
                let holders = (0..).zip(&self.shards).filter(|(shard, _)| shards.contains(shard));
                let ranges: Vec<_> = holders.map(|(_, rows)| rows.clone()).collect();
                Err(self.input.repeated_id(id, &ranges).into())
            }
            Some(error) => Err(error.clone()),
            None if self.is_stopping() => Err(TaskError::Cancelled),
            None => Ok(()),
        }
    }
}

/// The inputs of `stage` that no later stage reads.
fn last_inputs(stage: Stage) -> impl Iterator<Item = Input> {
    let later = move || Stage::ALL.iter().filter(move |&&other| other > stage).flat_map(|s| s.spec().inputs);
    stage.spec().inputs.iter().copied().filter(move |&input| later().all(|&read| read.kind() != input.kind()))
}
