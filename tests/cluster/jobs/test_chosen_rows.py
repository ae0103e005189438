"""`run --queries-batch` and `run --without` equal brute force, and keep a job's promises."""

import csv
import json

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from kestrel.cluster.catalog import records
from kestrel.datasets.ledger import Ledger
from kestrel.errors import ConflictError, InputError, JobFailedError, NotFoundError, WrongResultError
from kestrel.verify.links import join_neighbors_to_points
from kestrel.verify.shuffle import LocalScratch

K = 7
#: The queries are neither the first batches to be recorded nor the last.
NAMES = ["2026-03-01", "2026-03-03.b", "2026-03-03.a", "2026-03-02"]


def batch(number: int, count: int = 400) -> pa.Table:
    """A lattice, so that distances tie, with many copies of one vector. Some ids are negative."""
    random = np.random.default_rng(number)
    vectors = random.integers(-6, 7, (count, 4)).astype(np.float32)
    vectors[:30], vectors[-1] = 1, 40 + number
    ids = random.permutation(count) * 16 + number - 3000
    cards = [f"card-{card}" for card in random.integers(60, size=count)]
    vector = pa.FixedSizeListArray.from_arrays(vectors.ravel(), 4)
    return pa.table({"id": ids, "vector": vector, "card": cards, "amount": random.integers(50, size=count)})


BATCHES = {name: batch(number) for number, name in enumerate(NAMES)}
TODAY, PAST = (pa.concat_tables(BATCHES[NAMES[at]] for at in some) for some in ((1, 2), (0, 3)))


@pytest.fixture(scope="module")
def cards(rig):
    for name, rows in BATCHES.items():
        rig.client.ingest("cards", rows, batch=name, keep=["card", "amount"])
    return rig


def brute_force(queries: pa.Table, points: pa.Table, k: int = K) -> dict[int, tuple[list, list]]:
    """A query is not its own neighbour."""
    own, others = (np.array(each["vector"].to_pylist(), np.float64) for each in (queries, points))
    ids, lists = points["id"].to_numpy(), {}
    for query, vector in zip(queries["id"].to_pylist(), own, strict=True):
        squared = np.square(others - vector).sum(axis=1)
        first = [at for at in np.lexsort((ids, squared))[: k + 1] if ids[at] != query][:k]
        lists[query] = ids[first].tolist(), np.sqrt(squared[first]).astype(np.float32).tolist()
    return lists


def lists_in(rows: pa.Table) -> dict[int, tuple[list, list]]:
    found = {row["id"]: (row["neighbors"], row["distances"]) for row in rows.to_pylist()}
    assert len(found) == len(rows)
    return found


def less(rows: pa.Table, column: str, values: list) -> pa.Table:
    return rows.filter(pc.invert(pc.is_in(rows[column], pa.array(values))))


@pytest.mark.parametrize(("regions", "parts"), [(None, None), (1, 1), (1, 3), (5, 1), (4, 2)])
def test_queries_equal_brute_force_and_score_their_k_distance(cards, regions, parts):
    job = f"plan-{regions}-{parts}"
    result = cards.client.run("cards", job, K, queries_batch="2026-03-03*", regions=regions, parts=parts)
    rows = result.to_arrow()
    assert lists_in(rows) == brute_force(TODAY, PAST) and len(result) == len(TODAY)
    assert rows["score"].to_pylist() == [distances[-1] for distances in rows["distances"].to_pylist()]
    kept = ["id", "card", "amount"]
    assert rows.select(kept).sort_by("id").to_pylist() == TODAY.select(kept).sort_by("id").to_pylist()
    assert (result.report["points"], result.report["queries"]) == (len(PAST), len(TODAY))


def test_every_reader_answers_for_the_queries_alone(cards, tmp_path):
    cards.kestrel("run", "cards", "--job=day", f"--k={K}", "--queries-batch=2026-03-03*", "--regions=3")
    truth, card_of = (
        brute_force(TODAY, PAST),
        {row["id"]: row["card"] for row in pa.concat_tables([TODAY, PAST]).to_pylist()},
    )
    worst = {}
    for point in sorted(truth, key=lambda point: (-truth[point][1][-1], point)):
        worst.setdefault(card_of[point], point)

    def answer(*arguments: object) -> list[dict]:
        return list(csv.DictReader(cards.kestrel(*arguments).stdout.splitlines()))

    cards.kestrel("export", "day", out := tmp_path / "out")
    card, point = next(iter(worst.items()))
    for source in ("day", out):
        listed = answer("outliers", source, "--by=card", "--top=25")
        assert [(row["card"], int(row["id"])) for row in listed] == list(worst.items())[:25]
        explained = answer("explain", source, f"--where=card={card}", "--top=1")
        assert [int(row["id"]) for row in explained] == [point, *truth[point][0]]
        assert [bool(row["score"]) for row in explained] == [True] + [False] * K
        cards.kestrel("explain", source, f"--where=card={card}", "--format=table")
        assert card in cards.kestrel("report", source, "--by=card", "-o-").stdout
    result = cards.client.result("day")
    assert result.explain(f"card={card}", 1)["card"].to_pylist() == [
        card_of[each] for each in (point, *truth[point][0])
    ]
    assert set(result.outliers(5000, where={"card": card})["id"].to_pylist()) == {
        each for each in truth if card_of[each] == card
    }
    assert len(result.outliers(5000, batch="*.a")) == len(BATCHES["2026-03-03.a"])
    with pytest.raises(InputError, match="only searches batch"):
        result.outliers(batch="2026-03-01")
    with pytest.raises(InputError, match="only for its queries"):
        result.score(batch(9))

    for where in ([], ["--here"]):
        assert f"each of {len(TODAY)} ids" in cards.kestrel("verify", "day", *where).stdout
    for name, rows in ("past", PAST), ("today", TODAY):
        pq.write_table(rows, tmp_path / f"{name}.parquet")
    verify = "verify", tmp_path / "past.parquet", out, "--queries", tmp_path / "today.parquet"
    cards.kestrel(*verify)
    rows = pq.read_table(file := min(out.glob("*.parquet")))
    pq.write_table(rows.set_column(3, "score", pc.add(rows["score"], pa.scalar(1, pa.float32()))), file)
    assert cards.kestrel(*verify, check=False).returncode == WrongResultError.exit_code


def test_the_join_finds_a_neighbour_that_is_only_a_query(tmp_path):
    class Piece:
        def __init__(self, **columns: list) -> None:
            self.rows, self.batches = len(columns["id"]), lambda: pa.table(columns).to_batches()

    def check(neighbor: int) -> None:
        results = [Piece(id=[7, 8], neighbors=[[1], [neighbor]], distances=[[1.0], [1.0]])]
        spread = lambda function, pieces, *more: [function(piece, *more) for piece in pieces]
        join_neighbors_to_points(
            results, [Piece(id=[1]), Piece(id=[2])], 1, spread, LocalScratch(tmp_path), 1 << 20
        )

    check(2)
    with pytest.raises(WrongResultError, match="id 8 lists 7"):
        check(7)


def test_queries_that_make_no_job_are_refused_before_it_is_queued(cards):
    for options, error in [
        ({"queries_batch": "2026-04*"}, NotFoundError),
        ({"queries_batch": "2026-03-03*", "until": "2026-03-02"}, NotFoundError),
        ({"queries_batch": "2026*"}, InputError),
        ({"queries_batch": ""}, InputError),
        ({"queries_batch": "2026-03-02", "scores": "lof"}, InputError),
        ({"without": {"colour": ["red"]}}, InputError),
        ({"without": {"amount": ["much"]}}, InputError),
    ]:
        with pytest.raises(error):
            cards.client.run("cards", "refused", **options)
    assert "refused" not in [job["id"] for job in cards.client.jobs()]
    cards.client.run("cards", "taken", queries_batch="2026-03-02")
    for other in ({}, {"queries_batch": "2026-03-01"}):
        with pytest.raises(ConflictError):
            cards.client.run("cards", "taken", **other)


def test_a_query_with_the_id_of_a_point_is_a_repeat(rig):
    today = pa.concat_tables([batch(1), batch(0)[40:43]])
    for name, rows in ("old", batch(0)), ("new", today):
        rig.client.ingest("replayed", rows, batch=name, keep="card")
    with pytest.raises(JobFailedError, match="3 in all"):
        rig.client.run("replayed", "strict", K, queries_batch="new")
    result = rig.client.run(
        "replayed", "first", K, queries_batch="new", on_repeat="first", without={"card": ["card-1"]}
    )
    assert lists_in(result.to_arrow()) == brute_force(
        *(less(batch(each), "card", ["card-1"]) for each in (1, 0))
    )
    assert result.report["rows_left_out"] == 3
    rig.kestrel("verify", "first")


def test_rows_that_a_job_is_without_are_nobodys_neighbours(cards, tmp_path):
    frozen = [f"card-{card}" for card in range(0, 60, 3)]
    (file := tmp_path / "frozen.csv").write_text("\n".join(["card", *frozen, "card-unknown"]))
    run = "run", "cards", "--job=thawed", f"--k={K}", "--scores", "--regions=3", f"--without=card=@{file}"
    assert "20 of 21 values matched" in cards.kestrel(*run).stderr
    rest, result = less(pa.concat_tables([TODAY, PAST]), "card", frozen), cards.client.result("thawed")
    assert lists_in(result.to_arrow()) == brute_force(rest, rest)
    assert result.report["without"]["rows"] == len(TODAY) + len(PAST) - len(rest)
    assert not len(result.outliers(where={"card": frozen}))
    assert lists_in(result.score(late := batch(9, 50))) == brute_force(late, rest)
    with (
        pytest.MonkeyPatch.context() as patch
    ):  # As for so many late points that the client indexes the job's.
        patch.setattr("kestrel.cluster.storage.stored_batches._QUERIES_PER_NODE_MAX", 0)
        assert lists_in(result.score(late)) == brute_force(late, rest)
    for where in ([], ["--here"]):
        cards.kestrel("verify", "thawed", *where)
    assert records.find(cards.etcd, "thawed").without is None
    assert {
        each["left_out"]
        for each in json.loads(cards.kestrel("batches", "cards", "--job=thawed", "--json").stdout)
    } == {0}

    # An export cannot say which rows those were.
    cards.kestrel("export", "thawed", tmp_path / "out")
    for rows, code in (rest, 0), (pa.concat_tables([TODAY, PAST]), InputError.exit_code):
        pq.write_table(rows, tmp_path / "in.parquet")
        assert (
            cards.kestrel("verify", tmp_path / "in.parquet", tmp_path / "out", check=False).returncode == code
        )

    # The values are part of the job, and their order and their file's form are not.
    file.write_text("\n".join(["card-unknown", *reversed(frozen)]))
    assert "had already committed" in cards.kestrel(*run).stdout
    file.write_text("card-1\n")
    assert cards.kestrel(*run, check=False).returncode == ConflictError.exit_code
    cards.kestrel(*run, "--afresh")
    assert len(cards.client.result("thawed")) == len(
        less(pa.concat_tables([TODAY, PAST]), "card", ["card-1"])
    )


def test_a_list_may_name_ids_numbers_and_more_values_than_a_request_holds(cards):
    ids, many = BATCHES["2026-03-02"]["id"].to_pylist(), [*range(10**9, 10**9 + 7 * 300_000, 7), 3]
    result = cards.client.run("cards", "many", K, without={"id": ids, "amount": many})
    rest = less(less(pa.concat_tables([TODAY, PAST]), "id", ids), "amount", [3])
    assert lists_in(result.to_arrow()) == brute_force(rest, rest)
    with pytest.raises(JobFailedError, match="no queries"):
        cards.client.run("cards", "none", queries_batch="2026-03-02", without={"id": ids})


def test_a_cancelled_job_of_queries_resumes_and_a_lost_one_is_made_again(cards):
    run = (
        "run",
        "cards",
        "--job=stopped",
        f"--k={K}",
        "--queries-batch=2026-03-03*",
        "--regions=4",
        "--without=card=card-2",
    )
    held = cards.arm("task.query-merge.start", "always hold")
    try:
        cards.kestrel(*run, "--detach")
        cards.until(lambda: next(job for job in cards.client.jobs() if job["id"] == "stopped")["round"] == 4)
        cards.client.cancel("stopped")
    finally:
        held.unlink()
    cards.kestrel(*run)
    result, truth = (
        cards.client.result("stopped"),
        brute_force(*(less(each, "card", ["card-2"]) for each in (TODAY, PAST))),
    )
    assert result.report["cpu_seconds_resumed"] > 0 and lists_in(result.to_arrow()) == truth

    name, holders = min(each for each in cards.listed(result.record.folder).items() if "-scores-" in each[0])
    paused = cards.arm("repair.before_copy", "always hold")
    try:
        for node in holders:
            cards.path(node, name).unlink()
        assert "makes it again" in cards.kestrel(*run).stderr
    finally:
        paused.unlink()
    assert lists_in(cards.client.result("stopped").to_arrow()) == truth


def test_the_traffic_of_queries_is_forecast_and_kept_under_the_limit(rig):
    days = []
    for day in range(3):
        ids, vectors, _ = Ledger(5).draw(40_000 * day, 40_000 * (day + 1))
        rig.client.ingest("ledger", vectors, ids=ids, batch=f"day-{day}")
        days.append(vectors)

    def plan(*options: str) -> dict:
        return json.loads(rig.kestrel("plan", "ledger", "--queries-batch=day-2", "--json", *options).stdout)[
            "chosen"
        ]

    # One process repeats no task, however crowded the machine, and has the same planner.
    report = kestrel.knn(np.vstack(days[:2]), 20, queries=days[2], regions=24).report
    assert report["forecast_replication"] > 1.3
    assert report["replication"] == pytest.approx(report["forecast_replication"], rel=0.2)
    free = plan("--max-replication=inf")
    sketched = plan(f"--max-replication={free['replication']}")
    assert sketched["exchange"] == "sketch" and sketched["replication"] < free["replication"]
    limited = plan(f"--max-replication={sketched['replication']}")
    assert limited["regions"] < free["regions"] and limited["replication"] < sketched["replication"]


def test_a_dataset_has_one_model(rig, tmp_path):
    rig.client.ingest("modelled", batch(0), batch="before")
    assert rig.client.ingest("modelled", batch(1), batch="first", model="encoder 7").model == "encoder 7"
    pq.write_table(batch(2), feed := tmp_path / "feed.parquet")
    ingest = "ingest", "modelled", feed, "--batch=second", "--if-changed"
    for _ in range(2):  # Also once the feed is a batch.
        for flags in (["--model=encoder 8"], [], ["--model="]):
            refused = rig.kestrel(*ingest, *flags, check=False)
            assert refused.returncode == InputError.exit_code and "model" in refused.stderr
        rig.kestrel(*ingest, "--model=encoder 7")
    assert [each.model for each in rig.client.batches("modelled")] == ["", "encoder 7", "encoder 7"]
    assert "encoder 7" in rig.kestrel("datasets").stdout
    assert rig.client.run("modelled", "modelled").report["model"] == "encoder 7"
