"""Negative ids on a cluster, beside the same points with shifted ids in one process."""

import kestrel
import numpy as np
import pyarrow.parquet as pq
import pytest
from kestrel.errors import InputError, JobFailedError
from kestrel.results.folder import FolderResult

from tests.signed import assert_same_answers, points, shifted


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.mark.parametrize("id_type", ["int32", "int64"])
def test_a_job_answers_as_one_of_shifted_ids(cluster, tmp_path, id_type):
    client, table = kestrel.connect(cluster.file), points(id_type, 3000).sort_by([("id", "descending")])
    for name, each in ("signed", table), ("twin", shifted(table)):
        pq.write_table(each, tmp_path / f"{name}.parquet")
    cluster.kestrel("knn", tmp_path / "twin.parquet", tmp_path / "twin", "--k=6", "--scores", "--keep=card")
    # The first batch has no negative id, and the last two share one.
    for rows in table[:1000], table[1000:2501], table[2500:]:
        client.ingest(id_type, rows, keep="card")
    with pytest.raises(InputError, match="has negative ids, and this batch has uint64 ids"):
        client.ingest(id_type, shifted(table[:5]), keep="card")
    with pytest.raises(
        JobFailedError, match=rf"id {table['id'][2500]} appears .*in all: {table['id'][2500]}\)"
    ):
        client.run(id_type, f"{id_type}-repeats", 6)

    result = client.run(id_type, id_type, 6, scores=True, regions=3, on_repeat="first")
    assert_same_answers(result, FolderResult(tmp_path / "twin"), table)
    assert result.report["digest"] == kestrel.knn(table, 6).report["digest"]
    assert result.report["repeats"][0]["ids"] == [table["id"][2500].as_py()]
    assert np.array_equal(result.to_numpy().ids, np.sort(table["id"]))
    assert str(result.neighbors(-1).neighbors[0]) in cluster.kestrel("neighbors", id_type, -1).stdout
    cluster.kestrel("verify", id_type)
    result.export(tmp_path / "export")
    cluster.kestrel("verify", tmp_path / "signed.parquet", tmp_path / "export")
