"""Looks for an id that two batches share as their job begins, so that it fails early.

The job does not wait for this, and does not rely on it. Its own tasks check the ids too, but only on idle nodes, and so late.
"""

import logging
import threading

from kestrel import _native
from kestrel.cluster.catalog.manifest import Snapshot
from kestrel.cluster.context import Context
from kestrel.cluster.jobs.repeated_keys import TurnEnded
from kestrel.cluster.membership import present
from kestrel.errors import KestrelError, UnavailableError

log = logging.getLogger(__name__)

#: Every store reads its ids once for each bucket, on the core that round 0 needs. With 4 GiB a node, so many hold all of
#: 130 million ids. Beyond that they are a sample, which still finds a replayed batch. See journal/designs/chains.md.
_BUCKETS_MAX = 4
#: With more points than this, a bucket takes its worker's core for seconds, and each barrier of the plan would wait for
#: that worker. So the check begins once the shards have been routed. See journal/designs/cheaper-plans.md.
_PROMPT_POINTS_MAX = 100_000_000


class EarlyCheck:
    """Runs on a thread of its own, from `start` until it has an answer or is closed."""

    def __init__(self) -> None:
        #: If it has found a repeat: the job's ending, as the schedule would give it.
        self.ending: dict[str, object] | None = None
        self._closed = threading.Event()
        self._may_begin = threading.Event()
        self._shards = 0

    def start(self, context: Context, snapshot: Snapshot) -> None:
        """Does nothing for one batch, which `ingest` has checked, nor for batches with keys, which the coordinator has."""
        self._shards = len(snapshot.shards)
        if snapshot.points <= _PROMPT_POINTS_MAX:
            self._may_begin.set()
        if len(snapshot.batches) > 1 and not all(batch.key for batch in snapshot.batches):
            threading.Thread(
                target=self._look, args=(context, snapshot), name="early check", daemon=True
            ).start()

    def note_progress(self, tasks_done: int) -> None:
        """Takes note of how many tasks of round 1 have run. The first are those of `route`, one for each shard."""
        if tasks_done >= self._shards:
            self._may_begin.set()

    def _look(self, context: Context, snapshot: Snapshot) -> None:
        self._may_begin.wait()
        if self._closed.is_set():
            return
        # These load NumPy, which an idle worker does without.
        from kestrel.cluster.jobs.shared_numbers import shared_numbers
        from kestrel.cluster.storage.scans import Held, key, packed, scan

        try:
            members, client = context.membership.members(), context.config.store_client()
            files = [
                Held(
                    (shard.file.path(shard.folder), shard.file.checksum),
                    shard.file.size,
                    [member.peer for member in present(shard.file.nodes, members)],
                    None,
                )
                for shard in snapshot.shards
            ]
            if not all(file.peers for file in files):
                raise UnavailableError("a shard has no live holder")
            ids = shared_numbers(
                context, client, files, snapshot.points, key("id"), 1, self._go_on, _BUCKETS_MAX
            ).numbers
            if not len(ids):
                return
            answers = scan(client, files, {"find": [key("id"), packed(ids)]}.copy)
            shards = sorted(at for at, answer in answers if answer and len(answer[0]))
        except TurnEnded:
            return
        except (KestrelError, _native.StoreError) as error:
            log.warning("the ids are left to the job's own check: %s", error)
            return
        if len(shards) > 1:
            repeat = {"id": int(ids[0]), "shards": shards[:2]}
            self.ending = {"do": "fail", "failure": {"task": {"RepeatedId": repeat}}}

    def _go_on(self) -> None:
        if self._closed.is_set():
            raise TurnEnded

    def close(self) -> None:
        """Has the thread end soon."""
        self._closed.set()
        self._may_begin.set()
