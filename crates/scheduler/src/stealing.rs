//! Work stealing: which idle nodes become helpers of the regions that would end last.
//!
//! The borders' rules and the lending of cores even out most work for free. Stealing costs a copy of a region's
//! state for each helper, and is for what they leave: a lost region, and one that could not shed its work.

use std::collections::{BTreeSet, HashMap};

use kestrel_task::{FileId, Kind, StageSpec, Width};

use crate::budget::Budget;
use crate::cores::Loads;
use crate::job::Job;
use crate::policy::{
    FULL_PRICE_REGIONS, RECOVERY_DISCOUNT, SETUP_PER_COPY, SLACK_SECONDS, THEFTS_PLANNED_MAX,
    TIME_SHARE_PER_REPLICATION,
};
use crate::protocol::NodeId;
use crate::regions::{Regions, Replicas, parts_of, state_inputs, state_written};

/// The parts of one region that have not begun, and who is expected to run them.
#[derive(Default)]
pub struct Backlog {
    /// The seconds of each.
    parts: Vec<f64>,
    /// Each member of the team, with the seconds that it has been dealt.
    shares: Vec<(NodeId, f64)>,
}

impl Backlog {
    /// Deals the parts out anew, longest first, each to the member that would end it first.
    fn deal(&mut self, job: &Job, loads: &mut Loads) {
        self.shares.iter_mut().for_each(|(node, seconds)| loads.add(*node, -std::mem::take(seconds)));
        self.parts.sort_by(|a, b| b.total_cmp(a));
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

/// Plans greedily: the node that would end last gets help, again and again, while the budget lasts. So regions that
/// are equally late share the room evenly. The plan is cut where the time saved most exceeds the price of the bytes.
pub fn recruit_helpers(
    job: &Job,
    regions: &mut Regions,
    replicas: &Replicas,
    budget: &Budget,
    job_seconds: impl FnOnce(&Regions) -> f64,
) {
    let mut idle = idle_nodes(job, regions, replicas);
    let has_parts = |spec: &StageSpec| spec.width == Width::Parts && job.needs.has_stage(spec.stage);
    if idle.is_empty() || budget.room(true) <= 0.0 || !job.graph.stages().iter().any(has_parts) {
        return;
    }
    let (mut loads, mut backlogs) = outlook(job, regions);
    let discount = f64::from(job.graph.regions().min(FULL_PRICE_REGIONS)) / f64::from(FULL_PRICE_REGIONS);
    let price =
        discount * TIME_SHARE_PER_REPLICATION * job_seconds(regions) / job.setup.spec.input_bytes() as f64;
    let end = |loads: &Loads| loads.last().map_or(0.0, |(_, end)| end);
    let (first_end, mut thefts, mut spent, mut paid) = (end(&loads), Vec::new(), 0.0, 0.0);
    let (mut best_count, mut best_profit) = (0, SLACK_SECONDS);
    while let Some((victim, _)) = loads.last().filter(|_| thefts.len() < THEFTS_PLANNED_MAX) {
        let shares = (0..).zip(&backlogs).filter_map(|(at, backlog)| Some((at, backlog.share_of(victim)?)));
        let Some((region, _)) = shares.max_by(|a, b| a.1.total_cmp(&b.1)) else { break };
        let (backlog, team) = (&mut backlogs[region as usize], &regions.teams[region as usize]);
        // The size of a copy is a guess until the region has been indexed once.
        let files = state_inputs(job, parts_of(job, region));
        if files.iter().any(|id| is_unindexed(job, *id)) {
            break;
        }
        let price = if team.is_recovering { RECOVERY_DISCOUNT * price } else { price };
        let setup_seconds = |bytes| SETUP_PER_COPY * job.times.copy_seconds(bytes);
        let holders = BTreeSet::from_iter(files.iter().flat_map(|id| job.readable_holders(*id)));
        let all_bytes: f64 = files.iter().map(|id| job.expected_bytes(*id)).sum();
        let lacking =
            |node| if holders.contains(&node) { replicas.lacking_bytes(&files, node) } else { all_bytes };
        let part = backlog.parts.first().copied().unwrap_or(0.0);
        let cost =
            |node: NodeId| loads.end_with(node, setup_seconds(lacking(node)) + part) + price * lacking(node);
        let outsiders = idle.iter().copied().filter(|node| backlog.share_of(*node).is_none());
        let Some(thief) = outsiders.min_by_key(|node| cost(*node).to_bits()) else { break };

        // Room is kept for every part's output to be copied back, but only the helper's share is paid for.
        let (members, written) = (backlog.shares.len() as f64, state_written(job, parts_of(job, region)));
        spent += lacking(thief) + if members == 1.0 { written } else { 0.0 };
        paid += price * (lacking(thief) + written / members / (members + 1.0));
        loads.add(thief, setup_seconds(lacking(thief)));
        backlog.shares.push((thief, 0.0));
        backlog.deal(job, &mut loads);
        if backlog.share_of(thief) == Some(0.0) || spent > budget.room(team.is_recovering) {
            break;
        }
        idle.retain(|node| *node != thief);
        thefts.push((region, thief));
        let profit = first_end - end(&loads) - paid;
        if profit > best_profit {
            (best_count, best_profit) = (thefts.len(), profit);
        }
    }
    for &(region, thief) in &thefts[..best_count] {
        regions.teams[region as usize].add_helper(thief);
    }
}

fn is_unindexed(job: &Job, id: FileId) -> bool {
    let has_run = |kind| job.graph.producer(kind).and_then(|spec| job.lineage.has_run(spec.stage, id.index));
    id.kind == Kind::Index && has_run(id.kind) != Some(true)
}

/// The nodes that have nothing to run, and help no region yet.
fn idle_nodes(job: &Job, regions: &Regions, replicas: &Replicas) -> Vec<NodeId> {
    let mut is_busy = vec![false; job.nodes.ids().len()];
    let urgent = job.needs.all().iter().filter(|need| need.is_ready || need.is_redo);
    let owners = urgent.filter_map(|need| regions.teams[need.region? as usize].owner);
    let helpers = regions.teams.iter().flat_map(|team| team.helpers.iter().copied());
    let running = job.attempts.running().map(|attempt| attempt.node);
    owners.chain(helpers).chain(running).for_each(|node| is_busy[node as usize] = true);
    // Until the borders' rules are chosen, a host that has a region may yet be given more work for free.
    if job.graph.producer(Kind::Rules).is_some() && job.metrics.revision().is_none() {
        let owners = regions.teams.iter().filter_map(|team| team.owner);
        owners.flat_map(|owner| job.nodes.host_mates(owner)).for_each(|node| is_busy[*node as usize] = true);
    }
    let is_idle =
        |node: &NodeId| !is_busy[*node as usize] && replicas.is_sound(*node) && !job.nodes.was_slow(*node);
    job.nodes.ids().filter(is_idle).collect()
}

/// Every node's work on parts with the teams as they are, and each region's backlog.
pub fn outlook(job: &Job, regions: &Regions) -> (Loads, Vec<Backlog>) {
    let mut loads = Loads::new(job);
    // What an unfit node is running will be run again elsewhere.
    let running = job.attempts.wanted().filter(|attempt| job.is_fit(attempt.node));
    let running: HashMap<_, _> = running.map(|attempt| (attempt.need.task, attempt)).collect();
    let mut backlogs = Vec::new();
    for (region, team) in (0..).zip(&regions.teams).filter(|_| job.is_divided()) {
        let shares = team.members().filter(|node| job.is_worth_waiting_for(*node)).map(|node| (node, 0.0));
        let mut backlog = Backlog { parts: Vec::new(), shares: shares.collect() };
        for need in parts_of(job, region) {
            match running.get(&need.task) {
                Some(attempt) => loads.add(attempt.node, job.seconds_left_of(attempt)),
                None => backlog.parts.push(job.times.seconds(need)),
            }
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
