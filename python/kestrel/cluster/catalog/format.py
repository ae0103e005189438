"""The format of the catalog as a whole. `schema` says how other formats are kept out.

Format 1 is the oldest that opens. It has no `KEY`, and `migration` brings it to format 2, in which:

- every record has a checksum;
- every sealed folder has its `sealed` key, and every one that was given up since has its tombstone;
- the pin of every job that may still run has the job's k, and a fingerprint of its batches.

Format 3 has no summary of a dataset that an earlier release wrote. Its jobs keep their lists in files.
"""

from typing import NamedTuple

from kestrel.cluster import schema
from kestrel.cluster.etcd import Clause, Etcd, Put

KEY = schema.FORMAT_KEY
OLDEST, CURRENT = 1, schema.FORMAT


class Format(NamedTuple):
    """What a catalog's `KEY` says."""

    version: int = OLDEST
    #: How many steps of the migration to the next version have ended.
    steps_done: int = 0

    @classmethod
    def read(cls, etcd: Etcd) -> "Format":
        """Raises `ConfigError` if a newer release has migrated the catalog."""
        entry = etcd.get(KEY)
        return cls(entry.value["version"], entry.value["steps_done"]) if entry else cls()

    def put(self) -> Clause:
        """The write of `KEY`."""
        return Put(KEY, self._asdict())
