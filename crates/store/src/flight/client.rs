//! Calls to other nodes' stores. Each blocks its caller, and ends soon after its peer falls silent,
//! or finds its disk stuck.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use arrow_flight::{Action, FlightData, FlightDescriptor};
use bytes::Bytes;
use futures::{SinkExt, Stream, StreamExt, future, stream};
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use super::background::Background;
use super::connection::Connection;
use super::resolver::Resolver;
use super::wire::{self, Command, Put};
use super::{Credentials, Peer, download};
use crate::frame::{BLOB_SCHEMA, CHUNK_BYTES, Frame, encode_schema};
use crate::index::Index;
use crate::{
    Checksum, Durability, ErrorKind, Folder, Listed, Name, Result, Row, Scan, Scanned, Sections, Space, Stat,
    StoreError,
};

/// Outlasts two lost SYNs.
const SILENCE_DEFAULT: Duration = Duration::from_secs(4);
/// An old connection is not replaced for less silence than this, since a new one needs several round trips.
const PROBATION_MIN: Duration = Duration::from_secs(1);
/// For this long, a peer that did not answer, or whose disk failed, is tried after the other holders of a file.
const SUSPICION: Duration = Duration::from_secs(10);
/// For this long, calls to a peer that has been given up on fail: enough to catch those about to begin.
const GIVEN_UP: Duration = Duration::from_millis(500);
/// Enough to hide round trips, and few enough that a thousand senders do not swamp one receiver.
const PEERS_AT_ONCE: usize = 16;
pub(super) const STOP_POLL: Duration = Duration::from_millis(20);

/// Set by another thread, to end a call with [`ErrorKind::Cancelled`].
pub type Stop<'a> = &'a AtomicBool;

/// A file, and the node in whose folder it is.
#[derive(Clone, Debug)]
pub struct Held {
    /// The holder, which may be a neighbour of the peer that is asked.
    pub node: String,
    /// The file's name in the holder's folder.
    pub name: Name,
}

/// Calls other nodes' stores. Cheap to clone. Clones share one connection to each peer, and a thread or two.
#[derive(Clone)]
pub struct Client {
    pool: Arc<Pool>,
    pub(super) slack: u32,
    silence: Duration,
    timeout: Option<Duration>,
    /// Whether another peer would do as well.
    has_choice: bool,
    /// Whether a failure makes its peer a suspect.
    accuses: bool,
}

struct Pool {
    credentials: Credentials,
    resolver: Arc<Resolver>,
    connections: Mutex<HashMap<Peer, Connection>>,
    last_failures: Mutex<HashMap<Peer, Instant>>,
    /// When each peer was given up on, and whether as down or only as slow.
    given_up: watch::Sender<HashMap<Peer, (Instant, bool)>>,
    runtime: Background,
}

impl Client {
    /// Starts the client's threads. Each peer is dialled at the first call to it.
    pub fn new(credentials: Credentials) -> Result<Self> {
        let (connections, last_failures, given_up) = Default::default();
        let runtime = Background::start("store-client", 2)?;
        let resolver = Resolver::shared();
        let pool = Arc::new(Pool { credentials, resolver, connections, last_failures, given_up, runtime });
        Ok(Self { pool, slack: 1, silence: SILENCE_DEFAULT, timeout: None, has_choice: false, accuses: true })
    }

    /// The same connections, giving up on a peer after `silence`, or after `timeout` even if it lives.
    pub fn impatient(&self, silence: Duration, timeout: Option<Duration>) -> Self {
        Self { silence, timeout, ..self.clone() }
    }

    /// Stretches every limit of this client, and of those made from it, `slack` times: for machines
    /// that run more nodes than they have cores.
    pub fn with_slack(self, slack: u32) -> Self {
        Self { slack: slack.max(1), ..self }
    }

    /// The same connections, for calls that another peer could serve as well. See [`Self::give_up_on`].
    pub fn with_choice(self) -> Self {
        Self { has_choice: true, ..self }
    }

    /// The same connections, for calls whose failures nobody hears of. If those made suspects, the calls that do report
    /// would go round a dead peer and never name it.
    pub fn without_accusing(self) -> Self {
        Self { accuses: false, ..self }
    }

    /// Fails the calls that are waiting for `peer`, on the word of someone who knows sooner than their
    /// own limits would tell. If it is only slow, fails just those that have a choice.
    pub fn give_up_on(&self, peer: Peer, is_down: bool) {
        self.pool.last_failures.lock().unwrap().insert(peer.clone(), Instant::now());
        self.pool.given_up.send_modify(|peers| {
            peers.insert(peer, (Instant::now(), is_down));
        });
    }

    async fn given_up(&self, peer: &Peer) {
        let applies =
            |(when, is_down): &(Instant, bool)| when.elapsed() < GIVEN_UP && (*is_down || self.has_choice);
        let mut verdicts = self.pool.given_up.subscribe();
        verdicts
            .wait_for(|peers| peers.get(peer).is_some_and(applies))
            .await
            .expect("the pool outlives its calls");
    }

    /// Whether `peer` has just failed to answer, and had better be tried last.
    pub fn suspects(&self, peer: &Peer) -> bool {
        self.since_failure(peer).is_some_and(|time| time < SUSPICION)
    }

    /// How long ago `peer` last failed to answer, unless it has answered since.
    pub fn since_failure(&self, peer: &Peer) -> Option<Duration> {
        self.pool.last_failures.lock().unwrap().get(peer).map(Instant::elapsed)
    }

    /// Stores a blob on `peer`. Sending the same bytes again is a success.
    pub fn put_blob(
        &self,
        peer: &Peer,
        name: &Name,
        blob: &Bytes,
        durability: Durability,
        stop: Stop,
    ) -> Result<Stat> {
        let schema = encode_schema(&BLOB_SCHEMA);
        let frames = || blob.chunks(CHUNK_BYTES).map(|chunk| Ok(Frame::of_chunk(blob.slice_ref(chunk))));
        let put = Put { name: name.clone(), durability };
        self.put_frames(peer, &put, &schema, || stream::iter(frames()), stop)
    }

    /// Sends a file of `folder`, of either shape.
    pub fn put_file(
        &self,
        peer: &Peer,
        folder: &Folder,
        name: &Name,
        durability: Durability,
        stop: Stop,
    ) -> Result<Stat> {
        let stored = folder.open_file(name, None)?;
        let (put, schema) = (Put { name: name.clone(), durability }, &stored.index.schema_message);
        self.put_frames(peer, &put, schema, || stream::iter(stored.frames(None)), stop)
    }

    /// `frames` gives all of the file each time that it is called.
    pub(super) fn put_frames<S: Stream<Item = Result<Frame>>>(
        &self,
        peer: &Peer,
        put: &Put,
        schema: &Bytes,
        frames: impl Fn() -> S,
        stop: Stop,
    ) -> Result<Stat> {
        self.block(stop, self.call(peer, |connection| upload(connection, put, schema, frames())))
    }

    /// Reads the first good copy.
    pub fn get_blob(
        &self,
        holders: &[Peer],
        name: &Name,
        checksum: Option<Checksum>,
        stop: Stop,
    ) -> Result<Vec<u8>> {
        self.block(stop, self.call_any(holders, |connection| download::blob(connection, name, checksum)))
    }

    /// What the files hold under `key`, in the order asked, with one request to each peer. A peer can be
    /// asked for the files of any node of its host.
    pub fn get_sections(
        &self,
        requests: &[(Peer, Vec<Held>)],
        key: u32,
        stop: Stop,
    ) -> Result<Vec<Vec<Result<Sections>>>> {
        let fetches = requests.iter().enumerate().map(|(position, (peer, held))| async move {
            let found = self.call(peer, |connection| download::sections(connection, held, key)).await;
            let found = match found {
                Ok(files) => files.into_iter().map(|file| file.map_err(|error| blame(peer, error))).collect(),
                Err(error) => vec![Err(error); held.len()],
            };
            (position, found)
        });
        let fetches = stream::iter(fetches).buffer_unordered(PEERS_AT_ONCE);
        let mut found: Vec<_> = self.block(stop, async { Ok(fetches.collect().await) })?;
        found.sort_by_key(|(position, _)| *position);
        Ok(found.into_iter().map(|(_, files)| files).collect())
    }

    /// Which peers answer and are serving. It touches no disk.
    pub fn ping(&self, peers: &[Peer], stop: Stop) -> Result<Vec<bool>> {
        let pings = peers.iter().map(|peer| async {
            self.call(peer, |connection| act::<Result<()>>(connection, &Command::Ping)).await.is_ok()
        });
        self.block(stop, async { Ok(future::join_all(pings).await) })
    }

    /// See [`Folder::list`].
    pub fn list(&self, peer: &Peer, under: Option<Name>, stop: Stop) -> Result<Vec<Listed>> {
        self.command(peer, Command::List(under), stop)
    }

    /// See [`Folder::delete`].
    pub fn delete(&self, peer: &Peer, names: Vec<Name>, stop: Stop) -> Result<()> {
        self.command(peer, Command::Delete(names), stop)
    }

    /// See [`Folder::verify`].
    pub fn verify(&self, peer: &Peer, name: Name, stop: Stop) -> Result<Stat> {
        self.command(peer, Command::Verify(name), stop)
    }

    /// See [`Folder::confirm`].
    pub fn confirm(&self, peer: &Peer, files: Vec<(Name, Checksum)>, stop: Stop) -> Result<Vec<Name>> {
        self.command(peer, Command::Confirm(files), stop)
    }

    /// Has `peer` fetch a copy from the first of `sources` that can supply one.
    pub fn copy(
        &self,
        peer: &Peer,
        name: Name,
        checksum: Checksum,
        sources: Vec<Peer>,
        durability: Durability,
        stop: Stop,
    ) -> Result<Stat> {
        self.command(peer, Command::Copy { name, checksum, sources, durability }, stop)
    }

    /// See [`Folder::find_row`].
    pub fn find_row(
        &self,
        peer: &Peer,
        files: Vec<(Name, Checksum)>,
        id: u64,
        stop: Stop,
    ) -> Result<Option<(usize, usize)>> {
        self.command(peer, Command::FindRow { files, id }, stop)
    }

    /// See [`Folder::read_rows`].
    pub fn read_rows(
        &self,
        peer: &Peer,
        file: (Name, Checksum),
        positions: Vec<usize>,
        stop: Stop,
    ) -> Result<Vec<Row>> {
        self.command(peer, Command::ReadRows { file, positions }, stop)
    }

    /// See [`Folder::find_ids`].
    pub fn find_ids(
        &self,
        peer: &Peer,
        file: (Name, Checksum),
        ids: Vec<u64>,
        stop: Stop,
    ) -> Result<Vec<usize>> {
        self.command(peer, Command::FindIds { file, ids }, stop)
    }

    /// See [`Folder::read_ids`].
    pub fn read_ids(
        &self,
        peer: &Peer,
        file: (Name, Checksum),
        runs: Vec<(u32, u32)>,
        stop: Stop,
    ) -> Result<Vec<u64>> {
        self.command(peer, Command::ReadIds { file, runs }, stop)
    }

    /// See [`Folder::scan`].
    pub fn scan(
        &self,
        peer: &Peer,
        files: Vec<(Name, Checksum)>,
        scan: Scan,
        stop: Stop,
    ) -> Result<Vec<Scanned>> {
        self.command(peer, Command::Scan { files, scan }, stop)
    }

    /// See [`Folder::space`].
    pub fn space(&self, peer: &Peer, stop: Stop) -> Result<Space> {
        self.command(peer, Command::Space, stop)
    }

    /// The serving end of [`Self::copy`].
    pub(super) fn pull(
        &self,
        sources: &[Peer],
        name: &Name,
        checksum: Checksum,
        folder: &Folder,
        durability: Durability,
    ) -> Result<Stat> {
        let fetch = self.call_any(sources, |connection| download::copy(connection, name, checksum, folder));
        self.block(&AtomicBool::new(false), fetch)?.publish(durability)
    }

    fn command<T: DeserializeOwned>(&self, peer: &Peer, command: Command, stop: Stop) -> Result<T> {
        let answer: Result<T> = self.block(stop, self.call(peer, |connection| act(connection, &command)))?;
        answer.map_err(|error| blame(peer, error))
    }

    /// Checksums and decoding run here, on the caller's thread; the pool's only move bytes.
    fn block<T>(&self, stop: Stop, work: impl Future<Output = Result<T>>) -> Result<T> {
        if self.pool.runtime.is_inherited() {
            return Err(
                ErrorKind::Invalid.because("it was opened before this process was forked: open it again")
            );
        }
        let stopped = async {
            while !stop.load(Ordering::Relaxed) {
                tokio::time::sleep(STOP_POLL).await;
            }
            Err(ErrorKind::Cancelled.because("cancelled"))
        };
        self.pool.runtime.get().block_on(async {
            tokio::select! { biased; stopped = stopped => stopped, done = work => done }
        })
    }

    async fn call_any<T, F>(&self, holders: &[Peer], request: impl Fn(Connection) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut holders: Vec<_> = holders.iter().collect();
        holders.sort_by_cached_key(|peer| self.suspects(peer));
        let mut errors = Vec::new();
        for peer in holders {
            match self.call(peer, &request).await {
                Ok(answer) => return Ok(answer),
                Err(error) => errors.push(error),
            }
        }
        Err(StoreError::of_all(&errors))
    }

    /// Every request is idempotent, so one that breaks an old connection is tried again on a new one: the peer may
    /// have restarted since. If its machine was replaced, the old connection may merely stay silent. So that gets only a
    /// quarter of the limit on silence to show life, its *probation*, and a new one gets the rest.
    async fn call<T, F>(&self, peer: &Peer, request: impl Fn(Connection) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.pool.resolver.resolution(&peer.address).first_lookup().await;
        let mut may_retry = true;
        let [silence, timeout] = [self.silence, self.timeout.unwrap_or(Duration::MAX)]
            .map(|limit| limit.saturating_mul(self.slack));
        let mut unspent = silence;
        loop {
            let connection = self.pool.connection(peer).map_err(|error| blame(peer, error))?;
            may_retry &= connection.is_old(PROBATION_MIN);
            let first_silence = if may_retry && silence / 4 >= PROBATION_MIN { silence / 4 } else { unspent };
            let overdue = tokio::time::sleep(timeout);
            let error = tokio::select! {
                biased;
                answer = request(connection.clone()) => match answer {
                    Err(error) if error.kind == ErrorKind::Unreachable => error,
                    Err(error) if error.kind == ErrorKind::Disk => return Err(self.suspect(peer, error)),
                    answer => {
                        self.pool.last_failures.lock().unwrap().remove(peer);
                        return answer.map_err(|error| blame(peer, error));
                    }
                },
                has_spoken = connection.silence(first_silence, silence) => {
                    unspent -= first_silence;
                    may_retry &= !has_spoken && !unspent.is_zero();
                    ErrorKind::Unreachable.because(format_args!("silent for {silence:.1?}"))
                }
                () = self.given_up(peer) => return Err(blame(peer, ErrorKind::Unreachable.because("given up on"))),
                () = overdue => return Err(blame(peer, ErrorKind::Unreachable.because("no answer in time"))),
            };
            self.pool.discard(peer, &connection);
            if !std::mem::take(&mut may_retry) {
                return Err(self.suspect(peer, error));
            }
        }
    }

    fn suspect(&self, peer: &Peer, error: StoreError) -> StoreError {
        if self.accuses {
            self.pool.last_failures.lock().unwrap().insert(peer.clone(), Instant::now());
        }
        blame(peer, error)
    }
}

impl Pool {
    fn connection(&self, peer: &Peer) -> Result<Connection> {
        let mut connections = self.connections.lock().unwrap();
        if !connections.contains_key(peer) {
            let resolution = self.resolver.resolution(&peer.address);
            connections.insert(peer.clone(), Connection::new(peer, resolution, &self.credentials)?);
        }
        Ok(connections[peer].clone())
    }

    /// After a partition, TCP may back off for minutes on the old socket, so the next call makes another.
    fn discard(&self, peer: &Peer, failed: &Connection) {
        let mut connections = self.connections.lock().unwrap();
        if connections.get(peer).is_some_and(|pooled| pooled.is_same(failed)) {
            connections.remove(peer);
        }
    }
}

fn blame(peer: &Peer, error: StoreError) -> StoreError {
    error.about(format_args!("node {} ({})", peer.node, peer.address))
}

async fn act<T: DeserializeOwned>(connection: Connection, command: &Command) -> Result<T> {
    let action = connection.request(Action::new("kestrel", command.to_bytes()));
    let mut pieces = connection.flight().do_action(action).await?.into_inner();
    let mut answer = Vec::new();
    while let Some(piece) = pieces.message().await? {
        answer.extend_from_slice(&piece.body);
    }
    wire::decode(&answer)
}

async fn upload(
    connection: Connection,
    put: &Put,
    schema: &Bytes,
    frames: impl Stream<Item = Result<Frame>>,
) -> Result<Stat> {
    let (mut sender, messages) = futures::channel::mpsc::channel(1);
    let send = async move {
        let mut index = Index::new(schema.clone())?;
        let descriptor = FlightDescriptor::new_cmd(wire::encode(put));
        let mut message = FlightData::new().with_descriptor(descriptor).with_data_header(schema.clone());
        let mut frames = pin!(frames);
        while let Some(frame) = frames.next().await {
            // If the server has stopped listening, its answer says why.
            if sender.send(message).await.is_err() {
                return Ok(());
            }
            let frame = frame?;
            index.push(&frame)?;
            message = frame.into();
        }
        let _ =
            sender.send_all(&mut stream::iter([Ok(message), Ok(wire::note(&index.stat().checksum))])).await;
        Result::Ok(())
    };
    let receive = async {
        let mut answers = connection.flight().do_put(connection.request(messages)).await?.into_inner();
        let answer = answers.message().await?.ok_or_else(|| wire::invalid("a put has no answer"))?;
        answers.message().await?;
        wire::decode(&answer.app_metadata)
    };
    Ok(future::try_join(send, receive).await?.1)
}
