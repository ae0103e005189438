//! Sending a blob while it is still being written.
//!
//! The chunks are read back from the draft, so a slow peer neither holds up the writer nor fills its memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt, stream};
use tokio::sync::watch;

use super::client::STOP_POLL;
use super::wire::Put;
use super::{Client, Peer, Stop};
use crate::draft::Growth;
use crate::file::read_frame;
use crate::frame::{BLOB_SCHEMA, encode_schema};
use crate::index::{Entry, read_at};
use crate::{BlobWriter, Durability, ErrorKind, Result, Stat};

/// A copy that is on its way. The peer names it only at [`Self::finish`], and discards it if this is dropped before.
pub struct Upload {
    growth: watch::Sender<Growth>,
    is_abandoned: Arc<AtomicBool>,
    answer: Receiver<Result<Stat>>,
    slack: u32,
}

impl Client {
    /// Begins to send what `writer` has written and will write, on a thread of its own.
    pub fn put_growing(&self, peer: &Peer, writer: &BlobWriter, durability: Durability) -> Result<Upload> {
        let (folder, name, file, growth) = writer.follow()?;
        let (client, peer, grown) = (self.clone(), peer.clone(), growth.subscribe());
        let (is_abandoned, (answering, answer)) = (Arc::<AtomicBool>::default(), mpsc::channel());
        let stop = Arc::clone(&is_abandoned);
        thread::Builder::new().name("upload".into()).spawn(move || {
            let read = |entry| read_frame(&folder, |offset, count| read_at(&file, offset, count), entry);
            let (put, schema) = (Put { name, durability }, encode_schema(&BLOB_SCHEMA));
            let frames = || entries(grown.clone()).map(read);
            answering.send(client.put_frames(&peer, &put, &schema, frames, &stop))
        })?;
        Ok(Upload { growth, is_abandoned, answer, slack: self.slack })
    }
}

impl Upload {
    /// Has the peer publish its copy, and waits up to `timeout` for that. The writer must have been sealed.
    pub fn finish(self, timeout: Duration, stop: Stop) -> Result<Stat> {
        self.growth.send_modify(|growth| growth.is_final = true);
        let began = Instant::now();
        while began.elapsed() < timeout.saturating_mul(self.slack) {
            if stop.load(Ordering::Relaxed) {
                return Err(ErrorKind::Cancelled.because("cancelled"));
            }
            match self.answer.recv_timeout(STOP_POLL) {
                Err(RecvTimeoutError::Timeout) => {}
                answer => return answer.map_err(|error| ErrorKind::Invalid.because(error))?,
            }
        }
        Err(ErrorKind::Unreachable.because("no answer in time"))
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.is_abandoned.store(true, Ordering::Relaxed);
    }
}

/// Each chunk as it is written. It never ends for a blob that is abandoned, or the peer would publish a part.
fn entries(growth: watch::Receiver<Growth>) -> impl Stream<Item = Entry> {
    stream::unfold((growth, 0), |(mut growth, next)| async move {
        let grown = growth.wait_for(|growth| growth.is_final || next < growth.entries.len()).await;
        let Ok(entry) = grown.map(|growth| growth.entries.get(next).copied()) else {
            return std::future::pending().await;
        };
        Some((entry?, (growth, next + 1)))
    })
}
