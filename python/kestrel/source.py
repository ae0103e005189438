"""An opened input: its points, and the columns to keep beside them."""

import os
from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

from kestrel._native import Input

if TYPE_CHECKING:
    from kestrel.kept import KeptColumns


class Source(NamedTuple):
    points: Input
    kept: "KeptColumns | None" = None
    #: Whether it is a table without integer ids, whose rows were numbered from 0 in their place.
    is_numbered: bool = False

    @property
    def remark(self) -> str | None:
        """What a user should be told of its ids."""
        if not self.is_numbered:
            return None
        key = self.kept and self.kept.key
        return "the input has no integer ids, so its rows are numbered" + (
            f"; its key is kept as {key}" if key else ""
        )


def open_files(
    paths: Sequence[str | os.PathLike],
    id_column: str,
    vector_column: str,
    round_float64: bool,
    metric: str,
    keep: Sequence[str],
    first_id: int = 0,
) -> Source:
    """Loads Arrow only if there are columns to keep."""
    points = Input.open(paths, id_column, vector_column, round_float64, first_id, metric)
    kept = None
    if points.has_key or set(keep) - {"id"}:
        from kestrel.kept import KeptColumns

        kept = KeptColumns.of_files(points, id_column, keep)
    return Source(points, kept, points.is_numbered and not first_id)
