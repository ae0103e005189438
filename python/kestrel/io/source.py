"""An opened input: its points, and the columns to keep beside them."""

import os
from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

from kestrel._native import Input

if TYPE_CHECKING:
    from kestrel.io.kept import KeptColumns


class Reading(NamedTuple):
    """How files become points, wherever they are read. The fields are the options of the same names."""

    id_column: str = "id"
    vector_column: str = "vector"
    round_float64: bool = False
    metric: str = "euclidean"


class Source(NamedTuple):
    """An opened input. `kept` is None if it has no columns to keep."""

    points: Input
    kept: "KeptColumns | None" = None
    #: Whether it is a table without integer ids, whose rows were numbered from 0 in their place.
    is_numbered: bool = False

    @property
    def remark(self) -> str | None:
        """What a user should be told of its ids."""
        return remark_on_numbering(self.kept) if self.is_numbered else None


def remark_on_numbering(kept: "KeptColumns | None") -> str:
    """What a user is told of a table whose rows are numbered."""
    key = f"; its key is kept as {kept.key}" if kept and kept.key else ""
    return f"the input has no integer ids, so its rows are numbered{key}"


def open_files(
    paths: Sequence[str | os.PathLike], reading: Reading, keep: Sequence[str] = (), first_id: int = 0
) -> Source:
    """Opens local files and folders. It loads Arrow only if there are columns to keep."""
    id_column, vector_column, round_float64, metric = reading
    points = Input.open(paths, id_column, vector_column, round_float64, first_id, metric)
    kept = None
    if points.has_key or set(keep) - {"id"}:
        from kestrel.io.kept import KeptColumns

        kept = KeptColumns.of_files(points, id_column, keep)
    return Source(points, kept, points.is_numbered and not first_id)
