"""Neighbours and scores for points that came after a job, from that job's points and its result."""

import contextlib
from typing import Any

import numpy as np
import pyarrow as pa

from kestrel.core.measures import measure_bits
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import id_type_of, wide_id_type
from kestrel.errors import InputError
from kestrel.io import inputs
from kestrel.io.kept import joinable
from kestrel.results import own_points, ranking
from kestrel.results.explanation import measures_of
from kestrel.results.id_arrays import type_holding
from kestrel.results.indexed_search import nearest_in
from kestrel.results.own_points import matrix_of, shards_of
from kestrel.results.reader import RowReader

#: The most neighbours, of all new points together, whose rows are looked up. For more, a new job is quicker.
NEIGHBORS_MAX = 1 << 20
#: Those of `crates/rounds/src/scores`, which docs/scores.md gives.
_DUPLICATE_RATIO, _VOUCHING_SHARE, _SHARES = 32, 0.5, (0.75, 0.25, 0.125)


def score(result: RowReader, new: Any, points: Any, keep: Any, reading: dict[str, Any]) -> pa.Table:
    """Does what `kestrel.score` describes. `reading` has the keywords with which both inputs are opened."""
    ranking.require_scores(result)
    report, metric = result.report, result.report.get("metric", "euclidean")
    if "queries" in report:
        raise InputError(
            f"{result.name} has rows only for its queries; score new points against a job without any"
        )
    if "without_file" in report and points is not None:
        raise InputError(
            f"{result.name} was run with --without, so only the job knows its points; leave out --points"
        )
    if report["scores"] == "lof":
        raise InputError(
            f"{result.name} has the score lof; new points can get only the default one, or k-distance"
        )
    if points is None and not result.has_batches:
        raise InputError(
            f"{result.name} holds no vectors; give the input that it was made from, with --points"
        )
    scale = _scale_of(result) if report["scores"] == "combined" else None
    with contextlib.ExitStack() as stack:
        features, shards = report.get("features", ()), None
        if points is not None:
            old = stack.enter_context(own_points.opened(result, points, reading))
            features, shards = old.features or features, old.shards()
        source = stack.enter_context(
            inputs.opened(new, metric=metric, keep=keep, leave_out=list(report.get("kept", ())), **reading)
        )
        source = source.matched_to(features, result.name, "the new points")
        queries, k = source.points, min(report["k"], report["points"])
        if queries.dim != report["dim"]:
            raise InputError(
                f"{result.name} has {report['dim']} dimensions, and the new points {queries.dim}"
            )
        if queries.rows * k > NEIGHBORS_MAX:
            raise InputError(
                f"there are {queries.rows:,} new points; give up to {NEIGHBORS_MAX // k:,}, or run a new job"
            )
        queries.validate()
        ids = np.frombuffer(queries.ids(), np.uint64)
        vectors = matrix_of(pa.concat_tables(shards_of(queries)).sort_by("id"))[np.argsort(np.argsort(ids))]
        kept = source.kept and pa.concat_tables(map(joinable, source.kept.pieces())).drop_columns("id")
        found = (
            result.nearest(vectors, k)
            if shards is None
            else nearest_in(shards, vectors, k, wide_id_type(report))
        )

    neighbors, squared = found.ids, found.squared
    wanted, places = np.unique(neighbors.ravel(), return_inverse=True)
    if len(measures := measures_of(result, wanted)) != len(wanted):
        raise own_points.other_points(result)
    with np.errstate(over="ignore"):
        distances = (squared / 2 if metric == "cosine" else np.sqrt(squared)).astype(np.float32)
    finite, theirs = (
        np.nan_to_num(distances),
        np.nan_to_num(measures["k_distance"].to_numpy())[places].reshape(-1, k),
    )
    scores, is_local = finite[:, -1], np.zeros(len(ids), bool)
    if scale is not None:
        scores, is_local = _combined(finite, theirs, scale, report["points"], 2 if metric == "cosine" else 1)

    id_type, offsets = (
        type_holding(neighbors.astype(id_type_of(report)), ids.astype(queries.id_type)),
        np.arange(len(ids) + 1) * k,
    )
    columns = {"id": ids.astype(id_type), "score": scores} | (
        dict(zip(kept.column_names, kept.columns, strict=True)) if kept else {}
    )
    columns |= {"reason": ranking.reasons(is_local), "k_distance": distances[:, -1]}
    lists = {"neighbors": neighbors.astype(id_type), "distances": distances}
    return pa.table(
        columns | {name: pa.ListArray.from_arrays(offsets, each.ravel()) for name, each in lists.items()}
    )


def _scale_of(result: RowReader) -> np.ndarray:
    """The numbers that `as_numbers` in `crates/rounds/src/scores/ranks.rs` left in one of the result's files."""
    for notes in in_parallel(result.notes_of, range(result.part_count)):
        if text := notes.get(b"kestrel.ranks"):
            return np.fromstring(text, np.int64, sep=" ")
    raise InputError(f"{result.name} does not record its ranks, as an earlier version made it; run it again")


def _combined(
    distances: np.ndarray, theirs: np.ndarray, scale: np.ndarray, count: int, power: int
) -> tuple[np.ndarray, np.ndarray]:
    """Each list's default score, and whether its reason is "local", given its neighbours' k-distances."""
    usual, ratio = float(scale[:1].astype(np.uint32).view(np.float32)[0]), _DUPLICATE_RATIO**power
    own = distances[:, -1].astype(np.float64)
    is_alone = ~((distances < theirs) & (distances > _VOUCHING_SHARE**power * own[:, None])).any(axis=1)
    stand_in, theirs = np.minimum(own, usual), theirs.astype(np.float64)
    is_group = ratio * theirs < stand_in[:, None]
    mean, narrow_mean = (
        np.where(is_group, stand_in[:, None], theirs).mean(axis=1),
        theirs.clip(usual / ratio).mean(axis=1),
    )
    excess, may_be_odd = own - np.maximum(mean, stand_in), is_alone & (ratio * own > usual)
    with np.errstate(all="ignore"):
        measures = (
            own + excess + is_alone * excess.clip(0),
            np.where(may_be_odd & (own > mean), own / mean, 0),
            np.where(may_be_odd & (own > narrow_mean) & is_group.any(axis=1), own / narrow_mean, 0),
        )
    rarities, rest = [], scale[1:]
    for share, values in zip(_SHARES, measures, strict=True):
        (first, _), counts, rest = np.split(rest, [2, 2 + rest[1]])
        # A float's leading 16 bits are its bin. `higher` counts the job's values beyond each edge.
        edges, higher = np.arange(first, first + len(counts) + 1) << 16, np.r_[counts[::-1].cumsum()[::-1], 0]
        bits = measure_bits(values)
        rarities.append((values > 0) * share * count / (1 + np.interp(bits, edges, higher)))
    far, local = rarities[0].clip(1), np.maximum(*rarities[1:])
    return np.maximum(far, local).astype(np.float32), local > far
