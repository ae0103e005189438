#!/usr/bin/env python3
"""Where a job's time went, stage by stage: timeline.py _report.json[.xz]

A stage's first successes, its redos and its attempts that came to nothing each get a line.
"""

import json
import lzma
import sys
from collections import defaultdict


def describe(report: dict) -> str:
    groups, finished = defaultdict(list), set()
    for span in sorted(report["timeline"], key=lambda span: span["start"]):
        stage, index = span["task"]["stage"], span["task"]["index"]
        if span["ending"] != "done":
            groups[f"{stage} lost"].append(span)
        else:
            groups[f"{stage} redo" if (stage, index) in finished else stage].append(span)
            finished.add((stage, index))
    lines = [f"{'stage':13} tasks  start    end  CPU s longest"]
    for name, spans in groups.items():
        cpu, end = [span["cpu_seconds"] for span in spans], max(span["end"] for span in spans)
        lines.append(
            f"{name:13} {len(spans):5} {spans[0]['start']:6.2f} {end:6.2f} {sum(cpu):6.1f} {max(cpu):7.2f}"
        )
    lines += [f"{fault['time']:6.2f} {fault['node']} {fault['what']}" for fault in report["faults"][:5]]
    return "\n".join([*lines, f"{report['seconds']:6.2f} commit"])


if __name__ == "__main__":
    with (lzma.open if sys.argv[1].endswith(".xz") else open)(sys.argv[1]) as file:
        print(describe(json.load(file)))
