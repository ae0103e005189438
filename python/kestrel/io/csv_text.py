"""Splits a CSV file into its names and its cells, which stay text."""

import csv
import itertools
import re
import tempfile
from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import InputError

#: What programs write for a number that is absent.
MISSING = r"(?i)^(#?n/?a|null|\\N)$"
#: In the order in which a header is searched for them. A comma is the likeliest to be part of a name.
_SEPARATORS = "\t;,|"
#: A cell that shows its line to be a row: a number, the start of a vector, or the lack of a number.
_VALUE = re.compile(rf"{MISSING}|[-+]?([.,]?\d[\d.,]*(e[-+]?\d+)?|nan|inf)\]*$|\[[\[\s]*[-+.\d]")
#: The names are looked for in so many lines.
_HEAD_LINES = 100
_BLOCK_BYTES = 2 << 20
_CELL_BYTES_MAX = 16 << 20


def split(path: str, lines: Iterator[str]) -> tuple[str, pa.Table, pa.ChunkedArray]:
    """The separator, the trimmed cells under their names, and the line of each row. An empty cell is null.

    The cells are mapped from a temporary file, so they need not fit in memory.
    """
    csv.field_size_limit(max(csv.field_size_limit(), _CELL_BYTES_MAX))
    head = list(itertools.islice(lines, _HEAD_LINES))
    skipped, separator = _find_header(head)
    records = _records(path, itertools.chain(head[skipped:], lines), separator, skipped)
    names = [name.strip() for name in next(records, (0, []))[1]]
    if all(_VALUE.match(name) for name in names if name):
        raise InputError(f"{path} has no names in its first line; begin it with a name for each column")

    def blocks() -> Iterator[tuple[list[int], list[str]]]:
        numbers, cells, size = [], [], 0
        for number, row in records:
            if len(row) != len(names) and any(map(str.strip, row)):
                raise InputError(
                    f"{path}: line {number} has {len(row)} cells, but line {skipped + 1} has {len(names)} names; "
                    f"remove any titles and notes, and put quotes around values that hold {separator!r}"
                )
            # Under a single name, a blank line is also how a missing value is written.
            if len(row) > 1 or len(names) == 1:
                numbers.append(number)
                cells += row if len(row) == len(names) else [""] * len(names)
                if (size := size + len("".join(row)) + len(names)) >= _BLOCK_BYTES:
                    yield numbers, cells
                    numbers, cells, size = [], [], 0
        yield numbers, cells

    schema = pa.schema([("line", pa.int64()), *((name, pa.string()) for name in names)])
    with tempfile.NamedTemporaryFile(prefix="kestrel-") as spool:
        with pa.ipc.new_stream(spool.name, schema) as writer:
            for numbers, cells in blocks():
                text = pc.utf8_trim_whitespace(pa.array(cells, pa.string()))
                text = pc.if_else(pc.equal(text, ""), None, text)
                columns = (text.take(np.arange(at, len(text), len(names))) for at in range(len(names)))
                writer.write_batch(pa.record_batch([numbers, *columns], schema))
        with pa.memory_map(spool.name) as mapped:
            table = pa.ipc.open_stream(mapped).read_all()
    if not any(names[1:]) and any(cells.null_count < len(cells) for cells in table.columns[2:]):
        raise InputError(f"{path} has one name over several columns; remove any title, and name each column")
    return separator, table.remove_column(0), table[0]


def _find_header(head: list[str]) -> tuple[int, str]:
    """How many lines lie above the names, and their separator. Of the lines above any value, the fullest has the names."""
    found, most = (0, ","), 0
    for at, line in enumerate(head):
        splits = {each: next(csv.reader([line], delimiter=each), []) for each in _SEPARATORS}
        separator, cells = max(splits.items(), key=lambda split: len(split[1]))
        filled = list(filter(None, map(str.strip, cells)))
        has_value = any(_VALUE.match(cell.strip()) for cell in [*cells, *splits[found[1]]])
        if len(filled) > most and not (has_value and most):
            found, most = (at, separator), len(filled)
        if has_value:
            break
    return found


def _records(
    path: str, lines: Iterable[str], separator: str, skipped: int
) -> Iterator[tuple[int, list[str]]]:
    """The cells of each record, after the number of its first line. Raises `InputError` for a stray quote."""
    # Two forms that a strict reader refuses have only one meaning: `"Al" ` is Al, and `"Big" Al` is just that.
    padded = re.compile(rf'(?<!")" +(?=[{separator}\r\n]|$)')
    literal = re.compile(rf'(?<![^{separator}])"[^"{separator}]+"[^"{separator}\r\n][^{separator}\r\n]*')
    quoted, last = lambda cell: '"' + cell[0].replace('"', '""') + '"', ""

    def mended() -> Iterator[str]:
        nonlocal last
        for last in lines:
            yield literal.sub(quoted, padded.sub('"', last)) if '" ' in last else last

    def values_among(cells: list[str]) -> list[bool]:
        return [bool(_VALUE.match(cell.strip())) for cell in cells]

    reader = csv.reader(mended(), delimiter=separator, skipinitialspace=True, strict=True)
    number = skipped + 1
    try:
        for row in reader:
            end = skipped + reader.line_num
            # Two stray quotes make one cell of the rows between them. Its last line then has the form of a whole row.
            if (
                end > number
                and any(form := values_among(row))
                and form == values_among(last.split(separator))
            ):
                raise csv.Error(f"it takes in the rows up to line {end}")
            yield number, row
            number = end + 1
    except csv.Error as error:
        raise InputError(
            f"{path}: line {number} opens a quote that does not end with its cell ({error}); "
            "put the whole cell in quotes, and double those inside it"
        ) from None
