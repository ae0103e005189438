//! What the exchange must still add to a job's replication, from the model's true sizes.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_scheduler::protocol::{AttemptId, Receipt};
use kestrel_task::{Class, Kind, TaskId};

use crate::model::Model;

/// The receipts that one coordinator has heard of.
#[derive(Default)]
pub struct Account {
    attempts: BTreeSet<AttemptId>,
    succeeded: BTreeSet<TaskId>,
    have_read: BTreeSet<TaskId>,
    /// By kind, the bytes written and read: by all attempts, and by each task's first success.
    bytes: BTreeMap<Kind, [[u64; 2]; 2]>,
}

impl Account {
    pub fn add(&mut self, receipt: &Receipt) {
        if !self.attempts.insert(receipt.attempt) {
            return;
        }
        let is_first = receipt.outcome.is_ok() && self.succeeded.insert(receipt.task);
        // A scout reads its part's shuffle in its stead.
        let is_first = [is_first, receipt.outcome.is_ok() && self.have_read.insert(receipt.task.served())];
        let written = receipt.written.iter().map(|file| (file.kind, 0, file.bytes));
        for (kind, side, bytes) in written.chain(receipt.read.iter().map(|read| (read.kind, 1, read.bytes))) {
            let [all, first] = self.bytes.entry(kind).or_default();
            all[side] += bytes;
            first[side] += if is_first[side] { bytes } else { 0 };
        }
    }

    /// If no task runs twice from now on. A kind counts as written or as read, whichever is more.
    pub fn bytes_to_come(&self, model: &Model) -> u64 {
        let of_kind = |kind| {
            let total: u64 = model.files(kind).map(|(_, file)| file.bytes).sum();
            let [all, first] = self.bytes.get(&kind).copied().unwrap_or_default();
            let [written, read] = [0, 1].map(|side| all[side] + total.saturating_sub(first[side]));
            written.max(read) - all[0].max(all[1])
        };
        model.graph.kinds().filter(|kind| kind.class() == Class::Exchange).map(of_kind).sum()
    }
}
