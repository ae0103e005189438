//! What the planner can say of a job's machines before it has seen any data.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// How fast the workers of a job with this spec are, in cores that have ample memory.
#[pyfunction]
pub fn effective_cores(spec: &str) -> PyResult<f64> {
    let spec = serde_json::from_str(spec).map_err(|error| PyValueError::new_err(error.to_string()))?;
    Ok(kestrel_rounds::effective_cores(&kestrel_rounds::as_planned(&spec)))
}
