"""`kestrel.Index`: points that are arranged once, and searched many times."""

import contextlib
import numbers
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple, Self

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel import _native
from kestrel.api import index_file, query_scores
from kestrel.api.progress import of_search
from kestrel.api.radius import RadiusSearch, squared_limit
from kestrel.core.floats import with_default_floats
from kestrel.core.options import JobOptions
from kestrel.core.result_format import require_same_dim
from kestrel.errors import InputError
from kestrel.io import inputs
from kestrel.io.columns import refuse_counters
from kestrel.io.kept import joinable, types_of
from kestrel.io.source import Source, refuse_unused_option
from kestrel.results.id_arrays import type_holding
from kestrel.results.neighbors import Neighbors
from kestrel.results.pairs import Pairs
from kestrel.runtime import local

#: An index is saved in pieces of about this many values.
_PIECE_VALUES = 1 << 22


class Rows(NamedTuple):
    """What a search is for: queries, or the index's own points, which have no `input`."""

    input: _native.Input | None
    ids: NDArray[Any]
    kept: pa.Table | None

    @classmethod
    def of(cls, source: Source) -> Self:
        """Reads the ids and the kept columns of an opened input."""
        ids = np.frombuffer(source.points.ids(), np.uint64).astype(source.points.id_type, copy=False)
        kept = source.kept and pa.concat_tables(map(joinable, source.kept.pieces())).drop_columns("id")
        return cls(source.points.unrounded(), ids, kept)


class Index:
    """An exact index of points that fit in memory. It has its own copy of them, and threads may share it.

    The parameters are those of `kestrel.knn`. The names of columns and `round_float64` also apply to all queries.

    Attributes
    ----------
    ids : ndarray of shape (n,)
        In the order of the points' rows.
    kept : pyarrow.Table or None
        The points' keys and kept columns, with a row for each of `ids`.
    dim : int
    metric : str

    Examples
    --------
    >>> import kestrel
    >>> index = kestrel.Index([[0, 0], [3, 4], [3, 5], [9, 9]])
    >>> index.search([[3, 3]], k=2).neighbors
    array([[1, 2]], dtype=uint64)
    >>> index.within([[0, 0]], radius=5)[0]
    (array([0, 1], dtype=uint64), array([0., 5.], dtype=float32))
    """

    @with_default_floats
    def __init__(
        self,
        points: Any,
        *,
        metric: str = "euclidean",
        ids: Any = None,
        id_column: str | None = "id",
        vector_column: str | Sequence[str] = "vector",
        round_float64: bool = False,
        keep: Any = (),
        threads: int | None = None,
    ) -> None:
        names = vector_column if isinstance(vector_column, str) else list(map(str, vector_column))
        reading = {
            "id_column": id_column,
            "vector_column": names,
            "round_float64": bool(round_float64),
            "metric": metric,
        }
        with inputs.opened(points, ids, keep=keep, **reading) as source:
            refuse_counters(source.counters)
            self._build(Rows.of(source), {"reading": reading, "features": source.features}, threads)
            self._settings |= {"unused_option": source.unused_option} if source.unused_option else {}
            source.points.check_unchanged()

    def _build(self, points: Rows, settings: dict[str, Any], threads: int | None) -> None:
        assert points.input
        self.ids, self.kept, self.dim = points.ids, points.kept, points.input.dim
        self.ids.flags.writeable = False
        self.metric: str = settings["reading"]["metric"]
        self._settings, self._threads = settings, local.thread_count(threads)
        ranks = _ranks(self.ids)
        self._id_range = np.array([self.ids.min(), self.ids.max()])
        self._are_ids_rows = ranks is None and self._id_range.tolist() == [0, len(self) - 1]
        self._engine = _native.Index(points.input, self._threads, self.metric == "cosine", ranks)
        #: Those for the last k with which queries were given the score "lof".
        self._densities: dict[int, query_scores.Densities] = {}

    def __len__(self) -> int:
        return len(self.ids)

    def __repr__(self) -> str:
        return f"<kestrel.Index of {len(self):,} points, dim={self.dim}, metric={self.metric!r}>"

    @with_default_floats
    def search(
        self,
        queries: Any = None,
        k: int = 20,
        *,
        query_ids: Any = None,
        keep: Any = (),
        scores: bool | str = False,
        progress: bool = False,
    ) -> Neighbors:
        """Finds each query's `min(k, n)` nearest points, or without queries, each point's nearest others.

        The lists are those of `kestrel.knn`. Queries can have the `scores` "k-distance" or "lof".
        For "lof", the first search with each `k` also finds the points' own neighbours.
        """
        if scores and queries is None:
            raise InputError("an index scores only queries; for the points' own scores, use kestrel.knn")
        with self._opened(queries, query_ids, keep) as asked:
            return self.search_rows(asked, JobOptions(k).k, query_scores.scoring(scores), progress)

    def search_rows(self, asked: Rows, k: int, scoring: str | None, progress: bool) -> Neighbors:
        """`search`, for rows that are already open.

        :meta private:
        """
        is_own = asked.input is None
        k = min(k, len(self) - is_own)
        if scoring == "lof" and k == len(self):
            raise InputError(f"lof needs more points than k, and there are {len(self)}; lower k")
        with of_search(progress) as observe:
            rows, distances = self._nearest(asked, k, np.float64 if scoring else np.float32, observe)
        report: dict[str, Any] = {
            "points": len(self),
            "dim": self.dim,
            "k": k,
            "metric": self.metric,
            "scores": scoring,
        }
        report |= {} if is_own else {"queries": len(asked.ids)}
        report |= {} if asked.kept is None else {"kept": types_of(asked.kept.schema)}
        values = is_local = None
        if scoring:
            values = query_scores.score(scoring, (rows, distances), lambda: self._densities_for(k, progress))
            report["duplicate_groups"] = []
            is_local = np.full(len(rows), scoring == "lof")
        id_type = type_holding(self._id_range, asked.ids)
        neighbors = rows.view(np.uint64) if self._are_ids_rows else self.ids[rows]
        with np.errstate(over="ignore"):
            lists = neighbors.astype(id_type, copy=False), distances.astype(np.float32, copy=False)
        ids, point_ids = asked.ids.astype(id_type, copy=False), None if is_own else self.ids
        return Neighbors(ids, *lists, report, values, is_local, point_ids=point_ids, kept=asked.kept)

    @with_default_floats
    def within(
        self,
        queries: Any = None,
        radius: float | None = None,
        *,
        query_ids: Any = None,
        keep: Any = (),
        memory: int | str | None = None,
        progress: bool = False,
    ) -> Pairs:
        """Finds every point within `radius` of each query, or without queries, of each other point.

        A point counts if its distance, before that is rounded to float32, is at most `radius`.

        Raises
        ------
        kestrel.errors.InputError
            If the pairs, at 28 bytes each, need more than `memory`: by default, half of the machine's.
            The message has their number. A sample of the queries usually shows this before the search.
        """
        with self._opened(queries, query_ids, keep) as asked, of_search(progress) as observe:
            return self.radius_search(asked, radius).whole(local.memory_bytes(memory), observe)

    @with_default_floats
    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes the points, their ids and kept columns, and the settings to one file, which replaces any at `path`."""
        index_file.write(Path(path), self._settings, self._pieces())

    @classmethod
    @with_default_floats
    def load(cls, path: str | os.PathLike[str], *, threads: int | None = None) -> Self:
        """The index that was saved at `path`. Raises `InputError` if the file is damaged, or from a later release."""
        return cls._of_table(*index_file.read(Path(path)), threads)

    def __reduce__(self) -> tuple[Any, ...]:
        return self._of_table, (self._settings, pa.concat_tables(self._pieces()), self._threads)

    @classmethod
    @with_default_floats
    def _of_table(cls, settings: dict[str, Any], table: pa.Table, threads: int | None) -> Self:
        # For cosine these are unit vectors already. Dividing them by their norms again could change them.
        points = inputs.from_memory(table.select([1])).unrounded()
        kept = table.select(range(2, table.num_columns))
        # Taking the rows copies them, so that the file's bytes can be freed.
        rows = Rows(
            points,
            table["id"].to_numpy().copy(),
            kept.take(np.arange(len(kept))) if kept.num_columns else None,
        )
        index = cls.__new__(cls)
        index._build(rows, settings, threads)
        return index

    @classmethod
    def of_source(cls, source: Source, threads: int | None) -> Self:
        """An index of points that are already open.

        :meta private:
        """
        index = cls.__new__(cls)
        index._build(
            Rows.of(source),
            {"reading": {"metric": source.points.metric}, "features": source.features},
            threads,
        )
        source.points.check_unchanged()
        return index

    def radius_search(self, asked: Rows, radius: float | None) -> RadiusSearch:
        """A search that has not begun.

        :meta private:
        """
        type_holding(self._id_range, asked.ids)
        return RadiusSearch(self._engine, self.ids, *asked, squared_limit(radius, self.metric), self._threads)

    def queries_of(self, source: Source) -> Rows:
        """An opened input, checked against the points and with its features in their order.

        :meta private:
        """
        source = source.matched_to(self._settings["features"], "`points`", "`queries`")
        require_same_dim(source.points.dim, self.dim)
        asked = Rows.of(source)
        _ranks(asked.ids)
        return asked

    def _pieces(self) -> Iterator[pa.Table]:
        step = max(1, _PIECE_VALUES // self.dim)
        for start in range(0, len(self), step):
            stop = min(start + step, len(self))
            values = np.frombuffer(self._engine.vectors(start, stop), self._engine.dtype)
            vectors = pa.FixedSizeListArray.from_arrays(values, self.dim)
            kept = pa.table({}) if self.kept is None else self.kept[start:stop]
            yield pa.table(
                [self.ids[start:stop], vectors, *kept.columns], ["id", "vector", *kept.column_names]
            )

    @contextlib.contextmanager
    def _opened(self, queries: Any, ids: Any, keep: Any) -> Iterator[Rows]:
        # Names of columns beside a matrix may be meant for the queries.
        own = SimpleNamespace(unused_option=self._settings.get("unused_option"))
        if queries is None:
            if ids is not None or len(keep):
                raise InputError("query_ids and keep are for queries; give some, or leave those out")
            refuse_unused_option(own)
            yield Rows(None, self.ids, self.kept)
            return
        if isinstance(queries, numbers.Real):
            raise InputError(
                f"the queries are {queries}; for the points' own lists, give k or radius by name"
            )
        # A column that the points keep is none of their features, and so none of the queries' either.
        kept = () if self.kept is None else self.kept.column_names
        others = [name for name in kept if name not in self._settings["features"]]
        with inputs.opened(queries, ids, keep=keep, leave_out=others, **self._settings["reading"]) as source:
            refuse_unused_option(own, source)
            yield self.queries_of(source)
            source.points.check_unchanged()

    def _nearest(
        self, asked: Rows, k: int, dtype: type[np.floating], observe: Callable[[int], None] | None
    ) -> query_scores.Lists:
        rows, distances = np.empty((len(asked.ids), k), np.int64), np.empty((len(asked.ids), k), dtype)
        if k:
            self._engine.nearest(asked.input, k, rows, distances, self._threads, observe=observe)
        return rows, distances

    def _densities_for(self, k: int, progress: bool) -> query_scores.Densities:
        if (densities := self._densities.get(k)) is None:
            with of_search(progress) as observe:
                densities = query_scores.Densities(
                    self._nearest(Rows(None, self.ids, None), k, np.float64, observe)
                )
            self._densities = {k: densities}
        return densities


def _ranks(ids: NDArray[Any]) -> NDArray[np.uint32] | None:
    """Each id's place in ascending order, or None if they are in that order. Raises `InputError` if one repeats."""
    if (ids[1:] > ids[:-1]).all():
        return None
    order = np.argsort(ids)
    if len(repeats := np.flatnonzero(np.diff(ids[order]) == 0)):
        first, second = np.flatnonzero(ids == ids[order[repeats[0]]])[:2]
        raise InputError(f"row {second} repeats id {ids[first]}, from row {first}; give each row its own id")
    ranks = np.empty(len(ids), np.uint32)
    ranks[order] = np.arange(len(ids))
    return ranks
