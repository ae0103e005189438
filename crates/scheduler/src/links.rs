//! Which end of a broken link gives way. To do without either mends it, so it must never cost the work of both.

use kestrel_task::{Class, Kind};

use crate::durability::{FileCopy, Operations};
use crate::job::Job;
use crate::policy::PROBE_SHARE_MAX;
use crate::protocol::NodeId;

/// Returns the nodes that are newly excluded.
///
/// Readers that are past waiting for give way one at a time, since the exclusion of one clears those that accuse it.
pub fn judge(job: &mut Job) -> Vec<NodeId> {
    let mut excluded = job.nodes.judge();
    for node in job.nodes.ids() {
        let is_stranded =
            job.nodes[node].is_cut_off && job.nodes.is_readable(node) && job.is_past_waiting_for(node);
        if is_stranded && !std::mem::replace(&mut job.nodes[node].has_given_way, true) {
            excluded.extend(job.nodes.judge());
        }
    }
    excluded
}

/// A small copy by which a third host tries a holder that `reader` keeps failing to reach.
///
/// In a job of few regions nobody else may read from that holder. Its one reader would then be taken for the broken end.
pub fn probe(job: &Job, operations: &Operations, reader: NodeId, holder: NodeId) -> Option<FileCopy> {
    if !job.nodes.keeps_failing(reader, holder) || operations.copies().any(|(copy, _)| copy.source == holder)
    {
        return None;
    }
    let is_third =
        |node: &NodeId| [reader, holder].iter().all(|end| job.nodes[*end].host != job.nodes[*node].host);
    let third = job.nodes.ids().filter(|node| job.nodes.can_store(*node)).filter(is_third);
    let target = third.min_by_key(|node| (job.nodes.is_unproven(*node), job.attempts.started_on(*node)))?;
    let files =
        job.graph.kinds().filter(|kind| *kind != Kind::Shard).flat_map(|kind| job.lineage.files(kind));
    let held = files.filter(|(_, file)| file.holders.contains(&holder) && !file.holders.contains(&target));
    let (id, file) = held.min_by_key(|(_, file)| file.bytes)?;
    let is_cheap = !matches!(id.kind.class(), Class::State | Class::Exchange)
        || file.bytes as f64 <= PROBE_SHARE_MAX * job.setup.spec.input_bytes() as f64;
    is_cheap.then_some(FileCopy { file: id, source: holder, target, is_optional: false })
}
