//! What an attempt is told: where its inputs lie, whom to ask for them, and who takes its second copies.

use std::collections::BTreeMap;

use kestrel_task::{Input, Kind};

use super::Schedule;
use super::lineage::File;
use super::policy::{MIRRORS, SOURCES_MAX};
use super::survey::Need;
use crate::protocol::{Assignment, NodeId, Shard, Source};

impl Schedule {
    pub(super) fn assignment(&self, need: &Need, node: NodeId) -> Assignment {
        let mirrors = self.mirrors(node);
        let mut is_named = vec![false; self.nodes.ids().len()];
        mirrors.iter().chain([&node]).for_each(|node| is_named[*node as usize] = true);
        let (mut shard, mut inputs) = (None, BTreeMap::<Kind, Vec<Source>>::new());
        let stage = self.graph.spec(need.task.stage);
        for &input in &stage.inputs {
            let mut sources = Vec::new();
            for (id, file) in self.lineage.input_files(need.task, input) {
                let holders = self.best_holders(file, node);
                holders.iter().for_each(|node| is_named[*node as usize] = true);
                if id.kind == Kind::Shard {
                    let (path, checksum) = (self.path(id), file.checksum.clone());
                    shard = Some(Shard { path, checksum, rows: file.rows, holders });
                } else if !holders.is_empty() {
                    sources.push(Source(id.index, holders));
                } else {
                    assert!(matches!(input, Input::Earlier(_)), "{} is not ready: {id} is lost", need.task);
                }
            }
            if input.kind() != Kind::Shard {
                inputs.insert(input.kind(), sources);
            }
        }
        let relays = self.relays(node, inputs.values().flatten().map(|Source(_, holders)| holders[0]));
        relays.values().for_each(|relay| is_named[*relay as usize] = true);
        let named = self.nodes.ids().filter(|id| is_named[*id as usize]);
        Assignment {
            folder: self.setup.folder.clone(),
            task: need.task,
            attempt: self.next_attempt,
            spec: self.setup.spec.clone(),
            stage: stage.clone(),
            mail: stage.outputs.iter().copied().filter(|kind| self.graph.is_mail(*kind)).collect(),
            node,
            start: self.now,
            peers: named
                .map(|id| (id, (self.nodes[id].name.clone(), self.nodes[id].address.clone())))
                .collect(),
            relays,
            shard,
            inputs,
            wanted: need.wanted(&self.graph),
            mirrors,
            spare_bytes_max: self.spare_bytes_max(need),
        }
    }

    /// Each reader keeps to one node of each host, and a host's readers are spread evenly over its nodes.
    fn relays(&self, reader: NodeId, holders: impl Iterator<Item = NodeId>) -> BTreeMap<NodeId, NodeId> {
        let relay = |holder: NodeId| {
            let mates = self.nodes.host_mates(holder);
            let (before, after) = mates.split_at(reader as usize % mates.len());
            let is_fit = |node: &&NodeId| self.nodes.is_readable(**node) && !self.nodes.is_slow(**node);
            let relay = *after.iter().chain(before).find(is_fit)?;
            (relay != holder).then_some((holder, relay))
        };
        holders.filter(|holder| *holder != reader).filter_map(relay).collect()
    }

    /// Nearest first and slow ones last, with readers spread over equal copies.
    fn best_holders(&self, file: &File, reader: NodeId) -> Vec<NodeId> {
        let mut holders: Vec<_> =
            file.holders.iter().copied().filter(|id| self.nodes.is_readable(*id)).collect();
        let turn = reader as usize % holders.len().max(1);
        holders.rotate_left(turn);
        let is_far = |id| self.nodes[id].host != self.nodes[reader].host;
        holders.sort_by_key(|&id| (id != reader, self.nodes.is_slow(id), is_far(id)));
        holders.truncate(SOURCES_MAX);
        holders
    }

    /// Nodes on other hosts. Each task of a node looks a different distance round the ring, so its second
    /// copies scatter; all nodes use the same distances, so each receives about as many as it sends.
    fn mirrors(&self, node: NodeId) -> Vec<NodeId> {
        const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;
        let count = self.nodes.ids().end;
        let turn = (f64::from(self.started[node as usize]) * GOLDEN_RATIO).fract();
        let first = node + 1 + (turn * f64::from(count - 1)) as u32;
        let ring = (0..count).map(|step| (first + step) % count);
        let mut mirrors: Vec<NodeId> = Vec::new();
        for other in ring.filter(|other| self.nodes.can_store(*other) && !self.nodes.is_slow(*other)) {
            if mirrors.iter().chain([&node]).all(|taken| self.nodes[*taken].host != self.nodes[other].host) {
                mirrors.push(other);
                if mirrors.len() == MIRRORS {
                    break;
                }
            }
        }
        mirrors
    }
}
