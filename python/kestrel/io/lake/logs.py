"""Recognises Delta Lake, Iceberg and Hudi tables, which must not be read as folders of Parquet.

Such a table keeps deleted and rewritten rows in its files, and only its log says which rows are live.
"""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator

from kestrel.errors import AccessDeniedError, InputError
from kestrel.io.lake import store

#: For each format, the folder of a table that holds its log, a pattern for the files that prove it, and a remedy.
_LOGS = {
    "Delta Lake": ("_delta_log", r".+", "name that folder itself, to read its live rows"),
    "Iceberg": (
        "metadata",
        r"v?\d[^/]*\.metadata\.json(\.gz)?",
        "name the metadata file that its catalog points to, to read its live rows",
    ),
    "Hudi": (".hoodie", r".+", "read it with its own library, and give Kestrel those rows as plain Parquet"),
}
_LOG_FOLDERS = [folder for folder, _, _ in _LOGS.values()]


def find(files: Iterable[str]) -> Iterator[tuple[str, str]]:
    """Those of `files` that are in a table's log, each after the folder of its table."""
    return ((table, file) for file in files for table, _ in _tables_proved_by(file))


def has_log(table: str, kind: str) -> bool:
    """Whether this folder has anything where that format keeps its log."""
    with contextlib.suppress(AccessDeniedError):
        return bool(store.below(f"{table}/{_LOGS[kind][0]}"))
    return False


def refuse_logs(root: str, files: Iterable[str]) -> None:
    """Raises `InputError` if any of `files`, whose paths are relative to `root`, is in a table's log."""
    for file in files:
        for table, kind in _tables_proved_by(file):
            raise InputError(
                f"{os.path.join(root, table).rstrip('/')} is a table of {kind}, whose Parquet files also "
                f"hold deleted rows; {_LOGS[kind][2]}"
            )


def _tables_proved_by(file: str) -> Iterator[tuple[str, str]]:
    for kind, (folder, proof, _) in _LOGS.items():
        if found := re.fullmatch(rf"((?:[^/]+/)*?){re.escape(folder)}/{proof}", file):
            yield found[1], kind


def refuse_logs_above(paths: Iterable[str]) -> None:
    """Raises `InputError` if any of these files or folders is a part of a table, by its name or where its links lead."""
    folders = set()
    for path in paths:
        for name in [path] if store.is_url(path) else [store.locate(path), os.path.realpath(path)]:
            while (name := name.rpartition("/")[0]) not in folders and (
                store.is_url(name) or name[:1] == "/"
            ):
                folders.add(name)
    for folder in sorted(folders):
        refuse_logs(folder, _log_files(folder))
        # Only these two names prove a table by themselves, and only a disk has folders that list nothing.
        for log in (f"{folder}/{_LOGS[kind][0]}" for kind in ("Delta Lake", "Hudi")):
            if not store.is_url(log) and (os.path.isdir(log) or os.path.islink(log)):
                raise InputError(
                    f"{log} is empty or cannot be read, so nothing says which rows beside it are live; "
                    "mend it, or remove it if this is no table"
                )


def _log_files(table: str) -> Iterator[str]:
    for folder in _LOG_FOLDERS:
        # A credential may allow nothing above its own prefix.
        with contextlib.suppress(AccessDeniedError, OSError):
            if store.is_url(table):
                yield from (each.url[len(table) + 1 :] for each in store.below(f"{table}/{folder}"))
            else:
                yield from (f"{folder}/{name}" for name in os.listdir(f"{table}/{folder}"))
