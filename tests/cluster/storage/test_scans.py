"""The nodes answer an analyst's questions from their own files, and the answers are those that an export gives."""

import datetime
import uuid
from decimal import Decimal

import kestrel
import numpy as np
import pyarrow as pa
import pytest
from kestrel import errors
from kestrel.cluster import web
from kestrel.results.folder import FolderResult

ROWS = 150_000


def day(rig, number: int, rows: int) -> pa.Table:
    cards = np.random.default_rng(number).integers(rows // 10, size=rows)
    table = rig.points(rows, number * rows, dim=3)
    return table.append_column("card", [cards - 5]).append_column("name", [[f"c{card}" for card in cards]])


def questions(late: pa.Table, **points) -> dict:
    return {
        "outliers": lambda result: result.outliers(20, by="card"),
        "explain by number": lambda result: result.explain("card=-3"),
        "explain by text": lambda result: result.explain("name=c7"),
        "score": lambda result: result.score(late, **points),
    }


def run_with_export(rig, days: list[pa.Table], keep: list[str]):
    name = "-".join(keep[:2])
    for table in days:
        rig.client.ingest(name, table, keep=keep)
    (result := rig.client.run(name, name, 5, scores=True, regions=3)).export(rig.folder / name)
    return result, FolderResult(rig.folder / name)


def bytes_sent(rig) -> float:
    pages = (
        web.fetch(rig.config, (node.address, node.metrics_port), "/metrics")
        for node in rig.config.nodes.values()
    )
    lines = (line for page in pages for line in page.splitlines())
    return sum(float(line.split()[-1]) for line in lines if line.startswith("kestrel_store_bytes_sent_total"))


def test_a_question_moves_under_a_byte_for_each_point_and_outlives_bad_copies(start_rig):
    rig = start_rig(3, scrub_mib_per_second=0.001, repair_after_seconds=3600, maintenance_seconds=3600)
    days, late = [day(rig, number, ROWS) for number in range(2)], rig.points(30, 10**9, dim=3)
    result, export = run_with_export(rig, days, ["card", "name"])
    points = pa.concat_tables(days).select(["id", "vector"])
    expected = {name: ask(export) for name, ask in questions(late, points=points).items()}
    for name, ask in questions(late).items():
        before = bytes_sent(rig)
        assert ask(result) == expected[name], name
        assert 0 < bytes_sent(rig) - before < len(points), name

    for name, nodes in rig.listed().items():
        if "node1" in nodes:
            rig.flip_a_bit("node1", name)
    assert {name: ask(result) for name, ask in questions(late).items()} == expected
    rig.cluster.kill("node1")
    assert {name: ask(result) for name, ask in questions(late).items()} == expected


def test_picked_rows_keep_every_type(rig):
    def column(values, kind):
        return pa.array([values[row % len(values)] for row in range(600)], kind)

    columns = {
        "small": column([-1, None, 3], pa.int8()),
        "unsigned": column([2**32 - 1, 0, None], pa.uint32()),
        "huge": column([2**64 - 1, 1], pa.uint64()),
        "text": column(["é", "", None, "=1+1"], pa.string()),
        "raw": column([b"\xff\x00", None], pa.binary()),
        "uuid": column([uuid.UUID(int=7).bytes, None, uuid.UUID(int=8).bytes], pa.uuid()),
        "flag": column([True, None, False], pa.bool_()),
        "amount": column([Decimal("19.99"), None], pa.decimal128(6, 2)),
        "time": column(
            [datetime.datetime(2026, 3, 1, tzinfo=datetime.UTC), None], pa.timestamp("ns", "Asia/Tokyo")
        ),
        "share": column([0.5, None, 1.5], pa.float32()),
    }
    nested = {
        "nothing": pa.nulls(600),
        "items": column([[{"a": 1.5, "b": ["x", None]}], [], None, [None, {"a": None, "b": []}]], None),
        "tags": column([{"k": 1}, {}, None], pa.map_(pa.string(), pa.int16())),
    }
    points = rig.points(600)
    table = pa.table({"id": points["id"], "vector": points["vector"]} | columns | nested)
    result, export = run_with_export(rig, [table], list(columns | nested))
    assert result.outliers(90) == export.outliers(90)
    for name, values in columns.items():
        for where in ({name: [value]} for value in values[:3].to_pylist()):
            assert len(found := result.outliers(600, where=where)) >= 150
            assert found == export.outliers(600, where=where), where
    assert result.outliers(where="text=absent") == export.outliers(where="text=absent")
    with pytest.raises(errors.InputError, match="cannot be compared with 'many'"):
        result.outliers(where="small=many")


def test_late_points_of_several_requests_get_exact_lists_among_ties(rig):
    random = np.random.default_rng(0)
    points, late = (random.integers(6, size=(rows, 3)).astype(np.float32) for rows in (9000, 2000))
    rig.client.ingest("ties", points)
    found = rig.client.run("ties", "ties", scores=True).score(late)
    assert found["neighbors"].to_pylist() == kestrel.knn(points, queries=late).neighbors.tolist()


def test_a_large_bots_cards_are_found_by_its_place_and_its_stragglers_by_their_ids(rig):
    random, rows, bot = np.random.default_rng(0), 200_000, 34_000
    vectors = random.normal(size=(rows, 3))
    vectors[:bot] = 9 + 1e-5 * vectors[:bot]
    vectors[:3] = 9 + 1e-3 * np.eye(3)  # They list the bot, from a hundred times its width away.
    table = pa.table({"id": np.arange(rows) * 7919 % 200_003, "vector": list(vectors.astype(np.float32))})
    table = table.append_column("owner", [np.arange(rows) % 11]).append_column("token", [random.random(rows)])
    table = table[1:].take(random.permutation(rows - 1))
    result, export = run_with_export(rig, [table[:90_000], table[90_000:]], ["owner", "token"])
    before = bytes_sent(rig)
    members = result.groups(1)
    assert bytes_sent(rig) - before < 70 * bot
    assert len(members) == bot - 1 and members == export.groups(1)
    assert result.groups(by="owner") == export.groups(by="owner")
