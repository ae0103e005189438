#!/usr/bin/env python3
"""What this machine does, every two seconds until it is ended: meter.py > HOST.csv

Each row has the time, and running totals: the kernel's seconds by kind, the CPU seconds of each of Kestrel's roles, the
bytes sent, and the seconds for which a disk was busy. `where.py` sets them beside a job's report.
"""

import os
import re
import time
from collections import Counter
from pathlib import Path

KINDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
ROLES = {"ray::": "worker", "gcs_server": "ray", "raylet": "ray", "etcd": "etcd", "kestrel": "node"}
COLUMNS = ("time", *KINDS, *dict.fromkeys(ROLES.values()), "sent_mb", "disk_busy")
TICK = os.sysconf("SC_CLK_TCK")


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def cpu_by_process() -> dict[tuple[str, str], int]:
    """Ticks, by role and pid."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            words = " ".join(Path(word).name for word in command[:3])
            if role := next((role for word, role in ROLES.items() if word in words), None):
                stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
                found[role, pid] = int(stat[11]) + int(stat[12])
        except OSError:
            continue
    return found


def main() -> None:
    print(*COLUMNS, sep=",")
    ticks: dict[tuple[str, str], int] = {}
    while True:
        ticks |= cpu_by_process()
        row = Counter(dict(zip(KINDS, map(int, rows("/proc/stat")[0][1:]), strict=False)))
        for (role, _), used in ticks.items():
            row[role] += used
        sent = max((int(link[9]) for link in rows("/proc/net/dev")[2:] if link[0] != "lo"), default=0)
        busy = max(int(disk[12]) for disk in rows("/proc/diskstats") if not re.match("loop|ram", disk[2]))
        seconds = [row[name] / TICK for name in COLUMNS[1:-2]]
        print(f"{time.time():.1f}", *seconds, sent // 10**6, busy / 1000, sep=",", flush=True)
        time.sleep(2)


if __name__ == "__main__":
    main()
