//! What a worker puts on its disk against a power cut.
//!
//! Finished work is synced in the background, so that it need not be done again. An attempt's mark is synced before its
//! outputs get their names, so that the job still counts their bytes if the cut comes in between.
//! Work that can be done again without moving a byte is synced only once it has lived for a while.

use std::time::Duration;

use kestrel_scheduler::protocol::{self, Receipt};
use kestrel_store::{Flush, Flusher, Folder, Name};
use kestrel_task::{Class, StageSpec};

use super::Attempt;

/// The inputs that an attempt holds are synced only if it runs for this long.
const HELD_DELAY: Duration = Duration::from_secs(1);
/// A power cut may cost the last so many seconds of the work that [`costs_only_time`]. In a shorter job, its files never
/// reach the disk. They are a fifth of all scratch (`journal/measurements/scratch-on-one-disk.md`).
const LOCAL_WORK_DELAY: Duration = Duration::from_secs(20);
/// The longest that outputs wait for their attempt's mark. A disk that is slower must not hold up the job.
const MARK_PATIENCE: Duration = Duration::from_millis(500);

/// Each has a thread of its own, so that no mark waits behind a large file.
pub struct Flushers {
    marks: Flusher,
    work: Flusher,
    local_work: Flusher,
    held: Flusher,
}

impl Flushers {
    fn new(folder: &Folder) -> Flushers {
        let [marks, work, local_work, held] = [Duration::ZERO, Duration::ZERO, LOCAL_WORK_DELAY, HELD_DELAY]
            .map(|delay| Flusher::spawn(folder.clone(), delay));
        Flushers { marks, work, local_work, held }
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

    /// Has the scratch outputs synced, and then the receipt that tells of them. It does not wait for those that are put off,
    /// since an attempt that leaves no receipt is charged in full.
    pub(super) fn flush_work(&self, receipt: &Receipt, receipt_path: &str) {
        let scratch = receipt.written.iter().filter(|file| !file.kind.is_durable());
        let outputs = scratch.flat_map(|file| self.output_name(file.kind));
        let Some(flushers) = self.flushers() else { return };
        let has_fetched =
            receipt.read.iter().any(|read| read.remote_bytes > 0 && read.kind.class() != Class::Control);
        if costs_only_time(&self.assignment.stage) && !has_fetched {
            flushers.local_work.start(outputs);
            flushers.work.start(Name::new(receipt_path));
        } else {
            flushers.work.start(outputs.chain(Name::new(receipt_path)));
        }
    }
}

/// Whether a stage's task can run again where its inputs lie, and add nothing to replication.
fn costs_only_time(stage: &StageSpec) -> bool {
    stage.inputs.iter().all(|input| matches!(input.kind().class(), Class::State | Class::Control))
        && stage.outputs.iter().all(|kind| kind.class() == Class::State)
}

#[cfg(test)]
mod tests {
    use kestrel_task::{Input, Kind, Stage, Width};

    use super::*;

    #[test]
    fn only_work_that_neither_reads_nor_writes_a_message_may_wait_to_be_synced() {
        let may_wait = |input, output| {
            let inputs = [Input::Every(Kind::Plan), Input::Own(input)];
            costs_only_time(&StageSpec::new(
                Stage::Search,
                1,
                Width::Parts,
                &inputs,
                &[Kind::PartRadii, output],
            ))
        };
        assert!(may_wait(Kind::Index, Kind::HomeLists));
        assert!(!may_wait(Kind::Points, Kind::Index) && !may_wait(Kind::Index, Kind::Support));
    }
}
