//! Bounds the connections of callers who may not write, so that they cannot use up a node's descriptors or memory.
//!
//! A newcomer never waits for room, or idle sockets could keep everyone out. It displaces the oldest connection
//! of its kind from the address that has the most, so a flood from one machine displaces only itself.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::task::AtomicWaker;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinSet;

use super::connection::Counted;

/// Strangers, and readers too, may have this many connections, or a quarter of the descriptors if that is less.
/// Every other node may connect in the same instant, and is a stranger until its first request.
const CONNECTIONS_MAX: u64 = 4096;
/// Any of what readers have sent on their open connections may still be in memory, as requests that never end.
/// Beyond this much, the one that has sent the most must connect again.
const READERS_SENT_BYTES_MAX: u64 = 64 << 20;
/// That is checked each time a connection has sent this much more.
const SENT_BYTES_PER_CHECK: u64 = 16 << 10;
/// A caller pings while its call is open, so one that sends nothing for this long has vanished.
const SILENT_SECONDS_MAX: u32 = 60;

/// What a caller has shown that it may do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    None,
    Read,
    Write,
}

/// One connection.
pub struct Visit {
    id: u64,
    address: IpAddr,
    sent_bytes: AtomicU64,
    may_write: AtomicBool,
    is_ended: AtomicBool,
    task: AtomicWaker,
}

impl Visit {
    /// Closes the connection, with all its calls.
    pub fn end(&self) {
        self.is_ended.store(true, Ordering::SeqCst);
        self.task.wake();
    }

    /// Until the result is dropped, closes the connection if its caller vanishes. That frees what its calls hold.
    /// It counts short sleeps, so that a pause of this process is not held against the caller.
    pub fn watch(self: Arc<Self>) -> JoinSet<()> {
        JoinSet::from_iter([async move {
            let (mut heard, mut silent_seconds) = (0, 0);
            while silent_seconds < SILENT_SECONDS_MAX {
                tokio::time::sleep(Duration::from_secs(1)).await;
                let before = std::mem::replace(&mut heard, self.sent_bytes.load(Ordering::Relaxed));
                silent_seconds = if heard == before { silent_seconds + 1 } else { 0 };
            }
            self.end();
        }])
    }
}

/// The connections of one kind, oldest first.
type Crowd = BTreeMap<u64, Arc<Visit>>;

/// The connections that have shown no token, and those that have shown only the one for reading.
#[derive(Default)]
pub struct Visitors {
    next_id: AtomicU64,
    strangers_and_readers: Mutex<(Crowd, Crowd)>,
}

impl Visitors {
    pub fn receive(self: &Arc<Self>, socket: Counted, address: IpAddr) -> Socket {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (sent_bytes, may_write, is_ended, task) = Default::default();
        let visit = Arc::new(Visit { id, address, sent_bytes, may_write, is_ended, task });
        join(&mut self.strangers_and_readers.lock().unwrap().0, Arc::clone(&visit));
        Socket { socket, visit, visitors: Arc::clone(self) }
    }

    /// Notes what a request on that connection has shown.
    pub fn recognise(&self, visit: &Visit, access: Access) {
        let (strangers, readers) = &mut *self.strangers_and_readers.lock().unwrap();
        match access {
            Access::None => {}
            Access::Read => strangers.remove(&visit.id).into_iter().for_each(|visit| join(readers, visit)),
            Access::Write => {
                visit.may_write.store(true, Ordering::Relaxed);
                strangers.remove(&visit.id);
                readers.remove(&visit.id);
            }
        }
    }

    fn hear(&self, visit: &Visit, bytes: u64) {
        let before = visit.sent_bytes.fetch_add(bytes, Ordering::Relaxed);
        let is_due = before / SENT_BYTES_PER_CHECK != (before + bytes) / SENT_BYTES_PER_CHECK;
        if is_due && !visit.may_write.load(Ordering::Relaxed) {
            let readers = &mut self.strangers_and_readers.lock().unwrap().1;
            let sent = |visit: &Arc<Visit>| visit.sent_bytes.load(Ordering::Relaxed);
            if readers.values().map(sent).sum::<u64>() > READERS_SENT_BYTES_MAX {
                let loudest = readers.values().max_by_key(|visit| sent(visit)).map(|visit| visit.id);
                loudest.and_then(|id| readers.remove(&id)).inspect(|visit| visit.end());
            }
        }
    }
}

fn join(crowd: &mut Crowd, newcomer: Arc<Visit>) {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    if crowd.len() as u64 >= CONNECTIONS_MAX.min(descriptors / 4) {
        let mut counts = HashMap::<IpAddr, usize>::new();
        crowd.values().for_each(|visit| *counts.entry(visit.address).or_default() += 1);
        let most = counts.values().max();
        let oldest = crowd.values().find(|visit| counts.get(&visit.address) == most).map(|visit| visit.id);
        oldest.and_then(|id| crowd.remove(&id)).inspect(|visit| visit.end());
    }
    crowd.insert(newcomer.id, newcomer);
}

/// A server's socket, which fails once its visit has been ended.
pub struct Socket {
    socket: Counted,
    visit: Arc<Visit>,
    visitors: Arc<Visitors>,
}

impl Socket {
    fn open(self: Pin<&mut Self>, cx: &Context<'_>) -> io::Result<Pin<&mut Counted>> {
        self.visit.task.register(cx.waker());
        if self.visit.is_ended.load(Ordering::SeqCst) {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        Ok(Pin::new(&mut self.get_mut().socket))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let (strangers, readers) = &mut *self.visitors.strangers_and_readers.lock().unwrap();
        strangers.remove(&self.visit.id);
        readers.remove(&self.visit.id);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = out.filled().len();
        let polled = self.as_mut().open(cx)?.poll_read(cx, out);
        self.visitors.hear(&self.visit, (out.filled().len() - before) as u64);
        polled
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.open(cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.open(cx)?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.open(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.open(cx)?.poll_shutdown(cx)
    }
}

impl tonic::transport::server::Connected for Socket {
    type ConnectInfo = Arc<Visit>;

    fn connect_info(&self) -> Arc<Visit> {
        Arc::clone(&self.visit)
    }
}
