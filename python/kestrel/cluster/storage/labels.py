"""A node's part in surviving a restore of the catalog: it labels its folders, and reports its orphans.

A *label* is a copy of what the catalog says of one sealed folder: its manifest, and the records of its batch or
job. The holders of a folder's first few files keep one, which makes up to six copies on at least two hosts.
"""

import contextlib
import json
import logging

from kestrel.cluster.config import Node
from kestrel.cluster.etcd import Absent, Entry, Etcd, Get, Put
from kestrel.cluster.storage import catalog, keys
from kestrel.cluster.storage.disk import Disk
from kestrel.cluster.storage.manifest import Manifest, Result, unpack
from kestrel.core.files import write_durably

log = logging.getLogger(__name__)

#: The holders of this many files keep the label. Each reads it from etcd, and a report can be a megabyte.
_LABELLED_FILES = 3


def job_in(label: dict) -> tuple[Result, dict] | None:
    """The record and the report in a result's label. None for a batch's."""
    for key, value in label["records"].items():
        if key.startswith(keys.RESULTS):
            result = Result.decode(value)
            return result, unpack(label["records"][keys.report(result.job)])
    return None


class Labels:
    """The labels in `NODE_DIR/labels`."""

    def __init__(self, etcd: Etcd, node: Node, disk: Disk) -> None:
        self._etcd, self._node, self._disk, self._dir = etcd, node.name, disk, node.dir / "labels"
        self._first_files: dict[str, list[str]] = {}
        self._reported: set[str] = set()

    def save(self, manifests: dict[str, Entry]) -> None:
        """Labels the sealed folders that need it, and removes the labels of folders that have gone."""
        here, labelled = set(self._disk.folders()), {path.stem for path in self._dir.glob("[!.]*.json")}
        for folder in labelled - here:
            (self._dir / f"{folder}.json").unlink(missing_ok=True)
        self._first_files = {folder: paths for folder, paths in self._first_files.items() if folder in here}
        for folder in here - labelled:
            if manifest := manifests.get(keys.manifest(folder)):
                if folder not in self._first_files:
                    files = Manifest.decode(manifest.value).files[:_LABELLED_FILES]
                    self._first_files[folder] = [file.path(folder) for file in files]
                if any(map(self._disk.size, self._first_files[folder])):
                    self._label(folder, manifest.value)

    def _label(self, folder: str, manifest: dict) -> None:
        known = self._etcd.get(keys.known(folder), fast=True)
        found = self._etcd.txn(then=[Get(key) for key in known.value], fast=True).reads if known else []
        # A batch may have been dropped already, and another may have taken its name.
        if (
            found
            and all(found)
            and all(e.value["folder"] == folder for (e,) in found if isinstance(e.value, dict))
        ):
            label = {"manifest": manifest, "records": {entry.key: entry.value for (entry,) in found}}
            self._dir.mkdir(exist_ok=True)
            write_durably(self._dir / f"{folder}.json", json.dumps(label))

    def report(self, orphans: list[str], lease: int) -> None:
        """Tells the catalog, for as long as `lease` lasts, of the folders here that it has never heard of."""
        self._reported &= set(orphans)
        for folder in set(orphans) - self._reported:
            writes = [Put(keys.orphan(folder, self._node), {"bytes": self._disk.size(folder)}, lease)]
            with contextlib.suppress(OSError, ValueError):
                label = json.loads((self._dir / f"{folder}.json").read_text())
                writes.append(Put(keys.label(folder), label))
                if job := job_in(label):
                    # Or a drop before the adoption would take the result's kept columns with it.
                    writes += catalog.pin_kept_columns(keys.orphan_pin(job[0].dataset, folder), job[1])
            self._etcd.txn([Absent(keys.known(folder))], writes, idempotent=True)
            self._reported.add(folder)
            log.warning(
                "the catalog has never heard of %s, which is set aside: see `kestrel orphans`", folder
            )
