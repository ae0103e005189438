//! The state of the processor's floating-point unit, on which every margin's proof rests.
//!
//! A caller may have set its thread to flush subnormals to zero, as PyTorch and libraries built with `-ffast-math` do,
//! or to round in another direction. A new thread inherits that. So all work, and every start of a thread, happens in
//! the default state.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ptr;

use pyo3::marker::Ungil;
use pyo3::prelude::*;

/// Room for a `fenv_t`, which takes 32 bytes on x86-64 and 8 on AArch64.
#[repr(C)]
struct State([u64; 8]);

/// `FE_DFL_ENV`, in glibc and in musl.
const DEFAULT: *const State = ptr::without_provenance(usize::MAX);

unsafe extern "C" {
    fn fegetenv(state: *mut State) -> c_int;
    fn fesetenv(state: *const State) -> c_int;
}

/// The thread is in the default state from the making of this until `restore`.
#[pyclass(frozen, module = "kestrel._native")]
pub struct DefaultFloats(State);

#[pymethods]
impl DefaultFloats {
    #[new]
    fn new() -> Self {
        let mut saved = State([0; 8]);
        // SAFETY: the first call has room to write to, and the second takes that very constant.
        unsafe {
            fegetenv(&mut saved);
            fesetenv(DEFAULT);
        }
        Self(saved)
    }

    /// Puts the caller's state back.
    fn restore(&self) {
        // SAFETY: `fegetenv` filled it.
        unsafe { fesetenv(&self.0) };
    }
}

/// Runs `work` in the default state.
pub fn in_default_state<T>(work: impl FnOnce() -> T) -> T {
    struct Restoring(DefaultFloats);
    impl Drop for Restoring {
        fn drop(&mut self) {
            self.0.restore();
        }
    }
    let _caller = Restoring(DefaultFloats::new());
    apart(work)
}

/// The compiler takes arithmetic to be free of state, and could otherwise move some across the change.
#[inline(never)]
fn apart<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// Runs `work` without the GIL, in the default state.
pub fn detached<T: Ungil>(py: Python<'_>, work: impl FnOnce() -> T + Ungil) -> T {
    in_default_state(|| py.detach(work))
}
