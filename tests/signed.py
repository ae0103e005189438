"""Points with ids of both signs, and their twins, whose ids are shifted above zero and so have the same order."""

import numpy as np
import pyarrow as pa


def points(id_type: str, count: int, seed: int = 0, dtype=np.float32) -> pa.Table:
    """They lie on a small lattice, so nearly every list has ties. A fifth are copies of two vectors, as a bot leaves them."""
    random, limits = np.random.default_rng(seed), np.iinfo(id_type)
    drawn = random.integers(limits.min, limits.max, 20 * count, id_type)
    ids = np.array([*dict.fromkeys([limits.min, -1, 0, limits.max, *drawn.tolist()])][:count], id_type)
    vectors = random.integers(1, 3 + round(count ** (1 / 3)), (count, 3)).astype(dtype)
    vectors[: count // 5] = vectors[np.arange(count // 5) % 2]
    vectors[-1] += 0.1
    lists = pa.FixedSizeListArray.from_arrays(vectors.ravel(), 3)
    return pa.table({"id": ids, "vector": lists, "card": np.arange(count) % 7})


def shifted(table: pa.Table) -> pa.Table:
    """The table with 2^63 added to every id."""

    def up(value):
        return list(map(up, value)) if isinstance(value, list) else value + 2**63

    columns = dict(zip(table.column_names, table.columns, strict=True))
    for name in columns.keys() & {"id", "point", "neighbors"}:
        kind = pa.list_(pa.uint64()) if name == "neighbors" else pa.uint64()
        columns[name] = pa.array(up(table[name].to_pylist()), kind)
    return pa.table(columns)


def assert_twins(signed: pa.Table, twin: pa.Table) -> None:
    assert len(signed) and shifted(signed).to_pydict() == twin.to_pydict()


def assert_same_answers(result, twin, table: pa.Table, **vectors) -> None:
    """Asks a scored result, and the folder of its twin, every question. `vectors` is what `result.score` needs."""
    assert_twins(result.to_arrow().sort_by("id"), twin.to_arrow().sort_by("id"))
    for ask in (
        lambda each: each.outliers(len(table)),
        lambda each: each.outliers(5, by="card", where={"card": [1, 2, 3]}),
        lambda each: each.outliers(5, new_since=each),
        lambda each: each.groups(),
        lambda each: each.groups(1),
        lambda each: each.groups(by="card"),
        lambda each: each.explain("card=3"),
    ):
        assert_twins(ask(result), ask(twin))
    assert_twins(result.explain("id=-1"), twin.explain(f"id={2**63 - 1}"))
    assert_twins(result.outliers(50, where="id < -1"), twin.outliers(50, where=f"id < {2**63 - 1}"))
    assert_twins(result.outliers(exclude={"id": [-1]}), twin.outliers(exclude={"id": [2**63 - 1]}))
    assert [each + 2**63 for each in result.neighbors(-1).neighbors] == twin.neighbors(2**63 - 1).neighbors
    new = points(str(table["id"].type), 40, seed=5)
    assert_twins(result.score(new, **vectors), twin.score(shifted(new), points=shifted(table)))
