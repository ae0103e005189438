"""Runs nights in the test's own process, and reads what they leave."""

import csv
import json
import sys
import threading
from datetime import UTC, datetime, timedelta
from pathlib import Path

import kestrel
import pyarrow.parquet as pq
from kestrel.errors import KestrelError
from kestrel.nightly.run import Voice

TODAY = datetime.now(UTC).date()


def days_ago(count: int) -> str:
    return str(TODAY - timedelta(count))


def configure(rig, **keys) -> Path:
    """Writes a night.toml. `rig.night_keys` has those that stay."""
    (rig.folder / "frozen.csv").touch()
    usual = {"dataset": "cards", "by": "card_id", "keep": ["card_id"], "cluster": str(rig.cluster.file)}
    usual |= {name: name for name in ("feeds", "reports", "backups")} | {"frozen": "frozen.csv"}
    lines = (f"{name} = {json.dumps(value)}\n" for name, value in (usual | rig.night_keys | keys).items())
    (path := rig.folder / f"night-{threading.get_ident()}.toml").write_text("".join(lines))
    return path


def night(rig, day: str | None = None, **keys) -> int:
    """Returns the exit code that the command would have, and says what it would on standard error."""

    def say(text: object) -> None:
        print(text, file=sys.stderr)

    try:
        assert kestrel.night(day, configure(rig, **keys), voice=Voice(say, say))["outcome"] == "done"
    except KestrelError as error:
        say(error)
        return error.exit_code
    return 0


def allow_short(rig, day: str) -> None:
    rig.night_keys.setdefault("allow_short", []).append(day)


def parquet(rig, count: int, first_id: int = 0) -> Path:
    """Each point has a card of its own."""
    rows = rig.points(count, first_id)
    pq.write_table(rows.append_column("card_id", rows["id"]), path := rig.folder / "feed.parquet")
    return path


def deliver(rig, age: int, count: int = 50) -> Path:
    """Returns the folder of the feed of so many days ago."""
    (feed := rig.folder / "feeds" / days_ago(age)).mkdir(parents=True, exist_ok=True)
    parquet(rig, count, 1000 * age).rename(feed / "part.parquet")
    return feed


def rows_of(rig, name: str) -> list[dict]:
    """Those of a CSV among the reports."""
    return list(csv.DictReader((rig.folder / "reports" / name).read_text().splitlines()))


def record_of(rig, day: str) -> dict:
    return json.loads((rig.folder / f"reports/{day}.json").read_text())


def main_jobs(rig) -> list[dict]:
    return [job for job in rig.client.jobs() if not job["id"].endswith(".past")]
