"""From a client's points to an acknowledged batch."""

import random
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.config import Config
from kestrel.cluster.errors import Rejected, Unknown
from kestrel.cluster.etcd import Etcd, Get, Session
from kestrel.cluster.membership import Member
from kestrel.data import catalog, datasets, keys
from kestrel.data.failures import explain
from kestrel.data.health import hosts_of
from kestrel.data.manifest import COPY_COUNT, Batch, DurableFile, Manifest
from kestrel.data.placement import Ring, shard_bounds
from kestrel.errors import UnavailableError
from kestrel.parallel import in_parallel

#: An ingest that is silent for this long loses its folder, and starts again if it wakes.
_LEASE_SECONDS = 10
_ATTEMPTS = 3


class Acknowledgement(NamedTuple):
    batch: Batch
    #: False if an earlier call had already added these points.
    is_new: bool


class _FolderLost(Exception):
    """The lease ran out, so the files may have been collected."""


def ingest(
    config: Config,
    etcd: Etcd,
    dataset: str,
    points: _native.Input,
    name: str | None = None,
    progress: Callable[[int], None] = lambda _: None,
) -> Acknowledgement:
    """Returns once every point is fsynced on two hosts and the batch is recorded. Safe to repeat.

    `progress` hears how many rows are stored so far.
    """
    datasets.check_name("dataset", dataset)
    if name is not None:
        datasets.check_name("batch", name)
    _takers(etcd)
    digest = None
    for _ in range(_ATTEMPTS):
        with Session(etcd, _LEASE_SECONDS) as session:
            upload = _Upload(config, session, dataset, points)
            try:
                # Announced before the slow validation, so that slices sent together learn of each other.
                upload.announce()
                digest = digest or points.validate()
                return upload.run(name, digest, progress)
            except _FolderLost:
                continue
    raise UnavailableError("the ingest kept losing touch with etcd, and added nothing; run it again")


def _takers(etcd: Etcd) -> dict[str, Member]:
    """The nodes that may be given new files."""
    draining = catalog.draining(etcd)
    takers = {name: member for name, member in membership.members(etcd).items() if name not in draining}
    if (up := len(hosts_of(takers, takers))) < COPY_COUNT:
        raise UnavailableError(
            f"ingest needs two hosts to store two copies, and {up} {'is' if up == 1 else 'are'} up; "
            "nothing was added: start another host"
        )
    return takers


class _Stored(NamedTuple):
    file: DurableFile
    #: Its holders as they were when they took it.
    members: list[Member]


class _Upload:
    """One attempt, in a folder of its own."""

    def __init__(self, config: Config, session: Session, dataset: str, points: _native.Input):
        self._client, self._session, self._etcd = config.store_client(), session, session.etcd
        self._dataset, self._points = dataset, points
        self._folder = catalog.new_folder(catalog.batch_purpose(dataset))
        self._takers: dict[str, Member] = {}
        #: The last error of each node that gave one. Such nodes are tried last.
        self._failures: dict[str, _native.StoreError] = {}
        self._bounds: list[int] = []

    def run(self, name: str | None, digest: str, progress: Callable[[int], None]) -> Acknowledgement:
        def admit() -> Batch | datasets.Vacancy:
            return datasets.admit(self._etcd, self._dataset, name, digest, self._points.dim)

        if isinstance(room := admit(), Batch):
            return Acknowledgement(room, is_new=False)
        files = self._store_all(progress)
        size, now = sum(file.size for file in files), datetime.now(UTC).isoformat(timespec="seconds")
        batch_name, rows, dim = name or datasets.default_name(digest), self._points.rows, self._points.dim
        batch = Batch(batch_name, self._folder, rows, dim, len(files), size, digest, now)
        manifest = Manifest(f"batch {batch_name} of dataset {self._dataset}", files)

        _native.failpoint("ingest.before_record")
        in_doubt = None
        while not isinstance(room, Batch):
            try:
                if room.record(self._etcd, batch, manifest):
                    _native.failpoint("ingest.after_record")
                    return Acknowledgement(batch, is_new=True)
            except Unknown as error:
                in_doubt = error
            # In this order: a record that lands between the two reads is then found by the second.
            is_open = self._etcd.get(keys.writing(self._folder)) is not None
            room = admit()
            if not is_open and not isinstance(room, Batch):
                # A record in doubt may have landed and been dropped since. Starting over would undo that.
                raise in_doubt or _FolderLost
        return Acknowledgement(room, is_new=room.folder == self._folder)

    def announce(self, shards: int = 0) -> tuple[int, int]:
        """Opens the folder, or updates its note. Returns the rows and the ring slots of all other batches
        of the dataset, acknowledged or on their way. Each caller sees those before it, and so takes the
        slots after theirs."""
        note = {"dataset": self._dataset, "points": self._points.rows, "shards": shards}
        mine, uploads = keys.writing(self._folder), keys.writing(catalog.batch_purpose(self._dataset) + "-")
        gets = [Get(uploads, True), Get(keys.batch(self._dataset), True), Get(keys.dataset(self._dataset))]
        # The put cannot reopen a dead folder: etcd rejects it once the lease is gone.
        opening = catalog.open_folder(self._folder, note, self._session.id)
        try:
            notes, batches, record = self._etcd.txn(then=opening + gets, idempotent=True).reads
        except Rejected:
            raise _FolderLost from None
        others = [e.value for e in notes if e.key != mine and e.value["dataset"] == self._dataset]
        others += [entry.value for entry in batches]
        slots = sum(other["shards"] for other in others) + (record[0].value["slots_dropped"] if record else 0)
        return sum(other["points"] for other in others), slots

    def _store_all(self, progress: Callable[[int], None]) -> list[DurableFile]:
        points, self._takers = self._points, _takers(self._etcd)
        other_rows, _ = self.announce()
        self._bounds = shard_bounds(
            points.rows, points.shard_rows, points.rows + other_rows, len(self._takers)
        )
        count = len(self._bounds) - 1
        _, first_slot = self.announce(count)
        ring = Ring({name: member.host for name, member in self._takers.items()}, self._dataset)

        stored: dict[int, _Stored] = {}
        pending = {index: ring.holders(first_slot + index) for index in range(count)}
        rows = 0
        while pending:
            for index, shard in in_parallel(lambda item: (item[0], self._store(*item)), pending.items()):
                rows += 0 if index in stored else shard.file.rows
                stored[index] = shard
                progress(rows)
            # A holder that has died or restarted since may have lost its copy with its disk.
            self._takers = _takers(self._etcd)
            pending = {
                i: shard.file.nodes for i, shard in stored.items() if not self._all_stayed(shard.members)
            }
        return [stored[index].file for index in range(count)]

    def _all_stayed(self, members: list[Member]) -> bool:
        takers = self._takers
        return all(m.name in takers and takers[m.name].incarnation == m.incarnation for m in members)

    def _store(self, index: int, planned: Iterable[str]) -> _Stored:
        start, stop = self._bounds[index : index + 2]
        name, data = f"shard-{index:05}.parquet", self._points.shard(start, stop)
        path, takers = f"{self._folder}/{name}", self._takers
        holders: list[Member] = []
        checksum = ""
        order = [*planned, *random.sample(list(takers), len(takers))]
        untried = [takers[node] for node in dict.fromkeys(order) if node in takers]
        while len(holders) < COPY_COUNT:
            if self._session.lost:
                raise _FolderLost
            untried = [m for m in untried if all(m.host != holder.host for holder in holders)]
            if not untried:
                raise explain(f"no second host took {name}, so nothing was added", self._failures.values())
            member = min(untried, key=lambda member: member.name in self._failures)
            untried.remove(member)
            try:
                checksum = self._send(member, path, data, holders, checksum)
                holders.append(member)
            except _native.StoreError as error:
                self._failures[member.name] = error
        nodes = tuple(member.name for member in holders)
        return _Stored(DurableFile(name, len(data), checksum, stop - start, nodes), holders)

    def _send(self, member: Member, path: str, data: bytes, holders: list[Member], checksum: str) -> str:
        """The second holder pulls from the first, so the client's link carries each byte once."""
        if holders:
            try:
                return self._client.copy(member.peer, path, checksum, [holders[0].peer]).checksum
            except _native.StoreError:
                pass  # Either end may be at fault. Sending directly finds out which.
        return self._client.put(member.peer, path, data).checksum
