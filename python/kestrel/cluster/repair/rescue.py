"""Fetches the last copies of files from nodes whose disks have failed, while they can still be read.

Such a node is not asked to send them, since any of its own threads may be stuck on that disk.
"""

import contextlib
import random
from collections.abc import Callable, Mapping

from kestrel.cluster.catalog.copies import CopyList, Overtaken
from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.etcd import Entry, Etcd
from kestrel.cluster.membership import FailingNode
from kestrel.cluster.repair.health import files_in
from kestrel.cluster.repair.repair import Repair

_PASSES_SKIPPED_MAX = 15


class Rescue:
    """Run by one member at a time, though two at once would do no harm."""

    def __init__(self, etcd: Etcd) -> None:
        self._etcd = etcd
        self._circumstances: object = None
        self._stranded: list[tuple[str, DurableFile]] = []
        #: A disk that is dead gives nothing, and is asked less and less often.
        self._passes_to_skip = self._passes_skipped = 0

    def run(
        self,
        repair: Repair,
        failing: Mapping[str, FailingNode],
        manifests: Mapping[str, Entry],
        copies: Mapping[str, Entry],
        is_outdated: Callable[[], bool],
    ) -> None:
        """Gives a first healthy holder to each file that has none. Repair then makes the second."""
        if (circumstances := (repair.members, failing, manifests, copies)) != self._circumstances:
            self._circumstances, self._passes_to_skip = circumstances, 0
            self._stranded = [
                (folder, file)
                for folder, _, file in files_in(manifests.values(), copies.values())
                if all(node not in repair.members for node in file.nodes)
                and any(node in failing for node in file.nodes)
            ]
        if self._passes_skipped < self._passes_to_skip:
            self._passes_skipped += 1
            return
        self._passes_skipped, self._passes_to_skip = 0, min(2 * self._passes_to_skip + 1, _PASSES_SKIPPED_MAX)
        for folder, file in random.sample(self._stranded, len(self._stranded)):
            if is_outdated():
                return
            listed = CopyList.read(self._etcd, folder, file)
            if sources := [failing[node].peer for node in listed.copies.nodes if node in failing]:
                with contextlib.suppress(Overtaken):
                    repair.send(listed, sources)
