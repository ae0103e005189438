//! Handing a worker's only core from task to task.
//!
//! Left to the kernel, two tasks would share the core, hold their memory at once, finish together, and
//! then wait for the network together while it idles. So a task fetches its input as soon as it
//! arrives, computes only in its turn, and gives the turn up whenever it waits for a peer.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex};
use std::time::Duration;

use kestrel_task::{Result, TaskError};

const CANCEL_POLL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Core {
    is_taken: Mutex<bool>,
    freed: Condvar,
}

/// One attempt's claim on the core. Taking it twice, or giving it twice, is harmless.
pub struct Turn<'a> {
    /// `None` with several threads: a task then has serial stretches that another may as well fill.
    core: Option<&'a Core>,
    is_held: AtomicBool,
}

impl<'a> Turn<'a> {
    pub fn new(core: &'a Core, threads: usize) -> Self {
        Self { core: (threads == 1).then_some(core), is_held: AtomicBool::new(false) }
    }

    pub fn is_held(&self) -> bool {
        self.is_held.load(Ordering::Relaxed)
    }

    pub fn take(&self, stop: &AtomicBool) -> Result<()> {
        let Some(core) = self.core.filter(|_| !self.is_held()) else { return Ok(()) };
        let mut is_taken = core.is_taken.lock().unwrap();
        while *is_taken {
            if stop.load(Ordering::Relaxed) {
                return Err(TaskError::Cancelled);
            }
            is_taken = core.freed.wait_timeout(is_taken, CANCEL_POLL).unwrap().0;
        }
        *is_taken = true;
        self.is_held.store(true, Ordering::Relaxed);
        Ok(())
    }

    pub fn give(&self) {
        if let Some(core) = self.core.filter(|_| self.is_held.swap(false, Ordering::Relaxed)) {
            *core.is_taken.lock().unwrap() = false;
            core.freed.notify_one();
        }
    }
}
