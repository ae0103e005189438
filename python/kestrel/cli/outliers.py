"""`kestrel outliers`: the points with the highest scores, and the groups of near-duplicates."""

import contextlib
import sys

from kestrel.cli import arguments as shared
from kestrel.cli.table import print_table

_NEIGHBOURS_SHOWN = 3
_GROUPS_SHOWN = 10


def register(commands) -> None:
    parser = shared.add_cluster_command(
        commands,
        "outliers",
        run,
        "list the points with the highest outlier scores",
        "Needs a job run with --scores. Prints a table on a terminal, and CSV when piped. Large groups of "
        "near-duplicates score as ordinary, and are reported apart, on stderr.",
    )
    shared.add_result_argument(parser)
    parser.add_argument("--top", type=int, default=5000, metavar="N", help="default: %(default)s")
    parser.add_argument(
        "--format", choices=["table", "csv", "parquet"], help="default: by where the output goes"
    )
    parser.add_argument("--output", metavar="FILE", help="write here; a name ending in .parquet gets Parquet")
    parser.add_argument("--quiet", action="store_true", help="leave out the groups")


def run(arguments) -> None:
    result = shared.open_result(arguments)
    found = result.outliers(arguments.top)
    form = arguments.format or _default_format(arguments.output)
    if not arguments.quiet:
        _print_groups(result.report["duplicate_groups"])
    with contextlib.ExitStack() as stack:
        if arguments.output:
            stack.enter_context(contextlib.redirect_stdout(stack.enter_context(open(arguments.output, "w"))))
        {"table": _print_table, "csv": _print_csv, "parquet": _print_parquet}[form](found)
        sys.stdout.flush()


def _default_format(output: str | None) -> str:
    if output:
        return "parquet" if output.endswith(".parquet") else "csv"
    return "table" if sys.stdout.isatty() else "csv"


def _rows(found):
    """NumPy prints a float32 with just the digits that it has."""
    numbers = (found[name].to_numpy() for name in ("id", "score", "reason", "k_distance"))
    return zip(*numbers, found["neighbors"].to_pylist(), strict=True)


def _print_csv(found) -> None:
    print("id,score,reason,k_distance,neighbors")
    for point, score, reason, reach, neighbors in _rows(found):
        print(point, score, reason, reach, " ".join(map(str, neighbors)), sep=",")


def _print_table(found) -> None:
    def some(neighbors: list[int]) -> str:
        return " ".join(map(str, neighbors[:_NEIGHBOURS_SHOWN])) + " ..." * (
            len(neighbors) > _NEIGHBOURS_SHOWN
        )

    print_table(
        [
            {
                "id": str(point),
                "score": f"{score:.4g}",
                "reason": reason,
                "k-distance": f"{reach:.4g}",
                "neighbours": some(neighbors),
            }
            for point, score, reason, reach, neighbors in _rows(found)
        ]
    )


def _print_parquet(found) -> None:
    import pyarrow.parquet as pq

    pq.write_table(found, sys.stdout.buffer)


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
        lines.append(f"  and {len(rest)} smaller ones, under `duplicate_groups` in the job's report")
    print("\n".join(lines), file=sys.stderr)
