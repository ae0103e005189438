"""The names of a dataset's features, by which each new batch is put in order.

Each batch's record has them, and so does its label, so they return with any batch that is adopted. A dataset has the
names that its live batches have. If none has any, the next batch that comes with names decides them.
"""

from collections.abc import Sequence
from typing import NamedTuple

from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.etcd import Clause, Created, Etcd, Get, Unchanged
from kestrel.io import columns


class Overtaken(Exception):
    """Another batch has given the dataset other names, or another order, since an input was matched to it."""


class Features(NamedTuple):
    """The names, and the conditions under which they stay the dataset's."""

    names: tuple[str, ...]
    conditions: list[Clause]


def of_dataset(etcd: Etcd, dataset: str) -> Features:
    """The names are empty if the dataset has none, or does not exist."""
    outcome = catalog.read(etcd, [Get(keys.batch(dataset), prefix=True)])
    (live,) = outcome.reads
    for entry in live:
        if names := entry.value.get("features"):
            return Features(tuple(names), [Created(entry.key, entry.created)])
    # A damaged revision may seem to lie in the future, and the condition would then never hold.
    revision = max([outcome.revision, *(entry.modified for entry in live)])
    return Features((), [Unchanged(keys.batch(dataset), revision)])


def for_batch(etcd: Etcd, dataset: str, own: Sequence[str]) -> Features:
    """What to record for a batch whose vectors have these features. Raises `Overtaken` if they do not line up."""
    known = of_dataset(etcd, dataset)
    if not columns.line_up(known.names, own):
        raise Overtaken
    # A batch without names goes by position, so it fits whatever happens to the dataset meanwhile.
    return Features(known.names or tuple(own), known.conditions if own else [])
