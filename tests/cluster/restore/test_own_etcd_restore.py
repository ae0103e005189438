"""A restore of the user's own etcd, of which nobody tells Kestrel, holds jobs back like any other."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest
from kestrel.cluster.catalog import format, keys
from kestrel.cluster.config import CATALOG_ID_FILE
from kestrel.cluster.etcd import Delete

from tests.cluster.conftest import Rig
from tests.cluster.repair.test_collection import unsealing
from tests.cluster.restore.test_across_a_restore import REFUSED, TRY_AGAIN, run
from tests.ports import free_port


class OwnEtcd:
    """One member, which is saved and restored by etcd's own tools."""

    def __init__(self, folder: Path):
        self._folder, self._restores = folder, 0
        self.url, self._peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
        self._start()

    @property
    def database(self) -> Path:
        return self._folder / f"etcd-{self._restores}/member/snap/db"

    def save(self) -> None:
        assert self._ctl("snapshot", "save", self._folder / "snapshot")

    def restore(self, *options: str) -> None:
        self.stop()
        self._restores += 1
        assert self._ctl("snapshot", "restore", self._folder / "snapshot", *self._member(), *options)
        self._start()

    def begin_anew(self) -> None:
        self.stop()
        self._restores += 1
        self._start()

    def stop(self) -> None:
        self._server.kill()
        self._server.wait()

    def _member(self) -> list[str]:
        peers = [f"--initial-cluster=own={self._peer}", f"--initial-advertise-peer-urls={self._peer}"]
        return ["--name=own", f"--data-dir={self._folder}/etcd-{self._restores}", *peers]

    def _start(self) -> None:
        urls = [f"--{role}-client-urls={self.url}" for role in ("listen", "advertise")]
        command = ["etcd", *self._member(), *urls, f"--listen-peer-urls={self._peer}"]
        self._server = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        Rig.until(lambda: self._ctl("endpoint", "health"))

    def _ctl(self, *arguments) -> bool:
        command, env = ["etcdctl", f"--endpoints={self.url}", *arguments], os.environ | {"NO_PROXY": "*"}
        return not subprocess.run(command, env=env, capture_output=True, check=False).returncode


@pytest.fixture
def own(tmp_path):
    yield (server := OwnEtcd(tmp_path))
    server.stop()


def start(own: OwnEtcd, start_cluster, folder: Path, nodes: int, **settings) -> Rig:
    def with_own_etcd(*shape, **options):
        return start_cluster(*shape, f"--etcd={own.url}", **options)

    return Rig(with_own_etcd, folder, nodes, None, settings)


def has_noted(rig: Rig, node: str, folder: str) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return folder in (rig.config.nodes[node].dir / "last-sealed").read_text()
    return False


def test_no_job_runs_while_the_holders_of_a_forgotten_batch_are_down(own, start_cluster, tmp_path):
    rig = start(own, start_cluster, tmp_path, 4, repair_after_seconds=1000)
    rig.client.ingest("cards", rig.points(100), batch="old")
    old = {node for nodes in rig.listed().values() for node in nodes}
    for node in old:
        rig.kill(node)
    own.save()
    hidden = rig.client.ingest("cards", rig.points(100, 100), batch="hidden").folder
    rig.cluster.up()
    rig.until(lambda: all(has_noted(rig, node, hidden) for node in old))

    for _ in range(2):  # The second takes away all trace of the first.
        rig.cluster.down()
        own.restore()
        rig.kestrel("run", "cards", "--job", "early", "--k", 2, "--detach")
        rig.cluster.up(*old)
        rig.until(lambda: rig.client.jobs()[0]["state"] not in ("queued", "running"))
        assert rig.client.jobs()[0]["state"] == "failed"
        assert run(rig, "cards", "night").returncode == TRY_AGAIN
    rig.cluster.up()
    assert run(rig, "cards", "night").returncode == REFUSED
    rig.kestrel("orphans", "adopt", "--all")
    assert len(rig.client.run("cards", "early", k=2)) == 200

    rig.cluster.down()
    rig.cluster.up(*old)
    assert not rig.etcd.list(keys.UNHEARD)


def test_a_job_that_was_cancelled_before_the_nodes_found_out_does_not_leave_out_a_batch(
    own, start_cluster, tmp_path
):
    rig = start(own, start_cluster, tmp_path, 2)
    for dataset in ("cards", "whole"):
        rig.client.ingest(dataset, rig.points(100), batch="old")
    own.save()
    folder = rig.client.ingest("cards", rig.points(100, 100), batch="new").folder
    rig.until(lambda: all(has_noted(rig, node, folder) for node in rig.config.nodes))
    rig.cluster.down()
    own.restore()
    for dataset in ("cards", "whole"):
        rig.kestrel("run", dataset, "--job", dataset, "--k", 2, "--detach")
        rig.kestrel("cancel", dataset)
    rig.cluster.up()
    rig.kestrel("orphans", "adopt", folder)

    retry = run(rig, "cards", "cards")
    assert retry.returncode == REFUSED and "`kestrel delete cards`" in retry.stderr
    rig.client.delete("cards")
    assert len(rig.client.run("cards", "cards", k=2)) == 200
    rig.client.ingest("whole", rig.points(100, 100), batch="new")
    assert len(rig.client.run("whole", "whole", k=2)) == 100


def test_hosts_that_run_through_the_restore_commit_nothing_that_lacks_a_batch(own, start_cluster, tmp_path):
    rig = start(own, start_cluster, tmp_path, 2, lease_seconds=120, maintenance_seconds=1000)
    rig.client.ingest("cards", rig.points(100), batch="old")
    own.save()
    folder = rig.client.ingest("cards", rig.points(100, 100), batch="new").folder
    rig.until(lambda: all(has_noted(rig, node, folder) for node in rig.config.nodes))

    own.restore()  # The snapshot has the nodes' leases too.
    for number in range(50):  # So that their watches, which are ahead, see changes again.
        rig.etcd.put("test", number)
    assert run(rig, "cards", "night").returncode and not rig.etcd.get(keys.result("night"))

    rig.etcd.put(keys.sealed("news"), True)  # The nodes look at once, and not only in their own time.
    rig.until(lambda: len(rig.etcd.list(keys.orphan(folder))) == 2 and not rig.etcd.list(keys.UNHEARD))
    rig.kestrel("orphans", "adopt", folder)
    assert len(rig.client.run("cards", "night", k=2)) == 200


def test_a_node_that_remembers_nothing_does_not_hide_a_restore_to_before_the_upgrade(
    own, start_cluster, tmp_path
):
    rig = start(own, start_cluster, tmp_path, 2)
    old = rig.client.ingest("cards", rig.points(100), batch="old").folder
    own.save()
    new = rig.client.ingest("cards", rig.points(100, 100), batch="new").folder
    rig.cluster.down()
    rig.etcd.txn(then=[*unsealing(old), Delete(format.KEY)])
    notes = {name: node.dir / "last-sealed" for name, node in rig.config.nodes.items()}
    for note in notes.values():
        note.unlink(missing_ok=True)
    rig.cluster.up()  # The upgrade, at which the older batch happens to be the last to be protected.
    rig.until(lambda: has_noted(rig, "node1", old) or has_noted(rig, "node1", new))

    rig.cluster.down()
    own.restore()
    rig.etcd.txn(then=[*unsealing(old), Delete(format.KEY)])  # As the earlier release would have saved it.
    notes["node0"].unlink(missing_ok=True)
    rig.cluster.up("node0")
    assert rig.etcd.get(keys.sealed(old))
    rig.cluster.up("node1")
    assert rig.etcd.get(keys.SET_BACK)


def test_a_restore_that_undoes_only_a_cancellation_is_noticed(own, start_cluster, tmp_path):
    rig = start(own, start_cluster, tmp_path, 2)
    rig.client.ingest("cards", rig.points(100))
    hold = rig.arm("task.route.start", "always hold")
    rig.kestrel("run", "cards", "--job", "night", "--k", 2, "--detach")
    own.save()
    rig.kestrel("cancel", "night")
    hold.unlink()
    rig.until(lambda: all((node.dir / "last-removal").exists() for node in rig.config.nodes.values()))
    rig.cluster.down()
    own.restore()
    rig.cluster.up()
    rig.until(lambda: rig.client.jobs()[0]["state"] not in ("queued", "running"))
    assert rig.client.jobs()[0]["state"] == "failed"


def test_a_batch_of_an_etcd_that_was_begun_anew_follows_the_backups(own, start_cluster, tmp_path):
    def join_whatever_there_is() -> None:
        for node in rig.config.nodes.values():
            for name in (CATALOG_ID_FILE, *forgotten):
                (node.dir / name).unlink(missing_ok=True)
        rig.cluster.up()

    rig = start(own, start_cluster, tmp_path, 2)
    for number in range(500):  # So that the new catalog does not soon reach these revisions.
        rig.etcd.put("test", number)
    rig.client.ingest("cards", rig.points(20), batch="a")
    own.save()
    rig.cluster.down()
    own.begin_anew()
    forgotten = ["last-sealed", "last-removal"]  # As on new disks.
    join_whatever_there_is()
    folder = rig.client.ingest("cards", rig.points(20, 20), batch="b").folder
    rig.until(lambda: all(has_noted(rig, node, folder) for node in rig.config.nodes))
    rig.cluster.down()
    own.restore()
    forgotten.clear()
    join_whatever_there_is()
    rig.kestrel("orphans", "adopt", "--all")
    assert [batch.name for batch in rig.client.batches("cards")] == ["a", "b"]
