"""The one answer to "is this file safe?": yes, lost or unknown, from reading its copies back.

Neither the catalog's list nor a ping shows that a copy is good, and a node that is down shows nothing at all.
Nothing may be deleted, acknowledged or called lost on "unknown". See journal/designs/copy-check.md.
"""

import enum
from collections.abc import Iterable, Mapping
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

    def __init__(self, client: _native.StoreClient, read_seconds: float | None = None) -> None:
        """A node that takes longer than `read_seconds` to read a copy counts as silent."""
        self._client = client
        self._reader = client.impatient(timeout=read_seconds) if read_seconds else client
        #: Each a node, its incarnation and a path. A node that has joined again may have another disk.
        self._good: set[tuple[str, int, str]] = set()
        #: The nodes that are not asked again until `forget_failures`: to read a copy, and to take one.
        self.silent: set[str] = set()
        self.refusing: set[str] = set()
        #: The last error of each node, other than that it lacks a copy.
        self.errors: dict[str, _native.StoreError] = {}

    def forget_failures(self) -> None:
        """Has the nodes that failed asked again."""
        self.silent, self.refusing, self.errors = set(), set(), {}

    def read_back(self, node: Member | FailingNode, folder: str, file: DurableFile) -> Verdict:
        """Has the node read its copy through, from its disk. The store sets a corrupt copy aside."""
        path = file.path(folder)
        copy = node.name, node.incarnation if isinstance(node, Member) else 0, path
        if copy in self._good:
            return Verdict.YES
        if node.name in self.silent:
            return Verdict.UNKNOWN
        try:
            if self._reader.verify(node.peer, path).checksum != file.checksum:
                return Verdict.LOST
        except _native.StoreError as error:
            if is_loss(error):
                return Verdict.LOST
            self.errors[node.name] = error
            if error.kind != "disk":  # A disk may refuse one file, and give the next.
                self.silent.add(node.name)
            return Verdict.UNKNOWN
        self._good.add(copy)
        return Verdict.YES

    def good_holders(
        self, holders: Iterable[Member], folder: str, file: DurableFile, rule: Redundancy
    ) -> list[Member]:
        """Those of `holders` that read the file back. It asks no more of them once they meet `rule`."""
        good: list[Member] = []
        for holder in holders:
            if not rule.is_met(good) and self.read_back(holder, folder, file) is Verdict.YES:
                good.append(holder)
        return good

    def is_safe(self, holders: Iterable[Member], folder: str, file: DurableFile, rule: Redundancy) -> bool:
        """Whether enough of `holders` read the file back to meet `rule`."""
        return rule.is_met(self.good_holders(holders, folder, file, rule))

    def add_copy(self, listed: CopyList, sources: Iterable[Member], target: Member) -> bool:
        """Has `target` fetch the file, and lists it. False if it does not take it. Raises `Overtaken`."""
        if target.name in self.silent or target.name in self.refusing or not listed.prepare(target):
            return False
        try:
            self._client.copy(target.peer, str(listed), listed.checksum, [source.peer for source in sources])
        except _native.StoreError as error:
            if not is_loss(error):
                self.errors[target.name] = error
                self.refusing.add(target.name)
            return False
        listed.add(target)
        self._good.add((target.name, target.incarnation, str(listed)))
        return True


def check_folder(
    client: _native.StoreClient, etcd: Etcd, folder: str, rule: Redundancy | None = None
) -> Finding:
    """Whether every file of a sealed folder is read back, now, from enough nodes to meet `rule`.

    The default is the cluster's own rule. It makes no copy. Raises `NotFoundError` if the folder has been deleted.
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


def _check_files(
    check: CopyCheck, etcd: Etcd, folder: str, files: list[DurableFile], rule: Redundancy | None
) -> Finding:
    # In this order, since a node that joins stops being unheard and becomes a member in one step.
    unheard = {entry.key.removeprefix(keys.UNHEARD): entry.value for entry in etcd.list(keys.UNHEARD)}
    members, failing = membership.members_and_failing(etcd)
    running: dict[str, Member | FailingNode] = {**failing, **members}
    wanted = rule or Redundancy.of(members.values())

    def is_safe(file: DurableFile) -> bool:
        return check.is_safe(present(file.nodes, members), folder, file, wanted)

    answers = list(in_parallel(is_safe, files, NODES_ASKED_AT_ONCE))
    worst = Finding(Verdict.YES)
    for file in (file for file, answer in zip(files, answers, strict=True) if not answer):
        finding = _judge_unsafe(check, folder, file, running, unheard)
        if finding.verdict is Verdict.LOST:
            return finding
        worst = worst if worst.silent else finding
    return worst


def _judge_unsafe(
    check: CopyCheck,
    folder: str,
    file: DurableFile,
    running: Mapping[str, Member | FailingNode],
    unheard: Mapping[str, str],
) -> Finding:
    """Tells lost from unknown. `unheard` has the host of each node not seen since a restore, or "" if it is written off.

    Any node may have a copy that is not listed: a restore sets the lists back, and a repair may be cut short.
    """

    def ask(node: str) -> Verdict:
        if node not in running:
            return Verdict.LOST if unheard.get(node) == "" else Verdict.UNKNOWN
        verdict = check.read_back(running[node], folder, file)
        may_recover = isinstance(running[node], FailingNode) and node in file.nodes
        return Verdict.UNKNOWN if may_recover else verdict

    for nodes in (file.nodes, sorted({*running, *unheard} - {*file.nodes})):
        verdicts = dict(zip(nodes, in_parallel(ask, nodes, NODES_ASKED_AT_ONCE), strict=True))
        if any(verdict is not Verdict.LOST for verdict in verdicts.values()):
            silent = tuple(node for node, verdict in verdicts.items() if verdict is Verdict.UNKNOWN)
            return Finding(Verdict.UNKNOWN, file.name, silent)
    return Finding(Verdict.LOST, file.name)
