//! One connection to one peer, and the evidence that the peer is still there.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use arrow_flight::flight_service_client::FlightServiceClient;
use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tonic::metadata::{MetadataMap, MetadataValue};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

use super::resolver::Resolution;
use super::wire;
use crate::{ErrorKind, Result};

/// While a call is open, a peer that has said nothing for this long is sent an HTTP/2 ping.
const PING_INTERVAL: Duration = Duration::from_millis(250);

/// A node, and where it is believed to listen (`host:port`).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Peer {
    /// Its name, which the server checks, since another node may have taken over the address.
    pub node: String,
    /// `host:port`.
    pub address: String,
}

/// What a client needs to be let in, and to trust a server. Not `Debug`, so that the token cannot reach a log.
#[derive(Clone)]
pub struct Credentials {
    /// The cluster's identity, which the server checks.
    pub cluster: String,
    /// The secret that allows reading, or the one that allows writing too.
    pub token: String,
    /// The authority that signed the nodes' certificate.
    pub ca_pem: String,
}

/// The bytes that have crossed some sockets, TLS included.
#[derive(Default)]
pub struct Traffic {
    pub received: AtomicU64,
    pub sent: AtomicU64,
}

/// Connects at its first call, and again after a break. All calls to a peer share it.
#[derive(Clone)]
pub struct Connection {
    channel: Channel,
    headers: MetadataMap,
    traffic: Arc<Traffic>,
    made_at: Instant,
}

impl Connection {
    pub fn new(peer: &Peer, resolution: Arc<Resolution>, credentials: &Credentials) -> Result<Self> {
        let unusable = |what| ErrorKind::Invalid.because(format_args!("the {what} is malformed"));
        let mut headers = MetadataMap::new();
        for (header, value) in [
            (wire::VERSION_HEADER, wire::WIRE_VERSION),
            (wire::CLUSTER_HEADER, &credentials.cluster),
            (wire::NODE_HEADER, &peer.node),
            ("authorization", &format!("Bearer {}", credentials.token)),
        ] {
            headers.insert(header, MetadataValue::try_from(value).map_err(|_| unusable(header))?);
        }
        let authority = Certificate::from_pem(&credentials.ca_pem);
        let endpoint = Endpoint::from_shared(format!("https://{}", peer.address))
            .map_err(|_| unusable("address"))?
            .tls_config(ClientTlsConfig::new().ca_certificate(authority).domain_name(wire::TLS_NAME))
            .map_err(|_| unusable("certificate authority"))?
            .initial_stream_window_size(wire::STREAM_WINDOW_BYTES)
            .initial_connection_window_size(wire::CONNECTION_WINDOW_BYTES)
            .max_frame_size(wire::HTTP2_FRAME_BYTES)
            .http2_keep_alive_interval(PING_INTERVAL)
            // A pong may queue behind much data, so it is no test of life. `silence` is.
            .keep_alive_timeout(Duration::from_secs(300));
        let traffic = Arc::<Traffic>::default();
        let counted = Arc::clone(&traffic);
        let channel = endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
            let (resolution, traffic) = (Arc::clone(&resolution), Arc::clone(&counted));
            async move {
                let socket = TcpStream::connect(&resolution.addresses().await?[..]).await?;
                Counted::new(socket, traffic).map(TokioIo::new)
            }
        }));
        Ok(Self { channel, headers, traffic, made_at: Instant::now() })
    }

    pub fn flight(&self) -> FlightServiceClient<Channel> {
        FlightServiceClient::new(self.channel.clone()).max_decoding_message_size(wire::MESSAGE_BYTES_MAX)
    }

    pub fn request<T>(&self, message: T) -> tonic::Request<T> {
        tonic::Request::from_parts(self.headers.clone(), Default::default(), message)
    }

    pub fn bytes_received(&self) -> u64 {
        self.traffic.received.load(Ordering::Relaxed)
    }

    /// Whether it may date from before the peer's machine was replaced: it has been used, or was begun over `age` ago.
    /// One that was begun while the machine was gone has received nothing, and TCP retries it ever more slowly.
    pub fn is_old(&self, age: Duration) -> bool {
        self.bytes_received() > 0 || self.made_at.elapsed() > age
    }

    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.traffic, &other.traffic)
    }

    /// Completes once not one byte has arrived for `patience`, or for `first_patience` if none has since this began.
    /// Returns whether any did. A busy peer still answers pings.
    ///
    /// It counts short sleeps instead of reading the clock: if this process was itself paused or
    /// starved, the peer must not take the blame.
    pub async fn silence(&self, first_patience: Duration, patience: Duration) -> bool {
        const TICK: Duration = Duration::from_millis(100);
        let at_first = self.bytes_received();
        let (mut heard, mut silent) = (at_first, Duration::ZERO);
        while silent < if heard == at_first { first_patience } else { patience } {
            tokio::time::sleep(TICK).await;
            let before = std::mem::replace(&mut heard, self.bytes_received());
            silent = if heard == before { silent + TICK } else { Duration::ZERO };
        }
        heard != at_first
    }
}

/// A socket that counts its bytes.
pub struct Counted {
    socket: TcpStream,
    traffic: Arc<Traffic>,
}

impl Counted {
    pub fn new(socket: TcpStream, traffic: Arc<Traffic>) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self { socket, traffic })
    }
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = out.filled().len();
        let polled = Pin::new(&mut self.socket).poll_read(cx, out);
        self.traffic.received.fetch_add((out.filled().len() - before) as u64, Ordering::Relaxed);
        polled
    }
}

impl AsyncWrite for Counted {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices).map_ok(|count| {
            self.traffic.sent.fetch_add(count as u64, Ordering::Relaxed);
            count
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
