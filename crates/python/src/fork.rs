//! What lets a process fork while its other threads are in the engine. The child has none of them, so it must never
//! wait for something that one of them had begun. See `journal/bugs/forked-beside-a-job.md`.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
#[cfg(target_os = "linux")]
use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use mimalloc::MiMalloc;
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use pyo3::types::IntoPyDict;

/// Set before `fork` returns to the child, which has one thread then, and never cleared.
static IS_CHILD: AtomicBool = AtomicBool::new(false);
/// Python lists a thread that it did not start under a lock that it takes without the GIL. In 3.11 a child waits for that lock.
static ATTACHING: Gate = Gate::new();
/// When glibc reuses a stack, it frees the last thread's variables before it forgets them. A child would free them again.
static STARTING: Gate = Gate::new();

/// Keeps a short step and a fork apart. Unlike a lock, it can be reset in the child.
///
/// Neither side waits for ever. Other hooks run while it is closed, and one of them may wait for a whole job.
struct Gate {
    /// How many threads may be in the step.
    inside: AtomicUsize,
    /// How many threads are about to fork.
    forking: AtomicUsize,
}

impl Gate {
    const POLL_INTERVAL: Duration = Duration::from_micros(100);
    /// Two seconds at least. They are counted, so that a process that was paused does not give up at once.
    const POLLS_MAX: u32 = 20_000;

    const fn new() -> Self {
        Self { inside: AtomicUsize::new(0), forking: AtomicUsize::new(0) }
    }

    /// Returns once no fork is under way, or has opened the gate to one that takes too long.
    fn enter(&self) {
        for _ in 0..Self::POLLS_MAX {
            self.inside.fetch_add(1, SeqCst);
            if self.forking.load(SeqCst) == 0 {
                return;
            }
            self.leave();
            std::thread::sleep(Self::POLL_INTERVAL);
        }
        self.forking.store(0, SeqCst);
        self.inside.fetch_add(1, SeqCst);
    }

    fn leave(&self) {
        self.inside.fetch_sub(1, SeqCst);
    }

    /// Returns once no thread is in the step. None enters it until `open`.
    fn close(&self) {
        self.forking.fetch_add(1, SeqCst);
        for _ in (0..Self::POLLS_MAX).take_while(|_| self.inside.load(SeqCst) > 0) {
            std::thread::sleep(Self::POLL_INTERVAL);
        }
    }

    fn open(&self) {
        // A fork that began before the hooks were registered has not closed it, and `enter` may have opened it.
        let _ = self.forking.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1));
    }

    fn reset(&self) {
        self.inside.store(0, SeqCst);
        self.forking.store(0, SeqCst);
    }
}

/// Has every later fork take the steps of this module.
pub fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    extern "C" fn before() {
        STARTING.close();
    }
    extern "C" fn in_parent() {
        STARTING.open();
    }
    extern "C" fn in_child() {
        IS_CHILD.store(true, SeqCst);
        STARTING.reset();
        ATTACHING.reset();
        // At 2, mimalloc does not tidy its heaps when the process exits.
        mimalloc::option_set(mimalloc::sys::mi_option_destroy_on_exit, 2);
    }
    // SAFETY: the handlers neither allocate nor lock, and Python never unloads an extension.
    let code = unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
    if code != 0 {
        return Err(PyOSError::new_err((code, "cannot register a handler for forks")));
    }
    // A thread that attaches needs the GIL to finish, which only Python's own hooks may release.
    let hooks = [
        ("before", wrap_pyfunction!(stop_attaching, module)?),
        ("after_in_parent", wrap_pyfunction!(resume_attaching, module)?),
    ];
    let py = module.py();
    py.import("os")?.call_method("register_at_fork", (), Some(&hooks.into_py_dict(py)?)).map(drop)
}

#[pyfunction]
fn stop_attaching(py: Python<'_>) {
    py.detach(|| ATTACHING.close());
}

#[pyfunction]
fn resume_attaching() {
    ATTACHING.open();
}

/// `Python::attach`, for a thread that Python did not start and that does not hold the GIL.
pub fn attach<T>(work: impl FnOnce(Python<'_>) -> T) -> T {
    ATTACHING.enter();
    Python::attach(|py| {
        ATTACHING.leave();
        work(py)
    })
}

#[cfg(target_os = "linux")]
type Pointer = *mut c_void;

/// The linker puts this in the place of `pthread_create` throughout the engine, Rayon and Tokio included: see `build.rs`.
#[cfg(target_os = "linux")]
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_pthread_create(
    thread: Pointer,
    options: Pointer,
    run: Pointer,
    argument: Pointer,
) -> c_int {
    unsafe extern "C" {
        fn __real_pthread_create(thread: Pointer, options: Pointer, run: Pointer, argument: Pointer)
        -> c_int;
    }
    STARTING.enter();
    // SAFETY: the arguments are the caller's own.
    let code = unsafe { __real_pthread_create(thread, options, run, argument) };
    STARTING.leave();
    code
}

/// Whether this process was forked from one that had loaded the engine, and so uses the system's allocator.
#[inline]
pub fn is_child() -> bool {
    IS_CHILD.load(Relaxed)
}

/// mimalloc, or in a forked child the system's allocator.
///
/// A fork can catch a thread halfway through a change to mimalloc's heaps, so a child leaves those as they are. It never
/// frees the blocks that it inherited, whose pages it shares with its parent.
pub struct Allocator;

fn is_inherited(block: *mut u8) -> bool {
    // SAFETY: this takes any address. It reads one entry of a table, which is fixed for as long as a block there lives.
    unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: a block is only ever given back to the allocator that made it, under the caller's own guarantees.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if is_child() { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { if is_child() { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) } }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !is_child() {
            unsafe { MiMalloc.dealloc(block, layout) }
        } else if !is_inherited(block) {
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if !is_child() {
            return unsafe { MiMalloc.realloc(block, layout, size) };
        }
        if !is_inherited(block) {
            return unsafe { System.realloc(block, layout, size) };
        }
        // SAFETY: the caller vouches for the new layout, and both blocks hold the bytes that are copied.
        unsafe {
            let moved = System.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
            }
            moved
        }
    }
}

/// Has the system's allocator return large blocks as they are freed if memory `is_short`, and otherwise keep them.
#[cfg_attr(not(target_env = "gnu"), expect(unused_variables))]
pub fn set_system_retention(is_short: bool) {
    // The two ends of the range within which glibc moves these limits by itself.
    let bytes = if is_short { 128 << 10 } else { 32 << 20 };
    #[cfg(target_env = "gnu")]
    // SAFETY: any thread may call this at any time.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * bytes);
    }
}

/// Hands back what the system's allocator has kept.
pub fn trim_system() {
    #[cfg(target_env = "gnu")]
    // SAFETY: any thread may call this at any time.
    unsafe {
        libc::malloc_trim(0);
    }
}
