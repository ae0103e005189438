"""`--reject-to` takes whatever a plain ingest takes, refuses what that refuses, and blames only the rows that are bad."""

import csv

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.errors import InputError
from kestrel.io import keys


def write_csv(path, rows: int, *more: str):
    path.write_text("\n".join(["id,x,y", *(f"{row},{row * row},{row % 7}" for row in range(rows)), *more]))
    return path


def listed(path) -> list[tuple[str, str]]:
    return [(row["_file"], row["_row"]) for row in csv.DictReader(path.read_text().splitlines())]


@pytest.mark.parametrize("named", [[], ["--vector-column=x,y"]])
def test_a_csv_feed_gives_the_same_batch_and_its_rejects_name_it(rig, tmp_path, named):
    clean, spoilt = write_csv(tmp_path / "clean.csv", 30), write_csv(tmp_path / "spoilt.csv", 30, "4,0,0")
    batch = rig.client.ingest("text", clean)
    for feed, bad in [(clean, []), (spoilt, [(str(spoilt), "30")])]:
        rig.kestrel("ingest", "text", feed, *named, "--reject-to", tmp_path / "bad.csv")
        assert listed(tmp_path / "bad.csv") == bad
    assert [each.folder for each in rig.client.batches("text")] == [batch.folder]


def test_keys_that_only_share_a_hash_are_no_repeats(rig, tmp_path):
    # After the first word of its secret, XXH3 passes over the next eight bytes.
    names = pa.array([bytes.fromhex("b8fe6c3923a44bbe") + bytes([byte]) + bytes(23) for byte in (0, 1, 2, 1)])
    assert len(set(keys.hashes(names))) == 1
    pq.write_table(rig.points(4).set_column(0, "id", names), feed := tmp_path / "feed.parquet")
    with pytest.warns(UserWarning, match="bad row"):
        assert rig.client.ingest("colliding", feed, reject_to=tmp_path / "bad.csv").points == 3
    assert listed(tmp_path / "bad.csv") == [(str(feed), "3")]


@pytest.mark.parametrize("bad_rows", [[], ["4,0,0"]])
def test_a_feed_that_is_read_from_a_copy_must_hold_still_too(rig, tmp_path, bad_rows):
    feed, dataset = write_csv(tmp_path / "feed.csv", 30, *bad_rows), f"growing-{len(bad_rows)}"
    rig.arm("ingest.before_upload")
    client = rig.cluster.popen(
        "ingest", dataset, feed, *["--reject-to", tmp_path / "bad.csv"] * len(bad_rows)
    )
    held = rig.caught("ingest.before_upload")
    write_csv(feed, 40)
    held.unlink()
    assert client.communicate() and client.returncode == InputError.exit_code
    assert dataset not in [each.name for each in rig.client.datasets()]


def test_rows_without_a_key_or_a_feature_are_listed_and_parts_without_rows_pass(rig, tmp_path):
    feed = write_csv(tmp_path / "feed.csv", 30, "txn,0,1", ",1,2", "other,3,")
    pq.write_table(pa.table({}), quiet := tmp_path / "quiet.parquet")
    parts = [quiet, write_csv(tmp_path / "quiet.csv", 0), feed]
    with pytest.warns(UserWarning, match="2 bad rows"):
        assert rig.client.ingest("unnamed", parts, keep="x", reject_to=tmp_path / "bad.csv").points == 31
    assert listed(tmp_path / "bad.csv") == [(str(feed), "31"), (str(feed), "32")]


def test_an_ingest_that_is_refused_or_killed_leaves_the_stored_batchs_rejects_listed(rig, tmp_path):
    feed, bad = write_csv(tmp_path / "feed.csv", 30, "30,nan,0"), tmp_path / "bad.csv"
    command = "ingest", "mended", feed, "--batch=monday", "--reject-to", bad
    rig.kestrel(*command)
    for rows in ["30,1,0"], ["30,1,0", "31,nan,0"]:
        write_csv(feed, 30, *rows)
        assert rig.kestrel(*command, check=False).returncode == 4
        assert listed(bad) == [(str(feed), "30")]
    rig.arm("ingest.before_upload")
    client = rig.cluster.popen("ingest", "killed", *command[2:])
    held = rig.caught("ingest.before_upload")
    client.kill()
    client.communicate()
    held.unlink()
    assert listed(bad) == [(str(feed), "30"), (str(feed), "31")]


def test_kept_values_of_a_rejected_row_stay_text_under_their_own_names(rig, tmp_path):
    table = pa.table({"id": [1, 2, 1], "vector": [[1.0], [2.0], [3.0]], "_row": ["a", "b", "=SUM(A1)"]})
    pq.write_table(table, feed := tmp_path / "feed.parquet")
    with pytest.warns(UserWarning, match="1 bad row"):
        rig.client.ingest("formula", feed, keep="_row", reject_to=tmp_path / "bad.csv")
    (row,) = csv.DictReader((tmp_path / "bad.csv").read_text().splitlines())
    assert (row["__row"], row["_row"]) == ("2", "'=SUM(A1)")


@pytest.mark.parametrize("path", ["s3://bucket/bad.csv", "absent/bad.csv"])
def test_rejects_need_a_local_folder(rig, tmp_path, monkeypatch, path):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InputError, match="a local folder"):
        rig.client.ingest("nowhere", write_csv(tmp_path / "feed.csv", 30, "4,0,0"), reject_to=path)
