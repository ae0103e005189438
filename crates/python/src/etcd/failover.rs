//! Sends each request to one member of etcd, and moves to another when that one stalls.
//!
//! A short timeout would mistake a slow disk for a dead member, and a long one would outlast a lease. So a
//! request may take long, but while it waits the members are asked for their status, which needs no disk.
//!
//! A member whose disk is stuck still gives its status, and if it was the leader it still renews leases. So the
//! member in use is also asked, in the background, for a read that needs the quorum. It is left only for another
//! that answers that read first, so slow disks everywhere move no one.
//!
//! Thousands of clients do this for ever, so each request counts. See `journal/designs/etcd-load.md`. And each that moves
//! costs etcd a handshake, new watches and repeated requests. So a client that has had slow answers asks less often,
//! and waits longer before it moves. See `journal/bugs/ingest-overloaded-etcd.md`, and [`Members::strain`].

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};

use etcd_client::{Client, ConnectOptions, Error, StatusResponse};
use futures::future::{join_all, select_ok};
use tokio::time::{sleep, timeout};
use tonic::Code;

/// A member that answered this recently is taken to be well.
pub const FRESH: Duration = Duration::from_millis(1100);
/// The same for watches and renewals, which are safe to repeat. Longer than the time between renewals.
const LAX_FRESH: Duration = Duration::from_millis(2900);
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
/// The most lag that is allowed for. A client must still leave a frozen member well within a lease of ten seconds.
const LAG_MAX: Duration = Duration::from_secs(1);
/// In this time, a slow answer comes to count for half.
const LAG_HALF_LIFE: Duration = Duration::from_secs(5);
/// The longest that watches and renewals go without a search for a route. A new leader starts every lease afresh.
const SEARCH_PAUSE_MAX: Duration = Duration::from_secs(2);
/// The lease for which these times were chosen. A large cluster has longer ones, and its clients ask less often.
const USUAL_LEASE: Duration = Duration::from_secs(10);
/// How long a member has to hash its database, and how long one that was outvoted is then avoided.
const HASH_TIMEOUT: Duration = Duration::from_secs(30);
const AVOID_FOR: Duration = Duration::from_secs(600);
/// The key that a check reads. Whether it exists, or may be read, makes no difference.
const CHECK_KEY: &str = "/kestrel/check";

/// A third of the time to spare, so that a check, a move and a renewal all fit in the lease.
fn leisure_within(lease: Duration) -> Duration {
    lease.saturating_sub(USUAL_LEASE) / 3
}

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
    /// etcd does not take the credential. One member alone cannot show that by a failed handshake: see [`verdict`].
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
            _ => Self::Unknown(message),
        }
    }
}

/// Why a probed member is of no use.
enum Unfit {
    /// Nothing answers at its address, as on a spare control host.
    Absent,
    Silent,
    /// It takes the credential, but follows no leader, or is avoided.
    Leaderless,
    /// It refuses the client's credential, or the client refuses its certificate.
    Untrusted,
}

impl Unfit {
    fn of(url: &str, error: Error) -> (Self, String) {
        let (details, cause) = (format!("{error:?}"), root_cause(&error));
        let is_handshake = details.contains("Certificate") || details.contains("AlertReceived");
        if is_handshake || matches!(Fault::from(error), Fault::Denied(_)) {
            (Self::Untrusted, format!("{url}: {cause}"))
        } else {
            (Self::Absent, format!("cannot connect to {url}"))
        }
    }
}

/// The last cause of an error, which is the one that a person can use.
pub fn root_cause(error: &Error) -> String {
    let first: &dyn std::error::Error = match error {
        Error::GRpcStatus(status) => status,
        Error::TransportError(error) => error,
        other => other,
    };
    std::iter::successors(Some(first), |cause| cause.source()).last().unwrap_or(first).to_string()
}

/// The fault of a search in which every member failed.
///
/// One member that is not trusted may have a bad certificate of its own, and is then just a member that is down.
/// So the credential is blamed only if two refuse it, or the only one does, and none takes it.
fn verdict(failures: &[(Unfit, String)]) -> Fault {
    let count = |is_kind: fn(&Unfit) -> bool| failures.iter().filter(|(kind, _)| is_kind(kind)).count();
    let present = failures.iter().filter(|(kind, _)| !matches!(kind, Unfit::Absent));
    let mut reasons: Vec<&str> = present.map(|(_, reason)| reason.as_str()).collect();
    if reasons.is_empty() {
        reasons.extend(failures.last().map(|(_, reason)| reason.as_str()));
    }
    let is_refused = count(|kind| matches!(kind, Unfit::Untrusted)) >= failures.len().min(2)
        && count(|kind| matches!(kind, Unfit::Leaderless)) == 0;
    if is_refused { Fault::Denied(reasons.join("; ")) } else { Fault::Unavailable(reasons.join("; ")) }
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

/// The longest that one of the last answers took, and when the very last came.
///
/// Silence changes nothing. So an absent etcd is given no more time, and one that was overloaded no less.
#[derive(Default)]
struct Lag(Mutex<(Duration, Option<Instant>)>);

impl Lag {
    fn get(&self) -> Duration {
        self.0.lock().unwrap().0
    }

    /// Waits for `request`, and notes how long it took if it succeeds.
    async fn timing<T>(&self, request: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let sent = Instant::now();
        let reply = request.await?;
        let mut lag = self.0.lock().unwrap();
        let halvings = lag.1.map_or(0.0, |last| last.elapsed().div_duration_f64(LAG_HALF_LIFE).min(1.0));
        *lag = (lag.0.div_f64(halvings.exp2()).max(sent.elapsed()).min(LAG_MAX), Some(Instant::now()));
        Ok(reply)
    }
}

/// What one member makes of its keys, from its last compaction on.
#[derive(Clone, Copy)]
struct Hash {
    member: usize,
    /// Two addresses may lead to one member.
    id: u64,
    since: i64,
    value: u32,
}

/// Searches for a route that have failed one after another.
struct Outage {
    /// When the first of them ended, and the last.
    first: Instant,
    last: Instant,
    fault: Fault,
}

/// The members of one etcd cluster, and which of them is in use.
pub struct Members {
    urls: Vec<String>,
    options: ConnectOptions,
    links: Mutex<Vec<Link>>,
    /// The route in use, and when it last worked.
    current: Mutex<(Route, Option<Instant>)>,
    /// Held during a search for a route, so that all the waiting requests share one. Keeps its failure.
    search: tokio::sync::Mutex<Option<Outage>>,
    /// Held during a check of the member in use. Keeps when the last one began.
    checked: Arc<tokio::sync::Mutex<Option<Instant>>>,
    lag: Lag,
    /// The id of the member that was last outvoted, and when.
    outvoted: Mutex<Option<(u64, Instant)>>,
    /// How much longer than usual the member in use may go without a probe or a check, while no request waits.
    leisure: Mutex<Duration>,
    /// The id of the etcd cluster that last answered a probe. A restore from a backup changes it.
    pub cluster_id: AtomicU64,
}

impl Members {
    /// Connects to none of them yet. A member that fails will be left well within `lease`.
    pub fn new(urls: Vec<String>, options: ConnectOptions, lease: Duration) -> Self {
        let links = Mutex::new(vec![Link::default(); urls.len()]);
        let current = Mutex::new((Route { member: 0, term: 0 }, None));
        Self {
            urls,
            options,
            links,
            current,
            search: None.into(),
            checked: Arc::default(),
            lag: Lag::default(),
            outvoted: None.into(),
            leisure: leisure_within(lease).into(),
            cluster_id: 0.into(),
        }
    }

    /// The same members, with none of the connections.
    pub fn unconnected(&self) -> Self {
        Self {
            leisure: self.leisure().into(),
            ..Self::new(self.urls.clone(), self.options.clone(), USUAL_LEASE)
        }
    }

    /// Takes over what `other` knows of etcd's lag, and shares its connections to these members that are answering.
    pub fn learn_from(&self, other: &Self) {
        let (lag, links) = (*other.lag.0.lock().unwrap(), other.links.lock().unwrap().clone());
        *self.lag.0.lock().unwrap() = lag;
        for (url, link) in other.urls.iter().zip(links).filter(|(_, link)| link.silent_since.is_none()) {
            if let Some(member) = self.urls.iter().position(|own| own == url) {
                self.links.lock().unwrap()[member] = link;
            }
        }
    }

    /// The words for a member that runs but is of no use. Callers wait longer if they say that etcd seems overloaded.
    fn unready(&self, url: &str, how: &str) -> String {
        let cause = if self.lag.get() >= LAG_MAX / 2 { ", and seems overloaded" } else { "" };
        format!("{url} {how}{cause}")
    }

    fn leisure(&self) -> Duration {
        *self.leisure.lock().unwrap()
    }

    /// From now on, the client looks at its member often enough to keep a lease of this length.
    pub fn hasten_for(&self, lease: Duration) {
        let mut leisure = self.leisure.lock().unwrap();
        *leisure = leisure_within(lease).min(*leisure);
    }

    /// What [`FRESH`] is for watches and renewals.
    pub fn lax_fresh(&self) -> Duration {
        LAX_FRESH + self.leisure()
    }

    /// The part of its leisure that the client gives an etcd which answers slowly, even while a request waits.
    ///
    /// It puts off checks, probes, the turn of the other members and timeouts, since each of those adds to etcd's queue.
    /// Only slow *answers* raise it, so a member that was well is left no later for it. One that was slow and then
    /// falls silent is left up to two thirds of the leisure later, which the lease still allows.
    fn strain(&self) -> Duration {
        self.leisure().mul_f64(self.lag.get().div_duration_f64(LAG_MAX).powi(2))
    }

    fn request_timeout(&self) -> Duration {
        REQUEST_TIMEOUT + 3 * self.lag.get() + self.strain()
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
            if link
                .silent_since
                .is_some_and(|since| since.elapsed() > REDIAL_AFTER + self.leisure() + 24 * self.lag.get())
            {
                *link = Link::default();
            }
            link.silent_since.get_or_insert_with(Instant::now);
        }
        let ask = self.lag.timing(async { self.client(member).await?.status().await });
        let reply = timeout(limit, ask).await.ok()?;
        self.links.lock().unwrap()[member].silent_since = None;
        Some(reply)
    }

    async fn probe(&self, member: usize) -> Result<Route, (Unfit, String)> {
        let url = &self.urls[member];
        let limit = STATUS_TIMEOUT + (4 * self.lag.get()).max(self.leisure() / 4) + self.strain() / 2;
        match self.status(member, limit).await {
            Some(Ok(status)) if status.header().is_some_and(|header| self.avoids(header.member_id())) => {
                Err((Unfit::Leaderless, format!("{url} differs from the other members")))
            }
            Some(Ok(status)) if status.leader() != 0 && !status.is_learner() => {
                self.cluster_id.store(status.header().map_or(0, |h| h.cluster_id()), Ordering::Relaxed);
                Ok(Route { member, term: status.raft_term() })
            }
            Some(Ok(_)) => Err((Unfit::Leaderless, self.unready(url, "has no leader"))),
            Some(Err(error)) => Err(Unfit::of(url, error)),
            None => Err((Unfit::Silent, self.unready(url, "is silent"))),
        }
    }

    fn avoids(&self, id: u64) -> bool {
        self.outvoted.lock().unwrap().is_some_and(|(odd, since)| odd == id && since.elapsed() < AVOID_FOR)
    }

    /// Leaves the member in use if two others have the same database, and it has another. Returns whether it did.
    pub async fn leave_if_outvoted(&self) -> bool {
        let used = self.current.lock().unwrap().0.member;
        let Some((id, witness)) = self.witness_against(used).await else { return false };
        let Ok(route) = self.probe(witness).await else { return false };
        // After any search, which would put the member back.
        let _search = self.search.lock().await;
        *self.outvoted.lock().unwrap() = Some((id, Instant::now()));
        *self.current.lock().unwrap() = (route, Some(Instant::now()));
        true
    }

    /// The id of `suspect`, and one of two other members whose hashes agree with each other and not with its own.
    async fn witness_against(&self, suspect: usize) -> Option<(u64, usize)> {
        let revision_of = |member| async move {
            let read = async { self.client(member).await?.get(CHECK_KEY, None).await };
            Some((member, timeout(self.request_timeout(), read).await.ok()?.ok()?.header()?.revision()))
        };
        let reached: Vec<_> =
            join_all((0..self.urls.len()).map(revision_of)).await.into_iter().flatten().collect();
        let revision = reached.iter().map(|&(_, revision)| revision).min().filter(|_| reached.len() > 2)?;
        let hash_of = |&(member, _)| async move {
            let ask = async { self.client(member).await?.hash_kv(revision).await };
            let reply = timeout(HASH_TIMEOUT, ask).await.ok()?.ok()?;
            let id = reply.header()?.member_id();
            Some(Hash { member, id, since: reply.compact_version(), value: reply.hash() })
        };
        let mut hashes: Vec<_> = join_all(reached.iter().map(hash_of)).await.into_iter().flatten().collect();
        let own = *hashes.iter().find(|hash| hash.member == suspect)?;
        hashes.retain(|hash| hash.since == own.since && hash.value != own.value);
        let is_seconded =
            |hash: &&Hash| hashes.iter().any(|other| other.id != hash.id && other.value == hash.value);
        hashes.iter().find(is_seconded).map(|witness| (own.id, witness.member))
    }

    fn recent_route(&self, fresh: Duration) -> Option<Route> {
        let (route, heard) = *self.current.lock().unwrap();
        heard.is_some_and(|heard| heard.elapsed() < fresh + 3 * self.lag.get()).then_some(route)
    }

    /// A route to use now. Starts a check of its member, if one has been due for `leisure`.
    async fn route(self: &Arc<Self>, fresh: Duration, leisure: Duration) -> Result<Route, Fault> {
        let route = self.answering_route(fresh).await?;
        if self.urls.len() > 1
            && let Ok(mut checked) = self.checked.clone().try_lock_owned()
            && checked.is_none_or(|began| began.elapsed() > CHECK_PERIOD + leisure + 3 * self.lag.get())
        {
            *checked = Some(Instant::now());
            let members = self.clone();
            tokio::spawn(async move {
                let _ = timeout(members.request_timeout(), members.leave_if_stuck(route.member)).await;
                drop(checked);
            });
        }
        Ok(route)
    }

    /// Ends when `member` answers a read that needs the quorum, or when another has, and has taken its place.
    async fn leave_if_stuck(&self, member: usize) {
        let read =
            |member| self.lag.timing(async move { self.client(member).await?.get(CHECK_KEY, None).await });
        let rivals = (0..self.urls.len()).filter(|&other| other != member).map(|other| {
            Box::pin(async move {
                sleep(CHECK_HEAD_START + self.lag.get() + self.strain() / 2).await;
                read(other).await.map_err(drop)?;
                // If all were waiting for the same thing, `member` answers now too.
                sleep(PATIENCE + self.lag.get() + self.strain() / 8).await;
                self.probe(other).await.map_err(drop)
            })
        });
        tokio::select! {
            reply = read(member) => {
                // That shows more than a probe would, so a client that only watches needs none.
                let mut current = self.current.lock().unwrap();
                if let Some(header) = reply.as_ref().ok().and_then(|reply| reply.header())
                    && current.0.member == member
                    && current.0.term <= header.raft_term()
                    && header.cluster_id() == self.cluster_id.load(Ordering::Relaxed)
                {
                    *current = (Route { member, term: header.raft_term() }, Some(Instant::now()));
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
        if let Some(outage) = failure.as_ref() {
            // Thousands of clients that searched without a pause would leave the members no time for an election.
            let mut pause_max = self.leisure() / 4;
            if fresh >= self.lax_fresh() {
                pause_max += SEARCH_PAUSE_MAX;
            }
            let pause = (outage.last - outage.first + self.leisure() / 4) / 4 + self.lag.get();
            if outage.last > asked || outage.last.elapsed() < pause.min(pause_max) {
                return Err(outage.fault.clone());
            }
        }
        let found = self.find_route().await;
        let last = Instant::now();
        let first = failure.as_ref().map_or(last, |outage| outage.first);
        *failure = found.clone().err().map(|fault| Outage { first, last, fault });
        let route = found?;
        *self.current.lock().unwrap() = (route, Some(Instant::now()));
        Ok(route)
    }

    /// The member in use if it still answers, and otherwise the first other one that does.
    async fn find_route(&self) -> Result<Route, Fault> {
        let last = self.current.lock().unwrap().0;
        let first_failed = tokio::sync::Notify::new();
        let failures = Mutex::new(Vec::new());
        let head_start = HEAD_START + (2 * self.lag.get()).max(self.leisure() / 8) + self.strain() / 3;
        let probes = (0..self.urls.len()).map(|rank| {
            let (first_failed, failures) = (&first_failed, &failures);
            let failed = first_failed.notified();
            Box::pin(async move {
                if rank > 0 {
                    let _ = timeout(head_start, failed).await;
                    sleep(STAGGER * (rank as u32 - 1)).await;
                }
                let outcome = self.probe((last.member + rank) % self.urls.len()).await;
                if rank == 0 && outcome.is_err() {
                    first_failed.notify_waiters();
                }
                outcome.map_err(|failure| failures.lock().unwrap().push(failure))
            })
        });
        let found = select_ok(probes).await.map(|(route, _)| route);
        found.map_err(|()| verdict(&failures.lock().unwrap()))
    }

    /// A transaction that was `sent` by `route` has been answered, which needs the quorum. So it stands for a check.
    pub fn note_quorum(&self, route: Route, sent: Instant) {
        if self.current.lock().unwrap().0.member == route.member
            && let Ok(mut checked) = self.checked.try_lock()
        {
            *checked = checked.max(Some(sent));
        }
    }

    /// Takes note of the term in which a request by `route` was answered. Answers keep a route fresh, so a busy client
    /// sends no probe that would tell it of an election, and a request that died with the old leader would time out.
    pub fn note_term(&self, route: Route, term: u64) {
        let current = &mut self.current.lock().unwrap().0;
        if *current == route {
            current.term = term.max(route.term);
        }
    }

    /// Resolves once a request sent by `route` is no longer worth waiting for.
    async fn superseded(self: &Arc<Self>, route: Route, pause: Duration) {
        loop {
            sleep(pause + self.lag.get() + self.strain() / 3).await;
            if self.route(pause, self.strain()).await.is_ok_and(|now| now != route) {
                return;
            }
        }
    }

    /// Resolves once a request has waited too long. Slow answers that come meanwhile give it more time.
    async fn timed_out(&self) {
        let sent = Instant::now();
        while let Some(left) = self.request_timeout().checked_sub(sent.elapsed()) {
            sleep(left).await;
        }
    }

    /// Resolves once a stream opened by `route` may have gone deaf. Free while a lease is being renewed.
    pub async fn deaf(self: &Arc<Self>, route: Route) {
        loop {
            sleep_to_a_tick(PATIENCE).await;
            if self.route(self.lax_fresh(), self.leisure()).await.is_ok_and(|now| now.member != route.member)
            {
                return;
            }
        }
    }

    /// What [`FRESH`] is for a read. It is safe to repeat, so in a large cluster it is probed for only once it waits.
    pub fn fresh_for_reads(&self) -> Duration {
        FRESH + self.leisure()
    }

    /// Sends one request, once. `fresh` is how recently its member must have been heard from before it is sent, and
    /// a quarter of `vigilance` how recently while it waits.
    pub async fn send<T, F>(
        self: &Arc<Self>,
        fresh: Duration,
        vigilance: Duration,
        request: impl FnOnce(Client, Route) -> F,
    ) -> Result<(T, Route), Fault>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let route = self.route(fresh, self.leisure()).await?;
        let outcome = tokio::select! {
            reply = self.lag.timing(request(self.client(route.member).await?, route)) => reply.map_err(Fault::from),
            // Lax requests look seldom: thousands of them wait together, just when etcd has least time.
            () = self.superseded(route, vigilance / 4) => Err(Fault::Unknown("its member or leader changed".into())),
            () = self.timed_out() => Err(Fault::Unknown("the request timed out".into())),
        };
        let mut current = self.current.lock().unwrap();
        if current.0 == route {
            current.1 = (!matches!(outcome, Err(Fault::Unknown(_)))).then(Instant::now);
        }
        Ok((outcome?, route))
    }
}
