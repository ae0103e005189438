"""A batch holds one version of its files, and an export's keys can be checked against them."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors
from kestrel.cluster.storage import datasets
from kestrel.cluster.storage.upload import Upload
from kestrel.io import kept_files


def cards(rig, first: int = 0) -> pa.Table:
    keys = [f"card-{row:05}" for row in range(first, first + 600)]
    return rig.points(600, first).set_column(0, "card", pa.array(keys))


@pytest.mark.parametrize("change", ["renamed over", "rewritten", "removed", "added"])
def test_an_input_that_changes_after_its_keys_were_read_adds_nothing(rig, tmp_path, monkeypatch, change):
    table, path, store = cards(rig), tmp_path / "cards.parquet", Upload.store
    write = lambda rows, path: pq.write_table(rows, path, compression="none", use_dictionary=False)
    write(table, path)

    def change_and_store(*arguments):
        write(table[::-1], new := path if change == "rewritten" else tmp_path / "new.parquet")
        if change == "renamed over":
            new.rename(path)
        elif change == "removed":
            path.unlink()
        return store(*arguments)

    monkeypatch.setattr(Upload, "store", change_and_store)
    with pytest.raises(errors.InputError, match="start again once nothing writes to it"):
        rig.client.ingest(name := change.replace(" ", "-"), tmp_path, id_column="card")
    assert name not in [dataset.name for dataset in datasets.list_datasets(rig.etcd)]


def test_an_export_with_keys_is_verified_against_the_files_of_its_batches(rig, tmp_path, capsys):
    paths, out = [str(tmp_path / f"{night}.parquet") for night in range(2)], tmp_path / "out"
    for night, path in enumerate(paths):
        pq.write_table(cards(rig, 1000 * night), path)
        rig.client.ingest("keyed", path, id_column="card")
    rig.kestrel("run", "keyed", "--job", "keyed", "--scores")
    rig.kestrel("verify", "keyed")
    rig.kestrel("export", "keyed", out)
    verify = ["verify", *paths, str(out), "--id-column=card"]
    assert cli.main(verify) == 0
    table = pq.read_table(file := max(out.glob("*.parquet"), key=lambda file: file.stat().st_size))
    others = table["card"].take(np.roll(np.arange(len(table)), 1))
    pq.write_table(table.drop_columns("card").append_column("card", others), file)
    assert cli.main(verify) == errors.WrongResultError.exit_code
    assert "column 'card' of id" in capsys.readouterr().err


def test_a_job_whose_kept_columns_lie_under_other_ids_fails_verification(rig, tmp_path, monkeypatch):
    spooled = kept_files.spooled
    monkeypatch.setattr(kept_files, "spooled", lambda columns, id_offset: spooled(columns, id_offset + 1))
    pq.write_table(cards(rig), path := tmp_path / "cards.parquet")
    rig.client.ingest("shifted", path, id_column="card")
    rig.kestrel("run", "shifted", "--job", "shifted")
    verified = rig.kestrel("verify", "shifted", check=False)
    assert verified.returncode == errors.WrongResultError.exit_code
    assert "the ids of the kept columns" in verified.stderr
