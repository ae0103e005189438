//! Handing a worker's only core from task to task.
//!
//! Left to the kernel, two tasks would share the core, hold their memory at once, finish together, and
//! then wait for the network together while it idles. So a task fetches its input as soon as it
//! arrives, computes only in its turn, and gives the turn up whenever it waits for a peer's points or mail.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use kestrel_task::{Result, TaskError};

const CANCEL_POLL: Duration = Duration::from_millis(20);

pub struct Core {
    /// With several threads nobody waits: a task then has serial stretches that another may as well fill.
    is_exclusive: bool,
    usage: Mutex<Usage>,
    freed: Condvar,
}

struct Usage {
    holders: u32,
    /// How long it had been held by anyone at `since`.
    held: Duration,
    since: Instant,
}

impl Usage {
    fn bring_up_to_date(&mut self) {
        let since = std::mem::replace(&mut self.since, Instant::now());
        if self.holders > 0 {
            self.held += self.since - since;
        }
    }
}

impl Core {
    pub fn new(threads: usize) -> Self {
        let usage = Mutex::new(Usage { holders: 0, held: Duration::ZERO, since: Instant::now() });
        Self { is_exclusive: threads == 1, usage, freed: Condvar::new() }
    }

    /// For how long, in all, some task has had its turn.
    pub fn held(&self) -> Duration {
        let mut usage = self.usage.lock().unwrap();
        usage.bring_up_to_date();
        usage.held
    }
}

/// One attempt's claim on the core. Taking it twice, or giving it twice, is harmless.
pub struct Turn<'a> {
    core: &'a Core,
    is_held: AtomicBool,
}

impl<'a> Turn<'a> {
    pub fn new(core: &'a Core) -> Self {
        Self { core, is_held: AtomicBool::new(false) }
    }

    pub fn is_held(&self) -> bool {
        self.is_held.load(Ordering::Relaxed)
    }

    pub fn take(&self, stop: &AtomicBool) -> Result<()> {
        let mut usage = self.core.usage.lock().unwrap();
        while self.core.is_exclusive && usage.holders > 0 && !self.is_held() {
            if stop.load(Ordering::Relaxed) {
                return Err(TaskError::Cancelled);
            }
            usage = self.core.freed.wait_timeout(usage, CANCEL_POLL).unwrap().0;
        }
        usage.bring_up_to_date();
        usage.holders += u32::from(!self.is_held.swap(true, Ordering::Relaxed));
        Ok(())
    }

    pub fn give(&self) {
        let mut usage = self.core.usage.lock().unwrap();
        usage.bring_up_to_date();
        usage.holders -= u32::from(self.is_held.swap(false, Ordering::Relaxed));
        self.core.freed.notify_one();
    }
}
