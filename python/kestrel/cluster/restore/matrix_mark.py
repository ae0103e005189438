"""The copy of an orphaned matrix is Parquet with ids. A mark in its footer tells that those only number the rows."""

import contextlib
import os

KEY = "kestrel.ids-number-the-rows"
#: The metadata ends a footer, and a matrix has few columns.
_TAIL_BYTES = 1 << 16


def is_marked(path: str) -> bool:
    """It does not parse the footer, since a plain ingest loads no Arrow."""
    with contextlib.suppress(OSError), open(path, "rb") as file:
        file.seek(max(0, os.fstat(file.fileno()).st_size - _TAIL_BYTES))
        return KEY.encode() in file.read()
    return False
