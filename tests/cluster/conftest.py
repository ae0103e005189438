"""A cluster with quick maintenance, and ways to look at and to spoil its disks."""

import os
import shutil
import time
from pathlib import Path

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.cluster import etcd, membership
from kestrel.cluster.catalog import keys
from kestrel.cluster.repair import health
from kestrel.cluster.restore import labels

PATIENCE_SECONDS = 120
#: For a job to get as far as a failpoint. That is only the setting of a test, and takes long on crowded cores.
ARRIVAL_SECONDS = 400


class Rig:
    def __init__(self, start, folder: Path, nodes: int, hosts: int | None, settings: dict, options=()):
        self.folder = folder
        self._failpoints = folder / "failpoints"
        self._failpoints.mkdir()
        quick = {"maintenance_seconds": 0.1, "repair_after_seconds": 0.5, "scrub_mib_per_second": 20}
        env = {"KESTREL_FAILPOINTS": str(self._failpoints)}
        self.cluster = start(nodes, hosts, *options, env=env, **quick | settings)
        self.kestrel, self.config = self.cluster.kestrel, self.cluster.config
        self.client = kestrel.connect(self.cluster.file)
        self.etcd = etcd.connect(self.config).across_restores()

    @staticmethod
    def points(count: int, first_id: int = 0, dim: int = 8) -> pa.Table:
        vectors = np.random.default_rng(first_id).standard_normal(count * dim, np.float32)
        ids = np.arange(first_id, first_id + count, dtype=np.uint64)
        return pa.table({"id": ids, "vector": pa.FixedSizeListArray.from_arrays(vectors, dim)})

    def parquet(self, count: int, first_id: int = 0, dim: int = 8) -> Path:
        path = self.folder / f"points-{count}-{first_id}-{dim}.parquet"
        pq.write_table(self.points(count, first_id, dim), path)
        return path

    @staticmethod
    def until(condition, seconds: float = PATIENCE_SECONDS):
        deadline = time.monotonic() + seconds
        while not (found := condition()):
            assert time.monotonic() < deadline, "the condition never came true"
            time.sleep(0.05)
        return found

    def listed(self, folder: str = "") -> dict[str, tuple[str, ...]]:
        """The holders of each durable file, according to the catalog."""
        files = health.all_files(self.etcd)
        return {file.path(within): file.nodes for within, _, file in files if within.startswith(folder)}

    def path(self, node: str, name: str = "") -> Path:
        return self.config.nodes[node].dir / "files" / name

    def copy_disk(self, node: str, target: Path) -> None:
        """Copies a running node's folder, and starts again if the node renames or removes a file meanwhile."""

        def is_copied() -> bool:
            shutil.rmtree(target, ignore_errors=True)
            try:
                return bool(shutil.copytree(self.config.nodes[node].dir, target))
            except shutil.Error:
                return False

        self.until(is_copied)

    def on_disk(self, node: str) -> set[str]:
        """All but the labels and marks that writers leave for a moment."""
        root = self.path(node)
        found = ((Path(folder).name, name) for folder, _, names in os.walk(root) for name in names)
        return {f"{folder}/{name}" for folder, name in found if not labels.is_from_writer(name)}

    def folders_on_disks(self) -> set[str]:
        return {name.split("/")[0] for node in self.config.nodes for name in self.on_disk(node)}

    def wait_for_a_collection(self, node: str) -> None:
        """The node's collector has made a pass once a dead folder, put there as bait, is gone."""
        self.etcd.put(keys.known("bait"), [])
        self.path(node, "bait").mkdir()
        self.until(lambda: not self.path(node, "bait").exists())

    def is_settled(self) -> bool:
        """The live disks hold each durable file on exactly two hosts, as the catalog says, and no more."""
        members, listed = membership.members(self.etcd), self.listed()
        live = {name: [node for node in nodes if node in members] for name, nodes in listed.items()}
        if any(len(nodes) != 2 or len(membership.hosts_of(nodes, members)) != 2 for nodes in live.values()):
            return False
        return all(self.on_disk(node) == {name for name in live if node in live[name]} for node in members)

    def kill(self, node: str) -> None:
        self.cluster.kill(node)
        self.until(lambda: node not in membership.members(self.etcd))

    def flip_a_bit(self, node: str, name: str) -> None:
        with open(self.path(node, name), "r+b") as file:
            middle = os.fstat(file.fileno()).st_size // 2
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 4]), middle)

    def arm(self, failpoint: str, action: str = "") -> Path:
        (self.folder / "draft").write_text(action)
        return (self.folder / "draft").rename(self._failpoints / failpoint)

    def caught(self, failpoint: str) -> Path:
        """Waits for a process to be held there. Unlinking the path lets it go; its suffix is the pid."""
        return self.until(lambda: next(self._failpoints.glob(f"{failpoint}.*"), None), ARRIVAL_SECONDS)


@pytest.fixture
def start_rig(start_cluster, tmp_path):
    return lambda nodes, hosts=None, *options, **settings: Rig(
        start_cluster, tmp_path, nodes, hosts, settings, options
    )


@pytest.fixture(scope="module")
def start_module_rig(start_module_cluster, tmp_path_factory):
    return lambda nodes, **settings: Rig(
        start_module_cluster, tmp_path_factory.mktemp("rig"), nodes, None, settings
    )


@pytest.fixture(scope="module")
def rig(start_module_cluster, tmp_path_factory):
    """Six nodes on three hosts, which the tests of a module share and must leave running."""
    return Rig(start_module_cluster, tmp_path_factory.mktemp("rig"), 6, 3, {})
