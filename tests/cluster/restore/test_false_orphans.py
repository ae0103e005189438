"""A damaged member of etcd has missed a batch, so a node that asks it takes that batch for an orphan."""

import os

import pytest
from kestrel import cli, errors
from kestrel.cluster.catalog import keys
from kestrel.cluster.disk import Disk
from kestrel.cluster.restore import orphans
from kestrel.cluster.restore.labels import Labels

from tests.cluster.etcd.test_one_damaged_member import (
    asking_first,
    ingest_tuesday,
    raise_revision,
    three_members_and_a_batch,
)


@pytest.mark.parametrize("command", ["run cards --job=night --detach", "orphans discard --all --last-copy"])
def test_no_command_takes_one_members_word_that_a_batch_is_an_orphan(start_rig, capsys, command):
    rig = three_members_and_a_batch(start_rig)
    # A process prefers the member that its pid picks.
    damaged, well = (f"host{(os.getpid() + step) % 3}" for step in (0, 1))
    raise_revision(rig, damaged, keys.dataset("cards"))
    ingest_tuesday(rig, asking_first(rig, well))
    folder = asking_first(rig, well).get(keys.batch("cards", "tuesday")).value["folder"]
    misled = asking_first(rig, damaged)
    holder = next(node for name, node in rig.config.nodes.items() if rig.path(name, folder).exists())
    Labels(misled, holder, Disk(holder.dir)).report([folder], lease=0)
    assert orphans.folders(misled) == [folder]

    code = cli.main([*command.split(), f"--cluster={rig.cluster.file}"])
    assert code == errors.UnavailableError.exit_code and "etcd is damaged" in capsys.readouterr().err
    assert not misled.get(keys.discarded(folder))
