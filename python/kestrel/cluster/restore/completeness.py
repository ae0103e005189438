"""Whether the catalog is whole enough for a job.

A restored catalog lacks what was acknowledged or committed since its backup, until a person has adopted the
orphans. A job that ran before then could leave out a batch, or give an id other rows than it had.
"""

from collections.abc import Iterator

from kestrel.cluster.catalog import catalog, datasets, keys
from kestrel.cluster.context import Context
from kestrel.cluster.errors import Inconsistent
from kestrel.cluster.etcd import Etcd, Get
from kestrel.cluster.restore import orphans, twins, witness
from kestrel.cluster.restore.labels import batch_in
from kestrel.errors import ConflictError, UnavailableError


class _Unheard(UnavailableError):
    """A silent host may hide an orphan."""


def confirm_orphan(etcd: Etcd, folder: str) -> None:
    """Raises `Inconsistent` if the other members of etcd account for the folder, and the one that answers has missed it.

    Comes before the folder is discarded, or anyone is told to do that.
    """
    try:
        catalog.confirm(etcd, folder, [Get(keys.manifest(folder), keys_only=True)], lambda found: not found)
    except Inconsistent:
        if not etcd.get(keys.manifest(folder)):  # Otherwise it has just been adopted.
            raise


def check_job_id(etcd: Etcd, job: str) -> None:
    """Raises if the id belongs to a committed result that the catalog has forgotten, or if that cannot be known."""
    gets = [Get(keys.UNHEARD, True), Get(keys.label("job-"), True), Get(keys.ORPHANS + "job-", True)]
    unheard, labels, shares = catalog.read(etcd, gets).reads
    labelled = {label.key.removeprefix(keys.LABELS): label.value for label in labels}
    for folder, label in labelled.items():
        if keys.result(job) in label["records"]:
            confirm_orphan(etcd, folder)
            raise ConflictError(
                f"job {job} committed before the catalog was restored, and might now have other rows: "
                f"`kestrel orphans adopt {folder}`, or choose another id"
            )
    if hosts := catalog.unheard_hosts(unheard):
        raise _Unheard(
            f"not every node of {_few(hosts)} has been up since the catalog was restored, and they may hold "
            "newer batches or results: start them, or if they are gone for good, `kestrel orphans write-off HOST...`"
        )
    if nameless := sorted(orphans.once_sealed(shares) - labelled.keys()):
        confirm_orphan(etcd, nameless[0])
        raise ConflictError(
            f"the orphan {nameless[0]} has lost its label, and may be a result of job {job}: "
            "start every host, and if none has the label, save it with `kestrel orphans copy` before you discard it"
        )


def check_dataset(etcd: Etcd, dataset: str) -> None:
    """Raises if a job would lack an orphan, or have a `revived` batch. Call `check_job_id` first."""
    check_orphans(etcd, dataset)
    for _, question in revived(etcd, dataset):
        raise ConflictError(question)


def check_orphans(etcd: Etcd, dataset: str) -> None:
    """Raises if the dataset has an orphan that may have been acknowledged."""
    start = catalog.batch_purpose(dataset) + "-"
    labels, shares = catalog.read(etcd, [Get(keys.label(start), True), Get(keys.ORPHANS + start, True)]).reads
    labelled = {label.key.removeprefix(keys.LABELS): label.value for label in labels}

    def is_left_out(folder: str) -> bool:
        if folder in labelled and (twin := orphans.twin_of(etcd, labelled[folder])):
            return twins.has_lost_its_place(etcd, *batch_in(labelled[folder]), twin)
        return not twins.was_dropped(etcd, dataset, folder)

    found = sorted(labelled.keys() | orphans.once_sealed(shares))
    left_out = [folder for folder in found if catalog.dataset_of(folder) == dataset and is_left_out(folder)]
    if left_out:
        confirm_orphan(etcd, left_out[0])
        raise ConflictError(
            f"a job would leave out the orphans of dataset {dataset} ({_few(left_out)}): "
            "`kestrel orphans adopt --all`"
        )


def revived(etcd: Etcd, dataset: str | None = None) -> Iterator[tuple[str, str]]:
    """The folder of each live batch whose drop a restore has undone, and what the operator must decide."""
    notes = etcd.list(keys.removed(catalog.batch_purpose(dataset or "")))
    folders = {note.key.removeprefix(keys.REMOVED) for note in notes}
    for name in sorted(
        {name for name in map(catalog.dataset_of, folders) if name and dataset in (None, name)}
    ):
        for batch in (batch for batch in datasets.batches_so_far(etcd, name) if batch.folder in folders):
            yield (
                batch.folder,
                (
                    f"batch {batch.name} of dataset {name} was dropped, and a restore has brought it back: "
                    f"`kestrel drop {name} {batch.name}` once more, or keep it with `kestrel orphans adopt {batch.folder}`"
                ),
            )


def check_pin(etcd: Etcd, dataset: str, job: str, pinned: int) -> None:
    """Raises if a stopped job may have been submitted while a batch was forgotten. Call `check_dataset` first.

    Nothing tells a pin that the user's own etcd was restored with from one made before a node found that out.
    """
    set_back, adopted = catalog.read(etcd, [Get(keys.SET_BACK), Get(keys.adopted(dataset))]).reads
    if set_back and adopted and pinned < min(set_back[0].modified, adopted[0].modified):
        raise ConflictError(
            f"job {job} may lack a batch that etcd had forgotten, and that has since been adopted: "
            f"`kestrel delete {job}`, and run it again on the batches that there are now"
        )


def against_commit(context: Context, job: str, dataset: str, folder: str) -> str | None:
    """Why the job that writes to `folder` must not commit, if it must not. A node may have reported while it ran."""
    etcd = context.etcd
    if witness.is_unsettled(context):
        return (
            "etcd has been set back, and may have forgotten a batch: see `kestrel orphans`, and run it again"
        )
    try:
        check_job_id(etcd, job)
        check_dataset(etcd, dataset)
    except (ConflictError, _Unheard) as error:
        return str(error)
    opened, adopted = catalog.read(etcd, [Get(keys.writing(folder)), Get(keys.adopted(dataset))]).reads
    if opened and adopted and adopted[0].modified > opened[0].created:
        return f"a batch of dataset {dataset} was adopted while it ran; run it again"
    return None


def _few(names: list[str]) -> str:
    return ", ".join(names[:5]) + (f" and {len(names) - 5:,} more" if len(names) > 5 else "")
