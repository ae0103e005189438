"""Sends out the files that are short of a copy, of which this node is the first holder that is left.

A silent host may have taken etcd with it. So the copies are made from what the node's mirrors show, and another thread
lists them once etcd answers. The swap fails if the mirror was behind, and the taker's own maintenance then lists the
copy or removes it.

Until then the sender counts those copies from memory. It also tells each taker what it holds and with whom, so the
taker does the same for the file if the sender is lost in turn. See journal/designs/copies-that-travel-whole.md.
"""

import contextlib
import json
import logging
import queue
import threading
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple

from kestrel._native import StoreError
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.copies import CopyList, Overtaken
from kestrel.cluster.catalog.manifest import Copies, DurableFile
from kestrel.cluster.disk import NOTES, Disk
from kestrel.cluster.etcd import Etcd, Get
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE, present
from kestrel.cluster.repair.backoff import Backoff
from kestrel.cluster.repair.holdings import Holding
from kestrel.cluster.repair.repair import Repair
from kestrel.core.parallel import in_parallel
from kestrel.errors import KestrelError, UnavailableError
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

#: Enough to overlap the takers' syncs, and few enough to leave a core of one to its job.
_COPIES_AT_ONCE = 4
#: A taker is told of its copies only if etcd has not listed them within this time of the last.
_LISTING_SECONDS = 0.5
#: A witness that has not heard from a node in this time is taken to have lost it too.
_WITNESS_SECONDS = 2.0


class _Unlisted(NamedTuple):
    """A file as the catalog had it, and the nodes that have taken a copy since."""

    holding: Holding
    takers: tuple[str, ...] = ()

    @property
    def path(self) -> str:
        return self.holding.file.path(self.holding.folder)

    @property
    def copies(self) -> Copies:
        listed = self.holding.copies
        if not self.takers:
            return listed
        return replace(listed, nodes=tuple(dict.fromkeys(listed.nodes + self.takers)))

    def encode(self) -> list[object]:
        folder, file, copies, _, revision = self.holding
        return [folder, file[:-1], file.nodes, copies.encode(), revision, self.takers]

    @staticmethod
    def decode_all(note: bytes) -> Iterable["_Unlisted"]:
        for folder, fields, nodes, copies, revision, takers in json.loads(note):
            file = DurableFile._make([*fields, tuple(nodes)])
            yield _Unlisted(Holding(folder, file, Copies.decode(copies), True, revision), tuple(takers))


class _ToList(NamedTuple):
    holding: Holding
    #: None for a copy that this node took. Its maintenance sees to that, once etcd answers.
    taker: Member | None = None


class Sender:
    """One thread calls `send`, and another `record`."""

    def __init__(self, etcd: Etcd, period_seconds: float) -> None:
        self._etcd, self._tried = etcd, Backoff(period_seconds)
        self._to_list: queue.SimpleQueue[_ToList] = queue.SimpleQueue()
        self._changed = threading.Condition()
        self._unlisted: dict[str, _Unlisted] = {}
        #: The paths of those whose last taker has yet to be told.
        self._untold: set[str] = set()
        #: For each lost member, the last node that took a copy in its stead.
        self._witnesses: dict[str, Member] = {}

    def partners(self) -> set[str]:
        """The holders of the files that have a copy which is not listed."""
        with self._changed:
            return {node for each in self._unlisted.values() for node in each.copies.nodes}

    def send(
        self,
        repair: Repair,
        held: Iterable[Holding],
        lost: Mapping[str, Member],
        is_outdated: Callable[[], bool],
    ) -> None:
        """Gives each short file one more copy. Those with the fewest come first, and batches before results.

        `lost` are the members that `repair` leaves out.
        """
        self._read_notes(repair.disk)
        with self._changed:
            unlisted = dict(self._unlisted)
        files = [_Unlisted(each) for each in held]
        if unlisted:
            files = [each._replace(takers=unlisted.pop(each.path, each).takers) for each in files]
        short = {
            each.holding._replace(copies=each.copies): each
            for each in (*files, *unlisted.values())
            if repair.must_send(each.copies)
        }
        if heard := self._heard_by_witnesses(repair, short, lost):
            wider = replace(repair, members={**repair.members, **heard})
            short = {known: each for known, each in short.items() if wider.must_send(known.copies)}
        due = self._tried.due(short, circumstances=(repair.members, repair.draining))
        due.sort(key=lambda each: (len(present(each.copies.nodes, repair.members)), each.folder))

        def send_one(known: Holding) -> None:
            if is_outdated():
                return
            listed = CopyList(self._etcd, known.folder, known.file, known.copies, known.revision)
            holders = sorted(present(known.copies.nodes, repair.members), key=lambda m: m.name != repair.node)
            try:
                if taker := repair.place(listed, [holder.peer for holder in holders], seed=str(listed)):
                    self._note(short[known], taker)
                    self._witnesses.update(dict.fromkeys(lost.keys() & known.copies.nodes, taker))
            except OSError as error:
                log.warning("the repair of %s is put off: %s", listed, error)
            self._tried.put_off(known)

        list(in_parallel(send_one, due, _COPIES_AT_ONCE))
        self._write_notes(repair)

    def _heard_by_witnesses(
        self, repair: Repair, short: Iterable[Holding], lost: Mapping[str, Member]
    ) -> dict[str, Member]:
        """The lost members that only this node cannot reach. Their stand-ins have been removed as spare, and would be again.

        It asks in every pass, since nothing else tells this node when such a member dies.
        """
        self._witnesses = {node: witness for node, witness in self._witnesses.items() if node in lost}
        checksums = {node: each.file.checksum for each in short for node in each.copies.nodes}
        client = repair.client.impatient(timeout=_WITNESS_SECONDS)

        def is_heard(node: str) -> bool:
            """The witness is to fetch a file that no node has. Only one that serves can answer that it is missing."""
            witness = self._witnesses.pop(node)
            try:
                client.copy(witness.peer, f"{NOTES}/none", checksums[node], [lost[node].peer], durable=False)
            except StoreError as error:
                if error.kind == "missing":
                    self._witnesses[node] = witness
            if node not in self._witnesses:
                self._tried.wake()
            return node in self._witnesses

        asked = sorted(self._witnesses.keys() & checksums.keys())
        answers = in_parallel(is_heard, asked, NODES_ASKED_AT_ONCE)
        return {node: lost[node] for node, answer in zip(asked, answers, strict=True) if answer}

    def record(self) -> None:
        """Lists the next copy that `send` has made, if one comes within a second."""
        try:
            (folder, file, copies, _, revision), taker = item = self._to_list.get(timeout=1)
        except queue.Empty:
            return
        listed = CopyList(self._etcd, folder, file, copies, revision)
        try:
            if taker:
                listed.add(taker)
            else:
                self._etcd.txn(then=[Get(keys.manifest(folder), keys_only=True)])
        except UnavailableError:
            self._to_list.put(item)
            raise
        except (Overtaken, KestrelError) as error:
            log.info("a copy of %s is not listed: %r", listed, error)
        with self._changed:
            self._unlisted.pop(str(listed), None)
            self._untold.discard(str(listed))
            self._changed.notify_all()

    def _note(self, file: _Unlisted, taker: Member) -> None:
        with self._changed:
            self._unlisted[file.path] = file._replace(takers=(*file.takers, taker.name))
            self._untold.add(file.path)
        self._to_list.put(_ToList(file.holding, taker))

    def _write_notes(self, repair: Repair) -> None:
        by_taker: dict[str, list[_Unlisted]] = defaultdict(list)
        with self._changed:
            self._changed.wait_for(lambda: not self._untold, _LISTING_SECONDS)
            for file in map(self._unlisted.__getitem__, self._untold):
                by_taker[file.takers[-1]].append(file)
        for taker in present(by_taker, repair.members):
            note = json.dumps([file.encode() for file in by_taker[taker.name]])
            with contextlib.suppress(StoreError):  # The next pass tries again.
                repair.client.put(taker.peer, f"{NOTES}/{uuid.uuid4().hex}", note.encode())
                with self._changed:
                    self._untold -= {file.path for file in by_taker[taker.name]}

    def _read_notes(self, disk: Disk) -> None:
        """Memory is enough for them, since a node that restarts serves nothing until etcd answers."""
        for note in disk.take_notes():
            for file in _Unlisted.decode_all(note):
                with self._changed:
                    self._unlisted.setdefault(file.path, file)
                self._to_list.put(_ToList(file.holding))
            log.info("this node holds copies that etcd has yet to list")
