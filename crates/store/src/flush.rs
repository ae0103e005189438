//! Getting scratch files onto the disk soon, so that a power cut does not cost the work that made them.
//!
//! Nothing depends on this for a right answer: a scratch file is checked whenever it is read, and made again if it is
//! bad. So errors are ignored. A durable file must never come here, since that would use up the one report of a failed
//! `fsync` which [`crate::sync`] relies on.

use std::collections::BTreeSet;
use std::fs::File;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use crate::{Folder, Name};

/// Beyond this many requests, files are left to the kernel.
const QUEUED_MAX: usize = 4096;

struct Request {
    names: Vec<Name>,
    due: Instant,
    /// Dropped once the request is done.
    _done: Sender<()>,
}

/// A thread that syncs scratch files and their names, in the order in which it is given them.
pub struct Flusher {
    queue: SyncSender<Request>,
    delay: Duration,
}

/// One request to a [`Flusher`]. It goes on if this is dropped.
pub struct Flush(Receiver<()>);

impl Flusher {
    /// Each request waits for `delay`, so that a file which is deleted sooner never reaches the disk.
    pub fn spawn(folder: Folder, delay: Duration) -> Self {
        let (queue, requests) = sync_channel::<Request>(QUEUED_MAX);
        let _ = thread::Builder::new().name("store-flush".into()).spawn(move || {
            for request in requests {
                thread::sleep(request.due.saturating_duration_since(Instant::now()));
                flush(&folder, &request.names, delay.is_zero());
            }
        });
        Self { queue, delay }
    }

    /// Returns at once. Without a delay, the deletion of a file that is gone is synced too.
    pub fn start(&self, names: impl IntoIterator<Item = Name>) -> Flush {
        let (_done, ended) = channel();
        let _ = self.queue.try_send(Request {
            names: Vec::from_iter(names),
            due: Instant::now() + self.delay,
            _done,
        });
        Flush(ended)
    }
}

impl Flush {
    /// Returns once the request is done, or after `patience`.
    pub fn wait(self, patience: Duration) {
        let _ = self.0.recv_timeout(patience);
    }
}

fn flush(folder: &Folder, names: &[Name], with_deletions: bool) {
    let mut paths = Vec::from_iter(names.iter().map(|name| folder.path(name)));
    paths.retain(|path| File::open(path).and_then(|file| file.sync_all()).is_ok() || with_deletions);
    let directories = BTreeSet::from_iter(paths.iter().flat_map(|path| path.ancestors().skip(1)));
    for directory in
        directories.into_iter().rev().filter(|path| path.starts_with(folder.root().join("files")))
    {
        let _ = File::open(directory).and_then(|directory| directory.sync_all());
    }
}
