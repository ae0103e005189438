"""Signs that a feed is still being written. `ingest` itself refuses a file that is cut short, and Spark's drafts."""

import contextlib
import os
from collections.abc import Iterator
from datetime import date
from pathlib import Path

from kestrel.errors import InputError
from kestrel.nightly.settings import Settings

USUAL_MARKER = "_SUCCESS"
#: A finished feed may have Parquet under these names: summaries of its footers, a table's log, or a filer's snapshots.
_NO_DRAFTS = {"_metadata", "_common_metadata", "_delta_log", "_change_data", ".snapshot", ".zfs"}


def require_finished(settings: Settings, day: date, has_had_marker: bool) -> None:
    """Raises `InputError` at such a sign, unless the configuration allows it.

    `has_had_marker` says whether any feed that the dataset has taken had the `USUAL_MARKER`.
    """
    if day not in settings.allow_unfinished and (sign := _sign(settings, day, has_had_marker)):
        raise InputError(
            f"{settings.feed_of(day)} seems unfinished, since {sign}: run the night again once it is whole, "
            f'or set allow_unfinished = ["{day}"] in {settings.path}'
        )


def _sign(settings: Settings, day: date, has_had_marker: bool) -> str | None:
    feed, marker = settings.feed_of(day), settings.marker
    if marker and not (feed / marker).exists():
        return f"it lacks {marker}"
    if marker is None and not (feed / USUAL_MARKER).exists():
        if has_had_marker:
            return f'it lacks the {USUAL_MARKER} that other feeds had (if they no longer do, set marker = "")'
        if (feed / "_temporary").exists():
            return "it has a folder _temporary"
    draft = next(filter(_begins_as_parquet, _skipped_files(feed)), None)
    return f"{draft.relative_to(feed)} is the draft of a file" if draft else None


def _skipped_files(feed: Path) -> Iterator[Path]:
    """rsync, Spark and Flink write under a name, or in a folder, that no reader looks at."""
    seen = set()
    for folder, folders, files in os.walk(feed, followlinks=True):
        parts, real = Path(folder).relative_to(feed).parts, os.path.realpath(folder)
        folders[:] = [] if real in seen else sorted(set(folders) - _NO_DRAFTS)
        seen.add(real)
        for name in sorted(set(files) - _NO_DRAFTS):
            if any(part[0] == "." or (part[0] == "_" and "=" not in part) for part in (*parts, name)):
                yield Path(folder, name)


def _begins_as_parquet(path: Path) -> bool:
    with contextlib.suppress(OSError):
        if path.is_file():
            with open(path, "rb") as file:
                return file.read(4) == b"PAR1"
    return False
