"""Sound but unusual requests to one process."""

import os
import signal
import subprocess
import sys

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from sklearn.utils import check_array

from tests.cluster.conftest import Rig
from tests.cluster.jobs.conftest import Failpoints


def start(*arguments, **env: str) -> subprocess.Popen:
    command = [sys.executable, "-m", "kestrel", *map(str, arguments)]
    return subprocess.Popen(command, env=os.environ | env, text=True, stderr=subprocess.PIPE)


def require_success(process: subprocess.Popen) -> None:
    errors = process.communicate()[1]
    assert process.returncode == 0, errors


def test_outliers_prints_a_letter_that_the_locale_lacks(tmp_path):
    pq.write_table(
        Rig.points(50).append_column("shop", [["Bäckerei"] * 50]), feed := tmp_path / "feed.parquet"
    )
    require_success(start("knn", feed, tmp_path / "out", "--scores", "--keep=shop"))
    require_success(start("outliers", tmp_path / "out", LC_ALL="C", PYTHONUTF8="0", PYTHONCOERCECLOCALE="0"))


def test_a_list_is_whole_though_its_unbuffered_writer_is_paused(tmp_path):
    pq.write_table(Rig.points(3000), feed := tmp_path / "feed.parquet")
    require_success(start("knn", feed, tmp_path / "out", "--scores"))
    command = [sys.executable, "-u", "-m", "kestrel", "outliers", tmp_path / "out", "--top=3000"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as writer:
        head = writer.stdout.read(10_000)
        writer.send_signal(signal.SIGSTOP)
        os.waitpid(writer.pid, os.WUNTRACED)
        writer.send_signal(signal.SIGCONT)
        assert (head + writer.stdout.read()).count(b"\n") == 3001


def test_scikit_learns_spectral_methods_can_take_a_radius_graph():
    points = np.random.default_rng(0).random((50, 2), np.float32)
    graph = kestrel.Index(points).within(radius=0.5).to_sparse()
    check_array(graph, accept_sparse=True, accept_large_sparse=False)


def test_a_column_that_an_iceberg_table_has_widened_can_be_kept(tmp_path):
    from pyiceberg.catalog.sql import SqlCatalog
    from pyiceberg.types import LongType

    catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/catalog", warehouse=tmp_path.as_uri())
    catalog.create_namespace("bank")
    older = Rig.points(30).append_column("amount", pa.array(range(30), pa.int32()))
    table = catalog.create_table("bank.cards", older.drop_columns("id").schema)
    table.append(older.drop_columns("id"))
    table.update_schema().update_column("amount", LongType()).commit()
    table.append(Rig.points(30, 30).drop_columns("id").append_column("amount", [range(30)]))
    require_success(start("knn", table.metadata_location, tmp_path / "out", "--keep=amount"))
    require_success(start("verify", table.metadata_location, tmp_path / "out"))
    assert pq.read_table(tmp_path / "out")["amount"].sort() == pa.chunked_array([sorted([*range(30)] * 2)])


def test_the_slower_of_two_equal_jobs_for_one_prefix_succeeds(s3, tmp_path):
    pq.write_table(Rig.points(50).append_column("card", [range(50)]), feed := tmp_path / "feed.parquet")
    job, failpoints = ("knn", feed, "s3://lake/out", "--keep=card"), Failpoints(tmp_path / "failpoints")
    failpoints.folder.mkdir()
    failpoints.arm("knn.before_kept")
    slower = start(*job, **failpoints.env)
    try:
        failpoints.wait("knn.before_kept")
        require_success(start(*job))
    finally:
        failpoints.release()
    require_success(slower)


def test_a_job_with_more_memory_mends_its_result_in_a_bucket(s3, tmp_path):
    points, cards, feed = Rig.points(600_000, dim=2), np.arange(600_000), tmp_path / "feed.parquet"
    pq.write_table(points.append_column("card", [cards]), feed)
    job = ("knn", feed, out := "s3://lake/out", "--threads=2", "--keep=card")
    require_success(start(*job, "--memory=200MiB", "--segments=2"))
    # A report that has lost all its files would give way to any job.
    lost, *left = sorted(name for name in s3.names(out) if name.endswith(".parquet") and name[0] != "_")
    assert left
    s3.remove(out, {lost})
    pq.write_table(points.append_column("card", [np.roll(cards, 1)]), feed)
    assert "other input" in start(*job).communicate()[1]
    pq.write_table(points.append_column("card", [cards]), feed)
    require_success(start(*job, "--memory=4GiB"))
    require_success(start("neighbors", out, 0))


def test_verify_accepts_a_csv_with_keys_and_a_feature_called_key(tmp_path):
    rows = (f"t{number},{x},{y}" for number, (x, y) in enumerate(np.random.default_rng(0).random((50, 2))))
    (feed := tmp_path / "feed.csv").write_text("\n".join(["id,key,y", *rows, ""]))
    require_success(start("knn", feed, tmp_path / "out"))
    require_success(start("verify", feed, tmp_path / "out"))
