"""A result on a disk has no manifest, and may be copied in part. Its readers must notice."""

import shutil

import kestrel
import numpy as np
import pytest
from kestrel import cli, errors


@pytest.mark.parametrize("change", ["removed", "doubled"])
def test_a_folder_with_too_few_rows_or_too_many_is_refused(tmp_path, change):
    points, out = tmp_path / "in.npy", tmp_path / "out"
    np.save(points, np.random.default_rng(0).standard_normal((3000, 3), np.float32))
    assert cli.main(["knn", str(points), str(out), "--scores", "--regions=3"]) == 0
    assert len(kestrel.outliers(out, top=5)) == 5
    file = min(out.glob("*.parquet"))
    file.unlink() if change == "removed" else shutil.copy(file, out / "copy.parquet")
    with pytest.raises(errors.WrongResultError, match="its report says 3,000"):
        kestrel.outliers(out, top=5)
