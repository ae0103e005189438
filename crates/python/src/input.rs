//! Input files and arrays: opened, validated, and cut into shards.

use std::path::PathBuf;
use std::sync::atomic::Ordering;

use kestrel_tables::{Element, IdSource, InputOptions, Problem, TableError};
use kestrel_task::{Metric, TaskError};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyIndexError;
use pyo3::prelude::*;
use pyo3::types::PyByteArray;

use crate::buffers::borrowed;
use crate::call::{Failure, interruptible};
use crate::results::parse_id_type;
use crate::store::Blob;

impl From<TableError> for Failure {
    fn from(error: TableError) -> Self {
        Self::new(
            if matches!(error.problem, Problem::Missing) { "NotFoundError" } else { "InputError" },
            error,
        )
    }
}

const METRICS: [(&str, Metric); 2] = [("euclidean", Metric::Euclidean), ("cosine", Metric::Cosine)];

fn parse_metric(name: &str) -> Result<Metric, Failure> {
    let found = METRICS.iter().find(|metric| metric.0 == name).map(|metric| metric.1);
    found.ok_or_else(|| Failure::new("InputError", format!("metric is '{name}': choose euclidean or cosine")))
}

/// The rows of some Parquet or .npy files, or of an array. See `kestrel.io.inputs`.
#[pyclass(frozen, module = "kestrel._native")]
pub struct Input(pub kestrel_tables::Input);

#[pymethods]
impl Input {
    #[staticmethod]
    #[pyo3(signature = (paths, id_column="id".into(), vector_column="vector".into(), round_float64=false, first_id=0, metric="euclidean"))]
    fn open(
        py: Python<'_>,
        paths: Vec<PathBuf>,
        id_column: String,
        vector_column: String,
        round_float64: bool,
        first_id: u64,
        metric: &str,
    ) -> PyResult<Self> {
        let options = InputOptions {
            id_column,
            vector_column,
            round_float64,
            first_id,
            may_number_rows: true,
            metric: parse_metric(metric)?,
            ..InputOptions::default()
        };
        interruptible(py, |_| Ok(Self(kestrel_tables::Input::open(&paths, &options)?)))
    }

    /// Borrows `values`, the bytes of a row-major matrix, and copies `ids`, which come with the name of their first type.
    #[staticmethod]
    fn from_memory(
        py: Python<'_>,
        values: PyBuffer<u8>,
        dim: usize,
        is_float64: bool,
        ids: Option<(PyBuffer<u64>, String)>,
        round_float64: bool,
        metric: &str,
    ) -> PyResult<Self> {
        let ids =
            ids.map(|(ids, name)| PyResult::Ok((ids.to_vec(py)?, parse_id_type(&name)?))).transpose()?;
        let values = borrowed(values)?;
        let float = if is_float64 { Element::F64 } else { Element::F32 };
        let options =
            InputOptions { round_float64, metric: parse_metric(metric)?, ..InputOptions::default() };
        Ok(Self(
            kestrel_tables::Input::from_memory(dim, float, values, ids, &options).map_err(Failure::from)?,
        ))
    }

    #[getter]
    fn rows(&self) -> u64 {
        self.0.rows()
    }

    #[getter]
    fn dim(&self) -> usize {
        self.0.dim()
    }

    #[getter]
    fn metric(&self) -> &'static str {
        METRICS.iter().find(|(_, metric)| *metric == self.0.metric()).expect("each has a name").0
    }

    /// The type that results give the ids, such as "int64".
    #[getter]
    fn id_type(&self) -> String {
        self.0.id_type().to_string()
    }

    /// Whether these are tables without integer ids, whose rows are numbered.
    #[getter]
    fn is_numbered(&self) -> bool {
        self.0.id_source().is_some_and(|source| source != IdSource::Column)
    }

    /// Whether they have a key of another type in place of ids.
    #[getter]
    fn has_key(&self) -> bool {
        self.0.id_source() == Some(IdSource::NumberedBesideKey)
    }

    /// Each file that has rows, with the id of its first row if its rows are numbered.
    fn files(&self) -> Vec<(&str, u64)> {
        self.0.files().collect()
    }

    /// Raises `InputError` if any file has been written, replaced, removed or added since the input was opened.
    /// Given a position in `files`, it looks at that file alone.
    #[pyo3(signature = (file=None))]
    fn check_unchanged(&self, py: Python<'_>, file: Option<usize>) -> PyResult<()> {
        let check = || file.map_or_else(|| self.0.check_unchanged(), |at| self.0.check_file_unchanged(at));
        Ok(py.detach(check).map_err(Failure::from)?)
    }

    /// The most rows that a shard should have.
    #[getter]
    fn shard_rows(&self) -> u64 {
        self.0.shard_rows_max()
    }

    /// Checks every row, and that no id repeats. Returns a digest of the rows that ignores their order.
    fn validate(&self, py: Python<'_>) -> PyResult<String> {
        interruptible(py, |cancelled| {
            let digest =
                self.0.validate(&|| cancelled.load(Ordering::Relaxed))?.ok_or(TaskError::Cancelled)?;
            Ok(format!("{digest:032x}"))
        })
    }

    /// Every row's id, as little-endian uint64.
    fn ids<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyByteArray>> {
        let ids = interruptible(py, |_| Ok(self.0.ids(0..self.0.rows())?))?;
        Ok(PyByteArray::new(py, bytemuck::cast_slice(&ids)))
    }

    /// The rows from `start` up to `stop`, in the form and order in which a cluster stores them, with
    /// `id_offset` added to their ids.
    #[pyo3(signature = (start, stop, id_offset=0))]
    fn shard(&self, py: Python<'_>, start: u64, stop: u64, id_offset: u64) -> PyResult<Blob> {
        if start >= stop || stop > self.0.rows() {
            return Err(PyIndexError::new_err(format!("rows {start} to {stop} of {}", self.0.rows())));
        }
        let encode = |mut points: kestrel_search::Points| {
            points.ids.iter_mut().for_each(|id| *id = id.wrapping_add(id_offset));
            kestrel_task::lead_with_presample(&mut points);
            kestrel_tables::encode_shard(&points)
        };
        let shard = py.detach(|| self.0.read(start..stop).map(encode));
        Ok(Blob(shard.map_err(Failure::from)?.into()))
    }
}
