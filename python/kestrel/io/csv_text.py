"""Splits a CSV file into its names and its cells, which stay text."""

import csv
import itertools
import re
from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.core.scratch_folder import ScratchFolder
from kestrel.errors import InputError
from kestrel.io.columns import fold

#: What programs write for a number that is absent.
MISSING = r"(?i)^(#?n/?a|null|\\N)$"
#: In the order in which a header is searched for them. A comma is the likeliest to be part of a name.
_SEPARATORS = "\t;,|"
#: A cell that shows its line to be a row: a number, a boolean, the start of a vector, or the lack of a number.
_VALUE = re.compile(
    rf"{MISSING}|(true|false)$|[-+]?([.,]?\d[\d.,]*(e[-+]?\d+)?|nan|inf)\]*$|\[[\[\s]*[-+.\d]"
)
#: What else may stand in a number's place, and may also be a name.
_GAP = re.compile(r"\W+|none|nil|nat|unknown|missing|undefined|<na>|[-+]?infinity", re.IGNORECASE)
#: The names are looked for in so many lines.
_HEAD_LINES = 100
_BLOCK_BYTES = 2 << 20
#: Each column of a block costs some calls, so the blocks of a wide file are larger.
_COLUMN_BYTES_MIN = 2 << 10
_CELL_BYTES_MAX = 16 << 20
#: Two stray quotes make one valid cell of the rows between them. For each set of columns in which such a row would
#: have values, this has the first and the last line of a record that may hide one.
HiddenRows = dict[frozenset[int], tuple[int, int]]


def split(path: str, lines: Iterator[str]) -> tuple[str, pa.Table, pa.ChunkedArray, HiddenRows]:
    """The separator, the trimmed cells under their names, the line of each row, and the rows that quotes may hide.

    An empty cell is null. The cells are mapped from a temporary file, so they need not fit in memory.
    """
    csv.field_size_limit(max(csv.field_size_limit(), _CELL_BYTES_MAX))
    head = list(itertools.islice(lines, _HEAD_LINES))
    skipped, separator = _find_header(head)
    hidden: HiddenRows = {}
    records = _records(path, itertools.chain(head[skipped:], lines), separator, skipped, hidden)
    names = [name.strip() for name in next(records, (0, []))[1]]
    is_pandas_matrix = len(names) > 1 and names == ["", *map(str, range(len(names) - 1))]
    if all(_VALUE.match(name) for name in names if name) and not is_pandas_matrix:
        raise InputError(f"{path} has no names in its first line; begin it with a name for each column")

    folded, block_bytes = list(map(fold, names)), max(_BLOCK_BYTES, _COLUMN_BYTES_MIN * len(names))

    def blocks() -> Iterator[tuple[list[int], list[str]]]:
        numbers, cells, size = [], [], 0
        for number, row in records:
            if len(row) != len(names) and any(map(str.strip, row)):
                raise InputError(
                    f"{path}: line {number} has {len(row)} cells, but line {skipped + 1} has {len(names)} names; "
                    f"remove any titles and notes, and put quotes around values that hold {separator!r}"
                )
            # Names that are numbers would pass for a point.
            if row and fold(row[-1]) == folded[-1] and list(map(fold, row)) == folded:
                raise InputError(
                    f"{path}: line {number} has the names again, as if several files were joined; "
                    "give each as a file of its own, or remove that line"
                )
            # Under a single name, a blank line is also how a missing value is written.
            if len(row) > 1 or len(names) == 1:
                numbers.append(number)
                cells += row if len(row) == len(names) else [""] * len(names)
                if (size := size + len("".join(row)) + len(names)) >= block_bytes:
                    yield numbers, cells
                    numbers, cells, size = [], [], 0
        yield numbers, cells

    schema = pa.schema([("line", pa.int64()), *((name, pa.string()) for name in names)])
    with ScratchFolder() as folder:
        with pa.ipc.new_stream(spool := f"{folder}/cells", schema) as writer:
            for numbers, cells in blocks():
                text = pc.utf8_trim_whitespace(pa.array(cells, pa.string()))
                text = pc.if_else(pc.equal(text, ""), None, text)
                columns = (text.take(np.arange(at, len(text), len(names))) for at in range(len(names)))
                writer.write_batch(pa.record_batch([numbers, *columns], schema))
        with pa.memory_map(spool) as mapped:
            table = pa.ipc.open_stream(mapped).read_all()
    if not any(names[1:]) and any(cells.null_count < len(cells) for cells in table.columns[2:]):
        raise InputError(f"{path} has one name over several columns; remove any title, and name each column")
    return separator, table.remove_column(0), table[0], hidden


def refuse_row_as_names(path: str, names: Sequence[str]) -> None:
    """Raises `InputError` if half of these are values, since the others may be some words for a missing one.

    Beside words, consecutive numbers are names, such as years or those that pandas gives the columns of a matrix. But
    any other two may well be consecutive by chance.
    """
    values = list(filter(_VALUE.match, names))
    first = int(values[0]) if len(values) > 1 and values[0].isdecimal() else 0
    are_labels = values == [str(first + at) for at in range(len(values))]
    are_labels &= len(values) != 2 or first < 2 or 1900 <= first <= 2100
    if all(_VALUE.match(name) or _GAP.fullmatch(name) for name in names) or (
        2 * len(values) >= len(names) and not are_labels
    ):
        raise InputError(
            f"{path} may have no names in its first line, which holds {(values or names)[0]!r}; "
            "begin it with a name for each column, or list the features in --vector-column"
        )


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
    path: str, lines: Iterator[str], separator: str, skipped: int, hidden: HiddenRows
) -> Iterator[tuple[int, list[str]]]:
    """The cells of each record, after the number of its first line. Adds to `hidden`, and refuses an open quote."""
    taken: list[str] = []
    unread: list[str] = []  # The next line is the last.

    def noted() -> Iterator[str]:
        while (line := unread.pop() if unread else next(lines, None)) is not None:
            taken.append(line)
            yield line

    read = partial(csv.reader, delimiter=separator, skipinitialspace=True, strict=True)
    reader, number, width = read(noted()), skipped + 1, 0
    while True:
        try:
            row = next(reader, None)
            # In Spark's `"TV 55\", black"`, a strict reader finds one cell too many, and no fault.
            if row and len(row) > width > 0 and rf"\"{separator}" in taken[0]:
                raise csv.Error
        except csv.Error:
            # The record is read again, and may then end sooner, so all the lines that it took go back.
            unread.extend(reversed(taken))
            taken.clear()
            reader = read(noted())
            try:
                row = next(read(_mended(line, separator) for line in noted()))
            except csv.Error as error:
                raise stray_quote(path, number, str(error)) from None
        if row is None:
            return
        if len(taken) > 1:
            for places in _hidden_values(row, separator):
                hidden.setdefault(places, (number, number + len(taken) - 1))
        yield number, row
        number, width = number + len(taken), width or len(row)
        taken.clear()


def _mended(line: str, separator: str) -> str:
    r"""Respells three forms that a strict reader refuses, and that have one meaning: `"\"Al\""`, `"Al" ` and `"Big" Al`."""
    # Each pattern begins with its quote, since one that begins by looking behind is tried at every character.
    opening, end = f'"(?<![^{separator}]")', rf"(?=[{separator}\r\n]|$)"
    line = re.sub(
        rf'{opening}[^"\\]*(\\.[^"\\]*)+"{end}', lambda cell: cell[0][:-1].replace(r"\"", '""') + '"', line
    )
    line = re.sub(f'({opening}[^"]*(?:""[^"]*)*"|"(?<!"")) +{end}', r"\1", line)
    literal = rf'{opening}[^"{separator}]+"[^"{separator}\r\n][^{separator}\r\n]*'
    return re.sub(literal, lambda cell: '"' + cell[0].replace('"', '""') + '"', line)


def _hidden_values(row: list[str], separator: str) -> Iterator[frozenset[int]]:
    """Reads the lines inside each cell as rows. Gives the other columns in which each has a value or a gap."""
    for place, cell in enumerate(row):
        if separator not in cell or not ("\n" in cell or "\r" in cell):
            continue
        first, *middle, last = (line.split(separator) for line in cell.replace("\r", "\n").split("\n"))
        # The first line would be the end of one row, and the last the start of another.
        ends = [
            *enumerate(last[:-1][:place]),
            *zip(range(len(row) - 1, place, -1), first[:0:-1], strict=False),
        ]
        if len(last) <= place or len(first) < len(row) - place:
            ends = []
        for cells in ends, *(enumerate(line) for line in middle if len(line) == len(row)):
            others = {at: text.strip() for at, text in cells if at != place}
            if any(map(_VALUE.match, others.values())):
                yield frozenset(at for at, text in others.items() if not text or _VALUE.match(text))


def stray_quote(path: str, line: int, sign: str) -> InputError:
    """The refusal of a quote on this line, which `sign` shows to be stray."""
    return InputError(
        f"{path}: line {line} opens a quote that does not end with its cell ({sign}); "
        "put the whole cell in quotes, and double those inside it"
    )
