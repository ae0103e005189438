"""Tables whose files alone would mislead, or whose logs are stale or damaged. The libraries write few of these."""

import json
import shutil
import struct
import zlib
from pathlib import Path

import kestrel
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from kestrel import errors
from kestrel.io.lake import store
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading
from pyiceberg.avro.file import AvroFile, AvroOutputFile
from pyiceberg.manifest import MANIFEST_ENTRY_SCHEMAS, FileFormat, ManifestContent
from pyiceberg.types import LongType
from pyroaring import BitMap

from .test_lakes import _commit_deletes, _delete_by_position, assert_reads, iceberg_table, rows

FLOATS = {"type": "array", "elementType": "float", "containsNull": True}


def assert_refused(path, words: str) -> None:
    for read in (kestrel.knn, lambda path: PinnedInput([path], Reading())):
        with pytest.raises(errors.InputError, match=words):
            read(str(path))


def write_mapped(folder: Path, data: pa.Table, mode: str, columns: dict, partition: dict) -> None:
    """A Delta table of one file. `columns` has each one's type and physical name, and `partition` goes by the latter."""
    (log := folder / "_delta_log").mkdir(parents=True)
    pq.write_table(data, file := folder / "a.parquet")
    fields = [
        {"name": name, "type": kind, "nullable": True}
        | {"metadata": {"delta.columnMapping.id": number, "delta.columnMapping.physicalName": physical}}
        for number, (name, (kind, physical)) in enumerate(columns.items(), 1)
    ]
    actions = {
        "protocol": {"minReaderVersion": 2, "minWriterVersion": 5},
        "metaData": {
            "id": "cards",
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps({"type": "struct", "fields": fields}),
            "partitionColumns": [name for name, (_, physical) in columns.items() if physical in partition],
            "configuration": {"delta.columnMapping.mode": mode, "delta.columnMapping.maxColumnId": "9"},
        },
        "add": {"path": file.name, "size": file.stat().st_size, "partitionValues": partition}
        | {"modificationTime": 0, "dataChange": True},
    }
    (log / f"{0:020}.json").write_text("\n".join(json.dumps(dict([each])) for each in actions.items()))


def test_a_delta_table_that_maps_columns_by_id_is_read_by_id(tmp_path):
    given = rows(0, 100).append_column("other", rows(100, 200)["vector"])
    fields = [
        pa.field(name, field.type, metadata={"PARQUET:field_id": str(number)})
        for number, (name, field) in enumerate(zip("acb", given.schema, strict=True), 1)
    ]
    columns = {"id": ("long", "a"), "vector": (FLOATS, "b"), "other": (FLOATS, "c")}
    write_mapped(tmp_path, pa.table(given.columns, schema=pa.schema(fields)), "id", columns, {})
    assert_reads(tmp_path, range(100))


def test_partitions_of_a_delta_table_that_have_swapped_names_keep_their_values(tmp_path):
    columns = {"id": ("long", "id"), "vector": (FLOATS, "vector")}
    columns |= {"payer": ("string", "payee"), "payee": ("string", "payer")}
    write_mapped(tmp_path, rows(0, 9), "name", columns, {"payee": "Ann", "payer": "Bob"})
    kept = kestrel.knn(tmp_path, 3, keep=["payer", "payee"]).kept
    assert kept.to_pylist() == [{"payer": "Ann", "payee": "Bob"}] * 9


def test_rows_are_not_numbered_in_place_of_ids_that_are_a_partition(tmp_path):
    write_deltalake(tmp_path, rows(50, 60), partition_by="id")
    assert_refused(tmp_path, "lacks its table's column 'id'")


def test_rows_are_not_numbered_in_place_of_ids_that_were_dropped_and_added_again(tmp_path):
    (table := iceberg_table(tmp_path, rows(0, 1).schema)).append(rows(50, 60))
    table.update_schema().delete_column("id").commit()
    assert kestrel.knn(table.metadata_location, 3).ids.tolist() == list(range(10))
    table.update_schema().add_column("id", LongType()).commit()
    assert_refused(table.metadata_location, "lacks its table's column 'id'")


def test_an_emptied_commit_of_a_delta_table_is_refused_unless_a_checkpoint_covers_it(tmp_path):
    write_deltalake(tmp_path, rows(0, 100))
    DeltaTable(tmp_path).delete("id < 50")
    write_deltalake(tmp_path, rows(100, 200), mode="append")
    DeltaTable(tmp_path).create_checkpoint()
    (tmp_path / f"_delta_log/{1:020}.json").write_bytes(b"")
    assert_reads(tmp_path, range(50, 200))
    assert_reads(f"{tmp_path}@v0", range(100))
    assert_refused(f"{tmp_path}@v1", "0001.json is empty")


def test_an_iceberg_table_is_read_past_a_stale_version_hint(tmp_path):
    """A writer commits by creating the next version, and may die before it updates the hint."""
    table = iceberg_table(tmp_path, rows(0, 1).schema)
    folder = Path(store.locate(table.location()))
    table.append(rows(0, 100))
    for version in (1, 2, 3):
        table.delete(f"id < {10 * version}")
        shutil.copy(store.locate(table.metadata_location), folder / f"metadata/v{version}.metadata.json")
    (folder / "metadata/version-hint.text").write_text("1")
    assert_reads(folder, range(30, 100))


def test_a_deleted_position_beyond_a_files_end_takes_no_live_row(tmp_path):
    (table := iceberg_table(tmp_path, rows(0, 1).schema)).append(rows(0, 100))
    (task,) = table.scan().plan_files()
    _delete_by_position(table, task.file.file_path, [7, 100], tmp_path)
    assert_refused(table.metadata_location, "deletes a row that")


def name_the_vectors_target(table, data_file: str) -> None:
    """Rewrites the manifest of deletes in format 3, which the library cannot write."""
    (listed,) = (
        each
        for each in table.current_snapshot().manifests(table.io)
        if each.content == ManifestContent.DELETES
    )
    schema, path = MANIFEST_ENTRY_SCHEMAS[3], listed.manifest_path
    with AvroFile(table.io.new_input(path), schema) as reader:
        (entry,) = reader
    entry[4][[field.name for field in schema.find_type("data_file").fields].index("referenced_data_file")] = (
        data_file
    )
    Path(store.locate(path)).unlink()
    with AvroOutputFile(table.io.new_output(path), schema, "manifest_entry") as writer:
        writer.write_block([entry])


def test_a_damaged_deletion_vector_of_an_iceberg_table_is_refused(tmp_path):
    (table := iceberg_table(tmp_path, rows(0, 1).schema)).append(rows(0, 100))
    (task,) = table.scan().plan_files()
    vector = struct.pack("<IQI", 1681511377, 1, 0) + BitMap([7, 64]).serialize()
    blob = struct.pack(">I", len(vector)) + vector + struct.pack(">I", zlib.crc32(vector))
    about = {"type": "deletion-vector-v1", "fields": [], "snapshot-id": -1, "sequence-number": -1}
    about |= {"offset": 4, "length": len(blob), "properties": {"referenced-data-file": task.file.file_path}}
    footer = json.dumps({"blobs": [about]}).encode()
    data = bytearray(b"PFA1" + blob + b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1")
    (path := tmp_path / "deletes.puffin").write_bytes(data)
    _commit_deletes(table, path, FileFormat.PUFFIN, 2)
    name_the_vectors_target(table, task.file.file_path)
    assert_reads(table.metadata_location, set(range(100)) - {7, 64})
    path.write_bytes(data.replace(b".parquet", b".parqued"))
    assert_refused(table.metadata_location, "lacks the deletion vector of")
    data[len(blob) - 2] ^= 1  # 64 becomes 65.
    path.write_bytes(data)
    assert_refused(table.metadata_location, "does not have its checksum")


def assert_not_kept(path, name: str) -> None:
    for read in (
        lambda: kestrel.knn(path, 3, keep=name),
        lambda: PinnedInput([path], Reading()).kept([name]),
    ):
        with pytest.raises(errors.InputError, match=f"holds '{name}.*renamed or dropped"):
            read()


@pytest.mark.parametrize("change", ["swapped", "dropped"])
@pytest.mark.parametrize("is_listed", [False, True])
def test_a_kept_struct_of_an_iceberg_table_is_not_read_under_its_old_names(tmp_path, change, is_listed):
    parties = [{"payer": "Ann", "payee": "Bob"}] if is_listed else {"payer": "Ann", "payee": "Bob"}
    given = rows(0, 9).append_column("who", pa.array([parties] * 9))
    (table := iceberg_table(tmp_path, given.schema)).append(given)
    assert kestrel.knn(table.metadata_location, 3, keep="who").kept["who"][0].as_py() == parties
    inside = ("who", "element") if is_listed else ("who",)
    if change == "dropped":
        table.update_schema().delete_column((*inside, "payer")).commit()
    for old, new in (("payer", "was"), ("payee", "payer"), ("was", "payee")) if change == "swapped" else ():
        table.update_schema().rename_column((*inside, old), new).commit()
    assert_not_kept(table.metadata_location, "who")
    assert_reads(table.metadata_location, range(9))


def test_a_kept_column_that_is_called_key_is_checked_like_any_other(tmp_path):
    given = rows(0, 9).append_column("key", pa.array([{"payer": "Ann", "payee": "Bob"}] * 9))
    (table := iceberg_table(tmp_path, given.schema)).append(given)
    table.update_schema().delete_column(("key", "payer")).commit()
    assert_not_kept(table.metadata_location, "key")


@pytest.mark.parametrize("stored", [("payer", "payee"), ("payee", "payer"), ("col-1", "col-2")])
def test_a_kept_struct_of_a_delta_table_is_not_read_under_its_physical_names(tmp_path, stored):
    members = [
        {"name": name, "type": "string", "nullable": True}
        | {"metadata": {"delta.columnMapping.id": number, "delta.columnMapping.physicalName": physical}}
        for number, name, physical in zip((7, 8), ("payer", "payee"), stored, strict=True)
    ]
    columns = {
        "id": ("long", "id"),
        "vector": (FLOATS, "vector"),
        "who": ({"type": "struct", "fields": members}, "who"),
    }
    parties = dict(zip(stored, ("Ann", "Bob"), strict=True))
    write_mapped(tmp_path, rows(0, 9).append_column("who", pa.array([parties] * 9)), "name", columns, {})
    if stored == ("payer", "payee"):
        assert kestrel.knn(tmp_path, 3, keep="who").kept["who"][0].as_py() == parties
    else:
        assert_not_kept(tmp_path, "who")


def test_a_folder_with_the_logs_of_two_formats_is_read_only_by_the_one_that_is_named(tmp_path):
    """Tools that translate a table write the second log later than the first, or stop."""
    (table := iceberg_table(tmp_path, rows(0, 1).schema)).append(rows(0, 100))
    folder = Path(store.locate(table.location()))
    shutil.copy(store.locate(table.metadata_location), folder / "metadata/v1.metadata.json")
    (hint := folder / "metadata/version-hint.text").write_text("1")
    write_deltalake(folder, rows(0, 200))
    assert_refused(folder, "has the logs of Iceberg and Delta Lake")
    assert_reads(f"{folder}@v0", range(200))
    assert_reads(folder / "metadata/v1.metadata.json", range(100))
    hint.unlink()
    assert_reads(folder, range(200))
    (folder / ".hoodie").mkdir()
    (folder / ".hoodie/hoodie.properties").touch()
    assert_refused(folder, "has the logs of Delta Lake and Hudi")


@pytest.mark.parametrize("part", ["", "/*.parquet"])
@pytest.mark.parametrize("log", ["empty", "a broken link"])
def test_a_table_whose_log_is_out_of_reach_is_not_read_as_a_folder(tmp_path, log, part):
    write_deltalake(tmp_path, rows(0, 100))
    write_deltalake(tmp_path, rows(100, 200), mode="overwrite")
    shutil.rmtree(folder := tmp_path / "_delta_log")
    folder.mkdir() if log == "empty" else folder.symlink_to("unmounted")
    assert_refused(f"{tmp_path}{part}", "_delta_log is empty or cannot be read")


def test_the_log_of_sparks_sink_is_not_passed_over_for_being_a_broken_link(tmp_path):
    pq.write_table(rows(0, 100), tmp_path / "a.parquet")
    (tmp_path / "_spark_metadata").symlink_to("unmounted")
    assert_refused(tmp_path, "_spark_metadata is a link that leads nowhere")


def test_an_emptied_checkpoint_covers_no_emptied_commit(tmp_path):
    """One power cut empties all that was written just before it."""
    write_deltalake(tmp_path, rows(0, 100))
    DeltaTable(tmp_path).delete("id < 50")
    DeltaTable(tmp_path).create_checkpoint()
    for file in (*tmp_path.glob(f"_delta_log/{1:020}.*"), tmp_path / "_delta_log/_last_checkpoint"):
        file.write_bytes(b"")
    assert_refused(tmp_path, "0001.json is empty")


def cut(commit: Path, lines: int) -> None:
    commit.write_bytes(b"".join(commit.read_bytes().splitlines(keepends=True)[:lines]))


def as_spark_writes(commit: Path, operation: str = "WRITE", counts: dict | None = None) -> None:
    """Its counts have other names, and need not be those of the actions."""
    engine, counts = "Apache-Spark/3.5.1 Delta-Lake/3.2.0", counts or {"numFiles": "9"}
    about = {"commitInfo": {"engineInfo": engine, "operation": operation, "operationMetrics": counts}}
    commit.write_text("\n".join([json.dumps(about), *commit.read_text().splitlines()[1:], ""]))


def two_partitions(start: int, stop: int) -> pa.Table:
    return rows(start, stop).append_column("odd", [[row % 2 for row in range(start, stop)]])


CHANGES = {
    "append": lambda table: write_deltalake(table, two_partitions(40, 60), mode="append"),
    "overwrite": lambda table: write_deltalake(table, two_partitions(40, 60), mode="overwrite"),
    "replace": lambda table: write_deltalake(
        table, two_partitions(40, 60), mode="overwrite", predicate="id >= 30"
    ),
    "delete": lambda table: table.delete("id < 10"),
    "update": lambda table: table.update({"odd": "2"}, predicate="id < 10"),
    "merge": lambda table: (
        table.merge(two_partitions(30, 50), "s.id = t.id", source_alias="s", target_alias="t")
        .when_matched_delete()
        .when_not_matched_insert_all()
        .execute()
    ),
    "compact": lambda table: table.optimize.compact(),
    "compact in steps": lambda table: table.optimize.compact(max_concurrent_tasks=1, min_commit_interval=0),
    "restore": lambda table: table.restore(0),
}


@pytest.mark.parametrize("feed", ["false", "true"])
@pytest.mark.parametrize("change", CHANGES)
def test_a_delta_commit_that_is_cut_at_the_end_of_a_line_is_refused(tmp_path, change, feed):
    settings = {"partition_by": ["odd"], "configuration": {"delta.enableChangeDataFeed": feed}}
    write_deltalake(tmp_path, two_partitions(0, 20), **settings)
    write_deltalake(tmp_path, two_partitions(20, 40), mode="append")
    CHANGES[change](DeltaTable(tmp_path))
    live = pq.read_table(DeltaTable(tmp_path).file_uris(), partitioning=None)["id"].to_pylist()
    assert_reads(tmp_path, live)
    commit = max(tmp_path.glob("_delta_log/*.json"))
    actions = [next(iter(json.loads(line))) for line in commit.read_text().splitlines()]
    for line in reversed([at for at, action in enumerate(actions) if action in ("add", "remove")]):
        cut(commit, line)
        assert_refused(tmp_path, f"{commit.name} is cut short")
    assert_reads(f"{tmp_path}@v1", range(40))


#: What Delta Lake 3.2 and 4.0 for Spark say of such changes. `numFiles` also counts empty files that they leave out.
SPARK_COUNTS = {
    "append": ("WRITE", {"numFiles": "3", "numOutputRows": "20"}),
    "overwrite": ("WRITE", {"numFiles": "3", "numOutputRows": "20", "numRemovedFiles": "2"}),
    "delete": ("DELETE", {"numRemovedFiles": "2", "numAddedFiles": "2"}),
}


@pytest.mark.parametrize("change", SPARK_COUNTS)
def test_a_cut_commit_of_sparks_is_refused_where_its_counts_show_it(tmp_path, change):
    write_deltalake(tmp_path, two_partitions(0, 20), partition_by=["odd"])
    CHANGES[change](DeltaTable(tmp_path))
    live = pq.read_table(DeltaTable(tmp_path).file_uris(), partitioning=None)["id"].to_pylist()
    as_spark_writes(commit := tmp_path / f"_delta_log/{1:020}.json", *SPARK_COUNTS[change])
    assert_reads(tmp_path, live)
    # Statistics are optional.
    whole = commit.read_text()
    commit.write_text(whole.replace("numRecords", "other", 1))
    assert_reads(tmp_path, live)
    commit.write_text(whole)
    for lines in reversed(range(1, len(whole.splitlines()))):
        cut(commit, lines)
        assert_refused(tmp_path, f"{commit.name} is cut short")


def test_a_whole_commit_of_sparks_is_read_though_it_counts_its_change_data_as_rows(tmp_path):
    """Delta Lake 3.3 does so for a table that is replaced with `replaceWhere`, if that option's own counts are off."""
    write_deltalake(tmp_path, rows(0, 20), configuration={"delta.enableChangeDataFeed": "true"})
    DeltaTable(tmp_path).delete("id >= 15")
    commit = tmp_path / f"_delta_log/{1:020}.json"
    as_spark_writes(commit, "REPLACE TABLE AS SELECT", {"numOutputRows": "20"})
    assert_reads(tmp_path, range(15))


def test_a_delta_table_is_held_to_the_checksum_of_its_version(tmp_path):
    write_deltalake(tmp_path, rows(0, 100))
    write_deltalake(tmp_path, rows(100, 200), mode="overwrite")
    as_spark_writes(commit := tmp_path / f"_delta_log/{1:020}.json")
    (file,) = DeltaTable(tmp_path).file_uris()
    first = (json.loads(line) for line in (tmp_path / f"_delta_log/{0:020}.json").read_text().splitlines())
    actions = {name.lower(): action for line in first for name, action in line.items()}
    totals = {"numFiles": 1, "tableSizeBytes": Path(file).stat().st_size, "numMetadata": 1, "numProtocol": 1}
    totals |= {name: actions[name] for name in ("metadata", "protocol")}
    for text in ("", json.dumps(totals)):
        commit.with_suffix(".crc").write_text(text)
        assert_reads(tmp_path, range(100, 200))
    cut(commit, 1)
    assert_refused(tmp_path, "0001.crc counts")


def test_a_cut_commit_that_equals_a_whole_one_is_read_as_that_one(tmp_path):
    """This is why the manual assumes whole commits: to refuse this cut is to refuse a sound table.

    Delta Lake 3.2 does not count the files that an overwrite removes, and lists them last. Without those lines
    it has the same actions and counts as an append.
    """
    write_deltalake(tmp_path, rows(0, 100))
    write_deltalake(tmp_path, rows(100, 200), mode="overwrite")
    commit = tmp_path / f"_delta_log/{1:020}.json"
    as_spark_writes(commit, counts={"numFiles": "1", "numOutputRows": "100"})
    lines = commit.read_text().splitlines(keepends=True)
    commit.write_text("".join(line for line in lines if not line.startswith('{"remove"')))
    assert_reads(tmp_path, range(200))


@pytest.mark.parametrize("other", ["hudi", "iceberg"])
def test_a_delta_table_that_says_it_writes_the_other_log_is_read_by_its_own(tmp_path, other):
    """Delta's UniForm writes that log after each commit, and names it in the table's settings."""
    write_deltalake(tmp_path, rows(0, 100))
    commit, setting = tmp_path / f"_delta_log/{0:020}.json", {"delta.universalFormat.enabledFormats": other}
    commit.write_text(
        commit.read_text().replace('"configuration":{}', f'"configuration":{json.dumps(setting)}')
    )
    logs = {"hudi": ".hoodie/hoodie.properties", "iceberg": "metadata/version-hint.text"}
    for name in sorted(logs, key=lambda name: name != other):
        (tmp_path / logs[name]).parent.mkdir()
        (tmp_path / logs[name]).write_text("1")
        assert_reads(tmp_path, range(100)) if name == other else assert_refused(tmp_path, "has the logs of")
