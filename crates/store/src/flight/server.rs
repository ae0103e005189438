//! Starting and stopping a node's Flight server.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use arrow_flight::flight_service_server::FlightServiceServer;
use tokio::net::{TcpListener, TcpSocket};
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Identity, ServerTlsConfig};

use super::background::Background;
use super::connection::{Counted, Traffic};
use super::service::{Gate, Node, Service};
use super::visitors::{Socket, Visitors};
use super::{Credentials, wire};
use crate::{ErrorKind, Folder, Result};

/// Who a [`Server`] is, and whom it lets in. Not `Debug`, so that the secrets cannot reach a log.
#[derive(Clone)]
pub struct ServerConfig {
    /// `host:port`. Port 0 picks a free one.
    pub listen: String,
    /// The node's name. Requests that are meant for another are refused.
    pub node: String,
    /// Their token is the one that may write. The node also uses them to copy from its peers.
    pub credentials: Credentials,
    /// The token that may only read.
    pub read_token: String,
    /// A certificate for the name `kestrel`, and its key.
    pub cert_pem: String,
    /// The certificate's private key.
    pub key_pem: String,
    /// The most threads that move bytes. Others wait for the disk.
    pub threads: usize,
    /// The folders of the host's other nodes, by name. Serving their sections too lets a reader do with
    /// one connection to each host.
    pub neighbours: HashMap<String, PathBuf>,
}

/// Serves until it is dropped, on threads of its own.
pub struct Server {
    port: u16,
    node: Arc<Node>,
    traffic: Arc<Traffic>,
    _runtime: Background,
}

impl Server {
    /// Starts with the gate closed. See [`Self::set_serving`].
    pub fn start(folder: Folder, config: ServerConfig) -> Result<Self> {
        let runtime = Background::start("store-server", config.threads)?;
        let _context = runtime.get().enter();
        let listener = listen(&config.listen).map_err(|error| {
            ErrorKind::Invalid.because(format_args!("cannot listen on {}: {error}", config.listen))
        })?;
        let port = listener.local_addr()?.port();
        let identity = Identity::from_pem(&config.cert_pem, &config.key_pem);
        let server = tonic::transport::Server::builder()
            .tls_config(ServerTlsConfig::new().identity(identity).timeout(Duration::from_secs(30)))
            .map_err(|_| ErrorKind::Invalid.because("the node's certificate or key is malformed"))?
            .initial_stream_window_size(wire::STREAM_WINDOW_BYTES)
            .initial_connection_window_size(wire::CONNECTION_WINDOW_BYTES)
            .max_concurrent_streams(wire::STREAMS_PER_CONNECTION_MAX)
            .max_frame_size(wire::HTTP2_FRAME_BYTES)
            // Frees the idle sockets of clients that vanished; `Visit::watch` ends their calls sooner. It is rare because
            // every node has a connection to every other, so its cost grows with the cluster.
            .http2_keepalive_interval(Some(Duration::from_secs(1800)))
            .http2_keepalive_timeout(Some(Duration::from_secs(30)));

        let node = Arc::new(Node::new(folder, config));
        let flight = FlightServiceServer::new(Service(Arc::clone(&node)))
            .max_decoding_message_size(wire::MESSAGE_BYTES_MAX);
        let guard = Arc::clone(&node);
        // An interceptor runs before the body is read, so a stranger cannot have a message buffered.
        let guarded = InterceptedService::new(flight, move |request| guard.admit(request));
        let traffic = Arc::<Traffic>::default();
        let door = (listener, Arc::clone(&traffic), Arc::clone(&node.visitors));
        let sockets = futures::stream::unfold(door, |door| async {
            Some((std::io::Result::Ok(accept(&door.0, &door.1, &door.2).await), door))
        });
        runtime.get().spawn(server.serve_with_incoming(guarded, sockets));
        Ok(Self { port, node, traffic, _runtime: runtime })
    }

    /// The port on which it listens, for when it picked one.
    pub fn port(&self) -> u16 {
        self.port
    }

    /// Opens the gate, or closes it.
    pub fn set_serving(&self, serving: bool) {
        self.set_gate(if serving { Gate::Open } else { Gate::Closed });
    }

    /// Decides what the node does for its callers from now on.
    pub fn set_gate(&self, gate: Gate) {
        *self.node.gate.lock().unwrap() = gate;
    }

    /// Calls fail once a step on the disk has taken this long. See [`crate::Watch`].
    pub fn set_stall_limit(&self, limit: Duration) {
        *self.node.stall_limit.lock().unwrap() = limit;
    }

    /// Totals since the server started. Bytes are those on its sockets.
    pub fn counters(&self) -> [(&'static str, u64); 6] {
        let Node { requests, errors, denied, folder, .. } = &*self.node;
        [
            ("requests", requests.load(Ordering::Relaxed)),
            ("errors", errors.load(Ordering::Relaxed)),
            ("denied", denied.load(Ordering::Relaxed)),
            ("bytes_sent", self.traffic.sent.load(Ordering::Relaxed)),
            ("bytes_received", self.traffic.received.load(Ordering::Relaxed)),
            ("quarantined", folder.quarantined()),
        ]
    }
}

fn listen(address: &str) -> std::io::Result<TcpListener> {
    let address = address.to_socket_addrs()?.next().ok_or(std::io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    // Every other node may connect in the same instant.
    socket.listen(4096)
}

async fn accept(listener: &TcpListener, traffic: &Arc<Traffic>, visitors: &Arc<Visitors>) -> Socket {
    let receive = |(socket, address): (_, SocketAddr)| {
        Ok(visitors.receive(Counted::new(socket, Arc::clone(traffic))?, address.ip()))
    };
    loop {
        match listener.accept().await.and_then(receive) {
            Ok(socket) => return socket,
            // Out of descriptors, or the client left: neither is a reason to stop serving.
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}
