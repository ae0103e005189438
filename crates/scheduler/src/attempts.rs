//! The attempts in flight, those that were given up for lost, and how often each task has failed.

use std::collections::{BTreeMap, HashMap};

use kestrel_task::TaskId;

use crate::needs::Need;
use crate::protocol::{AttemptId, NodeId};

/// One run of one task on one node.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub need: Need,
    pub node: NodeId,
    pub start: f64,
    /// Its start, or its node's last success if that was later.
    served_from: f64,
    /// The work that borrowed cores have done for its node since then, in seconds of the node's own.
    borrowed_seconds: f64,
    /// Above 1, it is late.
    pub lateness: f64,
    /// Started because another attempt at the task was late.
    pub is_speculative: bool,
    /// When it was told to stop. It keeps its slot until it does, and its receipt still counts.
    pub cancelled: Option<f64>,
}

impl Attempt {
    /// The seconds for which it may have had its node's core. A node's tasks take turns at that, so the time
    /// before the node's last success was another task's.
    pub fn service(&self, now: f64) -> f64 {
        now - self.served_from
    }

    /// Its service, and what borrowed cores have added.
    pub fn work_done(&self, now: f64) -> f64 {
        self.service(now) + self.borrowed_seconds
    }

    /// Whether a speculative attempt is called for.
    pub fn is_late(&self) -> bool {
        self.lateness > 1.0
    }
}

/// Every attempt that has not reported.
#[derive(Default)]
pub struct Attempts {
    running: BTreeMap<AttemptId, Attempt>,
    /// Each with the time at which it was given up.
    lost: BTreeMap<AttemptId, (Attempt, f64)>,
    next_id: AttemptId,
    started: HashMap<NodeId, u32>,
    failures: HashMap<TaskId, u32>,
}

impl Attempts {
    /// Ids count up from `first_id`.
    pub fn new(first_id: AttemptId) -> Attempts {
        Attempts { next_id: first_id, ..Attempts::default() }
    }

    /// Records a new attempt, and returns its id.
    pub fn start(&mut self, need: Need, node: NodeId, is_speculative: bool, now: f64) -> AttemptId {
        let (start, served_from, borrowed_seconds, lateness, cancelled) = (now, now, 0.0, 0.0, None);
        let attempt =
            Attempt { need, node, start, served_from, borrowed_seconds, lateness, is_speculative, cancelled };
        self.running.insert(self.next_id, attempt);
        *self.started.entry(node).or_default() += 1;
        self.next_id += 1;
        self.next_id - 1
    }

    /// How many attempts the node has been given.
    pub fn started_on(&self, node: NodeId) -> u32 {
        self.started.get(&node).copied().unwrap_or(0)
    }

    /// Those that hold a slot, oldest first.
    pub fn running(&self) -> impl DoubleEndedIterator<Item = &Attempt> {
        self.running.values()
    }

    /// The same, with their ids.
    pub fn running_mut(&mut self) -> impl Iterator<Item = (AttemptId, &mut Attempt)> {
        self.running.iter_mut().map(|(id, attempt)| (*id, attempt))
    }

    /// Those that are running and have not been told to stop.
    pub fn wanted(&self) -> impl DoubleEndedIterator<Item = &Attempt> {
        self.running().filter(|attempt| attempt.cancelled.is_none())
    }

    /// Those that were given up for lost, and when.
    pub fn lost(&self) -> impl Iterator<Item = &(Attempt, f64)> {
        self.lost.values()
    }

    /// Takes note of a receipt, and returns its attempt if that was still running.
    pub fn end(&mut self, id: AttemptId) -> Option<Attempt> {
        self.lost.remove(&id);
        self.running.remove(&id)
    }

    /// Whether this attempt's receipt is still to come. A node that was given up for dead may yet report.
    pub fn expects(&self, id: AttemptId) -> bool {
        self.running.contains_key(&id) || self.lost.contains_key(&id)
    }

    /// Gives up a running attempt for lost.
    pub fn give_up(&mut self, id: AttemptId, now: f64) -> Option<Attempt> {
        let attempt = self.running.remove(&id)?;
        self.lost.insert(id, (attempt, now));
        Some(attempt)
    }

    /// A task has succeeded on `node`, so the service of its other attempts begins now.
    pub fn note_success_on(&mut self, node: NodeId, now: f64) {
        for attempt in self.running.values_mut().filter(|attempt| attempt.node == node) {
            (attempt.served_from, attempt.borrowed_seconds) = (now, 0.0);
        }
    }

    /// Credits each attempt with the work that borrowed cores have just done for its node.
    pub fn credit(&mut self, seconds: impl Fn(NodeId) -> f64) {
        self.running.values_mut().for_each(|attempt| attempt.borrowed_seconds += seconds(attempt.node));
    }

    /// Counts a failure, and returns how many the task has had.
    pub fn count_failure(&mut self, task: TaskId) -> u32 {
        *self.failures.entry(task).and_modify(|count| *count += 1).or_insert(1)
    }
}
