"""What a job reads of its batches: which rows it leaves out, and which are its queries.

No shard is copied or changed. Each task that reads one is told the rows to skip. A new coordinator finds the same again.
"""

import contextlib
import hashlib
import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from kestrel import _native
from kestrel.cluster.catalog.manifest import DurableFile, Shard, Snapshot
from kestrel.cluster.catalog.records import Job
from kestrel.cluster.context import Context
from kestrel.cluster.jobs.listed_rows import Listed
from kestrel.cluster.jobs.repeated_keys import BatchReader
from kestrel.cluster.jobs.repeats import Repeats
from kestrel.cluster.storage import left_out
from kestrel.cluster.storage.left_out import Omission
from kestrel.cluster.storage.upload import takers
from kestrel.errors import JobFailedError, UnavailableError
from kestrel.runtime.member import Member


class JobInput:
    """For a job with `on_repeat`, `without` or queries. Making one finds the rows to leave out."""

    def __init__(self, context: Context, snapshot: Snapshot, job: Job, is_over: Callable[[], bool]) -> None:
        self._etcd, self._folder, self._whole = context.etcd, job.folder, snapshot
        # The tasks compare neither the ids of queries with those of points, nor any that are left out.
        may_repeat = job.options.get("on_repeat") or job.spec is None
        repeats = Repeats(context, snapshot, is_over) if may_repeat else None
        # One reader, so that a silent holder is waited for once.
        self._reader = repeats.reader if repeats else BatchReader(context, snapshot, is_over)
        self._client, self._fields = self._reader.client, dict[str, Any]()
        #: By batch and by file. A file that is in the second has its repeats marked there too.
        self._repeated: left_out.Omissions = {}
        self._listed: dict[str, dict[str, Omission]] = defaultdict(dict)
        if repeats:
            self._find_repeats(repeats, job)
        if job.without:
            self._find_listed(Listed(self._etcd, self._reader, snapshot, job))

        omissions = {shard: self._omission(shard) for shard in snapshot.shards}
        shards = [shard for shard, omission in omissions.items() if omission.rows < shard.file.rows]
        points = dict.fromkeys((batch.name for batch in snapshot.batches), 0)
        for shard in shards:
            points[shard.batch] += shard.file.rows - omissions[shard].rows
        #: What the job reads.
        self.snapshot = replace(
            snapshot,
            batches=[replace(batch, points=points[batch.name]) for batch in snapshot.batches],
            shards=shards,
            left_out={s.file.path(s.folder): omissions[s].bitmap for s in shards if omissions[s].rows},
        )
        if job.without:
            rows = snapshot.points - self.snapshot.points - self._fields.get("rows_left_out", 0)
            self._fields["without"] |= {"rows": rows, "identity": job.options["without"]}

    def _omission(self, shard: Shard) -> Omission:
        found = (each.get(shard.batch, {}).get(shard.file.name) for each in (self._listed, self._repeated))
        return next(filter(None, found), Omission(0))

    def _find_repeats(self, repeats: Repeats, job: Job) -> None:
        self._repeats, self._repeated = repeats, repeats.omissions
        rows = sum(self._omission(shard).rows for shard in self._whole.shards)
        if rows and not job.options.get("on_repeat"):
            batch = next(shard.batch for shard in self._whole.shards if self._omission(shard).rows)
            raise JobFailedError(
                f"batch {batch} of dataset {job.dataset} has an id or a key that an older batch has: "
                f"drop it, ingest it again without that row, and run under a new job id{repeats.listed()}"
            )
        repeats.check_row_numbers()
        if rows:
            self._fields |= {"rows_left_out": rows, "repeats": self._first_notes(self._whole)}

    def _find_listed(self, listed: Listed) -> None:
        for batch, file, positions in listed.positions():
            earlier = self._omission(Shard(batch.name, batch.folder, file))
            mask = earlier.mask()[: file.rows] if earlier.rows else np.zeros(file.rows, bool)
            mask[positions] = True
            if len(positions):
                self._listed[batch.name][file.name] = Omission.of_mask(mask)
        self._fields["without"] = {"columns": listed.matches}

    def record(self) -> tuple[dict[str, Any], dict[DurableFile, list[Member]]]:
        """The report's fields. For the rows that those do not list, this stores files, and gives their holders."""
        fields, files = dict(self._fields), {}
        has_many = fields.get("rows_left_out", 0) > left_out.LISTED_MAX
        for field, omissions in ("repeats_file", has_many and self._repeated), ("without_file", self._listed):
            if omissions:
                data = left_out.encode(omissions)
                # Another coordinator's zlib may give other bytes, which could not take the same name.
                fields[field] = f"left-out-{hashlib.sha256(data).hexdigest()[:16]}"
                file, holders = self._store(DurableFile(fields[field], 0, "", 0, ()), data)
                files[file.name] = file, holders
        return fields, dict(files.values())

    def _first_notes(self, snapshot: Snapshot) -> list[dict[str, Any]]:
        notes, room, batches = [], left_out.LISTED_MAX, {batch.name: batch for batch in snapshot.batches}
        for shard in snapshot.shards:
            if room and shard.file.name in self._repeats.omissions.get(shard.batch, ()):
                batch = batches[shard.batch]
                ids = self._reader.ids(batch, shard.file)[self._repeats.mask(batch.name, shard.file)]
                (ids := ids.astype(batch.id_type)).sort()
                notes.append({"batch": batch.name, "shard": shard.file.name, "ids": ids[:room].tolist()})
                room -= min(room, len(ids))
        return notes

    def _store(self, file: DurableFile, data: bytes) -> tuple[DurableFile, list[Member]]:
        """Puts `data` on enough hosts and racks."""

        def attempt() -> tuple[DurableFile, list[Member]]:
            (nodes, redundancy), checksums = takers(self._etcd), {}

            def give(member: Member) -> bool:
                with contextlib.suppress(_native.StoreError):
                    checksums[member] = self._client.put(member.peer, file.path(self._folder), data).checksum
                    return True
                return False

            every = list(nodes.values())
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
