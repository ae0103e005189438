"""Brings each of a node's files to the good copies that the cluster's redundancy asks for, and no more.

There is no repair leader. A node owns up to the copies that it has lost, sends out those that it is
the last to hold (`sender`), and removes its own spare ones. journal/designs/garbage-collection.md argues that this is safe.
Two kinds of file need the help of one member: the last copies on a disk that has failed (`rescue`), and those of
orphans, which have no list in the catalog (`orphan_copies`). Each only finds the copies, and `Repair.place` does the rest.
"""

import logging
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property

from kestrel import _native
from kestrel.cluster.catalog.copies import CopyList
from kestrel.cluster.catalog.manifest import Copies
from kestrel.cluster.copy_check import ONE_COPY, CopyCheck
from kestrel.cluster.disk import Disk, State
from kestrel.cluster.membership import present
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair.holdings import Holding
from kestrel.cluster.restore.labels import Courier, Papers
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)


@dataclass
class Repair:
    """One node's view of the cluster during one pass."""

    node: str
    #: Without those that have fallen silent.
    members: Mapping[str, Member]
    draining: Collection[str]
    disk: Disk
    client: _native.StoreClient
    #: The nodes that have been away for too long to be waited for.
    lost: Collection[str] = ()
    #: By folder, what goes ahead of a copy.
    papers: Callable[[str], Papers] = lambda _: Papers()
    may_take: Callable[[CopyList, Member], bool] = CopyList.prepare

    @cached_property
    def courier(self) -> Courier:
        """It remembers who has been given which folder's papers in this pass."""
        return Courier(self.client, self.papers)

    @cached_property
    def redundancy(self) -> Redundancy:
        """What these members ask for."""
        return Redundancy.of(self.members.values())

    def wants(self, holding: Holding) -> bool:
        """Whether `tend` may find something to do. No I/O."""
        copies = holding.copies
        if self.node not in copies.nodes or not holding.is_present:
            return True
        return self._is_spare(copies)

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
            elif self._is_spare(copies) and (others := self._proven_elsewhere(listed, self.redundancy)):
                self._remove(listed, others)
        elif state == State.MISSING:
            if self.node in copies.leaving:
                listed.strike(self.node)
        elif others := self._proven_elsewhere(
            listed, ONE_COPY if state == State.FOREIGN else self.redundancy
        ):
            self._remove(listed, others)
        elif state == State.GOOD and self._make_durable(listed):
            # From an older disk, or a repair cut short. It may be the last copy there is.
            listed.take_back(self.members[self.node])
            log.info("took %s back into use", listed)

    def _staying(self, nodes: Iterable[str]) -> list[Member]:
        members = present((node for node in nodes if node not in self.draining), self.members)
        return [member for member in members if not member.notice_seconds]

    def _is_spare(self, copies: Copies) -> bool:
        """The earliest holders stay, so a node that returns gets its share of the load back."""
        kept = self._staying(copies.nodes)
        if self.node in self.draining:
            return self.redundancy.is_met(kept)
        if self.members[self.node].notice_seconds:
            return False  # It may be only restarting.
        for holder in kept[::-1] if len(kept) > self.redundancy.copies else ():
            if self.redundancy.is_met(other for other in kept if other != holder):
                kept.remove(holder)
        return self.members[self.node] not in kept

    def must_send(self, copies: Copies) -> bool:
        """Whether the file is short of a copy that is this node's to make. No I/O."""
        staying = self._staying(copies.nodes)
        if self.node not in copies.nodes or self.redundancy.is_met(staying):
            return False
        absent = (node for node in copies.nodes if node not in self.members and node not in self.draining)
        may_return = any(node not in self.lost for node in absent)
        can_wait = may_return and len({holder.host for holder in staying}) + 1 >= self.redundancy.copies
        return not can_wait and (staying or present(copies.nodes, self.members))[0].name == self.node

    def _takers(self, copies: Copies) -> list[Member]:
        return self._staying(self.members.keys() - {*copies.nodes, *copies.leaving})

    def place(
        self, listed: CopyList, sources: list[tuple[str, str]], seed: str | None = None
    ) -> Member | None:
        """The node that has fetched the file from `sources`. None if none of a few, drawn by `seed`, will."""
        holders, takers = self._staying(listed.copies.nodes), self._takers(listed.copies)
        targets = self.redundancy.shortlist(holders, takers, seed)
        return next((target for target in targets if self._copy(listed, sources, target)), None)

    def send(self, listed: CopyList, sources: list[tuple[str, str]]) -> None:
        """Places a copy, and lists it."""
        if taker := self.place(listed, sources):
            listed.add(taker)

    def hand_over(self, listed: CopyList, target: Member) -> None:
        """Copies the file to `target`, and makes this node's copy the spare one, which `tend` then removes."""
        is_copied = (
            self.node in listed.copies.nodes
            and target in self._takers(listed.copies)
            and self._copy(listed, [self.members[self.node].peer], target)
        )
        if is_copied:
            listed.add(target)
            listed.put_last(self.node)

    def _copy(self, listed: CopyList, sources: list[tuple[str, str]], target: Member) -> bool:
        _native.failpoint("repair.before_copy")
        try:
            if not self.may_take(listed, target):
                return False
            self.courier.introduce(listed.folder, target)
            self.client.copy(target.peer, str(listed), listed.checksum, sources)
        except _native.StoreError as failure:
            log.warning("cannot copy %s to %s: %s", listed, target.name, failure)
            return False
        _native.failpoint("repair.after_copy")
        log.info("copied %s to %s", listed, target.name)
        return True

    def _proven_elsewhere(self, listed: CopyList, rule: Redundancy) -> list[Member]:
        """Other listed nodes that stay, and have just read their copies back. Empty unless they meet `rule`."""
        others = self._staying(node for node in listed.copies.nodes if node != self.node)
        if rule.is_met(others):
            others = CopyCheck(self.client).good_holders(others, listed.folder, listed.file, rule)
        return others if rule.is_met(others) else []

    def _make_durable(self, listed: CopyList) -> bool:
        return not self.client.confirm(self.members[self.node].peer, [(str(listed), listed.file.checksum)])

    def _remove(self, listed: CopyList, others: list[Member]) -> None:
        # Fenced anew even if it is already: an earlier, unanswered request may yet lift that fence.
        listed.fence(self.node, others)
        self.disk.delete(str(listed))
        listed.strike(self.node)
        log.info("removed a spare copy of %s", listed)
