//! The attempts in flight, and what each one's end teaches.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_task::{FileId, Graph, Input, Kind, TaskError, TaskId, Width};

use super::estimate::Estimates;
use super::lineage::Contradiction;
use super::pace::Took;
use super::policy::{
    COMPUTING_SHARE_MIN, CRASH_SPELL_SECONDS, FAILURES_MAX, HEALTHY_PATIENCE_FACTOR, HUNG_LATENESS,
    HUNG_SECONDS, LATE_FACTOR, LATE_FACTOR_UNPREDICTABLE, LOST_FILE_SPELL_SECONDS, NODES_PER_SLOW_NODE,
    RELIEF_SECONDS_MIN, SICK_SPELL_SECONDS, SLOW_SPELL_SECONDS, SLOWDOWN_MIN, STALLED_SECONDS, STARVED_SHARE,
    STUCK_LATENESS,
};
use super::survey::Survey;
use super::{Action, Failure, Schedule};
use crate::protocol::{AttemptId, NodeId, Receipt, Waits};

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
            let (allowance, own) = (&mut allowances[attempt.node as usize], self.late_after(attempt));
            *allowance = if takes_turns { allowance.max(own) } else { *allowance + own };
        }
        for attempt in self.attempts.values_mut() {
            let service = self.now - attempt.start.max(self.nodes[attempt.node].delivered_at);
            attempt.lateness = service / allowances[attempt.node as usize];
        }
        self.find_stalled_workers();
    }

    /// Whether the node is seen to have the usual share of a core, in a job with parts. If its tasks still take
    /// long, they are large. A second attempt would then do just the same work, at the price of a copy of the
    /// region, and stealing is the better remedy.
    fn is_vouched_for(&self, node: NodeId) -> bool {
        let share = self.nodes[node].speed.relative_share;
        self.graph.parts() > 1
            && !self.nodes.is_slow(node)
            && share.is_none_or(|share| share >= STARVED_SHARE)
    }

    /// The service after which the attempt is late.
    fn late_after(&self, attempt: &Attempt) -> f64 {
        let by_peers = self.pace.late_after(attempt.task);
        if self.graph.parts() == 1 || self.graph.region(attempt.task).is_none() {
            return by_peers;
        }
        let limit = by_peers.max(LATE_FACTOR * self.estimates.seconds(attempt.task));
        if self.is_vouched_for(attempt.node) { HEALTHY_PATIENCE_FACTOR * limit } else { limit }
    }

    /// Marks as stuck the attempts of a worker that does nothing, however long they were expected to take.
    /// If many workers seem so, it is their meters that do not reach the coordinator.
    fn find_stalled_workers(&mut self) {
        let patience = STALLED_SECONDS + 2.0 * self.setup.poll_seconds;
        let quiet_seconds =
            |attempt: &Attempt| self.service(attempt).min(self.now - self.nodes[attempt.node].active_at);
        let mut quiet: BTreeMap<NodeId, f64> = BTreeMap::new();
        for attempt in self.attempts.values().filter(|attempt| quiet_seconds(attempt) > patience / 2.0) {
            let seconds = quiet.entry(attempt.node).or_default();
            *seconds = seconds.max(quiet_seconds(attempt));
        }
        if quiet.len() <= self.slow_nodes_max() {
            for attempt in self.attempts.values_mut() {
                if let Some(seconds) = quiet.get(&attempt.node).filter(|seconds| **seconds > patience) {
                    attempt.lateness = attempt.lateness.max(STUCK_LATENESS * seconds / patience);
                }
            }
        }
    }

    /// How many times longer than usual the node's tasks are expected to take.
    pub(super) fn slowdown(&self, node: NodeId) -> f64 {
        let speed = &self.nodes[node].speed;
        let by_meters = speed.relative_share.map_or(1.0, |share| 1.0 / share.max(COMPUTING_SHARE_MIN));
        if self.nodes.is_slow(node) { speed.slowdown().max(by_meters).max(SLOWDOWN_MIN) } else { 1.0 }
    }

    /// For each node, the seconds that its attempts still need.
    pub(super) fn seconds_in_flight(&self) -> Vec<f64> {
        let mut work = vec![(0.0, 0f64); self.nodes.ids().len()];
        for attempt in self.attempts.values().filter(|attempt| attempt.cancelled.is_none()) {
            let (expected, served) = &mut work[attempt.node as usize];
            *expected += self.estimates.seconds(attempt.task) * self.slowdown(attempt.node);
            *served = served.max(self.service(attempt));
        }
        work.into_iter().map(|(expected, served)| Estimates::remainder(expected, served)).collect()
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
                    self.nodes[holder].sick.strike(self.now, LOST_FILE_SPELL_SECONDS);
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
        self.metrics.add(receipt);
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
        let graph = Arc::clone(&self.graph);
        for &kind in graph.get(receipt.task.stage).iter().flat_map(|spec| &spec.outputs) {
            let mut readers = graph.readers(kind).filter(|spec| spec.width == Width::Parts);
            if let Some(spec) = readers.find(|spec| spec.input(kind) == Some(Input::Mail(kind)))
                && self.lineage.is_complete(kind)
            {
                self.estimates.size_by_mail(spec.stage, self.lineage.inbox_bytes(kind));
            }
        }
        if let Some(plan) = self.metrics.plan().filter(|_| self.graph.regions() == 0) {
            self.graph = Arc::new(Graph::new(&self.setup.spec, Some(plan)));
            self.lineage.extend(Arc::clone(&self.graph));
            self.estimates.set_forecast(Arc::clone(&self.graph), plan);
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
        if self.setup.is_external && receipt.read.iter().any(|read| read.kind == Kind::Shard) {
            // The worker has cached the shard, so the shard's later tasks had best run there.
            let shard = self.lineage.file_mut(FileId { kind: Kind::Shard, index: attempt.task.index });
            shard.into_iter().for_each(|shard| shard.add_holder(attempt.node));
        }
        self.note_keeper(attempt.task, attempt.node);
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
            && !self.is_vouched_for(winner.node)
        {
            self.mark_slow(winner.node, "its tasks take long");
        } else if !winner.is_redo {
            self.pace.learn(winner.task, took);
        }
        if !self.nodes.is_slow(winner.node) {
            self.estimates.learn(winner.task, service);
        }
        let rivals = self.attempts.values().filter(|rival| rival.task == winner.task);
        // The same goes for the loser of a race, which may have waited for a peer that the winner did without.
        let own_service =
            |rival: &Attempt| self.service(rival).min(self.now - self.nodes[rival.node].waited_at);
        let rivals: Vec<_> = rivals.map(|rival| (rival.node, rival.start, own_service(rival))).collect();
        for (node, start, rival_service) in rivals {
            if start > winner.start {
                self.pace.note_false_alarm(winner.task.stage);
            } else if rival_service > LATE_FACTOR_UNPREDICTABLE * service + RELIEF_SECONDS_MIN {
                self.mark_slow(node, "it lost a race");
            }
        }
    }

    /// Finds a node that gets little of its core without waiting for one of its tasks to end.
    pub(super) fn note_cpu(
        &mut self,
        node: NodeId,
        cpu_seconds: f64,
        computing_seconds: f64,
        is_waiting: bool,
    ) {
        if is_waiting {
            self.nodes[node].waited_at = self.now;
        }
        let reading = [self.now, cpu_seconds, computing_seconds];
        let Some(before) = self.nodes[node].speed.reading.replace(reading) else {
            self.nodes[node].active_at = self.now;
            return;
        };
        let [seconds, cpu, computing] = std::array::from_fn(|meter| reading[meter] - before[meter]);
        // A new worker's meters start again from zero.
        let share = self.pace.relative_share(cpu / seconds.max(1e-3));
        if is_waiting || cpu < 0.0 || share > COMPUTING_SHARE_MIN {
            self.nodes[node].active_at = self.now;
        }
        // A worker that mostly waited for peers, or has been replaced, has shown nothing.
        let has_computed = computing > 0.5 * seconds.max(1e-3);
        let is_starved = has_computed && self.pace.is_starved(cpu / computing);
        if has_computed {
            self.nodes[node].speed.relative_share = Some(self.pace.relative_share(cpu / computing));
        }
        if self.nodes[node].speed.add_reading(is_starved) {
            self.mark_slow(node, "it gets little CPU");
        }
    }

    /// If many nodes seem slow, the cause is something that they share, and avoiding them would not help.
    pub(super) fn slow_nodes_max(&self) -> usize {
        1 + self.nodes.ids().len() / NODES_PER_SLOW_NODE
    }

    fn mark_slow(&mut self, node: NodeId, evidence: &str) {
        let slow_count = self.nodes.ids().filter(|node| self.nodes.is_slow(*node)).count();
        if !self.nodes.is_slow(node) && slow_count < self.slow_nodes_max() {
            self.nodes[node].slow.strike(self.now, SLOW_SPELL_SECONDS);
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
                self.nodes[attempt.node].sick.strike(self.now, SICK_SPELL_SECONDS);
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
            self.nodes[attempt.node].crashed.strike(self.now, CRASH_SPELL_SECONDS);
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
