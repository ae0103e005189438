"""Arguments that several commands share."""

import argparse
import os
import sys

from kestrel.core import units
from kestrel.core.options import METRICS, SCORINGS, JobOptions
from kestrel.errors import InputError, NotCommittedError, UnavailableError


def _argument_type(parse):
    """Lets argparse show the parser's own message."""

    def convert(text):
        try:
            return parse(text)
        except InputError as error:
            raise argparse.ArgumentTypeError(str(error)) from None

    return convert


size = _argument_type(units.parse_bytes)
duration = _argument_type(units.parse_seconds)


def add_job_options(parser: argparse.ArgumentParser) -> None:
    """Adds the flags that `job_options` reads, so that `knn`, `plan` and `run` take the same ones."""
    add = parser.add_argument_group("job options").add_argument
    add("--k", type=int, default=JobOptions.k, help="neighbours for each point (default: %(default)s)")
    add(
        "--regions",
        type=int,
        metavar="R",
        help="fix the number of regions, even past --max-replication; above 128, at most one for 16 points",
    )
    add("--segments", type=int, metavar="S", help="fix how many indexes each region is stored as")
    add("--parts", type=int, metavar="P", help="fix how many tasks share each segment's searches")
    add(
        "--max-replication",
        type=float,
        default=JobOptions.max_replication,
        metavar="X",
        help="limit on bytes exchanged over input bytes, or inf (default: %(default)s)",
    )
    add("--deadline", type=duration, metavar="TIME", help="plan to finish within this, such as 1h")
    add("--insist", action="store_true", help="run even if no plan is forecast to fit memory and disk")
    add("--scores", action="store_true", help="add the columns score and reason, and find near-duplicates")
    add("--scoring", metavar="NAME", help=f"--scores, with one of {', '.join(SCORINGS)} (default: the first)")


def job_options(arguments: argparse.Namespace, **more) -> JobOptions:
    """The options that the flags of `add_job_options` ask for, and `more`."""
    scores = arguments.scoring or arguments.scores
    planning = arguments.regions, arguments.max_replication, arguments.deadline
    return JobOptions(
        arguments.k, *planning, scores, arguments.parts, arguments.insist, arguments.segments, **more
    )


def add_input_options(parser: argparse.ArgumentParser) -> None:
    """Leaves `id_column`, `vector_column`, `round_float64` and `trusted_order` in the arguments."""
    add = parser.add_argument_group("input options").add_argument
    add(
        "--id-column",
        default="id",
        metavar="NAME",
        help="the column of ids, or none to number the rows (default: %(default)s)",
    )
    add(
        "--vector-column",
        default="vector",
        metavar="NAME",
        help="and of vectors, or A,B,... with a column for each feature (default: %(default)s)",
    )
    add("--round-float64", action="store_true", help="round float64 input to float32 even if it loses bits")
    add(
        "--as-listed",
        action="store_const",
        const="any",
        default="none",
        dest="trusted_order",
        help="number rows in the order of the arguments, and of the names in a folder, even if part_10 precedes part_2",
    )


def add_metric_option(parser: argparse.ArgumentParser, help: str) -> None:
    """Adds `--metric`."""
    parser.add_argument(
        "--metric", choices=METRICS, default=METRICS[0], help=f"{help} (default: %(default)s)"
    )


def add_keep_option(parser: argparse.ArgumentParser) -> None:
    """Adds `--keep`, which may be repeated or hold several names."""
    parser.add_argument(
        "--keep",
        type=lambda text: [name for name in text.split(",") if name],
        action="extend",
        default=[],
        metavar="COLUMN,...",
        help="carry these columns to `outliers` and the export; a key that is not an integer is always kept",
    )


def reading(arguments: argparse.Namespace):
    """The `Reading` that the flags of `add_input_options` and the metric ask for."""
    from kestrel.io.source import Reading

    return Reading(*(getattr(arguments, name) for name in Reading._fields))


def open_input(arguments: argparse.Namespace, paths: list, keep: list[str]):
    """The `Source` that `add_input_options` and the metric describe."""
    from kestrel.io.source import open_files

    source = open_files(paths, reading(arguments), keep)
    if source.remark:
        print(f"note: {source.remark}", file=sys.stderr)
    return source


def add_ranking_options(parser: argparse.ArgumentParser) -> None:
    """Adds the flags that choose among the outliers, which `ranking` reads."""
    add = parser.add_argument_group(
        "which points to list; their scores still compare them with all"
    ).add_argument
    add(
        "--batch",
        action="append",
        metavar="NAME",
        help="only those of this batch, or of all that match a pattern such as `2026-03-30*`; repeat it for more",
    )
    add(
        "--where",
        action="append",
        default=[],
        metavar="CONDITION",
        help="only those with COLUMN=VALUE, or that pass a comparison such as 'amount > 100'; "
        "repeat it to allow more values, or to test more columns",
    )
    add(
        "--exclude",
        action="append",
        default=[],
        metavar="COLUMN=@FILE",
        help="not those with a value in this file: one on each line, or CSV or Parquet with that column; or COLUMN=VALUE",
    )
    add(
        "--new-since",
        metavar="ID",
        help="not those that this earlier job or folder lists with the same options",
    )
    add(
        "--by", metavar="COLUMN", help="each value of this kept column once, with its worst point and a count"
    )


def value_lists(option: str, texts: list[str], types: dict[str, str]) -> dict[str, list]:
    """The values of each column, from an option that takes COLUMN=@FILE. `types` are those of the columns."""
    from kestrel.io.value_list import values_of

    lists = {}
    for text in texts:
        name, equals, value = text.partition("=")
        if not equals:
            raise InputError(f"{option} is {text!r}; give a column and a file, such as card_id=@frozen.csv")
        if not (values := values_of(value, name, types.get(name, ""))):
            print(f"note: {value[1:]} has no values, so it excludes nothing", file=sys.stderr)
        lists.setdefault(name, []).extend(values)
    return lists


def ranking(arguments: argparse.Namespace, report: dict) -> dict:
    """The keywords of `outliers` that `add_ranking_options` describes, for the result with this `report`."""
    exclude = value_lists("--exclude", arguments.exclude, report.get("kept") or {})
    earlier = None if arguments.new_since is None else open_result(arguments, arguments.new_since)
    chosen = {name: getattr(arguments, name) for name in ("where", "batch", "by")}
    return chosen | {"exclude": exclude, "new_since": earlier}


def print_matches(result, chosen: dict) -> None:
    """Says how many values of each `--exclude` some point has. `chosen` is what `ranking` gave."""
    for name, values in chosen["exclude"].items():
        if given := len({value for value in values if value is not None}):
            count = min(given, result.count_held(name, values, chosen["batch"]))
            within = " in those batches" * bool(chosen["batch"])
            print(f"note: --exclude {name}: {count:,} of {given:,} values matched{within}", file=sys.stderr)


def add_cluster_option(parser: argparse.ArgumentParser) -> None:
    """Adds `--cluster`."""
    parser.add_argument("--cluster", metavar="FILE", help="the cluster.toml (default: $KESTREL_CLUSTER)")


def add_cluster_command(commands, name: str, run, summary: str, description: str | None = None):
    """Adds a command that takes `--cluster` and calls `run(arguments)`, and returns its parser."""
    parser = commands.add_parser(name, help=summary, description=description or summary)
    add_cluster_option(parser)
    parser.set_defaults(run=run)
    return parser


def connect(arguments: argparse.Namespace):
    """The configuration and the etcd of the cluster that the arguments name."""
    from kestrel.cluster import etcd
    from kestrel.cluster.config import Config

    config = Config.load(arguments.cluster)
    return config, etcd.connect(config)


def add_result_argument(parser: argparse.ArgumentParser) -> None:
    """Adds the job or folder that `open_result` opens."""
    parser.add_argument("source", metavar="ID", help="a job, or a folder written by `knn` or `export`")


def open_result(arguments: argparse.Namespace, source: str | None = None):
    """The `JobResult` or `FolderResult` that `source` names, or else `add_result_argument`."""
    from kestrel.core.result_format import REPORT_NAME
    from kestrel.results.folder import FolderResult

    source = arguments.source if source is None else source
    has_cluster = arguments.cluster or os.environ.get("KESTREL_CLUSTER")
    # A job's id has no slash. An explicit --cluster means the job, even beside a folder of its name.
    if "/" in source or not has_cluster:
        return FolderResult(source)
    if not arguments.cluster and os.path.exists(f"{source}/{REPORT_NAME}"):
        return _job_or_folder(arguments, FolderResult(source))
    from kestrel.cluster.storage.results import JobResult

    return JobResult(*connect(arguments), source)


def _job_or_folder(arguments: argparse.Namespace, folder):
    """For the name of a folder here, which may be an export of an earlier job than the one that has the name now."""
    from kestrel.cluster.catalog.records import JOBS
    from kestrel.cluster.storage.results import JobResult

    name = folder.name
    try:
        config, etcd = connect(arguments)
        job = JobResult(config, etcd, name)
    except UnavailableError as error:
        raise UnavailableError(f"{error}; for the folder and not a job, say ./{name}") from None
    except NotCommittedError:
        if not etcd.get(JOBS + name):
            print(f"note: there is no job {name}, so this is from the folder ./{name}", file=sys.stderr)
            return folder
    else:
        if all(
            job.report.get(field) == folder.report.get(field)
            for field in ("digest", "scores", "batch_folders")
        ):
            return job
    raise InputError(
        f"{name} is both a job and a folder that holds another result; "
        f"say ./{name} for the folder, or add --cluster {config.path} for the job"
    )
