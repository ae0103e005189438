"""`kestrel outliers`, `groups`, `explain` and `score`: what can be asked of a result with scores."""

import sys

from kestrel.cli import arguments as shared
from kestrel.cli import output

_GROUPS_SHOWN = 10


def register(commands) -> None:
    """Adds those four to the commands."""
    parser = shared.add_cluster_command(
        commands,
        "outliers",
        _run,
        "list the points with the highest outlier scores",
        "Needs a job run with --scores. Prints a table on a terminal, and CSV when piped. Large groups of "
        "near-duplicates score as ordinary, and are reported apart, on stderr.",
    )
    shared.add_result_argument(parser)
    parser.add_argument("--top", type=int, default=5000, metavar="N", help="default: %(default)s")
    output.add_options(parser)
    shared.add_ranking_options(parser)
    parser.add_argument("--quiet", action="store_true", help="leave out the groups")

    parser = shared.add_cluster_command(
        commands,
        "groups",
        _groups,
        "list the groups of near-duplicates, and whose points they are",
        "Needs a job run with --scores. Groups are numbered from 1, largest first. Prints CSV when piped.",
    )
    shared.add_result_argument(parser)
    parser.add_argument("--members", type=int, metavar="GROUP", help="list the points of this group")
    parser.add_argument(
        "--by", metavar="COLUMN", help="count a group's points for each value of this kept column"
    )
    output.add_options(parser)

    parser = shared.add_cluster_command(
        commands,
        "explain",
        _explain,
        "show why a card is listed: its worst points, their measures and their neighbours",
        "Needs a job run with --scores. Prints CSV when piped, with a row for each point and for each of its neighbours.",
    )
    shared.add_result_argument(parser)
    add = parser.add_argument
    add("--where", action="append", required=True, metavar="CONDITION", help="such as card_id=4711, or id=42")
    add("--batch", action="append", metavar="NAME", help="only points of this batch; repeat it for more")
    add("--top", type=int, default=3, metavar="N", help="how many points (default: %(default)s)")
    output.add_options(parser)

    parser = shared.add_cluster_command(
        commands,
        "score",
        _score,
        "find the neighbours and scores of late points, without running a job again",
        "Each new point is searched for among the points of a job that was run with --scores, and ranked among them. "
        "The job's result does not change. Prints CSV when piped.",
    )
    shared.add_result_argument(parser)
    parser.add_argument("new", nargs="+", metavar="INPUT", help="the new points")
    parser.add_argument(
        "--points", action="append", metavar="INPUT", help="for a folder, the input that it was made from"
    )
    shared.add_input_options(parser)
    shared.add_keep_option(parser)
    output.add_options(parser)


def _run(arguments) -> None:
    result = shared.open_result(arguments)
    chosen = shared.ranking(arguments, result.report)
    found = result.outliers(arguments.top, **chosen)
    shared.print_matches(result, chosen)
    if not arguments.quiet:
        _print_groups(result.report["duplicate_groups"])
    if arguments.batch and not len(found):
        print(f"note: no point of batch {' or '.join(arguments.batch)} is listed", file=sys.stderr)
    output.write(arguments, found)


def _groups(arguments) -> None:
    output.write(arguments, shared.open_result(arguments).groups(arguments.members, by=arguments.by))


def _explain(arguments) -> None:
    found = shared.open_result(arguments).explain(arguments.where, arguments.top, batch=arguments.batch)
    output.write(arguments, found, _print_explanation)


def _score(arguments) -> None:
    names = "points", "keep", "id_column", "vector_column", "round_float64"
    options = {name: getattr(arguments, name) for name in names}
    output.write(arguments, shared.open_result(arguments).score(arguments.new, **options))


def _print_explanation(found) -> None:
    from kestrel.core.text import short_number
    from kestrel.report.findings import REASONS

    length = len(found) // len(found[0].unique())
    for start in range(0, len(found), length):
        rows = found.slice(start, length).remove_column(0)
        (point,) = rows.select(["id", "score", "reason"])[:1].to_pylist()
        print(
            "\n" * bool(start)
            + f"id {point['id']} scores {short_number(point['score'])}, as {REASONS[point['reason']]}"
        )
        own, *theirs = rows["k_distance"].to_pylist()
        if theirs and None not in theirs:
            print(
                f"its neighbours lie {short_number(rows[1][1].as_py())} to {short_number(own)} away, "
                f"and their own k-distances average {short_number(sum(theirs) / len(theirs))}"
            )
        output.print_columns(rows)


def _print_groups(groups: list[dict]) -> None:
    if not groups:
        return
    lines = ["Groups of near-duplicates, which their scores do not show:"]
    for group in groups[:_GROUPS_SHOWN]:
        likeness = f"nearly equal id {group['id']}, with k-distances up to {group['k_distance']:.2g}"
        lines.append(
            f"  {group['points']:,} points "
            + (likeness if group["k_distance"] else f"equal id {group['id']}")
        )
    if rest := groups[_GROUPS_SHOWN:]:
        lines.append(f"  and {len(rest)} smaller ones, which `kestrel groups` lists")
    print("\n".join(lines), file=sys.stderr)
