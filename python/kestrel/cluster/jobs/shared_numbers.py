"""Finds the ids, or the hashes of keys, that several rows have, without passing them all through the coordinator.

The numbers are cut into buckets by a hash. A worker takes each bucket, has every store send its share, and sorts them.
"""

import contextlib
import itertools
import pickle
import time
import zlib
from collections.abc import Callable, Sequence

import numpy as np
import ray

from kestrel import _native
from kestrel.cluster.config import Config
from kestrel.cluster.context import Context
from kestrel.cluster.storage.scans import Held, scan
from kestrel.core.parallel import in_parallel

#: A bucket has one number for so many bytes of a node's memory, and so takes a sixteenth of it.
#: Each store reads its ids once for each bucket, so buckets are large.
_MEMORY_BYTES_PER_NUMBER = 128
#: A bucket is offered to this many workers in turn, each for this long. Then the coordinator takes it itself.
_WORKERS_TRIED, _WORKER_SECONDS = 2, 60
_POLL_SECONDS = 0.5
_STORES_AT_ONCE = 16


def shared_numbers(
    context: Context,
    files: Sequence[Held],
    rows: int,
    key: object,
    most: int,
    go_on: Callable[[], None],
    buckets_max: int | None = None,
) -> np.ndarray:
    """Up to `most` of the numbers that two of these files' `rows` have in the column `key`. `go_on` raises to stop it.

    With `buckets_max`, it looks in only so many buckets, and may miss the repeats of any others.
    """
    members = context.membership.members
    memory = min((member.memory for member in members().values()), default=context.node.memory)
    buckets = -(-rows * _MEMORY_BYTES_PER_NUMBER // memory)
    questions = [{"numbers": [key, bucket, buckets]} for bucket in range(buckets)][:buckets_max]
    workers = [member for member in members().values() if member.worker] if buckets > 1 else []
    # The control hosts are busiest as a job begins, so they come last.
    control = {host.name for host in context.config.control_hosts}
    workers.sort(key=lambda member: member.host in control)
    sent = zlib.compress(pickle.dumps([file._replace(place=None) for file in files]), 1)

    def on_a_worker(bucket: int) -> np.ndarray | None:
        first = bucket * max(1, len(workers) // len(questions))
        for member in itertools.islice(itertools.cycle(workers), first, first + _WORKERS_TRIED):
            # Only this one is looked up, since each look-up is a call to Ray's head.
            try:
                actor = ray.get_actor(member.worker)
            except ValueError:  # It has died.
                continue
            reply: ray.ObjectRef[bytes] = actor.call.remote(_on_node, sent, questions[bucket], most)
            deadline = time.monotonic() + _WORKER_SECONDS
            with contextlib.suppress(ray.exceptions.RayError):
                while time.monotonic() < deadline and members().get(member.name) == member:
                    go_on()
                    if ray.wait([reply], timeout=_POLL_SECONDS)[0]:
                        return np.frombuffer(ray.get(reply, timeout=_WORKER_SECONDS), np.uint64)
        return None

    found, client = (
        list(in_parallel(on_a_worker, range(len(questions)), max(1, len(workers)))),
        context.config.store_client(),
    )
    return np.concatenate(
        [
            _in_bucket(client, files, question, most, go_on) if numbers is None else numbers
            for question, numbers in zip(questions, found, strict=True)
        ]
    )[:most]


def _on_node(config: Config, _node: str, files: bytes, question: object, most: int) -> bytes:
    held = pickle.loads(zlib.decompress(files))
    return _in_bucket(config.store_client(), held, question, most, lambda: None).tobytes()


def _in_bucket(
    client: _native.StoreClient, files: Sequence[Held], question: object, most: int, go_on: Callable[[], None]
) -> np.ndarray:
    gathered = bytearray()
    for at, answer in scan(client, files, lambda: question, _STORES_AT_ONCE):
        go_on()
        assert answer, f"{files[at].named[0]} lacks its key"
        gathered += memoryview(answer[0])
    (numbers := np.frombuffer(gathered, np.uint64)).sort()
    return np.unique(numbers[1:][numbers[1:] == numbers[:-1]])[:most]
