//! Handing a worker's only core from task to task.
//!
//! Left to the kernel, two tasks would share the core, finish together, and then wait for the network
//! together while it idles. Taking turns staggers them.

use std::sync::{Condvar, Mutex};

pub struct Turn {
    /// With several threads, a task has serial stretches that another may as well fill, and one of its
    /// threads may wait for the network while the rest compute. So they do not take turns.
    is_exclusive: bool,
    is_taken: Mutex<bool>,
    freed: Condvar,
}

/// Runs a step when it is dropped, on a panic too.
struct Then<F: Fn()>(F);

impl<F: Fn()> Drop for Then<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Turn {
    pub fn new(threads: usize) -> Self {
        Self { is_exclusive: threads == 1, is_taken: Mutex::new(false), freed: Condvar::new() }
    }

    pub fn with<T>(&self, compute: impl FnOnce() -> T) -> T {
        self.take();
        let _then = Then(|| self.give());
        compute()
    }

    /// Inside [`Self::with`], lets another task compute meanwhile.
    pub fn without<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.give();
        let _then = Then(|| self.take());
        wait()
    }

    fn take(&self) {
        let is_taken = self.freed.wait_while(self.is_taken.lock().unwrap(), |is_taken| *is_taken);
        *is_taken.unwrap() = self.is_exclusive;
    }

    fn give(&self) {
        *self.is_taken.lock().unwrap() = false;
        self.freed.notify_one();
    }
}
