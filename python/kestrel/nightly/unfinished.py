"""Signs that a feed is still being written. `ingest` itself refuses a file that is cut short, and Spark's drafts."""

import contextlib
from collections.abc import Collection
from datetime import date
from pathlib import Path

from kestrel.errors import InputError
from kestrel.nightly.settings import Settings

_USUAL_MARKER = "_SUCCESS"


def require_finished(settings: Settings, day: date, taken: Collection[date]) -> None:
    """Raises `InputError` at such a sign, unless the configuration allows it. `taken` are the days whose feeds are batches."""
    if day not in settings.allow_unfinished and (sign := _sign(settings, day, taken)):
        raise InputError(
            f"{settings.feed_of(day)} seems unfinished, since {sign}: run the night again once it is whole, "
            f'or set allow_unfinished = ["{day}"] in {settings.path}'
        )


def _sign(settings: Settings, day: date, taken: Collection[date]) -> str | None:
    feed, marker = settings.feed_of(day), settings.marker
    if marker and not (feed / marker).exists():
        return f"it lacks {marker}"
    if marker is None and not (feed / _USUAL_MARKER).exists():
        others = [folder for folder in map(settings.feed_of, taken) if folder.is_dir()]
        if 2 * sum((folder / _USUAL_MARKER).exists() for folder in others) > len(others):
            return f"it lacks the {_USUAL_MARKER} that most feeds have"
        if (feed / "_temporary").exists():
            return "it has a folder _temporary"
    # rsync and Flink write under a hidden name, which no reader looks at.
    draft = next(filter(_begins_as_parquet, feed.rglob(".*")), None)
    return f"{draft.name} is the draft of a file" if draft else None


def _begins_as_parquet(path: Path) -> bool:
    with contextlib.suppress(OSError):
        if path.is_file():
            with open(path, "rb") as file:
                return file.read(4) == b"PAR1"
    return False
