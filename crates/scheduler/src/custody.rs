//! Keeps durable files on two hosts, and confirms the results before the commit.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_task::{Class, FileId, Input, Kind, StageSpec};

use super::lineage::File;
use super::messages::{ChoreId, StoredFile};
use super::policy::{
    CHORE_PATIENCE_SECONDS, COPIES_PER_NODE_MAX, LATE_FACTOR_UNPREDICTABLE, SICK_SPELL_SECONDS,
    SPARE_FILE_SHARE_EARLY, SPARE_FILE_SHARE_LATE, SPARE_SHARE_MAX, SPARE_SLACK,
};
use super::survey::Need;
use super::{Action, Failure, Schedule};
use crate::protocol::NodeId;

pub struct Chore {
    node: NodeId,
    /// Set for a copy.
    source: Option<NodeId>,
    files: Vec<FileId>,
    start: f64,
}

#[derive(Default)]
pub struct Custody {
    pub chores: BTreeMap<ChoreId, Chore>,
    next_chore: ChoreId,
    /// Copies that their nodes have said are fsynced.
    confirmed: BTreeSet<(FileId, NodeId)>,
    /// How long each confirmation took.
    confirm_seconds: Vec<f64>,
}

impl Custody {
    /// Forgets what a node promised, and expects no answer from it.
    pub fn distrust(&mut self, node: NodeId) {
        self.chores.retain(|_, chore| chore.node != node && chore.source != Some(node));
        self.confirmed.retain(|(_, holder)| *holder != node);
    }

    pub fn is_copying(&self, file: FileId) -> bool {
        self.chores.values().any(|chore| chore.source.is_some() && chore.files == [file])
    }

    /// The copies under way, each as its file, its source, its target and when it began.
    pub fn copies(&self) -> impl Iterator<Item = (FileId, NodeId, NodeId, f64)> {
        self.chores
            .values()
            .filter_map(|chore| Some((*chore.files.first()?, chore.source?, chore.node, chore.start)))
    }

    fn add(&mut self, chore: Chore) -> ChoreId {
        self.next_chore += 1;
        self.chores.insert(self.next_chore, chore);
        self.next_chore
    }
}

fn is_result(kind: &Kind) -> bool {
    kind.class() == Class::Result
}

impl Schedule {
    /// How large a scratch file of this task may be and still get a spare copy. Each file that survives its
    /// node takes one link out of the chain of recovery, so a little spare replication buys much time.
    pub(super) fn spare_bytes_max(&self, need: &Need) -> u64 {
        let (spec, stage) = (&self.setup.spec, self.graph.spec(need.task.stage));
        let Some(forecast) = self.plan().map(|plan| &plan.chosen) else { return 0 };
        let input_bytes = spec.input_bytes() as f64;
        // Fixed regions leave no limit to measure the slack by, and must count what one process counts.
        let has_slack = spec.regions.is_none()
            && spec.max_replication.is_none_or(|limit| forecast.replication + SPARE_SLACK < limit)
            && (self.metrics.spare_bytes() as f64) < SPARE_SHARE_MAX * input_bytes;
        // A region in parts is rebuilt by thieves, whose copies make better use of the room.
        if !has_slack
            || self.graph.parts() > 1
            || self.starts_from_results(stage)
            || need.is_redo
            || !stage.is_regional()
        {
            return 0;
        }
        let share = if stage.round >= 2 { SPARE_FILE_SHARE_LATE } else { SPARE_FILE_SHARE_EARLY };
        (share * input_bytes / f64::from(self.graph.tasks(stage.stage))) as u64
    }

    /// What is made from result files, which are on two hosts, is quick to make again.
    fn starts_from_results(&self, stage: &StageSpec) -> bool {
        let follows =
            |kind| self.graph.producer(kind).is_some_and(|earlier| self.starts_from_results(earlier));
        stage
            .inputs
            .iter()
            .any(|input| matches!(input, Input::Own(kind) if is_result(kind) || follows(*kind)))
    }

    pub(super) fn lose_copy(&mut self, file: FileId, node: NodeId) {
        if self
            .lineage
            .file(file)
            .is_some_and(|file| file.freed_from.contains(&node) && !file.holders.contains(&node))
        {
            return;
        }
        self.lineage.drop_holder(file, node);
        self.custody.confirmed.remove(&(file, node));
        self.note_fault(node, format!("lost {}", self.path(file)));
    }

    pub(super) fn finish_chore(&mut self, id: ChoreId, absent: &[String]) {
        let Some(chore) = self.custody.chores.remove(&id) else { return };
        if chore.source.is_none() {
            self.custody.confirm_seconds.push(self.now - chore.start);
        }
        for id in chore.files {
            if absent.contains(&self.path(id)) {
                self.lose_copy(id, chore.source.unwrap_or(chore.node));
            } else if let Some(file) = self.lineage.file_mut(id) {
                file.add_holder(chore.node);
                match chore.source {
                    Some(_) if id.kind.is_durable() => self.metrics.add_copy(id.kind, file.bytes),
                    Some(source) if !self.nodes.is_slow(source) => {
                        self.estimates.learn_copy(file.bytes, self.now - chore.start)
                    }
                    _ => {}
                }
                self.custody.confirmed.insert((id, chore.node));
                self.idle_seconds = 0.0;
            }
        }
    }

    pub(super) fn fail_chore(&mut self, id: ChoreId, unreachable: bool, reason: &str) {
        let Some(chore) = self.custody.chores.remove(&id) else { return };
        match chore.source {
            Some(source) if unreachable => self.nodes.complain(chore.node, source),
            _ => self.nodes[chore.node].sick.strike(self.now, SICK_SPELL_SECONDS),
        }
        self.last_trouble = Some(format!("{} could not store a file: {reason}", self.nodes[chore.node].name));
    }

    /// The nodes whose chores take far longer than confirmations usually do: slow disks, most likely.
    fn laggards(&self) -> BTreeSet<NodeId> {
        let mut seconds = self.custody.confirm_seconds.clone();
        if seconds.len() < 2 * self.custody.chores.len() || seconds.is_empty() {
            return BTreeSet::new();
        }
        seconds.sort_by(f64::total_cmp);
        let patience = CHORE_PATIENCE_SECONDS + LATE_FACTOR_UNPREDICTABLE * seconds[seconds.len() * 3 / 4];
        let overdue = self
            .custody
            .chores
            .values()
            .filter(|chore| self.now - chore.start > patience && chore.files[0].kind.is_durable());
        overdue.map(|chore| chore.node).collect()
    }

    /// Orders another copy of each durable file that is readable on one host only.
    pub(super) fn restore_copies(&mut self, has_tasks: bool) {
        let laggards = self.laggards();
        let mut busy = vec![0u32; self.nodes.ids().len()];
        let mut tasks = vec![0u32; self.nodes.ids().len()];
        self.attempts
            .values()
            .for_each(|attempt| tasks[attempt.node as usize] += 1 + u32::from(attempt.is_redo));
        let mut under_way: BTreeMap<FileId, Vec<NodeId>> = BTreeMap::new();
        for chore in self.custody.chores.values().filter(|chore| chore.source.is_some()) {
            busy[chore.node as usize] += 1;
            under_way.entry(chore.files[0]).or_default().push(chore.node);
        }
        let mut short = Vec::new();
        for kind in self.graph.kinds().filter(|kind| kind.is_durable() && *kind != Kind::Shard) {
            for (id, file) in self.lineage.files(kind) {
                let readable = || file.holders.iter().copied().filter(|node| self.nodes.is_readable(*node));
                let expected = || readable().chain(under_way.get(&id).into_iter().flatten().copied());
                let is_sound = |node: &NodeId| {
                    (self.nodes.can_store(*node) && !laggards.contains(node))
                        || self.custody.confirmed.contains(&(id, *node))
                };
                // A sick node's copy counts until the end, when it must be confirmed like any other.
                let counts = |node: &NodeId| is_sound(node) || (has_tasks && !laggards.contains(node));
                if !self.nodes.span_hosts(expected().filter(counts)) {
                    let source = readable().max_by_key(|node| (is_sound(node), !self.nodes.is_slow(*node)));
                    let taken: Vec<u32> =
                        expected().filter(counts).map(|node| self.nodes[node].host).collect();
                    short.extend(source.map(|source| (id, source, taken)));
                }
            }
        }
        for (id, source, taken) in short {
            let fits = |node: &NodeId| {
                busy[*node as usize] < COPIES_PER_NODE_MAX
                    && self.nodes.can_store(*node)
                    && !taken.contains(&self.nodes[*node].host)
                    && !laggards.contains(node)
            };
            let scatter = |node: NodeId| (node + id.index * 7 + id.kind as u32) % self.nodes.ids().end;
            let load = |node: NodeId| 2 * busy[node as usize] + tasks[node as usize];
            let rank = |node: &NodeId| (self.nodes.is_slow(*node), load(*node), scatter(*node));
            if let Some(node) = self.nodes.ids().filter(fits).min_by_key(rank) {
                busy[node as usize] += 1;
                self.order_copy(id, source, node);
            }
        }
    }

    pub(super) fn order_copy(&mut self, id: FileId, source: NodeId, node: NodeId) {
        let chore = self.custody.add(Chore { node, source: Some(source), files: vec![id], start: self.now });
        let (node, source) = (self.nodes[node].name.clone(), self.nodes[source].name.clone());
        let file = self.lineage.file(id).expect("only a file is copied");
        let (checksum, is_durable) = (file.checksum.clone(), id.kind.is_durable());
        if !is_durable {
            // It counts from now, so that the limit on replication allows for it, and even if it fails halfway.
            self.metrics.add_move(id.kind, file.bytes);
        }
        self.actions.push(Action::Copy { chore, node, source, path: self.path(id), checksum, is_durable });
    }

    fn results(&self) -> impl Iterator<Item = (FileId, &File)> {
        self.graph.kinds().filter(is_result).flat_map(|kind| self.lineage.files(kind))
    }

    fn confirmed_holders(&self, id: FileId, file: &File) -> Vec<NodeId> {
        let holders = file.holders.iter().copied().filter(|node| self.nodes.is_readable(*node));
        holders
            .filter(|node| self.setup.is_external || self.custody.confirmed.contains(&(id, *node)))
            .collect()
    }

    /// With no task left, asks every holder to vouch for its results, and commits when enough have.
    pub(super) fn confirm_and_commit(&mut self) {
        if self.setup.is_external {
            return self.commit();
        }
        let asked: BTreeSet<_> = self
            .custody
            .chores
            .values()
            .filter(|chore| chore.source.is_none())
            .map(|chore| chore.node)
            .collect();
        let mut questions: BTreeMap<NodeId, Vec<(FileId, String)>> = BTreeMap::new();
        let mut is_safe = true;
        for (id, file) in self.results() {
            let confirmed = self.confirmed_holders(id, file);
            if !self.nodes.span_hosts(confirmed.iter().copied()) {
                is_safe = false;
                let open =
                    file.holders.iter().filter(|node| !confirmed.contains(node) && !asked.contains(node));
                for node in open.filter(|node| self.nodes.can_store(**node)) {
                    questions.entry(*node).or_default().push((id, file.checksum.clone()));
                }
            }
        }
        for (node, files) in questions {
            let ids = files.iter().map(|(id, _)| *id).collect();
            let chore = self.custody.add(Chore { node, source: None, files: ids, start: self.now });
            let files = files.into_iter().map(|(id, checksum)| (self.path(id), checksum)).collect();
            self.actions.push(Action::Confirm { chore, node: self.nodes[node].name.clone(), files });
        }
        if is_safe {
            self.commit();
        }
    }

    fn commit(&mut self) {
        let stored = |(id, file): (FileId, &File)| StoredFile {
            path: self.path(id),
            bytes: file.bytes,
            checksum: file.checksum.clone(),
            rows: file.rows,
            nodes: self
                .confirmed_holders(id, file)
                .iter()
                .map(|node| self.nodes[*node].name.clone())
                .collect(),
        };
        let files: Vec<_> = self.results().map(stored).collect();
        let (rows, points) = (files.iter().map(|file| file.rows).sum::<u64>(), self.setup.spec.result_rows());
        if (rows, self.metrics.rows()) == (points, points) {
            self.end(Action::Commit { files });
        } else {
            self.fail(Failure::Stuck(format!(
                "the tasks wrote {rows} rows for {points} points; this is a bug"
            )));
        }
    }
}
