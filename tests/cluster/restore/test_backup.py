"""Going back to an older catalog deletes nothing, and what is newer can be adopted."""

import json
import shutil

import pyarrow.parquet as pq
from kestrel.cluster.processes import ProcessRegistry

from tests.files import find_files


def orphans(rig) -> dict[str, dict]:
    return {each["folder"]: each for each in json.loads(rig.kestrel("orphans", "--json").stdout)}


def wait_for_orphans(rig, files: dict) -> dict[str, dict]:
    """Until every holder of those files has reported them."""

    def reported(_):
        found = orphans(rig)
        holders = (
            (found.get(path.split("/")[0], {}).get("nodes", ()), nodes) for path, nodes in files.items()
        )
        return all(set(nodes) <= set(have) for have, nodes in holders) and found

    return rig.cluster.wait_for(reported)


def newer_than(rig, older: dict) -> dict:
    """The files that were not in `older`, once their folders have labels."""
    newer = {path: nodes for path, nodes in rig.listed().items() if path not in older}
    for folder in {path.split("/")[0] for path in newer}:
        rig.until(lambda folder=folder: list(rig.cluster.dir.glob(f"node*/labels/{folder}.json")))
    return newer


def batches(rig) -> list[str]:
    return sorted(batch["name"] for batch in json.loads(rig.kestrel("batches", "d", "--json").stdout))


def all_have_workers(status) -> bool:
    return all(node["worker_pid"] for node in status["nodes"])


def test_a_restore_under_running_hosts_keeps_newer_work_for_adoption(start_rig, tmp_path):
    rig = start_rig(6, lease_seconds=4)
    rig.kestrel("ingest", "d", rig.parquet(500), "--batch", "old")
    rig.kestrel("backup", tmp_path / "backup")
    older = rig.listed()
    for first_id, name in ((1000, "new"), (2000, "unwanted")):
        rig.kestrel("ingest", "d", rig.parquet(500, first_id), "--batch", name)
        rig.kestrel("run", "d", "--job", name, "--regions", 3)
    rig.kestrel("export", "new", tmp_path / "before")
    newer = newer_than(rig, older)

    assert rig.kestrel("restore", tmp_path / "backup", check=False).returncode == 4
    rig.kestrel("restore", tmp_path / "backup", "--overwrite")
    rig.cluster.wait_for(all_have_workers)
    found = {each["owner"]: folder for folder, each in wait_for_orphans(rig, newer).items()}
    assert batches(rig) == ["old"] and "4 folders unknown" in rig.kestrel("status").stdout
    assert all(find_files(rig.cluster.dir, f"host{index}/etcd/aside-*/member") for index in range(3))

    unwanted = [found["batch unwanted of dataset d"], found["the result of job unwanted"]]
    rig.kestrel("orphans", "copy", unwanted[0], tmp_path / "points")
    assert sorted(pq.read_table(tmp_path / "points")["id"].to_pylist()) == list(range(2000, 2500))
    rig.kestrel("orphans", "discard", *unwanted, "--last-copy")
    rig.kestrel("ingest", "d", rig.parquet(500, 3000), "--batch", "later")
    rig.kestrel("orphans", "adopt", "--all")
    assert batches(rig) == ["later", "new", "old"] and not orphans(rig)
    rig.kestrel("export", "new", tmp_path / "after")
    assert pq.read_table(tmp_path / "after").sort_by("id") == pq.read_table(tmp_path / "before").sort_by("id")
    rig.kestrel("verify", "new")
    rig.kestrel("run", "d", "--job", "again", "--regions", 6)
    rig.until(rig.is_settled)
    assert not rig.folders_on_disks() & set(unwanted)


def test_work_under_way_at_the_backup_survives_the_loss_of_every_member(start_rig, tmp_path):
    rig = start_rig(3)
    rig.kestrel("ingest", "d", rig.parquet(500), "--batch", "old")
    older = rig.listed()
    rig.arm("commit.before"), rig.arm("ingest.before_record")
    with rig.cluster.popen("run", "d", "--job", "j") as run:
        held = [rig.caught("commit.before")]
        with rig.cluster.popen("ingest", "d", rig.parquet(500, 1000), "--batch", "new") as ingest:
            held.append(rig.caught("ingest.before_record"))
            rig.kestrel("backup", tmp_path / "backup")
            for process in held:
                process.unlink()
            assert run.wait() == ingest.wait() == 0
    newer = newer_than(rig, older)
    rig.cluster.down()
    for host in rig.config.hosts.values():
        shutil.rmtree(host.dir)

    (tmp_path / "torn").write_bytes((tmp_path / "backup").read_bytes()[:-4096])
    assert rig.kestrel("restore", tmp_path / "torn", check=False).returncode == 3
    rig.kestrel("restore", tmp_path / "backup")
    rig.cluster.up()
    wait_for_orphans(rig, newer)
    assert rig.cluster.status()["jobs"][0]["state"] == "failed"
    rig.kestrel("orphans", "adopt", "--all")
    assert batches(rig) == ["new", "old"] and rig.cluster.status()["jobs"][0]["state"] == "committed"
    rig.kestrel("verify", "j")


def test_copies_of_etcds_folders_put_back_by_hand_cost_no_file_and_no_worker(start_rig):
    rig = start_rig(6, lease_seconds=4)
    rig.kestrel("ingest", "d", rig.parquet(500), "--batch", "old")
    older, folders = rig.listed(), [host.dir / "etcd" for host in rig.config.control_hosts[:3]]
    rig.cluster.down()
    for folder in folders:
        shutil.copytree(folder, folder.with_name("copy"), ignore=shutil.ignore_patterns("*.tmp"))
    rig.cluster.up()
    rig.kestrel("ingest", "d", rig.parquet(500, 1000), "--batch", "new")
    for number in range(500):  # So that the old catalog does not soon reach these revisions again.
        rig.etcd.put("test", number)
    rig.cluster.down()
    rig.cluster.up()
    newer = {path: nodes for path, nodes in rig.listed().items() if path not in older}

    registries = [ProcessRegistry(rig.config, host.name) for host in rig.config.control_hosts]
    while processes := [process for registry in registries for _, process in registry.running()]:
        for process in processes:
            process.kill()
    for folder in folders:
        shutil.rmtree(folder)
        folder.with_name("copy").rename(folder)
    rig.kestrel("up", rig.cluster.dir, *(f"--only=node{index}" for index in range(5)))
    assert all(path in rig.on_disk(node) for path, nodes in newer.items() for node in nodes)
    rig.cluster.wait_for(all_have_workers)
    wait_for_orphans(rig, newer)


def test_a_folder_is_no_name_for_a_backup(start_cluster, tmp_path):
    (folder := tmp_path / "backups").mkdir()
    reply = start_cluster(1).kestrel("backup", folder, check=False)
    assert reply.returncode == 3 and "is a folder" in reply.stderr


def test_another_clusters_backup_is_refused(start_rig, start_cluster, tmp_path):
    start_cluster(1).kestrel("backup", tmp_path / "backup")
    rig = start_rig(2)
    rig.kestrel("ingest", "d", rig.parquet(500), "--batch", "old")
    reply = rig.kestrel("restore", tmp_path / "backup", "--overwrite", check=False)
    assert reply.returncode == 3 and "not a backup of this cluster" in reply.stderr
    assert batches(rig) == ["old"]
