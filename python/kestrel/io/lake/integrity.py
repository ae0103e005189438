"""Whether the files of a result are those that its report describes. Any damage raises `WrongResultError`.

A report's `checksums` has the XXH3-128 of each file, by its name. One from an earlier release has none, and then
only the files' footers and the count of their rows are checked. The report ends in a line with the XXH3-128 of its own
bytes before that line. An earlier release's lacks that line, as does one that another program has laid out anew.
"""

from __future__ import annotations

import contextlib
import json
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import xxhash

from kestrel.core.parallel import in_parallel
from kestrel.errors import InputError, KestrelError, WrongResultError
from kestrel.io.lake import store

if TYPE_CHECKING:
    import pyarrow.parquet as pq

REMEDY = "copy the result again, or run the job again"
_OWN_CHECKSUM = "report_checksum"
_LAST_LINE = re.compile(rb',\n"%s": "(\w{32})"}\n?\Z' % _OWN_CHECKSUM.encode())
_CHUNK_BYTES = 8 << 20
#: A job in one process hashes its files on many threads, while it still counts against `--memory`.
_LOCAL_CHUNK_BYTES = 128 << 10


def checksum(data: bytes | Path | store.Object) -> str:
    """What a report lists for these bytes, or for a file's."""
    if isinstance(data, bytes):
        return xxhash.xxh3_128_hexdigest(data)
    state = xxhash.xxh3_128()
    with open(data, "rb") if isinstance(data, Path) else store.Reader(data) as file:
        while chunk := file.read(_LOCAL_CHUNK_BYTES if isinstance(data, Path) else _CHUNK_BYTES):
            state.update(chunk)
    return state.hexdigest()


def rows_owed(report: dict) -> int | None:
    """How many rows the result has, if its report says."""
    return report.get("queries", report.get("points"))


def encode_report(report: dict) -> bytes:
    """A report as it is stored, with its own checksum last."""
    body = json.dumps({name: report[name] for name in report if name != _OWN_CHECKSUM}).removesuffix("}")
    return f'{body},\n"{_OWN_CHECKSUM}": "{checksum(body.encode())}"}}\n'.encode()


def parse_report(url: str, data: bytes) -> dict:
    """The report that was read from `url`."""
    with contextlib.suppress(ValueError):
        report, last = json.loads(data), _LAST_LINE.search(data)
        if (
            isinstance(report, dict)
            and (not last or last[1].decode() == checksum(data[: last.start()]))
            and all(isinstance(report.get(name, {}), dict) for name in ("files", "checksums", "kept"))
            and isinstance(rows_owed(report), int | None)
        ):
            report.pop(_OWN_CHECKSUM, None)
            return report
    raise WrongResultError(f"{url} is damaged; {REMEDY}")


@contextlib.contextmanager
def reading(file: store.Object) -> Iterator[None]:
    """Blames `file` if the block cannot decode it, or finds it changed. A failure to reach it is not its fault."""
    import pyarrow as pa

    try:
        yield
    except (pa.ArrowException, OSError, ValueError, KeyError) as error:
        is_gone = isinstance(error, InputError | FileNotFoundError)
        if not is_gone and (isinstance(error, KestrelError | MemoryError) or getattr(error, "errno", None)):
            raise
        reason = "it has changed" if is_gone else " ".join(str(error).split())
        raise WrongResultError(f"{file.url} is damaged ({reason}); {REMEDY}") from None


@contextlib.contextmanager
def opened(file: store.Object, footer: pq.FileMetaData | None = None) -> Iterator[pq.ParquetFile]:
    """Opens that very version of a file of rows."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    is_remote = store.is_url(file.url)
    with (
        reading(file),
        # Arrow takes a name that is not UTF-8 only as bytes.
        contextlib.nullcontext() if is_remote else pa.OSFile(os.fsencode(file.url)) as local,
        pq.ParquetFile(store.Reader(file) if is_remote else local, metadata=footer) as rows,
    ):
        yield rows
        if not is_remote and store.head(file.url) != file:
            raise file.changed()


def read_footer(file: store.Object) -> pq.FileMetaData:
    """The footer of a file of rows."""
    with opened(file) as rows:
        return rows.metadata


def decode(file: store.Object) -> None:
    """Reads every value of a file of rows. Without a checksum, that is as much as can be checked."""
    with opened(file) as rows:
        for _ in rows.iter_batches(use_threads=False):
            pass


def require_rows(url: str, report: dict, footers: Iterable[pq.FileMetaData]) -> None:
    """The files with these footers must have as many rows as the report says, if it does."""
    if (owed := rows_owed(report)) is None:
        return
    found = sum(footer.row_group(at).num_rows for footer in footers for at in range(footer.num_row_groups))
    if found != owed:
        raise WrongResultError(f"{url} has {found:,} rows, but its report says {owed:,}; {REMEDY}")


def require_checksums(url: str, report: dict, files: Sequence[store.Object]) -> None:
    """Reads these files in the folder `url` whole, if the report has checksums. Each must have the one listed."""

    def require(file: store.Object) -> None:
        with reading(file):
            if checksum(file) != report["checksums"].get(file.url[len(url) + 1 :]):
                raise WrongResultError(f"{file.url} does not have the checksum in its report; {REMEDY}")

    if "checksums" in report:
        list(in_parallel(require, files))
