//! Which nodes work on each region, and the copies of its state that they need.
//!
//! In a divided job, a region's task runs only on a node that holds all the state that it reads. So every byte of
//! state that crosses the network does so once, as a copy whose cost is known when it is ordered.
//!
//! - A region's *owner* runs all its undivided tasks. Regions are dealt to owners by their work, so that hosts end
//!   together. A region whose owner is lost, slow or stuck gets another in the same way.
//! - Its *helpers*, which [`crate::stealing`] chooses, run some of its parts. They get copies of what parts read,
//!   and the owner gets copies of what they write.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kestrel_task::{Class, FileId, Input, Pace, TaskId, Width};

use crate::budget::Budget;
use crate::cores::Loads;
use crate::durability::{FileCopy, Operations};
use crate::job::Job;
use crate::needs::Need;
use crate::policy::{
    COPY_OVERDUE_FACTOR, OPERATION_PATIENCE_SECONDS, PACE_SHARE, RELIEF_SECONDS_MIN, RELIEF_SHARE_MIN,
};
use crate::protocol::NodeId;

/// The nodes that work on one region.
#[derive(Clone, Default)]
pub struct Team {
    pub owner: Option<NodeId>,
    pub helpers: Vec<NodeId>,
    /// A fault has set it back, so it may use the replication that is reserved for faults.
    pub is_recovering: bool,
    /// Some node other than its owner may have written its state.
    is_scattered: bool,
}

impl Team {
    /// The owner, and then the helpers.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.owner.into_iter().chain(self.helpers.iter().copied())
    }

    /// Lets `node` run the region's parts, once it has their inputs.
    pub fn add_helper(&mut self, node: NodeId) {
        self.helpers.push(node);
        self.is_scattered = true;
    }
}

/// Which nodes hold each state file, or soon will.
pub struct Replicas<'a> {
    job: &'a Job,
    arriving: BTreeSet<(FileId, NodeId)>,
    /// How many copies each node is sending.
    sending: BTreeMap<NodeId, u32>,
    /// Nodes whose copies are overdue, though their sources are not slow.
    laggards: BTreeSet<NodeId>,
}

impl<'a> Replicas<'a> {
    /// Counts the copies that are under way.
    pub fn new(job: &'a Job, operations: &Operations) -> Self {
        let (arriving, sending, laggards) = Default::default();
        let mut replicas = Replicas { job, arriving, sending, laggards };
        for (copy, start) in operations.copies().filter(|(copy, _)| copy.file.kind.class() == Class::State) {
            replicas.arriving.insert((copy.file, copy.target));
            let sending = *replicas.sending.entry(copy.source).and_modify(|count| *count += 1).or_insert(1);
            let seconds = job.times.copy_seconds(job.expected_bytes(copy.file));
            if !job.nodes.is_slow(copy.source)
                && job.now - start
                    > COPY_OVERDUE_FACTOR * f64::from(sending) * seconds + OPERATION_PATIENCE_SECONDS
            {
                replicas.laggards.insert(copy.target);
            }
        }
        replicas
    }

    /// Whether the node can be counted on to take copies and to run tasks.
    pub fn is_sound(&self, node: NodeId) -> bool {
        self.job.is_fit(node) && !self.laggards.contains(&node)
    }

    fn has(&self, node: NodeId, file: FileId) -> bool {
        self.job.lineage.holders(file).contains(&node) || self.arriving.contains(&(file, node))
    }

    /// The bytes of those files that the node neither holds nor is fetching, written yet or not.
    pub fn lacking_bytes(&self, files: &[FileId], node: NodeId) -> f64 {
        files.iter().filter(|id| !self.has(node, **id)).map(|id| self.job.expected_bytes(*id)).sum()
    }

    /// Has `target` fetch what it lacks of the files that can be read, each from the holder that is sending least.
    fn fetch(&mut self, files: &[FileId], target: NodeId, is_optional: bool, copies: &mut Vec<FileCopy>) {
        let job = self.job;
        for &file in files {
            let is_far = |holder: NodeId| job.nodes[holder].host != job.nodes[target].host;
            let rank = |id: &NodeId| (job.nodes.is_slow(*id), self.sending.get(id).copied(), is_far(*id));
            if !self.has(target, file)
                && let Some(source) = job.readable_holders(file).min_by_key(rank)
            {
                copies.push(FileCopy { file, source, target, is_optional });
                *self.sending.entry(source).or_default() += 1;
            }
        }
    }
}

/// The state files that these tasks of one region read, written yet or not.
pub fn state_inputs<'a>(job: &Job, needs: impl IntoIterator<Item = &'a Need>) -> Vec<FileId> {
    let (mut files, mut stage) = (Vec::new(), None);
    for need in needs {
        let is_repeat = stage.replace(need.task.stage) == Some(need.task.stage);
        for &input in &job.graph.spec(need.task.stage).inputs {
            if input.kind().class() == Class::State && !(is_repeat && matches!(input, Input::Region(_))) {
                let indexes = job.graph.sources(need.task, input);
                files.extend(indexes.map(|index| FileId { kind: input.kind(), index }));
            }
        }
    }
    files.sort_unstable();
    files.dedup();
    files
}

/// The needs of one region that helpers can run.
pub fn parts_of(job: &Job, region: u32) -> impl Iterator<Item = &Need> {
    let stages = job.graph.stages().iter().filter(|spec| spec.width == Width::Parts);
    stages.flat_map(move |spec| job.needs.among(spec.stage, job.graph.tasks_of(spec.stage, region)))
}

/// All the needs of one region, in order.
pub fn needs_of(job: &Job, region: u32) -> impl Iterator<Item = &Need> {
    let stages = job.graph.stages().iter().filter(|spec| spec.is_regional());
    stages.flat_map(move |spec| job.needs.among(spec.stage, job.graph.tasks_of(spec.stage, region)))
}

/// The bytes of state that these parts will write, all of which the owner must have.
pub fn state_written<'a>(job: &Job, parts: impl Iterator<Item = &'a Need>) -> f64 {
    let of_part = |need: &Need| -> f64 {
        let kinds = need.wanted(&job.graph).into_iter().filter(|kind| kind.class() == Class::State);
        kinds.map(|kind| job.expected_bytes(FileId { kind, index: need.task.index })).sum()
    };
    parts.map(of_part).sum()
}

/// Every region's team.
#[derive(Default)]
pub struct Regions {
    pub teams: Vec<Team>,
}

impl Regions {
    /// Makes room for the plan's regions.
    pub fn resize(&mut self, count: u32) {
        self.teams.resize(count as usize, Team::default());
    }

    /// Records that `node` has run, or is running, an undivided task of the region by another's decision: that of
    /// an earlier coordinator, or of placement in a job that is not divided.
    pub fn note_owner(&mut self, region: u32, node: NodeId) {
        let team = &mut self.teams[region as usize];
        (team.owner, team.is_scattered) = (Some(node), true);
    }

    /// Whether the node belongs to the task's team, and holds all the state that the task reads.
    pub fn can_run(&self, job: &Job, need: &Need, node: NodeId) -> bool {
        let team = &self.teams[need.region.expect("only a region has a team") as usize];
        let is_part = || job.graph.spec(need.task.stage).width == Width::Parts;
        let holds = |id| job.lineage.file(id).is_none_or(|file| file.holders.contains(&node));
        (team.owner == Some(node) || team.helpers.contains(&node) && is_part())
            && (!team.is_scattered || state_inputs(job, [need]).into_iter().all(holds))
    }

    /// Where each region is being searched, and how fast, once enough has run to tell. A region that has no owner
    /// has no work either.
    pub fn pace(&self, job: &Job) -> Option<Pace> {
        let search = job.graph.stages().iter().find(|spec| spec.width == Width::Parts)?.stage;
        let (ran, all) = job.lineage.count(search);
        let workers =
            |mates: &[NodeId]| mates.iter().filter(|node| job.nodes.can_work(**node)).count() as u32;
        let host = |team: &Team| team.owner.map_or(0, |owner| job.nodes[owner].host);
        (ran as f64 >= PACE_SHARE * all as f64).then(|| Pace {
            host_nodes: job.nodes.hosts().map(workers).collect(),
            region_hosts: self.teams.iter().map(host).collect(),
            searches: (0..job.graph.regions()).map(|region| job.times.timed_so_far(search, region)).collect(),
        })
    }

    fn scattered(&self) -> impl Iterator<Item = (u32, &Team)> {
        (0..).zip(&self.teams).filter(|(_, team)| team.is_scattered)
    }

    /// The copies that owners need; and those that helpers need, if the budget has just been checked.
    pub fn copies(&self, mut replicas: Replicas, with_helpers: bool) -> Vec<FileCopy> {
        let (job, mut copies) = (replicas.job, Vec::new());
        for (region, team) in self.scattered() {
            if let Some(owner) = team.owner.filter(|owner| job.is_worth_waiting_for(*owner)) {
                replicas.fetch(&state_inputs(job, needs_of(job, region)), owner, false, &mut copies);
            }
            for &helper in team.helpers.iter().filter(|_| with_helpers) {
                replicas.fetch(&state_inputs(job, parts_of(job, region)), helper, true, &mut copies);
            }
        }
        copies
    }

    /// The most bytes that the present teams may yet cause to be copied.
    fn committed_bytes(&self, replicas: &Replicas) -> f64 {
        let (job, mut bytes) = (replicas.job, 0.0);
        for (region, team) in self.scattered() {
            let mut files = state_inputs(job, needs_of(job, region));
            files.retain(|id| job.readable_holders(*id).next().is_some());
            bytes += team.owner.map_or(0.0, |owner| replicas.lacking_bytes(&files, owner));
            if !team.helpers.is_empty() {
                let files = state_inputs(job, parts_of(job, region));
                bytes += team.helpers.iter().map(|node| replicas.lacking_bytes(&files, *node)).sum::<f64>();
                bytes += state_written(job, parts_of(job, region));
            }
        }
        let strays = job.attempts.wanted().filter(|attempt| {
            let team = attempt.need.region.map(|region| &self.teams[region as usize]);
            team.is_some_and(|team| team.helpers.is_empty() && team.owner != Some(attempt.node))
        });
        bytes + state_written(job, strays.map(|attempt| &attempt.need))
    }

    /// Lets go the helpers that are unfit or have nothing left to do, and all of them if the limit on replication no
    /// longer has room for them. Then charges `budget` with the copies that the teams still need.
    pub fn dismiss_helpers(&mut self, replicas: &Replicas, budget: &mut Budget) {
        for (region, team) in (0..).zip(&mut self.teams) {
            team.helpers
                .retain(|node| replicas.is_sound(*node) && parts_of(replicas.job, region).count() > 0);
        }
        if self.committed_bytes(replicas) > budget.room(true) {
            self.teams.iter_mut().for_each(|team| team.helpers.clear());
        }
        budget.spend(self.committed_bytes(replicas));
    }

    /// Finds an owner for each region that has none, or a better one. The largest go first, each to the node
    /// that would end soonest with it. So regions that are lost together go to different hosts. A move that could
    /// wait is considered only if `is_budget_fresh`.
    ///
    /// Returns the state that the new owners are to make again, and so must not find on its former owner.
    pub fn choose_owners(
        &mut self,
        replicas: &Replicas,
        budget: &mut Budget,
        is_budget_fresh: bool,
    ) -> Vec<(FileId, NodeId)> {
        let (job, mut abandoned) = (replicas.job, Vec::new());
        let mut is_urgent = vec![false; self.teams.len()];
        for need in job.needs.all().iter().filter(|need| need.is_ready || need.is_redo) {
            let Some(region) = need.region else { continue };
            let team = &mut self.teams[region as usize];
            is_urgent[region as usize] = true;
            team.is_recovering |= need.is_redo;
            team.is_scattered |= need.is_redo;
        }
        let is_open = |(region, team): &(u32, &Team)| match team.owner {
            Some(owner) if replicas.is_sound(owner) => {
                team.is_scattered && is_misplaced(replicas, *region, team)
            }
            Some(owner) if job.is_worth_waiting_for(owner) => {
                is_budget_fresh && needs_of(job, *region).next().is_some()
            }
            // A node that cannot work now may be back by the time that a task is ready.
            _ => is_urgent[*region as usize],
        };
        let mut open = Vec::from_iter((0..).zip(&self.teams).filter(is_open).map(|(region, _)| region));
        if open.is_empty() {
            return abandoned;
        }
        let (mut work, mut loads) = (vec![0.0; self.teams.len()], Loads::new(job));
        for need in job.needs.all() {
            need.region.into_iter().for_each(|region| work[region as usize] += job.times.seconds(need));
        }
        for (team, seconds) in self.teams.iter().zip(&work) {
            team.owner.into_iter().for_each(|owner| loads.add(owner, *seconds));
        }
        open.sort_by_key(|region| Reverse(work[*region as usize].to_bits()));
        for region in open {
            let (seconds, old) = (work[region as usize], self.teams[region as usize].owner);
            let mut files = state_inputs(job, needs_of(job, region));
            files.retain(|id| job.lineage.file(*id).is_some());
            let total: f64 = files.iter().map(|id| job.expected_bytes(*id)).sum();
            let tasks = || needs_of(job, region).map(|need| need.task);
            // One failure may be another node's fault, and the host has most of what the region needs.
            let failed = Vec::from_iter(tasks().filter(|task| job.attempts.failed_hosts(*task).len() > 1));
            // A node that holds a good share of the state comes before one that has less to do.
            let rank = |node: &NodeId| {
                let quarters_held =
                    (4.0 * (total - replicas.lacking_bytes(&files, *node)) / total.max(1.0)) as u32;
                let is_shunned = old != Some(*node) && failed.iter().any(|task| job.shuns(*task, *node));
                let end = loads.end_with(*node, seconds).to_bits();
                (is_shunned, Reverse(quarters_held), job.nodes.was_slow(*node), end)
            };
            let Some(new) = job.nodes.ids().filter(|node| replicas.is_sound(*node)).min_by_key(rank) else {
                break;
            };
            files.retain(|id| job.readable_holders(*id).next().is_some());
            let kept = tasks().filter_map(|task| job.kept_for(task)).filter(|(node, _)| *node != new);
            let bytes = replicas.lacking_bytes(&files, new) + kept.map(|(_, bytes)| bytes).sum::<f64>();
            let mut step = Move { bytes, setup_seconds: job.times.copy_seconds(bytes), is_rebuild: false };
            if let Some(old) = old.filter(|old| !replicas.is_sound(*old) && bytes > budget.room(true)) {
                files.retain(|id| job.readable_holders(*id).eq([old]));
                let bytes = bytes - replicas.lacking_bytes(&files, new) + budget.region_bytes(job);
                if bytes < step.bytes {
                    step = Move { bytes, setup_seconds: seconds_done(job, region), is_rebuild: true };
                }
            }
            if old.is_none_or(|old| should_move(replicas, old, seconds, &step, budget)) {
                budget.spend(step.bytes);
                if let Some(old) = old.filter(|_| step.is_rebuild) {
                    abandoned.extend(state_of(job, region).map(|id| (id, old)));
                }
                old.into_iter().for_each(|old| loads.add(old, -seconds));
                loads.add(new, seconds);
                let team = &mut self.teams[region as usize];
                team.helpers.retain(|helper| *helper != new);
                team.is_scattered |= old.is_some() || total > 0.0;
                team.owner = Some(new);
                // The new owner's other regions are set back too.
                let delayed = self.teams.iter_mut().filter(|team| old.is_some() && team.owner == Some(new));
                delayed.for_each(|team| team.is_recovering = true);
            }
        }
        abandoned
    }
}

/// How a region comes to a new owner. A copy of its state is quick, but may be several times the bytes that it was made
/// from. So where the limit is short of room the state is made again, as if the former owner had died.
struct Move {
    bytes: f64,
    /// Until the new owner can go on from where the former one was.
    setup_seconds: f64,
    is_rebuild: bool,
}

/// All the tasks of one region.
fn tasks_of(job: &Job, region: u32) -> impl Iterator<Item = TaskId> {
    let stages = job.graph.stages().iter().filter(|spec| spec.is_regional()).map(|spec| spec.stage);
    stages.flat_map(move |stage| job.graph.tasks_of(stage, region).map(move |index| TaskId { stage, index }))
}

/// All the state files of one region, written yet or not.
fn state_of(job: &Job, region: u32) -> impl Iterator<Item = FileId> {
    let outputs = |TaskId { stage, index }| {
        job.graph.spec(stage).outputs.iter().map(move |&kind| FileId { kind, index })
    };
    tasks_of(job, region).flat_map(outputs).filter(|id| id.kind.class() == Class::State)
}

/// The work that has been done on one region.
fn seconds_done(job: &Job, region: u32) -> f64 {
    let done = tasks_of(job, region).filter(|task| job.needs.get(*task).is_none());
    done.map(|task| job.times.seconds(&Need::first_run(&job.graph, task))).sum()
}

/// Whether a node outside the team holds far more of the region's state than its owner, as when the former owner
/// was given up for dead and has come back.
fn is_misplaced(replicas: &Replicas, region: u32, team: &Team) -> bool {
    let job = replicas.job;
    let mut files = state_inputs(job, needs_of(job, region));
    files.retain(|id| job.lineage.file(*id).is_some());
    let total: f64 = files.iter().map(|id| job.expected_bytes(*id)).sum();
    let lacking = team.owner.map_or(0.0, |owner| replicas.lacking_bytes(&files, owner));
    let is_better = |node: NodeId| {
        replicas.is_sound(node)
            && !team.helpers.contains(&node)
            && replicas.lacking_bytes(&files, node) < lacking - total / 2.0
    };
    lacking > total / 2.0 && files.iter().flat_map(|id| job.readable_holders(*id)).any(is_better)
}

/// Whether a region with `seconds` of work left should leave `owner` by this step.
fn should_move(replicas: &Replicas, owner: NodeId, seconds: f64, step: &Move, budget: &Budget) -> bool {
    let job = replicas.job;
    if replicas.is_sound(owner) || job.is_past_waiting_for(owner) {
        return true;
    }
    if !job.nodes.can_work(owner) {
        return !step.is_rebuild && budget.lets_leave(job, owner, step.bytes);
    }
    let is_merely_slow = job.is_worth_waiting_for(owner) && !replicas.laggards.contains(&owner);
    // A copy comes from the slow owner, at its speed.
    let setup_seconds = step.setup_seconds * if step.is_rebuild { 1.0 } else { job.slowdown(owner) };
    let saved = seconds * job.slowdown(owner) - setup_seconds - seconds;
    (!is_merely_slow || saved > RELIEF_SECONDS_MIN + RELIEF_SHARE_MIN * job.now)
        && step.bytes <= budget.room_for_fault()
}
