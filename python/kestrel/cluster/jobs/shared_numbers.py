"""Finds the ids, or the hashes of keys, that several rows have, without passing them all through the coordinator.

The numbers are cut into buckets by a hash. A worker takes each bucket, has every store send its share, and sorts them.
"""

import contextlib
import itertools
import pickle
import time
import zlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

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


class Shared(NamedTuple):
    """Numbers that several rows have."""

    #: Ascending.
    numbers: np.ndarray
    #: How many rows have each.
    counts: np.ndarray
    #: 1 if these are all. Otherwise, into about how many parts their share must be cut for each part's to fit.
    parts_needed: int


def shared_numbers(
    context: Context,
    client: _native.StoreClient,
    files: Sequence[Held],
    rows: int,
    key: object,
    most: int,
    go_on: Callable[[], None],
    buckets_max: int | None = None,
    share: tuple[int, int] = (0, 1),
) -> Shared:
    """Up to `most` of the numbers that two of these files' `rows` have in the column `key`. `go_on` raises to stop it.

    With `buckets_max`, it looks in only so many buckets, and may miss the repeats of any others.
    With the `share` (i, n), it looks at one nth of all numbers. That is the shares (2i, 2n) and (2i + 1, 2n) together.
    """
    members = context.membership.members
    memory = min((member.memory for member in members().values()), default=context.node.memory)
    buckets = -(-rows * _MEMORY_BYTES_PER_NUMBER // memory)
    chosen = range(share[0] * buckets, (share[0] + 1) * buckets)[:buckets_max]
    questions = [{"numbers": [key, bucket, share[1] * buckets]} for bucket in chosen]
    most = -(-most // len(questions))
    workers = [member for member in members().values() if member.worker] if buckets > 1 else []
    # The control hosts are busiest as a job begins, so they come last.
    control = {host.name for host in context.config.control_hosts}
    workers.sort(key=lambda member: member.host in control)
    sent = zlib.compress(pickle.dumps([file._replace(place=None) for file in files]), 1)

    def on_a_worker(bucket: int) -> bytes | None:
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
                        return ray.get(reply, timeout=_WORKER_SECONDS)
        return None

    found = list(in_parallel(on_a_worker, range(len(questions)), max(1, len(workers))))
    answers = [
        np.frombuffer(answer or _in_bucket(client, files, question, most, go_on), np.uint64)
        for question, answer in zip(questions, found, strict=True)
    ]
    parts_needed = max(1, *(-(-int(answer[0]) // most) for answer in answers))
    numbers, counts = np.concatenate([answer[1:].reshape(2, -1) for answer in answers], axis=1)
    del found, answers
    order = np.argsort(numbers)
    return Shared(numbers[order], counts[order], parts_needed)


def _on_node(config: Config, _node: str, files: bytes, question: object, most: int) -> bytes:
    held = pickle.loads(zlib.decompress(files))
    return _in_bucket(config.store_client(), held, question, most, lambda: None)


def _in_bucket(
    client: _native.StoreClient, files: Sequence[Held], question: object, most: int, go_on: Callable[[], None]
) -> bytes:
    """As uint64: how many numbers repeat, then up to `most` of them, and then their counts."""
    gathered = bytearray()
    for at, answer in scan(client, files, lambda: question, _STORES_AT_ONCE):
        go_on()
        assert answer, f"{files[at].named[0]} lacks its key"
        gathered += memoryview(answer[0])
    (numbers := np.frombuffer(gathered, np.uint64)).sort()
    is_equal = np.concatenate([[False], numbers[1:] == numbers[:-1], [False]])
    firsts, lasts = np.flatnonzero(is_equal[1:] != is_equal[:-1]).reshape(-1, 2).T
    parts = [len(firsts)], numbers[firsts[:most]], lasts[:most] - firsts[:most] + 1
    return b"".join(np.asarray(part, np.uint64).tobytes() for part in parts)
