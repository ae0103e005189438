"""How a node finds out that the user's own etcd was restored, of which nobody tells Kestrel.

Each node keeps on its disk the name of the folder that it last saw sealed, wherever that lies. A catalog that
only moves forward says for ever that it is sealed or discarded. Revisions would not do: they soon catch up.

A restore may also undo nothing but a cancellation, a deletion or a drop. So the node keeps the revision of
`keys.LAST_REMOVAL` too. Only another removal moves that, so it does not catch up while the clients are stopped.

"Last" goes by the manifests. The migration writes `sealed` keys later, in any order, and writes them
again once etcd is set back to before that. Only a folder whose manifest has gone too stays forgotten.

The first node to find out begins a new *era*, in `keys.SET_BACK`, so that those who come later need not.
"""

import contextlib
import json
import threading
from collections.abc import Iterable
from pathlib import Path

from kestrel.cluster.catalog import keys
from kestrel.cluster.config import Node
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Entry, Etcd, Get, Mirror
from kestrel.core.files import write_durably

_FILE, _REMOVAL_FILE = "last-sealed", "last-removal"
#: Of a transaction's 128.
_READS_AT_ONCE = 120


def era_of(set_back: Entry | None) -> int:
    """From the entry of `keys.SET_BACK`. 0 if etcd was never found to be set back."""
    return set_back.value["era"] if set_back else 0


def _recall(path: Path, default: tuple) -> tuple:
    with contextlib.suppress(OSError, ValueError, TypeError):
        # Written twice, so that damage is not mistaken for a restore.
        first, second = json.loads(path.read_text())
        if first == second:
            return tuple(first)
    return default


def _remember(path: Path, values: tuple, default: tuple) -> None:
    if _recall(path, default) != values:
        write_durably(path, json.dumps([values] * 2))


class Witness:
    """What one node's disk remembers of the catalog. A disk that remembers nothing contradicts nothing."""

    def __init__(self, node: Node) -> None:
        self._path, self._removal_path = node.dir / _FILE, node.dir / _REMOVAL_FILE

    def recall(self) -> tuple[int, str]:
        """The era, and the folder. That is empty if none was sealed."""
        return _recall(self._path, (0, ""))

    def remember(self, era: int, folder: str) -> None:
        """Durably."""
        _remember(self._path, (era, folder), (0, ""))

    def remember_removal(self, era: int, revision: int) -> None:
        """Keeps the revision of `keys.LAST_REMOVAL`, durably."""
        _remember(self._removal_path, (era, revision), (0, 0))

    def confront(self, etcd: Etcd, *, fast: bool = False) -> tuple[bool, Entry | None]:
        """Whether etcd has been set back and nobody has said so yet, and the entry of `keys.SET_BACK`."""
        era, folder = self.recall()
        gets = [
            Get(key)
            for key in (keys.SET_BACK, keys.LAST_REMOVAL, keys.sealed(folder), keys.discarded(folder))
        ]
        found, removal, *traces = etcd.txn(then=gets, fast=fast).reads
        set_back = found[0] if found else None
        is_forgotten = bool(folder) and not any(traces)
        removal_era, removed_at = _recall(self._removal_path, (0, 0))
        if removal_era == era_of(set_back) and (removal[0].modified if removal else 0) < removed_at:
            return True, set_back
        return era_of(set_back) < era or (era_of(set_back) == era and is_forgotten), set_back


class _SealingOrder:
    """Reads the revision of each folder's manifest once."""

    def __init__(self, etcd: Etcd) -> None:
        self._etcd = etcd
        #: By folder and the revision of its `sealed` key. 0 if the manifest has gone.
        self._revisions: dict[tuple[str, int], int] = {}

    def newest(self, sealed: Iterable[Entry]) -> str:
        """The folder that was sealed last, of these entries under `keys.SEALED`. Empty if there are none."""
        seals = {(entry.key.removeprefix(keys.SEALED), entry.modified) for entry in sealed}
        revisions = {seal: revision for seal, revision in self._revisions.items() if seal in seals}
        unread = list(seals - revisions.keys())
        for start in range(0, len(unread), _READS_AT_ONCE):
            some = unread[start : start + _READS_AT_ONCE]
            gets = [Get(keys.manifest(folder), keys_only=True) for folder, _ in some]
            for seal, found in zip(some, self._etcd.txn(then=gets, fast=True).reads, strict=True):
                revisions[seal] = found[0].created if found else 0
        self._revisions = revisions
        return max(revisions, key=revisions.get)[0] if revisions else ""


def is_unsettled(context: Context) -> bool:
    """Whether etcd has been set back, and the nodes are not yet marked as unheard."""
    if not context.config.settings.etcd_endpoints:
        return False
    is_news, set_back = Witness(context.node).confront(context.etcd)
    return is_news or bool(set_back and not set_back.value["is_settled"])


def keep_watch(context: Context, joined_under: Entry | None) -> None:
    """Keeps the node's witness up to date, and ends its stay once etcd is set back, or is found to have been."""
    witness, changed = Witness(context.node), threading.Event()
    order = _SealingOrder(context.etcd)
    with (
        contextlib.closing(Mirror(context.etcd, keys.SEALED, changed.set)) as sealed,
        contextlib.closing(Mirror(context.etcd, keys.LAST_REMOVAL, changed.set)) as removals,
    ):
        while not context.stop.is_set():
            changed.wait(context.config.settings.maintenance_seconds)
            changed.clear()
            is_loaded = sealed.revision
            newest = order.newest(sealed.entries().values())
            removal = removals.entries().get(keys.LAST_REMOVAL)
            if witness.confront(context.etcd, fast=True) != (False, joined_under):
                context.stop.set()
            elif is_loaded and not context.stop.is_set():
                witness.remember(era_of(joined_under), newest)
                if removal:
                    witness.remember_removal(era_of(joined_under), removal.modified)
