"""Reads durable files from whichever copy is good. Needs only etcd's reads, and the stores."""

import contextlib
import copy
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from itertools import chain
from typing import TypeVar

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.config import Config
from kestrel.cluster.copy_check import CopyCheck, Verdict, judge_file
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.failures import explain, is_loss
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE
from kestrel.core.parallel import in_parallel
from kestrel.errors import DataLostError, KestrelError, UnavailableError

Answer = TypeVar("Answer")
Peer = tuple[str, str]
#: A file, and the position of a row in it.
Place = tuple[DurableFile, int]
#: An id, its neighbours and their distances.
Row = tuple[int, list[int], list[float]]

_RETRY_SECONDS = 0.25
#: For a batch that lacks a file. It deletes nothing, and that ingest says what to do if it cannot make the file.
BATCH_REMEDY = "repeat that batch's `kestrel ingest`, which stores it again"


class SealedFolder:
    """The files of one batch or result. Threads may share it."""

    def __init__(
        self,
        config: Config,
        etcd: Etcd,
        folder: str,
        owner: str,
        remedy: str,
        client: _native.StoreClient | None = None,
    ):
        """`owner` and `remedy` word the error for a file that is lost.

        A reader of several folders gives them one `client`, since that is what remembers a silent node.
        """
        self.folder, self.client = folder, client or config.store_client()
        self._etcd, self._owner, self._remedy = etcd, owner, remedy
        self._refreshing, self._refreshed = threading.Lock(), float("-inf")
        self._outage: UnavailableError | None = None
        self._refresh()
        self.files = list(self._located.values())

    def sibling(
        self, folder: str, owner: str, remedy: str, files: list[DurableFile] | None
    ) -> "SealedFolder":
        """Another folder, which shares this one's connections and starts with its view of the nodes.

        Its `files` are looked up unless they are given.
        """
        other = copy.copy(self)
        other.folder, other._owner, other._remedy = folder, owner, remedy
        other._refreshing, other._refreshed = threading.Lock(), float("-inf")
        other.files = files or catalog.locate(self._etcd, folder)
        other._located = {file.name: file for file in other.files}
        return other

    def file(self, name: str) -> DurableFile:
        """The folder's file of that name."""
        return self._located[name]

    def fetch(self, file: DurableFile) -> bytes:
        """The whole file, checked against its manifest."""
        path = file.path(self.folder)
        return self._from_any(
            file, lambda peers: self.client.get(peers, path, file.checksum), self._deadline()
        )

    def read_rows(self, file: DurableFile, positions: list[int]) -> list[Row]:
        """Some rows of a result file, ascending, without moving the rest."""
        step, rows = self.client.ROWS_READ_MAX, []
        for start in range(0, len(positions), step):
            rows += self._ask(self.client.read_rows, file, positions=positions[start : start + step])
        return rows

    def read_ids(self, file: DurableFile, positions) -> bytes:
        """The ids at an array of ascending positions in a result file or a shard, as little-endian uint64."""
        step, ids = self.client.IDS_READ_MAX, []
        for start in range(0, len(positions), step):
            some = positions[start : start + step].astype("uint32")
            ids.append(self._ask(self.client.read_ids, file, positions=some))
        return b"".join(ids)

    def _ask(self, call: Callable[..., Answer], file: DurableFile, **question) -> Answer:
        return self.ask_any(file, partial(call, file=self._named(file), **question))

    def ask_any(self, file: DurableFile, ask: Callable[[Peer], Answer]) -> Answer:
        """What `ask` gets from the first of the file's holders that can answer."""
        return self._from_any(file, partial(first_answer, ask), self._deadline())

    def find_row(self, files: list[DurableFile], point: int) -> Place | None:
        """Has each node search its share of these result files."""
        shares, deadline = defaultdict(list), self._deadline()
        for file in files:
            shares[next(iter(self.peers(self._located[file.name])), None)].append(file)

        # A node that has missed a last try gets no other, or the wait would grow with the number of its files.
        given_up: dict[Peer, _native.StoreError] = {}

        def ask(files: list[DurableFile], peer: Peer) -> Place | None:
            if peer in given_up:
                raise given_up[peer]
            is_last_try = time.monotonic() > deadline
            try:
                return self._find_on(files, point, peer)
            except _native.StoreError as error:
                if is_last_try and error.kind == "unreachable":
                    given_up[peer] = error
                raise

        def search(peer: Peer | None) -> list[Place | KestrelError | None]:
            if peer is not None:
                # If this fails, each file has its own other holder.
                with contextlib.suppress(_native.StoreError):
                    return [ask(shares[peer], peer)]
            return [self._find_in(file, partial(ask, [file]), deadline) for file in shares[peer]]

        failure = None
        # Files that no live node holds come last: they take long, and matter only if the row is not found.
        for peers in ([peer for peer in shares if peer], [None]):
            for answer in filter(None, chain.from_iterable(in_parallel(search, peers, NODES_ASKED_AT_ONCE))):
                if not isinstance(answer, KestrelError):
                    return answer
                failure = answer
        if failure:
            raise failure
        return None

    def _find_on(self, files: list[DurableFile], point: int, peer: Peer) -> Place | None:
        found = self.client.find_row(peer, [self._named(file) for file in files], point)
        return found and (files[found[0]], found[1])

    def _find_in(
        self, file: DurableFile, ask: Callable[[Peer], Place | None], deadline: float
    ) -> Place | KestrelError | None:
        try:
            return self._from_any(file, partial(first_answer, ask), deadline)
        except (DataLostError, UnavailableError) as error:
            return error

    def _named(self, file: DurableFile) -> tuple[str, str]:
        return file.path(self.folder), file.checksum

    def _from_any(self, file: DurableFile, read: Callable[[list[Peer]], Answer], deadline: float) -> Answer:
        """Looks the copies up again after a failure, since repair may have moved them."""
        was_lost = False
        while True:
            # Asked before the read: after a long wait for a stuck disk, the copies deserve another look.
            file, errors, is_last_try = self._located[file.name], [], time.monotonic() > deadline
            if peers := self.peers(file):
                try:
                    return read(peers)
                except _native.StoreError as error:
                    errors.append(error)
            what = f"{file.name} (part of {self._owner})"
            is_lost = len(peers) == len(file.nodes) and all(map(is_loss, errors))
            is_lost &= self._failing.keys().isdisjoint(file.nodes)  # Such a disk may yet come back whole.
            down = [node for node in file.nodes if node not in self._members]
            if is_lost and was_lost:
                finding = judge_file(CopyCheck(self.client), self._etcd, self.folder, file)
                if finding.verdict is Verdict.LOST:
                    raise DataLostError(f"every copy of {what} is gone or corrupt; {self._remedy}")
                down = finding.silent
            was_lost = is_lost
            if any(error.kind == "denied" for error in errors) or is_last_try:
                if errors and not is_loss(errors[0]):
                    raise explain(f"cannot read {what}", errors)
                raise UnavailableError(
                    f"cannot read {what}: it is only on {' and '.join(down) or 'nodes that just lost it'}, now down; "
                    f"bring one back, or if they are gone for good, {self._remedy}"
                )
            time.sleep(_RETRY_SECONDS)
            self._refresh()

    def _deadline(self) -> float:
        """Long enough for a node to restart."""
        return time.monotonic() + self._etcd.patience

    def peers(self, file: DurableFile) -> list[Peer]:
        """Its holders that run, the likeliest to answer first."""
        members, failing = self._members, self._failing
        running = [members.get(node) or failing.get(node) for node in file.nodes]
        peers = likeliest_first(self.client, (node.peer for node in running if node))
        return sorted(peers, key=lambda peer: peer[0] in failing)

    def sound_peers(self, file: DurableFile) -> list[Peer]:
        """Those of them that have shown no fault of late."""
        return [
            peer for peer in self.peers(file) if not (peer[0] in self._failing or self.client.suspects(peer))
        ]

    def _refresh(self) -> None:
        """Threads that come together share one look, and its failure, or each would wait for etcd in its turn."""
        asked = time.monotonic()
        with self._refreshing:
            if asked - self._refreshed >= _RETRY_SECONDS:
                try:
                    self._members, self._failing = membership.members_and_failing(self._etcd)
                    self._located = {file.name: file for file in catalog.locate(self._etcd, self.folder)}
                    self._outage = None
                except UnavailableError as error:
                    self._outage = error
                self._refreshed = time.monotonic()
            if self._outage:
                raise self._outage


def likeliest_first(client: _native.StoreClient, peers: Iterable[Peer]) -> list[Peer]:
    """Those that have failed come last, however long ago: waiting for a few silent nodes outlasts a suspicion."""
    return sorted(peers, key=client.seconds_since_failure, reverse=True)


def first_answer(ask: Callable[[Peer], Answer], peers: list[Peer]) -> Answer:
    """Asks each peer in turn, until one answers."""
    errors = []
    for peer in peers:
        try:
            return ask(peer)
        except _native.StoreError as error:
            errors.append(error)
    raise min(errors, key=is_loss)  # A loss only if it was one everywhere.
