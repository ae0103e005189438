"""Iceberg's manifests and Delta's checkpoints that have lost their ends, and sound ones that must not pass for such."""

import json
import shutil
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from kestrel import errors
from kestrel.io.lake import store, tables
from pyiceberg import manifest
from pyiceberg.avro.file import AvroFile, AvroOutputFile

from .test_hostile_tables import assert_refused, cut
from .test_lakes import _delete_by_position, assert_reads, iceberg_table, rows

LIVE = set(range(300)) - {7}


def table_with(folder: Path, properties: dict):
    catalog = iceberg_table(folder, schema := rows(0, 1).schema).catalog
    return catalog.create_table("bank.other", schema, properties=properties)


def rewrite(table, path: str, change=lambda record: None) -> None:
    """Writes an Avro file again with a block for each record, as a large one has many."""
    with AvroFile(table.io.new_input(path)) as reader:
        records, schema = list(reader), reader.schema
    about = {name: value for name, value in reader.header.meta.items() if name != "avro.schema"}
    Path(store.locate(path)).unlink()
    with AvroOutputFile(table.io.new_output(path), schema, "record", metadata=about) as writer:
        for record in records:
            change(record)
            writer.write_block([record])
    manifest.clear_manifest_cache()


def set_in_list(table, **fields) -> None:
    """Sets these fields for every manifest of the snapshot, each by a function of its present value."""
    path = table.current_snapshot().manifest_list
    with AvroFile(table.io.new_input(path)) as reader:
        names = [field.name for field in reader.schema.fields]

    def change(record) -> None:
        for name, value in fields.items():
            record[names.index(name)] = value(record[names.index(name)])

    rewrite(table, path, change)


def assert_every_cut_is_refused(table, path: str) -> None:
    """It is cut inside its header and its blocks, and at and around the end of each, and then also filled with zeros."""
    whole = (file := Path(store.locate(path))).read_bytes()
    ends = [at + 16 for at in range(len(whole)) if whole.startswith(whole[-16:], at)]
    sizes = {0, 3, 100, *(end + step for end in ends for step in (-40, -16, -1, 0, 1, 2, 9))}
    for size in sorted(size for size in sizes if size < len(whole)):
        for data in {whole[:size], whole[:size].ljust(len(whole), b"\0")} - {whole}:
            file.write_bytes(data)
            with pytest.raises(errors.InputError, match=f"{file.name} is cut short"):
                tables.snapshot(store.locate(table.metadata_location))
    file.write_bytes(whole)


@pytest.fixture
def iceberg(tmp_path):
    """A table with a manifest of one file, one of two files, and one of deletes."""
    (table := iceberg_table(tmp_path, rows(0, 1).schema)).append(rows(0, 100))
    (task,) = table.scan().plan_files()
    added = [tmp_path / "a.parquet", tmp_path / "b.parquet"]
    for path, start in zip(added, (100, 200), strict=True):
        pq.write_table(rows(start, start + 100), path)
    table.add_files(list(map(str, added)))
    _delete_by_position(table, task.file.file_path, [7], tmp_path)
    return table


def test_a_cut_manifest_of_data_or_of_deletes_is_refused(iceberg):
    for each in iceberg.current_snapshot().manifests(iceberg.io):
        rewrite(iceberg, each.manifest_path)
        assert_every_cut_is_refused(iceberg, each.manifest_path)
    assert_reads(iceberg.metadata_location, LIVE)


def test_a_cut_manifest_list_is_refused(iceberg):
    rewrite(iceberg, path := iceberg.current_snapshot().manifest_list)
    assert_every_cut_is_refused(iceberg, path)
    assert_reads(iceberg.metadata_location, LIVE)


def test_a_cut_manifest_list_is_refused_though_its_parent_has_expired_or_is_cut_too(iceberg):
    path = Path(store.locate(iceberg.metadata_location))
    for snapshot in iceberg.snapshots():
        whole = (file := Path(store.locate(snapshot.manifest_list))).read_bytes()
        file.write_bytes(whole[: whole.index(whole[-16:]) + 16])
    assert_refused(path, f"{file.name} is cut short")
    about = json.loads(path.read_text())
    path.write_text(json.dumps(about | {"snapshots": about["snapshots"][-1:]}))
    assert_refused(path, f"{file.name} is cut short")


@pytest.mark.parametrize("appends", [1, 3])
def test_a_list_that_was_built_on_a_cut_one_is_refused(tmp_path, appends):
    table = iceberg_table(tmp_path, rows(0, 1).schema)
    for number in range(2 + appends):
        table.append(rows(10 * number, 10 * number + 10))
        if number == 1:
            rewrite(table, path := table.current_snapshot().manifest_list)
            whole = (file := Path(store.locate(path))).read_bytes()
            file.write_bytes(whole[: whole.rindex(whole[-16:], 0, -16) + 16])
            manifest.clear_manifest_cache()
    assert_refused(table.metadata_location, "built on one that is, and lacks 1")


def test_a_table_is_read_though_its_last_append_wrote_too_high_a_total(tmp_path):
    (table := iceberg_table(tmp_path, rows(0, 1).schema)).append(rows(0, 100))
    table.append(rows(100, 200))
    about = json.loads((path := Path(store.locate(table.metadata_location))).read_text())
    about["snapshots"][-1]["summary"]["total-data-files"] = "3"
    path.write_text(json.dumps(about))
    assert_reads(path, range(200))


def test_a_manifest_without_counts_is_held_to_its_length(tmp_path):
    """Format 1 makes the counts optional."""
    (table := table_with(tmp_path, {"format-version": "1"})).append(rows(0, 100))
    set_in_list(table, added_files_count=lambda _: None)
    (listed,) = table.current_snapshot().manifests(table.io)
    assert_every_cut_is_refused(table, listed.manifest_path)
    assert_reads(table.metadata_location, range(100))


@pytest.mark.parametrize("error", [-20, 20])
def test_a_whole_manifest_is_read_though_its_list_has_an_old_length(iceberg, error):
    """Spark's `rewrite_table_path` has left such lists."""
    set_in_list(iceberg, manifest_length=lambda length: length + error)
    assert_reads(iceberg.metadata_location, LIVE)


@pytest.mark.parametrize("error", [None, -1, 5])
def test_a_table_is_read_though_its_totals_are_missing_or_have_long_been_wrong(iceberg, error):
    about = json.loads((path := Path(store.locate(iceberg.metadata_location))).read_text())
    for summary in (snapshot["summary"] for snapshot in about["snapshots"]):
        total = int(summary.pop("total-data-files"))
        summary |= {"total-data-files": str(total + error)} if error else {}
    path.write_text(json.dumps(about))
    assert_reads(path, LIVE)


def test_a_table_is_read_though_its_totals_still_count_a_deleted_duplicate(iceberg):
    about = json.loads((path := Path(store.locate(iceberg.metadata_location))).read_text())
    summary = about["snapshots"][-1]["summary"]
    summary |= {"total-data-files": str(int(summary["total-data-files"]) + 1), "deleted-duplicate-files": "1"}
    path.write_text(json.dumps(about))
    assert_reads(path, LIVE)


@pytest.mark.parametrize("version", ["1", "2"])
def test_a_table_is_read_after_each_kind_of_change(tmp_path, version):
    settings = {"format-version": version, "commit.manifest-merge.enabled": "true"}
    table = table_with(tmp_path, settings | {"commit.manifest.min-count-to-merge": "2"})
    for change, live in (
        (lambda: table.append(rows(0, 100)), range(100)),
        (lambda: table.append(rows(100, 200)), range(200)),
        (lambda: table.delete("id < 100"), range(100, 200)),
        (lambda: table.delete("id < 150"), range(150, 200)),
        (lambda: table.overwrite(rows(0, 50)), range(50)),
        (lambda: table.append(rows(0, 1)[:0]), range(50)),
    ):
        change()
        assert_reads(table.metadata_location, live)


@pytest.fixture
def delta(tmp_path) -> tuple[Path, pa.Table]:
    """The log of a table of 400 rows in four files, and the rows of a checkpoint of its last version, 2."""

    def write(start: int, stop: int, mode: str) -> None:
        days = pa.array([f"day {row // 100}%" for row in range(start, stop)])
        write_deltalake(tmp_path, rows(start, stop).append_column("day", days), mode=mode, partition_by="day")

    write(400, 500, "error")
    write(0, 100, "overwrite")
    write(100, 400, "append")
    DeltaTable(tmp_path).create_checkpoint()
    actions = pq.read_table(single := (log := tmp_path / "_delta_log") / f"{2:020}.checkpoint.parquet")
    single.unlink()
    (log / "_last_checkpoint").unlink()
    return log, actions


def part(number: int, count: int) -> str:
    return f"{number:010}.{count:010}.parquet"


@pytest.mark.parametrize(
    "names",
    [[part(1, 2)], [part(2, 2)], [part(1, 2), part(2, 3)], ["parquet.tmp"], ["parquet#1"], ["draft.parquet"]],
)
def test_what_is_no_whole_checkpoint_covers_no_cut_commit(delta, names):
    log, actions = delta
    for name in names:
        pq.write_table(actions, log / f"{2:020}.checkpoint.{name}")
    assert_reads(log.parent, range(400))
    cut(log / f"{2:020}.json", -1)
    assert_refused(log.parent, "0002.json is cut short")


def test_a_checkpoint_covers_a_cut_commit_while_it_has_all_its_parts(delta):
    log, actions = delta
    cut(log / f"{2:020}.json", -1)
    for number, half in enumerate((actions[:3], actions[3:]), 1):
        pq.write_table(half, last := log / f"{2:020}.checkpoint.{part(number, 2)}")
    assert_reads(log.parent, range(400))
    last.write_bytes(b"")
    assert_refused(log.parent, "0002.json is cut short")


def write_v2_checkpoint(log: Path, actions: pa.Table) -> Path:
    """One in JSON, with a sidecar for each file. The library does not write those."""
    features = dict.fromkeys(("readerFeatures", "writerFeatures"), ("v2Checkpoint",))
    first = map(json.loads, (log / f"{0:020}.json").read_text().splitlines())
    lines = [{"checkpointMetadata": {"version": 2}}, *(each for each in first if "metaData" in each)]
    lines.append({"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}})
    (log / "_sidecars").mkdir()
    adds = actions.filter(pc.is_valid(actions["add"])).select(["add", "remove"])
    for row in range(len(adds)):
        pq.write_table(adds[row : row + 1], path := log / f"_sidecars/{row}.parquet")
        lines.append(
            {"sidecar": {"path": path.name, "sizeInBytes": path.stat().st_size, "modificationTime": 0}}
        )
    (path := log / f"{2:020}.checkpoint.{uuid.uuid4()}.json").write_text("\n".join(map(json.dumps, lines)))
    return path


@pytest.mark.parametrize("witness", ["commits", "_last_checkpoint"])
def test_a_v2_checkpoint_that_is_cut_at_the_end_of_a_line_is_refused(delta, witness):
    log, actions = delta
    checkpoint = write_v2_checkpoint(log, actions)
    if witness == "_last_checkpoint":
        about = {"path": checkpoint.name, "sizeInBytes": checkpoint.stat().st_size, "modificationTime": 0}
        (log / witness).write_text(json.dumps({"version": 2, "size": 11, "v2Checkpoint": about}))
        (log / f"{0:020}.json").unlink()
    assert_reads(log.parent, range(400))
    for _ in range(4):
        cut(checkpoint, -1)
        assert_refused(log.parent, f"{checkpoint.name} is cut short")


def test_a_v2_checkpoint_needs_no_commit_before_it_but_all_its_sidecars(delta):
    log, actions = delta
    write_v2_checkpoint(log, actions)
    (log / f"{0:020}.json").unlink()
    assert_reads(log.parent, range(400))
    (log / "_sidecars/3.parquet").write_bytes(b"")
    assert_refused(log.parent, "cannot be read")
    shutil.rmtree(log / "_sidecars")
    assert_refused(log.parent, "cannot be read")
