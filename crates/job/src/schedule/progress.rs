//! What a job tells those who watch it.

use std::collections::BTreeMap;

use kestrel_task::{StageSpec, TaskId};
use serde::Serialize;

use super::Schedule;
use super::survey::LAST_ROUND;
use crate::tally::Report;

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
            seconds_left: self.seconds_left(),
            replication: self.tally.replication(),
            slowest_nodes: self.slowest_nodes(),
            stalled: (self.idle_seconds > 1.0).then(|| self.stall_reason()),
        }
    }

    /// The plan's forecast, or the work that is known to remain if that is more.
    fn seconds_left(&self) -> Option<f64> {
        let forecast = self.tally.plan()?.chosen.seconds - (self.now - self.planned_at?);
        let workers = self.nodes.ids().filter(|node| self.nodes.can_work(*node)).count().max(1);
        let stage_left = |&StageSpec { stage, .. }: &StageSpec| {
            let (ran, all) = self.lineage.count(stage);
            let tasks = (0..all as u32).filter_map(|index| self.pace.expected(TaskId { stage, index }));
            tasks.sum::<f64>() * (all - ran) as f64 / all.max(1) as f64
        };
        Some(forecast.max(self.graph.stages().iter().map(stage_left).sum::<f64>() / workers as f64).max(0.0))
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
            self.tally.add_lost(attempt.task, self.nodes[attempt.node].name.clone(), attempt.start, end);
        }
        self.tally.report(&self.graph, seconds, 2)
    }
}
