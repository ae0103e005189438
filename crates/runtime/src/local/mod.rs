//! A whole job in one process: the tasks that a cluster would run, a stage at a time, on one pool.
//!
//! Tasks see only their own inputs here too, and their files are counted at the size that a store
//! would give them, so the report's replication is what that many machines would exchange.

mod budget;
mod files;
mod matrices;
mod pages;
mod scratch;
mod unplanned;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use cpu_time::ProcessTime;
use kestrel_tables::Input as Dataset;
use kestrel_task::{
    FileId, Graph, Input, JobSpec, Kind, PlanSummary, QuerySet, Result, Scoring, Stage, TaskError, TaskId,
    TaskOutput,
};
use rayon::{ThreadPool, ThreadPoolBuilder};
use serde::{Deserialize, Serialize};

use crate::cache::Cache;
use budget::MemoryBudget;
use files::TaskFiles;
use kestrel_scheduler::metrics::{Metrics, Report};
use kestrel_scheduler::protocol::Receipt;
pub use matrices::Matrices;
use scratch::Scratch;

/// What the caller chooses. The job's [`JobSpec`] is made from this and the input.
#[derive(Clone, Debug, Deserialize)]
pub struct Options {
    /// How many neighbours to find.
    pub k: usize,
    /// See [`JobSpec::regions`].
    pub regions: Option<u32>,
    /// See [`JobSpec::segments`].
    #[serde(default)]
    pub segments: Option<u32>,
    /// See [`JobSpec::parts`].
    #[serde(default)]
    pub parts: Option<u32>,
    /// The limit on replication. `None` is no limit.
    pub max_replication: Option<f64>,
    /// See [`JobSpec::deadline_seconds`].
    pub deadline_seconds: Option<f64>,
    /// Run the best plan even if it is forecast not to fit memory or disk.
    #[serde(default)]
    pub insist: bool,
    /// Whether to compute outlier scores too, and how.
    #[serde(default)]
    pub scores: Option<Scoring>,
    /// The most threads to use.
    pub threads: usize,
    /// The memory that the whole process should keep within.
    pub memory_bytes: u64,
    /// Whether the user gave no limit. The default leaves as much again unused, so the planner's sample may pass it.
    #[serde(default)]
    pub is_memory_default: bool,
    /// The disk that is free for scratch files and the result, if that is known.
    pub disk_bytes: Option<u64>,
    /// Chosen from the input and the memory, unless it is set.
    pub shard_rows: Option<u64>,
}

/// What a running job tells its caller, to be shown to a person.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Event<'a> {
    /// Before any point moves.
    Planned(&'a PlanSummary),
    /// When a stage starts, and as each of its tasks ends.
    Progress {
        /// The round that the stage belongs to.
        round: u8,
        /// The stage that is running.
        stage: Stage,
        /// How many of its tasks have ended.
        done: usize,
        /// How many it has.
        tasks: usize,
    },
    /// As a task of the current stage gets on with its search.
    Searched {
        /// The task's index.
        task: u32,
        /// How much of its search is done.
        percent: u8,
    },
}

/// How many threads a job's pool should have: fewer than were asked for, if memory is too short for them all.
pub fn threads(input: &Dataset, options: &Options) -> usize {
    MemoryBudget::new(input, options).threads as usize
}

/// Starts threads that can run a job's tasks.
pub fn new_pool(threads: usize) -> Result<ThreadPool> {
    let pool = ThreadPoolBuilder::new().num_threads(threads).stack_size(STACK_BYTES).build();
    pool.map_err(|error| TaskError::BadInput(format!("{error}; ask for fewer threads")))
}

/// Writes the result's Parquet files into `folder`, where scratch files also lie while it runs.
/// With `matrices`, the rows go there instead, and there can be no scores, which are computed from the files.
/// `folder` is then made only if a scratch file needs it. The caller must not be one of the [`threads`] of `pool`.
pub fn run(
    (input, queries): (&Dataset, Option<&Dataset>),
    options: &Options,
    pool: &ThreadPool,
    folder: &Path,
    matrices: Option<&Matrices>,
    observe: &(dyn Fn(Event) + Sync),
    cancelled: &AtomicBool,
) -> Result<Report> {
    assert!(matrices.is_none() || options.scores.is_none(), "scores need the rows in files");
    let mut budget = MemoryBudget::new(input, options);
    let mut spec = JobSpec {
        k: options.k,
        dim: input.dim(),
        points: input.rows(),
        metric: input.metric(),
        has_negative_ids: [input].into_iter().chain(queries).any(Dataset::has_negative_ids),
        is_float64: [input].into_iter().chain(queries).any(Dataset::is_float64),
        shards: 0,
        queries: queries.map(|queries| QuerySet { rows: queries.rows(), first_shard: 0 }),
        regions: options.regions,
        segments: options.segments,
        parts: options.parts,
        max_replication: options.max_replication,
        earlier_bytes: 0,
        deadline_seconds: options.deadline_seconds,
        insist: options.insist,
        scores: options.scores,
        workers: 1,
        hosts: 0,
        host_workers_max: 0,
        rack_workers_max: 0,
        worker_threads: budget.threads as u32,
        worker_memory_bytes: budget.task_bytes,
        sample_rows_max: None,
        worker_disk_bytes: options.disk_bytes,
        explain: false,
        pace: None,
    };
    if !options.insist {
        check_memory(input, queries, options, &spec)?;
    }
    let mut shards = Vec::from_iter(input.cut(budget.shards).into_iter().map(|rows| (input, rows)));
    spec.queries = spec.queries.map(|queries| QuerySet { first_shard: shards.len() as u32, ..queries });
    if let Some(queries) = queries {
        assert!(
            options.scores.is_none() && (queries.dim(), queries.metric()) == (input.dim(), input.metric())
        );
        let count = budget.add_input(queries, options);
        shards.extend(queries.cut(count).into_iter().map(|rows| (queries, rows)));
    }
    spec.shards = shards.len() as u32;
    spec.sample_rows_max =
        Some(kestrel_rounds::sample_rows_max(&kestrel_rounds::as_planned(&spec), budget.planning_bytes));
    let scratch = Scratch::new(folder, budget.shelf_bytes);
    let (started, failed) = (Instant::now(), AtomicBool::new(false));
    let cache = Cache::default();
    let is_unplanned = spec.is_float64 || matrices.is_some() && kestrel_rounds::needs_no_plan(&spec);
    let job = Job {
        unplanned: is_unplanned.then_some((input, queries)),
        shards,
        spec,
        folder,
        matrices,
        scratch,
        cache,
        budget,
        pool,
        started,
        observe,
        cancelled,
        failed,
    };

    let mut metrics = Metrics::new(job.spec.clone());
    let graph_of = |plan: Option<&PlanSummary>| {
        if is_unplanned { unplanned::graph(&job.spec) } else { Graph::new(&job.spec, plan) }
    };
    let (mut graph, mut stages_run) = (graph_of(None), 0);
    while let Some(stage) = graph.stages().get(stages_run).map(|spec| spec.stage) {
        stages_run += 1;
        for scouts in forced_scouts(&graph, stage) {
            job.run_stage(&graph, scouts, metrics.plan())?.iter().for_each(|receipt| metrics.add(receipt));
        }
        for receipt in job.run_stage(&graph, stage, metrics.plan())? {
            metrics.add(&receipt);
            if let Some(plan) = receipt.outcome.iter().find_map(|output| output.plan.as_ref()) {
                observe(Event::Planned(plan));
                graph = graph_of(Some(plan));
            }
        }
    }
    if metrics.rows() != job.spec.result_rows() {
        return Err(TaskError::Malformed(format!(
            "result: {} rows of {}",
            metrics.rows(),
            job.spec.result_rows()
        )));
    }
    Ok(metrics.report(&graph, started.elapsed().as_secs_f64(), 1))
}

/// The optional stages to run before `stage`. There are none unless `KESTREL_SCOUTS` is set, which is for tests and fuzzers:
/// in one process scouts only add work, about a fifth. See `journal/designs/light-copies.md`.
fn forced_scouts(graph: &Graph, stage: Stage) -> Vec<Stage> {
    let scouts = graph.scouts(stage).filter(|_| std::env::var_os("KESTREL_SCOUTS").is_some());
    let lighten = scouts.filter(|_| stage == Stage::Search).map(|_| Stage::Lighten);
    lighten.into_iter().chain(scouts.map(|spec| spec.stage)).collect()
}

/// Refuses a limit that is too small to plan the job in, and names one that will do.
fn check_memory(input: &Dataset, queries: Option<&Dataset>, options: &Options, spec: &JobSpec) -> Result<()> {
    let for_width = queries.into_iter().chain([input]).map(budget::memory_bytes_min).max().unwrap_or(0);
    let holds_sample =
        options.is_memory_default || budget::can_plan_with(input, options, spec, options.memory_bytes);
    if options.memory_bytes >= for_width && holds_sample {
        return Ok(());
    }
    let needed = budget::memory_bytes_to_plan(input, options, spec, for_width.max(options.memory_bytes));
    Err(TaskError::BadInput(format!(
        "{} vectors of {} dimensions need {} MiB of memory or more, but {} MiB is allowed. To run it anyway, pass --insist",
        input.rows(),
        input.dim(),
        needed.div_ceil(1 << 20),
        options.memory_bytes >> 20
    )))
}

/// A thread that waits for its task's subtasks may start another task on the same stack.
const STACK_BYTES: usize = 16 << 20;

struct Job<'a, 'm> {
    /// Each shard's input, which is the points or the queries, and its rows there.
    shards: Vec<(&'a Dataset, Range<u64>)>,
    /// The points and any queries, if one task searches them without a plan.
    unplanned: Option<(&'a Dataset, Option<&'a Dataset>)>,
    spec: JobSpec,
    folder: &'a Path,
    matrices: Option<&'a Matrices<'m>>,
    scratch: Scratch,
    cache: Cache,
    budget: MemoryBudget,
    pool: &'a ThreadPool,
    started: Instant,
    observe: &'a (dyn Fn(Event) + Sync),
    cancelled: &'a AtomicBool,
    failed: AtomicBool,
}

impl Job<'_, '_> {
    fn is_stopping(&self) -> bool {
        self.cancelled.load(Relaxed) || self.failed.load(Relaxed)
    }

    /// Returns receipts of success, in the order of their tasks.
    fn run_stage(&self, graph: &Graph, stage: Stage, plan: Option<&PlanSummary>) -> Result<Vec<Receipt>> {
        let (tasks, cpu_before) = (self.tasks(graph, stage, plan), ProcessTime::now());
        let (round, width) = (graph.spec(stage).round, graph.spec(stage).width);
        let report = |done| (self.observe)(Event::Progress { round, stage, done, tasks: tasks.len() });
        report(0);

        // One lane runs all the parts of a region, so that they decode its files once.
        let is_same_region =
            |a: &TaskId, b: &TaskId| graph.region(*a).is_some_and(|a| graph.region(*b) == Some(a));
        let groups: Vec<_> = tasks.chunk_by(is_same_region).collect();
        let lanes = self.budget.tasks_at_once(width, plan);
        // A region's decoded files stay for the next stage only if all regions fit in memory at once.
        let is_cache_kept =
            graph.regions() as usize <= lanes || plan.is_some_and(|plan| self.budget.keeps_all_indexes(plan));
        // Tasks size their buffers by the memory that they are told of, so those that run together share it out.
        let worker_memory_bytes = self.budget.task_bytes / lanes.min(groups.len()).max(1) as u64;
        let spec = JobSpec { worker_memory_bytes, ..self.spec.clone() };
        let (queue, receipts) = (Mutex::new(groups.iter()), Mutex::new(Vec::new()));
        let next = || queue.lock().unwrap().next();
        // The lanes wait outside the pool. Inside it, a thread that was waiting for a subtask could
        // take up a whole lane, and hold its own task back until the end of the stage.
        let lane = || {
            while let Some(group) = next() {
                for &task in group.iter().take_while(|_| !self.is_stopping()) {
                    let receipt = self.pool.install(|| self.run_task(graph, &spec, task));
                    let mut receipts = receipts.lock().unwrap();
                    receipts.push(receipt);
                    report(receipts.len());
                }
                let region = graph.region(group[0]);
                if region.is_none() || !is_cache_kept {
                    let is_its = |file: &FileId| {
                        let stage = graph.producer(file.kind).map_or(stage, |spec| spec.stage);
                        graph.region(TaskId { stage, index: file.index }) == region
                    };
                    self.cache.retain(|(_, file)| !is_its(file));
                }
            }
        };
        std::thread::scope(|scope| {
            (1..lanes.min(groups.len())).for_each(|_| drop(scope.spawn(lane)));
            lane();
        });
        let mut receipts: Vec<Receipt> = receipts.into_inner().unwrap();
        receipts.sort_by_key(|receipt| receipt.task);
        self.check(&receipts)?;
        for input in last_inputs(graph, stage) {
            self.scratch.discard(input.kind(), ..);
            self.cache.retain(|(_, file)| file.kind != input.kind());
        }

        // Tasks borrow each other's threads, so the stage's time is shared out by their lengths.
        let seconds: f64 = receipts.iter().map(|receipt| receipt.seconds).sum();
        let busy_threads = cpu_before.elapsed().as_secs_f64() / seconds.max(f64::MIN_POSITIVE);
        receipts.iter_mut().for_each(|receipt| receipt.cpu_seconds = receipt.seconds * busy_threads);
        Ok(receipts)
    }

    /// Those that have something to do, the longest first.
    fn tasks(&self, graph: &Graph, stage: Stage, plan: Option<&PlanSummary>) -> Vec<TaskId> {
        let mut tasks: Vec<_> = (0..graph.tasks(stage)).map(|index| TaskId { stage, index }).collect();
        let seconds = |task: &TaskId| {
            plan.zip(graph.region(*task)).map_or(0.0, |(plan, region)| plan.region_seconds[region as usize])
        };
        tasks.sort_by(|a, b| seconds(b).total_cmp(&seconds(a)));
        if let Some(kind) = graph.spec(stage).idle_without {
            tasks.retain(|&task| !self.scratch.inputs(graph, task, kind).is_empty());
        }
        tasks
    }

    fn run_task(&self, graph: &Graph, spec: &JobSpec, task: TaskId) -> Receipt {
        let (files, start) = (TaskFiles::new(self, graph, task), self.started.elapsed().as_secs_f64());
        let run = || match self.unplanned.filter(|_| task.stage == Stage::Home) {
            Some((points, queries)) => kestrel_rounds::search_unplanned(spec, &files, points, queries)
                .map(|output| TaskOutput { plan: Some(unplanned::plan()), ..output }),
            None => kestrel_rounds::run(task, spec, &files),
        };
        let outcome = catch_unwind(AssertUnwindSafe(run))
            .unwrap_or_else(|_| {
                Err(TaskError::Malformed(format!("state in {task}: this is a bug in Kestrel")))
            })
            .and_then(|output| self.attach_scores(graph, task).map(|()| output));
        self.failed.fetch_or(outcome.is_err(), Relaxed);
        for input in last_inputs(graph, task.stage) {
            if let Input::Own(kind) | Input::Parts(kind) = input {
                self.scratch.discard(kind, graph.sources(task, input));
            }
        }
        let (written, read) = files.into_traffic();
        Receipt {
            plan_checksum: None,
            waits: Default::default(),
            task,
            attempt: 0,
            wanted: graph.spec(task.stage).outputs.clone(),
            start,
            node: "local".into(),
            outcome,
            written,
            read,
            kept: Vec::new(),
            reused: Vec::new(),
            unreachable: Vec::new(),
            missing: Vec::new(),
            seconds: self.started.elapsed().as_secs_f64() - start,
            cpu_seconds: 0.0,
            disk_free_bytes: None,
        }
    }

    /// A user's folder has the scores in the same files as the lists.
    fn attach_scores(&self, graph: &Graph, task: TaskId) -> Result<()> {
        let outputs = if self.spec.scores.is_some() { &graph.spec(task.stage).outputs[..] } else { &[] };
        graph
            .kinds()
            .filter(|kind| kind.scores().is_some_and(|scores| outputs.contains(&scores)))
            .try_for_each(|kind| files::attach_scores(self.folder, FileId { kind, index: task.index }))
    }

    /// Fails with the first error that did not merely follow from another.
    fn check(&self, receipts: &[Receipt]) -> Result<()> {
        let mut errors = receipts.iter().filter_map(|receipt| receipt.outcome.as_ref().err());
        match errors.find(|error| **error != TaskError::Cancelled) {
            Some(&TaskError::RepeatedId { id, shards }) => {
                let holders = (0..).zip(&self.shards).filter(|(shard, _)| shards.contains(shard));
                let ranges: Vec<_> = holders.map(|(_, (_, rows))| rows.clone()).collect();
                Err(self.shards[shards[0] as usize].0.repeated_id(id, &ranges).into())
            }
            Some(error) => Err(error.clone()),
            None if self.is_stopping() => Err(TaskError::Cancelled),
            None => Ok(()),
        }
    }
}

/// The inputs of `stage` that no later stage reads.
fn last_inputs(graph: &Graph, stage: Stage) -> impl Iterator<Item = Input> {
    // The optional stages are listed last, but run in between.
    let is_required = graph.stages().iter().any(|spec| spec.stage == stage);
    let is_last = move |input: &Input| match input.kind() {
        Kind::LightCopy => stage == Stage::ScoutMatch,
        kind => is_required && graph.readers(kind).all(|reader| reader.stage <= stage),
    };
    graph.spec(stage).inputs.iter().copied().filter(is_last)
}
