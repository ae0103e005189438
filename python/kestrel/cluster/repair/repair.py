"""Brings each of a node's files back to two good copies on two hosts.

There is no repair leader. A node owns up to the copies that it has lost, sends out those that it is
the last to hold, and removes its own spare ones. journal/garbage-collection.md argues that this is safe.
Two kinds of file need the help of one member: the last copies on a disk that has failed (`rescue`), and those of
orphans, which have no list in the catalog (`orphan_copies`). Each finds its files, and has `Repair` copy them.
"""

import logging
import random
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass

from kestrel import _native
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.copies import CopyList
from kestrel.cluster.catalog.manifest import COPY_COUNT, Copies
from kestrel.cluster.disk import Disk, State
from kestrel.cluster.membership import hosts_of
from kestrel.cluster.repair.holdings import Holding
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

_TARGETS_TRIED = 3


class Absences:
    """How long each node has been seen missing. The clock only puts repairs off; it permits nothing."""

    def __init__(self, grace_seconds: float):
        self._grace_seconds = grace_seconds
        self._since: dict[str, float] = {}

    def forget(self, present: Collection[str]) -> None:
        """Clears the absence of the nodes that are `present`."""
        self._since = {node: since for node, since in self._since.items() if node not in present}

    def may_return(self, node: str) -> bool:
        """Whether an absent node is still within its grace, which starts when this is first asked."""
        now = time.monotonic()
        return now - self._since.setdefault(node, now) < self._grace_seconds


@dataclass
class Repair:
    """One node's view of the cluster during one pass."""

    node: str
    members: Mapping[str, Member]
    draining: Collection[str]
    absences: Absences
    disk: Disk
    client: _native.StoreClient

    def wants(self, holding: Holding) -> bool:
        """Whether `tend` may find something to do. No I/O."""
        copies = holding.copies
        if self.node not in copies.nodes or not holding.is_present:
            return True
        return self._is_spare(copies) or (self._must_send(copies) and bool(self._targets(copies)))

    def tend(self, listed: CopyList) -> None:
        """Looks at the file afresh, and takes one step. Raises `Overtaken` if someone else did first."""
        copies = listed.copies
        state = self.disk.examine(listed.folder, listed.file)
        if self.node in copies.nodes:
            if state == State.UNREADABLE and copies.nodes == (self.node,):
                log.warning(
                    "the last copy of %s is unreadable", listed
                )  # It stays listed, as it may recover.
            elif state != State.GOOD:
                listed.strike(self.node)
                log.warning("the copy of %s here is %s", listed, state)
            elif self._must_send(copies):
                self.send(listed, [self.members[self.node].peer])
            elif self._is_spare(copies) and self._proven_elsewhere(listed, COPY_COUNT):
                self._remove(listed)
        elif state == State.MISSING:
            if self.node in copies.leaving:
                listed.strike(self.node)
        elif self._proven_elsewhere(listed, 1 if state == State.FOREIGN else COPY_COUNT):
            self._remove(listed)
        elif state == State.GOOD and self._make_durable(listed):
            # From an older disk, or a repair cut short. It may be the last copy there is.
            listed.add(self.members[self.node])
            log.info("took %s back into use", listed)

    def _staying(self, nodes: Collection[str]) -> list[str]:
        return [node for node in nodes if node in self.members and node not in self.draining]

    def _is_spare(self, copies: Copies) -> bool:
        """The earliest holders stay, so a node that returns gets its share of the load back."""
        preferred = (
            copies.nodes if self.node in self.draining else copies.nodes[: copies.nodes.index(self.node)]
        )
        if len(hosts_of(self._staying(preferred), self.members)) >= COPY_COUNT:
            return True
        enough = len(hosts_of(self._staying(copies.nodes), self.members)) >= COPY_COUNT
        return enough and self.members[self.node].host in hosts_of(self._staying(preferred), self.members)

    def _must_send(self, copies: Copies) -> bool:
        staying = self._staying(copies.nodes)
        hosts = len(hosts_of(staying, self.members))
        if hosts >= COPY_COUNT:
            return False
        absent = [node for node in copies.nodes if node not in self.members and node not in self.draining]
        expected = sum(self.absences.may_return(node) for node in absent)
        senders = staying or [node for node in copies.nodes if node in self.members]
        return hosts + min(expected, 1) < COPY_COUNT and senders[0] == self.node

    def _targets(self, copies: Copies) -> list[str]:
        taken = hosts_of(self._staying(copies.nodes), self.members)
        return [node for node in self.takers(taken) if node not in copies.nodes + copies.leaving]

    def takers(self, taken: Collection[str]) -> list[str]:
        """The nodes that may be given a file which the hosts in `taken` have."""
        return [node for node in self._staying(self.members) if self.members[node].host not in taken]

    def send(self, listed: CopyList, sources: list[tuple[str, str]]) -> None:
        """Has one more node fetch the file from `sources`, and lists it, if any will."""

        def is_staying(target: Member) -> bool:
            """It may have been drained after this pass began."""
            return not listed.etcd.get(keys.draining(target.name), fast=True)

        targets = self._targets(listed.copies)
        random.shuffle(targets)
        if holder := self.copy(str(listed), listed.file.checksum, sources, targets, is_staying):
            listed.add(holder)

    def copy(
        self,
        path: str,
        checksum: str,
        sources: list[tuple[str, str]],
        targets: Sequence[str],
        prepare: Callable[[Member], bool],
    ) -> Member | None:
        """The first of a few `targets` to fetch the file, if any does. One is passed over if `prepare` is false."""
        for target in (self.members[node] for node in targets[:_TARGETS_TRIED]):
            _native.failpoint("repair.before_copy")
            try:
                if not prepare(target):
                    continue
                self.client.copy(target.peer, path, checksum, sources)
            except _native.StoreError as failure:
                log.warning("cannot copy %s to %s: %s", path, target.name, failure)
                continue
            _native.failpoint("repair.after_copy")
            log.info("copied %s to %s", path, target.name)
            return target
        return None

    def _proven_elsewhere(self, listed: CopyList, host_count: int) -> bool:
        """Has other listed nodes read their copies through, now."""
        others = [node for node in self._staying(listed.copies.nodes) if node != self.node]
        if len(hosts_of(others, self.members)) < host_count:
            return False
        good = [node for node in others if self._holds(node, listed)]
        return len(hosts_of(good, self.members)) >= host_count

    def _holds(self, node: str, listed: CopyList) -> bool:
        try:
            return self.client.verify(self.members[node].peer, str(listed)).checksum == listed.file.checksum
        except _native.StoreError:
            return False

    def _make_durable(self, listed: CopyList) -> bool:
        return not self.client.confirm(self.members[self.node].peer, [(str(listed), listed.file.checksum)])

    def _remove(self, listed: CopyList) -> None:
        # Fenced anew even if it is already: an earlier, unanswered request may yet lift that fence.
        listed.fence(self.node, self._staying(set(listed.copies.nodes) - {self.node}))
        self.disk.delete(str(listed))
        listed.strike(self.node)
        log.info("removed a spare copy of %s", listed)
