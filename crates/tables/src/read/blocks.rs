//! Reads that give a file's bytes as they were when it was hashed, or fail.
//!
//! A write through a memory map need not change a file's times, and may be undone before anyone hashes the file again.

use std::fs::File;
use std::io::{Error, Read, Result};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use parquet::file::reader::{ChunkReader, Length};
use xxhash_rust::xxh3::xxh3_64;

/// Each block of this size has a hash of its own. A read is widened to whole blocks.
pub const HASHED_BLOCK_BYTES: usize = 64 << 10;

/// The hash of each block of `bytes`, of which the last may be short.
pub fn hash_blocks(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.chunks(HASHED_BLOCK_BYTES).map(xxh3_64)
}

/// A file of an input. It is opened anew for each read, since an input may have more files than a process may hold open.
pub struct InputFile {
    pub(super) path: PathBuf,
    hashes: Option<Vec<u64>>,
    has_differed: AtomicBool,
}

impl InputFile {
    /// `hashes` are the [`hash_blocks`] of the whole file. Without them, only its size and times show a change.
    pub fn new(path: PathBuf, hashes: Option<Vec<u64>>) -> Self {
        Self { path, hashes, has_differed: AtomicBool::new(false) }
    }

    /// Whether any read has met a block that does not have its hash.
    pub(super) fn has_differed(&self) -> bool {
        self.has_differed.load(Ordering::Relaxed)
    }

    pub(super) fn open(self: &Arc<Self>) -> Result<Reader> {
        let file = File::open(&self.path)?;
        let size = file.metadata()?.len();
        let opened = Opened { source: self.clone(), file, size, latest: Mutex::default() };
        Ok(Reader { opened: Arc::new(opened), position: 0 })
    }
}

struct Opened {
    source: Arc<InputFile>,
    file: File,
    size: u64,
    /// The number and the bytes of the block that was read last, since the next read often begins in it.
    latest: Mutex<Option<(u64, Vec<u8>)>>,
}

impl Opened {
    /// Reads from `position` to the end of its block at most.
    fn read_at(&self, out: &mut [u8], position: u64) -> Result<usize> {
        let Some(hashes) = &self.source.hashes else { return self.file.read_at(out, position) };
        if position >= self.size {
            return Ok(0);
        }
        let (number, within) = (position / HASHED_BLOCK_BYTES as u64, position % HASHED_BLOCK_BYTES as u64);
        let mut latest = self.latest.lock().unwrap();
        let (held, block) = latest.take().unzip();
        let mut block = block.unwrap_or_default();
        if held != Some(number) {
            let start = position - within;
            block.resize((self.size - start).min(HASHED_BLOCK_BYTES as u64) as usize, 0);
            self.file.read_exact_at(&mut block, start)?;
            if hashes.get(number as usize) != Some(&xxh3_64(&block)) {
                self.source.has_differed.store(true, Ordering::Relaxed);
                return Err(Error::other("a block does not have its hash"));
            }
        }
        (&latest.insert((number, block)).1[within as usize..]).read(out)
    }
}

/// A position in an open [`InputFile`].
pub(super) struct Reader {
    opened: Arc<Opened>,
    pub position: u64,
}

impl Reader {
    fn at(&self, position: u64) -> Self {
        Self { opened: self.opened.clone(), position }
    }

    pub fn read_exact_at(&self, out: &mut [u8], position: u64) -> Result<()> {
        self.at(position).read_exact(out)
    }
}

impl Read for Reader {
    fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        let count = self.opened.read_at(out, self.position)?;
        self.position += count as u64;
        Ok(count)
    }
}

impl Length for Reader {
    fn len(&self) -> u64 {
        self.opened.size
    }
}

impl ChunkReader for Reader {
    type T = Self;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self> {
        Ok(self.at(start))
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        // A damaged header may ask for any length, so it is not trusted with memory.
        if length as u64 > self.len().saturating_sub(start) {
            return Err(parquet::errors::ParquetError::EOF(format!("no {length} bytes at {start}")));
        }
        let mut bytes = vec![0; length];
        self.read_exact_at(&mut bytes, start)?;
        Ok(bytes.into())
    }
}
