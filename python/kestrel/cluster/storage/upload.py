"""Puts a batch's shards on enough hosts and racks. Until `ingest` records them, they are nobody's."""

from __future__ import annotations

import random
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, keys, summary
from kestrel.cluster.catalog.manifest import DurableFile, Manifest
from kestrel.cluster.config import Config
from kestrel.cluster.errors import Rejected
from kestrel.cluster.etcd import Absent, Clause, Entry, Etcd, Get, Session
from kestrel.cluster.failures import explain
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.restore import labels
from kestrel.cluster.storage.placement import Ring
from kestrel.cluster.storage.rejoining import Rejoining
from kestrel.core.parallel import in_parallel
from kestrel.errors import UnavailableError
from kestrel.io.sharding import shard_bounds
from kestrel.runtime.member import Member

#: A node is given no more files once it has this often been unable to show those that it took.
_DOUBTS_MAX = 3
#: If the nodes that are up would get more than so many times their share, an upload waits for as long as others join.
_OVERLOAD_MAX = 2
#: That is, until none has for this long.
_JOINING_SECONDS = 5
#: How long the nodes have to join again, as they do after an outage of etcd, while too few are up to hold the copies.
_RETURN_SECONDS = 10


class FolderLost(Exception):
    """The lease ran out, so the files may have been collected."""


def takers(etcd: Etcd) -> tuple[dict[str, Member], Redundancy]:
    """The nodes that may be given new files, and how those are to be spread."""
    for _ in range(_RETURN_SECONDS):
        members, draining = membership.stores_and_draining(etcd)
        found = {name: m for name, m in members.items() if name not in draining and not m.notice_seconds}
        if (redundancy := Redundancy.of(members.values())).is_met(found.values()):
            return found, redundancy
        time.sleep(1)
    raise UnavailableError(
        f"ingest needs {redundancy} to store its copies, and no {redundancy.next_holder(found.values())} "
        "is up; nothing was added: start one"
    )


class _Stored(NamedTuple):
    file: DurableFile
    #: Its holders as they were when they took it.
    members: list[Member]


class Upload:
    """One attempt, in a folder of its own."""

    def __init__(self, config: Config, session: Session, dataset: str, points: _native.Input):
        self.folder = catalog.new_folder(catalog.batch_purpose(dataset))
        self._client, self._session, self._etcd = config.store_client(), session, session.etcd
        self._dataset, self._points, self._node_count = dataset, points, len(config.nodes)
        self._rejoining = Rejoining(config, self._client, self.folder)
        self._takers: dict[str, Member] = {}
        #: What all the members asked for when the files were last stored.
        self._redundancy = Redundancy.of(())
        #: The last error of each node that gave one. Such nodes are tried last.
        self._failures: dict[str, _native.StoreError] = {}
        self._bounds: list[int] = []
        #: Files of kept columns, with their rows. They are numbered after the shards.
        self._kept: Sequence[tuple[Path, int]] = ()
        self._id_offset = 0
        self._planned: dict[int, Iterable[str]] = {}
        self._stored: dict[int, _Stored] = {}
        #: What each shard adds to the digest of the points, as it was last sent.
        self._digests: dict[int, int] = {}
        self._doubts: Counter[str] = Counter()

    def announce(self) -> None:
        """Opens the folder."""
        self._note(shards=0)

    def store(
        self, progress: Callable[[int], None], kept: Sequence[tuple[Path, int]] = (), id_offset: int = 0
    ) -> list[DurableFile]:
        """Sends every shard, and every file of kept columns. Called again, it resends those with a holder that has
        died or restarted since, and so may have lost its disk, or that no longer shows them."""
        self._kept, self._id_offset = kept, id_offset
        self._rejoining.outlast(partial(self._store_all, progress))
        return [shard.file for shard in self._stored.values()]

    def _store_all(self, progress: Callable[[int], None]) -> None:
        self._takers, self._redundancy = self._settled_takers()
        # Nodes that were only joining again would otherwise be tried last.
        self._failures = {
            node: error for node, error in self._failures.items() if error.kind != "not-serving"
        }
        self._planned = self._planned or self._plan()
        pending = self._in_doubt() if self._stored else {}
        pending |= {index: nodes for index, nodes in self._planned.items() if index not in self._stored}
        while pending:
            for index, shard in in_parallel(lambda item: (item[0], self._store(*item)), pending.items()):
                self._stored[index] = shard
                progress(self._bounds[min(len(self._stored), len(self._bounds) - 1)])
            if pending := self._in_doubt():
                self._takers, self._redundancy = self._settled_takers()

    def store_label(self, sealing: Sequence[Clause]) -> None:
        """See `labels.store_label`."""
        self._rejoining.outlast(
            partial(labels.store_label, self._client, self._etcd, self.folder, sealing, self._redundancy)
        )

    def store_marks(self, manifest: Manifest) -> None:
        """See `labels.store_marks`."""
        self._rejoining.outlast(partial(labels.store_marks, self._client, self._etcd, self.folder, manifest))

    def digest(self) -> str:
        """That of the rows that were stored, which `Input.validate` gave too unless they have changed since."""
        return f"{sum(self._digests.values()) % 2**128:032x}"

    def is_still_stored(self) -> bool:
        """Whether files have not vanished under a holder that stayed. Ask just before the record, and if it is
        false, call `store` again. `holders_stay` answers for the holders that did not stay."""
        shown = self._shown()
        stored = self._stored.values()
        return all(self._named(file) in shown[m] for file, members in stored for m in members if m in shown)

    def holders_stay(self) -> list[Clause]:
        """Holds until a holder leaves or gives notice, or the rule changes. Nothing repairs or hands over these files yet,
        so a client that slept before its record could otherwise acknowledge copies that are long gone."""
        return membership.can_be_relied_on(self._etcd, self._holders())

    def _holders(self) -> set[Member]:
        return {member for shard in self._stored.values() for member in shard.members}

    def _settled_takers(self) -> tuple[dict[str, Member], Redundancy]:
        """After an outage of etcd all nodes join again, and the first few would be given every client's shards."""
        most, deadline = 0, 0.0
        while True:
            found, redundancy = takers(self._etcd)
            if len(found) > most:
                most, deadline = len(found), time.monotonic() + _JOINING_SECONDS
            if self._node_count <= _OVERLOAD_MAX * len(found) or time.monotonic() > deadline:
                return found, redundancy
            if not self._rejoining.wait():
                time.sleep(1)

    def _plan(self) -> dict[int, Iterable[str]]:
        points, uploads = self._points, keys.writing(catalog.batch_purpose(self._dataset) + "-")
        notes = Get(uploads, prefix=True)
        known, outcome = summary.read(self._etcd, self._dataset, [notes])
        rows = points.rows + known.points + self._sum("points", outcome.reads[1])
        self._bounds = shard_bounds(points.rows, points.shard_rows, rows, len(self._takers))
        count = len(self._bounds) - 1
        # Claiming and counting are one step, so each client takes the slots after all earlier claims.
        few = [Get(keys.batch(self._dataset), prefix=True)] if known.batches < summary.RECENT_MAX else []
        others, record, *found = self._note(count, notes, *summary.gets(self._dataset), *few)
        known = summary.Summary().plus(found[-1]) if few else summary.cached(record, *found) or known
        first_slot = known.shards + self._sum("shards", others)
        first_slot += record[0].value["slots_dropped"] if record else 0
        ring = Ring(self._takers.values(), self._dataset)
        return {index: ring.holders(first_slot + index % count) for index in range(count + len(self._kept))}

    def _note(self, shards: int, *gets: Clause) -> list[list[Entry]]:
        note = {"dataset": self._dataset, "points": self._points.rows, "shards": shards}
        # However late it lands, this reopens no folder that is sealed. etcd rejects it once the lease is gone.
        unsealed = [Absent(keys.manifest(self.folder)), Absent(keys.discarded(self.folder))]
        opening = catalog.open_folder(self.folder, note, self._session.id)
        try:
            outcome = self._etcd.txn(unsealed, [*opening, *gets], idempotent=True)
        except Rejected:
            raise FolderLost from None
        if not outcome.succeeded:
            raise FolderLost
        return outcome.reads

    def _sum(self, field: str, notes: list[Entry]) -> int:
        """Over the dataset's other batches that are on their way."""
        others = (note.value for note in notes if note.key != keys.writing(self.folder))
        return sum(note[field] for note in others if note["dataset"] == self._dataset)

    def _in_doubt(self) -> dict[int, Iterable[str]]:
        shown = self._shown(minds_drains=True)
        lacking = {
            index: [m for m in members if self._named(file) not in shown.get(m, ())]
            for index, (file, members) in self._stored.items()
        }
        self._doubts.update({m.name for members in lacking.values() for m in members if m in shown})
        return {index: self._stored[index].file.nodes for index, members in lacking.items() if members}

    def _named(self, file: DurableFile) -> tuple[str, str]:
        return file.path(self.folder), file.checksum

    def _shown(self, minds_drains: bool = False) -> dict[Member, set[tuple[str, str]]]:
        """What each holder has now, of those whose record, rack and rule are as they were, and perhaps that are not drained."""
        members, draining = membership.stores_and_draining(self._etcd, {m.name for m in self._holders()})
        holders = [
            m
            for m in self._holders()
            if members.get(m.name) == m and not (minds_drains and m.name in draining)
        ]
        return dict(zip(holders, in_parallel(self._files_on, holders, NODES_ASKED_AT_ONCE), strict=True))

    def _files_on(self, member: Member) -> set[tuple[str, str]]:
        try:
            return {(file.name, file.checksum) for file in self._client.list(member.peer, self.folder)}
        except _native.StoreError as error:
            self._failures[member.name] = error
            return set()

    def _file(self, index: int) -> tuple[str, _native.Blob | bytes, int]:
        """Its name, its bytes and its rows."""
        if (number := index - len(self._bounds) + 1) >= 0:
            path, rows = self._kept[number]
            return path.name, path.read_bytes(), rows
        start, stop = self._bounds[index : index + 2]
        shard = self._points.shard(start, stop, self._id_offset)
        self._digests[index] = _native.shard_digest(shard, self._id_offset)
        return f"shard-{index:05}.parquet", shard, stop - start

    def _store(self, index: int, planned: Iterable[str]) -> _Stored:
        name, data, rows = self._file(index)
        path = f"{self.folder}/{name}"
        nodes = {node: member for node, member in self._takers.items() if self._doubts[node] < _DOUBTS_MAX}
        holders: list[Member] = []
        checksum = ""
        order = [*planned, *random.sample(list(nodes), len(nodes))]
        untried = [nodes[node] for node in dict.fromkeys(order) if node in nodes]
        while not self._redundancy.is_met(holders):
            if self._session.lost:
                raise FolderLost
            if not (targets := self._redundancy.targets(holders, untried)):
                what = f"no {self._redundancy.next_holder(holders)} took {name}, so nothing was added"
                raise explain(what, self._failures.values())
            member = min(targets, key=lambda member: member.name in self._failures)
            untried.remove(member)
            try:
                checksum = self._send(member, path, data, holders, checksum)
                holders.append(member)
            except _native.StoreError as error:
                self._failures[member.name] = error
        names = tuple(member.name for member in holders)
        return _Stored(DurableFile(name, len(data), checksum, rows, names), holders)

    def _send(
        self, member: Member, path: str, data: _native.Blob | bytes, holders: list[Member], checksum: str
    ) -> str:
        """A later holder pulls from the first, so the client's link carries each byte once."""
        if holders:
            try:
                return self._client.copy(member.peer, path, checksum, [holders[0].peer]).checksum
            except _native.StoreError:
                pass  # Either end may be at fault. Sending directly finds out which.
        return self._client.put(member.peer, path, data).checksum
