//! The attempts in flight, those that were given up for lost, and how often each task has failed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use kestrel_task::{Stage, TaskId};

use crate::history::History;
use crate::needs::Need;
use crate::policy::FAILED_TASKS_TOLD_MAX;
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
    /// A builder's run of its owner's task, or one that only fetches ahead: see [`crate::rebuilds`]. The task's other attempts are no rivals, and the
    /// job can do without it.
    pub is_echo: bool,
    /// When it was told to stop. It keeps its slot until it does, and its receipt still counts.
    pub cancelled: Option<f64>,
    /// The most that the spare copies of its outputs can come to.
    pub spare_bytes: u64,
    /// How many attempts were sent in its call. None of them reports before all have ended.
    pub chain_length: u32,
}

impl Attempt {
    /// One that begins now.
    pub fn new(need: Need, node: NodeId, now: f64) -> Attempt {
        Attempt {
            need,
            node,
            start: now,
            served_from: now,
            borrowed_seconds: 0.0,
            lateness: 0.0,
            is_speculative: false,
            is_echo: false,
            cancelled: None,
            spare_bytes: 0,
            chain_length: 1,
        }
    }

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
    /// The same by node and by task, so that a receipt need not look at them all.
    by_node: BTreeSet<(NodeId, AttemptId)>,
    by_task: BTreeSet<(TaskId, AttemptId)>,
    /// Each with the time at which it was given up.
    lost: BTreeMap<AttemptId, (Attempt, f64)>,
    next_id: AttemptId,
    started: HashMap<NodeId, u32>,
    /// By stage, under this coordinator and all before it.
    pub begun: BTreeMap<Stage, u64>,
    /// Likewise, how often each task's worker or node has been lost.
    crashes: BTreeMap<TaskId, u32>,
    failed_hosts: HashMap<TaskId, Vec<u32>>,
    hangs: HashMap<TaskId, i32>,
    /// Since the last success: for each wave of hung attempts, the id of the first attempt to begin after it.
    hang_waves: Vec<AttemptId>,
}

impl Attempts {
    /// Ids count up from `first_id`.
    pub fn new(first_id: AttemptId, history: &History) -> Attempts {
        let (begun, crashes) = (history.attempts.clone(), history.crashes.iter().copied().collect());
        Attempts { next_id: first_id, begun, crashes, ..Attempts::default() }
    }

    /// Records a new attempt, and returns its id.
    pub fn start(&mut self, attempt: Attempt) -> AttemptId {
        self.adopt(self.next_id, attempt);
        *self.started.entry(attempt.node).or_default() += 1;
        *self.begun.entry(attempt.need.task.stage).or_default() += 1;
        self.next_id += 1;
        self.next_id - 1
    }

    /// Records an attempt that an earlier coordinator began.
    pub fn adopt(&mut self, id: AttemptId, attempt: Attempt) {
        self.remove(id);
        self.running.insert(id, attempt);
        self.by_node.insert((attempt.node, id));
        self.by_task.insert((attempt.need.task, id));
    }

    fn remove(&mut self, id: AttemptId) -> Option<Attempt> {
        let attempt = self.running.remove(&id)?;
        self.by_node.remove(&(attempt.node, id));
        self.by_task.remove(&(attempt.need.task, id));
        Some(attempt)
    }

    /// Takes note that each stage has begun at least so many.
    pub fn raise_begun(&mut self, counts: BTreeMap<Stage, u64>) {
        for (stage, count) in counts {
            let begun = self.begun.entry(stage).or_default();
            *begun = count.max(*begun);
        }
    }

    /// How many attempts the node has been given.
    pub fn started_on(&self, node: NodeId) -> u32 {
        self.started.get(&node).copied().unwrap_or(0)
    }

    /// Those that hold a slot, oldest first.
    pub fn running(&self) -> impl DoubleEndedIterator<Item = &Attempt> {
        self.running.values()
    }

    /// Those of one task.
    pub fn running_at(&self, task: TaskId) -> impl Iterator<Item = &Attempt> {
        self.by_task.range((task, 0)..=(task, AttemptId::MAX)).map(|(_, id)| &self.running[id])
    }

    /// All that hold a slot, with their ids. Their tasks and nodes must not be changed.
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
        self.remove(id)
    }

    /// Whether this attempt's receipt is still to come. A node that was given up for dead may yet report.
    pub fn expects(&self, id: AttemptId) -> bool {
        self.running.contains_key(&id) || self.lost.contains_key(&id)
    }

    /// Takes note that a running attempt has been told to stop.
    pub fn cancel(&mut self, id: AttemptId, now: f64) {
        self.running.entry(id).and_modify(|attempt| attempt.cancelled = Some(now));
    }

    /// Gives up a running attempt for lost.
    pub fn give_up(&mut self, id: AttemptId, now: f64) -> Option<Attempt> {
        let attempt = self.remove(id)?;
        self.lost.insert(id, (attempt, now));
        Some(attempt)
    }

    /// A task has succeeded on `node`, so the service of its other attempts begins now.
    pub fn note_success_on(&mut self, node: NodeId, now: f64) {
        self.hang_waves.clear();
        for (_, id) in self.by_node.range((node, 0)..=(node, AttemptId::MAX)) {
            let attempt = self.running.get_mut(id).expect("only running attempts are listed");
            (attempt.served_from, attempt.borrowed_seconds) = (now, 0.0);
        }
    }

    /// Credits each attempt with the work that borrowed cores have just done for its node.
    pub fn credit(&mut self, seconds: impl Fn(NodeId) -> f64) {
        self.running.values_mut().for_each(|attempt| attempt.borrowed_seconds += seconds(attempt.node));
    }

    /// Counts a failure, and returns how many the task has had under this coordinator.
    pub fn count_failure(&mut self, task: TaskId, host: u32) -> u32 {
        self.failed_hosts.entry(task).or_default().push(host);
        self.failed_hosts(task).len() as u32
    }

    /// Counts a lost worker or node, and returns how many the task has had under all coordinators.
    pub fn count_crash(&mut self, task: TaskId) -> u32 {
        *self.crashes.entry(task).and_modify(|count| *count += 1).or_insert(1)
    }

    /// Counts an attempt that hung. Returns how often its task has under this coordinator or, if that is more, how many
    /// waves of attempts have in a row: among many tasks, each wave may try others.
    pub fn count_hang(&mut self, id: AttemptId, task: TaskId) -> i32 {
        if self.hang_waves.last().is_none_or(|first| id >= *first) {
            self.hang_waves.push(self.next_id);
        }
        *self.hangs.entry(task).or_default() += 1;
        self.hangs(task).max(self.hang_waves.len() as i32)
    }

    /// How often the task has hung.
    pub fn hangs(&self, task: TaskId) -> i32 {
        self.hangs.get(&task).copied().unwrap_or(0)
    }

    /// The host of each of the task's failures.
    pub fn failed_hosts(&self, task: TaskId) -> &[u32] {
        self.failed_hosts.get(&task).map_or(&[], Vec::as_slice)
    }

    /// The tasks whose workers or nodes have been lost most, and how often.
    pub fn most_crashed(&self) -> Vec<(TaskId, u32)> {
        let mut crashes = Vec::from_iter(self.crashes.iter().map(|(task, count)| (*task, *count)));
        crashes.sort_by_key(|(_, count)| Reverse(*count));
        crashes.truncate(FAILED_TASKS_TOLD_MAX);
        crashes
    }
}
