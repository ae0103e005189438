//! Reading a task's inputs: this node's copies from its disk, and the rest with one request to each host.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::slice;
use std::sync::atomic::Ordering;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use kestrel_search::Points;
use kestrel_store::{Checksum, Durability, ErrorKind, Held, Name, Sections, StoreError};
use kestrel_task::{Class, FileId, Input, Kind, Result, Section, TaskError, presample_rows};

use super::kept::Piece;
use super::left_out::drop_marked;
use super::{Attempt, ShardLoader, malformed_assignment};
use kestrel_scheduler::protocol::{AttemptId, NodeId, Read, Source};

/// A few for each of a few jobs.
const PLANS_KEPT: usize = 8;
/// A shard's footer takes about 200 bytes for each 4 MiB of points.
const FOOTER_BYTES_MAX: usize = 256 << 10;
/// Stands for the object store where a holder is asked for. No node has this number.
const OBJECT_STORE: NodeId = NodeId::MAX;

/// What an attempt has moved, and what it has learnt of other nodes.
#[derive(Default)]
pub struct Reads {
    pub by_kind: BTreeMap<Kind, Read>,
    pub unreachable: BTreeSet<String>,
    pub missing: BTreeSet<(FileId, String)>,
    pub kept: BTreeMap<Kind, Read>,
    pub reused: Vec<AttemptId>,
    /// The part of `by_kind` that lies on this node's disk until the attempt ends, and the key of each input.
    pub held: Vec<(u32, Read)>,
}

/// The small files that every task of a stage reads, which would otherwise swamp their holders.
#[derive(Default)]
pub struct PlanCache(Mutex<VecDeque<(PlanKey, Vec<Section>)>>);

type PlanKey = (Name, u32);

impl PlanCache {
    fn get_or_read(&self, key: PlanKey, read: impl FnOnce() -> Result<Vec<Section>>) -> Result<Vec<Section>> {
        if let Some((_, sections)) = self.0.lock().unwrap().iter().find(|(cached, _)| *cached == key) {
            return Ok(sections.clone());
        }
        let sections = read()?;
        let mut plans = self.0.lock().unwrap();
        plans.truncate(PLANS_KEPT - 1);
        plans.push_front((key, sections.clone()));
        Ok(sections)
    }
}

/// A copy of a file, and the node to ask for it: its holder, or another of that host.
#[derive(Clone, Copy)]
struct Way {
    holder: NodeId,
    asked: NodeId,
}

/// One input file, on its way.
struct Wanted {
    file: FileId,
    name: Name,
    /// The ways to it that are still to be tried, best first.
    ways: VecDeque<Way>,
    failures: Vec<String>,
    found: Option<Piece>,
}

impl Attempt<'_> {
    pub(super) fn reads(&self) -> MutexGuard<'_, Reads> {
        self.reads.lock().unwrap()
    }

    /// Ingest puts the presample first, so from this node's own disk that needs only the two ends of the file.
    pub(super) fn read_shard(&self, presample: bool) -> Result<Points> {
        let shard = self.assignment.shard.as_ref();
        let shard = shard.ok_or_else(|| TaskError::Malformed("assignment: it has no shard".into()))?;
        let file = FileId { kind: Kind::Shard, index: self.assignment.task.index };
        let name = Name::new(&shard.path).map_err(malformed_assignment)?;
        let dim = self.assignment.spec.dim;
        let rows = if presample { presample_rows(shard.rows as usize) } else { shard.rows as usize };
        let head = presample.then(|| kestrel_tables::shard_head_bytes(dim, rows));
        let bytes = match &self.worker.shard_loader {
            Some(loader) => self.load_shard(loader, &name)?,
            None => {
                let checksum = Some(shard.checksum.parse().map_err(malformed_assignment)?);
                self.read_blob(file, &name, checksum, &shard.holders, head)?
            }
        };
        let points =
            kestrel_tables::decode_shard_head(bytes, if presample { rows as u64 } else { u64::MAX })?;
        if (points.len(), points.dim) != (rows, dim) {
            return Err(TaskError::Malformed(format!("{name}: its rows are not those that were recorded")));
        }
        let Some(bitmap) = &shard.left_out else { return Ok(points) };
        drop_marked(points, bitmap)
            .ok_or_else(|| TaskError::Malformed(format!("{name}: its rows to leave out")))
    }

    /// The task's shard, from this node's cache or else from the object store.
    fn load_shard(&self, loader: &ShardLoader, name: &Name) -> Result<Bytes> {
        let (holder, bytes) = match self.worker.folder.read_blob(name, None) {
            Ok(cached) => (self.assignment.node, Bytes::from(cached)),
            Err(_) => {
                let bytes = self.fetching(Kind::Shard, || loader(self.assignment.task.index))?;
                // A shard that cannot be cached is merely loaded again.
                let _ = self.worker.folder.write_blob(name, &bytes, Durability::Scratch);
                (OBJECT_STORE, bytes)
            }
        };
        self.count(Kind::Shard, holder, bytes.len() as u64);
        self.take_turn().map(|()| bytes)
    }

    pub(super) fn read_result(&self, kind: Kind) -> Result<Option<Bytes>> {
        let source = self.assignment.inputs.get(&kind).and_then(|sources| sources.first());
        let Some(Source(index, holders)) = source else { return Ok(None) };
        let file = FileId { kind, index: *index };
        self.read_blob(file, &self.name(file)?, None, holders, None).map(Some)
    }

    fn read_blob(
        &self,
        file: FileId,
        name: &Name,
        checksum: Option<Checksum>,
        holders: &[NodeId],
        head_bytes: Option<usize>,
    ) -> Result<Bytes> {
        let mut failures = Vec::new();
        for holder in self.nearest_first(holders) {
            let blob = if holder == self.assignment.node {
                match head_bytes {
                    Some(head) => self.worker.folder.read_blob_ends(name, checksum, head, FOOTER_BYTES_MAX),
                    None => self.worker.folder.read_blob(name, checksum),
                }
            } else {
                let peer = self.peer(holder)?;
                self.fetching(file.kind, || {
                    self.worker.client.get_blob(slice::from_ref(&peer), name, checksum, self.stop)
                })
            };
            match blob {
                Ok(blob) => {
                    self.count(file.kind, holder, blob.len() as u64);
                    return self.take_turn().map(|()| blob.into());
                }
                Err(error) => failures.push(self.note_failure(file, holder, error)?),
            }
        }
        Err(unreadable(file, &failures))
    }

    pub(super) fn read_sections(&self, kind: Kind, key: u32) -> Result<Vec<Section>> {
        let sources = self.assignment.inputs.get(&kind).map_or(&[][..], Vec::as_slice);
        let inputs = &self.assignment.stage.inputs;
        match sources {
            [Source(index, _)] if kind.class() == Class::Control && inputs.contains(&Input::Every(kind)) => {
                let name = self.name(FileId { kind, index: *index })?;
                self.worker.plans.get_or_read((name, key), || self.gather(kind, key, sources))
            }
            _ => self.gather(kind, key, sources),
        }
    }

    /// What every file holds under `key`. If some of a shuffle cannot be had, the rest is kept for the next attempt.
    fn gather(&self, kind: Kind, key: u32, sources: &[Source]) -> Result<Vec<Section>> {
        // A task's work begins when its points are here. The plan may come before they are asked for.
        let is_at_work = self.turn.is_held() || kind.class() != Class::Control;
        let mut wanted = Vec::with_capacity(sources.len());
        let mut kept =
            if kind.class() == Class::Exchange { self.take_pieces(kind, key) } else { BTreeMap::new() };
        for Source(index, holders) in sources {
            let (file, ways) = (FileId { kind, index: *index }, self.ways(holders));
            let found = kept.remove(index);
            wanted.push(Wanted { file, name: self.name(file)?, ways, failures: Vec::new(), found });
        }
        self.withdraw_interim_receipt();
        let outcome = self.find(kind, key, &mut wanted);
        self.count_or_keep(kind, key, &wanted);
        self.leave_interim_receipt(&[]);
        outcome?;
        let mut sections = Vec::new();
        for Wanted { file, failures, found, .. } in wanted {
            let batches = found.ok_or_else(|| unreadable(file, &failures))?.sections.batches;
            sections.extend(batches.into_iter().map(|batch| Section { from: file.index, batch }));
        }
        if is_at_work {
            self.take_turn()?;
        }
        Ok(sections)
    }

    fn count_or_keep(&self, kind: Kind, key: u32, wanted: &[Wanted]) {
        let pieces =
            Vec::from_iter(wanted.iter().filter_map(|each| Some((each.file.index, each.found.as_ref()?))));
        let count_into = |account: &mut BTreeMap<Kind, Read>| {
            pieces.iter().for_each(|(_, piece)| count(account, kind, piece.sections.bytes, piece.is_remote))
        };
        let (mut total, is_complete) = (BTreeMap::new(), pieces.len() == wanted.len());
        count_into(&mut total);
        let Some(&total) = total.get(&kind) else { return };
        let is_stored = kind.class() == Class::Exchange
            && (!self.stop.load(Ordering::Relaxed) || self.is_suspended())
            && (!is_complete || self.is_worth_holding(key, total))
            && self.waiting(|waits| &mut waits.inputs, || self.keep_pieces(kind, key, &pieces));
        let reads = &mut *self.reads();
        count_into(if is_stored && !is_complete { &mut reads.kept } else { &mut reads.by_kind });
        reads.held.extend((is_stored && is_complete).then_some((key, total)));
    }

    /// Tries the best way to every file, then the next best of those that failed, and so on. It goes on
    /// past a lost file, so that one receipt names them all.
    fn find(&self, kind: Kind, key: u32, wanted: &mut [Wanted]) -> Result<()> {
        loop {
            let mut by_asked = BTreeMap::<NodeId, Vec<(Way, &mut Wanted)>>::new();
            let mut local = Vec::new();
            for file in wanted.iter_mut().filter(|file| file.found.is_none()) {
                match file.ways.pop_front() {
                    Some(way) if way.holder == self.assignment.node => local.push((way, file)),
                    Some(way) => by_asked.entry(way.asked).or_default().push((way, file)),
                    None => {}
                }
            }
            if by_asked.is_empty() && local.is_empty() {
                return Ok(());
            }
            self.fetch(kind, by_asked, key)?;
            for (way, file) in local {
                let answer = self.worker.folder.read_sections(&file.name, key);
                self.receive(file, way, answer)?;
            }
        }
    }

    fn fetch(
        &self,
        kind: Kind,
        mut by_asked: BTreeMap<NodeId, Vec<(Way, &mut Wanted)>>,
        key: u32,
    ) -> Result<()> {
        if by_asked.is_empty() {
            return Ok(());
        }
        // Each node starts with the one after itself, or all would ask the same peer first.
        let groups: Vec<_> = by_asked.split_off(&self.assignment.node).into_iter().chain(by_asked).collect();
        let held = |(way, file): &(Way, &mut Wanted)| {
            Ok(Held { node: self.peer(way.holder)?.node, name: file.name.clone() })
        };
        let mut requests = Vec::with_capacity(groups.len());
        for (asked, files) in &groups {
            requests.push((self.peer(*asked)?, files.iter().map(held).collect::<Result<_>>()?));
        }
        let answers = self.fetching(kind, || self.worker.client.get_sections(&requests, key, self.stop));
        let answers = answers.map_err(|_| TaskError::Cancelled)?;
        for ((_, files), answers) in groups.into_iter().zip(answers) {
            for ((way, file), answer) in files.into_iter().zip(answers) {
                self.receive(file, way, answer)?;
            }
        }
        Ok(())
    }

    fn receive(&self, file: &mut Wanted, way: Way, answer: kestrel_store::Result<Sections>) -> Result<()> {
        self.note_advance();
        match answer {
            Ok(sections) => {
                file.found = Some(Piece { sections, is_remote: way.holder != self.assignment.node })
            }
            Err(error) if way.asked == way.holder => {
                file.failures.push(self.note_failure(file.file, way.holder, error)?);
            }
            // The whole host has been given up on, so asking the holder would be another wait for nothing.
            Err(error) if error.kind == ErrorKind::Unreachable && self.suspects(way.holder) => {
                file.ways.pop_front();
                file.failures.push(self.note_failure(file.file, way.holder, error)?);
            }
            // A relay's word proves nothing about the holder, which is asked next.
            Err(_) => {}
        }
        Ok(())
    }

    /// The best holder by way of its relay, and then each holder itself.
    fn ways(&self, holders: &[NodeId]) -> VecDeque<Way> {
        let holders = self.nearest_first(holders);
        let relayed = holders
            .first()
            .and_then(|&holder| Some(Way { holder, asked: *self.assignment.relays.get(&holder)? }));
        let direct = holders.into_iter().map(|holder| Way { holder, asked: holder });
        relayed.filter(|way| !self.suspects(way.asked)).into_iter().chain(direct).collect()
    }

    /// This node first, and last those that have just failed to answer.
    fn nearest_first(&self, holders: &[NodeId]) -> Vec<NodeId> {
        let mut holders = holders.to_vec();
        holders.sort_by_key(|&node| (node != self.assignment.node, self.suspects(node)));
        holders
    }

    fn suspects(&self, node: NodeId) -> bool {
        self.peer(node).is_ok_and(|peer| self.worker.client.suspects(&peer))
    }

    fn count(&self, kind: Kind, holder: NodeId, bytes: u64) {
        count(&mut self.reads().by_kind, kind, bytes, holder != self.assignment.node);
    }

    /// Records why `holder` could not supply `file`, and words it.
    fn note_failure(&self, file: FileId, holder: NodeId, error: StoreError) -> Result<String> {
        let node = self.peer(holder)?.node;
        let is_local = holder == self.assignment.node;
        let reason = if is_local { format!("node {node}: {error}") } else { error.to_string() };
        match error.kind {
            ErrorKind::Cancelled => return Err(TaskError::Cancelled),
            // A copy that its holder's disk cannot read is as good as gone.
            kind if kind.is_loss() || kind == ErrorKind::Disk => self.reads().missing.insert((file, node)),
            _ => self.reads().unreachable.insert(node),
        };
        Ok(reason)
    }
}

fn count(account: &mut BTreeMap<Kind, Read>, kind: Kind, bytes: u64, is_remote: bool) {
    let read = account.entry(kind).or_insert(Read { kind, bytes: 0, remote_bytes: 0 });
    read.bytes += bytes;
    read.remote_bytes += if is_remote { bytes } else { 0 };
}

fn unreadable(file: FileId, failures: &[String]) -> TaskError {
    let reason = if failures.is_empty() { "no node holds it".into() } else { failures.join("; ") };
    TaskError::Unreadable { file, reason }
}
