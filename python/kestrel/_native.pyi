"""The Rust core. Calls that can block release the GIL, and all are thread-safe.

A stored file's name is 1 to 8 segments of ``[A-Za-z0-9._-]``, none starting with a dot, joined by
``/``. A prefix is a name's leading whole segments. A checksum is 32 hexadecimal digits.
"""

from builtins import list as _list
from collections.abc import Callable, Sequence
from os import PathLike
from typing import Any, TypeAlias

_Peer: TypeAlias = tuple[str, str]  # a node's name, and host:port
_File: TypeAlias = tuple[str, str]  # a name, and a checksum

TASK_FORMAT: int

def __getattr__(name: str) -> Any: ...

class StoreError(OSError):
    """When several peers were tried, ``kind`` is a loss only if every one of them reported one.

    Losses are ``missing``, ``corrupt`` and ``conflict`` (other bytes have the name). The other kinds
    are ``unreachable``, ``not-serving``, ``denied``, ``wrong-peer``, ``version``, ``invalid``,
    ``disk-full``, ``disk`` and ``cancelled``.
    """

    kind: str

class Blob:
    def __len__(self) -> int: ...
    def __bytes__(self) -> bytes: ...
    def __buffer__(self, flags: int, /) -> memoryview: ...

class StoredFile:
    name: str
    bytes: int
    checksum: str
    age_seconds: float  # by the holder's clock; only listings set it

class StoreFolder:
    """A node's files, straight from its disk. Several processes may open one folder."""

    def __init__(self, path: str | PathLike[str], stall_seconds: float | None = None) -> None:
        """With ``stall_seconds``, a call fails once the disk has been stuck for that long."""
    def put(self, name: str, data: bytes) -> StoredFile:
        """Return once the file is fsynced. Putting the same bytes again is harmless."""
    def get(self, name: str, checksum: str | None = None) -> bytes: ...
    def get_uncopied(self, name: str, checksum: str) -> Blob: ...
    def list(self, prefix: str = "") -> _list[StoredFile]: ...
    def folders(self) -> _list[str]: ...
    def delete(self, name_or_prefix: str) -> None: ...
    def verify(self, name: str) -> StoredFile:
        """Read every byte. A corrupt file is quarantined, and is missing from then on."""
    def space(self) -> tuple[int, int]:
        """Free and total bytes."""

class DiskWatch:
    """The unfinished steps of this process on the disk of one folder."""

    def __init__(self, path: str | PathLike[str]) -> None: ...
    def step(self, work: Any) -> Any:
        """Call ``work`` as one such step."""
    def stalled_seconds(self) -> float:
        """The age of the oldest. Steps age only while this is asked, about once a second or more."""

def inode_identity(path: str | PathLike[str]) -> int:
    """Tells a file or folder from one that later takes its name."""

class StoreClient:
    """Calls to nodes, over one lazy connection to each."""

    def __init__(self, *, cluster: str, token: str, ca_pem: str, slack: int = 1) -> None:
        """``slack`` stretches every time limit, for machines that run more nodes than they have cores."""
    def impatient(self, *, silence: float = 4.0, timeout: float | None = None) -> StoreClient:
        """The same connections, giving up on a peer after that much silence, or that long in all."""
    def suspects(self, peer: _Peer) -> bool:
        """Whether the peer or its disk has just failed, so that it had better be tried last."""
    def put(self, peer: _Peer, name: str, data: bytes | Blob) -> StoredFile: ...
    def get(self, peers: _list[_Peer], name: str, checksum: str | None = None) -> bytes:
        """Read the first good copy."""
    def list(self, peer: _Peer, prefix: str = "") -> _list[StoredFile]: ...
    def delete(self, peer: _Peer, names_or_prefixes: _list[str]) -> None: ...
    def copy(
        self, peer: _Peer, name: str, checksum: str, sources: _list[_Peer], *, durable: bool = True
    ) -> StoredFile:
        """Have ``peer`` fetch a copy from the first source that can supply one, and fsync it if ``durable``."""
    def verify(self, peer: _Peer, name: str) -> StoredFile: ...
    def confirm(self, peer: _Peer, files: _list[_File]) -> _list[str]:
        """Return the names that are absent or bad, once all the others are fsynced."""
    def ping(self, peers: _list[_Peer], timeout: float) -> _list[bool]:
        """Which peers are serving, and not silent for ``timeout`` seconds."""
    def space(self, peer: _Peer) -> tuple[int, int]: ...
    def find_row(self, peer: _Peer, files: _list[_File], id: int) -> tuple[int, int] | None:
        """Which of these result files has ``id``, and at which row."""
    IDS_READ_MAX: int
    ROWS_READ_MAX: int
    def find_ids(self, peer: _Peer, file: _File, ids: _list[int]) -> _list[int]: ...
    def read_ids(self, peer: _Peer, file: _File, positions: Any) -> bytes: ...
    def read_rows(
        self, peer: _Peer, file: _File, positions: _list[int]
    ) -> _list[tuple[int, _list[int], _list[float]]]:
        """The id, neighbours and distances at each of these ascending rows of a result file."""

class StoreServer:
    """Arrow Flight over TLS. Until ``set_serving(True)`` it offers only copy, delete, verify and space."""

    port: int
    def __init__(
        self,
        path: str | PathLike[str],
        *,
        listen: str,
        node: str,
        cluster: str,
        write_token: str,
        read_token: str,
        ca_pem: str,
        cert_pem: str,
        key_pem: str,
        threads: int = 2,
        neighbours: dict[str, str] = ...,
    ) -> None: ...
    def set_serving(self, serving: bool) -> None: ...
    def salvage(self) -> None:
        """Until the next ``set_serving``, change nothing, and serve only files whose checksum the caller names."""
    def set_stall_seconds(self, seconds: float) -> None:
        """Calls fail once the disk has been stuck for this long."""
    def counters(self) -> dict[str, int]: ...
    def stop(self) -> None: ...

class Worker:
    """Runs tasks against the stores. Call ``run`` from two threads at once."""

    def __init__(
        self,
        path: str | PathLike[str],
        *,
        node: str,
        client: StoreClient,
        threads: int,
        load_shard: Callable[[int], Blob] | None = None,
    ) -> None:
        """With ``load_shard``, shards come from it by number. Its ``InputError`` fails the job."""
    def run(self, assignment_json: str) -> str:
        """Return a receipt as JSON, even for a failure."""
    def cancel(self, folder: str, attempt: int | None = None) -> None:
        """Stop one attempt, even one that has yet to begin, or all that are running in ``folder``."""
    def is_waiting(self) -> bool: ...
    def has_advanced(self) -> bool: ...
    def hand_over(self, folder: str) -> str: ...
    def collect(self, folder: str, attempt: int) -> str | None: ...
    def computing_seconds(self) -> float: ...
    def release(self, folder: str | None) -> None: ...
    def trim(self, at_once: bool) -> None: ...
    def give_up_on(self, node: str, address: str, is_down: bool) -> None:
        """Fail the calls that wait for that node; if it is only slow, just those sending it a second copy."""

class Schedule:
    """A job's state machine. Its setup, events and actions are JSON: see ``crates/scheduler``."""

    def __init__(self, setup: str, now: float) -> None: ...
    def step(self, now: float, events: list[str]) -> tuple[list[tuple[str, int, str]], str]:
        """The tasks to start, as (node, attempt, assignment), and a list of the other actions."""
    def round(self) -> int: ...
    def progress(self) -> str: ...
    def plan(self) -> str | None: ...
    def report(self, seconds: float) -> str: ...

def failpoint(name: str) -> None:
    """Do nothing, unless a test has armed ``name``. See docs/failpoints.md."""

def attach_columns(rows: bytes, more: bytes) -> bytes: ...
def attach_columns_in_place(path: PathLike[str], more: PathLike[str]) -> None: ...
def cast_ids(rows: bytes, id_type: str) -> bytes: ...
def cast_ids_in_place(path: PathLike[str], id_type: str) -> None: ...
def count_rows(path: PathLike[str]) -> int: ...
def common_id_type(names: Sequence[str]) -> str: ...

class Input:
    """The rows of some Parquet or .npy files, or of an array. See ``kestrel.io.inputs``."""

    rows: int
    dim: int
    id_type: str
    metric: str
    shard_rows: int
    is_numbered: bool
    has_key: bool
    @staticmethod
    def open(
        paths: Sequence[str | PathLike[str]],
        id_column: str = "id",
        vector_column: str = "vector",
        round_float64: bool = False,
        first_id: int = 0,
        metric: str = "euclidean",
        check_more: Callable[[], object] | None = None,
        hashes: dict[str, bytes] | None = None,
    ) -> Input: ...
    @staticmethod
    def from_memory(
        values: Any, dim: int, is_float64: bool, ids: Any, round_float64: bool, metric: str
    ) -> Input: ...
    def unrounded(self) -> Input: ...
    def validate(self) -> str: ...
    def digest_under(self, start: int, ids: Any) -> int: ...
    def ids(self) -> bytearray: ...
    def check_unchanged(self, file: int | None = None) -> None: ...
    def files(self) -> _list[tuple[str, int]]: ...
    def shard(self, start: int, stop: int, id_offset: int = 0) -> bytes: ...

def shard_digest(shard: Blob, id_offset: int) -> int: ...

HASHED_BLOCK_BYTES: int

def hash_blocks(bytes: bytes) -> bytes: ...
def hash_keys(bytes: Any, offsets: Any) -> bytearray: ...

class Index:
    def __init__(self, points: Input, threads: int) -> None: ...
    def nearest(self, queries: Input, k: int, threads: int) -> tuple[bytearray, bytearray]: ...

def run_local(
    input: Input,
    options: str,
    folder: PathLike[str],
    observe: Callable[[str], object],
    queries: Input | None = None,
    arrays: tuple[Any, Any, Any] | None = None,
) -> str: ...
def can_plan(spec: str) -> bool: ...
def release_freed_memory() -> None: ...
def usable_cores() -> int: ...
def kernels() -> _list[str]: ...
