//! A node's files: on its own disk, served to others, and fetched from them.

use std::collections::HashMap;
use std::ffi::c_int;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use kestrel_store::{
    Checksum, Client, Credentials, Durability, Folder, Gate, Listed, Name, Peer, Result, Server,
    ServerConfig, Stat, Stop, Watch,
};
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

use crate::call::interruptible;
use crate::floats::detached;

pyo3::create_exception!(kestrel._native, StoreError, PyOSError, "A store failed; `kind` says how.");

/// Bytes on their way to or from a store. Copying them into a `bytes` would double their memory and hold the GIL.
#[pyclass(frozen, module = "kestrel._native")]
pub struct Blob(pub Bytes);

#[pymethods]
impl Blob {
    fn __len__(&self) -> usize {
        self.0.len()
    }

    fn __bytes__(&self) -> &[u8] {
        &self.0
    }

    /// # Safety
    ///
    /// Python calls it, with a view to be filled.
    #[allow(unsafe_code)]
    unsafe fn __getbuffer__(this: Bound<'_, Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        let bytes = &this.get().0;
        let (start, length) = (bytes.as_ptr().cast_mut().cast(), bytes.len() as ffi::Py_ssize_t);
        // SAFETY: the view is read-only, and holds a reference to the blob, whose bytes never move or change.
        match unsafe { ffi::PyBuffer_FillInfo(view, this.as_ptr(), start, length, 1, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }
}

#[derive(FromPyObject)]
enum Contents<'py> {
    Blob(PyRef<'py, Blob>),
    Bytes(PyBackedBytes),
}

/// A node's name and address.
type Address = (String, String);
/// An id, its neighbours and their distances.
type ResultRow = (u64, Vec<u64>, Vec<f32>);

/// A file's name, size and checksum, and in a listing its age.
#[pyclass(frozen, get_all, module = "kestrel._native")]
pub struct StoredFile {
    name: String,
    bytes: u64,
    checksum: String,
    age_seconds: f64,
}

impl StoredFile {
    fn new(name: &str, stat: Stat) -> Self {
        Self { name: name.to_owned(), bytes: stat.bytes, checksum: stat.checksum.into(), age_seconds: 0.0 }
    }

    fn all(listing: Vec<Listed>) -> Vec<Self> {
        let convert =
            |file: Listed| Self { age_seconds: file.age_seconds, ..Self::new(file.name.as_str(), file.stat) };
        listing.into_iter().map(convert).collect()
    }
}

fn durability(durable: bool) -> Durability {
    if durable { Durability::Now } else { Durability::Scratch }
}

/// A [`Folder`]: this node's own files. By default, its writes are durable when they return.
///
/// With `stall_seconds`, a call fails once the disk has been stuck for that long, and may take effect later.
#[pyclass(frozen, module = "kestrel._native")]
pub struct StoreFolder {
    folder: Folder,
    stall_limit: Option<Duration>,
}

impl StoreFolder {
    fn with<T: Send + 'static>(
        &self,
        py: Python<'_>,
        work: impl FnOnce(Folder) -> Result<T> + Send + 'static,
    ) -> PyResult<T> {
        let folder = self.folder.clone();
        unless_stuck(py, self.folder.watch(), self.stall_limit, || work(folder))
    }
}

#[pymethods]
impl StoreFolder {
    #[new]
    #[pyo3(signature = (path, stall_seconds=None))]
    fn new(py: Python<'_>, path: PathBuf, stall_seconds: Option<f64>) -> PyResult<Self> {
        let stall_limit = stall_seconds.map(duration).transpose()?;
        Ok(Self {
            folder: unless_stuck(py, &Watch::of(&path), stall_limit, || Folder::open_with_reserve(path))?,
            stall_limit,
        })
    }

    #[pyo3(signature = (name, data, *, durable=true))]
    fn put(&self, py: Python<'_>, name: String, data: PyBackedBytes, durable: bool) -> PyResult<StoredFile> {
        self.with(py, move |folder| {
            Ok(StoredFile::new(&name, folder.write_blob(&Name::new(&name)?, &data, durability(durable))?))
        })
    }

    #[pyo3(signature = (name, checksum=None))]
    fn get(&self, py: Python<'_>, name: String, checksum: Option<String>) -> PyResult<Vec<u8>> {
        self.with(py, move |folder| {
            folder.read_blob(&Name::new(&name)?, checksum.as_deref().map(str::parse).transpose()?)
        })
    }

    fn get_range(
        &self,
        py: Python<'_>,
        name: String,
        checksum: String,
        offset: u64,
        length: usize,
    ) -> PyResult<Blob> {
        self.with(py, move |folder| {
            folder.read_range(&(Name::new(&name)?, checksum.parse()?), offset, length).map(Blob)
        })
    }

    #[pyo3(signature = (prefix=String::new()))]
    fn list(&self, py: Python<'_>, prefix: String) -> PyResult<Vec<StoredFile>> {
        self.with(py, move |folder| folder.list(under(&prefix)?.as_ref()).map(StoredFile::all))
    }

    fn folders(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        self.with(py, |folder| Ok(folder.folders()?.iter().map(Name::to_string).collect()))
    }

    fn delete(&self, py: Python<'_>, name_or_prefix: String) -> PyResult<()> {
        self.with(py, move |folder| folder.delete(&Name::new(&name_or_prefix)?))
    }

    fn verify(&self, py: Python<'_>, name: String) -> PyResult<StoredFile> {
        self.with(py, move |folder| Ok(StoredFile::new(&name, folder.verify(&Name::new(&name)?)?)))
    }

    fn space(&self, py: Python<'_>) -> PyResult<(u64, u64)> {
        self.with(py, |folder| folder.space().map(|space| (space.free_bytes, space.total_bytes)))
    }
}

/// A [`Watch`] on the disk of a folder.
#[pyclass(frozen, module = "kestrel._native")]
pub struct DiskWatch(Arc<Watch>);

#[pymethods]
impl DiskWatch {
    #[new]
    fn new(path: PathBuf) -> Self {
        Self(Watch::of(&path))
    }

    /// Calls `work` as one step on the disk.
    fn step<'py>(&self, work: Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        work.py().detach(|| self.0.find_device());
        let _step = self.0.writing();
        work.call0()
    }

    fn stalled_seconds(&self, py: Python<'_>) -> f64 {
        detached(py, || self.0.stalled_for().as_secs_f64())
    }
}

/// A [`Client`]. Its calls release the GIL, and end on Ctrl-C.
#[pyclass(frozen, module = "kestrel._native")]
pub struct StoreClient(pub Client);

#[pymethods]
impl StoreClient {
    #[new]
    #[pyo3(signature = (*, cluster, token, ca_pem, slack=1))]
    fn new(cluster: String, token: String, ca_pem: String, slack: u32) -> PyResult<Self> {
        Client::new(Credentials { cluster, token, ca_pem })
            .map(|client| Self(client.with_slack(slack)))
            .map_err(raise)
    }

    #[pyo3(signature = (*, silence=4.0, timeout=None))]
    fn impatient(&self, silence: f64, timeout: Option<f64>) -> PyResult<Self> {
        Ok(Self(self.0.impatient(duration(silence)?, timeout.map(duration).transpose()?)))
    }

    fn suspects(&self, peer: Address) -> bool {
        self.0.suspects(&to_peer(peer))
    }

    /// How long ago `peer` last failed to answer. Infinite if it never has, or has answered since.
    fn seconds_since_failure(&self, peer: Address) -> f64 {
        self.0.since_failure(&to_peer(peer)).map_or(f64::INFINITY, |time| time.as_secs_f64())
    }

    fn put(&self, py: Python<'_>, peer: Address, name: &str, data: Contents<'_>) -> PyResult<StoredFile> {
        let data = match data {
            Contents::Blob(blob) => blob.0.clone(),
            Contents::Bytes(bytes) => Bytes::from_owner(bytes),
        };
        let put =
            |stop: Stop| self.0.put_blob(&to_peer(peer), &Name::new(name)?, &data, Durability::Now, stop);
        Ok(StoredFile::new(name, remotely(py, put)?))
    }

    #[pyo3(signature = (peers, name, checksum=None))]
    fn get(
        &self,
        py: Python<'_>,
        peers: Vec<Address>,
        name: &str,
        checksum: Option<&str>,
    ) -> PyResult<Vec<u8>> {
        remotely(py, |stop| {
            self.0.get_blob(&to_peers(peers), &Name::new(name)?, checksum.map(str::parse).transpose()?, stop)
        })
    }

    #[pyo3(signature = (peer, prefix=""))]
    fn list(&self, py: Python<'_>, peer: Address, prefix: &str) -> PyResult<Vec<StoredFile>> {
        remotely(py, |stop| self.0.list(&to_peer(peer), under(prefix)?, stop).map(StoredFile::all))
    }

    fn delete(&self, py: Python<'_>, peer: Address, names_or_prefixes: Vec<String>) -> PyResult<()> {
        let names = names_or_prefixes.into_iter().map(Name::try_from);
        remotely(py, |stop| self.0.delete(&to_peer(peer), names.collect::<Result<_>>()?, stop))
    }

    #[pyo3(signature = (peer, name, checksum, sources, *, durable=true))]
    fn copy(
        &self,
        py: Python<'_>,
        peer: Address,
        name: &str,
        checksum: &str,
        sources: Vec<Address>,
        durable: bool,
    ) -> PyResult<StoredFile> {
        let copy = |stop: Stop| {
            self.0.copy(
                &to_peer(peer),
                Name::new(name)?,
                checksum.parse()?,
                to_peers(sources),
                durability(durable),
                stop,
            )
        };
        Ok(StoredFile::new(name, remotely(py, copy)?))
    }

    fn verify(&self, py: Python<'_>, peer: Address, name: &str) -> PyResult<StoredFile> {
        remotely(py, |stop| Ok(StoredFile::new(name, self.0.verify(&to_peer(peer), Name::new(name)?, stop)?)))
    }

    fn confirm(&self, py: Python<'_>, peer: Address, files: Vec<(String, String)>) -> PyResult<Vec<String>> {
        let bad = remotely(py, |stop| self.0.confirm(&to_peer(peer), to_files(files)?, stop))?;
        Ok(bad.iter().map(Name::to_string).collect())
    }

    fn ping(&self, py: Python<'_>, peers: Vec<Address>, timeout: f64) -> PyResult<Vec<bool>> {
        // By silence and not by the clock, so that a stall of this process accuses no one.
        let client = self.0.impatient(duration(timeout)?, Some(duration(10.0 * timeout)?));
        remotely(py, |stop| client.ping(&to_peers(peers), stop))
    }

    fn space(&self, py: Python<'_>, peer: Address) -> PyResult<(u64, u64)> {
        remotely(py, |stop| {
            self.0.space(&to_peer(peer), stop).map(|space| (space.free_bytes, space.total_bytes))
        })
    }

    fn find_row(
        &self,
        py: Python<'_>,
        peer: Address,
        files: Vec<(String, String)>,
        id: u64,
    ) -> PyResult<Option<(usize, usize)>> {
        remotely(py, |stop| self.0.find_row(&to_peer(peer), to_files(files)?, id, stop))
    }

    /// `scan` is a `Scan` as JSON.
    fn scan(
        &self,
        py: Python<'_>,
        peer: Address,
        files: Vec<(String, String)>,
        scan: &str,
    ) -> PyResult<Vec<Option<Vec<Blob>>>> {
        let scan = serde_json::from_str(scan).map_err(|error| PyValueError::new_err(error.to_string()))?;
        let answers = remotely(py, |stop| self.0.scan(&to_peer(peer), to_files(files)?, scan, stop))?;
        let blobs = |arrays: Vec<kestrel_store::Packed>| {
            arrays.into_iter().map(|array| Blob(array.0.into())).collect()
        };
        Ok(answers.into_iter().map(|answer| answer.map(blobs)).collect())
    }

    #[classattr]
    const IDS_READ_MAX: usize = kestrel_store::IDS_READ_MAX;

    /// The ids at `positions`, which ascend, as little-endian uint64.
    fn read_ids(
        &self,
        py: Python<'_>,
        peer: Address,
        file: (String, String),
        positions: pyo3::buffer::PyBuffer<u32>,
    ) -> PyResult<Vec<u8>> {
        let positions = positions.to_vec(py)?;
        let run = |next: &mut u32, rows: &[u32]| {
            let skipped = rows[0].wrapping_sub(std::mem::replace(next, rows[0] + rows.len() as u32));
            Some((skipped, rows.len() as u32))
        };
        remotely(py, |stop| {
            let runs = positions.chunk_by(|a, b| a + 1 == *b).scan(0, run).collect();
            let ids = self.0.read_ids(&to_peer(peer), to_files(vec![file])?.remove(0), runs, stop)?;
            Ok(ids.into_iter().flat_map(u64::to_le_bytes).collect())
        })
    }

    #[classattr]
    const ROWS_READ_MAX: usize = kestrel_store::ROWS_READ_MAX;

    fn read_rows(
        &self,
        py: Python<'_>,
        peer: Address,
        file: (String, String),
        positions: Vec<usize>,
    ) -> PyResult<Vec<ResultRow>> {
        let rows = remotely(py, |stop| {
            self.0.read_rows(&to_peer(peer), to_files(vec![file])?.remove(0), positions, stop)
        })?;
        let floats = |bits: Vec<u32>| bits.into_iter().map(f32::from_bits).collect();
        Ok(rows.into_iter().map(|row| (row.id, row.neighbors, floats(row.distance_bits))).collect())
    }
}

/// A [`Server`], which runs until it is stopped or collected.
#[pyclass(frozen, module = "kestrel._native")]
pub struct StoreServer {
    #[pyo3(get)]
    port: u16,
    /// `None` once stopped.
    server: Mutex<Option<Server>>,
}

#[pymethods]
impl StoreServer {
    #[new]
    #[pyo3(signature = (path, *, listen, node, cluster, write_token, read_token, ca_pem, cert_pem, key_pem, threads=2, neighbours=HashMap::new()))]
    #[expect(clippy::too_many_arguments, reason = "they are keywords in Python")]
    fn new(
        py: Python<'_>,
        path: PathBuf,
        listen: String,
        node: String,
        cluster: String,
        write_token: String,
        read_token: String,
        ca_pem: String,
        cert_pem: String,
        key_pem: String,
        threads: usize,
        neighbours: HashMap<String, PathBuf>,
    ) -> PyResult<Self> {
        let credentials = Credentials { cluster, token: write_token, ca_pem };
        let config =
            ServerConfig { listen, node, credentials, read_token, cert_pem, key_pem, threads, neighbours };
        let server = on_disk(py, || Server::start(Folder::open_with_reserve(path)?, config))?;
        Ok(Self { port: server.port(), server: Mutex::new(Some(server)) })
    }

    fn set_serving(&self, serving: bool) {
        self.server.lock().unwrap().iter().for_each(|server| server.set_serving(serving));
    }

    fn salvage(&self) {
        self.server.lock().unwrap().iter().for_each(|server| server.set_gate(Gate::Salvage));
    }

    fn set_stall_seconds(&self, seconds: f64) -> PyResult<()> {
        let limit = duration(seconds)?;
        self.server.lock().unwrap().iter().for_each(|server| server.set_stall_limit(limit));
        Ok(())
    }

    fn counters(&self) -> HashMap<&'static str, u64> {
        self.server.lock().unwrap().iter().flat_map(Server::counters).collect()
    }

    fn stop(&self, py: Python<'_>) {
        detached(py, || drop(self.server.lock().unwrap().take()));
    }
}

/// Tells a file or folder from one that later takes its name: by its time of birth, or failing that its number.
#[pyfunction]
pub fn inode_identity(py: Python<'_>, path: PathBuf) -> PyResult<u128> {
    let metadata = detached(py, || std::fs::metadata(path))?;
    let age = metadata.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    Ok(age.map_or(metadata.ino().into(), |age| age.as_nanos()))
}

/// The whole of a small file as its disk has it, whatever the page cache holds.
#[pyfunction]
pub fn read_uncached(py: Python<'_>, path: PathBuf) -> PyResult<Vec<u8>> {
    on_disk(py, || kestrel_store::read_uncached(&path))
}

/// Lets a test hold, fail or kill Python code at a named place.
#[pyfunction]
pub fn failpoint(py: Python<'_>, name: &str) -> PyResult<()> {
    detached(py, || kestrel_store::failpoint::hit(name)).map_err(|error| match error.raw_os_error() {
        Some(errno) => PyOSError::new_err((errno, error.to_string())),
        None => error.into(),
    })
}

/// Runs `work` without the GIL, and raises its error as a `StoreError`.
pub fn on_disk<T: Send>(py: Python<'_>, work: impl FnOnce() -> Result<T> + Send) -> PyResult<T> {
    detached(py, work).map_err(raise)
}

fn unless_stuck<T: Send + 'static>(
    py: Python<'_>,
    watch: &Watch,
    limit: Option<Duration>,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> PyResult<T> {
    on_disk(py, || match limit {
        Some(limit) => watch.unless_stuck(limit, work),
        None => work(),
    })
}

fn remotely<T: Send>(py: Python<'_>, call: impl FnOnce(Stop) -> Result<T> + Send) -> PyResult<T> {
    interruptible(py, |stop| Ok(call(stop)))?.map_err(raise)
}

fn raise(error: kestrel_store::StoreError) -> PyErr {
    let raised = StoreError::new_err(error.message);
    Python::attach(|py| raised.value(py).setattr("kind", error.kind.to_string())).err().unwrap_or(raised)
}

fn to_peer((node, address): Address) -> Peer {
    Peer { node, address }
}

fn to_peers(addresses: Vec<Address>) -> Vec<Peer> {
    addresses.into_iter().map(to_peer).collect()
}

fn to_files(files: Vec<(String, String)>) -> Result<Vec<(Name, Checksum)>> {
    files.into_iter().map(|(name, checksum)| Ok((name.try_into()?, checksum.parse()?))).collect()
}

fn under(prefix: &str) -> Result<Option<Name>> {
    (!prefix.is_empty()).then(|| Name::new(prefix.strip_suffix('/').unwrap_or(prefix))).transpose()
}

fn duration(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds).map_err(|error| PyValueError::new_err(error.to_string()))
}
