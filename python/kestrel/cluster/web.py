"""A small HTTPS server that asks every request but a health check for a token, and its client."""

from __future__ import annotations

import contextlib
import hmac
import http.client
import io
import socket
import socketserver
import ssl
import threading
from collections import Counter
from collections.abc import Callable, Collection
from functools import cache
from http.server import BaseHTTPRequestHandler

from kestrel.cluster.config import Config, Host
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.names import last_address
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.schema import FORMAT
from kestrel.errors import AccessDeniedError, KestrelError, UnavailableError

BODY_BYTES_MAX = 1 << 20
#: Of a request's first line and headers together, which are read before any token is looked at.
HEAD_BYTES_MAX = 16 << 10
#: How many requests with each token are served at once. Readers have their own turns, and so hold up no host.
REQUESTS_MAX = 64
#: How many of those the readers may have at work on one page, which may take the whole catalog into memory.
_READERS_AT_WORK_MAX = 2
#: How many connections may be waiting to show a token. Each costs a thread. There is room for one more for each host.
STRANGERS_MAX = 256
#: How long a connection may be silent, and how long a request may wait for its turn. A large cluster stretches it.
TIMEOUT_SECONDS = 5
#: How long a client usually waits for each step of a request.
FETCH_SECONDS = 2
#: The one page that needs no token. It says only whether the process serves.
HEALTH_PATH = "/health"
#: Kestrel's own requests, which are all posted, and all replies name the sender's format in this header.
_FORMAT_HEADER = "Kestrel-Format"
OTHER_RELEASE = "runs another release of Kestrel: stop all hosts, and upgrade them and every client"
#: From a request's body to the reply's. Either token may call any route but a `privileged` one.
Route = Callable[[bytes], str]
#: By server, the open connections of a caller who asks again and again. A handshake costs ten times a short answer.
Kept = dict[tuple[str, int], http.client.HTTPSConnection]


class _Strangers:
    """The connections that have not shown a token yet.

    A newcomer never waits for room, or idle sockets could keep everyone out. It displaces the oldest
    connection of the address that has the most, so a flood from one machine displaces only itself.
    """

    def __init__(self, room: int) -> None:
        self._lock, self._room = threading.Lock(), room
        #: The address of each, oldest first.
        self._addresses: dict[ssl.SSLSocket, str] = {}

    def add(self, connection: ssl.SSLSocket, address: str) -> None:
        with self._lock:
            if len(self._addresses) >= self._room:
                ((busiest, _),) = Counter(self._addresses.values()).most_common(1)
                oldest = next(each for each, source in self._addresses.items() if source == busiest)
                del self._addresses[oldest]
                # Beneath TLS, which its own thread is using. That thread wakes, and closes it.
                with contextlib.suppress(OSError):
                    socket.socket.shutdown(oldest, socket.SHUT_RDWR)
            self._addresses[connection] = address

    def remove(self, connection: ssl.SSLSocket) -> None:
        """Call it before closing the connection, whose descriptor may then become another's."""
        with self._lock:
            self._addresses.pop(connection, None)


class _Reader(io.BufferedReader):
    """Only a request's head is read by lines. `http.server` would take 6 MB of those, and parse them in 40."""

    room = 0

    def readline(self, size: int | None = -1) -> bytes:
        line = super().readline(self.room + 1)
        self.room -= len(line)
        if self.room < 0:
            raise ConnectionAbortedError("the headers are too long")
        return line

    def skip(self, count: int) -> None:
        """Reads a body without holding it. Closing with it unread could reset the connection, reply and all."""
        while count and (piece := self.read(min(count, HEAD_BYTES_MAX))):
            count -= len(piece)


class _Handler(BaseHTTPRequestHandler):
    server: _Server
    rfile: _Reader
    disable_nagle_algorithm = True
    rbufsize = 0
    wbufsize = -1  # A short reply then leaves in one packet.

    def setup(self) -> None:
        super().setup()
        self.rfile = _Reader(self.rfile)

    def handle_one_request(self) -> None:
        self.rfile.room = HEAD_BYTES_MAX
        super().handle_one_request()

    def do_GET(self) -> None:
        status, text = self._answer()
        body = text.encode()
        self.send_response(status)
        self.send_header("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
        self.send_header("Content-Length", str(len(body)))
        self.send_header(_FORMAT_HEADER, str(FORMAT))
        if status == 200 and self._may_keep_connection():
            self.send_header("Connection", "keep-alive")
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET

    def _may_keep_connection(self) -> bool:
        """Only the full token may, since nothing bounds the threads that wait for a next request."""
        offered = self.headers.get("Authorization", "").encode()
        return self.headers.get("Connection") == "keep-alive" and hmac.compare_digest(
            offered, self.server.full_header
        )

    def _answer(self) -> tuple[int, str]:
        length = self.headers.get("Content-Length", "0")
        if not length.isdecimal() or int(length) > BODY_BYTES_MAX:
            return 413, "the request is too large"
        if self.path == HEALTH_PATH and self.server.is_healthy:
            self.rfile.skip(int(length))
            return (200, "ok") if self.server.is_healthy() else (503, "not serving")
        offered = self.headers.get("Authorization", "").encode()
        known = (self.server.shared_turns if self.path in self.server.shared else self.server.turns).items()
        turns = next((own for header, own in known if hmac.compare_digest(offered, header)), None)
        if not turns:
            self.rfile.skip(int(length))
            return 401, "the token is missing or wrong"
        self.server.strangers.remove(self.connection)
        if not turns.acquire(timeout=self.server.patience):
            return 503, "too many requests"
        try:
            body = self.rfile.read(int(length))
            if self.command == "POST" and self.headers.get(_FORMAT_HEADER) != str(FORMAT):
                return 403, OTHER_RELEASE
            return self._route_for_reader(body) if turns is self.server.readers_turns else self._route(body)
        finally:
            turns.release()

    def _route_for_reader(self, body: bytes) -> tuple[int, str]:
        if self.path in self.server.privileged:
            return 403, "this credential can only read: use the cluster's full secrets"
        if not (room := self.server.readers_room.get(self.path)):
            return self._route(body)
        if not room.acquire(timeout=self.server.patience):
            return 503, "too many requests"
        try:
            return self._route(body)
        finally:
            room.release()

    def _route(self, body: bytes) -> tuple[int, str]:
        if self.path not in self.server.routes:
            return 404, "no such page"
        try:
            return 200, self.server.routes[self.path](body)
        except AccessDeniedError as error:
            return 403, str(error)
        except KestrelError as error:
            return 503, str(error)
        except (ValueError, TypeError, OverflowError) as error:
            return 400, str(error)

    def log_message(self, *_: object) -> None:
        pass


class _Server(socketserver.TCPServer):
    allow_reuse_address = True
    request_queue_size = 1024
    is_healthy: Callable[[], bool] | None = None

    def __init__(
        self,
        address: tuple[str, int],
        tls: ssl.SSLContext,
        config: Config,
        routes: dict,
        shared: Collection[str],
        privileged: Collection[str],
    ) -> None:
        super().__init__(address, _Handler)
        self.tls, self.routes, self.strangers = tls, routes, _Strangers(STRANGERS_MAX + len(config.hosts))
        self.patience = TIMEOUT_SECONDS * config.period_scale
        self.readers_turns = threading.Semaphore(REQUESTS_MAX)
        self.full_header = f"Bearer {config.secrets.token}".encode()
        #: By the header that shows a token.
        self.turns = {
            f"Bearer {config.secrets.read_token}".encode(): self.readers_turns,
            self.full_header: threading.Semaphore(REQUESTS_MAX),
        }
        self.shared, self.privileged = shared, privileged
        self.shared_turns = {header: threading.Semaphore(REQUESTS_MAX) for header in self.turns}
        self.readers_room = {path: threading.Semaphore(_READERS_AT_WORK_MAX) for path in routes}

    def process_request(self, request, client_address) -> None:
        request.settimeout(self.patience)
        with request, contextlib.suppress(OSError):  # The client has left already.
            connection = self.tls.wrap_socket(request, server_side=True, do_handshake_on_connect=False)
            self.strangers.add(connection, client_address[0])
            threading.Thread(target=self._serve, args=(connection, client_address), daemon=True).start()

    def _serve(self, connection: ssl.SSLSocket, client_address) -> None:
        try:
            connection.do_handshake()
            self.finish_request(connection, client_address)
        except OSError:
            pass  # A stranger, or a client that gave up.
        finally:
            self.strangers.remove(connection)
            connection.close()


def serve(
    registry: ProcessRegistry,
    name: str,
    address: tuple[str, int],
    routes: dict[str, Route],
    shared: Collection[str] = (),
    privileged: Collection[str] = (),
    is_healthy: Callable[[], bool] | None = None,
) -> None:
    """Serves until the process ends.

    The `shared` routes make one answer for all who wait. Their requests have turns of their own, and so hold up no other.
    The `privileged` routes change something, and refuse the readers' token. No route may be both.
    Anyone may have `is_healthy` called, so it must do no work.
    """
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(*registry.certificate_files(name)[1:])
    tls.num_tickets = 0  # Kestrel's clients resume no session.
    try:
        server = _Server(address, tls, registry.config, routes, shared, privileged)
    except OSError as error:
        remedy = f"free the port, or change it in {registry.config.path}"
        raise ConfigError(f"cannot listen on {address[0]}:{address[1]}: {error.strerror}; {remedy}") from None
    server.is_healthy = is_healthy
    threading.Thread(target=server.serve_forever, args=(None,), name="https", daemon=True).start()


@cache
def _trusting(authority: str) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=authority)


def _connect(
    config: Config, server: tuple[str, int], name: str, timeout: float
) -> http.client.HTTPSConnection:
    tls = _trusting(config.secrets.authority)
    connection = http.client.HTTPSConnection(*server, context=tls)
    with socket.create_connection(server, timeout) as plain:
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        connection.sock = tls.wrap_socket(plain, server_hostname=name)
    return connection


def fetch(
    config: Config,
    address: tuple[str, int],
    path: str,
    body: str = "",
    timeout: float = FETCH_SECONDS,
    kept: Kept | None = None,
) -> str:
    """Posts `body` to a host's or a node's server with this credential's token, and returns the answer.

    With `kept`, which threads may share, the request may be sent twice.
    """
    place = f"{address[0]}:{address[1]}"
    if not (ip := last_address(address[0])):
        raise UnavailableError(f"{place}: the name does not resolve")
    headers = {"Authorization": f"Bearer {config.secrets.token}", _FORMAT_HEADER: str(FORMAT)}
    headers["Connection"] = "close" if kept is None else "keep-alive"

    def post(connection: http.client.HTTPSConnection) -> tuple[int, str]:
        with contextlib.ExitStack() as closing:
            closing.callback(connection.close)
            connection.sock.settimeout(timeout)
            connection.request("POST", path, body.encode(), headers)
            reply = connection.getresponse()
            text = reply.read().decode()
            if reply.getheader(_FORMAT_HEADER) != str(FORMAT):
                return 403, OTHER_RELEASE
            if (
                kept is not None
                and not reply.will_close
                and kept.setdefault(server, connection) is connection
            ):
                closing.pop_all()
            return reply.status, text

    server, status = (ip, address[1]), 0
    try:
        if kept and (old := kept.pop(server, None)):
            with contextlib.suppress(ConnectionError, ssl.SSLError):  # The server has closed it since.
                status, text = post(old)
        if not status:
            status, text = post(_connect(config, server, address[0], timeout))
    except ssl.SSLCertVerificationError:
        raise AccessDeniedError(
            f"{place} has a certificate of another authority, or for another address"
        ) from None
    except (OSError, http.client.HTTPException) as error:
        raise UnavailableError(f"{place}: {error}") from None
    if status != 200:
        kinds = {401: AccessDeniedError, 403: AccessDeniedError}
        raise kinds.get(status, UnavailableError)(f"{place}: {text}")
    return text


def ask(
    config: Config,
    host: Host,
    path: str,
    body: str = "",
    timeout: float = FETCH_SECONDS,
    kept: Kept | None = None,
) -> str:
    """`fetch` from the supervisor of one host. If that cannot be named, reached or trusted, it is just unavailable."""
    try:
        return fetch(config, (host.whereabouts, host.port), path, body, timeout, kept)
    except AccessDeniedError as error:
        raise UnavailableError(str(error)) from None
