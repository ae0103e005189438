"""`kestrel knn`: a whole job with no services, in one process or on a Ray cluster that the user has."""

import contextlib
import io
import os
import signal
import sys

from kestrel.cli import arguments as shared
from kestrel.core import extras


def register(commands) -> None:
    """Adds `knn` to the commands."""
    parser = commands.add_parser(
        "knn",
        help="find every point's neighbours in one process, or on your Ray cluster",
        description="Writes the exact k nearest neighbours of every point of INPUT to the new folder OUT.",
    )
    parser.add_argument(
        "input",
        nargs="+",
        metavar="INPUT",
        help="Parquet, CSV, Arrow, .npy, .fvecs or .fbin files, folders, globs, or Delta Lake or Iceberg tables; "
        "each a path, or an s3://, gs:// or az:// URL",
    )
    parser.add_argument("out", metavar="OUT", help="the folder to make; it appears whole or not at all")
    parser.add_argument(
        "--queries",
        action="append",
        metavar="INPUT",
        help="find neighbours in INPUT for these rows instead; may be repeated",
    )
    parser.add_argument(
        "--radius",
        type=float,
        metavar="R",
        help="list every point within this distance, and not the k nearest",
    )
    shared.add_metric_option(parser, "the distance")
    shared.add_job_options(parser)
    shared.add_input_options(parser)
    shared.add_keep_option(parser)
    parser.add_argument("--threads", type=int, metavar="T", help="default: one for each core")
    parser.add_argument(
        "--memory",
        type=shared.size,
        metavar="SIZE",
        help="such as 4GiB; the rest goes to the disk beside OUT (default: half of the machine's)",
    )
    parser.add_argument("--fsync", action="store_true", help="has no effect: OUT is always synced")
    parser.add_argument("--quiet", action="store_true", help="print only warnings and errors")
    add = parser.add_argument_group(
        "on Ray", "--threads and --memory are then each worker's, and by default suit the cluster's nodes."
    ).add_argument
    add("--ray", metavar="auto|ADDRESS", help="run on this Ray cluster, whose nodes all reach INPUT and OUT")
    add(
        "--workers",
        type=int,
        metavar="N",
        help="wait for this many (default: those that fit, and an autoscaler is asked for more)",
    )
    add(
        "--wait",
        type=shared.duration,
        metavar="TIME",
        help="for the head, workers, stuck tasks or uploads, before failing (default: 5m)",
    )
    add("--scratch", metavar="DIR", help="on each node's own disk (default: its temporary folder)")
    parser.set_defaults(run=_run)


def _run(arguments) -> None:
    from kestrel.cli.progress import Progress, summary

    # Being told to stop, or losing the terminal, should leave as little behind as Ctrl-C does.
    for number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) == signal.SIG_DFL:
            signal.signal(number, signal.default_int_handler)
    if arguments.radius is not None:
        _check_radius(arguments)
    report = _on_ray(arguments) if arguments.ray else _in_this_process(arguments)
    if warning := report.get("warning"):
        Progress().warn(warning)
    if not arguments.quiet:
        found = (
            f"  {report['pairs']:,} pairs in {report['seconds']:.2f} s"
            if "radius" in report
            else summary(report)
        )
        print(f"wrote {arguments.out}\n{found}")


def _check_radius(arguments) -> None:
    from kestrel.core.options import JobOptions
    from kestrel.errors import InputError

    if not 0 <= arguments.radius < float("inf"):
        raise InputError(f"radius is {arguments.radius}: give a finite number, 0 or more")
    if arguments.ray or shared.job_options(arguments) != JobOptions():
        raise InputError(
            "--radius runs in one process, without a plan; leave out --ray, --k and the other job options"
        )


def _on_ray(arguments) -> dict:
    extras.require("ray", "--ray")
    import logging

    from kestrel.cli.progress import JobDisplay, Progress
    from kestrel.ray.job import run_job
    from kestrel.ray.pool import Resources

    def observe(event: dict) -> None:
        match event:
            case {"note": text}:
                progress.note(text)
            case {"progress": state}:
                display.show(state)

    # Lost workers are in the report. Ray's account of each runs to many lines.
    if not os.environ.get("KESTREL_TRACEBACK"):
        logging.getLogger("kestrel").setLevel(logging.ERROR)
    wait = Resources.wait_seconds if arguments.wait is None else arguments.wait
    # Ray prints its news of the cluster on stdout, which is for the summary alone.
    news = contextlib.redirect_stdout(io.StringIO() if arguments.quiet else sys.stderr)
    with news, Progress(arguments.quiet) as progress:
        display = JobDisplay(progress)
        return run_job(
            arguments.input,
            arguments.out,
            shared.job_options(arguments),
            address=arguments.ray,
            resources=Resources(
                arguments.workers, arguments.threads, arguments.memory, wait, arguments.scratch
            ),
            queries=arguments.queries or (),
            keep=arguments.keep,
            reading=shared.reading(arguments),
            observe=observe,
        )


def _in_this_process(arguments) -> dict:
    from kestrel.cli.progress import Progress
    from kestrel.errors import InputError
    from kestrel.io import staging
    from kestrel.io.columns import refuse_counters
    from kestrel.io.lake import copies
    from kestrel.io.source import refuse_unused_option
    from kestrel.runtime import local

    if given := [name for name in ("workers", "wait", "scratch") if getattr(arguments, name) is not None]:
        raise InputError(f"--{given[0]} is for a job on Ray; add --ray auto, or leave it out")

    def observe(event: dict) -> None:
        match event:
            case {"planned": plan}:
                progress.planned(plan)
            case {"progress": {"round": number, "stage": stage, "done": done, "tasks": tasks}}:
                progress.count(number, stage, done, tasks)
            case {"searched": {"task": task, "percent": percent}}:
                progress.advance(task, percent / 100)

    options = shared.job_options(arguments)
    columns = arguments.id_column, arguments.vector_column
    # The rows of a result are the queries', if there are any, and so are its kept columns.
    keep = [] if arguments.queries else arguments.keep
    with (
        copies.of_inputs(arguments.input, columns, keep, arguments.keep) as paths,
        copies.of_inputs(arguments.queries or [], columns, arguments.keep) as query_paths,
        staging.staged_folder(arguments.out) as folder,
        Progress(arguments.quiet) as progress,
    ):
        base = shared.open_input(arguments, paths, keep)
        asked = shared.open_input(arguments, query_paths, arguments.keep) if query_paths else None
        refuse_unused_option(base, asked)
        refuse_counters(base.counters)
        if arguments.radius is not None:
            from kestrel.cli.radius import write_pairs

            return write_pairs(arguments, base, asked, folder, progress)
        points, kept, queries = base.points, base.kept, None
        if asked:
            queries, kept, *_ = asked.matched_to(base.features, "INPUT", "--queries")
        return local.run_job(
            points,
            folder,
            options,
            queries=queries,
            threads=arguments.threads,
            memory=arguments.memory,
            kept=kept,
            names_points=bool(arguments.scores),
            observe=observe,
        )
