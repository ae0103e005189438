"""What an analyst asks of a folder: comparisons, exclusions, a bot's cards, explanations and late points."""

import csv
import datetime
import io
from collections import Counter
from decimal import Decimal

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors
from kestrel.io.value_list import read_values
from kestrel.results.folder import FolderResult

ROWS, BOT, COPIES = 6000, 900, 400


def transactions(seed: int = 0) -> pa.Table:
    """The first rows are a bot, a third of it exact repeats. Then come copies of one vector, and then a cloud."""
    random = np.random.default_rng(seed)
    vectors = random.normal(size=(ROWS, 4))
    vectors[:BOT] = 9 + 1e-3 * vectors[:BOT] * (np.arange(BOT) % 3 > 0)[:, None]
    vectors[BOT : BOT + COPIES] = -9
    cards = np.r_[random.zipf(2, BOT) % 7, random.integers(7, 400, ROWS - BOT)]
    return pa.table(
        {
            "id": random.permutation(ROWS).astype(np.int32) * 3,
            "vector": list(vectors.astype(np.float32)),
            "card": [f"<i>{number:03}" for number in cards],
            "amount": [
                Decimal(int(cents)) / 100 if cents % 50 else None
                for cents in random.integers(20_000, size=ROWS)
            ],
            "items": random.integers(10, size=ROWS).astype(np.uint8),
            "day": [datetime.date(2026, 3, 1 + row % 30) for row in range(ROWS)],
        }
    )


@pytest.fixture(scope="module")
def nights(tmp_path_factory):
    folder = tmp_path_factory.mktemp("nights")
    for seed in (0, 1):
        pq.write_table(transactions(seed), path := folder / f"{seed}.parquet")
        options = "--quiet", "--regions=9", "--scores", "--keep=card,amount,items,day"
        assert cli.main(["knn", str(path), str(folder / str(seed)), *options]) == 0
    return folder


@pytest.fixture
def ask(nights, capsys):
    def run(command: str, *options, code: int = 0):
        assert cli.main([command, str(nights / "0"), *map(str, options)]) == code
        said = capsys.readouterr()
        assert not code or (not said.out and len(said.err.splitlines()) == 1)
        return said.err if code else list(csv.DictReader(io.StringIO(said.out)))

    return run


@pytest.fixture(scope="module")
def ranked(nights) -> list[dict]:
    return sorted(pq.read_table(nights / "0").to_pylist(), key=lambda row: (-row["score"], row["id"]))


@pytest.mark.parametrize(
    ("where", "passes"),
    [
        (["amount > 100"], lambda row: (row["amount"] or 0) > 100),
        (["amount<=19.995"], lambda row: (row["amount"] or 99) < 20),
        (["items >= 2.5", "items<300", "items != 7"], lambda row: row["items"] in (3, 4, 5, 6, 8, 9)),
        (
            ["day < 2026-03-03", "items=1", "items = 2"],
            lambda row: row["day"].day < 3 and row["items"] in (1, 2),
        ),
        (["amount!="], lambda row: row["amount"] is not None),
        (["card == '<i>020'"], lambda row: row["card"] == "<i>020"),
        (["card=<i>020"], lambda row: row["card"] == "<i>020"),
        (["id < 1e2"], lambda row: row["id"] < 100),
    ],
)
def test_comparisons_equal_a_plain_filter(ask, ranked, where, passes):
    listed = ask("outliers", "--top=40", *(f"--where={each}" for each in where))
    assert [int(row["id"]) for row in listed] == [row["id"] for row in ranked if passes(row)][:40] != []


def test_frozen_cards_and_those_of_the_last_list_make_way_for_others(ask, nights, ranked, tmp_path):
    cards = list(dict.fromkeys(row["card"] for row in ranked))
    ask("outliers", "--by=card", "--top=300", "--output", frozen := tmp_path / "frozen.csv")
    listed = ask(
        "outliers", "--by=card", "--top=3", f"--exclude=card=@{frozen}", f"--exclude=card={cards[301]}"
    )
    assert [row["card"] for row in listed] == [cards[300], *cards[302:304]]

    earlier = kestrel.outliers(nights / "1", 100, by="card")["card"].to_pylist()
    listed = ask("outliers", "--by=card", "--top=100", "--new-since", nights / "1")
    assert (
        [row["card"] for row in listed]
        == [card for card in cards if card not in earlier][:100]
        != cards[:100]
    )
    assert kestrel.outliers(nights / "0", 5, new_since=nights / "0")["id"].to_pylist() == [
        row["id"] for row in ranked[5:10]
    ]


@pytest.mark.parametrize(
    "text",
    [
        "007\n8\n",
        '\ufeff"007"\r\n\r\n8',
        "card_id\n007\n8\n",
        '\nsince;Card ID\n"a;b";007\n;\nc;8\n',
        "CARD_ID\tnote\r007\tx, y\r8\t\r",
    ],
)
def test_a_list_of_cards_is_read_however_it_was_saved(tmp_path, text):
    (path := tmp_path / "frozen").write_bytes(text.encode())
    assert read_values(path, "card_id") == ["007", "8"]


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"card,since\n1,2\n", "line 1: .* is more than one value"),
        (b"1\n2;lost\n", "line 2: .* is more than one value"),
        (b"Frozen\n\ncard_id;why\n1;a\n", "line 3: .* is a header, but not the first line"),
        (b"card_id,CARD_ID\n1,2\n", "several columns called"),
        (b"note,card_id\na,b,1\n", "line 2: .* does not fit the header"),
        (b"card_id,note\n1,a\n2\n", "line 3: .* does not fit the header"),
        (b'card_id\n"1\n2\n', "line 2: .* not valid CSV"),
        (b"4.11111E+15\n", "rounded"),
        (b"4E+15\n", "rounded"),
        (b"4.11111111111101e+15\n", "rounded"),
        (b'card_id,why\n4000,"Big Al\n4001,x\n4002,Pizza 12"\n', "line 2: .* opens a quote"),
        (b'why;card_id\n";4000\n";4001\n', "line 2: .* opens a quote"),
        ("1\n2\n".encode("utf-16-le"), "UTF-8"),
    ],
)
def test_a_list_of_cards_that_could_be_misread_is_refused(tmp_path, data, message):
    (path := tmp_path / "frozen").write_bytes(data)
    with pytest.raises(errors.InputError, match=message):
        read_values(path, "card_id")


@pytest.mark.parametrize(
    ("command", "code", "message"),
    [
        (["outliers", "--where=price > 3"], 3, "no kept column 'price'"),
        (["outliers", "--where=amount > lots"], 3, "cannot be compared with 'lots'"),
        (["outliers", "--where=amount >"], 3, "cannot be compared with ''"),
        (["outliers", "--where=day > 5"], 3, "cannot be compared with '5'"),
        (["outliers", "--where=card > 5"], 3, "text cannot be ordered against the number 5"),
        (["outliers", "--where=card = a and items > 2"], 3, "a --where of its own"),
        (["outliers", "--exclude=card=@absent.csv"], 3, "cannot read absent.csv"),
        (["outliers", "--exclude=items=many"], 3, "cannot be compared with 'many'"),
        (["groups", "--members=3"], 5, "no group 3"),
        (["groups", "--by=price"], 3, "no kept column 'price'"),
        (["explain", "--where=card=nobody"], 5, "no point with card = nobody"),
        (["score", "late.parquet"], 3, "--points"),
    ],
)
def test_a_question_that_makes_no_sense_gets_one_line(ask, command, code, message):
    assert message in ask(*command, code=code)


def test_a_group_has_exactly_the_planted_points_and_their_cards(ask, nights, tmp_path):
    assert [(row["group"], row["points"]) for row in ask("groups")] == [("1", str(BOT)), ("2", str(COPIES))]
    everyone = []
    for number, planted in enumerate([transactions()[:BOT], transactions()[BOT : BOT + COPIES]], 1):
        members = [{"id": int(row["id"]), "card": row["card"]} for row in ask("groups", "--members", number)]
        assert members == planted.select(["id", "card"]).sort_by("id").to_pylist()
        counts = Counter(sorted(planted["card"].to_pylist())).most_common()
        everyone += (
            expected := [{"group": str(number), "card": card, "count": str(count)} for card, count in counts]
        )
        assert ask("groups", "--members", number, "--by=card") == expected
    assert ask("groups", "--by=card") == everyone
    ask("report", "--by=card", "-o", page := tmp_path / "page.html")
    assert f"&lt;i&gt;001 ({everyone[0]['count']})" in page.read_text() and "<i>0" not in page.read_text()


def test_a_card_is_explained_by_its_worst_points_and_their_neighbours(ask, nights, ranked):
    rows, card, expected = {row["id"]: row for row in ranked}, ranked[0]["card"], []
    for point in [row for row in ranked if row["card"] == card][:2]:
        for rank, (other, distance) in enumerate(
            zip([point["id"], *point["neighbors"]], [0, *point["distances"]], strict=True)
        ):
            own = {name: value for name, value in rows[other].items() if not isinstance(value, list)}
            expected.append(
                own
                | {
                    "point": point["id"],
                    "rank": rank,
                    "distance": distance,
                    "k_distance": rows[other]["distances"][-1],
                }
            )
    assert FolderResult(nights / "0").explain({"card": card}, 2).to_pylist() == expected
    assert [int(row["id"]) for row in ask("explain", f"--where=card={card}", "--top=2")] == [
        row["id"] for row in expected
    ]
    assert f"id {ranked[0]['id']} scores" in next(
        iter(ask("explain", f"--where=card={card}", "--format=table")[0])
    )


@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
def test_late_points_get_exact_lists_and_about_the_scores_that_a_new_job_gives(tmp_path, metric):
    points = np.stack(transactions()["vector"].to_numpy())
    late = np.vstack(
        [np.random.default_rng(5).normal(size=(60, 4)), [[-9] * 4, [-9, -9, -9, -8.5], [30, 0, 0, 0]]]
    ).astype(np.float32)
    np.save(old := tmp_path / "old.npy", points)
    assert (
        cli.main(
            [
                "knn",
                str(old),
                str(tmp_path / "out"),
                "--scores",
                "--quiet",
                "--regions=3",
                f"--metric={metric}",
            ]
        )
        == 0
    )
    found, exact = (
        FolderResult(tmp_path / "out").score(late, points=old),
        kestrel.knn(points, queries=late, metric=metric),
    )
    assert found["neighbors"].to_pylist() == exact.neighbors.tolist()
    assert found["distances"].to_pylist() == exact.distances.tolist()
    again = kestrel.knn(np.vstack([points, late]), scores=True, metric=metric).scores[ROWS:]
    assert np.median(abs(np.log2(found["score"].to_numpy() / again))) < 0.25
    copy, beside, far = found["score"].to_pylist()[-3:]
    assert copy == 1 and (metric == "cosine" or min(beside, far) > ROWS / 10)
    with pytest.raises(errors.InputError, match="not those that"):
        FolderResult(tmp_path / "out").score(late, points=points[1:])


def test_honest_late_points_score_high_no_more_often_than_the_jobs_own(tmp_path):
    """Many of them list only the copies of one vector, which list none of them back."""
    honest = np.random.default_rng(0).normal(size=(14_000, 4)).astype(np.float32)
    np.save(old := tmp_path / "old.npy", np.vstack([honest[:10_000], honest[:400].repeat(30, axis=0)]))
    assert cli.main(["knn", str(old), str(tmp_path / "out"), "--scores", "--quiet"]) == 0
    scores = FolderResult(tmp_path / "out").score(honest[10_000:], points=old)["score"].to_numpy()
    least = kestrel.outliers(tmp_path / "out", 100)["score"][-1].as_py()
    assert 0.005 < (scores >= least).mean() < 0.02
