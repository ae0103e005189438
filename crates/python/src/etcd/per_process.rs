//! Values that rest on threads, which a forked child does not inherit.

use std::sync::{Arc, Mutex};
use std::{mem, process};

use pyo3::Python;

/// A value that each process makes for itself, on first use.
pub struct PerProcess<T>(Mutex<Option<(u32, Arc<T>)>>);

impl<T> PerProcess<T> {
    pub const fn empty() -> Self {
        Self(Mutex::new(None))
    }

    /// It takes the GIL's token because Python forks only under the GIL, and so never while this holds its lock.
    pub fn get(&self, _: Python<'_>, make: impl FnOnce() -> T) -> Arc<T> {
        let mut slot = self.0.lock().unwrap();
        Self::forget_inherited(&mut slot);
        slot.get_or_insert_with(|| (process::id(), Arc::new(make()))).1.clone()
    }

    /// Dropping the parent's value would wait for threads that are not there, or disturb the parent's sockets.
    fn forget_inherited(slot: &mut Option<(u32, Arc<T>)>) {
        mem::forget(slot.take_if(|(owner, _)| *owner != process::id()));
    }
}

impl<T> Drop for PerProcess<T> {
    fn drop(&mut self) {
        if let Ok(slot) = self.0.get_mut() {
            Self::forget_inherited(slot);
        }
    }
}
