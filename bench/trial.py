"""One timed and verified job on an undisturbed cluster, for the scripts that compare jobs."""

import argparse
import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import kestrel
from main_job import Cluster, settle


def parser_for(description: str, repeats: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("work", type=Path, metavar="WORK_DIR", help="only the jobs' reports are left in it")
    parser.add_argument("--nodes", type=int, default=32, help="of one core and 4 GiB each")
    parser.add_argument("--repeats", type=int, default=repeats)
    return parser


def workers(cluster: Cluster) -> list[Path]:
    return [Path(f"/proc/{node['worker_pid']}") for node in cluster.status()["nodes"] if node["worker_pid"]]


def peak_resident_bytes(process: Path) -> int:
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", (process / "status").read_text())[1])


def keep_report(cluster: Cluster, job_id: str) -> dict:
    """A committed job's report, which is also saved beside the cluster's folder."""
    report = kestrel.connect(cluster.folder).result(job_id).report
    cluster.folder.with_name(f"{job_id}.json").write_text(json.dumps(report))
    return report


def headline(job_id: str, seconds: float, report: dict) -> str:
    return (
        f"{job_id}: {seconds:.2f} s, {report['cpu_seconds']:.0f} CPU s, {report['regions']} regions, "
        f"replication {report['replication']:.3f} (forecast {report['forecast_replication']:.3f}), "
        f"{len(report['faults'])} faults, {report['tasks_redone']} of {report['tasks_run']} tasks redone, "
        f"digest {report['digest'][:8]}"
    )


def trial(cluster: Cluster, dataset: str, job_id: str, *options: str) -> float:
    """Prints the job's figures, keeps its report, and returns the seconds from submit to commit."""
    settle(cluster)
    for worker in workers(cluster):
        (worker / "clear_refs").write_text("5")  # Forgets the peak so far.
    load, started = os.getloadavg()[0], time.monotonic()
    cluster.call("run", dataset, "--job", job_id, "--quiet", *options)
    seconds = time.monotonic() - started
    peak = max(map(peak_resident_bytes, workers(cluster)))

    cluster.call("verify", job_id)
    report = keep_report(cluster, job_id)
    print(
        f"{headline(job_id, seconds, report)}; straggler ratio {report['straggler_ratio']:.2f}, "
        f"largest worker {peak / 2**30:.2f} GiB, load {load:.0f}, verified",
        flush=True,
    )
    return seconds


def check_export(cluster: Cluster, job_id: str, verifier: str, data: Path) -> None:
    out = cluster.folder.with_name("out")
    cluster.call("export", job_id, out)
    try:
        subprocess.run([*verifier.split(), data, out], check=True)
    finally:
        shutil.rmtree(out)
