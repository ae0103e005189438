"""`kestrel night`."""

import argparse
import sys
import time
from typing import Any

from kestrel.cli import arguments as shared
from kestrel.cli.progress import Progress


def register(commands: Any) -> None:
    """Adds `night` to the commands."""
    parser = shared.add_cluster_command(
        commands,
        "night",
        _run,
        "take in a day's feed, search the last days, and list the day's most unusual cards",
        "Expires old days, ingests every feed of the window, searches the window and the day against the days before "
        "it, verifies both, and leaves DAY.csv, DAY.html and DAY.json in the folder of reports. It is safe to repeat, "
        "and never overwrites a list.",
    )
    parser.add_argument("day", nargs="?", metavar="DAY", help="such as 2027-01-08 (default: today)")
    parser.add_argument("--config", default="night.toml", metavar="FILE", help="default: %(default)s")
    parser.add_argument("--quiet", action="store_true", help="print only warnings and errors")


class _NightProgress(Progress):
    """One line for the whole night."""

    def _draw(self) -> None:
        line = f"night {time.monotonic() - self._round_started:6.0f} s: {self._detail}"
        self._clear()
        print(line, end="" if self._is_terminal else "\n", file=sys.stderr, flush=True)

    def _end_round(self) -> None:
        self._clear()


def _run(arguments: argparse.Namespace) -> None:
    from kestrel.nightly.run import Voice, night

    with _NightProgress(arguments.quiet) as progress:
        voice = Voice(progress.note, progress.warn, lambda line: progress.update(0, 0, line))
        record = night(arguments.day, arguments.config, cluster=arguments.cluster, voice=voice)
    if not arguments.quiet:
        print(f"the list of {record['day']} is {record['lists'][-1]['file']}")
