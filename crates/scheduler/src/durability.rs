//! Keeps durable files on enough hosts and racks, spreads those that every node reads, and confirms the results before the commit.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_task::{Class, FileId, Input, Kind, Width};

use crate::job::Job;
use crate::lineage::File;
use crate::messages::{OperationId, StoredFile};
use crate::policy::{
    BROADCAST_BYTES_PER_HOLDER_MAX, BROADCAST_PATIENCE_SECONDS, COPIES_PER_NODE_MAX,
    LATE_FACTOR_UNPREDICTABLE, NODES_PER_SLOW_NODE, OPERATION_BLIND_SECONDS, OPERATION_PATIENCE_SECONDS,
};
use crate::protocol::NodeId;

/// A decision to have one store fetch a file from another.
#[derive(Clone, Copy)]
pub struct FileCopy {
    pub file: FileId,
    pub source: NodeId,
    pub target: NodeId,
    /// It only saves time.
    pub is_optional: bool,
}

/// What a store has been asked to do.
pub enum Operation {
    /// Fetch a file.
    Copy(FileCopy),
    /// Say which of these files it lacks, once the others are fsynced.
    Confirm(NodeId, Vec<FileId>),
    /// Say which of these scratch files it lacks, since it has lost another.
    Audit(NodeId, Vec<FileId>),
}

impl Operation {
    /// The node that was asked, and the node that should have the files.
    pub fn ends(&self) -> (NodeId, NodeId) {
        match self {
            Operation::Copy(copy) => (copy.target, copy.source),
            Operation::Confirm(node, _) | Operation::Audit(node, _) => (*node, *node),
        }
    }

    /// At least one.
    pub fn files(&self) -> &[FileId] {
        match self {
            Operation::Copy(copy) => std::slice::from_ref(&copy.file),
            Operation::Confirm(_, files) | Operation::Audit(_, files) => files,
        }
    }
}

/// The store operations in flight, each with its start.
#[derive(Default)]
pub struct Operations {
    running: BTreeMap<OperationId, (Operation, f64)>,
    last_id: OperationId,
    /// When each node last took a whole copy of state, or sent one.
    copied_at: BTreeMap<NodeId, f64>,
}

impl Operations {
    /// Records an operation, and returns its id.
    pub fn start(&mut self, operation: Operation, now: f64) -> OperationId {
        self.last_id += 1;
        self.running.insert(self.last_id, (operation, now));
        self.last_id
    }

    /// Takes note of an answer. `None` if none was expected any more.
    pub fn end(&mut self, id: OperationId) -> Option<(Operation, f64)> {
        self.running.remove(&id)
    }

    /// Takes note that a copy of state has arrived.
    pub fn note_copied(&mut self, (target, source): (NodeId, NodeId), now: f64) {
        self.copied_at.extend([(target, now), (source, now)]);
    }

    /// Since when a copy that began at `start` has had its two ends' attention. Until then it may have waited its turn.
    pub fn served_from(&self, copy: FileCopy, start: f64) -> f64 {
        [copy.target, copy.source]
            .iter()
            .filter_map(|end| self.copied_at.get(end))
            .fold(start, |a, b| a.max(*b))
    }

    /// Expects no answer from any operation that involves the node.
    pub fn abandon(&mut self, node: NodeId) {
        self.running.retain(|_, (operation, _)| operation.ends().0 != node && operation.ends().1 != node);
    }

    /// Whether none is in flight.
    pub fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    /// Whether the node has yet to answer an [`Operation::Audit`].
    pub fn is_auditing(&self, node: NodeId) -> bool {
        self.running.values().any(|(each, _)| matches!(each, Operation::Audit(asked, _) if *asked == node))
    }

    /// The copies under way, each with its start.
    pub fn copies(&self) -> impl Iterator<Item = (FileCopy, f64)> {
        self.running.values().filter_map(|(operation, start)| match operation {
            Operation::Copy(copy) => Some((*copy, *start)),
            Operation::Confirm(..) | Operation::Audit(..) => None,
        })
    }
}

/// Which copies of durable files are known to be safe.
#[derive(Default)]
pub struct Durability {
    /// Copies that their nodes have said are fsynced.
    confirmed: BTreeSet<(FileId, NodeId)>,
    /// How long each confirmation took.
    confirm_seconds: Vec<f64>,
    broadcast_at: BTreeMap<FileId, f64>,
}

impl Durability {
    /// Takes note of a copy that its node has fsynced.
    pub fn confirm(&mut self, file: FileId, node: NodeId) {
        self.confirmed.insert((file, node));
    }

    /// Takes note of how long a confirmation took.
    pub fn learn_confirmation(&mut self, seconds: f64) {
        self.confirm_seconds.insert(self.confirm_seconds.partition_point(|known| *known < seconds), seconds);
    }

    /// Forgets what a node promised, of one file or of all.
    pub fn distrust(&mut self, node: NodeId, file: Option<FileId>) {
        self.confirmed.retain(|(id, holder)| *holder != node || file.is_some_and(|file| file != *id));
    }

    /// The nodes whose operations take far longer than confirmations usually do: slow disks, most likely.
    fn laggards(&self, job: &Job, operations: &Operations) -> BTreeSet<NodeId> {
        let seconds = &self.confirm_seconds;
        let usual = seconds.get(seconds.len() * 3 / 4).copied().unwrap_or(0.0);
        let overdue_by = |patience: f64| {
            let durable = operations.running.values().filter(|(each, _)| each.files()[0].kind.is_durable());
            let late =
                durable.filter(|(_, start)| job.now - start > patience + LATE_FACTOR_UNPREDICTABLE * usual);
            BTreeSet::from_iter(late.map(|(each, _)| each.ends().0))
        };
        if seconds.len() >= 2 * operations.running.len() {
            return overdue_by(OPERATION_PATIENCE_SECONDS);
        }
        // With little to compare them with, many late hosts are merely busy, and more copies would not help.
        let late = overdue_by(OPERATION_BLIND_SECONDS);
        let hosts = BTreeSet::from_iter(late.iter().map(|node| job.nodes[*node].host));
        let are_few = hosts.len() <= 1 + job.nodes.hosts().count() / NODES_PER_SLOW_NODE;
        if are_few { late } else { overdue_by(OPERATION_BLIND_SECONDS + job.setup.stall_seconds) }
    }

    /// Another copy of each durable file that is readable on too few hosts or racks.
    pub fn second_copies(&self, job: &Job, operations: &Operations) -> Vec<FileCopy> {
        let (nodes, laggards) = (&job.nodes, self.laggards(job, operations));
        let (mut fetching, mut tasks) = (vec![0u32; nodes.ids().len()], vec![0u32; nodes.ids().len()]);
        job.attempts.running().for_each(|each| tasks[each.node as usize] += 1 + u32::from(each.need.is_redo));
        let mut under_way: BTreeMap<FileId, Vec<NodeId>> = BTreeMap::new();
        for (copy, _) in operations.copies() {
            fetching[copy.target as usize] += 1;
            under_way.entry(copy.file).or_default().push(copy.target);
        }
        let (has_tasks, mut copies) = (!job.needs.all().is_empty(), Vec::new());
        let kinds = job.graph.kinds().filter(|kind| kind.is_durable() && *kind != Kind::Shard);
        // While every readable copy counts, only the files that are short of copies need be looked at.
        let doubtful = |kind| match has_tasks && laggards.is_empty() {
            true => Vec::from_iter(job.lineage.availability().exposed(kind)),
            false => job.lineage.files(kind).map(|(id, _)| id).collect(),
        };
        for file in kinds.flat_map(doubtful) {
            let is_sound = |node: &NodeId| {
                (nodes.can_store(*node) && !laggards.contains(node))
                    || self.confirmed.contains(&(file, *node))
            };
            // An unhealthy node's copy counts until the end, when it must be confirmed like any other.
            let counts = |node: &NodeId| (has_tasks && !laggards.contains(node)) || is_sound(node);
            let arriving = || under_way.get(&file).into_iter().flatten().copied();
            let expected = || job.readable_holders(file).chain(arriving()).filter(counts);
            if nodes.are_enough(expected()) {
                continue;
            }
            let source =
                job.readable_holders(file).max_by_key(|node| (is_sound(node), !nodes.is_slow(*node)));
            let Some(source) = source else { continue };
            let taken = Vec::from_iter(expected().map(|node| nodes.location(node)));
            let able = nodes.ids().filter(|node| nodes.can_store(*node) && !laggards.contains(node));
            let ranked = |node| Some((job.setup.redundancy.rank(&taken, nodes.location(node))?, node));
            let is_busy = |node: NodeId| fetching[node as usize] >= COPIES_PER_NODE_MAX;
            let scatter = |node: NodeId| (node + file.index * 7 + file.kind as u32) % nodes.ids().end;
            let load = |node: NodeId| 2 * fetching[node as usize] + tasks[node as usize];
            let order = |&(rank, node): &(u8, NodeId)| {
                (rank, is_busy(node), nodes.is_slow(node), load(node), scatter(node))
            };
            // The file waits for a busy node in the right place, since a copy elsewhere would stay for good.
            if let Some((_, target)) = able.filter_map(ranked).min_by_key(order)
                && !is_busy(target)
            {
                fetching[target as usize] += 1;
                copies.push(FileCopy { file, source, target, is_optional: false });
            }
        }
        copies
    }

    /// Spreads a file that every node is about to read, such as the plan, over more holders first. Each is spread once.
    ///
    /// With a thousand readers, one holder would spend seconds sending the same megabyte. With about the
    /// square root of that many holders, both steps are short.
    pub fn broadcast(&mut self, job: &Job) -> Vec<FileCopy> {
        let (graph, mut copies) = (&job.graph, Vec::new());
        let single = graph.stages().iter().filter(|spec| spec.width == Width::Fixed(1));
        for id in single.flat_map(|spec| &spec.outputs).map(|&kind| FileId { kind, index: 0 }) {
            let Some(file) = job.lineage.file(id).filter(|_| !self.broadcast_at.contains_key(&id)) else {
                continue;
            };
            self.broadcast_at.insert(id, job.now);
            let sources = Vec::from_iter(job.readable_holders(id));
            let is_other = |node: &NodeId| job.nodes.can_store(*node) && !sources.contains(node);
            let others = Vec::from_iter(job.nodes.ids().filter(is_other));
            let mut readers =
                graph.readers(id.kind).filter(|spec| spec.inputs.contains(&Input::Every(id.kind)));
            if file.bytes * others.len() as u64 > BROADCAST_BYTES_PER_HOLDER_MAX * sources.len() as u64
                && readers.any(|spec| job.needs.has_stage(spec.stage))
            {
                let targets = others.iter().step_by(others.len().isqrt().max(1));
                let copy = |(&target, &source)| FileCopy { file: id, source, target, is_optional: false };
                copies.extend(targets.zip(sources.iter().cycle()).map(copy));
            }
        }
        copies
    }

    /// Whether new tasks should wait for a broadcast.
    pub fn is_broadcasting(&self, operations: &Operations, now: f64) -> bool {
        let is_recent = |since: &f64| now < since + BROADCAST_PATIENCE_SECONDS;
        operations.copies().any(|(copy, _)| self.broadcast_at.get(&copy.file).is_some_and(is_recent))
    }

    fn safe_holders(&self, job: &Job, id: FileId) -> Vec<NodeId> {
        let is_safe = |node: &NodeId| job.setup.is_external || self.confirmed.contains(&(id, *node));
        job.readable_holders(id).filter(is_safe).collect()
    }

    /// With no task left: the results, if each is confirmed on enough hosts and racks. Otherwise, the confirmations to ask for.
    pub fn results(&self, job: &Job, operations: &Operations) -> Result<Vec<StoredFile>, Vec<Operation>> {
        let kinds = || job.graph.kinds().filter(|kind| kind.class() == Class::Result);
        let results = || kinds().flat_map(|kind| job.lineage.files(kind));
        let confirming =
            operations.running.values().filter(|(each, _)| matches!(each, Operation::Confirm(..)));
        let asked: BTreeSet<_> = confirming.map(|(each, _)| each.ends().0).collect();
        let (mut questions, mut is_safe) = (BTreeMap::<NodeId, Vec<FileId>>::new(), true);
        for (id, file) in results().filter(|_| !job.setup.is_external) {
            let safe = self.safe_holders(job, id);
            if !job.nodes.are_enough(safe.iter().copied()) {
                is_safe = false;
                let open = file.holders.iter().filter(|node| !safe.contains(node) && !asked.contains(node));
                let able = open.filter(|node| job.nodes.can_store(**node));
                able.for_each(|node| questions.entry(*node).or_default().push(id));
            }
        }
        if !is_safe {
            return Err(questions.into_iter().map(|(node, files)| Operation::Confirm(node, files)).collect());
        }
        let stored = |(id, file): (FileId, &File)| StoredFile {
            path: job.path(id),
            bytes: file.bytes,
            checksum: file.checksum.clone(),
            rows: file.rows,
            nodes: self.safe_holders(job, id).iter().map(|node| job.nodes[*node].name.clone()).collect(),
        };
        Ok(results().map(stored).collect())
    }
}
