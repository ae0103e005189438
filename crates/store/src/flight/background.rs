//! The few threads that move a client's or a server's bytes.

use std::time::Duration;
use std::{mem, process};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Handle, Runtime};

use super::Credentials;
use crate::Result;

pub const DISK_THREADS_MAX: usize = 56;

/// A runtime that can be dropped anywhere, even with a thread stuck on a disk.
pub struct Background {
    runtime: Option<Runtime>,
    /// The process that has its threads.
    owner: u32,
}

impl Background {
    pub fn start(name: &str, threads: usize) -> Result<Self> {
        // A thousand peers need more descriptors than the usual soft limit. If it cannot be raised,
        // the connection that fails will say so.
        let limit = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        Credentials::prefer_cheap_handshakes();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(threads.clamp(1, cores))
            .max_blocking_threads(DISK_THREADS_MAX)
            .thread_keep_alive(Duration::from_secs(2))
            .enable_all()
            .build()?;
        Ok(Self { runtime: Some(runtime), owner: process::id() })
    }

    /// Whether this is a forked child, in which nothing would run.
    pub fn is_inherited(&self) -> bool {
        self.owner != process::id()
    }

    pub fn get(&self) -> &Runtime {
        self.runtime.as_ref().expect("taken only by drop")
    }
}

impl Credentials {
    /// The default key exchange, P-384, costs a node with a thousand peers two seconds more than X25519.
    #[expect(deprecated, reason = "tonic's `tls-ring` uses this provider too")]
    pub fn prefer_cheap_handshakes() {
        let mut provider = rustls::crypto::ring::default_provider();
        provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
        // A provider that is there already works as well, only more slowly.
        let _ = provider.install_default();
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let Some(runtime) = self.runtime.take() else { return };
        // Waiting frees a server's port for its successor, but a runtime's own threads may not wait.
        if self.is_inherited() {
            mem::forget(runtime);
        } else if Handle::try_current().is_ok() {
            runtime.shutdown_background();
        } else {
            runtime.shutdown_timeout(Duration::from_secs(2));
        }
    }
}
