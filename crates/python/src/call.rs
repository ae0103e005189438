//! The one way from Python into long-running Rust: without the GIL, honouring Ctrl-C, raising
//! the exceptions of `kestrel.errors`.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::Duration;

use kestrel_task::TaskError;
use pyo3::prelude::*;
use pyo3::types::PyType;
use rayon::ThreadPool;

use crate::floats::detached;

const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);

/// An exception of `kestrel.errors` that can be made without the GIL.
/// Each area of the bindings converts its own errors, with `From`.
#[derive(Debug)]
pub struct Failure {
    class: &'static str,
    message: String,
}

impl Failure {
    /// `class` is the name of an exception in `kestrel.errors`.
    pub fn new(class: &'static str, message: impl ToString) -> Self {
        Self { class, message: message.to_string() }
    }

    /// Reports a panic as a bug, with its message.
    pub fn from_panic(panic: &(dyn Any + Send)) -> Self {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Self::new("KestrelError", format!("a bug in Kestrel: {}", text.unwrap_or("panic")))
    }
}

impl From<Failure> for PyErr {
    fn from(Failure { class, message }: Failure) -> Self {
        Python::attach(|py| -> PyResult<PyErr> {
            let class = py.import("kestrel.errors")?.getattr(class)?.cast_into::<PyType>()?;
            Ok(PyErr::from_type(class, message))
        })
        .unwrap_or_else(|error| error)
    }
}

impl From<TaskError> for Failure {
    fn from(error: TaskError) -> Self {
        let class = match error {
            TaskError::BadInput(_) | TaskError::RepeatedId { .. } => "InputError",
            TaskError::Storage(_) | TaskError::Unreadable { .. } => "StorageError",
            TaskError::Malformed(_) | TaskError::Cancelled => "JobFailedError",
        };
        Self::new(class, error)
    }
}

/// Runs `work` on a thread of its own. On Ctrl-C its flag is raised, and once it has returned,
/// having cleaned up after itself, so is `KeyboardInterrupt`.
pub fn interruptible<T: Send>(
    py: Python<'_>,
    work: impl FnOnce(&AtomicBool) -> Result<T, Failure> + Send,
) -> PyResult<T> {
    interruptible_on(py, None, work)
}

/// As [`interruptible`], but on a thread of `pool` if there is one.
pub fn interruptible_on<T: Send>(
    py: Python<'_>,
    pool: Option<&ThreadPool>,
    work: impl FnOnce(&AtomicBool) -> Result<T, Failure> + Send,
) -> PyResult<T> {
    let cancelled = &AtomicBool::new(false);
    detached(py, || {
        let (sender, ended) = sync_channel(1);
        let run = move || drop(sender.send(catching(|| work(cancelled))));
        let watch = || {
            let mut signals = Ok(());
            loop {
                if let Ok(outcome) = ended.recv_timeout(SIGNAL_INTERVAL) {
                    return signals.map(|()| outcome);
                }
                signals = signals.and_then(|()| Python::attach(|py| py.check_signals()));
                cancelled.fetch_or(signals.is_err(), Ordering::Relaxed);
            }
        };
        let outcome = match pool {
            Some(pool) => pool.in_place_scope(|scope| {
                scope.spawn(|_| run());
                watch()
            }),
            None => thread::scope(|scope| {
                let (worker, outcome) = (scope.spawn(run), watch());
                worker.join().expect("its panics are caught");
                outcome
            }),
        };
        Ok(outcome??)
    })
}

/// Runs `work`, which cannot be cancelled, on this thread.
pub fn uninterrupted<T: Send>(
    py: Python<'_>,
    work: impl FnOnce() -> Result<T, Failure> + Send,
) -> PyResult<T> {
    Ok(detached(py, || catching(work))?)
}

fn catching<T>(work: impl FnOnce() -> Result<T, Failure>) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| Err(Failure::from_panic(&*panic)))
}
