"""Sees to it that each durable file of a node with notice is read back from a node that stays.

One such copy is enough. The rest is left to repair, so that a restart copies nothing. The node that has it may get
notice in turn, and then does the same: it lists its files after its notice, and is given no more from then on.
"""

import contextlib
import os
import random
import time
from collections.abc import Callable, Iterator

from kestrel.cluster import membership
from kestrel.cluster.catalog.copies import CopyList, ListedFile, Overtaken
from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.context import Context
from kestrel.cluster.copy_check import ONE_COPY, CopyCheck, Verdict
from kestrel.cluster.disk import Disk
from kestrel.cluster.membership import has_stayed, present
from kestrel.cluster.repair import health
from kestrel.cluster.repair.held_orphans import HeldOrphans, OrphanCopies
from kestrel.core.parallel import in_parallel
from kestrel.runtime.member import Member

#: The shares of the notice for which one read, and one copy, may hold the node up. A stuck disk would take all of it.
_READ_SHARE, _COPY_SHARE = 0.2, 0.5
#: After so long it looks again at which files are the most urgent, since more hosts may have got notice.
_ROUND_SECONDS = 1.0

#: A folder, and one of its files.
_File = tuple[str, DurableFile]


class LastCopies:
    """`staying` gives the nodes that can take over, as they are at that moment."""

    def __init__(self, context: Context, staying: Callable[[], dict[str, Member]]) -> None:
        self._context, self._etcd, self._staying = context, context.etcd, staying
        client, seconds = context.config.store_client(), context.config.settings.notice_seconds
        self._client = client
        self._check = CopyCheck(
            client.impatient(timeout=_READ_SHARE * seconds), client.impatient(timeout=_COPY_SHARE * seconds)
        )
        #: By path, the other node that has read each file back.
        self._keepers: dict[str, Member] = {}
        #: The paths of which this node has no good copy to give.
        self._lacking: set[str] = set()
        self._orphans = HeldOrphans(
            client.impatient(timeout=_READ_SHARE * seconds), self._etcd, Disk(context.node.dir)
        )
        self._orphan_folders: set[str] = set()

    def send(self) -> bool:
        """Makes a fresh pass over the node's files. True if it found them all safe, and so had nothing to do."""
        files = self._held()
        random.shuffle(files)  # Two holders that leave together then share the work.
        self._keepers = {
            path: keeper
            for folder, file in files
            if (keeper := self._keepers.get(path := file.path(folder))) and keeper.name in file.nodes
        }
        if not self._unsafe(files):
            # Two nodes that have not yet heard of each other's notice must not both count on the other.
            return self._etcd.txn(membership.can_be_relied_on(self._etcd, self._keepers_now())).succeeded
        self._check.forget_failures()
        # A ping proves no copy good. But it quickly shows which files cannot wait until the rest have been read.
        partners = present({node for _, file in files for node in file.nodes}, self._staying())
        self._check.note_silence(health.silent_members(self._client, {each.name: each for each in partners}))
        while (urgent := self._unsafe(files)) and not self._context.stop.is_set():
            outcomes = zip(urgent, in_parallel(self._make_safe, _for_one_round(urgent)), strict=False)
            put_off = {each for each, is_done in outcomes if not is_done}
            files = [each for each in files if each not in put_off]
        return False

    def _held(self) -> list[_File]:
        """Listed here or not. A copy that the node gave up after one failed read may be the last good one."""
        node = self._context.node
        self._etcd.txn()  # Through the log, so that the member which answers has every earlier write.
        folders = set(Disk(node.dir).folders())
        unknown = list(self._orphans.files())  # First, so that one which is adopted meanwhile is not missed.
        known = [
            (folder, file)
            for folder, _, file in health.all_files(self._etcd)
            if node.name in file.nodes
            or (folder in folders and os.path.exists(node.dir / "files" / file.path(folder)))
        ]
        self._orphan_folders = {folder for folder, _ in unknown} - {folder for folder, _ in known}
        return known + [each for each in unknown if each[0] in self._orphan_folders]

    def _keepers_now(self) -> set[Member]:
        """The keepers with their present racks. One that has not stayed is given as it was."""
        staying = self._staying()
        return {staying[m.name] if has_stayed(m, staying) else m for m in self._keepers.values()}

    def _unsafe(self, files: list[_File]) -> list[_File]:
        """Those that have no keeper that stays. Those with the fewest holders that stay and answer come first."""
        staying = self._staying()

        def is_settled(path: str) -> bool:
            return path in self._lacking or (
                path in self._keepers and has_stayed(self._keepers[path], staying)
            )

        unsafe = [(folder, file) for folder, file in files if not is_settled(file.path(folder))]
        answering = {node for node in staying if not self._check.is_silent(node)}
        return sorted(unsafe, key=lambda each: len(answering.intersection(each[1].nodes)))

    def _make_safe(self, each: _File) -> bool:
        (folder, file), staying = each, self._staying()
        good = self._check.good_holders(present(file.nodes, staying), folder, file, ONE_COPY)
        here = self._context.membership.members().get(self._context.node.name)
        if here and not good:
            with contextlib.suppress(Overtaken):
                good = self._check.make_safe(self._list_of(folder, file), ONE_COPY, staying, [here])
                if not good and self._check.read_back(here, folder, file) is Verdict.LOST:
                    self._lacking.add(file.path(folder))
        if good:
            self._keepers[file.path(folder)] = good[0]
        return bool(good)

    def _list_of(self, folder: str, file: DurableFile) -> ListedFile:
        if folder in self._orphan_folders:
            return OrphanCopies(self._orphans, folder, file)
        return CopyList.read(self._etcd, folder, file)


def _for_one_round(files: list[_File]) -> Iterator[_File]:
    deadline = time.monotonic() + _ROUND_SECONDS
    for each in files:
        yield each
        if time.monotonic() > deadline:
            return
