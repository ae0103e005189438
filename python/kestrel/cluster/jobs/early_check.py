"""Looks for an id that two batches share while their job is being planned, so that it fails before its search.

The job does not wait for this, and does not rely on it. Its own tasks check the ids too, but only on idle nodes, and so late.
"""

import logging
import threading

from kestrel.cluster.catalog.manifest import Snapshot
from kestrel.cluster.context import Context
from kestrel.cluster.jobs.repeated_keys import BatchReader, TurnEnded
from kestrel.errors import KestrelError

log = logging.getLogger(__name__)


class EarlyCheck:
    """Runs on a thread of its own, from `start` until it has an answer or is closed."""

    def __init__(self) -> None:
        #: If it has found a repeat: the job's ending, as the schedule would give it.
        self.ending: dict[str, object] | None = None
        self._closed = threading.Event()

    def start(self, context: Context, snapshot: Snapshot) -> None:
        """Does nothing for one batch, which `ingest` has checked, nor for batches with keys, which the coordinator has."""
        if len(snapshot.batches) > 1 and not all(batch.key for batch in snapshot.batches):
            threading.Thread(
                target=self._look, args=(context, snapshot), name="early check", daemon=True
            ).start()

    def _look(self, context: Context, snapshot: Snapshot) -> None:
        reader = BatchReader(context, snapshot.dataset, self._closed.is_set)
        try:
            places, ids = reader.suspects(snapshot.batches, 1, in_shards=True)
        except TurnEnded:
            return
        except KestrelError as error:
            log.warning("the ids are left to the job's own check: %s", error)
            return
        files = {(batch.name, file.name) for batch, _, file in places}
        shards = [at for at, shard in enumerate(snapshot.shards) if (shard.batch, shard.file.name) in files]
        if ids is not None and len(shards) > 1:
            repeat = {"id": int(ids[0]), "shards": shards[:2]}
            self.ending = {"do": "fail", "failure": {"task": {"RepeatedId": repeat}}}

    def close(self) -> None:
        """Has the thread end soon."""
        self._closed.set()
