//! How long a task should take, learnt from the tasks of its stage that have finished.
//!
//! A node's tasks take turns at its core, so a task's time here is its *service*: from its start, or
//! from the node's last success if that was later.

use std::sync::Arc;

use kestrel_task::{Graph, Input, PlanSummary, Stage, TaskId, Width};

use super::policy::{
    BLIND_FACTOR, BLIND_SECONDS, DISPATCH_SECONDS, DOUBLINGS_MAX, FALSE_ALARM_FACTOR, LATE_FACTOR,
    LATE_FACTOR_UNPREDICTABLE, LATER_WORK_URGENCY, LOST_SHARE_MIN, NEARLY_DONE_QUANTILE, SLACK_SECONDS,
    SLOW_EVIDENCE_COUNT, SLOWDOWN_MIN, STARVED_SHARE, USUAL_SHARE_SMOOTHING,
};

/// The seconds of one successful attempt.
#[derive(Clone, Copy)]
pub struct Took {
    pub service: f64,
    /// Fetching its inputs and storing its outputs.
    pub transfers: f64,
    /// By the clock.
    pub computing: f64,
    pub cpu: f64,
}

/// Samples in ascending order.
#[derive(Clone, Default)]
struct Samples(Vec<f64>);

impl Samples {
    fn add(&mut self, value: f64) {
        self.0.insert(self.0.partition_point(|sample| *sample < value), value);
    }

    fn quantile(&self, share: f64) -> Option<f64> {
        self.0.get((self.0.len() as f64 * share) as usize).copied()
    }
}

#[derive(Clone, Default)]
struct StagePace {
    services: Samples,
    services_per_weight: Samples,
    transfers: Samples,
    /// Second attempts that lost to the first.
    false_alarms: i32,
}

pub struct Pace {
    graph: Arc<Graph>,
    stages: Vec<StagePace>,
    shard_rows: Vec<u64>,
    region_seconds: Vec<f32>,
    region_later_seconds: Vec<f32>,
    /// Over all nodes, to tell a slow node from a busy cluster.
    computing_total: f64,
    cpu_total: f64,
    /// The share of a core that busy workers have been getting lately.
    usual_share: f64,
}

impl Pace {
    pub fn new(graph: Arc<Graph>, shard_rows: Vec<u64>) -> Pace {
        Pace {
            stages: vec![StagePace::default(); stage_count(&graph)],
            graph,
            shard_rows,
            region_seconds: Vec::new(),
            region_later_seconds: Vec::new(),
            computing_total: 0.0,
            cpu_total: 0.0,
            usual_share: 0.0,
        }
    }

    pub fn set_forecast(&mut self, graph: Arc<Graph>, plan: &PlanSummary) {
        self.stages.resize(stage_count(&graph), StagePace::default());
        self.graph = graph;
        self.region_seconds.clone_from(&plan.region_seconds);
        self.region_later_seconds.clone_from(&plan.region_later_seconds);
    }

    /// Tasks of a stage start in descending order of this. The regions with most later work come first, so
    /// that they land on different nodes.
    pub fn urgency(&self, task: TaskId) -> f64 {
        let later = self.graph.region(task).map_or(0.0, |region| self.later_seconds(region));
        self.weight(task) + LATER_WORK_URGENCY * f64::from(later)
    }

    pub fn later_seconds(&self, region: u32) -> f32 {
        self.region_later_seconds.get(region as usize).copied().unwrap_or(0.0)
    }

    /// A task's size, comparable only within its stage.
    pub fn weight(&self, task: TaskId) -> f64 {
        let weight = match self.graph.spec(task.stage).width {
            Width::Shards => self.shard_rows[task.index as usize] as f64,
            Width::Regions | Width::Segments | Width::Parts => self.forecast(task),
            _ => 1.0,
        };
        weight.max(1e-6)
    }

    fn forecast(&self, task: TaskId) -> f64 {
        let seconds = self.graph.region(task).and_then(|region| self.region_seconds.get(region as usize));
        seconds.map_or(0.0, |seconds| {
            f64::from(*seconds) / f64::from(self.graph.tasks(task.stage) / self.graph.regions())
        })
    }

    pub fn learn(&mut self, task: TaskId, took: Took) {
        self.computing_total += took.computing;
        self.cpu_total += took.cpu;
        let per_weight = took.service / self.weight(task);
        let stage = &mut self.stages[task.stage as usize];
        stage.services.add(took.service);
        stage.services_per_weight.add(per_weight);
        stage.transfers.add(took.transfers);
    }

    /// The service after which a node should be sent its next task, for that one's input to arrive as the
    /// core falls free. It errs on the late side: too late wastes one fetch's time, whereas too soon can
    /// strand a task behind one that takes twice its forecast.
    pub fn nearly_done_after(&self, task: TaskId) -> f64 {
        if !self.is_predictable(task.stage) {
            return 0.0;
        }
        let stage = &self.stages[task.stage as usize];
        let long = stage
            .services_per_weight
            .quantile(NEARLY_DONE_QUANTILE)
            .map(|seconds| seconds * self.weight(task));
        let transfers = stage.transfers.quantile(0.5).unwrap_or(0.0);
        // The first tasks to finish are the quickest, and say little about the rest.
        let is_known = 4 * stage.services.0.len() >= self.region_seconds.len();
        let floor = if is_known { 0.0 } else { self.forecast(task) };
        long.unwrap_or(0.0).max(floor) - transfers - SLACK_SECONDS
    }

    /// Whether this share of a core is far below the usual. It becomes part of the usual, so that a
    /// stall of the whole cluster accuses no node for long.
    pub fn is_starved(&mut self, share: f64) -> bool {
        self.usual_share += USUAL_SHARE_SMOOTHING * (share - self.usual_share);
        share < STARVED_SHARE * self.usual_share
    }

    /// This share of a core, as a share of the usual.
    pub fn relative_share(&self, share: f64) -> f64 {
        share / self.usual_share.max(f64::MIN_POSITIVE)
    }

    pub fn note_false_alarm(&mut self, stage: Stage) {
        self.stages[stage as usize].false_alarms += 1;
    }

    pub fn expected(&self, task: TaskId) -> Option<f64> {
        Some(self.stages[task.stage as usize].services_per_weight.quantile(0.5)? * self.weight(task))
    }

    /// Needs two tasks to go by.
    fn usual(&self, task: TaskId) -> Option<f64> {
        let services = &self.stages[task.stage as usize].services;
        Some(self.expected(task)?.max(services.quantile(0.75)?)).filter(|_| services.0.len() >= 2)
    }

    /// The computing that an ordinary node would have needed for this much work.
    pub fn due(&self, task: TaskId, cpu_seconds: f64) -> Option<f64> {
        let usual = self.usual(task)?;
        let by_cpu = cpu_seconds * self.computing_total / self.cpu_total.max(1e-6) + DISPATCH_SECONDS;
        Some(if self.is_predictable(task.stage) { by_cpu.min(usual) } else { by_cpu })
    }

    /// The service after which a second attempt is worth its bytes. Each false alarm raises it.
    pub fn late_after(&self, task: TaskId) -> f64 {
        let stage = &self.stages[task.stage as usize];
        let limit = match (self.usual(task), stage.services.0.last()) {
            (Some(usual), _) if self.is_predictable(task.stage) => LATE_FACTOR * usual + SLACK_SECONDS,
            (Some(_), Some(longest)) => {
                LATE_FACTOR_UNPREDICTABLE * longest + self.forecast(task) + 4.0 * SLACK_SECONDS
            }
            _ => BLIND_SECONDS + BLIND_FACTOR * self.forecast(task),
        };
        limit * FALSE_ALARM_FACTOR.powi(stage.false_alarms.min(DOUBLINGS_MAX))
    }

    /// How much mail a task gets depends on its neighbours: tasks of equal weight differ a hundredfold.
    fn is_predictable(&self, stage: Stage) -> bool {
        !self.graph.spec(stage).inputs.iter().any(|input| matches!(input, Input::Mail(_)))
    }
}

/// The length of a table that is indexed by stage.
fn stage_count(graph: &Graph) -> usize {
    graph.stages().last().map_or(0, |spec| spec.stage as usize + 1)
}

/// The evidence that a node is slow.
#[derive(Debug, Default)]
pub struct Speed {
    /// Its latest run of slow tasks: how many, what they took, and what they should have taken.
    slow_tasks: u32,
    served: f64,
    due: f64,
    /// When its worker last told its meters, and their CPU and computing time.
    pub reading: Option<[f64; 3]>,
    starved_readings: u32,
    /// Its share of a core at the last reading in which it computed, as a share of the usual.
    pub relative_share: Option<f64>,
}

impl Speed {
    /// Returns whether the node now seems slow. One slow task proves nothing.
    pub fn add(&mut self, computing: f64, due: f64, now: f64) -> bool {
        self.slow_tasks += u32::from(computing > SLOWDOWN_MIN * due);
        (self.served, self.due) = (self.served + computing, self.due + due);
        if self.served <= SLOWDOWN_MIN * self.due {
            (self.slow_tasks, self.served, self.due) = (0, 0.0, 0.0);
        }
        self.slow_tasks >= SLOW_EVIDENCE_COUNT
            && self.served > self.due + (2.0 * SLACK_SECONDS).max(LOST_SHARE_MIN * now)
    }

    /// Returns whether the node now seems slow.
    pub fn add_reading(&mut self, is_starved: bool) -> bool {
        self.starved_readings = if is_starved { self.starved_readings + 1 } else { 0 };
        self.is_starved()
    }

    pub fn is_starved(&self) -> bool {
        self.starved_readings >= SLOW_EVIDENCE_COUNT
    }

    /// How many times longer than usual its tasks have lately taken, if they have been slow.
    pub fn slowdown(&self) -> f64 {
        if self.slow_tasks >= SLOW_EVIDENCE_COUNT { self.served / self.due } else { 1.0 }
    }
}
