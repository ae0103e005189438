"""The night's files, on file systems that offer little and in feeds that are half copied."""

import errno
import fcntl
import os
from datetime import date

import pytest
from kestrel.core.files import write_for_user
from kestrel.errors import InputError
from kestrel.nightly.reports import Reports
from kestrel.nightly.unfinished import require_finished

from tests.local.test_night_rules import settings

DAY = date(2027, 1, 8)


def failing(number: int):
    def call(*_):
        raise OSError(number, os.strerror(number))

    return call


def test_a_file_is_replaced_whole_where_there_are_no_attributes(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "listxattr", failing(errno.EOPNOTSUPP))
    (path := tmp_path / "log").write_bytes(b"old")
    with open(path, "rb") as reader:
        write_for_user(path, b"new")
        assert (reader.read(), path.read_bytes()) == (b"old", b"new")


def test_a_night_goes_on_with_a_warning_where_there_are_no_locks(tmp_path, monkeypatch):
    monkeypatch.setattr(fcntl, "flock", failing(errno.ENOLCK))
    with Reports(tmp_path, "cards").locked(pytest.fail, (warnings := []).append):
        assert str(tmp_path / ".lock") in warnings[0]


@pytest.mark.parametrize(
    ("name", "is_draft"),
    [
        (".rsync-partial/part.parquet", True),
        ("hour=1/.~tmp~/part.parquet", True),
        ("_temporary/0/attempt_1/part.parquet", True),
        ("_part.parquet", True),
        ("_hour=1/part.parquet", False),
        ("_common_metadata", False),
        ("_delta_log/10.checkpoint.parquet", False),
    ],
)
def test_parquet_that_the_reader_would_skip_is_a_draft(tmp_path, name, is_draft):
    feed = (own := settings(tmp_path)).feed_of(DAY)
    (feed / name).parent.mkdir(parents=True)
    (feed / name).write_bytes(b"PAR1")
    (feed / "_SUCCESS").touch()
    if is_draft:
        with pytest.raises(InputError, match="is the draft"):
            require_finished(own, DAY, True)
    else:
        require_finished(own, DAY, True)
