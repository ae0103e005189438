"""Keeps the files of orphans on enough hosts and racks until a person adopts or discards them.

The catalog has no list of their copies, so the disks are asked. Each node scrubs its own: the store sets a corrupt one
aside, and the node's report names any that it cannot read. Here copies are only ever added, and the collector keeps
them as it keeps the first ones, since they get the same label and mark. Repair removes any spare after adoption.
It works from mirrors of the nodes' reports, since the host that was lost may have taken etcd with it.
"""

import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.copies import CopyList
from kestrel.cluster.catalog.manifest import Copies, DurableFile, Manifest
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Entry, Etcd, Get, Mirror
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair.repair import Repair
from kestrel.cluster.restore import orphans
from kestrel.cluster.restore.labels import Papers
from kestrel.core.parallel import in_parallel
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: A node that takes longer to list a folder is taken to hold none of it.
_LISTING_SECONDS = 5.0
_PASSES_SKIPPED = 15
#: The least grace while a node that may have the second copy is running, and has yet to join. A needless copy would
#: stay until adoption, and keep its holder from being drained.
_ABSENCE_SECONDS_MIN = 30.0
_PING_SECONDS = 1.0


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
    return _lone_files(client, members, labelled, shares, set())


def _lone_files(
    client: _native.StoreClient,
    members: Mapping[str, Member],
    labelled: Iterable[Entry],
    shares: list[Entry],
    unreported: set[tuple[str, str]],
) -> list[LoneFile]:
    """`unreported` are further folders to ask for, each with a node."""
    files = {e.key.removeprefix(keys.LABELS): Manifest.decode(e.value["manifest"]).files for e in labelled}
    reported = _by_folder_and_node(shares)
    # These may have yet to report it.
    first = {
        (folder, node) for folder in files for file in files[folder] for node in file.nodes if node in members
    }
    asked = list(reported.keys() | first | {each for each in unreported if each[1] in members})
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


def _lone_labels(
    shares: list[Entry], labelled: Collection[str], members: Mapping[str, Member]
) -> list[_LoneLabel]:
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
    """Run by one member at a time, though two at once would only make spare copies.

    `whole` gives the cluster's file with every node that it has had.
    """

    def __init__(self, etcd: Etcd, whole: Callable[[], Config]) -> None:
        self._etcd, self._whole = etcd, whole
        self._shares, self._labels = Mirror(etcd, keys.ORPHANS), Mirror(etcd, keys.LABELS)
        self._holders: set[str] = set()
        #: The folders and nodes of the copies that were made or found here. No report names them while etcd is silent.
        self._unreported: set[tuple[str, str]] = set()
        #: Since when each file has been lone, by its path and its grace.
        self._since: dict[tuple[str, float], float] = {}
        self._circumstances: object = None
        #: Listing every orphan is costly, so it is rare while nothing changes.
        self._passes_to_skip = 0

    @property
    def is_ready(self) -> bool:
        """Whether it has loaded the nodes' reports."""
        return bool(self._shares.revision and self._labels.revision)

    def holders(self) -> set[str]:
        """The nodes to watch. It remembers them, since a report ends with its node's lease, just when that node matters."""
        holders = {key.rpartition("/")[2] for key in self._shares.entries()}
        self._holders = holders and holders | self._holders | {node for _, node in self._unreported}
        return self._holders

    def close(self) -> None:
        """Ends its watches."""
        self._shares.close()
        self._labels.close()

    def run(self, repair: Repair, is_outdated: Callable[[], bool], is_urgent: bool = False) -> None:
        """Gives each lone file and label another host.

        It waits for nodes that may yet show a copy, unless it `is_urgent` because a known holder has been lost.
        """
        shares, labelled = list(self._shares.entries().values()), self._labels.entries()
        if not (shares and self.is_ready):
            self._since, self._unreported = {}, set()
            return
        circumstances = repair.members, repair.draining, shares, labelled, self._unreported, is_urgent
        if circumstances != self._circumstances:
            self._circumstances, self._passes_to_skip = circumstances, 0
        if self._passes_to_skip:
            self._passes_to_skip -= 1
            return
        labels = {key.removeprefix(keys.LABELS): entry.value for key, entry in labelled.items()}
        sealed = orphans.once_sealed(shares)
        repair = replace(repair, papers=lambda folder: Papers(labels.get(folder), folder in sealed))
        lone: list[LoneFile | _LoneLabel] = [*self._lone_files(repair, labelled.values(), shares)]
        lone += _lone_labels(shares, labels, repair.members)
        due = lone if is_urgent else self._past_their_grace(repair, lone)
        for each in due:
            if is_outdated():
                return
            if isinstance(each, _LoneLabel):
                _copy_label(repair, each)
            elif taker := self._place(repair, each, each.unreadable_on) or (
                self._place(repair, each, []) if each.unreadable_on else None
            ):
                self._unreported = self._unreported | {(each.folder, taker.name)}
        if len(due) == len(lone):
            self._passes_to_skip = _PASSES_SKIPPED

    def _lone_files(self, repair: Repair, labelled: Collection[Entry], shares: list[Entry]) -> list[LoneFile]:
        """All nodes are asked for a file that none shows, since a leader that was lost may have copied it anywhere."""
        lone = _lone_files(repair.client, repair.members, labelled, shares, self._unreported)
        if unseen := {(file.folder, node) for file in lone if not file.holders for node in repair.members}:
            lone = _lone_files(repair.client, repair.members, labelled, shares, self._unreported | unseen)
            self._unreported = self._unreported | {(f.folder, m.name) for f in lone for m in f.holders}
        return [file for file in lone if file.holders]

    def _place(self, repair: Repair, file: LoneFile, passed_over: list[str]) -> Member | None:
        """The copies that the disks have shown stand in for the catalog's list. The new holder reports the folder itself."""
        copies = Copies(tuple(holder.name for holder in file.holders), tuple(passed_over))
        stored = DurableFile(file.path.removeprefix(f"{file.folder}/"), 0, file.checksum, 0, copies.nodes)
        listed = CopyList(self._etcd, file.folder, stored, copies, 0)
        return repair.place(listed, [holder.peer for holder in file.holders], seed=file.path)

    def _past_their_grace(
        self, repair: Repair, lone: list[LoneFile | _LoneLabel]
    ) -> list[LoneFile | _LoneLabel]:
        """The long wait runs throughout, or a node that comes and goes would begin it anew for ever."""
        config, now = self._whole(), time.monotonic()
        short = config.settings.repair_after_seconds
        waits = [(file.path, max(short, _ABSENCE_SECONDS_MIN * config.period_scale)) for file in lone]
        if lone and not _is_any_joining(config, repair):
            waits += [(file.path, short) for file in lone if file.is_sure]
        self._since = {wait: self._since.get(wait, now) for wait in waits}
        due = {path for (path, grace), since in self._since.items() if now - since >= grace}
        return [file for file in lone if file.path in due]


def _is_any_joining(config: Config, repair: Repair) -> bool:
    """Whether a node that is no member answers. One that is silent is not waited for, as with any other file."""
    here = {*repair.members, *repair.draining}
    absent = [(node.name, node.endpoint) for node in config.nodes.values() if node.name not in here]
    answers = repair.client.ping(absent, _PING_SECONDS)
    return any(answers) or any(math.isinf(repair.client.seconds_since_failure(peer)) for peer in absent)


def _copy_label(repair: Repair, label: _LoneLabel) -> None:
    for target in label.targets:
        try:
            repair.courier.introduce(label.folder, target)
        except _native.StoreError as failure:
            log.warning("cannot give %s the label of the orphan %s: %s", target.name, label.folder, failure)
