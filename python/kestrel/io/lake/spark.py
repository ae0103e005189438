"""Refuses a folder whose Parquet files are not those that Spark has committed.

Its streaming sink and Databricks leave the files of failed and replaced writes where they are, and say in a log beside them which ones count.
"""

import collections
import contextlib
import functools
import json
import os
import re
from collections.abc import Collection, Iterable, Iterator
from urllib.parse import unquote

from kestrel.core.parallel import in_parallel
from kestrel.errors import AccessDeniedError, InputError
from kestrel.io.lake import store

_DRAFTS = "_temporary"
_SINK_LOG = "_spark_metadata"
_SINK_BATCH = re.compile(r"(\d+)(\.compact)?")
#: Of Databricks, with the number of the write.
_MARKER = re.compile(r"_(started|committed)_(.+)")
_MARKERS = "Databricks' _committed files"
_WRITE_OF_FILE = re.compile(r"-tid-(\d+)-")


class _UnreadableLog(InputError):
    """A log does not say which files count."""


def refuse_uncommitted(
    files: Iterable[store.Object], listed: Iterable[store.Object] | None, whole: str | None
) -> None:
    """Raises `InputError` if a log does not count one of `files`, or counts one that is gone from their folders.

    For a bucket, `listed` has everything below those folders. `whole` is the folder that is read, unless a glob chose among them.
    """
    chosen = _by_folder(file.url if store.is_url(file.url) else store.locate(file.url) for file in files)
    if listed is None:
        present = {folder: set(os.listdir(folder or "/")) for folder in chosen}
    else:
        present = _by_folder(each.url for each in listed)

    def check_markers(folder: str) -> None:
        if markers := list(filter(None, map(_MARKER.fullmatch, present[folder]))):
            live = _live_by_markers(folder, markers, chosen[folder])
            _require(folder, _MARKERS, live, chosen[folder], present[folder])

    list(in_parallel(check_markers, chosen))
    partitions = collections.defaultdict(list)
    for folder in chosen:
        for table in _tables_above(folder):
            partitions[table].append(folder)
    drafting = {folder.partition(f"/{_DRAFTS}/")[0] for folder in present if f"/{_DRAFTS}/" in folder}
    for table, folders in partitions.items():
        # A partition's own drafts or log would be in the listing, which saves requests for each.
        if listed is None or table not in present or table in drafting:
            _refuse_unfinished(
                table,
                None if table in folders or (whole and f"{table}/".startswith(f"{whole}/")) else folders,
            )
        if listed is not None and table in present and f"{table}/{_SINK_LOG}" not in present:
            continue
        if (written := _live_in_sink(table)) is None:
            continue
        for folder in folders:
            live = written[_partition(folder)]
            _require(folder, f"Spark's {table}/{_SINK_LOG}", live, chosen[folder], present[folder])


def refuse_named(paths: Iterable[str]) -> None:
    """Raises `InputError` if a log does not count one of these disk files, wherever their links lead.

    A shell expands a glob into such names. They may be any part of a folder, and a log that cannot be read is passed over.
    """
    files = _by_folder(os.path.realpath(path) for path in paths if os.path.isfile(path))
    live_in_sink = functools.cache(_live_in_sink)
    for folder, chosen in files.items():
        with contextlib.suppress(_UnreadableLog, AccessDeniedError, OSError):
            if markers := list(filter(None, map(_MARKER.fullmatch, os.listdir(folder or "/")))):
                _require_counted(folder, _MARKERS, _live_by_markers(folder, markers, chosen), chosen)
            for table in _tables_above(folder):
                if (written := live_in_sink(table)) is not None:
                    _require_counted(
                        folder, f"Spark's {table}/{_SINK_LOG}", written[_partition(folder)], chosen
                    )


def _refuse_unfinished(table: str, partitions: list[str] | None) -> None:
    """Hadoop's committer moves each task's files out of `_temporary/0`, removes that, and then writes `_SUCCESS`.

    Beside that marker, a killed attempt may leave drafts. Those of a task that has finished belong to a later write.
    If only some `partitions` are read, only their drafts count.
    """
    drafts = f"{table}/{_DRAFTS}"
    with contextlib.suppress(AccessDeniedError):
        names = [each.url[len(drafts) :] for each in store.below(drafts)] + ["/0/"] * os.path.isdir(
            f"{drafts}/0"
        )
        if partitions is not None:
            names = [name for name in names if any(f"{each[len(table) :]}/" in name for each in partitions)]
        pending = r"/\d+/task_" if names and store.head(f"{table}/_SUCCESS") else r"/\d+/"
        if any(re.match(pending, name) for name in names):
            raise InputError(
                f"{drafts} shows that Spark has not finished writing there; wait until it has, "
                "or remove that folder if no rows are missing"
            )


def _require_counted(folder: str, log: str, live: set[str], chosen: set[str]) -> None:
    if stale := chosen - live:
        raise InputError(
            f"{folder}/{min(stale)} is uncommitted or replaced, according to {log}; "
            "remove it once nothing writes there, or name the committed files themselves"
        )


def _require(folder: str, log: str, live: set[str], chosen: set[str], present: set[str]) -> None:
    _require_counted(folder, log, live, chosen)
    if gone := live - present:
        raise InputError(
            f"{folder}/{min(gone)} is gone, but committed according to {log}; "
            "put it back, or name the other files themselves"
        )


def _by_folder(urls: Iterable[str]) -> dict[str, set[str]]:
    names = collections.defaultdict(set)
    for url in urls:
        folder, _, name = url.rpartition("/")
        names[folder].add(name)
    return names


def _live_by_markers(folder: str, markers: list[re.Match], chosen: Collection[str]) -> set[str]:
    """Old markers are cleared away with all that their writes left uncommitted, so any file of such a write counts.

    So does a file of another program, whose name has no write's number.
    """
    writes = {marker[2] for marker in markers}
    added = {name for name in chosen if not (write := _WRITE_OF_FILE.search(name)) or write[1] not in writes}
    removed = set()
    for marker in markers:
        if marker[1] == "committed":
            with _log(f"{folder}/{marker[0]}") as data:
                commit = json.loads(data)
                added.update(commit["added"])
                removed.update(commit["removed"])
    return added - removed


def _tables_above(folder: str) -> Iterator[str]:
    """The folder itself, and each that it is a partition of."""
    yield folder
    while "=" in folder.rpartition("/")[2]:
        yield (folder := folder.rpartition("/")[0])


def _partition(folder: str) -> str:
    """The end of a folder's path, such as `/day=1/hour=2`. The log has whole paths, but the table may have moved."""
    *_, table = _tables_above(folder)
    return folder[len(table) :]


def _live_in_sink(table: str) -> dict[str, set[str]] | None:
    """The names of the committed files in each partition. None if there is no log."""
    log, names = f"{table}/{_SINK_LOG}", None
    # A credential may allow nothing above its own prefix.
    with contextlib.suppress(AccessDeniedError, FileNotFoundError, NotADirectoryError):
        if store.is_url(log):
            names = [each.url[len(log) + 1 :] for each in store.below(log)] or None
        else:
            names = os.listdir(log)
    if names is None:
        if not store.is_url(log) and os.path.islink(log):
            raise _UnreadableLog(f"{log} is a link that leads nowhere; mend it, or name the files themselves")
        return None

    def read(batch: re.Match) -> list[tuple[str, bool]]:
        with _log(f"{log}/{batch[0]}") as data:
            entries = map(json.loads, data.splitlines()[1:])
            return [(unquote(entry["path"]), entry.get("action") != "delete") for entry in entries]

    batches = sorted(filter(None, map(_SINK_BATCH.fullmatch, names)), key=lambda batch: int(batch[1]))
    # A compacted batch repeats what counts of all before it.
    first = max((at for at, batch in enumerate(batches) if batch[2]), default=0)
    is_live = dict(entry for entries in in_parallel(read, batches[first:]) for entry in entries)
    paths = (path.rpartition("/") for path in is_live if is_live[path])
    return _by_folder(f"{_partition(folder)}/{name}" for folder, _, name in paths)


@contextlib.contextmanager
def _log(url: str) -> Iterator[bytes]:
    """Yields a file of a log, and blames it if the block cannot make sense of it."""
    found = store.head(url)
    data = bytes(store.read(found)) if found else b""
    try:
        yield data
    except (ValueError, LookupError, TypeError):
        raise _UnreadableLog(
            f"{url} does not say which files are committed; wait for its writer, or name the files themselves"
        ) from None
