"""During an upgrade, the workers of two releases never share a job."""

import os
import signal

import kestrel


def test_a_worker_of_another_format_runs_no_task(start_cluster, tmp_path, points):
    search_path = os.pathsep.join([str(tmp_path), *filter(None, [os.environ.get("PYTHONPATH")])])
    cluster = start_cluster(4, env={"PYTHONPATH": search_path})
    client = kestrel.connect(cluster.file)
    client.ingest("cards", points.files)
    before = client.run("cards", "before", regions=8).report
    upgraded = cluster.node(min({span["node"] for span in before["timeline"]} - {before["coordinator"]}))

    (upgrade := tmp_path / "sitecustomize.py").write_text(
        "from kestrel import _native; _native.TASK_FORMAT += 1"
    )
    os.kill(upgraded["worker_pid"], signal.SIGKILL)
    cluster.wait_for(
        lambda _: cluster.node(upgraded["name"])["worker_pid"] not in (None, 0, upgraded["worker_pid"])
    )
    upgrade.unlink()

    after = client.run("cards", "after", regions=8, max_replication=None).report
    assert after["digest"] == before["digest"]
    assert upgraded["name"] not in {span["node"] for span in after["timeline"]}
