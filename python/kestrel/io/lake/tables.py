"""The live files and deleted rows of one snapshot of a Delta Lake or Iceberg table, as its own library tells them."""

from __future__ import annotations

import collections
import contextlib
import functools
import json
import re
import struct
import urllib.parse
import zlib
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from kestrel.core import forks
from kestrel.core.parallel import in_parallel
from kestrel.errors import InputError, KestrelError
from kestrel.io.lake import aws, checkpoints, logs, store

#: The features of Delta Lake that change nothing about a file's ids and vectors, or are dealt with here.
_DELTA_FEATURES = {
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
    "variantType-preview",
}
#: These change nothing either, but the library refuses to read deletion vectors beside them.
_DELTA_FEATURES_WITHOUT_DELETES = {"typeWidening-preview", "variantShredding", "variantShredding-preview"}
#: What delta-rs calls its counts of the files that a commit adds, change data included, and of those that it removes.
_DELTA_COUNTS = {
    ("add", "cdc"): ("num_added_files", "num_target_files_added", "numFilesAdded", "numRestoredFile"),
    ("remove",): ("num_removed_files", "num_target_files_removed", "numFilesRemoved", "numRemovedFile"),
}
#: The releases of Delta Lake for Spark whose counts are known.
_SPARK_ENGINE = re.compile(r"Apache-Spark/\S+ Delta-Lake/[34]\.")
#: By operation, those of Spark's counts that it takes from the commit's own files. Its `numFiles` includes empty ones.
_SPARK_COUNTS = {
    "WRITE": {("remove",): ("numRemovedFiles",)},
    "DELETE": {("add",): ("numAddedFiles",), ("remove",): ("numRemovedFiles",)},
    "UPDATE": {("add",): ("numAddedFiles",), ("remove",): ("numRemovedFiles",)},
    "OPTIMIZE": {("add",): ("numAddedFiles",), ("remove",): ("numRemovedFiles",)},
    "MERGE": {("add",): ("numTargetFilesAdded",), ("remove",): ("numTargetFilesRemoved",)},
}

_ICEBERG_VERSION = re.compile(r"/metadata/(?P<v>v?)(?P<number>\d+)(-[0-9a-f-]{36})?(\.gz)?\.metadata\.json\Z")


class Column(NamedTuple):
    """How to find a column in a Parquet file: by its field id if both have one, and otherwise by any of its names."""

    names: tuple[str, ...]
    field_id: int | None = None


#: The path of each member of the structs inside a column, with its field id if files know it by that.
Members = dict[tuple[str, ...], int | None]


class TableSnapshot(NamedTuple):
    """What is needed to read a table as it was at one moment."""

    #: A name that reads the same snapshot again.
    name: str
    #: Each live file, and the positions of its deleted rows, ascending.
    files: dict[str, np.ndarray | None]
    #: Where its files have each column, by the name that the table gives it.
    columns: dict[str, Column]
    #: For each file, the columns that have one value in it, which the table records.
    partitions: dict[str, dict[str, pa.Scalar]]
    #: For each column that has structs inside, the members that a file may hold under their present names.
    members: dict[str, Members]


def snapshot(url: str) -> TableSnapshot | None:
    """The table that `url` names, or None if it names none.

    A Delta table is named by its folder, which `@v12` may follow. An Iceberg table is named by a metadata file,
    or by its folder if that has a version hint.
    """
    has_hint = not url.endswith(".metadata.json") and store.head(f"{url}/metadata/version-hint.text")
    if url.endswith(".metadata.json") or (has_hint and not logs.has_log(url, "Delta Lake")):
        if has_hint and logs.has_log(url, "Hudi"):
            raise _two_logs(url, "Iceberg", "Hudi")
        with _reading(url, "Iceberg", "iceberg"):
            return _iceberg(url if url.endswith(".metadata.json") else _latest_metadata(url))
    root, version = re.fullmatch(r"(.*?)(?:@v(\d+))?", url, re.DOTALL).groups()
    if version and store.below(url):
        if store.below(f"{root}/_delta_log"):
            raise InputError(f"{url} is both a folder and a version of the table {root}; rename the folder")
        root, version = url, None
    if log := store.below(f"{root}/_delta_log"):
        others = {"Iceberg": has_hint, "Hudi": not version and logs.has_log(root, "Hudi")}
        with _reading(root, "Delta Lake", "delta"):
            return _delta(
                root,
                int(version) if version else checkpoints.last_version(log),
                log,
                list(filter(others.get, others)),
            )
    return None


def _two_logs(folder: str, *kinds: str) -> InputError:
    """One log is then a translation of the other, and nothing says which of them may lag behind."""
    return InputError(
        f"{folder} has the logs of {' and '.join(sorted(kinds, key=lambda kind: kind != 'Iceberg'))}, and one may be stale; "
        "name a version of Delta Lake, as in @v12, or a metadata file of Iceberg"
    )


@contextlib.contextmanager
def _reading(url: str, kind: str, extra: str) -> Iterator[None]:
    try:
        yield
    except ImportError:
        raise InputError(f"{url} is a table of {kind}: install kestrel-knn[{extra}] to read it") from None
    except KestrelError:
        raise
    except Exception as error:  # noqa: BLE001 - Neither library has one class for its errors.
        if store.is_url(url) and re.search(
            r"Generic (S3|GCS|MicrosoftAzure) error|Error performing", str(error)
        ):
            raise store.failure(url, str(error)) from None
        raise InputError(f"{url} is a table of {kind} that cannot be read: {error}") from None


def _delta(root: str, version: int | None, log: list[store.Object], other_logs: list[str]) -> TableSnapshot:
    from deltalake import DeltaTable

    def paths_at(number: int) -> list[str]:
        then = table if number == table.version() else DeltaTable(uri, number, storage_options=options)
        return pa.table(then.get_add_actions())["path"].to_pylist()

    options = {"allow_http": "true"} | (aws.delta_options(root) if aws.is_s3(root) else {})
    forks.claim("deltalake", root)
    uri = store.as_uri(root)
    # The library names a file by where the table's links lead. It decodes that twice, and would find another's log.
    if escape := re.search("%[0-9A-Fa-f]{2}", resolved := store.locate(urllib.parse.unquote(uri))):
        raise ValueError(f"its library misreads the {escape[0]} in its path; rename the folder")
    table = DeltaTable(uri, version, storage_options=options)
    # Delta's UniForm translates each commit afterwards, so Delta's own log is never behind those.
    translations = table.metadata().configuration.get("delta.universalFormat.enabledFormats", "").lower()
    for other in other_logs:
        if other.lower() not in translations:
            raise _two_logs(root, "Delta Lake", other)
    features = set(table.protocol().reader_features or [])
    if unknown := features - _DELTA_FEATURES - _DELTA_FEATURES_WITHOUT_DELETES:
        raise ValueError(f"it uses the feature {min(unknown)}")
    covered = checkpoints.latest(log, table.version())
    commits = checkpoints.commits(log, covered, table.version())
    # The library begins with whichever commit is the oldest.
    if len(commits) < table.version() - covered:
        raise ValueError(
            f"its log lacks a commit from {covered + 1} to {table.version()}, and no whole checkpoint stands for it"
        )
    list(in_parallel(_require_whole, commits))
    checkpoints.refuse_cut(log, table.version(), paths_at)
    schema = json.loads(table.schema().to_json())["fields"]
    fields = {field["name"]: field["metadata"] for field in schema}
    mode = table.metadata().configuration.get("delta.columnMapping.mode", "none").lower()
    # The log has the last word on a partition's value, even if a file has a column of that name.
    by = table.metadata().partition_columns
    stored = {name: Column(()) if name in by else _delta_column(name, fields[name], mode) for name in fields}
    actions = pa.table(table.get_add_actions())
    _require_totals(log, table.version(), actions["size_bytes"].to_pylist())
    # The log percent-encodes its paths, which are relative to the table unless it is a shallow clone.
    paths = map(urllib.parse.unquote, actions["path"].to_pylist())
    urls = [store.locate(path if ":/" in path else f"{root}/{path}") for path in paths]
    values = {name: _delta_partition(actions, name) for name in by if urls}
    partitions = {url: {name: values[name][row] for name in by} for row, url in enumerate(urls)}
    files = dict.fromkeys(urls)
    hindering = features & _DELTA_FEATURES_WITHOUT_DELETES
    if hindering and actions["deletion_vector"].null_count < len(actions):
        raise ValueError(
            f"it has deletion vectors beside the feature {min(hindering)}; remove them with REORG TABLE ... APPLY (PURGE)"
        )
    for batch in () if hindering else pa.RecordBatchReader.from_stream(table.deletion_vectors()):
        for name, is_live in zip(batch["filepath"].to_pylist(), batch["selection_vector"], strict=True):
            if (url := store.locate(urllib.parse.unquote(name))) not in files and url.startswith(
                f"{resolved}/"
            ):
                url = root + url.removeprefix(resolved)
            if url not in files:
                raise ValueError(f"it has deletes for {url}, which is not among its files")
            files[url] = np.flatnonzero(~is_live.values.to_numpy(zero_copy_only=False))
    members = {
        field["name"]: {
            path: column.field_id for path, column in inside if column.field_id or column.names == path[-1:]
        }
        for field in schema
        if (inside := list(_delta_members(field["type"], mode)))
    }
    return TableSnapshot(f"{root}@v{table.version()}", files, stored, partitions, members)


def _require_whole(commit: store.Object) -> None:
    """A crash can leave a commit cut short, and the library takes any whole lines."""
    if not commit.size:
        raise ValueError(f"its commit {commit.url} is empty")
    found, about, rows = collections.Counter(), {}, []
    for actions in map(json.loads, filter(bytes.strip, store.read(commit).splitlines())):
        found.update(name for name, action in actions.items() if action)
        about = actions.get("commitInfo") or about
        if (add := actions.get("add")) and _is_plain_spark_write(about):
            rows.append(json.loads(add.get("stats") or "{}").get("numRecords"))
    engine, counts = str(about.get("engineInfo")), about.get("operationMetrics") or {}
    known = _SPARK_COUNTS.get(about.get("operation"), {}) if _SPARK_ENGINE.match(engine) else {}
    for kinds, names in (_DELTA_COUNTS if engine.startswith("delta-rs") else known).items():
        owed, held = max(int(counts.get(name) or 0) for name in names), sum(found[kind] for kind in kinds)
        if held < owed:
            raise ValueError(
                f"its commit {commit.url} is cut short, with {held} of {owed} files to {kinds[0]}"
            )
    # Statistics are optional, and Spark says what it has done before it lists any file. It may count change data as rows.
    is_counted = _is_plain_spark_write(about) and len(rows) == found["add"] and None not in rows
    if is_counted and not found["cdc"] and sum(rows) < (owed := int(counts.get("numOutputRows") or 0)):
        raise ValueError(f"its commit {commit.url} is cut short, with {sum(rows)} of {owed} rows to add")


def _is_plain_spark_write(about: dict) -> bool:
    """Whether `numOutputRows` is what the commit's new files hold. Elsewhere a task that is repeated may count twice."""
    return bool(
        _SPARK_ENGINE.match(str(about.get("engineInfo")))
        and re.fullmatch(r"WRITE|STREAMING UPDATE|.* TABLE AS SELECT", str(about.get("operation")))
        and "predicate" not in (about.get("operationParameters") or {})
        and "numCopiedRows" not in (about.get("operationMetrics") or {})
    )


def _require_totals(log: list[store.Object], version: int, sizes: list[int]) -> None:
    """A writer may leave a version's totals beside its commit. They are optional, so unreadable ones prove nothing."""
    for file in (file for file in log if file.url.endswith(f"/_delta_log/{version:020}.crc")):
        try:
            totals = json.loads(store.read(file))
            count, size = int(totals["numFiles"]), int(totals["tableSizeBytes"])
        except (ValueError, KeyError, TypeError):
            return
        if (count, size) != (len(sizes), sum(sizes)):
            raise ValueError(
                f"{file.url} counts {count} files of {size} bytes, but its commits give {len(sizes)} of {sum(sizes)}"
            )


def _delta_column(name: str, metadata: dict, mapping_mode: str) -> Column:
    if mapping_mode == "none":
        return Column((name,))
    number = metadata["delta.columnMapping.id"] if mapping_mode == "id" else None
    return Column((metadata["delta.columnMapping.physicalName"],), number)


def _delta_members(kind: dict | str, mapping_mode: str, above: tuple = ()) -> Iterator[tuple[tuple, Column]]:
    if isinstance(kind, str):
        return
    for field in kind.get("fields", ()):
        yield (path := (*above, field["name"])), _delta_column(field["name"], field["metadata"], mapping_mode)
        yield from _delta_members(field["type"], mapping_mode, path)
    for part in ("elementType", "keyType", "valueType"):
        yield from _delta_members(kind.get(part, ""), mapping_mode, above)


def _delta_partition(actions: pa.Table, name: str) -> pa.ChunkedArray:
    """Each file's value, as the text that the log has. The library gives it under the column's present name."""
    values = actions.select(["partition"]).flatten()[f"partition.{name}"]
    if pa.types.is_timestamp(values.type):
        values = values.cast(pa.timestamp(values.type.unit))
    return values.cast(pa.string())


def _latest_metadata(folder: str) -> str:
    """The last of an Iceberg table's versions. Its hint is written after a commit, and may lag behind.

    Creating a file such as `v3` is the commit. One such as `00003-<uuid>` counts only if a catalog says so.
    """
    hint = bytes(store.read(store.head(f"{folder}/metadata/version-hint.text"))).decode().strip()
    name = f"v{int(hint)}" if hint.isdecimal() else hint.removesuffix(".metadata.json")
    latest = f"{folder}/metadata/{name}.metadata.json"
    first = int(found["number"]) if (found := _ICEBERG_VERSION.search(latest)) else -1
    drafts = {}
    named = ((_ICEBERG_VERSION.search(file.url), file) for file in store.below(f"{folder}/metadata"))
    for number, is_commit, file in sorted(
        (int(each["number"]), bool(each["v"]), file) for each, file in named if each
    ):
        if is_commit and number >= first:
            latest, first = file.url, number
        elif not is_commit:
            drafts[number] = file
    last, chosen = max(drafts, default=-1), store.head(latest)
    # A catalog that takes a table over counts from 0 again.
    is_own_count = not latest.rpartition("/")[2].startswith("v")
    if last > (first if is_own_count else -1) and chosen and store.read(drafts[last]) != store.read(chosen):
        raise ValueError(
            f"its version hint may lag behind {drafts[last].url}; name the metadata file that its catalog points to"
        )
    return latest


def _require_checksums(puffin, path: str) -> None:
    """Each deletion vector lies between its length and its CRC, which the library does not compare."""
    for blob in map(puffin.get_blob_payload, puffin.footer.blobs):
        if blob[:4] + blob[-4:] != struct.pack(">II", len(blob[4:-4]), zlib.crc32(blob[4:-4])):
            raise ValueError(f"a deletion vector in {path} does not have its checksum")


def _promised_vectors(table) -> Iterator[tuple[str, str]]:
    """Each Puffin file, with a data file that the manifests say it has a vector for. The library does not read that field."""
    from pyiceberg.avro.file import AvroFile
    from pyiceberg.manifest import MANIFEST_ENTRY_SCHEMAS, ManifestContent, ManifestEntryStatus

    schema, current = MANIFEST_ENTRY_SCHEMAS[3], table.current_snapshot()
    named = lambda fields, record: {field.name: record[at] for at, field in enumerate(fields)}
    for manifest in current.manifests(table.io) if current else ():
        if manifest.content != ManifestContent.DELETES:
            continue
        with AvroFile(table.io.new_input(manifest.manifest_path), schema) as records:
            for entry in (named(schema.fields, record) for record in records):
                file = named(schema.find_type("data_file").fields, entry["data_file"])
                if entry["status"] != ManifestEntryStatus.DELETED and file["file_format"].upper() == "PUFFIN":
                    yield file["file_path"], file["referenced_data_file"]


def _iceberg_members(kind, above: tuple = ()) -> Iterator[tuple[tuple, int]]:
    for field in kind.fields if kind.is_struct else ():
        yield (path := (*above, field.name)), field.field_id
        yield from _iceberg_members(field.field_type, path)
    for part in ("element_type", "key_type", "value_type"):
        yield from _iceberg_members(getattr(kind, part), above) if hasattr(kind, part) else ()


def _iceberg(url: str) -> TableSnapshot:
    import pyarrow.parquet as pq
    from pyiceberg.io.pyarrow import schema_to_pyarrow
    from pyiceberg.manifest import DataFileContent, FileFormat
    from pyiceberg.table.deletion_vector import deletion_vectors_from_puffin_file
    from pyiceberg.table.puffin import PuffinFile
    from pyiceberg.transforms import IdentityTransform

    from kestrel.io.lake.iceberg_io import open_table

    table = open_table(url)

    # Any data file may need any file of deletes. Their positions take about as much memory as the snapshot will.
    @functools.cache
    def deletes_in(path: str, file_format: FileFormat) -> dict:
        with table.io.new_input(path).open() as file:
            if file_format == FileFormat.PUFFIN:
                _require_checksums(puffin := PuffinFile(file.read()), path)
                vectors = deletion_vectors_from_puffin_file(puffin)
                return {vector.referenced_data_file: vector.to_vector() for vector in vectors}
            rows = pq.read_table(file, columns=["file_path", "pos"], page_checksum_verification=True)
        groups = rows.unify_dictionaries().group_by("file_path").aggregate([("pos", "list")])
        return dict(
            zip(groups["file_path"].to_pylist(), (each.values for each in groups["pos_list"]), strict=True)
        )

    def partition(file) -> dict[str, pa.Scalar]:
        return {
            column.name: pa.scalar(file.partition[at], schema_to_pyarrow(column.field_type))
            for at, field in enumerate(specs[file.spec_id].fields)
            if isinstance(field.transform, IdentityTransform) and (column := columns.get(field.source_id))
        }

    specs, columns = table.specs(), {column.field_id: column for column in table.schema().fields}
    files, partitions = {}, {}
    for task in table.scan().plan_files():
        if any(each.content != DataFileContent.POSITION_DELETES for each in task.delete_files):
            raise ValueError("it has equality deletes; compact it first")
        path = task.file.file_path
        found = (deletes_in(each.file_path, each.file_format).get(path) for each in task.delete_files)
        positions = [each.to_numpy() for each in found if each is not None]
        files[store.locate(path)] = np.unique(np.concatenate(positions)) if positions else None
        partitions[store.locate(path)] = partition(task.file)
    # The library finds a vector by the name in its file's footer, which no checksum covers.
    for puffin, path in _promised_vectors(table):
        if store.locate(path) in files and path not in deletes_in(puffin, FileFormat.PUFFIN):
            raise ValueError(f"{puffin} lacks the deletion vector of {path}")
    # Imported files have no field ids, and only the name mapping says what they call each column.
    names = {field.field_id: tuple(field.names) for field in table.name_mapping() or ()}
    stored = {column.name: Column(names.get(number, ()), number) for number, column in columns.items()}
    inside = ((column.name, dict(_iceberg_members(column.field_type))) for column in columns.values())
    members = {name: paths for name, paths in inside if paths}
    return TableSnapshot(table.metadata_location, files, stored, partitions, members)
