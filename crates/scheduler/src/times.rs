//! The one model of how long a task takes, learnt from the tasks that have finished.
//!
//! A task's time is its [service](crate::attempts::Attempt::service) on a node that is not slow and borrows no
//! cores. It is the task's *size* times a rate. The plan's forecast gives a region's tasks their sizes, and the
//! rate is measured on the most similar tasks that have run.

use std::sync::Arc;

use kestrel_task::{Graph, Input, Stage, StageSpec, Width};

use crate::needs::Need;
use crate::policy::{
    BLIND_FACTOR, BLIND_SECONDS, COPY_BYTES_PER_SECOND, COPY_GUESS_BYTES, DISPATCH_SECONDS,
    FAMILY_DOUBT_STAGES, LATE_FACTOR, LATE_FACTOR_UNPREDICTABLE, LATER_WORK_URGENCY, NEARLY_DONE_QUANTILE,
    OVERRUN_SHARE, SCORING_STAGE_WEIGHT, SEARCH_SHARE, SHORTENED_REDO_SHARE, SIFTING_SHARE, SLACK_SECONDS,
    TIMED_COPY_BYTES_MIN,
};

/// The seconds that some tasks took, and the sum of their sizes.
#[derive(Clone, Copy, Default)]
struct Timed {
    seconds: f64,
    size: f64,
}

impl Timed {
    fn add(&mut self, seconds: f64, size: f64) {
        (self.seconds, self.size) = (self.seconds + seconds, self.size + size);
    }

    fn rate(&self) -> Option<f64> {
        (self.size > 0.0).then(|| self.seconds / self.size)
    }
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

/// What has been measured of one stage.
#[derive(Clone, Default)]
struct StageTimes {
    all: Timed,
    by_region: Vec<Timed>,
    /// Of first runs only: each one's seconds, its rate, and its seconds of moving files.
    seconds: Samples,
    rates: Samples,
    transfers: Samples,
}

/// One task that was timed.
#[derive(Clone, Copy)]
pub struct Timing {
    pub need: Need,
    pub seconds: f64,
    /// Those spent fetching its inputs and storing its outputs.
    pub transfer_seconds: f64,
}

/// Numbers the groups of stages that the forecast does not tell apart: by whether they are in round one, and
/// whether they have parts.
fn family(spec: &StageSpec) -> usize {
    2 * usize::from(spec.round <= 1) + usize::from(spec.width == Width::Parts)
}

/// What is left of `expected` seconds of work after `done` seconds. It is never nothing.
pub fn remainder(expected: f64, done: f64) -> f64 {
    (expected - done).max(OVERRUN_SHARE * done.min(expected)).max(OVERRUN_SHARE * (done - expected))
}

/// Predicts the seconds of tasks and of copies.
pub struct TimeModel {
    graph: Arc<Graph>,
    shard_rows: Vec<u64>,
    threads: f64,
    /// For each region, the forecast seconds of round one, and of all later rounds.
    forecasts: Vec<[f64; 2]>,
    /// By stage and task: forecast seconds for a region's task, rows for a shard's, and else 1.
    sizes: Vec<Vec<f64>>,
    /// The stages whose sizes follow their shuffle input.
    sized_by_shuffle: Vec<Stage>,
    /// Kept so that the rates can be measured again when sizes change.
    timings: Vec<Timing>,
    stages: Vec<StageTimes>,
    families: [Timed; 4],
    /// How many times longer than its size each region has taken, where others have taken 1.
    surprises: Vec<f64>,
    copies: Timed,
}

impl TimeModel {
    /// A model for round 0, on nodes of `threads` cores.
    pub fn new(graph: Arc<Graph>, shard_rows: Vec<u64>, threads: u32) -> TimeModel {
        let (forecasts, sizes, sized_by_shuffle, timings, stages, families, surprises) = Default::default();
        let mut model = TimeModel {
            graph: Arc::clone(&graph),
            shard_rows,
            threads: f64::from(threads),
            forecasts,
            sizes,
            sized_by_shuffle,
            timings,
            stages,
            families,
            surprises,
            copies: Timed { seconds: COPY_GUESS_BYTES / COPY_BYTES_PER_SECOND, size: COPY_GUESS_BYTES },
        };
        model.set_forecast(graph, &[], &[]);
        model
    }

    /// Shares each region's CPU seconds for round one, and those for the later rounds, among their stages.
    pub fn set_forecast(&mut self, graph: Arc<Graph>, early: &[f32], later: &[f32]) {
        let seconds = |all: &[f32], region| all.get(region).map_or(0.0, |cpu| f64::from(*cpu) / self.threads);
        let regions = 0..graph.regions() as usize;
        self.forecasts = regions.map(|region| [seconds(early, region), seconds(later, region)]).collect();
        let regional = || graph.stages().iter().filter(|spec| spec.is_regional());
        // The stages after the last lists are stored only score them.
        let last_lists = regional().rfind(|spec| spec.outputs.iter().any(|kind| kind.scores().is_some()));
        let is_scoring = |spec: &StageSpec| last_lists.is_some_and(|last| spec.stage > last.stage);
        let weight = |spec: &StageSpec| if is_scoring(spec) { SCORING_STAGE_WEIGHT } else { 1.0 };
        let total = |number| regional().filter(|spec| family(spec) == number).map(weight).sum::<f64>();
        let last = graph.optional_stages().last().or(graph.stages().last());
        self.sizes = vec![Vec::new(); last.map_or(0, |spec| spec.stage as usize + 1)];
        for spec in graph.stages().iter().chain(graph.get(Stage::Lighten)) {
            let family_share = match (total(family(spec) ^ 1) > 0.0, spec.width == Width::Parts) {
                (false, _) => 1.0,
                (_, true) => SEARCH_SHARE,
                (_, false) => 1.0 - SEARCH_SHARE,
            };
            let tasks = graph.tasks_per_region(spec.stage);
            let share = family_share * weight(spec) / total(family(spec)) / f64::from(tasks);
            let size = |index: u32| match spec.width {
                Width::Shards => self.shard_rows[index as usize].max(1) as f64,
                _ if spec.is_regional() => {
                    let forecast = self.forecasts[(index / tasks) as usize][usize::from(spec.round > 1)];
                    (share * forecast).max(DISPATCH_SECONDS)
                }
                _ => 1.0,
            };
            self.sizes[spec.stage as usize] = (0..graph.tasks(spec.stage)).map(size).collect();
        }
        self.graph = graph;
        self.sized_by_shuffle.clear();
        self.measure_again();
    }

    /// Shares each region's work in a stage among its tasks by the size of their shuffle input, which can differ tenfold.
    pub fn size_by_shuffle(&mut self, stage: Stage, bytes: &[u64]) {
        if self.sized_by_shuffle.contains(&stage) {
            return;
        }
        self.sized_by_shuffle.push(stage);
        let tasks = self.graph.tasks_per_region(stage) as usize;
        for (sizes, bytes) in self.sizes[stage as usize].chunks_mut(tasks).zip(bytes.chunks(tasks)) {
            let per_byte = sizes.iter().sum::<f64>() / bytes.iter().sum::<u64>().max(1) as f64;
            for (size, bytes) in sizes.iter_mut().zip(bytes.iter().chain(std::iter::repeat(&0))) {
                *size = (per_byte * *bytes as f64).max(DISPATCH_SECONDS);
            }
        }
        self.measure_again();
    }

    fn measure_again(&mut self) {
        let regions = self.forecasts.len();
        let empty = StageTimes { by_region: vec![Timed::default(); regions], ..StageTimes::default() };
        (self.stages, self.surprises) = (vec![empty; self.sizes.len()], vec![1.0; regions]);
        self.families = Default::default();
        std::mem::take(&mut self.timings).into_iter().for_each(|timing| self.learn(timing));
    }

    /// Takes note of a task that has run on a node that is not slow.
    pub fn learn(&mut self, timing: Timing) {
        self.timings.push(timing);
        let (Timing { need, seconds, transfer_seconds }, size) = (timing, self.size(&timing.need));
        let group = self.group(&need);
        let stage = &mut self.stages[group];
        stage.all.add(seconds, size);
        if !need.is_redo {
            stage.seconds.add(seconds);
            stage.rates.add(seconds / size);
            stage.transfers.add(transfer_seconds);
        }
        let Some(region) = need.region.map(|region| region as usize) else { return };
        stage.by_region[region].add(seconds, size);
        self.families[family(self.graph.spec(need.task.stage))].add(seconds, size);
        let mut against_peers = Timed::default();
        for stage in &self.stages {
            let own = stage.by_region[region];
            against_peers.add(own.seconds, own.size * stage.all.rate().unwrap_or(0.0));
        }
        self.surprises[region] = against_peers.rate().unwrap_or(1.0);
    }

    /// The number of the stage with whose tasks this one is timed. A scout does the work of the stage that it serves, so it
    /// is timed with that. The parts that only sift take the place that it leaves.
    fn group(&self, need: &Need) -> usize {
        let scout = need.has_leads.then(|| self.graph.scouts(need.task.stage)).flatten();
        scout.map_or(need.task.stage.served(), |spec| spec.stage) as usize
    }

    /// The task's size, if it were no redo.
    fn first_size(&self, need: &Need) -> f64 {
        let share = if need.has_leads { SIFTING_SHARE } else { 1.0 };
        share * self.sizes[need.task.stage.served() as usize][need.task.index as usize]
    }

    fn size(&self, need: &Need) -> f64 {
        self.first_size(need) * if need.is_shortened && !need.has_leads { SHORTENED_REDO_SHARE } else { 1.0 }
    }

    /// The task's expected seconds. The rate is that of its own region and stage if any such task has been timed,
    /// else that of its stage, of its family, or of any stage. All but the first are scaled by how its region has fared.
    pub fn seconds(&self, need: &Need) -> f64 {
        let (stage, size) = (&self.stages[self.group(need)], self.size(need));
        let Some(region) = need.region.map(|region| region as usize) else {
            return stage.all.rate().map_or(DISPATCH_SECONDS, |rate| rate * size);
        };
        let of_family = || {
            let overall = self.overall().rate()?;
            let mut timed = self.families[family(self.graph.spec(need.task.stage))];
            // The stages of a family differ, so the first to be timed must not speak for all of them.
            let doubt =
                FAMILY_DOUBT_STAGES * size * self.sizes[need.task.stage.served() as usize].len() as f64;
            timed.add(doubt * overall, doubt);
            timed.rate()
        };
        let of_others = || stage.all.rate().or_else(of_family).unwrap_or(1.0) * self.surprises[region];
        size * stage.by_region[region].rate().unwrap_or_else(of_others)
    }

    fn overall(&self) -> Timed {
        let mut overall = Timed::default();
        self.families.iter().for_each(|family| overall.add(family.seconds, family.size));
        overall
    }

    /// The share of the region's tasks in this stage that have been timed, and the seconds that they took.
    pub fn timed_so_far(&self, stage: Stage, region: u32) -> [f32; 2] {
        let size: f64 =
            self.graph.tasks_of(stage, region).map(|at| self.sizes[stage as usize][at as usize]).sum();
        let timed = self.stages[stage as usize].by_region[region as usize];
        [(timed.size / size) as f32, timed.seconds as f32]
    }

    /// Whether any region's task has been timed. Until then the forecast's scale is untested.
    pub fn is_measured(&self) -> bool {
        self.overall().size > 0.0
    }

    /// The task's seconds at its stage's median rate, if any task of the stage has run.
    pub fn median_seconds(&self, need: &Need) -> Option<f64> {
        Some(self.stages[self.group(need)].rates.quantile(0.5)? * self.first_size(need))
    }

    /// The seconds that an ordinary task of this stage and size stays within. It needs two tasks to go by.
    pub fn usual_seconds(&self, need: &Need) -> Option<f64> {
        let seconds = &self.stages[self.group(need)].seconds;
        Some(self.median_seconds(need)?.max(seconds.quantile(0.75)?)).filter(|_| seconds.0.len() >= 2)
    }

    /// The service after which the task is late, by comparison with its stage.
    pub fn late_after(&self, need: &Need) -> f64 {
        match (self.usual_seconds(need), self.stages[self.group(need)].seconds.0.last()) {
            (Some(usual), _) if self.is_predictable(need.task.stage) => LATE_FACTOR * usual + SLACK_SECONDS,
            (Some(_), Some(longest)) => {
                LATE_FACTOR_UNPREDICTABLE * longest + self.home_share(need) + 4.0 * SLACK_SECONDS
            }
            _ => BLIND_SECONDS + BLIND_FACTOR * self.home_share(need),
        }
    }

    /// The service after which a node should be sent its next task, for that one's input to arrive as the
    /// core falls free. It errs on the late side: too late wastes one fetch's time, whereas too soon can
    /// strand a task behind one that takes twice its forecast.
    pub fn nearly_done_after(&self, need: &Need) -> f64 {
        if !self.is_predictable(need.task.stage) {
            return 0.0;
        }
        let stage = &self.stages[self.group(need)];
        let long = stage.rates.quantile(NEARLY_DONE_QUANTILE).map_or(0.0, |rate| rate * self.size(need));
        // The first tasks to finish are the quickest, and say little about the rest.
        let floor =
            if 4 * stage.seconds.0.len() >= self.forecasts.len() { 0.0 } else { self.home_share(need) };
        long.max(floor) - stage.transfers.quantile(0.5).unwrap_or(0.0) - SLACK_SECONDS
    }

    /// Its region's forecast for round one, over the region's tasks in this stage: a generous bound where
    /// nothing has been measured.
    fn home_share(&self, need: &Need) -> f64 {
        let tasks = |_| f64::from(self.graph.tasks_per_region(need.task.stage));
        need.region.map_or(0.0, |region| self.forecasts[region as usize][0] / tasks(region))
    }

    /// Whether a task's size says how long it takes. After a shuffle it does not: equal regions differ a hundredfold.
    pub fn is_predictable(&self, stage: Stage) -> bool {
        !self.graph.spec(stage).inputs.iter().any(|input| matches!(input, Input::Shuffle(_)))
    }

    /// Tasks of a stage start in descending order of this. The regions with most later work come first, so
    /// that they land on different nodes.
    pub fn urgency(&self, need: &Need) -> f64 {
        let of_region = |region| self.home_share(need) + LATER_WORK_URGENCY * self.later_seconds(region);
        need.region.map_or_else(|| self.size(need), of_region)
    }

    /// The region's forecast for all rounds after the first.
    pub fn later_seconds(&self, region: u32) -> f64 {
        self.forecasts[region as usize][1]
    }

    /// Takes note of a copy from a node that is not slow.
    pub fn learn_copy(&mut self, bytes: u64, seconds: f64) {
        if bytes >= TIMED_COPY_BYTES_MIN {
            self.copies.add(seconds, bytes as f64);
        }
    }

    /// How long a store takes to fetch this much from one that is not slow.
    pub fn copy_seconds(&self, bytes: f64) -> f64 {
        bytes * self.copies.seconds / self.copies.size
    }
}
