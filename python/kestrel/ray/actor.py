"""A worker of one job on the user's Ray: an actor that runs tasks and serves its own scratch over Flight."""

from __future__ import annotations

import contextlib
import os
import secrets
import shutil
import tempfile
import threading
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import ray
from ray.actor import ActorHandle
from ray.exceptions import ActorUnschedulableError, RayActorError

from kestrel import _native
from kestrel.core.background import keep_running
from kestrel.core.floats import with_default_floats
from kestrel.core.result_format import ENGINE_ID_TYPE
from kestrel.core.system import ThreadTime, allow_many_connections, thread_times
from kestrel.errors import InputError, UnavailableError
from kestrel.io.kept import attached
from kestrel.io.lake import aws, integrity, store
from kestrel.io.lake.manifest import Output
from kestrel.io.shards import JobInput
from kestrel.ray import scratch
from kestrel.runtime.member import SERVER_NAME
from kestrel.runtime.worker import CALLS_MAX, TRIM_SECONDS, TaskRunner

#: How many result files a worker holds in memory at once, on their way to the store.
UPLOADS_MAX = 2


class Credential(NamedTuple):
    """What lets one job's driver and workers, and nobody else, use its scratch. It is never written to a disk."""

    job: str
    token: str
    authority: str
    certificate: str
    key: str

    @staticmethod
    def new(job: str) -> Credential:
        """The authority's key is dropped, so no other certificate can ever be signed."""
        authority, authority_key = _native.new_authority()
        identity = _native.new_identity(authority_key, [SERVER_NAME])
        return Credential(job, secrets.token_hex(32), authority, *identity)

    def client(self) -> _native.StoreClient:
        """A client for the job's stores."""
        allow_many_connections()
        return _native.StoreClient(cluster=self.job, token=self.token, ca_pem=self.authority)


class WorkerConfig(NamedTuple):
    """What every worker of a job is told."""

    version: str
    credential: Credential
    input: JobInput
    output: Output
    threads: int
    memory: int
    #: The folder for scratch on each node, or None for its temporary folder.
    scratch: str | None
    #: The workers whose files a store offers to relay, should they be on its node.
    peers: list[str]
    #: The driver's S3 server, if the job uses one that is not Amazon's.
    endpoint: aws.Endpoint | None
    keeper: ActorHandle


class ScratchFile(NamedTuple):
    """A file that a task wrote, and the workers that hold it, as (name, address)."""

    path: str
    checksum: str
    holders: list[tuple[str, str]]


class Stored(NamedTuple):
    """A file of the result that is in the store."""

    size: int
    checksum: str


@ray.remote(
    max_concurrency=CALLS_MAX,
    concurrency_groups={"control": 1, "uploads": UPLOADS_MAX, "life": 1, "start": 1},
    enable_task_events=False,
)
class JobWorker(TaskRunner):
    """Belongs to the job's keeper, so Ray ends it when that ends."""

    _place: dict | None = None

    @ray.method(concurrency_group="start")
    @with_default_floats
    def start(self, name: str, config: WorkerConfig) -> dict:
        """Checks that it can read the input and write the output, and then serves. Returns where it is.

        Each driver of the job calls it, and the uploads of earlier ones then stop.
        """
        if config.version != _native.__version__:
            raise InputError(
                f"it has Kestrel {_native.__version__}, and the driver {config.version}; install one version"
            )
        if config.endpoint:
            # A variable in the driver's shell does not reach Ray's nodes, which would then ask Amazon for the bucket.
            aws.default_to(config.endpoint)
        _check_access(name, config)
        self._output = config.output
        self._place = self._place or self._serve(name, config)
        return self._place

    def _serve(self, name: str, config: WorkerConfig) -> dict:
        credential, address = config.credential, ray.util.get_node_ip_address()
        claimed = scratch.claim(Path(config.scratch or tempfile.gettempdir()), credential.job, name)
        root = claimed.path
        self._name, self._config, self._client = name, config, credential.client()
        self._folder = _native.StoreFolder(root / name)
        host = f"[{address}]" if ":" in address else address
        self._server = _native.StoreServer(
            root / name,
            listen=f"{host}:0",
            node=name,
            cluster=credential.job,
            write_token=credential.token,
            read_token=secrets.token_hex(32),
            ca_pem=credential.authority,
            cert_pem=credential.certificate,
            key_pem=credential.key,
            threads=min(config.threads + 1, 4),
            neighbours={peer: root / peer for peer in config.peers},
        )
        self._server.set_serving(True)
        self._worker = _native.Worker(
            root / name,
            node=name,
            client=self._client,
            threads=config.threads,
            load_shard=self._load_shard,
        )
        keep_running("trim", lambda: self._trim(config.memory), threading.Event(), pause=TRIM_SECONDS)
        return {
            "host": ray.get_runtime_context().get_node_id(),
            "endpoint": f"{host}:{self._server.port}",
            "pid": os.getpid(),
            "dir": str(claimed.name / name),
            "disk_free_bytes": shutil.disk_usage(root).free,
        }

    def _load_shard(self, shard: int) -> _native.Blob:
        """The keeper hears of the digest first, since what is made of these rows may outlive this worker and its driver."""
        data = self._config.input.load(shard)
        if self._config.input.may_change_unseen(shard):
            digest = self._config.input.digests[shard]
            # Without a keeper, no other driver will come.
            with contextlib.suppress(RayActorError, ActorUnschedulableError):
                ray.get(self._config.keeper.note_loaded.remote(shard, digest))
        return data

    @ray.method(concurrency_group="life")
    def live(self) -> None:
        """Never returns. The call fails when the actor dies, which is how the driver hears of that."""
        threading.Event().wait()

    @ray.method(concurrency_group="control")
    def thread_times(self) -> dict[str, ThreadTime]:
        """How its threads have fared, by which the driver tells a starved worker from a hung one."""
        return thread_times()

    @with_default_floats
    def run(self, assignment: str) -> tuple[str, dict[int, int]]:
        """A task's receipt, with the digests of the shards loaded so far, which must outlive this worker."""
        return super().run(assignment), self._config.input.digests.copy()

    @with_default_floats
    def reread_input(self) -> dict[int, int]:
        """The digests of the shards that it has loaded. Raises `InputError` if one has other rows by now."""
        digests = self._config.input.digests.copy()
        for shard in filter(self._config.input.may_change_unseen, digests):
            self._config.input.load(shard)
        return digests

    @ray.method(concurrency_group="uploads")
    @with_default_floats
    def upload(self, name: str, rows: ScratchFile, scores: ScratchFile | None, kept: bytes | None) -> Stored:
        """Writes a file of the result to the store, as its readers want it.

        `kept` is an Arrow stream of its rows' kept columns.
        """
        data, id_type = self._fetch(rows), self._config.input.id_type
        if scores:
            data = _native.attach_columns(data, self._fetch(scores))
        if id_type != ENGINE_ID_TYPE:
            data = _native.cast_ids(data, id_type)
        if kept:
            data = attached(data, pa.ipc.open_stream(kept).read_all())
        _native.failpoint("upload.before")
        if not name.startswith(self._output.file_name("")):
            raise UnavailableError(f"{name} is no longer wanted, since the job has another driver")
        store.put(f"{self._output.url}/{name}", data)
        return Stored(len(data), integrity.checksum(data))

    def _fetch(self, file: ScratchFile) -> bytes:
        try:
            return self._folder.get(file.path, file.checksum)
        except _native.StoreError:
            return self._client.get(file.holders, file.path, file.checksum)


def _check_access(name: str, config: WorkerConfig) -> None:
    first, output = config.input.points.files[0].object, config.output
    if not store.is_url(first.url) and not store.head(first.url):
        raise InputError(
            f"it cannot see {first.url}; put the input in a bucket, or on a disk that all nodes share"
        )
    store.read(first, 0, 1)
    if not store.is_url(output.url) and not store.below(output.url):
        raise InputError(f"it cannot see {output.url}; write to a bucket, or to a disk that all nodes share")
    store.put(output.probe_url(name), b"")
