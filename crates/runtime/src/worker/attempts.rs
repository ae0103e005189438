//! Which attempts are running, and which are no longer wanted.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use kestrel_scheduler::protocol::AttemptId;

/// A cancel can overtake its attempt only by the few calls that are queued at this worker.
const CANCELS_KEPT: usize = 1024;

type Key = (String, AttemptId);

#[derive(Default)]
pub struct Attempts(Mutex<State>);

#[derive(Default)]
struct State {
    running: Vec<(Key, Arc<AtomicBool>)>,
    cancelled: VecDeque<Key>,
}

/// An attempt counts as running until this is dropped.
pub struct Running<'a> {
    attempts: &'a Attempts,
    stop: Arc<AtomicBool>,
}

impl Attempts {
    pub fn begin(&self, folder: &str, attempt: AttemptId) -> Running<'_> {
        let (mut state, key) = (self.0.lock().unwrap(), (folder.to_owned(), attempt));
        let stop = Arc::new(AtomicBool::new(state.cancelled.contains(&key)));
        state.running.push((key, Arc::clone(&stop)));
        Running { attempts: self, stop }
    }

    pub fn is_idle(&self) -> bool {
        self.0.lock().unwrap().running.is_empty()
    }

    pub fn cancel(&self, folder: &str, attempt: Option<AttemptId>) {
        let mut state = self.0.lock().unwrap();
        for ((its_folder, its_attempt), stop) in &state.running {
            if its_folder == folder && attempt.is_none_or(|attempt| attempt == *its_attempt) {
                stop.store(true, Ordering::Relaxed);
            }
        }
        if let Some(attempt) = attempt {
            state.cancelled.truncate(CANCELS_KEPT - 1);
            state.cancelled.push_front((folder.to_owned(), attempt));
        }
    }
}

impl Running<'_> {
    pub fn stop(&self) -> &AtomicBool {
        &self.stop
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.attempts.0.lock().unwrap().running.retain(|(_, stop)| !Arc::ptr_eq(stop, &self.stop));
    }
}
