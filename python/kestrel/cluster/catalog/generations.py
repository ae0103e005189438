"""Which generation this catalog is, and which it has been. A founding begins one, and so does each restore."""

from typing import NamedTuple

from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.etcd import Clause, Entry, Etcd, Get, Put
from kestrel.cluster.etcd.members import DESIRED_MEMBERS

GETS = (Get(keys.GENERATIONS, prefix=True), Get(DESIRED_MEMBERS), *catalog.LastRestore.GETS)


class Generation(NamedTuple):
    """The life of a catalog from its founding or a restore until the next backup that was restored."""

    number: int
    #: Its own keys were created after this. 0 for a founding.
    revision: int

    def note(self) -> Clause:
        """The write that keeps it in the history. A restore replaces the other keys that tell of it."""
        return Put(f"{keys.GENERATIONS}{self.number}", self.revision)


def history_of(
    noted: list[Entry], roster: list[Entry], restored: list[Entry], set_back: list[Entry]
) -> list[Generation]:
    """From what `GETS` found, the present one last. A restore by an earlier release leaves out the one that it ended."""
    found = {Generation(int(entry.key.removeprefix(keys.GENERATIONS)), entry.value) for entry in noted}
    restore = catalog.LastRestore.of(restored, set_back)
    number = max([restore.generation, *(entry.value["generation"] for entry in roster)])
    return sorted(found | {Generation(number, restore.revision)} if number or not found else found)


def history(etcd: Etcd) -> list[Generation]:
    """Asks etcd."""
    return history_of(*catalog.read(etcd, list(GETS)).reads)
