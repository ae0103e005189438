"""The files of orphans on a node with notice, which it hands over as it does those that the catalog lists."""

import contextlib
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.manifest import Copies, DurableFile, Manifest
from kestrel.cluster.disk import Disk
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.repair.orphan_copies import introduce
from kestrel.cluster.restore import orphans
from kestrel.runtime.member import Member


class HeldOrphans:
    """No list of an orphan's copies exists, so this remembers those that it has had made."""

    def __init__(self, client: _native.StoreClient, etcd: Etcd, disk: Disk) -> None:
        self._client, self._etcd, self._disk = client, etcd, disk
        #: By path, the nodes that took a copy.
        self.takers: dict[str, list[str]] = defaultdict(list)

    def files(self) -> Iterator[tuple[str, DurableFile]]:
        """Each with the nodes that may have it. The node need not have reported the folder, if it has just been given it."""
        for folder in {*orphans.folders(self._etcd)} & {*self._disk.folders()}:
            here = self._disk.checksums(folder)
            if label := self._etcd.get(keys.label(folder), fast=True):
                files = Manifest.decode(label.value["manifest"]).files
            else:
                files = [
                    DurableFile(name, 0, here[name], 0, ()) for name in here if name.endswith(".parquet")
                ]
            for file in (file for file in files if file.name in here):
                yield folder, file._replace(nodes=(*self.takers[file.path(folder)], *file.nodes))

    def introduce(self, folder: str, target: Member) -> bool:
        """Gives a node the folder's label and mark. False if that fails, or the folder is an orphan no longer."""
        with contextlib.suppress(_native.StoreError):
            return introduce(self._client, self._etcd, folder, target)
        return False


class OrphanCopies(NamedTuple):
    """Stands for a file's `CopyList`."""

    held: HeldOrphans
    folder: str
    file: DurableFile

    def __str__(self) -> str:
        return self.file.path(self.folder)

    @property
    def checksum(self) -> str:
        """What every copy must match."""
        return self.file.checksum

    @property
    def copies(self) -> Copies:
        """The nodes that may have it."""
        return Copies(self.file.nodes, ())

    def prepare(self, target: Member) -> bool:
        """Readies a node to take a copy."""
        return self.held.introduce(self.folder, target)

    def add(self, holder: Member) -> None:
        """The new holder reports the folder itself."""
        self.held.takers[str(self)].append(holder.name)
