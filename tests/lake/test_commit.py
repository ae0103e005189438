"""The commit to a bucket or a shared disk, when someone removes files under it. Ray plays no part here."""

import contextlib
import itertools
import json
import os
import re
import resource
import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors
from kestrel.io.lake import manifest, store
from kestrel.io.lake.manifest import Output


@pytest.fixture(params=["bucket", "disk"])
def out(request, tmp_path) -> str:
    if request.param == "disk":
        return str(tmp_path / "out")
    request.getfixturevalue("s3")
    return "s3://lake/out"


def upload(out: str) -> tuple[Output, dict[str, int]]:
    """A run that has only its commit left to do."""
    run = Output(out)
    run.begin()
    sizes = {run.file_name(name): 1 for name in ("a.parquet", "b.parquet")}
    for name in sizes:
        store.put(f"{out}/{name}", b"x")
    return run, sizes


def commit(out: str, key: str) -> dict:
    run, sizes = upload(out)
    return run.commit({"job_key": key}, sizes)


def names(out: str) -> set[str]:
    return {found.url.rpartition("/")[2] for found in store.below(out)}


def clear(out: str) -> None:
    for found in store.below(out):
        store.delete(found.url)


def before_report(monkeypatch, action) -> None:
    """Has `action` happen once, just before the next write of a report reaches the store."""

    def interpose(write):
        def wrapped(url, data):
            if url.endswith("/_report.json") and pending:
                pending.pop()()
            return write(url, data)

        return wrapped

    pending = [action]
    for name in ("put", "create"):
        monkeypatch.setattr(store, name, interpose(getattr(store, name)))


@pytest.mark.parametrize("new_key", ["same", "other"])
def test_a_run_whose_files_were_cleared_fails_and_the_next_one_wins(out, monkeypatch, new_key):
    started = []
    before_report(monkeypatch, lambda: (clear(out), started.extend(upload(out))))
    with pytest.raises(errors.UnavailableError, match="were removed"):
        commit(out, "same")
    run, sizes = started
    assert run.commit({"job_key": new_key}, sizes)["files"] == sizes
    assert names(out) == {"_report.json", *sizes}


def test_of_runs_that_race_to_mend_a_result_one_wins(out):
    for _ in range(5):
        clear(out)
        store.delete(f"{out}/{min(commit(out, 'same')['files'])}")
        assert Output(out).committed("same") is None
        runs = [upload(out) for _ in range(6)]
        with ThreadPoolExecutor(len(runs)) as pool:
            reports = list(pool.map(lambda each: each[0].commit({"job_key": "same"}, each[1]), runs))
        assert reports == [manifest.read_report(out)] * len(runs)
        assert names(out) == {"_report.json", *reports[0]["files"]}


def test_only_the_version_that_was_seen_is_replaced(out):
    store.put(f"{out}/a", b"first")
    seen = store.head(f"{out}/a")
    assert store.replace(seen, b"second") and not store.replace(seen, b"third")
    assert store.read(store.head(seen.url)) == b"second"
    clear(out)
    assert not store.replace(seen, b"fourth") and not names(out)


def test_what_is_left_of_another_jobs_result_is_spared(out):
    store.delete(f"{out}/{min(commit(out, 'theirs')['files'])}")
    left = names(out)
    with pytest.raises(errors.ConflictError):
        Output(out).committed("ours")
    assert names(out) == left


def test_one_process_fails_if_its_output_is_cleared_and_a_repeat_mends_it(s3, tmp_path, monkeypatch, capsys):
    np.save(tmp_path / "in.npy", np.random.default_rng(0).standard_normal((500, 3), np.float32))
    out = "s3://lake/out"
    command = ["knn", os.fspath(tmp_path / "in.npy"), out, "--scores"]
    before_report(monkeypatch, lambda: clear(out))
    assert cli.main(command) == errors.UnavailableError.exit_code
    assert "were removed" in capsys.readouterr().err
    with pytest.raises(errors.WrongResultError, match="run the job again"):
        kestrel.outliers(out)
    assert not cli.main(command)
    assert not cli.main(["verify", command[1], out])
    assert names(out) == {"_report.json", *json.loads(store.read(store.head(f"{out}/_report.json")))["files"]}


def test_a_commit_says_so_if_it_must_leave_another_runs_rows_in_view(out, monkeypatch, caplog):
    def refuse(url):
        raise errors.AccessDeniedError(url)

    monkeypatch.setattr(store, "delete", refuse)
    commit(f"{out}/clean", "ours")
    assert not caplog.text
    _, left = upload(f"{out}/mixed")
    commit(f"{out}/mixed", "ours")
    assert min(left) in caplog.text and "could not be deleted" in caplog.text


@pytest.mark.parametrize("deletions_before_the_pause", [0, 1])
def test_a_paused_sweeper_spares_a_run_that_has_since_mended_the_result(
    out, monkeypatch, deletions_before_the_pause
):
    late, sizes = upload(out)
    with monkeypatch.context() as patch:
        patch.setattr(store, "delete", lambda url: None)
        first = commit(out, "same")
    delete, calls, reported = Output._delete, itertools.count(), []

    def pause_and_delete(self, doomed):
        doomed = list(doomed)
        if next(calls) == deletions_before_the_pause:
            store.delete(f"{out}/{min(first['files'])}")
            with contextlib.suppress(errors.UnavailableError):
                reported.append(late.commit({"job_key": "same"}, sizes))
        delete(self, doomed)

    monkeypatch.setattr(Output, "_delete", pause_and_delete)
    Output(out).committed("same")
    assert all(report["files"].keys() <= names(out) for report in reported)


@pytest.mark.parametrize("requests_before_the_pause", range(8))
def test_a_paused_sweeper_never_deletes_what_a_paused_run_goes_on_to_commit(
    out, monkeypatch, requests_before_the_pause
):
    """The late run is about to write its manifest. The winner's is removed before one of the sweeper's changes."""
    winner, its_sizes = upload(out)
    late, sizes = upload(out)
    is_paused, may_go_on, requests, reported = threading.Event(), threading.Event(), itertools.count(), []
    before_report(monkeypatch, lambda: (is_paused.set(), may_go_on.wait()))

    def commit_late():
        with contextlib.suppress(errors.UnavailableError):
            reported.append(late.commit({"job_key": "same"}, sizes))

    def interpose(change):
        def wrapped(*arguments):
            if not may_go_on.is_set() and next(requests) == requests_before_the_pause:
                delete(f"{out}/_report.json")
                may_go_on.set()
                thread.join()
            return change(*arguments)

        return wrapped

    thread, delete = threading.Thread(target=commit_late), store.delete
    thread.start()
    is_paused.wait()
    monkeypatch.setattr(manifest, "in_parallel", map)
    for name in ("delete", "replace"):
        monkeypatch.setattr(store, name, interpose(getattr(store, name)))
    try:
        with contextlib.suppress(errors.UnavailableError):
            winner.commit({"job_key": "same"}, its_sizes)
    finally:
        may_go_on.set()
        thread.join()
    assert all(report["files"].keys() <= names(out) for report in reported)


@pytest.mark.parametrize("error", [errors.StorageError("the disk is full"), KeyboardInterrupt()])
def test_a_commit_that_is_broken_off_deletes_its_rows(out, monkeypatch, error):
    def fail():
        raise error

    before_report(monkeypatch, fail)
    with pytest.raises(type(error)):
        commit(out, "ours")
    assert not names(out)


def test_a_commit_that_is_broken_off_after_its_write_stands(out, monkeypatch):
    def create_and_fail(url, data, create=store.create):
        create(url, data)
        raise KeyboardInterrupt

    run, sizes = upload(out)
    monkeypatch.setattr(store, "create", create_and_fail)
    with pytest.raises(KeyboardInterrupt):
        run.commit({"job_key": "ours"}, sizes)
    assert Output(out).committed("ours")["files"] == sizes
    assert names(out) == {"_report.json", *sizes}


NO_TRACE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no trace of the sweeper is left")


@pytest.mark.parametrize(
    "also_lost",
    ["", "tombstone", *(pytest.param(f"tombstone and {mark}", marks=NO_TRACE) for mark in ("brand", "file"))],
)
def test_a_swept_run_does_not_commit_once_its_probe_and_the_report_are_removed(out, monkeypatch, also_lost):
    """The late run is paused before it writes its manifest, and the winner before it deletes that run's rows."""
    winner, its_sizes = upload(out)
    late, sizes = upload(out)
    delete, put_off = store.delete, []

    def win_and_pause():
        with monkeypatch.context() as patch:
            patch.setattr(store, "delete", put_off.append)
            winner.commit({"job_key": "same"}, its_sizes)
        delete(f"{out}/_report.json")
        delete(late.probe_url("driver"))
        for name in names(out):
            if "tombstone" in also_lost and "-swept-by-" in name:
                delete(f"{out}/{name}")
        if "brand" in also_lost:  # A stalled upload lands.
            store.put(f"{out}/{min(sizes)}", b"x")
        if "file" in also_lost:  # It would land even if it were not allowed to replace anything.
            delete(f"{out}/{min(sizes)}")
            store.create(f"{out}/{min(sizes)}", b"x")

    before_report(monkeypatch, win_and_pause)
    with contextlib.suppress(errors.UnavailableError):
        report = late.commit({"job_key": "same"}, sizes)
        for url in put_off:
            delete(url)
        assert report["files"].keys() <= names(out)


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("requests_before_the_pause", range(10))
def test_a_paused_sweeper_spares_what_was_confirmed_after_all_but_parquet_was_removed(
    tmp_path, monkeypatch, requests_before_the_pause, is_killed
):
    """The late run then writes its manifest, and a rerun comes before it goes on, if it ever does."""
    winner, its_sizes = upload(out := str(tmp_path / "out"))
    late, sizes = upload(out)
    is_paused, may_go_on, requests, reported = threading.Event(), threading.Event(), itertools.count(), []
    create, delete = store.create, store.delete

    def create_late(url, data):
        is_paused.set()
        may_go_on.wait()
        is_created = create(url, data)
        reported.append(Output(out).committed("same"))
        if is_killed:
            monkeypatch.setattr(late, "_withdraw", lambda: None)
            raise errors.UnavailableError("killed")
        return is_created

    def commit_late():
        with contextlib.suppress(errors.UnavailableError):
            reported.append(late.commit({"job_key": "same"}, sizes))

    def interpose(change):
        def wrapped(*arguments, **options):
            if not may_go_on.is_set() and next(requests) == requests_before_the_pause:
                for name in names(out):
                    if not name.endswith(".parquet"):
                        delete(f"{out}/{name}")
                may_go_on.set()
                thread.join()
            return change(*arguments, **options)

        return wrapped

    monkeypatch.setattr(store, "create", create_late)
    (thread := threading.Thread(target=commit_late)).start()
    is_paused.wait()
    monkeypatch.setattr(store, "create", create)
    monkeypatch.setattr(manifest, "in_parallel", map)
    for name in ("delete", "replace", "put"):
        monkeypatch.setattr(store, name, interpose(getattr(store, name)))
    try:
        with contextlib.suppress(errors.UnavailableError):
            winner.commit({"job_key": "same"}, its_sizes)
    finally:
        may_go_on.set()
        thread.join()
    last = Output(out).committed("same") or commit(out, "same")
    assert names(out) == {"_report.json", *last["files"]}
    assert all(report == last for report in reported if report)


@pytest.mark.parametrize("requests_before_the_pause", range(11))
def test_no_run_confirms_rows_that_a_paused_sweeper_then_deletes_though_all_else_was_removed(
    out, monkeypatch, requests_before_the_pause
):
    """The late run's manifest lands in a folder that holds only its rows, and a third run finds it there."""
    winner, its_sizes = upload(out)
    late, sizes = upload(out)
    requests, confirmed = itertools.count(), []
    create, delete = store.create, store.delete

    def interpose(change):
        def wrapped(*arguments):
            if next(requests) == requests_before_the_pause:
                for name in names(out) - sizes.keys():
                    delete(f"{out}/{name}")
                create(
                    f"{out}/_report.json",
                    json.dumps({"job_key": "same", "run": late.run, "files": sizes}).encode(),
                )
                confirmed.append(Output(out).committed("same"))
            return change(*arguments)

        return wrapped

    with monkeypatch.context() as patch, contextlib.suppress(errors.UnavailableError):
        patch.setattr(manifest, "in_parallel", map)
        for name in ("delete", "replace", "put", "brand"):
            patch.setattr(store, name, interpose(getattr(store, name)))
        winner.commit({"job_key": "same"}, its_sizes)
    assert all(report["files"].keys() <= names(out) for report in confirmed if report)
    last = Output(out).committed("same") or commit(out, "same")
    assert names(out) == {"_report.json", *last["files"]}


@pytest.mark.parametrize("size", [0, 1000, 33 << 20])
def test_a_brand_keeps_the_bytes_and_brings_nothing_back(out, size):
    store.put(url := f"{out}/rows", data := os.urandom(size))
    assert not store.is_branded(url)
    store.brand(url)
    assert store.is_branded(url) and store.read(store.head(url)) == data
    store.delete(url)
    store.brand(url)
    assert not store.is_branded(url) and not names(out)


@pytest.mark.parametrize("size", [1000, 33 << 20])
def test_a_rivals_rows_are_swept_from_a_bucket_by_a_driver_whose_own_disk_is_full(s3, size):
    winner, its_sizes = upload(out := "s3://lake/out")
    for name in upload(out)[1]:
        store.put(f"{out}/{name}", bytes(size))
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        winner.commit({"job_key": "same"}, its_sizes)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert names(out) == {"_report.json", *its_sizes}


@pytest.mark.parametrize("size", [1000, 33 << 20])
def test_a_file_that_its_owner_deletes_while_it_is_being_branded_stays_away(s3, monkeypatch, size):
    store.put(url := "s3://lake/out/rows", bytes(size))
    read = store.read

    def read_and_delete(found, start=0, stop=size):
        data = read(found, start, stop)
        if stop >= size:
            store.delete(url)
        return data

    monkeypatch.setattr(store, "read", read_and_delete)
    store.brand(url)
    assert not store.head(url)
    assert not list(s3.bucket().multipart_uploads.all())


@contextlib.contextmanager
def before_last_request(s3, action, request=rb"POST \S*uploadId=|PUT [^?\s]* HTTP"):
    """Relays to the store, and has `action` happen before it gets any request that would complete an upload."""
    host, port = s3.env["AWS_ENDPOINT_URL"].removeprefix("http://").split(":")

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if re.match(request, data):
                    action()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def relay(client, *_):
        with socket.create_connection((host, int(port))) as server:
            threading.Thread(target=pump, args=(client, server), daemon=True).start()
            pump(server, client)

    with socketserver.ThreadingTCPServer((host, 0), relay) as proxy, pytest.MonkeyPatch.context() as patch:
        proxy.daemon_threads = True
        patch.setenv("AWS_ENDPOINT_URL", "http://{}:{}".format(*proxy.server_address))
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            yield
        finally:
            proxy.shutdown()


IN_PARTS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an upload in parts has no condition")


@pytest.mark.parametrize(
    ("size", "is_too_large"), [(1000, False), (33 << 20, False), pytest.param(33 << 20, True, marks=IN_PARTS)]
)
def test_a_file_that_its_owner_deletes_as_its_brand_is_completed_stays_away(
    s3, monkeypatch, size, is_too_large
):
    store.put(url := "s3://lake/out/rows", bytes(size))
    if is_too_large:
        monkeypatch.setattr(store, "_BRAND_BYTES_MAX", 0)
    with before_last_request(s3, s3.bucket().Object("out/rows").delete):
        store.brand(url)
    assert not store.head(url)


def test_a_rivals_rows_are_swept_though_they_are_too_large_to_hold(s3, monkeypatch):
    for name in upload(out := "s3://lake/out")[1]:
        store.put(f"{out}/{name}", bytes(33 << 20))
    monkeypatch.setattr(store, "_BRAND_BYTES_MAX", 0)
    assert {"_report.json", *commit(out, "same")["files"]} == names(out)


def test_a_large_file_is_branded_though_its_one_request_stalls(s3, monkeypatch):
    """Such a request is given so long that, when it times out, the time for repeats has passed."""
    store.put(url := "s3://lake/out/rows", data := os.urandom(33 << 20))
    with before_last_request(s3, (is_over := threading.Event()).wait, rb"PUT [^?\s]* HTTP"):
        store.head(url)  # All other requests keep the limits that their client is made with here.
        monkeypatch.setattr(store, "_REQUEST_TIME_MAX", timedelta(seconds=1))
        monkeypatch.setattr(store, "_BRAND_BYTES_PER_SECOND", 1 << 40)
        monkeypatch.setitem(store._RETRIES, "retry_timeout", timedelta(0))
        try:
            store.brand(url)
            assert store.is_branded(url) and store.read(store.head(url)) == data
        finally:
            is_over.set()


def test_a_sweeper_that_is_killed_leaves_no_file_that_other_readers_cannot_open(tmp_path, monkeypatch):
    """It has deleted the rival's rows, but not its tombstone, whose name sorts before the result's."""

    def delete_until_killed(url, delete=store.delete):
        if "swept-by" in url:
            raise KeyboardInterrupt
        delete(url)

    rows, out = pa.table({"id": [7], "neighbors": [[8, 9]]}), str(tmp_path / "out")
    pq.write_table(rows, file := tmp_path / "rows.parquet")
    with manifest.new_result(out, "same") as put:
        put("rows.parquet", file)
    store.put(f"{out}/run-{'0' * 16}-rows.parquet", file)
    with monkeypatch.context() as patched, pytest.raises(KeyboardInterrupt):
        patched.setattr(store, "delete", delete_until_killed)
        Output(out).committed("same")
    assert pq.read_table(out).to_pylist() == rows.to_pylist()
    report = Output(out).committed("same")
    assert names(out) == {"_report.json", *report["files"]}
