#!/usr/bin/env python3
"""What a night finds of planted frauds, beside each of its views alone; and the time of its two jobs.

    .venv/bin/python bench/two_views.py CLUSTER_FILE WORK_DIR --cards 20000 --days 8 --seed 1

It leaves its dataset and its jobs on the cluster, under names that have the seed.
"""

import argparse
import csv
from datetime import date
from pathlib import Path

import kestrel
from kestrel.datasets.cardholders import Cardholders

DAY = date(2026, 3, 30)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument("--cards", type=int, default=20_000)
    parser.add_argument("--days", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    name, holders = f"views-{options.seed}", Cardholders(options.cards, options.seed)
    work, client = options.work / name, kestrel.connect(options.cluster)
    (work / "reports").mkdir(parents=True)
    for feed in holders.write(work / "feeds", options.days, DAY)[:-1]:  # As if they had been listed.
        client.ingest(name, feed, batch=feed.name, keep=["card_id", "amount"], reject_to=work / "rejects.csv")
        (work / f"reports/{feed.name}.csv").touch()
    rows = holders.day(options.days - 1).select(["card_id", "planted"]).to_pydict()
    top = len(set(rows["card_id"])) // 50
    keys = {
        "dataset": name,
        "job_suffix": f".{name}",
        "feeds": "feeds",
        "reports": "reports",
        "by": "card_id",
    }
    lines = [
        *(f'{key} = "{value}"' for key, value in keys.items()),
        'keep = ["card_id", "amount"]',
        f"top = {top}",
    ]
    (work / "night.toml").write_text("\n".join(lines))
    record = kestrel.night(DAY, work / "night.toml", cluster=options.cluster)

    jobs = [client.result(f"{DAY}.{name}{ending}") for ending in ("", ".past")]
    window, past = (job.outliers(top, batch=str(DAY), by="card_id")["card_id"].to_pylist() for job in jobs)
    with open(work / f"reports/{DAY}.csv") as file:
        night = [int(row["card_id"]) for row in csv.DictReader(file)]
    in_turns = list(dict.fromkeys(card for pair in zip(window, past, strict=True) for card in pair))[:top]
    print(f"{len(jobs[0]):,} points in {options.days} days, and a list of {top:,} cards")
    for kind in ("single", "burst", "ring"):
        planted = {card for card, own in zip(*rows.values(), strict=True) if own == kind}
        lists = {"window": window, "past": past, "both unfiltered": in_turns, "night": night}
        print(
            f"{kind:<7}{len(planted):>5}:",
            ", ".join(f"{each} {len(planted & {*lists[each]})}" for each in lists),
        )
    print(record["lists"][0]["views"], {step["name"]: step["seconds"] for step in record["steps"]})
    for job in jobs:
        figures = "seconds", "cpu_seconds", "regions", "replication", "forecast_replication"
        print(job.record.job, {figure: round(job.report[figure], 2) for figure in figures})


if __name__ == "__main__":
    main()
