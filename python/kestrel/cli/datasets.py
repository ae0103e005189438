"""`kestrel ingest`, `datasets`, `batches`, `drop` and `drain`."""

import dataclasses
import json
import sys

from kestrel.cli import arguments as shared
from kestrel.cli.table import print_table
from kestrel.core import units


def register(commands) -> None:
    """Adds the commands that change and list datasets, and `drain`."""
    parser = shared.add_cluster_command(
        commands,
        "ingest",
        _ingest,
        "add points to a dataset; exit 0 is the acknowledgement",
        "Checks the input, and stores it as one batch, on as many hosts as the cluster keeps copies. A batch is known by its contents, so "
        "the same command can be run again after any failure, and never adds its points twice. "
        "A table needs ids, a key or --first-id. The rows of a matrix are numbered from 0.",
    )
    parser.add_argument("dataset", metavar="DATASET")
    parser.add_argument(
        "paths", nargs="+", metavar="PATH", help="files, folders, globs or tables, as for `knn`"
    )
    parser.add_argument(
        "--batch", metavar="NAME", help="what `drop` will call it (default: from its contents)"
    )
    parser.add_argument(
        "--first-id",
        type=int,
        metavar="ID",
        help="number the rows from here; a table with neither ids nor a key needs it (default for a matrix: 0)",
    )
    add = parser.add_argument
    add(
        "--if-changed",
        action="store_true",
        help="skip the files if the batch was made from them with these options, none has changed, and its copies are good",
    )
    add(
        "--by-position",
        action="store_true",
        help="confirm that the dataset's batches without names have these features, in this order",
    )
    add(
        "--with-equal-rows",
        action="store_true",
        help="confirm that rows with the vectors of a stored batch without ids are other points",
    )
    add(
        "--model",
        metavar="NAME",
        help="the encoder of the vectors; a dataset has one, and refuses a batch of another",
    )
    add(
        "--reject-to",
        metavar="FILE",
        help="leave bad rows out, and list them here as CSV, or in a .parquet; it needs ids or keys",
    )
    add("--max-rejects", type=int, metavar="N", help="refuse the input if more rows are bad (default: 100)")
    parser.add_argument("--json", action="store_true")
    shared.add_metric_option(parser, "of all the dataset's jobs; the same for each of its batches")
    shared.add_input_options(parser)
    shared.add_keep_option(parser)

    parser = shared.add_cluster_command(commands, "datasets", _list_datasets, "list the datasets")
    parser.add_argument("--json", action="store_true")

    parser = shared.add_cluster_command(
        commands, "batches", _batches, "list a dataset's batches, oldest first"
    )
    parser.add_argument("dataset", metavar="DATASET")
    parser.add_argument(
        "--job", help="only those that this job read, with how many rows it left out as repeats"
    )
    parser.add_argument("--json", action="store_true")

    parser = shared.add_cluster_command(
        commands,
        "drop",
        _drop,
        "take batches out of a dataset",
        "Later jobs leave these batches out. Queued and running jobs keep them, and results never change. "
        "The retry of a stopped job that has one needs `run --same-batches`. A dataset goes with its last batch.",
    )
    parser.add_argument("dataset", metavar="DATASET")
    parser.add_argument("names", nargs="*", metavar="BATCH")
    parser.add_argument("--all", action="store_true", help="every batch")

    parser = shared.add_cluster_command(
        commands,
        "drain",
        _drain,
        "move a node's files elsewhere; exit 0 means it can be switched off",
        "The node gets no new files or jobs until `kestrel drain NODE --undo`, even if it is restarted.",
    )
    parser.add_argument("node", metavar="NODE")
    parser.add_argument("--undo", action="store_true", help="put the node back to work")


def _ingest(arguments) -> None:
    from kestrel.cluster.storage import feed, identity
    from kestrel.cluster.storage.ingest import ingest
    from kestrel.errors import InputError
    from kestrel.io.feeds import REJECTS_DEFAULT, Rejects

    if arguments.max_rejects is not None and not arguments.reject_to:
        raise InputError("--max-rejects needs --reject-to FILE, so that no row is left out in silence")
    config, etcd = shared.connect(arguments)
    reading = shared.reading(arguments)

    def add(given, keep, stamp):
        with files.opened(given, keep) as source:
            if source.remark and identity.has_key(source):
                print(f"note: {source.remark}", file=sys.stderr)
            try:
                show = lambda rows: _status(f"stored {rows:,} of {source.points.rows:,} points")
                return ingest(
                    config,
                    etcd,
                    arguments.dataset,
                    source,
                    arguments.batch,
                    show,
                    stamp,
                    arguments.by_position,
                    arguments.first_id,
                    arguments.model,
                    float(arguments.with_equal_rows),
                )
            finally:
                _status("")

    def warn(text: str) -> None:
        print(f"warning: {text}", file=sys.stderr)

    most = REJECTS_DEFAULT if arguments.max_rejects is None else arguments.max_rejects
    rejects = Rejects(arguments.reject_to, most, warn) if arguments.reject_to else None
    files = feed.Feed(
        arguments.dataset,
        arguments.batch,
        arguments.paths,
        reading,
        arguments.keep,
        rejects,
        arguments.first_id,
        arguments.model,
    )
    known = arguments.if_changed and feed.unchanged_batch(config, etcd, files)
    answer = known or feed.ingest_feed(config, etcd, files, add)
    if not answer:
        warn(feed.EMPTY_FEED)
        if arguments.json:
            print(json.dumps({"dataset": arguments.dataset, "points": 0, "new": False}))
        return
    batch, is_new = answer
    if arguments.json:
        print(json.dumps({"dataset": arguments.dataset, **_fields(batch), "new": is_new}))
    else:
        verb = "added" if is_new else "already has"
        print(
            f"{arguments.dataset}: {verb} batch {batch.name}, {batch.points:,} points, stored on two hosts or more"
        )


def _list_datasets(arguments) -> None:
    from kestrel.cluster.catalog import datasets

    found = datasets.list_datasets(shared.connect(arguments)[1])
    if arguments.json:
        print(json.dumps([dataclasses.asdict(dataset) for dataset in found], indent=2))
    elif not found:
        print("no datasets; `kestrel ingest DATASET PATH` makes one")
    else:
        print_table(
            [
                {
                    "dataset": d.name,
                    "dim": str(d.dim),
                    "metric": d.metric,
                    **({"model": d.model or ""} if any(each.model for each in found) else {}),
                    "batches": f"{d.batches:,}",
                    **_amount(d),
                }
                for d in found
            ]
        )


def _batches(arguments) -> None:
    from kestrel.cluster.catalog import datasets

    config, etcd = shared.connect(arguments)
    found = datasets.list_batches(etcd, arguments.dataset)
    rows = {
        batch.folder: _fields(batch)
        if arguments.json
        else {"batch": batch.name, **_amount(batch), "ingested": batch.ingested_at}
        for batch in found
    }
    listed = _batches_of_job(arguments, config, etcd, rows) if arguments.job else list(rows.values())
    if arguments.json:
        print(json.dumps(listed, indent=2))
    elif listed:
        print_table(listed)


def _batches_of_job(arguments, config, etcd, live: dict[str, dict]) -> list[dict]:
    """A row for each batch that the job read, even if it has been dropped. `live` has the others' by their folders."""
    from kestrel.cluster.storage.results import JobResult
    from kestrel.errors import InputError

    with (result := JobResult(config, etcd, arguments.job)).reading():
        left_out = result.rows.batches.left_out
    if (report := result.report)["dataset"] != arguments.dataset:
        raise InputError(f"job {arguments.job} read dataset {report['dataset']}; name that")
    counts, digests, rows = left_out.counts(), left_out.digests(), []
    for name, folder in zip(report.get("batches", ()), report.get("batch_folders", ()), strict=False):
        if arguments.json:
            more = {"left_out": counts[name], "left_out_digest": digests.get(name, "none")}
            rows.append(live.get(folder, {"name": name, "folder": folder, "dropped": True}) | more)
        else:
            dropped = {"batch": name, "points": "", "size": "", "ingested": "dropped since"}
            rows.append(live.get(folder, dropped) | {"left_out": f"{counts[name]:,}"})
    return rows


def _drop(arguments) -> None:
    from kestrel.cluster.catalog import datasets
    from kestrel.cluster.storage.drop import drop
    from kestrel.errors import InputError

    if bool(arguments.names) == arguments.all:
        raise InputError("name the batches to drop, or give --all, but not both")
    _, etcd = shared.connect(arguments)
    names = arguments.names or [batch.name for batch in datasets.list_batches(etcd, arguments.dataset)]
    dropped = drop(etcd, arguments.dataset, names)
    for batch in dropped:
        print(f"{arguments.dataset}: dropped batch {batch.name}, {batch.points:,} points")


def _drain(arguments) -> None:
    from kestrel.cluster.repair import drain

    config, etcd = shared.connect(arguments)
    if arguments.undo:
        drain.undrain(config, etcd, arguments.node)
        print(f"{arguments.node} takes files and jobs again")
        return
    try:
        drain.drain(config, etcd, arguments.node, lambda left: _status(f"waiting for {left:,} files or jobs"))
    finally:
        _status("")
    print(f"{arguments.node} is drained, and can be switched off")


def _fields(batch) -> dict:
    shown = ("name", "folder", "points", "dim", "id_type", "kept", "shards", "size", "digest", "ingested_at")
    return {name: getattr(batch, name) for name in shown} | {
        "features": list(batch.features),
        "model": batch.model or None,
    }


def _amount(batch_or_dataset) -> dict:
    return {"points": f"{batch_or_dataset.points:,}", "size": units.format_bytes(batch_or_dataset.size)}


def _status(text: str) -> None:
    if sys.stderr.isatty():
        print(f"\r{text}\x1b[K", end="", file=sys.stderr, flush=True)
