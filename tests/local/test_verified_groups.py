"""`verify` finds a report's groups again, and checks scores that were scaled or are of an earlier definition."""

import json
from dataclasses import replace

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import WrongResultError


def with_bots(seed: int, dim: int = 6) -> np.ndarray:
    """A cloud, and bots that repeat a few vectors more or less exactly, with stray points at every distance."""
    random = np.random.default_rng(seed)
    parts = [random.normal(size=(4000, dim))]
    for spot in random.normal(size=(12, dim)):
        vectors = spot + 10 ** random.uniform(-4, -1.5) * random.normal(size=(random.integers(1, 6), dim))
        copies = random.choice(vectors, random.integers(10, 200))
        parts.append(copies + random.choice([0, 1e-6, 1e-4]) * random.normal(size=copies.shape))
        parts.append(spot + 10 ** random.uniform(-6, -1, (8, 1)) * random.normal(size=(8, dim)))
    return random.permutation(np.vstack(parts))


def verify(folder, points: np.ndarray, found, **claims) -> int:
    """Saves a result that is in memory, with other `claims` in its report."""
    (out := folder / "out").mkdir(exist_ok=True)
    pq.write_table(pa.table({"id": found.ids, "vector": list(points)}), folder / "in.parquet")
    pq.write_table(found.to_arrow(), out / "rows.parquet")
    (out / "_report.json").write_text(json.dumps(found.report | claims))
    return cli.main(["verify", str(folder / "in.parquet"), str(out), "--rows=1", "--top=0"])


@pytest.mark.parametrize(
    "options",
    [{"k": 5}, {"k": 3}, {"metric": "cosine"}, {"scores": "lof"}, {"float64": True}, {"first_id": -2000}],
    ids=str,
)
def test_the_groups_of_any_plan_are_those_that_verify_finds(tmp_path, capsys, options):
    options = {"k": 10, "scores": True} | options
    first_id, kind = options.pop("first_id", 0), np.float64 if options.pop("float64", False) else np.float32
    for seed, regions in enumerate([1, 4, 19]):
        points = with_bots(seed).astype(kind)
        found = kestrel.knn(points, ids=first_id + np.arange(len(points)), regions=regions, **options)
        assert len(found.report["duplicate_groups"]) > 5 and verify(tmp_path, points, found) == 0
        assert "groups of near-duplicates follow" in capsys.readouterr().out


def first_with(name: str, change):
    return lambda groups: [groups[0] | {name: change(groups[0][name])}, *groups[1:]]


FORGERIES = {
    "one more point": first_with("points", lambda points: points + 1),
    "another id": first_with("id", lambda lowest: lowest + 1),
    "narrower": first_with("k_distance", lambda width: 0.99 * width),
    "no width": first_with("k_distance", lambda _: None),
    "one left out": lambda groups: groups[:-1],
    "out of order": lambda groups: groups[::-1],
    "no list": lambda _: None,
}


@pytest.mark.parametrize("exponent", [0, -200, 200])
@pytest.mark.parametrize("forgery", FORGERIES)
def test_a_wrong_group_is_caught(tmp_path, forgery, exponent):
    found = kestrel.knn(points := np.ldexp(with_bots(0), exponent), 10, scores=True)
    groups = FORGERIES[forgery](found.report["duplicate_groups"])
    assert verify(tmp_path, points, found, duplicate_groups=groups) == WrongResultError.exit_code


@pytest.mark.parametrize("exponent", [-200, 200])
def test_the_scores_of_scaled_float64_are_checked(tmp_path, exponent):
    found = kestrel.knn(points := np.ldexp(with_bots(0), exponent), 10, scores=True)
    assert found.report["scores_scaled_by_power_of_two"] and verify(tmp_path, points, found) == 0
    scores = found.scores + np.float32(np.arange(len(points)) == 77)
    assert verify(tmp_path, points, replace(found, scores=scores)) == WrongResultError.exit_code


def test_the_capped_scores_of_the_second_definition_pass_by_that_alone(tmp_path):
    points = np.float32(with_bots(0))
    points[:2] = np.eye(2, 6) * [[2e38], [3e38]]
    found = kestrel.knn(points, scores=True)
    found.scores[:2] = 0.75 * len(points) / (1 + 2**-16)
    assert verify(tmp_path, points, found) == WrongResultError.exit_code
    assert verify(tmp_path, points, found, score_definition=2) == 0
