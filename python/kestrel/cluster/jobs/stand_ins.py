"""The input of a job with `--on-repeat first`: its batches' shards, or stand-ins for them that lack the repeats."""

import contextlib
import hashlib
import math
from collections.abc import Callable
from dataclasses import replace
from functools import cache
from typing import Any

from kestrel import _native
from kestrel.cluster.catalog.manifest import DurableFile, Shard, Snapshot
from kestrel.cluster.context import Context
from kestrel.cluster.jobs.repeats import Repeats
from kestrel.cluster.storage import left_out
from kestrel.cluster.storage.upload import takers
from kestrel.core.parallel import in_parallel
from kestrel.errors import UnavailableError
from kestrel.io import inputs
from kestrel.runtime.member import Member

#: Each takes a few times the memory of a shard.
_SHARDS_AT_ONCE = 2


class WithoutRepeats:
    """Making one finds the repeats, and stores in the job's `folder` a stand-in for each shard that has some."""

    def __init__(
        self, context: Context, snapshot: Snapshot, folder: str, is_over: Callable[[], bool]
    ) -> None:
        self._repeats, self._folder = Repeats(context, snapshot, is_over), folder
        self._repeats.check_row_numbers()
        self._reader, self._client = self._repeats.reader, self._repeats.reader.client
        self._takers = cache(lambda: takers(context.etcd))
        self._batches = {batch.name: batch for batch in snapshot.batches}
        shards = list(filter(None, in_parallel(self._stand_in, enumerate(snapshot.shards), _SHARDS_AT_ONCE)))
        points = dict.fromkeys(self._batches, 0)
        for shard in shards:
            points[shard.batch] += shard.file.rows
        batches = [replace(batch, points=points[batch.name]) for batch in snapshot.batches]
        #: What the job reads.
        self.snapshot = replace(snapshot, batches=batches, shards=shards)
        self._rows, self._notes = snapshot.points - self.snapshot.points, self._first_notes(snapshot)

    def record(self) -> tuple[dict[str, Any], dict[DurableFile, list[Member]]]:
        """The report's fields. If those cannot list every repeat, this stores a file that does, and gives its holders."""
        fields = {"rows_left_out": self._rows, "repeats": self._notes} if self._rows else {}
        if self._rows <= left_out.LISTED_MAX:
            return fields, {}
        data = left_out.encode(self._repeats.omissions)
        # Another coordinator's zlib may give other bytes, which could not take the same name.
        name = f"left-out-{hashlib.sha256(data).hexdigest()[:16]}"
        self._takers.cache_clear()
        file, holders = self._store(DurableFile(name, 0, "", 0, ()), data)
        return fields | {"repeats_file": name}, {file: holders}

    def _first_notes(self, snapshot: Snapshot) -> list[dict[str, Any]]:
        notes, room = [], left_out.LISTED_MAX
        for shard in snapshot.shards:
            if room and shard.file.name in self._repeats.omissions.get(shard.batch, ()):
                batch = self._batches[shard.batch]
                ids = self._reader.ids(batch, shard.file)[self._repeats.mask(batch.name, shard.file)]
                (ids := ids.astype(batch.id_type)).sort()
                notes.append({"batch": batch.name, "shard": shard.file.name, "ids": ids[:room].tolist()})
                room -= min(room, len(ids))
        return notes

    def _stand_in(self, numbered: tuple[int, Shard]) -> Shard | None:
        """None if all its rows are repeats."""
        number, shard = numbered
        if not (omission := self._repeats.omissions.get(shard.batch, {}).get(shard.file.name)):
            return shard
        if omission.rows == shard.file.rows:
            return None
        batch = self._batches[shard.batch]
        rows = self._reader.table(batch, self._reader.folder(batch), shard.file, ["id", "vector"])
        rows = rows.filter(~self._repeats.mask(batch.name, shard.file))
        file = shard.file._replace(name=f"stand-in-{number:05}.parquet", rows=len(rows))
        return Shard(
            batch.name, self._folder, self._store(file, inputs.from_memory(rows).shard(0, len(rows)))[0]
        )

    def _store(self, file: DurableFile, data: _native.Blob | bytes) -> tuple[DurableFile, list[Member]]:
        """Puts `data` on enough hosts and racks, and on the nodes of `file` if they take it."""

        def attempt() -> tuple[DurableFile, list[Member]]:
            (nodes, redundancy), checksums = self._takers(), {}

            def give(member: Member) -> bool:
                with contextlib.suppress(_native.StoreError):
                    checksums[member] = self._client.put(member.peer, file.path(self._folder), data).checksum
                    return True
                self._takers.cache_clear()
                return False

            every = sorted(nodes.values(), key=lambda m: m.name not in file.nodes)
            sound = [
                member for member in every if self._client.seconds_since_failure(member.peer) == math.inf
            ]
            for candidates in (sound, every):
                holders = redundancy.fill(sorted(candidates, key=lambda m: m not in checksums), give)
                if redundancy.is_met(holders):
                    names = tuple(member.name for member in holders)
                    return file._replace(size=len(data), checksum=checksums[holders[0]], nodes=names), holders
            raise UnavailableError(f"too few hosts can store {file.name}")

        return self._reader.patiently(attempt)
