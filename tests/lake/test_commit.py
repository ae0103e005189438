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

import duckdb
import kestrel
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors
from kestrel.io.lake import integrity, manifest, store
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


def manifest_of(run: Output, sizes: dict[str, int]) -> bytes:
    """What a run that is paused just before its commit goes on to write."""
    report = {"job_key": "same", "run": run.run, "commit_marker": f"_run-{run.run}-commit", "files": sizes}
    return json.dumps(report).encode()


def names(out: str) -> set[str]:
    return {found.url.rpartition("/")[2] for found in store.below(out)}


def only(report: dict) -> set[str]:
    """The names in a folder that holds this result and nothing else."""
    return {"_report.json", f"_run-{report['run']}-commit", *report["files"]}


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
    assert (report := run.commit({"job_key": new_key}, sizes))["files"] == sizes
    assert names(out) == only(report)


def test_of_runs_that_race_to_mend_a_result_one_wins(out):
    for _ in range(5):
        clear(out)
        store.delete(f"{out}/{min(commit(out, 'same')['files'])}")
        assert Output(out).committed("same") is None
        runs = [upload(out) for _ in range(6)]
        with ThreadPoolExecutor(len(runs)) as pool:
            reports = list(pool.map(lambda each: each[0].commit({"job_key": "same"}, each[1]), runs))
        assert reports == [manifest.read_report(out)] * len(runs)
        assert names(out) == only(reports[0])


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
    assert names(out) == only(json.loads(store.read(store.head(f"{out}/_report.json"))))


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
    assert (report := Output(out).committed("ours"))["files"] == sizes
    assert names(out) == only(report)


@pytest.mark.parametrize("stalled_upload", ["none", "replaces its file", "brings its file back"])
@pytest.mark.parametrize("removed", ["hidden files", "all but the rows"])
def test_a_swept_run_does_not_commit_once_its_marker_and_the_report_are_removed(
    out, monkeypatch, removed, stalled_upload
):
    """The late run is paused before it writes its manifest, and the winner before it deletes that run's rows."""
    winner, its_sizes = upload(out)
    late, sizes = upload(out)
    delete, put_off = store.delete, []

    def win_and_pause():
        with monkeypatch.context() as patch:
            patch.setattr(store, "delete", put_off.append)
            winner.commit({"job_key": "same"}, its_sizes)
        for name in names(out) - sizes.keys() - its_sizes.keys():
            if name.startswith("_") or removed == "all but the rows":
                delete(f"{out}/{name}")
        if stalled_upload == "brings its file back":
            delete(f"{out}/{min(sizes)}")
        if stalled_upload != "none":
            store.put(f"{out}/{min(sizes)}", b"x")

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
    assert names(out) == only(last)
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
                create(f"{out}/_report.json", manifest_of(late, sizes))
                confirmed.append(Output(out).committed("same"))
            return change(*arguments)

        return wrapped

    with monkeypatch.context() as patch, contextlib.suppress(errors.UnavailableError):
        patch.setattr(manifest, "in_parallel", map)
        for name in ("delete", "replace", "put"):
            patch.setattr(store, name, interpose(getattr(store, name)))
        winner.commit({"job_key": "same"}, its_sizes)
    assert all(report["files"].keys() <= names(out) for report in confirmed if report)
    last = Output(out).committed("same") or commit(out, "same")
    assert names(out) == only(last)


@pytest.mark.parametrize("had_committed", [False, True])
@pytest.mark.parametrize("requests_before_the_pause", range(12))
def test_no_run_confirms_rows_that_a_paused_sweeper_then_deletes_though_a_manifest_lands_late(
    out, monkeypatch, requests_before_the_pause, had_committed
):
    """Only the report is removed. The late manifest may repeat one that had counted, and whose answer was lost."""
    late, sizes = upload(out)
    if had_committed:
        late.commit({"job_key": "same"}, sizes)
        store.delete(f"{out}/_report.json")
    winner, its_sizes = upload(out)
    requests, confirmed, delete = itertools.count(), [], store.delete

    def interpose(change):
        def wrapped(*arguments):
            if next(requests) == requests_before_the_pause:
                delete(f"{out}/_report.json")
                store.create(f"{out}/_report.json", manifest_of(late, sizes))
                confirmed.append(Output(out).committed("same"))
            return change(*arguments)

        return wrapped

    with monkeypatch.context() as patch, contextlib.suppress(errors.UnavailableError):
        patch.setattr(manifest, "in_parallel", map)
        for name in ("delete", "replace"):
            patch.setattr(store, name, interpose(getattr(store, name)))
        winner.commit({"job_key": "same"}, its_sizes)
    assert all(report["files"].keys() <= names(out) for report in confirmed if report)
    last = Output(out).committed("same") or commit(out, "same")
    assert names(out) == only(last)
    assert had_committed or all(report == last for report in confirmed if report)


def test_a_run_leaves_the_rows_that_another_confirmed_though_its_marker_is_then_removed(out, monkeypatch):
    run, sizes = upload(out)

    def create_and_pause(url, data, create=store.create):
        is_created = create(url, data)
        assert Output(out).committed("same")["files"] == sizes
        for name in names(out) - sizes.keys() - {"_report.json"}:
            store.delete(f"{out}/{name}")
        return is_created

    monkeypatch.setattr(store, "create", create_and_pause)
    with contextlib.suppress(errors.UnavailableError):
        run.commit({"job_key": "same"}, sizes)
    assert names(out) == {"_report.json", *sizes}


def test_a_result_without_its_marker_is_read_and_spared_until_its_own_job_replaces_it(out):
    first = commit(out, "same")
    store.delete(f"{out}/{first['commit_marker']}")
    assert len(manifest.result_files(out, manifest.read_report(out))) == len(first["files"])
    with pytest.raises(errors.ConflictError):
        Output(out).committed("other")
    assert Output(out).committed("same") is None and names(out) == {"_report.json", *first["files"]}
    assert only(commit(out, "same")) == names(out)


@pytest.mark.parametrize("probe", [None, b"", b"kept"])
def test_a_result_from_before_the_markers_counts_and_is_tidied(out, probe):
    """Its driver deleted its probe, unless it was killed. So was a sweeper of a rival, which had left its tombstone."""
    run, rival = "1" * 16, "2" * 16
    report = {"job_key": "same", "run": run, "files": {f"run-{run}-a.parquet": 1}}
    files = {"_report.json": integrity.encode_report(report), f"run-{run}-a.parquet": b"x"}
    left = {f"_run-{rival}-driver": b"swept", f"run-{rival}-a.parquet": b"x"}
    left |= {f"run-{rival}-swept-by-{run}.parquet": b"", f"_run-{run}-driver": probe}
    for name, data in (files | left if probe is not None else files).items():
        store.put(f"{out}/{name}", data)
    versions = [store.head(f"{out}/{name}") for name in files]
    assert Output(out).committed("same") == report == commit(out, "same")
    with pytest.raises(errors.ConflictError):
        commit(out, "other")
    with pytest.raises(errors.ConflictError):
        manifest.refuse_existing(out)
    assert store.below(out) == versions


@pytest.mark.parametrize("size", [1000, 33 << 20])
def test_a_rivals_rows_are_swept_from_a_bucket_by_a_driver_whose_own_disk_is_full(s3, size):
    winner, its_sizes = upload(out := "s3://lake/out")
    for name in upload(out)[1]:
        store.put(f"{out}/{name}", bytes(size))
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        report = winner.commit({"job_key": "same"}, its_sizes)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert report["files"] == its_sizes and names(out) == only(report)


@contextlib.contextmanager
def before_request(s3, request: bytes, action):
    """Relays to the store, and has `action` happen before it gets any request that matches."""
    host, port = s3.env["AWS_ENDPOINT_URL"].removeprefix("http://").split(":")

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if re.match(request, data):
                    action()
                sink.sendall(data)
        with contextlib.suppress(OSError):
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


@pytest.mark.parametrize("size", [1000, 33 << 20])
def test_a_sweeper_cannot_bring_back_a_file_that_its_owner_deletes(s3, size):
    """It sends the store no request that writes rows, whole or in parts."""
    winner, its_sizes = upload(out := "s3://lake/out")
    for name in upload(out)[1]:
        store.put(f"{out}/{name}", bytes(size))
    writes = []
    with before_request(s3, rb"(PUT|POST) /lake/out/run-", lambda: writes.append(1)):
        report = winner.commit({"job_key": "same"}, its_sizes)
        assert not writes and names(out) == only(report)
        assert not list(s3.bucket().multipart_uploads.all())
        store.put(f"{out}/{min(its_sizes)}", b"x")
        assert writes, "the relay sees no write"


@pytest.mark.parametrize("is_killed", [False, True])
def test_readers_that_list_the_folder_see_only_the_rows_of_the_result(tmp_path, monkeypatch, is_killed):
    """A sweeper that is killed has deleted a rival's rows, and nothing else."""

    def delete_until_killed(url, delete=store.delete):
        if not url.endswith("-rows.parquet"):
            raise KeyboardInterrupt
        delete(url)

    rows, out = pa.table({"id": [7], "neighbors": [[8, 9]]}), str(tmp_path / "out")
    pq.write_table(rows, file := tmp_path / "rows.parquet")
    (rival := Output(out)).begin()
    store.put(f"{out}/{rival.file_name('rows.parquet')}", file)
    with monkeypatch.context() as patch, contextlib.suppress(KeyboardInterrupt):
        if is_killed:
            patch.setattr(manifest, "in_parallel", lambda call, urls: map(call, sorted(urls, reverse=True)))
            patch.setattr(store, "delete", delete_until_killed)
        with manifest.new_result(out, "same") as put:
            put("rows.parquet", file)
    assert pq.read_table(out).to_pylist() == rows.to_pylist()
    assert pl.read_parquet(f"{out}/*.parquet").to_dicts() == rows.to_pylist()
    assert duckdb.sql(f"from '{out}/*.parquet'").fetchall() == [(7, [8, 9])]
    assert (names(out) == only(manifest.read_report(out))) != is_killed
    report = Output(out).committed("same")
    assert names(out) == only(report) and store.head(f"{out}/{report['commit_marker']}").size == 0
