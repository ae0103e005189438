//! Work stealing: which idle nodes become helpers of the regions that would end last.
//!
//! The borders' rules and the lending of cores even out most work for free. Stealing costs a copy of a region's
//! state for each helper, and is for what they leave: a region that could not shed its work, and a lost one
//! for which the limit has no room for a team.

use std::collections::{BTreeSet, HashMap, HashSet};

use kestrel_task::{FileId, Kind, Stage, StageSpec, Width};

use crate::budget::Budget;
use crate::cores::Loads;
use crate::job::Job;
use crate::policy::{
    AWAITED_GAIN_SHARE, AWAITED_SHARE_MAX, FULL_PRICE_REGIONS, HELPER_DRAG_MAX, RECOVERY_DISCOUNT,
    RESERVE_PREMIUM, SETUP_PER_COPY, SLACK_SECONDS, THEFTS_PLANNED_MAX, TIME_SHARE_PER_REPLICATION,
};
use crate::protocol::NodeId;
use crate::regions::{Regions, helping_tasks, parts_of, returned_share, state_inputs, state_written};
use crate::replicas::Replicas;
use crate::scouts::has_scouts;

/// The parts of one region that have not begun, and who is expected to run them.
#[derive(Default)]
pub struct Backlog {
    /// The seconds of each.
    parts: Vec<f64>,
    /// The owner, and the share of each part that is left to it after a scout.
    sifter: Option<(NodeId, f64)>,
    /// Each member of the team, with the seconds that it has been dealt.
    shares: Vec<(NodeId, f64)>,
}

impl Backlog {
    /// Deals the parts out anew, longest first, each to the member that would end it first.
    fn deal(&mut self, job: &Job, loads: &mut Loads) {
        self.shares.iter_mut().for_each(|(node, seconds)| loads.add(*node, -std::mem::take(seconds)));
        self.parts.sort_by(|a, b| b.total_cmp(a));
        // The sifting comes first, for an even share of the parts, so that the owner is dealt fewer of them.
        let scouted = self.parts.iter().sum::<f64>() * (1.0 - 1.0 / self.shares.len().max(1) as f64);
        if let Some((owner, share)) = self.sifter
            && let Some((_, seconds)) = self.shares.iter_mut().find(|(node, _)| *node == owner)
        {
            *seconds = share * scouted * job.slowdown(owner);
            loads.add(owner, *seconds);
        }
        for part in &self.parts {
            let end = |node: NodeId| loads.end_with(node, part * job.slowdown(node)).to_bits();
            let Some((node, seconds)) = self.shares.iter_mut().min_by_key(|share| end(share.0)) else {
                return;
            };
            *seconds += part * job.slowdown(*node);
            loads.add(*node, part * job.slowdown(*node));
        }
    }

    fn share_of(&self, node: NodeId) -> Option<f64> {
        self.shares.iter().find(|share| share.0 == node).map(|share| share.1)
    }
}

/// Gives helpers to the last searches at home, and then to the regions that would end last.
pub fn recruit_helpers(
    job: &Job,
    regions: &mut Regions,
    replicas: &Replicas,
    budget: &Budget,
    job_seconds: impl FnOnce(&Regions) -> f64,
) {
    let idle = idle_nodes(job, regions, replicas);
    let has_parts = |spec: &StageSpec| spec.width == Width::Parts && job.needs.has_stage(spec.stage);
    let has_room = budget.room(true) > 0.0 || regions.teams.iter().any(|team| team.is_time_first);
    if idle.is_empty() || !has_room || !job.graph.stages().iter().any(has_parts) {
        return;
    }
    let discount = f64::from(job.graph.regions().min(FULL_PRICE_REGIONS)) / f64::from(FULL_PRICE_REGIONS);
    let price =
        discount * TIME_SHARE_PER_REPLICATION * job_seconds(regions) / job.setup.spec.input_bytes() as f64;
    let recruiter = Recruiter { job, regions, replicas, budget, idle, price };
    // Each plan counts on the whole of the room, so only one is carried out at a time.
    let mut thefts = if are_few_searching(job) { recruiter.plan(Some(Stage::Search)) } else { Vec::new() };
    if thefts.is_empty() {
        thefts = recruiter.plan(None);
    }
    thefts.into_iter().for_each(|(region, thief)| regions.teams[region as usize].add_helper(thief));
}

/// Whether only a few regions have yet to be searched. The last parts of most others wait for their sketches.
fn are_few_searching(job: &Job) -> bool {
    let searches = job.needs.among(Stage::Search, 0..u32::MAX);
    let searching = searches.chunk_by(|a, b| a.region == b.region).count();
    has_scouts(job)
        && searching > 0
        && searching as f64 <= (AWAITED_SHARE_MAX * f64::from(job.graph.regions())).ceil()
}

/// What one step's recruiting goes by.
struct Recruiter<'a> {
    job: &'a Job,
    regions: &'a Regions,
    replicas: &'a Replicas<'a>,
    budget: &'a Budget,
    idle: Vec<NodeId>,
    /// The seconds that a byte must save.
    price: f64,
}

impl Recruiter<'_> {
    /// Plans greedily: the node that would end last gets help, again and again, while the budget lasts. So regions that
    /// are equally late share the room evenly. The plan is cut where the time saved most exceeds the price of the bytes.
    ///
    /// With a `stage`, only the end of that counts.
    fn plan(&self, stage: Option<Stage>) -> Vec<(u32, NodeId)> {
        let Recruiter { job, regions, replicas, budget, price, .. } = *self;
        let ((mut loads, mut backlogs), mut idle) = (outlook(job, regions, stage), self.idle.clone());
        let shares = backlogs.iter().filter(|_| has_scouts(job)).flat_map(|backlog| &backlog.shares);
        let engaged = HashSet::<_>::from_iter(shares.filter(|share| share.1 > 0.0).map(|share| share.0));
        let end = |loads: &Loads| loads.last().map_or(0.0, |(_, end)| end);
        let (first_end, mut thefts, mut spent, mut paid) =
            (end(&loads), Vec::new(), regions.later_leads_bytes(job), 0.0);
        let (mut best_count, mut best_profit) = (0, SLACK_SECONDS);
        while let Some((victim, _)) = loads.last().filter(|_| thefts.len() < THEFTS_PLANNED_MAX) {
            let shares =
                (0..).zip(&backlogs).filter_map(|(at, backlog)| Some((at, backlog.share_of(victim)?)));
            let shares = shares.filter(|(at, _)| regions.teams[*at as usize].builders.is_empty());
            let Some((region, _)) = shares.max_by(|a, b| a.1.total_cmp(&b.1)) else { break };
            let (backlog, team) = (&mut backlogs[region as usize], &regions.teams[region as usize]);
            // The size of a copy is a guess until the region has been indexed once.
            if state_inputs(job, parts_of(job, region)).iter().any(|id| is_unindexed(job, *id)) {
                break;
            }
            let tasks = helping_tasks(job, region);
            let files = state_inputs(job, &tasks);
            let price = match team.is_recovering {
                true => RECOVERY_DISCOUNT * price,
                false if spent > budget.room_beside_losses() => RESERVE_PREMIUM * price,
                false => price,
            };
            let setup_seconds = |bytes| SETUP_PER_COPY * job.times.copy_seconds(bytes);
            let holders = BTreeSet::from_iter(files.iter().flat_map(|id| job.readable_holders(*id)));
            let all_bytes: f64 = files.iter().map(|id| job.expected_bytes(*id)).sum();
            let lacking =
                |node| if holders.contains(&node) { replicas.lacking_bytes(&files, node) } else { all_bytes };
            let part = backlog.parts.first().copied().unwrap_or(0.0);
            let cost = |node: NodeId| {
                loads.end_with(node, setup_seconds(lacking(node)) + part * job.stragglers.drag(node))
                    + price * lacking(node)
            };
            let outsiders = idle.iter().copied().filter(|node| backlog.share_of(*node).is_none());
            // A node that merely waits for its own parts would leave before its copy had paid, unless it waits for this region.
            let is_awaited = team.is_recovering || stage.is_some();
            let outsiders = outsiders.filter(|node| is_awaited || !engaged.contains(node));
            let Some(thief) = outsiders.min_by_key(|node| cost(*node).to_bits()) else { break };

            // More room may be kept for the helpers' output, but only this one's share is paid for.
            let (members, written) = (backlog.shares.len(), state_written(job, tasks.iter()));
            spent +=
                lacking(thief) + written * (returned_share(job, members + 1) - returned_share(job, members));
            paid += price * (lacking(thief) + written / (members * (members + 1)) as f64);
            loads.add(thief, setup_seconds(lacking(thief)));
            backlog.shares.push((thief, 0.0));
            backlog.deal(job, &mut loads);
            if backlog.share_of(thief) == Some(0.0) || spent > team.room(budget) {
                break;
            }
            idle.retain(|node| *node != thief);
            thefts.push((region, thief));
            let profit = (first_end - end(&loads)) * stage.map_or(1.0, |_| AWAITED_GAIN_SHARE) - paid;
            if profit > best_profit {
                (best_count, best_profit) = (thefts.len(), profit);
            }
        }
        thefts.truncate(best_count);
        thefts
    }
}

fn is_unindexed(job: &Job, id: FileId) -> bool {
    let has_run = |kind| job.graph.producer(kind).and_then(|spec| job.lineage.has_run(spec.stage, id.index));
    id.kind == Kind::Index && has_run(id.kind) != Some(true)
}

/// The nodes that have nothing to run, and help no region yet. A light copy is cheap, and its owner needs time to make it.
/// So a node may be a scout as soon as it has begun the last task of its own, and for several regions.
fn idle_nodes(job: &Job, regions: &Regions, replicas: &Replicas) -> Vec<NodeId> {
    let mut is_busy = vec![false; job.nodes.ids().len()];
    let begun = HashSet::<_>::from_iter(job.attempts.wanted().map(|attempt| attempt.need.task));
    for need in job.needs.all().iter().filter(|need| need.is_ready || need.is_redo) {
        if let Some(owner) = need.region.and_then(|region| regions.teams[region as usize].owner) {
            is_busy[owner as usize] = is_busy[owner as usize] || !begun.contains(&need.task);
        }
    }
    let helpers = regions.teams.iter().flat_map(|team| team.helpers.iter().copied());
    let running = job.attempts.running().map(|attempt| attempt.node);
    helpers.chain(running).filter(|_| !has_scouts(job)).for_each(|node| is_busy[node as usize] = true);
    // Until the borders' rules are chosen, a host that has a region may yet be given more work for free.
    if job.graph.producer(Kind::Rules).is_some() && job.metrics.revision().is_none() {
        let owners = regions.teams.iter().filter_map(|team| team.owner);
        owners.flat_map(|owner| job.nodes.host_mates(owner)).for_each(|node| is_busy[*node as usize] = true);
    }
    let is_idle =
        |node: &NodeId| !is_busy[*node as usize] && replicas.is_sound(*node) && !job.nodes.was_slow(*node);
    job.nodes.ids().filter(is_idle).filter(|node| job.stragglers.drag(*node) < HELPER_DRAG_MAX).collect()
}

/// Every node's work on parts with the teams as they are, and each region's backlog: in one `stage`, or in all.
pub fn outlook(job: &Job, regions: &Regions, stage: Option<Stage>) -> (Loads, Vec<Backlog>) {
    let parts =
        |region| parts_of(job, region).filter(move |part| stage.is_none_or(|stage| part.task.stage == stage));
    let mut loads = Loads::new(job);
    // What an unfit node is running will be run again elsewhere.
    let running = job.attempts.wanted().filter(|attempt| job.is_fit(attempt.node));
    let running: HashMap<_, _> = running.map(|attempt| (attempt.need.task.served(), attempt)).collect();
    let mut backlogs = Vec::new();
    for (region, team) in (0..).zip(&regions.teams).filter(|_| job.is_divided()) {
        let shares = team.members().filter(|node| job.is_worth_waiting_for(*node)).map(|node| (node, 0.0));
        let mut backlog = Backlog { shares: shares.collect(), ..Backlog::default() };
        let owner = team.owner.filter(|owner| job.is_worth_waiting_for(*owner));
        for need in parts(region) {
            match (running.get(&need.task), owner) {
                (Some(attempt), _) => loads.add(attempt.node, job.seconds_left_of(attempt)),
                (None, Some(owner)) if need.has_leads => loads.add(owner, job.times.seconds(need)),
                (None, _) => backlog.parts.push(job.times.seconds(need)),
            }
        }
        if let Some(part) =
            parts(region).find(|part| has_scouts(job) && team.builders.is_empty() && !part.has_leads)
        {
            let share = job.times.seconds(&part.with_leads()) / job.times.seconds(part);
            backlog.sifter = owner.map(|owner| (owner, share.min(1.0)));
        }
        backlogs.push(backlog);
    }
    // Shared regions are dealt last, to the members that have least of their own.
    for is_shared in [false, true] {
        let some = backlogs.iter_mut().filter(|backlog| (backlog.shares.len() > 1) == is_shared);
        some.for_each(|backlog| backlog.deal(job, &mut loads));
    }
    (loads, backlogs)
}
