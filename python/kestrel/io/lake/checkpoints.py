"""Which of a Delta table's checkpoints count, and whether the one that is read is whole."""

from __future__ import annotations

import collections
import contextlib
import json
import re
import sys
import urllib.parse
from collections.abc import Callable, Iterable

from kestrel.core.parallel import in_parallel
from kestrel.io.lake import store

#: The protocol's three names for a checkpoint: a single file, one of several parts, and a V2 checkpoint with a UUID.
_CHECKPOINT = re.compile(
    r"/_delta_log/(?P<version>\d{20})\.checkpoint\."
    r"(parquet|(?P<part>\d{10})\.(?P<parts>\d{10})\.parquet|[0-9a-fA-F-]{36}\.(parquet|json))\Z"
)
_COMMIT = re.compile(r"/_delta_log/(\d{20})\.json\Z")


def commits(log: list[store.Object], after: int, last: int) -> list[store.Object]:
    """Those that the log still has of the commits in this range of versions, in order."""
    return [file for file in log if (name := _COMMIT.search(file.url)) and after < int(name[1]) <= last]


def last_version(log: list[store.Object]) -> int | None:
    """That of the log's newest commit or checkpoint. One that is made after the listing is not read, since it could not be checked."""
    last = max(
        [latest(log, sys.maxsize), *(int(name[1]) for file in log if (name := _COMMIT.search(file.url)))]
    )
    return last if last >= 0 else None


def latest(log: list[store.Object], version: int) -> int:
    """The version of the last checkpoint up to this one that has all its parts, or -1. The library ignores any other."""
    found: dict[tuple[int, int], set[int]] = collections.defaultdict(set)
    for file in log:
        if file.size and (name := _CHECKPOINT.search(file.url)) and int(name["version"]) <= version:
            found[int(name["version"]), int(name["parts"] or 1)].add(int(name["part"] or 1))
    whole = (number for (number, count), parts in found.items() if parts == set(range(1, count + 1)))
    return max(whole, default=-1)


def refuse_cut(log: list[store.Object], version: int, paths_at: Callable[[int], Iterable[str]]) -> None:
    """Raises `ValueError` if `version` is read from a checkpoint that has lost files.

    Only one in JSON can pass for whole, since the library takes any whole lines. Parquet ends in a footer.
    `paths_at` gives the live files of a version as the library finds them, and as the log spells them.
    """
    number = latest(log, version)
    for file in log:
        name = _CHECKPOINT.search(file.url)
        if not (name and int(name["version"]) == number and file.size and file.url.endswith(".json")):
            continue
        size = _recorded_size(log, file)
        if _lacks_files(log, number, version, paths_at) if size is None else file.size < size:
            raise ValueError(f"its checkpoint {file.url} is cut short")


def _recorded_size(log: list[store.Object], checkpoint: store.Object) -> int | None:
    """What `_last_checkpoint` says. It is written afterwards, so a writer that died has left no word of its size."""
    for file in (file for file in log if file.url.endswith("/_delta_log/_last_checkpoint")):
        with contextlib.suppress(ValueError, KeyError, TypeError):
            about = json.loads(store.read(file))["v2Checkpoint"]
            if checkpoint.url.endswith(f"/{about['path']}"):
                return int(about["sizeInBytes"])
    return None


def _lacks_files(
    log: list[store.Object], number: int, version: int, paths_at: Callable[[int], Iterable[str]]
) -> bool:
    """Whether the commits lead to a file that the checkpoint of version `number` hides. False if they have expired."""
    before = latest(log, number - 1)
    if len(commits(log, before, version)) < version - before:
        return False
    live = set(map(urllib.parse.unquote, paths_at(number - 1) if number else ()))
    for data in in_parallel(store.read, commits(log, number - 1, version)):
        actions = [json.loads(line) for line in data.splitlines() if line.strip()]
        # A file that gets a new deletion vector is both removed and added.
        for kind, apply in (("remove", live.difference_update), ("add", live.update)):
            apply(urllib.parse.unquote(each[kind]["path"]) for each in actions if each.get(kind))
    return not live.issubset(map(urllib.parse.unquote, paths_at(version)))
