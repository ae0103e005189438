"""`kestrel status`: the machines, the jobs, and the files that are short of a copy."""

import argparse
import json
import sys
import time
from collections.abc import Iterator

from kestrel.cli.arguments import add_cluster_option
from kestrel.cli.progress import describe_overrun, describe_wait
from kestrel.core.units import format_seconds
from kestrel.errors import UnavailableError

#: In a larger cluster, the table has only the nodes that need attention.
NODE_ROWS_MAX = 32
FINISHED_JOBS_MAX = 5
WATCH_SECONDS = 2
NAMES_MAX = 3
ALARM_REMEDIES = {
    "NOSPACE": "its database is full. `kestrel etcd ctl defrag`, then `kestrel etcd ctl alarm disarm`. "
    "On your own etcd, use `etcdctl`, and `compact` it first",
    "CORRUPT": "its members differ. If one is down, start it and `kestrel etcd ctl alarm disarm`; if not, `kestrel restore` a backup",
}


def register(commands) -> None:
    """Adds `status` to the commands."""
    parser = commands.add_parser("status", help="show the nodes, the jobs, and files short of a copy")
    parser.add_argument("--json", action="store_true", help="for scripts, with every detail")
    parser.add_argument(
        "--watch",
        action="store_true",
        help="show it again every two seconds, until no job is queued or running",
    )
    add_cluster_option(parser)
    parser.set_defaults(run=_run)


def _run(arguments: argparse.Namespace) -> None:
    state = _state(arguments)
    if not arguments.watch:
        print(json.dumps(state, indent=2) if arguments.json else "\n".join(_lines(state)))
        return
    clear = "\x1b[H\x1b[2J" * sys.stdout.isatty()
    while True:
        print(json.dumps(state) if arguments.json else clear + "\n".join(_lines(state)) + "\n", flush=True)
        if not any(job["state"] in ("queued", "running") for job in state["jobs"]):
            return
        time.sleep(WATCH_SECONDS)
        try:
            state = _state(arguments)
        except UnavailableError as error:
            state |= {"may_be_replaced": str(error)}


def _state(arguments: argparse.Namespace) -> dict:
    from kestrel.cluster import etcd
    from kestrel.cluster.config import Config
    from kestrel.cluster.monitoring import cluster_state

    config = Config.load(arguments.cluster)
    catalog = etcd.connect(config)
    catalog.patience = 3  # For an etcd that is absent. A busy one is waited for as by any command.
    return cluster_state(config, catalog) | {"may_be_replaced": None}


def _lines(state: dict):
    from kestrel.cluster.redundancy import Redundancy

    nodes = state["nodes"]
    up, workers = (
        sum(node["state"] == "up" for node in nodes),
        sum(bool(node["worker_pid"]) for node in nodes),
    )
    if state["may_be_replaced"]:
        yield f"DOUBT   all this may be out of date, and other commands refuse: {state['may_be_replaced']}"
    yield f"nodes   {up} of {len(nodes)} up, {workers} with a worker"
    if idle := [node["name"] for node in nodes if node["state"] == "up" and not node["worker_pid"]]:
        yield f"WORKERS are missing, so no task can run on {_some(idle)}: if that lasts, see launcher.log on Ray's head"
    for node in nodes:
        if node["disk_fault"]:
            yield f"DISK    of {node['name']} has failed, and its copies do not count: {node['disk_fault']}"
    if silent := [node["name"] for node in nodes if node["state"] == "silent"]:
        yield f"SILENT  no answer from {', '.join(silent)}, so the copies there do not count"
    if state["etcd"]:
        roles = {(True, True): " (leader)", (True, False): ""}
        seats = (m["host"] + roles.get((m["healthy"], m["leader"]), " (NOT WELL)") for m in state["etcd"])
        yield f"etcd    {', '.join(seats)}"
        for member in state["etcd"]:
            if member["failure"]:
                yield f"        it cannot start on {member['host']}: {member['failure']}"
        if not all(member["healthy"] or member["failure"] for member in state["etcd"]):
            yield "        if a member's host is gone for good: kestrel etcd replace OLD NEW"
        if len(state["etcd"]) == 1 < len(state["hosts"]):
            yield "        no node joins before it has a second member: kestrel etcd add HOST"
        elif len(state["etcd"]) == 2 < len(state["hosts"]):
            yield "        with two members, it survives the loss of neither: kestrel etcd add HOST"
    for alarm in state["etcd_alarms"]:
        yield f"ALARM   etcd refuses every write ({alarm}): {ALARM_REMEDIES.get(alarm, 'see its log')}"
    if state["etcd_refuses_compaction"]:
        yield "FILLING etcd is over half full, and refuses to let Kestrel compact it: give Kestrel's user the role root,"
        yield "        or start etcd with --auto-compaction-retention"
    yield f"ray     {'head on ' + state['ray']['head'] if state['ray']['head'] else 'electing a head'}"
    if draining := [node["name"] for node in nodes if node["draining"]]:
        yield f"drain   {', '.join(draining)}"
    short = state["short_of_copies"]
    # Nothing says which files an orphan without a label should have.
    all_is_well = (
        "none is known to be short of a copy"
        if state["orphans"]
        else f"every one is on {Redundancy(**state['redundancy'])}"
    )
    yield f"files   {f'{short:,} short of a copy' if short else all_is_well}"
    for owner in state["without_a_live_copy"]:
        yield f"        part of {owner} is on no host that is up"
    if count := len(state["orphans"]):
        yield f"        {count:,} folder{'s' * (count > 1)} unknown to the catalog, set aside: see `kestrel orphans`"
    if len(state["racks"]) > 1 or any(host["has_old_rack"] for host in state["hosts"]):
        yield from _rack_lines(state)
    if (age := state["oldest_scrub_seconds"]) is not None:
        oldest = next(node["name"] for node in nodes if node["scrub_age_seconds"] == age)
        yield f"scrub   the oldest check of a copy is at most {format_seconds(age)} old, on {oldest}"

    if shown := [node for node in nodes if len(nodes) <= NODE_ROWS_MAX or not node["worker_pid"]]:
        yield ""
        columns = ("name", "host", "state", "pid", "worker_pid", "address")
        rows = [
            [name.upper() for name in columns],
            *([str(n[name] or "-") for name in columns] for n in shown),
        ]
        widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
        yield from ("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)

    active = [job for job in state["jobs"] if job["state"] in ("queued", "running")]
    finished = [job for job in state["jobs"] if job not in active][-FINISHED_JOBS_MAX:]
    if state["jobs"]:
        yield ""
    for job in finished + active:
        yield from _job_lines(job)


def _rack_lines(state: dict) -> Iterator[str]:
    risks = []
    for rack in state["racks"]:
        if count := rack["files_only_here"]:
            files = f"{count:,} file{'s' * (count > 1)}"
            risks.append(f"losing {rack['name']} would lose {files}, of {_some(rack['would_lose'])}")
        if rack["would_stop_etcd"]:
            risks.append(f"losing {rack['name']} would stop etcd, whose members should be in three racks")
    if stale := [host["name"] for host in state["hosts"] if host["has_old_rack"]]:
        risks.append(
            f"this cluster file is old, or the hosts are not yet restarted with it: it has other racks for {_some(stale)}"
        )
    yield f"racks   {len(state['racks'])}{'' if risks else ', and no file would be lost with any one'}"
    yield from (f"        {risk}" for risk in risks)


def _some(names: list[str]) -> str:
    others = len(names) - NAMES_MAX
    return ", ".join(names[:NAMES_MAX]) + (f" and {others:,} more" if others > 0 else "")


def _job_lines(job: dict):
    parts = [job["state"]]
    if job["state"] == "running":
        parts += [f"round {job['round']} of 4", f"{job['progress']:.0%} done"]
        if job["seconds_left"] is not None:
            parts.append(f"about {format_seconds(job['seconds_left'])} left")
        parts.append(f"coordinated by {job['coordinator']}")
    elif job["state"] == "committed":
        parts[0] += f" in {format_seconds(job['seconds'])}"
    if job["replication"] is not None:
        parts.append(f"replication {job['replication']:.2f}{' so far' * (job['state'] == 'running')}")
    yield f"job {job['id']} on {job['dataset']}: {', '.join(parts)}"
    if job["rounds"]:
        begun = [(number, *tasks) for number, tasks in job["rounds"].items() if int(number) <= job["round"]]
        counts = (f"round {number} {done:,}/{known:,}" for number, done, known in begun)
        yield f"    tasks done: {', '.join(counts)}"
        if job["slowest_nodes"]:
            yield f"    slowest nodes: {', '.join(job['slowest_nodes'])}"
        if job["waiting_for"]:
            yield f"    waiting for {describe_wait(job['waiting_for'])}"
        if job["is_limit_out_of_reach"]:
            yield f"    {describe_overrun(job['expected_replication'])}"
    yield from (f"    {job[note]}" for note in ("warning", "stalled", "error") if job[note])
