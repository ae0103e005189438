//! The version of an input file, so that all reads of it see the same bytes or fail.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::InputFile;
use crate::{Problem, TableError};

/// Two ticks of the slowest clock with which Linux stamps files.
const FINE_TICK: Duration = Duration::from_millis(20);
/// The same for a file system that keeps only whole seconds.
const COARSE_TICK: Duration = Duration::from_secs(2);

/// A file, and what its path named when the input was opened.
#[derive(Clone)]
pub struct Pin {
    pub file: Arc<InputFile>,
    version: Version,
}

#[derive(Clone, PartialEq)]
struct Version {
    device: u64,
    inode: u64,
    bytes: u64,
    modified: (i64, i64),
    /// The inode's time of change, which a writer cannot set back as it can `modified`.
    changed: (i64, i64),
}

impl Version {
    fn of(path: &Path) -> std::io::Result<Self> {
        // Opening makes an NFS client ask the server, where a `stat` may be answered from its cache.
        let status = fs::File::open(path)?.metadata()?;
        Ok(Self {
            device: status.dev(),
            inode: status.ino(),
            bytes: status.len(),
            modified: (status.mtime(), status.mtime_nsec()),
            changed: (status.ctime(), status.ctime_nsec()),
        })
    }

    /// How much longer another write could be given this same time of change.
    fn ambiguous_for(&self) -> Duration {
        let (seconds, nanoseconds) = self.changed;
        let tick = if nanoseconds == 0 { COARSE_TICK } else { FINE_TICK };
        let changed = UNIX_EPOCH + Duration::new(seconds.max(0) as u64, nanoseconds as u32);
        (changed + tick).duration_since(SystemTime::now()).unwrap_or_default().min(tick)
    }
}

impl Pin {
    /// Pins each path to what it names now.
    pub fn all(files: Vec<InputFile>) -> Result<Vec<Self>, TableError> {
        let pin = |file: InputFile| match Version::of(&file.path) {
            Ok(version) => Ok(Self { file: Arc::new(file), version }),
            Err(error) => Err(Problem::from(error).in_file(file.path.display())),
        };
        files.into_iter().map(pin).collect()
    }

    /// If a file was written just now, waits until a further write would show.
    pub fn wait_for_clock_tick(pins: &[Self]) {
        std::thread::sleep(pins.iter().map(|pin| pin.version.ambiguous_for()).max().unwrap_or_default());
    }

    /// Call this after a read, even one that failed: a change is the likelier cause, and the one to report.
    pub fn check(&self) -> Result<(), TableError> {
        let problem = match Version::of(&self.file.path).map_err(Problem::from) {
            Ok(version) if version == self.version && !self.file.has_differed() => return Ok(()),
            Ok(_) | Err(Problem::Missing) => Problem::Changed,
            Err(problem) => problem,
        };
        Err(problem.in_file(self.file.path.display()))
    }
}
