//! How long a task should take, learnt from the tasks of its stage that have finished.
//!
//! A node's tasks take turns at its core, so a task's time here is its *service*: from its start, or
//! from the node's last success if that was later.

use kestrel_task::{Stage, TaskId, Width};

/// With too few finished tasks to compare with, a task is late after this long, plus its forecast.
const BLIND_SECONDS: f64 = 4.0;
/// No task is late sooner than this, for a second attempt has its own fixed costs.
const SLACK_SECONDS: f64 = 0.25;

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
    /// Second attempts that lost to the first.
    false_alarms: i32,
}

pub struct Pace {
    stages: Vec<StagePace>,
    shard_rows: Vec<u64>,
    region_seconds: Vec<f32>,
}

impl Pace {
    pub fn new(shard_rows: Vec<u64>) -> Pace {
        Pace { stages: vec![StagePace::default(); Stage::ALL.len()], shard_rows, region_seconds: Vec::new() }
    }

    pub fn set_forecast(&mut self, region_seconds: &[f32]) {
        self.region_seconds = region_seconds.to_vec();
    }

    /// A task's size, comparable only within its stage.
    pub fn weight(&self, task: TaskId) -> f64 {
        let weight = match task.stage.spec().width {
            Width::Shards => self.shard_rows[task.index as usize] as f64,
            Width::Regions => self.forecast(task),
            _ => 1.0,
        };
        weight.max(1e-6)
    }

    fn forecast(&self, task: TaskId) -> f64 {
        let seconds = self.region_seconds.get(task.index as usize);
        seconds
            .filter(|_| task.stage.spec().width == Width::Regions)
            .map_or(0.0, |seconds| f64::from(*seconds))
    }

    pub fn learn(&mut self, task: TaskId, service: f64) {
        let per_weight = service / self.weight(task);
        self.stages[task.stage as usize].services.add(service);
        self.stages[task.stage as usize].services_per_weight.add(per_weight);
    }

    pub fn note_false_alarm(&mut self, stage: Stage) {
        self.stages[stage as usize].false_alarms += 1;
    }

    pub fn expected(&self, task: TaskId) -> Option<f64> {
        Some(self.stages[task.stage as usize].services_per_weight.quantile(0.5)? * self.weight(task))
    }

    /// Generous, because weights say little about the later stages. Needs two tasks to go by.
    pub fn usual(&self, task: TaskId) -> Option<f64> {
        let services = &self.stages[task.stage as usize].services;
        Some(self.expected(task)?.max(services.quantile(0.75)?)).filter(|_| services.0.len() >= 2)
    }

    /// The service after which a second attempt is worth its bytes. Each false alarm raises it.
    pub fn late_after(&self, task: TaskId) -> f64 {
        let usual = self.usual(task).unwrap_or(BLIND_SECONDS + 2.0 * self.forecast(task));
        (1.5 * usual + SLACK_SECONDS) * 1.25f64.powi(self.stages[task.stage as usize].false_alarms.min(8))
    }
}

/// What a node's recent tasks took, and what they usually take.
#[derive(Debug, Default)]
pub struct Speed {
    served: f64,
    due: f64,
}

impl Speed {
    /// Returns whether the node now seems slow.
    pub fn add(&mut self, service: f64, usual: f64) -> bool {
        (self.served, self.due) = (0.5 * self.served + service, 0.5 * self.due + usual);
        self.served > 4.0 * self.due + SLACK_SECONDS
    }

    pub fn slowdown(&self) -> f64 {
        (self.served / self.due.max(1e-3)).max(1.0)
    }
}
