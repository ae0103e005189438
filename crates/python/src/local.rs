//! A whole job in this process.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use kestrel_runtime::local::{Event, Matrices, Options, new_pool, run, threads};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use rayon::ThreadPool;

use crate::allocator::{AMPLE_BYTES, within};
use crate::buffers::writable;
use crate::call::{interruptible, uninterrupted};
use crate::input::Input;
use crate::pool::with_kept_pool;
use crate::results::stamped;

/// A job is small if its vectors and lists have at most so many values. Its threads are then kept for the next call, and
/// nothing watches its memory. A larger job's threads end with it, which frees all that the allocator holds for them.
const SMALL_JOB_VALUES: u64 = 1 << 21;
/// A small job of at most so many rows ends too soon to need a thread that leaves the caller free for Ctrl-C.
const BRIEF_JOB_ROWS: u64 = 1 << 12;

/// Fills `folder` and returns the report. Options, events and the report are all JSON.
/// `observe` is called from several threads; if it raises, the job stops and so does this call.
/// `arrays` are the rows' ids, and matrices of neighbours and of distances, which are then filled in place of `folder`.
#[pyfunction]
#[pyo3(signature = (input, options, folder, observe, queries=None, arrays=None))]
pub fn run_local(
    py: Python<'_>,
    input: &Input,
    options: &str,
    folder: PathBuf,
    observe: Py<PyAny>,
    queries: Option<&Input>,
    mut arrays: Option<(PyBuffer<u64>, PyBuffer<u64>, PyBuffer<f32>)>,
) -> PyResult<String> {
    let options: Options =
        serde_json::from_str(options).map_err(|error| PyValueError::new_err(error.to_string()))?;
    let arrays = match &mut arrays {
        Some((ids, neighbours, distances)) => {
            Some((writable(ids)?, writable(neighbours)?, writable(distances)?))
        }
        None => None,
    };
    let raised = OnceLock::new();
    let (queries, threads) = (queries.map(|queries| &queries.0), threads(&input.0, &options));
    let rows = input.0.rows() + queries.map_or(0, |queries| queries.rows());
    let values = rows * (input.0.dim() + options.k) as u64;
    let is_small = arrays.is_some() && options.memory_bytes >= AMPLE_BYTES && values <= SMALL_JOB_VALUES;
    let job = |pool: &ThreadPool, cancelled: &AtomicBool| {
        let tell = |event: Event| {
            let event = serde_json::to_string(&event).expect("plain data");
            if let Err(error) = crate::fork::attach(|py| observe.call1(py, (event,)).map(drop)) {
                raised.get_or_init(|| error);
                cancelled.store(true, Ordering::Relaxed);
            }
        };
        let matrices = arrays
            .map(|(ids, neighbours, distances)| Matrices::new(ids, neighbours, distances))
            .transpose()?;
        let report = run((&input.0, queries), &options, pool, &folder, matrices.as_ref(), &tell, cancelled)?;
        Ok(serde_json::to_string(&stamped(report)).expect("plain data"))
    };
    let report = if is_small && rows <= BRIEF_JOB_ROWS && options.regions.is_none() {
        with_kept_pool(py, threads, |pool| uninterrupted(py, || job(pool, &AtomicBool::new(false))))
    } else if is_small {
        with_kept_pool(py, threads, |pool| interruptible(py, |cancelled| job(pool, cancelled)))
    } else {
        interruptible(py, |cancelled| within(options.memory_bytes, || job(&new_pool(threads)?, cancelled)))
    };
    raised.into_inner().map_or(report, Err)
}

/// Allowing for this process's affinity and its container's quota.
#[pyfunction]
pub fn usable_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
