//! When freed memory goes back to the system.
//!
//! Keeping it saves up to a tenth of the CPU time, since fresh pages must be faulted in and zeroed. But it can double
//! the resident size, so it is kept only while memory is plentiful. See `journal/designs/memory.md`.

use std::ffi::c_long;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use crate::fork;

/// How long a job in one process keeps freed memory. Large blocks stay four times as long.
const LOCAL_KEPT_MS: c_long = 1_000;
/// The share of its limit by which a process may grow before it stops keeping freed memory.
const PLENTIFUL_SHARE: f64 = 0.65;
/// A process is looked at often enough that, at this many bytes a second, it cannot fill its limit in between.
const GROWTH_RATE_MAX: f64 = 100e9;
/// Under a smaller limit no freed memory is kept. On a busy machine a look can come so late that it would fill the rest.
pub const AMPLE_BYTES: u64 = 640 << 20;

/// Keeps freed memory for `kept_ms` from now on, or if memory `is_short` returns it at once.
pub fn set_retention(kept_ms: c_long, is_short: bool) {
    if fork::is_child() {
        fork::set_system_retention(is_short);
        if is_short {
            fork::trim_system();
        }
        return;
    }
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, if is_short { 0 } else { kept_ms });
    mimalloc::collect(is_short);
}

/// Hands all freed memory back to the system, for work that goes on with another allocator.
#[pyo3::pyfunction]
pub fn release_freed_memory() {
    if fork::is_child() { fork::trim_system() } else { mimalloc::collect(true) }
}

/// Runs `work`, and keeps no freed memory if `limit_bytes` is small, or whenever the process has grown by a good part of it.
pub fn within<T>(limit_bytes: u64, work: impl FnOnce() -> T) -> T {
    let (is_small, mut shortage) = (limit_bytes < AMPLE_BYTES, Shortage(false));
    if is_small {
        shortage.set(true);
    }
    let threshold = resident_bytes() + (PLENTIFUL_SHARE * limit_bytes as f64) as u64;
    let period = Duration::from_secs_f64((limit_bytes as f64 / GROWTH_RATE_MAX).clamp(0.002, 1.0));
    std::thread::scope(|scope| {
        // Dropping the sender ends the watch, however the work ends.
        let (_working, ended) = channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(period) == Err(RecvTimeoutError::Timeout) {
                let is_short = is_small || resident_bytes() > threshold;
                if shortage.0 != is_short {
                    shortage.set(is_short);
                }
            }
            shortage.set(false);
        });
        work()
    })
}

/// Whether one job is short of memory. The allocator has one setting for the process, so it keeps none while any job is.
struct Shortage(bool);

impl Shortage {
    /// It takes no lock, which a child that was forked meanwhile would wait on for ever.
    fn set(&mut self, is_short: bool) {
        static SHORT_JOBS: AtomicIsize = AtomicIsize::new(0);
        let was_short = std::mem::replace(&mut self.0, is_short);
        SHORT_JOBS.fetch_add(isize::from(is_short) - isize::from(was_short), SeqCst);
        let _ = kestrel_store::failpoint::hit("allocator.after_count");
        // Another job may change the count meanwhile, and have its setting overwritten by this one.
        loop {
            let is_any_short = SHORT_JOBS.load(SeqCst) > 0;
            set_retention(LOCAL_KEPT_MS, is_any_short);
            if is_any_short == (SHORT_JOBS.load(SeqCst) > 0) {
                break;
            }
        }
    }
}

/// Zero where the system does not tell.
fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib = status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next()?.parse().ok());
    kib.unwrap_or(0u64) << 10
}
