"""The decoder tells from any release's record or label whether a batch's ids may be only the numbers of its rows."""

import json
import tarfile
from pathlib import Path

import pytest
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.restore.labels import batch_in, job_in


@pytest.mark.parametrize("release", ["08b52fe", "91b70f1", "99d274fb", "ba6d3ef2"])
def test_a_record_tells_whether_its_ids_may_be_row_numbers(release):
    with tarfile.open(Path(__file__).with_name("stored") / f"{release}.tar.xz") as archive:
        files = [file for file in archive if "/labels/" in file.name and file.name.endswith(".json")]
        labels = [json.load(archive.extractfile(file)) for file in files]
    batches = [batch_in(label) for label in labels if not job_in(label)]
    numbered = {dataset for dataset, batch in batches if batch.has_row_numbers}
    assert {dataset for dataset, _ in batches} - numbered == {"angles", "cards", "named"}
    assert all(batch.has_row_numbers == (dataset in numbered) for dataset, batch in batches)
    assert all(Batch.decode(batch.encode()) == batch for _, batch in batches)

    # The same records with uint64 ids of their own, which only some releases can tell from numbers.
    proved = set()
    for label in (label for label in labels if not job_in(label)):
        (record,) = label["records"].values()
        record["id_type"] = "uint64"
        dataset, batch = batch_in(label)
        proved |= set() if batch.has_row_numbers else {dataset}
    assert proved == {"99d274fb": {"cards"}, "ba6d3ef2": {"angles", "cards", "named"}}.get(release, set())
