//! Deletes scratch files as soon as they are of no more use, even to a recovery.

use std::collections::BTreeMap;

use kestrel_task::{Class, FileId, Input, Kind, TaskId};

use super::policy::FREE_PER_INPUT_MIN;
use super::survey::Survey;
use super::{Action, Schedule};
use crate::protocol::NodeId;

impl Schedule {
    /// Deletes the copies that no single fault could make useful again; and, from a disk that is filling,
    /// all that only a recovery would read.
    pub(super) fn free_scratch(&mut self, survey: &Survey) {
        let is_filling = self.filling_disks();
        let (mut retired, mut doomed) = (Vec::new(), Vec::new());
        for kind in self.graph.kinds().filter(|kind| !kind.is_durable()).rev() {
            let is_used_up = !self.graph.readers(kind).any(|spec| survey.needs_stage(spec.stage));
            let mut made_from_it = self.graph.readers(kind).flat_map(|spec| &spec.outputs);
            let is_retired =
                is_used_up && made_from_it.all(|made| made.is_durable() || retired.contains(made));
            retired.extend(is_retired.then_some(kind));
            for (id, file) in self.lineage.files(kind) {
                let goes = |node: &&NodeId| {
                    is_retired
                        || is_used_up && is_filling[**node as usize]
                        || kind.class() == Class::State && self.is_spent(id, **node, survey, &retired)
                };
                doomed.extend(file.holders.iter().filter(goes).map(|node| (id, *node)));
            }
        }
        let mut deletions: BTreeMap<NodeId, Vec<String>> = BTreeMap::new();
        for (id, node) in doomed {
            self.lineage.drop_holder(id, node);
            self.lineage.file_mut(id).expect("it was just listed").freed_from.push(node);
            deletions.entry(node).or_default().push(self.path(id));
        }
        for (node, paths) in deletions.into_iter().filter(|(node, _)| self.nodes[*node].is_up) {
            self.actions.push(Action::Delete { node: self.nodes[node].name.clone(), paths });
        }
    }

    /// Whether every reader of a state file has run, and could have to run again only if `node` were lost.
    /// The copy on `node` would then be lost too, so it can never be read again.
    fn is_spent(&self, id: FileId, node: NodeId, survey: &Survey, retired: &[Kind]) -> bool {
        let shares_its_fate = |kind: Kind, index| {
            let made = self
                .lineage
                .file(FileId { kind, index })
                .filter(|_| !kind.is_durable() && !retired.contains(&kind));
            made.is_none_or(|file| file.holders.contains(&node) || file.freed_from.contains(&node))
        };
        self.graph.readers(id.kind).all(|spec| {
            let input: Input = spec.input(id.kind).expect("it is a reader");
            self.graph.consumers(spec.stage, input, id.index).all(|index| {
                survey.need(TaskId { stage: spec.stage, index }).is_none()
                    && spec.outputs.iter().all(|kind| shares_its_fate(*kind, index))
            })
        })
    }

    /// For each node, whether its disk has less space free than the rest of the job may need there.
    /// The nodes of one host are taken to share a disk.
    fn filling_disks(&self) -> Vec<bool> {
        let spec = &self.setup.spec;
        let forecast = self.plan().map_or(0, |plan| plan.chosen.disk_bytes);
        let to_write = forecast.saturating_sub(self.metrics.written_bytes());
        let per_node = to_write.max(FREE_PER_INPUT_MIN * spec.input_bytes()) / u64::from(spec.workers.max(1));
        let is_filling = |node| {
            let free = self.nodes[node].disk_free_bytes;
            free.is_some_and(|free| free < per_node * self.nodes.host_mates(node).len() as u64)
        };
        self.nodes.ids().map(is_filling).collect()
    }
}
