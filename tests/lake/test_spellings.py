"""Tables and buckets spell their columns as warehouses do, and give their files no order."""

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from kestrel.errors import InputError
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading

from .test_lakes import VECTORS, assert_reads, iceberg_table, rows


@pytest.mark.parametrize("kind", ["delta", "iceberg"])
def test_a_tables_columns_are_found_in_any_case(tmp_path, kind):
    given = rows(500, 900).rename_columns(["ID", "VECTOR"])
    for name, values in zip("ZYX", VECTORS[500:900].T[::-1], strict=True):
        given = given.append_column(name, [values])
    if kind == "delta":
        write_deltalake(path := tmp_path, given)
    else:
        (table := iceberg_table(tmp_path, given.schema)).append(given)
        path = table.metadata_location
    assert_reads(path, range(500, 900))
    assert_reads(path, range(500, 900), vector_column="x,y,z")
    assert kestrel.knn(path, keep="x").kept["x"].to_pylist() == given["X"].to_pylist()


def test_the_names_of_a_tables_partitions_are_no_order(tmp_path):
    given = rows(0, 120).drop_columns("id").append_column("month", pa.array(np.arange(120) % 12))
    write_deltalake(tmp_path, given, partition_by="month")
    assert len(kestrel.knn(tmp_path).ids) == PinnedInput([tmp_path], Reading()).rows == 120


def test_unpadded_numbers_in_a_bucket_are_refused_by_their_urls(tmp_path, s3):
    (folder := tmp_path / "in").mkdir()
    for number in range(12):
        pq.write_table(rows(10 * number, 10 * number + 10).drop_columns("id"), folder / f"{number}.parquet")
    url = s3.upload(folder, "unpadded")
    for read in (kestrel.knn, lambda path: PinnedInput([path], Reading())):
        with pytest.raises(InputError, match=f"{url}/10.parquet comes before {url}/2.parquet"):
            read(url)
    found = kestrel.knn([f"{url}/?.parquet", f"{url}/??.parquet"])
    assert found.report["digest"] == kestrel.knn(VECTORS[:120]).report["digest"]


def test_a_job_on_ray_takes_the_ids_of_files_that_spell_them_differently(sandbox):
    (folder := sandbox.folder / "spelt").mkdir()
    pq.write_table(rows(500, 700).rename_columns(["ID", "Vector"]), folder / "part_10.parquet")
    pq.write_table(rows(700, 900).select(["vector", "id"]), folder / "part_2.parquet")
    url, out = sandbox.s3.upload(folder, folder.name), "s3://lake/of-spelt"
    expected = kestrel.knn(VECTORS[500:900], ids=np.arange(500, 900)).report["digest"]
    assert expected in sandbox.run("knn", url, out, "--ray=auto").stdout
    sandbox.run("verify", url, out)


def test_the_rows_of_a_table_that_is_partitioned_by_id_can_be_numbered(tmp_path):
    given = rows(0, 120).drop_columns("id").append_column("ID", [list("abc" * 40)])
    write_deltalake(tmp_path, given, partition_by="ID")
    found = kestrel.knn(tmp_path, id_column=None, keep="ID")
    assert sorted(found.ids) == list(range(120))
    assert sorted(found.kept["ID"].to_pylist()) == sorted(given["ID"].to_pylist())
    assert PinnedInput([tmp_path], Reading(id_column="none")).is_numbered
