"""Recognises Delta Lake, Iceberg and Hudi tables, which must not be read as folders of Parquet.

Such a table keeps deleted and rewritten rows in its files, and only its log says which rows are live.
"""

import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from kestrel.errors import InputError

#: For each format, the folder of a table that holds its log, and a pattern for the files that prove it.
_LOGS = {
    "Delta Lake": ("_delta_log", r".+"),
    "Iceberg": ("metadata", r"v?\d[^/]*\.metadata\.json(\.gz)?"),
    "Hudi": (".hoodie", r".+"),
}
LOG_FOLDERS = [folder for folder, _ in _LOGS.values()]


def refuse_logs(root: str, files: Iterable[str]) -> None:
    """Raises `InputError` if any of `files`, whose paths are relative to `root`, is in a table's log.

    A table in a folder that readers skip, because its name starts with `_` or `.`, does no harm.
    """
    for file in files:
        for kind, (folder, proof) in _LOGS.items():
            if found := re.fullmatch(rf"((?:[^_./][^/]*/)*){re.escape(folder)}/{proof}", file):
                raise InputError(
                    f"{os.path.join(root, found[1]).rstrip('/')} is a table of {kind}, whose Parquet files also "
                    "hold deleted rows; read it with its own library, and give Kestrel those rows, in memory or "
                    "as plain Parquet in a folder outside the table"
                )


def refuse_local_tables(paths: Iterable[str | os.PathLike]) -> None:
    """Raises `InputError` if any of these files or folders is a table, holds one, or is a part of one."""
    resolved = [Path(os.path.realpath(path)) for path in paths]
    for parent in {parent for path in resolved for parent in path.parents}:
        refuse_logs(str(parent), _log_files(parent))
    for path in resolved:
        for folder, children, _ in os.walk(path, followlinks=True):
            refuse_logs(folder, _log_files(folder))
            children[:] = [child for child in children if child[0] not in "_."]


def _log_files(table: str | Path) -> Iterator[str]:
    for folder in LOG_FOLDERS:
        try:
            yield from (f"{folder}/{name}" for name in os.listdir(os.path.join(table, folder)))
        except OSError:
            continue
