//! One node's disk, shared by its server and its worker.
//!
//! ```text
//! files/NAME     stored files
//! tmp/           drafts, each locked by its writer
//! quarantine/    corrupt files, kept a week for a person to look at
//! ```
//!
//! The folder itself is locked for the moment in which a name changes hands.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use arrow_array::RecordBatch;
use serde::{Deserialize, Serialize};

use crate::draft::Draft;
use crate::file::{IndexCache, StoredFile};
use crate::frame::{Frame, encode_schema};
use crate::sync::{MODE_FRESH, Syncer, sync_names, sync_published};
use crate::{
    BlobWriter, Checksum, Durability, ErrorKind, Name, Result, Sealed, Sections, Stat, StoreError, Watch,
};

/// Ample for a writer to lock the draft that it has just created.
const DRAFT_GRACE: Duration = Duration::from_secs(10);
const QUARANTINE_KEPT: Duration = Duration::from_secs(7 * 24 * 3600);
/// A node's files leave one part in so many of their disk free, up to [`RESERVE_BYTES_MAX`].
/// etcd may share the disk and dies without room, and nothing can be deleted without etcd.
const DISK_BYTES_PER_RESERVED_BYTE: u64 = 20;
/// Holds etcd's six log files of 64 MB, and the growth of its database.
const RESERVE_BYTES_MAX: u64 = 1 << 30;

/// One file of a listing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// Its whole name.
    pub name: Name,
    /// Its size and checksum, from its footer.
    pub stat: Stat,
    /// Since it was written, by the holder's clock.
    pub age_seconds: f64,
}

/// The room on the file system that holds a folder.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Space {
    /// What a user other than root may still write, less the folder's reserve.
    pub free_bytes: u64,
    /// The size of the file system.
    pub total_bytes: u64,
}

/// The stored files of one node. Cheap to clone. Any number of threads and processes may use one folder.
#[derive(Clone)]
pub struct Folder(Arc<Shared>);

struct Shared {
    root: PathBuf,
    /// False for a neighbour's folder, which is only read.
    is_own: bool,
    keeps_reserve: bool,
    indexes: Arc<IndexCache>,
    syncer: OnceLock<Syncer>,
    ancestors_synced: OnceLock<()>,
    quarantined: AtomicU64,
    watch: Arc<Watch>,
}

impl Folder {
    /// Creates the folder if need be, and clears away what crashed writers left in it.
    pub fn open(root: impl AsRef<Path>) -> Result<Self> {
        Self::open_own(root.as_ref(), false)
    }

    /// As [`Self::open`], but the disk counts as full while it still has some room for others.
    pub fn open_with_reserve(root: impl AsRef<Path>) -> Result<Self> {
        Self::open_own(root.as_ref(), true)
    }

    fn open_own(root: &Path, keeps_reserve: bool) -> Result<Self> {
        let root = std::path::absolute(root)?;
        let watch = Watch::of(&root);
        watch.find_device();
        let step = watch.writing();
        // On a frozen disk, even an attempt to create what exists would wait.
        if !root.is_dir() {
            fs::create_dir_all(&root)
                .map_err(|error| ErrorKind::Disk.because(error).about(root.display()))?;
        }
        drop(step);
        let (indexes, syncer, ancestors_synced, quarantined) = Default::default();
        let folder = Self(Arc::new(Shared {
            root,
            is_own: true,
            keeps_reserve,
            indexes,
            syncer,
            ancestors_synced,
            quarantined,
            watch,
        }));
        folder.sweep();
        Ok(folder)
    }

    /// Another node's folder, to read from. Setting a corrupt file aside is left to that node.
    pub(crate) fn beside(&self, root: &Path) -> Self {
        let (watch, root, indexes) = (Watch::of(root), root.to_owned(), Arc::clone(&self.0.indexes));
        let (syncer, ancestors_synced, quarantined) = Default::default();
        Self(Arc::new(Shared {
            root,
            is_own: false,
            keeps_reserve: false,
            indexes,
            syncer,
            ancestors_synced,
            quarantined,
            watch,
        }))
    }

    /// Starts a blob that is written piece by piece.
    pub fn create_blob(&self, name: &Name) -> Result<BlobWriter> {
        BlobWriter::create(self, name)
    }

    /// Writes a blob that only its writer will read, with [`Sealed::into_blob`]. It stays a draft, so a crash leaves nothing for long.
    pub fn set_aside(&self, blob: &[u8]) -> Result<Sealed> {
        self.seal_blob(&Name::new("set-aside")?, blob)
    }

    fn seal_blob(&self, name: &Name, blob: &[u8]) -> Result<Sealed> {
        let mut writer = self.create_blob(name)?;
        writer.append(blob)?;
        writer.seal()
    }

    /// Writes and publishes a whole blob.
    pub fn write_blob(&self, name: &Name, blob: &[u8], durability: Durability) -> Result<Stat> {
        self.seal_blob(name, blob)?.publish(durability)
    }

    /// Takes one batch or more, of one schema, keys ascending.
    pub fn seal_sections(&self, name: &Name, sections: &[(u32, RecordBatch)]) -> Result<Sealed> {
        self.seal_each(name, sections.iter().cloned())
    }

    /// The same for batches that are made one at a time, of which it holds only the last.
    pub fn seal_each(
        &self,
        name: &Name,
        sections: impl Iterator<Item = (u32, RecordBatch)>,
    ) -> Result<Sealed> {
        let invalid = || ErrorKind::Invalid.because("a file needs batches of one schema");
        let mut sections = sections.peekable();
        let schema = sections.peek().ok_or_else(invalid)?.1.schema();
        let mut draft = Draft::create(self, name, &encode_schema(&schema))?;
        for (key, batch) in sections {
            if *batch.schema_ref() != schema {
                return Err(invalid());
            }
            draft.append(&Frame::of_batch(key, &batch)?)?;
        }
        draft.seal()
    }

    /// Writes a scratch file.
    pub fn write_sections(&self, name: &Name, sections: &[(u32, RecordBatch)]) -> Result<Stat> {
        self.seal_sections(name, sections)?.publish(Durability::Scratch)
    }

    /// A whole blob, verified. With a `checksum`, other bytes under that name are a conflict.
    pub fn read_blob(&self, name: &Name, checksum: Option<Checksum>) -> Result<Vec<u8>> {
        self.open_file(name, checksum)?.blob()
    }

    /// A blob of which only the two ends are read, at least so many bytes of each. Between them are zeros.
    pub fn read_blob_ends(
        &self,
        name: &Name,
        checksum: Option<Checksum>,
        head: usize,
        tail: usize,
    ) -> Result<Vec<u8>> {
        self.open_file(name, checksum)?.blob_ends(head, tail)
    }

    /// The batches of a file that are under `key`, verified. The others are not read.
    pub fn read_sections(&self, name: &Name, key: u32) -> Result<Sections> {
        self.open_file(name, None)?.sections(key)
    }

    /// Scrubs a file: reads all of it from the disk, never from memory, and quarantines it if it is corrupt.
    pub fn verify(&self, name: &Name) -> Result<Stat> {
        self.open_file(name, None)?.verify_on_disk()
    }

    /// Returns the files that are absent or bad, once all the others are durable.
    pub fn confirm(&self, files: &[(Name, Checksum)]) -> Result<Vec<Name>> {
        let (durable, bad): (Vec<_>, Vec<_>) = files.iter().partition(|(name, checksum)| {
            self.open_file(name, Some(*checksum)).and_then(|stored| sync_published(stored, true)).is_ok()
        });
        sync_names(self, durable.iter().map(|(name, _)| name))?;
        Ok(bad.into_iter().map(|(name, _)| name.clone()).collect())
    }

    /// The file `under` or the files below it, sorted; with `None`, all. Corrupt ones are left out.
    pub fn list(&self, under: Option<&Name>) -> Result<Vec<Listed>> {
        let mut pending = under.map_or_else(|| self.folders(), |name| Ok(vec![name.clone()]))?;
        let mut files = Vec::new();
        while let Some(name) = pending.pop() {
            if self.is_folder(&name) {
                pending.extend(self.children(&format!("{name}/"))?);
                continue;
            }
            match self.open_file(&name, None) {
                Ok(StoredFile { file, stat, .. }) => {
                    files.push(Listed { name, stat, age_seconds: age(&file)?.as_secs_f64() });
                }
                Err(error) if error.kind.is_loss() => {}
                Err(error) => return Err(error),
            }
        }
        files.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(files)
    }

    /// The first segments of all names, sorted.
    pub fn folders(&self) -> Result<Vec<Name>> {
        self.children("")
    }

    /// Deletes a file or a whole folder, if it exists. A power cut may bring it back.
    pub fn delete(&self, name: &Name) -> Result<()> {
        let path = self.path(name);
        // No lock and no rename: deleting has to work on a full disk.
        let is_folder = self.is_folder(name);
        if is_folder {
            // A step for each file, since all of a job's may take long. What fails here fails again below.
            for child in self.children(&format!("{name}/")).unwrap_or_default() {
                let _step = self.watch().writing();
                let _ = fs::remove_file(self.path(&child));
            }
        }
        let _step = self.watch().writing();
        let removed = if is_folder { fs::remove_dir_all(path) } else { fs::remove_file(path) };
        self.sweep();
        match removed.map_err(StoreError::from) {
            Err(error) if error.kind != ErrorKind::Missing => Err(error.about(name)),
            _ => Ok(()),
        }
    }

    /// How full the disk is.
    pub fn space(&self) -> Result<Space> {
        let _step = self.watch().reading();
        let disk = rustix::fs::statvfs(self.root()).map_err(io::Error::from)?;
        Ok(self.space_of(&disk))
    }

    fn space_of(&self, disk: &rustix::fs::StatVfs) -> Space {
        let total_bytes = disk.f_blocks * disk.f_frsize;
        let reserve_max = if self.0.keeps_reserve { RESERVE_BYTES_MAX } else { 0 };
        let reserve = reserve_max.min(total_bytes / DISK_BYTES_PER_RESERVED_BYTE);
        Space { free_bytes: (disk.f_bavail * disk.f_frsize).saturating_sub(reserve), total_bytes }
    }

    /// How many more bytes `draft` may take. There is no limit but the disk's own if that does not tell its size.
    pub(crate) fn room_for(&self, draft: &File) -> u64 {
        match self.0.keeps_reserve.then(|| rustix::fs::fstatvfs(draft)) {
            Some(Ok(disk)) if disk.f_blocks > 0 => self.space_of(&disk).free_bytes,
            _ => u64::MAX,
        }
    }

    /// What this process is waiting for on the folder's disk.
    pub fn watch(&self) -> &Watch {
        &self.0.watch
    }

    pub(crate) fn root(&self) -> &Path {
        &self.0.root
    }

    pub(crate) fn path(&self, name: &Name) -> PathBuf {
        self.root().join("files").join(name.as_str())
    }

    pub(crate) fn syncer(&self) -> &Syncer {
        self.0.syncer.get_or_init(Syncer::spawn)
    }

    /// Syncs, once, the directories above this one: whoever made them may not have.
    pub(crate) fn sync_ancestors(&self) -> Result<()> {
        if self.0.ancestors_synced.get().is_none() {
            let _step = self.watch().writing();
            let device = fs::metadata(self.root())?.dev();
            // One that this user may not open is not one that it made.
            for above in self.root().ancestors().skip(1).filter_map(|path| File::open(path).ok()) {
                if above.metadata()?.dev() == device {
                    above.sync_all()?;
                }
            }
            self.0.ancestors_synced.get_or_init(|| ());
        }
        Ok(())
    }

    pub(crate) fn quarantined(&self) -> u64 {
        self.0.quarantined.load(Ordering::Relaxed)
    }

    pub(crate) fn open_file(&self, name: &Name, checksum: Option<Checksum>) -> Result<StoredFile> {
        let _step = self.watch().reading();
        let file = File::open(self.path(name)).map_err(|error| StoreError::from(error).about(name))?;
        let (index, stat) =
            self.0.indexes.read(&file).map_err(|error| self.read_failed(name, &file, error))?;
        stat.expect(checksum).map_err(|error| error.about(name))?;
        Ok(StoredFile { folder: self.clone(), name: name.clone(), file, index, stat })
    }

    pub(crate) fn read_failed(&self, name: &Name, file: &File, error: StoreError) -> StoreError {
        if error.kind == ErrorKind::Corrupt && self.0.is_own {
            self.quarantine(name, file);
        }
        error.about(name)
    }

    /// Takes `name` away from `file`, so that repair sees it as missing. A good copy that has
    /// meanwhile replaced it is left alone.
    pub(crate) fn quarantine(&self, name: &Name, file: &File) {
        let _step = self.watch().writing();
        let set_aside = || {
            let (_lock, path) = (self.lock()?, self.path(name));
            if fs::metadata(&path)?.ino() == file.metadata()?.ino() {
                self.0.quarantined.fetch_add(1, Ordering::Relaxed);
                let kept = self.quarantine_path(name);
                with_parent(&kept, || fs::rename(&path, &kept)).or_else(|_| fs::remove_file(&path))?;
                file.set_modified(SystemTime::now())?;
            }
            io::Result::Ok(())
        };
        // The caller is already reporting an error, and so will the next reader if the file stays.
        let _ = set_aside();
    }

    fn quarantine_path(&self, name: &Name) -> PathBuf {
        let leaf = name.as_str().rsplit('/').next().unwrap_or_default();
        self.root().join("quarantine").join(format!("{}-{leaf}", unique()))
    }

    /// A locked draft, open for reading and writing.
    pub(crate) fn create_temporary(&self) -> Result<(PathBuf, File)> {
        let path = self.root().join("tmp").join(unique());
        let create = || File::options().read(true).write(true).create_new(true).mode(MODE_FRESH).open(&path);
        let file = with_parent(&path, create)?;
        file.lock()?;
        Ok((path, file))
    }

    /// Names a draft that is not synced. It never displaces a good copy, which may be a durable one:
    /// then the answer is false.
    pub(crate) fn insert(&self, draft: &Path, name: &Name, stat: Stat) -> Result<bool> {
        let path = self.path(name);
        if self.holder(name, stat)?.is_some_and(|holder| holder.verify_on_disk().is_ok()) {
            return Ok(false);
        }
        let (step, lock) = (self.watch().writing(), self.lock()?);
        if path.exists() {
            drop((step, lock));
            return self.open_file(name, Some(stat.checksum))?.verify_on_disk().map(|_| false);
        }
        with_parent(&path, || fs::rename(draft, &path))?;
        Ok(true)
    }

    /// Names a synced draft, in place of any copy of the same bytes: that one may be neither synced nor intact.
    pub(crate) fn replace(&self, draft: &Path, name: &Name, stat: Stat) -> Result<()> {
        let _step = self.watch().writing();
        let (_lock, path) = (self.lock()?, self.path(name));
        let opened = match File::open(&path) {
            Err(error) if is_shortage(&error) => return Err(error.into()),
            opened => opened.map_err(StoreError::from),
        };
        match opened.and_then(|file| self.0.indexes.read(&file)) {
            Ok((_, held)) => drop(held.expect(Some(stat.checksum))?),
            Err(error) if error.kind.is_loss() => {}
            // Nothing can tell which bytes it has, and it would keep a good copy off this disk for ever.
            Err(_) => {
                let kept = self.quarantine_path(name);
                with_parent(&kept, || fs::rename(&path, &kept))?;
                let _ = File::open(&kept).and_then(|file| file.set_modified(SystemTime::now()));
                self.0.quarantined.fetch_add(1, Ordering::Relaxed);
            }
        }
        Ok(with_parent(&path, || fs::rename(draft, &path))?)
    }

    /// The copy of the same bytes that has this name, if any.
    fn holder(&self, name: &Name, stat: Stat) -> Result<Option<StoredFile>> {
        match self.open_file(name, None) {
            Ok(held) => held.stat.expect(Some(stat.checksum)).map(|_| Some(held)),
            Err(error) if error.kind.is_loss() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Excludes other threads and processes until it is dropped.
    fn lock(&self) -> io::Result<File> {
        let directory = File::open(self.root())?;
        directory.lock()?;
        Ok(directory)
    }

    fn is_folder(&self, name: &Name) -> bool {
        let _step = self.watch().reading();
        self.path(name).is_dir()
    }

    fn children(&self, prefix: &str) -> Result<Vec<Name>> {
        let _step = self.watch().reading();
        let entries = match fs::read_dir(self.root().join("files").join(prefix)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut names = Vec::new();
        for entry in entries {
            names.extend(Name::new(&format!("{prefix}{}", entry?.file_name().to_string_lossy())).ok());
        }
        names.sort();
        Ok(names)
    }

    /// Removes the drafts of dead writers, and old quarantined files. What fails waits for the next sweep.
    fn sweep(&self) {
        let _step = self.watch().writing();
        for (directory, kept) in [("tmp", DRAFT_GRACE), ("quarantine", QUARANTINE_KEPT)] {
            for entry in fs::read_dir(self.root().join(directory)).into_iter().flatten().flatten() {
                let Ok(file) = File::open(entry.path()) else { continue };
                if age(&file).is_ok_and(|age| age > kept) && file.try_lock().is_ok() {
                    let _ = fs::remove_file(entry.path());
                }
            }
        }
    }
}

/// Directories are made on demand, so that a disk wiped under a running node is only an empty one.
fn with_parent<T>(path: &Path, create: impl Fn() -> io::Result<T>) -> io::Result<T> {
    match (create(), path.parent()) {
        (Err(error), Some(parent)) if error.kind() == io::ErrorKind::NotFound => {
            fs::create_dir_all(parent).and_then(|()| create())
        }
        (created, _) => created,
    }
}

/// Whether the process or the machine has run out of something, which says nothing about the file.
fn is_shortage(error: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

fn age(file: &File) -> io::Result<Duration> {
    Ok(file.metadata()?.modified()?.elapsed().unwrap_or_default())
}

fn unique() -> String {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
    format!("{now}-{}-{}", std::process::id(), COUNT.fetch_add(1, Ordering::Relaxed))
}
