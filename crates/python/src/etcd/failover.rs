//! Sends each request to one member of etcd, and moves to another when that one stalls.
//!
//! A short timeout would mistake a slow disk for a dead member, and a long one would outlast a lease. So a
//! request may take long, but while it waits the members are asked for their status, which needs no disk.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use etcd_client::{Client, ConnectOptions, Error};
use futures::future::select_ok;
use tokio::time::{sleep, timeout};
use tonic::Code;

/// A member that answered this recently is taken to be well.
const FRESH: Duration = Duration::from_millis(1100);
/// A watch may go for this long on the word of other requests, such as renewals of a lease.
const WATCH_FRESH: Duration = Duration::from_millis(2200);
/// How often a waiting request looks at its member.
const PATIENCE: Duration = Duration::from_millis(250);
/// How long the member in use may stay silent before the others are asked.
const HEAD_START: Duration = Duration::from_millis(500);
const STAGGER: Duration = Duration::from_millis(40);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub enum Fault {
    /// No member with a leader answered, and the request was never sent.
    Unavailable(String),
    /// The request may or may not take effect.
    Unknown(String),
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
            Code::ResourceExhausted if message.contains("space") => Self::Rejected(message),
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

pub struct Members {
    urls: Vec<String>,
    options: ConnectOptions,
    clients: Mutex<Vec<Option<Client>>>,
    /// The route in use, and when it last worked.
    current: Mutex<(Route, Option<Instant>)>,
}

impl Members {
    pub fn new(urls: Vec<String>, options: ConnectOptions) -> Self {
        let clients = Mutex::new(vec![None; urls.len()]);
        Self { urls, options, clients, current: Mutex::new((Route { member: 0, term: 0 }, None)) }
    }

    pub async fn client(&self, member: usize) -> Result<Client, Error> {
        if let Some(client) = &self.clients.lock().unwrap()[member] {
            return Ok(client.clone());
        }
        let client = Client::connect([&self.urls[member]], Some(self.options.clone())).await?;
        Ok(self.clients.lock().unwrap()[member].get_or_insert(client).clone())
    }

    async fn probe(&self, member: usize) -> Result<Route, Fault> {
        let url = &self.urls[member];
        let asked = timeout(STATUS_TIMEOUT, async { self.client(member).await?.status().await }).await;
        match asked {
            Ok(Ok(status)) if status.leader() != 0 && !status.is_learner() => {
                Ok(Route { member, term: status.raft_term() })
            }
            Ok(Ok(_)) => Err(Fault::Unavailable(format!("{url} has no leader"))),
            Ok(Err(error)) => Err(match Fault::from(error) {
                Fault::Denied(reason) => Fault::Denied(reason),
                _ => Fault::Unavailable(format!("cannot connect to {url}")),
            }),
            Err(_) => {
                // After a partition, a new connection works long before TCP revives the old one.
                self.clients.lock().unwrap()[member] = None;
                Err(Fault::Unavailable(format!("{url} is silent")))
            }
        }
    }

    /// The route in use if it is fresh or still answers, and otherwise the first other one that does.
    async fn route(&self, fresh: Duration) -> Result<Route, Fault> {
        let (last, heard) = *self.current.lock().unwrap();
        if heard.is_some_and(|heard| heard.elapsed() < fresh) {
            return Ok(last);
        }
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
        let route = found.map_err(|fault| denial.lock().unwrap().take().unwrap_or(fault))?;
        *self.current.lock().unwrap() = (route, Some(Instant::now()));
        Ok(route)
    }

    /// Resolves once requests sent by `route` are no longer worth waiting for.
    async fn superseded(&self, route: Route, fresh: Duration) {
        loop {
            sleep(PATIENCE).await;
            if self.route(fresh).await.is_ok_and(|now| now != route) {
                return;
            }
        }
    }

    /// Resolves once a stream opened by `route` has gone deaf. Costs nothing while a lease is being renewed.
    pub async fn deaf(&self, route: Route) {
        self.superseded(route, WATCH_FRESH).await;
    }

    /// Sends one request, once.
    pub async fn send<T, F>(
        &self,
        limit: Duration,
        request: impl FnOnce(Client) -> F,
    ) -> Result<(T, Route), Fault>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let route = self.route(FRESH).await?;
        let outcome = tokio::select! {
            reply = request(self.client(route.member).await?) => reply.map_err(Fault::from),
            () = self.superseded(route, PATIENCE) => Err(Fault::Unknown("its member or leader changed".into())),
            () = sleep(limit) => Err(Fault::Unknown("the request timed out".into())),
        };
        let mut current = self.current.lock().unwrap();
        if current.0 == route {
            current.1 = (!matches!(outcome, Err(Fault::Unknown(_)))).then(Instant::now);
        }
        Ok((outcome?, route))
    }
}
