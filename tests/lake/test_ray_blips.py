"""A short fault of the network, in which no process dies, costs a job on the user's Ray none of its finished work."""

import contextlib
import json
import signal
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.known.marks import known_but_not_run

from .sandbox import finish, send, wait_for
from .test_ray_resume import keepers

#: Longer than the driver takes to miss a worker.
BLIP_SECONDS = 6
SANDBOX_NODES = 1


@contextlib.contextmanager
def blip(sandbox, verdict: str):
    def nft(command: str) -> None:
        assert sandbox.nodes[0].popen(["nft", command], sandbox.env).wait() == 0

    rule = f"ip saddr {sandbox.head.address} ip protocol tcp {verdict}"
    nft(f"table ip blip {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")
    try:
        yield
        time.sleep(BLIP_SECONDS)
    finally:
        nft("delete table ip blip")


def require_no_task_again(sandbox, tmp_path, fault):
    x, y = np.random.default_rng(0).standard_normal((2, 5000), np.float32)
    pq.write_table(pa.table({"x": x, "y": y, "card": np.arange(5000)}), points := tmp_path / "in.parquet")
    sandbox.release()
    sandbox.hold("knn.before_kept")
    words = ("--vector-column=x,y", "--keep=card", "--ray=auto", "--workers=1", "--quiet")
    driver = sandbox.popen("knn", points, tmp_path / "out", *words)
    sandbox.wait_until_held("knn.before_kept")
    with fault:
        sandbox.release()
        (sandbox.failpoints / "task.route.start").write_text("sleep 1")
    said = finish(driver).stderr
    assert not sandbox.is_held("task.route.start"), said
    assert json.loads((tmp_path / "out/_report.json").read_text())["points"] == 5000


@pytest.mark.parametrize("verdict", ["drop", "reject with tcp reset"])
def test_a_blip_before_the_uploads_runs_no_task_again(sandbox, tmp_path, verdict):
    require_no_task_again(sandbox, tmp_path, blip(sandbox, verdict))


@known_but_not_run("Ray ends the workers with their owner")
def test_a_killed_keeper_runs_no_task_again(sandbox, tmp_path):
    @contextlib.contextmanager
    def killed_keeper():
        send(keepers(sandbox), signal.SIGKILL)
        wait_for("the keeper's end", lambda: not keepers(sandbox))
        time.sleep(BLIP_SECONDS)
        yield

    require_no_task_again(sandbox, tmp_path, killed_keeper())
