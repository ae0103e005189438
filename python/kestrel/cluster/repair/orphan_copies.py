"""Keeps the files of orphans on enough hosts and racks until a person adopts or discards them.

The catalog has no list of their copies, so the disks are asked. Each node scrubs its own: the store sets a corrupt one
aside, and the node's report names any that it cannot read. Here copies are only ever added, and the collector keeps
them as it keeps the first ones, since they get the same label and mark. Repair removes any spare after adoption.
"""

import contextlib
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import cache, partial
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Copies, Manifest
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Entry, Etcd, Get
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE, every_node
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair.repair import Repair
from kestrel.cluster.restore import labels, orphans
from kestrel.core.parallel import in_parallel
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: A node that takes longer to list a folder is taken to hold none of it.
_LISTING_SECONDS = 5.0
_PASSES_SKIPPED = 15
#: The least grace while a node that may have the second copy is away. A needless copy would stay until adoption,
#: and keep its holder from being drained.
_ABSENCE_SECONDS_MIN = 300.0


class LoneFile(NamedTuple):
    """A file of an orphan that too few hosts or racks have shown."""

    folder: str
    path: str
    checksum: str
    holders: list[Member]
    #: Whether every node that was asked about its folder has answered.
    is_sure: bool
    #: The nodes that have a copy which they cannot read.
    unreadable_on: list[str]


class _LoneLabel(NamedTuple):
    """An orphan whose label or mark too few hosts or racks have. Only the disks' would outlast another restore."""

    folder: str
    #: A few holders of the orphan that lack one or the other.
    targets: list[Member]
    is_sure: bool = True

    @property
    def path(self) -> str:
        return self.folder


def lone_files(client: _native.StoreClient, etcd: Etcd, members: Mapping[str, Member]) -> list[LoneFile]:
    """A file that no node shows counts only while one that has the folder is silent, or cannot read it.

    The files of an orphan without a label are the Parquet files that any node shows.
    """
    gets = [Get(keys.LABELS, prefix=True), Get(keys.ORPHANS, prefix=True)]
    labelled, shares = etcd.txn(then=gets, fast=True).reads
    files = {e.key.removeprefix(keys.LABELS): Manifest.decode(e.value["manifest"]).files for e in labelled}
    reported = _by_folder_and_node(shares)
    # These may have yet to report it.
    first = {
        (folder, node) for folder in files for file in files[folder] for node in file.nodes if node in members
    }
    asked = list(reported.keys() | first)
    client = client.impatient(timeout=_LISTING_SECONDS)

    def listing(question: tuple[str, str]) -> list[_native.StoredFile] | None:
        folder, node = question
        with contextlib.suppress(_native.StoreError):
            return client.list(members[node].peer, folder) if node in members else None
        return None

    wanted = {(folder, file.path(folder), file.checksum) for folder in files for file in files[folder]}
    held, unreadable, unanswered, in_doubt = defaultdict(list), defaultdict(list), set(), set()
    for (folder, node), found in zip(asked, in_parallel(listing, asked, NODES_ASKED_AT_ONCE), strict=True):
        if found is None:
            unanswered.add(folder)
            if (folder, node) in reported:
                in_doubt.add(folder)
        refused = set(reported.get((folder, node), {}).get("unreadable", ()))
        for file in found or ():
            if folder not in files and file.name.endswith(".parquet"):
                wanted.add((folder, file.name, file.checksum))
            if file.name in refused:
                unreadable[file.name].append(node)
            else:
                held[file.name, file.checksum].append(members[node])
    lone, redundancy = [], Redundancy.of(members.values())
    for folder, path, checksum in sorted(wanted):
        holders = held[path, checksum]
        is_known = holders or unreadable[path] or folder in in_doubt
        if is_known and not redundancy.is_met(holders):
            lone.append(LoneFile(folder, path, checksum, holders, folder not in unanswered, unreadable[path]))
    return lone


def _by_folder_and_node(shares: list[Entry]) -> dict[tuple[str, ...], dict]:
    return {tuple(share.key.removeprefix(keys.ORPHANS).split("/")): share.value for share in shares}


def _lone_labels(shares: list[Entry], labelled: set[str], members: Mapping[str, Member]) -> list[_LoneLabel]:
    """`labelled` are the orphans whose label the catalog has."""
    holders, sealed = defaultdict(dict), orphans.once_sealed(shares)
    for (folder, node), share in _by_folder_and_node(shares).items():
        if node in members:
            has_label = folder not in labelled or share["labelled"]
            holders[folder][members[node]] = has_label and (folder not in sealed or share.get("sealed"))
    lone, redundancy = [], Redundancy.of(members.values())
    for folder, has_both in holders.items():
        keepers = [member for member in has_both if has_both[member]]
        others = {member.host: member for member in sorted(has_both)}
        if not redundancy.is_met(keepers) and (targets := redundancy.shortlist(keepers, others.values())):
            lone.append(_LoneLabel(folder, targets))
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

    def run(self, repair: Repair, is_outdated: Callable[[], bool], is_urgent: bool = False) -> None:
        """Gives each lone file and label another host.

        It waits for nodes that may yet show a copy, unless it `is_urgent` because a known holder has been lost.
        """
        gets = [Get(keys.ORPHANS, prefix=True), Get(keys.UNHEARD, prefix=True)]
        gets.append(Get(keys.LABELS, prefix=True, keys_only=True))
        shares, unheard, label_keys = self._etcd.txn(then=gets, fast=True).reads
        if not shares or (catalog.unheard_hosts(unheard) and not is_urgent):
            self._since = {}
            return
        if (circumstances := (repair.members, repair.draining, shares, is_urgent)) != self._circumstances:
            self._circumstances, self._passes_to_skip = circumstances, 0
        if self._passes_to_skip:
            self._passes_to_skip -= 1
            return
        lone = [file for file in lone_files(repair.client, self._etcd, repair.members) if file.holders]
        labelled = {entry.key.removeprefix(keys.LABELS) for entry in label_keys}
        lone += _lone_labels(shares, labelled, repair.members)
        due = lone if is_urgent else self._past_their_grace(repair, lone)
        introduce_once = cache(partial(introduce, repair.client, self._etcd))
        for each in due:
            if is_outdated():
                return
            if isinstance(each, LoneFile):
                _copy(repair, each, introduce_once)
            else:
                _copy_label(each, introduce_once)
        if len(due) == len(lone) or not self._are_all_up(repair):
            self._passes_to_skip = _PASSES_SKIPPED

    def _are_all_up(self, repair: Repair) -> bool:
        return every_node(self._config, self._etcd).keys() <= {*repair.members, *repair.draining}

    def _past_their_grace(
        self, repair: Repair, lone: list[LoneFile | _LoneLabel]
    ) -> list[LoneFile | _LoneLabel]:
        """The long wait runs throughout, or a node that comes and goes would begin it anew for ever."""
        short, now = self._config.settings.repair_after_seconds, time.monotonic()
        waits = [(file.path, max(short, _ABSENCE_SECONDS_MIN)) for file in lone]
        if self._are_all_up(repair):
            waits += [(file.path, short) for file in lone if file.is_sure]
        self._since = {wait: self._since.get(wait, now) for wait in waits}
        due = {path for (path, grace), since in self._since.items() if now - since >= grace}
        return [file for file in lone if file.path in due]


def introduce(client: _native.StoreClient, etcd: Etcd, folder: str, target: Member) -> bool:
    """Gives `target` an orphan's label and mark. False if it is an orphan no longer."""
    gets = [Get(keys.label(folder)), Get(keys.orphan(folder), prefix=True)]
    label, shares = etcd.txn(then=gets, fast=True).reads
    if is_orphan := bool(label or shares):
        value = label[0].value if label else None
        labels.pass_on(client, target.peer, folder, value, bool(orphans.once_sealed(shares)))
    return is_orphan


def _copy_label(label: _LoneLabel, introduce: Callable[[str, Member], bool]) -> None:
    for target in label.targets:
        try:
            introduce(label.folder, target)
        except _native.StoreError as failure:
            log.warning("cannot give %s the label of the orphan %s: %s", target.name, label.folder, failure)


def _copy(repair: Repair, file: LoneFile, introduce: Callable[[str, Member], bool]) -> None:
    """Its first targets are the same each time, since a new holder counts only once it has reported the folder."""
    send = partial(repair.send, sources=[holder.peer for holder in file.holders], seed=file.path)
    if not send(_OnDisks(file, introduce)) and file.unreadable_on:
        send(_OnDisks(file._replace(unreadable_on=[]), introduce))


class _OnDisks(NamedTuple):
    """A lone file as repair sees it, with the copies that the disks have shown in place of the catalog's list."""

    file: LoneFile
    introduce: Callable[[str, Member], bool]

    def __str__(self) -> str:
        return self.file.path

    @property
    def checksum(self) -> str:
        return self.file.checksum

    @property
    def copies(self) -> Copies:
        """A node that cannot read its copy is passed over, like one that is giving its copy up."""
        return Copies(tuple(holder.name for holder in self.file.holders), tuple(self.file.unreadable_on))

    def prepare(self, target: Member) -> bool:
        return self.introduce(self.file.folder, target)

    def add(self, holder: Member) -> None:
        """The new holder reports the folder itself."""
