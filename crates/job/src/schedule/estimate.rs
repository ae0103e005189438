//! How much work each task is, from what has been timed so far.
//!
//! The plan's forecast gives only proportions, for the tasks that nothing measured resembles yet. Its scale is
//! replaced as soon as one region's task has been timed.

use std::collections::HashMap;
use std::sync::Arc;

use kestrel_task::{Graph, PlanSummary, Stage, StageSpec, TaskId, Width};

use super::policy::{
    COPY_BYTES_PER_SECOND, COPY_GUESS_BYTES, DISPATCH_SECONDS, OVERRUN_SHARE, SCORING_STAGE_WEIGHT,
    SEARCH_STAGE_WEIGHT,
};

/// The seconds that some tasks took, and the seconds that they were forecast to take.
#[derive(Clone, Copy, Default)]
struct Timed {
    seconds: f64,
    forecast: f64,
}

impl Timed {
    fn add(&mut self, seconds: f64, forecast: f64) {
        (self.seconds, self.forecast) = (self.seconds + seconds, self.forecast + forecast);
    }

    fn ratio(&self) -> Option<f64> {
        (self.forecast > 0.0).then(|| self.seconds / self.forecast)
    }
}

/// The seconds that tasks take on a node that is not slow.
pub struct Estimates {
    graph: Arc<Graph>,
    /// For each stage that works on regions, the forecast for one task of each region.
    forecasts: Vec<(Stage, Vec<f64>)>,
    by_region: HashMap<(Stage, u32), Timed>,
    by_stage: HashMap<Stage, Timed>,
    /// How many times longer than its forecast each region has taken, where others have taken 1.
    surprises: HashMap<u32, f64>,
    /// Every timed task that has a forecast.
    overall: Timed,
    copies: Timed,
}

impl Estimates {
    pub fn new(graph: Arc<Graph>) -> Estimates {
        let guess = COPY_GUESS_BYTES / COPY_BYTES_PER_SECOND;
        let (forecasts, by_region, by_stage, surprises, overall) = Default::default();
        Estimates {
            graph,
            forecasts,
            by_region,
            by_stage,
            surprises,
            overall,
            copies: Timed { seconds: guess, forecast: guess },
        }
    }

    /// Shares each region's forecast for round one, and that for the later rounds, among their stages.
    pub fn set_forecast(&mut self, graph: Arc<Graph>, plan: &PlanSummary) {
        let regional = || graph.stages().iter().filter(|spec| spec.is_regional());
        let weight = |spec: &StageSpec| match spec.width {
            Width::Parts => SEARCH_STAGE_WEIGHT,
            _ if spec.stage >= Stage::ScoreAsk => SCORING_STAGE_WEIGHT,
            _ => 1.0,
        };
        let share_out = |spec: &StageSpec| {
            let is_early = spec.round <= 1;
            let total: f64 = regional().filter(|other| (other.round <= 1) == is_early).map(weight).sum();
            let share = weight(spec) / total / f64::from(graph.tasks(spec.stage) / graph.regions());
            let seconds = if is_early { &plan.region_seconds } else { &plan.region_later_seconds };
            let of_region = |region| seconds.get(region).map_or(0.0, |seconds| f64::from(*seconds) * share);
            (
                spec.stage,
                (0..graph.regions() as usize).map(|region| of_region(region).max(DISPATCH_SECONDS)).collect(),
            )
        };
        self.forecasts = regional().map(share_out).collect();
        self.graph = graph;
    }

    /// The task's region and forecast seconds, if it works on a region.
    fn forecast(&self, task: TaskId) -> Option<(u32, f64)> {
        let (_, seconds) = self.forecasts.iter().find(|(stage, _)| *stage == task.stage)?;
        self.graph.region(task).map(|region| (region, seconds[region as usize]))
    }

    pub fn learn(&mut self, task: TaskId, seconds: f64) {
        let forecast = self.forecast(task);
        self.by_stage.entry(task.stage).or_default().add(seconds, forecast.map_or(1.0, |(_, due)| due));
        if let Some((region, due)) = forecast {
            self.by_region.entry((task.stage, region)).or_default().add(seconds, due);
            self.overall.add(seconds, due);
            let mut against_peers = Timed::default();
            for (stage, _) in &self.forecasts {
                if let Some((own, all)) = self.by_region.get(&(*stage, region)).zip(self.by_stage.get(stage))
                {
                    against_peers.add(own.seconds, own.forecast * all.seconds / all.forecast);
                }
            }
            self.surprises.extend(against_peers.ratio().map(|ratio| (region, ratio)));
        }
    }

    /// Goes by the task's closest relatives that have been timed: those of its own region and stage, else
    /// those of its stage, else any that have a forecast. The last two are scaled by how its region has fared.
    pub fn seconds(&self, task: TaskId) -> f64 {
        let of_stage = || self.by_stage.get(&task.stage).and_then(Timed::ratio);
        let Some((region, due)) = self.forecast(task) else { return of_stage().unwrap_or(DISPATCH_SECONDS) };
        let of_region = self.by_region.get(&(task.stage, region)).and_then(Timed::ratio);
        let surprise = || self.surprises.get(&region).copied().unwrap_or(1.0);
        due * of_region.unwrap_or_else(|| of_stage().or(self.overall.ratio()).unwrap_or(1.0) * surprise())
    }

    /// Whether any task that has a forecast has been timed.
    pub fn is_measured(&self) -> bool {
        self.overall.forecast > 0.0
    }

    /// What is left of `expected` seconds of work after `served` seconds. It is never nothing.
    pub fn remainder(expected: f64, served: f64) -> f64 {
        (expected - served).max(OVERRUN_SHARE * served.min(expected)).max(OVERRUN_SHARE * (served - expected))
    }

    pub fn learn_copy(&mut self, bytes: u64, seconds: f64) {
        self.copies.add(seconds, bytes as f64 / COPY_BYTES_PER_SECOND);
    }

    /// How long a store takes to fetch this much from one that is not slow.
    pub fn copy_seconds(&self, bytes: u64) -> f64 {
        bytes as f64 / COPY_BYTES_PER_SECOND * self.copies.seconds / self.copies.forecast
    }
}
