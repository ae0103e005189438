"""A file is safe only if its copies are read back, and lost only if every node that might have one has answered."""

import shutil
import time

from kestrel import cli
from kestrel.cluster.catalog import keys
from kestrel.cluster.copy_check import ONE_COPY, Finding, Verdict, check_folder
from kestrel.cluster.storage.reading import SealedFolder


def test_a_folder_is_judged_by_what_the_disks_give_back(start_rig):
    rig = start_rig(3, maintenance_seconds=1000)
    folder, client = rig.client.ingest("cards", rig.points(100)).folder, rig.config.store_client()
    ((path, (first, second)),) = rig.listed(folder).items()
    name, (third,) = path.partition("/")[2], rig.config.nodes.keys() - {first, second}
    shutil.copy(rig.path(first, path), rig.folder / "good")

    def check(rule=None) -> Finding:
        return check_folder(client, rig.etcd, folder, rule)

    assert check() == Finding(Verdict.YES)
    rig.flip_a_bit(first, path)
    assert (check(), check(ONE_COPY)) == (Finding(Verdict.UNKNOWN, name), Finding(Verdict.YES))
    rig.kill(second)
    assert check(ONE_COPY) == Finding(Verdict.UNKNOWN, name, (second,))
    rig.path(second, path).unlink()
    rig.cluster.up(second)
    assert check() == Finding(Verdict.LOST, name)

    rig.etcd.put(keys.unheard("added"), "its-host")
    assert check() == Finding(Verdict.UNKNOWN, name, ("added",))
    rig.etcd.put(keys.unheard("added"), "")
    assert check() == Finding(Verdict.LOST, name)

    rig.path(third, folder).mkdir(parents=True, exist_ok=True)
    shutil.copy(rig.folder / "good", rig.path(third, path))
    assert check() == Finding(Verdict.UNKNOWN, name)


def test_export_calls_no_result_lost_that_has_moved_to_nodes_unheard_since_a_restore(
    start_rig, monkeypatch, capsys
):
    rig, former, present = start_rig(4), ("node0", "node1"), ("node2", "node3")
    for node in present:
        rig.kestrel("drain", node)
    rig.client.ingest("cards", rig.points(300))
    rig.kestrel("run", "cards", "--job=night")
    for node in present:
        rig.kestrel("drain", node, "--undo")
    rig.kestrel("backup", rig.folder / "backup")
    for node in former:
        rig.kestrel("drain", node)
    rig.until(lambda: not any(map(rig.on_disk, former)))
    for node in present:
        rig.kill(node)

    rig.kestrel("restore", rig.folder / "backup", "--overwrite")
    rig.until(lambda: not any(rig.listed().values()))
    monkeypatch.setattr(SealedFolder, "_deadline", lambda _: time.monotonic() + 2)  # It would wait a minute.
    code = cli.main(["export", "night", str(rig.folder / "early"), f"--cluster={rig.cluster.file}"])
    assert code == 7 and "cannot read" in capsys.readouterr().err
    rig.cluster.up(*present)
    rig.until(lambda: all(rig.listed().values()))
    rig.kestrel("export", "night", rig.folder / "late")
