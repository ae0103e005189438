"""Known faults in reading input. See docs/known-issues.md."""

import subprocess
import sys

import numpy as np
import pyarrow as pa
import pytest
from kestrel import cli
from kestrel.errors import InputError
from kestrel.io import drift
from kestrel.results.folder import FolderResult

from tests.known.marks import known


@known("only distances are compared, and a mirror keeps them")
def test_a_folder_with_neither_digest_nor_sample_refuses_mirrored_points(tmp_path):
    np.save(path := tmp_path / "a.npy", points := np.random.default_rng(0).random((50, 3), np.float32))
    assert cli.main(["knn", str(path), str(tmp_path / "out"), "--scores", "--quiet"]) == 0
    del (result := FolderResult(tmp_path / "out")).report["points_digest"]
    with pytest.raises(InputError, match="not those"):
        result.score(points[:1], points=-points)


@known("Arrow decompresses a whole batch at once")
def test_a_compressed_arrow_file_of_one_batch_is_read_in_pieces(tmp_path):
    table = pa.table({"vector": pa.FixedSizeListArray.from_arrays(np.zeros(1 << 24, np.float32), 64)})
    options = pa.ipc.IpcWriteOptions(compression="lz4")
    with pa.ipc.new_file(path := tmp_path / "a.arrow", table.schema, options=options) as file:
        file.write_table(table)
    script = (
        "import sys, pyarrow; from kestrel.io.lake import copies\n"
        "with copies.of_inputs(sys.argv[1:], ['id', 'vector']): print(pyarrow.default_memory_pool().max_memory())"
    )
    assert int(subprocess.check_output([sys.executable, "-c", script, path])) < table.nbytes


@known(
    "the column would become decimal, which has no NaN, and the catalog does not know that its integers are small"
)
def test_a_column_of_integers_takes_fractions_beside_a_nan():
    piece = pa.table({"amount": [1.5, np.nan]})
    types = drift.with_fractions({"amount": "int64"}, piece.schema, lambda: [piece])
    assert drift.piece_in(piece, types, "the dataset")["amount"][0].as_py() == 1.5
