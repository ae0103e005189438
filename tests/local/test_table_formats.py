"""A table with a transaction log keeps deleted rows in its Parquet files, so those are not read as points."""

import subprocess
import sys

import kestrel
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.errors import InputError

LOGS = {
    "Delta Lake": "_delta_log/00000000000000000000.json",
    "Iceberg": "metadata/00001-5f3a0c1e.metadata.json",
    "Hudi": ".hoodie/hoodie.properties",
}
POINTS = "lake/cards/data/day=1/part-0.parquet"


def make_table(root, log: str) -> None:
    for name in (POINTS, f"lake/cards/{log}"):
        (root / name).parent.mkdir(parents=True, exist_ok=True)
    (root / "lake/cards" / log).write_text("{}")
    pq.write_table(pa.table({"id": [1, 2], "vector": [[0.0], [1.0]]}), root / POINTS)


@pytest.mark.parametrize("named", ["lake", "lake/cards", "lake/cards/data/day=1", POINTS])
@pytest.mark.parametrize("kind", LOGS)
def test_a_table_is_refused_whichever_part_is_named(tmp_path, kind, named):
    make_table(tmp_path, LOGS[kind])
    with pytest.raises(InputError, match=f"lake/cards is a table of {kind}"):
        kestrel.knn(tmp_path / named)


@pytest.mark.parametrize("other", ["metadata/notes.json", "_trash/old/_delta_log/0.json"])
def test_other_files_beside_the_points_do_no_harm(tmp_path, other):
    make_table(tmp_path, other)
    assert len(kestrel.knn(tmp_path / "lake").ids) == 2


@pytest.mark.parametrize("command", ["knn", "verify"])
def test_the_commands_refuse_a_table_from_inside_it(tmp_path, command):
    make_table(tmp_path, LOGS["Delta Lake"])
    arguments = [sys.executable, "-m", "kestrel", command, ".", tmp_path / "out"]
    done = subprocess.run(
        arguments, check=False, cwd=tmp_path / "lake/cards/data", capture_output=True, text=True
    )
    assert done.returncode == InputError.exit_code and "Delta Lake" in done.stderr
