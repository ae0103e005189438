"""`kestrel knn` as a process: what it prints, what it leaves, and how it stops."""

import json
import os
import pty
import resource
import signal
import subprocess
import sys

import duckdb
import numpy as np
import pandas
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel.cli import demo
from kestrel.datasets import cards

KNN = [sys.executable, "-m", "kestrel", "knn"]


def knn(*arguments, **settings):
    return subprocess.run(
        [*KNN, *map(str, arguments)], capture_output=True, text=True, check=False, **settings
    )


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cards")
    cards.write(folder, 150_000, parts=2)
    return folder


@pytest.fixture(scope="module")
def noise(tmp_path_factory):
    """Takes minutes to search."""
    path = tmp_path_factory.mktemp("noise") / "noise.npy"
    np.save(path, np.random.default_rng(0).standard_normal((1_500_000, 32), np.float32))
    return path


@pytest.fixture
def endless(noise, tmp_path):
    """A job in its first round. Its OUT is alone in a folder."""
    out = tmp_path / "results" / "out"
    command = [*KNN, noise, out, "--threads", "2"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert any(line.startswith("round 0") for line in process.stderr)
        yield process, out
        process.kill()


def test_a_job_writes_its_lists_a_report_and_a_summary(data, tmp_path):
    out = tmp_path / "out"
    done = knn(data, out, "--regions", 12, "--fsync", env=os.environ | {"PYTHONPROFILEIMPORTTIME": "1"})
    assert done.returncode == 0
    assert demo.check_sample(data, out)
    assert list(tmp_path.iterdir()) == [out]
    assert {path.name for path in out.iterdir() if path.suffix != ".parquet"} == {"_report.json"}

    report = json.loads((out / "_report.json").read_text())
    assert (report["points"], report["k"], report["regions"], report["tasks_redone"]) == (150_000, 20, 12, 0)
    assert report["result_bytes"] == sum(path.stat().st_size for path in out.glob("*.parquet"))
    assert 0.5 < report["replication"] == pytest.approx(sum(each["replication"] for each in report["rounds"]))
    assert report["digest"] in done.stdout
    assert all(f"round {number}" in done.stderr for number in range(5))
    assert not any(text in done.stderr for text in ("\r", "\x1b", "numpy", "pyarrow"))


@pytest.mark.parametrize(("rows", "k"), [(1, 20), (2, 1), (5000, 20), (1200, 1000)])
def test_results_open_in_the_usual_tools(tmp_path, rows, k):
    np.save(tmp_path / "a.npy", np.random.default_rng(0).standard_normal((rows, 3), np.float32))
    assert knn(tmp_path / "a.npy", tmp_path / "out", "--k", k, "--regions", 3).returncode == 0
    files = str(tmp_path / "out" / "*.parquet")
    table = pq.read_table(tmp_path / "out").sort_by("id")
    assert table.schema.types == [pa.uint64(), pa.list_(pa.uint64()), pa.list_(pa.float32())]
    assert len(table) == rows and len(table["neighbors"][0]) == min(k, rows - 1)
    for other in (
        pandas.read_parquet(tmp_path / "out"),
        polars.read_parquet(files),
        duckdb.read_parquet(files),
    ):
        assert pa.table(other).sort_by("id").to_pydict() == table.to_pydict()


def test_a_terminal_gets_a_bar_that_is_redrawn_during_one_long_task(noise, tmp_path):
    ours, theirs = pty.openpty()
    with subprocess.Popen(
        [*KNN, noise, tmp_path / "out", "--threads", "2", "--regions", "1"], stderr=theirs
    ) as process:
        os.close(theirs)
        shown = b""
        while shown.count(b"] home 0/1\x1b[K\rround 1 home") < 3:
            shown += os.read(ours, 4096)
        process.terminate()


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_job_leaves_nothing(endless, stop):
    process, out = endless
    process.send_signal(stop)
    assert process.stderr.readlines()[-1] == "kestrel: interrupted\n"
    assert process.wait() == 130
    assert not any(out.parent.iterdir())


def test_out_belongs_to_one_process_and_a_killed_one_does_not_spoil_it(endless, data):
    process, out = endless
    rival = knn(data, out)
    assert rival.returncode == 4 and "another process is writing" in rival.stderr
    process.kill()
    process.wait()
    (stage,) = out.parent.iterdir()
    assert stage != out
    (stage / "leftover.parquet").write_text("torn")
    assert knn(data, out).returncode == 0
    assert list(out.parent.iterdir()) == [out] and pq.read_table(out).num_rows == 150_000


def test_a_failed_write_is_one_line(data, tmp_path):
    done = knn(
        data,
        tmp_path / "out",
        "--quiet",
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (999, 999)),
    )
    assert done.returncode == 9 and "cannot be written" in done.stderr and done.stderr.count("\n") == 1
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("memory", ["64MiB", "4GiB"])
def test_a_full_disk_is_refused_and_then_one_line_if_the_user_insists(data, tmp_path, memory):
    private = ["unshare", "--map-root-user", "--mount"]
    mount = f"mount -t tmpfs -o size=1m small {tmp_path}"
    if subprocess.run([*private, "sh", "-c", mount], check=False).returncode:
        pytest.skip("this machine allows no private mounts")
    script = f'{mount} && "$@"; code=$?; ls -A {tmp_path}; exit $code'
    command = [
        *private,
        "sh",
        "-c",
        script,
        "sh",
        *KNN,
        data,
        tmp_path / "out",
        "--quiet",
        "--memory",
        memory,
    ]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (done.returncode, done.stdout) == (3, "")
    (refusal,) = done.stderr.splitlines()
    assert "MiB of disk but 1.0 MiB is free" in refusal and "--insist" in refusal

    done = subprocess.run([*command, "--insist"], capture_output=True, text=True, check=False)
    assert (done.returncode, done.stdout) == (9, "")
    forecast, error = done.stderr.splitlines()
    assert "1.0 MiB is free" in forecast and "the disk is full; free some space" in error
