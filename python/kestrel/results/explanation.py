"""Why some points score as they do: their measures, and their neighbours with theirs."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import wide_id_type
from kestrel.errors import InputError, NotFoundError
from kestrel.results import ranking
from kestrel.results.conditions import Where, conditions
from kestrel.results.reader import RowReader, kept_names, row_schema

_MEASURES = pa.schema({"score": pa.float32(), "reason": pa.string(), "k_distance": pa.float32()})


def explain(result: RowReader, where: Where, top: int, batch: str | Sequence[str] | None) -> pa.Table:
    """Does what `kestrel.explain` describes."""
    names = kept_names(result.report)
    if not (tests := conditions(where, None, names)):
        raise InputError("say which points to explain, such as --where card_id=4711 or --where id=42")
    if not len(worst := ranking.rank(result, top, where, batch, None)):
        within = "" if batch is None else " in those batches"
        raise NotFoundError(f"{result.name} has no point with {' and '.join(map(str, tests))}{within}")
    points = worst.select(["id", "neighbors", "distances"]).to_pylist()
    ids = np.array([[point["id"], *point["neighbors"]] for point in points], wide_id_type(result.report))
    distances = np.array([[0, *point["distances"]] for point in points], np.float32)
    wanted, places = np.unique(ids.ravel(), return_inverse=True)

    def for_each_entry(known: pa.Table) -> pa.Table:
        """The neighbours of a query have no rows, and so no measures. Nor has a folder their kept columns."""
        return known.take(pc.index_in(pa.array(wanted), known["id"].combine_chunks())).take(places)

    measures, id_type = for_each_entry(measures_of(result, wanted)), row_schema(result.report)[0].type
    columns = {
        ranking.unused_name("point", names): pa.array(ids[:, 0].repeat(ids.shape[1])).cast(id_type),
        ranking.unused_name("rank", names): np.tile(np.arange(ids.shape[1]), len(ids)),
        ranking.unused_name("distance", names): distances.ravel(),
        "id": pa.array(ids.ravel()).cast(id_type),
    }
    columns |= {name: measures[name] for name in ("score", "reason", "k_distance")}
    if names:
        kept = for_each_entry(ranking.columns_of(result, wanted))
        columns |= {name: kept[name] for name in names}
    return pa.table(columns)


def measures_of(result: RowReader, ids: np.ndarray) -> pa.Table:
    """`id`, `score`, `reason` and `k_distance` of some distinct `ids`, ascending."""

    def read(found: tuple[int, np.ndarray]) -> pa.Table:
        rows, (_, scores, is_local) = result.rows_at(*found), result.scores_at(*found)
        distances = pc.list_flatten(rows["distances"]).to_numpy()
        k_distances = distances.reshape(len(rows), len(distances) // len(rows)).max(axis=1, initial=0)
        columns = rows["id"].cast(schema[0].type), scores, ranking.reasons(is_local), k_distances
        return pa.table(columns, schema=schema)

    schema = _MEASURES.insert(0, pa.field("id", wide_id_type(result.report)))
    tables = in_parallel(read, result.find(ids.astype(np.uint64)), result.parts_at_once)
    return pa.concat_tables([schema.empty_table(), *tables]).sort_by("id")
