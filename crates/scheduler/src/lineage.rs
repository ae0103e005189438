//! Which tasks have run, which files they wrote, and where those are.

use std::collections::HashMap;
use std::sync::Arc;

use kestrel_task::{FileId, Graph, Input, Kind, Stage, StageSpec, TaskId};

use crate::availability::{Availability, ReadableHosts};
use crate::protocol::{NodeId, Receipt};
use crate::redundancy::Redundancy;

/// One output of one task, or a shard.
#[derive(Clone, Debug, Default)]
pub struct File {
    pub bytes: u64,
    pub checksum: String,
    pub rows: u64,
    pub keys: Vec<u32>,
    /// Whether or not they are up.
    pub holders: Vec<NodeId>,
    /// Nodes that held it until it was deleted there as no longer needed.
    pub freed_from: Vec<NodeId>,
    /// It can be read from an object store, and so is never lost.
    pub is_external: bool,
}

impl File {
    /// A file that no node is known to hold.
    pub fn new(bytes: u64, checksum: String, rows: u64) -> File {
        File { bytes, checksum, rows, ..File::default() }
    }

    /// Takes note of a copy.
    pub fn add_holder(&mut self, node: NodeId) {
        if !self.holders.contains(&node) {
            self.holders.push(node);
        }
    }
}

/// A file that would make tasks disagree about what they read, and so could make the answer wrong.
pub enum Contradiction {
    /// It differs from an earlier attempt's.
    Differs(FileId),
    Unsolicited(FileId),
}

/// The record from which all that is lost can be made again.
pub struct Lineage {
    graph: Arc<Graph>,
    /// By stage and index, whether each task has ever succeeded or was found idle.
    ran: Vec<Vec<bool>>,
    /// By stage, how many have, and how many of those were idle.
    ran_counts: Vec<[usize; 2]>,
    /// By kind and index. `None` if the task has not run, or wrote no such file.
    files: Vec<Vec<Option<File>>>,
    /// By kind and key, the files that hold that key.
    inboxes: Vec<Vec<Vec<u32>>>,
    /// By kind and key, about how many bytes those hold under it.
    shuffle_bytes: HashMap<Kind, Vec<u64>>,
    /// See [`kestrel_task::Revision::early_senders`]. Empty until that is known.
    early_senders: Vec<Vec<Vec<u32>>>,
    availability: Availability,
    /// The files that were made or lent out to be changed, since `availability` was brought up to date.
    touched: Vec<FileId>,
}

impl Lineage {
    /// Of a job in which no task has run.
    pub fn new(graph: Arc<Graph>, shards: Vec<File>) -> Lineage {
        let mut lineage = Lineage {
            graph: Arc::clone(&graph),
            ran: Vec::new(),
            ran_counts: Vec::new(),
            files: Vec::new(),
            inboxes: Vec::new(),
            shuffle_bytes: HashMap::new(),
            early_senders: Vec::new(),
            availability: Availability::default(),
            touched: Vec::new(),
        };
        lineage.extend(graph);
        lineage.files[Kind::Shard as usize] = shards.into_iter().map(Some).collect();
        lineage.touch_all(Kind::Shard);
        lineage
    }

    /// Makes room for the stages that the plan has added to the graph.
    pub fn extend(&mut self, graph: Arc<Graph>) {
        let kind_count = graph.kinds().map(|kind| kind as usize + 1).max().unwrap_or(0);
        self.files.resize(kind_count, Vec::new());
        self.inboxes.resize(kind_count, Vec::new());
        for spec in graph.stages().iter().chain(graph.optional_stages()) {
            let width = graph.tasks(spec.stage) as usize;
            self.ran.resize(self.ran.len().max(spec.stage as usize + 1), Vec::new());
            self.ran[spec.stage as usize].resize(width, false);
            spec.outputs.iter().for_each(|kind| self.files[*kind as usize].resize(width, None));
        }
        self.ran_counts.resize(self.ran.len(), [0; 2]);
        self.graph = graph;
    }

    /// The stages that it has room for.
    pub fn graph(&self) -> &Arc<Graph> {
        &self.graph
    }

    /// The length of a table that is indexed by kind.
    pub fn kind_count(&self) -> usize {
        self.files.len()
    }

    /// How many of a stage's tasks have run, and how many it has.
    pub fn count(&self, stage: Stage) -> (usize, usize) {
        (self.ran_counts[stage as usize][0], self.ran[stage as usize].len())
    }

    /// How many tasks have run, in all stages.
    pub fn tasks_done(&self) -> usize {
        self.ran_counts.iter().map(|[ran, _]| ran).sum()
    }

    /// How many of those that count as run had nothing to do.
    pub fn idle_count(&self, stage: Stage) -> usize {
        self.ran_counts[stage as usize][1]
    }

    /// `None` if the graph has no such task.
    pub fn has_run(&self, stage: Stage, index: u32) -> Option<bool> {
        self.ran.get(stage as usize)?.get(index as usize).copied()
    }

    /// The same for each of a stage's tasks.
    pub fn runs(&self, stage: Stage) -> &[bool] {
        &self.ran[stage as usize]
    }

    /// Whether every task that writes `kind` has run.
    pub fn is_complete(&self, kind: Kind) -> bool {
        self.graph
            .producer(kind)
            .is_none_or(|spec| self.ran_counts[spec.stage as usize][0] == self.ran[spec.stage as usize].len())
    }

    /// `None` if its task has not run, or wrote no such file.
    pub fn file(&self, id: FileId) -> Option<&File> {
        self.files.get(id.kind as usize)?.get(id.index as usize)?.as_ref()
    }

    /// See [`Self::file`].
    pub fn file_mut(&mut self, id: FileId) -> Option<&mut File> {
        self.touched.push(id);
        self.files.get_mut(id.kind as usize)?.get_mut(id.index as usize)?.as_mut()
    }

    /// All that exist of one kind, by index.
    pub fn files(&self, kind: Kind) -> impl Iterator<Item = (FileId, &File)> {
        let files = self.files[kind as usize].iter().zip(0..);
        files.filter_map(move |(file, index)| Some((FileId { kind, index }, file.as_ref()?)))
    }

    /// See [`Self::files`].
    pub fn files_mut(&mut self, kind: Kind) -> impl Iterator<Item = (FileId, &mut File)> {
        self.touch_all(kind);
        let files = self.files[kind as usize].iter_mut().zip(0..);
        files.filter_map(move |(file, index)| Some((FileId { kind, index }, file.as_mut()?)))
    }

    fn touch_all(&mut self, kind: Kind) {
        self.touched.extend((0..self.files[kind as usize].len() as u32).map(|index| FileId { kind, index }));
    }

    /// Brings [`Self::availability`] up to date. Returns whether the readable nodes have changed.
    pub fn review(&mut self, hosts: ReadableHosts, redundancy: Redundancy) -> bool {
        let have_changed = self.availability.note_nodes(hosts);
        if have_changed {
            Arc::clone(&self.graph).kinds().for_each(|kind| self.touch_all(kind));
        }
        let mut availability = std::mem::take(&mut self.availability);
        for id in std::mem::take(&mut self.touched) {
            self.file(id).into_iter().for_each(|file| availability.note_file(id, file, redundancy));
        }
        self.availability = availability;
        have_changed
    }

    /// # Panics
    /// If any file may have changed since [`Self::review`].
    pub fn availability(&self) -> &Availability {
        assert!(self.touched.is_empty(), "the files have changed since they were reviewed");
        &self.availability
    }

    /// The nodes that hold the file, whether or not they are up.
    pub fn holders(&self, id: FileId) -> &[NodeId] {
        self.file(id).map_or(&[], |file| &file.holders)
    }

    /// Forgets all the node's copies of some kinds of file.
    pub fn forget(&mut self, node: NodeId, is_meant: fn(&Kind) -> bool) {
        for kind in Arc::clone(&self.graph).kinds().filter(is_meant) {
            self.files_mut(kind).for_each(|(_, file)| file.holders.retain(|id| *id != node));
        }
    }

    /// Takes note that a copy is being deleted as no longer needed.
    pub fn free(&mut self, id: FileId, node: NodeId) {
        self.drop_holder(id, node);
        self.file_mut(id).into_iter().for_each(|file| file.freed_from.push(node));
    }

    /// Takes note that a copy is gone.
    pub fn drop_holder(&mut self, id: FileId, node: NodeId) {
        if let Some(file) = self.file_mut(id) {
            file.holders.retain(|holder| *holder != node);
        }
    }

    /// The indexes of the files of `kind` that hold `key`.
    pub fn inbox(&self, kind: Kind, key: u32) -> &[u32] {
        self.inboxes[kind as usize].get(key as usize).map_or(&[], Vec::as_slice)
    }

    /// For each reader, the bytes of its shuffle blocks of `kind` so far. Readers past the end have none.
    pub fn shuffle_bytes(&self, kind: Kind) -> &[u64] {
        self.shuffle_bytes.get(&kind).map_or(&[], Vec::as_slice)
    }

    /// For each of a stage's groups, about how many bytes of the first pass its own shuffle follows. Many of `refine` have none.
    pub fn first_pass_bytes(&self, groups: &StageSpec) -> Vec<u64> {
        let mut totals = vec![0; self.graph.tasks(groups.stage) as usize];
        let those = groups.idle_without.and_then(|kind| self.graph.dependencies(kind));
        let those = those.expect("groups read a shuffle that follows the first pass");
        for (part, bytes) in (0..).zip(self.shuffle_bytes(Kind::FIRST_PASS)) {
            let senders = self.inbox(Kind::FIRST_PASS, part);
            for &sender in senders {
                totals[those.ends(sender, part)[1] as usize] += bytes / senders.len() as u64;
            }
        }
        totals
    }

    /// The parts that a sender wrote to in the first pass, ascending. `None` until it has run.
    pub fn first_pass_of(&self, sender: u32) -> Option<&[u32]> {
        let has_run = self.has_run(self.graph.producer(Kind::FIRST_PASS)?.stage, sender)?;
        let file = self.file(FileId { kind: Kind::FIRST_PASS, index: sender });
        has_run.then(|| file.map_or(&[][..], |file| &file.keys))
    }

    /// The only regions that may write to this part in the first pass, if those are known to be only some.
    pub fn early_senders(&self, reader: u32) -> Option<&[u32]> {
        let layout = self.graph.layout();
        let of_region = self.early_senders.get((reader / layout.parts / layout.segments) as usize)?;
        of_region.get((reader % layout.parts) as usize).map(Vec::as_slice)
    }

    /// Whether a file is addressed to a task that would not have waited for it.
    fn is_unsolicited(&self, id: FileId, keys: &[u32]) -> bool {
        let may_exist =
            |sender, part| self.first_pass_of(sender).is_none_or(|parts| parts.binary_search(&part).is_ok());
        let (those, region) = (self.graph.dependencies(id.kind), id.index / self.graph.layout().segments);
        keys.iter().any(|&key| match those {
            Some(those) => !those.allows([id.index, key], may_exist),
            None => {
                id.kind == Kind::FIRST_PASS
                    && self.early_senders(key).is_some_and(|senders| !senders.contains(&region))
            }
        })
    }

    /// The files behind one of a task's inputs, in ascending order.
    pub fn input_files(&self, task: TaskId, input: Input) -> Vec<(FileId, &File)> {
        let mut indexes = match input {
            Input::Shuffle(kind) => self.inbox(kind, task.index).to_vec(),
            _ => self.graph.sources(task, input).collect(),
        };
        indexes.sort_unstable();
        let ids = indexes.into_iter().map(|index| FileId { kind: input.kind(), index });
        ids.filter_map(|id| Some((id, self.file(id)?))).collect()
    }

    /// Learns from a success which files exist, though not where.
    pub fn record(&mut self, receipt: &Receipt) -> Result<(), Contradiction> {
        let TaskId { stage, index } = receipt.task;
        let (Ok(output), Some(has_run)) = (&receipt.outcome, self.has_run(stage, index)) else {
            return Ok(());
        };
        if let Some(revision) = &output.revision {
            self.early_senders.clone_from(&revision.early_senders);
        }
        if has_run {
            return self.compare(receipt);
        }
        // An inherited redo says nothing of the outputs that it skipped.
        if !self.graph.spec(stage).outputs.iter().all(|kind| receipt.wanted.contains(kind)) {
            return Ok(());
        }
        for written in &receipt.written {
            let rows = if written.kind.scores().is_some() { output.rows } else { 0 };
            let id = FileId { kind: written.kind, index };
            if self.is_unsolicited(id, &written.keys) {
                return Err(Contradiction::Unsolicited(id));
            }
            let mut file = File::new(written.bytes, written.checksum.clone(), rows);
            let inboxes = &mut self.inboxes[written.kind as usize];
            for &key in &written.keys {
                inboxes.resize(inboxes.len().max(key as usize + 1), Vec::new());
                inboxes[key as usize].push(index);
            }
            let totals = self.shuffle_bytes.entry(written.kind).or_default();
            totals.resize(inboxes.len(), 0);
            written
                .keys
                .iter()
                .zip(&written.key_bytes)
                .for_each(|(key, bytes)| totals[*key as usize] += bytes);
            file.keys.clone_from(&written.keys);
            self.files[written.kind as usize][index as usize] = Some(file);
            self.touched.push(id);
        }
        self.mark_run(stage, index, false);
        Ok(())
    }

    /// Takes note that the task has succeeded, or has nothing to do.
    pub fn mark_run(&mut self, stage: Stage, index: u32, is_idle: bool) {
        let had_run = std::mem::replace(&mut self.ran[stage as usize][index as usize], true);
        self.ran_counts[stage as usize][0] += usize::from(!had_run);
        self.ran_counts[stage as usize][1] += usize::from(!had_run && is_idle);
    }

    fn compare(&self, receipt: &Receipt) -> Result<(), Contradiction> {
        for &kind in &receipt.wanted {
            let id = FileId { kind, index: receipt.task.index };
            let again = receipt.written.iter().find(|written| written.kind == kind);
            if again.map(|file| &file.checksum) != self.file(id).map(|file| &file.checksum) {
                return Err(Contradiction::Differs(id));
            }
        }
        Ok(())
    }
}
