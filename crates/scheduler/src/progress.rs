//! What a job tells those who watch it.

use std::collections::BTreeMap;

use kestrel_task::{TaskId, Width};
use serde::Serialize;

use super::Schedule;
use super::estimate::Estimates;
use super::policy::{OVERRUN_SHARE, RESERVED_COPIES_PER_REGION};
use super::survey::{LAST_ROUND, Survey};
use crate::metrics::Report;

#[derive(Clone, Debug, Serialize)]
pub struct Progress {
    /// It never goes back.
    pub round: u8,
    /// For each round, the tasks that have run and all that are known.
    pub rounds: BTreeMap<u8, (usize, usize)>,
    /// Unknown until the plan is.
    pub seconds_left: Option<f64>,
    pub replication: f64,
    /// Slowest first.
    pub slowest_nodes: Vec<String>,
    /// Why nothing is running, if that has lasted.
    pub stalled: Option<String>,
}

impl Schedule {
    pub fn round(&self) -> u8 {
        self.round
    }

    pub fn progress(&self) -> Progress {
        let mut rounds: BTreeMap<u8, (usize, usize)> =
            (0..=LAST_ROUND).map(|round| (round, (0, 0))).collect();
        for spec in self.graph.stages() {
            let (ran, all) = self.lineage.count(spec.stage);
            let round = rounds.entry(spec.round).or_default();
            *round = (round.0 + ran, round.1 + all);
        }
        Progress {
            round: self.round,
            rounds,
            seconds_left: self.seconds_left(&self.survey),
            replication: self.metrics.replication(),
            slowest_nodes: self.slowest_nodes(),
            stalled: (self.idle_seconds > 1.0).then(|| self.stall_reason()),
        }
    }

    /// The sum over the stages of the longer of two times: that of the stage's work shared evenly, and that
    /// of its longest task. A stage waits for the one before, since most regions write to most others.
    pub(super) fn seconds_left(&self, survey: &Survey) -> Option<f64> {
        self.plan()?;
        let workers = self.nodes.ids().filter(|node| self.nodes.can_work(*node)).count().max(1);
        // Of the attempts on one node, only the oldest has had the core.
        let mut oldest = BTreeMap::new();
        for attempt in self.attempts.values().rev().filter(|attempt| attempt.cancelled.is_none()) {
            oldest.insert(attempt.node, (attempt.task, self.service(attempt)));
        }
        let served: BTreeMap<TaskId, f64> = oldest.into_values().collect();
        // Before any region's task has ended, those that outrun their forecast show that it is too short.
        let regional = served.iter().filter(|(task, _)| self.graph.region(**task).is_some());
        let (taken, due) = regional.fold((0.0, 0.0), |sum, (task, seconds)| {
            (sum.0 + seconds, sum.1 + self.estimates.seconds(*task))
        });
        let is_overrun = !self.estimates.is_measured() && taken > due;
        let scale = if is_overrun { (1.0 + OVERRUN_SHARE) * taken / due } else { 1.0 };
        let mut total = 0.0;
        for needs in survey.needs.chunk_by(|a, b| a.task.stage == b.task.stage) {
            let spec = self.graph.spec(needs[0].task.stage);
            let left = |task| {
                let expected = self.estimates.seconds(task) * if spec.is_regional() { scale } else { 1.0 };
                Estimates::remainder(expected, served.get(&task).copied().unwrap_or(0.0))
            };
            let (mut sum, mut longest) = (0.0, 0f64);
            for parts in needs.chunk_by(|a, b| self.are_siblings(a.task, b.task)) {
                let each = parts.iter().map(|need| left(need.task));
                let (seconds, largest) =
                    each.fold((0.0, 0f64), |(sum, max), part| (sum + part, max.max(part)));
                let sharers = if spec.width == Width::Parts {
                    (parts.len() as f64).min(RESERVED_COPIES_PER_REGION)
                } else {
                    1.0
                };
                (sum, longest) = (sum + seconds, longest.max(seconds / sharers).max(largest));
            }
            total += (sum / workers as f64).max(longest);
        }
        Some(total)
    }

    /// Those marked slow, then those whose tasks are overdue.
    fn slowest_nodes(&self) -> Vec<String> {
        let mut late: Vec<_> = self.attempts.values().filter(|attempt| attempt.is_late()).collect();
        late.sort_by(|a, b| b.lateness.total_cmp(&a.lateness));
        let marked = self.nodes.ids().filter(|node| self.nodes[*node].is_up && self.nodes.is_slow(*node));
        let mut names = Vec::new();
        for node in marked.chain(late.iter().map(|attempt| attempt.node)) {
            if names.len() < 5 && !names.contains(&self.nodes[node].name) {
                names.push(self.nodes[node].name.clone());
            }
        }
        names
    }

    /// Closes the account, with every attempt that has not reported counted as lost.
    pub fn report(&mut self, seconds: f64) -> Report {
        let running = std::mem::take(&mut self.attempts).into_values().map(|attempt| (attempt, seconds));
        for (attempt, end) in std::mem::take(&mut self.unreported).into_values().chain(running) {
            self.metrics.add_lost(attempt.task, self.nodes[attempt.node].name.clone(), attempt.start, end);
        }
        self.metrics.report(&self.graph, seconds, 2)
    }
}
