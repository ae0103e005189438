"""An orphan joins its dataset only if readers can cast all kept times to the finest unit among them."""

import pyarrow as pa
import pytest
from kestrel.cluster.catalog import keys

from tests.cluster.restore.test_across_a_restore import restore

NEVER = 2**63 - 1
#: By dataset: the time and the unit of the orphan, and of the batch that is ingested while it is out of sight.
TIMES = {
    "far-orphan": [(NEVER, "ms"), (1, "us")],
    "fine-orphan": [(1, "us"), (NEVER, "ms")],
    "coarse": [(1, "ms"), (1, "us")],
    "gone": [(1, "us"), (NEVER, "ms")],
    "fine": [(1, "us"), (1, "ms")],
}


@pytest.fixture(scope="module")
def restored(start_module_rig):
    """Returns the rig and each dataset's orphan."""

    def ingest(dataset: str, number: int) -> str:
        time, unit = TIMES[dataset][number]
        rows = rig.points(1, number).append_column("until", pa.array([time], pa.timestamp(unit)))
        return rig.client.ingest(dataset, rows, batch=f"b{number}", keep="until").folder

    rig = start_module_rig(2)
    rig.kestrel("backup", rig.folder / "backup")
    orphans = {dataset: ingest(dataset, 0) for dataset in TIMES}
    restore(rig)
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    with pytest.MonkeyPatch.context() as patch:  # As if the orphans' holders were down.
        patch.setattr("kestrel.cluster.restore.labels.of_orphaned_batches", lambda *_: [])
        for dataset in TIMES:
            ingest(dataset, 1)
    return rig, orphans


@pytest.mark.parametrize("dataset", ["far-orphan", "fine-orphan"])
def test_a_sentinel_and_a_finer_unit_do_not_meet_by_an_adoption(restored, dataset):
    rig, orphans = restored
    refusal = rig.kestrel("orphans", "adopt", orphans[dataset], check=False).stderr
    assert "cannot stand beside batch b1" in refusal
    rig.client.drop(dataset, "b1")
    rig.kestrel("orphans", "adopt", orphans[dataset])


@pytest.mark.parametrize("dataset", ["coarse", "fine"])
def test_ordinary_times_in_two_units_do(restored, dataset):
    rig, orphans = restored
    rig.kestrel("orphans", "adopt", orphans[dataset])
    assert len(rig.client.batches(dataset)) == 2


def test_a_batch_whose_files_are_gone_is_not_in_the_way(restored):
    """As is one that was dropped and collected after the backup."""
    rig, orphans = restored
    no_repair = rig.arm("repair.before_copy", "always error")
    for path, nodes in rig.listed(rig.client.batches("gone")[0].folder).items():
        for node in nodes:
            rig.path(node, path).unlink()
    rig.kestrel("orphans", "adopt", orphans["gone"])
    no_repair.unlink()
