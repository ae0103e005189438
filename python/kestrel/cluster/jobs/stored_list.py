"""The file that holds a job's values for `--without`, for as long as the job is queued or running.

The client stores it in an open folder of its own, and the job's record names that. The job's options have its digest.
Nothing repairs it, since every run of the job brings it anew. It has more copies than a durable file instead.
"""

import contextlib
import hashlib
import random
import zlib
from typing import Any, NamedTuple

from kestrel._native import StoreClient, StoreError
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.records import Job
from kestrel.cluster.errors import Rejected
from kestrel.cluster.etcd import Clause, Etcd, Get, Modified, Put, Session
from kestrel.cluster.failures import explain
from kestrel.cluster.storage.reading import likeliest_first
from kestrel.cluster.storage.upload import takers
from kestrel.core.parallel import in_parallel
from kestrel.errors import UnavailableError
from kestrel.runtime.member import Member

_FILE = "values"
_LEASE_SECONDS = 30
#: As many as may coordinate, so that the list outlasts as many losses as a job can.
_HOSTS = 5


class Offer(NamedTuple):
    """What a transaction that queues a job needs for the job's list."""

    #: For `Job.without`.
    place: dict[str, Any] | None = None
    conditions: tuple[Clause, ...] = ()
    writes: tuple[Clause, ...] = ()


def digest(values: bytes) -> str:
    """Stands for a list in its job's options."""
    return hashlib.sha256(values).hexdigest()[:32]


class StoredList:
    """The client's side. Until a job is queued with the file, it lasts only as long as this does."""

    def __init__(self, store: StoreClient, etcd: Etcd, values: bytes | None) -> None:
        self._store, self._etcd, self._values = store, etcd, values
        self._session: Session | None = None
        self._offer = Offer()

    def offer(self) -> Offer:
        """Stores the file, unless it is there and no job has had it. It has no clauses for a job without a list."""
        if self._values and not (self._offer.place and self._etcd.txn(self._offer.conditions).succeeded):
            self.close()
            self._session, folder = Session(self._etcd, _LEASE_SECONDS), catalog.new_folder(keys.LIST)
            try:
                opened = self._etcd.txn(
                    then=catalog.open_folder(folder, lease=self._session.id), idempotent=True
                )
            except Rejected:
                raise UnavailableError("etcd dropped the list for --without; try again") from None
            place = self._put(folder, zlib.compress(self._values, 1))
            is_unused = Modified(keys.writing(folder), opened.revision)
            self._offer = Offer(place, (is_unused,), (Put(keys.writing(folder), {}),))
        return self._offer

    def _put(self, folder: str, data: bytes) -> dict[str, Any]:
        (nodes, redundancy), store = takers(self._etcd), self._store
        checksums: dict[Member, str] = {}
        failures: dict[Member, StoreError] = {}

        def give(member: Member) -> bool:
            if member not in checksums and member not in failures:
                try:
                    checksums[member] = store.put(member.peer, f"{folder}/{_FILE}", data).checksum
                except StoreError as error:
                    failures[member] = error
            return member in checksums

        one_of_each_host = list({each.host: each for each in nodes.values()}.values())
        list(in_parallel(give, random.sample(one_of_each_host, min(_HOSTS, len(one_of_each_host)))))
        others = (each for each in nodes.values() if each not in failures)
        if not redundancy.is_met(
            redundancy.fill(sorted(others, key=lambda each: each not in checksums), give)
        ):
            raise explain(
                "too few hosts took the list for --without, so no job was queued", failures.values()
            )
        holders = [member.name for member in checksums]
        return {"folder": folder, "checksum": next(iter(checksums.values())), "nodes": holders}

    def close(self) -> None:
        """Gives up the file, unless a job has it."""
        if self._session:
            self._session.close()


def fetch(etcd: Etcd, store: StoreClient, place: dict[str, Any]) -> bytes:
    """The values that a `StoredList` was given."""
    members = membership.members(etcd)
    peers = likeliest_first(store, (members[node].peer for node in place["nodes"] if node in members))
    with contextlib.suppress(StoreError):
        if peers:
            return zlib.decompress(store.get(peers, f"{place['folder']}/{_FILE}", place["checksum"]))
    raise UnavailableError(
        f"its list for --without cannot be read from {' or '.join(place['nodes'])}; the same command stores it again"
    )


def release_unused(etcd: Etcd) -> None:
    """Gives up the files that jobs have had, and that none names now. No job can come to name one of those."""
    opened = Get(keys.writing(f"{keys.LIST}-"), prefix=True)
    if not etcd.txn(then=[opened], fast=True).reads[0]:
        return
    folders, jobs = catalog.read(etcd, [opened, Get(keys.JOBS, prefix=True)]).reads
    places = (Job.decode(entry).without for entry in jobs)
    named = {place["folder"] for place in places if isinstance(place, dict)}
    for entry in folders:
        if not entry.lease and (folder := entry.key.removeprefix(keys.WRITING)) not in named:
            etcd.txn(then=catalog.abandon_folder(folder), idempotent=True)
