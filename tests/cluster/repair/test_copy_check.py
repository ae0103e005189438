"""A file is safe only if its copies are read back, and lost only if every node that might have one has answered."""

import shutil

from kestrel.cluster.catalog import keys
from kestrel.cluster.copy_check import ONE_COPY, Finding, Verdict, check_folder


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
