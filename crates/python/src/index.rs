//! One region's index on its own, to answer queries that are not among its points.

use std::sync::atomic::Ordering;

use kestrel_search::Kernel;
use kestrel_task::{Metric, TaskError};
use pyo3::prelude::*;
use pyo3::types::PyByteArray;
use rayon::prelude::*;

use crate::call::{Failure, interruptible};
use crate::input::Input;

/// An index of all the rows of an `Input`, in memory.
#[pyclass(frozen, module = "kestrel._native")]
pub struct Index(kestrel_search::Index);

fn pool(threads: usize) -> Result<rayon::ThreadPool, Failure> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
    pool.map_err(|error| Failure::new("InputError", format!("{error}; ask for fewer threads")))
}

#[pymethods]
impl Index {
    #[new]
    fn new(py: Python<'_>, points: &Input, threads: usize) -> PyResult<Self> {
        interruptible(py, |cancelled| {
            let points = points.0.read(0..points.0.rows())?;
            let stop = || cancelled.load(Ordering::Relaxed);
            let build = || kestrel_search::Index::build_with(points, Kernel::chosen(), &stop);
            Ok(Self(pool(threads)?.install(build).ok_or(TaskError::Cancelled)?))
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
        let points = self.0.points();
        let (ids, distances) = interruptible(py, |cancelled| {
            assert!(queries.0.dim() == points.dim && k <= points.len(), "the caller checks the shapes");
            let is_cosine = queries.0.metric() == Metric::Cosine;
            let queries = queries.0.read(0..queries.0.rows())?;
            let (limits, stop) = (vec![f64::INFINITY; queries.len()], || cancelled.load(Ordering::Relaxed));
            pool(threads)?.install(|| {
                let mut lists =
                    self.0.neighbours_of(&queries.coords, &limits, k, &stop).ok_or(TaskError::Cancelled)?;
                let ids: Vec<u64> = lists.positions.par_iter().map(|&at| points.ids[at as usize]).collect();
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
