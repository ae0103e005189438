"""A table as a command writes it: in columns on a terminal, and otherwise as CSV or Parquet."""

from __future__ import annotations

import argparse
import contextlib
import io
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from kestrel.cli.table import print_table
from kestrel.core.files import write_for_user
from kestrel.core.result_format import REPORT_NAME
from kestrel.errors import InputError

if TYPE_CHECKING:
    import pyarrow as pa

_NEIGHBOURS_SHOWN = 3


def add_options(parser: argparse.ArgumentParser) -> None:
    """Adds the flags that `write` reads."""
    parser.add_argument(
        "--format", choices=["table", "csv", "parquet"], help="default: by where the output goes"
    )
    parser.add_argument("--output", metavar="FILE", help="write here; a name ending in .parquet gets Parquet")


def print_columns(found: pa.Table) -> None:
    """Prints a table for people, with short numbers and the first few neighbours."""
    from kestrel.core.text import printable, short_number, texts

    def some(neighbors: list[int]) -> str:
        more = " ..." if len(neighbors) > _NEIGHBOURS_SHOWN else ""
        return " ".join(map(str, neighbors[:_NEIGHBOURS_SHOWN])) + more

    columns = {}
    for name in found.column_names:
        if name in ("score", "k_distance"):
            columns[name.replace("_", "-")] = [
                "" if each is None else short_number(each) for each in found[name].to_pylist()
            ]
        elif name == "neighbors":
            columns["neighbours"] = list(map(some, found[name].to_pylist()))
        elif name != "distances":
            columns[name] = list(map(printable, texts(found[name])))
    if rows := [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]:
        print_table(rows)
    else:
        print("no point matches")


def write(
    arguments: argparse.Namespace, found: pa.Table, for_people: Callable[[pa.Table], None] = print_columns
) -> None:
    """Writes `found` where and how the flags say. A file appears whole or not at all."""
    path = Path(arguments.output or "")
    if path.suffix == ".parquet" and path.with_name(REPORT_NAME).exists():
        raise InputError(f"{path} would be taken for rows of the result in its folder; write it elsewhere")
    form, data = arguments.format or _default_format(arguments.output), io.BytesIO()
    with contextlib.redirect_stdout(io.TextIOWrapper(data) if arguments.output else sys.stdout) as out:
        {"table": for_people, "csv": _print_csv, "parquet": _print_parquet}[form](found)
        out.flush()
    if arguments.output:
        write_for_user(arguments.output, data.getvalue())


def _default_format(output: str | None) -> str:
    if output:
        return "parquet" if output.endswith(".parquet") else "csv"
    return "table" if sys.stdout.isatty() else "csv"


def _print_csv(found: pa.Table) -> None:
    from kestrel.core.csv_lines import csv_lines

    for lines in csv_lines(found):
        print(lines)


def _print_parquet(found: pa.Table) -> None:
    import pyarrow.parquet as pq

    pq.write_table(found, sys.stdout.buffer)
