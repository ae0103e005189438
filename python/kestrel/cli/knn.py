"""`kestrel knn`: a whole job in one process, with no services."""

import signal

from kestrel.cli import arguments as shared


def register(commands) -> None:
    parser = commands.add_parser(
        "knn",
        help="find every point's neighbours in one process",
        description="Writes the exact k nearest neighbours of every point of INPUT to the new folder OUT.",
    )
    parser.add_argument(
        "input",
        nargs="+",
        metavar="INPUT",
        help="Parquet, .npy, .fvecs or .fbin files, folders of them, or s3:// URLs",
    )
    parser.add_argument("out", metavar="OUT", help="the folder to make; it appears whole or not at all")
    parser.add_argument(
        "--queries",
        action="append",
        metavar="INPUT",
        help="find neighbours in INPUT for these rows instead; may be repeated",
    )
    shared.add_metric_option(parser, "the distance")
    shared.add_job_options(parser)
    shared.add_input_options(parser)
    parser.add_argument("--threads", type=int, metavar="T", help="default: one for each core")
    parser.add_argument(
        "--memory",
        type=shared.size,
        metavar="SIZE",
        help="such as 4GiB; the rest goes to the disk beside OUT (default: half of the machine's)",
    )
    parser.add_argument("--fsync", action="store_true", help="make OUT survive a power cut before exiting")
    parser.add_argument("--quiet", action="store_true", help="print only warnings and errors")
    parser.set_defaults(run=run)


def run(arguments) -> None:
    from kestrel import _native, local, s3, staging
    from kestrel.cli.progress import Progress, summary

    # Being told to stop, or losing the terminal, should leave as little behind as Ctrl-C does.
    for number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) == signal.SIG_DFL:
            signal.signal(number, signal.default_int_handler)

    def observe(event: dict) -> None:
        match event:
            case {"planned": plan}:
                progress.planned(plan)
            case {"progress": {"round": number, "stage": stage, "done": done, "tasks": tasks}}:
                progress.update(number, done / max(tasks, 1), f"{stage} {done}/{tasks}")

    options = shared.job_options(arguments)
    with (
        s3.downloaded(arguments.input) as paths,
        s3.downloaded(arguments.queries or []) as query_paths,
        staging.staged_folder(arguments.out, arguments.fsync) as folder,
        Progress(arguments.quiet) as progress,
    ):
        reading = arguments.id_column, arguments.vector_column, arguments.round_float64, 0, arguments.metric
        points = _native.Input.open(paths, *reading)
        queries = _native.Input.open(query_paths, *reading) if query_paths else None
        report = local.run_job(
            points,
            folder,
            options,
            queries=queries,
            threads=arguments.threads,
            memory=arguments.memory,
            observe=observe,
        )
    if not arguments.quiet:
        print(f"wrote {arguments.out}\n{summary(report)}")
