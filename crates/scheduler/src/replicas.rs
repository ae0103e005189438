//! The copies of regions' state: where they are or soon will be, and who sends the next.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_task::{Class, FileId, Kind, Stage, TaskId};

use crate::durability::{FileCopy, Operations};
use crate::job::Job;
use crate::policy::{
    BROADCAST_BYTES_PER_HOLDER_MAX, COPIES_PER_NODE_MAX, COPY_OVERDUE_FACTOR, OPERATION_PATIENCE_SECONDS,
};
use crate::protocol::NodeId;
use crate::scouts::has_scouts;

/// Which nodes hold each state file, or soon will.
pub struct Replicas<'a> {
    pub job: &'a Job,
    arriving: BTreeSet<(FileId, NodeId)>,
    /// How many copies each node is sending.
    sending: BTreeMap<NodeId, u32>,
    /// And how many it is taking.
    taking: BTreeMap<NodeId, u32>,
    /// Nodes whose copies are overdue, though their sources are not slow, with the regions of those files.
    laggards: BTreeMap<NodeId, Vec<u32>>,
}

impl<'a> Replicas<'a> {
    /// Counts the copies that are under way, and the indexes that teams are building.
    pub fn new(job: &'a Job, operations: &Operations) -> Self {
        let (arriving, sending, taking, laggards) = Default::default();
        let mut replicas = Replicas { job, arriving, sending, taking, laggards };
        let copies = || operations.copies().filter(|(copy, _)| copy.file.kind.class() == Class::State);
        // A node's copies share its link, and its core.
        let mut taken_seconds = BTreeMap::<NodeId, f64>::new();
        for (copy, _) in copies() {
            *replicas.taking.entry(copy.target).or_default() += 1;
            *taken_seconds.entry(copy.target).or_default() +=
                job.times.copy_seconds(job.expected_bytes(copy.file));
        }
        for (copy, start) in copies() {
            replicas.arriving.insert((copy.file, copy.target));
            let sending = *replicas.sending.entry(copy.source).and_modify(|count| *count += 1).or_insert(1);
            let seconds = job.times.copy_seconds(job.expected_bytes(copy.file));
            let seconds = (f64::from(sending) * seconds).max(taken_seconds[&copy.target]);
            if !job.nodes.is_slow(copy.source)
                && job.now - operations.served_from(copy, start)
                    > COPY_OVERDUE_FACTOR * seconds + OPERATION_PATIENCE_SECONDS
            {
                let writer = job.graph.producer(copy.file.kind).expect("a task writes every state file");
                let region = job.graph.region(TaskId { stage: writer.stage, index: copy.file.index });
                replicas.laggards.entry(copy.target).or_default().extend(region);
            }
        }
        let indexings = job.attempts.wanted().filter(|attempt| attempt.need.task.stage == Stage::Index);
        let index = |task: TaskId| FileId { kind: Kind::Index, index: task.index };
        let rebuilt =
            indexings.filter(|attempt| (attempt.need.is_redo || attempt.is_echo) && has_scouts(job));
        replicas.arriving.extend(rebuilt.map(|attempt| (index(attempt.need.task), attempt.node)));
        replicas
    }

    /// Whether the node can be counted on to take copies and to run tasks.
    pub fn is_sound(&self, node: NodeId) -> bool {
        self.job.is_fit(node) && !self.laggards.contains_key(&node)
    }

    /// Whether the node is overdue with a copy of this region's state.
    pub fn lags(&self, node: NodeId, region: u32) -> bool {
        self.laggards.get(&node).is_some_and(|regions| regions.contains(&region))
    }

    /// Whether the node can go on with a region that it owns. A late copy for another region is no reason to move this one:
    /// the fault may well be its source's.
    pub fn can_keep(&self, node: NodeId, region: u32) -> bool {
        self.job.is_fit(node) && !self.lags(node, region)
    }

    /// Whether the node holds the file, or soon will.
    pub fn has(&self, node: NodeId, file: FileId) -> bool {
        self.job.lineage.holders(file).contains(&node) || self.arriving.contains(&(file, node))
    }

    /// The bytes of those files that the node neither holds nor is fetching, written yet or not.
    pub fn lacking_bytes(&self, files: &[FileId], node: NodeId) -> f64 {
        files.iter().filter(|id| !self.has(node, **id)).map(|id| self.job.expected_bytes(*id)).sum()
    }

    /// Many scouts want one light copy at once. It reaches them soonest if each that has it passes it on to another.
    fn is_saturated(&self, source: NodeId, file: FileId) -> bool {
        let bytes = |copies: &u32| f64::from(*copies) * self.job.expected_bytes(file);
        file.kind == Kind::LightCopy
            && self.sending.get(&source).map_or(0.0, bytes) > BROADCAST_BYTES_PER_HOLDER_MAX as f64
    }

    /// Whether the node is taking so many copies that one more would only delay those.
    pub fn is_full(&self, node: NodeId) -> bool {
        self.taking.get(&node).is_some_and(|count| *count >= COPIES_PER_NODE_MAX)
    }

    /// Has `target` fetch what it lacks of the files that can be read, each from the holder that is sending least.
    pub fn fetch(&mut self, files: &[FileId], target: NodeId, is_optional: bool, copies: &mut Vec<FileCopy>) {
        let job = self.job;
        for &file in files {
            let is_far = |holder: NodeId| job.nodes[holder].host != job.nodes[target].host;
            let rank = |id: &NodeId| (job.nodes.is_slow(*id), self.sending.get(id).copied(), is_far(*id));
            if !self.has(target, file)
                && let Some(source) = job.readable_holders(file).min_by_key(rank)
                && !self.is_saturated(source, file)
            {
                copies.push(FileCopy { file, source, target, is_optional });
                self.arriving.insert((file, target));
                *self.sending.entry(source).or_default() += 1;
                *self.taking.entry(target).or_default() += 1;
            }
        }
    }
}
