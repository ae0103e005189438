"""Checks a committed job against the batches that it pinned."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace

import pyarrow as pa
import pyarrow.parquet as pq

from kestrel import _native
from kestrel.audit.check import Spread, Verdict, check, spread_on_threads
from kestrel.audit.scans import RESULT_COLUMNS
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd, connect
from kestrel.data import catalog
from kestrel.data.manifest import DurableFile
from kestrel.data.reading import SealedFolder
from kestrel.errors import NotFoundError


class Access:
    """How one process reaches stored files: its own node's disk if it has one, and else the network."""

    def __init__(self, config: Config, node: str | None = None):
        self._config, self._etcd = config, connect(config)
        self._disk = node and _native.StoreFolder(str(config.node(node).dir))
        self._folders: dict[str, SealedFolder] = {}

    def read(self, folder: str, owner: str, file: DurableFile) -> bytes:
        if self._disk:
            with contextlib.suppress(_native.StoreError):
                return self._disk.get(file.path(folder), file.checksum)
        if folder not in self._folders:
            remedy = "the job cannot be verified"
            self._folders[folder] = SealedFolder(self._config, self._etcd, folder, owner, remedy)
        return self._folders[folder].fetch(file)


@dataclass(frozen=True)
class StoredPiece:
    """A shard or a result file. Until it is given an `Access`, it can be sent to a worker."""

    folder: str
    owner: str
    file: DurableFile
    columns: Sequence[str]
    access: Access | None = None

    @property
    def rows(self) -> int:
        return self.file.rows

    def batches(self) -> Iterator[pa.RecordBatch]:
        file = pq.ParquetFile(pa.BufferReader(self.access.read(self.folder, self.owner, self.file)))
        return file.iter_batches(1 << 15, columns=self.columns, use_threads=False)


def check_job(etcd: Etcd, job: str, sample: int, spread: Spread) -> Verdict:
    record, _ = catalog.committed(etcd, job)
    shards = []
    with contextlib.suppress(NotFoundError):
        shards = catalog.snapshot(etcd, record.dataset, revision=record.snapshot_revision).shards
    inputs = [
        StoredPiece(shard.folder, f"batch {shard.batch}", shard.file, ["id", "vector"]) for shard in shards
    ]
    if sum(piece.rows for piece in inputs) < record.points:
        raise NotFoundError(
            f"batches of {record.dataset} that job {job} read have since been dropped; "
            "export it, and verify that against the input files"
        )
    results = [
        StoredPiece(record.folder, f"the result of job {job}", file, RESULT_COLUMNS)
        for file in catalog.locate(etcd, record.folder)
    ]
    return check(inputs, results, record.k, sample, spread)


def scan_on_node(config: Config, node: str, function: Callable, pieces: list[StoredPiece], arguments: tuple):
    """Runs in a node's worker."""
    access = Access(config, node)
    return [function(replace(piece, access=access), *arguments) for piece in pieces]


def spread_here(config: Config) -> Spread:
    """Fetches every file to this process."""
    access = Access(config)

    def spread(function: Callable, pieces: list[StoredPiece], *arguments):
        return spread_on_threads(function, [replace(piece, access=access) for piece in pieces], *arguments)

    return spread
