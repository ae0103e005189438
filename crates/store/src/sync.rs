//! Making files durable, without ever trusting a second `fsync` of the same pages.
//!
//! After a failed `fsync` the kernel may mark the pages clean, and report success the next time. A
//! node's worker and its server both sync files, and either may be killed at any point, so the state of
//! each file is kept where both see it: in its permission bits, changed under a lock on the file.

use std::collections::BTreeSet;
use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use crate::draft::Draft;
use crate::file::StoredFile;
use crate::{Durability, Folder, Name, Result};

/// No `fsync` has been tried.
pub(crate) const MODE_FRESH: u32 = 0o600;
/// One was begun, and nobody saw it succeed. Another would prove nothing.
const MODE_IN_DOUBT: u32 = 0o440;
const MODE_SYNCED: u32 = 0o400;

/// Each queued file holds a descriptor. Beyond this, files are left for [`Folder::confirm`] to sync.
const QUEUED_FILES_MAX: usize = 256;

/// The caller holds the file's lock, and discards the file if this fails.
pub(crate) fn sync_data(stored: &StoredFile) -> Result<()> {
    let (file, watch) = (&stored.file, stored.folder.watch());
    let _step = watch.syncing(stored.stat.bytes);
    file.set_permissions(Permissions::from_mode(MODE_IN_DOUBT))?;
    watch.failpoint("store.before_sync")?;
    file.sync_all()?;
    file.set_permissions(Permissions::from_mode(MODE_SYNCED))?;
    Ok(watch.failpoint("store.after_sync")?)
}

/// Syncs every directory from the files' up to the node's own: any of them may be new.
pub(crate) fn sync_names<'a>(folder: &Folder, names: impl IntoIterator<Item = &'a Name>) -> Result<()> {
    folder.watch().failpoint("store.after_rename")?;
    let paths: Vec<_> = names.into_iter().map(|name| folder.path(name)).collect();
    let directories: BTreeSet<_> = paths.iter().flat_map(|path| path.ancestors().skip(1)).collect();
    for directory in directories.into_iter().rev().filter(|path| path.starts_with(folder.root())) {
        let _step = folder.watch().writing();
        File::open(directory)?.sync_all()?;
    }
    folder.sync_ancestors()?;
    Ok(folder.watch().failpoint("store.durable")?)
}

/// Returns once the data of a published file is on the disk, whoever put it there. A file that this
/// process did not write itself `may_be_torn` by a power cut.
pub(crate) fn sync_published(stored: StoredFile, may_be_torn: bool) -> Result<()> {
    let another_sync = stored.folder.watch().syncing(stored.stat.bytes);
    stored.file.lock()?;
    drop(another_sync);
    match stored.file.metadata()?.permissions().mode() & 0o777 {
        MODE_SYNCED => Ok(()),
        MODE_FRESH => {
            if may_be_torn {
                stored.verify_cached()?;
            }
            sync_data(&stored).inspect_err(|_| stored.folder.quarantine(&stored.name, &stored.file))
        }
        _ => {
            // If it was set aside while this waited for the lock, it must not come back.
            stored.folder.open_file(&stored.name, Some(stored.stat.checksum))?;
            let mut rewritten = Draft::create(&stored.folder, &stored.name, &stored.index.schema_message)?;
            stored.frames(None).try_for_each(|frame| rewritten.append(&frame?))?;
            rewritten.seal()?.publish(Durability::Now).map(drop)
        }
    }
}

/// A thread that syncs files in the order in which they were published.
pub(crate) struct Syncer(SyncSender<StoredFile>);

impl Syncer {
    pub fn spawn() -> Self {
        let (sender, queue) = sync_channel::<StoredFile>(QUEUED_FILES_MAX);
        // Nothing depends on this thread, or on its errors: `confirm` finishes or reports what it left.
        let _ = thread::Builder::new().name("store-sync".into()).spawn(move || {
            for stored in queue {
                let _ = sync_published(stored, false);
            }
        });
        Self(sender)
    }

    pub fn start(&self, stored: StoredFile) {
        let _ = self.0.try_send(stored);
    }
}
