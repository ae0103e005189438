//! Reading a stored file. No byte leaves here unverified.

use std::collections::HashMap;
use std::fs::File;
use std::sync::{Arc, Mutex};

use bytes::Bytes;

use crate::frame::Frame;
use crate::index::{Entry, Index, PREFIX_BYTES, ReadAt, TAIL_BYTES, read_at};
use crate::uncached::Uncached;
use crate::{ErrorKind, Folder, Name, Result, Sections, Stat, StoreError, failpoint};

/// About 30 MB: a thousand files of a thousand sections.
const CACHED_ENTRIES_MAX: usize = 1 << 20;
/// What a cached file's schema weighs, in entries.
const SCHEMA_WEIGHT: usize = 64;

/// Parsed footers, so that a thousand readers of a thousand-section file do not each parse it.
///
/// Keyed by a file's last bytes, which hold its checksum: no entry can go stale, whoever else
/// writes to the folder.
#[derive(Default)]
pub(crate) struct IndexCache(Mutex<Cached>);

#[derive(Default)]
struct Cached {
    by_tail: HashMap<Vec<u8>, (Arc<Index>, Stat)>,
    weight: usize,
}

impl IndexCache {
    pub fn read(&self, file: &File) -> Result<(Arc<Index>, Stat)> {
        let length = file.metadata()?.len();
        let tail = read_at(file, length.saturating_sub(TAIL_BYTES as u64), TAIL_BYTES)?;
        if let Some(found) = self.0.lock().unwrap().by_tail.get(&tail) {
            return Ok(found.clone());
        }
        let (index, stat) = Index::read(|offset, count| read_at(file, offset, count), length)?;
        let index = Arc::new(index);
        let mut cached = self.0.lock().unwrap();
        if cached.weight > CACHED_ENTRIES_MAX {
            *cached = Cached::default();
        }
        cached.weight += index.entries.len() + SCHEMA_WEIGHT;
        cached.by_tail.insert(tail, (Arc::clone(&index), stat));
        Ok((index, stat))
    }
}

/// Reads and checks the batch at `entry` of a file in `folder`.
pub(crate) fn read_frame(folder: &Folder, read_at: impl ReadAt, entry: Entry) -> Result<Frame> {
    let _step = folder.watch().reading();
    failpoint::hit("store.read")?;
    let start = entry.offset + PREFIX_BYTES as u64;
    let mut header = Bytes::from(read_at(start, entry.stored_bytes() - PREFIX_BYTES)?);
    let body = header.split_off(entry.header_bytes as usize);
    Frame::verified(entry.key, header, body, entry.checksum)
}

/// An open file. It stays readable if it is deleted, and quarantines itself if it proves corrupt.
pub(crate) struct StoredFile {
    pub folder: Folder,
    pub name: Name,
    pub file: File,
    pub index: Arc<Index>,
    pub stat: Stat,
}

impl StoredFile {
    pub fn frame(&self, position: usize) -> Result<Frame> {
        self.frame_by(|offset, count| read_at(&self.file, offset, count), position)
    }

    fn frame_by(&self, read_at: impl ReadAt, position: usize) -> Result<Frame> {
        read_frame(&self.folder, read_at, self.index.entries[position]).map_err(|error| self.failed(error))
    }

    pub fn frames(&self, key: Option<u32>) -> impl Iterator<Item = Result<Frame>> {
        self.index.select(key).map(|position| self.frame(position))
    }

    pub fn sections(&self, key: u32) -> Result<Sections> {
        let mut sections = Sections::default();
        for frame in self.frames(Some(key)) {
            sections.push(&frame?, &self.index.schema)?;
        }
        Ok(sections)
    }

    pub fn blob(&self) -> Result<Vec<u8>> {
        self.expect_blob()?;
        let mut blob = Vec::with_capacity(self.stat.bytes.min(self.file.metadata()?.len()) as usize);
        for frame in self.frames(None) {
            blob.extend_from_slice(&frame?.chunk()?);
        }
        Ok(blob)
    }

    pub fn blob_ends(&self, head_bytes: usize, tail_bytes: usize) -> Result<Vec<u8>> {
        self.expect_blob()?;
        let length = self.stat.bytes.min(self.file.metadata()?.len()) as usize;
        let (mut blob, mut frames) = (vec![0; length], self.index.select(None));
        let (mut start, mut end) = (0, length);
        while start < head_bytes
            && let Some(position) = frames.next()
        {
            let chunk = self.frame(position)?.chunk()?;
            blob[start..][..chunk.len()].copy_from_slice(&chunk);
            start += chunk.len();
        }
        while length - end < tail_bytes
            && let Some(position) = frames.next_back()
        {
            let chunk = self.frame(position)?.chunk()?;
            end -= chunk.len();
            blob[end..][..chunk.len()].copy_from_slice(&chunk);
        }
        Ok(blob)
    }

    pub fn expect_blob(&self) -> Result<()> {
        if self.index.is_blob() {
            Ok(())
        } else {
            Err(ErrorKind::Invalid.because("not a blob").about(&self.name))
        }
    }

    /// Checks what a reader would get, which may not be on the disk yet.
    pub fn verify_cached(&self) -> Result<()> {
        self.verify_by(|offset, count| read_at(&self.file, offset, count))
    }

    /// Checks what the disk holds, which is all that will be left after a reboot.
    pub fn verify_on_disk(self) -> Result<Stat> {
        let step = self.folder.watch().reading();
        let uncached = Uncached::new(&self.file).map_err(|error| self.failed(error.into()))?;
        drop(step);
        self.verify_by(|offset, count| uncached.read_at(offset, count)).map(|()| self.stat)
    }

    /// Reads every batch, and the footer too, whatever the [`IndexCache`] says of it.
    fn verify_by(&self, read_at: impl ReadAt) -> Result<()> {
        let step = self.folder.watch().reading();
        Index::read(&read_at, self.file.metadata()?.len()).map_err(|error| self.failed(error))?;
        drop(step);
        self.index.select(None).try_for_each(|position| self.frame_by(&read_at, position).map(drop))
    }

    fn failed(&self, error: StoreError) -> StoreError {
        self.folder.read_failed(&self.name, &self.file, error)
    }
}
