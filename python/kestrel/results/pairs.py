"""The points within a radius, in memory."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray


@dataclass(frozen=True, eq=False)
class Pairs:
    """Each query's points within a radius, nearest first, with ties in the order of their ids.

    `found[i]` gives the neighbours and the distances of row `i`.

    Attributes
    ----------
    ids : ndarray of shape (n,)
        Of the queries, or without queries of the points, in the order of their rows.
    offsets : ndarray of shape (n + 1,), int64
        Row `i` has the entries from `offsets[i]` up to `offsets[i + 1]` of the next three.
    neighbors : ndarray of shape (pairs,)
        The points' ids.
    neighbor_rows : ndarray of shape (pairs,), int64
        Their places in `point_ids`.
    distances : ndarray of shape (pairs,), float32
    point_ids : ndarray
        The ids of all the points that were searched.
    kept : pyarrow.Table or None
        The columns that were kept, with a row for each of `ids`.
    """

    ids: NDArray[Any]
    offsets: NDArray[np.int64]
    neighbors: NDArray[Any]
    neighbor_rows: NDArray[np.int64] = field(repr=False)
    distances: NDArray[np.float32]
    point_ids: NDArray[Any] = field(repr=False)
    kept: pa.Table | None = field(repr=False)
    #: Whether the rows are the points themselves, each of which is left out of its own list.
    is_self_join: bool = field(repr=False)

    def __len__(self) -> int:
        return len(self.ids)

    def __getitem__(self, row: int) -> tuple[NDArray[Any], NDArray[np.float32]]:
        entries = slice(self.offsets[:-1][row], self.offsets[1:][row])
        return self.neighbors[entries], self.distances[entries]

    def to_arrow(self) -> pa.Table:
        """The columns that `kestrel knn --radius` writes, without a copy of the lists."""
        lists = {"neighbors": self.neighbors, "distances": self.distances}
        columns = {
            name: pa.LargeListArray.from_arrays(self.offsets, values) for name, values in lists.items()
        }
        if self.kept is not None:
            columns |= zip(self.kept.column_names, self.kept.columns, strict=True)
        return pa.table({"id": self.ids} | columns)

    def to_sparse(self) -> Any:
        """The distances as a SciPy CSR array, whose row `i` is `ids[i]` and whose column `j` is `point_ids[j]`.

        Zeros are stored. Without queries each row begins with the point itself, as scikit-learn's DBSCAN expects.
        """
        from scipy.sparse import csr_array

        distances, rows, offsets = self.distances, self.neighbor_rows, self.offsets
        if self.is_self_join:
            distances, rows = (
                np.insert(distances, offsets[:-1], 0),
                np.insert(rows, offsets[:-1], np.arange(len(self))),
            )
            offsets = offsets + np.arange(len(offsets))
        shape = len(self), len(self.point_ids)
        index_type = np.int32 if max(len(rows), *shape) < 2**31 else np.int64
        indices = (each.astype(index_type, copy=False) for each in (rows, offsets))
        return csr_array((distances, *indices), shape=shape, copy=not self.is_self_join)
