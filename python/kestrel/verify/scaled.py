"""A result whose scores were computed on scaled points, since float32 could not hold their own distances."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from kestrel.errors import WrongResultError
from kestrel.verify import nearest
from kestrel.verify.scans import Claims, Piece, points_of, result_rows


@dataclass
class _Points:
    """All the scaled points, by ascending id. Only points in memory are ever scaled, so they fit there."""

    ids: np.ndarray
    vectors: np.ndarray
    rows: int

    def batches(self) -> Iterator[pa.RecordBatch]:
        yield pa.record_batch({"id": self.ids, "vector": _lists(self.vectors)})

    def at(self, ids: np.ndarray) -> np.ndarray:
        places = np.searchsorted(self.ids, ids).clip(max=self.rows - 1)
        if len(absent := ids[self.ids[places] != ids]):
            raise WrongResultError(f"a list has id {absent[0]}, which is not in the input")
        return np.asarray(self.vectors[places])


@dataclass
class _Rows:
    """A piece of the result, with the distances that its lists have among the scaled points."""

    piece: Piece
    points: _Points
    k: int
    rows: int

    def batches(self) -> Iterator[pa.RecordBatch]:
        for batch, rows in zip(self.piece.batches(), result_rows(self.piece, self.k, False), strict=True):
            own = self.points.at(rows.ids)
            squared = [nearest.squared_distances(own, self.points.at(ids)) for ids in rows.neighbors.T]
            distances = nearest.reported(np.column_stack(squared), "euclidean")
            yield batch.set_column(2, "distances", _lists(distances))


def as_scored(
    inputs: Sequence[Piece], results: Sequence[Piece], claims: Claims
) -> tuple[Sequence[Piece], Sequence[Piece]]:
    """The input and the result as they were when the scores were computed. `claims.k` must be the length of the lists."""
    if not claims.scale_exponent or not claims.k:
        return inputs, results
    batches = (batch for piece in inputs if piece.rows for batch in points_of(piece))
    ids, vectors = map(np.concatenate, zip(*batches, strict=True))
    order = np.argsort(ids)
    points = _Points(ids[order], np.ldexp(vectors[order], claims.scale_exponent, dtype=np.float64), len(ids))
    return [points], [_Rows(piece, points, claims.k, piece.rows) for piece in results]


def _lists(matrix: np.ndarray) -> pa.Array:
    return pa.FixedSizeListArray.from_arrays(matrix.reshape(-1), matrix.shape[1])
