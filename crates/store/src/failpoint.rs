//! Named places where a test can hold, fail or kill a real process. See `tests/failpoints.md`.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, fs, io, process, thread};

use rustix::io::Errno;
use rustix::process::{Signal, kill_current_process_group};

static FOLDER: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| env::var_os("KESTREL_FAILPOINTS").filter(|path| !path.is_empty()).map(PathBuf::from));

pub(crate) fn are_enabled() -> bool {
    FOLDER.is_some()
}

/// Does what the file `$KESTREL_FAILPOINTS/point` says, if there is one.
pub fn hit(point: &str) -> io::Result<()> {
    let Some(folder) = FOLDER.as_ref() else { return Ok(()) };
    let armed = folder.join(point);
    let Ok(action) = fs::read_to_string(&armed) else { return Ok(()) };
    if let Some(action) = action.strip_prefix("always ") {
        return perform(action.trim(), &armed);
    }
    // The rename picks one winner among all threads and processes, and tells the test who it was.
    let claimed = folder.join(format!("{point}.{}", process::id()));
    match fs::rename(&armed, &claimed) {
        Ok(()) => perform(action.trim(), &claimed),
        Err(_) => Ok(()),
    }
}

fn perform(action: &str, file: &Path) -> io::Result<()> {
    match action {
        "" | "hold" => {
            while file.exists() {
                thread::sleep(Duration::from_millis(5));
            }
        }
        "crash" => kill_current_process_group(Signal::KILL)?,
        "error" => return Err(Errno::IO.into()),
        "enospc" => return Err(Errno::NOSPC.into()),
        _ => match action.strip_prefix("sleep ").and_then(|millis| millis.parse().ok()) {
            Some(millis) => thread::sleep(Duration::from_millis(millis)),
            None => return Err(io::Error::other(format!("unknown failpoint action {action:?}"))),
        },
    }
    Ok(())
}
