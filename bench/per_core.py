#!/usr/bin/env python3
"""What the whole `kestrel knn` command spends on each point, by kernel and by threads.

    .venv/bin/python bench/per_core.py INPUT... [--threads 1 16] [--kernels avx512 avx2]

Prints one line for each run. Every run on an input must give the same digest.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from itertools import product
from pathlib import Path


def children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure(source: Path, kernel: str, threads: int) -> str:
    """Runs the command once, prints its times, and returns its digest."""
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder) / "out"
        command = [sys.executable, "-m", "kestrel", "knn", source, out, "--threads", str(threads)]
        cpu, wall = children_cpu_seconds(), time.perf_counter()
        environment = os.environ | {"KESTREL_KERNEL": kernel}
        run = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        cpu, wall = children_cpu_seconds() - cpu, time.perf_counter() - wall
        if run.returncode != 0:
            sys.exit(run.stderr)
        report = json.loads((out / "_report.json").read_text())
    print(
        f"{source.name} {kernel} x{threads}: {cpu / report['points'] * 1e6:.2f} CPU us/point, "
        f"{wall:.2f} s, {report['digest'][:6]}",
        flush=True,
    )
    return report["digest"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("inputs", nargs="+", type=Path)
    parser.add_argument("--threads", nargs="+", type=int, default=[1, 16])
    parser.add_argument("--kernels", nargs="+", default=["best"], help="one that is absent means the best")
    arguments = parser.parse_args()
    for source in arguments.inputs:
        digests = {measure(source, *setting) for setting in product(arguments.kernels, arguments.threads)}
        if len(digests) > 1:
            sys.exit(f"{source}: the runs disagree")


if __name__ == "__main__":
    main()
