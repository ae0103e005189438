"""An answer as CSV, in which a user's text stays text."""

from collections.abc import Iterator

import pyarrow as pa

from kestrel.core.text import as_cell, texts

_ROWS_AT_ONCE = 1 << 16


def csv_lines(found: pa.Table) -> Iterator[str]:
    """The header, and then many lines at a time, each without its last line end. `distances` are left out."""

    def cells(rows: pa.Table, name: str) -> list[str]:
        if name == "neighbors":
            return [" ".join(map(str, ids)) for ids in rows[name].to_pylist()]
        # A negative duration begins with a sign, but is nobody's own text.
        cell = str if pa.types.is_temporal(rows[name].type) else as_cell
        return [_csv_field(cell(text)) for text in texts(rows[name])]

    names = [name for name in found.column_names if name != "distances"]
    yield ",".join(_csv_field(as_cell(name)) for name in names)
    for start in range(0, len(found), _ROWS_AT_ONCE):
        columns = [cells(found.slice(start, _ROWS_AT_ONCE), name) for name in names]
        yield "\n".join(map(",".join, zip(*columns, strict=True)))


def _csv_field(text: str) -> str:
    """Quotes whatever any reader might take for the end of a row. The `csv` module may leave a carriage return bare."""
    is_plain = text.isprintable() and "," not in text and '"' not in text
    return text if is_plain else '"' + text.replace('"', '""') + '"'
