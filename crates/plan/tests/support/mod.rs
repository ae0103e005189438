//! Round 0 on files in memory.

// Each test and example uses a part of this.
#![allow(dead_code)]

use cpu_time::ProcessTime;
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Mutex;

use arrow_array::RecordBatch;
use kestrel_partition::Plan;
use kestrel_search::Points;
use kestrel_task::messages::DRAFT;
use kestrel_task::{
    Files, Graph, Input, JobSpec, Kind, PlanSummary, Result, Section, Stage, StageSpec, TaskId, presample_of,
};
use rayon::prelude::*;

pub type Shelf = BTreeMap<(Kind, u32), Vec<(u32, RecordBatch)>>;

#[derive(Clone, Copy)]
pub enum Source<'a> {
    Shards(&'a (dyn Fn(u32) -> Points + Sync)),
    /// For a job too large to hold: what is sampled of each shard, and what is scanned.
    Presamples(&'a (dyn Fn(u32) -> Points + Sync), &'a (dyn Fn(u32) -> Points + Sync)),
}

struct Task<'a> {
    id: TaskId,
    graph: &'a Graph,
    shelf: &'a Mutex<Shelf>,
    source: Source<'a>,
    is_cancelled: IsCancelled<'a>,
}

/// What a task of this stage hears each time that it asks.
pub type IsCancelled<'a> = &'a (dyn Fn(Stage) -> bool + Sync);

impl Files for Task<'_> {
    fn shard(&self) -> Result<Points> {
        let (Source::Shards(shard) | Source::Presamples(_, shard)) = self.source;
        Ok(shard(self.id.index))
    }

    fn presample(&self) -> Result<Points> {
        match self.source {
            Source::Shards(shard) => Ok(presample_of(shard(self.id.index))),
            Source::Presamples(presample, _) => Ok(presample(self.id.index)),
        }
    }

    fn read(&self, kind: Kind, key: u32) -> Result<Vec<Section>> {
        let own = self.graph.get(self.id.stage).is_some_and(|spec| spec.inputs.contains(&Input::Own(kind)));
        let (first, last) = if own { (self.id.index, self.id.index) } else { (0, u32::MAX) };
        let shelf = self.shelf.lock().unwrap();
        let sections = shelf.range((kind, first)..=(kind, last)).flat_map(|(&(_, from), sections)| {
            let wanted = sections.iter().filter(|section| section.0 == key);
            wanted.map(move |section| Section { from, batch: section.1.clone() })
        });
        Ok(sections.collect())
    }

    fn read_rows(&self, _: Kind) -> Result<Option<kestrel_task::RowsFile>> {
        unreachable!("these jobs have no scores")
    }

    fn wants(&self, _: Kind) -> bool {
        true
    }

    fn write(&self, kind: Kind, sections: Vec<(u32, RecordBatch)>) -> Result<()> {
        self.shelf.lock().unwrap().insert((kind, self.id.index), sections);
        Ok(())
    }

    fn create(&self, _: Kind) -> Result<Box<dyn Write + Send + '_>> {
        unreachable!("round 0 writes no results")
    }

    fn cancelled(&self) -> bool {
        (self.is_cancelled)(self.id.stage)
    }
}

pub struct Planned {
    pub plan: Plan,
    /// The plan that was drafted beside the scan, if any.
    pub draft: Option<Plan>,
    pub summary: PlanSummary,
    pub files: Shelf,
    /// The CPU time of each stage.
    pub seconds: Vec<(Stage, f64)>,
}

pub fn run_round_zero(spec: &JobSpec, source: Source) -> Planned {
    try_round_zero(spec, source, &|_| false).unwrap()
}

fn try_round_zero(spec: &JobSpec, source: Source, is_cancelled: IsCancelled) -> Result<Planned> {
    let shelf = Mutex::new(Shelf::new());
    let graph = Graph::new(spec, None);
    let task = |stage, index| Task {
        id: TaskId { stage, index },
        graph: &graph,
        shelf: &shelf,
        source,
        is_cancelled,
    };
    let (mut summary, mut seconds) = (None, Vec::new());
    for &StageSpec { stage, idle_without, .. } in graph.stages() {
        let has = |kind, index| {
            let mut sources = graph.sources(TaskId { stage, index }, graph.spec(stage).input(kind).unwrap());
            sources.any(|source| shelf.lock().unwrap().contains_key(&(kind, source)))
        };
        let width = graph.tasks(stage);
        let busy: Vec<u32> = (0..width).filter(|&at| idle_without.is_none_or(|kind| has(kind, at))).collect();
        let start = ProcessTime::now();
        let run = |&index: &u32| kestrel_plan::run(TaskId { stage, index }, spec, &task(stage, index));
        summary = busy.par_iter().map(run).collect::<Result<Vec<_>>>()?.pop().and_then(|output| output.plan);
        seconds.push((stage, start.elapsed().as_secs_f64()));
    }
    let plan = Plan::read(&task(Stage::Route, 0)).unwrap();
    let draft = DRAFT.read_one(&task(Stage::Plan, 0), 0)?.and_then(|draft| Plan::of_tree(draft.tree));
    Ok(Planned { plan, draft, summary: summary.unwrap(), files: shelf.into_inner().unwrap(), seconds })
}

/// A job on a cluster of one-core nodes of 4 GiB, with default options.
pub fn cluster_job(dim: usize, points: u64, shards: u32, workers: u32) -> JobSpec {
    JobSpec {
        k: 20,
        dim,
        points,
        shards,
        regions: None,
        max_replication: Some(2.0),
        earlier_bytes: 0,
        segments: None,
        parts: None,
        deadline_seconds: None,
        metric: Default::default(),
        queries: None,
        insist: false,
        scores: None,
        workers,
        hosts: 0,
        host_workers_max: 0,
        rack_workers_max: 0,
        worker_threads: 1,
        worker_memory_bytes: 4 << 30,
        worker_disk_bytes: None,
        sample_rows_max: None,
        explain: false,
        has_negative_ids: false,
        is_float64: false,
        pace: None,
    }
}

/// Plans these points, cut into `spec.shards` equal shards.
pub fn plan_job(spec: &JobSpec, points: &Points) -> Planned {
    try_plan_job(spec, points).unwrap()
}

pub fn try_plan_job(spec: &JobSpec, points: &Points) -> Result<Planned> {
    plan_job_until(spec, points, &|_| false)
}

pub fn plan_job_until(spec: &JobSpec, points: &Points, is_cancelled: IsCancelled) -> Result<Planned> {
    let edge = |shard: u32| (points.len() as u64 * u64::from(shard) / u64::from(spec.shards)) as u32;
    try_round_zero(
        spec,
        Source::Shards(&|shard| points.select(&Vec::from_iter(edge(shard)..edge(shard + 1)))),
        is_cancelled,
    )
}

pub fn plan_of(points: &Points, k: usize, regions: u32) -> Planned {
    plan_job(
        &JobSpec { k, regions: Some(regions), ..cluster_job(points.dim, points.len() as u64, 3, 4) },
        points,
    )
}

/// Seeded random numbers.
pub struct Dice(u64);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    /// Uniform in [-1, 1).
    pub fn signed(&mut self) -> f64 {
        self.0 = xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes());
        (self.0 as i64 >> 11) as f64 / (1u64 << 52) as f64
    }

    /// Nearly normal, with a standard deviation of 1.
    pub fn normal(&mut self) -> f64 {
        self.signed() + self.signed() + self.signed()
    }
}
