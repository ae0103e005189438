"""What lets `kestrel verify` grow: the sieve in float32, and the relays of its join."""

import weakref

import numpy as np
import pyarrow as pa
import pytest
from kestrel.cluster.verify import spread as on_workers
from kestrel.cluster.verify.stored import packed
from kestrel.errors import WrongResultError
from kestrel.results import ranking
from kestrel.verify import brute_force, folding, nearest, shuffle
from kestrel.verify.check import Effort, check, spread_on_threads
from kestrel.verify.scans import Claims, summarize_result


@pytest.mark.parametrize("precision", [np.float32, np.float64])
@pytest.mark.parametrize("dim", [1, 24, 4096])
@pytest.mark.parametrize("offset", [0, 30, 1e6])
def test_the_sieves_drop_no_neighbour_at_any_scale(precision, dim, offset):
    ids, random = np.arange(30 if dim > 100 else 200, dtype=np.uint64), np.random.default_rng(dim)
    for scale in (1e-42, 1e-30, 1e-23, 1e-21, 1e-19, 1e-15, 1, 1e11, 1e17, 1e19, 1e31):
        vectors = ((offset + random.normal(size=(len(ids), dim))) * scale).astype(precision)
        neighbors, distances = brute_force.neighbors(ids, vectors, 3, range(8))
        queries = nearest.Queries(ids[:8], vectors[:8], neighbors.max(axis=1), distances[:, -1])
        assert np.array_equal(nearest.scan(queries, ids, vectors, 3).neighbor, neighbors.ravel()), scale


def joined(folder, ids, values, buckets):
    """What each worker receives, and the most files that any step reads."""
    scratch, widest = shuffle.LocalScratch(folder), 0
    digit = shuffle.Digit.first(buckets * shuffle._BUCKET_POINTS, 1 << 30)

    def spread(function, pieces, *arguments):
        nonlocal widest
        widest = max(widest, *(len(piece.files) for piece in pieces))
        return spread_on_threads(function, pieces, *arguments)

    offers = [shuffle.offer(scratch, f"offer-{at}", ids[at], values[at], digit) for at in range(len(ids))]
    replies = shuffle.exchange(scratch, "reply", [offers], digit, spread, are_rows=True)
    received = [shuffle.receive(scratch, *pair, digit) for pair in zip(ids, replies, strict=True)]
    return np.array(received), max(widest, *map(len, replies))


def offered(workers):
    """Each worker has the rows of 50 ids, whose values they are, and asks about 50 others."""
    own = np.arange(workers * 50).reshape(workers, 50)
    asked = np.random.default_rng(0).integers(own.size, size=own.shape)
    return np.hstack([own, asked]).astype(np.uint64), np.hstack([own, 0 * asked + shuffle.ELSEWHERE]).astype(
        "f4"
    )


@pytest.mark.parametrize(
    ("workers", "buckets", "fan_out"), [(1, 1, 40), (144, 144, 40), (2, 50, 40), (30, 27, 3)]
)
def test_a_join_answers_every_id_and_no_step_reads_from_every_worker(
    tmp_path, monkeypatch, workers, buckets, fan_out
):
    monkeypatch.setattr(shuffle, "_FAN_OUT_MAX", fan_out)
    ids, values = offered(workers)
    received, widest = joined(tmp_path, ids, values, buckets)
    assert np.array_equal(received, ids) and widest <= 12


def test_two_rows_of_one_id_meet_though_they_pass_different_relays(tmp_path):
    ids, values = offered(50)
    ids[33, 0] = 7
    with pytest.raises(WrongResultError, match="id 7 is in the input twice"):
        joined(tmp_path, ids, values, 50)


class Piece:
    def __init__(self, table):
        self.rows, self.batches = len(table), table.to_batches


def test_the_contenders_of_few_files_are_held_at_once():
    ids, vectors = np.arange(600, dtype=np.uint64), np.random.default_rng(0).random((600, 3), np.float32)
    neighbors, distances = brute_force.neighbors(ids, vectors, 2, range(600))
    rows = pa.table({"id": ids, "neighbors": list(neighbors), "distances": list(distances)})
    answers, most = [], 0

    def spread(function, pieces, *arguments):
        nonlocal most
        for piece in pieces:
            answer = function(piece, *arguments)
            if function is summarize_result:
                answers.append(weakref.ref(answer.far.ids))
                most = max(most, sum(each() is not None for each in answers))
            yield answer

    points = [Piece(pa.table({"id": ids, "vector": list(vectors)}))]
    check(points, [Piece(rows[at : at + 2]) for at in range(0, 600, 2)], Claims(2), Effort(), spread)
    assert len(answers) == 300 and most <= 40


def test_workers_answers_are_joined_as_they_come_and_none_counts_twice():
    count = folding.joined_by(sum)(lambda piece: piece)
    work = on_workers._Pass(count, range(4), range(4), b"", on_workers.Turn.USUAL, 0, folding.Fold(count, ()))
    for places in [0, 1], [1, 2], [3]:
        work.take(places, [packed(sum(10**place for place in places))])
    assert list(work.without_call()) == [2] and not any(work.answers.values())
    work.take([2], [packed(100)])
    assert work.fold.joined() == 1111


def test_ranking_many_parts_looks_at_each_parts_table_a_few_times(monkeypatch):
    class OneRowEach(ranking.TableRows):
        part_count = 1000

        def scores_in(self, part):
            return pa.table({"score": np.float32([part]), "reason": ["far"]})

        def ids_at(self, part, positions):
            return np.full(len(positions), part)

    looks = []
    monkeypatch.setattr(ranking, "len", lambda sized: looks.append(1) or len(sized), raising=False)
    best = ranking._leaders(OneRowEach(pa.table({"id": [0]}), {"points": 1000}), 1000, None)
    assert best["id"].to_pylist() == list(range(999, -1, -1)) and len(looks) < 20_000
