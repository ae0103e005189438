"""`kestrel export`, `neighbors` and `verify`."""

import argparse
import dataclasses
import json

from kestrel.cli import arguments as shared
from kestrel.cli.table import print_table


def register(commands) -> None:
    """Adds `export`, `neighbors` and `verify` to the commands."""
    parser = shared.add_cluster_command(
        commands, "export", _export, "copy a committed result to a new folder"
    )
    parser.add_argument("job", metavar="ID")
    parser.add_argument(
        "out", metavar="OUT", help="a folder, which appears whole or not at all, or a bucket's URL"
    )
    parser.add_argument("--fsync", action="store_true", help="has no effect: OUT is always synced")
    parser.add_argument("--slice", type=_slice, metavar="I/N", help="only share I of N, counting from 0")

    parser = shared.add_cluster_command(commands, "neighbors", _neighbors, "show one point's neighbours")
    shared.add_result_argument(parser)
    parser.add_argument("point", type=int, metavar="POINT", help="the point's id")
    parser.add_argument("--json", action="store_true")

    parser = shared.add_cluster_command(
        commands,
        "verify",
        _verify,
        "check a result against brute force",
        "Checks that every id has one well-formed row, that the rows have the report's digest, that every "
        "neighbour exists, and that every score and reason follows from the lists. The top outliers and a fresh random "
        "sample must equal a NumPy brute force that shares no code with the search. A job's points and its result are "
        "read on the nodes, where they lie.",
    )
    parser.add_argument("what", nargs="+", metavar="JOB | INPUT OUT")
    parser.add_argument("--rows", type=int, default=1000, help="to sample (default: %(default)s)")
    parser.add_argument(
        "--top", type=int, default=5000, help="highest scores to compare too (default: %(default)s)"
    )
    parser.add_argument(
        "--quick",
        action="store_true",
        help="skip the check of every neighbour and every score, which takes temporary files",
    )
    parser.add_argument(
        "--here", action="store_true", help="fetch a job's files and scan them here, without Ray"
    )
    parser.add_argument("--k", type=int, help="of OUT, if it has no _report.json")
    parser.add_argument(
        "--queries", action="append", metavar="INPUT", help="those that `knn` was given, if any"
    )
    shared.add_input_options(parser)


def _slice(text: str) -> tuple[int, int]:
    number, _, count = text.partition("/")
    if not (number.isdecimal() and count.isdecimal()):
        raise argparse.ArgumentTypeError(f"{text!r} is no slice; write it as 7/400")
    return int(number), int(count)


def _result(arguments):
    from kestrel.cluster.storage.results import JobResult

    return JobResult(*shared.connect(arguments), arguments.job)


def _export(arguments) -> None:
    result = _result(arguments)
    result.export(arguments.out, slice=arguments.slice)
    share = "slice {}/{} of ".format(*arguments.slice) if arguments.slice else ""
    print(f"wrote {arguments.out}: {share}{len(result):,} points, digest {result.report['digest']}")


def _neighbors(arguments) -> None:
    row = shared.open_result(arguments).neighbors(arguments.point)
    if arguments.json:
        print(json.dumps({name: value for name, value in row._asdict().items() if value is not None}))
        return
    if row.score is not None:
        print(f"outlier score {row.score:.4g}")
    if row.neighbors:
        pairs = enumerate(zip(row.neighbors, row.distances, strict=True), 1)
        print_table(
            [{"rank": str(rank), "id": str(other), "distance": f"{far:.9g}"} for rank, (other, far) in pairs]
        )


def _verify(arguments) -> None:
    from kestrel.cli.progress import PassProgress
    from kestrel.errors import InputError
    from kestrel.verify.check import Effort

    if arguments.rows < 1:
        raise InputError(f"--rows is {arguments.rows}; sample at least one")
    if arguments.top < 0:
        raise InputError(f"--top is {arguments.top}; give 0 or more")
    effort = Effort(arguments.rows, arguments.top, arguments.quick)
    notes: list[str] = []
    with PassProgress() as progress:
        if len(arguments.what) == 1:
            verdict = _verify_job(arguments, effort, progress.show, progress.note)
        else:
            verdict = _verify_folder(arguments, effort, progress.show, notes.append)
    _print_verdict(verdict, arguments.quick)
    for note in notes:
        print(f"  {note}")


def _verify_folder(arguments, effort, show, note):
    from kestrel.io.lake import copies
    from kestrel.verify.folders import batch_count, check_folder, kept_names
    from kestrel.verify.rejected_rows import allowing_for_rejects

    (*paths, result), columns = arguments.what, (arguments.id_column, arguments.vector_column)
    with (
        copies.of_result(result) as out,
        copies.of_inputs(
            paths,
            columns,
            [] if arguments.queries else kept_names(out),
            kept_names(out),
            batch_count=batch_count(out),
        ) as inputs,
        copies.of_inputs(arguments.queries or [], columns, kept_names(out)) as queries,
    ):
        others = out, arguments.k, effort, columns, queries, arguments.trusted_order, show
        return allowing_for_rejects(lambda given: check_folder(given, *others), inputs, out, columns, note)


def _verify_job(arguments, effort, show, note):
    from kestrel.cluster import schema
    from kestrel.cluster.catalog import catalog
    from kestrel.cluster.verify import service, stored
    from kestrel.errors import InputError
    from kestrel.verify.check import Verdict

    (job,), (config, etcd) = arguments.what, shared.connect(arguments)
    if arguments.queries:
        raise InputError(f"job {job} has no queries; leave out --queries, or give INPUT OUT")
    with service.on_one_result(etcd, job):
        if arguments.k is not None and (k := catalog.committed(etcd, job)[1]["k"]) != arguments.k:
            raise InputError(f"--k is {arguments.k}, but job {job} has k = {k}; leave it out")
        # A reader may not start work on the nodes.
        if arguments.here or config.secrets.read_only:
            return stored.check_job_here(config, etcd, job, effort, show)
        answer = service.request(config, etcd, job, dataclasses.asdict(effort), show)
    for line in answer.get("timings", ()):
        note(line)
    return Verdict(**schema.split(Verdict, answer)[0])


def _checks_of_all_rows(verdict, quick: bool) -> list[str]:
    from kestrel.verify.pairs import PairsVerdict

    if isinstance(verdict, PairsVerdict):
        return [
            f"verified: each of {verdict.points:,} ids has one row of up to {verdict.k:,} neighbours within {verdict.radius}",
            f"the rows have the report's {verdict.pairs:,} pairs",
            "the input repeats no id, every neighbour exists"
            + ", and every pair is listed from both ends" * verdict.is_self_join,
        ]
    links = "the input repeats no id, every neighbour exists"
    links += ", and every score follows from the lists" * bool(verdict.scoring)
    return [
        f"verified: each of {verdict.points:,} ids has one row of {verdict.k} neighbours",
        "the rows have the report's digest"
        if verdict.has_digest
        else "not checked, for want of a report: the digest, and any scores",
        f"not checked, with --quick: that {links}" if quick else links,
    ]


def _print_verdict(verdict, quick: bool) -> None:
    from kestrel.verify.check import CONFIDENCE

    top = f", the {verdict.rows_top:,} with the highest scores among them" * bool(verdict.rows_top)
    lines = [*_checks_of_all_rows(verdict, quick), f"{verdict.rows_compared:,} rows equal brute force{top}"]
    if verdict.is_rounded:
        lines.append("the lists are those of the input rounded to float32, and not of its own values")
    if verdict.has_groups:
        lines.append("the report's groups of near-duplicates follow from the lists and the input")
    if verdict.groups_unchecked:
        lines.append(
            "not checked: the report's groups of near-duplicates; a full check with --here covers them"
        )
    if verdict.kept:
        lines.append(f"every row has the input's {', '.join(verdict.kept)}")
    if verdict.kept_unchecked:
        lines.append(
            f"not checked, for want of the input's files: the values of {', '.join(verdict.kept_unchecked)}; "
            "verify an export against those files"
        )
    if share := verdict.share_missed:
        lines.append(
            f"up to {100 * share:.2g}% of the lists ({round(share * verdict.points):,}) could be wrong and be "
            f"missed, at {CONFIDENCE:.0%} confidence; more --rows lowers that"
        )
    print(*lines, sep="\n  ")
