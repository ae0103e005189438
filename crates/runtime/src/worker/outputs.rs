//! Storing a task's outputs. They get their names only once it has succeeded: a result file that a
//! failing task dropped half-written would otherwise take the name from the whole one.
//! A result file goes to its mirror while the task writes it, and gets its name there last.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use arrow_array::RecordBatch;
use kestrel_store::{BlobWriter, Durability, ErrorKind, Name, Peer, Sealed, Upload, failpoint};
use kestrel_task::{FileId, Kind, Result, TaskError};

use super::{Attempt, MIRROR_SILENCE, MIRROR_TIMEOUT};
use kestrel_scheduler::protocol::Written;

/// A mirror with a failing disk still answers pings, and would slow every task that chose it.
const MIRROR_BYTES_PER_SECOND_MIN: u64 = 4 << 20;
/// A result file sets out for its mirror once it has this many bytes. A smaller one takes no time worth hiding.
const EARLY_COPY_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Outputs {
    /// Each with the bytes under each of its keys, if it is shuffled.
    sealed: Vec<(Kind, Sealed, BTreeMap<u32, u64>)>,
    /// The second copies that are on their way, each with its mirror.
    uploads: BTreeMap<Kind, (Peer, Upload)>,
    /// `Write` and `Drop` cannot report a [`TaskError`], so it waits here.
    failure: Option<TaskError>,
}

/// A result file that the task is filling.
pub struct Rows<'a> {
    attempt: &'a Attempt<'a>,
    kind: Kind,
    /// `None` once it has failed.
    writer: Option<BlobWriter>,
    bytes: usize,
}

fn durability(kind: Kind) -> Durability {
    if kind.is_durable() { Durability::Soon } else { Durability::Scratch }
}

impl Attempt<'_> {
    pub(super) fn write_sections(
        &self,
        kind: Kind,
        sections: impl Iterator<Item = (u32, RecordBatch)>,
    ) -> Result<()> {
        let (mut keys, is_shuffled) = (BTreeMap::new(), self.assignment.shuffled.contains(&kind));
        let sections = sections.inspect(|(key, batch)| {
            self.note_advance();
            if is_shuffled {
                let bytes = batch
                    .columns()
                    .iter()
                    .map(|column| column.to_data().get_slice_memory_size().unwrap_or(0));
                *keys.entry(*key).or_default() += bytes.sum::<usize>() as u64;
            }
        });
        let sealed = self.worker.folder.seal_each(&self.output_name(kind)?, sections);
        let sealed = sealed.map_err(|error| self.cannot_store(error))?;
        self.note_advance();
        self.outputs.lock().unwrap().sealed.push((kind, sealed, keys));
        Ok(())
    }

    pub(super) fn create_rows(&self, kind: Kind) -> Result<Rows<'_>> {
        let writer = self.worker.folder.create_blob(&self.output_name(kind)?);
        Ok(Rows {
            attempt: self,
            kind,
            bytes: 0,
            writer: Some(writer.map_err(|error| self.cannot_store(error))?),
        })
    }

    /// Publishes and mirrors the outputs, or discards them. `written` gets all that were published.
    pub(super) fn finish_outputs(&self, succeeded: bool, written: &mut Vec<Written>) -> Result<()> {
        let Outputs { sealed, mut uploads, failure } = std::mem::take(&mut *self.outputs.lock().unwrap());
        if failure.is_some() || !succeeded {
            return failure.map_or(Ok(()), Err);
        }
        self.withdraw_interim_receipt();
        for (kind, sealed, keys) in sealed {
            let stat = sealed.publish(durability(kind)).map_err(|error| self.cannot_store(error))?;
            written.push(Written {
                kind,
                bytes: stat.bytes,
                checksum: stat.checksum.into(),
                keys: keys.keys().copied().collect(),
                key_bytes: keys.into_values().collect(),
                mirror: None,
            });
        }
        self.leave_interim_receipt(written);
        for at in 0..written.len() {
            let Written { kind, bytes, .. } = written[at];
            if kind.is_durable() || bytes <= self.assignment.spare_bytes_max {
                failpoint::hit("store.between_copies").map_err(|error| self.cannot_store(error.into()))?;
                written[at].mirror =
                    self.calling_peers(|| self.mirror(kind, bytes, uploads.remove(&kind)))?;
                self.withdraw_interim_receipt();
                self.leave_interim_receipt(written);
            }
        }
        Ok(())
    }

    /// Begins the second copy of a file that is still being written. If it cannot, the copy is made afterwards.
    fn begin_copy(&self, kind: Kind, writer: &BlobWriter) {
        let client = self.worker.client.impatient(MIRROR_SILENCE, None).with_choice();
        if let Some(peer) = self.mirrors().into_iter().next()
            && let Ok(upload) = client.put_growing(&peer, writer, durability(kind))
        {
            self.outputs.lock().unwrap().uploads.insert(kind, (peer, upload));
        }
    }

    /// The first of the mirrors to take a copy, if any does. The one to which a copy has `begun` is asked first.
    fn mirror(&self, kind: Kind, bytes: u64, begun: Option<(Peer, Upload)>) -> Result<Option<String>> {
        let name = self.output_name(kind)?;
        let timeout = MIRROR_TIMEOUT + Duration::from_secs(bytes / MIRROR_BYTES_PER_SECOND_MIN);
        let client = self.worker.client.impatient(MIRROR_SILENCE, Some(timeout)).with_choice();
        let ((first, mut upload), mut mirrors) = (begun.unzip(), self.mirrors());
        mirrors.sort_by_key(|peer| Some(peer) != first.as_ref());
        for peer in mirrors {
            let sent = match upload.take() {
                Some(upload) => upload.finish(timeout, self.stop),
                None => client.put_file(&peer, &self.worker.folder, &name, durability(kind), self.stop),
            };
            match sent {
                Ok(_) => return Ok(Some(peer.node)),
                Err(error) if error.kind == ErrorKind::Cancelled => return Err(TaskError::Cancelled),
                Err(error) if error.kind == ErrorKind::Unreachable => {
                    self.reads().unreachable.insert(peer.node);
                }
                Err(_) => {}
            }
        }
        Ok(None)
    }

    pub(super) fn output_name(&self, kind: Kind) -> Result<Name> {
        self.name(FileId { kind, index: self.assignment.task.index })
    }

    fn fail_output(&self, error: kestrel_store::StoreError) {
        self.outputs.lock().unwrap().failure.get_or_insert(self.cannot_store(error));
    }
}

impl Write for Rows<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.attempt.note_advance();
        let writer = self.writer.as_mut().ok_or_else(|| io::Error::other("an earlier write failed"))?;
        let before = self.bytes;
        self.bytes += bytes.len();
        if self.kind.is_durable() && (before..self.bytes).contains(&EARLY_COPY_BYTES) {
            self.attempt.begin_copy(self.kind, writer);
        }
        writer.append(bytes).map(|()| bytes.len()).map_err(|error| {
            self.writer = None;
            self.attempt.fail_output(error.clone());
            io::Error::other(error)
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Rows<'_> {
    fn drop(&mut self) {
        match self.writer.take().map(BlobWriter::seal) {
            Some(Ok(sealed)) => {
                self.attempt.outputs.lock().unwrap().sealed.push((self.kind, sealed, BTreeMap::new()))
            }
            Some(Err(error)) => self.attempt.fail_output(error),
            None => {}
        }
    }
}
