"""What the disks know of a folder, so that it outlives the catalog's loss, damage or restore.

A *label* is a copy of what the catalog says of one sealed folder: its manifest, and the records of its batch or
job. A *mark* says only that the folder was sealed, and keeps the collector from taking it for one that never was.

    files/FOLDER/label-HASH     a label that the writer stored, like any durable file, before it sealed the folder
    files/FOLDER/sealed         a mark that an ingest stored after that, and before it answered
    labels/FOLDER.json          a node's own label; the holders of a folder's first few files keep one
    labels/FOLDER.sealed        a node's own mark; every holder keeps one

A node makes its own from the catalog, and again if they are lost or damaged. The writer's go once it has them.
A node that sends a copy stores its own label and a mark ahead of it, under the writer's names.
"""

import contextlib
import hashlib
import json
import logging
import zlib
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache
from pathlib import Path
from typing import NamedTuple

from kestrel._native import StoreClient, StoreError, read_uncached
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Batch, Manifest, Result
from kestrel.cluster.config import Node
from kestrel.cluster.disk import Disk
from kestrel.cluster.etcd import Absent, Clause, Entry, Etcd, Get, Put
from kestrel.cluster.failures import explain
from kestrel.cluster.packing import unpack
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.restore.removals import Removals
from kestrel.core.files import write_durably
from kestrel.core.parallel import in_parallel
from kestrel.errors import KestrelError
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: The holders of this many files keep the label. Each reads it from etcd, and a report can be a megabyte.
_LABELLED_FILES = 3
#: A writer gives up once this many hosts have not answered. Each costs it a wait, and it may itself be cut off.
_SILENT_HOSTS_MAX = 8
_WRITERS_LABEL = "label-"
_WRITERS_MARK = "sealed"


def job_in(label: dict) -> tuple[Result, dict] | None:
    """The record and the report in a result's label. None for a batch's."""
    for key, value in label["records"].items():
        if key.startswith(keys.RESULTS):
            result = Result.decode(value)
            return result, unpack(label["records"][keys.report(result.job)])
    return None


def batch_in(label: dict) -> tuple[str, Batch]:
    """The dataset and the record in a batch's label."""
    ((key, value),) = label["records"].items()
    batch = Batch.decode(value)
    # An ordinal that an adoption gave reaches only some labels, and says nothing beside the others.
    return key.split("/")[1], replace(batch, ordinal=()) if batch.is_of_earlier_release else batch


def of_orphaned_batches(etcd: Etcd, dataset: str) -> list[dict]:
    """The labels that the nodes have reported of a dataset's orphans."""
    found = etcd.list(keys.label(catalog.batch_purpose(dataset) + "-"))
    return [each.value for each in found if catalog.dataset_of(each.key.removeprefix(keys.LABELS)) == dataset]


def is_from_writer(name: str) -> bool:
    """Whether this file of a folder is its writer's label or mark."""
    return name.startswith(_WRITERS_LABEL) or name == _WRITERS_MARK


def store_label(
    client: StoreClient, etcd: Etcd, folder: str, sealing: Sequence[Clause], rule: Redundancy | None = None
) -> None:
    """Fsyncs on enough hosts and racks the label that the folder will have once `sealing` is written. Call it before that.

    Given the `rule` of all members, it reads only the holders of the folder's files, unless too few of those take it.
    """
    values = {write.key: json.loads(write.text) for write in sealing if write.verb == "put"}
    records = {key: values[key] for key in values[keys.known(folder)]}
    label = {"manifest": values[keys.manifest(folder)], "records": records}
    name, data = _as_a_writers(folder, label)

    holders = dict.fromkeys(node for file in Manifest.decode(label["manifest"]).files for node in file.nodes)
    members, draining = membership.stores_and_draining(etcd, holders if rule else None)
    candidates = holders | dict.fromkeys(node for node in members if node not in draining)
    redundancy, untried = Redundancy.of(members.values()), [members[n] for n in candidates if n in members]
    redundancy = Redundancy(*map(max, redundancy, rule or redundancy))
    keepers, refusals, silent = [], [], set()
    while not redundancy.is_met(keepers):
        if not (targets := redundancy.targets(keepers, untried)) or len(silent) == _SILENT_HOSTS_MAX:
            if rule and len(silent) < _SILENT_HOSTS_MAX:
                return store_label(client, etcd, folder, sealing)
            what = f"no {redundancy.next_holder(keepers)} took the label of {label['manifest']['owner']}"
            raise explain(what, refusals)
        # A node keeps a label only beside the folder's files.
        untried.remove(
            member := min(targets, key=lambda each: (each.host in silent, each.name not in holders))
        )
        try:
            client.put(member.peer, name, data)
            keepers.append(member)
        except StoreError as error:
            refusals.append(error)
            silent |= {member.host} if error.kind == "unreachable" else set()


def store_marks(client: StoreClient, etcd: Etcd, folder: str, manifest: Manifest) -> None:
    """Tells the holders that the folder is sealed. Raises unless one holder of each file has heard."""
    members, errors = membership.stores(etcd, {node for file in manifest.files for node in file.nodes}), []

    def tell(node: str) -> str | None:
        try:
            client.put(members[node].peer, f"{folder}/{_WRITERS_MARK}", folder.encode())
        except StoreError as error:
            errors.append(error)
            # A node whose disk is full is running, and its own mark takes no room.
            return node if error.kind == "disk-full" else None
        return node

    told = set(in_parallel(tell, members))
    if any(told.isdisjoint(file.nodes) for file in manifest.files):
        raise explain(f"{manifest.owner} is recorded, but its holders have stopped answering", errors)


class Papers(NamedTuple):
    """What a holder needs beside a folder's files, so that the folder can be adopted after a restore."""

    label: dict | None = None
    was_sealed: bool = True


class Courier:
    """Gives each new holder a folder's papers, once. Threads may share it."""

    def __init__(self, client: StoreClient, papers: Callable[[str], Papers]) -> None:
        self._client, self._papers = client, cache(papers)
        self._introduced: set[tuple[str, Member]] = set()

    def introduce(self, folder: str, target: Member) -> None:
        """Comes before any file. A holder cannot count on etcd for them, and might take the file for garbage."""
        if (folder, target) in self._introduced:
            return
        label, was_sealed = self._papers(folder)
        if was_sealed:
            self._client.put(target.peer, f"{folder}/{_WRITERS_MARK}", folder.encode())
        try:
            if label:
                self._client.put(target.peer, *_as_a_writers(folder, label))
        except StoreError as error:
            # The name says that it is the same label. Its writer had the records in another order than etcd has.
            if error.kind != "conflict":
                raise
        self._introduced.add((folder, target))


def _as_a_writers(folder: str, label: dict) -> tuple[str, bytes]:
    return f"{folder}/{_WRITERS_LABEL}{_checksum(label)[:16]}", _encode(label).encode()


def _checksum(label: dict) -> str:
    return hashlib.sha256(json.dumps(label, sort_keys=True).encode()).hexdigest()


def _encode(label: dict) -> str:
    return json.dumps(label | {"checksum": _checksum(label)})


def _decode(folder: str, data: bytes) -> dict | None:
    """None if it is damaged. One from an earlier release has no checksum, and is only seen to make sense."""
    with contextlib.suppress(ValueError, LookupError, TypeError, AttributeError, zlib.error, KestrelError):
        stored = json.loads(data)
        label = {"manifest": stored["manifest"], "records": stored["records"]}
        Manifest.decode(label["manifest"])
        record = job[0] if (job := job_in(label)) else batch_in(label)[1]
        if record.folder == folder and stored.get("checksum") in (None, _checksum(label)):
            return label
    return None


class Labels:
    """One node's labels and marks."""

    def __init__(self, etcd: Etcd, node: Node, disk: Disk) -> None:
        self._etcd, self._node, self._disk, self._dir = etcd, node.name, disk, node.dir / "labels"
        self.removals = Removals(etcd, node)
        self._first_files: dict[str, list[str]] = {}
        #: What the catalog has been told of each orphan, the one that has waited longest for another look first.
        self._shares: dict[str, dict] = {}
        #: The files of each orphan that the scrub could not read.
        self._unreadable: dict[str, set[str]] = {}
        #: The folders whose writer chose this node for its label, and that have none of the node's own yet.
        self._entrusted: set[str] = set()
        #: The folders whose labels were found good, in that order.
        self._checked: list[str] = []

    def save(self, manifests: dict[str, Entry], last_removal: int, checks_one: bool) -> None:
        """Labels and marks the sealed folders that need it, and forgets the folders that have gone.

        It reads each label through when it first meets it, and with `checks_one`, the one that has waited longest.
        """
        labelled, marked = self._folders_with(".json"), self._folders_with(".sealed")
        here = set(self._disk.folders())
        for folder in (labelled | marked) - here:
            for path in (self._label_path(folder), self._mark_path(folder)):
                with contextlib.suppress(
                    OSError
                ):  # One that stays must not keep later folders from their labels.
                    path.unlink()
        self._first_files = {folder: paths for folder, paths in self._first_files.items() if folder in here}
        sealed = {folder: entry.value for folder in here if (entry := manifests.get(keys.manifest(folder)))}
        for folder in sealed.keys() - marked:  # First, since these fit on a full disk.
            self._write(self._mark_path(folder), "")
        self._checked = [folder for folder in self._checked if folder in labelled][int(checks_one) :]
        due = labelled - set(self._checked)
        for folder, manifest in sealed.items():
            if folder in labelled:
                needs_label = folder in due and not self._is_current(folder, manifest)
                self._checked += [folder] if folder in due and not needs_label else []
            else:
                needs_label = folder in self._entrusted or self._holds_a_first_file(folder, manifest)
            if needs_label and (records := self._records(folder)):
                self._write(self._label_path(folder), _encode({"manifest": manifest, "records": records}))
        self.removals.note_drops(here, last_removal)

    def sift(self, folder: str, unlisted: set[str]) -> list[str]:
        """The scratch among the files that a manifest lacks. Removes the writer's label and mark, in their time."""
        for name in filter(is_from_writer, unlisted):
            own = self._mark_path(folder) if name == _WRITERS_MARK else self._label_path(folder)
            if own.exists():
                with contextlib.suppress(OSError):  # It does no harm if it stays.
                    self._disk.unlink(f"{folder}/{name}")
                self._entrusted.discard(folder)
            elif name != _WRITERS_MARK:
                self._entrusted.add(folder)
        return [name for name in unlisted if not is_from_writer(name)]

    def was_sealed(self, folder: str) -> bool:
        """Whether this disk shows that. A writer's label does not: the writer may have died just after it."""
        if self._mark_path(folder).exists() or self._label_path(folder).exists():
            return True
        mark = f"{folder}/{_WRITERS_MARK}"
        return bool(self._disk.size(mark)) and self._disk.read(mark) == folder.encode()

    def find(self, folder: str) -> dict | None:
        """The label that this disk has of a folder: the node's own, or else the writer's."""
        return _decode(folder, self._read(folder)) or self._writers_label(folder)

    def papers(self, folder: str) -> Papers:
        """Those that go with a copy from this disk, of a folder that is known to have been sealed."""
        return Papers(self.find(folder))

    def report(self, orphans: list[str], lease: int) -> None:
        """Tells the catalog, for as long as `lease` lasts, of the orphans here, and of what changes in them.

        Each call also reads again the label that has waited longest.
        """
        self.removals.report()
        self.removals.forget(filter(self._disk.size, self._shares.keys() - set(orphans)))
        self._shares = {folder: share for folder, share in self._shares.items() if folder in orphans}
        self._unreadable = {folder: paths for folder, paths in self._unreadable.items() if folder in orphans}
        known = list(self._shares)
        for folder in set(orphans) - self._shares.keys():
            unknown = [Absent(keys.known(folder)), Absent(keys.stray(folder))]
            self._etcd.txn(unknown, [Put(keys.stray(folder), True)], idempotent=True)
            self._report(folder, self._disk.size(folder), lease)
            log.warning(
                "the catalog does not account for %s, which is set aside: see `kestrel orphans`", folder
            )
        changed = [f for f in known if self._shares[f]["unreadable"] != sorted(self._unreadable.get(f, ()))]
        for folder in dict.fromkeys(changed + known[:1]):
            self._shares[folder] = share = self._shares.pop(folder)
            self._report(folder, share["bytes"], lease)

    def note_scrub(self, path: str, is_unreadable: bool) -> None:
        """Has the next report say whether the disk refuses to read this file of an orphan."""
        paths = self._unreadable.setdefault(path.partition("/")[0], set())
        (paths.add if is_unreadable else paths.discard)(path)

    def _report(self, folder: str, size: int, lease: int) -> None:
        before = self._shares.get(folder, {})
        is_sealed = before.get("sealed") or self.was_sealed(folder)
        if is_sealed and not self._mark_path(folder).exists():
            with contextlib.suppress(OSError):  # Unlike the writer's, it has no bit that could flip.
                self._write(self._mark_path(folder), "")
        label = self.find(folder)
        unreadable = sorted(self._unreadable.get(folder, ()))
        share = {"bytes": size, "sealed": is_sealed, "labelled": bool(label), "unreadable": unreadable}
        if share == before:
            return
        writes = [Put(keys.orphan(folder, self._node), share, lease)]
        if label:
            writes.append(Put(keys.label(folder), label))
            if job := job_in(label):
                # Readers find the result's batches by their folders, so no drop may take one, nor a copy stand for it.
                pin = keys.orphan_pin(job[0].dataset, folder)
                writes += catalog.pin_folders(pin, job[1].get("batch_folders", []))
        self._etcd.txn(catalog.is_unclaimed(folder), writes, idempotent=True)
        self._shares[folder] = share

    def _is_current(self, folder: str, manifest: dict) -> bool:
        """Whether the label is whole, has a checksum, and lists the files that the catalog does."""
        label = _decode(folder, data := self._read(folder))
        return bool(label) and label["manifest"] == manifest and "checksum" in json.loads(data)

    def _holds_a_first_file(self, folder: str, manifest: dict) -> bool:
        if folder not in self._first_files:
            files = Manifest.decode(manifest).files[:_LABELLED_FILES]
            self._first_files[folder] = [file.path(folder) for file in files]
        return any(map(self._disk.size, self._first_files[folder]))

    def _records(self, folder: str) -> dict | None:
        """What the catalog says that the folder is. None if it is being deleted."""
        known = self._etcd.get(keys.known(folder), fast=True)
        dataset = catalog.dataset_of(folder) or ""
        gets = [Get(key) for key in (keys.dropped(dataset, folder), *(known.value if known else ()))]
        dropped, *found = self._etcd.txn(then=gets, fast=True).reads
        if dropped:  # A result may still read its kept columns. Another batch may have taken its name.
            batch = replace(Batch.decode(dropped[0].value), added=0)
            return {keys.batch(dataset, batch.name): batch.encode()}
        if all(found) and all(e.value["folder"] == folder for (e,) in found if isinstance(e.value, dict)):
            return {entry.key: entry.value for (entry,) in found}
        return None

    def _writers_label(self, folder: str) -> dict | None:
        """Any good one. A writer that tried twice has left two, which differ in nothing that matters."""
        for name in self._disk.checksums(folder):
            if name.startswith(_WRITERS_LABEL):
                with contextlib.suppress(StoreError):
                    if label := _decode(folder, self._disk.read(f"{folder}/{name}")):
                        return label
        return None

    def _read(self, folder: str) -> bytes:
        """From the disk itself, since a label is needed only after the worst has happened."""
        with contextlib.suppress(OSError):
            return read_uncached(self._label_path(folder))
        return b""

    def _write(self, path: Path, text: str) -> None:
        self._dir.mkdir(exist_ok=True)
        write_durably(path, text)

    def _folders_with(self, suffix: str) -> set[str]:
        return {path.stem for path in self._dir.glob(f"[!.]*{suffix}")}

    def _label_path(self, folder: str) -> Path:
        return self._dir / f"{folder}.json"

    def _mark_path(self, folder: str) -> Path:
        return self._dir / f"{folder}.sealed"
