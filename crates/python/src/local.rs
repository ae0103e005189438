//! A whole job in this process.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::Ordering;

use kestrel_runtime::local::{Event, Matrices, Options, run};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::buffers::writable;
use crate::call::interruptible;
use crate::input::Input;
use crate::results::stamped;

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
    let report = interruptible(py, |cancelled| {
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
        let queries = queries.map(|queries| &queries.0);
        let report = crate::allocator::within(options.memory_bytes, || {
            run(&input.0, queries, &options, &folder, matrices.as_ref(), &tell, cancelled)
        })?;
        Ok(serde_json::to_string(&stamped(report)).expect("plain data"))
    });
    raised.into_inner().map_or(report, Err)
}

/// Allowing for this process's affinity and its container's quota.
#[pyfunction]
pub fn usable_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
