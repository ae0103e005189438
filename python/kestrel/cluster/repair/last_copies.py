"""Has each sealed file on the disk of a node with notice read back by a host that stays.

The disk says which files there are, and they are sent straight from it, so the node need not run. The catalog can only
excuse a folder, by having given it up. One copy is enough: the rest is left to repair, so that a restart copies nothing.
The host that has it may get notice in turn. It lists its own disk only once nobody can come to rely on it any more.
"""

import contextlib
import logging
import os
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.copies import CopyList, Overtaken, relying_on
from kestrel.cluster.catalog.manifest import DurableFile, Manifest
from kestrel.cluster.config import CATALOG_ID_FILE, Config, Node
from kestrel.cluster.copy_check import CopyCheck, Verdict
from kestrel.cluster.disk import Disk
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd import Etcd, Get
from kestrel.cluster.failures import is_loss
from kestrel.cluster.membership import present
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair import health
from kestrel.cluster.restore import labels
from kestrel.core.hedging import Hedging
from kestrel.core.parallel import FILES_AT_ONCE
from kestrel.runtime.member import Member

#: A host that has not read or taken a file in this share of the notice may have a stuck disk, so others are asked too.
_LATE_SHARE = 0.1
#: Beyond that it has the time that the files in flight need at this speed, or hedging would clog a slow link.
_LINK_BYTES_PER_SECOND = 100e6
#: After so long it looks again at which files are the most urgent, since more hosts may have got notice.
_ROUND_SECONDS = 1.0
#: A file is in memory while it is sent, so few large ones go at once. Those few fill a link.
_LARGE_BYTES, _LARGE_AT_ONCE = 32 << 20, 2

#: Gives the nodes that can take over, as they are at that moment.
_Staying = Callable[[], dict[str, Member]]


class _Held(NamedTuple):
    """A sealed file on the disk. `file.nodes` are those that may have it too."""

    folder: str
    file: DurableFile
    #: The catalog has no list of its copies.
    is_orphan: bool

    @property
    def path(self) -> str:
        return self.file.path(self.folder)


class LastCopies:
    """One disk's. It keeps what it has shown from one pass to the next, whichever catalog answers."""

    def __init__(self, config: Config, node: Node, log: logging.Logger) -> None:
        self._config, self._node, self._log = config, node, log
        #: Why the disk may not go yet, in words. Empty once every file has been shown to be safe.
        self.risk = f"the files of {node.name} were not checked, as etcd or the disk gave no answer"
        #: By path, the node that has read each file back.
        self._keepers: dict[str, Member] = {}
        #: The paths of which this disk has no good copy to give.
        self._lacking: set[str] = set()

    def is_disk_empty(self) -> bool:
        """That alone needs no catalog to tell."""
        with contextlib.suppress(OSError):
            return not _names_in(self._node.dir / "files")
        return False

    def hand_over(self, etcd: Etcd, staying: _Staying, here: Member | None) -> None:
        """Makes a pass over the disk, and sets `risk`. The node's notice must be in the catalog already."""
        shelf, client = _Shelf(etcd, self._node), self._config.store_client()
        files = list(shelf.files())
        random.shuffle(files)  # Two holders that leave together then share the work.
        self._keepers = {each.path: self._keepers[each.path] for each in files if each.path in self._keepers}
        sender = _Sender(etcd, client, self._config.settings.notice_seconds, shelf, self._log)
        # A ping proves no copy good. But it quickly shows which files cannot wait until the rest have been read.
        partners = present(
            {node for each in self._unsafe(files, staying()) for node in each.file.nodes}, staying()
        )
        untried = set(files)

        def make_safe(each: _Held) -> None:
            untried.remove(each)
            try:
                if keeper := sender.find_keeper(each, staying(), here):
                    self._keepers[each.path] = keeper
            except Overtaken:
                pass
            except _native.StoreError as error:
                self._log.warning("cannot read %s: %s", each.path, error)
                if is_loss(error):
                    self._lacking.add(each.path)

        silent = health.silent_members(client, {each.name: each for each in partners})
        sender.check.note_silence(silent)
        while unsafe := self._unsafe(files, staying()):
            self._note_risk([each.path for each in unsafe])
            if not (due := [each for each in unsafe if each in untried]):
                return
            answering = {node for node, member in staying().items() if sender.is_answering(member)}
            _for_one_round(make_safe, sorted(due, key=lambda each: len(answering & {*each.file.nodes})))
        if shelf.unreadable:
            self._note_risk(shelf.unreadable)
        # Two hosts that have not yet heard of each other's notice must not both count on the other.
        elif etcd.txn(relying_on(etcd, {*self._keepers.values()})).succeeded:
            self.risk = ""
        else:
            self._note_risk([*self._keepers])

    def _unsafe(self, files: list[_Held], staying: dict[str, Member]) -> list[_Held]:
        """Those that have no keeper that stays."""
        self._keepers = {path: m for path, m in self._keepers.items() if staying.get(m.name) == m}
        return [each for each in files if each.path not in self._keepers and each.path not in self._lacking]

    def _note_risk(self, paths: list[str]) -> None:
        example = min(paths, default="")
        self.risk = (
            f"no host that stays has read back {len(paths)} files of {self._node.name}, such as {example}"
        )


class _Shelf:
    """The sealed files of one disk, and its labels of their folders."""

    def __init__(self, etcd: Etcd, node: Node) -> None:
        self._etcd, self._node, self.disk = etcd, node, Disk(node.dir)
        self._labels = labels.Labels(etcd, node, self.disk)
        #: The paths of the files and folders that the disk would not describe.
        self.unreadable: list[str] = []
        self._papers: dict[str, labels.Papers] = {}

    def files(self) -> Iterator[_Held]:
        """Listed here or not. A copy that the node gave up after one failed read may be the last good one."""
        folders, known = self.disk.folders(), defaultdict(list)
        self._require_own_catalog()
        for folder, _, file in health.all_files(self._etcd):
            known[folder].append(file)
        for folder in folders:
            try:
                names = _names_in(self._node.dir / "files" / folder)
                if folder in known:
                    yield from (_Held(folder, file, False) for file in known[folder] if file.name in names)
                else:
                    yield from self._of_orphan(folder, names)
            except (OSError, _native.StoreError):
                self.unreadable.append(folder)

    def papers(self, folder: str) -> labels.Papers:
        """Those of an orphan may come from the catalog."""
        return self._papers.get(folder) or self._labels.papers(folder)

    def _require_own_catalog(self) -> None:
        """This read goes through the log, so the member that answers has every earlier write."""
        identity, path = self._etcd.get("identity"), self._node.dir / CATALOG_ID_FILE
        with contextlib.suppress(OSError):
            own = path.read_text(errors="replace").split()
            if identity and len(own) == 2 and own[0] == own[1] != identity.value:
                raise ConfigError(f"{self._node.dir} belongs to another catalog than the one in etcd")

    def _of_orphan(self, folder: str, names: set[str]) -> Iterator[_Held]:
        """Nothing if the folder is discarded, or was opened and never sealed: no writer can now count on this disk."""
        gets = [Get(key(folder)) for key in (keys.discarded, keys.known, keys.sealed, keys.label)]
        discarded, known, sealed, reported = self._etcd.txn(then=gets, fast=True).reads
        was_sealed = bool(sealed) or self._labels.was_sealed(folder)
        if discarded or (known and not (known[0].value or was_sealed or reported)):
            return
        label = self._labels.find(folder) or (reported[0].value if reported else None)
        self._papers[folder] = labels.Papers(label, was_sealed)
        holders = (
            {file.name: file.nodes for file in Manifest.decode(label["manifest"]).files} if label else {}
        )
        for name in names:
            if name in holders or name.endswith(".parquet") or name.startswith("left-out-"):
                try:
                    found = self.disk.checksum(f"{folder}/{name}")
                except _native.StoreError:
                    self.unreadable.append(f"{folder}/{name}")
                    continue
                if found:
                    yield _Held(folder, DurableFile(name, 0, found, 0, holders.get(name, ())), True)


class _Sender:
    """One pass's dealings with the hosts that stay. A node that fails in it is not asked again. Threads may share it."""

    def __init__(
        self, etcd: Etcd, client: _native.StoreClient, seconds: float, shelf: _Shelf, log: logging.Logger
    ) -> None:
        self._etcd, self._shelf, self._log = etcd, shelf, log
        self._writer, self._late_seconds = client.impatient(timeout=seconds / 2), _LATE_SHARE * seconds
        self.check, self._hedging = CopyCheck(self._writer), Hedging[Member]()
        self._courier = labels.Courier(self._writer, shelf.papers)
        self._large = threading.Semaphore(_LARGE_AT_ONCE)

    def is_answering(self, node: Member) -> bool:
        return not (self.check.is_silent(node.name) or self._hedging.is_late(node))

    def find_keeper(self, each: _Held, staying: dict[str, Member], here: Member | None) -> Member | None:
        """A node that has read the file back, if need be once it was sent there. Raises `StoreError` for this disk alone."""
        folder, file, _ = each
        holders, listed, sent = present(file.nodes, staying), None, set()

        def keeps(node: Member, data: bytes | None = None) -> bool:
            if data is not None:
                if not (self.check.may_take(node) and self._give(node, each, data)):
                    return False
                sent.add(node)
            is_good = self.check.read_back(node, folder, file) is Verdict.YES
            return is_good and (not each.is_orphan or self._give(node, each))

        def offers(stack: contextlib.ExitStack) -> Iterator[tuple[Member, Callable[[], bool]]]:
            nonlocal listed
            late = list(filter(self._hedging.is_late, holders))
            yield from ((holder, partial(keeps, holder)) for holder in holders if holder not in late)
            takers = random.sample(list(staying.values()), len(staying))
            targets = Redundancy.of(takers).targets([here] if here else [], takers)
            if targets := list(filter(self.check.may_take, targets)):
                if self._shelf.disk.size(each.path) > _LARGE_BYTES:
                    stack.enter_context(self._large)
                listed = None if each.is_orphan else CopyList.read(self._etcd, folder, file)
                data = self._shelf.disk.read(each.path, file.checksum)
                for target in sorted(targets, key=self._hedging.is_late):
                    if not (listed and target.name in listed.copies.leaving):
                        yield target, partial(keeps, target, data)
            yield from ((holder, partial(keeps, holder)) for holder in late)

        in_flight = file.size * (_LARGE_AT_ONCE if file.size > _LARGE_BYTES else FILES_AT_ONCE)
        with contextlib.ExitStack() as stack:
            keeper = self._hedging.first(
                offers(stack), self._late_seconds + in_flight / _LINK_BYTES_PER_SECOND
            )
        if keeper and keeper in sent:
            if listed:
                listed.add(keeper)
            self._log.info("copied %s to %s", each.path, keeper.name)
        return keeper

    def _give(self, target: Member, each: _Held, data: bytes | None = None) -> bool:
        try:
            self._courier.introduce(each.folder, target)
            if data is not None:
                self._writer.put(target.peer, each.path, data)
        except _native.StoreError as error:
            self._log.warning("%s did not take %s: %s", target.name, each.path, error)
            self.check.note_refusal(target, error)
            return False
        return True


def _names_in(folder: Path) -> set[str]:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        return set(os.listdir(folder))
    return set()


def _for_one_round(work: Callable[[_Held], None], files: list[_Held]) -> None:
    """Works on the first files. Unlike a pool's, these threads do not keep the process past its deadline if a disk is stuck."""
    deadline, left = time.monotonic() + _ROUND_SECONDS, iter(files)
    errors: list[Exception] = []

    def run() -> None:
        try:
            for each in left:
                work(each)
                if time.monotonic() > deadline:
                    return
        except Exception as error:  # noqa: BLE001
            errors.append(error)

    threads = [threading.Thread(target=run, daemon=True) for _ in files[:FILES_AT_ONCE]]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if errors:
        raise errors[0]
