//! One region's index on its own, to answer queries that are not among its points.

use std::sync::OnceLock;
use std::sync::atomic::Ordering;

use kestrel_search::{Cancelled, Float64Index, Kernel};
use kestrel_task::{Metric, TaskError};
use pyo3::prelude::*;
use pyo3::types::PyByteArray;
use rayon::prelude::*;

use crate::call::{Failure, interruptible};
use crate::input::Input;

/// An index of all the rows of an `Input`, in memory.
#[pyclass(frozen, module = "kestrel._native")]
pub struct Index {
    /// `None` if the points are float64.
    float32: Option<kestrel_search::Index>,
    /// For float32 points, it is built when the first float64 queries come.
    float64: OnceLock<Float64Index>,
}

impl Index {
    /// `None` if cancelled. No thread waits for another's build, which a fork would leave unfinished.
    fn float64(&self, cancelled: Cancelled) -> Option<&Float64Index> {
        self.float64.get().or_else(|| {
            let index = Float64Index::build(self.float32.as_ref()?.points().into(), cancelled)?;
            Some(self.float64.get_or_init(|| index))
        })
    }
}

fn pool(threads: usize) -> Result<rayon::ThreadPool, Failure> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
    pool.map_err(|error| Failure::new("InputError", format!("{error}; ask for fewer threads")))
}

#[pymethods]
impl Index {
    #[new]
    fn new(py: Python<'_>, points: &Input, threads: usize) -> PyResult<Self> {
        interruptible(py, |cancelled| {
            let (points, rows, stop) = (&points.0, 0..points.0.rows(), || cancelled.load(Ordering::Relaxed));
            pool(threads)?.install(|| {
                let built = if points.is_float64() {
                    let index = Float64Index::build(points.read_float64(rows)?, &stop);
                    index.map(|index| Self { float32: None, float64: index.into() })
                } else {
                    let index =
                        kestrel_search::Index::build_with(points.read(rows)?, Kernel::chosen(), &stop);
                    index.map(|index| Self { float32: Some(index), float64: OnceLock::new() })
                };
                Ok(built.ok_or(TaskError::Cancelled)?)
            })
        })
    }

    /// For each query, the uint64 ids of its `k` nearest points, and their float64 distances in the queries' metric.
    fn nearest<'py>(
        &self,
        py: Python<'py>,
        queries: &Input,
        k: usize,
        threads: usize,
    ) -> PyResult<(Bound<'py, PyByteArray>, Bound<'py, PyByteArray>)> {
        let (ids, distances) = interruptible(py, |cancelled| {
            let (queries, stop) = (&queries.0, || cancelled.load(Ordering::Relaxed));
            let (rows, is_cosine) = (0..queries.rows(), queries.metric() == Metric::Cosine);
            let limits = vec![f64::INFINITY; queries.rows() as usize];
            pool(threads)?.install(|| {
                let (lists, ids) = match self.float32.as_ref().filter(|_| !queries.is_float64()) {
                    Some(index) => {
                        assert_eq!(queries.dim(), index.points().dim, "the caller checks the shapes");
                        (
                            index.neighbours_of(&queries.read(rows)?.coords, &limits, k, &stop),
                            &index.points().ids,
                        )
                    }
                    None => {
                        let index = self.float64(&stop).ok_or(TaskError::Cancelled)?;
                        (
                            index.neighbours_of(&queries.read_float64(rows)?, &limits, k, &stop),
                            &index.points().ids,
                        )
                    }
                };
                assert!(k <= ids.len(), "the caller checks the shapes");
                let mut lists = lists.ok_or(TaskError::Cancelled)?;
                let ids: Vec<u64> = lists.positions.par_iter().map(|&at| ids[at as usize]).collect();
                let distance = |squared: f64| if is_cosine { squared / 2.0 } else { squared.sqrt() };
                lists.squared.par_iter_mut().for_each(|squared| *squared = distance(*squared));
                Ok((ids, lists.squared))
            })
        })?;
        Ok((
            PyByteArray::new(py, bytemuck::cast_slice(&ids)),
            PyByteArray::new(py, bytemuck::cast_slice(&distances)),
        ))
    }
}

/// The names of the kernels that this processor can run, with the one in use first.
#[pyfunction]
pub fn kernels() -> Vec<&'static str> {
    let mut names: Vec<_> = Kernel::available().into_iter().map(Kernel::name).collect();
    names.sort_by_key(|&name| name != Kernel::chosen().name());
    names
}
