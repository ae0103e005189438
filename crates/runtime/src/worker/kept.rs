//! Keeping what an attempt has fetched, for the next attempt at its task on this node.
//!
//! Two faults would otherwise cost a whole shuffle, and not their own share. Every reader needs a piece from every node,
//! so one lost node fails them all: each keeps what it has of an input that it could not complete. And a new head of Ray
//! ends every worker at once: so an attempt also *holds* each large input until it ends, and leaves an interim receipt
//! that says so. It keeps them too if its job is suspended.
//! All of it lies on disk, which outlasts the worker, and none of it is needed: what cannot be read is fetched.

use std::collections::BTreeMap;

use kestrel_scheduler::protocol::{self, AttemptId, Read, Receipt, TASK_FORMAT, Written};
use kestrel_store::{Durability, Name, Sections, Stat};
use kestrel_task::{Kind, Stage, TaskError};
use serde::{Deserialize, Serialize};

use super::{Attempt, stored};

/// An input is held if it is at least this share of a node's part of the dataset. To fetch the others again costs little.
const HELD_SHARE_MIN: f64 = 0.01;
/// And only if the disk has room for this many like it, for each node of the host, since outputs come first.
const HELD_ROOM_MIN: u64 = 8;

/// What one file holds for a task.
pub struct Piece {
    pub sections: Sections,
    /// Whether it came from another node.
    pub is_remote: bool,
}

/// The label of one attempt's pieces of one input. They lie in one file, each under the index of the file that it is from.
#[derive(Serialize, Deserialize)]
struct Parcel {
    /// With the next two, what a later worker must agree on before it uses the pieces.
    format: u32,
    plan_checksum: Option<String>,
    kind: Kind,
    attempt: AttemptId,
    /// Of the file. A piece that another file lacked would read as an empty one.
    stat: Stat,
    /// Each piece's index, its bytes as they were first counted, and whether it was remote.
    pieces: Vec<(u32, u64, bool)>,
}

impl Attempt<'_> {
    /// Returns whether the pieces could be stored.
    pub(super) fn keep_pieces(&self, kind: Kind, key: u32, pieces: &[(u32, &Piece)]) -> bool {
        let (folder, attempt) = (&self.worker.folder, self.assignment.attempt);
        let (Ok(name), Ok(label)) = (self.pieces_name(attempt, kind, key), self.label_name(kind, key)) else {
            return false;
        };
        let sections =
            Vec::from_iter(pieces.iter().flat_map(|(index, piece)| {
                piece.sections.batches.iter().map(|batch| (*index, batch.clone()))
            }));
        let Ok(stat) = folder.write_sections(&name, &sections) else { return false };
        let pieces = pieces.iter().map(|(index, piece)| (*index, piece.sections.bytes, piece.is_remote));
        let plan_checksum = self.assignment.plan_checksum.clone();
        let parcel =
            Parcel { format: TASK_FORMAT, plan_checksum, kind, attempt, stat, pieces: pieces.collect() };
        let json = serde_json::to_vec(&parcel).expect("a label is plain data");
        self.flush_held([name.clone(), label.clone()]);
        folder
            .write_blob(&label, &json, Durability::Scratch)
            .inspect_err(|_| drop(folder.delete(&name)))
            .is_ok()
    }

    /// What an earlier attempt kept of this input, by the index of its file. Nothing, unless all of it can be read.
    pub(super) fn take_pieces(&self, kind: Kind, key: u32) -> BTreeMap<u32, Piece> {
        let parcel = self.parcel(kind, key).filter(|parcel| parcel.attempt != self.assignment.attempt);
        let Some(parcel) = parcel else { return BTreeMap::new() };
        let is_ours = (parcel.format, &parcel.plan_checksum, parcel.kind)
            == (TASK_FORMAT, &self.assignment.plan_checksum, kind);
        let is_labelled = |name: &Name| {
            self.worker
                .folder
                .list(Some(name))
                .is_ok_and(|files| files.iter().any(|file| file.stat == parcel.stat))
        };
        let name =
            self.pieces_name(parcel.attempt, kind, key).ok().filter(|name| is_ours && is_labelled(name));
        let read = |&(index, bytes, is_remote)| {
            let sections = self.worker.folder.read_sections(name.as_ref()?, index).ok()?;
            Some((index, Piece { sections: Sections { bytes, ..sections }, is_remote }))
        };
        let pieces: Option<_> = parcel.pieces.iter().map(read).collect();
        self.discard(parcel.attempt, kind, key);
        self.reads().reused.extend(pieces.is_some().then_some(parcel.attempt));
        pieces.unwrap_or_default()
    }

    /// Whether to hold this complete input. On the user's Ray, no later coordinator would look for it.
    pub(super) fn is_worth_holding(&self, key: u32, Read { kind, bytes, .. }: Read) -> bool {
        let spec = &self.assignment.spec;
        let room = HELD_ROOM_MIN * bytes * u64::from(spec.host_workers_max.max(1));
        self.worker.shard_loader.is_none()
            && !self.worker.cramped.lock().unwrap().contains(&self.assignment.folder)
            && !self.reads().held.iter().any(|(held, read)| (*held, read.kind) == (key, kind))
            && bytes as f64 >= HELD_SHARE_MIN * spec.input_bytes() as f64 / f64::from(spec.workers.max(1))
            && self.worker.folder.space().is_ok_and(|space| space.free_bytes >= room)
    }

    /// Leaves the receipt that is to stand if its worker dies now. That is a success once all its outputs are `written`.
    /// Until then it is that of a cancelled attempt which has kept the inputs that it holds.
    pub(super) fn leave_interim_receipt(&self, written: &[Written]) {
        let Some(name) = self.interim_name() else { return };
        let receipt = match self.success.get() {
            Some((output, cpu_seconds)) => self.receipt(Ok(output.clone()), written.to_vec(), *cpu_seconds),
            None => self.with_held_as_kept(self.receipt(Err(TaskError::Cancelled), Vec::new(), 0.0)),
        };
        let _ = self.worker.folder.write_blob(&name, &stored(&receipt), Durability::Scratch);
        self.flush_held([name]);
    }

    /// For as long as it moves bytes that the receipt does not show. An attempt with none is charged in full.
    pub(super) fn withdraw_interim_receipt(&self) {
        if let Some(name) = self.interim_name() {
            let _ = self.worker.folder.delete(&name);
        }
    }

    /// Whether it was stopped together with the rest of its job.
    pub(super) fn is_suspended(&self) -> bool {
        self.worker.attempts.is_suspended(&self.assignment.folder, self.assignment.attempt)
    }

    /// An attempt that was cut short by the suspension of its job leaves what it holds on disk, and its receipt says so.
    pub(super) fn keep_held_if_suspended(&self, receipt: Receipt) -> Receipt {
        if receipt.outcome.is_ok() || !self.is_suspended() {
            return receipt;
        }
        let receipt = self.with_held_as_kept(receipt);
        self.withdraw_interim_receipt();
        self.reads().held.clear();
        receipt
    }

    fn with_held_as_kept(&self, mut receipt: Receipt) -> Receipt {
        self.reads().held.iter().for_each(|(_, held)| move_to_kept(&mut receipt, held));
        receipt
    }

    /// Once it has left its real receipt.
    pub(super) fn release_held(&self, receipt: &Receipt) {
        if matches!(receipt.outcome, Err(TaskError::Storage(_))) {
            self.worker.cramped.lock().unwrap().insert(self.assignment.folder.clone());
        }
        self.withdraw_interim_receipt();
        let held = std::mem::take(&mut self.reads().held);
        held.iter().for_each(|(key, read)| self.discard(self.assignment.attempt, read.kind, *key));
    }

    /// What is not deleted here is collected with the rest of the folder.
    fn discard(&self, attempt: AttemptId, kind: Kind, key: u32) {
        let is_its = self.parcel(kind, key).is_some_and(|parcel| parcel.attempt == attempt);
        let label = self.label_name(kind, key).ok().filter(|_| is_its);
        for name in label.into_iter().chain(self.pieces_name(attempt, kind, key)) {
            let _ = self.worker.folder.delete(&name);
        }
    }

    fn parcel(&self, kind: Kind, key: u32) -> Option<Parcel> {
        let label = self.worker.folder.read_blob(&self.label_name(kind, key).ok()?, None);
        serde_json::from_slice(&label.ok()?).ok()
    }

    fn label_name(&self, kind: Kind, key: u32) -> kestrel_store::Result<Name> {
        let (folder, task) = (&self.assignment.folder, self.assignment.task);
        Name::new(&format!("{folder}/fetched-for-{task}-{}-{key}.json", kind as u32))
    }

    fn pieces_name(&self, attempt: AttemptId, kind: Kind, key: u32) -> kestrel_store::Result<Name> {
        Name::new(&format!("{}/fetched-{attempt}-{}-{key}.arrow", self.assignment.folder, kind as u32))
    }

    /// `None` unless to charge the attempt in full would be far off. That is so if it holds an input, and for `route`,
    /// which moves most of a job's bytes, and moves nothing until its very end.
    pub(super) fn interim_name(&self) -> Option<Name> {
        let path = protocol::interim_receipt_path(&self.assignment.folder, self.assignment.attempt);
        Name::new(&path)
            .ok()
            .filter(|_| self.assignment.task.stage == Stage::Route || !self.reads().held.is_empty())
    }
}

fn move_to_kept(receipt: &mut Receipt, held: &Read) {
    for read in receipt.read.iter_mut().filter(|read| read.kind == held.kind) {
        read.bytes = read.bytes.saturating_sub(held.bytes);
        read.remote_bytes = read.remote_bytes.saturating_sub(held.remote_bytes);
    }
    receipt.kept.push(*held);
}
