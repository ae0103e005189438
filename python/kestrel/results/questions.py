"""What can be asked of a stored result with scores, wherever it lies."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from typing import TYPE_CHECKING, Any

from kestrel.core.floats import with_default_floats

if TYPE_CHECKING:
    import pyarrow as pa

    from kestrel.results.conditions import Where
    from kestrel.results.reader import RowReader


class Questions(ABC):
    """The methods that a job's result and a folder share. They import late, so that a look-up starts without NumPy."""

    @property
    @abstractmethod
    def rows(self) -> RowReader:
        """What the answers are read from."""

    def reading(self) -> AbstractContextManager[None]:
        """Surrounds each use of `rows`, so that a result which is replaced meanwhile can say so."""
        return nullcontext()

    @with_default_floats
    def outliers(
        self,
        top: int = 5000,
        *,
        where: Where = None,
        batch: str | Sequence[str] | None = None,
        by: str | None = None,
        exclude: Mapping[str, Any] | None = None,
        new_since: Questions | None = None,
    ) -> pa.Table:
        """The points with the highest scores, as `kestrel.outliers` gives them. `new_since` is an earlier result.

        `batch` is a name or a list of names, and leaves out the points of all other batches.
        Reads the scores, which are a fiftieth of the result, the kept columns, and then only the rows that win.
        """
        from kestrel.errors import InputError
        from kestrel.results import conditions, ranking

        if not isinstance(new_since, Questions | None):
            raise InputError(
                f"new_since is {new_since!r}; give an earlier result, such as cluster.result(job)"
            )
        with self.reading(), (self if new_since is None else new_since).reading():
            earlier = None if new_since is None else new_since.rows
            return ranking.rank(self.rows, top, conditions.reusable(where), batch, by, exclude, earlier)

    @with_default_floats
    def count_held(self, column: str, values: Iterable[Any], batch: str | Sequence[str] | None = None) -> int:
        """How many of these values of a column some point has, or with `batch`, some point of those batches."""
        from kestrel.results.exclusions import held
        from kestrel.results.ranking import batch_names, require_kept

        with self.reading():
            require_kept(self.rows, [column] * (column != "id"))
            if batch is None:
                return len(held(self.rows, column, list(values)))
            batches = batch_names(self.rows, [batch] if isinstance(batch, str) else list(batch))
            return len(held(self.rows, column, list(values), batches)) if batches else 0

    @with_default_floats
    def groups(self, members: int | None = None, *, by: str | None = None) -> pa.Table:
        """The groups of near-duplicates, or the points of one, as `kestrel.groups` gives them."""
        from kestrel.results.groups import groups

        with self.reading():
            return groups(self.rows, members, by)

    @with_default_floats
    def explain(self, where: Where, top: int = 3, *, batch: str | Sequence[str] | None = None) -> pa.Table:
        """The worst points that match, with their neighbours, as `kestrel.explain` gives them."""
        from kestrel.results.conditions import reusable
        from kestrel.results.explanation import explain

        with self.reading():
            return explain(self.rows, reusable(where), top, batch)

    @with_default_floats
    def score(self, new: Any, *, points: Any = None, keep: Any = (), **reading: Any) -> pa.Table:
        """Neighbours and scores for new points, as `kestrel.score` gives them. A job reads its `points` from its batches."""
        from kestrel.results.late_points import score

        with self.reading():
            return score(self.rows, new, points, keep, reading)
