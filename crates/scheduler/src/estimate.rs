//! How much work each task is, from what has been timed so far.
//!
//! The plan's forecast gives only proportions, for the tasks that nothing measured resembles yet. Its scale is
//! replaced as soon as one region's task has been timed.

use std::collections::HashMap;
use std::sync::Arc;

use kestrel_task::{Graph, PlanSummary, Stage, StageSpec, TaskId, Width};

use super::policy::{
    COPY_BYTES_PER_SECOND, COPY_GUESS_BYTES, DISPATCH_SECONDS, FAMILY_DOUBT_STAGES, OVERRUN_SHARE,
    SCORING_STAGE_WEIGHT, SEARCH_SHARE,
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

/// Stages that the forecast does not tell apart: whether they are in round one, and whether they have parts.
fn family(spec: &StageSpec) -> (bool, bool) {
    (spec.round <= 1, spec.width == Width::Parts)
}

/// The seconds that tasks take on a node that is not slow.
pub struct Estimates {
    graph: Arc<Graph>,
    /// For each stage that works on regions, the forecast for each of its tasks.
    forecasts: Vec<(Stage, Vec<f64>)>,
    by_region: HashMap<(Stage, u32), Timed>,
    by_stage: HashMap<Stage, Timed>,
    /// How many times longer than its forecast each region has taken, where others have taken 1.
    surprises: HashMap<u32, f64>,
    by_family: HashMap<(bool, bool), Timed>,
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
            by_family: HashMap::new(),
            overall,
            copies: Timed { seconds: guess, forecast: guess },
        }
    }

    /// Shares each region's forecast for round one, and that for the later rounds, among their stages.
    pub fn set_forecast(&mut self, graph: Arc<Graph>, plan: &PlanSummary) {
        let regional = || graph.stages().iter().filter(|spec| spec.is_regional());
        // The stages after the last lists are stored only score them.
        let last_lists = regional().rfind(|spec| spec.outputs.iter().any(|kind| kind.scores().is_some()));
        let is_scoring = |spec: &StageSpec| last_lists.is_some_and(|last| spec.stage > last.stage);
        let weight = |spec: &StageSpec| if is_scoring(spec) { SCORING_STAGE_WEIGHT } else { 1.0 };
        let share_out = |spec: &StageSpec| {
            let (is_early, is_parted) = family(spec);
            let total = |is_parted| -> f64 {
                regional().filter(|other| family(other) == (is_early, is_parted)).map(weight).sum()
            };
            let family_share = match (total(!is_parted) > 0.0, is_parted) {
                (false, _) => 1.0,
                (_, true) => SEARCH_SHARE,
                (_, false) => 1.0 - SEARCH_SHARE,
            };
            let share = family_share * weight(spec)
                / total(is_parted)
                / f64::from(graph.tasks(spec.stage) / graph.regions());
            let seconds = if is_early { &plan.region_seconds } else { &plan.region_later_seconds };
            let of_region = |region| seconds.get(region).map_or(0.0, |seconds| f64::from(*seconds) * share);
            (
                spec.stage,
                (0..graph.tasks(spec.stage))
                    .map(|index| {
                        of_region(graph.region(TaskId { stage: spec.stage, index }).unwrap_or(0) as usize)
                            .max(DISPATCH_SECONDS)
                    })
                    .collect(),
            )
        };
        self.forecasts = regional().map(share_out).collect();
        self.graph = graph;
    }

    /// Shares a stage's forecast among its tasks by the size of their mail, now that it has all been written.
    /// The parts of one region can differ tenfold in that.
    pub fn size_by_mail(&mut self, stage: Stage, bytes: &[u64]) {
        let total: u64 = bytes.iter().sum();
        // What has been timed was measured against the forecast as it stood.
        let is_open = total > 0 && !self.by_stage.contains_key(&stage);
        if let Some((_, seconds)) = self.forecasts.iter_mut().find(|(known, _)| *known == stage && is_open) {
            let per_byte = seconds.iter().sum::<f64>() / total as f64;
            for (seconds, bytes) in seconds.iter_mut().zip(bytes.iter().chain(std::iter::repeat(&0))) {
                *seconds = (per_byte * *bytes as f64).max(DISPATCH_SECONDS);
            }
        }
    }

    /// The task's region and forecast seconds, if it works on a region.
    fn forecast(&self, task: TaskId) -> Option<(u32, f64)> {
        let (_, seconds) = self.forecasts.iter().find(|(stage, _)| *stage == task.stage)?;
        self.graph.region(task).map(|region| (region, seconds[task.index as usize]))
    }

    pub fn learn(&mut self, task: TaskId, seconds: f64) {
        let forecast = self.forecast(task);
        self.by_stage.entry(task.stage).or_default().add(seconds, forecast.map_or(1.0, |(_, due)| due));
        if let Some((region, due)) = forecast {
            self.by_region.entry((task.stage, region)).or_default().add(seconds, due);
            self.overall.add(seconds, due);
            self.by_family.entry(family(self.graph.spec(task.stage))).or_default().add(seconds, due);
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

    /// Goes by the task's closest relatives that have been timed: those of its own region and stage, else those
    /// of its stage, of its [`family`], or of any stage. All but the first are scaled by how its region has fared.
    pub fn seconds(&self, task: TaskId) -> f64 {
        let of_stage = || self.by_stage.get(&task.stage).and_then(Timed::ratio);
        let Some((region, due)) = self.forecast(task) else { return of_stage().unwrap_or(DISPATCH_SECONDS) };
        let of_region = self.by_region.get(&(task.stage, region)).and_then(Timed::ratio);
        let of_family = || {
            let overall = self.overall.ratio()?;
            let mut timed =
                self.by_family.get(&family(self.graph.spec(task.stage))).copied().unwrap_or_default();
            // The stages of a family differ, so the first to be timed must not speak for all of them.
            let doubt = FAMILY_DOUBT_STAGES * due * f64::from(self.graph.tasks(task.stage));
            timed.add(doubt * overall, doubt);
            timed.ratio()
        };
        let surprise = || self.surprises.get(&region).copied().unwrap_or(1.0);
        due * of_region.unwrap_or_else(|| of_stage().or_else(of_family).unwrap_or(1.0) * surprise())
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
