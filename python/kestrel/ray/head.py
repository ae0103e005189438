"""The driver's connection to the user's Ray.

Ray tries an absent head for a quarter of an hour, and ends the whole process a minute after it has lost one. So the
driver asks for itself whether the head answers, both before it connects and while the job runs.
"""

from __future__ import annotations

import contextlib
import logging
import os
import signal
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from typing import TypeVar

import ray
from ray._private import services

from kestrel.errors import InputError, UnavailableError

#: The job ends when the head has been silent for this long, which leaves it time to clean up before Ray's minute is over.
_SILENCE_SECONDS_MAX = 30.0
#: A head whose own thread hangs still greets a client. It is lost once one call has waited for this long.
_CALL_SECONDS_MAX = 120.0
_ANSWER_SECONDS = 3.0
_PAUSE_SECONDS = 1.0
#: How an HTTP/2 client opens, and the type of the frame with which a server answers.
_GREETING, _SETTINGS = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0", b"\4"

#: A process has one connection to Ray, so jobs that make and end their own take turns.
_own_connection = threading.RLock()

Answer = TypeVar("Answer")


class Head:
    """Keeps asking whether the head at `address` answers, until it is closed."""

    def __init__(self, address: str):
        self._address, self._silent_seconds, self._closed = address, 0.0, threading.Event()
        #: The longest that a call has waited.
        self._call_seconds = 0.0
        threading.Thread(target=self._watch, name="head", daemon=True).start()

    @property
    def is_lost(self) -> bool:
        """Whether it has been silent for too long."""
        return self._silent_seconds >= _SILENCE_SECONDS_MAX or self._call_seconds >= _CALL_SECONDS_MAX

    def require(self) -> None:
        """Raises `UnavailableError` if the head is lost."""
        if self.is_lost:
            seconds = max(self._silent_seconds, self._call_seconds)
            raise UnavailableError(
                f"Ray's head at {self._address} has not answered for {seconds:.0f} s; "
                "run the job again when it is back"
            )

    def ask(self, call: Callable[[], Answer]) -> Answer:
        """The answer of a call to Ray. Without a head that never returns, so it is made on a thread that can be left behind."""

        def run() -> None:
            try:
                answer.set_result(call())
            except BaseException as error:  # noqa: BLE001 - The caller's thread raises it.
                answer.set_exception(error)

        answer: Future[Answer] = Future()
        threading.Thread(target=run, name="ask", daemon=True).start()
        seconds = 0.0
        while not wait([answer], _PAUSE_SECONDS).done:
            seconds += _PAUSE_SECONDS
            self._call_seconds = max(self._call_seconds, seconds)
            self.require()
        return answer.result()

    def close(self) -> None:
        """Stops asking."""
        self._closed.set()

    def _watch(self) -> None:
        while not self._closed.wait(_PAUSE_SECONDS):
            asked_at = time.monotonic()
            if _answers(self._address):
                self._silent_seconds = 0.0
            else:
                # A pause of this process is no silence of the head's.
                self._silent_seconds += _PAUSE_SECONDS + min(time.monotonic() - asked_at, _ANSWER_SECONDS)


@contextlib.contextmanager
def connected(address: str, wait_seconds: float) -> Iterator[Head]:
    """Uses the caller's connection to Ray if there is one, and otherwise makes one and ends it."""
    if "://" in address or (address == "auto" and "://" in os.environ.get("RAY_ADDRESS", "")):
        raise InputError(
            "the driver must reach the workers directly: run it on a node of the cluster, or under "
            "`ray job submit`, with `auto` or the head's HOST:PORT for an address"
        )
    with contextlib.ExitStack() as stack:
        stack.enter_context(_own_connection)
        if ray.is_initialized():
            stack.close()  # It is the caller's, which jobs may share.
        else:
            _connect(address, wait_seconds)
            stack.callback(_disconnect)
        yield stack.enter_context(contextlib.closing(Head(ray.get_runtime_context().gcs_address)))


def _connect(address: str, wait_seconds: float) -> None:
    deadline = time.monotonic() + wait_seconds
    try:
        # For the address "local" there is no head yet.
        while (place := services.canonicalize_bootstrap_address(address)) and not _answers(place):
            if time.monotonic() > deadline:
                raise ConnectionError(f"no head has answered at {place} for {wait_seconds:.0f} s")
            time.sleep(_PAUSE_SECONDS)
        with _keeping_signal_handler():
            ray.init(address, log_to_driver=False, logging_level=logging.ERROR)
    except (ConnectionError, RuntimeError, ValueError) as error:
        reason = str(error).strip().partition("\n")[0]
        raise UnavailableError(f"cannot connect to Ray at {address}: {reason}") from None


def _disconnect() -> None:
    with _keeping_signal_handler():
        ray.shutdown()


@contextlib.contextmanager
def _keeping_signal_handler() -> Iterator[None]:
    """Undoes what Ray does to the caller's handler of SIGTERM. Its own prints a native stack, and exits with 15."""
    handler = signal.getsignal(signal.SIGTERM)
    try:
        yield
    finally:
        if callable(handler) and threading.current_thread() is threading.main_thread():
            signal.signal(signal.SIGTERM, handler)


def _answers(address: str) -> bool:
    """Whether a gRPC server runs there. One that is paused accepts a connection, but does not answer."""
    host, _, port = address.rpartition(":")
    try:
        with socket.create_connection((host.strip("[]"), int(port)), _ANSWER_SECONDS) as connection:
            if os.environ.get("RAY_USE_TLS", "0").lower() in ("1", "true"):
                # It trusts no authority, so the handshake fails as soon as the server has said anything.
                with contextlib.suppress(ssl.SSLError, ConnectionResetError):
                    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
                    tls.wrap_socket(connection, server_hostname="ray").close()
                return True
            connection.sendall(_GREETING)
            return connection.recv(4, socket.MSG_WAITALL)[3:] == _SETTINGS
    except OSError:
        return False
