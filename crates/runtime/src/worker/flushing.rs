//! What a worker puts on its disk against a power cut.
//!
//! Finished work is synced in the background, so that it need not be done again. An attempt's mark is synced before its
//! outputs get their names, so that the job still counts their bytes if the cut comes in between.

use std::time::Duration;

use kestrel_scheduler::protocol::{self, Receipt};
use kestrel_store::{Flush, Flusher, Folder, Name};

use super::Attempt;

/// The inputs that an attempt holds are synced only if it runs for this long.
const HELD_DELAY: Duration = Duration::from_secs(1);
/// The longest that outputs wait for their attempt's mark. A disk that is slower must not hold up the job.
const MARK_PATIENCE: Duration = Duration::from_millis(500);

/// Each has a thread of its own, so that no mark waits behind a large file.
pub struct Flushers {
    marks: Flusher,
    work: Flusher,
    held: Flusher,
}

impl Flushers {
    fn new(folder: &Folder) -> Flushers {
        let [marks, work, held] =
            [Duration::ZERO, Duration::ZERO, HELD_DELAY].map(|delay| Flusher::spawn(folder.clone(), delay));
        Flushers { marks, work, held }
    }
}

impl Attempt<'_> {
    /// `None` on the user's Ray, where scratch does not outlive its worker.
    fn flushers(&self) -> Option<&Flushers> {
        let worker = self.worker;
        worker.shard_loader.is_none().then(|| worker.flushers.get_or_init(|| Flushers::new(&worker.folder)))
    }

    /// Begins to sync the attempt's mark, with every other change to the names in its folder.
    pub(super) fn flush_mark(&self) -> Option<Flush> {
        let path =
            protocol::mark_path(&self.assignment.folder, self.assignment.attempt, self.assignment.task);
        Some(self.flushers()?.marks.start(Name::new(&path)))
    }

    /// Sees to it that the attempt is charged in full if the power fails now. `mark` is from [`Self::flush_mark`].
    pub(super) fn secure_mark(&self, mut mark: Option<Flush>) {
        if self.interim_name().is_some() && self.started.elapsed() >= HELD_DELAY {
            // Its interim receipt may be on the disk, and says that nothing has been written.
            self.withdraw_interim_receipt();
            mark = self.flush_mark();
        }
        mark.into_iter().for_each(|mark| mark.wait(MARK_PATIENCE));
    }

    /// Has these files synced, unless the attempt ends soon and deletes them.
    pub(super) fn flush_held(&self, names: impl IntoIterator<Item = Name>) {
        if let Some(flushers) = self.flushers() {
            flushers.held.start(names);
        }
    }

    /// Has the scratch outputs synced, and then the receipt that tells of them.
    pub(super) fn flush_work(&self, receipt: &Receipt, receipt_path: &str) {
        let scratch = receipt.written.iter().filter(|file| !file.kind.is_durable());
        let outputs = scratch.flat_map(|file| self.output_name(file.kind));
        if let Some(flushers) = self.flushers() {
            flushers.work.start(outputs.chain(Name::new(receipt_path)));
        }
    }
}
