"""Questions that set a result beside something else: an earlier result, its own input, or queries."""

from itertools import combinations, product
from types import SimpleNamespace

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors
from kestrel.results.folder import FolderResult
from kestrel.results.stand_ins import stand_ins


def batches(text: str) -> list[str]:
    """Each `@` is the beginning of a date."""
    return text.replace("@", "2026-03-0").split()


def compared(earlier: str, later: str, asked: str) -> list[str]:
    sides = [SimpleNamespace(name="a job", report={"batches": batches(each)}) for each in (later, earlier)]
    return sorted(stand_ins(sides[0], batches(asked), sides[1]))


@pytest.mark.parametrize(
    ("earlier", "added", "asked", "expected"),
    [
        ("@2 @1", "@3", "@3", "@2"),
        ("@1 @2 reference", "@3", "@3*", "@2"),
        ("@1.a @2.a @2.b", "@3.a @3.b @3.c", "@3*", "@2.a @2.b"),
        ("@1 @2.a @2.b", "@3.a", "@3*", "@2.a @2.b"),
        ("@1 @2.a @2.b", "@3", "@3", "@2.a @2.b"),
        ("@2.a @2.b", "@3.a @3.b", "@3.a", "@2.a"),
        ("@2.a @2.b @2.c", "@3.a @3.b", "@3*", "@2.a @2.b @2.c"),
        ("@2.a @2.b", "@3.a", "@3.a", "@2.a @2.b"),
        ("@2.a @2.b @2.c", "@3.a @3.b", "@3.a @3.b", "@2.a @2.b @2.c"),
        ("@2-a @2-b @2-c", "@3-a @3-b", "@3-a @3-b", "@2-a @2-b @2-c"),
        ("@1.a @2.a", "@2.b", "@2.a @2.b", "@2.a"),
        ("@1 @2 @3", "@4", "@3 @4", "@2 @3"),
        ("@1 @2.a", "@2.b", "@2*", "@2.a"),
        ("@1T00 @1T23", "@2T00", "@2T00", "@1T00 @1T23"),
        ("@1_06 @1_18", "@2_06 @2_18", "@2_06", "@1_18"),
        ("@1T06.a @1T18.a @1T18.b", "@2T06.a @2T18.a", "@2T06*", "@1T18.a @1T18.b"),
        ("@1T18.a @2T06.a", "@2T18.a", "@2T18*", "@2T06.a"),
        ("sun mon.a mon.b", "tue.a", "tue*", "mon.a mon.b"),
        ("sunday monday", "tuesday", "tuesday", "monday"),
        ("@1.0600 @1.1805", "@2.0600 @2.1810", "@2.0600 @2.1810", "@1.0600 @1.1805"),
        ("@1 @1.late", "@2", "@2", "@1 @1.late"),
        ("@1 @1.late", "@2 @2.late", "@2", "@1"),
        ("@1.a @1.b @2.a", "@2.b", "@2.b", "@2.a"),
        ("@1.eu1 @1.jp", "@2.eu2 @2.jp", "@2.eu* @2.us*", "@1.eu1"),
        ("@1.eu1 @1.na1", "@2.eu1 @2.us1", "@2.eu* @2.us*", "@1.eu1 @1.na1"),
        ("@1.a @1.b @2.a", "@2.b1 @2.b2", "@2.b*", "@2.a"),
        ("2026-02-28 @1", "@2", "2026-03-*", "@1"),
        ("@1.b @2.a @2.b", "@3.a", "*.a", "@2.a"),
        ("reference @1 notes", "@2", "reference @2*", "@1 reference"),
    ],
)
def test_a_day_stands_in_for_a_day(earlier, added, asked, expected):
    assert compared(earlier, f"{earlier} {added}", asked) == batches(expected)


def test_a_pattern_that_both_results_match_compares_whole_days_if_it_selects_them():
    assert compared("@1.a @1.b", "@2.a", "*.a") == batches("@1.a @1.b")


def some_of(slices: tuple[str, ...]) -> list[tuple[str, ...]]:
    return [each for count in range(len(slices)) for each in combinations(slices, count + 1)]


def as_the_manual_says(old: set[str], new: set[str], asked: set[str]) -> set[str] | None:
    """The slices of the earlier day that are compared, or None for a refusal. A batch named as its day is slice ""."""
    if asked in ({"*"}, new):
        return old
    if asked <= old:
        return asked
    return old if old <= asked else None


@pytest.mark.parametrize("star", ["", "*"])
@pytest.mark.parametrize("days", [("@1", "@2", "@3"), ("sun", "mon", "tue")], ids=["dates", "words"])
def test_every_choice_of_slices_is_compared_as_the_manual_says(days, star):
    slices = ("", ".a", ".b", ".c")

    def names(day: int, own) -> str:
        return " ".join(days[day] + each for each in own)

    for old, new in product(some_of(slices), repeat=2):
        earlier = f"{names(0, slices)} {names(1, old)}"
        for asked in [("*",), *some_of(new)]:
            written = [each + star * each.startswith(".") for each in asked]
            question = earlier, f"{earlier} {names(2, new)}", names(2, written)
            if expected := as_the_manual_says(set(old), set(new), set(asked)):
                assert compared(*question) == sorted(batches(names(1, expected))), question
            else:
                with pytest.raises(errors.InputError, match="--exclude"):
                    compared(*question)


@pytest.mark.parametrize(
    ("earlier", "added", "asked"), [("sun mon_a mon_b", "tue_a", "tue*"), ("@2.a @2.b", "@3.a @3.c", "@3.c")]
)
def test_a_stand_in_is_not_guessed(earlier, added, asked):
    with pytest.raises(errors.InputError, match="--exclude"):
        compared(earlier, f"{earlier} {added}", asked)


@pytest.mark.parametrize(
    ("column", "kept_as", "is_named"),
    [
        ("id", "key", True),
        ("id", "key", False),
        ("txn", "txn", True),
        ("txn", "txn", False),
    ],
)
def test_what_is_new_goes_by_keys_and_not_by_the_numbers_of_rows(tmp_path, column, kept_as, is_named):
    for day in range(3):
        vectors = np.random.default_rng(day).standard_normal((300, 4), np.float32)
        vectors[7] = 30 * (day + 1) * np.eye(4)[day]
        rows = {column: [f"t{day}-{row}" for row in range(300)], "vector": list(vectors)}
        pq.write_table(pa.table(rows), tmp_path / f"{day}.parquet")
    for night in (1, 2):
        paths = [str(tmp_path / name) for name in (f"{night - 1}.parquet", f"{night}.parquet", str(night))]
        assert cli.main(["knn", *paths, "--scores", "--quiet", f"--id-column={column}"]) == 0
    old, ranked = (
        kestrel.outliers(tmp_path / name, top)[kept_as].to_pylist() for name, top in [("1", 20), ("2", 40)]
    )
    earlier, later = (FolderResult(tmp_path / name) for name in "12")
    for result in () if is_named else (earlier, later):
        del result.report["key"]
    new = later.outliers(20, new_since=earlier)[kept_as].to_pylist()
    assert new == [key for key in ranked if key not in old][:20] and new[0] == "t2-7"


def searched(folder, metric: str = "euclidean", has_digest: bool = True) -> tuple[np.ndarray, FolderResult]:
    """Some points and their result. The reports of earlier releases have no digest of the points."""
    points = np.random.default_rng(0).standard_normal((2000, 4), np.float32)
    np.save(path := folder / "points.npy", points)
    assert cli.main(["knn", str(path), str(folder / "out"), "--scores", "--quiet", f"--metric={metric}"]) == 0
    result = FolderResult(folder / "out")
    if not has_digest:
        result.report.pop("points_digest", None)
    return points, result


@pytest.mark.parametrize("has_digest", [True, False])
@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
def test_late_points_are_not_scored_against_an_input_with_one_other_vector(tmp_path, metric, has_digest):
    points, result = searched(tmp_path, metric, has_digest)
    late = points[:1].copy()
    assert result.score(late, points=points)["neighbors"][0][0].as_py() == 0
    points[np.argmin(points @ late[0]), 0] += 0.01
    with pytest.raises(errors.InputError, match="not those"):
        result.score(late, points=points)


def test_late_points_are_not_scored_against_an_input_that_was_mirrored(tmp_path):
    points, result = searched(tmp_path)
    with pytest.raises(errors.InputError, match="not those"):
        result.score(points[:1], points=-points)


@pytest.mark.parametrize("k", [3, 50])
def test_all_queries_are_ranked_though_they_outnumber_the_points(k):
    random = np.random.default_rng(0)
    points, vectors = (random.standard_normal((count, 4), np.float32) for count in (20, 500))
    queries = pa.table({"id": np.arange(500) - 250, "vector": list(vectors)})
    found = kestrel.knn(points, k=k, ids=np.arange(20), queries=queries, scores="k-distance")
    assert (
        found.outliers(100)["id"].to_pylist()
        == found.ids[np.argsort(-found.scores, kind="stable")[:100]].tolist()
    )


def test_a_list_is_not_saved_among_the_rows_of_a_result(tmp_path):
    searched(tmp_path)
    assert cli.main(["outliers", str(tmp_path / "out"), "--output", str(tmp_path / "out/top.parquet")]) == 3
    assert len(kestrel.outliers(tmp_path / "out")) == 2000


def test_a_card_with_a_remark_is_not_passed_over(tmp_path, capsys):
    vectors = list(np.random.default_rng(0).standard_normal((30, 4), np.float32))
    pq.write_table(
        pa.table({"vector": vectors, "card": ["C7", "7 Eleven", "C8"] * 10}), tmp_path / "a.parquet"
    )
    out, frozen = str(tmp_path / "out"), tmp_path / "frozen.txt"
    assert cli.main(["knn", str(tmp_path / "a.parquet"), out, "--scores", "--keep=card"]) == 0
    for line, code in [
        ("stolen C7", 3),
        ("lost:C7.", 3),
        ("Store 7", 0),
        ("C7 stolen", 3),
        ("C7 stolen\nC7", 0),
        ('"C7 stolen"', 3),
        ("7 Eleven", 0),
    ]:
        frozen.write_text(f"C9\n{line}\n")
        capsys.readouterr()
        assert cli.main(["outliers", out, "--by=card", f"--exclude=card=@{frozen}"]) == code
    assert sorted(row[:2] for row in capsys.readouterr().out.splitlines()[1:]) == ["C7", "C8"]


@pytest.mark.parametrize("column", ["id", "card"])
@pytest.mark.parametrize("kind", [pa.int64(), pa.float64(), pa.decimal128(22, 2)], ids=str)
def test_nor_is_a_number_with_a_remark(tmp_path, column, kind):
    vectors = list(np.random.default_rng(0).standard_normal((30, 4), np.float32))
    numbers = pa.array(range(4700, 4730))
    rows = pa.table({"id": numbers, "vector": vectors, "card": numbers.cast(kind)})
    pq.write_table(rows, tmp_path / "a.parquet")
    out, frozen = str(tmp_path / "out"), tmp_path / "frozen.csv"
    assert cli.main(["knn", str(tmp_path / "a.parquet"), out, "--scores", "--keep=card"]) == 0
    for line in "4711 stolen", "stolen: 4711", "4711.00 stolen", "4711-stolen", "stolen,4711", "Frozen in Q1":
        for header in "", column:
            frozen.write_text(f"4710\n{line}\n{header}\n4712\n")
            assert cli.main(["outliers", out, f"--exclude={column}=@{frozen}"]) == 3, line


def test_nor_is_a_uuid(tmp_path):
    cards = pa.array([bytes([0xA0 + row] * 16) for row in range(9)], pa.uuid())
    pq.write_table(
        pa.table({"vector": list(np.eye(9, dtype=np.float32)), "card": cards}), tmp_path / "a.parquet"
    )
    out, frozen = str(tmp_path / "out"), tmp_path / "frozen.csv"
    assert cli.main(["knn", str(tmp_path / "a.parquet"), out, "--k=2", "--scores", "--keep=card"]) == 0
    for line, code in (f"{cards[0].as_py()} stolen", 3), ("card", 0):
        frozen.write_text(f"{line}\n{cards[1].as_py()}\n")
        assert cli.main(["outliers", out, f"--exclude=card=@{frozen}"]) == code, line


def with_kept(count: int, **kept) -> kestrel.Neighbors:
    points = np.random.default_rng(0).standard_normal((count, 4), np.float32)
    return kestrel.knn(points, k=2, scores=True, keep=kept)


@pytest.mark.parametrize(
    "where",
    ["card!=C1,C2", "card=C1,C2", "card != 'C1', 'C2'", "card != (C1, C2)", "card!=C1 C2", "card!=US|GB"],
)
def test_a_list_is_not_taken_for_one_value(where):
    with pytest.raises(errors.InputError, match="a --where of its own"):
        with_kept(3, card=["C1", "C2", "US"]).outliers(where=where)


@pytest.mark.parametrize(("where", "count"), [("tag!=a,b", 2), ("tag != 'a,c'", 3), ("tag!=c,d", 3)])
def test_a_value_may_look_like_a_list(where, count):
    assert len(with_kept(3, tag=["a", "b", "a,b"]).outliers(where=where)) == count


@pytest.mark.parametrize(
    "kind", [pa.time32("s"), pa.time64("us"), pa.duration("ms"), pa.duration("ns")], ids=str
)
def test_a_time_is_matched_however_it_is_written(kind):
    hour = 3600 * 1000 ** ["s", "ms", "us", "ns"].index(kind.unit)
    found = with_kept(3, t=pa.array([0, hour, 2 * hour], kind))
    for where, ids in {"t=01:00": [1], "t!=1:00:00.000": [0, 2], "t > 1:00": [2], "t=03:00": []}.items():
        assert sorted(found.outliers(where=where)["id"].to_pylist()) == ids
    with pytest.raises(errors.InputError, match="cannot be compared with '1am'"):
        found.outliers(where="t!=1am")


@pytest.mark.parametrize(("first_id", "cards"), [(1, 300), (0, 30)])
def test_an_earlier_releases_cards_are_not_taken_for_its_keys(tmp_path, first_id, cards):
    vectors = list(np.random.default_rng(0).standard_normal((300, 4), np.float32))
    for night in "12":
        rows = {"id": np.arange(300, dtype="u8") + first_id, "vector": vectors}
        rows["card"] = [f"{night}-{row % cards}" for row in range(300)]
        pq.write_table(pa.table(rows), path := tmp_path / "feed.parquet")
        assert cli.main(["knn", str(path), str(tmp_path / night), "--scores", "--quiet", "--keep=card"]) == 0
    earlier, later = (FolderResult(tmp_path / night) for night in "12")
    del earlier.report["key"], later.report["key"]
    assert later.outliers(20, new_since=earlier)["id"] == later.outliers(40)["id"][20:]


def test_a_card_that_came_with_a_wider_type_is_in_no_earlier_result():
    found = with_kept(3, card=np.arange(3, dtype=np.int32))
    for cards in ([1, 2**32], ["1", str(2**32)], pa.array([1, 2**32])):
        assert found.outliers(where={"card": cards})["card"].to_pylist() == [1]
    assert len(found.outliers(where=f"card!={2**32}")) == 3
