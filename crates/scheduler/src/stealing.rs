//! Work stealing: which nodes get copies of a region's state, and so can run its tasks.
//!
//! In a job whose regions are cut into parts, a region's task runs only on a node that holds its *anchors*,
//! the large state files that it reads. Those nodes are the task's *crew*. So all that is decided here is
//! which copies to order, and each copy's cost in replication is known when it is ordered.
//!
//! - A region that has no fit crew, because its node is slow, stuck or cannot work, *moves* to another.
//! - A node that is about to fall idle *steals*: it joins the crew of the region that would end last. That
//!   evens out a wrong forecast, and is also how a lost region comes to be rebuilt by many nodes at once.
//! - What a thief's parts write for their region is *handed back*, if it would otherwise be read from afar twice.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kestrel_task::{Class, FileId, Input, StageSpec, TaskId, Width};

use super::Schedule;
use super::estimate::Estimates;
use super::placement::Room;
use super::policy::{
    BALANCE_INTERVAL_SECONDS, CHORE_PATIENCE_SECONDS, COPY_OVERDUE_FACTOR, FORECAST_MARGIN,
    FULL_PRICE_REGIONS, HOPELESS_LATENESS, PROBATION_SECONDS, RECOVERY_DISCOUNT, RELIEF_SECONDS_MIN,
    RELIEF_SHARE_MIN, RESERVE_REPLICATION_MAX, RESERVED_COPIES_PER_REGION, SEQUEL_SHARE, SETUP_PER_COPY,
    SLACK_SECONDS, TIME_SHARE_PER_REPLICATION, UNPROVEN_FORECAST_MARGIN,
};
use super::survey::Survey;
use crate::protocol::NodeId;

/// The copies of state that are under way.
#[derive(Default)]
struct Arrivals {
    /// The seconds until each should be there.
    due: BTreeMap<(FileId, NodeId), f64>,
    /// Nodes whose copies are overdue. They are not counted on, and get no more.
    laggards: BTreeSet<NodeId>,
}

/// The parts of one region and stage that are ready and wait for a node.
struct Backlog {
    task: TaskId,
    anchors: Vec<FileId>,
    /// The seconds of each, longest first, which is the order in which they are placed.
    parts: Vec<f64>,
    crew: Vec<Share>,
}

/// What one node is expected to run of a backlog.
struct Share {
    node: NodeId,
    /// The seconds until it has the anchors.
    ready_in: f64,
    parts: u32,
    seconds: f64,
}

impl Share {
    fn new(node: NodeId, ready_in: f64) -> Share {
        Share { node, ready_in, parts: 0, seconds: 0.0 }
    }
}

impl Backlog {
    /// Deals the parts out anew, each to the node that is free first. `ends` says when each node will be free.
    fn deal(&mut self, ends: &mut [f64]) {
        for share in &mut self.crew {
            let end = &mut ends[share.node as usize];
            *end = (*end - share.seconds).max(share.ready_in);
            *share = Share::new(share.node, share.ready_in);
        }
        for seconds in &self.parts {
            let first =
                self.crew.iter_mut().min_by(|a, b| ends[a.node as usize].total_cmp(&ends[b.node as usize]));
            let Some(share) = first else { return };
            (share.parts, share.seconds) = (share.parts + 1, share.seconds + seconds);
            ends[share.node as usize] += seconds;
        }
    }

    fn share_of(&self, node: NodeId) -> Option<&Share> {
        self.crew.iter().find(|share| share.node == node)
    }
}

/// One step of a plan to end the job sooner.
struct Theft {
    backlog: usize,
    thief: NodeId,
    /// Whether the copy must begin now, for the thief not to fall idle.
    is_due: bool,
    is_troubled: bool,
    /// What it adds to the replication.
    bytes: f64,
}

impl Schedule {
    /// The state files that a node must hold to run the task: all those of its region for a part, and else
    /// the largest of its own. There are none in a job without parts, whose state is not worth a copy.
    pub(super) fn anchors(&self, task: TaskId) -> Vec<FileId> {
        let spec = self.graph.spec(task.stage);
        if !self.graph.layout().is_divided() || !spec.is_regional() {
            return Vec::new();
        }
        let is_whole = spec.is_undivided();
        let inputs = spec.inputs.iter().filter(|input| match input {
            Input::Own(kind) => is_whole && kind.class() == Class::State,
            Input::Region(kind) => kind.class() == Class::State,
            _ => false,
        });
        let files = inputs.flat_map(|input| self.lineage.input_files(task, *input));
        if is_whole {
            Vec::from_iter(files.max_by_key(|(_, file)| file.bytes).map(|(id, _)| id))
        } else {
            files.map(|(id, _)| id).collect()
        }
    }

    /// The nodes that hold all these files and can be given tasks, the files' writer first. Slow ones count
    /// only if there are no others.
    pub(super) fn crew(&self, anchors: &[FileId], room: &Room) -> Vec<NodeId> {
        let holds_all = |node: &NodeId| anchors.iter().all(|id| self.holders(*id).contains(node));
        let holders = || self.holders(anchors[0]).iter().copied().filter(holds_all);
        let willing: Vec<_> = holders().filter(|node| room.is_willing(*node)).collect();
        if willing.is_empty() {
            holders().filter(|node| self.nodes.can_work(*node) && !room.is_stuck(*node)).collect()
        } else {
            willing
        }
    }

    /// The member of the crew that runs the region's undivided tasks, and so gathers its state. It stays the
    /// same for as long as it is fit. The next is one that keeps few regions, and holds most of this one's state.
    pub(super) fn keeper(&self, task: TaskId, crew: &[NodeId]) -> Option<NodeId> {
        let current = self.graph.region(task).and_then(|region| self.keepers.get(&region));
        if crew.len() < 2 || current.is_some_and(|node| crew.contains(node)) {
            return current.filter(|node| crew.contains(node)).or(crew.first()).copied();
        }
        let inputs =
            self.graph.spec(task.stage).inputs.iter().filter(|input| input.kind().class() == Class::State);
        let files: Vec<_> = inputs.flat_map(|input| self.lineage.input_files(task, *input)).collect();
        let bytes_on = |node: &NodeId| -> u64 {
            files.iter().filter(|(_, file)| file.holders.contains(node)).map(|(_, file)| file.bytes).sum()
        };
        crew.iter().copied().min_by_key(|node| (self.regions_kept(*node), Reverse(bytes_on(node))))
    }

    fn regions_kept(&self, node: NodeId) -> usize {
        self.keepers.values().filter(|keeper| **keeper == node).count()
    }

    /// Notes that `node` is running, or has run, this task.
    pub(super) fn note_keeper(&mut self, task: TaskId, node: NodeId) {
        if self.graph.get(task.stage).is_some_and(StageSpec::is_undivided) {
            self.keepers.extend(self.graph.region(task).map(|region| (region, node)));
        }
    }

    fn holders(&self, id: FileId) -> &[NodeId] {
        self.lineage.file(id).map_or(&[], |file| &file.holders)
    }

    fn bytes(&self, id: FileId) -> u64 {
        self.lineage.file(id).map_or(0, |file| file.bytes)
    }

    /// Orders the copies of state that will end the job sooner.
    pub(super) fn balance(&mut self, survey: &Survey) {
        if !self.graph.layout().is_divided() {
            return;
        }
        let redone = survey.needs.iter().filter(|need| need.is_redo);
        self.troubled_regions.extend(redone.filter_map(|need| self.graph.region(need.task)));
        let (room, mut arrivals) = (self.room(), self.arrivals());
        self.move_regions(survey, &room, &mut arrivals);
        self.steal(survey, &room, &mut arrivals);
        self.hand_back(survey, &room, &mut arrivals);
    }

    fn arrivals(&self) -> Arrivals {
        let mut arrivals = Arrivals::default();
        for (id, source, node, start) in
            self.custody.copies().filter(|copy| copy.0.kind.class() == Class::State)
        {
            let expected = self.estimates.copy_seconds(self.bytes(id)) * self.slowdown(source);
            if self.now - start > COPY_OVERDUE_FACTOR * expected + CHORE_PATIENCE_SECONDS {
                arrivals.laggards.insert(node);
            }
            arrivals
                .due
                .insert((id, node), Estimates::remainder(SETUP_PER_COPY * expected, self.now - start));
        }
        arrivals
    }

    /// Those of the files that `node` neither holds nor is fetching.
    fn lacking(&self, files: &[FileId], node: NodeId, arrivals: &Arrivals) -> impl Iterator<Item = FileId> {
        let lacks =
            move |id: &FileId| !self.holders(*id).contains(&node) && !arrivals.due.contains_key(&(*id, node));
        files.iter().copied().filter(lacks)
    }

    fn lacking_bytes(&self, files: &[FileId], node: NodeId, arrivals: &Arrivals) -> u64 {
        self.lacking(files, node, arrivals).map(|id| self.bytes(id)).sum()
    }

    /// The nodes that will join the crew when their copies arrive, each with the seconds until then.
    fn recruits(&self, anchors: &[FileId], room: &Room, arrivals: &Arrivals) -> BTreeMap<NodeId, f64> {
        let mut recruits = BTreeMap::new();
        for (&(_, node), due) in
            anchors.iter().flat_map(|id| arrivals.due.range((*id, 0)..=(*id, NodeId::MAX)))
        {
            let is_sound = room.is_willing(node) && !arrivals.laggards.contains(&node);
            if is_sound && self.lacking(anchors, node, arrivals).next().is_none() {
                let ready_in: &mut f64 = recruits.entry(node).or_default();
                *ready_in = ready_in.max(*due);
            }
        }
        recruits
    }

    /// Has `node` fetch what it lacks of these files, each from the fit holder that is sending least.
    fn fetch_state(&mut self, files: &[FileId], node: NodeId, arrivals: &mut Arrivals) {
        for id in Vec::from_iter(self.lacking(files, node, arrivals)) {
            let sending = |holder: NodeId| self.custody.copies().filter(|copy| copy.1 == holder).count();
            let holders = self.holders(id).iter().copied().filter(|holder| self.nodes.is_readable(*holder));
            let is_far = |holder: NodeId| self.nodes[holder].host != self.nodes[node].host;
            if let Some(source) = holders.min_by_key(|&h| (self.nodes.is_slow(h), sending(h), is_far(h))) {
                self.order_copy(id, source, node);
                arrivals.due.insert((id, node), SETUP_PER_COPY * self.estimates.copy_seconds(self.bytes(id)));
            }
        }
    }

    /// The bytes that copies may yet add without the job's ending above its limit on replication. Those for
    /// regions that have met no fault must also leave a reserve for the loss of a host.
    fn allowance(&self, survey: &Survey, is_troubled: bool) -> f64 {
        let (spec, input_bytes) = (&self.setup.spec, self.setup.spec.input_bytes() as f64);
        let limit = spec.max_replication.filter(|_| spec.regions.is_none());
        let (Some(limit), Some(plan)) = (limit, self.plan()) else { return f64::INFINITY };
        let forecast = plan.chosen.replication;
        let host_share = self.nodes.largest_host() as f64 / f64::from(spec.workers.max(1));
        let reserve = (host_share * (forecast + RESERVED_COPIES_PER_REGION)).min(RESERVE_REPLICATION_MAX);
        let exchanged = self.metrics.first_exchange_bytes() as f64 / input_bytes;
        let unproven = if is_troubled { 0.0 } else { UNPROVEN_FORECAST_MARGIN * (forecast - exchanged) };
        let margin = unproven.max(FORECAST_MARGIN * forecast);
        let ordinary = (forecast + margin).max(exchanged);
        // A job that was planned to exceed its limit may still spend the reserve, but nothing else.
        let limit = if forecast > limit { ordinary + reserve } else { limit };
        let redos = survey.needs.iter().filter(|need| need.is_redo);
        let to_redo: u64 =
            redos.map(|need| self.metrics.exchange_bytes_of(need.task, &need.wanted(&self.graph))).sum();
        let extra = self.metrics.replication() - exchanged;
        (limit - ordinary - extra - if is_troubled { 0.0 } else { reserve }) * input_bytes - to_redo as f64
    }

    /// Finds another node for each region whose own is unfit.
    fn move_regions(&mut self, survey: &Survey, room: &Room, arrivals: &mut Arrivals) {
        let mut needs: BTreeMap<u32, Vec<_>> = BTreeMap::new();
        for need in &survey.needs {
            self.graph
                .region(need.task)
                .into_iter()
                .for_each(|region| needs.entry(region).or_default().push(need));
        }
        for (region, needs) in &needs {
            // A task that is ready must be able to run. Otherwise the region's next task is provided for.
            let stages = || needs.chunk_by(|a, b| a.task.stage == b.task.stage);
            let ready = stages().filter_map(|needs| needs.iter().find(|need| need.is_ready));
            for need in ready.chain(needs.first().filter(|need| !need.is_ready)) {
                let anchors = self.anchors(need.task);
                let is_readable =
                    |id: &FileId| self.holders(*id).iter().any(|node| self.nodes.is_readable(*node));
                if anchors.is_empty() || !anchors.iter().all(is_readable) {
                    continue;
                }
                let crew = self.crew(&anchors, room);
                if crew.iter().any(|node| room.is_willing(*node))
                    || !self.recruits(&anchors, room, arrivals).is_empty()
                {
                    continue;
                }
                let owed = self.later_work_by_node();
                let fit = self
                    .nodes
                    .ids()
                    .filter(|node| room.is_willing(*node) && !arrivals.laggards.contains(node));
                let rank = |node: &NodeId| {
                    (
                        self.lacking_bytes(&anchors, *node, arrivals),
                        self.was_slow(*node),
                        owed[*node as usize].to_bits(),
                    )
                };
                let Some(target) = fit.min_by_key(rank) else { continue };
                let work: f64 = needs.iter().map(|need| self.estimates.seconds(need.task)).sum();
                let bytes = self.lacking_bytes(&anchors, target, arrivals);
                let holders = self.holders(anchors[0]).iter().copied();
                let can_wait = |node: &NodeId| {
                    self.nodes.can_work(*node)
                        && room.lateness(*node) < HOPELESS_LATENESS
                        && self.lacking(&anchors, *node, &Arrivals::default()).next().is_none()
                };
                let is_worthwhile = crew.first().is_none_or(|&slow| {
                    let saved = (work - self.estimates.copy_seconds(bytes)) * self.slowdown(slow) - work;
                    saved > RELIEF_SECONDS_MIN + RELIEF_SHARE_MIN * self.now
                });
                let must_move = crew.is_empty() && !holders.clone().any(|node| can_wait(&node));
                // A node that cannot work now may be back by the time that the task is ready.
                let is_timely = need.is_ready || !crew.is_empty();
                if is_timely && (must_move || is_worthwhile && bytes as f64 <= self.allowance(survey, true)) {
                    self.keepers.insert(*region, target);
                    self.troubled_regions.insert(*region);
                    self.fetch_state(&anchors, target, arrivals);
                }
            }
        }
    }

    /// Whether two tasks are parts of one region in one stage.
    pub(super) fn are_siblings(&self, a: TaskId, b: TaskId) -> bool {
        let is_parted = || self.graph.spec(a.stage).width == Width::Parts;
        a.stage == b.stage && a.index / self.graph.parts() == b.index / self.graph.parts() && is_parted()
    }

    fn was_slow(&self, node: NodeId) -> bool {
        self.nodes[node].slow.held_since(self.now - PROBATION_SECONDS)
    }

    /// The work of the parts that wait for nothing but this task. Its node will be busy with them, though
    /// they cannot be stolen yet. A troubled region's parts are counted as shared already, or one that is
    /// still being indexed would make help for the others look useless.
    fn seconds_unlocked_by(&self, task: TaskId, survey: &Survey) -> f64 {
        let (spec, region) = (self.graph.spec(task.stage), task.index);
        let follows = |next: &&StageSpec| {
            next.inputs
                .iter()
                .any(|input| matches!(input, Input::Region(kind) if spec.outputs.contains(kind)))
                && !next.inputs.iter().any(|input| matches!(input, Input::Mail(_)))
        };
        let parts = self.graph.stages().iter().filter(follows).flat_map(|next| {
            let indexes = region * self.graph.parts()..(region + 1) * self.graph.parts();
            indexes.map(|index| TaskId { stage: next.stage, index })
        });
        let seconds: f64 =
            parts.filter(|part| survey.need(*part).is_some()).map(|part| self.estimates.seconds(part)).sum();
        if self.troubled_regions.contains(&region) { seconds / RESERVED_COPIES_PER_REGION } else { seconds }
    }

    /// The seconds until each node will have run all that is ready for it, and the parts that can be stolen.
    fn outlook(&self, survey: &Survey, room: &Room, arrivals: &Arrivals) -> (Vec<f64>, Vec<Backlog>) {
        let mut ends = self.seconds_in_flight();
        for attempt in self.attempts.values().filter(|attempt| attempt.cancelled.is_none()) {
            ends[attempt.node as usize] += self.seconds_unlocked_by(attempt.task, survey);
        }
        let running: BTreeSet<_> =
            self.attempts.values().filter(|a| a.cancelled.is_none()).map(|a| a.task).collect();
        let waiting = survey.needs.iter().filter(|need| need.is_ready && !running.contains(&need.task));
        let waiting: Vec<_> = waiting.map(|need| need.task).collect();
        let mut backlogs = Vec::new();
        for tasks in waiting.chunk_by(|a, b| self.are_siblings(*a, *b)) {
            let (task, anchors) = (tasks[0], self.anchors(tasks[0]));
            if anchors.is_empty() {
                continue;
            }
            let crew = self.crew(&anchors, room);
            let mut parts: Vec<_> = tasks.iter().map(|task| self.estimates.seconds(*task)).collect();
            parts.sort_by(|a, b| b.total_cmp(a));
            let fit = crew.iter().filter(|node| room.is_willing(**node)).map(|node| (*node, 0.0));
            let fit: Vec<_> = fit
                .chain(self.recruits(&anchors, room, arrivals))
                .map(|(node, due)| Share::new(node, due))
                .collect();
            if self.graph.spec(task.stage).width == Width::Parts && !fit.is_empty() {
                backlogs.push(Backlog { task, anchors, parts, crew: fit });
            } else if let Some(node) = self.keeper(task, &crew) {
                ends[node as usize] += parts.iter().sum::<f64>() * self.slowdown(node);
            }
        }
        // Placement, too, serves first the regions that the fewest nodes can run.
        backlogs.sort_by_key(|backlog| backlog.crew.len());
        backlogs.iter_mut().for_each(|backlog| backlog.deal(&mut ends));
        (ends, backlogs)
    }

    /// Plans greedily: the node that would end last gets help, again and again, while the allowance lasts. The
    /// plan is cut where the time that it saves most exceeds the price of its bytes. Only the copies that are
    /// due are ordered, so that the rest are decided later, when more is known.
    fn steal(&mut self, survey: &Survey, room: &Room, arrivals: &mut Arrivals) {
        let (mut ends, mut backlogs) = self.outlook(survey, room, arrivals);
        let is_thief = |node: &NodeId| {
            room.is_willing(*node) && !self.was_slow(*node) && !arrivals.laggards.contains(node)
        };
        let thieves: Vec<_> = self.nodes.ids().filter(is_thief).collect();
        let setup_seconds =
            |bytes| SETUP_PER_COPY * self.estimates.copy_seconds(bytes) + BALANCE_INTERVAL_SECONDS;
        let largest =
            backlogs.iter().map(|backlog| backlog.anchors.iter().map(|id| self.bytes(*id)).sum()).max();
        if largest.is_none_or(|bytes| thieves.iter().all(|node| ends[*node as usize] > setup_seconds(bytes)))
        {
            return;
        }
        let job_seconds = self.now + self.seconds_left(survey).unwrap_or(0.0);
        let discount =
            f64::from(self.graph.regions().min(FULL_PRICE_REGIONS)) / f64::from(FULL_PRICE_REGIONS);
        let price =
            discount * TIME_SHARE_PER_REPLICATION * job_seconds / self.setup.spec.input_bytes() as f64;
        let allowances = [false, true].map(|is_troubled| self.allowance(survey, is_troubled));
        // What an unfit node is running will be run again elsewhere, so no stage waits for it.
        let awaited: Vec<_> = self.nodes.ids().filter(|node| room.is_willing(*node)).collect();
        let last = |ends: &[f64]| {
            let ends = awaited.iter().map(|node| (*node, ends[*node as usize]));
            ends.max_by(|a, b| a.1.total_cmp(&b.1)).expect("there is a thief")
        };
        let (first_end, mut thefts, mut spent, mut paid) = (last(&ends).1, Vec::new(), 0.0, 0.0);
        let (mut best_count, mut best_profit) = (0, SLACK_SECONDS);
        while thefts.len() < 2 * thieves.len() {
            let (victim, _) = last(&ends);
            let shares = backlogs.iter().enumerate().filter_map(|(at, backlog)| {
                Some((at, backlog.share_of(victim).filter(|share| share.parts > 0)?.seconds))
            });
            let Some((at, _)) = shares.max_by(|a, b| a.1.total_cmp(&b.1)) else { break };
            let backlog = &mut backlogs[at];
            let outsiders = thieves.iter().copied().filter(|node| backlog.share_of(*node).is_none());
            let offers = outsiders.map(|node| (node, self.lacking_bytes(&backlog.anchors, node, arrivals)));
            let cost = |(node, bytes): &(NodeId, u64)| {
                ends[*node as usize].max(setup_seconds(*bytes)) + price * *bytes as f64
            };
            let Some((thief, bytes)) = offers.min_by(|a, b| cost(a).total_cmp(&cost(b))) else { break };
            let is_due = ends[thief as usize] <= setup_seconds(bytes);
            backlog.crew.push(Share::new(thief, setup_seconds(bytes)));
            backlog.deal(&mut ends);
            let taken = backlog.share_of(thief).map_or(0, |share| share.parts);
            let copied = bytes as f64 + f64::from(taken) * self.state_written(backlog.task);
            let is_troubled =
                self.graph.region(backlog.task).is_some_and(|region| self.troubled_regions.contains(&region));
            // A thief can help again in the region's next stage of parts, if there is room left for the little
            // that it will then lack.
            let has_sequel = self.has_later_parts(backlog.task, survey);
            spent += copied;
            paid += price * if is_troubled { RECOVERY_DISCOUNT * copied } else { copied };
            let kept = if has_sequel {
                SEQUEL_SHARE * (self.stolen_bytes[usize::from(is_troubled)] + spent)
            } else {
                0.0
            };
            if taken == 0 || spent + kept > allowances[usize::from(is_troubled)] {
                break;
            }
            thefts.push(Theft { backlog: at, thief, is_due, is_troubled, bytes: copied });
            let profit = first_end - last(&ends).1 - paid;
            if profit > best_profit {
                (best_count, best_profit) = (thefts.len(), profit);
            }
        }
        for theft in thefts[..best_count].iter().filter(|theft| theft.is_due) {
            self.fetch_state(&backlogs[theft.backlog].anchors, theft.thief, arrivals);
            self.stolen_bytes[usize::from(theft.is_troubled)] += theft.bytes;
        }
    }

    /// Whether the same part has yet to run in a later stage.
    fn has_later_parts(&self, task: TaskId, survey: &Survey) -> bool {
        let mut later =
            self.graph.stages().iter().filter(|spec| spec.stage > task.stage && spec.width == Width::Parts);
        later.any(|spec| survey.need(TaskId { stage: spec.stage, ..task }).is_some())
    }

    /// The bytes of state that a task of this stage usually writes, which a thief must hand back.
    fn state_written(&self, task: TaskId) -> f64 {
        let kinds = self.graph.spec(task.stage).outputs.iter().filter(|kind| kind.class() == Class::State);
        kinds.map(|kind| self.metrics.mean_bytes(*kind)).sum()
    }

    /// Sends a part's state to its region's keeper, if two stages have yet to read it and neither has begun.
    fn hand_back(&mut self, survey: &Survey, room: &Room, arrivals: &mut Arrivals) {
        let graph = self.graph.clone();
        let parted = graph.stages().iter().filter(|spec| spec.width == Width::Parts);
        for &kind in parted.flat_map(|spec| &spec.outputs).filter(|kind| kind.class() == Class::State) {
            let stages: Vec<_> =
                graph.readers(kind).filter(|spec| spec.input(kind) == Some(Input::Parts(kind))).collect();
            for index in (0..graph.regions()).filter(|_| stages.len() > 1) {
                let readers =
                    stages.iter().filter_map(|spec| survey.need(TaskId { stage: spec.stage, index }));
                let [first, _, ..] = readers.collect::<Vec<_>>()[..] else { continue };
                let anchors = self.anchors(first.task);
                if first.is_ready || anchors.is_empty() {
                    continue;
                }
                let keeper = self.keeper(first.task, &self.crew(&anchors, room));
                if let Some(keeper) =
                    keeper.filter(|node| room.is_willing(*node) && !arrivals.laggards.contains(node))
                {
                    let files = self
                        .lineage
                        .input_files(first.task, Input::Parts(kind))
                        .into_iter()
                        .map(|(id, _)| id);
                    self.fetch_state(&Vec::from_iter(files), keeper, arrivals);
                }
            }
        }
    }
}
