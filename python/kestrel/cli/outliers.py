"""`kestrel outliers`: the points with the highest scores, and the groups of near-duplicates."""

import contextlib
import io
import sys

from kestrel.cli import arguments as shared
from kestrel.cli.table import print_table
from kestrel.core.files import write_for_user

_NEIGHBOURS_SHOWN = 3
_GROUPS_SHOWN = 10


def register(commands) -> None:
    """Adds `outliers` to the commands."""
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
    parser.add_argument(
        "--format", choices=["table", "csv", "parquet"], help="default: by where the output goes"
    )
    parser.add_argument("--output", metavar="FILE", help="write here; a name ending in .parquet gets Parquet")
    shared.add_ranking_options(parser)
    parser.add_argument("--quiet", action="store_true", help="leave out the groups")


def _run(arguments) -> None:
    result = shared.open_result(arguments)
    found = result.outliers(arguments.top, **shared.ranking(arguments))
    form = arguments.format or _default_format(arguments.output)
    if not arguments.quiet:
        _print_groups(result.report["duplicate_groups"])
    with contextlib.redirect_stdout(
        io.TextIOWrapper(io.BytesIO()) if arguments.output else sys.stdout
    ) as out:
        {"table": _print_table, "csv": _print_csv, "parquet": _print_parquet}[form](found)
        out.flush()
    if arguments.output:
        write_for_user(arguments.output, out.buffer.getvalue())


def _default_format(output: str | None) -> str:
    if output:
        return "parquet" if output.endswith(".parquet") else "csv"
    return "table" if sys.stdout.isatty() else "csv"


def _print_csv(found) -> None:
    from kestrel.core.text import texts

    columns = {name: texts(found[name]) for name in found.column_names[:-2]}
    columns["neighbors"] = (" ".join(map(str, ids)) for ids in found["neighbors"].to_pylist())
    for row in [columns, *zip(*columns.values(), strict=True)]:
        print(",".join(map(_csv_field, row)))


def _csv_field(text: str) -> str:
    """Quotes whatever any reader might take for the end of a row. The `csv` module may leave a carriage return bare."""
    is_plain = text.isprintable() and "," not in text and '"' not in text
    return text if is_plain else '"' + text.replace('"', '""') + '"'


def _print_table(found) -> None:
    from kestrel.core.text import printable, short_number, texts

    def some(neighbors: list[int]) -> str:
        more = " ..." if len(neighbors) > _NEIGHBOURS_SHOWN else ""
        return " ".join(map(str, neighbors[:_NEIGHBOURS_SHOWN])) + more

    columns = {name: map(printable, texts(found[name])) for name in found.column_names[:-3]}
    columns["score"], columns["k-distance"] = (
        map(short_number, found[name].to_pylist()) for name in ("score", "k_distance")
    )
    columns["neighbours"] = map(some, found["neighbors"].to_pylist())
    if rows := [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]:
        print_table(rows)
    else:
        print("no point matches")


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
