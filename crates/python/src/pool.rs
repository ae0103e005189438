//! The threads of a search. Starting them takes longer than a small search, so the last pool is kept.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;

use kestrel_runtime::local::new_pool;
use pyo3::prelude::*;
use rayon::ThreadPool;

use crate::call::{Failure, interruptible_on};
use crate::floats::in_default_state;

/// With the id of the process that started it. It is locked only under the GIL, so no fork finds it locked.
static IDLE: Mutex<Option<(u32, ThreadPool)>> = Mutex::new(None);

/// Lends `work` a rayon pool that no other call is using.
pub fn with_kept_pool<T>(
    _gil: Python<'_>,
    threads: usize,
    work: impl FnOnce(&ThreadPool) -> PyResult<T>,
) -> PyResult<T> {
    let idle = || IDLE.lock().expect("nothing panics under it");
    let (process, mut last) = (std::process::id(), idle().take());
    // A forked child has none of its parent's threads, and must not wait to tell them to end.
    std::mem::forget(last.take_if(|(owner, _)| *owner != process));
    let pool = match last.filter(|(_, pool)| pool.current_num_threads() == threads) {
        Some((_, pool)) => pool,
        None => in_default_state(|| new_pool(threads)).map_err(Failure::from)?,
    };
    let outcome = work(&pool);
    *idle() = Some((process, pool));
    outcome
}

/// [`interruptible_on`] such a pool.
pub fn on_threads<T: Send>(
    py: Python<'_>,
    threads: usize,
    work: impl FnOnce(&AtomicBool) -> Result<T, Failure> + Send,
) -> PyResult<T> {
    with_kept_pool(py, threads, |pool| interruptible_on(py, Some(pool), work))
}
