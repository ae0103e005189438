//! Which nodes rebuild a lost region beside its new owner.
//!
//! Tasks are pure, so each of these *builders* fetches the region's routed points and builds the very same index, at the
//! same time as the owner. While the lost machine's shards are routed again, all of them *fetch ahead*: an attempt that
//! lacks those points fails, and keeps the others for the next.
//!
//! A builder then runs some of the region's parts, and the owner gets copies of what those write. The
//! owner's core is left to the tasks that cannot be shared. `journal/designs/teams.md` has the measurements.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use kestrel_task::{FileId, Input, Kind, Stage, StageSpec, Width};

use crate::budget::{Budget, second_attempt_bytes};
use crate::durability::FileCopy;
use crate::job::{Job, PLAN};
use crate::needs::Need;
use crate::policy::{BUILDERS_FOR_GROUPS, BUILDERS_MIN, DOUBT_SECONDS, HELPER_DRAG_MAX, SLACK_SECONDS};
use crate::protocol::NodeId;
use crate::regions::{Regions, Team, frees_others, needs_of, parts_of, state_inputs, state_written};
use crate::replicas::Replicas;
use crate::scouts::has_scouts;
use crate::stealing::outlook;

/// The task that builds the region's index again, if that has been lost. A region with scouts has one segment.
pub fn reindexing(job: &Job, region: u32) -> Option<&Need> {
    job.needs.among(Stage::Index, region..region + 1).first().filter(|need| need.is_redo && has_scouts(job))
}

/// Whether an index that is not ready may be begun. It must be told of every file of points, so that it fails for want of
/// those that are lost. A new coordinator may lack some receipts of `route`, and the index would then lack those points.
pub fn can_fetch_ahead(job: &Job) -> bool {
    job.lineage.is_complete(Kind::Points) && job.readable_holders(PLAN).next().is_some()
}

/// The bytes that one more builder must get of the region, less those of an index that it is building.
pub fn builder_bytes(replicas: &Replicas, region: u32, node: NodeId) -> f64 {
    let job = replicas.job;
    let mut files = state_inputs(job, parts_of(job, region));
    let has_index = replicas.has(node, FileId { kind: Kind::Index, index: region });
    let own_index = reindexing(job, region).filter(|_| !has_index);
    files.retain(|id| id.kind != Kind::Index || own_index.is_none());
    replicas.lacking_bytes(&files, node) + own_index.map_or(0.0, |need| second_attempt_bytes(job, need))
}

/// The region's groups that take up what its parts have left, and so can run beside those.
pub fn groups_of(job: &Job, region: u32) -> impl Iterator<Item = &Need> {
    let follows_parts = |spec: &&StageSpec| {
        spec.width == Width::Groups && spec.inputs.iter().any(|input| matches!(input, Input::Parts(_)))
    };
    let stages = job.graph.stages().iter().filter(follows_parts);
    stages.flat_map(move |spec| job.needs.among(spec.stage, job.graph.tasks_of(spec.stage, region)))
}

/// Those that are left to builders, each with its own. A small team is short of bytes, and leaves them to the owner.
pub fn dealt_groups<'a>(
    job: &'a Job,
    region: u32,
    builders: &'a [NodeId],
) -> impl Iterator<Item = (&'a Need, NodeId)> {
    let groups = job.graph.layout().groups() as usize;
    let dealt = (builders.len() >= BUILDERS_FOR_GROUPS).then(|| groups_of(job, region));
    dealt
        .into_iter()
        .flatten()
        .map(move |need| (need, builders[need.task.index as usize % groups % builders.len()]))
}

/// Gives builders to the regions that are about to be indexed again. Those that were lost together share the room, and the
/// nodes that have least to do, so as to end together.
pub fn recruit_builders(job: &Job, regions: &mut Regions, replicas: &Replicas, budget: &mut Budget) {
    // A rack is found dead a machine at a time, and the first must not take the room of the rest.
    let is_settled = !job.nodes.has_any_just_gone(DOUBT_SECONDS);
    let is_due = |region: &u32| {
        let team = &regions.teams[*region as usize];
        team.owner.is_some()
            && team.builders.is_empty()
            && reindexing(job, *region).is_some_and(|need| need.is_ready || is_settled)
    };
    let lost = Vec::from_iter((0..job.graph.regions()).filter(is_due));
    if lost.is_empty() {
        return;
    }
    let (loads, _) = outlook(job, regions, None);
    let mut later = vec![0.0; job.nodes.ids().len()];
    for need in job.needs.all() {
        let owner = need.region.and_then(|region| regions.teams[region as usize].owner);
        owner.into_iter().for_each(|owner| later[owner as usize] += job.times.seconds(need));
    }
    let rebuilding =
        (0..).zip(&regions.teams).filter(|(region, team)| !team.builders.is_empty() || lost.contains(region));
    let taken = BTreeSet::from_iter(
        rebuilding.flat_map(|(_, team)| team.owner.iter().chain(&team.builders).copied()),
    );
    let is_able = |node: &NodeId| {
        replicas.is_sound(*node)
            && !taken.contains(node)
            && !job.nodes.was_slow(*node)
            && !job.nodes.is_unproven(*node)
            && (job.nodes.ignores_speed || job.stragglers.drag(*node) < HELPER_DRAG_MAX)
    };
    let mut free = Vec::from_iter(job.nodes.ids().filter(is_able));
    free.sort_by_cached_key(|node| Reverse((later[*node as usize] * job.stragglers.drag(*node)).to_bits()));

    let mut drafts = Vec::from_iter(lost.into_iter().map(|region| Draft::new(job, regions, region)));
    let mut bytes: f64 = drafts.iter().map(|draft| state_written(job, parts_of(job, draft.region))).sum();
    let is_open = |draft: &&mut Draft| draft.is_open;
    while let Some(draft) = drafts.iter_mut().filter(is_open).max_by_key(|draft| draft.urgency()) {
        let is_new_host = |node: &NodeId| !draft.hosts.contains(&job.nodes[*node].host);
        let Some(at) =
            free.iter().rposition(is_new_host).filter(|at| draft.gains_by(loads.end_with(free[*at], 0.0)))
        else {
            draft.is_open = false;
            continue;
        };
        let groups = groups_of(job, draft.region).filter(|_| draft.builders.len() + 1 == BUILDERS_FOR_GROUPS);
        let more = builder_bytes(replicas, draft.region, free[at]) + state_written(job, groups);
        if bytes + more > budget.room_for_teams() {
            // The job waits for the last of them, so the room is better left to scouts for all.
            if draft.builders.len() < BUILDERS_MIN {
                return;
            }
            break;
        }
        bytes += more;
        draft.hosts.push(job.nodes[free[at]].host);
        draft.builders.push(free.remove(at));
    }
    drafts.retain(|draft| draft.builders.len() >= BUILDERS_MIN);
    budget.spend(if drafts.is_empty() { 0.0 } else { bytes });
    for Draft { region, builders, .. } in drafts {
        builders.into_iter().for_each(|node| regions.teams[region as usize].add_builder(node));
    }
}

/// Has the owner fetch what others have written of its region, in the order in which it needs that.
///
/// A copy takes the owner's core too. So what can wait goes a few files at a time, and not while other regions wait for it.
pub fn gather(
    replicas: &mut Replicas,
    (region, team): (u32, &Team),
    owner: NodeId,
    copies: &mut Vec<FileCopy>,
) {
    let job = replicas.job;
    let is_own =
        |need: &&Need| dealt_groups(job, region, &team.builders).all(|(dealt, _)| dealt.task != need.task);
    let own = Vec::from_iter(needs_of(job, region).filter(is_own));
    let ready = Vec::from_iter(own.iter().copied().filter(|need| need.is_ready));
    replicas.fetch(&state_inputs(job, ready.iter().copied()), owner, false, copies);
    if ready.iter().any(|need| frees_others(job, need)) {
        return;
    }
    for file in own.into_iter().flat_map(|need| state_inputs(job, [need])) {
        if !replicas.is_full(owner) {
            replicas.fetch(&[file], owner, false, copies);
        }
    }
}

/// A team that is being chosen.
struct Draft {
    region: u32,
    builders: Vec<NodeId>,
    /// Those of its members. One node of a host can borrow the cores of the others, without a second index.
    hosts: Vec<u32>,
    /// It may yet take another.
    is_open: bool,
    /// The work of all the parts that must run, and how many the larger stage has.
    seconds: f64,
    parts: usize,
}

impl Draft {
    fn new(job: &Job, regions: &Regions, region: u32) -> Draft {
        let parts = Vec::from_iter(parts_of(job, region));
        Draft {
            region,
            builders: Vec::new(),
            hosts: Vec::from_iter(regions.teams[region as usize].owner.map(|owner| job.nodes[owner].host)),
            is_open: true,
            seconds: parts.iter().map(|part| job.times.seconds(part)).sum(),
            parts: parts.chunk_by(|a, b| a.task.stage == b.task.stage).map(<[_]>::len).max().unwrap_or(0),
        }
    }

    /// The next builder goes to a team that is still too small, or else to the one whose members have most to do.
    fn urgency(&self) -> (bool, u64) {
        (self.builders.len() < BUILDERS_MIN, (self.seconds / (self.builders.len() + 1) as f64).to_bits())
    }

    /// Whether a builder that has so many seconds of its own parts left would shorten the rebuilding.
    fn gains_by(&self, own_seconds: f64) -> bool {
        let members = (self.builders.len() + 1) as f64;
        let share = self.seconds / members;
        self.builders.len() < self.parts
            && share / (members + 1.0) > SLACK_SECONDS
            && (self.builders.len() < BUILDERS_MIN || own_seconds < share)
    }
}
