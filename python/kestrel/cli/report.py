"""`kestrel report`: one page about a finished job."""

import sys
from pathlib import Path

from kestrel.cli import arguments as shared
from kestrel.core.files import write_for_user


def register(commands) -> None:
    """Adds `report` to the commands."""
    parser = shared.add_cluster_command(
        commands,
        "report",
        _run,
        "write an HTML page about a finished job",
        "The page shows any groups of near-duplicates and top outliers, and then each node's tasks and faults. "
        "It is one file, with no scripts, and loads nothing.",
    )
    shared.add_result_argument(parser)
    shared.add_ranking_options(parser)
    parser.add_argument("-o", "--output", metavar="FILE", help="or - for stdout (default: ID.html)")


def _run(arguments) -> None:
    from kestrel.report import render

    result, name = shared.open_result(arguments), Path(arguments.source).absolute().name
    chosen = shared.ranking(arguments, result.report)
    with result.reading():
        page = render(result, name, chosen).encode(errors="replace")
    shared.print_matches(result, chosen)
    if arguments.output == "-":
        sys.stdout.buffer.write(page)
        return
    path = Path(arguments.output or f"{name}.html")
    write_for_user(path, page)
    print(f"wrote {path}")
