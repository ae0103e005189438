"""Rows are never numbered against the numbers in their files' names, unless the user says so."""

import uuid

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import InputError
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading

VALUES = np.random.default_rng(0).standard_normal((120, 4), np.float32)


def write(folder, pattern: str, ids=None) -> list[str]:
    paths = [folder / "in" / pattern.format(number) for number in range(12)]
    for path, rows in zip(paths, np.split(np.arange(120), 12), strict=True):
        path.parent.mkdir(parents=True, exist_ok=True)
        if path.suffix == ".npy":
            np.save(path, VALUES[rows])
        else:
            own = {} if ids is None else {"id": ids[rows]}
            pq.write_table(pa.table({**own, "vector": list(VALUES[rows])}), path)
    return list(map(str, paths))


def answer(points) -> str:
    return kestrel.knn(points, 3).report["digest"]


@pytest.mark.parametrize("pattern", ["part_{}.npy", "part.{}.parquet", "{}_of_12.npy", "month={}/a.parquet"])
def test_unpadded_numbers_are_refused_until_the_files_are_listed(tmp_path, pattern):
    paths = write(tmp_path, pattern)
    for given in (tmp_path / "in", f"{tmp_path}/in/*"):
        for read in (answer, lambda path: PinnedInput([path], Reading())):
            with pytest.raises(InputError, match=r"comes before .* --as-listed"):
                read(given)
    assert answer(paths) == answer(VALUES)
    by_name = np.concatenate([np.split(VALUES, 12)[paths.index(path)] for path in sorted(paths)])
    assert answer(sorted(paths)) == answer(by_name)
    assert PinnedInput(sorted(paths), Reading()).rows == 120


def test_a_command_does_not_take_the_order_of_a_shell_for_a_choice(tmp_path, capsys):
    paths, folder = write(tmp_path, "part_{}.npy"), str(tmp_path / "in")
    natural, listed = str(tmp_path / "natural"), str(tmp_path / "listed")
    assert cli.main(["knn", f"{folder}/part_?.npy", f"{folder}/part_??.npy", natural]) == 0
    assert cli.main(["verify", *paths, natural]) == 0
    for refused in (
        ["knn", folder, listed],
        ["knn", *sorted(paths), listed],
        ["knn", paths[0], listed, "--queries", folder],
        ["verify", folder, natural],
    ):
        assert cli.main(refused) == InputError.exit_code
        assert "part_10.npy comes before" in capsys.readouterr().err
    assert cli.main(["knn", folder, listed, "--as-listed"]) == 0
    assert cli.main(["verify", *sorted(paths), listed, "--as-listed"]) == 0


@pytest.mark.parametrize("ids", [np.arange(120), np.arange(120).astype(str)], ids=["ids", "keys"])
def test_rows_that_have_a_name_of_their_own_come_in_any_order(tmp_path, ids):
    write(tmp_path, "part_{}.parquet", ids)
    for command in ("knn", "verify"):
        assert cli.main([command, str(tmp_path / "in"), str(tmp_path / "out")]) == 0
    assert PinnedInput([tmp_path / "in"], Reading()).rows == 120


def test_padded_numbers_and_the_digits_of_uuids_are_no_cause(tmp_path):
    write(tmp_path, "part_{:02}.npy")
    assert answer(tmp_path / "in") == answer(VALUES)
    for number, digits in enumerate(["12a", "2ab"]):
        name = uuid.UUID(digits.ljust(32, "f"))
        np.save(tmp_path / "in" / f"part_20-{name}.npy", VALUES[number:][:1] + 1)
        np.save(tmp_path / "in" / f"part_21-{name.hex}.npy", VALUES[number:][:1] + 2)
    assert len(kestrel.knn(tmp_path / "in").ids) == 124
