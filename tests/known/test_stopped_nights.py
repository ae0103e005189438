"""Small faults after which a job, a command or a node does not go on."""

import signal
import subprocess
import time
from dataclasses import replace

import pytest

from tests.cluster.etcd.test_etcd_members import crash
from tests.files import find_files
from tests.known.marks import known_but_not_run
from tests.known.waiting import comes_true


@known_but_not_run("every control host's name is resolved, and one failure is a fault of the file")
def test_a_lost_host_whose_name_is_gone_is_one_host_that_is_down(start_cluster, tmp_path):
    cluster = start_cluster(4)
    crash(cluster, "host3")
    config = cluster.config
    # A name with a space fails in the resolver itself, so no name server is asked.
    config.hosts["host3"] = replace(config.hosts["host3"], address="lost host.invalid")
    replace(config, path=(file := cluster.dir / "nameless.toml")).save()
    cluster.kestrel("status", "--cluster", file)
    cluster.kestrel("backup", tmp_path / "backup", "--cluster", file)


@known_but_not_run("a drop takes several transactions, and is refused if one of its batches is gone")
def test_a_drop_that_was_killed_is_finished_by_the_same_command(start_rig):
    rig = start_rig(2, maintenance_seconds=10)
    slices = [f"monday.{number}" for number in range(90)]
    for number, name in enumerate([*slices, "tuesday"]):
        rig.client.ingest("cards", rig.points(2, 2 * number), batch=name)
    with rig.cluster.popen("drop", "cards", *slices) as drop:

        def has_begun() -> bool:
            drop.send_signal(signal.SIGCONT)
            time.sleep(0.002)
            drop.send_signal(signal.SIGSTOP)
            return len(rig.client.batches("cards")) <= len(slices)

        while drop.poll() is None and not has_begun():
            pass
        drop.kill()
    rig.kestrel("drop", "cards", *slices, check=False)
    assert [batch.name for batch in rig.client.batches("cards")] == ["tuesday"]


@known_but_not_run("the collector's pass ends at the first file that it cannot delete")
def test_an_undeletable_file_keeps_no_other_garbage_on_its_disk(start_rig):
    rig = start_rig(2)
    datasets = {rig.client.ingest(name, rig.points(100)).folder: name for name in ("cards", "loans")}
    first, second = sorted(datasets)
    file = find_files(rig.path("node0", first), "*.parquet")[0]
    if subprocess.run(["chattr", "+i", file], check=False).returncode:
        pytest.skip("needs root, and a file system with immutable files")
    try:
        for folder in (first, second):
            rig.kestrel("drop", datasets[folder], "--all")
        rig.until(lambda: not rig.path("node1", second).exists())
        assert comes_true(lambda: not rig.path("node0", second).exists(), 10), "the other batch stays too"
    finally:
        subprocess.run(["chattr", "-i", file], check=True)
