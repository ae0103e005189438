"""Which files a folder or a glob stands for, on a disk or in a bucket, however the job is run.

Each file is listed once, is known to hold no rows, or is refused by name.
"""

import collections
import fnmatch
import os
import re
import stat
import struct
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import BinaryIO, NamedTuple, Self
from urllib.parse import unquote

from kestrel.core.parallel import in_parallel
from kestrel.errors import InputError
from kestrel.io.lake import logs, other_files, spark, store

#: The type of the numbers in each format that only its extension tells.
RAW_TYPES = {
    ".fvecs": "<f4",
    ".bvecs": "u1",
    ".fbin": "<f4",
    ".f16bin": "<f2",
    ".u8bin": "u1",
    ".i8bin": "i1",
}
#: Of the files that hold vectors and nothing else.
MATRIX_SUFFIXES = (".npy", *RAW_TYPES)
#: Of the files that count as input whatever they hold.
SUFFIXES = (".parquet", ".parq", ".pq", *MATRIX_SUFFIXES)
#: Small requests wait for the store's latency and nothing else, so many can be in flight.
REQUESTS_AT_ONCE = 32

_WILDCARD = re.compile(r"[*?\[]")
#: A set of characters in a pattern. The shell and Spark negate one with `^`, but `fnmatch` only with `!`.
_SET = re.compile(r"\[([!^]?)(.[^\]]*\])")

#: What may be left of a pattern after the segments of a path so far. Without any, nothing below is selected.
_Glob = frozenset[tuple[str, ...]]
_EVERYTHING: _Glob = frozenset({()})


def read_bin_shape(file: BinaryIO | store.Reader) -> tuple[int, int]:
    """The two counts that begin an `.fbin` or its kin. They are uint32, or from cuVS, uint64."""
    rows, dim = struct.unpack("<II", file.read(8))
    return rows, dim or struct.unpack("<Q", file.read(8))[0]


class Location(NamedTuple):
    """A file or a folder, whose name is taken letter for letter, and a pattern for the paths below it."""

    root: str
    glob: _Glob = _EVERYTHING

    @classmethod
    def parse(cls, path: str | os.PathLike) -> Self:
        """Only what the user wrote can be a pattern, and brackets are one only if nothing has that very name."""
        store.refuse_doubled_slash(path)
        segments = os.fspath(path).split("/")
        for at, segment in enumerate(segments):
            if not _WILDCARD.search(segment):
                continue
            # A stray folder called `*` must not hide its siblings, so that is a name only if the whole path exists.
            named = segments if re.search(r"[*?]", segment) else segments[: at + 1]
            if not _exists(store.locate("/".join(named))):
                pattern = tuple(_for_fnmatch(each) for each in segments[at:] if each not in ("", "."))
                return cls(store.locate("/".join([*segments[:at], ""]) or "."), frozenset({pattern}))
        return cls(store.locate(path))

    @property
    def is_glob(self) -> bool:
        """Whether it has a pattern."""
        return self.glob != _EVERYTHING


def local_files(paths: Sequence[str | os.PathLike]) -> list[str]:
    """The input files that these files and folders stand for. A path that names nothing is left for its reader to report."""
    files = []
    for path in map(os.fspath, paths):
        if not os.path.isdir(path):
            logs.refuse_logs_above([path])
            files.append(path)
        elif found := search(Location(path)):
            files += [each.url for each in found]
        else:
            raise InputError(
                f"{path}: holds no .parquet or .npy files, nor any .fvecs, .fbin or the like; "
                "name the files themselves, or another folder"
            )
    refuse_repeats(files)
    spark.refuse_named(files)
    return files


def search(location: Location) -> list[store.Object]:
    """The input files that a folder or a glob selects, in the order of their paths."""
    found, listed = _in_bucket(*location) if store.is_url(location.root) else (_on_disk(*location), None)
    named = [each for each in found if each.url.lower().endswith(SUFFIXES)]
    others = [each for each in found if not each.url.lower().endswith(SUFFIXES)]
    verdicts = in_parallel(lambda file: other_files.is_input(file, named), others, REQUESTS_AT_ONCE)
    rowless = {each for each, is_input in zip(others, verdicts, strict=True) if not is_input}
    files = [each for each in found if each not in rowless]
    spark.refuse_uncommitted(files, listed, None if location.is_glob else store.locate(location.root))
    return files


def refuse_repeats(urls: Iterable[str]) -> None:
    """Raises `InputError` if two of these are one file."""
    seen = {}
    for url in urls:
        file = _identity(os.stat(url)) if os.path.exists(url) else store.one_spelling(url)
        if file in seen:
            raise _read_twice(seen[file], url)
        seen[file] = url


def refuse_added(before: Iterable[str], now: Iterable[str]) -> None:
    """Raises `InputError` if an input has gained a file."""
    if added := set(now) - set(before):
        raise InputError(
            f"{min(added)}: was added to the input while that was in use; start again once nothing writes to it"
        )


def matrix_suffix(file: store.Object) -> str | None:
    """The suffix of its format, if it is a matrix. Like the engine, this knows .npy under another name."""
    suffix = os.path.splitext(file.url)[1].lower()
    if suffix in SUFFIXES:
        return suffix if suffix in MATRIX_SUFFIXES else None
    return ".npy" if store.read(file, 0, 6) == b"\x93NUMPY" else None


def partition_values(url: str) -> dict[str, str | None]:
    """The columns that the names of a plain file's folders give, such as `day=2026-03-01`."""
    text = store.locate(url).encode(errors="surrogateescape").decode(errors="backslashreplace")
    pairs = (part.split("=", 1) for part in text.split("/")[:-1] if "=" in part)
    return {name: None if value == "__HIVE_DEFAULT_PARTITION__" else unquote(value) for name, value in pairs}


def _for_fnmatch(segment: str) -> str:
    return _SET.sub(lambda found: f"[{'!' if found[1] else ''}{found[2]}", segment)


def _exists(url: str) -> bool:
    return bool(store.head(url) or store.below(url)) if store.is_url(url) else os.path.exists(url)


def _step(glob: _Glob, name: str) -> _Glob:
    """What is left of `glob` below `name`. A folder that matches stands for its files, and `**` for any folders."""
    # As for Spark, `_day=1` is a partition, and other such names are not data unless a pattern spells them out.
    is_hidden, rests = name[0] == "." or (name[0] == "_" and "=" not in name), set()
    for pattern in glob:
        while pattern[:1] == ("**",):
            rests |= set() if is_hidden else {pattern}
            pattern = pattern[1:]
        if not pattern and not is_hidden:
            return _EVERYTHING
        if pattern and fnmatch.fnmatchcase(name, pattern[0]) and (not is_hidden or pattern[0][0] == name[0]):
            rests.add(pattern[1:])
    return _EVERYTHING if () in rests else frozenset(rests)


def _in_bucket(root: str, glob: _Glob) -> tuple[list[store.Object], list[store.Object]]:
    """The objects that `glob` selects, and all that were listed to find them."""
    objects = store.below(root)
    names, chosen = {each.url[len(root) + 1 :]: each for each in objects}, {}
    for name in filter(None, names):
        rest = glob
        for segment in name.split("/"):
            rest = _step(rest, segment)
        if rest == _EVERYTHING:
            chosen[name] = names[name]
    # A glob may pass beside a table, but not through one.
    for table, log in logs.find(names):
        if any(name.startswith(table) for name in chosen):
            logs.refuse_logs(root, [log])
    logs.refuse_logs_above([root])
    # The marker of a folder, such as Spark's `day.parquet/`, is listed without its slash. No object has that name.
    empty = [each for each in chosen.values() if not each.size and each.url.lower().endswith(SUFFIXES)]
    heads = zip(empty, in_parallel(store.head, [each.url for each in empty], REQUESTS_AT_ONCE), strict=True)
    markers = {each for each, found in heads if not found}
    return [each for each in chosen.values() if each not in markers], objects


def _on_disk(root: str, glob: _Glob) -> list[store.Object]:
    try:
        files = _walk(root, glob) if os.path.isdir(root) else []
    except OSError as error:
        state = "is a link that leads nowhere" if os.path.islink(error.filename) else "cannot be read"
        raise InputError(
            f"{error.filename} {state} ({error.strerror}), and may stand for rows; mend it, or remove it"
        ) from None
    logs.refuse_logs_above(file.url for file in files)
    return sorted(files, key=lambda file: file.url.split("/"))


def _walk(root: str, glob: _Glob) -> list[store.Object]:
    """Links are followed last, so that one such as `latest -> day=2` finds its files listed under their own names."""
    files, seen, waiting = [], {}, collections.deque([(root, glob, False)])
    while waiting:
        path, glob, is_linked = waiting.popleft()
        status = os.stat(path)
        if not (is_folder := stat.S_ISDIR(status.st_mode)) and glob != _EVERYTHING:
            continue
        first, is_first_linked = seen.setdefault((_identity(status), glob), (path, is_linked))
        if first != path:
            # Between two links, or two names of its own, nothing says which partition a file is in.
            if is_first_linked or not is_linked:
                raise _read_twice(first, path)
        elif is_folder:
            if is_linked and Path(path).parent.resolve().is_relative_to(Path(path).resolve()):
                raise InputError(f"{path} is a link to a folder above itself; remove it")
            with os.scandir(path) as entries:
                for entry in entries:
                    if rest := _step(glob, entry.name):
                        add = waiting.append if entry.is_symlink() else waiting.appendleft
                        add((entry.path, rest, is_linked or entry.is_symlink()))
        elif stat.S_ISREG(status.st_mode):
            files.append(store.on_disk(path, status))
        else:
            raise InputError(f"{path} is neither a file nor a folder; move it out of the input")
    return files


def _identity(status: os.stat_result) -> tuple[int, int]:
    return status.st_dev, status.st_ino


def _read_twice(first: str, second: str) -> InputError:
    same = f"{first} is named twice" if first == second else f"{first} and {second} are one and the same"
    return InputError(f"{same}, so its rows would be read twice; leave one out")
