"""A user's drop of batches, which also settles what becomes of the orphans that are copies of them."""

import contextlib
from collections.abc import Iterable

from kestrel.cluster.catalog import catalog, datasets, keys, summary
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.etcd import Entry, Etcd, Get
from kestrel.cluster.restore import twins
from kestrel.errors import NotFoundError, UnavailableError


def drop(etcd: Etcd, dataset: str, names: Iterable[str]) -> list[Batch]:
    """Takes batches out of all later jobs. Their files stay for as long as an earlier job pins them.

    The dataset goes with its last batch. Nothing is dropped if a name is unknown, unless a drop of these very names
    was interrupted: then this finishes it.
    """
    names = list(dict.fromkeys(names))
    live = {batch.name: batch for batch in datasets.recorded_batches(etcd, dataset)}
    note = keys.dropping(dataset, catalog.fingerprint(map(ascii, names)))
    chosen = [live[name] for name in names if name in live]
    if (unknown := [name for name in names if name not in live]) and not (chosen and etcd.get(note)):
        rest = ", so nothing was dropped" * bool(chosen)
        raise NotFoundError(
            f"dataset {dataset} has no batch {unknown[0]}{rest}; see `kestrel batches {dataset}`"
        )
    drop_chosen(etcd, dataset, chosen, note)
    return chosen


def drop_chosen(etcd: Etcd, dataset: str, chosen: list[Batch], note: str | None = None) -> None:
    """Drops batches that were listed, unless somebody else has since. For `note`, see `drop_exactly`."""
    for batch in chosen:
        _check_folder(etcd, dataset, batch)
    twins.note_drop(etcd, dataset, chosen)
    datasets.drop_exactly(etcd, dataset, chosen, note)
    _confirm_dropped(etcd, dataset, {batch.folder for batch in chosen})
    # Or each of the night's ingests, which begin together, would read every record to make it again.
    with contextlib.suppress(UnavailableError):
        summary.read(etcd, dataset)


def _confirm_dropped(etcd: Etcd, dataset: str, folders: set[str]) -> None:
    def is_done(live: list[Entry]) -> bool:
        return folders.isdisjoint(entry.value.get("folder") for entry in live)

    catalog.confirm(etcd, f"dataset {dataset}", [Get(keys.batch(dataset), prefix=True)], is_done)


def _check_folder(etcd: Etcd, dataset: str, batch: Batch) -> None:
    """A drop copies the folder's name to every member, so the catalog must know of that folder."""
    traces = (keys.known, keys.manifest, keys.sealed)
    if not any(catalog.read(etcd, [Get(key(batch.folder), keys_only=True) for key in traces]).reads):
        raise UnavailableError(catalog.explain_damage(keys.batch(dataset, batch.name)))
