//! Reading what the disk holds, past the page cache, which can keep a good copy of a decayed file for months.
//!
//! Direct I/O does that whoever else has the file open or mapped, and leaves a running job's cache as it is.
//! Some file systems refuse it, and some accept the flag and use the cache all the same. So it is used only where
//! the kernel says that it works, and elsewhere the file's pages are evicted. See `journal/bugs/scrub-read-the-cache.md`.

use std::fs::File;
use std::io;
use std::path::Path;

#[cfg(target_os = "linux")]
use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags};

use crate::Result;
use crate::index::read_at;

/// A file whose reads come from the disk.
pub(crate) struct Uncached<'a> {
    file: &'a File,
    /// What offsets, lengths and addresses must be multiples of, if the reads are direct.
    alignment: Option<usize>,
}

impl<'a> Uncached<'a> {
    /// This may change the mode of `file`, which is then good for no other read.
    #[cfg(target_os = "linux")]
    pub fn new(file: &'a File) -> io::Result<Self> {
        let alignment = direct_alignment(file);
        match alignment {
            Some(_) => rustix::fs::fcntl_setfl(file, OFlags::DIRECT)?,
            None => rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?,
        }
        Ok(Self { file, alignment })
    }

    /// Only a managed cluster reads past the cache, and that needs Linux.
    #[cfg(not(target_os = "linux"))]
    pub fn new(_: &'a File) -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let Some(alignment) = self.alignment else { return read_at(self.file, offset, length) };
        let lead = (offset % alignment as u64) as usize;
        let span = (lead + length).next_multiple_of(alignment);
        let mut buffer = vec![0; span + alignment];
        let start = buffer.as_ptr().align_offset(alignment);
        let mut filled = 0;
        while filled < lead + length {
            let (rest, at) =
                (&mut buffer[start + filled..start + span], offset - lead as u64 + filled as u64);
            let count = rustix::io::retry_on_intr(|| rustix::io::pread(self.file, &mut *rest, at));
            let count = count.map_err(io::Error::from)?;
            filled += count;
            // Only the end of the file leaves a read unaligned.
            if filled < lead + length && (count == 0 || !count.is_multiple_of(alignment)) {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
        }
        buffer.truncate(start + lead + length);
        buffer.drain(..start + lead);
        Ok(buffer)
    }
}

/// `None` unless the kernel promises direct I/O for this file, as Linux does since 6.1 for ext4 and XFS.
#[cfg(target_os = "linux")]
fn direct_alignment(file: &File) -> Option<usize> {
    let found = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    let is_promised = found.stx_mask & StatxFlags::DIOALIGN.bits() != 0 && found.stx_dio_offset_align != 0;
    let needed = found.stx_dio_offset_align.max(found.stx_dio_mem_align) as usize;
    // A read into part of a page can be lost if the process forks meanwhile.
    is_promised.then(|| needed.max(rustix::param::page_size()))
}

/// The whole of a small file of any format, as its disk has it.
pub fn read_uncached(path: &Path) -> Result<Vec<u8>> {
    let file = File::open(path)?;
    Uncached::new(&file)?.read_at(0, file.metadata()?.len() as usize)
}
