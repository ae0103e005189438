//! Which attempts are running, and which are no longer wanted.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use kestrel_scheduler::protocol::{AttemptId, Receipt};
use kestrel_task::TaskId;

/// A cancel can overtake its attempt only by the few calls that are queued at this worker.
const CANCELS_KEPT: usize = 1024;

type Key = (String, AttemptId);

#[derive(Default)]
pub struct Attempts(Mutex<State>);

#[derive(Default)]
struct State {
    running: Vec<(Key, TaskId, Arc<AtomicBool>)>,
    /// Those that the latest coordinator has taken over, each with its receipt once it has ended.
    handed_over: HashMap<Key, Option<Receipt>>,
    cancelled: VecDeque<Key>,
    /// Those that were stopped together with the rest of their job, which may be resumed.
    suspended: VecDeque<Key>,
}

/// An attempt counts as running until this is dropped.
pub struct Running<'a> {
    attempts: &'a Attempts,
    stop: Arc<AtomicBool>,
}

impl Attempts {
    pub fn begin(&self, folder: &str, attempt: AttemptId, task: TaskId) -> Running<'_> {
        let (mut state, key) = (self.0.lock().unwrap(), (folder.to_owned(), attempt));
        let stop = Arc::new(AtomicBool::new(state.cancelled.contains(&key)));
        state.running.push((key, task, Arc::clone(&stop)));
        Running { attempts: self, stop }
    }

    pub fn hand_over(&self, folder: &str) -> Vec<(AttemptId, TaskId)> {
        let state = &mut *self.0.lock().unwrap();
        let wanted =
            || state.running.iter().filter(|(key, _, stop)| key.0 == folder && !stop.load(Ordering::Relaxed));
        state.handed_over = wanted().map(|(key, ..)| (key.clone(), None)).collect();
        wanted().map(|((_, attempt), task, _)| (*attempt, *task)).collect()
    }

    pub fn collect(&self, folder: &str, attempt: AttemptId) -> Option<Option<Receipt>> {
        self.0.lock().unwrap().handed_over.get(&(folder.to_owned(), attempt)).cloned()
    }

    pub fn is_idle(&self) -> bool {
        self.0.lock().unwrap().running.is_empty()
    }

    pub fn cancel(&self, folder: &str, attempt: Option<AttemptId>) {
        let state = &mut *self.0.lock().unwrap();
        for (key @ (its_folder, its_attempt), _, stop) in &state.running {
            if its_folder == folder && attempt.is_none_or(|attempt| attempt == *its_attempt) {
                stop.store(true, Ordering::Relaxed);
                if attempt.is_none() {
                    remember(&mut state.suspended, key.clone());
                }
            }
        }
        if let Some(attempt) = attempt {
            remember(&mut state.cancelled, (folder.to_owned(), attempt));
        }
    }

    pub fn is_suspended(&self, folder: &str, attempt: AttemptId) -> bool {
        self.0.lock().unwrap().suspended.contains(&(folder.to_owned(), attempt))
    }
}

fn remember(recent: &mut VecDeque<Key>, key: Key) {
    recent.truncate(CANCELS_KEPT - 1);
    recent.push_front(key);
}

impl Running<'_> {
    pub fn stop(&self) -> &AtomicBool {
        &self.stop
    }

    /// Leaves the receipt to be collected, if the attempt has been handed over.
    pub fn end(&self, receipt: &Receipt) {
        let state = &mut *self.attempts.0.lock().unwrap();
        for (key, ..) in state.running.extract_if(.., |(_, _, stop)| Arc::ptr_eq(stop, &self.stop)) {
            state.handed_over.entry(key).and_modify(|slot| *slot = Some(receipt.clone()));
        }
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.attempts.0.lock().unwrap().running.retain(|(_, _, stop)| !Arc::ptr_eq(stop, &self.stop));
    }
}
