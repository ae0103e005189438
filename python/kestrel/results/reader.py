"""How the rows of a result are read, wherever they lie."""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel.core.result_format import id_type_of, wide_id_type
from kestrel.results.nearest import Nearest

#: In place of a part's runs of members: each of its rows is a copy of its first neighbour, and in that point's group.
COPIES = np.zeros((0, 3), np.int64)
#: The scores of this many whole parts are read at once. Those of a large region take about 70 MB meanwhile.
WHOLE_PARTS_AT_ONCE = 6


class Scores(NamedTuple):
    """Those of some rows of one part."""

    positions: np.ndarray
    values: np.ndarray
    #: Whether each reason is "local".
    is_local: np.ndarray

    @classmethod
    def none(cls) -> "Scores":
        """Those of no row."""
        return cls(np.zeros(0, np.intp), np.zeros(0, np.float32), np.zeros(0, bool))


class Among(NamedTuple):
    """The rows that have any of some values in one column."""

    column: str
    #: The values as uint64: integers as their bits, and text or bytes as their `keys.hashes`.
    numbers: np.ndarray
    is_hashed: bool = False


class Rankable(Protocol):
    """What the ranking needs of a result. Its rows lie in `part_count` parts, such as files."""

    report: dict[str, Any]
    #: What to call it in errors.
    name: str
    part_count: int
    #: Whether it has its batches: their vectors, and which of them each point came in.
    has_batches: bool
    #: How many parts to ask at once for a few of their rows.
    parts_at_once: int = WHOLE_PARTS_AT_ONCE

    def scores_in(self, part: int) -> pa.Table:
        """The columns `score` and `reason`."""

    def scores_at(self, part: int, positions: np.ndarray) -> Scores:
        """Positions ascend, here and below."""
        return _taken(self.scores_in(part), positions)

    def highest_scores(self, part: int, count: int, least: float) -> Scores:
        """The part's `count` highest, and all that tie with them, but none under `least`."""
        rows = self.scores_in(part)
        scores = rows["score"].to_numpy()
        if np.count_nonzero(scores >= least) > count:
            least = np.partition(scores, -count)[-count]
        return _taken(rows, np.flatnonzero(scores >= least))

    def with_listed_rows(self) -> "Rankable":
        """The same result, but that `kept` also gives the rows that `--without` left out, if it knows them."""
        return self

    def ids_at(self, part: int, positions: np.ndarray) -> np.ndarray:
        """The column `id`."""

    def rows_at(self, part: int, positions: np.ndarray) -> pa.Table:
        """The columns `id`, `neighbors` and `distances`."""

    def find(self, ids: np.ndarray) -> Iterator[tuple[int, np.ndarray]]:
        """Each part that has any of `ids`, with their positions in it."""

    def kept(
        self, names: Sequence[str], batches: Sequence[str] = (), among: Among | None = None
    ) -> Iterator[pa.Table]:
        """`id` and these kept columns, in at least one piece, for the points of `batches`, or of all if it is empty.

        Rows that are not `among` those wanted may be left out.
        """


class RowReader(Rankable, Protocol):
    """A stored result, which also knows the members of its groups."""

    def members_in(self, part: int) -> np.ndarray | None:
        """The part's `member_runs`."""

    def nearest(self, queries: np.ndarray, k: int) -> Nearest:
        """The first `k` of the job's points for each row of `queries`. It needs `has_batches`."""
        raise NotImplementedError

    def kept_near(self, names: Sequence[str], samples: Sequence[np.ndarray]) -> Iterator[pa.Table]:
        """As `kept`, for the points that lie about as near to one of these sets of ids as its own do. It may leave any out."""
        return iter(())

    def notes_of(self, part: int) -> dict[bytes, bytes]:
        """The key-value metadata of the file that has the part's scores."""

    def first_neighbors(self, part: int) -> tuple[np.ndarray, np.ndarray]:
        """The id of each of the part's rows, and that of its first neighbour."""


def with_typed_ids(result: Rankable, piece: pa.Table) -> pa.Table:
    """The piece with its first column, `id`, in 64 bits of the result's sign. A cluster stores every id as uint64."""
    return piece.set_column(0, "id", piece["id"].cast(wide_id_type(result.report), safe=False))


def scores_of(rows: pa.Table | pa.RecordBatch) -> tuple[np.ndarray, np.ndarray]:
    """Each row's score, and whether its reason is "local"."""
    return rows["score"].to_numpy(), np.asarray(pc.is_in(rows["reason"], pa.array(["local"])))


def _taken(rows: pa.Table, positions: np.ndarray) -> Scores:
    """Arrow's own `take` would first copy the whole table."""
    if not len(positions):
        return Scores.none()
    batches = rows.to_batches()
    starts = np.cumsum([0, *map(len, batches)])[:-1]
    runs = zip(batches, starts, np.split(positions, np.searchsorted(positions, starts[1:])), strict=True)
    taken = pa.Table.from_batches(batch.take(run - start) for batch, start, run in runs if len(run))
    return Scores(positions, *scores_of(taken))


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


def query_batches(report: dict[str, Any]) -> list[str]:
    """The batches whose points have rows in the result. Empty if all have."""
    return list(report.get("query_batches", ()))


def kept_names(report: dict[str, Any]) -> list[str]:
    """The columns that were kept from the input."""
    return list(report.get("kept", ()))
