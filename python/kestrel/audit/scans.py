"""The passes over one file. Each returns little, so that it can run where the file lies."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.audit import brute_force
from kestrel.errors import WrongResultError

RESULT_COLUMNS = ["id", "neighbors", "distances"]


class Piece(Protocol):
    """Some rows of the input, as (id, vector), or of the result, as (id, neighbors, distances)."""

    rows: int

    def batches(self) -> Iterator[pa.RecordBatch]: ...


class Rows(NamedTuple):
    ids: np.ndarray
    neighbors: np.ndarray
    distances: np.ndarray

    def take(self, index: np.ndarray) -> "Rows":
        return Rows(*(column[index] for column in self))

    @staticmethod
    def join(parts: list["Rows"]) -> "Rows":
        return Rows(*(np.concatenate(column) for column in zip(*parts, strict=True)))


@dataclass(frozen=True)
class Draw:
    """The random choices of one verification. They are made after the result was."""

    salt: int
    #: Rows whose id hashes below this share of the range are compared with brute force.
    sample_share: float
    #: Ids that hash below this share are gathered and compared one by one.
    listed_share: float
    #: How many of the rows with the farthest last neighbour are compared too.
    farthest_count: int

    def hashes(self, ids: np.ndarray, lane: int = 0) -> np.ndarray:
        """SplitMix64's finaliser: a bijection, so distinct ids never share a hash."""
        mixed = ids ^ np.uint64((self.salt >> 64 * lane) % 2**64)
        for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
            mixed = (mixed ^ mixed >> np.uint64(shift)) * np.uint64(factor)
        return mixed ^ mixed >> np.uint64(31)

    def below(self, hashes: np.ndarray, share: float) -> np.ndarray:
        return hashes <= np.uint64(min(int(share * 2**64), 2**64 - 1))


class Census(NamedTuple):
    """Enough of a multiset of ids to tell it from any other, but for a chance of about 2⁻¹²⁸."""

    count: int
    sums: np.ndarray
    listed: np.ndarray

    @staticmethod
    def of(ids: np.ndarray, draw: Draw) -> "Census":
        lanes = [draw.hashes(ids, lane) for lane in (0, 1)]
        sums = np.array([lane.sum() for lane in lanes], np.uint64)
        return Census(len(ids), sums, ids[draw.below(lanes[0], draw.listed_share)])

    @staticmethod
    def join(parts: list["Census"]) -> "Census":
        counts, sums, listed = zip(*parts, strict=True)
        return Census(sum(counts), np.sum(sums, axis=0, dtype=np.uint64), np.concatenate(listed))


def survey_result(piece: Piece, k: int, draw: Draw) -> tuple[Census, Rows, Rows]:
    """Checks the form of every row. Returns the ids' census, a random sample and the farthest rows."""
    censuses, drawn, far = [], [], []
    for batch in piece.batches():
        rows = Rows(_ids(batch), _matrix(batch, 1, k), _matrix(batch, 2, k))
        _check_form(rows)
        censuses.append(Census.of(rows.ids, draw))
        drawn.append(rows.take(draw.below(draw.hashes(rows.ids), draw.sample_share)))
        far.append(farthest(rows, draw.farthest_count))
    return Census.join(censuses), Rows.join(drawn), farthest(Rows.join(far), draw.farthest_count)


def survey_input(piece: Piece, wanted: np.ndarray, draw: Draw) -> tuple[Census, np.ndarray, np.ndarray]:
    """The ids' census, and the ids and vectors of the points in `wanted`."""
    censuses, ids_found, vectors_found = [], [], []
    for ids, vectors in _points(piece):
        censuses.append(Census.of(ids, draw))
        found = pc.is_in(pa.array(ids), pa.array(wanted)).to_numpy(zero_copy_only=False)
        ids_found.append(ids[found])
        vectors_found.append(vectors[found])
    return Census.join(censuses), np.concatenate(ids_found), np.concatenate(vectors_found)


def search_input(piece: Piece, queries: brute_force.Queries, k: int) -> brute_force.Pairs:
    return brute_force.nearest([brute_force.scan(queries, *points, k) for points in _points(piece)], k)


def farthest(rows: Rows, count: int) -> Rows:
    """Outliers search the widest, and are what the lists are wanted for."""
    reach = rows.distances.max(axis=1, initial=0)
    return rows.take(np.argpartition(reach, -count)[-count:]) if len(reach) > count else rows


def _check_form(rows: Rows) -> None:
    with_self = np.sort(np.column_stack([rows.ids, rows.neighbors]), axis=1)
    faults = {
        "lists itself, or a neighbour twice": with_self[:, 1:] == with_self[:, :-1],
        "has a distance that is negative or not a number": ~(rows.distances >= 0),
        "has distances out of order": rows.distances[:, 1:] < rows.distances[:, :-1],
    }
    for fault, cells in faults.items():
        if cells.any():
            raise WrongResultError(f"the row of id {rows.ids[cells.any(axis=1)][0]} {fault}")


def _points(piece: Piece) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    for batch in piece.batches():
        vectors = _matrix(batch, 1, len(batch.column(1)[0]))
        yield _ids(batch), vectors.astype(np.float32, copy=False)


def _ids(batch: pa.RecordBatch) -> np.ndarray:
    return batch.column(0).cast(pa.uint64()).to_numpy()


def _matrix(batch: pa.RecordBatch, index: int, width: int) -> np.ndarray:
    column = batch.column(index)
    values = column.flatten()
    odd = np.flatnonzero(pc.list_value_length(column).fill_null(-1).to_numpy() != width)
    if len(odd) or values.null_count:
        where = f"id {batch.column(0)[odd[0]]}" if len(odd) else "a row"
        raise WrongResultError(f"{where} does not have {width} {batch.schema.names[index]}")
    return values.to_numpy().reshape(len(column), width)
