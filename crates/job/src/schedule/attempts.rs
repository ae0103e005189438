//! The attempts in flight, and what each one's end teaches.

use std::sync::Arc;

use kestrel_task::{FileId, TaskError, TaskId};

use super::lineage::Contradiction;
use super::pace::Took;
use super::survey::Survey;
use super::{Action, Failure, Schedule};
use crate::protocol::{AttemptId, NodeId, Receipt, Waits};

/// A task that fails this often fails its job. Single faults come nowhere near it.
const FAILURES_MAX: u32 = 16;
/// An attempt this old and this late is stopped, even if no node is free to race it.
const HUNG_SECONDS: f64 = 600.0;
const HUNG_LATENESS: f64 = 50.0;

pub struct Attempt {
    pub task: TaskId,
    pub node: NodeId,
    pub start: f64,
    /// Above 1, it is late.
    pub lateness: f64,
    pub is_redo: bool,
    /// Started to race a late attempt.
    pub is_second: bool,
    /// When it was told to stop. It keeps its slot until it does, and its receipt still counts.
    pub cancelled: Option<f64>,
}

impl Attempt {
    pub fn is_late(&self) -> bool {
        self.lateness > 1.0
    }
}

impl Schedule {
    /// Marks the attempts of each node that has been quiet for longer than any of them should take.
    pub(super) fn find_late_attempts(&mut self) {
        let takes_turns = self.setup.spec.worker_threads == 1;
        let mut allowances = vec![0f64; self.nodes.ids().len()];
        for attempt in self.attempts.values() {
            let (allowance, own) =
                (&mut allowances[attempt.node as usize], self.pace.late_after(attempt.task));
            *allowance = if takes_turns { allowance.max(own) } else { *allowance + own };
        }
        for attempt in self.attempts.values_mut() {
            let service = self.now - attempt.start.max(self.nodes[attempt.node].delivered_at);
            attempt.lateness = service / allowances[attempt.node as usize];
        }
    }

    /// The seconds since it started, or since its node's last success if that was later. See [`super::pace`].
    pub(super) fn service(&self, attempt: &Attempt) -> f64 {
        self.now - attempt.start.max(self.nodes[attempt.node].delivered_at)
    }

    pub(super) fn receive(&mut self, receipt: &Receipt) {
        // A node that was given up for dead may yet report.
        let attempt = self.attempts.remove(&receipt.attempt);
        if attempt.is_none() && self.unreported.remove(&receipt.attempt).is_none() {
            return;
        }
        self.learn_files(receipt);
        let node = self.nodes.id(&receipt.node);
        self.nodes[node].disk_free_bytes = receipt.disk_free_bytes;
        for (file, holder) in &receipt.missing {
            let holder = self.nodes.id(holder);
            if self.lineage.file(*file).is_some_and(|file| file.holders.contains(&holder)) {
                self.lose_copy(*file, holder);
                // Finding its other losses one failed task at a time would take far longer.
                if !file.kind.is_durable() {
                    self.forget(holder, |kind| !kind.is_durable());
                    self.nodes[holder].sick.strike(self.now, 0.5);
                }
            }
        }
        let Some(attempt) = attempt else { return };
        match &receipt.outcome {
            Ok(_) => self.succeed(&attempt, receipt),
            Err(error) => self.blame(&attempt, error, receipt),
        }
    }

    /// Counts a receipt, and learns which files exist.
    pub(super) fn learn_files(&mut self, receipt: &Receipt) {
        self.tally.add(receipt);
        if let Err(contradiction) = self.lineage.record(receipt) {
            let (task, node) = (receipt.task, &receipt.node);
            self.fail(Failure::Stuck(match contradiction {
                Contradiction::Differs(file) => format!(
                    "{task} ran twice and wrote two different {file}, the second on {node}; \
                     check that node's memory and version"
                ),
                Contradiction::Unsolicited(file) => {
                    format!("{file} is addressed to a task that does not expect it; this is a bug")
                }
            }));
        }
        if let Some(plan) = self.tally.plan().filter(|_| self.graph.regions() == 0) {
            self.graph = Arc::new((self.build_graph)(&self.setup.spec, Some(plan)));
            self.lineage.extend(Arc::clone(&self.graph));
            self.pace.set_forecast(Arc::clone(&self.graph), plan);
        }
    }

    fn succeed(&mut self, attempt: &Attempt, receipt: &Receipt) {
        for written in &receipt.written {
            let mirror = written.mirror.as_ref().map(|name| self.nodes.id(name));
            let id = FileId { kind: written.kind, index: attempt.task.index };
            if let Some(file) = self.lineage.file_mut(id) {
                std::iter::once(attempt.node).chain(mirror).for_each(|node| file.add_holder(node));
            }
        }
        self.idle_seconds = 0.0;
        for name in &receipt.unreachable {
            let holder = self.nodes.id(name);
            if self.nodes.grumble(attempt.node, holder) {
                self.mark_slow(holder, "others had to do without it");
            }
        }
        if receipt.unreachable.is_empty() {
            self.judge_speed(attempt, receipt);
        }
        self.nodes[attempt.node].delivered_at = self.now;
    }

    fn judge_speed(&mut self, winner: &Attempt, receipt: &Receipt) {
        let Waits { inputs, core, outputs } = receipt.waits;
        // A short task behind a long one has waited since before the node's last success.
        let service = self.service(winner).min((self.now - winner.start - f64::from(core)).max(0.0));
        let transfers = f64::from(inputs + outputs);
        let computing = service.min(receipt.seconds - transfers - f64::from(core)).max(0.0);
        let took = Took { service, transfers, computing, cpu: receipt.cpu_seconds };
        // Only computing counts against a node: a transfer may be slow at either end.
        if let Some(due) = self.pace.due(winner.task, took.cpu)
            && self.nodes[winner.node].speed.add(computing, due, self.now)
        {
            self.mark_slow(winner.node, "its tasks take long");
        } else if !winner.is_redo {
            self.pace.learn(winner.task, took);
        }
        let rivals = self.attempts.values().filter(|rival| rival.task == winner.task);
        let rivals: Vec<_> = rivals.map(|rival| (rival.node, rival.start, self.service(rival))).collect();
        for (node, start, rival_service) in rivals {
            if start > winner.start {
                self.pace.note_false_alarm(winner.task.stage);
            } else if rival_service > 2.0 * service + 1.0 {
                self.mark_slow(node, "it lost a race");
            }
        }
    }

    /// Finds a node that gets little of its core without waiting for one of its tasks to end.
    pub(super) fn note_cpu(&mut self, node: NodeId, cpu_seconds: f64, computing_seconds: f64) {
        let reading = [self.now, cpu_seconds, computing_seconds];
        let Some(before) = self.nodes[node].speed.reading.replace(reading) else { return };
        let [seconds, cpu, computing] = std::array::from_fn(|meter| reading[meter] - before[meter]);
        // A worker that mostly waited for peers, or has been replaced, has shown nothing.
        let is_starved = computing > 0.5 * seconds.max(1e-3) && self.pace.is_starved(cpu / computing);
        if self.nodes[node].speed.add_reading(is_starved) {
            self.mark_slow(node, "it gets little CPU");
        }
    }

    /// If many nodes seem slow, the cause is something that they share, and avoiding them would not help.
    pub(super) fn slow_nodes_max(&self) -> usize {
        1 + self.nodes.ids().len() / 5
    }

    fn mark_slow(&mut self, node: NodeId, evidence: &str) {
        let slow_count = self.nodes.ids().filter(|node| self.nodes.is_slow(*node)).count();
        if !self.nodes.is_slow(node) && slow_count < self.slow_nodes_max() {
            self.nodes[node].slow.strike(self.now, 15.0);
            self.note_fault(node, format!("is slow: {evidence}"));
            self.give_up_on(node, false);
        }
    }

    fn blame(&mut self, attempt: &Attempt, error: &TaskError, receipt: &Receipt) {
        match error {
            TaskError::Cancelled if attempt.cancelled.is_some() => return,
            TaskError::Cancelled => {}
            TaskError::Unreadable { .. } if !receipt.unreachable.is_empty() => {
                let holders: Vec<_> = receipt.unreachable.iter().map(|name| self.nodes.id(name)).collect();
                // A node that is back must not be accused anew by the tasks that were told to give up on it.
                if holders.iter().all(|holder| self.nodes.was_away_since(*holder, attempt.start)) {
                    return;
                }
                holders.into_iter().for_each(|holder| self.nodes.complain(attempt.node, holder));
            }
            TaskError::Unreadable { .. } if !receipt.missing.is_empty() => {}
            // Nobody is named, so trust no copy, if the file can be made again.
            TaskError::Unreadable { file, .. } if self.graph.producer(file.kind).is_some() => {
                self.lineage.file_mut(*file).into_iter().for_each(|file| file.holders.clear());
            }
            TaskError::Unreadable { .. } | TaskError::Storage(_) => {
                self.nodes[attempt.node].sick.strike(self.now, 2.0);
                self.note_fault(attempt.node, error.to_string());
            }
            _ => return self.fail(Failure::Task(error.clone())),
        }
        self.count_failure(attempt, &error.to_string());
    }

    fn count_failure(&mut self, attempt: &Attempt, reason: &str) {
        let trouble = format!("{} failed on {}: {reason}", attempt.task, self.nodes[attempt.node].name);
        let failures = self.failures.entry(attempt.task).or_default();
        *failures += 1;
        if *failures >= FAILURES_MAX {
            self.fail(Failure::Stuck(format!("after {FAILURES_MAX} attempts, {trouble}")));
        }
        self.last_trouble = Some(trouble);
    }

    pub(super) fn crash(&mut self, id: AttemptId, reason: &str) {
        let Some(attempt) = self.attempts.remove(&id) else { return };
        if !self.nodes[attempt.node].crashed.holds(self.now) {
            self.nodes[attempt.node].crashed.strike(self.now, 1.0);
            self.note_fault(attempt.node, "lost its worker".to_owned());
        }
        self.count_failure(&attempt, reason);
        self.unreported.insert(id, (attempt, self.now));
    }

    /// Gives up on all that `node` was running, and tells it to stop in case it can hear.
    pub(super) fn abandon_attempts(&mut self, node: NodeId) {
        let gone: Vec<_> = self.attempts.extract_if(.., |_, attempt| attempt.node == node).collect();
        for (id, attempt) in gone {
            self.actions.push(Action::Cancel { node: self.nodes[node].name.clone(), attempt: id });
            self.count_failure(&attempt, "the node was lost");
            self.unreported.insert(id, (attempt, self.now));
        }
    }

    /// Stops attempts whose outputs nobody needs any more, and those that hang.
    pub(super) fn cancel_useless_attempts(&mut self, survey: &Survey) {
        let mut hung = Vec::new();
        for (id, attempt) in self.attempts.iter_mut().filter(|(_, attempt)| attempt.cancelled.is_none()) {
            let is_hung = self.now - attempt.start > HUNG_SECONDS && attempt.lateness > HUNG_LATENESS;
            if is_hung || survey.need(attempt.task).is_none() {
                attempt.cancelled = Some(self.now);
                self.actions
                    .push(Action::Cancel { node: self.nodes[attempt.node].name.clone(), attempt: *id });
                hung.extend(is_hung.then_some(*id));
            }
        }
        hung.into_iter().for_each(|id| self.crash(id, "it hung"));
    }
}
