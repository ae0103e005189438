"""A job's readers take the feeds that it was made from, and pass over nothing that they are asked."""

import kestrel
import numpy as np
import pandas as pd
import pytest
from deltalake import write_deltalake
from kestrel import cli
from kestrel.errors import InputError, WrongResultError
from kestrel.io import kept_files


@pytest.mark.parametrize(
    ("form", "prefix", "days"), [("parquet", "", 2), ("csv", "t", 2), ("parquet", "t", 1), ("csv", "", 1)]
)
def test_an_export_is_checked_against_feeds_whose_bad_rows_were_left_out(
    rig, tmp_path, capsys, form, prefix, days
):
    """Each feed has a missing value and a repeat, and the second also repeats a row of the first."""
    name, out = f"{form}-{prefix}{days}", str(tmp_path / "out")
    feeds = [str(tmp_path / f"{day}.{form}") for day in range(days)]

    def write(day: int, scale: int = 1) -> None:
        frame = pd.DataFrame(
            scale * np.random.default_rng(day).random((30, 2), np.float32), columns=["x", "y"]
        )
        ids = [*range(28 * day, 28 * day + 29), 28 * day + 9]
        frame = frame.assign(id=[f"{prefix}{each}" for each in ids] if prefix else ids, card=range(30))
        frame.loc[5, "x"] = np.nan
        getattr(frame, f"to_{form}")(feeds[day], index=False)

    for day, feed in enumerate(feeds):
        write(day)
        with pytest.warns(match="2 bad rows"):
            rig.client.ingest(name, feed, vector_column="x,y", keep="card", reject_to=tmp_path / "bad.csv")
    rig.kestrel("run", name, "--job", name, "--scores", "--on-repeat=first")
    rig.client.result(name).export(out)
    late, verify = np.ones((1, 2), np.float32), ["verify", *feeds, out, "--vector-column=x,y"]
    assert cli.main(verify) == 0 and f"lacks {2 * days} bad rows" in capsys.readouterr().out
    assert kestrel.score(out, late, points=feeds, vector_column="x,y") == rig.client.result(name).score(late)

    write(0, scale=2)
    assert cli.main(verify) == WrongResultError.exit_code
    for day in range(days):
        write(day, scale=-1)
    with pytest.raises(InputError, match="not those"):
        kestrel.score(out, late, points=feeds, vector_column="x,y")


@pytest.fixture(scope="module")
def plain(rig):
    rig.client.ingest("plain", rig.points(30))
    return rig.client.run("plain", "plain", 3)


def test_a_column_that_a_job_lacks_is_refused(plain):
    with pytest.raises(InputError, match="no column 'score'"):
        next(plain.batches(["id", "score"]))


@pytest.mark.parametrize(("option", "code"), [("--k=3", 0), ("--k=4", 3), ("--queries=a.npy", 3)])
def test_a_job_is_not_verified_as_the_answer_to_another_question(rig, plain, option, code):
    assert rig.kestrel("verify", "plain", "--here", option, check=False).returncode == code


def test_an_earlier_releases_jobs_are_compared_by_their_keys(rig):
    """The feed is mended in between, which gives all its rows other numbers."""
    frame = pd.DataFrame({"txn": list("abcdefgh"), "x": np.arange(8.0) ** 2})
    results = []
    for job, rows in ("before", frame[1:]), ("after", frame):
        rig.client.ingest("keyed", rows, id_column="txn", batch="day")
        results.append(rig.client.run("keyed", job, 1, scores=True))
        del results[-1].report["key"]
        rig.client.drop("keyed", "day")
    assert results[1].outliers(new_since=results[0])["txn"].to_pylist() == ["a"]


@pytest.mark.parametrize("is_replayed", [False, True])
def test_a_repeat_across_two_paths_of_one_batch_is_allowed_for(rig, tmp_path, is_replayed):
    """With `is_replayed`, the later batch also repeats an id of that one."""
    name, out = f"two-paths-{is_replayed}", str(tmp_path / "out")
    feeds = [str(tmp_path / f"{part}.parquet") for part in "abc"]
    for at, first_id in enumerate([0, 29, 58 if is_replayed else 100]):
        vectors = np.random.default_rng(at).random((30, 2), np.float32)
        pd.DataFrame({"id": first_id + np.arange(30), "vector": list(vectors)}).to_parquet(feeds[at])
    with pytest.warns(match="1 bad row"):
        rig.client.ingest(name, feeds[:2], reject_to=tmp_path / "bad.csv")
    rig.client.ingest(name, feeds[2])
    rig.kestrel("run", name, "--job", name, "--scores", "--on-repeat=first")
    rig.client.result(name).export(out)
    assert cli.main(["verify", *feeds, out]) == 0
    if not is_replayed:
        late = np.ones((1, 2), np.float32)
        assert kestrel.score(out, late, points=feeds) == rig.client.result(name).score(late)


@pytest.mark.parametrize(
    ("forms", "start", "options", "code"),
    [
        (("matrix", "ids"), 20, {}, 0),
        (("matrix", "matrix"), 15, {"on_repeat": "first"}, 3),
        (("matrix", "matrix"), 20, {"queries_batch": "1"}, 3),
        (("ids", "ids"), 20, {"queries_batch": "1", "without": {"id": [1025]}}, 3),
        (("key", "key"), 20, {}, 3),
    ],
)
def test_a_right_export_is_passed_or_refused_however_its_rows_were_numbered(
    rig, tmp_path, monkeypatch, forms, start, options, code
):
    name, out, feeds = tmp_path.name, str(tmp_path / "out"), []
    points = np.random.default_rng(0).random((30, 2), np.float32)
    for day, (form, rows) in enumerate(zip(forms, (np.arange(20), np.arange(start, 30)), strict=True)):
        feeds.append(str(tmp_path / f"{day}.{'npy' if form == 'matrix' else 'parquet'}"))
        if form == "matrix":
            np.save(feeds[-1], points[rows])
        else:
            ids = (1000 + rows).astype(str if form == "key" else int)
            pd.DataFrame({"id": ids, "vector": list(points[rows])}).to_parquet(feeds[-1])
        with monkeypatch.context() as patch:  # Release 0.5 took a first id beside a key.
            patch.setattr(kept_files, "first_row_number", lambda _, first_id=1000 + int(rows[0]): first_id)
            rig.client.ingest(
                name, feeds[-1], batch=str(day), first_id=1000 + rows[0] if form == "matrix" else None
            )
    rig.client.run(name, name, 3, **options).export(out)
    given = [feeds[0], out, "--queries", feeds[1]] if "queries_batch" in options else [*feeds, out]
    assert cli.main(["verify", *given]) == code


@pytest.mark.parametrize("form", ["delta", "glob"])
@pytest.mark.parametrize("value", [0, np.nan], ids=["clean", "bad row"])
def test_a_table_or_a_glob_of_several_files_is_one_feed(rig, tmp_path, form, value):
    name, out, feeds = f"several-{form}-{value}", str(tmp_path / "out"), []
    for day in range(2):
        rows = pd.DataFrame(np.random.default_rng(day).random((40, 2), np.float32), columns=["x", "y"])
        rows = rows.assign(id=[f"{day}-{row}" for row in range(40)], shop=["a", "b"] * 20)
        rows.loc[7, "x"], folder = value, tmp_path / str(day)
        if form == "delta":
            write_deltalake(folder, rows, partition_by="shop")
        else:
            rows.to_parquet(folder, partition_cols="shop", index=False)
        feeds.append(str(folder) if form == "delta" else f"{folder}/shop=*")
        options = "--vector-column=x,y", "--keep=shop", "--reject-to", tmp_path / "bad.csv"
        rig.kestrel("ingest", name, feeds[-1], *options)
    (result := rig.client.run(name, name, scores=True)).export(out)
    assert cli.main(["verify", *feeds, out, "--vector-column=x,y"]) == 0
    late = np.ones((1, 2), np.float32)
    assert kestrel.score(out, late, points=feeds, vector_column="x,y") == result.score(late)
