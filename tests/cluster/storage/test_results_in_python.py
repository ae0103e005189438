"""A job's result gives the matrices that `kestrel.knn` would, and its export knows the job's points."""

from decimal import Decimal

import kestrel
import numpy as np
import pyarrow as pa
import pytest
from kestrel.errors import InputError

VECTORS = (np.random.default_rng(0).integers(-200, 200, (60, 4)) / 64).astype(np.float32)


@pytest.mark.parametrize(("name", "first_query", "k"), [("from-zero", 0, 3), ("few", 1000, 20)])
def test_a_job_of_queries_is_read_as_matrices(rig, name, first_query, k):
    ids, query_ids = np.arange(100, 150), np.arange(first_query, first_query + 10)
    rig.client.ingest(name, pa.table({"id": ids, "vector": list(VECTORS[:50])}), batch="past")
    rig.client.ingest(name, pa.table({"id": query_ids, "vector": list(VECTORS[50:])}), batch="today")
    result = rig.client.run(name, name, k, queries_batch="today")
    right, found = kestrel.knn(VECTORS[:50], k, ids=ids, queries=VECTORS[50:]), result.to_numpy()
    assert np.array_equal(found.ids, query_ids) and np.array_equal(found.point_ids, ids)
    assert np.array_equal(found.neighbors, right.neighbors)
    assert np.array_equal(result.to_sparse().toarray(), right.to_sparse().toarray())


@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
def test_the_export_of_a_job_that_left_rows_out_refuses_mirrored_points(rig, tmp_path, metric):
    table = pa.table({"id": np.arange(-30, 30), "vector": list(VECTORS)})
    rig.client.ingest(metric, table[:40], metric=metric)
    rig.client.ingest(metric, table[39:], metric=metric)
    rig.client.run(metric, metric, 3, scores=True, on_repeat="first").export(out := tmp_path / "out")
    assert kestrel.score(out, VECTORS[:1], points=table)["neighbors"][0][0].as_py() == -30
    with pytest.raises(InputError, match="not those"):
        kestrel.score(out, VECTORS[:1], points=table.set_column(1, "vector", [list(-VECTORS)]))


@pytest.mark.parametrize(
    ("name", "days"),
    [
        ("places", [pa.array([Decimal("123.45")]), pa.array([Decimal("1.234")])]),
        ("signs", [pa.array([2**32 - 1], pa.uint32()), pa.array([-1], pa.int32())]),
    ],
)
def test_kept_numbers_come_back_in_a_type_that_holds_all_days(rig, name, days):
    for day, amounts in enumerate(days):
        rig.client.ingest(name, rig.points(1, day).append_column("amount", amounts), keep="amount")
    kept = rig.client.run(name, name, 1).to_numpy().kept
    assert kept["amount"].to_pylist() == [amounts[0].as_py() for amounts in days]
