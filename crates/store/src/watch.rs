//! Tells a disk that is stuck from one that is slow, by how long its oldest unfinished step has taken.
//!
//! A step is one call that moves little: a batch read or written, a name changed, a file synced. So work of
//! any length is waited for while its steps end.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::sync::{Arc, LazyLock, Mutex, Weak};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use crate::{ErrorKind, Result, StoreError, failpoint};

/// How often to look at a disk that is being waited for.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// No more than this is counted between two looks: if this process was paused, the disk must not take the blame.
const GAP_MAX: Duration = Duration::from_secs(1);
/// A write may queue behind those of other processes. While the device completes any, it gets this many times as long.
const BUSY_SLACK: u32 = 3;
/// And a sync gets as long again for each so many bytes of its file.
const SYNC_BYTES_PER_SLACK: u64 = 4 << 20;
/// Once one step is stuck, other work is waited for only this fraction of the limit.
const HASTE: u32 = 10;

/// The steps that this process has begun on one folder's disk, and not yet ended.
pub struct Watch {
    root: PathBuf,
    steps: Mutex<Steps>,
}

#[derive(Default)]
struct Steps {
    next_id: u64,
    unfinished: HashMap<u64, Step>,
    device: Option<Device>,
}

struct Step {
    /// How many times slower it ages while the device is writing.
    slack: u32,
    age: Duration,
    aged_at: Instant,
}

/// Ends its step when it is dropped.
pub struct Stepping<'a>(&'a Watch, u64);

impl Drop for Stepping<'_> {
    fn drop(&mut self) {
        self.0.steps.lock().unwrap().unfinished.remove(&self.1);
    }
}

impl Watch {
    /// The one watch that all users of that folder in this process share. It does not touch the disk.
    pub fn of(root: &Path) -> Arc<Self> {
        static WATCHES: LazyLock<Mutex<HashMap<PathBuf, Weak<Watch>>>> = LazyLock::new(Mutex::default);
        let root = std::path::absolute(root).unwrap_or_else(|_| root.to_owned());
        let mut watches = WATCHES.lock().unwrap();
        watches.get(&root).and_then(Weak::upgrade).unwrap_or_else(|| {
            watches.retain(|_, watch| watch.strong_count() > 0);
            let watch = Arc::new(Self { root: root.clone(), steps: Mutex::default() });
            watches.insert(root, Arc::downgrade(&watch));
            watch
        })
    }

    /// Learns which device is under the folder now.
    pub fn find_device(&self) {
        let _step = self.reading();
        let number = fs::metadata(&self.root).ok().map(|metadata| metadata.dev());
        let device = &mut self.steps.lock().unwrap().device;
        if device.as_ref().map(|device| device.number) != number {
            *device = number.map(|number| Device { number, sectors_written: None, wrote_at: None });
        }
    }

    pub(crate) fn reading(&self) -> Stepping<'_> {
        self.begin(1)
    }

    /// Begins a step that changes the disk, or waits for one that does.
    pub fn writing(&self) -> Stepping<'_> {
        self.begin(BUSY_SLACK)
    }

    pub(crate) fn syncing(&self, bytes: u64) -> Stepping<'_> {
        self.begin(BUSY_SLACK.saturating_add((bytes / SYNC_BYTES_PER_SLACK) as u32))
    }

    /// A failpoint that stands for the disk.
    pub(crate) fn failpoint(&self, point: &str) -> io::Result<()> {
        let _step = failpoint::are_enabled().then(|| self.reading());
        failpoint::hit(point)
    }

    fn begin(&self, slack: u32) -> Stepping<'_> {
        let mut steps = self.steps.lock().unwrap();
        steps.next_id += 1;
        let id = steps.next_id;
        steps.unfinished.insert(id, Step { slack, age: Duration::ZERO, aged_at: Instant::now() });
        Stepping(self, id)
    }

    /// The age of the oldest unfinished step. Steps age only while this is asked, about once a second or more.
    pub fn stalled_for(&self) -> Duration {
        let Steps { unfinished, device, .. } = &mut *self.steps.lock().unwrap();
        let is_late = unfinished.values().any(|step| step.age > LOOK_INTERVAL);
        let is_busy = is_late && device.as_mut().is_some_and(Device::is_writing);
        let now = Instant::now();
        let age = |step: &mut Step| {
            let gap = (now - std::mem::replace(&mut step.aged_at, now)).min(GAP_MAX);
            step.age += if is_busy { gap / step.slack } else { gap };
            step.age
        };
        unfinished.values_mut().map(age).max().unwrap_or_default()
    }

    /// Whether this process is waiting for the disk, and that has not been stuck for `limit`.
    pub fn is_moving(&self, limit: Duration) -> bool {
        let is_in_use = !self.steps.lock().unwrap().unfinished.is_empty();
        is_in_use && self.stalled_for() < limit
    }

    /// Fails if work that has `waited` so long for this disk should be given up.
    pub(crate) fn bear(&self, waited: Duration, limit: Duration) -> Result<()> {
        if self.stalled_for() >= limit && waited >= limit / HASTE { Err(stuck(limit)) } else { Ok(()) }
    }

    /// Does `work` on a thread of its own, which is left behind if the disk is stuck for `limit`.
    pub fn unless_stuck<T: Send + 'static>(
        &self,
        limit: Duration,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let ((sender, outcome), mut waited) = (sync_channel(1), Duration::ZERO);
        thread::Builder::new().name("store-disk".into()).spawn(move || drop(sender.send(work())))?;
        loop {
            match outcome.recv_timeout(LOOK_INTERVAL) {
                Ok(outcome) => return outcome,
                Err(RecvTimeoutError::Timeout) => waited += LOOK_INTERVAL,
                Err(error) => return Err(ErrorKind::Invalid.because(error)),
            }
            self.bear(waited, limit)?;
        }
    }
}

fn stuck(limit: Duration) -> StoreError {
    ErrorKind::Disk.because(format_args!("the disk has been stuck for {limit:.0?}"))
}

/// A block device, as the kernel counts its work.
struct Device {
    number: u64,
    sectors_written: Option<u64>,
    wrote_at: Option<Instant>,
}

impl Device {
    /// Whether it has lately completed a write, for any process. False if there is no telling.
    fn is_writing(&mut self) -> bool {
        const LATELY: Duration = Duration::from_secs(5);
        const SECTORS_WRITTEN_FIELD: usize = 6;
        let number = self.number as rustix::fs::Dev;
        let (major, minor) = (rustix::fs::major(number), rustix::fs::minor(number));
        let counts = fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).unwrap_or_default();
        let sectors =
            counts.split_whitespace().nth(SECTORS_WRITTEN_FIELD).and_then(|count| count.parse().ok());
        if std::mem::replace(&mut self.sectors_written, sectors).is_some_and(|before| Some(before) != sectors)
        {
            self.wrote_at = Some(Instant::now());
        }
        self.wrote_at.is_some_and(|when| when.elapsed() < LATELY)
    }
}
