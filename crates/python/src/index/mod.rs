//! One index on its own, in memory, for `kestrel.Index` and the transformer. They check all shapes and ranges.

mod engine;

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering::Relaxed};

use kestrel_search::Kernel;
use pyo3::buffer::PyBuffer;
use pyo3::prelude::*;
use pyo3::types::PyByteArray;
use rayon::prelude::*;

use crate::buffers::writable;
use crate::call::Failure;
use crate::input::Input;
use crate::pool::on_threads;
use engine::{Engine, Nearest, row_of};

/// Queries are searched in batches whose vectors and lists take about this much.
const BATCH_BYTES: usize = 256 << 20;

/// An index of all the rows of an `Input`. Its answers name points by their rows.
#[pyclass(frozen, module = "kestrel._native")]
pub struct Index {
    engine: Engine,
    is_cosine: bool,
}

/// A matrix to be filled with distances.
#[derive(FromPyObject)]
enum Distances {
    Float32(PyBuffer<f32>),
    Float64(PyBuffer<f64>),
}

/// Tells a Python function each new percentage of a search, and stops the search if it raises.
struct Observer {
    observe: Option<Py<PyAny>>,
    percent: AtomicU8,
    raised: OnceLock<PyErr>,
}

impl Observer {
    fn new(observe: Option<Py<PyAny>>) -> Self {
        Self { observe, percent: AtomicU8::new(0), raised: OnceLock::new() }
    }

    /// Returns whether the search should stop.
    fn poll(&self, cancelled: &AtomicBool, percent: impl FnOnce() -> usize) -> bool {
        if let Some(observe) = &self.observe
            && let percent = percent() as u8
            && self.percent.fetch_max(percent, Relaxed) < percent
            && let Err(error) = crate::fork::attach(|py| observe.call1(py, (percent,)).map(drop))
        {
            self.raised.get_or_init(|| error);
            cancelled.store(true, Relaxed);
        }
        cancelled.load(Relaxed)
    }

    fn finish<T>(self, outcome: PyResult<T>) -> PyResult<T> {
        self.raised.into_inner().map_or(outcome, Err)
    }
}

impl Index {
    fn distance(&self, squared: f64) -> f64 {
        if self.is_cosine { squared / 2.0 } else { squared.sqrt() }
    }

    /// See [`Self::nearest`].
    fn fill<T: Send>(
        &self,
        (queries, k, with_self): (Option<&kestrel_tables::Input>, usize, bool),
        (rows, distances, cast): (&mut [i64], &mut [T], impl Fn(f64) -> T + Sync),
        (observer, cancelled): (&Observer, &AtomicBool),
    ) -> Result<(), Failure> {
        let store = |found: Nearest, rows: &mut [i64], distances: &mut [T]| {
            let lists = rows.par_chunks_mut(k).zip(distances.par_chunks_mut(k)).with_min_len(256);
            lists.enumerate().for_each(|(query, (rows, distances))| {
                let mut places = rows.iter_mut().zip(distances);
                found.for_each(query, |squared, row| {
                    if (with_self || queries.is_some() || row != query)
                        && let Some(place) = places.next()
                    {
                        (*place.0, *place.1) = (row as i64, cast(self.distance(squared)));
                    }
                });
            });
        };
        let count = rows.len() / k;
        let batches =
            queries.map_or(1, |queries| (count * (4 * queries.dim() + 12 * k)).div_ceil(BATCH_BYTES));
        let batch_rows = count.div_ceil(batches);
        for (batch, (rows, distances)) in
            rows.chunks_mut(batch_rows * k).zip(distances.chunks_mut(batch_rows * k)).enumerate()
        {
            let percent = || (100 * batch + usize::from(self.engine.percent_searched())) / batches;
            let (stop, start) = (|| observer.poll(cancelled, percent), (batch * batch_rows) as u64);
            let found = match queries {
                Some(queries) => {
                    self.engine.nearest(queries, start..start + (rows.len() / k) as u64, k, &stop)?
                }
                None => self.engine.nearest_to_own(k, &stop)?,
            };
            store(found, rows, distances);
        }
        Ok(())
    }

    /// Calls `each` with the number and the points of each row in `runs`, until it returns false. A point is not among its own.
    /// Returns whether it never did.
    fn visit_within(
        &self,
        (queries, runs, limit_squared): (Option<&Input>, &[(u64, u64)], f64),
        each: impl Fn(usize, &mut dyn Iterator<Item = (u32, f32)>) -> bool + Sync,
        (observer, cancelled): (&Observer, &AtomicBool),
    ) -> Result<bool, Failure> {
        let runs = Vec::from_iter(runs.iter().map(|&(start, stop)| start..stop));
        let rows = Vec::from_iter(runs.iter().cloned().flatten());
        let (done, is_refused) = (AtomicUsize::new(0), AtomicBool::new(false));
        let found = |query: usize, near: &[(f64, u64)]| {
            let others =
                near.iter().filter(|point| queries.is_some() || row_of(point.1) != rows[query] as usize);
            if !each(
                query,
                &mut others.map(|&(squared, label)| (row_of(label) as u32, self.distance(squared) as f32)),
            ) {
                is_refused.store(true, Relaxed);
            }
            done.fetch_add(1, Relaxed);
        };
        let stop =
            || is_refused.load(Relaxed) || observer.poll(cancelled, || 100 * done.load(Relaxed) / rows.len());
        let outcome =
            self.engine.within(queries.map(|queries| &queries.0), &runs, limit_squared, &found, &stop);
        if is_refused.into_inner() { Ok(false) } else { outcome.map(|()| true) }
    }
}

#[pymethods]
impl Index {
    /// `ranks` has each row's place in the order in which points tie. With `is_cosine`, the input gives unit vectors.
    #[new]
    #[pyo3(signature = (points, threads, is_cosine=false, ranks=None))]
    fn new(
        py: Python<'_>,
        points: &Input,
        threads: usize,
        is_cosine: bool,
        ranks: Option<PyBuffer<u32>>,
    ) -> PyResult<Self> {
        if points.0.rows() >= 1 << 31 {
            return Err(
                Failure::new("InputError", "an index holds fewer than 2^31 points; use kestrel.knn").into()
            );
        }
        let ranks = ranks.map(|ranks| ranks.to_vec(py)).transpose()?;
        let build = |cancelled: &AtomicBool| Engine::build(&points.0, ranks, &|| cancelled.load(Relaxed));
        Ok(Self { engine: on_threads(py, threads, build)?, is_cosine })
    }

    /// The type of [`Self::vectors`].
    #[getter]
    fn dtype(&self) -> &'static str {
        if self.engine.is_float64() { "float64" } else { "float32" }
    }

    /// The vectors of the rows from `start` up to `stop`, as they are searched.
    fn vectors<'py>(&self, py: Python<'py>, start: usize, stop: usize) -> PyResult<Bound<'py, PyByteArray>> {
        let size = self.engine.vector(0).len();
        PyByteArray::new_with(py, (stop - start) * size, |bytes| {
            bytes
                .chunks_exact_mut(size)
                .zip(start..)
                .for_each(|(out, row)| out.copy_from_slice(self.engine.vector(row)));
            Ok(())
        })
    }

    /// Fills matrices of `k` columns with the rows of each query's nearest points, and their distances. Without queries
    /// it does so for each point, which is among its own nearest only `with_self`. `observe` is given percentages.
    #[expect(clippy::too_many_arguments, reason = "they are Python's keywords")]
    #[pyo3(signature = (queries, k, rows, distances, threads, with_self=false, observe=None))]
    fn nearest(
        &self,
        py: Python<'_>,
        queries: Option<&Input>,
        k: usize,
        mut rows: PyBuffer<i64>,
        distances: Distances,
        threads: usize,
        with_self: bool,
        observe: Option<Py<PyAny>>,
    ) -> PyResult<()> {
        let (asked, rows) = ((queries.map(|queries| &queries.0), k, with_self), writable(&mut rows)?);
        let observer = Observer::new(observe);
        let outcome = match distances {
            Distances::Float32(mut buffer) => {
                let out = (rows, writable(&mut buffer)?, |distance| distance as f32);
                on_threads(py, threads, |cancelled| self.fill(asked, out, (&observer, cancelled)))
            }
            Distances::Float64(mut buffer) => {
                let out = (rows, writable(&mut buffer)?, |distance| distance);
                on_threads(py, threads, |cancelled| self.fill(asked, out, (&observer, cancelled)))
            }
        };
        observer.finish(outcome)
    }

    /// How many pairs [`Self::within`] would give.
    fn count_within(
        &self,
        py: Python<'_>,
        queries: Option<&Input>,
        runs: Vec<(u64, u64)>,
        limit_squared: f64,
        threads: usize,
    ) -> PyResult<usize> {
        let pairs = AtomicUsize::new(0);
        on_threads(py, threads, |cancelled| {
            let count = |_, near: &mut dyn Iterator<Item = _>| {
                pairs.fetch_add(near.count(), Relaxed);
                true
            };
            self.visit_within((queries, &runs, limit_squared), count, (&Observer::new(None), cancelled))
        })?;
        Ok(pairs.into_inner())
    }

    /// The points within a squared distance of some runs of the queries' rows, or else of the points' own: an int64 count
    /// for each of those, and an int64 row and a float32 distance for each pair. `None` if there are over `pairs_max`.
    #[expect(clippy::too_many_arguments, reason = "they are Python's keywords")]
    #[pyo3(signature = (queries, runs, limit_squared, pairs_max, threads, observe=None))]
    fn within<'py>(
        &self,
        py: Python<'py>,
        queries: Option<&Input>,
        runs: Vec<(u64, u64)>,
        limit_squared: f64,
        pairs_max: usize,
        threads: usize,
        observe: Option<Py<PyAny>>,
    ) -> PyResult<Option<[Bound<'py, PyByteArray>; 3]>> {
        let count = runs.iter().map(|(start, stop)| (stop - start) as usize).sum();
        let lists: Vec<OnceLock<Vec<(u32, f32)>>> = vec![OnceLock::new(); count];
        let (pairs, observer) = (AtomicUsize::new(0), Observer::new(observe));
        let outcome = on_threads(py, threads, |cancelled| {
            let keep = |query: usize, near: &mut dyn Iterator<Item = _>| {
                let mut list = Vec::with_capacity(near.size_hint().1.unwrap_or(0));
                list.extend(near);
                let length = lists[query].get_or_init(|| list).len();
                pairs.fetch_add(length, Relaxed) + length <= pairs_max
            };
            self.visit_within((queries, &runs, limit_squared), keep, (&observer, cancelled))
        });
        if !observer.finish(outcome)? {
            return Ok(None);
        }
        let (pairs, lists) =
            (pairs.into_inner(), lists.iter().map(|list| list.get().expect("each row was found")));
        Ok(Some([
            column(py, count, lists.clone().map(|list| (list.len() as i64).to_ne_bytes()))?,
            column(py, pairs, lists.clone().flatten().map(|pair| i64::from(pair.0).to_ne_bytes()))?,
            column(py, pairs, lists.flatten().map(|pair| pair.1.to_ne_bytes()))?,
        ]))
    }
}

fn column<const N: usize>(
    py: Python<'_>,
    count: usize,
    values: impl Iterator<Item = [u8; N]>,
) -> PyResult<Bound<'_, PyByteArray>> {
    PyByteArray::new_with(py, count * N, |bytes| {
        let out = bytes.as_chunks_mut().0;
        values.enumerate().for_each(|(at, value)| out[at] = value);
        Ok(())
    })
}

/// The names of the kernels that this processor can run, with the one in use first.
#[pyfunction]
pub fn kernels() -> Vec<&'static str> {
    let mut names: Vec<_> = Kernel::available().into_iter().map(Kernel::name).collect();
    names.sort_by_key(|&name| name != Kernel::chosen().name());
    names
}
