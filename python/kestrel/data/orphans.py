"""Folders that the catalog has never heard of, as after its restore from a backup that is older than they are.

An orphan stays where it is on its nodes' disks. Nothing reads, repairs or deletes it until a person adopts it,
which writes its records back from its label (see `labels`), or discards it.
"""

from collections import defaultdict
from dataclasses import dataclass, replace
from pathlib import Path

from kestrel.cluster import membership
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Absent, Clause, Delete, Etcd, Get, Modified, Put
from kestrel.data import catalog, datasets, keys
from kestrel.data.manifest import Batch, Manifest, Result, unpack
from kestrel.errors import ConflictError, DataLostError, NotFoundError


@dataclass(frozen=True)
class Orphan:
    """What the nodes that are up have reported of one folder."""

    folder: str
    #: Such as "batch monday of dataset cards". None if it has no label: then it was most likely never finished.
    owner: str | None
    nodes: list[str]
    #: Over all copies.
    bytes: int


def folders(etcd: Etcd) -> list[str]:
    """The names alone, in order, which puts batches before the jobs that read them."""
    reports = etcd.txn(then=[Get(keys.ORPHANS, prefix=True, keys_only=True)], fast=True).reads[0]
    return sorted({entry.key.split("/")[1] for entry in reports})


def describe(etcd: Etcd, folder: str) -> Orphan:
    """Raises `NotFoundError` unless it is an orphan."""
    reports, label = catalog.read(etcd, [Get(keys.orphan(folder), True), Get(keys.label(folder))]).reads
    if not reports:
        raise NotFoundError(f"no node that is up has an orphan {folder}; `kestrel orphans` lists them")
    owner = label[0].value["manifest"]["owner"] if label else None
    nodes = [entry.key.removeprefix(keys.orphan(folder)) for entry in reports]
    return Orphan(folder, owner, nodes, sum(entry.value["bytes"] for entry in reports))


def adopt(config: Config, etcd: Etcd, orphan: Orphan) -> None:
    """Makes it the batch or the committed job that it was. Repair then sees to its second copies."""
    folder = orphan.folder
    if not (label := etcd.get(keys.label(folder))):
        remedy = f"if it is a batch, `kestrel orphans copy {folder} OUT` gives its points, to ingest again"
        raise NotFoundError(f"{folder} has no label, and may never have been finished: {remedy}")
    manifest, records = Manifest.decode(label.value["manifest"]), label.value["records"]
    held = _holders(config, etcd, orphan)
    files = [file._replace(nodes=tuple(held[file.path(folder), file.checksum])) for file in manifest.files]
    if missing := sum(not file.nodes for file in files):
        raise DataLostError(
            f"{missing} of the {len(files)} files of {orphan.owner} are on no node that is up and has "
            "reported: start every host, and try again"
        )
    clauses = _batch_clauses if min(records).startswith(keys.BATCHES) else _job_clauses
    when, then = clauses(etcd, records, replace(manifest, files=files))
    if not etcd.txn([Absent(keys.known(folder)), *when], then + _forget(folder)).succeeded:
        raise ConflictError(f"the catalog changed while {orphan.owner} was being adopted: try again")


def _batch_clauses(etcd: Etcd, records: dict, manifest: Manifest) -> tuple[list[Clause], list[Clause]]:
    ((key, value),) = records.items()
    batch = Batch.decode(value)
    room = datasets.admit(
        etcd, key.split("/")[1], batch.name, batch.digest, batch.dim, batch.metric, batch.kept
    )
    if isinstance(room, Batch):
        raise ConflictError(f"{manifest.owner} is in the catalog again: discard {batch.folder}")
    return room.clauses(batch, manifest)


def _job_clauses(etcd: Etcd, records: dict, manifest: Manifest) -> tuple[list[Clause], list[Clause]]:
    result = next(Result.decode(value) for key, value in records.items() if key.startswith(keys.RESULTS))
    job_key = keys.JOBS + result.job
    now = catalog.read(etcd, [Get(job_key)])
    # The backup may hold this very job, from before it committed.
    unfinished = now.reads[0][0] if now.reads[0] else None
    if unfinished and unfinished.value["folder"] != result.folder:
        remedy = f"`kestrel delete {result.job}` first, or discard {result.folder}"
        raise ConflictError(f"the catalog has another job {result.job}: {remedy}")
    # Revisions from before the restore mean nothing now.
    records = records | {keys.result(result.job): replace(result, snapshot_revision=now.revision).encode()}
    return [Modified(job_key, unfinished.modified if unfinished else 0)], [
        *catalog.seal_folder(result.folder, manifest, sorted(records)),
        *(Put(key, value) for key, value in records.items()),
        *catalog.settle_pin(result, unpack(records[keys.report(result.job)])),
    ]


def discard(etcd: Etcd, orphan: Orphan) -> None:
    """Declares it dead, so that every node deletes it, now or whenever it returns."""
    known = keys.known(orphan.folder)
    etcd.txn([Absent(known)], [Put(known, []), *_forget(orphan.folder)], idempotent=True)


def copy(config: Config, etcd: Etcd, orphan: Orphan, out: Path) -> int:
    """Writes its Parquet files into the new folder `out`, and returns how many there were."""
    if out.exists():
        raise ConflictError(f"{out} exists: choose another folder")
    out.mkdir(parents=True)
    client, members = config.store_client(), membership.members(etcd)
    files = {
        key: nodes for key, nodes in _holders(config, etcd, orphan).items() if key[0].endswith(".parquet")
    }
    for (path, checksum), nodes in files.items():
        peers = [members[node].peer for node in nodes if node in members]
        (out / Path(path).name).write_bytes(client.get(peers, path, checksum))
    return len(files)


def _holders(config: Config, etcd: Etcd, orphan: Orphan) -> dict[tuple[str, str], list[str]]:
    """The nodes that hold each file, by its path and checksum."""
    client, members, held = config.store_client(), membership.members(etcd), defaultdict(list)
    for node in filter(members.__contains__, orphan.nodes):
        for file in client.list(members[node].peer, orphan.folder):
            held[file.name, file.checksum].append(node)
    return held


def _forget(folder: str) -> list[Clause]:
    return [Delete(keys.orphan(folder), prefix=True), Delete(keys.label(folder))]
