"""From a client's points to an acknowledged batch."""

import contextlib
from collections.abc import Callable, Iterator
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster.catalog import admission, catalog, datasets, keys, summary
from kestrel.cluster.catalog.admission import Candidate
from kestrel.cluster.catalog.manifest import Batch, DurableFile, Manifest, is_shard
from kestrel.cluster.catalog.stored_times import StoredTimes
from kestrel.cluster.config import Config
from kestrel.cluster.errors import Unknown
from kestrel.cluster.etcd import Etcd, Session
from kestrel.cluster.restore import labels, twins
from kestrel.cluster.restore.removals import was_removed
from kestrel.cluster.storage import identity
from kestrel.cluster.storage.confirmation import Original, confirm_copies
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.cluster.storage.upload import FolderLost, Upload, takers
from kestrel.errors import ConflictError, InputError, NotFoundError, UnavailableError
from kestrel.io import kept_files
from kestrel.io.source import Source, refuse_unused_option

#: An ingest that is silent for this long loses its folder, and starts again if it wakes.
_LEASE_SECONDS = 10
_ATTEMPTS = 3


class Acknowledgement(NamedTuple):
    """The answer to an ingest: the batch is in the catalog, and on two hosts."""

    batch: Batch
    #: False if an earlier call had already added these points.
    is_new: bool


class _Offer(NamedTuple):
    """An input that has been matched to its dataset, and read through."""

    dataset: str
    #: Its batch lacks what only the upload and the vacancy tell.
    candidate: Candidate
    source: Source
    kept: kept_files.KeptFiles
    #: Added to every id.
    id_offset: int
    #: Of the ids and vectors alone, as they were read.
    points_digest: str

    def remake(self, file: DurableFile, files: list[DurableFile]) -> _native.Blob | bytes:
        """What this input would have put in one of the `files` of a batch of the same points."""
        if not is_shard(file):
            return next((path.read_bytes() for path, _ in self.kept.files if path.name == file.name), b"")
        start = sum(other.rows for other in files if is_shard(other) and other.name < file.name)
        return self.source.points.shard(start, start + file.rows, self.id_offset)


def ingest(
    config: Config,
    etcd: Etcd,
    dataset: str,
    source: Source,
    name: str | None = None,
    progress: Callable[[int], None] = lambda _: None,
    feed_stamp: str = "",
    by_position: bool = False,
    first_id: int | None = None,
    model: str | None = None,
    equal_share: float = 0,
) -> Acknowledgement:
    """Returns once every point is fsynced on two hosts and the batch is recorded. Safe to repeat.

    `progress` hears how many rows are stored so far. Raises `InputError`, and adds nothing, if the input's files
    change before all are stored. For `by_position`, see `Batch`. `first_id` is the
    user's, if there is one. Files must have been opened with it. For `equal_share`, see `identity.refuse_rows_without_ids`.
    """
    datasets.check_name("dataset", dataset)
    if name is not None:
        datasets.check_name("batch", name)
    admission.check_model(model)
    refuse_unused_option(source)
    first_id = identity.first_id_of(source, first_id)
    if config.period_scale == 1:  # An early refusal is not worth a second read of a large cluster's nodes.
        takers(etcd)
    offer = None
    with contextlib.ExitStack() as stack:
        for _ in range(_ATTEMPTS):
            if not offer:
                live, orphans = _neighbours(etcd, dataset)
                with _blaming(orphans):
                    matched = _matched(etcd, dataset, live + orphans, source, first_id)
                    matched = _in_known_types(dataset, live + orphans, matched)
                    outline = replace(_outline(matched, model), is_by_position=by_position)
                    for _, error in _known_objections(dataset, live, orphans, outline):
                        raise error
            with Session(etcd, _LEASE_SECONDS) as session:
                upload = Upload(config, session, dataset, matched.points)
                try:
                    # Announced before the slow validation, so that slices sent together learn of each other.
                    upload.announce()
                    offer = offer or _validated(
                        dataset, matched, stack, name, feed_stamp, by_position, first_id, model
                    )
                    acknowledgement = _add(config, session, offer, upload, progress, equal_share)
                except FolderLost:
                    continue
                except admission.Unmatched:  # Another batch has come since this input was matched.
                    offer = None
                    continue
            return vouch(etcd, dataset, acknowledgement, model)
    raise UnavailableError("the ingest kept losing touch with etcd, and added nothing; run it again")


def rehearse(etcd: Etcd, dataset: str, source: Source, others: list[Batch]) -> Batch:
    """The batch that this input would be beside these others. Raises `InputError` if it does not fit. Nothing is stored."""
    matched = _in_known_types(dataset, others, _matched(etcd, dataset, others, source, None))
    for _, error in admission.misfits(dataset, others, _outline(matched)):
        raise error
    with contextlib.ExitStack() as stack:
        return _validated(dataset, matched, stack).candidate.batch


def vouch(etcd: Etcd, dataset: str, acknowledgement: Acknowledgement, model: str | None) -> Acknowledgement:
    """The last step before any word that a batch is stored. A repeat may be the first to name the dataset's model."""
    if model and not (batch := acknowledgement.batch).model:
        acknowledgement = acknowledgement._replace(batch=admission.name_model(etcd, dataset, batch, model))
    catalog.confirm_sealed(etcd, acknowledgement.batch.folder)
    return acknowledgement


def _neighbours(etcd: Etcd, dataset: str) -> tuple[list[Batch], list[Batch]]:
    """One of each shape of the live batches, and of the orphans that `adopt --all` could put beside them."""
    # The labels come first, so that a batch which is being adopted is seen at least once.
    found = [labels.batch_in(label)[1] for label in labels.of_orphaned_batches(etcd, dataset)]
    live, orphans = list(summary.read(etcd, dataset)[0].samples), list[Batch]()
    for batch in sorted(found, key=lambda batch: batch.ordinal, reverse=True):
        is_new = summary.Shape.of(batch) not in map(summary.Shape.of, live + orphans)
        if is_new and not any(admission.misfits(dataset, live + orphans, batch)):
            orphans += [] if twins.is_unwanted(etcd, dataset, batch.folder) else [batch]
    return live, orphans


def _known_objections(
    dataset: str, live: list[Batch], orphans: list[Batch], outline: Batch
) -> Iterator[tuple[Batch, InputError]]:
    """Those that are known before a row is read. `admit` raises the others of the live batches, and `adopt` of the orphans."""
    yield from admission.unnamed_model(dataset, live + orphans, outline)
    yield from admission.misfits(dataset, live + orphans, outline)
    if not live:
        yield from admission.other_ids(dataset, orphans, outline)
        yield from admission.unconfirmed_order(dataset, orphans, outline)


@contextlib.contextmanager
def _blaming(orphans: list[Batch]) -> Iterator[None]:
    """A refusal names these, since `kestrel batches` does not show them."""
    try:
        yield
    except InputError as error:
        if not orphans:
            raise
        raise InputError(
            f"{error}. The dataset's orphans count too, such as {orphans[0].folder}, until you adopt or discard them"
        ) from None


def _matched(etcd: Etcd, dataset: str, batches: list[Batch], source: Source, first_id: int | None) -> Source:
    """The input with its features in the order of the dataset's."""
    matched = source.matched_to(admission.features_of(batches), f"dataset {dataset}", "this batch")
    # A batch without names was stored as it came. In another order its repeat would pass for new points.
    if matched is source or all(batch.features for batch in batches):
        return matched
    batches = datasets.batches_so_far(etcd, dataset) + batches
    if unnamed := [batch for batch in batches if not batch.features and batch.points == source.points.rows]:
        with contextlib.ExitStack() as stack:
            digest = _validated(dataset, source, stack, first_id=first_id).candidate.batch.digest
        for batch in (batch for batch in unnamed if batch.digest == digest):
            raise ConflictError(
                f"these points are already batch {batch.name} of dataset {dataset}, which holds their features in "
                f"another order than the dataset's; `kestrel drop {dataset} {batch.name}`, and ingest them again"
            )
    return matched


def _in_known_types(dataset: str, batches: list[Batch], source: Source) -> Source:
    """The input with its kept columns cast to the dataset's types, but for those whose own type is wider."""
    if not (kept := source.kept) or not batches:
        return source
    from kestrel.io import drift
    from kestrel.io.kept import KeptColumns, types_of

    known = [batch.kept for batch in batches]
    types = drift.with_fractions(drift.widest(known), kept.schema, kept.pieces)
    types = drift.without_fractions(drift.widened(types, types_of(kept.schema), known), known, kept.pieces)
    if types_of(schema := drift.schema_in(kept.schema, types)) == types_of(kept.schema):
        return source
    cast = partial(drift.piece_in, types=types, owner=f"dataset {dataset}")
    return source._replace(kept=KeptColumns(schema, kept.key, lambda: map(cast, kept.pieces())))


def _outline(source: Source, model: str | None = None) -> Batch:
    """As much of the input's record as is known before a row is read."""
    points, types = source.points, {}
    if source.kept:
        from kestrel.io.kept import types_of

        types = types_of(source.kept.schema)
    key = (source.kept and source.kept.key) or ""
    return Batch(
        name="",
        folder="",
        points=points.rows,
        dim=points.dim,
        shards=0,
        size=0,
        digest="",
        ingested_at="",
        id_type=points.id_type,
        kept=types,
        kept_order=tuple(types),
        metric=points.metric,
        key=key,
        features=source.features,
        has_negative_ids=points.has_negative_ids,
        model=model or "",
    )


def _validated(
    dataset: str,
    source: Source,
    stack: contextlib.ExitStack,
    name: str | None = None,
    feed_stamp: str = "",
    by_position: bool = False,
    first_id: int | None = None,
    model: str | None = None,
) -> _Offer:
    if not 0 <= (first := first_id or source.first_id) <= 2**64 - source.points.rows:
        raise InputError(f"--first-id is {first}, but every row's id must be from 0 to 2^64 - 1")
    digest = kept_files.with_keys(points_digest := source.points.validate(), source.kept)
    if identity.has_key(source):
        id_offset = kept_files.first_row_number(digest)
    elif id_offset := first - source.first_id:  # Points in memory are opened with numbers from 0.
        digest = kept_files.numbered_digest(source.points, first)
    kept = stack.enter_context(kept_files.spooled(source.kept, id_offset))
    batch = replace(
        _outline(source, model),
        name=name or datasets.default_name(digest),
        digest=digest,
        keyed_digest=kept_files.keyed_digest(source.points, kept),
        first_id=first_id,
        has_row_numbers=identity.has_row_numbers(source, first_id),
        is_by_position=by_position,
        feed_stamp=feed_stamp,
    )
    source.points.check_unchanged()
    _native.failpoint("ingest.before_upload")
    candidate = Candidate(batch, bool(name), has_rows_of=identity.finder(source, kept))
    return _Offer(dataset, candidate, source, kept, id_offset, points_digest)


def _add(
    config: Config,
    session: Session,
    offer: _Offer,
    upload: Upload,
    progress: Callable[[int], None],
    equal_share: float,
) -> Acknowledgement:
    etcd, is_open, unanswered = session.etcd, True, None
    times = StoredTimes(partial(_kept_files, config, etcd, config.store_client(), offer))
    offer = offer._replace(candidate=offer.candidate._replace(times_fit=times.fit))
    room = admission.admit(etcd, offer.dataset, offer.candidate)
    if not isinstance(room, Batch) and equal_share < 1:
        identity.refuse_rows_without_ids(
            config, etcd, offer.dataset, offer.source, offer.kept.key, equal_share
        )
    while not isinstance(room, Batch):
        if not is_open:
            # An unanswered record may have landed and been dropped since. Starting over would undo that.
            raise unanswered or FolderLost
        try:
            files = _stored(offer, upload, progress)
            # Other ingests have landed meanwhile, and this one takes its place after them.
            if isinstance(room := admission.admit(etcd, offer.dataset, offer.candidate), Batch):
                break
            batch = replace(
                offer.candidate.batch,
                folder=upload.folder,
                shards=sum(map(is_shard, files)),
                size=sum(file.size for file in files),
                ingested_at=datetime.now(UTC).isoformat(timespec="seconds"),
                features=room.features,
                ordinal=room.ordinal,
            )
            manifest = Manifest(f"batch {batch.name} of dataset {offer.dataset}", files)
            places = twins.earlier_places(etcd, offer.dataset, batch, manifest)
            batch = replace(batch, ordinal=max(places, default=batch.ordinal))
            sealing = room.filling(batch, manifest)
            upload.store_label(sealing)
            _native.failpoint("ingest.before_record")
            try:
                if upload.is_still_stored() and room.record(etcd, batch, manifest, upload.holders_stay()):
                    upload.store_marks(manifest)
                    _native.failpoint("ingest.after_record")
                    return Acknowledgement(batch, is_new=True)
            except Unknown as error:
                unanswered = error
            # Read before `admit` does, so that a record that lands between the two is found.
            is_open = etcd.get(keys.writing(upload.folder)) is not None
            room = admission.admit(etcd, offer.dataset, offer.candidate)
        except InputError as error:
            # A refusal says that nothing was added, but an unanswered record may yet land.
            raise unanswered or error from None
    if room.folder == upload.folder:  # Its record went unanswered, and has landed.
        upload.store_marks(manifest)
    else:
        _native.failpoint("ingest.before_confirm")
        try:
            _confirm_repeat(config, etcd, offer, room, upload.folder)
        except NotFoundError:  # That batch has just been dropped, so this ingest comes after the drop.
            raise unanswered or FolderLost from None
    return Acknowledgement(room, is_new=room.folder == upload.folder)


def _kept_files(
    config: Config, etcd: Etcd, client: _native.StoreClient, offer: _Offer, batch: Batch
) -> Iterator[bytes]:
    """The files of kept columns of the offer's batch, or of a live one."""
    if batch is offer.candidate.batch:
        return (path.read_bytes() for path, _ in offer.kept.files)
    remedy = "drop it, or keep to its unit of time"
    folder = SealedFolder(config, etcd, batch.folder, f"batch {batch.name}", remedy, client)
    return (folder.fetch(file) for file in folder.files if not is_shard(file))


def _stored(offer: _Offer, upload: Upload, progress: Callable[[int], None]) -> list[DurableFile]:
    files = upload.store(progress, offer.kept.files, offer.id_offset)
    offer.source.points.check_unchanged()
    if upload.digest() != offer.points_digest:
        raise InputError("the points changed while they were stored; start again once nothing writes to them")
    return files


def _confirm_repeat(config: Config, etcd: Etcd, offer: _Offer, twin: Batch, scratch: str) -> None:
    """Raises unless `twin` has the offer's ids and kept values too, and enough copies. It makes those that it can."""
    remedy = f"`kestrel drop {offer.dataset} {twin.name}`, and ingest them again"
    # Another backup may have the tombstone of such a folder, and restoring that would delete what it holds.
    if was_removed(etcd, twin.folder):
        raise ConflictError(f"these points are batch {twin.name}, whose drop a restore has undone; {remedy}")

    def remake(file: DurableFile, files: list[DurableFile]) -> _native.Blob | bytes:
        # If no node remembers a drop, a missing file may be the only sign of it.
        may_be_revived = twin.generation < catalog.LastRestore.read(etcd).generation
        return b"" if may_be_revived else offer.remake(file, files)

    confirm_copies(config, etcd, twin.folder, Original(remake, scratch), f"batch {twin.name}", remedy)
    folder = SealedFolder(config, etcd, twin.folder, f"batch {twin.name}", remedy)
    if how := _other_numbers(offer, twin, folder):
        raise ConflictError(
            f"these vectors are already batch {twin.name} of dataset {offer.dataset}, {how}; {remedy}"
        )
    # A batch's digest leaves out its kept values, so a correction of those looks like a repeat.
    if offer.kept.files:
        stored = (folder.fetch(file) for file in folder.files if not is_shard(file))
        if twin.kept != offer.kept.types:
            from kestrel.io.drift import file_in

            stored = (file_in(data, offer.kept.types, "the input") for data in stored)
        try:
            column = kept_files.changed_column(offer.kept, stored)
        except InputError:  # The input's types cannot hold the twin's values.
            column = " or ".join(name for name, kind in twin.kept.items() if kind != offer.kept.types[name])
        if column:
            raise ConflictError(
                f"these points are batch {twin.name}, which has other values of {column}; to correct them, {remedy}"
            )


def _other_numbers(offer: _Offer, twin: Batch, folder: SealedFolder) -> str | None:
    """How the twin's ids differ from the offer's, if they do. No digest covers where the rows' numbers start."""
    import numpy as np

    if twin.key and twin.key == offer.kept.key:
        return None
    shard = next(filter(is_shard, folder.files))
    first_id = int(np.frombuffer(folder.read_ids(shard, np.arange(shard.rows)), np.uint64).min())
    is_by_digest = identity.has_key(offer.source)
    if first_id == kept_files.first_row_number(twin.digest):
        return None if is_by_digest else "without their ids"
    is_same = twin.digest == offer.candidate.batch.digest or first_id == offer.source.first_id
    return None if is_same and not is_by_digest else "with other ids"
