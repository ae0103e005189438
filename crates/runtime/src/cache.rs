//! What tasks have decoded from their input files, kept for the tasks that follow them.

use std::sync::{Arc, Mutex};

use kestrel_task::{Cached, FileId, Result};

/// A file of the job that has this folder.
pub type Key = (String, FileId);

/// One file's value. It is locked while it loads, so that two tasks never decode it at once.
#[derive(Default)]
pub struct Entry(Mutex<Option<Cached>>);

impl Entry {
    /// Calls `before_waiting` if another task is loading the value, and then waits for that task.
    pub fn get_or_load(
        &self,
        load: &mut dyn FnMut() -> Result<Cached>,
        before_waiting: impl FnOnce(),
    ) -> Result<Cached> {
        let mut value = self.0.try_lock().unwrap_or_else(|_| {
            before_waiting();
            // A load that panicked left no value, so the lock is as good as new.
            self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
        });
        match &*value {
            Some(value) => Ok(Arc::clone(value)),
            None => Ok(Arc::clone(value.insert(load()?))),
        }
    }
}

/// Its owner decides what stays, since only the owner knows which tasks come next.
#[derive(Default)]
pub struct Cache(Mutex<Vec<(Key, Arc<Entry>)>>);

impl Cache {
    /// The entry for a file, which is empty if the file is new to the cache.
    pub fn entry(&self, key: Key) -> Arc<Entry> {
        let mut entries = self.0.lock().unwrap();
        let at = entries.iter().position(|(known, _)| *known == key).unwrap_or_else(|| {
            entries.push((key, Arc::default()));
            entries.len() - 1
        });
        Arc::clone(&entries[at].1)
    }

    /// Drops the other entries. A task that is using a value keeps it alive.
    pub fn retain(&self, stays: impl Fn(&Key) -> bool) {
        let dropped: Vec<_> = self.0.lock().unwrap().extract_if(.., |(key, _)| !stays(key)).collect();
        // Freeing an index takes a while, so it is done outside the lock.
        drop(dropped);
    }
}
