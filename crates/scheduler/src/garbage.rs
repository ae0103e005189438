//! Garbage collection: finds the scratch files that are of no more use, even to a recovery.

use kestrel_task::{Class, FileId, Input, Kind, Stage, StageSpec, TaskId};

use crate::job::Job;
use crate::policy::FREE_PER_INPUT_MIN;
use crate::protocol::NodeId;

/// The copies that no single fault could make useful again; and, from a disk that is filling,
/// all that only a recovery would read.
pub fn find(job: &Job) -> Vec<(FileId, NodeId)> {
    let is_filling = filling_disks(job);
    let (mut retired, mut doomed) = (Vec::new(), Vec::new());
    // Light copies and leads are few, and those that scouts hold shorten the recovery of their region.
    let is_optional = |kind| job.graph.optional_stages().iter().any(|spec| spec.outputs.contains(&kind));
    for kind in job.graph.kinds().filter(|kind| !kind.is_durable() && !is_optional(*kind)).rev() {
        let is_used_up = !job.graph.readers(kind).any(|spec| job.needs.has_stage(spec.stage));
        let mut made_from_it = job.graph.readers(kind).flat_map(|spec| &spec.outputs);
        let is_retired = is_used_up && made_from_it.all(|made| made.is_durable() || retired.contains(made));
        retired.extend(is_retired.then_some(kind));
        let readers = Vec::from_iter(job.graph.readers(kind));
        // Most files are passed over here, a kind at a time, because some stage has yet to read any of them.
        let may_be_spent =
            kind.class() == Class::State && !readers.iter().any(|spec| is_all_needed(job, spec.stage));
        if !is_used_up && !may_be_spent {
            continue;
        }
        for (id, file) in job.lineage.files(kind) {
            let goes = |node: &&NodeId| {
                is_retired
                    || is_used_up && is_filling[**node as usize]
                    || may_be_spent && is_spent(job, id, **node, &readers, &retired)
            };
            doomed.extend(file.holders.iter().filter(goes).map(|node| (id, *node)));
        }
    }
    doomed
}

/// Whether the stage has tasks, and every one of them must run.
fn is_all_needed(job: &Job, stage: Stage) -> bool {
    job.needs.among(stage, 0..u32::MAX).len() == (job.graph.tasks(stage) as usize).max(1)
}

/// Whether every reader of a state file has run, and could have to run again only if `node` were lost.
/// The copy on `node` would then be lost too, so it can never be read again.
fn is_spent(job: &Job, id: FileId, node: NodeId, readers: &[&StageSpec], retired: &[Kind]) -> bool {
    let shares_its_fate = |kind: Kind, index| {
        let made = job
            .lineage
            .file(FileId { kind, index })
            .filter(|_| !kind.is_durable() && !retired.contains(&kind));
        made.is_none_or(|file| file.holders.contains(&node) || file.freed_from.contains(&node))
    };
    // The last readers are the likeliest to have yet to run.
    readers.iter().rev().all(|spec| {
        let input: Input = spec.input(id.kind).expect("it is a reader");
        job.graph.consumers(spec.stage, input, id.index).all(|index| {
            job.needs.get(TaskId { stage: spec.stage, index }).is_none()
                && spec.outputs.iter().all(|kind| shares_its_fate(*kind, index))
        })
    })
}

/// For each node, whether its disk has less space free than the rest of the job may need there.
/// The nodes of one host are taken to share a disk.
fn filling_disks(job: &Job) -> Vec<bool> {
    let spec = &job.setup.spec;
    let peak = job.plan().map_or(0, |plan| plan.chosen.disk_bytes);
    // Files are deleted all along, so it is not known how much of the peak is still to come. A job's largest step is its
    // result, which with its second copy is up to half of it.
    let to_write = peak.saturating_sub(job.metrics.written_bytes()).max(peak / 2);
    let owners = spec.workers.min(job.plan().map_or(u32::MAX, |plan| plan.chosen.layout.regions));
    let per_node = (to_write / u64::from(owners.max(1)))
        .max(FREE_PER_INPUT_MIN * spec.input_bytes() / u64::from(spec.workers.max(1)));
    let is_filling = |node| {
        let free = job.nodes[node].disk_free_bytes;
        free.is_some_and(|free| free < per_node * job.nodes.host_mates(node).len() as u64)
    };
    job.nodes.ids().map(is_filling).collect()
}
