//! The files between tasks: in memory while they fit, and in a store's folder after that.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::ops::RangeBounds;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use arrow_array::RecordBatch;
use kestrel_store::{ErrorKind, Folder, Name, StoreError, section_bytes};
use kestrel_task::{FileId, Graph, Input, Kind, Result, SetAside, TaskError, TaskId};

pub(super) struct Scratch {
    files: Mutex<BTreeMap<Kind, BTreeMap<u32, Arc<File>>>>,
    free_bytes: AtomicU64,
    path: PathBuf,
    /// Made for the first file that does not fit.
    disk: OnceLock<kestrel_store::Result<Folder>>,
}

pub(super) struct File {
    pub id: FileId,
    /// Each section's key, ascending, and its size in a store.
    sizes: Vec<(u32, u64)>,
    /// `None` if the file is on disk.
    batches: Option<Vec<RecordBatch>>,
}

impl File {
    fn sections(&self, key: u32) -> std::ops::Range<usize> {
        self.sizes.partition_point(|size| size.0 < key)..self.sizes.partition_point(|size| size.0 <= key)
    }

    fn name(&self) -> Name {
        Name::new(&self.id.to_string()).expect("a plain name")
    }
}

fn memory_bytes<'a>(batches: impl IntoIterator<Item = &'a RecordBatch>) -> u64 {
    batches.into_iter().map(|batch| batch.get_array_memory_size() as u64).sum()
}

impl Scratch {
    pub fn new(folder: &Path, memory_bytes: u64) -> Self {
        let (files, disk) = Default::default();
        Self { files, free_bytes: memory_bytes.into(), path: folder.join("_scratch"), disk }
    }

    /// Returns the size that the file has in a store, wherever it is kept.
    pub fn put(&self, id: FileId, sections: Vec<(u32, RecordBatch)>) -> Result<u64> {
        assert!(sections.is_sorted_by_key(|section| section.0), "the keys of {id} must ascend");
        let size = |(key, batch): &(u32, RecordBatch)| Ok((*key, section_bytes(batch)?));
        let sizes = sections.iter().map(size).collect::<kestrel_store::Result<_>>();
        let mut file = File { id, sizes: sizes.map_err(|error| self.explain(&error))?, batches: None };
        let bytes = file.sizes.iter().map(|size| size.1).sum();

        let needed = memory_bytes(sections.iter().map(|section| &section.1));
        if self.free_bytes.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(needed)).is_ok() {
            file.batches = Some(sections.into_iter().map(|section| section.1).collect());
        } else {
            self.on_disk(|disk| disk.write_sections(&file.name(), &sections))?;
        }
        self.files.lock().unwrap().entry(id.kind).or_default().insert(id.index, Arc::new(file));
        Ok(bytes)
    }

    /// The files of `kind` that the graph lets `task` read, in the order of their writers.
    pub fn inputs(&self, graph: &Graph, task: TaskId, kind: Kind) -> Vec<Arc<File>> {
        let Some(input) = graph.spec(task.stage).input(kind) else {
            assert!(graph.producer(kind).is_none(), "{task} may not read {kind:?}");
            return Vec::new();
        };
        let is_read = |file: &&Arc<File>| match input {
            Input::Shuffle(_) => !file.sections(task.index).is_empty(),
            Input::Earlier(_) => false,
            _ => true,
        };
        let mut files = self.files.lock().unwrap();
        let sources = files.entry(kind).or_default().range(graph.sources(task, input));
        sources.map(|(_, file)| file).filter(is_read).cloned().collect()
    }

    /// The batches under `key`, and their size in a store.
    pub fn read(&self, file: &File, key: u32) -> Result<(Vec<RecordBatch>, u64)> {
        let sections = file.sections(key);
        let batches = match &file.batches {
            Some(batches) => batches[sections.clone()].to_vec(),
            None if sections.is_empty() => Vec::new(),
            None => self.on_disk(|disk| disk.read_sections(&file.name(), key))?.batches,
        };
        Ok((batches, file.sizes[sections].iter().map(|size| size.1).sum()))
    }

    pub fn set_aside(&self, bytes: &[u8]) -> Result<SetAside<'_>> {
        let sealed = self.on_disk(|disk| disk.set_aside(bytes))?;
        Ok(Box::new(move || sealed.into_blob().map_err(|error| self.explain(&error))))
    }

    pub fn discard(&self, kind: Kind, indices: impl RangeBounds<u32>) {
        let dead: Vec<_> =
            self.files.lock().unwrap().entry(kind).or_default().extract_if(indices, |_, _| true).collect();
        for (_, file) in dead {
            match &file.batches {
                Some(batches) => drop(self.free_bytes.fetch_add(memory_bytes(batches), Relaxed)),
                // A file that cannot be deleted now goes with its folder.
                None => drop(self.on_disk(|disk| disk.delete(&file.name()))),
            }
        }
    }

    fn on_disk<T>(&self, act: impl FnOnce(&Folder) -> kestrel_store::Result<T>) -> Result<T> {
        let disk = self.disk.get_or_init(|| {
            // If the job's folder is still to be made, it is private, since the temporary folder around it is shared.
            DirBuilder::new().recursive(true).mode(0o700).create(self.path.with_file_name(""))?;
            Folder::open(&self.path)
        });
        disk.as_ref().map_err(Clone::clone).and_then(act).map_err(|error| self.explain(&error))
    }

    fn explain(&self, error: &StoreError) -> TaskError {
        let path = self.path.display();
        TaskError::Storage(match error.kind {
            ErrorKind::DiskFull => format!("{path}: the disk is full; free some space, or allow more memory"),
            _ => format!("{path}: {error}; check the disk, or write elsewhere"),
        })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // It may never have been made. Readers skip its name in any case.
        let _ = std::fs::remove_dir_all(&self.path);
    }
}
