#!/usr/bin/env python3
"""`kestrel night` on a cluster whose hosts get notice in turn and lose their disks.

    .venv/bin/python bench/night.py WORK_DIR --points 30e6 --nodes 30 --racks 6 --preempt 9 19 29

It then runs the day again, which must leave the same cards.
The last line of the output is the first run's time, in seconds.
"""

import argparse
import datetime
import hashlib
import shutil
import subprocess
import sys
import time
from pathlib import Path

import kestrel
import numpy as np
import pyarrow.parquet as pq
from main_job import KESTREL, Cluster, fresh_cluster, preempt

CARDS = 1_000_003


def make_feed(folder: Path, points: float) -> None:
    """Ledger's points, with the columns that the night keeps."""
    subprocess.run([sys.executable, "-m", "kestrel.datasets.ledger", str(points), folder], check=True)
    for path in folder.glob("*.parquet"):
        table = pq.read_table(path, columns=["id", "vector"])
        cards = (table["id"].to_numpy() % CARDS).astype(np.int64)
        pq.write_table(table.append_column("card_id", [cards]).append_column("amount", [cards / 100]), path)


def write_config(work: Path, cluster: Cluster) -> Path:
    """Its folders lie beside it."""
    keys = {name: name for name in ("feeds", "reports", "backups")}
    keys |= {"dataset": "cards", "by": "card_id", "cluster": str(cluster.folder)}
    lines = [f'{name} = "{value}"' for name, value in keys.items()]
    (path := work / "night.toml").write_text("\n".join([*lines, 'keep = ["card_id", "amount"]']))
    return path


def night(work: Path, cluster: Cluster, day: str, options: argparse.Namespace) -> float:
    command = [str(KESTREL), "night", day, "--config", str(write_config(work, cluster))]
    status, client = cluster.status(), kestrel.connect(cluster.folder)
    started = time.monotonic()
    script = subprocess.Popen(command, stdout=subprocess.DEVNULL, text=True)
    while script.poll() is None and not any(job["round"] for job in client.jobs()):
        time.sleep(0.2)
    taken = preempt(options.preempt, options.every, script, status)
    if script.wait():
        sys.exit(f"the night exited with {script.returncode}")
    seconds = time.monotonic() - started

    cards, report = (
        (work / f"reports/{day}.csv").read_bytes(),
        client.result(day).report,
    )
    started = time.monotonic()
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    if (work / f"reports/{day}.csv").read_bytes() != cards:
        sys.exit("the rerun listed other cards")
    print(
        f"job {report['seconds']:.1f} s, replication {report['replication']:.3f}, {report['tasks_redone']} tasks redone, "
        f"took {taken}; digest {report['digest']}, cards {hashlib.sha256(cards).hexdigest()[:8]}, verified; "
        f"the rerun took {time.monotonic() - started:.1f} s and listed the same cards"
    )
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("work", type=Path, metavar="WORK_DIR", help="a new folder, which is removed afterwards")
    add("--points", type=float, default=30e6)
    add("--nodes", type=int, default=30, help="of one core and 4 GiB each")
    add("--racks", type=int, default=6)
    add("--preempt", type=int, nargs="+", default=[9, 19, 29], metavar="HOST", help="those that get notice")
    add(
        "--every",
        type=float,
        default=4,
        help="the seconds between two notices, from the end of the job's plan",
    )
    options, day = parser.parse_args(), str(datetime.datetime.now().astimezone().date())
    (work := options.work.absolute()).mkdir(parents=True)
    try:
        for name in ("feeds", "reports", "backups"):
            (work / name).mkdir()
        make_feed(work / "feeds" / day, options.points)
        with fresh_cluster(work, options.nodes, layout=[f"--racks={options.racks}"]) as cluster:
            seconds = night(work, cluster, day, options)
    finally:
        shutil.rmtree(work)
    print(f"{seconds:.2f}")


if __name__ == "__main__":
    main()
