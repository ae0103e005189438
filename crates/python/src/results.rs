//! Turning the files that tasks wrote into a user's: joined with their scores and kept columns, and with the user's type of id.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::PathBuf;

use bytes::Bytes;
use kestrel_scheduler::metrics::Report;
use kestrel_tables::IdType;
use kestrel_task::Scoring;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use serde::Serialize;

/// The report as it is stored. If the job has scores, it says by which definition.
pub fn stamped(report: Report) -> impl Serialize {
    #[derive(Serialize)]
    struct Stamped {
        #[serde(flatten)]
        report: Report,
        #[serde(skip_serializing_if = "Option::is_none")]
        score_definition: Option<u32>,
    }
    Stamped { score_definition: report.scores.map(|_| Scoring::DEFINITION), report }
}

/// The Parquet file `rows` with the columns of the Parquet file `more` added.
#[pyfunction]
pub fn attach_columns<'py>(py: Python<'py>, rows: &[u8], more: &[u8]) -> PyResult<Bound<'py, PyBytes>> {
    let mut joined = Vec::with_capacity(rows.len() + more.len());
    py.detach(|| {
        kestrel_tables::attach_columns(
            &Bytes::copy_from_slice(rows),
            &Bytes::copy_from_slice(more),
            &mut joined,
        )
    })?;
    Ok(PyBytes::new(py, &joined))
}

/// Adds the columns of the Parquet file at `more` to the one at `path`.
#[pyfunction]
pub fn attach_columns_in_place(py: Python<'_>, path: PathBuf, more: PathBuf) -> PyResult<()> {
    Ok(py.detach(|| {
        let draft = path.with_extension("wide");
        let sink = BufWriter::new(File::create(&draft)?);
        kestrel_tables::attach_columns(&File::open(&path)?, &File::open(more)?, sink)?;
        fs::rename(draft, path)
    })?)
}

/// The result file `rows`, with ids of `id_type`.
#[pyfunction]
pub fn cast_ids<'py>(py: Python<'py>, rows: &[u8], id_type: &str) -> PyResult<Bound<'py, PyBytes>> {
    let id_type = parse_id_type(id_type)?;
    Ok(PyBytes::new(py, &py.detach(|| kestrel_tables::cast_ids(Bytes::copy_from_slice(rows), id_type))?))
}

/// Changes the ids of the result file at `path` to `id_type`.
#[pyfunction]
pub fn cast_ids_in_place(py: Python<'_>, path: PathBuf, id_type: &str) -> PyResult<()> {
    let id_type = parse_id_type(id_type)?;
    Ok(py.detach(|| kestrel_tables::cast_ids_in_place(&path, id_type))?)
}

/// How many rows the result file at `path` has.
#[pyfunction]
pub fn count_rows(py: Python<'_>, path: PathBuf) -> PyResult<i64> {
    Ok(py.detach(|| kestrel_tables::count_rows(&path))?)
}

/// The narrowest type that holds the ids of all these types.
#[pyfunction]
pub fn common_id_type(names: Vec<String>) -> PyResult<String> {
    let types = names.iter().map(|name| parse_id_type(name)).collect::<PyResult<Vec<_>>>()?;
    Ok(types.into_iter().reduce(IdType::common).unwrap_or(IdType::UINT64).to_string())
}

/// Raises `ValueError` unless `name` is an integer type's, such as "int64".
pub fn parse_id_type(name: &str) -> PyResult<IdType> {
    name.parse().map_err(PyValueError::new_err)
}
