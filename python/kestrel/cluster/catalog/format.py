"""The format of the catalog as a whole. `schema` says how single records may change within one format.

Format 1 is the oldest that opens. It has no `KEY`, and `migration` brings it to format 2, in which:

- every record has a checksum;
- every sealed folder has its `sealed` key, and every one that was given up since has its tombstone;
- the pin of every job that may still run has the job's k, and a fingerprint of its batches.
"""

from typing import NamedTuple

from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd import Clause, Etcd, Put

KEY = "format"
OLDEST, CURRENT = 1, 2


class Format(NamedTuple):
    """What a catalog's `KEY` says."""

    version: int = OLDEST
    #: How many steps of the migration to the next version have ended.
    steps_done: int = 0

    @classmethod
    def read(cls, etcd: Etcd) -> "Format":
        """Raises `ConfigError` if a newer release has migrated the catalog."""
        entry = etcd.get(KEY)
        found = cls(entry.value["version"], entry.value["steps_done"]) if entry else cls()
        if found.version > CURRENT:
            raise ConfigError(
                f"the catalog has format {found.version}, and this Kestrel reads formats {OLDEST} to {CURRENT}: "
                "install the version that the cluster runs"
            )
        return found

    def put(self) -> Clause:
        """The write of `KEY`."""
        return Put(KEY, self._asdict())
