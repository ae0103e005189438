"""A table gives the same lists, or the same refusal, whichever way it comes."""

import struct
from pathlib import Path

import kestrel
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.errors import InputError
from kestrel.io import inputs, rejects
from kestrel.io.feeds import Rejects
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading
from pyarrow import csv, feather

ROWS = 40
POINTS = np.random.default_rng(0).integers(0, 3000, (ROWS, 2))
COLUMNS = {"x": POINTS[:, 0], "y": POINTS[:, 1]}
WRITERS = {"parquet": pq.write_table, "feather": feather.write_feather, "csv": csv.write_csv}


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def given(table: pa.Table, way: str):
    if way == "memory":
        return table
    WRITERS[way](table, path := f"a.{way}")
    return path


def written(*lines: str) -> str:
    Path("a.csv").write_text("\n".join(lines))
    return "a.csv"


def assert_lists(found, points=POINTS):
    assert np.array_equal(found.neighbors, kestrel.knn(points, 3).neighbors)


class LabelledArray:
    """As xarray's arrays do, it offers a stream with a row for each cell."""

    def __init__(self, values):
        self._values, self.shape, self.dtype = values, values.shape, values.dtype

    def __array__(self, dtype=None, copy=None):
        return self._values

    def __arrow_c_stream__(self, requested_schema=None):
        return pa.table({"values": self._values.ravel()}).__arrow_c_stream__()


def test_an_array_that_also_offers_a_stream_is_a_matrix():
    array = LabelledArray(POINTS)
    found = kestrel.knn(array, 3, keep={"amount": LabelledArray(POINTS[:, 0])})
    assert_lists(found)
    assert found.kept["amount"].to_pylist() == POINTS[:, 0].tolist()
    assert kestrel.Index(array).search(array, k=1).neighbors.ravel().tolist() == list(range(ROWS))
    for shape in (-1,), (-1, 2, 2):
        with pytest.raises(InputError, match="has shape"):
            kestrel.knn(LabelledArray(POINTS.reshape(shape)))


@pytest.mark.parametrize(
    "members", [{"__len__": lambda _: ROWS}, {"columns": ["id", "x"], "__array__": lambda *_, **__: POINTS}]
)
def test_a_table_that_offers_no_stream_is_refused_by_name(members):
    with pytest.raises(InputError, match="Dataset.*Arrow"):
        kestrel.knn(type("Dataset", (), members)())


@pytest.mark.parametrize("way", ["memory", "parquet", "feather"])
@pytest.mark.parametrize("name", ["id", "y"])
@pytest.mark.parametrize(
    "field",
    [
        pa.field("", pa.duration("s")),
        pa.field("", pa.duration("ns")),
        pa.field("", pa.int64(), metadata={"ARROW:extension:name": "units.metres"}),
    ],
    ids=["seconds", "nanoseconds", "metres"],
)
def test_a_count_of_some_unit_is_no_plain_number(field, name, way):
    table = pa.table({"id": np.arange(ROWS), **COLUMNS})
    at = table.column_names.index(name)
    source = given(table.set_column(at, field.with_name(name), table[name].cast(field.type)), way)
    with pytest.raises(InputError, match="in one unit"):
        kestrel.knn(source, vector_column="x,y")
    if way == "parquet":
        with pytest.raises(InputError, match="in one unit"):
            PinnedInput([source], Reading(vector_column="x,y"))
        pq.write_table(table, "plain.parquet")
        assert cli.main(["knn", "plain.parquet", "out", "--vector-column=x,y"]) == 0
        assert cli.main(["verify", source, "out", "--vector-column=x,y"]) == InputError.exit_code


@pytest.mark.parametrize("contain", [pl.DataFrame, pa.Table.to_pandas])
@pytest.mark.parametrize("kind", [pa.duration("ms"), pa.timestamp("ms")], ids=str)
def test_the_transformer_takes_no_time_for_its_count(kind, contain):
    with pytest.raises(InputError, match="in one unit"):
        kestrel.KNeighborsTransformer().fit(
            contain(pa.table({"x": POINTS[:, 0] / 2, "y": pa.array(POINTS[:, 1], kind)}))
        )


@pytest.mark.parametrize("way", ["memory", "feather"])
@pytest.mark.parametrize("encode", [pc.run_end_encode, pc.dictionary_encode])
def test_an_encoding_changes_no_column(encode, way):
    plain = {"id": np.arange(ROWS), **COLUMNS, "day": ["monday"] * ROWS}
    table = pa.table({name: encode(pa.array(values)) for name, values in plain.items()})
    assert_lists(found := kestrel.knn(given(table, way), 3, keep="day"))
    assert found.kept["day"].to_pylist() == plain["day"]


def test_a_column_that_arrow_or_parquet_cannot_hold_is_refused():
    with pytest.raises(InputError, match="Arrow cannot read"):
        kestrel.knn(pl.DataFrame(COLUMNS).cast(pl.Int128))
    either = pa.UnionArray.from_sparse(pa.array([0] * ROWS, pa.int8()), [pa.array(POINTS[:, 0])])
    with pytest.raises(InputError, match="Parquet cannot hold"):
        kestrel.knn(given(pa.table(COLUMNS | {"either": either}), "feather"), keep="either")


@pytest.mark.parametrize("way", ["memory", "parquet", "feather"])
def test_the_tensors_of_another_library_are_vectors(way, request):
    class Tensor(pa.ExtensionType):
        def __arrow_ext_serialize__(self):
            return b""

        @classmethod
        def __arrow_ext_deserialize__(cls, storage_type, serialized):
            return cls(storage_type, "library.tensor")

    lists = pa.array(list(POINTS), pa.large_list(pa.float32()))
    pa.register_extension_type(kind := Tensor(lists.type, "library.tensor"))
    request.addfinalizer(lambda: pa.unregister_extension_type("library.tensor"))
    assert_lists(kestrel.knn(given(pa.table({"vector": kind.wrap_array(lists)}), way), 3))


@pytest.mark.parametrize("way", ["memory", "parquet", "feather"])
@pytest.mark.parametrize("name", ["id", "ID"])
def test_ids_that_pandas_left_in_the_metadata_are_not_replaced(name, way):
    def source(start):
        return given(
            pa.table(pd.DataFrame(COLUMNS, index=pd.RangeIndex(start, start + ROWS, name=name))), way
        )

    with pytest.raises(InputError, match="pandas index that was not stored"):
        kestrel.knn(source(1000), vector_column="x,y")
    assert_lists(kestrel.knn(source(1000), 3, vector_column="x,y", id_column=None))
    assert_lists(kestrel.knn(source(0), 3, vector_column="x,y"))


COUNTERS = [np.arange(ROWS), np.arange(1.0, ROWS + 1), np.random.default_rng(0).permutation(ROWS) + 1000]
COUNTERS += [10 * COUNTERS[2], np.arange(ROWS) + np.arange(ROWS) // 7 * 50]


@pytest.mark.parametrize("way", ["memory", "feather", "csv"])
@pytest.mark.parametrize(
    "counter", COUNTERS, ids=["from 0", "floats", "shuffled", "with a step", "with gaps"]
)
def test_a_column_that_counts_the_rows_is_a_feature_only_on_request(counter, way, capsys):
    source = given(pa.table({"n": counter, **COLUMNS}), way)
    for search in kestrel.knn, kestrel.Index, lambda points: kestrel.knn(points, queries=points):
        with pytest.raises(InputError, match="'n', which only counts its rows"):
            search(source)
    assert_lists(kestrel.knn(source, 3, keep="n"))
    assert_lists(kestrel.knn(source, 3, vector_column="n,x,y"), np.c_[counter, POINTS])
    if way != "memory":
        assert cli.main(["knn", source, "out"]) == InputError.exit_code
        assert "only counts its rows" in capsys.readouterr().err


def test_the_transformer_takes_no_counter_for_a_feature():
    frame = pd.DataFrame({"n": COUNTERS[0], **COLUMNS})
    with pytest.raises(InputError, match="only counts its rows"):
        kestrel.KNeighborsTransformer().fit(frame)
    assert kestrel.KNeighborsTransformer().fit(frame.to_numpy()).n_features_in_ == 3


def test_a_feature_may_count_if_it_is_known_or_alone():
    sweep = pa.table({"x": COUNTERS[0], "y": POINTS[:, 1]})
    assert len(kestrel.Index(pa.table(COLUMNS)).search(sweep, k=1).ids) == ROWS
    assert kestrel.knn(pa.table({"x": COUNTERS[0], "y": np.zeros(ROWS)}), 1).distances.max() == 1


def test_a_second_level_of_a_saved_index_is_no_feature():
    with pytest.raises(InputError, match="'Unnamed: 1', which may be an id"):
        kestrel.knn(
            pa.table({"Unnamed: 0": np.arange(ROWS) // 2, "Unnamed: 1": np.arange(ROWS) % 2, **COLUMNS})
        )


@pytest.mark.parametrize(
    ("cells", "message"),
    [(range(ROWS), "only counts its rows"), (POINTS[:, 0] + 2**30, "float32 cannot hold")],
)
def test_setting_bad_rows_aside_lifts_no_refusal(cells, message):
    lines = [f"{min(row, ROWS - 2)},{cell},{row % 7}" for row, cell in enumerate(cells)]
    with (
        rejects.sifted([written("id,n,x", *lines)], Reading(), (), Rejects("bad.csv", 1, print)) as good,
        pytest.raises(InputError, match=message),
        inputs.opened(list(good)) as source,
    ):
        source.matched_to((), "a new dataset", "this batch")


@pytest.mark.parametrize(
    "lines",
    [
        ["x", "0", "1767225601"],
        ["x", "0", "1767225700"],
        ["x", "0.5", "-1767225601.0"],
        ["x", "0.5", "1.767225601E9"],
        ["x", "0", str(2**60 + 1)],
        ["x", "1767225600", "1767225601.25"],
        ["x;y", "0,5;1", "1767225601,0;1"],
        ["vector", "[0 1]", "[2 1767225601]"],
        ["x", "0", "1767225601.25", "1767225602.25"],
        ["vector", "[1767225600 1]", "[1767225601.25 2]"],
        ["x", "1.7e+18", "1.767225601e+18"],
    ],
    ids=" ".join,
)
def test_the_whole_digits_of_a_csv_are_rounded_only_on_request(lines):
    with pytest.raises(InputError, match="line 3 has .* float32 cannot hold"):
        kestrel.knn(written(*lines), 1)
    assert len(kestrel.knn("a.csv", 1, round_float64=True).ids) == len(lines) - 1


@pytest.mark.parametrize(
    "cell", ["1767225600", str(2**60), "1.7672257e+09", "123456790.0", "25000000.37", "1e30"]
)
def test_a_large_decimal_of_a_csv_is_the_nearest_float32(cell):
    assert kestrel.knn(written("x", "0", cell), 1).distances[0, 0] == np.float32(cell)


@pytest.mark.parametrize("form", ["%.9g", "%.7e", "%g", "%.18e", "%s"])
@pytest.mark.parametrize("scale", [1e9, 1e20])
def test_float32_is_read_from_a_csv_in_any_number_of_digits(form, scale):
    cells = [form % value for value in np.float32(np.random.default_rng(0).uniform(1, 9, 50) * scale)]
    found = kestrel.knn(written("x", *cells), 1)
    assert found.to_arrow() == kestrel.knn(np.float32(cells)[:, None], 1).to_arrow()


@pytest.mark.parametrize(
    "first",
    [
        "unknown,3,4",
        "unknown,0,1",
        "broken,3,4",
        "?,1.5,2",
        "None,3,4",
        "unknown,7,2",
        "?,-,.",
        "Infinity,1,2",
        "2026-01-01,0.5,1",
        "TRUE,NA,1",
    ],
)
def test_a_first_row_is_not_taken_for_names(first):
    with pytest.raises(InputError, match="no names in its first line"):
        kestrel.knn(written(first, "1,2,3", "4,5,7"), 1)


@pytest.mark.parametrize(
    "names", ["amount,0,1", "x,2025,2026", "id,10,50", "none,low,high", "0-9,10-19,20+", "x,y,0.5"]
)
def test_names_may_look_like_values(names):
    assert len(kestrel.knn(written(names, "1,2,3", "4,5,7"), 1).ids) == 2


@pytest.mark.parametrize(
    ("rows", "files", "among"), [(40, 4, 40), (1000, 1, 9000)], ids=["in files", "a sample"]
)
def test_a_shuffled_counter_is_found_across_files_and_in_a_sample(rows, files, among):
    rng = np.random.default_rng(0)
    frame = pd.DataFrame({"n": rng.permutation(among)[:rows], "x": rng.integers(among, size=rows) / 8})
    Path("in").mkdir()
    for file in range(files):
        frame[file::files].to_csv(f"in/{file}.csv", index=False)
    with pytest.raises(InputError, match="has 'n', which only counts its rows"):
        kestrel.knn([f"in/{file}.csv" for file in range(files)])


@pytest.mark.parametrize("rows", [16, 100, 5000])
def test_whole_numbers_that_are_distinct_or_sorted_by_chance_are_features(rows):
    rng = np.random.default_rng(0)
    cents, noise = rng.integers(10**7, size=rows), rng.random(rows)
    for values in cents, np.sort(cents), np.sort(rng.integers(rows, size=rows)), 3600 * np.arange(rows):
        assert len(kestrel.knn(pa.table({"cents": values, "x": noise}), 1).ids) == rows


def test_a_vector_that_was_printed_in_short_is_refused_as_such():
    with pytest.raises(InputError, match=r"\.\.\. in place of most values"):
        kestrel.knn(written("vector", str(np.full(2000, 0.125))))


def test_the_counts_of_an_fbin_may_have_64_bits():
    Path("a.fbin").write_bytes(struct.pack("<QQ", *POINTS.shape) + POINTS.astype("<f4").tobytes())
    assert_lists(kestrel.knn("a.fbin", 3))
    assert cli.main(["knn", "a.fbin", "out"]) == cli.main(["verify", "a.fbin", "out"]) == 0
    assert ((pinned := PinnedInput(["a.fbin"], Reading())).rows, pinned.dim) == POINTS.shape
    with pytest.raises(InputError, match="end the name with .fbin"):
        kestrel.knn(Path("a.fbin").rename("a.bin"))
