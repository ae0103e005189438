"""The one answer to "is this file safe?": yes, lost or unknown, from reading its copies back.

Neither the catalog's list nor a ping shows that a copy is good, and a node that is down shows nothing at all.
Nothing may be deleted, acknowledged or called lost on "unknown". See journal/designs/copy-check.md.
"""

import enum
import logging
import random
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.copies import CopyList
from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.failures import is_loss
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE, FailingNode, present
from kestrel.cluster.redundancy import Redundancy
from kestrel.core.parallel import in_parallel
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: The rule for a caller that asks only whether a file can be read.
ONE_COPY = Redundancy(copies=1, racks=1)
#: How often a folder is checked if repair keeps moving its files meanwhile.
_ATTEMPTS = 3


class Verdict(enum.Enum):
    """Whether a copy, a file or a folder is safe."""

    YES = "yes"
    #: Every node that might have a copy has said that it has no good one.
    LOST = "lost"
    #: Too few copies were read back, but there is one, or there may be.
    UNKNOWN = "unknown"


class Finding(NamedTuple):
    """The verdict on a folder, which is that on its worst file."""

    verdict: Verdict
    #: The name of that file. Empty if the verdict is yes.
    file: str = ""
    #: The nodes that might have it, and are down or gave no clear answer.
    silent: tuple[str, ...] = ()


class CopyCheck:
    """Counts a copy only once it has been read through, or made, by way of this object. Threads may share it."""

    def __init__(self, client: _native.StoreClient) -> None:
        self._client = client
        #: Each a node, its incarnation and a path. A node that has joined again may have another disk.
        self._good: set[tuple[str, int, str]] = set()
        #: The nodes that are not asked again until `forget_failures`: to read a copy, and to take one.
        self._silent: set[str] = set()
        self._refusing: set[str] = set()
        #: The last error of each node, other than that it lacks a copy.
        self.errors: dict[str, _native.StoreError] = {}

    def forget_failures(self) -> None:
        """Has the nodes that failed asked again."""
        self._silent, self._refusing, self.errors = set(), set(), {}

    def note_silence(self, nodes: Iterable[str]) -> None:
        """These nodes are not asked, since they have just failed to answer something else."""
        self._silent.update(nodes)

    def is_silent(self, node: str) -> bool:
        """Whether the node has failed to answer."""
        return node in self._silent

    def may_take(self, target: Member) -> bool:
        """Whether it is worth offering the node a copy."""
        return target.name not in self._silent and target.name not in self._refusing

    def note_refusal(self, target: Member, error: _native.StoreError) -> None:
        """The node did not take a copy. It is offered no more, unless the fault lay with that one file."""
        if not is_loss(error):
            self.errors[target.name] = error
            self._refusing.add(target.name)

    def read_back(self, node: Member | FailingNode, folder: str, file: DurableFile) -> Verdict:
        """Has the node read its copy through, from its disk. The store sets a corrupt copy aside."""
        path = file.path(folder)
        copy = node.name, node.incarnation if isinstance(node, Member) else 0, path
        if copy in self._good:
            return Verdict.YES
        if node.name in self._silent:
            return Verdict.UNKNOWN
        try:
            if self._client.verify(node.peer, path).checksum != file.checksum:
                return Verdict.LOST
        except _native.StoreError as error:
            if is_loss(error):
                return Verdict.LOST
            self.errors[node.name] = error
            if error.kind != "disk":  # A disk may refuse one file, and give the next.
                self._silent.add(node.name)
            return Verdict.UNKNOWN
        self._good.add(copy)
        return Verdict.YES

    def good_holders(
        self, holders: Iterable[Member], folder: str, file: DurableFile, rule: Redundancy
    ) -> list[Member]:
        """Those of `holders` that read the file back. It asks no more of them once they meet `rule`."""
        good: list[Member] = []
        path = file.path(folder)
        for holder in sorted(holders, key=lambda each: (each.name, each.incarnation, path) not in self._good):
            if not rule.is_met(good) and self.read_back(holder, folder, file) is Verdict.YES:
                good.append(holder)
        return good

    def is_safe(self, holders: Iterable[Member], folder: str, file: DurableFile, rule: Redundancy) -> bool:
        """Whether enough of `holders` read the file back to meet `rule`."""
        return rule.is_met(self.good_holders(holders, folder, file, rule))

    def make_safe(
        self,
        listed: CopyList,
        rule: Redundancy,
        staying: Mapping[str, Member],
        leaving: Sequence[Member] = (),
    ) -> list[Member]:
        """Copies the file until its good holders among `staying` meet `rule`, or no node will take it. Returns them.

        The nodes in `leaving` may supply the file, but their copies do not count. Raises `Overtaken`.
        """
        folder, file = listed.folder, listed.file
        good = self.good_holders(present(listed.copies.nodes, staying), folder, file, rule)
        untried = [member for name, member in staying.items() if name not in listed.copies.leaving]
        random.shuffle(untried)
        placement = Redundancy.of(staying.values())
        while not rule.is_met(good) and (good or leaving):
            if not (targets := placement.targets(good or leaving[:1], untried)):
                break
            untried.remove(targets[0])
            if self._add_copy(listed, good or leaving, targets[0]):
                good.append(targets[0])
            elif not good:
                leaving = self.good_holders(leaving, folder, file, ONE_COPY)
                if not leaving:
                    self._refusing.discard(targets[0].name)  # The fault was the sources'.
        return good

    def _add_copy(self, listed: CopyList, sources: Iterable[Member], target: Member) -> bool:
        """Has `target` fetch the file, and lists it. False if it does not take it."""
        if not self.may_take(target) or not listed.prepare(target):
            return False
        try:
            self._client.copy(target.peer, str(listed), listed.checksum, [source.peer for source in sources])
        except _native.StoreError as error:
            self.note_refusal(target, error)
            return False
        listed.add(target)
        log.info("copied %s to %s", listed, target.name)
        self._good.add((target.name, target.incarnation, str(listed)))
        return True


def check_folder(
    client: _native.StoreClient, etcd: Etcd, folder: str, rule: Redundancy | None = None
) -> Finding:
    """Whether every file of a sealed folder is read back, now, from enough nodes to meet `rule`.

    The default is the cluster's own rule, which counts no node that is leaving, as for an acknowledgement.
    It makes no copy. Raises `NotFoundError` if the folder has been deleted.
    """
    check, files = CopyCheck(client), catalog.locate(etcd, folder)
    for _ in range(_ATTEMPTS):
        finding = _check_files(check, etcd, folder, files, rule)
        if finding.verdict is Verdict.YES:
            return finding
        checked, files = files, catalog.locate(etcd, folder)
        if files == checked:
            return finding
    return finding._replace(verdict=Verdict.UNKNOWN)


def judge_file(check: CopyCheck, etcd: Etcd, folder: str, file: DurableFile) -> Finding:
    """Tells lost from unknown, for a file that the caller could not read from the nodes that it lists."""
    return _Nodes.read(etcd).judge(check, folder, file)


def _check_files(
    check: CopyCheck, etcd: Etcd, folder: str, files: list[DurableFile], rule: Redundancy | None
) -> Finding:
    nodes = _Nodes.read(etcd)
    wanted = rule or Redundancy.of(nodes.members.values())
    holders = nodes.members
    if not rule:
        members, draining = membership.stores_and_draining(etcd)
        holders = {name: m for name, m in members.items() if name not in draining and not m.notice_seconds}

    def is_safe(file: DurableFile) -> bool:
        return check.is_safe(present(file.nodes, holders), folder, file, wanted)

    answers = list(in_parallel(is_safe, files, NODES_ASKED_AT_ONCE))
    worst = Finding(Verdict.YES)
    for file in (file for file, answer in zip(files, answers, strict=True) if not answer):
        finding = nodes.judge(check, folder, file)
        if finding.verdict is Verdict.LOST:
            return finding
        worst = worst if worst.silent else finding
    return worst


class _Nodes(NamedTuple):
    """All that might have a copy, listed or not: a restore sets the lists back, and a repair may be cut short."""

    #: The host of each node that has not been up since a restore, or "" if a person has written it off.
    unheard: Mapping[str, str]
    members: Mapping[str, Member]
    failing: Mapping[str, FailingNode]

    @staticmethod
    def read(etcd: Etcd) -> "_Nodes":
        # In this order, since a node that joins stops being unheard and becomes a member in one step.
        unheard = {entry.key.removeprefix(keys.UNHEARD): entry.value for entry in etcd.list(keys.UNHEARD)}
        return _Nodes(unheard, *membership.members_and_failing(etcd))

    def judge(self, check: CopyCheck, folder: str, file: DurableFile) -> Finding:
        def ask(name: str) -> Verdict:
            if name in self.failing and name in file.nodes:
                return Verdict.UNKNOWN  # Such a disk may yet come back whole.
            if node := self.members.get(name) or self.failing.get(name):
                return check.read_back(node, folder, file)
            return Verdict.LOST if self.unheard.get(name) == "" else Verdict.UNKNOWN

        for nodes in (file.nodes, sorted({*self.members, *self.failing, *self.unheard} - {*file.nodes})):
            verdicts = dict(zip(nodes, in_parallel(ask, nodes, NODES_ASKED_AT_ONCE), strict=True))
            if any(verdict is not Verdict.LOST for verdict in verdicts.values()):
                silent = tuple(node for node, verdict in verdicts.items() if verdict is Verdict.UNKNOWN)
                return Finding(Verdict.UNKNOWN, file.name, silent)
        return Finding(Verdict.LOST, file.name)
