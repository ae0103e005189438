//! The addresses behind peers' names.
//!
//! The name service may be slow or down while every peer is well: a resolver gives a dead server five seconds before it
//! asks the next, which is longer than a peer may be silent. So lookups run on threads of their own, a name's first one
//! does not count against its peer, and the last answer stands until there is a new one.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, process, thread};

use tokio::sync::watch;
use tokio::time::timeout_at;

/// How long calls wait for a name's first lookup before their own limits begin. Outlasts two dead name servers.
const FIRST_LOOKUP_WAIT: Duration = Duration::from_secs(12);
/// How long a later lookup may take before the last answer is dialled. The peer may have a new address.
const LATER_LOOKUP_WAIT: Duration = Duration::from_millis(250);

/// What is known of every `host:port` that has been called.
#[derive(Default)]
pub struct Resolver {
    names: Mutex<HashMap<String, Arc<Resolution>>>,
}

impl Resolver {
    /// The one that this process's clients share. A forked child gets its own, and waits for no lock of its parent's.
    pub fn shared() -> Arc<Self> {
        static SHARED: Mutex<Option<(u32, Arc<Resolver>)>> = Mutex::new(None);
        let Ok(mut shared) = SHARED.try_lock() else { return Arc::default() };
        std::mem::forget(shared.take_if(|(owner, _)| *owner != process::id()));
        Arc::clone(&shared.get_or_insert_with(|| (process::id(), Arc::default())).1)
    }

    pub fn resolution(&self, name: &str) -> Arc<Resolution> {
        let mut names = self.names.lock().unwrap();
        let new =
            || Resolution { name: name.to_owned(), asked_at: Instant::now(), state: Default::default() };
        Arc::clone(names.entry(name.to_owned()).or_insert_with(|| Arc::new(new())))
    }
}

/// The lookups of one `host:port`, of which one runs at a time.
pub struct Resolution {
    name: String,
    asked_at: Instant,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// The last addresses found, or the last error if none ever were. `None` until the first lookup has ended.
    answer: Option<Result<Vec<SocketAddr>, String>>,
    /// When the lookup that is running began.
    running_since: Option<Instant>,
}

impl Resolution {
    /// Completes once the name's first lookup has ended, or has had its time.
    pub async fn first_lookup(self: &Arc<Self>) {
        if self.name.parse::<SocketAddr>().is_err() && self.state.borrow().answer.is_none() {
            let began = self.begin_lookup();
            let _ = timeout_at((self.asked_at + FIRST_LOOKUP_WAIT).into(), self.end_of_lookup(began)).await;
        }
    }

    /// Where to connect now.
    pub async fn addresses(self: &Arc<Self>) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = self.name.parse() {
            return Ok(vec![address]);
        }
        let began = self.begin_lookup();
        let _ = timeout_at((began + LATER_LOOKUP_WAIT).into(), self.end_of_lookup(began)).await;
        if !matches!(self.state.borrow().answer, Some(Ok(_))) {
            self.end_of_lookup(began).await;
        }
        self.state.borrow().answer.clone().expect("a lookup has ended").map_err(io::Error::other)
    }

    /// Begins a lookup unless one is running, and returns when that began.
    fn begin_lookup(self: &Arc<Self>) -> Instant {
        let mut began = Instant::now();
        let is_new = self.state.send_if_modified(|state| {
            let is_new = state.running_since.is_none();
            began = *state.running_since.get_or_insert(began);
            is_new
        });
        let this = Arc::clone(self);
        let look_up = move || this.end_lookup(this.name.to_socket_addrs().map(Vec::from_iter));
        if is_new && let Err(error) = thread::Builder::new().name("name-lookup".into()).spawn(look_up) {
            self.end_lookup(Err(error));
        }
        began
    }

    fn end_lookup(&self, found: io::Result<Vec<SocketAddr>>) {
        self.state.send_modify(|state| {
            state.running_since = None;
            if found.is_ok() || !matches!(state.answer, Some(Ok(_))) {
                state.answer = Some(found.map_err(|error| error.to_string()));
            }
        });
    }

    async fn end_of_lookup(&self, began: Instant) {
        let _ = self.state.subscribe().wait_for(|state| state.running_since != Some(began)).await;
    }
}
