//! Sends each request to one member of etcd, and moves to another when that one stalls.
//!
//! A short timeout would mistake a slow disk for a dead member, and a long one would outlast a lease. So a
//! request may take long, but while it waits the members are asked for their status, which needs no disk.
//!
//! A member whose disk is stuck still gives its status, and if it was the leader it still renews leases. So the
//! member in use is also asked, in the background, for a read that needs the quorum. It is left only for another
//! that answers that read first, so slow disks everywhere move no one.
//!
//! Thousands of clients do this for ever, so each request counts. See `journal/etcd-load.md`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};

use etcd_client::{Client, ConnectOptions, Error, StatusResponse};
use futures::future::select_ok;
use tokio::time::{sleep, timeout};
use tonic::Code;

/// A member that answered this recently is taken to be well.
pub const FRESH: Duration = Duration::from_millis(1100);
/// The same for watches and renewals, which are safe to repeat. Longer than the time between renewals.
pub const LAX_FRESH: Duration = Duration::from_millis(2900);
/// How often an open stream looks at its member.
const PATIENCE: Duration = Duration::from_millis(250);
/// How long the member in use may stay silent before the others are asked.
const HEAD_START: Duration = Duration::from_millis(500);
const STAGGER: Duration = Duration::from_millis(40);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// After a partition, a new connection works long before TCP revives the old one. But handshakes are the
/// last thing that an overloaded member needs, so a silent connection is kept for this long.
const REDIAL_AFTER: Duration = Duration::from_secs(8);
/// How long after one check of the member in use the next may begin.
const CHECK_PERIOD: Duration = Duration::from_secs(2);
/// How long that member has the check to itself. Longer than an election, in which no member can answer.
const CHECK_HEAD_START: Duration = Duration::from_millis(1500);
/// The key that a check reads. Whether it exists, or may be read, makes no difference.
const CHECK_KEY: &str = "/kestrel/check";

/// Sleeps until the last tick of the wall clock within `pause`, or for all of it if it holds none.
///
/// Waking costs etcd more than answering does, and reads that come together share one round of its quorum. So all
/// machines send their periodic requests on the same ticks. Clocks that differ only lose that saving.
pub async fn sleep_to_a_tick(pause: Duration) {
    let end = UNIX_EPOCH.elapsed().unwrap_or_default() + pause;
    let past_the_tick = Duration::from_nanos((end.as_nanos() % PATIENCE.as_nanos()) as u64);
    sleep(pause.checked_sub(past_the_tick).unwrap_or(pause)).await
}

/// Why a request failed, in the terms that decide whether it may be sent again.
#[derive(Clone, Debug)]
pub enum Fault {
    /// No member with a leader answered, and the request was never sent.
    Unavailable(String),
    /// The request may or may not take effect.
    Unknown(String),
    /// The client's certificate, or the member's, was refused.
    Denied(String),
    /// etcd understood the request, and said no.
    Rejected(String),
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        let Error::GRpcStatus(status) = &error else { return Self::Unknown(error.to_string()) };
        let message = status.message().to_owned();
        match status.code() {
            Code::Unauthenticated | Code::PermissionDenied => Self::Denied(message),
            Code::InvalidArgument | Code::NotFound | Code::FailedPrecondition | Code::OutOfRange => {
                Self::Rejected(message)
            }
            // A full database, or a request over the limit. The code also stands for "too many requests".
            Code::ResourceExhausted if message.contains("space") || message.contains("larger than max") => {
                Self::Rejected(message)
            }
            _ if format!("{status:?}").contains("Certificate") => Self::Denied(message),
            _ => Self::Unknown(message),
        }
    }
}

/// A member, and the term of the leader that it follows. A request dies with either.
#[derive(Clone, Copy, PartialEq)]
pub struct Route {
    member: usize,
    term: u64,
}

#[derive(Clone, Default)]
struct Link {
    client: Option<Client>,
    /// When the oldest probe that is still unanswered was sent.
    silent_since: Option<Instant>,
}

/// The members of one etcd cluster, and which of them is in use.
pub struct Members {
    urls: Vec<String>,
    options: ConnectOptions,
    links: Mutex<Vec<Link>>,
    /// The route in use, and when it last worked.
    current: Mutex<(Route, Option<Instant>)>,
    /// Held during a search for a route, so that all the waiting requests share one. Keeps its failure.
    search: tokio::sync::Mutex<Option<(Instant, Fault)>>,
    /// Held during a check of the member in use. Keeps when the last one began.
    checked: Arc<tokio::sync::Mutex<Option<Instant>>>,
    /// The id of the etcd cluster that last answered a probe. A restore from a backup changes it.
    pub cluster_id: AtomicU64,
}

impl Members {
    /// Connects to none of them yet.
    pub fn new(urls: Vec<String>, options: ConnectOptions) -> Self {
        let links = Mutex::new(vec![Link::default(); urls.len()]);
        let current = Mutex::new((Route { member: 0, term: 0 }, None));
        Self {
            urls,
            options,
            links,
            current,
            search: None.into(),
            checked: Arc::default(),
            cluster_id: 0.into(),
        }
    }

    /// The same members, with none of the connections.
    pub fn unconnected(&self) -> Self {
        Self::new(self.urls.clone(), self.options.clone())
    }

    async fn client(&self, member: usize) -> Result<Client, Error> {
        if let Some(client) = &self.links.lock().unwrap()[member].client {
            return Ok(client.clone());
        }
        let client = Client::connect([&self.urls[member]], Some(self.options.clone())).await?;
        Ok(self.links.lock().unwrap()[member].client.get_or_insert(client).clone())
    }

    /// None if the member is silent for `limit`.
    pub async fn status(&self, member: usize, limit: Duration) -> Option<Result<StatusResponse, Error>> {
        {
            let link = &mut self.links.lock().unwrap()[member];
            if link.silent_since.is_some_and(|since| since.elapsed() > REDIAL_AFTER) {
                *link = Link::default();
            }
            link.silent_since.get_or_insert_with(Instant::now);
        }
        let reply = timeout(limit, async { self.client(member).await?.status().await }).await.ok()?;
        self.links.lock().unwrap()[member].silent_since = None;
        Some(reply)
    }

    async fn probe(&self, member: usize) -> Result<Route, Fault> {
        let url = &self.urls[member];
        match self.status(member, STATUS_TIMEOUT).await {
            Some(Ok(status)) if status.leader() != 0 && !status.is_learner() => {
                self.cluster_id.store(status.header().map_or(0, |h| h.cluster_id()), Ordering::Relaxed);
                Ok(Route { member, term: status.raft_term() })
            }
            Some(Ok(_)) => Err(Fault::Unavailable(format!("{url} has no leader"))),
            Some(Err(error)) => Err(match Fault::from(error) {
                Fault::Denied(reason) => Fault::Denied(reason),
                _ => Fault::Unavailable(format!("cannot connect to {url}")),
            }),
            None => Err(Fault::Unavailable(format!("{url} is silent"))),
        }
    }

    fn recent_route(&self, fresh: Duration) -> Option<Route> {
        let (route, heard) = *self.current.lock().unwrap();
        heard.is_some_and(|heard| heard.elapsed() < fresh).then_some(route)
    }

    /// A route to use now. Starts a check of its member, if one is due.
    async fn route(self: &Arc<Self>, fresh: Duration) -> Result<Route, Fault> {
        let route = self.answering_route(fresh).await?;
        if self.urls.len() > 1
            && let Ok(mut checked) = self.checked.clone().try_lock_owned()
            && checked.is_none_or(|began| began.elapsed() > CHECK_PERIOD)
        {
            *checked = Some(Instant::now());
            let members = self.clone();
            tokio::spawn(async move {
                let _ = timeout(REQUEST_TIMEOUT, members.leave_if_stuck(route.member)).await;
                drop(checked);
            });
        }
        Ok(route)
    }

    /// Ends when `member` answers a read that needs the quorum, or when another has, and has taken its place.
    async fn leave_if_stuck(&self, member: usize) {
        let read = |member| async move { self.client(member).await?.get(CHECK_KEY, None).await };
        let rivals = (0..self.urls.len()).filter(|&other| other != member).map(|other| {
            Box::pin(async move {
                sleep(CHECK_HEAD_START).await;
                read(other).await?;
                sleep(PATIENCE).await; // If all were waiting for the same thing, `member` answers now too.
                self.probe(other).await
            })
        });
        tokio::select! {
            reply = read(member) => {
                // That shows more than a probe would, so a client that only watches needs none.
                let mut current = self.current.lock().unwrap();
                if let Some(header) = reply.as_ref().ok().and_then(|reply| reply.header())
                    && current.0 == (Route { member, term: header.raft_term() })
                    && header.cluster_id() == self.cluster_id.load(Ordering::Relaxed)
                {
                    current.1 = Some(Instant::now());
                }
            }
            Ok((route, _)) = select_ok(rivals) => {
                // After any search, which would put the stuck member back.
                let _search = self.search.lock().await;
                let mut current = self.current.lock().unwrap();
                if current.0.member == member {
                    *current = (route, Some(Instant::now()));
                }
            }
        }
    }

    /// The route in use if it worked within `fresh`, and otherwise the outcome of a search.
    async fn answering_route(&self, fresh: Duration) -> Result<Route, Fault> {
        if let Some(route) = self.recent_route(fresh) {
            return Ok(route);
        }
        let asked = Instant::now();
        let mut failure = self.search.lock().await;
        if let Some(route) = self.recent_route(fresh) {
            return Ok(route);
        }
        if let Some((_, fault)) = failure.as_ref().filter(|(ended, _)| *ended > asked) {
            return Err(fault.clone());
        }
        let route =
            self.find_route().await.inspect_err(|fault| *failure = Some((Instant::now(), fault.clone())))?;
        *self.current.lock().unwrap() = (route, Some(Instant::now()));
        Ok(route)
    }

    /// The member in use if it still answers, and otherwise the first other one that does.
    async fn find_route(&self) -> Result<Route, Fault> {
        let last = self.current.lock().unwrap().0;
        let first_failed = tokio::sync::Notify::new();
        let denial = Mutex::new(None);
        let probes = (0..self.urls.len()).map(|rank| {
            let (first_failed, denial) = (&first_failed, &denial);
            let failed = first_failed.notified();
            Box::pin(async move {
                if rank > 0 {
                    let _ = timeout(HEAD_START, failed).await;
                    sleep(STAGGER * (rank as u32 - 1)).await;
                }
                let outcome = self.probe((last.member + rank) % self.urls.len()).await;
                if let Err(Fault::Denied(reason)) = &outcome {
                    *denial.lock().unwrap() = Some(Fault::Denied(reason.clone()));
                }
                if rank == 0 && outcome.is_err() {
                    first_failed.notify_waiters();
                }
                outcome
            })
        });
        let found = select_ok(probes).await.map(|(route, _)| route);
        found.map_err(|fault| denial.lock().unwrap().take().unwrap_or(fault))
    }

    /// Resolves once a request sent by `route` is no longer worth waiting for.
    async fn superseded(self: &Arc<Self>, route: Route, pause: Duration) {
        loop {
            sleep(pause).await;
            if self.route(pause).await.is_ok_and(|now| now != route) {
                return;
            }
        }
    }

    /// Resolves once a stream opened by `route` may have gone deaf. Free while a lease is being renewed.
    pub async fn deaf(self: &Arc<Self>, route: Route) {
        loop {
            sleep_to_a_tick(PATIENCE).await;
            if self.route(LAX_FRESH).await.is_ok_and(|now| now.member != route.member) {
                return;
            }
        }
    }

    /// Sends one request, once. `fresh` is how recently its member must have been heard from.
    pub async fn send<T, F>(
        self: &Arc<Self>,
        fresh: Duration,
        request: impl FnOnce(Client, Route) -> F,
    ) -> Result<(T, Route), Fault>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let route = self.route(fresh).await?;
        let outcome = tokio::select! {
            reply = request(self.client(route.member).await?, route) => reply.map_err(Fault::from),
            // Lax requests look seldom: thousands of them wait together, just when etcd has least time.
            () = self.superseded(route, fresh / 4) => Err(Fault::Unknown("its member or leader changed".into())),
            () = sleep(REQUEST_TIMEOUT) => Err(Fault::Unknown("the request timed out".into())),
        };
        let mut current = self.current.lock().unwrap();
        if current.0 == route {
            current.1 = (!matches!(outcome, Err(Fault::Unknown(_)))).then(Instant::now);
        }
        Ok((outcome?, route))
    }
}
