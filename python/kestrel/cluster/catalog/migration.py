"""Brings an older catalog to the current format (see `format`). Every node calls it before it joins.

It runs in steps, on whichever node holds the lock. A step makes a list of changes from what two members of etcd
agree on, so one member's damage never gets a checksum. Each change is a transaction of its own, conditional on the
lock and on the records that it came from, so the catalog is sound wherever it stops. The count of finished steps
lies in the catalog, so a backup of any age is taken up where it was. See journal/designs/one-format.md.
"""

import logging
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from math import inf
from typing import NamedTuple, TypeVar

from kestrel import _native
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.format import CURRENT, Format
from kestrel.cluster.catalog.manifest import Batch, Copies, Manifest, Result
from kestrel.cluster.catalog.records import COMMITTED, PROGRESS, Job
from kestrel.cluster.errors import Garbled, Inconsistent
from kestrel.cluster.etcd import (
    Absent,
    Clause,
    Created,
    Delete,
    Entry,
    Etcd,
    Exists,
    Get,
    Modified,
    Put,
    Session,
    Unchanged,
    majority,
)
from kestrel.cluster.etcd.checksum import Unchecked
from kestrel.cluster.etcd.members import DESIRED_MEMBERS
from kestrel.cluster.membership import NODES
from kestrel.errors import JobFailedError, NotFoundError, UnavailableError

log = logging.getLogger(__name__)

Answer = TypeVar("Answer")

#: Held, under its lease, by the node that migrates.
LOCK = "migration"
#: The file name under `keys.COPIES` at which release 08b52fe notes a sealed folder. Older releases delete that key,
#: unawares, when they give the folder up. It is also the value of the `sealed` key that goes with it.
_TRIPWIRE = "!"
_INTERRUPTED = (
    "the cluster was upgraded before it had committed; the same command runs it on the same batches"
)


class _Change(NamedTuple):
    when: list[Clause]
    then: list[Clause]


def migrate(etcd: Etcd, lease_seconds: int) -> None:
    """Returns once the catalog has the current format. Raises `UnavailableError` if it is to be called again.

    If no member can read some record, it gives up with a warning, so that the rest of the data stays in service.
    """
    try:
        if Format.read(etcd).version == CURRENT:
            return
        with Session(etcd, lease_seconds) as session:
            claim = etcd.txn([Absent(LOCK)], [Put(LOCK, True, session.id)])
            if not claim.succeeded:
                raise UnavailableError("another node is migrating the catalog")
            _run_steps(etcd.with_every_member(), Created(LOCK, claim.revision))
    except Garbled as error:
        log.warning("the catalog is not migrated to format %d: %s", CURRENT, error)


def _run_steps(etcd: Etcd, has_lock: Clause) -> None:
    # The first two judge by traces and revisions that the later ones overwrite, so they must not be repeated.
    steps_from = {
        1: (_vouch_for_pins, _write_tombstones, _mark_sealed, _add_checksums),
        2: (_drop_summaries,),
    }
    is_alone = _no_earlier_node(etcd)
    while (found := _agreed(etcd, Format.read)).version < CURRENT:
        steps, done = steps_from[found.version], found.steps_done + 1
        reached = Format(found.version + 1) if done == len(steps) else Format(found.version, done)
        for when, then in (*steps[found.steps_done](etcd), _Change([is_alone], [reached.put()])):
            _native.failpoint("migration.before_write")
            if not etcd.txn([has_lock, *when], then).succeeded:
                raise UnavailableError("the catalog changed while it was being migrated")
    log.info("the catalog has format %d", CURRENT)


def _no_earlier_node(etcd: Etcd) -> Clause:
    """Holds until a node joins. One of an earlier release reads the format only then, and would otherwise go on."""
    outcome = catalog.read(etcd, [Get(NODES, prefix=True)])
    if old := [
        each.key.removeprefix(NODES) for each in outcome.reads[0] if each.value.get("format") != CURRENT
    ]:
        raise UnavailableError(
            f"{', '.join(old[:5])} may still run an earlier release: stop every host that does"
        )
    return Unchanged(NODES, outcome.revision)


def _drop_summaries(_: Etcd) -> list[_Change]:
    """They are only a cache, and one that 0.4 wrote lacks its dataset's model."""
    return [_Change([], [Delete(keys.summary(""), prefix=True)])]


def _agreed(etcd: Etcd, read: Callable[[Etcd], Answer]) -> Answer:
    """What `read` gives on two members, or on the only one."""
    agreed = majority.seconded(etcd, read, etcd.from_a_sound_member(read), "the catalog's migration")
    if agreed is None:
        raise Inconsistent(catalog.explain_damage("the records that are to be migrated"))
    return agreed


def _vouch_for_pins(etcd: Etcd) -> list[_Change]:
    """Gives each pin its job's k and the fingerprint of its batches, which until now only revisions have told.

    A job that is queued or running fails. Its retry compares that k with the user's, as nothing else can on an
    etcd of one member. A pin whose batches are in doubt stays as it is, and its job cannot be retried.
    """

    def read(member: Etcd) -> list[_Change]:
        pins, jobs = catalog.read(member, [Get(keys.PINS, True), Get(keys.JOBS, True)]).reads
        bare = {pin.key: pin for pin in pins if not {"batches", "folders"} & pin.value.keys()}
        changes = []
        for job in map(Job.decode, jobs):
            pin = bare.get(keys.pin(job.dataset, job.id))
            if pin and job.state != COMMITTED and (batches := _fingerprint(member, job, pin)):
                notes = {"k": job.options["k"]} | pin.value | {"batches": batches, "created": pin.created}
                writes = [Put(pin.key, notes)]
                if job.is_active:
                    writes += [*job.failure(_INTERRUPTED), *catalog.abandon_folder(job.folder)]
                changes.append(_Change([_is_unchanged(pin), job.is_unchanged], writes))
        return changes

    return _agreed(etcd, read)


def _fingerprint(etcd: Etcd, job: Job, pin: Entry) -> str | None:
    try:
        batches = catalog.snapshot(etcd, job.dataset, job.id).batches
    except (JobFailedError, NotFoundError):
        return None
    if _may_have_lost_a_batch(etcd, job.dataset, pin.created):
        return None
    return catalog.fingerprint(batch.folder for batch in batches)


def _may_have_lost_a_batch(etcd: Etcd, dataset: str, pinned: int) -> bool:
    """Whether a batch that was recorded before that revision has lost its manifest, and nothing shows that it went earlier."""
    start = catalog.batch_purpose(dataset) + "-"
    traces = (keys.MANIFESTS, keys.DISCARDED, keys.COPIES)
    gets = [Get(keys.known(start), True), *(Get(kind + start, True, keys_only=True) for kind in traces)]
    record, known, *found = catalog.read(etcd, [Get(keys.dataset(dataset), keys_only=True), *gets]).reads
    # Every drop writes the dataset's record, so a batch without a tombstone was dropped no later than that.
    last_drop = record[0].modified if record else inf
    created = {entry.key: entry.created for entries in found for entry in entries}
    return any(
        catalog.dataset_of(folder) == dataset
        and keys.manifest(folder) not in created
        and (
            created.get(keys.discarded(folder), last_drop) > pinned
            or keys.copies(folder, _TRIPWIRE) in created
        )
        for folder, entry in _by_name(keys.KNOWN, known).items()
        if entry.value and entry.modified <= pinned
    )


def _write_tombstones(etcd: Etcd) -> list[_Change]:
    """Declares dead each folder that was given up without a tombstone, since a node that was down may still have it.

    A missing manifest alone may be damage. So all else that a deletion does must have been done, to the last key.
    """

    def read(member: Etcd) -> list[_Change]:
        traces = (keys.WRITING, keys.MANIFESTS, keys.DISCARDED, keys.COPIES)
        records = (
            keys.KNOWN,
            keys.SEALED,
            keys.DATASETS,
            keys.BATCHES,
            keys.DROPPED,
            keys.RESULTS,
            keys.JOBS,
        )
        gets = [Get(kind, True, keys_only=kind in traces) for kind in (*traces, *records)]
        held = {entry.key: entry for found in catalog.read(member, gets).reads for entry in found}
        recorded = {entry.value.get("folder") for entry in held.values() if isinstance(entry.value, dict)}

        def was_given_up(folder: str, known: Entry) -> bool:
            signs = keys.writing(folder), keys.manifest(folder), keys.discarded(folder)
            if folder in recorded or any(key in held for key in (*signs, keys.copies(folder, _TRIPWIRE))):
                return False
            if (sealed := held.get(keys.sealed(folder))) and sealed.value != _TRIPWIRE:
                return False
            # Every drop writes the dataset's record, or deletes it with the last batch.
            dataset = held.get(keys.dataset(catalog.dataset_of(folder) or ""))
            return not dataset or dataset.modified > known.modified

        return [
            _Change([*catalog.is_unclaimed(folder), _is_unchanged(known)], catalog.discard_folder(folder))
            for folder, known in _by_name(keys.KNOWN, held.values()).items()
            if known.value and was_given_up(folder, known)
        ]

    return _agreed(etcd, read)


def _mark_sealed(etcd: Etcd) -> list[_Change]:
    """Gives each folder that has a manifest its `sealed` key."""

    def read(member: Etcd) -> list[_Change]:
        gets = [Get(kind, True, keys_only=True) for kind in (keys.MANIFESTS, keys.SEALED)]
        manifests, sealed = catalog.read(member, gets).reads
        return [
            _Change([Exists(keys.manifest(folder))], [Put(keys.sealed(folder), True)])
            for folder in sorted(_by_name(keys.MANIFESTS, manifests).keys() - _by_name(keys.SEALED, sealed))
        ]

    return _agreed(etcd, read)


def _check_batch(entry: Entry) -> None:
    if Batch.is_garbled(entry.value):
        raise Garbled.of(repr(entry.key))


def _check_dataset(entry: Entry) -> None:
    if not {"dim", "slots_dropped"} <= entry.value.keys() <= {"dim", "slots_dropped", "metric", "kept"}:
        raise Garbled.of(repr(entry.key))


#: The records that outlive a lease, by prefix, each with what raises `Garbled` if one is plainly damaged.
_CHECKS: dict[str, Callable[[Entry], object]] = {
    keys.DATASETS: _check_dataset,
    keys.BATCHES: _check_batch,
    keys.DROPPED: _check_batch,
    keys.MANIFESTS: lambda entry: Manifest.decode(entry.value),
    keys.COPIES: lambda entry: Copies.decode(entry.value),
    keys.RESULTS: lambda entry: Result.decode(entry.value),
    keys.JOBS: Job.decode,
    **dict.fromkeys((keys.PINS, keys.LABELS, keys.WRITING, PROGRESS, DESIRED_MEMBERS), lambda _: None),
}


def _add_checksums(etcd: Etcd) -> list[_Change]:
    """Writes again, as it is, each record that has no checksum. One that is plainly damaged is left without."""

    def read(prefix: str, wanted: set[str], member: Etcd) -> list[Entry]:
        return [entry for entry in member.list(prefix) if entry.key in wanted]

    changes = []
    for prefix, check in _CHECKS.items():
        wanted = {e.key for e in etcd.list(prefix) if isinstance(e.value, Unchecked) and not e.lease}
        agreed: Sequence[Entry] = _agreed(etcd, partial(read, prefix, wanted)) if wanted else ()
        for entry in agreed:
            try:
                check(entry)
            except Garbled:
                log.warning("the record %r is damaged, and gets no checksum", entry.key)
            else:
                changes.append(_Change([_is_unchanged(entry)], [Put(entry.key, entry.value)]))
    return changes


def _is_unchanged(entry: Entry) -> Clause:
    return Modified(entry.key, entry.modified)


def _by_name(prefix: str, entries: Iterable[Entry]) -> dict[str, Entry]:
    return {entry.key.removeprefix(prefix): entry for entry in entries if entry.key.startswith(prefix)}
