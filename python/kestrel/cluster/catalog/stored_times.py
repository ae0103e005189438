"""Whether a batch's kept times can be cast to a finer unit, which ends sooner. Only its files show that."""

from collections.abc import Callable, Iterable, Mapping

from kestrel.cluster.catalog.manifest import Batch
from kestrel.errors import DataLostError, InputError, NotFoundError


class StoredTimes:
    """Asks `kept_files` for a batch's files of kept columns once, however often an admission is tried."""

    def __init__(self, kept_files: Callable[[Batch], Iterable[bytes]]) -> None:
        self._kept_files = kept_files
        self._verdicts: dict[tuple[str, frozenset[tuple[str, str]]], bool] = {}

    def fit(self, batch: Batch, types: Mapping[str, str]) -> bool:
        """Does `Candidate.times_fit`."""
        if (question := (batch.folder, frozenset(types.items()))) not in self._verdicts:
            self._verdicts[question] = self._fit(batch, types)
        return self._verdicts[question]

    def _fit(self, batch: Batch, types: Mapping[str, str]) -> bool:
        from kestrel.io import drift  # It loads Arrow.

        try:
            for data in self._kept_files(batch):
                drift.file_in(data, types, f"batch {batch.name}")
        except InputError:
            return False
        except (NotFoundError, DataLostError):
            pass  # It has just been dropped, or its files are gone. No job reads it.
        return True
