"""`night.toml`, read and checked before a night does anything."""

import dataclasses
import difflib
import os
import tomllib
from collections.abc import Callable, Container
from dataclasses import dataclass
from datetime import date, datetime, time, timedelta
from pathlib import Path
from typing import Any

from kestrel.cluster.catalog.datasets import check_name
from kestrel.core.batch_order import date_of
from kestrel.core.options import METRICS, JobOptions
from kestrel.core.units import parse_seconds
from kestrel.errors import InputError, NotFoundError
from kestrel.io.feeds import REJECTS_DEFAULT


class _EveryDay:
    def __contains__(self, _day: object) -> bool:
        return True


@dataclass(frozen=True)
class Settings:
    """docs/nightly.md describes each key."""

    path: Path
    dataset: str
    feeds: Path
    reports: Path
    by: str
    keep: tuple[str, ...] = ()
    backups: Path | None = None
    frozen: Path | None = None
    cluster: Path | None = None
    days: int = 30
    top: int = 5000
    k: int = JobOptions.k
    job_days: int = 7
    job_suffix: str = ""
    amount: str | None = None
    model: str | None = None
    metric: str = METRICS[0]
    id_column: str = "id"
    vector_column: str = "vector"
    round_float64: bool = False
    max_rejects: int = REJECTS_DEFAULT
    marker: str | None = None
    usual_rows: int | None = None
    allow_short: Container[date] = frozenset()
    allow_unfinished: Container[date] = frozenset()
    deadline: time | timedelta | None = None
    #: They add up to five minutes, by when a damaged member of etcd has been replaced.
    retry_pauses: tuple[float, ...] = (30, 90, 180)

    def __post_init__(self) -> None:
        check_name("dataset", self.dataset)
        check_name("job", f"{date.min}{self.job_suffix}.past")
        JobOptions(self.k)
        if not date_of(f"{date.min}{self.job_suffix}"):
            raise InputError('job_suffix would run into the date; begin it with a mark, as in ".debit"')
        if self.metric not in METRICS:
            raise InputError(f"metric is {self.metric!r}; choose {' or '.join(METRICS)}")
        for name, column in ("by", self.by), ("amount", self.amount):
            if column and column not in (*self.keep, self.id_column) or column == "id":
                raise InputError(f"{name} is {column!r}; name a column that is in `keep`")

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> "Settings":
        """Paths in the file are relative to its folder. Raises `InputError` for any key or value that is not known."""
        path = Path(path).absolute()
        try:
            given = tomllib.loads(path.read_text("utf-8-sig"))
        except FileNotFoundError:
            raise NotFoundError(
                f"there is no file {path}; docs/nightly.md shows what it should hold"
            ) from None
        except (OSError, ValueError) as error:
            raise InputError(f"cannot read {path} as TOML in UTF-8: {error}") from None
        values = {name: _value(path, name, value) for name, value in given.items()}
        for field in dataclasses.fields(cls)[1:]:
            if field.default is dataclasses.MISSING and field.name not in values:
                raise InputError(f"{path} lacks the key {field.name}")
        try:
            return cls(path, **values)
        except InputError as error:
            raise InputError(f"{path}: {error}") from None

    def feed_of(self, day: date) -> Path:
        """The day's folder, which may not exist."""
        return self.feeds / str(day)

    def job_of(self, day: date) -> str:
        """The id of the day's search of its whole window."""
        return f"{day}{self.job_suffix}"

    def due(self, start: datetime) -> datetime | None:
        """When a night that starts then should have ended."""
        if not isinstance(self.deadline, time):
            return start + self.deadline if self.deadline else None
        due = datetime.combine(start.date(), self.deadline)
        due += timedelta(due.astimezone() <= start)
        return due.astimezone()


def parse_day(given: object) -> date:
    """Raises `InputError` for anything but a date, or its text in the one form that names a feed."""
    day = given.date() if isinstance(given, datetime) else date_of(str(given))
    if not day or not (isinstance(given, date) or str(day) == given):
        raise InputError(f"{given!r} is no date; write it as 2027-01-08")
    return day


def _value(file: Path, name: str, value: Any) -> Any:
    if name not in _KINDS:
        hint = "".join(
            f"; did you mean {each}?" for each in difflib.get_close_matches(name.lower(), _KINDS, 1)
        )
        raise InputError(f"{file} has the key {name!r}, which a night does not know{hint}")
    parse, wanted = _KINDS[name]
    try:
        value = parse(value)
    except (TypeError, ValueError, OverflowError):
        raise InputError(f"{file}: {name} is {value!r}; give {wanted}") from None
    return file.parent / value if isinstance(value, Path) else value


def _only(kind: Any, is_right: Callable[[Any], object] = lambda _: True) -> Callable[[Any], Any]:
    def check(value: Any) -> Any:
        if isinstance(value, bool) != (kind is bool) or not isinstance(value, kind) or not is_right(value):
            raise ValueError
        return value

    return check


def _each(parse: Callable[[Any], Any]) -> Callable[[Any], tuple[Any, ...]]:
    return lambda values: tuple(map(parse, _only(list)(values)))


def _path(value: Any) -> Path:
    return Path(_only(str, lambda text: text and "://" not in text and "\0" not in text)(value)).expanduser()


def _days(value: Any) -> Container[date]:
    if isinstance(value, bool):
        return _EveryDay() if value else frozenset()
    return frozenset(_each(parse_day)(value))


def _deadline(value: Any) -> time | timedelta:
    if isinstance(value, time) or ":" in _only(str)(value):
        return time.fromisoformat(str(value).zfill(5))
    # A bare number might be an hour of the day.
    return timedelta(seconds=parse_seconds(_only(str, lambda text: text[-1:].isalpha())(value)))


_NAME = _only(str, bool)
_KINDS: dict[str, tuple[Callable[[Any], Any], str]] = {
    name: (parse, wanted)
    for names, parse, wanted in [
        ("dataset by amount model metric id_column vector_column", _NAME, "a name in quotes"),
        ("job_suffix marker", _only(str), "text in quotes"),
        ("feeds reports backups frozen cluster", _path, "a local path in quotes"),
        ("keep", _each(_NAME), 'a list of columns, such as ["card_id", "amount"]'),
        ("days job_days", _only(int, lambda days: 1 <= days <= 3660), "a whole number from 1 to 3660"),
        ("top k usual_rows", _only(int, lambda count: count >= 1), "a whole number from 1"),
        ("max_rejects", _only(int, lambda count: count >= 0), "a whole number from 0"),
        ("round_float64", _only(bool), "true or false"),
        ("allow_short allow_unfinished", _days, 'true, false, or a list of days such as ["2027-01-01"]'),
        ("deadline", _deadline, 'a time of day such as "06:00", or a duration such as "2h"'),
        ("retry_pauses", _each(_only(int | float, lambda pause: 0 <= pause <= 86400)), "a list of seconds"),
    ]
    for name in names.split()
}
