"""Kept columns on a cluster: tonight's cards against the whole window."""

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import errors
from kestrel.cluster.catalog import pins
from kestrel.cluster.storage.scans import NUMBERS_MAX
from kestrel.results.exclusions import SOUGHT_AT_ONCE

K, NIGHT_ROWS = 5, 2000
KEEP = ["night", "card"]


def night(number: int) -> pa.Table:
    random = np.random.default_rng(number)
    return pa.table(
        {
            "id": np.arange(NIGHT_ROWS) * 10 + number,
            "vector": list(random.normal(size=(NIGHT_ROWS, 4)).astype(np.float32)),
            "card": [f"c{card}" for card in random.integers(200, size=NIGHT_ROWS)],
            "night": [number] * NIGHT_ROWS,
        }
    )


@pytest.fixture(scope="module")
def window():
    return kestrel.knn(pa.concat_tables(map(night, range(3))), K, scores=True, keep=KEEP)


def run(rig, dataset: str, keep=()):
    for number in range(3):
        rig.client.ingest(dataset, night(number), batch=f"n{number}", keep=keep)
    return rig.client.run(dataset, dataset, K, scores=True, regions=3)


def test_tonights_cards_are_ranked_against_the_window(rig, window, tmp_path):
    result, expected = run(rig, "window", KEEP), window.outliers(40, where={"night": 2}, by="card")
    assert list(result.report["kept"]) == KEEP
    assert result.outliers(40, batch="n2", by="card").to_pylist() == expected.to_pylist()
    assert result.outliers(40, where={"night": 2}, by="card").to_pylist() == expected.to_pylist()
    lines = rig.kestrel("outliers", "window", "--top=40", "--batch=n2", "--by=card").stdout.splitlines()
    assert [line.split(",")[0] for line in lines] == ["card", *expected["card"].to_pylist()]
    page = rig.kestrel("report", "window", "--batch=n2", "--by=card", "-o", "-").stdout
    assert "in 3 batches: n0 to n2" in page and f"<td>{expected['card'][0]}</td>" in page
    with pytest.raises(errors.NotFoundError, match="has no batch n7"):
        result.outliers(batch="n7")
    rig.kestrel("verify", "window")

    both, flags = (
        window.outliers(40, where={"night": [0, 2]}, by="card"),
        ["--batch=n0", "--batch=n2", "--by=card"],
    )
    assert result.outliers(40, batch=["n2", "n0", "n2"], by="card").to_pylist() == both.to_pylist()
    lines = rig.kestrel("outliers", "window", "--top=40", *flags).stdout.splitlines()
    assert [line.split(",")[0] for line in lines] == ["card", *both["card"].to_pylist()]
    assert "batch n0 or n2" in rig.kestrel("report", "window", *flags, "-o", "-").stdout
    with pytest.raises(errors.NotFoundError, match="has no batch n7"):
        result.outliers(batch=["n7", "n0"])
    with pytest.raises(errors.InputError, match="batch is empty"):
        result.outliers(batch=[])


def test_frozen_cards_are_counted_on_the_nodes_and_a_misspelt_one_is_refused(rig, window, tmp_path):
    """The list takes two scans, and each has some of the cards."""
    assert SOUGHT_AT_ONCE <= NUMBERS_MAX
    run(rig, "frozen", KEEP)
    cards = window.outliers(5, where={"night": 2}, by="card")["card"].to_pylist()
    values = [cards[0], *(f"gone-{number}x" for number in range(SOUGHT_AT_ONCE)), cards[1]]
    command = "outliers", "frozen", "--batch=n2", "--by=card", "--top=3", f"--exclude=card=@{tmp_path}/list"
    (tmp_path / "list").write_text("\n".join(values))
    done = rig.kestrel(*command)
    assert [line.split(",")[0] for line in done.stdout.splitlines()[1:]] == cards[2:]
    assert f"2 of {len(values):,} values matched" in done.stderr
    (tmp_path / "list").write_text(f"{cards[0]}\n{cards[1].upper()}\n")
    refused = rig.kestrel(*command, check=False)
    assert refused.returncode == 3 and "list, line 2" in refused.stderr and not refused.stdout


def test_a_result_keeps_its_columns_after_the_window_rolls(rig, window, tmp_path):
    run(rig, "rolled", KEEP)
    rig.client.drop("rolled", "n0")
    pins.purge_dropped(rig.etcd)
    (result := rig.client.result("rolled")).export(tmp_path / "out")
    assert (
        pq.read_table(tmp_path / "out").sort_by("id").to_pylist()
        == window.to_arrow().sort_by("id").to_pylist()
    )
    assert result.to_numpy().outliers(9) == kestrel.outliers(tmp_path / "out", 9) == result.outliers(9)
    rig.client.delete("rolled")
    pins.purge_dropped(rig.etcd)
    assert not rig.etcd.list("dropped/rolled/")


def test_a_batch_is_known_by_its_ids_without_kept_columns(rig, window):
    result, expected = run(rig, "bare"), window.outliers(40, where={"night": 1}).drop_columns(KEEP)
    assert result.outliers(40, batch="n1").to_pylist() == expected.to_pylist()
    both = window.outliers(40, where={"night": [0, 1]}).drop_columns(KEEP)
    assert result.outliers(40, batch=("n0", "n1")).to_pylist() == both.to_pylist()


def test_batches_with_string_keys_get_ids_of_their_own(rig, tmp_path):
    # The last batch has the first one's vectors, under other keys.
    for number, source in enumerate([0, 1, 0]):
        keys = pa.array([f"t{number}-{row}" for row in range(NIGHT_ROWS)])
        pq.write_table(night(source).set_column(0, "txn", keys), path := tmp_path / f"{number}.parquet")
        for verb in "added", "already has":
            assert verb in rig.kestrel("ingest", "keyed", path, "--id-column=txn").stdout
    rows = rig.client.run("keyed", "keyed", K).to_arrow().to_pylist()
    keys = {row["id"]: row["txn"] for row in rows}
    assert len(keys) == len(set(keys.values())) == 3 * NIGHT_ROWS
    assert all(
        keys[row["neighbors"][0]] == "t2" + row["txn"][2:] for row in rows if row["txn"].startswith("t0")
    )


@pytest.mark.parametrize(
    ("table", "keep", "message"),
    [
        (night(1).drop_columns("card"), "card,night", "has no column 'card' to keep"),
        (night(1), "card", "dataset typed keeps card, night, and this batch card;"),
        (
            night(1).set_column(2, "card", night(1)["id"]),
            "card,night",
            "'card' is string in dataset typed, but int64",
        ),
    ],
    ids=["missing", "not kept", "another type"],
)
def test_a_batch_with_other_columns_is_refused_whole(rig, tmp_path, table, keep, message):
    rig.client.ingest("typed", night(0), keep=KEEP)
    pq.write_table(table, tmp_path / "in.parquet")
    refused = rig.kestrel("ingest", "typed", tmp_path / "in.parquet", "--keep", keep, check=False)
    (line,) = refused.stderr.splitlines()
    assert refused.returncode == errors.InputError.exit_code and message in line
    assert len(rig.client.batches("typed")) == 1


def test_corrected_kept_values_are_no_repeat_but_the_same_ones_in_other_files_are(rig, tmp_path):
    table = night(0).append_column("amount", pa.array([np.nan, None, 1.0, 2.0] * (NIGHT_ROWS // 4)))
    rig.client.ingest("mended", table, keep=["card", "amount"])
    for start in (0, 700, 1400):
        pq.write_table(table[start : start + 700], tmp_path / f"{start:04}.parquet")
    assert "already has" in rig.kestrel("ingest", "mended", tmp_path, "--keep=card,amount").stdout
    corrected = table.set_column(2, "card", pa.array(["other", *table["card"].to_pylist()[1:]]))
    with pytest.raises(errors.ConflictError, match="other values of card.*kestrel drop mended"):
        rig.client.ingest("mended", corrected, keep=["card", "amount"])


def test_narrow_dictionaries_of_several_batches_are_joined(rig, tmp_path):
    for number in range(2):
        table = night(number)[:100]
        tags = pa.DictionaryArray.from_arrays(
            np.arange(100, dtype="i1"), table["id"].chunk(0).cast(pa.string())
        )
        tags = pa.ListArray.from_arrays(np.arange(101, dtype="i4"), tags)
        rig.client.ingest("narrow", table.append_column("tags", tags), keep="tags")
    (result := rig.client.run("narrow", "narrow", K, scores=True)).export(tmp_path / "out")
    for found in (result.outliers(200), pq.read_table(tmp_path / "out")):
        assert [row["tags"] == [str(row["id"])] for row in found.to_pylist()] == [True] * 200
