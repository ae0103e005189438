//! A whole job in this process.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::Ordering;

use kestrel_job::local::{Event, Options, run};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::call::interruptible;
use crate::input::Input;

/// Fills `folder` and returns the report. Options, events and the report are all JSON.
/// `observe` is called from several threads; if it raises, the job stops and so does this call.
#[pyfunction]
fn run_local(
    py: Python<'_>,
    input: &Input,
    options: &str,
    folder: PathBuf,
    observe: Py<PyAny>,
) -> PyResult<String> {
    let options: Options =
        serde_json::from_str(options).map_err(|error| PyValueError::new_err(error.to_string()))?;
    let raised = OnceLock::new();
    let report = interruptible(py, |cancelled| {
        let tell = |event: Event| {
            let event = serde_json::to_string(&event).expect("plain data");
            if let Err(error) = Python::attach(|py| observe.call1(py, (event,)).map(drop)) {
                raised.get_or_init(|| error);
                cancelled.store(true, Ordering::Relaxed);
            }
        };
        Ok(serde_json::to_string(&run(&input.0, &options, &folder, &tell, cancelled)?).expect("plain data"))
    });
    raised.into_inner().map_or(report, Err)
}

/// Allowing for this process's affinity and its container's quota.
#[pyfunction]
fn usable_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_function(wrap_pyfunction!(usable_cores, module)?)?;
    module.add_function(wrap_pyfunction!(run_local, module)?)
}
