//! The worker inside a node's Ray actor.

use std::path::PathBuf;

use kestrel_runtime::worker::ShardLoader;
use kestrel_scheduler::protocol::{Assignment, AttemptId};
use kestrel_store::Folder;
use kestrel_task::TaskError;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::allocator::{release_freed_memory, set_retention};
use crate::floats::detached;
use crate::schedule::{encode, encode_lines};
use crate::store::{Blob, StoreClient, on_disk};

/// Long enough for the next task to reuse the last one's memory. Faulting it in again took a tenth of the CPU.
/// Large blocks stay four times as long.
const FREED_MEMORY_KEPT_MS: std::ffi::c_long = 6_000;

#[pyclass(frozen, module = "kestrel._native")]
pub struct Worker(kestrel_runtime::worker::Worker);

#[pymethods]
impl Worker {
    #[new]
    #[pyo3(signature = (path, *, node, client, threads, host_cores=Vec::new(), load_shard=None))]
    fn new(
        py: Python<'_>,
        path: PathBuf,
        node: String,
        client: &StoreClient,
        threads: usize,
        host_cores: Vec<usize>,
        load_shard: Option<Py<PyAny>>,
    ) -> PyResult<Self> {
        set_retention(FREED_MEMORY_KEPT_MS, false);
        let folder = on_disk(py, || Folder::open_with_reserve(path))?;
        Ok(Self(
            kestrel_runtime::worker::Worker::new(
                node,
                folder,
                client.0.clone(),
                threads,
                kestrel_rounds::run,
            )
            .with_host_cores(host_cores)
            .with_shard_loader(load_shard.map(shard_loader)),
        ))
    }

    fn run(&self, py: Python<'_>, assignment_json: &str) -> PyResult<String> {
        let run = || {
            let assignments: serde_json::Result<Vec<Assignment>> =
                assignment_json.lines().map(serde_json::from_str).collect();
            assignments.map(|assignments| encode_lines(&self.0.run_in_turn(&assignments)))
        };
        detached(py, run).map_err(|error| PyValueError::new_err(format!("malformed assignment: {error}")))
    }

    fn hand_over(&self, folder: &str) -> String {
        encode(&self.0.hand_over(folder))
    }

    fn collect(&self, folder: &str, attempt: AttemptId) -> PyResult<Option<String>> {
        let known = self
            .0
            .collect(folder, attempt)
            .ok_or_else(|| PyValueError::new_err("its worker has forgotten it"));
        Ok(known?.as_ref().map(encode))
    }

    fn lend(&self, folder: &str, threads: u32, time: f64) {
        self.0.lend(folder, threads, time);
    }

    fn computing_seconds(&self) -> f64 {
        self.0.computing_seconds()
    }

    fn is_waiting(&self) -> bool {
        self.0.is_waiting()
    }

    fn has_advanced(&self) -> bool {
        self.0.has_advanced()
    }

    /// Returns to the system the memory that has long been free, or with `at_once` all that is free,
    /// and until the next call all that is freed.
    fn trim(&self, py: Python<'_>, at_once: bool) {
        detached(py, || set_retention(FREED_MEMORY_KEPT_MS, at_once));
    }

    /// Drops what was cached for the job in `folder`, or with `None` all that an idle worker has cached, and
    /// returns the memory to the system.
    fn release(&self, py: Python<'_>, folder: Option<&str>) {
        detached(py, || {
            self.0.release(folder);
            release_freed_memory();
        });
    }

    fn give_up_on(&self, node: String, address: String, is_down: bool) {
        self.0.give_up_on(kestrel_store::Peer { node, address }, is_down);
    }

    #[pyo3(signature = (folder, attempt=None))]
    fn cancel(&self, folder: &str, attempt: Option<AttemptId>) {
        self.0.cancel(folder, attempt);
    }
}

/// Wraps a Python function from a shard's number to a `Blob`. An `InputError` from it fails the job; after
/// any other error the task is tried again.
fn shard_loader(load: Py<PyAny>) -> ShardLoader {
    Box::new(move |index| {
        Python::attach(|py| {
            let blob =
                load.call1(py, (index,)).and_then(|blob| Ok(blob.cast_bound::<Blob>(py)?.get().0.clone()));
            blob.map_err(|error| {
                let fatal = py.import("kestrel.errors").and_then(|errors| errors.getattr("InputError"));
                match fatal.is_ok_and(|fatal| error.is_instance(py, &fatal)) {
                    true => TaskError::BadInput(error.value(py).to_string()),
                    false => TaskError::Storage(error.value(py).to_string()),
                }
            })
        })
    })
}
