#!/usr/bin/env python3
"""Whether a night that drops one batch and adds another is slower than a first night.

    .venv/bin/python bench/second_night.py WORK_DIR INPUT

Each Parquet file of INPUT is one day's batch. The first night has all but the last; the second, all but the
first, and runs while the first's result is still stored. Each repeat starts a new cluster.
"""

import statistics
from pathlib import Path

from main_job import fresh_cluster
from trial import parser_for, trial


def main() -> None:
    parser = parser_for(__doc__, repeats=3)
    parser.add_argument("input", type=Path, metavar="INPUT")
    options = parser.parse_args()
    *days, next_day = sorted(options.input.glob("*.parquet"))

    first, second = [], []
    for repeat in range(options.repeats):
        with fresh_cluster(options.work, options.nodes) as cluster:
            for day in days:
                cluster.call("ingest", "points", day, "--batch", day.stem)
            first.append(trial(cluster, "points", f"first-night-{repeat}"))
            cluster.call("drop", "points", days[0].stem)
            cluster.call("ingest", "points", next_day, "--batch", next_day.stem)
            second.append(trial(cluster, "points", f"second-night-{repeat}"))
    print(f"first night {statistics.median(first):.2f} s, second {statistics.median(second):.2f} s")


if __name__ == "__main__":
    main()
