//! The files between tasks: in memory while they fit, and in a store's folder after that.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::ops::{Range, RangeBounds};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, RwLock};

use arrow_array::RecordBatch;
use kestrel_store::{Durability, ErrorKind, Folder, Name, StoreError, section_bytes};
use kestrel_task::{FileId, Graph, Input, Kind, Result, SetAside, TaskError, TaskId};

use super::pages;

pub(super) struct Scratch {
    files: Mutex<BTreeMap<Kind, BTreeMap<u32, Arc<File>>>>,
    free_bytes: AtomicU64,
    /// The size in a store of a packed block of each length.
    block_sizes: RwLock<BTreeMap<usize, u64>>,
    path: PathBuf,
    /// Made for the first file that does not fit.
    disk: OnceLock<kestrel_store::Result<Folder>>,
}

pub(super) struct File {
    pub id: FileId,
    /// The first and last of each run of consecutive keys that were written, ascending.
    key_runs: Vec<[u32; 2]>,
    /// The sections as they are kept, ascending by key.
    entries: Vec<Entry>,
    /// `None` if the file is on disk.
    batches: Option<Vec<RecordBatch>>,
}

struct Entry {
    key: u32,
    /// Its size in a store. `None` for one of the [`pages`], whose blocks each count by themselves.
    bytes: Option<u64>,
}

impl File {
    fn has(&self, key: u32) -> bool {
        self.key_runs.get(self.key_runs.partition_point(|run| run[1] < key)).is_some_and(|run| run[0] <= key)
    }

    /// The entries that hold a key which the file has.
    fn entries_of(&self, key: u32) -> Range<usize> {
        let end = self.entries.partition_point(|entry| entry.key <= key);
        self.entries.partition_point(|entry| entry.key < self.entries[end - 1].key)..end
    }

    fn name(&self) -> Name {
        Name::new(&self.id.to_string()).expect("a plain name")
    }
}

fn memory_bytes<'a>(batches: impl IntoIterator<Item = &'a RecordBatch>) -> u64 {
    batches.into_iter().map(|batch| batch.get_array_memory_size() as u64).sum()
}

/// See [`File::key_runs`].
fn key_runs<T>(sections: &[T], key: impl Fn(&T) -> u32) -> Vec<[u32; 2]> {
    sections
        .chunk_by(|a, b| key(b) - key(a) <= 1)
        .map(|run| [key(&run[0]), key(&run[run.len() - 1])])
        .collect()
}

impl Scratch {
    pub fn new(folder: &Path, memory_bytes: u64) -> Self {
        let (files, block_sizes, disk) = Default::default();
        Self { files, block_sizes, free_bytes: memory_bytes.into(), path: folder.join("_scratch"), disk }
    }

    /// Returns the size that the file has in a store, wherever it is kept.
    pub fn put(&self, id: FileId, sections: Vec<(u32, RecordBatch)>) -> Result<u64> {
        assert!(sections.is_sorted_by_key(|section| section.0), "the keys of {id} must ascend");
        let key_runs = key_runs(&sections, |section| section.0);
        let packed = pages::pack(&sections);
        let entry = |packed: &pages::Packed| {
            let bytes = (!packed.is_page).then(|| self.stored_size(&packed.batch)).transpose()?;
            Ok(Entry { key: packed.key, bytes })
        };
        let entries = packed.iter().map(entry).collect::<Result<_>>()?;
        let mut file = File { id, key_runs, entries, batches: None };
        let mut bytes = file.entries.iter().filter_map(|entry| entry.bytes).sum();
        for (key, batch) in sections {
            if file.entries[file.entries_of(key).start].bytes.is_none() {
                bytes += self.block_size(&batch)?;
            }
        }

        let sections = Vec::from_iter(packed.into_iter().map(|packed| (packed.key, packed.batch)));
        let needed = memory_bytes(sections.iter().map(|section| &section.1));
        if self.free_bytes.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(needed)).is_ok() {
            file.batches = Some(sections.into_iter().map(|section| section.1).collect());
        } else {
            self.on_disk(|disk| disk.write_sections(&file.name(), &sections))?;
        }
        self.files.lock().unwrap().entry(id.kind).or_default().insert(id.index, Arc::new(file));
        Ok(bytes)
    }

    /// The same for a large file, which is never held whole. Its blocks are too long to need pages.
    pub fn put_on_disk(&self, id: FileId, sections: impl Iterator<Item = (u32, RecordBatch)>) -> Result<u64> {
        let mut file = File { id, key_runs: Vec::new(), entries: Vec::new(), batches: None };
        let mut sizes = Vec::new();
        let sections = sections.inspect(|(key, batch)| sizes.push((*key, self.stored_size(batch))));
        self.on_disk(|disk| disk.seal_each(&file.name(), sections)?.publish(Durability::Scratch))?;
        for (key, bytes) in sizes {
            file.entries.push(Entry { key, bytes: Some(bytes?) });
        }
        file.key_runs = key_runs(&file.entries, |entry| entry.key);
        let bytes = file.entries.iter().filter_map(|entry| entry.bytes).sum();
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
            Input::Shuffle(_) => file.has(task.index),
            Input::Earlier(_) => false,
            _ => true,
        };
        let mut files = self.files.lock().unwrap();
        let sources = files.entry(kind).or_default().range(graph.sources(task, input));
        sources.map(|(_, file)| file).filter(is_read).cloned().collect()
    }

    /// The batches under `key`, and their size in a store.
    pub fn read(&self, file: &File, key: u32) -> Result<(Vec<RecordBatch>, u64)> {
        if !file.has(key) {
            return Ok((Vec::new(), 0));
        }
        let places = file.entries_of(key);
        let entries = &file.entries[places.clone()];
        let batches = match &file.batches {
            Some(batches) => batches[places].to_vec(),
            None => self.on_disk(|disk| disk.read_sections(&file.name(), entries[0].key))?.batches,
        };
        if let Some(bytes) = entries.iter().map(|entry| entry.bytes).sum() {
            return Ok((batches, bytes));
        }
        let block = batches.first().and_then(|page| pages::find(page, key));
        let block = block.ok_or_else(|| TaskError::Malformed(format!("page of {}", file.id)))?;
        self.block_size(&block).map(|bytes| (vec![block], bytes))
    }

    fn stored_size(&self, batch: &RecordBatch) -> Result<u64> {
        section_bytes(batch).map_err(|error| self.explain(&error))
    }

    /// The same for a block, whose size depends only on its length. Each length is measured once, since that encodes the block.
    fn block_size(&self, block: &RecordBatch) -> Result<u64> {
        if let Some(&bytes) = self.block_sizes.read().unwrap().get(&block.num_rows()) {
            return Ok(bytes);
        }
        let bytes = self.stored_size(block)?;
        self.block_sizes.write().unwrap().insert(block.num_rows(), bytes);
        Ok(bytes)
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

#[cfg(test)]
mod tests {
    use arrow_array::{ArrayRef, UInt8Array};

    use super::*;

    fn block(key: u32, length: usize) -> (u32, RecordBatch) {
        let bytes = UInt8Array::from_iter_values((0..length).map(|at| (at as u32 ^ key) as u8));
        (key, RecordBatch::try_from_iter([("block", Arc::new(bytes) as ArrayRef)]).unwrap())
    }

    /// Checks what each key gives back and is counted as, in memory and on disk. Returns the number of the file's entries.
    fn round_trip(sections: &[(u32, RecordBatch)]) -> usize {
        let size = |sections: &[(u32, RecordBatch)]| -> u64 {
            sections.iter().map(|section| section_bytes(&section.1).unwrap()).sum()
        };
        let entries = [u64::MAX, 0].map(|memory_bytes| {
            let folder = tempfile::tempdir().unwrap();
            let (scratch, id) =
                (Scratch::new(folder.path(), memory_bytes), FileId { kind: Kind::LightCopy, index: 0 });
            assert_eq!(scratch.put(id, sections.to_vec()).unwrap(), size(sections));
            let file = Arc::clone(&scratch.files.lock().unwrap()[&id.kind][&0]);
            assert_eq!(file.batches.is_none(), memory_bytes == 0);
            for key in (0..3010).chain([u32::MAX]) {
                let written = Vec::from_iter(sections.iter().filter(|section| section.0 == key).cloned());
                let batches = Vec::from_iter(written.iter().map(|section| section.1.clone()));
                assert_eq!(scratch.read(&file, key).unwrap(), (batches, size(&written)), "key {key}");
            }
            file.entries.len() + file.key_runs.len()
        });
        entries[0].max(entries[1])
    }

    #[test]
    fn a_small_block_for_each_of_3000_regions_takes_few_entries() {
        assert!(round_trip(&Vec::from_iter((0..3000).map(|key| block(key, key as usize % 40)))) < 20);
    }

    #[test]
    fn blocks_of_any_size_come_back_with_gaps_and_repeats_among_their_keys() {
        let lengths = [0, 1, 7, 300, 4088, 4088, 8184, 8185, 20_000, 5, 64, 65, 2];
        let keys =
            (1..400).filter(|key| key % 7 != 0).flat_map(|key| vec![key; 1 + usize::from(key % 11 == 0)]);
        let sections = keys.chain([u32::MAX]).zip(lengths.into_iter().cycle());
        round_trip(&Vec::from_iter(sections.map(|(key, length)| block(key, length))));
    }
}
