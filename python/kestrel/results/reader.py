"""How the rows of a result are read, wherever they lie."""

from collections.abc import Iterator, Sequence
from typing import Any, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel.core.result_format import id_type_of

#: In place of a part's runs of members: each of its rows is a copy of its first neighbour, and in that point's group.
COPIES = np.zeros((0, 3), np.int64)


class Rankable(Protocol):
    """What the ranking needs of a result. Its rows lie in `part_count` parts, such as files."""

    report: dict[str, Any]
    #: What to call it in errors.
    name: str
    part_count: int
    #: Whether `kept` can tell the batches apart.
    has_batches: bool

    def scores_in(self, part: int) -> pa.Table:
        """The columns `score` and `reason`."""

    def ids_at(self, part: int, positions: np.ndarray) -> np.ndarray:
        """Positions ascend, here and below."""

    def rows_at(self, part: int, positions: np.ndarray) -> pa.Table:
        """The columns `id`, `neighbors` and `distances`."""

    def find(self, part: int, ids: np.ndarray) -> np.ndarray:
        """The positions of those of `ids` that are in this part."""

    def kept(self, names: Sequence[str], batch: str | None = None) -> Iterator[pa.Table]:
        """`id` and these kept columns, for every point of one batch or of all."""


class RowReader(Rankable, Protocol):
    """A stored result, which also knows the members of its groups."""

    def members_in(self, part: int) -> np.ndarray | None:
        """The part's `member_runs`."""

    def points(self) -> Iterator[pa.Table]:
        """`id` and `vector` of all the job's points. Raises `InputError` if it does not have them."""

    def notes_of(self, part: int) -> dict[bytes, bytes]:
        """The key-value metadata of the file that has the part's scores."""

    def first_neighbors(self, part: int) -> tuple[np.ndarray, np.ndarray]:
        """The id of each of the part's rows, and that of its first neighbour."""


def member_runs(footer: pq.FileMetaData) -> np.ndarray | None:
    """The first row, the length and the group of each run of a file's rows that are in one reported group.

    It may be `COPIES`, and is None if the file does not say. `crates/tables/src/write/scores.rs` writes them.
    """
    if (text := (footer.metadata or {}).get(b"kestrel.groups")) is None:
        return None
    return COPIES if text == b"copies" else np.fromstring(text, np.int64, sep=" ").reshape(-1, 3)


def first_neighbors_in(file: pq.ParquetFile, groups: Sequence[int]) -> tuple[np.ndarray, np.ndarray]:
    """Does `RowReader.first_neighbors` for these row groups, and decodes one at a time."""
    tables = (file.read_row_group(group, ["id", "neighbors"], use_threads=False) for group in groups)
    ids, firsts = zip(
        *((rows["id"].to_numpy(), pc.list_element(rows["neighbors"], 0).to_numpy()) for rows in tables),
        strict=True,
    )
    return np.concatenate(ids), np.concatenate(firsts)


def row_schema(report: dict[str, Any]) -> pa.Schema:
    """The columns of the result that `report` describes, without its scores."""
    ids = pa.type_for_alias(id_type_of(report))
    return pa.schema({"id": ids, "neighbors": pa.list_(ids), "distances": pa.list_(pa.float32())})


def kept_names(report: dict[str, Any]) -> list[str]:
    """The columns that were kept from the input."""
    return list(report.get("kept", ()))
