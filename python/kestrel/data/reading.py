"""Reads durable files from whichever copy is good. Needs only etcd's reads, and the stores."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable
from typing import TypeVar

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.data import catalog
from kestrel.data.failures import explain, is_loss
from kestrel.data.manifest import DurableFile
from kestrel.errors import DataLostError, KestrelError, UnavailableError
from kestrel.parallel import in_parallel

Answer = TypeVar("Answer")

_RETRY_SECONDS = 0.25
_NODES_ASKED_AT_ONCE = 64


class SealedFolder:
    """The files of one batch or result. Threads may share it."""

    def __init__(self, config: Config, etcd: Etcd, folder: str, owner: str, remedy: str):
        """`owner` and `remedy` word the error for a file that is lost."""
        self.folder = folder
        self._etcd, self._client, self._owner, self._remedy = etcd, config.store_client(), owner, remedy
        self._refreshing, self._refreshed = threading.Lock(), float("-inf")
        self._refresh()
        self.files = list(self._located.values())

    def fetch(self, file: DurableFile) -> bytes:
        """The whole file, checked against its manifest."""
        path = file.path(self.folder)
        return self._from_any(
            file, lambda peers: self._client.get(peers, path, file.checksum), self._deadline()
        )

    def find_row(self, point: int) -> tuple[list[int], list[float]] | None:
        """Has each node search its share of the files, so that one row crosses the network."""
        shares, deadline = defaultdict(list), self._deadline()
        for file in self._located.values():
            shares[next(iter(self._peers(file)), None)].append(file)

        def search(peer: tuple[str, str] | None) -> list:
            """Rows, and errors for the files that could not be searched."""
            if peer is not None:
                try:
                    return [self._find_on(peer, shares[peer], point)]
                except _native.StoreError:
                    pass  # Each file has its own other holder.
            return [self._find_in(file, point, deadline) for file in shares[peer]]

        failure = None
        # Files that no live node holds come last: they take long, and matter only if the row is not found.
        for batch in ([peer for peer in shares if peer], [None] if None in shares else []):
            for answers in in_parallel(search, batch, _NODES_ASKED_AT_ONCE):
                for answer in filter(None, answers):
                    if not isinstance(answer, KestrelError):
                        return answer
                    failure = answer
        if failure:
            raise failure
        return None

    def _find_on(self, peer: tuple[str, str], files: list[DurableFile], point: int):
        return self._client.find_row(peer, [(file.path(self.folder), file.checksum) for file in files], point)

    def _find_in(self, file: DurableFile, point: int, deadline: float):
        def ask(peers: list[tuple[str, str]]):
            errors = []
            for peer in peers:
                try:
                    return self._find_on(peer, [file], point)
                except _native.StoreError as error:
                    errors.append(error)
            raise min(errors, key=is_loss)

        try:
            return self._from_any(file, ask, deadline)
        except (DataLostError, UnavailableError) as error:
            return error

    def _from_any(
        self, file: DurableFile, read: Callable[[list[tuple[str, str]]], Answer], deadline: float
    ) -> Answer:
        """Looks the copies up again after a failure, since repair may have moved them."""
        was_lost = False
        while True:
            file, errors = self._located[file.name], []
            if peers := self._peers(file):
                try:
                    return read(peers)
                except _native.StoreError as error:
                    errors.append(error)
            what = f"{file.name} ({file.rows:,} rows of {self._owner})"
            is_lost = len(peers) == len(file.nodes) and all(map(is_loss, errors))
            if is_lost and was_lost:
                raise DataLostError(f"every copy of {what} is gone or corrupt; {self._remedy}")
            was_lost = is_lost
            if any(error.kind == "denied" for error in errors) or time.monotonic() > deadline:
                if errors and not is_loss(errors[0]):
                    raise explain(f"cannot read {what}", errors)
                down = " and ".join(node for node in file.nodes if node not in dict(peers))
                raise UnavailableError(
                    f"cannot read {what}: it is only on {down or 'nodes that just lost it'}, now down; "
                    f"bring one back, or if they are gone for good, {self._remedy}"
                )
            time.sleep(_RETRY_SECONDS)
            self._refresh()

    def _deadline(self) -> float:
        """Long enough for a node to restart."""
        return time.monotonic() + self._etcd.patience

    def _peers(self, file: DurableFile) -> list[tuple[str, str]]:
        members = self._members
        return [members[node].peer for node in file.nodes if node in members]

    def _refresh(self) -> None:
        with self._refreshing:
            if time.monotonic() - self._refreshed >= _RETRY_SECONDS:
                self._members = membership.members(self._etcd)
                self._located = {file.name: file for file in catalog.locate(self._etcd, self.folder)}
                self._refreshed = time.monotonic()
