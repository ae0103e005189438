//! Joining a committed result file with its scores.

use bytes::Bytes;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

/// The Parquet file `rows` with the column of the Parquet file `scores` added.
#[pyfunction]
fn attach_scores<'py>(py: Python<'py>, rows: &[u8], scores: &[u8]) -> PyResult<Bound<'py, PyBytes>> {
    let mut joined = Vec::with_capacity(rows.len() + scores.len());
    py.detach(|| {
        kestrel_tables::attach_scores(
            &Bytes::copy_from_slice(rows),
            &Bytes::copy_from_slice(scores),
            &mut joined,
        )
    })?;
    Ok(PyBytes::new(py, &joined))
}

pub fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_function(wrap_pyfunction!(attach_scores, module)?)
}
