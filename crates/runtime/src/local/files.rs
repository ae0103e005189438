//! One task's view of the scratch files, counting what it reads and writes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};

use arrow_array::RecordBatch;
use kestrel_search::Points;
use kestrel_task::{
    Cached, Class, FileId, Files, Graph, Input, Kind, Result, RowSink, RowsFile, Section, SetAside,
    TaskError, TaskId,
};

use super::{Event, Job, last_inputs};
use kestrel_scheduler::protocol::{Read, Written};

/// A file that is made a batch at a time goes straight to disk once it has this many bytes.
const HELD_FILE_BYTES_MAX: usize = 4 << 20;

pub(super) struct TaskFiles<'a, 'm> {
    job: &'a Job<'a, 'm>,
    graph: &'a Graph,
    task: TaskId,
    written: ByteCounts,
    read: ByteCounts,
    /// The most progress that has been shown.
    percent: AtomicU8,
    /// Inputs whose memory is freed by reading them, and whether that has happened.
    consumed: BTreeMap<Kind, AtomicBool>,
}

/// Bytes by kind.
#[derive(Default)]
struct ByteCounts(Mutex<BTreeMap<Kind, u64>>);

impl ByteCounts {
    fn add(&self, kind: Kind, bytes: u64) {
        *self.0.lock().unwrap().entry(kind).or_default() += bytes;
    }

    fn list<T>(self, entry: impl Fn(Kind, u64) -> T) -> Vec<T> {
        self.0.into_inner().unwrap().into_iter().map(|(kind, bytes)| entry(kind, bytes)).collect()
    }
}

impl<'a, 'm> TaskFiles<'a, 'm> {
    /// A task that is alone in its stage is the last to need the stage's shuffle input, which may be the whole input.
    pub fn new(job: &'a Job<'a, 'm>, graph: &'a Graph, task: TaskId) -> Self {
        let is_alone = graph.spec(task.stage).is_regional() && graph.tasks(task.stage) == 1;
        let shuffle =
            last_inputs(graph, task.stage).map(Input::kind).filter(|kind| kind.class() == Class::Exchange);
        let consumed = shuffle.filter(|_| is_alone).map(|kind| (kind, AtomicBool::new(false))).collect();
        Self {
            job,
            graph,
            task,
            written: ByteCounts::default(),
            read: ByteCounts::default(),
            percent: AtomicU8::new(0),
            consumed,
        }
    }

    pub fn into_traffic(self) -> (Vec<Written>, Vec<Read>) {
        let written = |kind, bytes| Written {
            kind,
            bytes,
            checksum: String::new(),
            keys: Vec::new(),
            key_bytes: Vec::new(),
            mirror: None,
        };
        (self.written.list(written), self.read.list(|kind, bytes| Read { kind, bytes, remote_bytes: 0 }))
    }

    fn output(&self, kind: Kind) -> FileId {
        assert!(
            self.graph.spec(self.task.stage).outputs.contains(&kind),
            "{} may not write {kind:?}",
            self.task
        );
        FileId { kind, index: self.task.index }
    }
}

impl Files for TaskFiles<'_, '_> {
    fn shard(&self) -> Result<Points> {
        let (input, rows) = &self.job.shards[self.task.index as usize];
        let points = input.read(rows.clone())?;
        self.read.add(Kind::Shard, (8 * points.ids.len() + 4 * points.coords.len()) as u64);
        Ok(points)
    }

    fn shard_ids(&self) -> Result<Vec<u64>> {
        let (input, rows) = &self.job.shards[self.task.index as usize];
        self.read.add(Kind::Shard, 8 * (rows.end - rows.start));
        Ok(input.ids(rows.clone())?)
    }

    fn read(&self, kind: Kind, key: u32) -> Result<Vec<Section>> {
        let mut sections = Vec::new();
        for file in self.job.scratch.inputs(self.graph, self.task, kind) {
            let (batches, bytes) = self.job.scratch.read(&file, key)?;
            self.read.add(kind, bytes);
            sections.extend(batches.into_iter().map(|batch| Section { from: file.id.index, batch }));
        }
        if let Some(is_consumed) = self.consumed.get(&kind) {
            assert!(!is_consumed.swap(true, Ordering::Relaxed), "{} read {kind:?} twice", self.task);
            self.job.scratch.discard(kind, ..);
        }
        Ok(sections)
    }

    fn cached(&self, kind: Kind, load: &mut dyn FnMut() -> Result<Cached>) -> Result<Cached> {
        let spec = self.graph.spec(self.task.stage);
        let index = match spec.input(kind) {
            Some(input @ (Input::Own(_) | Input::Region(_))) => self.graph.sources(self.task, input).start,
            _ if spec.outputs.contains(&kind) => self.task.index,
            _ => return load(),
        };
        // Nobody waits here, since the tasks that share a file run one after another.
        self.job.cache.entry((String::new(), FileId { kind, index })).get_or_load(load, || ())
    }

    fn read_rows(&self, kind: Kind) -> Result<Option<RowsFile>> {
        let file = FileId { kind, index: self.task.index };
        let Some((rows, bytes)) = open_result(self.job.folder, file)? else { return Ok(None) };
        self.read.add(kind, bytes);
        Ok(Some(RowsFile::OnDisk(rows)))
    }

    fn leaves_room_for_scores(&self) -> bool {
        self.job.spec.scores.is_some()
    }

    fn wants(&self, _: Kind) -> bool {
        true
    }

    fn write(&self, kind: Kind, sections: Vec<(u32, RecordBatch)>) -> Result<()> {
        if !sections.is_empty() {
            self.written.add(kind, self.job.scratch.put(self.output(kind), sections)?);
        }
        Ok(())
    }

    fn write_each(&self, kind: Kind, sections: &mut dyn Iterator<Item = (u32, RecordBatch)>) -> Result<()> {
        let (mut first, mut bytes) = (Vec::new(), 0);
        while bytes < HELD_FILE_BYTES_MAX {
            let Some(section) = sections.next() else { return self.write(kind, first) };
            bytes += section.1.get_array_memory_size();
            first.push(section);
        }
        self.written
            .add(kind, self.job.scratch.put_on_disk(self.output(kind), first.into_iter().chain(sections))?);
        Ok(())
    }

    fn create(&self, kind: Kind) -> Result<Box<dyn Write + Send + '_>> {
        let path = self.job.folder.join(self.output(kind).to_string());
        let file = File::create_new(&path).map_err(|error| TaskError::Storage(explain(&path, &error)))?;
        Ok(Box::new(BufWriter::with_capacity(256 << 10, ResultFile { file, path, kind, tab: &self.written })))
    }

    fn set_aside(&self, bytes: Vec<u8>) -> Result<SetAside<'_>> {
        self.job.scratch.set_aside(&bytes)
    }

    fn row_sink(&self) -> Option<&dyn RowSink> {
        self.job.matrices.map(|_| self as _)
    }

    fn searched(&self, percent: u8) {
        // Loading first keeps the many calls that have nothing new from contending for the line.
        if percent > self.percent.load(Ordering::Relaxed)
            && percent > self.percent.fetch_max(percent, Ordering::Relaxed)
        {
            (self.job.observe)(Event::Searched { task: self.task.index, percent });
        }
    }

    fn cancelled(&self) -> bool {
        self.job.is_stopping()
    }
}

impl RowSink for TaskFiles<'_, '_> {
    fn put(&self, kind: Kind, ids: &[u64], slots: &[u32], dictionary: &[u64], distances: &[f32]) {
        let matrices = self.job.matrices.expect("only then is this a sink");
        matrices.put(ids, slots, dictionary, distances, self.job.spec.id_flip());
        self.written.add(self.output(kind).kind, 12 * slots.len() as u64);
    }
}

struct ResultFile<'a> {
    file: File,
    path: PathBuf,
    kind: Kind,
    tab: &'a ByteCounts,
}

impl Write for ResultFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_all(bytes).map_err(|error| io::Error::other(explain(&self.path, &error)))?;
        // Scores were counted with their rows, as the room that they fill.
        if self.kind.scores().is_some() {
            self.tab.add(self.kind, bytes.len() as u64);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The file and its length.
fn open_result(folder: &Path, file: FileId) -> Result<Option<(File, u64)>> {
    let opened = File::options().read(true).write(true).open(folder.join(file.to_string()));
    match opened.and_then(|opened| opened.metadata().map(|metadata| (opened, metadata.len()))) {
        Ok(found) => Ok(Some(found)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(TaskError::Unreadable { file, reason: error.to_string() }),
    }
}

/// Moves the scores of a result file, if it has any, into the room that was left for them.
pub(super) fn attach_scores(folder: &Path, rows: FileId) -> Result<()> {
    let Some(kind) = rows.kind.scores() else { return Ok(()) };
    let Some((file, _)) = open_result(folder, rows)? else { return Ok(()) };
    let path = folder.join(FileId { kind, ..rows }.to_string());
    std::fs::read(&path)
        .and_then(|scores| kestrel_tables::fill_scores(&file, &scores.into()))
        .and_then(|()| std::fs::remove_file(&path))
        .map_err(|error| TaskError::Storage(explain(&path, &error)))
}

/// A failed write, worded for the user.
pub(super) fn explain(path: &Path, error: &io::Error) -> String {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            format!("{}: the disk is full; free some space, or write elsewhere", path.display())
        }
        _ => format!("{}: cannot be written ({error}); check the disk, or write elsewhere", path.display()),
    }
}
