"""Folders that the catalog does not account for, as after its restore from a backup that is older than they are.

An orphan stays where it is on its nodes' disks. Nothing reads or deletes it until a person adopts it,
which writes its records back from its label (see `labels`), or discards it. `orphan_copies` keeps it on two hosts.

A restored catalog also names folders that have been collected since the backup. So a record is never taken for
proof that its files exist: the disks are asked. See journal/designs/backup.md.
"""

import contextlib
import os
import secrets
import shutil
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from kestrel._native import StoreError
from kestrel.cluster import membership
from kestrel.cluster.catalog import admission, catalog, datasets, keys, summary
from kestrel.cluster.catalog.manifest import Batch, DurableFile, Manifest, Result, is_shard
from kestrel.cluster.catalog.records import ACTIVE
from kestrel.cluster.catalog.stored_times import StoredTimes
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Absent, Clause, Delete, Entry, Etcd, Exists, Get, Modified, Put
from kestrel.cluster.failures import explain, is_loss
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE
from kestrel.cluster.restore import ordinals, twins
from kestrel.cluster.restore.labels import batch_in, job_in
from kestrel.cluster.restore.removals import was_removed
from kestrel.core.files import sync, sync_folders_above
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import id_type_of
from kestrel.errors import ConflictError, DataLostError, KestrelError, NotFoundError, UnavailableError

if TYPE_CHECKING:
    import pyarrow as pa

_START_OR_RETIRE = (
    "start every host, and try again; for one that is gone for good, `kestrel orphans write-off HOST`"
)


@dataclass(frozen=True)
class Orphan:
    """What the nodes that are up have reported of one folder."""

    folder: str
    #: Such as "batch monday of dataset cards". None if it has no label: then it was most likely never finished.
    owner: str | None
    #: Empty if its holders have gone down, or have lost it, since they reported its label.
    nodes: list[str]
    #: Over all copies.
    bytes: int


def folders(etcd: Etcd) -> list[str]:
    """The names alone, the batches first."""
    gets = [Get(prefix, prefix=True, keys_only=True) for prefix in (keys.ORPHANS, keys.LABELS)]
    reports, labels = etcd.txn(then=gets, fast=True).reads
    return sorted({entry.key.split("/")[1] for entry in reports + labels})


def once_sealed(shares: list[Entry]) -> set[str]:
    """The folders that a holder knows to have been sealed, from entries under `keys.ORPHANS`."""
    return {share.key.split("/")[1] for share in shares if share.value.get("sealed")}


def describe(etcd: Etcd, folder: str) -> Orphan:
    """Raises `NotFoundError` unless it is an orphan."""
    reports, label = catalog.read(etcd, [Get(keys.orphan(folder), True), Get(keys.label(folder))]).reads
    if not reports and not label:
        raise NotFoundError(f"no node that is up has an orphan {folder}; `kestrel orphans` lists them")
    owner = label[0].value["manifest"]["owner"] if label else None
    nodes = [entry.key.removeprefix(keys.orphan(folder)) for entry in reports]
    return Orphan(folder, owner, nodes, sum(entry.value["bytes"] for entry in reports))


class Choices(NamedTuple):
    """The operator's word on an adoption."""

    #: A batch that has been dropped, or a copy of one, joins its dataset only if it is named.
    is_named: bool = True
    #: A batch joins no dataset, and serves only the results whose kept columns lie in it.
    as_dropped: bool = False
    #: A batch joins although it shares a vector with another, where no job could tell a repeat.
    with_equal_rows: bool = False
    #: A batch without names has the features of those that were ingested without it, in their order.
    by_position: bool = False
    #: See `Places.for_orphan`.
    ahead_of: tuple[int, ...] = ()


def adopt(config: Config, etcd: Etcd, folder: str, choices: Choices) -> str:
    """Makes an orphan the batch or the committed job that it was, and returns what to tell the operator.

    It takes the place of a record whose files are gone, and never of one that can be read.
    Repair then sees to its second copies. A batch whose drop a restore has undone is adopted just by keeping it.
    """
    try:
        return _adopt(config, etcd, describe(etcd, folder), choices)
    except KestrelError:
        # Another command may have adopted it meanwhile. Any advice would then be about its only copy.
        if not (manifest := etcd.get(keys.manifest(folder))):
            raise
    dataset, owner = catalog.dataset_of(folder), manifest.value["owner"]
    if dataset and etcd.get(keys.dropped(dataset, folder)):
        return f"The catalog already has {owner}, as dropped."
    if was_removed(etcd, folder):
        etcd.delete(keys.removed(folder))
        return f"Kept {owner}, although it was dropped before the restore."
    return f"The catalog already has {owner}."


def _adopt(config: Config, etcd: Etcd, orphan: Orphan, choices: Choices) -> str:
    folder = orphan.folder
    if not (label := etcd.get(keys.label(folder))):
        remedy = f"if it is a batch, `kestrel orphans copy {folder} OUT` gives its points, to ingest again"
        raise NotFoundError(f"{folder} has no label, and may never have been finished: {remedy}")
    if not choices.is_named and was_dropped(etcd, folder, label.value):
        if not _readers(etcd, folder):
            return (
                f"Left {folder}: it is a copy of {orphan.owner}, which has since been dropped. "
                "Name it to adopt it all the same, or discard it with --last-copy."
            )
        choices = choices._replace(as_dropped=True)
    manifest = Manifest.decode(label.value["manifest"])
    files = _located(config, etcd, orphan, manifest.files)
    if missing := sum(not file.nodes for file in files):
        found = f"{missing} of the {len(files)} files of {orphan.owner} are on no node"
        raise DataLostError(
            f"{found}: save the rest with `kestrel orphans copy {folder} OUT`, "
            f"and then `kestrel orphans discard {folder} --last-copy`"
        )
    manifest = replace(manifest, files=files)
    if job := job_in(label.value):
        return _adopt_job(config, etcd, *job, label.value["records"], manifest)
    if catalog.is_recorded(etcd, folder, records := sorted(label.value["records"])):
        _record(etcd, folder, manifest, [], catalog.seal_folder(folder, manifest, records))
        return f"Adopted {manifest.owner}, of which the catalog had lost only the list of files."
    return _adopt_batch(config, etcd, *batch_in(label.value), manifest, choices)


def _located(config: Config, etcd: Etcd, orphan: Orphan, files: list[DurableFile]) -> list[DurableFile]:
    """The files with their holders. A file has none only if every node that could have it has said that it does not."""
    members = membership.members(etcd)
    for nodes in (orphan.nodes, members):  # A node joins before it reports its orphans.
        held = _holders(config, members, orphan.folder, nodes)
        files = [file._replace(nodes=tuple(held[file.path(orphan.folder), file.checksum])) for file in files]
        if all(file.nodes for file in files):
            return files
    _require_every_node(config, etcd, members, f"some files of {orphan.owner} are on no node that is up")
    return files


def _require_every_node(config: Config, etcd: Etcd, members: Iterable[str], found: str) -> None:
    if down := _down(config, etcd, members):
        raise UnavailableError(f"{found}, and may be on {down}, now down: {_START_OR_RETIRE}")


def _adopt_batch(
    config: Config, etcd: Etcd, dataset: str, batch: Batch, manifest: Manifest, choices: Choices
) -> str:
    def require_whole() -> None:
        if not _is_whole(config, membership.members(etcd), folder, manifest.files):
            raise DataLostError(f"a file of {folder} is corrupt, so it takes no other batch's place")

    folder, as_dropped = batch.folder, choices.as_dropped
    twin = None if as_dropped else _whole_twin(config, etcd, dataset, batch, manifest)
    if twin and twins.has_lost_its_place(etcd, dataset, batch, twin):  # It gives way below, as a spare copy.
        batch, twin = replace(batch, model=batch.model or twin.model), None
    if twin and _is_revived(etcd, twin, batch):
        twins.note_unfit(etcd, dataset, [twin])
        _require_readers_in_sight(config, etcd, batch)
        require_whole()
        raise ConflictError(
            f"{folder} was ingested after batch {twin.name} was dropped, which a restore has undone: "
            f"{_drop(dataset, twin)} once more, and adopt again"
        )
    if (twin or as_dropped) and (readers := _readers(etcd, folder)):
        record = Put(keys.dropped(dataset, folder), replace(batch, added=catalog.NEVER).encode())
        _record(
            etcd, folder, manifest, [], [record, catalog.REMOVAL, *catalog.seal_folder(folder, manifest, [])]
        )
        return f"Adopted {manifest.owner} as dropped: it stays for {readers}."
    if as_dropped:
        raise ConflictError(f"no result reads {folder}, so to adopt it as dropped would delete it")
    if twin:
        twins.note_whole(etcd, folder, twin)
        _require_readers_in_sight(config, etcd, batch)
        return f"Left {folder}: batch {twin.name} of dataset {dataset} is a whole copy of it, so you may discard it."

    candidate = _candidate(config, etcd, batch, manifest)
    has_objectors = any(
        admission.objections(dataset, admission.bearing_on(etcd, dataset, candidate)[0], candidate)
    )
    live = datasets.batches_so_far(etcd, dataset) if has_objectors else []
    objectors = admission.objections(dataset, live, candidate)
    if conflicts := list({other.folder: other for other, _ in objectors}.values()):
        twins.note_unfit(etcd, dataset, conflicts)
        require_whole()
    for conflict in conflicts:
        # If it is a copy of the orphan, it is not whole, and whatever is left of it can be spared. But kept
        # columns are read by folder, perhaps by a result that is on the very nodes that are down.
        is_in_sight = not _unseen_readers(config, etcd, conflict)
        is_spare = is_in_sight and twins.is_copy(etcd, conflict, batch, manifest)
        if is_spare or _is_gone(config, etcd, conflict.folder, _drop(dataset, conflict)):
            continue
        readers = _readers(etcd, folder)
        keep_both = f"; `--as-dropped` keeps that one, and this one for {readers}" if readers else ""
        raise ConflictError(
            f"{manifest.owner} ({folder}, ingested {batch.ingested_at}) cannot stand beside batch {conflict.name} "
            f"(ingested {conflict.ingested_at}), and each is the last copy of what it holds: to have this one in "
            f"its place, {_drop(dataset, conflict)} and adopt again{keep_both}"
        )
    _refuse_overtaking(etcd, dataset, batch, {each.folder for each in conflicts}, choices.by_position)
    if not choices.with_equal_rows:
        _refuse_equal_rows(config, etcd, dataset, batch, manifest, {each.folder for each in conflicts})
    # The orphan stops the dataset's jobs until it is recorded, so none can run between these two steps.
    datasets.drop_exactly(etcd, dataset, conflicts)
    ordinals.place_later_ingests(etcd, dataset)
    if isinstance(room := admission.admit(etcd, dataset, candidate), Batch):
        raise _overtaken(manifest)
    ordinal = batch.ordinal or ordinals.Places(etcd, dataset).for_orphan(
        batch, room.ordinal, choices.ahead_of
    )
    writes = room.filling(replace(batch, ordinal=ordinal), manifest)
    _record(etcd, folder, manifest, room.conditions, [*writes, Put(keys.adopted(dataset), folder)])
    names = ", ".join(conflict.name for conflict in conflicts)
    return f"Adopted {manifest.owner}{f', in place of {names}, which was a copy of it or had lost its files' if conflicts else ''}."


def _refuse_overtaking(etcd: Etcd, dataset: str, batch: Batch, leaving: set[str], by_position: bool) -> None:
    """Asks what `ingest` would have asked of the batches that came while this orphan was out of sight."""
    samples = summary.read(etcd, dataset)[0].samples
    lacks_names = not (batch.features or by_position) and admission.features_of(samples)
    if not (lacks_names or (batch.model and not all(each.model for each in samples))):
        return
    places = ordinals.Places(etcd, dataset)
    live = [each for each in places.live if each.folder not in leaving]
    later = [each for each in live if not places.stood_together(batch, each)]
    if batch.model and not any(each.model for each in later):
        for other in (other for other in later if other.generation > batch.generation):
            raise ConflictError(
                f"{batch.folder} has the model {batch.model}, and batch {other.name}, which came after the restore, "
                f"names none: if that model made it, repeat its ingest with --model, or else {_drop(dataset, other)}; "
                "then adopt again"
            )
    if (
        lacks_names
        and live
        and live == later
        and all(each.features and not each.is_by_position for each in live)
    ):
        raise ConflictError(
            f"batch {batch.name} ({batch.folder}) has no names for its features, and dataset {dataset} has since been "
            f"given {', '.join(live[0].features)}: if it has them in that order, adopt it with --by-position; if not, "
            "drop the later batches, and ingest them again once it is adopted"
        )


def _refuse_equal_rows(
    config: Config, etcd: Etcd, dataset: str, batch: Batch, manifest: Manifest, leaving: set[str]
) -> None:
    """Compares an orphan's vectors with those of each batch that it has never stood beside, if either lacks ids."""
    live = [each for each in datasets.batches_so_far(etcd, dataset) if batch.lacks_ids or each.lacks_ids]
    if not (suspects := {each.folder for each in live} - leaving):
        return
    import numpy as np

    from kestrel.results.own_points import vector_hashes

    def hashes(of: Batch) -> Iterator[np.ndarray]:
        return map(vector_hashes, _vectors(_contents(config, etcd, manifest, batch, of, shards=True)))

    places, own = ordinals.Places(etcd, dataset), cache(lambda: np.unique(np.concatenate([*hashes(batch)])))
    for other in (each for each in places.live if each.folder in suspects):
        if was_removed(etcd, other.folder) or not places.stood_together(batch, other):
            found = (own()[np.searchsorted(own()[:-1], theirs)] == theirs for theirs in hashes(other))
            if equal := sum(map(np.count_nonzero, found)):
                raise ConflictError(
                    f"{equal:,} rows of batch {other.name} are in {manifest.owner} too, and would count twice, since "
                    f"one of the two has no ids: {_drop(dataset, other)}, or discard {batch.folder}; "
                    "if they are other points that only look the same, adopt it with --with-equal-rows"
                )


def _contents(
    config: Config, etcd: Etcd, manifest: Manifest, orphan: Batch, of: Batch, shards: bool = False
) -> Iterator[bytes]:
    """The shards or the kept files of a live batch, or of the `orphan` that has `manifest`."""
    client, files = (
        config.store_client(),
        manifest.files if of is orphan else _files_on_disks(config, etcd, of, shards),
    )
    for file in (file for file in files if is_shard(file) == shards):
        if not (holders := membership.present(file.nodes, membership.stores(etcd, file.nodes))):
            raise UnavailableError(f"no holder of a part of {of.folder} is up: {_START_OR_RETIRE}")
        try:
            yield client.get([holder.peer for holder in holders], file.path(of.folder), file.checksum)
        except StoreError as error:
            raise explain(f"cannot compare {of.folder} with the other batches", [error]) from None


def _candidate(config: Config, etcd: Etcd, batch: Batch, manifest: Manifest) -> admission.Candidate:
    def has_rows_of(other: Batch) -> bool:
        if batch.points != other.points or batch.lacks_ids == other.lacks_ids:
            return False
        bare, declared = (batch, other) if batch.lacks_ids else (other, batch)
        return bare.keyed_digest == _digest_of_vectors(contents(declared, shards=True))

    contents = partial(_contents, config, etcd, manifest, batch)
    return admission.Candidate(
        batch,
        is_orphan=True,
        has_rows_of=has_rows_of,
        times_fit=StoredTimes(contents).fit,
    )


def _digest_of_vectors(shards: Iterable[bytes]) -> str:
    """The `keyed_digest` of a batch that `lacks_ids`, and has the vectors of these stored shards."""
    import numpy as np

    from kestrel.io.inputs import from_memory

    digests = (
        from_memory(table).digest_under(0, np.zeros(len(table), np.uint64)) for table in _vectors(shards)
    )
    return f"{sum(digests) % 2**128:032x}"


def _vectors(shards: Iterable[bytes]) -> Iterator["pa.Table"]:
    import pyarrow as pa
    import pyarrow.parquet as pq

    return (pq.ParquetFile(pa.BufferReader(shard)).read(["vector"]) for shard in shards)


def _files_on_disks(config: Config, etcd: Etcd, batch: Batch, shards: bool) -> list[DurableFile]:
    """A live batch's shards or kept files, with the nodes that have them now. Raises if one that is down may have more."""
    members, folder = membership.members(etcd), batch.folder
    held = _holders(config, members, folder, members)
    listed = [file for file in catalog.locate(etcd, folder) if is_shard(file) == shards]
    files = [file._replace(nodes=tuple(held[file.path(folder), file.checksum])) for file in listed]
    holders = (node for file in listed for node in file.nodes)
    if not all(file.nodes for file in files) and (down := _down(config, etcd, members, holders)):
        raise UnavailableError(
            f"the {'vectors' if shards else 'kept times'} of batch {batch.name} must be read first, and may be on {down}, now down: {_START_OR_RETIRE}"
        )
    return [file for file in files if file.nodes]


def _adopt_job(
    config: Config, etcd: Etcd, result: Result, report: dict, records: dict, manifest: Manifest
) -> str:
    job_key, replaced = keys.JOBS + result.job, []
    found, committed = catalog.read(etcd, [Get(job_key), Get(keys.result(result.job))]).reads
    # The backup may hold this very job, from before it committed. One that failed or was cancelled has no result.
    if found and (other := found[0].value)["folder"] != result.folder:
        remedy = f"`kestrel delete {result.job}`"
        is_running = other["state"] in ACTIVE
        if is_running or (committed and not _is_gone(config, etcd, other["folder"], remedy)):
            raise ConflictError(
                f"the catalog has another job {result.job}, and {result.folder} is the last copy of this one: "
                f"to have it in the other's place, {remedy} and adopt again"
            )
        replaced = catalog.delete_result(result.job, other["dataset"], other["folder"], bool(committed))
    needed = report.get("batch_folders", [])
    if not report.get("kept"):  # Then it holds only those that may be adopted as dropped, or have been.
        live = {batch.folder for batch in datasets.batches_so_far(etcd, result.dataset)}
        needed = [folder for folder in needed if folder not in live]
    writes = [
        *catalog.seal_folder(result.folder, manifest, sorted(records)),
        *(Put(key, value) for key, value in records.items()),
        *(
            catalog.pin_folders(keys.pin(result.dataset, result.job), needed)
            or catalog.settle_pin(result, report)
        ),
        Delete(keys.orphan_pin(result.dataset, result.folder)),
    ]
    # A transaction may write a key only once.
    writes = list({write.key: write for write in (*replaced, *writes)}.values())
    _record(etcd, result.folder, manifest, [Modified(job_key, found[0].modified if found else 0)], writes)

    if report.get("kept") and (
        absent := sorted({*needed} - {*catalog.locate_batches(etcd, result.dataset, needed)})
    ):
        return (
            f"Adopted {manifest.owner}. Its kept columns cannot be read until you adopt {', '.join(absent)}."
        )
    return f"Adopted {manifest.owner}."


def _record(etcd: Etcd, folder: str, manifest: Manifest, when: list[Clause], then: list[Clause]) -> None:
    # Its files are where `manifest` says, wherever repair may once have moved them.
    stale = [*catalog.forget_orphan(folder), Delete(keys.twin(folder)), Delete(keys.copies(folder), True)]
    if not etcd.txn([*catalog.is_unclaimed(folder), *when], then + stale).succeeded:
        raise _overtaken(manifest)


def _overtaken(manifest: Manifest) -> ConflictError:
    return ConflictError(f"the catalog changed while {manifest.owner} was being adopted: try again")


def _drop(dataset: str, batch: Batch) -> str:
    return f"`kestrel drop {dataset} {batch.name}`"


def loss(config: Config, etcd: Etcd, orphan: Orphan) -> str | None:
    """What it is the last copy of. None only if the catalog has the same batch, and that was just read through."""
    if not (label := etcd.get(keys.label(orphan.folder))):
        return "whatever it holds"
    if job_in(label.value):
        return orphan.owner
    dataset, batch = batch_in(label.value)
    if readers := _readers(etcd, orphan.folder):
        return f"{'the kept columns' if batch.kept else 'a batch'} of {readers}"
    twin = _whole_twin(config, etcd, dataset, batch, Manifest.decode(label.value["manifest"]))
    if not twin or _is_revived(etcd, twin, batch):
        return orphan.owner
    if twins.has_lost_its_place(etcd, dataset, batch, twin):
        return f"the place of batch {batch.name} among the batches of dataset {dataset}"
    return _unseen_readers(config, etcd, batch)


def discard(etcd: Etcd, orphan: Orphan) -> None:
    """Declares it dead, so that every node deletes it, now or whenever it returns. Ask `loss` first."""
    folder, label = orphan.folder, etcd.get(keys.label(orphan.folder))
    job = label and job_in(label.value)
    unpin = [Delete(keys.orphan_pin(job[0].dataset, folder))] if job else []
    writes = [Put(keys.known(folder), []), *catalog.discard_folder(folder), *unpin]
    etcd.txn(catalog.is_unclaimed(folder), writes, idempotent=True)


def write_off(config: Config, etcd: Etcd, host: str) -> None:
    """Lets jobs run without the orphans of a host that has not been up since the restore, or has died while there are any."""
    silent = [entry.key for entry in etcd.list(keys.UNHEARD) if entry.value == host]
    if not silent:  # A silent one may have been taken out of the configuration since.
        config.host(host)
    for key in silent:
        etcd.txn([Exists(key)], [Put(key, "")], idempotent=True)
    nodes = membership.every_node(config, etcd) if folders(etcd) else {}
    for node in (node for node, own in nodes.items() if own == host):
        etcd.txn([Absent(membership.NODES + node)], [Put(keys.unheard(node), "")], idempotent=True)


def copy(config: Config, etcd: Etcd, orphan: Orphan, out: Path) -> int:
    """Writes its Parquet files into the new folder `out`, and returns how many there were.

    A batch's files can be ingested. The folder appears whole and durable, since the orphan may be discarded next.
    It then raises `DataLostError` if a file is corrupt or the label names more, and `ConflictError` if ids are in doubt.
    """
    from kestrel.cluster.restore import copied_files  # It loads Arrow.

    if os.path.lexists(out):
        raise ConflictError(f"{out} exists: choose another folder")
    client, members = config.store_client(), membership.members(etcd)
    if label := etcd.get(keys.label(orphan.folder)):  # Any files that it does not name are scratch.
        listed = [
            file for file in Manifest.decode(label.value["manifest"]).files if file.name.endswith(".parquet")
        ]
        located = _located(config, etcd, orphan, listed)
        held = {(file.path(orphan.folder), file.checksum): list(file.nodes) for file in located}
    else:
        held = _holders(config, members, orphan.folder, members)
    files = {key: nodes for key, nodes in held.items() if nodes and key[0].endswith(".parquet")}
    missing, corrupt = sum(not nodes for nodes in held.values()), []
    with _appearing_whole(out) as stage:
        for (path, checksum), nodes in files.items():
            try:
                holders = membership.present(nodes, members)
                if not holders:
                    raise UnavailableError(f"a holder of {path} has just started: copy it again")
                data = client.get([holder.peer for holder in holders], path, checksum)
            except StoreError as error:
                if not is_loss(error):
                    raise explain(f"cannot copy {path}", [error]) from None
                _require_every_node(config, etcd, members, f"no node that is up has a good copy of {path}")
                corrupt.append(path)
            else:
                (stage / Path(path).name).write_bytes(data)
        if label and (job := job_in(label.value)):
            copied_files.give_ids_their_type(stage, id_type_of(job[1]))
        elif label and (corrupt or missing):
            copied_files.give_ids_their_type(stage, batch_in(label.value)[1].id_type)
        elif label:
            copied_files.as_ingested(stage, batch_in(label.value)[1])
    if lacking := len(corrupt) + missing:
        raise DataLostError(
            f"{out} lacks {lacking} of the {len(held)} files of {orphan.owner or orphan.folder}, of which no node "
            f"has a good copy{f', such as {corrupt[0]}' if corrupt else ''}"
        )
    if not label and catalog.dataset_of(orphan.folder) and copied_files.may_have_negative_ids(out):
        raise ConflictError(
            f"{out} has the files, but without a label nothing tells whether their ids of 2^63 or more were negative: "
            "if they were, cast the column id to int64 before you ingest them"
        )
    return len(os.listdir(out))


def ingest_options(etcd: Etcd, orphan: Orphan) -> str:
    """The options of `ingest` that make the same batch of an orphan's copy. Empty if there are none, or it is no batch."""
    if not (label := etcd.get(keys.label(orphan.folder))) or job_in(label.value):
        return ""
    from kestrel.cluster.restore import copied_files  # It loads Arrow.

    return copied_files.ingest_options(batch_in(label.value)[1])


@contextlib.contextmanager
def _appearing_whole(out: Path) -> Iterator[Path]:
    """Yields a hidden folder, which becomes `out` if the block succeeds."""
    (stage := out.with_name(f".{out.name}.partial-{secrets.token_hex(8)}")).mkdir(parents=True)
    try:
        yield stage
        sync(*stage.iterdir(), stage)
        stage.rename(out)
        sync_folders_above(out)
    finally:
        shutil.rmtree(stage, ignore_errors=True)


def twin_of(etcd: Etcd, label: dict) -> Batch | None:
    """The live batch that, by the records alone, has the name and the contents of this orphan."""
    return _twin(etcd, *batch_in(label), Manifest.decode(label["manifest"]))


def _twin(etcd: Etcd, dataset: str, batch: Batch, manifest: Manifest) -> Batch | None:
    if not (entry := etcd.get(keys.batch(dataset, batch.name))):
        return None
    namesake = replace(Batch.decode(entry.value), added=entry.created)
    return namesake if twins.is_copy(etcd, namesake, batch, manifest) else None


def was_dropped(etcd: Etcd, folder: str, label: dict) -> bool:
    """Whether this batch or its twin has been dropped, and its points have not been ingested once more."""
    if not (dataset := catalog.dataset_of(folder)):
        return False
    return twins.is_unwanted(etcd, dataset, folder) and not twin_of(etcd, label)


def _readers(etcd: Etcd, folder: str) -> str:
    """The results, adopted or not, that hold the batch in `folder`, in words. Empty if there are none."""
    readers = []
    for pin in catalog.read_many(etcd, [Get(keys.pin(catalog.dataset_of(folder) or ""), True)]).reads[0]:
        if folder in pin.value.get("folders", ()):
            name = pin.key.rpartition("/")[2]
            label = etcd.get(keys.label(name))
            readers.append(label.value["manifest"]["owner"] if label else f"the result of job {name}")
    return " and ".join(readers)


def _unseen_readers(config: Config, etcd: Etcd, batch: Batch) -> str | None:
    """What `_readers` may have missed, in words: an orphaned result is known only once a holder reports it."""
    if batch.kept and (down := _down(config, etcd, membership.members(etcd))):
        return f"the kept columns of any result that lies on {down}, now down"
    return None


def _require_readers_in_sight(config: Config, etcd: Etcd, batch: Batch) -> None:
    if unseen := _unseen_readers(config, etcd, batch):
        raise UnavailableError(f"{batch.folder} is the last copy of {unseen}: {_START_OR_RETIRE}")


def _down(config: Config, etcd: Etcd, members: Iterable[str], holders: Iterable[str] = ()) -> str:
    """A few of the nodes that may hold files, and are no `members`. Empty if there are none.

    The caller's own file may lack some hosts. One that is drained or written off counts only among the known `holders`.
    """
    unheard = {entry.key.removeprefix(keys.UNHEARD): entry.value for entry in etcd.list(keys.UNHEARD)}
    nodes = membership.every_node(config, etcd).keys() - catalog.draining(etcd) - unheard.keys()
    nodes |= {*holders, *(node for node, host in unheard.items() if host)}
    return ", ".join(sorted(nodes.difference(members))[:5])


def _whole_twin(config: Config, etcd: Etcd, dataset: str, batch: Batch, manifest: Manifest) -> Batch | None:
    """The live batch that has the same name and contents, if all of it can be read now."""
    twin = _twin(etcd, dataset, batch, manifest)
    if twin and _is_whole(config, membership.members(etcd), twin.folder, catalog.locate(etcd, twin.folder)):
        return twin
    return None


def _is_revived(etcd: Etcd, twin: Batch, orphan: Batch) -> bool:
    """Such a twin cannot stand for its successor: it is about to be dropped again, and a newer backup has its tombstone.

    No node need remember the drop. The orphan could not have been acknowledged while the twin had its name.
    """
    if was_removed(etcd, orphan.folder):
        return False
    was_acknowledged = bool(once_sealed(etcd.list(keys.orphan(orphan.folder))))
    return was_removed(etcd, twin.folder) or (was_acknowledged and twins.is_earlier(etcd, twin, orphan))


def _is_gone(config: Config, etcd: Etcd, folder: str, remedy: str) -> bool:
    """Whether no disk has any file of a sealed folder. Raises if a node that is down may have one."""
    members = membership.members(etcd)
    held = _holders(config, members, folder, members)
    files = catalog.locate(etcd, folder)
    is_held = [(file.path(folder), file.checksum) in held for file in files]
    if all(is_held):
        return False
    if down := _down(config, etcd, members, (node for file in files for node in file.nodes)):
        raise UnavailableError(
            f"{folder} is in the way, and its last copy may be on {down}, now down: start "
            f"every host, or give it up with {remedy}, and adopt again"
        )
    return not any(is_held)


def _is_whole(
    config: Config, members: dict[str, membership.Member], folder: str, files: list[DurableFile]
) -> bool:
    """Has every one of `files` read through. All members are asked, since the catalog's lists may be old."""
    client, held = config.store_client(), _holders(config, members, folder, members)

    def is_good(file: DurableFile) -> bool:
        for node in held.get((file.path(folder), file.checksum), ()):
            try:
                if client.verify(members[node].peer, file.path(folder)).checksum == file.checksum:
                    return True
            except StoreError as error:
                if not is_loss(error):
                    raise explain(f"cannot check {folder}", [error]) from None
        return False

    return all(in_parallel(is_good, files))


def _holders(
    config: Config, members: dict[str, membership.Member], folder: str, nodes: Iterable[str]
) -> dict[tuple[str, str], list[str]]:
    """Those of `nodes` that are up and hold each file, by its path and checksum."""
    client, held = config.store_client(), defaultdict(list)
    nodes = [node for node in nodes if node in members]
    listings = in_parallel(lambda node: client.list(members[node].peer, folder), nodes, NODES_ASKED_AT_ONCE)
    try:
        for node, files in zip(nodes, listings, strict=True):
            for file in files:
                held[file.name, file.checksum].append(node)
    except StoreError as error:
        raise explain(f"cannot list {folder}", [error]) from None
    return held
