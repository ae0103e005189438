//! Which node runs which task next.
//!
//! A task is *pinned* if it reads state, since moving state counts as replication; otherwise it is
//! *movable*, and merely prefers a node that holds its own input. Every node gets one task before any
//! gets two. The second hides the first one's waits, and is sent only when the first is nearly done. The
//! last tasks of a stage are kept back for whichever nodes fall idle first.

use std::cmp::Reverse;
use std::collections::HashMap;

use kestrel_task::{Class, FileId, Input, Kind, Stage, TaskId};

use super::attempts::Attempt;
use super::survey::{Need, Survey};
use super::{Action, Schedule};
use crate::protocol::NodeId;

const SLOTS: u32 = 2;
const RIVALS_MAX: usize = 3;
/// A worker that has not obeyed a cancellation after this long is not to be waited for.
const CANCEL_SECONDS: f64 = 1.0;
/// How long a redo holds out for an idle node. Late in a job one turns up in milliseconds, whereas a
/// second slot may be behind the longest task of the stage.
const REDO_PATIENCE_SECONDS: f64 = 0.1;
const SHARD_PATIENCE_SECONDS: f64 = 0.6;
/// A task that is quicker than this waits for a node that has its shard: fetching one would take longer.
const WORTH_MOVING_SECONDS: f64 = 0.15;

#[derive(Clone, Copy, Default)]
struct Load {
    attempts: u32,
    redos: u32,
    is_stuck: bool,
    /// It has a task that is not nearly done.
    is_engaged: bool,
}

/// One step's view of who has room.
struct Room {
    loads: Vec<Load>,
    slots: u32,
    /// The nodes that take movable tasks.
    willing: Vec<bool>,
}

impl Room {
    /// A redo holds up the whole job, so only another redo may share its core.
    fn takes(&self, need: &Need, node: NodeId) -> bool {
        self.attempts(node) < self.slots && (need.is_redo || self.loads[node as usize].redos == 0)
    }

    fn attempts(&self, node: NodeId) -> u32 {
        self.loads[node as usize].attempts
    }
}

impl Schedule {
    pub(super) fn place(&mut self, survey: &Survey) {
        let mut running: HashMap<TaskId, Vec<(NodeId, bool)>> = HashMap::new();
        let mut room = self.room();
        // A long task on a starved node starts again in its turn. Racing it at the end would cost a whole task.
        let is_hopeless = |attempt: &Attempt| {
            let node = attempt.node;
            !room.willing[node as usize]
                && self.state_holders(attempt.task).is_empty()
                && self.nodes[node].speed.is_starved()
                && self.can_afford_restarts(attempt.task.stage)
        };
        for attempt in
            self.attempts.values().filter(|attempt| attempt.cancelled.is_none() && !is_hopeless(attempt))
        {
            running.entry(attempt.task).or_default().push((attempt.node, attempt.is_late()));
        }
        let ready = || survey.needs.iter().filter(|need| need.is_ready);
        let mut waiting: Vec<Need> =
            ready().filter(|need| !running.contains_key(&need.task)).copied().collect();
        let has_redo = waiting.iter().any(|need| need.is_redo);
        self.redo_waits_since = self.redo_waits_since.or(Some(self.now)).filter(|_| has_redo);
        // Recovery first; then stages in order, but those that no task waits for last; most urgent first.
        let stages = self.graph.stages().iter().map(|spec| spec.stage);
        let leaves: Vec<Stage> = stages.filter(|stage| self.graph.is_leaf(*stage)).collect();
        waiting.sort_by_cached_key(|Need { task, is_redo, .. }| {
            (leaves.contains(&task.stage), !is_redo, task.stage, Reverse(self.pace.urgency(*task).to_bits()))
        });
        for tasks in waiting.chunk_by(|a, b| (a.task.stage, a.is_redo) == (b.task.stage, b.is_redo)) {
            self.place_stage(tasks, &mut room);
        }
        for need in ready() {
            if let Some(rivals) = running.get(&need.task)
                && rivals.len() < RIVALS_MAX
                && rivals.iter().all(|(_, is_late)| *is_late)
            {
                self.race(need, &mut room);
            }
        }
    }

    /// Whether replication would stay under the limit if every node that may be thought slow had a region
    /// started again. If not, a starved task keeps its chance until it is late.
    fn can_afford_restarts(&self, stage: Stage) -> bool {
        let spec = &self.setup.spec;
        let limit =
            spec.max_replication.filter(|_| spec.regions.is_none() && self.graph.spec(stage).is_regional());
        limit.zip(self.plan()).is_none_or(|(limit, plan)| {
            let share = self.slow_nodes_max() as f64 / f64::from(plan.chosen.regions);
            plan.chosen.replication * (1.0 + share) < limit
        })
    }

    /// Gives up the state of a slow node whose pinned tasks would hold up the job for longer than
    /// rebuilding it elsewhere. Fetching it instead would only wait on the same node.
    pub(super) fn relieve_slow_nodes(&mut self, survey: &Survey) {
        let slow: Vec<_> = self.nodes.ids().filter(|node| self.nodes.is_slow(*node)).collect();
        for node in slow {
            let pinned = survey.needs.iter().filter(|need| self.state_holders(need.task) == [node]);
            let seconds: f64 = pinned.filter_map(|need| self.pace.expected(need.task)).sum();
            if seconds * (self.nodes[node].speed.slowdown() - 1.0) > 1.0 + 0.03 * self.now {
                self.forget(node, |kind| kind.class() == Class::State);
                self.note_fault(node, "is too slow to wait for".to_owned());
            }
        }
    }

    fn room(&self) -> Room {
        let mut loads = vec![Load::default(); self.nodes.ids().len()];
        for attempt in self.attempts.values() {
            let load = &mut loads[attempt.node as usize];
            load.attempts += 1;
            load.redos += u32::from(attempt.is_redo);
            load.is_engaged |= self.service(attempt) < self.pace.nearly_done_after(attempt.task);
            load.is_stuck |= attempt.lateness > 2.0
                || attempt
                    .cancelled
                    .is_some_and(|time| self.now - time > CANCEL_SECONDS || self.nodes.is_slow(attempt.node));
        }
        let is_fit = |node| !self.nodes.is_slow(node) && !loads[node as usize].is_stuck;
        let any_is_fit = self.nodes.ids().any(|node| self.nodes.can_work(node) && is_fit(node));
        let willing = self.nodes.ids().map(|node| self.nodes.can_work(node) && (is_fit(node) || !any_is_fit));
        let task_bytes = self.tally.plan().map_or(0, |plan| plan.chosen.task_memory_bytes);
        let slots =
            if task_bytes * u64::from(SLOTS) <= self.setup.spec.worker_memory_bytes { SLOTS } else { 1 };
        Room { willing: willing.collect(), loads, slots }
    }

    /// Places what it can of one stage's waiting tasks, in their order.
    fn place_stage(&mut self, tasks: &[Need], room: &mut Room) {
        let mut movable = Vec::new();
        for need in tasks {
            let can_wait_for =
                |node: &NodeId| self.nodes.can_work(*node) && !room.loads[*node as usize].is_stuck;
            // The writer comes before the keeper of a spare copy, and holds the task's smaller files too.
            match self.state_holders(need.task).iter().copied().find(can_wait_for) {
                Some(node) if room.takes(need, node) => self.start(need, node, false, room),
                Some(_) => {}
                None => movable.push(need),
            }
        }
        let willing_count = room.willing.iter().filter(|is_willing| **is_willing).count();
        let is_redo = tasks[0].is_redo;
        let holds_out =
            is_redo && self.redo_waits_since.is_some_and(|since| self.now < since + REDO_PATIENCE_SECONDS);
        for level in 0..if holds_out { 1 } else { room.slots } {
            // Recovery holds up everything, so it takes any second slot, but only one on each node.
            let is_open = |room: &Room, node: NodeId| {
                let load = room.loads[node as usize];
                room.willing[node as usize]
                    && load.attempts == level
                    && load.redos == 0
                    && (is_redo || !load.is_engaged)
            };
            let kept_back = if level == 0 || is_redo { 0 } else { willing_count / 2 };
            let mut spare = movable.len().saturating_sub(kept_back);
            let mut open: Vec<NodeId> = self.nodes.ids().filter(|node| is_open(room, *node)).collect();
            if spare == 0 || open.is_empty() {
                continue;
            }
            movable.retain(|need| {
                let near = self.beside_input(need.task, |node| spare > 0 && is_open(room, node));
                if let Some(node) = near {
                    self.start(need, node, false, room);
                    spare -= 1;
                }
                near.is_none()
            });
            open.retain(|node| is_open(room, *node));
            let may_move = |need: &mut &Need| self.may_leave_its_shard(need, room);
            let moving: Vec<_> = movable.extract_if(.., may_move).take(spare.min(open.len())).collect();
            if !moving.is_empty() {
                let owed = self.later_work_by_node();
                open.sort_by_key(|&node| (owed[node as usize].to_bits(), self.started[node as usize]));
            }
            for (need, node) in moving.into_iter().zip(open) {
                self.start(need, node, false, room);
            }
        }
    }

    /// An open node that holds the task's own input, or else one on the host of such a node.
    fn beside_input(&self, task: TaskId, is_open: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let holders = self.own_holders(task, |_| true);
        let readable = holders.iter().filter(|node| self.nodes.is_readable(**node));
        let open =
            readable.flat_map(|node| self.nodes.host_mates(*node)).copied().filter(|node| is_open(*node));
        let open = open.filter(|node| holders.contains(node) || self.is_worth_moving(task));
        open.min_by_key(|node| (!holders.contains(node), self.started[*node as usize]))
    }

    fn is_worth_moving(&self, task: TaskId) -> bool {
        self.pace.expected(task).is_some_and(|seconds| seconds > WORTH_MOVING_SECONDS)
    }

    /// A redo waits a little for its shard's host, since the network is at its busiest just after a loss.
    fn may_leave_its_shard(&self, need: &Need, room: &Room) -> bool {
        let holders = self.own_holders(need.task, |kind| kind == Kind::Shard);
        let has_waited = |since| self.now >= since + SHARD_PATIENCE_SECONDS;
        !holders.iter().any(|node| room.willing[*node as usize])
            || if need.is_redo {
                self.redo_waits_since.is_some_and(has_waited)
            } else {
                self.is_worth_moving(need.task)
            }
    }

    /// The forecast seconds of later tasks that are pinned to each node, or soon will be. A region's first
    /// task decides where its state lies.
    fn later_work_by_node(&self) -> Vec<f32> {
        let first = self.graph.stages().iter().find(|spec| spec.is_regional());
        let state = first.and_then(|spec| spec.outputs.iter().find(|kind| kind.class() == Class::State));
        let files = state.into_iter().flat_map(|kind| self.lineage.files(*kind));
        let stored = files.filter_map(|(id, file)| Some((id.index, *file.holders.last()?)));
        let homes = self
            .attempts
            .values()
            .filter(|attempt| first.is_some_and(|spec| spec.stage == attempt.task.stage));
        let mut owed = vec![0.0; self.nodes.ids().len()];
        for (region, node) in stored.chain(homes.map(|attempt| (attempt.task.index, attempt.node))) {
            owed[node as usize] += self.pace.later_seconds(region);
        }
        owed
    }

    /// Starts another attempt at a late task, if a node has nothing better to do.
    fn race(&mut self, need: &Need, room: &mut Room) {
        let racing = self.attempts.values().filter(|attempt| attempt.is_second && !attempt.is_late());
        if racing.count() >= (self.nodes.ids().len() / 8).max(SLOTS as usize) {
            return;
        }
        let holders = self.own_holders(need.task, |_| true);
        let idle = self.nodes.ids().filter(|node| room.willing[*node as usize] && room.attempts(*node) == 0);
        let best = idle.min_by_key(|node| (!holders.contains(node), self.started[*node as usize]));
        if let Some(node) = best {
            self.start(need, node, true, room);
        }
    }

    fn state_holders(&self, task: TaskId) -> &[NodeId] {
        match self.own_holders(task, |kind| kind.class() == Class::State) {
            [] => self.own_holders(task, |kind| kind.class() == Class::Result),
            holders => holders,
        }
    }

    /// Who holds the largest of those of the task's own inputs that count.
    fn own_holders(&self, task: TaskId, counts: fn(Kind) -> bool) -> &[NodeId] {
        let own = self.graph.spec(task.stage).inputs.iter().filter_map(|&input| match input {
            Input::Own(kind) | Input::Region(kind) if counts(kind) => {
                self.lineage.file(FileId { kind, index: self.graph.sources(input, task.index).start })
            }
            _ => None,
        });
        own.max_by_key(|file| file.bytes).map_or(&[], |file| &file.holders)
    }

    fn start(&mut self, need: &Need, node: NodeId, is_second: bool, room: &mut Room) {
        let Need { task, is_redo, .. } = *need;
        let assignment = Box::new(self.assignment(need, node));
        let attempt =
            Attempt { task, node, start: self.now, lateness: 0.0, is_redo, is_second, cancelled: None };
        self.attempts.insert(assignment.attempt, attempt);
        self.next_attempt += 1;
        self.started[node as usize] += 1;
        room.loads[node as usize].attempts += 1;
        room.loads[node as usize].is_engaged |= self.pace.nearly_done_after(task) > 0.0;
        room.loads[node as usize].redos += u32::from(is_redo);
        self.actions.push(Action::Run { node: self.nodes[node].name.clone(), assignment });
    }
}
