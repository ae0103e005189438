"""The rows of its batches that a job left out, as repeats or for `--without`.

Its report lists the first `LISTED_MAX` repeats. If there are more, a file of the result has them all, as a compressed bitmap for
each file of a batch that has any. See journal/designs/any-number-of-repeats.md. A second such file has all the rows left
out of each file that `--without` touched.
"""

import base64
import hashlib
import json
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from kestrel.cluster.catalog.manifest import DurableFile, is_shard
from kestrel.results.id_arrays import as_bits

LISTED_MAX = 20_000


class Omission(NamedTuple):
    """The rows that were left out of one file, by their ids or else by their positions."""

    #: How many they are. It is 0 for a file of kept columns whose `ids` are those of its whole batch.
    rows: int
    ids: Sequence[int] = ()
    bitmap: str = ""

    @classmethod
    def of_mask(cls, is_left_out: np.ndarray) -> "Omission":
        """From a boolean for each row of the file."""
        bitmap = base64.b64encode(zlib.compress(np.packbits(is_left_out).tobytes())).decode()
        return cls(int(is_left_out.sum()), bitmap=bitmap)

    def mask(self) -> np.ndarray:
        """Undoes `of_mask`, but for up to seven more booleans, which are false."""
        return np.unpackbits(np.frombuffer(zlib.decompress(base64.b64decode(self.bitmap)), np.uint8)).view(
            bool
        )

    def covers(self, ids: np.ndarray, positions: np.ndarray | slice) -> np.ndarray:
        """Whether each of the rows with these ids, at these positions of the file, was left out."""
        return self.mask()[positions] if self.bitmap else np.isin(ids, as_bits(self.ids))


#: By the name of a batch, and then of a file.
Omissions = Mapping[str, Mapping[str, Omission]]


def encode(omissions: Omissions) -> bytes:
    """The file that the report names as `repeats_file` or `without_file`."""
    return json.dumps(omissions, sort_keys=True).encode()


def _decode(data: bytes) -> dict[tuple[str, str], Omission]:
    batches = json.loads(data).items()
    return {(batch, file): Omission(*fields) for batch, files in batches for file, fields in files.items()}


class LeftOut:
    """What a committed job left out."""

    def __init__(self, report: dict[str, Any], fetch: Callable[[str], bytes]) -> None:
        """`fetch` reads the result's file of that name."""
        self._of_files: dict[tuple[str, str], Omission] = {}
        self._ids: dict[str, list[int]] = defaultdict(list)
        self._listed = _decode(fetch(name)) if (name := report.get("without_file")) else {}
        if name := report.get("repeats_file"):
            self._of_files = _decode(fetch(name))
            return
        for note in report.get("repeats", ()):
            self._of_files[note["batch"], note["shard"]] = Omission(len(note["ids"]), note["ids"])
            self._ids[note["batch"]] += note["ids"]

    def of(self, batch: str, file: DurableFile) -> Omission | None:
        """None if the job has every row of this file of that batch."""
        if omission := self._listed.get((batch, file.name)):
            return omission
        if not is_shard(file) and batch in self._ids:
            return Omission(0, self._ids[batch])
        return self._of_files.get((batch, file.name))

    def counts(self, *, only_repeats: bool = True) -> Counter[str]:
        """How many rows of each batch they are."""
        counts = Counter[str]()
        for (batch, file), omission in (self._of_files | ({} if only_repeats else self._listed)).items():
            counts[batch] += omission.rows * is_shard(DurableFile(file, 0, "", 0, ()))
        return counts

    def digests(self) -> dict[str, str]:
        """For each batch that has repeats. Two jobs with the same digest for a batch found the same rows of it repeated."""
        files = defaultdict(list)
        for (batch, file), omission in sorted(self._of_files.items()):
            files[batch].append((file, omission))
        return {
            batch: hashlib.blake2b(json.dumps(own).encode(), digest_size=16).hexdigest()
            for batch, own in files.items()
        }
