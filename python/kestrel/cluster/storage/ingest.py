"""From a client's points to an acknowledged batch."""

import contextlib
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster.catalog import catalog, datasets, features, keys
from kestrel.cluster.catalog.manifest import Batch, DurableFile, Manifest, is_shard, sign_conflict
from kestrel.cluster.config import Config
from kestrel.cluster.errors import Unknown
from kestrel.cluster.etcd import Clause, Etcd, Session
from kestrel.cluster.restore import gate, labels
from kestrel.cluster.storage.confirmation import Original, confirm_copies
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.cluster.storage.upload import FolderLost, Upload, takers
from kestrel.core.result_format import ENGINE_ID_TYPE
from kestrel.errors import ConflictError, InputError, UnavailableError
from kestrel.io import kept_files
from kestrel.io.source import Source

#: An ingest that is silent for this long loses its folder, and starts again if it wakes.
_LEASE_SECONDS = 10
_ATTEMPTS = 3


class Acknowledgement(NamedTuple):
    """The answer to an ingest: the batch is in the catalog, and on two hosts."""

    batch: Batch
    #: False if an earlier call had already added these points.
    is_new: bool


class _Repeats:
    """Finds rows among a dataset's batches under other numbers, where no job would notice that they repeat."""

    def __init__(self, dataset: str, source: Source, kept: kept_files.KeptFiles, digest: str):
        self._dataset, self._source, self._kept, self._digest = dataset, source, kept, digest
        #: Whether the rows have ids of their own, which a batch of an earlier release may lack.
        self.has_ids = not (source.is_numbered or kept.key)
        self._digests: dict[str, str] = {}

    def digest_under(self, key: str) -> str:
        """The `keyed_digest` that the rows would have with that key, or with none."""
        if key not in self._digests:
            points = self._source.points
            self._digests[key] = (
                kept_files.keyed_digest(points, self._kept._replace(key=key))
                if key
                else kept_files.unnumbered_digest(points)
            )
        return self._digests[key]

    def look(self, etcd: Etcd) -> tuple[str, list[Clause]]:
        """The digest that the rows go by, and the conditions under which that stays so. Raises if they are a batch's."""
        batches, none_added = datasets.batches_so_far(etcd, self._dataset)
        if any(batch.digest == self._digest for batch in batches):
            return self._digest, [none_added]
        kept, points = self._kept, self._source.points
        alike = [
            batch
            for batch in batches
            if batch.kept.keys() == kept.types.keys() and batch.points == points.rows
        ]
        if self.has_ids:
            # Rows' numbers have always had the engine's type, so a batch of any other came with its own ids.
            alike = [batch for batch in alike if batch.id_type == ENGINE_ID_TYPE]
            numbered = alike and kept_files.numbered_digest(points, self._source.first_id)
            for batch in alike:
                if batch.digest == numbered or (
                    batch.keyed_digest and batch.keyed_digest == self.digest_under("")
                ):
                    raise self._conflict(batch, "without their ids")
            return self._digest, []
        same = [
            batch
            for batch in alike
            if batch.keyed_digest and batch.keyed_digest == self.digest_under(batch.key)
        ]
        # Without a key only its number names a row, so another order cannot pass for the same batch.
        for batch in (batch for batch in same if kept.key and batch.key == kept.key):
            return batch.digest, [none_added]
        for batch in same:
            raise self._conflict(
                batch, "in another order" if batch.key == kept.key else "with another --id-column"
            )
        return self._digest, [none_added]

    def _conflict(self, batch: Batch, how: str) -> ConflictError:
        return ConflictError(
            f"these vectors are already batch {batch.name} of dataset {self._dataset}, {how}; "
            "to number them anew, drop it first"
        )


class _Offer(NamedTuple):
    dataset: str
    name: str | None
    digest: str
    points: _native.Input
    kept: kept_files.KeptFiles
    #: Added to every id.
    id_offset: int
    #: Of the ids and vectors alone, as they were read.
    points_digest: str
    #: See `Batch`.
    keyed_digest: str
    #: None for rows with ids of their own.
    repeats: _Repeats | None
    #: See `Source`.
    features: tuple[str, ...]
    #: See `Batch`.
    feed_stamp: str = ""

    def remake(self, file: DurableFile, files: list[DurableFile]) -> _native.Blob | bytes:
        """What this input would have put in one of the `files` of a batch of the same points."""
        if not is_shard(file):
            return next((path.read_bytes() for path, _ in self.kept.files if path.name == file.name), b"")
        start = sum(other.rows for other in files if is_shard(other) and other.name < file.name)
        return self.points.shard(start, start + file.rows, self.id_offset)


def ingest(
    config: Config,
    etcd: Etcd,
    dataset: str,
    source: Source,
    name: str | None = None,
    progress: Callable[[int], None] = lambda _: None,
    feed_stamp: str = "",
) -> Acknowledgement:
    """Returns once every point is fsynced on two hosts and the batch is recorded. Safe to repeat.

    `progress` hears how many rows are stored so far. Raises `InputError`, and adds nothing, if the input's files
    change before all are stored.
    """
    datasets.check_name("dataset", dataset)
    if name is not None:
        datasets.check_name("batch", name)
    takers(etcd)
    offer = None
    with contextlib.ExitStack() as stack:
        for _ in range(_ATTEMPTS):
            if not offer:
                matched = _in_known_types(etcd, dataset, _matched(etcd, dataset, source))
            with Session(etcd, _LEASE_SECONDS) as session:
                upload = Upload(config, session, dataset, matched.points)
                try:
                    # Announced before the slow validation, so that slices sent together learn of each other.
                    upload.announce()
                    offer = offer or _validated(etcd, dataset, name, matched, stack)
                    acknowledgement = _add(
                        config, etcd, offer._replace(feed_stamp=feed_stamp), upload, progress
                    )
                except FolderLost:
                    continue
                except features.Overtaken:
                    offer = None
                    continue
            catalog.confirm_sealed(etcd, acknowledgement.batch.folder)
            # Once more, since the catalog may have been replaced while this call or its hosts stood still.
            gate.wait(config, etcd, etcd.patience)
            return acknowledgement
    raise UnavailableError("the ingest kept losing touch with etcd, and added nothing; run it again")


def _matched(etcd: Etcd, dataset: str, source: Source) -> Source:
    """The input as the dataset holds its batches: with the features in their order, and a key only if they have it."""
    known = features.of_dataset(etcd, dataset).names if source.features else ()
    matched = source.matched_to(known, f"dataset {dataset}", "this batch")
    if matched is source and not (source.kept and source.kept.key and source.was_numbered()):
        return source
    batches, _ = datasets.batches_so_far(etcd, dataset)

    def with_key_as_stored(each: Source) -> Source:
        # A dataset that was begun before a column `ID` counted as a key goes on without it.
        is_keyless = batches and each.kept and each.kept.key and each.kept.key not in batches[0].kept
        return each._replace(kept=each.kept.without_key()) if is_keyless and each.was_numbered() else each

    # A batch without names was stored as it came. In another order its repeat would pass for new points.
    unnamed = [batch for batch in batches if not batch.features and batch.points == source.points.rows]
    if unnamed and matched is not source:
        with contextlib.ExitStack() as stack:
            digest = _validated(etcd, dataset, None, with_key_as_stored(source), stack).digest
        for batch in (batch for batch in unnamed if batch.digest == digest):
            raise ConflictError(
                f"these points are already batch {batch.name} of dataset {dataset}, which holds their features in "
                f"another order than the dataset's; `kestrel drop {dataset} {batch.name}`, and ingest them again"
            )
    return with_key_as_stored(matched)


def _in_known_types(etcd: Etcd, dataset: str, source: Source) -> Source:
    """The input with its kept columns cast to the dataset's types, but for those whose own type is wider."""
    if not (kept := source.kept) or not (batches := datasets.batches_so_far(etcd, dataset)[0]):
        return source
    from kestrel.io import drift
    from kestrel.io.kept import KeptColumns, types_of

    known = drift.widest(batch.kept for batch in batches)
    types = drift.widest([known, types_of(kept.schema)])
    datasets.check_kept(dataset, known, types_of(schema := drift.schema_in(kept.schema, types)))
    if schema == kept.schema:
        return source
    cast = partial(drift.piece_in, types=types, owner=f"dataset {dataset}")
    return source._replace(kept=KeptColumns(schema, kept.key, lambda: map(cast, kept.pieces())))


def _check_signs(etcd: Etcd, dataset: str, points: _native.Input) -> None:
    """A job checks this again, since two ingests may pass at once."""
    if points.has_negative_ids or points.id_type == ENGINE_ID_TYPE:
        batches, _ = datasets.batches_so_far(etcd, dataset)
        known = [(f"batch {batch.name}", batch.id_type, batch.has_negative_ids) for batch in batches]
        if conflict := sign_conflict([*known, ("this batch", points.id_type, points.has_negative_ids)]):
            raise InputError(conflict)


def _validated(
    etcd: Etcd, dataset: str, name: str | None, source: Source, stack: contextlib.ExitStack
) -> _Offer:
    _check_signs(etcd, dataset, source.points)
    digest = kept_files.with_keys(points_digest := source.points.validate(), source.kept)
    id_offset = kept_files.first_row_number(digest) if source.is_numbered else 0
    kept = stack.enter_context(kept_files.spooled(source.kept, id_offset))
    repeats, keyed_digest = None, ""
    if source.is_numbered or kept.key or source.was_numbered():
        repeats = _Repeats(dataset, source, kept, digest)
        keyed_digest = "" if repeats.has_ids else repeats.digest_under(kept.key)
        digest, _ = repeats.look(etcd)
    source.points.check_unchanged()
    _native.failpoint("ingest.before_upload")
    return _Offer(
        dataset,
        name,
        digest,
        source.points,
        kept,
        id_offset,
        points_digest,
        keyed_digest,
        repeats,
        source.features,
    )


def _add(
    config: Config, etcd: Etcd, offer: _Offer, upload: Upload, progress: Callable[[int], None]
) -> Acknowledgement:
    dataset, points = offer.dataset, offer.points
    is_open, unanswered = True, None
    while not isinstance(
        room := datasets.admit(
            etcd, dataset, offer.name, offer.digest, points.dim, points.metric, offer.kept.types
        ),
        Batch,
    ):
        if not is_open:
            # An unanswered record may have landed and been dropped since. Starting over would undo that.
            raise unanswered or FolderLost
        try:
            files = upload.store(progress, offer.kept.files, offer.id_offset)
            points.check_unchanged()
            if upload.digest() != offer.points_digest:
                raise InputError(
                    "the points changed while they were stored; start again once nothing writes to them"
                )
            named = features.for_batch(etcd, dataset, offer.features)
        except (InputError, features.Overtaken) as error:
            # A refusal says that nothing was added, but an unanswered record may yet land.
            raise unanswered or error from None
        name = offer.name or datasets.default_name(offer.digest)
        size, now = sum(file.size for file in files), datetime.now(UTC).isoformat(timespec="seconds")
        batch = Batch(
            name,
            upload.folder,
            points.rows,
            points.dim,
            sum(map(is_shard, files)),
            size,
            offer.digest,
            now,
            id_type=points.id_type,
            kept=offer.kept.types,
            kept_order=tuple(offer.kept.types),
            metric=points.metric,
            key=offer.kept.key,
            keyed_digest=offer.keyed_digest,
            features=named.names,
            feed_stamp=offer.feed_stamp,
            has_negative_ids=points.has_negative_ids,
        )
        manifest = Manifest(f"batch {name} of dataset {dataset}", files)
        gate.wait(config, etcd, etcd.patience)
        labels.store_label(config.store_client(), etcd, upload.folder, room.clauses(batch, manifest)[1])
        _native.failpoint("ingest.before_record")
        if not upload.is_still_stored():
            is_open = etcd.get(keys.writing(upload.folder)) is not None
            continue
        # Another ingest may have added the same rows, in another order, while these were stored.
        digest, no_rival = offer.repeats.look(etcd) if offer.repeats else (offer.digest, [])
        if digest != offer.digest:
            offer = offer._replace(digest=digest)
            continue
        try:
            if room.record(etcd, batch, manifest, [*upload.holders_stay(), *no_rival, *named.conditions]):
                labels.store_marks(config.store_client(), etcd, upload.folder, manifest)
                _native.failpoint("ingest.after_record")
                return Acknowledgement(batch, is_new=True)
        except Unknown as error:
            unanswered = error
        # Read before `admit` does, so that a record that lands between the two is found.
        is_open = etcd.get(keys.writing(upload.folder)) is not None
    remedy = f"`kestrel drop {dataset} {room.name}`, and ingest them again"
    if room.folder != upload.folder:
        confirm_copies(
            config, etcd, room.folder, Original(offer.remake, upload.folder), f"batch {room.name}", remedy
        )
    else:  # Its record went unanswered, and has landed.
        labels.store_marks(config.store_client(), etcd, upload.folder, manifest)
    # A batch's digest leaves out its kept values, so a correction of those looks like a repeat.
    if offer.kept.files and room.folder != upload.folder:
        folder = SealedFolder(config, etcd, room.folder, f"batch {room.name}", remedy)
        stored = (folder.fetch(file) for file in folder.files if not is_shard(file))
        if room.kept != offer.kept.types:
            from kestrel.io.drift import file_in

            stored = (file_in(data, offer.kept.types, "the input") for data in stored)
        if column := kept_files.changed_column(offer.kept, stored):
            raise ConflictError(
                f"these points are batch {room.name}, which has other values of {column}; to correct them, {remedy}"
            )
    return Acknowledgement(room, is_new=room.folder == upload.folder)
