//! Several shards' tasks in one call to a worker.
//!
//! A call costs the coordinator a few milliseconds, and a shard's task may take little more. So among many nodes,
//! each is sent its share as one *chain*. It runs them in turn, and answers once, with all their receipts.
//! Each is still an attempt of its own, which can fail, be cancelled or be begun again elsewhere.

use std::collections::{BTreeMap, HashSet};

use kestrel_task::{FileId, Input, Stage, Width};

use crate::job::Job;
use crate::needs::Need;
use crate::placement::Start;
use crate::policy::{CHAIN_TASKS_MAX, NODES_PER_CHAINED_TASK, SLOTS};
use crate::protocol::NodeId;

/// Groups this step's `starts` into calls. An idle node that begins a shard's task also gets others whose input it holds.
pub fn form(job: &Job, mut starts: Vec<Start>) -> Vec<Vec<Start>> {
    let begun = job.attempts.running().map(|each| each.need).chain(starts.iter().map(|start| start.need));
    let begun = HashSet::<_>::from_iter(begun.filter(|need| may_chain(job, need)).map(|need| need.task));
    let early = job.needs.all().iter().take_while(|need| need.task.stage <= Stage::Route);
    let waiting = Vec::from_iter(
        early.filter(|need| need.is_ready && may_chain(job, need) && !begun.contains(&need.task)),
    );
    let Some(stage) = waiting.first().map(|need| need.task.stage) else { return singly(starts).collect() };
    let is_link = |start: &Start| {
        start.need.task.stage == stage && !start.is_speculative && may_chain(job, &start.need)
    };
    let tasks = waiting.len() + starts.iter().filter(|start| is_link(start)).count();
    let nodes = job.fit_nodes().count().max(1);
    let length = tasks.div_ceil(nodes).min(nodes / NODES_PER_CHAINED_TASK).min(CHAIN_TASKS_MAX);
    if length <= SLOTS as usize {
        return singly(starts).collect();
    }
    let others = starts.iter().filter(|start| !is_link(start)).map(|start| start.node);
    let busy = HashSet::<_>::from_iter(job.attempts.running().map(|each| each.node).chain(others));
    let mut chains = BTreeMap::<NodeId, Vec<Start>>::new();
    for start in starts.extract_if(.., |start| !busy.contains(&start.node)) {
        chains.entry(start.node).or_default().push(start);
    }
    deal(job, waiting.into_iter().filter(|need| need.task.stage == stage), &mut chains, length);
    singly(starts).chain(chains.into_values()).collect()
}

fn singly(starts: Vec<Start>) -> impl Iterator<Item = Vec<Start>> {
    starts.into_iter().map(|start| vec![start])
}

/// A chain fills its node for seconds, so there are none once regions want their nodes. A task that has failed runs alone,
/// since it may take its worker with it.
fn may_chain(job: &Job, need: &Need) -> bool {
    need.task.stage <= Stage::Route
        && job.graph.spec(need.task.stage).width == Width::Shards
        && !need.is_redo
        && job.attempts.failed_hosts(need.task).is_empty()
}

/// Adds each task to the chain of that holder which seems set to get fewest: it can expect half of those still to be dealt.
fn deal<'a>(
    job: &Job,
    tasks: impl Iterator<Item = &'a Need> + Clone,
    chains: &mut BTreeMap<NodeId, Vec<Start>>,
    length: usize,
) {
    let mut chances = vec![0; job.nodes.ids().len()];
    tasks.clone().flat_map(|need| holders(job, need)).for_each(|node| chances[*node as usize] += 1);
    for need in tasks {
        holders(job, need).iter().for_each(|node| chances[*node as usize] -= 1);
        let lengths = holders(job, need).iter().filter_map(|node| Some((*node, chains.get(node)?.len())));
        let open = lengths.filter(|(_, dealt)| *dealt < length);
        if let Some((node, _)) = open.min_by_key(|(node, dealt)| 2 * dealt + chances[*node as usize]) {
            chains.entry(node).or_default().push(Start { need: *need, node, is_speculative: false });
        }
    }
}

/// Who holds the task's shard, or what was made of it.
fn holders<'a>(job: &'a Job, need: &Need) -> &'a [NodeId] {
    let own = job.graph.spec(need.task.stage).inputs.iter().find(|input| matches!(input, Input::Own(_)));
    own.map_or(&[], |input| job.lineage.holders(FileId { kind: input.kind(), index: need.task.index }))
}
