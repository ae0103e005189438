"""The Rust core. Calls that can block release the GIL, and all are thread-safe.

A stored file's name is 1 to 8 segments of ``[A-Za-z0-9._-]``, none starting with a dot, joined by
``/``. A prefix is a name's leading whole segments. A checksum is 32 hexadecimal digits.
"""

from builtins import list as _list
from collections.abc import Callable, Sequence
from os import PathLike
from typing import Any, Self, TypeAlias, final, type_check_only

_Peer: TypeAlias = tuple[str, str]  # a node's name, and host:port
_Location: TypeAlias = tuple[str, str, str]  # a host, its rack and its copyset
_File: TypeAlias = tuple[str, str]  # a name, and a checksum
_Entry: TypeAlias = tuple[str, str, int, int, int]  # key, value, revisions of creation and last change, lease
_Clause: TypeAlias = tuple[str, str, bool, str, int]  # verb, key, whether it is a prefix, text, number

__all__ = [
    "HASHED_BLOCK_BYTES",
    "TASK_FORMAT",
    "Blob",
    "DefaultFloats",
    "DiskWatch",
    "EtcdClient",
    "EtcdError",
    "Index",
    "Input",
    "Redundancy",
    "Schedule",
    "StoreClient",
    "StoreError",
    "StoreFolder",
    "StoreServer",
    "StoredFile",
    "Worker",
    "__version__",
    "attach_columns",
    "attach_columns_in_place",
    "can_plan",
    "cast_ids",
    "cast_ids_in_place",
    "common_id_type",
    "count_rows",
    "effective_cores",
    "failpoint",
    "hash_blocks",
    "hash_keys",
    "hash_loosely",
    "inode_identity",
    "kernels",
    "new_authority",
    "new_identity",
    "read_uncached",
    "release_freed_memory",
    "run_local",
    "shard_digest",
    "usable_cores",
]

__version__: str
TASK_FORMAT: int

class StoreError(OSError):
    """When several peers were tried, ``kind`` is a loss only if every one of them reported one.

    Losses are ``missing``, ``corrupt`` and ``conflict`` (other bytes have the name). The other kinds
    are ``unreachable``, ``not-serving``, ``denied``, ``wrong-peer``, ``version``, ``invalid``,
    ``disk-full``, ``disk`` and ``cancelled``.
    """

    kind: str

@final
class Blob:
    def __len__(self) -> int: ...
    def __bytes__(self) -> bytes: ...
    @type_check_only  # Python 3.11 has the protocol, but not the method.
    def __buffer__(self, flags: int, /) -> memoryview: ...

@final
class StoredFile:
    name: str
    bytes: int
    checksum: str
    age_seconds: float  # by the holder's clock; only listings set it

@final
class StoreFolder:
    """A node's files, straight from its disk. Several processes may open one folder."""

    def __new__(cls, path: str | PathLike[str], stall_seconds: float | None = None) -> Self:
        """With ``stall_seconds``, a call fails once the disk has been stuck for that long."""
    def put(self, name: str, data: bytes, *, durable: bool = True) -> StoredFile:
        """If ``durable``, return once the file is fsynced. Putting the same bytes again is harmless."""
    def get(self, name: str, checksum: str | None = None) -> bytes: ...
    def get_range(self, name: str, checksum: str, offset: int, length: int) -> Blob: ...
    def list(self, prefix: str = ...) -> _list[StoredFile]: ...
    def folders(self) -> _list[str]: ...
    def delete(self, name_or_prefix: str) -> None: ...
    def verify(self, name: str) -> StoredFile:
        """Read every byte from the disk, never from memory. A corrupt file is quarantined, and is missing from then on."""
    def space(self) -> tuple[int, int]:
        """Free and total bytes."""

@final
class DiskWatch:
    """The unfinished steps of this process on the disk of one folder."""

    def __new__(cls, path: str | PathLike[str]) -> Self: ...
    def step(self, work: Any) -> Any:
        """Call ``work`` as one such step."""
    def stalled_seconds(self) -> float:
        """The age of the oldest. Steps age only while this is asked, about once a second or more."""

def inode_identity(path: str | PathLike[str]) -> int:
    """Tells a file or folder from one that later takes its name."""

def read_uncached(path: str | PathLike[str]) -> bytes:
    """The whole of a small file as its disk has it, whatever the page cache holds."""

@final
class StoreClient:
    """Calls to nodes, over one lazy connection to each."""

    def __new__(cls, *, cluster: str, token: str, ca_pem: str, slack: int = 1) -> Self:
        """``slack`` stretches every time limit, for machines that run more nodes than they have cores."""
    def impatient(self, *, silence: float = 4.0, timeout: float | None = None) -> StoreClient:
        """The same connections, giving up on a peer after that much silence, or that long in all."""
    def suspects(self, peer: _Peer) -> bool:
        """Whether the peer or its disk has just failed, so that it had better be tried last."""
    def seconds_since_failure(self, peer: _Peer) -> float:
        """How long ago the peer or its disk last failed. Infinite if it never has, or has answered since."""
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
    def scan(self, peer: _Peer, files: _list[_File], scan: str) -> _list[_list[Blob] | None]:
        """The answers to a ``Scan``, given as JSON, for the first of these files and as many more as make one reply."""
    def read_ids(self, peer: _Peer, file: _File, positions: Any) -> bytes: ...
    def read_rows(
        self, peer: _Peer, file: _File, positions: _list[int]
    ) -> _list[tuple[int, _list[int], _list[float]]]:
        """The id, neighbours and distances at each of these ascending rows of a result file."""

@final
class StoreServer:
    """Arrow Flight over TLS. Until ``set_serving(True)`` it offers only copy, delete, verify and space."""

    port: int
    def __new__(
        cls,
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
    ) -> Self: ...
    def set_serving(self, serving: bool) -> None: ...
    def salvage(self) -> None:
        """Until the next ``set_serving``, change nothing, and serve only files whose checksum the caller names."""
    def set_stall_seconds(self, seconds: float) -> None:
        """Calls fail once the disk has been stuck for this long."""
    def counters(self) -> dict[str, int]: ...
    def stop(self) -> None: ...

@final
class Worker:
    """Runs tasks against the stores. Call ``run`` from two threads at once."""

    def __new__(
        cls,
        path: str | PathLike[str],
        *,
        node: str,
        client: StoreClient,
        threads: int,
        host_cores: Sequence[int] = ...,
        load_shard: Callable[[int], Blob] | None = None,
    ) -> Self:
        """With ``load_shard``, shards come from it by number. Its ``InputError`` fails the job."""
    def run(self, assignment_json: str) -> str:
        """Return a receipt as JSON, even for a failure."""
    def cancel(self, folder: str, attempt: int | None = None) -> None:
        """Stop one attempt, even one that has yet to begin, or all that are running in ``folder``."""
    def is_waiting(self) -> bool: ...
    def has_advanced(self) -> bool: ...
    def hand_over(self, folder: str) -> str: ...
    def collect(self, folder: str, attempt: int) -> str | None: ...
    def lend(self, folder: str, threads: int, time: float) -> None: ...
    def computing_seconds(self) -> float: ...
    def release(self, folder: str | None) -> None: ...
    def trim(self, at_once: bool) -> None: ...
    def give_up_on(self, node: str, address: str, is_down: bool) -> None:
        """Fail the calls that wait for that node; if it is only slow, just those sending it a second copy."""

@final
class Redundancy:
    """The rule of where a durable file's copies go: see ``crates/scheduler/src/redundancy.rs``."""

    def __new__(cls, copies: int, racks: int) -> Self: ...
    def is_met(self, holders: Sequence[_Location]) -> bool: ...
    def ranks(self, holders: Sequence[_Location], targets: Sequence[_Location]) -> list[int | None]:
        """How good each target is for the next copy: lower is better, and None is of no use."""

@final
class Schedule:
    """A job's state machine. Its setup, events and actions are JSON: see ``crates/scheduler``."""

    def __new__(cls, setup: str, now: float) -> Self: ...
    def step(self, now: float, events: list[str]) -> tuple[list[tuple[str, int, str]], str]:
        """The tasks to start, as (node, attempt, assignment), and a list of the other actions."""
    def round(self) -> int: ...
    def progress(self) -> str: ...
    def plan(self) -> str | None: ...
    def report(self, seconds: float) -> str: ...

class EtcdError(Exception):
    """Its arguments are a kind and a reason. The kinds are ``unavailable``, ``unknown``, ``denied`` and ``rejected``."""

@final
class EtcdClient:
    """Sends each request once, to a member that has a leader. See ``kestrel.cluster.etcd``."""

    def __new__(cls, urls: Sequence[str], tls: tuple[str, str, str] | None, lease_seconds: int = 0) -> Self:
        """``tls`` is the authority, a certificate and its key, in PEM."""
    @property
    def cluster_id(self) -> int:
        """Of the etcd cluster that last answered, or 0 if none has."""
    def txn(
        self, when: Sequence[_Clause], then: Sequence[_Clause], otherwise: Sequence[_Clause]
    ) -> tuple[bool, int, int, _list[_list[_Entry]]]:
        """Whether the comparisons held, the revision, the member that answered, and what each read found."""
    def lease(self, seconds: int, period: float) -> Lease: ...
    def learn_from(self, other: EtcdClient) -> None: ...
    def revoke(self, lease: int) -> None: ...
    def watch(self, prefix: str, after: int, deletions_only: bool = False) -> Watch: ...
    def alarms(self) -> _list[str]: ...
    def declare_corrupt(self) -> None: ...
    def leave_if_outvoted(self) -> bool:
        """Whether the member in use has another database than two others, and so has been left."""
    def usage(self) -> tuple[int, int]:
        """The revision, and the bytes of the database that are not free."""
    def compact(self, revision: int) -> None: ...
    def members(self) -> _list[tuple[int, str, bool, str]]:
        """The id and peer address of each, whether it is a learner, and its name if it has ever started."""
    def client_urls(self) -> _list[_list[str]]: ...
    def add_learner(self, peer_url: str) -> None: ...
    def readdress(self, id: int, peer_url: str) -> None: ...
    def promote(self, id: int) -> None: ...
    def remove(self, id: int) -> None: ...
    def status(self, seconds: float) -> tuple[int, int, int] | None:
        """The first member's id, its leader's or 0, and the index that it has applied. Needs no quorum."""

@type_check_only
@final
class Lease:
    """Renewed in the background until it is lost, abandoned or collected."""

    @property
    def id(self) -> int: ...
    @property
    def lost(self) -> bool: ...
    def abandon(self) -> None: ...

@type_check_only
@final
class Watch:
    def next(self, seconds: float) -> _list[tuple[bool, _Entry]]:
        """The next changes, each with whether it is a deletion; none if ``seconds`` pass first."""

def new_authority(key: str | None = None) -> tuple[str, str]:
    """A certificate and its key, in PEM."""

def new_identity(authority_key: str, names: Sequence[str]) -> tuple[str, str]:
    """A certificate for these names or addresses, and its key, in PEM."""

def failpoint(name: str) -> None:
    """Do nothing, unless a test has armed ``name``. See tests/failpoints.md."""

def attach_columns(rows: bytes, more: bytes) -> bytes: ...
def attach_columns_in_place(path: PathLike[str], more: PathLike[str]) -> None: ...
def cast_ids(rows: bytes, id_type: str) -> bytes: ...
def cast_ids_in_place(path: PathLike[str], id_type: str) -> None: ...
def count_rows(path: PathLike[str]) -> int: ...
def common_id_type(names: Sequence[str]) -> str: ...

@final
class Input:
    """The rows of some Parquet or .npy files, or of an array. See ``kestrel.io.inputs``."""

    rows: int
    dim: int
    id_type: str
    metric: str
    shard_rows: int
    is_numbered: bool
    has_key: bool
    has_negative_ids: bool
    def has_huge_ids(self) -> bool: ...
    @staticmethod
    def open(
        paths: Sequence[str | PathLike[str]],
        id_column: str = ...,
        vector_column: str = ...,
        round_float64: bool = False,
        first_id: int = 0,
        metric: str = "euclidean",
        check_more: Callable[[], object] | None = None,
        hashes: dict[str, bytes] | None = None,
    ) -> Input: ...
    @staticmethod
    def from_memory(
        values: Any, dim: int, dtype: str, ids: Any, round_float64: bool, metric: str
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

@final
class DefaultFloats:
    """The thread has the default floating-point state from the making of this until ``restore``."""

    def __new__(cls) -> Self: ...
    def restore(self) -> None: ...

def hash_blocks(bytes: bytes) -> bytes: ...
def hash_keys(bytes: Any, offsets: Any) -> bytearray: ...
def hash_loosely(bytes: Any, offsets: Any) -> bytearray: ...

@final
class Index:
    def __new__(cls, points: Input, threads: int, is_cosine: bool = False, ranks: Any = None) -> Self: ...
    @property
    def dtype(self) -> str: ...
    def vectors(self, start: int, stop: int) -> bytearray: ...
    def nearest(
        self,
        queries: Input | None,
        k: int,
        rows: Any,
        distances: Any,
        threads: int,
        with_self: bool = False,
        observe: Callable[[int], object] | None = None,
    ) -> None: ...
    def count_within(
        self, queries: Input | None, runs: Sequence[tuple[int, int]], limit_squared: float, threads: int
    ) -> int: ...
    def within(
        self,
        queries: Input | None,
        runs: Sequence[tuple[int, int]],
        limit_squared: float,
        pairs_max: int,
        threads: int,
        observe: Callable[[int], object] | None = None,
    ) -> _list[bytearray] | None: ...

def run_local(
    input: Input,
    options: str,
    folder: PathLike[str],
    observe: Callable[[str], object],
    queries: Input | None = None,
    arrays: tuple[Any, Any, Any] | None = None,
) -> str: ...
def can_plan(spec: str) -> bool: ...
def effective_cores(spec: str) -> float: ...
def release_freed_memory() -> None: ...
def usable_cores() -> int: ...
def kernels() -> _list[str]: ...
