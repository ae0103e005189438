//! Which node runs which task next.
//!
//! A task is *pinned* if it reads state, since moving state counts as replication; otherwise it is
//! *movable*, and merely prefers a node that holds its own input. Every node gets one task before any
//! gets two. The second hides the first one's waits, and is sent only when the first is nearly done. The
//! last tasks of a stage are kept back for whichever nodes fall idle first.
//!
//! Where regions are cut into parts, a pinned task never leaves its crew: see [`super::stealing`].

use std::cmp::Reverse;
use std::collections::HashMap;

use kestrel_task::{Class, FileId, Input, Kind, Stage, TaskId, Width};

use super::attempts::Attempt;
use super::policy::{
    CANCEL_SECONDS, NODES_PER_RACE, PARTS_KEPT_BACK, REDO_PATIENCE_SECONDS, RELIEF_SECONDS_MIN,
    RELIEF_SHARE_MIN, RIVALS_MAX, SHARD_COPIES_IN_MEMORY, SHARD_PATIENCE_SECONDS, SLOTS, STUCK_LATENESS,
    WORTH_MOVING_SECONDS,
};
use super::survey::{Need, Survey};
use super::{Action, Schedule};
use crate::protocol::NodeId;

#[derive(Clone, Copy, Default)]
struct Load {
    attempts: u32,
    redos: u32,
    is_stuck: bool,
    lateness: f64,
    memory_bytes: u64,
    /// Its latest task.
    task: Option<TaskId>,
    /// It has a task that is not nearly done.
    is_engaged: bool,
}

/// One step's view of who has room.
pub struct Room {
    loads: Vec<Load>,
    /// The nodes that take movable tasks.
    willing: Vec<bool>,
}

impl Room {
    /// Whether the node is fit for any task, or no node is and it can work at all.
    pub fn is_willing(&self, node: NodeId) -> bool {
        self.willing[node as usize]
    }

    pub fn is_stuck(&self, node: NodeId) -> bool {
        self.loads[node as usize].is_stuck
    }

    pub fn lateness(&self, node: NodeId) -> f64 {
        self.loads[node as usize].lateness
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
                && self.nodes[node].speed.is_starved()
                && match &self.anchors(attempt.task)[..] {
                    [] => {
                        self.state_holders(attempt.task).is_empty()
                            && self.can_afford_restarts(attempt.task.stage)
                    }
                    anchors => self.crew(anchors, &room).iter().any(|node| room.is_willing(*node)),
                }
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
    /// rebuilding it elsewhere. Fetching it instead would only wait on the same node. Regions that are cut
    /// into parts are far more work than bytes, so [`super::stealing`] copies those.
    pub(super) fn relieve_slow_nodes(&mut self, survey: &Survey) {
        let slow: Vec<_> =
            self.nodes.ids().filter(|node| self.graph.parts() == 1 && self.nodes.is_slow(*node)).collect();
        for node in slow {
            let pinned = survey.needs.iter().filter(|need| self.state_holders(need.task) == [node]);
            let seconds: f64 = pinned.filter_map(|need| self.pace.expected(need.task)).sum();
            if seconds * (self.nodes[node].speed.slowdown() - 1.0)
                > RELIEF_SECONDS_MIN + RELIEF_SHARE_MIN * self.now
            {
                self.forget(node, |kind| kind.class() == Class::State);
                self.note_fault(node, "is too slow to wait for".to_owned());
            }
        }
    }

    pub(super) fn room(&self) -> Room {
        let mut loads = vec![Load::default(); self.nodes.ids().len()];
        for attempt in self.attempts.values() {
            let load = &mut loads[attempt.node as usize];
            load.attempts += 1;
            (load.task, load.lateness) = (Some(attempt.task), load.lateness.max(attempt.lateness));
            load.memory_bytes += self.memory_bytes(attempt.task);
            load.redos += u32::from(attempt.is_redo);
            load.is_engaged |= self.service(attempt) < self.pace.nearly_done_after(attempt.task);
            load.is_stuck |= attempt.lateness > STUCK_LATENESS
                || attempt
                    .cancelled
                    .is_some_and(|time| self.now - time > CANCEL_SECONDS || self.nodes.is_slow(attempt.node));
        }
        let is_fit = |node| !self.nodes.is_slow(node) && !loads[node as usize].is_stuck;
        let any_is_fit = self.nodes.ids().any(|node| self.nodes.can_work(node) && is_fit(node));
        let willing = self.nodes.ids().map(|node| self.nodes.can_work(node) && (is_fit(node) || !any_is_fit));
        Room { willing: willing.collect(), loads }
    }

    /// The most memory that the task may need.
    fn memory_bytes(&self, task: TaskId) -> u64 {
        let largest = self.plan().map_or(0, |plan| plan.chosen.task_memory_bytes);
        match self.graph.spec(task.stage).width {
            Width::Shards => {
                largest.min(SHARD_COPIES_IN_MEMORY * self.setup.shards[task.index as usize].bytes)
            }
            _ => largest,
        }
    }

    /// Whether the task fits in the node's memory beside what is running there. Parts of one region share
    /// its decoded state.
    fn fits(&self, task: TaskId, node: NodeId, room: &Room) -> bool {
        let load = &room.loads[node as usize];
        let Some(other) = load.task else { return true };
        let fits_less = |shared: u64| {
            load.memory_bytes + self.memory_bytes(task) <= self.setup.spec.worker_memory_bytes + shared
        };
        let anchor_bytes =
            || self.anchors(task).iter().filter_map(|id| self.lineage.file(*id)).map(|file| file.bytes).max();
        fits_less(0) || self.are_siblings(task, other) && anchor_bytes().is_some_and(fits_less)
    }

    /// A redo holds up the whole job, so only another redo may share its core.
    fn takes(&self, need: &Need, node: NodeId, room: &Room) -> bool {
        room.attempts(node) < SLOTS
            && (need.is_redo || room.loads[node as usize].redos == 0)
            && self.fits(need.task, node, room)
    }

    /// Gives each region's tasks to its crew, and returns the tasks that have no anchors.
    fn place_with_crews<'a>(&mut self, tasks: &'a [Need], room: &mut Room) -> Vec<&'a Need> {
        let (mut groups, mut others) = (Vec::new(), Vec::new());
        for tasks in tasks.chunk_by(|a, b| self.are_siblings(a.task, b.task)) {
            match &self.anchors(tasks[0].task)[..] {
                [] => others.extend(tasks),
                anchors => groups.push((self.crew(anchors, room), tasks)),
            }
        }
        // A node begins with the tasks that the fewest others could run, which are those of its own region.
        groups.sort_by_key(|(crew, _)| crew.len());
        for (mut crew, tasks) in groups {
            if crew.iter().all(|node| room.attempts(*node) >= SLOTS) {
                continue;
            }
            // The longest start first, so that the short ones are left to even out the end.
            let mut sorted = tasks.to_vec();
            sorted.sort_by_cached_key(|need| Reverse(self.estimates.seconds(need.task).to_bits()));
            let mut tasks = &sorted[..];
            let is_parted = self.graph.spec(tasks[0].task.stage).width == Width::Parts;
            if !is_parted {
                crew = Vec::from_iter(self.keeper(tasks[0].task, &crew));
            }
            for level in 0..SLOTS {
                for &node in &crew {
                    // A queued part cannot be stolen, so the last few go to whichever members fall idle first.
                    let is_plentiful = !is_parted || tasks.len() > PARTS_KEPT_BACK * crew.len();
                    let may_queue = is_plentiful && room.is_willing(node);
                    if let [need, rest @ ..] = tasks
                        && room.attempts(node) == level
                        && (level == 0 || may_queue)
                        && self.takes(need, node, room)
                    {
                        self.start(need, node, false, room);
                        tasks = rest;
                    }
                }
            }
        }
        others
    }

    /// Places what it can of one stage's waiting tasks, in their order.
    fn place_stage(&mut self, tasks: &[Need], room: &mut Room) {
        let mut movable = Vec::new();
        for need in self.place_with_crews(tasks, room) {
            let can_wait_for =
                |node: &NodeId| self.nodes.can_work(*node) && !room.loads[*node as usize].is_stuck;
            // The writer comes before the keeper of a spare copy, and holds the task's smaller files too.
            match self.state_holders(need.task).iter().copied().find(can_wait_for) {
                Some(node) if self.takes(need, node, room) => self.start(need, node, false, room),
                Some(_) => {}
                None => movable.push(need),
            }
        }
        let willing_count = room.willing.iter().filter(|is_willing| **is_willing).count();
        let is_redo = tasks[0].is_redo;
        let Some(largest) = movable.iter().map(|need| need.task).max_by_key(|task| self.memory_bytes(*task))
        else {
            return;
        };
        let holds_out =
            is_redo && self.redo_waits_since.is_some_and(|since| self.now < since + REDO_PATIENCE_SECONDS);
        // A check waits for an idle node, so that checks never fill one just before its region's tasks become ready.
        let is_check = !is_redo && self.graph.is_check(largest.stage);
        for level in 0..if holds_out || is_check { 1 } else { SLOTS } {
            // Recovery holds up everything, so it takes any second slot, but only one on each node.
            let is_open = |this: &Self, room: &Room, node: NodeId| {
                let load = room.loads[node as usize];
                room.willing[node as usize]
                    && load.attempts == level
                    && load.redos == 0
                    && (is_redo || !load.is_engaged)
                    && this.fits(largest, node, room)
            };
            let kept_back = if level == 0 || is_redo { 0 } else { willing_count / 2 };
            let mut spare = movable.len().saturating_sub(kept_back);
            let mut open: Vec<NodeId> = self.nodes.ids().filter(|node| is_open(self, room, *node)).collect();
            if spare == 0 || open.is_empty() {
                continue;
            }
            movable.retain(|need| {
                let near = self.beside_input(need.task, |node| spare > 0 && is_open(self, room, node));
                if let Some(node) = near {
                    self.start(need, node, false, room);
                    spare -= 1;
                }
                near.is_none()
            });
            open.retain(|node| is_open(self, room, *node));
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

    /// The forecast seconds of later tasks that are pinned to each node, or soon will be.
    pub(super) fn later_work_by_node(&self) -> Vec<f32> {
        let mut owed = vec![0.0; self.nodes.ids().len()];
        for (region, node) in &self.keepers {
            owed[*node as usize] += self.pace.later_seconds(*region);
        }
        owed
    }

    /// Starts another attempt at a late task, if a node has nothing better to do.
    fn race(&mut self, need: &Need, room: &mut Room) {
        let racing = self.attempts.values().filter(|attempt| attempt.is_second && !attempt.is_late());
        if racing.count() >= (self.nodes.ids().len() / NODES_PER_RACE).max(SLOTS as usize) {
            return;
        }
        let holders = self.own_holders(need.task, |_| true);
        let able = match &self.anchors(need.task)[..] {
            [] => self.nodes.ids().collect(),
            anchors => self.crew(anchors, room),
        };
        let idle = able.into_iter().filter(|node| room.willing[*node as usize] && room.attempts(*node) == 0);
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
                self.lineage.file(FileId { kind, index: self.graph.sources(task, input).start })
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
        if !is_second {
            self.note_keeper(task, node);
        }
        self.next_attempt += 1;
        self.started[node as usize] += 1;
        let load = &mut room.loads[node as usize];
        (load.attempts, load.task) = (load.attempts + 1, Some(task));
        load.memory_bytes += self.memory_bytes(task);
        load.is_engaged |= self.pace.nearly_done_after(task) > 0.0;
        load.redos += u32::from(is_redo);
        self.actions.push(Action::Run { node: self.nodes[node].name.clone(), assignment });
    }
}
