"""Keeps the files of orphans on two hosts until a person adopts or discards them.

The catalog has no list of their copies, so the disks are asked. Copies are only ever added, and the collector keeps
them as it keeps the first ones, since the catalog has the orphan's label. Repair removes any spare after adoption.
"""

import contextlib
import logging
import random
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import cache
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd, Get
from kestrel.cluster.storage import catalog, keys, labels, orphans
from kestrel.cluster.storage.manifest import COPY_COUNT, Manifest
from kestrel.cluster.storage.reading import NODES_ASKED_AT_ONCE
from kestrel.cluster.storage.repair import Repair
from kestrel.core.parallel import in_parallel
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: A node that takes longer to list a folder is taken to hold none of it.
_LISTING_SECONDS = 5.0
_PASSES_SKIPPED = 15
_TARGETS_TRIED = 3
#: The least grace while a node that may have the second copy is away. A needless copy would stay until adoption,
#: and keep its holder from being drained.
_ABSENCE_SECONDS_MIN = 300.0


class LoneFile(NamedTuple):
    """A file of an orphan that at most one host has shown."""

    folder: str
    path: str
    checksum: str
    holders: list[Member]
    #: Whether every node that was asked about its folder has answered.
    is_sure: bool


def lone_files(client: _native.StoreClient, etcd: Etcd, members: Mapping[str, Member]) -> list[LoneFile]:
    """Of the orphans that have labels. A file that no node shows counts only while one that has the folder is silent."""
    gets = [Get(keys.LABELS, prefix=True), Get(keys.ORPHANS, prefix=True, keys_only=True)]
    labelled, shares = etcd.txn(then=gets, fast=True).reads
    files = {e.key.removeprefix(keys.LABELS): Manifest.decode(e.value["manifest"]).files for e in labelled}
    reported = {tuple(share.key.removeprefix(keys.ORPHANS).split("/")) for share in shares}
    # These may have yet to report it.
    first = {
        (folder, node) for folder in files for file in files[folder] for node in file.nodes if node in members
    }
    asked = [(folder, node) for folder, node in reported | first if folder in files]
    client = client.impatient(timeout=_LISTING_SECONDS)

    def listing(question: tuple[str, str]) -> list[_native.StoredFile] | None:
        folder, node = question
        with contextlib.suppress(_native.StoreError):
            return client.list(members[node].peer, folder) if node in members else None
        return None

    held, unanswered, in_doubt = defaultdict(list), set(), set()
    for (folder, node), found in zip(asked, in_parallel(listing, asked, NODES_ASKED_AT_ONCE), strict=True):
        if found is None:
            unanswered.add(folder)
            if (folder, node) in reported:
                in_doubt.add(folder)
        for file in found or ():
            held[file.name, file.checksum].append(members[node])
    lone = []
    for folder, listed in files.items():
        for file in listed:
            holders = held[file.path(folder), file.checksum]
            if len({member.host for member in holders}) < COPY_COUNT and (holders or folder in in_doubt):
                lone.append(
                    LoneFile(folder, file.path(folder), file.checksum, holders, folder not in unanswered)
                )
    return lone


class OrphanRepair:
    """Run by one member at a time, though two at once would only make spare copies."""

    def __init__(self, config: Config, etcd: Etcd) -> None:
        self._config, self._etcd = config, etcd
        #: Since when each file has been lone, by its path and its grace.
        self._since: dict[tuple[str, float], float] = {}
        self._circumstances: object = None
        #: Listing every orphan is costly, so it is rare while nothing changes.
        self._passes_to_skip = 0

    def run(self, repair: Repair, is_outdated: Callable[[], bool]) -> None:
        """Gives each lone file a second host. It waits for the nodes that have not been up since a restore."""
        gets = [Get(keys.ORPHANS, prefix=True), Get(keys.UNHEARD, prefix=True)]
        shares, unheard = self._etcd.txn(then=gets, fast=True).reads
        if not shares or catalog.unheard_hosts(unheard):
            self._since = {}
            return
        if (circumstances := (repair.members, repair.draining, shares)) != self._circumstances:
            self._circumstances, self._passes_to_skip = circumstances, 0
        if self._passes_to_skip:
            self._passes_to_skip -= 1
            return
        lone = [file for file in lone_files(repair.client, self._etcd, repair.members) if file.holders]
        due = self._past_their_grace(repair, lone)
        sealed = orphans.once_sealed(shares)

        @cache
        def introduce(folder: str, target: Member) -> bool:
            """False if it is an orphan no longer."""
            if label := self._etcd.get(keys.label(folder), fast=True):
                labels.pass_on(repair.client, target.peer, folder, label.value, folder in sealed)
            return bool(label)

        for file in due:
            if is_outdated():
                return
            _copy(repair, file, introduce)
        if len(due) == len(lone) or not self._are_all_up(repair):
            self._passes_to_skip = _PASSES_SKIPPED

    def _are_all_up(self, repair: Repair) -> bool:
        return all(node in repair.members or node in repair.draining for node in self._config.nodes)

    def _past_their_grace(self, repair: Repair, lone: list[LoneFile]) -> list[LoneFile]:
        """The long wait runs throughout, or a node that comes and goes would begin it anew for ever."""
        short, now = self._config.settings.repair_after_seconds, time.monotonic()
        waits = [(file.path, max(short, _ABSENCE_SECONDS_MIN)) for file in lone]
        if self._are_all_up(repair):
            waits += [(file.path, short) for file in lone if file.is_sure]
        self._since = {wait: self._since.get(wait, now) for wait in waits}
        due = {path for (path, grace), since in self._since.items() if now - since >= grace}
        return [file for file in lone if file.path in due]


def _copy(repair: Repair, file: LoneFile, introduce: Callable[[str, Member], bool]) -> None:
    """Its first target is the same each time, since a new holder counts only once it has reported the folder.

    The others are not, or a full host could keep a file short for good.
    """
    members, host = sorted(repair.members.values()), file.holders[0].host
    targets = [member for member in members if member.host != host and member.name not in repair.draining]
    random.Random(file.path).shuffle(targets)
    targets[1:] = random.sample(targets[1:], len(targets[1:]))
    for target in targets[:_TARGETS_TRIED]:
        _native.failpoint("repair.before_copy")
        try:
            if not introduce(file.folder, target):
                return
            repair.client.copy(
                target.peer, file.path, file.checksum, [member.peer for member in file.holders]
            )
        except _native.StoreError as failure:
            log.warning("cannot copy %s, of an orphan, to %s: %s", file.path, target.name, failure)
        else:
            log.info("copied %s, of an orphan, to %s", file.path, target.name)
            return
