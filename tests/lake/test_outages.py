"""What keeps a library from its store ends in Kestrel's own error, with the code that says whether to retry."""

import multiprocessing

import kestrel
import pytest
from deltalake import write_deltalake
from kestrel import errors

from .test_commit import before_request
from .test_lakes import assert_reads, publish, rows  # noqa: F401 - A fixture.


def test_a_forked_child_is_told_to_spawn(tmp_path, publish):  # noqa: F811
    write_deltalake(tmp_path / "cards", rows(0, 100))
    assert_reads(url := publish(tmp_path / "cards"), range(100))
    with multiprocessing.get_context("fork").Pool(1) as pool, pytest.raises(errors.InputError, match="spawn"):
        pool.apply_async(kestrel.knn, [url]).get(60)
    assert_reads(url, range(100))


def test_an_outage_does_not_make_a_table_bad_data(tmp_path, s3):
    def hang_up():
        raise ConnectionAbortedError

    write_deltalake(tmp_path / "cards", rows(0, 100))
    url = s3.upload(tmp_path / "cards", "cards")
    with before_request(s3, rb"GET /lake/cards/_delta_log/", hang_up), pytest.raises(errors.UnavailableError):
        kestrel.knn(url)


def test_a_table_is_read_where_the_requester_pays(tmp_path, s3, monkeypatch):
    write_deltalake(tmp_path / "cards", rows(0, 100))
    monkeypatch.setenv("AWS_REQUEST_PAYER", "requester")
    assert_reads(s3.upload(tmp_path / "cards", "cards"), range(100))
