"""Globs, Delta Lake and Iceberg tables, and what a commit needs of a store. Ray plays no part here."""

import datetime
import decimal
import json
import os
import shutil
import signal
import struct
import threading
import uuid
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, convert_to_deltalake, write_deltalake
from kestrel import cli, errors
from kestrel.io.lake import store
from kestrel.io.lake.manifest import Output
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading
from pyiceberg import manifest
from pyiceberg.catalog.memory import InMemoryCatalog
from pyiceberg.typedef import Record
from pyroaring import BitMap

VECTORS = np.random.default_rng(0).standard_normal((6000, 3), np.float32)


def rows(start: int, stop: int) -> pa.Table:
    return pa.table({"id": np.arange(start, stop), "vector": list(VECTORS[start:stop])})


def assert_reads(path, ids, **columns) -> None:
    """Both one process and a job's workers find exactly these points at `path`."""
    ids = np.array(sorted(ids))
    found = kestrel.knn(str(path), 3, **columns)
    assert found.report["digest"] == kestrel.knn(VECTORS[ids], 3, ids=ids).report["digest"]
    source = PinnedInput([str(path)], Reading(**columns))
    shards = (pa.BufferReader(bytes(source.load(shard))) for shard in range(len(source.cut(workers=3))))
    loaded = pa.concat_tables(map(pq.read_table, shards)).sort_by("id")
    assert loaded["id"].to_pylist() == ids.tolist()
    assert np.array_equal(loaded["vector"].to_pylist(), VECTORS[ids])


@pytest.fixture(params=["disk", "s3"])
def publish(request):
    """Gives the path or URL under which a local folder is to be read."""
    if request.param == "disk":
        return str
    return lambda folder: request.getfixturevalue("s3").upload(folder, folder.name)


def test_a_glob_selects_partitions(tmp_path, publish):
    for day in range(4):
        (folder := tmp_path / f"in/day={day}/_old").mkdir(parents=True)
        pq.write_table(rows(1000 * day, 1000 * day + 1000), folder.parent / "a b.parquet", row_group_size=300)
        pq.write_table(rows(0, 10), folder / "a.parquet")
    root = publish(tmp_path / "in")
    assert_reads(f"{root}/day=[13]", [*range(1000, 2000), *range(3000, 4000)])
    assert_reads(f"{root}/**/a*.parquet", range(4000))
    with pytest.raises(errors.NotFoundError, match="holds no"):
        kestrel.knn(f"{root}/*.parquet")


def test_a_delta_table_is_read_at_a_version(tmp_path, publish):
    table = rows(0, 4000).append_column("day", pa.array(["a b", "c=d%"] * 2000))
    write_deltalake(tmp_path / "t", table, partition_by="day")
    DeltaTable(tmp_path / "t").delete("id < 500")
    url = publish(tmp_path / "t")
    assert_reads(url, range(500, 4000))
    assert_reads(f"{url}@v0", range(4000))
    with pytest.raises(errors.InputError, match="is a table of Delta Lake"):
        kestrel.knn(f"{url}/day=*")


def test_features_may_be_columns_of_a_table(tmp_path):
    write_deltalake(tmp_path, pa.table({"id": range(6000), **dict(zip("cba", VECTORS.T, strict=True))}))
    assert_reads(tmp_path, range(6000), vector_column="c,b,a")


def test_matrices_of_every_layout_are_numbered_as_one(tmp_path, publish):
    (folder := tmp_path / "in").mkdir()
    np.save(folder / "a.npy", np.asfortranarray(VECTORS[:1500], ">f8"))
    np.column_stack([np.full(1500, 3, "<u4"), VECTORS[1500:3000].view("<u4")]).tofile(folder / "b.fvecs")
    (folder / "c.fbin").write_bytes(struct.pack("<II", 3000, 3) + VECTORS[3000:].tobytes())
    assert_reads(publish(folder), range(6000))


def _z85(data: bytes) -> str:
    alphabet = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
    words = struct.unpack(f">{len(data) // 4}I", data)
    return "".join(alphabet[word // 85**power % 85] for word in words for power in range(4, -1, -1))


def test_deletion_vectors_and_renamed_columns_of_a_delta_table_are_honoured(tmp_path, publish):
    """The library writes neither, so the log is written here, as the protocol describes it."""
    (log := tmp_path / "t/_delta_log").mkdir(parents=True)
    data, deleted = tmp_path / "t/a b.parquet", [0, 1, 1023, 1024, 2000, 3999]
    pq.write_table(rows(0, 5000).rename_columns(["col-1", "col-2"]), data, row_group_size=1024)
    bitmap = struct.pack("<IQI", 1681511377, 1, 0) + BitMap(deleted).serialize()
    name = uuid.uuid4()
    framed = b"\1" + struct.pack(">I", len(bitmap)) + bitmap + struct.pack(">I", zlib.crc32(bitmap))
    (tmp_path / f"t/deletion_vector_{name}.bin").write_bytes(framed)
    vector = {"storageType": "u", "pathOrInlineDv": _z85(name.bytes), "offset": 1}
    vector |= {"sizeInBytes": len(bitmap), "cardinality": len(deleted)}
    types = {"id": "long", "vector": {"type": "array", "elementType": "float", "containsNull": True}}
    fields = [
        {"name": column, "type": kind, "nullable": True}
        | {
            "metadata": {
                "delta.columnMapping.id": number,
                "delta.columnMapping.physicalName": f"col-{number}",
            }
        }
        for number, (column, kind) in enumerate(types.items(), 1)
    ]
    features = dict.fromkeys(("readerFeatures", "writerFeatures"), ("deletionVectors", "columnMapping"))
    file = {"path": "a%20b.parquet", "size": data.stat().st_size, "modificationTime": 0, "dataChange": True}
    actions = {
        "protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features},
        "metaData": {
            "id": str(name),
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps({"type": "struct", "fields": fields}),
            "partitionColumns": [],
            "configuration": {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "2"},
        },
        "add": file | {"partitionValues": {}, "deletionVector": vector, "stats": '{"numRecords":5000}'},
    }
    (log / f"{0:020}.json").write_text("\n".join(json.dumps(dict([each])) for each in actions.items()))
    assert_reads(publish(tmp_path / "t"), set(range(5000)) - set(deleted))
    (tmp_path / "link").symlink_to("t")
    shutil.copytree(tmp_path / "t", tmp_path / "t #2")
    for path in (tmp_path / "link", publish(tmp_path / "t #2")):
        assert_reads(path, set(range(5000)) - set(deleted))
    later = actions["protocol"] | {name: (*names, "variantShredding") for name, names in features.items()}
    (log / f"{1:020}.json").write_text(json.dumps({"protocol": later}))
    with pytest.raises(errors.InputError, match="deletion vectors beside the feature variantShredding"):
        kestrel.knn(tmp_path / "t")


@pytest.mark.parametrize(
    "feature", ["variantShredding", "variantShredding-preview", "variantType-preview", "typeWidening-preview"]
)
def test_features_of_delta_that_leave_the_vectors_alone_are_allowed(tmp_path, feature):
    write_deltalake(tmp_path, rows(0, 100))
    features = dict.fromkeys(("readerFeatures", "writerFeatures"), ("deletionVectors", feature))
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7, **features}
    (tmp_path / f"_delta_log/{1:020}.json").write_text(json.dumps({"protocol": protocol}))
    assert_reads(tmp_path, range(100))


def test_each_file_of_icebergs_deletes_is_read_once(tmp_path, monkeypatch):
    table = iceberg_table(tmp_path, rows(0, 1).schema)
    for first in 0, 100, 200:
        table.append(rows(first, first + 100))
    paths = [task.file.file_path for task in table.scan().plan_files()]
    for row in range(66):
        pq.write_table(pa.table({"file_path": paths, "pos": [row] * 3}), path := tmp_path / f"{row}.deletes")
        _commit_deletes(table, path, manifest.FileFormat.PARQUET, 3)
    reads, read = [], store.read
    monkeypatch.setattr(store, "read", lambda found, *more: reads.append(found.url) or read(found, *more))
    assert sorted(kestrel.knn(table.metadata_location).ids) == [row for row in range(300) if row % 100 >= 66]
    assert sum(url.endswith(".deletes") for url in reads) == 66


def _delete_by_position(table, data_file: str, positions: list[int], folder: Path) -> None:
    """Commits a file of position deletes, as Spark would. The library has no call for that."""
    path = folder / "deletes.parquet"
    pq.write_table(pa.table({"file_path": [data_file] * len(positions), "pos": positions}), path)
    _commit_deletes(table, path, manifest.FileFormat.PARQUET, len(positions))


def _commit_deletes(table, path: Path, file_format: manifest.FileFormat, count: int) -> None:
    deletes = manifest.DataFile.from_args(
        content=manifest.DataFileContent.POSITION_DELETES,
        file_path=str(path),
        file_format=file_format,
        partition=Record(),
        record_count=count,
        file_size_in_bytes=path.stat().st_size,
    )
    deletes.spec_id = 0
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(manifest.ManifestWriterV2, "content", lambda _: manifest.ManifestContent.DELETES)
        with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
            append.append_data_file(deletes)


@pytest.mark.parametrize("where", ["disk", "s3"])
def test_an_iceberg_table_is_read_at_a_snapshot_with_its_deletes(tmp_path, request, where):
    settings = {"warehouse": f"file://{tmp_path}"}
    if where == "s3":
        endpoint = request.getfixturevalue("s3").env["AWS_ENDPOINT_URL"]
        settings = {"warehouse": "s3://lake/warehouse", "s3.endpoint": endpoint, "s3.region": "us-east-1"}
    catalog = InMemoryCatalog("lake", **settings)
    catalog.create_namespace("bank")
    table = catalog.create_table("bank.cards", rows(0, 1).schema)
    table.append(rows(0, 4000))
    first, (task,) = table.metadata_location, table.scan().plan_files()
    table.append(rows(4000, 6000))
    table.delete("id >= 5000")
    _delete_by_position(table, task.file.file_path, [0, 7, 3999], tmp_path)
    table.update_schema().rename_column("vector", "embedding").commit()
    live = set(range(5000)) - {0, 7, 3999}
    assert set(table.scan().to_arrow()["id"].to_pylist()) == live
    assert_reads(table.metadata_location, live, vector_column="embedding")
    assert_reads(first, range(4000))
    with pytest.raises(errors.InputError, match="name the metadata file"):
        kestrel.knn(table.location())


@pytest.fixture(params=["disk", "s3"])
def folder(request, tmp_path) -> str:
    if request.param == "s3":
        request.getfixturevalue("s3")
    return "s3://lake/out" if request.param == "s3" else str(tmp_path / "out")


def test_one_of_many_writers_creates_an_object(folder):
    contents = [bytes([writer]) * 200_000 for writer in range(12)]
    with ThreadPoolExecutor(len(contents)) as pool:
        for race in range(30):
            url = f"{folder}/{race}"
            winners = list(pool.map(store.create, [url] * len(contents), contents))
            assert sum(winners) == 1 and store.read(store.head(url)) == contents[winners.index(True)]


@pytest.mark.parametrize("then", [b"other", b"", None])
def test_only_the_pinned_version_is_read(folder, then):
    store.put(url := f"{folder}/a", b"first version")
    pinned = store.head(url)
    assert [pinned] == store.below(folder) and store.read(pinned, 6) == b"version"
    store.delete(url) if then is None else store.put(url, then)
    with pytest.raises(errors.InputError, match="was changed or removed"):
        store.read(pinned, 6)


@pytest.mark.parametrize("operation", ["create", "delete"])
def test_a_request_that_goes_unanswered_is_repeated(s3, monkeypatch, operation):
    monkeypatch.setattr(store, "_REQUEST_TIME_MAX", timedelta(seconds=1))
    store.put("s3://lake/delete", b"a")
    s3.process.send_signal(signal.SIGSTOP)
    threading.Timer(2.5, s3.process.send_signal, [signal.SIGCONT]).start()
    store.create("s3://lake/create", b"a") if operation == "create" else store.delete("s3://lake/delete")
    assert bool(store.head(f"s3://lake/{operation}")) == (operation == "create")


def test_of_two_runs_that_both_reach_the_commit_only_one_is_left(folder):
    runs = first, second = Output(folder), Output(folder)
    for run in runs:
        run.begin()
        store.put(f"{folder}/{run.file_name('a.parquet')}", b"a")
    with pytest.raises(errors.NotFoundError):
        kestrel.outliers(folder)
    report = first.commit({"job_key": "same"}, {first.file_name("a.parquet"): 1})
    # The loser's file arrives after the winner has swept, so that only the conditional write stands in its way.
    store.put(f"{folder}/{second.file_name('a.parquet')}", b"a")
    assert second.commit({"job_key": "same"}, {second.file_name("a.parquet"): 1}) == report
    assert [found.url.rpartition("/")[2] for found in store.below(folder)] == [
        "_report.json",
        report["commit_marker"],
        *report["files"],
    ]


def test_a_tables_columns_and_partitions_can_be_kept(tmp_path):
    table = rows(0, 100).append_column("card", [np.arange(100) * 3]).append_column("day", [["a", "b"] * 50])
    write_deltalake(tmp_path / "t", table, partition_by="day")
    found = kestrel.knn(tmp_path / "t", 3, keep=["card", "day"])
    assert found.kept.to_pylist() == table.select(["card", "day"]).take(found.ids).to_pylist()


def test_an_iceberg_tables_keys_and_renamed_columns_skip_its_deleted_rows(tmp_path):
    given = rows(0, 3000).set_column(0, "id", [[f"p{row}" for row in range(3000)]])
    given = given.append_column("old", [np.arange(3000) * 3])
    catalog = InMemoryCatalog("lake", warehouse=f"file://{tmp_path}")
    catalog.create_namespace("bank")
    (table := catalog.create_table("bank.cards", given.schema)).append(given)
    (task,), deleted = table.scan().plan_files(), [0, 7, 2999]
    _delete_by_position(table, task.file.file_path, deleted, tmp_path)
    table.update_schema().rename_column("old", "card").commit()
    live = np.delete(np.arange(3000), deleted)
    expected = {"key": [f"p{row}" for row in live], "card": (live * 3).tolist()}

    found = kestrel.knn(table.metadata_location, 3, keep=["card"])
    assert found.kept.to_pydict() == expected
    assert found.report["digest"] == kestrel.knn(VECTORS[live], 3).report["digest"]
    source = PinnedInput([table.metadata_location], Reading())
    shards = (pa.BufferReader(bytes(source.load(shard))) for shard in range(len(source.cut(workers=2))))
    loaded = pa.concat_tables(map(pq.read_table, shards)).sort_by("id")
    assert np.array_equal(loaded["vector"].to_pylist(), VECTORS[live])
    kept = pa.concat_tables(source.kept(["card"]).pieces())
    assert kept.to_pydict() == {"id": loaded["id"].to_pylist(), **expected}
    with pytest.raises(errors.InputError, match="has no column 'old' to keep"):
        kestrel.knn(table.metadata_location, 3, keep=["old"])


def iceberg_table(folder: Path, schema: pa.Schema):
    catalog = InMemoryCatalog("lake", warehouse=f"file://{folder}")
    catalog.create_namespace("bank")
    return catalog.create_table("bank.cards", schema)


def test_imported_files_of_an_iceberg_table_are_read_through_its_name_mapping(tmp_path):
    given = rows(0, 300).rename_columns(["id", "new"]).append_column("vector", rows(300, 600)["vector"])
    pq.write_table(given, tmp_path / "imported.parquet")
    table = iceberg_table(tmp_path, given.schema)
    table.add_files([f"file://{tmp_path}/imported.parquet"])
    table.update_schema().delete_column("vector").rename_column("id", "number").commit()
    table.update_schema().rename_column("new", "embedding").commit()
    assert_reads(table.metadata_location, range(300), id_column="number", vector_column="embedding")
    # The mapping now gives two of the file's columns to one of the table's.
    table.update_schema().rename_column("embedding", "vector").commit()
    for read in (kestrel.knn, lambda path: PinnedInput([path], Reading())):
        with pytest.raises(errors.InputError, match="may have column 'vector' as 'new' or 'vector'"):
            read(table.metadata_location)


@pytest.mark.parametrize("kind", ["delta", "delta, not partitioned", "iceberg", "iceberg, imported", "hive"])
def test_a_kept_partition_has_the_tables_value(tmp_path, kind):
    cities = ["New York", "a+b/c=%20", None, "null"] * 25
    given, path = rows(0, 100).append_column("city", [cities]), tmp_path / "city=all/cards"
    if kind.startswith("delta"):
        write_deltalake(path, given, partition_by="city" if kind == "delta" else None)
    elif kind == "hive":
        pq.write_to_dataset(given, path, partition_cols=["city"])
    else:
        table = iceberg_table(path, given.schema)
        table.update_spec().add_identity("city").commit()
        table.append(given)
        # A table that came from Hive has the value in its manifests alone.
        for task in table.scan().plan_files() if "imported" in kind else ():
            file = store.locate(task.file.file_path)
            pq.write_table(pq.ParquetFile(file).read(["id", "vector"]), file)
        path = table.metadata_location
    out = str(tmp_path / "out")
    assert cli.main(["knn", str(path), out, "--keep=city"]) == 0
    assert cli.main(["verify", str(path), out]) == 0
    on_ray = pa.concat_tables(PinnedInput([path], Reading()).kept(["city"]).pieces())
    for kept in (pq.read_table(out), on_ray):
        assert kept.sort_by("id")["city"].to_pylist() == cities


def test_a_folder_above_a_table_is_none_of_its_columns_and_a_partition_is_text(tmp_path):
    given = rows(0, 100).append_column("day", pa.repeat(datetime.date(2026, 3, 1), 100))
    write_deltalake(path := tmp_path / "city=all/cards", given, partition_by="day")
    assert kestrel.knn(path, keep="day").kept["day"].unique().to_pylist() == ["2026-03-01"]
    with pytest.raises(errors.InputError, match="has no column 'city' to keep"):
        PinnedInput([path], Reading()).kept(["city"])


@pytest.mark.parametrize("damaged", [VECTORS[100].tobytes(), b"card-0070"], ids=["vector", "key"])
def test_page_checksums_are_checked_by_every_reader(tmp_path, damaged):
    given = rows(0, 300).set_column(0, "id", [[f"card-{row:04}" for row in range(300)]])
    plain = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    pq.write_table(given, path := tmp_path / "a.parquet", write_page_checksum=True, **plain)
    path.write_bytes(path.read_bytes().replace(damaged, bytes([damaged[0] ^ 1]) + damaged[1:]))
    for name in (path, tmp_path):
        with pytest.raises(errors.InputError, match="checksum"):
            kestrel.knn(name)
        with pytest.raises(errors.InputError, match="checksum"):
            PinnedInput([name], Reading())
        convert_to_deltalake(tmp_path, mode="ignore")


def test_a_page_that_the_library_passes_over_is_not_overlooked(tmp_path):
    plain = {"compression": "none", "use_dictionary": False, "data_page_size": 1, "write_batch_size": 100}
    pq.write_table(
        rows(0, 600).drop_columns("id"), path := tmp_path / "a.parquet", row_group_size=300, **plain
    )
    data, at = bytearray(path.read_bytes()), pq.read_metadata(path).row_group(0).column(0).data_page_offset
    data[at + 1] = 2  # The page's type now says that it is an index.
    path.write_bytes(data)
    with pytest.raises(errors.InputError, match="is damaged"):
        PinnedInput([path], Reading()).load(0)


@pytest.mark.parametrize("where", ["disk", "s3"])
def test_other_rows_of_the_same_size_and_time_are_another_input(tmp_path, request, where):
    path = url = tmp_path / "a.npy"
    if where == "s3":
        # The gateway has no ETag for a file that did not come through it.
        path, url = request.getfixturevalue("s3").folder / "lake/a.npy", "s3://lake/a.npy"

    def pinned(vectors: np.ndarray) -> PinnedInput:
        np.save(path, vectors)
        os.utime(path, (1_700_000_000, 1_700_000_000))
        return PinnedInput([url], Reading())

    first = pinned(VECTORS)
    assert pinned(VECTORS).fingerprint() == first.fingerprint() != pinned(-VECTORS).fingerprint()
    with pytest.raises(errors.InputError, match="was changed or removed"):
        first.require_unchanged()


def test_workers_read_whatever_one_process_reads(tmp_path):
    # Just beyond the middle between two float32, where rounding twice goes the wrong way.
    large = 2**60 + 2**36 + 1 + np.arange(300) * 2**38
    given = pa.table({"x": large, "y": VECTORS[:300, 0]})
    expected = np.column_stack([large.astype(np.float32), VECTORS[:300, 0]])
    pq.write_table(given, tmp_path / "a.parquet")
    with open(tmp_path / "a.dat", "wb") as file:
        np.save(file, expected)
    reading, digest = Reading(vector_column="x,y", round_float64=True), kestrel.knn(expected).report["digest"]
    assert kestrel.knn(given, round_float64=True).report["digest"] == digest
    for path in (tmp_path / "a.parquet", tmp_path / "a.dat"):
        loaded = pq.read_table(pa.BufferReader(bytes(PinnedInput([path], reading).load(0))))
        assert np.array_equal(loaded.sort_by("id")["vector"].to_pylist(), expected)
    with pytest.raises(errors.InputError, match="cast it to float32"):
        PinnedInput([tmp_path / "a.parquet"], reading._replace(round_float64=False))


def test_a_key_that_two_files_share_is_refused_before_any_worker_starts(tmp_path, publish):
    given = rows(0, 300).set_column(0, "id", [[f"p{row}" for row in range(300)]])
    for part in (given, given[7:8]):
        write_deltalake(tmp_path / "t", part, mode="append")
    url = publish(tmp_path / "t")
    for read in (kestrel.knn, lambda path: PinnedInput([path], Reading())):
        with pytest.raises(errors.InputError, match=f"the key 'p7' appears in both {url}/.*--keep"):
            read(url)


PARTITIONS = [
    pa.scalar(datetime.datetime(2026, 3, 1, 9, 30, tzinfo=datetime.UTC)),
    pa.scalar(datetime.date(2026, 3, 1)),
    pa.scalar(decimal.Decimal("-1.50")),
    pa.scalar(b"\xff"),
    pa.scalar(True),
    pa.scalar(7),
]


@pytest.mark.parametrize("value", PARTITIONS, ids=lambda value: str(value.type))
def test_a_table_may_be_partitioned_by_any_type(tmp_path, value):
    given = rows(0, 100).append_column("part", pa.repeat(value, 100))
    write_deltalake(tmp_path / "delta", given, partition_by="part")
    assert_reads(tmp_path / "delta", range(100))
    table = iceberg_table(tmp_path, given.schema)
    table.update_spec().add_identity("part").commit()
    table.append(given)
    (task,) = table.scan().plan_files()
    pq.write_table(pq.ParquetFile(file := store.locate(task.file.file_path)).read(["id", "vector"]), file)
    assert kestrel.knn(table.metadata_location, keep="part").kept["part"].to_pylist() == [value.as_py()] * 100
