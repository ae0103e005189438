"""What `run`, `plan`, `jobs`, `cancel` and `delete` promise, on a real cluster."""

import json
import re
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import _native, errors
from kestrel.cluster import etcd, web
from kestrel.cluster.catalog import records
from kestrel.cluster.etcd.client import READ_VERBS
from kestrel.cluster.jobs import client
from kestrel.core.options import JobOptions
from prometheus_client.parser import text_string_to_metric_families


@pytest.fixture(scope="module")
def cluster(start_module_cluster, module_failpoints, points):
    cluster = start_module_cluster(3, env=module_failpoints.env, stall_seconds=8)
    cluster.kestrel("ingest", "cards", *points.files)
    return cluster


def job(cluster, job_id: str) -> dict:
    return next(each for each in json.loads(cluster.kestrel("jobs", "--json").stdout) if each["id"] == job_id)


def wait_for_round(cluster, job_id: str, number: int) -> None:
    cluster.wait_for(lambda status: any(j["id"] == job_id and j["round"] == number for j in status["jobs"]))


def refusal(cluster, error: type[errors.KestrelError], *arguments) -> str:
    reply = cluster.kestrel(*arguments, check=False)
    assert reply.returncode == error.exit_code, reply.stderr
    return reply.stderr


def ingest_ids(cluster, folder, dataset: str, batch: str, ids: range) -> None:
    vectors = np.random.default_rng(ids.start).random((len(ids), 3), np.float32)
    table = pa.table({"id": pa.array(ids, pa.uint64()), "vector": list(vectors)})
    pq.write_table(table, folder / f"{batch}.parquet")
    cluster.kestrel("ingest", dataset, folder / f"{batch}.parquet", "--batch", batch)


def exported(cluster, job_id: str, folder) -> tuple[dict, pa.Table]:
    cluster.kestrel("export", job_id, folder)
    return json.loads((folder / "_report.json").read_text()), pq.read_table(folder).sort_by("id")


def test_a_cluster_gives_the_answer_and_the_report_of_one_process(cluster, points, tmp_path):
    cluster.kestrel("run", "cards", "--job=plain", *points.options)
    cluster.kestrel("knn", *points.files, tmp_path / "local", *points.options)
    report, rows = exported(cluster, "plain", tmp_path / "out")
    assert rows == pq.read_table(tmp_path / "local").sort_by("id")
    assert report["digest"] == job(cluster, "plain")["digest"] == points.digest
    assert report.keys() >= json.loads((tmp_path / "local/_report.json").read_text()).keys()
    assert report["replication"] == pytest.approx(sum(each["replication"] for each in report["rounds"]))
    assert (job(cluster, "plain")["state"], job(cluster, "plain")["round"]) == ("committed", 4)


def test_a_committed_id_keeps_its_output_and_its_parameters(cluster, tmp_path):
    ingest_ids(cluster, tmp_path, "nights", "monday", range(500))
    cluster.kestrel("run", "nights", "--job=first")
    before = exported(cluster, "first", tmp_path / "before")
    ingest_ids(cluster, tmp_path, "nights", "tuesday", range(500, 800))
    cluster.kestrel("run", "nights", "--job=first")
    assert exported(cluster, "first", tmp_path / "after") == before
    assert "k 20, not 5" in refusal(cluster, errors.ConflictError, "run", "nights", "--job=first", "--k=5")
    assert "dataset nights" in refusal(cluster, errors.ConflictError, "run", "cards", "--job=first")
    refusal(cluster, errors.ConflictError, "cancel", "first")

    cluster.kestrel("delete", "first")
    assert cluster.kestrel("export", "first", tmp_path / "gone", check=False).returncode != 0
    cluster.kestrel("run", "nights", "--job=first", "--k=5")
    assert exported(cluster, "first", tmp_path / "new")[0]["batches"] == ["monday", "tuesday"]


def test_a_job_outlives_its_client_and_others_queue_behind_it(cluster, failpoints, points):
    failpoints.arm("task.refine.start", "always hold")
    with cluster.popen("run", "cards", "--job=orphan", *points.options) as client:
        wait_for_round(cluster, "orphan", 3)
        client.kill()
    cluster.kestrel("run", "cards", "--job=second", "--detach")
    assert [job(cluster, name)["state"] for name in ("orphan", "second")] == ["running", "queued"]
    assert job(cluster, "orphan")["replication"] > 0.5
    failpoints.release()
    cluster.kestrel("run", "cards", "--job=second")
    assert job(cluster, "orphan")["digest"] == job(cluster, "second")["digest"] == points.digest


def test_status_tells_a_person_how_far_a_job_is_and_who_holds_it_up(cluster, failpoints, points, tmp_path):
    failpoints.arm("task.refine.start", "always hold")
    cluster.kestrel("run", "cards", "--job=watched", "--detach", "--scores", *points.options)
    cluster.wait_for(lambda status: status["jobs"][-1]["round"] == 3 and status["jobs"][-1]["slowest_nodes"])
    shown = cluster.kestrel("status").stdout
    assert re.search(
        r"watched .* round 3 of 4, \d+% done, about .* left, .* replication [\d.]+ so far", shown
    )
    tasks = re.search(r"tasks done: round 0 (\d+)/\1, .* round 3 (\d+)/(\d+)\n +slowest nodes: node\d", shown)
    assert tasks
    assert re.search(r"waiting for refine of .*regions? .* on node\d", shown)
    assert "every one is on two hosts" in shown
    refusal(cluster, errors.NotCommittedError, "report", "watched", "-o", "-")

    failpoints.release()
    cluster.kestrel("run", "cards", "--job=watched", "--scores", *points.options)
    cluster.kestrel("export", "watched", tmp_path / "out")
    # While `refine` was held, only the tasks that had nothing to do, and never ran, could count as done.
    timeline = json.loads((tmp_path / "out/_report.json").read_text())["timeline"]
    stages = ("refine", "measure", "shrink", "complete", "answer")
    ran = {tuple(span["task"].values()) for span in timeline if span["task"]["stage"] in stages}
    assert int(tasks[2]) <= int(tasks[3]) - len(ran) < int(tasks[3])
    page = cluster.kestrel("report", "watched", "-o", "-").stdout
    assert page == cluster.kestrel("report", tmp_path / "out", "-o", "-").stdout
    assert all(words in page for words in ("node2", "Top outliers", "60,000"))


def test_a_cancelled_job_is_retried_on_the_batches_that_it_pinned(cluster, failpoints, tmp_path):
    ingest_ids(cluster, tmp_path, "window", "old", range(300))
    failpoints.arm("commit.before")
    failpoints.arm("commit.after", "sleep 0")
    with cluster.popen("run", "window", "--job=retried") as client:
        failpoints.wait("commit.before")
        cluster.kestrel("cancel", "retried")
        assert client.wait(60) == errors.JobFailedError.exit_code
    next(failpoints.folder.glob("commit.before.*")).unlink()
    failpoints.wait("commit.after")
    refusal(cluster, errors.NotCommittedError, "export", "retried", tmp_path / "out")

    ingest_ids(cluster, tmp_path, "window", "new", range(300, 400))
    cluster.kestrel("drop", "window", "old")
    message = refusal(cluster, errors.ConflictError, "run", "window", "--job=retried")
    assert all(part in message for part in ("batch old", "`kestrel delete retried`", "--same-batches"))
    cluster.kestrel("run", "window", "--job=retried", "--same-batches")
    assert exported(cluster, "retried", tmp_path / "out")[1]["id"].to_pylist() == list(range(300))


def test_an_id_in_two_batches_fails_the_job_and_names_both(cluster, tmp_path):
    ingest_ids(cluster, tmp_path, "twice", "left", range(100))
    ingest_ids(cluster, tmp_path, "twice", "right", range(99, 200))
    message = refusal(cluster, errors.JobFailedError, "run", "twice", "--job=twice")
    assert all(part in message for part in ("id 99 ", "batch left", "batch right", "kestrel drop twice"))
    assert job(cluster, "twice")["state"] == "failed"


def test_a_job_that_cannot_go_on_says_why_and_can_be_retried(cluster, failpoints, points):
    failpoints.arm("task.home.start", "always enospc")
    message = refusal(cluster, errors.JobFailedError, "run", "cards", "--job=stuck", *points.options)
    assert "cannot store" in message
    failpoints.release()
    cluster.kestrel("run", "cards", "--job=stuck", *points.options)
    assert job(cluster, "stuck")["digest"] == points.digest


def test_a_job_whose_tasks_hang_on_every_worker_says_so_and_goes_on_if_they_do(cluster, failpoints, points):
    failpoints.arm("task.home.start", "always hold")
    cluster.kestrel("run", "cards", "--job=hanging", "--detach", *points.options)
    cluster.wait_for(lambda status: "seems to hang" in (status["jobs"][-1]["stalled"] or ""))
    failpoints.release()
    cluster.kestrel("run", "cards", "--job=hanging", *points.options)
    assert job(cluster, "hanging")["digest"] == points.digest


def test_plan_forecasts_without_making_a_job(cluster):
    before = cluster.kestrel("jobs").stdout
    plan = json.loads(cluster.kestrel("plan", "cards", "--regions=12", "--json").stdout)
    assert (plan["points"], plan["chosen"]["regions"]) == (60_000, 12)
    table = cluster.kestrel("plan", "cards", "--regions=12", "--max-replication=inf").stdout
    assert any("direct" in line and "<- chosen" in line for line in table.splitlines())
    assert "<- chosen" in cluster.kestrel("plan", "cards").stdout
    assert cluster.kestrel("jobs").stdout == before


def test_unknown_names_are_refused(cluster):
    refusal(cluster, errors.NotFoundError, "run", "nothing", "--job=never")
    refusal(cluster, errors.NotFoundError, "plan", "nothing")
    refusal(cluster, errors.NotFoundError, "cancel", "never")
    refusal(cluster, errors.NotFoundError, "delete", "never")
    for command in (
        "export never out",
        "outliers never",
        "neighbors never 1",
        "verify never",
        "report never",
    ):
        assert "there is no job never" in refusal(cluster, errors.NotFoundError, *command.split())
    refusal(cluster, errors.InputError, "run", "cards", "--job=../up")


def writes(clauses) -> bool:
    return any(verb not in READ_VERBS for verb, *_ in clauses)


def test_a_submission_that_is_sent_again_does_not_reopen_a_dead_folder(cluster):
    """A node that has once found a folder dead may delete its files at any later time."""
    other, submitter, dead = etcd.connect(cluster.config), etcd.connect(cluster.config), []

    def txn(when, then, otherwise):
        answer = other.client.txn(when, then, otherwise)
        if writes(then) and not dead:
            dead.append(records.find(other, "resent").folder)
            client.delete(other, "resent")
            raise _native.EtcdError("unknown", "the answer was lost")
        return answer

    submitter.client = SimpleNamespace(txn=txn)
    assert client.submit(submitter, "resent", "cards", JobOptions()).folder != dead[0]
    client.delete(other, "resent")


def test_a_submission_that_loses_a_race_with_the_last_drop_leaves_its_id_free(cluster, tmp_path):
    ingest_ids(cluster, tmp_path, "fleeting", "only", range(100))
    other, submitter = etcd.connect(cluster.config), etcd.connect(cluster.config)

    def txn(when, then, otherwise):
        if writes(then):
            cluster.kestrel("drop", "fleeting", "only", check=False)
        return other.client.txn(when, then, otherwise)

    submitter.client = SimpleNamespace(txn=txn)
    with pytest.raises(errors.NotFoundError, match="has no points"):
        client.submit(submitter, "raced", "fleeting", JobOptions())
    ingest_ids(cluster, tmp_path, "fleeting", "next", range(200))
    cluster.kestrel("run", "fleeting", "--job=raced")


def test_an_airflow_run_id_names_a_job_and_a_batch_and_prometheus_sees_the_job(cluster, tmp_path):
    run_id = "manual__2027-01-01T02:00:00.123456+00:00"
    ingest_ids(cluster, tmp_path, "nightly", run_id, range(100))
    cluster.kestrel("run", "nightly", "--job", run_id, "--k", 3)
    cluster.kestrel("verify", run_id)
    node = next(iter(cluster.config.nodes.values()))
    page = web.fetch(cluster.config, (node.address, node.metrics_port), "/metrics/cluster", timeout=60)
    samples = [sample for family in text_string_to_metric_families(page) for sample in family.samples]
    ours = {(s.name, s.labels.get("state")): s.value for s in samples if s.labels.get("job_id") == run_id}
    assert (ours["kestrel_job_state", "committed"], ours["kestrel_job_state", "running"]) == (1, 0)
    assert ours["kestrel_job_replication", None] == job(cluster, run_id)["replication"]
    assert {"kestrel_files_short_of_copies", "kestrel_etcd_member_healthy"} <= {s.name for s in samples}
    assert "kestrel_etcd_up 1.0" in page
    cluster.kestrel("delete", run_id)
