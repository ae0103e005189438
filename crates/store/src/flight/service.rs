//! What a node does for each request, and for whom.

use std::collections::HashMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use arrow_flight::flight_service_server::FlightService;
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo, HandshakeRequest,
    HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use subtle::ConstantTimeEq;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tonic::transport::server::TlsConnectInfo;
use tonic::{Request, Response, Status, Streaming};

use super::background::DISK_THREADS_MAX;
use super::visitors::{Access, Visit, Visitors};
use super::wire::{self, Command, Get, Opening, Put};
use super::{Client, ServerConfig};
use crate::draft::Draft;
use crate::file::StoredFile;
use crate::frame::CHUNK_BYTES;
use crate::watch::LOOK_INTERVAL;
use crate::{Checksum, ErrorKind, Folder, Name, Result, Stat};

const UPLOADS_MAX: usize = 32;
/// The bytes that all downloads together may have read and not yet sent. Those who may only read have their own.
const SENDING_BYTES_MAX: usize = 256 << 20;
const READERS_SENDING_BYTES_MAX: usize = 128 << 20;
/// While other readers wait for those bytes, one that takes none of its own for this long loses its connection.
const UNREAD_MAX: Duration = Duration::from_secs(5);
const STALL_LIMIT_DEFAULT: Duration = Duration::from_secs(30);

/// What a node does for its callers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Gate {
    /// It can be repaired (copy, delete, verify, space), but vouches for nothing: its disk may be old.
    Closed,
    /// Its disk is failing. It changes nothing, and reads only for callers who know what checksum to expect.
    Salvage,
    /// Everything.
    Open,
}

/// Each kind of work has threads of its own, so that one that is stuck or abused leaves the others theirs.
#[derive(Clone, Copy, PartialEq)]
enum Lane {
    Read,
    Write,
    /// It may wait long for the disk or for a peer.
    Slow,
    /// It reads the folder of a neighbour, which may be on another disk.
    Relay,
    /// Whatever is asked with the token that may only read.
    Reader,
}

/// In the order of [`Lane`].
const LANE_THREADS: [usize; 5] = [12, 8, 16, 12, 8];
const _: () = {
    let [read, write, slow, relay, reader] = LANE_THREADS;
    assert!(read + write + slow + relay + reader <= DISK_THREADS_MAX);
};

/// Who has sent a request.
#[derive(Clone)]
struct Caller {
    access: Access,
    visit: Option<Arc<Visit>>,
}

impl Caller {
    fn of<T>(request: &Request<T>) -> Self {
        request.extensions().get().cloned().unwrap_or(Self { access: Access::None, visit: None })
    }

    fn may_write(&self) -> bool {
        self.access == Access::Write
    }

    /// See [`Visit::watch`].
    fn watch(&self) -> JoinSet<()> {
        self.visit.clone().map(Visit::watch).unwrap_or_default()
    }

    fn lane(&self, usual: Lane) -> Lane {
        if self.may_write() { usual } else { Lane::Reader }
    }
}

pub struct Node {
    pub folder: Folder,
    pub gate: Mutex<Gate>,
    pub stall_limit: Mutex<Duration>,
    pub visitors: Arc<Visitors>,
    pub requests: AtomicU64,
    pub errors: AtomicU64,
    pub denied: AtomicU64,
    config: ServerConfig,
    neighbours: HashMap<String, Folder>,
    /// Most nodes never copy, and need not keep its threads.
    client: OnceLock<Result<Client>>,
    lanes: [Arc<Semaphore>; 5],
    uploads: Semaphore,
    sending_bytes: Arc<Semaphore>,
    readers_sending_bytes: Arc<Semaphore>,
    /// A reader's answer is in memory before its size is known, so few are prepared at a time.
    readers_answers: Semaphore,
}

impl Node {
    pub fn new(folder: Folder, config: ServerConfig) -> Self {
        let (visitors, requests, errors, denied, client) = Default::default();
        let neighbours =
            config.neighbours.iter().map(|(node, root)| (node.clone(), folder.beside(root))).collect();
        Self {
            folder,
            gate: Mutex::new(Gate::Closed),
            stall_limit: Mutex::new(STALL_LIMIT_DEFAULT),
            visitors,
            requests,
            errors,
            denied,
            config,
            neighbours,
            client,
            lanes: LANE_THREADS.map(|threads| Arc::new(Semaphore::new(threads))),
            uploads: Semaphore::new(UPLOADS_MAX),
            sending_bytes: Arc::new(Semaphore::new(SENDING_BYTES_MAX)),
            readers_sending_bytes: Arc::new(Semaphore::new(READERS_SENDING_BYTES_MAX)),
            readers_answers: Semaphore::new(LANE_THREADS[Lane::Reader as usize]),
        }
    }

    /// Checks a request's headers, and notes in it what its token allows.
    pub fn admit(&self, mut request: Request<()>) -> std::result::Result<Request<()>, Status> {
        self.requests.fetch_add(1, Ordering::Relaxed);
        let header = |name| request.metadata().get(name).and_then(|value| value.to_str().ok()).unwrap_or("");
        let token = header("authorization").strip_prefix("Bearer ").unwrap_or("");
        let is = |secret: &str| !secret.is_empty() && bool::from(token.as_bytes().ct_eq(secret.as_bytes()));
        let ServerConfig { node, credentials, read_token, .. } = &self.config;
        let access = match (is(&credentials.token), is(read_token)) {
            (true, _) => Access::Write,
            (_, true) => Access::Read,
            _ => return Err(self.deny("the credential is missing, or is not this cluster's").into()),
        };
        let visit =
            request.extensions().get::<TlsConnectInfo<Arc<Visit>>>().map(|tls| Arc::clone(tls.get_ref()));
        visit.iter().for_each(|visit| self.visitors.recognise(visit, access));
        let version = header(wire::VERSION_HEADER);
        if version != wire::WIRE_VERSION {
            return Err(self.failed(ErrorKind::Version.because(format_args!(
                "the node speaks wire version {}, and the client {version:?}: run the same release on both",
                wire::WIRE_VERSION
            ))));
        }
        if header(wire::CLUSTER_HEADER) != credentials.cluster || header(wire::NODE_HEADER) != node {
            let found = format!("node {node} of cluster {} answers at that address", credentials.cluster);
            return Err(self.failed(ErrorKind::WrongPeer.because(found)));
        }
        request.extensions_mut().insert(Caller { access, visit });
        Ok(request)
    }

    fn deny(&self, reason: &str) -> crate::StoreError {
        self.denied.fetch_add(1, Ordering::Relaxed);
        ErrorKind::Denied.because(reason)
    }

    fn failed(&self, error: crate::StoreError) -> Status {
        self.errors.fetch_add(1, Ordering::Relaxed);
        error.into()
    }

    fn expect_writer(&self, caller: &Caller) -> Result<()> {
        if caller.may_write() { Ok(()) } else { Err(self.deny("the credential is read-only")) }
    }

    /// Passes if the gate is open, or is one of `others`.
    fn expect_gate(&self, others: &[Gate]) -> Result<()> {
        match *self.gate.lock().unwrap() {
            Gate::Open => Ok(()),
            gate if others.contains(&gate) => Ok(()),
            Gate::Closed => Err(ErrorKind::NotServing.because("the node has not yet reconciled its disk")),
            Gate::Salvage => Err(ErrorKind::NotServing.because("the node's disk is failing")),
        }
    }

    /// Keeps the disk off the threads that answer pings. A panic fails one request, and so does a stuck disk.
    async fn on_disk<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut done = pin!(async {
            // The permit goes with the thread, which outlives a request that is abandoned.
            let permit = Arc::clone(&self.lanes[lane as usize]).acquire_owned().await;
            let thread = tokio::task::spawn_blocking(move || (work(), permit).0);
            thread.await.map_err(|error| ErrorKind::Invalid.because(error))?
        });
        let mut waited = Duration::ZERO;
        loop {
            if let Ok(outcome) = tokio::time::timeout(LOOK_INTERVAL, &mut done).await {
                return outcome;
            }
            waited += LOOK_INTERVAL;
            let limit = *self.stall_limit.lock().unwrap();
            self.folder.watch().bear(waited, limit)?;
            if matches!(lane, Lane::Relay | Lane::Reader) {
                self.neighbours.values().try_for_each(|folder| folder.watch().bear(waited, limit))?;
            }
        }
    }

    fn folder_of(&self, holder: Option<String>) -> Result<&Folder> {
        let Some(holder) = holder.filter(|holder| *holder != self.config.node) else {
            return Ok(&self.folder);
        };
        let unknown = || ErrorKind::WrongPeer.because(format_args!("node {holder} is not of this host"));
        self.neighbours.get(&holder).ok_or_else(unknown)
    }

    fn get(self: &Arc<Self>, request: &Request<Ticket>) -> Result<Answers<FlightData>> {
        let Get { files, key, holders } = wire::decode_request(&request.get_ref().ticket)?;
        let is_checked = holders.is_empty() && files.iter().all(|(_, checksum)| checksum.is_some());
        self.expect_gate(if is_checked { &[Gate::Salvage] } else { &[] })?;
        // Only a job's shuffle files: batches and results come from a node that has reconciled its own disk.
        if key.is_none() && !holders.is_empty() {
            return Err(wire::invalid("a neighbour's files are served only by section"));
        }
        let (caller, is_relay) = (Caller::of(request), holders.iter().any(|node| *node != self.config.node));
        let lane = caller.lane(if is_relay { Lane::Relay } else { Lane::Read });
        let (files, holders) = (files.into_iter(), holders.into_iter());
        let sending = Sending { node: Arc::clone(self), caller, files, holders, key, open: None };
        // A step's bytes count as unsent until the next is asked for, which is when they have left.
        let steps = stream::try_unfold((sending, None), move |(mut sending, unsent)| async move {
            drop(unsent);
            let Some(bytes) = sending.next_step_bytes() else { return Result::Ok(None) };
            let node = Arc::clone(&sending.node);
            let budget =
                if sending.caller.may_write() { &node.sending_bytes } else { &node.readers_sending_bytes };
            let permit = Arc::clone(budget).acquire_many_owned(bytes as u32).await.ok();
            let step = move || Ok((sending.step(bytes), sending, permit));
            let (messages, sending, permit) = node.on_disk(lane, step).await?;
            let unsent = Unsent::new(permit, &sending.caller);
            Ok(Some((messages, (sending, Some(unsent)))))
        });
        Ok(steps
            .map_ok(|messages| stream::iter(messages).map(Ok))
            .map_err(Status::from)
            .try_flatten()
            .boxed())
    }

    async fn put(&self, request: Request<Streaming<FlightData>>) -> Result<Stat> {
        self.expect_writer(&Caller::of(&request))?;
        self.expect_gate(&[])?;
        let _watch = Caller::of(&request).watch();
        let _permit = self.uploads.acquire().await;
        let mut messages = request.into_inner();
        let mut next = async || messages.message().await?.ok_or_else(|| wire::invalid("a put ends early"));
        let first = next().await?;
        let descriptor = first.flight_descriptor.ok_or_else(|| wire::invalid("a put has no descriptor"))?;
        let Put { name, durability } = wire::decode_request(&descriptor.cmd)?;
        let folder = self.folder.clone();
        let mut draft =
            self.on_disk(Lane::Write, move || Draft::create(&folder, &name, &first.data_header)).await?;
        let checksum: Checksum = loop {
            let message = next().await?;
            if !wire::is_frame(&message) {
                break wire::decode_request(&message.app_metadata)?;
            }
            draft =
                self.on_disk(Lane::Write, move || draft.append(&message.try_into()?).map(|()| draft)).await?;
        };
        let publish = move || {
            let sealed = draft.seal()?;
            sealed.stat().expect(Some(checksum)).map_err(|_| wire::invalid("a put fails its checksum"))?;
            sealed.publish(durability)
        };
        self.on_disk(if durability == crate::Durability::Now { Lane::Slow } else { Lane::Write }, publish)
            .await
    }

    /// The answer is a `Result` too, so that a peer that a copy could not reach is not taken for this one.
    async fn act(self: &Arc<Self>, request: Request<Action>) -> Result<(Bytes, Option<Unsent>)> {
        let command: Command = wire::decode_request(&request.get_ref().body)?;
        let caller = Caller::of(&request);
        if matches!(command, Command::Confirm(_) | Command::Copy { .. } | Command::Delete(_)) {
            self.expect_writer(&caller)?;
        }
        let (other_gates, lane): (&[Gate], _) = match command {
            Command::Ping => return self.expect_gate(&[]).map(|()| (wire::encode(&Result::Ok(())), None)),
            Command::List(_) => (&[], Lane::Read),
            Command::Confirm(_) => (&[], Lane::Slow),
            Command::Space => (&[Gate::Closed, Gate::Salvage], Lane::Read),
            Command::Verify(_) | Command::Copy { .. } => (&[Gate::Closed], Lane::Slow),
            Command::Delete(_) => (&[Gate::Closed], Lane::Write),
            Command::FindRow { .. }
            | Command::FindIds { .. }
            | Command::ReadIds { .. }
            | Command::Scan { .. }
            | Command::ReadRows { .. } => (&[Gate::Salvage], Lane::Slow),
        };
        self.expect_gate(other_gates)?;
        let node = Arc::clone(self);
        let answer = self.on_disk(caller.lane(lane), move || Ok(perform(command, &node)));
        if caller.may_write() {
            return Ok((answer.await?, None));
        }
        let _turn = self.readers_answers.acquire().await;
        let answer = answer.await?;
        let bytes = answer.len().min(READERS_SENDING_BYTES_MAX) as u32;
        let permit = Arc::clone(&self.readers_sending_bytes).acquire_many_owned(bytes).await.ok();
        Ok((answer, Some(Unsent::new(permit, &caller))))
    }
}

fn perform(command: Command, node: &Node) -> Bytes {
    let folder = &node.folder;
    match command {
        Command::Ping => wire::encode(&Result::Ok(())),
        Command::Space => wire::encode(&folder.space()),
        Command::List(under) => wire::encode(&folder.list(under.as_ref())),
        Command::Verify(name) => wire::encode(&folder.verify(&name)),
        Command::FindRow { files, id } => wire::encode(&folder.find_row(&files, id)),
        Command::ReadRows { file, positions } => wire::encode(&folder.read_rows(&file, &positions)),
        Command::FindIds { file, ids } => wire::encode(&folder.find_ids(&file, ids)),
        Command::ReadIds { file, runs } => wire::encode(&folder.read_ids(&file, &runs)),
        Command::Scan { files, scan } => wire::encode(&folder.scan(&files, &scan)),
        Command::Confirm(files) => wire::encode(&folder.confirm(&files)),
        Command::Copy { name, checksum, sources, durability } => {
            let client = node.client.get_or_init(|| Client::new(node.config.credentials.clone())).clone();
            wire::encode(
                &client.and_then(|client| client.pull(&sources, &name, checksum, folder, durability)),
            )
        }
        Command::Delete(names) => wire::encode(&names.iter().try_for_each(|name| folder.delete(name))),
    }
}

/// An answer's share of the bytes for sending, while it waits for its caller to take them.
struct Unsent {
    _permit: Option<OwnedSemaphorePermit>,
    /// They end the connection of a caller that has vanished, or that keeps others waiting.
    _watches: JoinSet<()>,
}

impl Unsent {
    fn new(permit: Option<OwnedSemaphorePermit>, caller: &Caller) -> Self {
        let reader = caller.visit.clone().filter(|_| !caller.may_write());
        let budget = permit.as_ref().map(|permit| Arc::clone(permit.semaphore()));
        let evict = |(visit, budget): (Arc<Visit>, Arc<Semaphore>)| async move {
            tokio::time::sleep(UNREAD_MAX).await;
            while budget.available_permits() > 0 {
                tokio::time::sleep(UNREAD_MAX).await;
            }
            visit.end();
        };
        let mut watches = caller.watch();
        reader.zip(budget).map(|reader| watches.spawn(evict(reader)));
        Self { _permit: permit, _watches: watches }
    }
}

/// How far a `DoGet` has come.
struct Sending {
    node: Arc<Node>,
    caller: Caller,
    files: std::vec::IntoIter<(Name, Option<Checksum>)>,
    holders: std::vec::IntoIter<String>,
    key: Option<u32>,
    /// The current file, and its batches that are still to go: never none.
    open: Option<(StoredFile, Range<usize>)>,
}

impl Sending {
    /// Many small sections make one step, to share a thread hand-over and a packet.
    fn next_step_bytes(&self) -> Option<usize> {
        match &self.open {
            Some((stored, left)) => {
                Some(stored.index.entries[left.start].stored_bytes().max(2 * CHUNK_BYTES))
            }
            None => (self.files.len() > 0).then_some(2 * CHUNK_BYTES),
        }
    }

    fn step(&mut self, mut budget: usize) -> Vec<FlightData> {
        /// What an opening is charged, so that a step over empty files ends too.
        const OPENING_BYTES: usize = 1024;
        let mut messages = Vec::new();
        loop {
            let cost =
                self.open.as_ref().map(|(stored, left)| stored.index.entries[left.start].stored_bytes());
            let Some(left) = budget.checked_sub(cost.unwrap_or(OPENING_BYTES)) else { return messages };
            budget = left;
            let Some(message) = self.next_message() else { return messages };
            messages.push(message.unwrap_or_else(|error| {
                self.node.errors.fetch_add(1, Ordering::Relaxed);
                wire::note(&Result::<Opening>::Err(error))
            }));
        }
    }

    fn next_message(&mut self) -> Option<Result<FlightData>> {
        if let Some((stored, left)) = self.open.take() {
            let frame = stored.frame(left.start);
            self.open = (frame.is_ok() && left.len() > 1).then(|| (stored, left.start + 1..left.end));
            return Some(frame.map(FlightData::from));
        }
        let (name, checksum) = self.files.next()?;
        let folder = self.node.folder_of(self.holders.next());
        Some(folder.and_then(|folder| folder.open_file(&name, checksum)).map(|stored| {
            let left = stored.index.select(self.key);
            let mut opening = wire::note(&Result::Ok(Opening { stat: stored.stat, frames: left.len() }));
            if !left.is_empty() || self.key.is_none() {
                opening.data_header = stored.index.schema_message.clone();
            }
            self.open = (!left.is_empty()).then_some((stored, left));
            opening
        }))
    }
}

pub struct Service(pub Arc<Node>);

type Answers<T> = BoxStream<'static, std::result::Result<T, Status>>;
type Reply<T> = std::result::Result<Response<T>, Status>;

fn unsupported<T>() -> Reply<T> {
    Err(Status::unimplemented("a Kestrel node offers only DoGet, DoPut and DoAction"))
}

#[tonic::async_trait]
impl FlightService for Service {
    type DoGetStream = Answers<FlightData>;
    type DoPutStream = Answers<PutResult>;
    type DoActionStream = Answers<arrow_flight::Result>;
    type DoExchangeStream = Answers<FlightData>;
    type HandshakeStream = Answers<HandshakeResponse>;
    type ListActionsStream = Answers<ActionType>;
    type ListFlightsStream = Answers<FlightInfo>;

    async fn do_get(&self, request: Request<Ticket>) -> Reply<Self::DoGetStream> {
        self.0.get(&request).map(Response::new).map_err(|error| self.0.failed(error))
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        let stat = self.0.put(request).await.map_err(|error| self.0.failed(error))?;
        Ok(Response::new(stream::iter([Ok(PutResult { app_metadata: wire::encode(&stat) })]).boxed()))
    }

    async fn do_action(&self, request: Request<Action>) -> Reply<Self::DoActionStream> {
        let (answer, unsent) = self.0.act(request).await.map_err(|error| self.0.failed(error))?;
        // A long listing would not fit in one message.
        let pieces: Vec<_> = answer.chunks(CHUNK_BYTES).map(|piece| answer.slice_ref(piece)).collect();
        let send = move |body| {
            let _until_the_last_has_left = &unsent;
            Ok(arrow_flight::Result { body })
        };
        Ok(Response::new(stream::iter(pieces).map(send).boxed()))
    }

    async fn do_exchange(&self, _: Request<Streaming<FlightData>>) -> Reply<Self::DoExchangeStream> {
        unsupported()
    }

    async fn handshake(&self, _: Request<Streaming<HandshakeRequest>>) -> Reply<Self::HandshakeStream> {
        unsupported()
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        unsupported()
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        unsupported()
    }

    async fn get_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        unsupported()
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        unsupported()
    }

    async fn get_schema(&self, _: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        unsupported()
    }
}
