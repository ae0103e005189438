#!/usr/bin/env python3
"""When the machines finished each phase of a job, and what they did meanwhile.

    where.py REPORT.json.xz [METERS BEGAN]

METERS is a folder with `HOST/meter.csv` from `meter.py`, and BEGAN the Unix time of the report's second 0.
A phase's window runs from the moment when 90% of the machines had finished the one before, to the same moment of its own.
"""

import json
import lzma
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np

Span = dict[str, Any]
PHASES = {
    "plan": "sample probe survey limit scan draft plan",
    "route": "route",
    "index": "index profile",
    "search": "search home",
    "sketch": "sketch",
    "match": "match scout-match",
    "refine": "refine",
    "measure": "measure",
    "shrink": "shrink",
    "complete": "complete",
    "answer": "answer",
    "merge": "merge resolve",
    "finish": "finish",
    "scores": "score-ask score-answer score-scale score-measure score-combine score-rank scores",
}


def first_successes(spans: list[Span]) -> list[Span]:
    """A redo belongs to the phase during which it ran, so it ends none."""
    done = sorted((span for span in spans if span["ending"] == "done"), key=lambda span: -span["end"])
    return list({(span["task"]["stage"], span["task"]["index"]): span for span in done}.values())


def share_in(span: Span, start: float, end: float) -> float:
    overlap = min(end, span["end"]) - max(start, span["start"])
    return float(max(0, overlap) / max(span["end"] - span["start"], 1e-9))


def in_tasks(by_node: dict[str, list[Span]], start: float, end: float) -> list[float]:
    """The shares of the window in which a machine computed, had a task but did not compute, and had none."""
    cpu = busy = 0.0
    for spans in by_node.values():
        reached = start
        for span in spans:
            cpu += span["cpu_seconds"] * share_in(span, start, end)
            busy += max(0, min(end, span["end"]) - max(reached, span["start"]))
            reached = max(reached, min(end, span["end"]))
    whole = len(by_node) * (end - start)
    return [cpu / whole, (busy - cpu) / whole, 1 - busy / whole]


def by_the_kernel(meters: list[Any], start: float, end: float) -> list[float]:
    """The shares of the worker, of stores and control, of the network and the rest, of the hypervisor, of the disk, and idle."""

    def rate(*columns: str) -> float:
        spent = (np.diff(np.interp([start, end], m["time"], m[name]))[0] for m in meters for name in columns)
        return float(sum(spent) / len(meters) / (end - start))

    worker, ours = rate("worker"), rate("node", "ray", "etcd")
    rest = rate("user", "nice", "system", "irq", "softirq") - worker - ours
    return [worker, ours, rest, rate("steal"), rate("iowait"), rate("idle")]


def why_last(ends: dict[str, float], phase: list[Span], pace: dict[str, float]) -> str:
    """The last twentieth of the machines over the median one: its CPU time, its slowness, and its first start."""
    cpu, began = defaultdict[str, float](float), dict[str, float]()
    for span in phase:
        cpu[span["node"]] += span["cpu_seconds"]
        began[span["node"]] = min(span["start"], began.get(span["node"], np.inf))
    last = sorted(ends, key=ends.__getitem__)[-max(1, len(ends) // 20) :]

    def of_last_and_all(values: dict[str, float]) -> tuple[float, float]:
        return float(np.median([values[n] for n in last if n in values])), float(
            np.median([*values.values()])
        )

    work, slowness, start = map(of_last_and_all, (cpu, pace, began))
    return f"{work[0] / max(work[1], 1e-9):.1f} | {slowness[0] / slowness[1]:.2f} | {start[0] - start[1]:.0f}"


def slowness(spans: list[Span]) -> dict[str, float]:
    """CPU seconds for each shard in `route`, whose work is the same everywhere."""
    seconds = defaultdict(list)
    for span in spans:
        if span["task"]["stage"] == "route":
            seconds[span["node"]].append(span["cpu_seconds"])
    return {node: float(np.median(each)) for node, each in seconds.items()}


def main(path: str, folder: str | None = None, began: str = "0") -> None:
    report = json.loads(lzma.decompress(Path(path).read_bytes()))
    by_node = defaultdict(list)
    for span in sorted(report["timeline"], key=lambda span: span["start"]):
        by_node[span["node"]].append(span)
    files = Path(folder).glob("*/meter.csv") if folder else ()
    meters = [np.genfromtxt(file, delimiter=",", names=True, invalid_raise=False) for file in files]
    for meter in meters:
        meter["time"] -= float(began)
    # Those of several cores would count several times.
    meters = [m for m in meters if np.ptp(m["idle"] + m["user"] + m["nice"]) < np.ptp(m["time"])]

    firsts, start = first_successes(report["timeline"]), 0.0
    print(
        "| Phase | Half | 90% | Last | CPU s a machine | Computing | In a task, not computing | No task "
        "| Last: CPU time | slowness | began later, s |"
        + " Worker | Stores and control | Network | Stolen | Disk | Idle |"
        * bool(meters)
    )
    for name, stages in PHASES.items():
        phase = [span for span in firsts if span["task"]["stage"] in stages.split()]
        ends = {span["node"]: span["end"] for span in sorted(phase, key=lambda span: span["end"])}
        if not ends:
            continue
        half, most, last = np.quantile([*ends.values()], [0.5, 0.9, 1])
        # All wait for the last task of round 0, which only one machine has.
        end = max(last if name == "plan" else most, start + 0.1)
        shares, cpu = in_tasks(by_node, start, end), sum(span["cpu_seconds"] for span in phase)
        cells = [name, *(f"{t:.0f}" for t in (half, most, last)), f"{cpu / len(by_node):.1f}"]
        cells += [*(f"{share:.0%}" for share in shares), why_last(ends, phase, slowness(firsts))]
        cells += [f"{share:.0%}" for share in by_the_kernel(meters, start, end)] if meters else []
        print("|", " | ".join(cells), "|")
        start = end
    whole = in_tasks(by_node, 0, report["seconds"])
    whole += by_the_kernel(meters, 0, report["seconds"]) if meters else []
    print(f"All {report['seconds']:.0f} s:", *(f"{share:.0%}" for share in whole))


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) in (2, 4) else sys.exit(__doc__)
