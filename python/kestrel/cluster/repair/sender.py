"""Sends out the files that are short of a copy, of which this node is the first holder that is left.

A silent host may have taken etcd's leader with it. So the copies are made from what the node's mirrors show, and
another thread lists them once etcd answers. The swap fails if the mirror was behind, and the taker's own maintenance
then lists the copy or removes it.
"""

import logging
import queue
from collections.abc import Callable, Iterable
from typing import NamedTuple

from kestrel.cluster.catalog.copies import CopyList, Overtaken
from kestrel.cluster.catalog.manifest import Copies
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.membership import present
from kestrel.cluster.repair.backoff import Backoff
from kestrel.cluster.repair.holdings import Holding
from kestrel.cluster.repair.repair import Repair
from kestrel.core.parallel import in_parallel
from kestrel.errors import KestrelError, UnavailableError
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: Enough to overlap the takers' syncs, and few enough to leave a core of one to its job.
_COPIES_AT_ONCE = 4
#: A copy that is removed again and again shows that only this node cannot reach the other holder.
_PERIODS_AFTER_A_COPY_MAX = 300


class _ListedLater(NamedTuple):
    """A file's list, as `Repair.send` sees it when etcd is not to be waited for."""

    listed: CopyList
    may_take: Callable[[Member], bool]
    note: Callable[[CopyList, Member], None]

    def __str__(self) -> str:
        return str(self.listed)

    @property
    def checksum(self) -> str:
        return self.listed.checksum

    @property
    def copies(self) -> Copies:
        return self.listed.copies

    def prepare(self, target: Member) -> bool:
        return self.may_take(target)

    def add(self, holder: Member) -> None:
        self.note(self.listed, holder)


class Sender:
    """One thread calls `send`, and another `record`."""

    def __init__(self, etcd: Etcd, period_seconds: float, may_take: Callable[[Member], bool]) -> None:
        self._etcd, self._may_take = etcd, may_take
        self._tried = Backoff(period_seconds)
        self._to_list: queue.SimpleQueue[tuple[CopyList, Member]] = queue.SimpleQueue()
        #: By path, the taker of each copy that is made and not yet listed.
        self._unlisted: dict[str, Member] = {}

    def send(self, repair: Repair, held: Iterable[Holding], is_outdated: Callable[[], bool]) -> None:
        """Gives each short file one more copy. Those with the fewest come first, and batches before results."""
        short = [each for each in held if repair.must_send(each.copies) and not self._is_sent(repair, each)]
        due = self._tried.due(short, circumstances=(repair.members, repair.draining))
        due.sort(key=lambda each: (len(present(each.copies.nodes, repair.members)), each.folder))

        def send_one(holding: Holding) -> None:
            if is_outdated():
                return
            listed = CopyList(self._etcd, holding.folder, holding.file, holding.copies, holding.revision)
            holders = sorted(
                present(holding.copies.nodes, repair.members), key=lambda m: m.name != repair.node
            )
            later, is_sent = _ListedLater(listed, self._may_take, self._note), False
            try:
                is_sent = repair.send(later, [holder.peer for holder in holders], seed=str(listed))
            except OSError as error:
                log.warning("the repair of %s is put off: %s", listed, error)
            if is_sent:
                self._tried.put_off(holding, _PERIODS_AFTER_A_COPY_MAX)
            else:
                self._tried.put_off(holding)

        list(in_parallel(send_one, due, _COPIES_AT_ONCE))

    def record(self) -> None:
        """Lists the next copy that `send` has made, if one comes within a second."""
        try:
            listed, taker = self._to_list.get(timeout=1)
        except queue.Empty:
            return
        try:
            listed.add(taker)
        except UnavailableError:
            self._note(listed, taker)
            raise
        except (Overtaken, KestrelError) as error:
            log.info("the copy of %s on %s is not listed: %r", listed, taker.name, error)
        self._unlisted.pop(str(listed), None)

    def _note(self, listed: CopyList, taker: Member) -> None:
        self._unlisted[str(listed)] = taker
        self._to_list.put((listed, taker))

    def _is_sent(self, repair: Repair, holding: Holding) -> bool:
        taker = self._unlisted.get(holding.file.path(holding.folder))
        return taker is not None and taker.name in repair.members
