"""The passes over one file. Each returns little, so that it can run where the file lies."""

import os
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from kestrel.core.options import SCORINGS, has_first_scores
from kestrel.errors import WrongResultError
from kestrel.verify import nearest
from kestrel.verify.folding import joined_by
from kestrel.verify.progress import titled
from kestrel.verify.signs import flipped

RESULT_COLUMNS = ["id", "neighbors", "distances"]
#: The default score as it was first defined, which the results of that time keep.
FIRST_COMBINED = "combined-1"
#: The same for its second definition, which capped each measure at the largest float32, as the first did.
SECOND_COMBINED = "combined-2"
SCORE_COLUMNS = ["score", "reason"]
#: A row's reason is held as its position here.
REASONS = ("far", "local")
#: The Python between NumPy's calls keeps more threads than this from helping.
THREADS = min(16, os.cpu_count() or 1)
_BLOCK_ENTRIES = 1 << 16


class Piece(Protocol):
    """Some rows of the input, as (id, vector), or of the result, as (id, neighbors, distances) and any score and reason."""

    rows: int

    def batches(self) -> Iterator[pa.RecordBatch]:
        """Its rows, a batch at a time."""


class Rows(NamedTuple):
    """Some rows of a result, as arrays with an entry for each."""

    ids: np.ndarray
    neighbors: np.ndarray
    distances: np.ndarray
    #: All 1 if the result has none.
    scores: np.ndarray
    #: Positions in `REASONS`, or -1 for any other value. All 0 if the result has no scores.
    reasons: np.ndarray

    def take(self, index: np.ndarray | slice) -> "Rows":
        """The rows that `index` picks."""
        return Rows(*(column[index] for column in self))

    def in_blocks(self) -> Iterator["Rows"]:
        """The same rows, so few at a time that the arrays made from their lists stay in a cache."""
        step = 1 + _BLOCK_ENTRIES // max(1, self.neighbors.shape[1])
        return (self.take(slice(start, start + step)) for start in range(0, len(self.ids), step))

    @staticmethod
    def join(parts: list["Rows"]) -> "Rows":
        """The rows of all `parts`, in order."""
        return Rows(*(np.concatenate(column) for column in zip(*parts, strict=True)))


@dataclass(frozen=True)
class Claims:
    """What a result's report says of it."""

    k: int
    digest: str | None = None
    #: One of `SCORINGS`, `FIRST_COMBINED` or `SECOND_COMBINED`, if it has scores.
    scoring: str | None = None
    metric: str = "euclidean"
    #: Whether the rows are those of queries from another input.
    has_queries: bool = False
    #: Whether ids, which every piece then gives as uint64, are in the order of signed numbers.
    is_signed: bool = False
    #: The scores and the groups are those of the points times this power of two.
    scale_exponent: int = 0

    @staticmethod
    def of(report: dict) -> "Claims":
        """What a result's report claims."""
        scoring = report.get("scores")
        # Earlier versions had scorings of other names, and no groups. Their scores are not checked.
        is_checked = scoring in SCORINGS or "duplicate_groups" in report
        if has_first_scores(report):
            scoring = FIRST_COMBINED
        elif scoring == "combined" and report["score_definition"] == 2:
            scoring = SECOND_COMBINED
        return Claims(
            report["k"],
            report.get("digest"),
            scoring if is_checked else None,
            report.get("metric", "euclidean"),
            "queries" in report,
            str(report.get("id_type")).startswith("int"),
            report.get("scores_scaled_by_power_of_two", 0),
        )


@dataclass(frozen=True)
class Draw:
    """The random choices of one verification. They are made after the result was."""

    salt: int
    #: Rows whose id hashes below this share of the range are compared with brute force.
    sample_share: float
    #: Ids that hash below this share are gathered and compared one by one.
    listed_share: float
    #: How many of the rows with the farthest last neighbour are compared too.
    farthest_count: int
    #: And how many of those with the highest scores.
    top_count: int
    #: See `Claims`. Equal scores go by their ids.
    is_signed: bool = False

    def hashes(self, ids: np.ndarray, lane: int = 0) -> np.ndarray:
        """Distinct ids never share a hash."""
        return mix(ids ^ np.uint64((self.salt >> 64 * lane) % 2**64))

    def below(self, hashes: np.ndarray, share: float) -> np.ndarray:
        """Which of `hashes` lie in the lowest `share` of their range: a sample that any process draws
        alike."""
        return hashes <= np.uint64(min(int(share * 2**64), 2**64 - 1))


def mix(values: np.ndarray) -> np.ndarray:
    """SplitMix64's finaliser, which is a bijection of uint64."""
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        values = (values ^ values >> np.uint64(shift)) * np.uint64(factor)
    return values ^ values >> np.uint64(31)


class Census(NamedTuple):
    """Enough of a multiset of ids to tell it from any other, but for a chance of about 2⁻¹²⁸."""

    count: int
    sums: np.ndarray
    listed: np.ndarray

    @staticmethod
    def of(ids: np.ndarray, draw: Draw) -> "Census":
        """The census of some ids."""
        lanes = [draw.hashes(ids, lane) for lane in (0, 1)]
        sums = np.array([lane.sum() for lane in lanes], np.uint64)
        return Census(len(ids), sums, ids[draw.below(lanes[0], draw.listed_share)])

    @staticmethod
    def join(parts: list["Census"]) -> "Census":
        """The census of all `parts` together, whose sums do not depend on their order."""
        counts, sums, listed = zip(*parts, strict=True)
        return Census(sum(counts), np.sum(sums, axis=0, dtype=np.uint64), np.concatenate(listed))


class Leaders(NamedTuple):
    """Some of the highest scores. Their lists are left behind, since every file has as many contenders."""

    ids: np.ndarray
    scores: np.ndarray

    @staticmethod
    def among(parts: list["Leaders"], draw: Draw) -> "Leaders":
        """As many as `draw` asks for, in the order of `kestrel outliers`."""
        count = draw.top_count
        ids, scores = (np.concatenate(column) for column in zip(*parts, strict=True))
        kept = (
            np.flatnonzero(scores >= np.partition(scores, -count)[-count])
            if 0 < count < len(ids)
            else np.arange(min(len(ids), count))
        )
        kept = kept[np.lexsort((flipped(ids[kept], draw.is_signed), -scores[kept]))[:count]]
        return Leaders(ids[kept], scores[kept])


class Summary(NamedTuple):
    """What one pass learns of some rows of the result."""

    census: Census
    #: The two halves of the sum of the rows' hashes.
    digest: np.ndarray
    drawn: Rows
    far: Rows
    leaders: Leaders

    @staticmethod
    def join(parts: list["Summary"], draw: Draw) -> "Summary":
        """The summary of all `parts` together, keeping only as many extreme rows as `draw` asks for."""
        censuses, digests, drawn, far, leaders = zip(*parts, strict=True)
        return Summary(
            Census.join(censuses),
            np.sum(digests, axis=0, dtype=np.uint64),
            Rows.join(drawn),
            farthest(Rows.join(far), draw.farthest_count),
            Leaders.among(leaders, draw),
        )


def result_rows(piece: Piece, k: int, has_scores: bool) -> Iterator[Rows]:
    """The rows of a piece of the result, a batch at a time."""
    for batch in piece.batches():
        check_types(batch, has_scores)
        scores, reasons = np.ones(len(batch), np.float32), np.zeros(len(batch), np.int32)
        if has_scores:
            if absent := [name for name in SCORE_COLUMNS if name not in batch.schema.names]:
                raise WrongResultError(
                    f"the row of id {batch.column(0)[0]} has no {absent[0]}s, though the report says so"
                )
            scores = batch["score"].to_numpy(zero_copy_only=False)
            reasons = (
                pc.index_in(batch["reason"].cast(pa.string()), pa.array(REASONS)).fill_null(-1).to_numpy()
            )
        ids, neighbors, given = _ids(batch), _matrix(batch, 1, k), _matrix(batch, 2, k)
        if neighbors.dtype.kind == "i" and neighbors.min(initial=0) < 0:
            row, rank = np.argwhere(neighbors < 0)[0]
            raise WrongResultError(f"id {ids[row]} lists {neighbors[row, rank]}, which is not in the input")
        with np.errstate(over="ignore"):
            distances = given.astype(np.float32, copy=False)
        if given.dtype != np.float32 and (is_finer := (distances != given).any(axis=1)).any():
            raise WrongResultError(f"the row of id {ids[is_finer][0]} has a distance that is no float32")
        yield Rows(ids, neighbors.astype(np.uint64, copy=False), distances, scores, reasons)


def item_type(kind: pa.DataType) -> pa.DataType:
    """Of the values in a list, however they are encoded. The null type for what is no list."""
    is_list = hasattr(kind, "value_field")
    return _decoded(kind.value_type) if is_list else pa.null()


def _decoded(kind: pa.DataType) -> pa.DataType:
    return kind.value_type if pa.types.is_dictionary(kind) else kind


def check_types(batch: pa.RecordBatch, has_scores: bool) -> None:
    """A cast to the expected type would mend some wrong values, and break down on others."""

    def is_number(kind: pa.DataType) -> bool:
        return pa.types.is_floating(kind) or pa.types.is_integer(kind)

    kinds = dict(zip(batch.schema.names, batch.schema.types, strict=True))
    verdicts = {"id": pa.types.is_integer(_decoded(kinds["id"])) or pa.types.is_decimal(kinds["id"])}
    for name, is_right in (("neighbors", pa.types.is_integer), ("distances", is_number)):
        # Lists that are all empty may have no type of item.
        verdicts[name] = is_right(item_type(kinds[name])) or kinds[name] == pa.list_(pa.null())
    if has_scores and "score" in kinds:
        verdicts["score"] = is_number(kinds["score"])
    if has_scores and "reason" in kinds:
        verdicts["reason"] = not pa.types.is_nested(kinds["reason"])
    for name in (name for name, is_right in verdicts.items() if not is_right):
        raise WrongResultError(f"the column {name!r} of the result holds {kinds[name]}")
    if batch["id"].null_count:
        raise WrongResultError("a row of the result has no id")
    if len(batch) and (least := pc.min(batch["id"].cast(_decoded(kinds["id"]))).as_py()) < 0:
        raise WrongResultError(f"id {least} is not in the input")


@titled("checking the form of each row")
@joined_by(lambda parts, _claims, draw: Summary.join(parts, draw))
def summarize_result(piece: Piece, claims: Claims, draw: Draw) -> Summary:
    """Checks the form of every row, hashes it, and chooses the rows to compare."""
    summaries = []
    for rows in result_rows(piece, claims.k, bool(claims.scoring)):
        digest = np.zeros(2, np.uint64)
        for block in rows.in_blocks():
            _check_form(block, claims)
            if claims.digest:
                digest += _digest(block)
        drawn = rows.take(draw.below(draw.hashes(rows.ids), draw.sample_share))
        far, leaders = (
            farthest(rows, draw.farthest_count),
            Leaders.among([Leaders(rows.ids, rows.scores)], draw),
        )
        summaries.append(Summary(Census.of(rows.ids, draw), digest, drawn, far, leaders))
    return Summary.join(summaries, draw)


@titled("reading the top outliers' lists", is_light=True)
def pick_rows(piece: Piece, claims: Claims, wanted: np.ndarray) -> list[Rows]:
    """The rows of the ids in `wanted`."""
    piece = piece.narrowed_to(wanted) if hasattr(piece, "narrowed_to") else piece
    picked = (
        rows.take(is_in(rows.ids, wanted)) for rows in result_rows(piece, claims.k, bool(claims.scoring))
    )
    return [rows for rows in picked if len(rows.ids)]


@titled("reading the input's ids", is_light=True)
def summarize_input(piece: Piece, wanted: np.ndarray, draw: Draw) -> tuple[Census, np.ndarray, np.ndarray]:
    """The ids' census, and the ids and vectors of the points in `wanted`."""
    censuses, ids_found, vectors_found = [], [], []
    for ids, vectors in points_of(piece):
        censuses.append(Census.of(ids, draw))
        found = is_in(ids, wanted)
        ids_found.append(ids[found])
        vectors_found.append(vectors[found])
    return Census.join(censuses), np.concatenate(ids_found), np.concatenate(vectors_found)


@titled("comparing the kept columns' ids", is_light=True)
def count_ids(piece: Piece, draw: Draw) -> Census:
    """The census of a piece's first column."""
    nothing = Census.of(np.zeros(0, np.uint64), draw)
    return Census.join([nothing, *(Census.of(_ids(batch), draw) for batch in piece.batches())])


@titled("brute force")
@joined_by(lambda parts, _queries, k: nearest.nearest(parts, k))
def search_input(piece: Piece, queries: nearest.Queries, k: int) -> nearest.Pairs:
    """Each query's `k` nearest among the points of one piece, by brute force."""
    return nearest.nearest([nearest.scan(queries, *points, k) for points in points_of(piece)], k)


def k_distances_of(rows: Rows) -> np.ndarray:
    """The distance of each row's last neighbour, or 0 if it has none."""
    return rows.distances[:, -1] if rows.distances.size else np.zeros(len(rows.ids), np.float32)


def farthest(rows: Rows, count: int) -> Rows:
    """Outliers search the widest, and are what the lists are wanted for."""
    reach = k_distances_of(rows)
    return rows.take(np.argpartition(reach, -count)[-count:]) if len(reach) > count else rows


def is_in(ids: np.ndarray, wanted: np.ndarray) -> np.ndarray:
    """Which of `ids` are among the `wanted`."""
    return pc.is_in(pa.array(ids), pa.array(wanted)).to_numpy(zero_copy_only=False)


def _digest(rows: Rows) -> np.ndarray:
    """The wrapping sums of the high and of the low halves of the rows' hashes. A row's is the 128-bit XXH3,
    seeded with its id, of its neighbours as uint64 and then its distances as float32, little-endian."""
    parts = rows.neighbors.astype("<u8", copy=False), rows.distances.astype("<f4", copy=False)
    content = np.hstack([part.view(np.uint8) for part in parts])
    texts = content.view(f"V{content.shape[1]}").ravel().tolist() if content.size else [b""] * len(content)
    hashes = b"".join(map(xxhash.xxh3_128_digest, texts, rows.ids.tolist()))
    return np.frombuffer(hashes, ">u8").reshape(-1, 2).sum(axis=0, dtype=np.uint64)


def _check_form(rows: Rows, claims: Claims) -> None:
    with_self = np.sort(
        rows.neighbors if claims.has_queries else np.column_stack([rows.ids, rows.neighbors]), axis=1
    )
    faults = {
        "lists itself, or a neighbour twice": with_self[:, 1:] == with_self[:, :-1],
        "has a distance that is negative or not a number": ~(rows.distances >= 0),
        "has distances out of order": rows.distances[:, 1:] < rows.distances[:, :-1],
        "has a score that is negative or not finite": ~(np.isfinite(rows.scores) & (rows.scores >= 0))[
            :, None
        ],
        "has a reason that is neither far nor local": rows.reasons[:, None] < 0,
    }
    if claims.has_queries and claims.scoring:
        is_other = (rows.scores != k_distances_of(rows).clip(max=np.finfo(np.float32).max)) | (
            rows.reasons > 0
        )
        faults["has a score that is not its k-distance"] = is_other[:, None]
    for fault, cells in faults.items():
        if cells.any():
            raise WrongResultError(f"the row of id {rows.ids[cells.any(axis=1)][0]} {fault}")


def points_of(piece: Piece) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """The ids and the vectors of a piece of the input, a batch at a time."""
    for batch in piece.batches():
        yield _ids(batch), vectors_of(batch)


def vectors_of(batch: pa.RecordBatch) -> np.ndarray:
    """The matrix of a batch of the input, in the type that it has there."""
    return _matrix(batch, 1, len(batch.column(1)[0]))


def _ids(batch: pa.RecordBatch) -> np.ndarray:
    return batch.column(0).cast(pa.uint64()).to_numpy()


def _matrix(batch: pa.RecordBatch, index: int, width: int) -> np.ndarray:
    column = batch.column(index)
    values = column.flatten()
    odd = np.flatnonzero(pc.list_value_length(column).fill_null(-1).to_numpy() != width)
    if len(odd) or values.null_count:
        where = f"id {batch.column(0)[odd[0]]}" if len(odd) else "a row"
        raise WrongResultError(f"{where} does not have {width} {batch.schema.names[index]}")
    return values.to_numpy().reshape(len(column), width)
