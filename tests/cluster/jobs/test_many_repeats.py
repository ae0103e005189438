"""A job leaves out any number of repeats, and every reader of its result agrees on which those were."""

from decimal import Decimal
from types import SimpleNamespace

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import errors
from kestrel.cluster.catalog import catalog
from kestrel.cluster.jobs.repeats import Repeats
from kestrel.cluster.storage.left_out import LISTED_MAX

from tests.cluster.catalog.stored import earlier

NAMES = {
    "ids": lambda numbers: pa.array(numbers - 100),
    "keys": lambda numbers: pa.array([f"t{number}" for number in numbers]),
    "decimals": lambda numbers: pa.array(
        [Decimal(int(each) + 10**20) for each in numbers], pa.decimal128(30, 0)
    ),
}


@pytest.mark.parametrize(
    ("kind", "count"), [("ids", 12_000), ("keys", 12_000), ("decimals", 12_000), ("keys", 60)]
)
def test_replayed_days_count_once_for_every_reader(rig, tmp_path, kind, count):
    """The second day is all repeats, and the third nearly so. Each repeat has another vector than its first row."""
    random, name = np.random.default_rng(0), f"{kind}-{count}"
    numbers = [np.arange(count), random.permutation(count), random.permutation(count + 50)]
    days = [
        pa.table(
            {"id": NAMES[kind](own), "vector": rig.points(len(own), day)["vector"], "row": day * 10**6 + own}
        )
        for day, own in enumerate(numbers)
    ]
    feeds = [tmp_path / f"2027-01-0{day + 1}.parquet" for day in range(3)]
    for day in (2, 0, 1):
        pq.write_table(days[day], feeds[day])
        rig.client.ingest(name, feeds[day], batch=feeds[day].stem, keep="row")
    with pytest.raises(errors.JobFailedError, match=f"{count:,} in all"):
        rig.client.run(name, f"strict-{name}")

    said = rig.kestrel("run", name, f"--job={name}", "--k=3", "--scores", "--on-repeat=first").stderr
    assert f"left out {2 * count:,} rows" in said
    result, distinct = (
        rig.client.result(name),
        pa.concat_tables([days[0], days[2].filter(numbers[2] >= count)]),
    )
    assert result.report["rows_left_out"] == 2 * count
    assert sum(len(note["ids"]) for note in result.report["repeats"]) == min(2 * count, LISTED_MAX)
    rows, points = (
        result.to_arrow().sort_by("row"),
        pa.table({"id": distinct["row"], "vector": distinct["vector"]}),
    )
    expected = kestrel.knn(points.sort_by("id"), 3)
    assert rows["row"].to_pylist() == expected.ids.tolist()
    assert rows["distances"].to_pylist() == expected.distances.tolist()
    assert [len(result.outliers(100, batch=feed.stem)) for feed in feeds[1:]] == [0, 50]
    rig.kestrel("verify", name, "--rows=50", "--top=50")

    late = pa.table({"id": range(20), "vector": pa.concat_tables(day[:10] for day in days[1:])["vector"]})
    nearest = kestrel.knn(points, 3, queries=late).distances.tolist()
    assert result.score(late)["distances"].to_pylist() == nearest
    result.export(out := tmp_path / "export")
    assert kestrel.score(out, late, points=feeds[::-1])["distances"].to_pylist() == nearest
    rig.kestrel("verify", *feeds[::-1], out, "--rows=50", "--top=50")
    for number in range(2):
        result.export(tmp_path / f"share-{number}", slice=(number, 2))
    assert pq.read_table(list(tmp_path.glob("share-*/*.parquet"))).sort_by("row")["row"] == rows["row"]


def test_verify_rejects_an_export_that_kept_the_newer_row(rig, tmp_path):
    feeds = [rig.parquet(100), rig.parquet(100, 90)]
    for feed in feeds:
        rig.client.ingest("newer", feed)
    (result := rig.client.run("newer", "newer", on_repeat="first")).report["batch_digests"].reverse()
    result.export(out := tmp_path / "export")
    assert rig.kestrel("verify", *feeds, out, check=False).returncode == errors.WrongResultError.exit_code


def test_rows_that_share_only_their_numbers_are_no_repeats(rig, tmp_path):
    vectors = np.random.default_rng(0).standard_normal((300, 4), np.float32)
    for name, rows in {"first": vectors[:100], "grown": vectors[:150], "other": vectors[150:]}.items():
        np.save(tmp_path / name, rows)
    for name in ("first", "grown"):
        rig.kestrel("ingest", "matrices", tmp_path / f"{name}.npy", f"--batch={name}")
    assert len(rig.client.run("matrices", "grown", on_repeat="first")) == 150
    rig.kestrel("export", "grown", tmp_path / "export")
    rig.kestrel("verify", tmp_path / "first.npy", tmp_path / "grown.npy", tmp_path / "export")
    rig.kestrel("ingest", "matrices", tmp_path / "other.npy", "--batch=other")
    with pytest.raises(errors.JobFailedError, match=r"batch other .* --first-id"):
        rig.client.run("matrices", "other", on_repeat="first")
    rig.kestrel("ingest", "matrices", tmp_path / "other.npy", "--first-id=150")
    rig.client.drop("matrices", "other")
    assert len(rig.client.run("matrices", "mended", on_repeat="first")) == 300

    for rows in (vectors[:100], vectors[100:]):
        rig.client.ingest("arrays", rows)
    with pytest.raises(errors.JobFailedError, match="only the numbers of its rows"):
        rig.client.run("arrays", "arrays", on_repeat="first")


def test_nor_are_those_of_matrices_that_an_earlier_release_numbered(rig):
    def run(dataset: str, second: np.ndarray, first_id: int = 0) -> int:
        rig.client.ingest(dataset, vectors[:100])
        rig.client.ingest(dataset, second, ids=np.arange(first_id, first_id + len(second), dtype=np.uint64))
        for batch in rig.client.batches(dataset):
            earlier.rewrite(rig, dataset, batch.name, "0.3")
        return len(rig.client.run(dataset, dataset, on_repeat="first"))

    vectors = np.random.default_rng(0).standard_normal((250, 4), np.float32)
    unproved = {
        "other": [vectors[100:]],
        "corrected": [vectors[[200, *range(1, 150)]]],
        "range": [vectors[100:], 50],
    }
    for name, second in unproved.items():
        with pytest.raises(errors.JobFailedError, match="only the numbers of its rows"):
            run(f"early-{name}", *second)
    assert run("early-repeated", vectors[50:200], first_id=50) == 200


@pytest.mark.parametrize("kind", NAMES)
def test_a_search_with_room_for_few_repeats_finds_them_all(rig, kind):
    random, seen, expected = np.random.default_rng(1), set(), {}
    for day in range(4):
        own = random.choice(900, 400, replace=False)
        rig.client.ingest(
            f"small-{kind}", rig.points(400, day).set_column(0, "id", NAMES[kind](own)), batch=str(day)
        )
        expected[str(day)] = len(seen.intersection(own))
        seen.update(own)
    # The search runs in this process, as that of a coordinator without workers and with memory for 100 suspects.
    node, alone = SimpleNamespace(memory=25_600, dir=rig.folder), SimpleNamespace(members=dict)
    context = SimpleNamespace(config=rig.config, etcd=rig.etcd, node=node, membership=alone)
    snapshot = catalog.snapshot(rig.etcd, f"small-{kind}")
    repeats, found = Repeats(context, snapshot, lambda: False), dict.fromkeys(expected, 0)
    for shard in snapshot.shards:
        found[shard.batch] += repeats.mask(shard.batch, shard.file).sum()
    assert found == expected
