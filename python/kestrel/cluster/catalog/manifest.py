"""The records that the catalog keeps in etcd, and their encodings."""

from collections.abc import Iterable
from dataclasses import asdict, dataclass, field, replace
from typing import NamedTuple, Self

from kestrel.cluster import schema
from kestrel.cluster.errors import Garbled
from kestrel.cluster.packing import pack, unpack
from kestrel.core import batch_order
from kestrel.core.result_format import ENGINE_ID_TYPE, common_id_type
from kestrel.errors import KestrelError

FORMAT_VERSION = 1
#: What an error calls a record whose key is not at hand.
_UNNAMED = "of a batch, a result or their files"


class DurableFile(NamedTuple):
    """A file that cannot be recomputed, and the nodes that hold it."""

    name: str
    size: int
    checksum: str
    rows: int
    nodes: tuple[str, ...]

    def path(self, folder: str) -> str:
        """Its name in a store."""
        return f"{folder}/{self.name}"


@dataclass(frozen=True)
class Manifest:
    """The durable files of a sealed folder."""

    #: What the folder is to a user, such as "batch monday of dataset cards".
    owner: str
    files: list[DurableFile]

    def encode(self) -> dict:
        """As etcd holds it: compressed, since a commit must fit in one request."""
        # Column by column, the names and nodes compress to little beside the checksums.
        packed = pack(list(zip(*self.files, strict=True)))
        return {"version": FORMAT_VERSION, "owner": self.owner, "files": packed}

    @classmethod
    def decode(cls, value: dict) -> Self:
        """Reads what `encode` wrote, in this release or a later one of the same format."""
        body = _checked(value)
        if schema.lacks_a_field(cls, body):
            raise Garbled.of(_UNNAMED)
        columns = unpack(body["files"])
        rows = zip(*columns[: len(DurableFile._fields)], strict=True)  # A newer release may append columns.
        files = [DurableFile(*head, tuple(nodes)) for *head, nodes in rows]
        return cls(body["owner"], files)


@dataclass(frozen=True)
class _Record:
    #: The fields that a newer release wrote and this one does not know.
    _unknown: dict = field(default_factory=dict, kw_only=True, compare=False, repr=False)

    def encode(self) -> dict:
        fields = asdict(self)
        return {"version": FORMAT_VERSION, **fields.pop("_unknown"), **fields}

    @classmethod
    def decode(cls, value: dict) -> Self:
        known, unknown = schema.split(cls, _checked(value))
        if schema.lacks_a_field(cls, known):
            raise Garbled.of(_UNNAMED)
        return cls(
            **{name: tuple(v) if isinstance(v, list) else v for name, v in known.items()}, _unknown=unknown
        )


_NEGATIVE_SUFFIX = ", some negative"


@dataclass(frozen=True)
class Batch(_Record):
    """The points of one acknowledged `ingest`."""

    name: str
    folder: str
    points: int
    dim: int
    shards: int
    size: int
    #: Of all rows, whatever their order or files.
    digest: str
    #: The client's clock, for people to read. Nothing is decided by it.
    ingested_at: str
    #: The revision at which it was acknowledged. Stored only once it is dropped.
    added: int = 0
    #: The integer type that the ids came in, which results give back. Shards hold them as uint64.
    id_type: str = "uint64"
    #: The type of each column that is kept beside the points, in files of their own.
    kept: dict[str, str] = field(default_factory=dict, hash=False)
    #: Their names in the order in which they were given, which the catalog's encoding of `kept` loses.
    kept_order: tuple[str, ...] = ()
    #: For cosine, the shards hold unit vectors.
    metric: str = "euclidean"
    #: The kept column that stands in for ids. Empty without one, and None in the records of earlier releases.
    key: str | None = None
    #: Of the keys and vectors, or if it `lacks_ids`, of the vectors. Unlike `digest`, it does not depend on their order.
    keyed_digest: str = ""
    #: The name of each coordinate. Empty if neither its input nor its dataset had any.
    features: tuple[str, ...] = ()
    #: The `feeds.stamp` of its files from before they were read, if they had one.
    feed_stamp: str = ""
    #: It is stored as a suffix of `id_type`. Release 08b52fe, which would tie such ids in the wrong order,
    #: knows no type of that name, and so cannot commit a job over the batch.
    has_negative_ids: bool = False
    #: Its place among the ingests: the catalog's generation and revision just before it was recorded. Unlike `added`
    #: it is in the label, and so survives a restore. Empty in the records of earlier releases, until an adoption
    #: gives them a longer one.
    ordinal: tuple[int, ...] = ()
    #: The id of its first row, if its rows are numbered from there. Earlier releases did not record it.
    first_id: int | None = None
    #: Whether its ids may be only the numbers of its rows, from a start that another batch can have too.
    has_row_numbers: bool = False
    #: Whether its sender confirmed that the dataset's batches without names have its `features`, in this order.
    is_by_position: bool = False
    #: The encoder that made its vectors, as the user named it. Empty if none was named.
    model: str = ""

    @property
    def generation(self) -> int:
        """That of the catalog into which it was ingested. 0 if that is not known."""
        return self.ordinal[0] if self.ordinal else 0

    @property
    def is_of_earlier_release(self) -> bool:
        """Whether a release that had no ordinals ingested it."""
        return len(self.ordinal) != 2

    @property
    def lacks_ids(self) -> bool:
        """Whether an earlier release took it as a table with neither ids nor a key, so that no job can find its repeats."""
        return self.key == "" and bool(self.keyed_digest)

    def encode(self) -> dict:
        """The record as etcd holds it."""
        value = super().encode()
        value["id_type"] += _NEGATIVE_SUFFIX * value.pop("has_negative_ids")
        return value

    @classmethod
    def decode(cls, value: dict) -> Self:
        """Reads what `encode` wrote."""
        if "has_row_numbers" not in value:
            value = value | {"has_row_numbers": _may_have_row_numbers(value)}
        batch = super().decode(value)
        id_type, suffix, _ = batch.id_type.partition(_NEGATIVE_SUFFIX)
        return replace(batch, id_type=id_type, has_negative_ids=True) if suffix else batch

    @classmethod
    def is_garbled(cls, value: dict) -> bool:
        """Whether damage to the name of a field would have a job miss it, or take its default.

        An earlier release's record may lack such a field, and a later one's have others, but none does both.
        """
        known, unknown = schema.split(cls, _checked(value))
        lacks_a_default = not known.keys() >= {"id_type", "kept_order", "metric"}
        return schema.lacks_a_field(cls, known) or (bool(unknown) and lacks_a_default)


def _may_have_row_numbers(record: dict) -> bool:
    """Of a batch of release 0.5 or earlier. Numbers are uint64, so such ids count as numbers unless the record disproves it."""
    if record.get("has_default_ids") or record.get("first_id") is not None:
        return True
    if record.get("id_type", ENGINE_ID_TYPE) != ENGINE_ID_TYPE:
        return False
    if "has_own_ids" in record:  # 0.4 also said so of a matrix file with a first id, which keeps no columns.
        return not (record["has_own_ids"] and record.get("kept"))
    # Before 0.4 there was no ordinal. 0.5 recorded every first id but one beside a key.
    return len(record.get("ordinal", ())) != 2 or bool(record.get("key"))


@dataclass(frozen=True)
class Result(_Record):
    """A committed job, as readers see it."""

    job: str
    dataset: str
    folder: str
    points: int
    k: int
    snapshot_revision: int


@dataclass(frozen=True)
class Copies(_Record):
    """Where a file is, once that differs from its manifest."""

    nodes: tuple[str, ...]
    #: Nodes that may be unlinking their copy right now. None may be given a new one.
    leaving: tuple[str, ...] = ()

    @classmethod
    def decode(cls, value: dict) -> Self:
        """Every release writes `leaving`, so a record without it is damaged."""
        if "leaving" not in _checked(value):
            raise Garbled.of(_UNNAMED)
        return super().decode(value)


class Shard(NamedTuple):
    """One file of a job's input, with the batch and the folder that it belongs to."""

    batch: str
    folder: str
    file: DurableFile


@dataclass(frozen=True)
class Snapshot:
    """A dataset at one revision. A shard's index in a job is its position in `shards`.

    `batches` are oldest first. `shards` are in the order in which their batches were recorded.
    """

    dataset: str
    revision: int
    batches: list[Batch]
    shards: list[Shard]
    #: What the job that pinned it asked for. None without a job, or if the pin has yet to be migrated.
    k: int | None = None
    #: Whether a checksum covers which batches these are. If not, that rests on etcd's revisions.
    is_vouched_for: bool = False
    #: By its path, the `Omission.bitmap` of each shard that has rows which the job leaves out.
    left_out: dict[str, str] = field(default_factory=dict)
    #: The names of the batches that hold the job's queries. Their shards then come last.
    queries: tuple[str, ...] = ()

    @property
    def dim(self) -> int:
        """The dimension, which all its batches share."""
        return self.batches[0].dim

    @property
    def metric(self) -> str:
        """The metric, which all its batches share."""
        return self.batches[0].metric

    @property
    def has_negative_ids(self) -> bool:
        """Whether any of its batches has one."""
        return any(batch.has_negative_ids for batch in self.batches)

    @property
    def id_type(self) -> str:
        """The type that holds the ids of all its batches."""
        return common_id_type([batch.id_type for batch in self.batches], self.has_negative_ids)

    @property
    def points(self) -> int:
        """The number of points in all its batches."""
        return sum(batch.points for batch in self.batches)

    @property
    def query_rows(self) -> int:
        """How many of those are queries."""
        queries = set(self.queries)
        return sum(batch.points for batch in self.batches if batch.name in queries)


def oldest_first(recorded: Iterable[Batch]) -> list[Batch]:
    """Puts batches that are given in the order of their records' revisions in that of `batch_order`."""
    placed, latest = [], ((), "")
    for batch in recorded:
        # One without an ordinal follows all that were recorded before it.
        place = (batch.ordinal, batch.folder) if batch.ordinal else latest
        latest = max(latest, place)
        placed.append((place, batch))
    ingested = (batch for _, batch in sorted(placed, key=lambda pair: pair[0]))
    return batch_order.oldest_first(ingested, lambda batch: batch.name)


def short_digest(digest: str) -> str:
    """The short form of a digest of some rows."""
    return digest[:16]


def sign_conflict(batches: Iterable[tuple[str, str, bool]]) -> str | None:
    """Says why some batches cannot share a dataset, if so. Each is its name in words, its `id_type` and `has_negative_ids`."""
    negative, unsigned = None, None
    for name, id_type, has_negative_ids in batches:
        negative = name if has_negative_ids else negative
        unsigned = name if id_type == ENGINE_ID_TYPE else unsigned
    if not (negative and unsigned):
        return None
    return f"{negative} has negative ids, and {unsigned} has uint64 ids or row numbers; give every batch int64 ids"


def is_shard(file: DurableFile) -> bool:
    """Whether this file of a batch holds points, and not kept columns."""
    return not file.name.startswith("kept-")


def with_current_copies(files: Iterable[DurableFile], moved: dict[str, Copies]) -> list[DurableFile]:
    """A manifest's files, with the nodes that hold them now in place of those where they were first put."""
    return [file._replace(nodes=moved[file.name].nodes) if file.name in moved else file for file in files]


def _checked(value: dict) -> dict:
    fields = dict(value)
    if (version := fields.pop("version", None)) is None:
        raise Garbled.of(_UNNAMED)
    if version != FORMAT_VERSION:
        raise KestrelError(
            f"the catalog holds a record of format {version}, and this Kestrel reads format "
            f"{FORMAT_VERSION}; install the version that the cluster runs"
        )
    return fields
