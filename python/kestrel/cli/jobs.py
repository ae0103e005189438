"""`kestrel run`, `plan`, `jobs`, `cancel`, `delete` and `expire`."""

import functools
import json

from kestrel.cli import arguments as shared
from kestrel.cli.table import print_table
from kestrel.core import units
from kestrel.core.options import PRIORITIES


def register(commands) -> None:
    """Adds the commands that plan, run, list and end jobs."""
    add = functools.partial(shared.add_cluster_command, commands)

    parser = add("plan", _plan, "forecast a job's replication, time, memory and disk, without running it")
    parser.add_argument("dataset", metavar="DATASET")
    shared.add_job_options(parser)
    _add_queries_option(parser)
    parser.add_argument("--json", action="store_true")

    parser = add(
        "run",
        _run,
        "run a job on the cluster; exit 0 means committed",
        "Finds the neighbours of every point acknowledged so far. The job goes on if this command is "
        "stopped, and the same command follows it again, retries it if it failed, or returns at once if it "
        "has committed. A retry goes on from the work that was finished. It keeps the job's batches, "
        "and is refused if one of them has been dropped.",
    )
    parser.add_argument("dataset", metavar="DATASET")
    parser.add_argument("--job", required=True, metavar="ID", help="names the job and its result")
    shared.add_job_options(parser)
    _add_queries_option(parser)
    parser.add_argument(
        "--without",
        action="append",
        default=[],
        metavar="COLUMN=@FILE",
        help="leave out the rows with a value in this file, which is as for `outliers --exclude`: they are not searched, "
        "and are nobody's neighbours",
    )
    parser.add_argument(
        "--same-batches", action="store_true", help="retry it even on batches that have since been dropped"
    )
    parser.add_argument(
        "--on-repeat",
        choices=["fail", "first"],
        help="if several batches have an id or a key: name it and fail (the default), or count it once, in the oldest",
    )
    parser.add_argument(
        "--afresh",
        action="store_true",
        help="replace a job of this id that has other batches than the dataset has now, or other values for --without, or has stopped and cannot be "
        "resumed; a committed result stays until the new one commits",
    )
    parser.add_argument(
        "--since",
        metavar="DATE",
        help="a new job takes no batch of an earlier day, and --afresh compares none",
    )
    parser.add_argument("--until", metavar="DATE", help="a new job takes no batch of a later day")
    parser.add_argument(
        "--priority",
        choices=PRIORITIES,
        help="a higher job runs at once, and the lower resumes afterwards (default: what the job has, or normal)",
    )
    parser.add_argument("--detach", action="store_true", help="only submit it; exit 0 then means accepted")
    parser.add_argument("--quiet", action="store_true", help="print only warnings and errors")

    add("jobs", _jobs, "list the jobs").add_argument("--json", action="store_true")
    add("cancel", _cancel, "stop a job; `run` resumes it, unless a batch of it is dropped").add_argument(
        "job", metavar="ID"
    )
    add("delete", _delete, "remove a job and its result, and free its id").add_argument("job", metavar="ID")

    parser = add(
        "expire",
        _expire,
        "drop a dataset's old batches, and delete its old jobs",
        "Goes by the date with which a name begins, such as 2026-03-30 or 2026-03-30.host7, and leaves other names alone.",
    )
    parser.add_argument("dataset", metavar="DATASET")
    parser.add_argument("--batches-before", metavar="DATE", help="the first day whose batches stay")
    parser.add_argument("--jobs-before", metavar="DATE", help="the first day whose jobs stay")
    parser.add_argument(
        "--allow-empty", action="store_true", help="go ahead even if no batch with a date stays"
    )


def _add_queries_option(parser) -> None:
    parser.add_argument(
        "--queries-batch",
        action="append",
        metavar="PATTERN",
        help="search only for the rows of the batches that match, such as `2026-03-30*`, among the job's other batches; "
        "each scores its k-distance",
    )


def _connect(arguments):
    config, etcd = shared.connect(arguments)
    return etcd, config.settings.stall_seconds


def _run(arguments) -> None:
    from kestrel.cli.progress import JobDisplay, Progress, summary
    from kestrel.cluster.catalog import records
    from kestrel.cluster.jobs import client, starting
    from kestrel.cluster.jobs.window import Window

    options = shared.job_options(
        arguments, on_repeat=arguments.on_repeat, queries_batch=arguments.queries_batch
    )
    request = starting.Request(
        arguments.job,
        arguments.dataset,
        options,
        arguments.same_batches,
        arguments.afresh,
        arguments.priority,
        Window.of(arguments.since, arguments.until),
    )
    config, etcd = shared.connect(arguments)
    if arguments.without:
        from kestrel.cluster.jobs import without

        types = without.column_types(etcd, arguments.dataset)
        request = without.added_to(request, shared.value_lists("--without", arguments.without, types), types)
    job, patience = starting.start(config.store_client(), etcd, request), config.settings.stall_seconds
    was_committed = job.state == records.COMMITTED
    if job.is_afresh:
        Progress(arguments.quiet).note(
            f"job {arguments.job} is out of date, and stays until job {job.id} replaces it"
        )
    elif job.replaces:
        Progress().warn(
            f"a part of the result of job {arguments.job} is lost, so job {job.id} makes it again"
        )
    if arguments.detach:
        if not arguments.quiet:
            print(f"job {job.id} is {job.state}")
        return
    with Progress(arguments.quiet) as progress:
        display = JobDisplay(progress)
        try:
            job = client.follow(etcd, job, patience, display.show, display.wait_behind)
        except KeyboardInterrupt:
            progress.note(f"job {job.id} goes on; the same command follows it, `kestrel cancel` stops it")
            raise
        display.show_plan(job.summary["plan"])
    if warning := job.summary.get("warning"):
        progress.warn(warning)
    if count := job.summary.get("rows_left_out"):
        progress.warn(f"left out {units.format_count(count, 'row')} whose id or key an older batch has")
    if listed := job.summary.get("without"):
        for name, count in listed["columns"].items():
            progress.note(
                f"note: --without {name}: {count['matched']:,} of {count['values']:,} values matched"
            )
        progress.note(f"note: --without left out {units.format_count(listed['rows'], 'row')}")
    if not arguments.quiet:
        print(f"job {job.id} {'had already' if was_committed else 'has'} committed\n{summary(job.summary)}")


def _plan(arguments) -> None:
    from kestrel.cli.progress import Progress
    from kestrel.cluster.jobs import client

    etcd, patience = _connect(arguments)
    options = shared.job_options(arguments, queries_batch=arguments.queries_batch)
    answer = client.forecast(etcd, arguments.dataset, options, patience)
    spec, forecast = answer["spec"], answer["plan"]
    if arguments.json:
        print(json.dumps({"dataset": arguments.dataset, **spec, **forecast}, indent=2))
        return
    print(
        f"{arguments.dataset}: {spec['points']:,} points of dimension {spec['dim']}, k = {spec['k']}, "
        f"on {spec['workers']} nodes\n"
        f"intrinsic dimension about {forecast['intrinsic_dimension']:.1f}; "
        f"{forecast['repeat_share']:.1%} of the points are exact repeats\n"
    )
    rows = [
        {
            "regions": f"{option['regions']:,}",
            "exchange": option["exchange"],
            "replication": f"{option['replication']:.2f}",
            "time": f"{option['seconds']:.1f} s",
            "task memory": units.format_bytes(option["task_memory_bytes"]),
            "disk": units.format_bytes(option["disk_bytes"]),
            "": "<- chosen" if option == forecast["chosen"] else "",
        }
        for option in forecast["alternatives"]
    ]
    print_table(rows)
    if advice := forecast.get("advice"):
        print(f"\n{advice}")
    if forecast["warning"]:
        Progress().warn(forecast["warning"])


def _jobs(arguments) -> None:
    from kestrel.cluster.catalog import records

    found = records.overview(_connect(arguments)[0])
    if arguments.json:
        print(json.dumps(found, indent=2))
    elif not found:
        print("no jobs; `kestrel run DATASET --job ID` starts one")
    else:
        print_table([_row(job) for job in found])


def _row(job: dict) -> dict:
    return {
        "job": job["id"],
        "dataset": job["dataset"],
        "state": job["state"],
        "priority": job["priority"],
        "round": str(job["round"]),
        "done": f"{job['progress']:.0%}",
        "time": "" if job["seconds"] is None else f"{job['seconds']:.1f} s",
        "replication": "" if job["replication"] is None else f"{job['replication']:.2f}",
        "": job["error"] or job["stalled"] or "its finished work is kept" * job["is_suspended"],
    }


def _cancel(arguments) -> None:
    from kestrel.cluster.jobs import client

    _, etcd = shared.connect(arguments)
    job = client.cancel(etcd, arguments.job)
    print(f"job {job.id} is {job.state}")


def _expire(arguments) -> None:
    from kestrel.cluster.jobs.expiry import expire

    _, etcd = shared.connect(arguments)
    dates = arguments.batches_before, arguments.jobs_before
    done = list(expire(etcd, arguments.dataset, *dates, arguments.allow_empty))
    for line in done or ["nothing is that old"]:
        print(f"{arguments.dataset}: {line}")


def _delete(arguments) -> None:
    from kestrel.cluster.jobs import client

    _, etcd = shared.connect(arguments)
    client.delete(etcd, arguments.job)
    print(f"job {arguments.job} is deleted")
