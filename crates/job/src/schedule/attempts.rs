//! The attempts in flight, and what each one's end teaches.

use kestrel_task::{FileId, TaskError, TaskId};

use super::lineage::Survey;
use super::{Action, Failure, Schedule};
use crate::protocol::{AttemptId, NodeId, Receipt};

/// A task that fails this often fails its job. Single faults come nowhere near it.
const FAILURES_MAX: u32 = 16;

pub struct Attempt {
    pub task: TaskId,
    pub node: NodeId,
    pub start: f64,
    /// See [`super::pace`].
    pub service: f64,
    pub is_redo: bool,
    /// Started to race a late attempt.
    pub is_second: bool,
    /// When it was told to stop. It keeps its slot until it does, and its receipt still counts.
    pub cancelled: Option<f64>,
}

impl Schedule {
    /// Shares out the time since the last step among each node's attempts.
    pub(super) fn serve_attempts(&mut self, seconds: f64) {
        let mut loads = vec![0u32; self.nodes.ids().len()];
        self.attempts.values().for_each(|attempt| loads[attempt.node as usize] += 1);
        for attempt in self.attempts.values_mut() {
            attempt.service += seconds / f64::from(loads[attempt.node as usize]);
        }
    }

    pub(super) fn receive(&mut self, receipt: &Receipt) {
        // A node that was given up for dead may yet report.
        let attempt = self.attempts.remove(&receipt.attempt);
        if attempt.is_none() && self.unreported.remove(&receipt.attempt).is_none() {
            return;
        }
        self.learn_files(receipt);
        for (file, holder) in &receipt.missing {
            let holder = self.nodes.id(holder);
            if self.lineage.file(*file).is_some_and(|file| file.holders.contains(&holder)) {
                self.lose_copy(*file, holder);
                // Finding its other losses one failed task at a time would take far longer.
                if !file.kind.is_durable() {
                    self.forget_scratch(holder);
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
        if let Err(file) = self.lineage.record(receipt) {
            self.fail(Failure::Stuck(format!(
                "{} ran twice and wrote two different {file}, the second on {}; check that node's memory and version",
                receipt.task, receipt.node
            )));
        }
        if let Some(plan) = receipt.outcome.as_ref().ok().and_then(|facts| facts.plan.as_ref()) {
            self.pace.set_forecast(&plan.region_seconds);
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
        if attempt.service > 3.0 * self.pace.late_after(attempt.task) {
            self.mark_slow(attempt.node);
        }
        if !attempt.is_redo {
            self.pace.learn(attempt.task, attempt.service);
        }
        let rivals = self.attempts.values().filter(|rival| rival.task == attempt.task);
        let rivals: Vec<_> = rivals.map(|rival| (rival.node, rival.start, rival.service)).collect();
        for (node, start, service) in rivals {
            if start > attempt.start {
                self.pace.note_false_alarm(attempt.task.stage);
            } else if service > 2.0 * attempt.service {
                self.mark_slow(node);
            }
        }
    }

    fn mark_slow(&mut self, node: NodeId) {
        if !self.nodes.is_slow(node) {
            self.nodes[node].slow.strike(self.now, 20.0);
            self.note_fault(node, "is slow".to_owned());
        }
    }

    fn blame(&mut self, attempt: &Attempt, error: &TaskError, receipt: &Receipt) {
        match error {
            TaskError::Cancelled if attempt.cancelled.is_some() => return,
            TaskError::Cancelled => {}
            TaskError::Unreadable { .. } if !receipt.unreachable.is_empty() => {
                let holders: Vec<_> = receipt.unreachable.iter().map(|name| self.nodes.id(name)).collect();
                if holders.iter().all(|holder| !self.nodes.is_readable(*holder)) {
                    return;
                }
                holders.into_iter().for_each(|holder| self.nodes.complain(attempt.node, holder));
            }
            TaskError::Unreadable { .. } if !receipt.missing.is_empty() => {}
            // Nobody is named, so trust no copy, if the file can be made again.
            TaskError::Unreadable { file, .. } if file.kind.producer().is_some() => {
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
            let is_hung = attempt.service > self.pace.hung_after(attempt.task);
            if is_hung || survey.need(attempt.task).is_none() {
                attempt.cancelled = Some(self.now);
                self.actions
                    .push(Action::Cancel { node: self.nodes[attempt.node].name.clone(), attempt: *id });
                hung.extend(is_hung.then_some(*id));
            }
        }
        hung.into_iter().for_each(|id| self.crash(id, "it hung"));
    }

    pub(super) fn is_late(&self, attempt: &Attempt) -> bool {
        attempt.service > self.pace.late_after(attempt.task)
    }
}
