//! Writing a file. It has no name until it is whole, and vanishes if it is dropped before then.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use tokio::sync::watch;

use crate::file::StoredFile;
use crate::frame::{BLOB_SCHEMA, CHUNK_BYTES, Frame, encode_schema};
use crate::index::{Entry, Index, MAGIC, prefix};
use crate::sync::{sync_data, sync_names};
use crate::{Folder, Name, Result, Stat};

/// A draft looks at its disk's free space again after so many bytes.
const ALLOWANCE_BYTES_MAX: u64 = 256 << 10;

/// When a file reaches the disk itself. One that a power cut catches before then is afterwards
/// whole, missing or corrupt; it never reads as other data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Durability {
    /// Whenever the kernel likes: most scratch files are deleted first.
    Scratch,
    /// In the background, starting now. [`Folder::confirm`] waits for it.
    Soon,
    /// Before the write returns, directories included.
    Now,
}

/// Removes the file unless it has been renamed.
struct TemporaryPath(PathBuf);

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        // If this fails, the next sweep does it.
        let _ = fs::remove_file(&self.0);
    }
}

pub(crate) struct Draft {
    folder: Folder,
    name: Name,
    path: TemporaryPath,
    writer: BufWriter<File>,
    index: Index,
    /// What may be appended before the next look at the free space.
    allowance_bytes: u64,
}

impl Draft {
    pub fn create(folder: &Folder, name: &Name, schema_message: &[u8]) -> Result<Self> {
        let index = Index::new(Bytes::copy_from_slice(schema_message))?;
        let _step = folder.watch().writing();
        let (path, file) = folder.create_temporary()?;
        let mut writer = BufWriter::with_capacity(128 << 10, file);
        writer.write_all(&[MAGIC, &prefix(schema_message.len()), schema_message].concat())?;
        Ok(Self {
            folder: folder.clone(),
            name: name.clone(),
            path: TemporaryPath(path),
            writer,
            index,
            allowance_bytes: 0,
        })
    }

    pub fn append(&mut self, frame: &Frame) -> Result<()> {
        self.index.push(frame)?;
        let _step = self.folder.watch().writing();
        let bytes = (frame.header.len() + frame.body.len()) as u64;
        let left = self.allowance_bytes.checked_sub(bytes);
        let left = left.or_else(|| self.folder.room_for(self.writer.get_ref()).checked_sub(bytes));
        self.allowance_bytes =
            left.ok_or(io::Error::from(io::ErrorKind::StorageFull))?.min(ALLOWANCE_BYTES_MAX);
        self.writer.write_all(&prefix(frame.header.len()))?;
        self.writer.write_all(&frame.header)?;
        Ok(self.writer.write_all(&frame.body)?)
    }

    pub fn seal(mut self) -> Result<Sealed> {
        self.folder.watch().failpoint("store.write")?;
        let step = self.folder.watch().writing();
        self.writer.write_all(&self.index.footer())?;
        let file = self.writer.into_inner().map_err(io::IntoInnerError::into_error)?;
        drop(step);
        let (stat, index) = (self.index.stat(), Arc::new(self.index));
        let stored = StoredFile { folder: self.folder, name: self.name, file, index, stat };
        Ok(Sealed { stored, path: self.path })
    }
}

/// A whole file that no reader can see yet.
pub struct Sealed {
    stored: StoredFile,
    path: TemporaryPath,
}

impl Sealed {
    /// The size and checksum that the file will have.
    pub fn stat(&self) -> Stat {
        self.stored.stat
    }

    /// The whole blob, verified, in place of ever publishing it.
    pub fn into_blob(self) -> Result<Vec<u8>> {
        self.stored.blob()
    }

    /// Gives the file its name. If the same bytes have it already, that is a success, and they are
    /// then intact and as durable as was asked. Other bytes are a [`crate::ErrorKind::Conflict`].
    pub fn publish(self, durability: Durability) -> Result<Stat> {
        let Self { stored, path } = self;
        let (folder, name, stat) = (stored.folder.clone(), stored.name.clone(), stored.stat);
        let publish = || {
            if durability == Durability::Now {
                sync_data(&stored)?;
                folder.replace(&path.0, &name, stat)?;
                return sync_names(&folder, [&name]);
            }
            if folder.insert(&path.0, &name, stat)? && durability == Durability::Soon {
                // The lock kept sweeps away from the draft. Now it would keep others from syncing it.
                stored.file.unlock()?;
                folder.syncer().start(stored);
            }
            Ok(())
        };
        publish().map(|()| stat).map_err(|error| error.about(&name))
    }
}

/// How much of a blob can be read from its draft.
#[derive(Default)]
pub(crate) struct Growth {
    pub entries: Vec<Entry>,
    /// Whether these are all, and the blob is to have its name.
    pub is_final: bool,
}

/// Streams a blob to disk.
pub struct BlobWriter {
    draft: Draft,
    pending: BytesMut,
    growth: watch::Sender<Growth>,
}

impl BlobWriter {
    pub(crate) fn create(folder: &Folder, name: &Name) -> Result<Self> {
        Ok(Self {
            draft: Draft::create(folder, name, &encode_schema(&BLOB_SCHEMA))?,
            pending: BytesMut::new(),
            growth: watch::Sender::default(),
        })
    }

    /// What another thread needs to read each chunk once it is written.
    pub(crate) fn follow(&self) -> Result<(Folder, Name, File, watch::Sender<Growth>)> {
        let Draft { folder, name, writer, .. } = &self.draft;
        Ok((folder.clone(), name.clone(), writer.get_ref().try_clone()?, self.growth.clone()))
    }

    /// Chunks end at fixed offsets, so the checksum does not depend on how the blob was handed over.
    pub fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let room = CHUNK_BYTES - self.pending.len();
            let (taken, rest) = bytes.split_at(bytes.len().min(room));
            self.pending.reserve(room);
            self.pending.extend_from_slice(taken);
            if self.pending.len() == CHUNK_BYTES {
                self.append_chunk()?;
            }
            bytes = rest;
        }
        Ok(())
    }

    /// Ends the blob. It has no name until it is [published](Sealed::publish).
    pub fn seal(mut self) -> Result<Sealed> {
        if !self.pending.is_empty() {
            self.append_chunk()?;
        }
        self.draft.seal()
    }

    fn append_chunk(&mut self) -> Result<()> {
        self.draft.append(&Frame::of_chunk(self.pending.split().freeze()))?;
        let _step = self.draft.folder.watch().writing();
        self.draft.writer.flush()?;
        self.growth.send_modify(|growth| growth.entries.extend(self.draft.index.entries.last()));
        Ok(())
    }
}
