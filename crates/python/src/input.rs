//! Input files and arrays: opened, validated, and cut into shards.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::Ordering;

use kestrel_search::Points;
use kestrel_store::LooseHasher;
use kestrel_tables::{Element, IdSource, InputFile, InputOptions, Problem, TableError};
use kestrel_task::{Metric, TaskError};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::{PyIndexError, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyByteArray, PyBytes};

use crate::buffers::borrowed;
use crate::call::{Failure, interruptible, uninterrupted};
use crate::floats::detached;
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
pub struct Input(pub kestrel_tables::Input, Option<Py<PyAny>>);

#[pymethods]
impl Input {
    /// `check_more` raises if the input has changed in a way that the files' sizes and times do not show.
    /// `hashes` has the `hash_blocks` of some files, by path. Every read of those is checked against them.
    #[staticmethod]
    #[expect(clippy::too_many_arguments, reason = "they are Python's keywords")]
    #[pyo3(signature = (paths, id_column="id".into(), vector_column="vector".into(), round_float64=false, first_id=0, metric="euclidean", check_more=None, hashes=None))]
    fn open(
        py: Python<'_>,
        paths: Vec<PathBuf>,
        id_column: String,
        vector_column: String,
        round_float64: bool,
        first_id: u64,
        metric: &str,
        check_more: Option<Py<PyAny>>,
        hashes: Option<HashMap<PathBuf, PyBackedBytes>>,
    ) -> PyResult<Self> {
        let numbers =
            |bytes: &PyBackedBytes| bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        let file = |path: &PathBuf| {
            InputFile::new(path.clone(), hashes.as_ref().and_then(|all| all.get(path)).map(numbers))
        };
        let files = paths.iter().map(file).collect();
        let options = InputOptions {
            id_column,
            vector_column,
            round_float64,
            first_id,
            may_number_rows: true,
            metric: parse_metric(metric)?,
            ..InputOptions::default()
        };
        Ok(Self(interruptible(py, |_| Ok(kestrel_tables::Input::open_hashed(files, &options)?))?, check_more))
    }

    /// Borrows `values`, the bytes of a row-major matrix, and copies `ids`, which come with the name of their first type.
    #[staticmethod]
    fn from_memory(
        py: Python<'_>,
        values: PyBuffer<u8>,
        dim: usize,
        dtype: &str,
        ids: Option<(PyBuffer<u64>, String)>,
        round_float64: bool,
        metric: &str,
    ) -> PyResult<Self> {
        let ids =
            ids.map(|(ids, name)| PyResult::Ok((ids.to_vec(py)?, parse_id_type(&name)?))).transpose()?;
        let values = borrowed(values)?;
        let element = match dtype {
            "int8" => Element::I8,
            "uint8" => Element::U8,
            "float16" => Element::F16,
            "float32" => Element::F32,
            "float64" => Element::F64,
            _ => return Err(PyValueError::new_err(format!("a matrix of {dtype}"))),
        };
        let options =
            InputOptions { round_float64, metric: parse_metric(metric)?, ..InputOptions::default() };
        Ok(Self(
            kestrel_tables::Input::from_memory(dim, element, values, ids, &options).map_err(Failure::from)?,
            None,
        ))
    }

    /// This input for a search in this process, which takes a float64 matrix with its own values unless it may be rounded.
    fn unrounded<'py>(this: Bound<'py, Self>) -> PyResult<Bound<'py, Self>> {
        let (py, input) = (this.py(), &this.get().0);
        detached(py, || input.unrounded()).map_or(Ok(this.clone()), |input| Bound::new(py, Self(input, None)))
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

    #[getter]
    fn has_negative_ids(&self) -> bool {
        self.0.has_negative_ids()
    }

    /// Whether any id is 2⁶³ or more. This may read them all.
    fn has_huge_ids(&self, py: Python<'_>) -> PyResult<bool> {
        uninterrupted(py, || Ok(self.0.has_huge_ids()?))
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
    /// Given a position in `files`, it looks only at that file's size and times.
    #[pyo3(signature = (file=None))]
    fn check_unchanged(&self, py: Python<'_>, file: Option<usize>) -> PyResult<()> {
        let check = || file.map_or_else(|| self.0.check_unchanged(), |at| self.0.check_file_unchanged(at));
        detached(py, check).map_err(Failure::from)?;
        self.1.iter().filter(|_| file.is_none()).try_for_each(|check_more| check_more.call0(py).map(drop))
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

    /// What the rows from `start` on would add to the digest, if they had these ids.
    fn digest_under(&self, py: Python<'_>, start: u64, ids: PyBuffer<u64>) -> PyResult<u128> {
        let ids = ids.to_vec(py)?;
        let digest = detached(py, || {
            let points = self.0.read(start..start + ids.len() as u64);
            points.map(|points| kestrel_tables::digest_of(&Points { ids, ..points }))
        });
        Ok(digest.map_err(Failure::from)?)
    }

    /// Every row's id, as little-endian uint64.
    fn ids<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyByteArray>> {
        let ids = uninterrupted(py, || Ok(self.0.ids(0..self.0.rows())?))?;
        Ok(PyByteArray::new(py, bytemuck::cast_slice(&ids)))
    }

    /// The rows from `start` up to `stop`, in the form and order in which a cluster stores them, with
    /// `id_offset` added to their ids.
    #[pyo3(signature = (start, stop, id_offset=0))]
    fn shard(&self, py: Python<'_>, start: u64, stop: u64, id_offset: u64) -> PyResult<Blob> {
        if start >= stop || stop > self.0.rows() {
            return Err(PyIndexError::new_err(format!("rows {start} to {stop} of {}", self.0.rows())));
        }
        let encode = |mut points: Points| {
            points.ids.iter_mut().for_each(|id| *id = id.wrapping_add(id_offset));
            kestrel_task::lead_with_presample(&mut points);
            kestrel_tables::encode_shard(&points)
        };
        let shard = detached(py, || self.0.read(start..stop).map(encode));
        Ok(Blob(shard.map_err(Failure::from)?.into()))
    }
}

/// What a shard's rows add to the digest of their input, before `id_offset` was added to their ids.
#[pyfunction]
pub fn shard_digest(py: Python<'_>, shard: &Blob, id_offset: u64) -> PyResult<u128> {
    let digest = |mut points: Points| {
        points.ids.iter_mut().for_each(|id| *id = id.wrapping_sub(id_offset));
        kestrel_tables::digest_of(&points)
    };
    let digest = detached(py, || kestrel_tables::decode_shard_head(shard.0.clone(), u64::MAX).map(digest));
    Ok(digest.map_err(Failure::from)?)
}

/// A little-endian uint64 for each block of `HASHED_BLOCK_BYTES`.
#[pyfunction]
pub fn hash_blocks(py: Python<'_>, bytes: PyBackedBytes) -> Bound<'_, PyBytes> {
    let hashes: Vec<u64> = detached(py, || kestrel_tables::hash_blocks(&bytes).collect());
    PyBytes::new(py, bytemuck::cast_slice(&hashes))
}

/// As `hash_keys`, but the two hashes of each value that its other spellings may share.
#[pyfunction]
pub fn hash_loosely(
    py: Python<'_>,
    bytes: PyBuffer<u8>,
    offsets: PyBuffer<i64>,
) -> PyResult<Bound<'_, PyByteArray>> {
    let (bytes, offsets, mut hasher) = (borrowed(bytes)?, offsets.to_vec(py)?, LooseHasher::default());
    let values = offsets.windows(2).map(|ends| &bytes[ends[0] as usize..ends[1] as usize]);
    let hashes: Vec<u64> = detached(py, || values.flat_map(|value| hasher.hashes(value)).collect());
    Ok(PyByteArray::new(py, bytemuck::cast_slice(&hashes)))
}

/// A little-endian uint64 for each value of an Arrow array of large binaries, given its two buffers.
#[pyfunction]
pub fn hash_keys(
    py: Python<'_>,
    bytes: PyBuffer<u8>,
    offsets: PyBuffer<i64>,
) -> PyResult<Bound<'_, PyByteArray>> {
    let (bytes, offsets) = (borrowed(bytes)?, offsets.to_vec(py)?);
    let hashes = detached(py, || kestrel_tables::hash_keys(&bytes, &offsets));
    Ok(PyByteArray::new(py, bytemuck::cast_slice(&hashes)))
}
