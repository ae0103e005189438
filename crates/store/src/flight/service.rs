//! What a node does for each request, and for whom.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use arrow_flight::flight_service_server::FlightService;
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo, HandshakeRequest,
    HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use subtle::ConstantTimeEq;
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status, Streaming};

use super::background::DISK_THREADS_MAX;
use super::wire::{self, Command, Get, Opening, Put};
use super::{Client, ServerConfig};
use crate::draft::Draft;
use crate::file::StoredFile;
use crate::frame::CHUNK_BYTES;
use crate::{Checksum, ErrorKind, Folder, Name, Result, Stat};

/// Calls that may wait long for the disk or a peer get only some of the threads, so reads never starve.
const SLOW_CALLS_MAX: usize = DISK_THREADS_MAX * 2 / 3;
const UPLOADS_MAX: usize = 32;
/// The bytes that all downloads together may have read and not yet sent.
const SENDING_BYTES_MAX: usize = 256 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Access {
    Read,
    Write,
}

pub struct Node {
    pub folder: Folder,
    pub serving: AtomicBool,
    pub requests: AtomicU64,
    pub errors: AtomicU64,
    pub denied: AtomicU64,
    config: ServerConfig,
    neighbours: HashMap<String, Folder>,
    /// Most nodes never copy, and need not keep its threads.
    client: OnceLock<Result<Client>>,
    slow_calls: Arc<Semaphore>,
    uploads: Semaphore,
    sending_bytes: Arc<Semaphore>,
}

impl Node {
    pub fn new(folder: Folder, config: ServerConfig) -> Self {
        let (serving, requests, errors, denied, client) = Default::default();
        let slow_calls = Arc::new(Semaphore::new(SLOW_CALLS_MAX));
        let (uploads, sending_bytes) =
            (Semaphore::new(UPLOADS_MAX), Arc::new(Semaphore::new(SENDING_BYTES_MAX)));
        let neighbours =
            config.neighbours.iter().map(|(node, root)| (node.clone(), folder.beside(root))).collect();
        Self {
            folder,
            serving,
            requests,
            errors,
            denied,
            config,
            neighbours,
            client,
            slow_calls,
            uploads,
            sending_bytes,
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
        request.extensions_mut().insert(access);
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

    fn expect_writer<T>(&self, request: &Request<T>) -> Result<()> {
        let may_write = request.extensions().get() == Some(&Access::Write);
        if may_write { Ok(()) } else { Err(self.deny("the credential is read-only")) }
    }

    fn expect_serving(&self) -> Result<()> {
        let refusal = || ErrorKind::NotServing.because("the node has not yet reconciled its disk");
        if self.serving.load(Ordering::SeqCst) { Ok(()) } else { Err(refusal()) }
    }

    async fn slowly<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        // The permit goes with the thread, which outlives a request that is abandoned.
        let permit = Arc::clone(&self.slow_calls).acquire_owned().await;
        on_disk_thread(move || (work(), permit).0).await
    }

    fn folder_of(&self, holder: Option<String>) -> Result<&Folder> {
        let Some(holder) = holder.filter(|holder| *holder != self.config.node) else {
            return Ok(&self.folder);
        };
        let unknown = || ErrorKind::WrongPeer.because(format_args!("node {holder} is not of this host"));
        self.neighbours.get(&holder).ok_or_else(unknown)
    }

    fn get(self: &Arc<Self>, ticket: &Ticket) -> Result<Answers<FlightData>> {
        self.expect_serving()?;
        let Get { files, key, holders } = wire::decode_request(&ticket.ticket)?;
        // Only a job's shuffle files: batches and results come from a node that has reconciled its own disk.
        if key.is_none() && !holders.is_empty() {
            return Err(wire::invalid("a neighbour's files are served only by section"));
        }
        let (files, holders) = (files.into_iter(), holders.into_iter());
        let sending = Sending { node: Arc::clone(self), files, holders, key, open: None };
        // A step's permit is held until the next is asked for, which is when its bytes have left.
        let steps = stream::try_unfold((sending, None), |(mut sending, permit)| async move {
            drop(permit);
            let Some(bytes) = sending.next_step_bytes() else { return Result::Ok(None) };
            let permit = Arc::clone(&sending.node.sending_bytes).acquire_many_owned(bytes as u32).await.ok();
            on_disk_thread(move || Ok(Some((sending.step(bytes), (sending, permit))))).await
        });
        Ok(steps
            .map_ok(|messages| stream::iter(messages).map(Ok))
            .map_err(Status::from)
            .try_flatten()
            .boxed())
    }

    async fn put(&self, request: Request<Streaming<FlightData>>) -> Result<Stat> {
        self.expect_writer(&request)?;
        self.expect_serving()?;
        let _permit = self.uploads.acquire().await;
        let mut messages = request.into_inner();
        let mut next = async || messages.message().await?.ok_or_else(|| wire::invalid("a put ends early"));
        let first = next().await?;
        let descriptor = first.flight_descriptor.ok_or_else(|| wire::invalid("a put has no descriptor"))?;
        let Put { name, durability } = wire::decode_request(&descriptor.cmd)?;
        let folder = self.folder.clone();
        let mut draft = on_disk_thread(move || Draft::create(&folder, &name, &first.data_header)).await?;
        let checksum: Checksum = loop {
            let message = next().await?;
            if !wire::is_frame(&message) {
                break wire::decode_request(&message.app_metadata)?;
            }
            draft = on_disk_thread(move || draft.append(&message.try_into()?).map(|()| draft)).await?;
        };
        let publish = move || {
            let sealed = draft.seal()?;
            sealed.stat().expect(Some(checksum)).map_err(|_| wire::invalid("a put fails its checksum"))?;
            sealed.publish(durability)
        };
        if durability == crate::Durability::Now {
            self.slowly(publish).await
        } else {
            on_disk_thread(publish).await
        }
    }

    /// The answer is a `Result` too, so that a peer that a copy could not reach is not taken for this one.
    async fn act(self: &Arc<Self>, request: Request<Action>) -> Result<Bytes> {
        let command: Command = wire::decode_request(&request.get_ref().body)?;
        if matches!(command, Command::Confirm(_) | Command::Copy { .. } | Command::Delete(_)) {
            self.expect_writer(&request)?;
        }
        if matches!(
            command,
            Command::Ping
                | Command::List(_)
                | Command::FindRow { .. }
                | Command::FindIds { .. }
                | Command::ReadIds { .. }
                | Command::ReadRows { .. }
                | Command::Confirm(_)
        ) {
            self.expect_serving()?;
        }
        let node = Arc::clone(self);
        match command {
            Command::Ping => Ok(wire::encode(&Result::Ok(()))),
            Command::Copy { .. }
            | Command::Confirm(_)
            | Command::Verify(_)
            | Command::FindRow { .. }
            | Command::FindIds { .. }
            | Command::ReadIds { .. }
            | Command::ReadRows { .. } => self.slowly(move || Ok(perform(command, &node))).await,
            _ => on_disk_thread(move || Ok(perform(command, &node))).await,
        }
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

/// Keeps the disk off the threads that answer pings. A panic fails one request.
async fn on_disk_thread<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| ErrorKind::Invalid.because(error))?
}

/// How far a `DoGet` has come.
struct Sending {
    node: Arc<Node>,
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
        self.0.get(request.get_ref()).map(Response::new).map_err(|error| self.0.failed(error))
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        let stat = self.0.put(request).await.map_err(|error| self.0.failed(error))?;
        Ok(Response::new(stream::iter([Ok(PutResult { app_metadata: wire::encode(&stat) })]).boxed()))
    }

    async fn do_action(&self, request: Request<Action>) -> Reply<Self::DoActionStream> {
        let answer = self.0.act(request).await.map_err(|error| self.0.failed(error))?;
        // A long listing would not fit in one message.
        let pieces: Vec<_> = answer.chunks(CHUNK_BYTES).map(|piece| answer.slice_ref(piece)).collect();
        Ok(Response::new(stream::iter(pieces).map(|body| Ok(arrow_flight::Result { body })).boxed()))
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
