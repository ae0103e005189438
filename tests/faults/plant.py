"""Checks the check: builds a scratch copy of Kestrel with a known bug in it, which must then be caught."""

import itertools
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import schedule
from .campaign import REPOSITORY, run_seed
from .cluster import LEASE_SECONDS
from .machines import sh
from .reshaping import FIRST_RESHAPED_SEED
from .run import family_of
from .successions import FIRST_SUCCESSION_SEED

SEGMENTED = schedule.FIRST_SEGMENTED_SEED
BUGS = {
    # The patch in planted/: the fault that should expose it, the promises that it should break, and a first seed.
    "early-acknowledgement": ("ambush an acknowledgement", {"durable"}, 2),
    "unawaited-copy": (schedule.SLOW_COPY, {"durable"}, schedule.FIRST_LAGGING_SEED),
    "no-lease-check": (schedule.DRAINED_DEPOSAL, {"fenced"}, schedule.FIRST_STAGED_SEED),
    "early-result": ("depose a coordinator", {"atomic"}, 2),
    "unchecked-commit-holders": ("replace disks before a commit", {"durable"}, 2),
    "unchecked-ingest-holders": ("replace disks before an acknowledgement", {"durable"}, SEGMENTED),
    "dropped-support": (None, {"exact"}, 2),
    "dropped-answer": (None, {"exact"}, 1002),
    "shallow-support": (None, {"exact"}, 2),
    "unresolved-ties": (None, {"exact"}, 2),
    "ignored-request": (None, {"exact"}, SEGMENTED),
    "unchecked-collisions": ("repeated id", {"distinct ids"}, SEGMENTED),
    "trusted-relay": ("empty folder", {"exact", "survives one fault"}, 1002),
    "founded-again": ("exodus", {"durable", "included", "recovers"}, 2002),
    "trusted-silence": ("notice beside a silent host", {"durable"}, FIRST_SUCCESSION_SEED),
    "deleted-first": ("abandon a replacement", {"durable"}, FIRST_SUCCESSION_SEED),
    "reordered-adoption": ("adopt overlapping batches", {"same answer"}, FIRST_SUCCESSION_SEED),
    "trusted-leaver": ("wave of notices", {"durable", "recovers"}, FIRST_RESHAPED_SEED),
}
RUNS = 4


def build(source: Path, bug: str, site: Path) -> None:
    patch, tools = Path(__file__).with_name("planted") / f"{bug}.patch", Path(sys.executable).parent
    sh("git", "-C", source, "checkout", "--quiet", "--", ".")
    sh("git", "-C", source, "apply", patch)
    shutil.rmtree(site, ignore_errors=True)
    sh("env", "-C", source, tools / "maturin", "build", "--release", "--out", site)
    sh(tools / "pip", "install", "--no-deps", "--target", site, *site.glob("*.whl"))


def seeds_with(action: str | None, first: int) -> list[int]:
    """The first seeds that use this fault or phase, and no other at the same time."""

    def uses(seed: int) -> bool:
        draw, _ = family_of(seed)
        plan = draw(seed, LEASE_SECONDS)
        return action is None or any(
            action in (each.action, each.phase) for each in (*plan.faults, plan.closing)
        )

    return list(itertools.islice(filter(uses, itertools.count(first, 2)), RUNS))


def is_caught(bug: str, out: Path, parallel: int) -> bool:
    """Plants the bug in the last commit. Each of a few runs has its chance, and one must take it."""
    (action, promises, first), source, site = BUGS[bug], out / "source", out / bug / "site"
    if not source.exists():
        sh("git", "clone", "--quiet", REPOSITORY, source)
    sh("git", "-C", source, "fetch", "--quiet", REPOSITORY, "HEAD")
    sh("git", "-C", source, "reset", "--quiet", "--hard", "FETCH_HEAD")
    build(source, bug, site)
    os.environ["PYTHONPATH"] = str(site)

    def run(slot: int, seed: int) -> bool:
        verdict = run_seed(seed, site / "bin" / "kestrel", out / bug / f"seed-{seed}", slot)
        found = next((each for each in verdict.violations if each.promise in promises), None)
        print(f"{bug}, seed {seed}: {found or 'not caught'}", flush=True)
        return found is not None

    with ThreadPoolExecutor(parallel) as pool:
        caught = sum(pool.map(run, range(RUNS), seeds_with(action, first)))
    print(f"{bug}: caught in {caught} of {RUNS} runs", flush=True)
    return caught > 0
