#!/usr/bin/env python3
"""The main job on separate machines. bench/README.md has the steps; KESTREL_CLUSTER names the cluster.

fleet.py job DATASET ID [JOB OPTIONS]   on a client: run, time and summarise a job, and keep its report
fleet.py read ID PART PARTS             on each of PARTS hosts: fetch its share of the result, and discard it
fleet.py doom DIR [STAGE [COUNT]]       on one host, started with KESTREL_FAILPOINTS=DIR: freeze all of it when
                                        its first task of round three begins, or its COUNTth of that STAGE
fleet.py watch DATA_DIR SECONDS         on any host: bytes sent, peak disk, and each role's CPU and memory;
                                        the coordinator is the busiest worker of its host
"""

import json
import lzma
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import kestrel
from kestrel.cluster.catalog import catalog
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import connect
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.core.parallel import in_parallel
from timeline import describe

KESTREL = Path(sys.executable).with_name("kestrel")
ROLES = {"gcs_server": "Ray head", "raylet": "raylet", "etcd": "etcd", "ray::": "workers", "kestrel": "nodes"}


def timed(*arguments: str) -> float:
    started = time.monotonic()
    subprocess.run([KESTREL, *arguments], check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - started


def job(dataset: str, job_id: str, *options: str) -> None:
    seconds = timed("run", dataset, "--job", job_id, "--quiet", *options)
    report = kestrel.connect().result(job_id).report
    print(describe(report))
    scalars = {name: value for name, value in report.items() if isinstance(value, int | float | str)}
    print(json.dumps({name: round(v, 3) if isinstance(v, float) else v for name, v in scalars.items()}))
    sizes = {kind: size["replicated_bytes"] / report["points"] for kind, size in report["kinds"].items()}
    print("bytes a point:", ", ".join(f"{kind} {size:.1f}" for kind, size in sizes.items() if size >= 0.1))
    nodes = len(Config.load().nodes)
    print(f"busy {report['cpu_seconds'] / nodes / report['seconds']:.0%}; {report['plan']['chosen']}")
    print(f"submit to commit: {seconds:.2f} s", flush=True)
    Path(f"{job_id}.json.xz").write_bytes(lzma.compress(json.dumps(report).encode(), preset=2))


def read_out(job_id: str, part: str, parts: str) -> None:
    """What `kestrel export` does, short of writing: no one disk holds the full load's result."""
    started, config = time.monotonic(), Config.load()
    etcd = connect(config)
    folder = catalog.committed(etcd, job_id)[0].folder
    source = SealedFolder(config, etcd, folder, f"job {job_id}", "it cannot be read")
    files = catalog.locate(etcd, folder)[int(part) :: int(parts)]
    size = sum(in_parallel(lambda file: len(source.fetch(file)), files))
    print(json.dumps({"bytes": size, "seconds": round(time.monotonic() - started, 2)}))


def processes() -> list[Path]:
    return [path for path in Path("/proc").iterdir() if path.name.isdigit()]


def read(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError:
        return b""


def doom(folder: str, stage: str | None = None, count: str = "1") -> None:
    """A frozen host closes no connection, so the others must find out by its silence, as if it had burnt."""
    mark = f"KESTREL_FAILPOINTS={folder}\0".encode()
    parents = {
        int(path.name): int(stat.rsplit(b")")[-1].split()[1])
        for path in processes()
        if (stat := read(path / "stat"))
    }
    marked = {pid for pid in parents if mark in read(Path(f"/proc/{pid}/environ"))}
    # Ray's workers overwrite their environment with their titles.
    victims = marked | {pid for pid, parent in parents.items() if parent in marked}
    # Round three begins with one of these, according to the exchange.
    points = [Path(folder, f"task.{each}.start") for each in ([stage] if stage else ["refine", "join"])]
    for _ in range(int(count)):
        held = list(Path(folder).glob("task.*.start.*"))
        for point in points:
            point.touch()
        for point in held:
            point.unlink()
        while all(point.exists() for point in points):
            time.sleep(0.005)
    for pid in victims - {os.getpid()}:
        if Path(f"/proc/{pid}").exists():
            os.kill(pid, signal.SIGSTOP)
    print(f"froze {len(victims)} processes")


def bytes_sent() -> dict[str, int]:
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {row[0]: int(row[9]) for row in rows}


def usage() -> dict[tuple[str, str], tuple[float, int]]:
    """CPU seconds and resident bytes, by role and pid."""
    found = {}
    for path in processes():
        command, stat = read(path / "cmdline").decode(), read(path / "stat").rsplit(b")")[-1].split()
        name = Path(command.split("\0")[0]).name
        role = next((role for word, role in ROLES.items() if name.startswith(word)), None)
        if stat and (role := role or ("kestrel" in command and ROLES["kestrel"])):
            found[role, path.name] = (int(stat[11]) + int(stat[12])) / 100, int(stat[21]) * 4096
    return found


def watch(folder: str, seconds: str) -> None:
    """Stops early on SIGTERM."""
    end, stop = time.monotonic() + float(seconds), []
    signal.signal(signal.SIGTERM, lambda *_: stop.append(True))
    sent, first, disk, peaks = bytes_sent(), usage(), 0, defaultdict(int)
    while time.monotonic() < end and not stop:
        disk = max(disk, shutil.disk_usage(folder).used)
        for (role, _), (_, resident) in usage().items():
            peaks[role] = max(peaks[role], resident)
        time.sleep(1)
    cpu = defaultdict(list)
    for key, (used, _) in usage().items():
        cpu[key[0]].append(round(used - first.get(key, (0, 0))[0], 1))
    sent = {link: total - sent.get(link, 0) for link, total in bytes_sent().items()}
    roles = {
        role: {"cpu": round(sum(cpu[role])), "busiest": max(cpu[role], default=0), "largest_mb": peak >> 20}
        for role, peak in peaks.items()
    }
    print(
        json.dumps(
            {
                "sent_mb": {link: size // 10**6 for link, size in sent.items() if size},
                "disk_mb": disk // 10**6,
                **roles,
            }
        )
    )


if __name__ == "__main__":
    commands = {"job": job, "read": read_out, "doom": doom, "watch": watch}
    if len(sys.argv) < 3 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](*sys.argv[2:])
