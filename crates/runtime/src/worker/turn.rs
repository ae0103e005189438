//! Handing a worker's only core from task to task, and admitting the threads that it borrows.
//!
//! Left to the kernel, two tasks would share the core, hold their memory at once, finish together, and
//! then wait for the network together while it idles. So a task fetches its input as soon as it
//! arrives, computes only in its turn, and gives the turn up whenever it waits for a peer's points or shuffle blocks.
//!
//! A task's pool has a thread for each core that its node could borrow from its host's other nodes. Those threads wait
//! until a loan covers them, so a long task grows as its neighbours fall idle. A thread that has joined stays until the
//! task ends, and meanwhile shares the host's cores with any lender that has work again.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use kestrel_task::{Result, TaskError};

const CANCEL_POLL: Duration = Duration::from_millis(20);

pub struct Core {
    /// With several threads nobody waits: a task then has serial stretches that another may as well fill.
    is_exclusive: bool,
    usage: Mutex<Usage>,
    changed: Condvar,
}

struct Usage {
    holders: u32,
    /// How long it had been held by anyone at `since`.
    held: Duration,
    since: Instant,
    loan: Loan,
}

/// The threads that a worker may use beyond its own.
#[derive(Default)]
pub struct Loan {
    pub threads: u32,
    /// The job that granted it, and when by that job's clock.
    pub folder: String,
    pub time: f64,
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
        let usage = Mutex::new(Usage {
            holders: 0,
            held: Duration::ZERO,
            since: Instant::now(),
            loan: Loan::default(),
        });
        Self { is_exclusive: threads == 1, usage, changed: Condvar::new() }
    }

    /// Replaces the loan, unless a later one has overtaken this.
    pub fn lend(&self, loan: Loan) {
        let mut usage = self.usage.lock().unwrap();
        if loan.folder != usage.loan.folder || loan.time >= usage.loan.time {
            usage.loan = loan;
            self.changed.notify_all();
        }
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
    is_over: AtomicBool,
}

impl<'a> Turn<'a> {
    pub fn new(core: &'a Core) -> Self {
        Self { core, is_held: AtomicBool::new(false), is_over: AtomicBool::new(false) }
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
            usage = self.core.changed.wait_timeout(usage, CANCEL_POLL).unwrap().0;
        }
        usage.bring_up_to_date();
        if !self.is_held.swap(true, Ordering::Relaxed) {
            usage.holders += 1;
            self.core.changed.notify_all();
        }
        Ok(())
    }

    /// Blocks the borrowed thread of this number until the attempt has its turn and a loan covers it, or has ended.
    pub fn admit(&self, number: u32) {
        let must_wait = |usage: &mut Usage| {
            !(self.is_over.load(Ordering::Relaxed) || self.is_held() && number < usage.loan.threads)
        };
        drop(self.core.changed.wait_while(self.core.usage.lock().unwrap(), must_wait));
    }

    /// Gives the turn up for good, and lets go the threads that were never admitted.
    pub fn end(&self) {
        self.is_over.store(true, Ordering::Relaxed);
        self.give();
    }

    pub fn give(&self) {
        let mut usage = self.core.usage.lock().unwrap();
        usage.bring_up_to_date();
        usage.holders -= u32::from(self.is_held.swap(false, Ordering::Relaxed));
        self.core.changed.notify_all();
    }
}
