#!/usr/bin/env python3
"""Each dataset on one cluster: time, regions, replication and its forecast, stragglers and memory.

    .venv/bin/python bench/hard_data.py WORK_DIR INPUT... [--limits 2 inf]

The datasets take turns, and only one is stored at a time. The last lines are the median times.
"""

import statistics
from collections import defaultdict
from itertools import product
from pathlib import Path

from main_job import fresh_cluster
from trial import check_export, parser_for, trial


def main() -> None:
    parser = parser_for(__doc__, repeats=1)
    parser.add_argument("inputs", type=Path, nargs="+", metavar="INPUT", help="folders of Parquet files")
    parser.add_argument("--limits", nargs="+", default=["2"], help="values of --max-replication")
    parser.add_argument("--verifier", help="another checker, run as: VERIFIER INPUT RESULT_DIR")
    options = parser.parse_args()

    times = defaultdict(list)
    with fresh_cluster(options.work, options.nodes) as cluster:
        for repeat, data in product(range(options.repeats), options.inputs):
            cluster.call("ingest", "points", data)
            for limit in options.limits:
                job_id = f"{data.name}-limit-{limit}-run-{repeat}"
                times[data.name, limit].append(trial(cluster, "points", job_id, "--max-replication", limit))
                if options.verifier:
                    check_export(cluster, job_id, options.verifier, data)
                cluster.call("delete", job_id)
            cluster.call("drop", "points", "--all")
    for (name, limit), seconds in times.items():
        print(f"{name}, limit {limit}: {statistics.median(seconds):.2f} s")


if __name__ == "__main__":
    main()
