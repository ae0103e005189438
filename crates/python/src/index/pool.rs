//! The threads of an index's searches. Starting them takes longer than a small search, so the last pool is kept.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;

use pyo3::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::call::{Failure, interruptible};

/// With the id of the process that started it. It is locked only under the GIL, so no fork finds it locked.
static IDLE: Mutex<Option<(u32, ThreadPool)>> = Mutex::new(None);

/// As [`interruptible`], on a rayon pool that no other call is using.
pub fn on_threads<T: Send>(
    py: Python<'_>,
    threads: usize,
    work: impl FnOnce(&AtomicBool) -> Result<T, Failure> + Send,
) -> PyResult<T> {
    let idle = || IDLE.lock().expect("nothing panics under it");
    let (process, mut last) = (std::process::id(), idle().take());
    // A forked child has none of its parent's threads, and must not wait to tell them to end.
    std::mem::forget(last.take_if(|(owner, _)| *owner != process));
    let pool = match last.filter(|(_, pool)| pool.current_num_threads() == threads) {
        Some((_, pool)) => pool,
        None => ThreadPoolBuilder::new()
            .num_threads(threads)
            .build()
            .map_err(|error| Failure::new("InputError", format!("{error}; ask for fewer threads")))?,
    };
    let outcome = interruptible(py, |cancelled| pool.install(|| work(cancelled)));
    *idle() = Some((process, pool));
    outcome
}
