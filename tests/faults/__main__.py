"""python -m tests.faults: check Kestrel's promises under faults. See docs/promises.md."""

import argparse
import itertools
import json
import os
import secrets
import sys
import traceback
from pathlib import Path

from .campaign import can_make_sandboxes, judge, run_campaign
from .client import Client
from .groups import FIRST_GROUPED_SEED
from .history import History
from .plant import BUGS, RUNS, is_caught
from .points import Points
from .run import PATIENCE_SECONDS, run_against, run_in_sandbox
from .schedule import FIRST_STAGED_SEED


def absolute(path: str) -> Path:
    return Path(path).absolute()


def seed_ranges(text: str) -> list[int]:
    spans = [part.split("-") for part in text.split(",")]
    return [seed for span in spans for seed in range(int(span[0]), int(span[-1]) + 1)]


def campaign(args: argparse.Namespace) -> bool:
    if not can_make_sandboxes():
        sys.exit("The fault runs need root, for namespaces and loop devices.")
    fresh = map(secrets.randbelow, itertools.repeat(FIRST_GROUPED_SEED + FIRST_STAGED_SEED))
    seeds = iter(args.seeds) if args.seeds else fresh
    seconds = 60 * (args.minutes or (float("inf") if args.seeds else 5))
    return run_campaign(seeds, seconds, args.parallel, args.kestrel, args.out, args.keep)


def plant(args: argparse.Namespace) -> bool:
    missed = [bug for bug in args.bug or BUGS if not is_caught(bug, args.out, args.parallel)]
    return not missed


def against(args: argparse.Namespace) -> bool:
    args.folder.mkdir(parents=True)
    environment = {**os.environ, "KESTREL_CLUSTER": str(args.cluster)}
    points, history = Points(args.seed, 24, args.batch_points), History(args.folder)
    dataset = f"promises-{secrets.token_hex(3)}"
    client = Client("first", args.kestrel, environment, dataset, points, history, args.patience)
    run_against(client, args.seconds, args.one_at_a_time)
    return check(args)


def check(args: argparse.Namespace) -> bool:
    verdict = judge(args.folder)
    print(json.dumps(verdict.counts, indent=1))
    print(f"BROKEN\n{verdict}" if verdict.violations else "No promise was broken.")
    return not verdict.violations


def show(args: argparse.Namespace) -> bool:
    for op in History(args.folder).ops():
        said = op.stderr.strip().rpartition("\n")[2] if not op.ok else ""
        print(op, *(part for part in (op.sent, op.got if op.kind != "neighbors" else "", said) if part))
    return True


def sandboxed(args: argparse.Namespace) -> None:
    """Leaves without waiting for clients that are still blocked: the sandbox ends them."""
    try:
        run_in_sandbox(args.seed, args.kestrel, args.folder)
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def parser() -> argparse.ArgumentParser:
    main = argparse.ArgumentParser(prog="python -m tests.faults", description=__doc__)
    main.add_argument("--kestrel", type=absolute, default=Path(sys.executable).with_name("kestrel"))
    commands = main.add_subparsers(required=True)

    def command(run, summary: str) -> argparse.ArgumentParser:
        sub = commands.add_parser(run.__name__, help=summary)
        sub.set_defaults(run=run)
        return sub

    sub = command(campaign, "seeded runs on simulated hosts")
    sub.add_argument("--seeds", type=seed_ranges, help="such as 1-200 or 7,19; default: fresh ones")
    sub.add_argument("--minutes", type=float, help="start no run after this long; default: 5 for fresh seeds")
    sub.add_argument("--parallel", type=int, default=max(1, len(os.sched_getaffinity(0)) * 3 // 4))
    sub.add_argument("--out", type=absolute, default="target/faults")
    sub.add_argument("--keep", action="store_true", help="keep the folders of runs that pass, too")

    sub = command(plant, "show that the check catches bugs planted in a scratch copy")
    sub.add_argument("--bug", action="append", choices=BUGS, help="default: all")
    sub.add_argument("--out", type=absolute, default="target/planted")
    sub.add_argument("--parallel", type=int, default=RUNS, help="runs at once")

    sub = command(against, "clients and checker alone, on a cluster that someone else breaks and heals")
    sub.add_argument("cluster", type=absolute, help="its cluster.toml")
    sub.add_argument("folder", type=absolute, help="a new folder for the history")
    sub.add_argument("--seconds", type=float, default=120, help="of load; heal all faults before they end")
    sub.add_argument("--seed", type=int, default=1, help="1001 makes wide jobs")
    sub.add_argument("--batch-points", type=int, default=2000)
    sub.add_argument("--patience", type=float, default=PATIENCE_SECONDS, help="seconds that make a hang")
    sub.add_argument("--one-at-a-time", action="store_true", help="faults do not overlap: no job may fail")

    command(check, "hold a kept history against the promises").add_argument("folder", type=absolute)
    command(show, "print a kept history").add_argument("folder", type=absolute)

    sub = command(sandboxed, "one run; used by campaign")
    sub.add_argument("seed", type=int)
    sub.add_argument("folder", type=absolute)
    return main


arguments = parser().parse_args()
sys.exit(0 if arguments.run(arguments) else 1)
