"""A backup, and an adoption from a label, keep a batch's model, and a job's queries and the rows that it was without."""

import pytest
from kestrel.cluster.catalog import keys
from kestrel.errors import InputError

from tests.cluster.restore.test_across_a_restore import restore


def test_they_outlive_a_restore(start_rig):
    rig, answers = start_rig(2), {}
    client, choices = rig.client, {"queries_batch": "b1", "without": {"id": [3, 4, 105]}}

    def ingest_and_run(dataset: str) -> None:
        client.ingest(dataset, rig.points(50, 0), batch="b0")
        client.ingest(dataset, rig.points(50, 100), batch="b1", model="encoder-1")
        answers[dataset] = client.run(dataset, dataset, **choices).to_arrow()

    ingest_and_run("saved")
    rig.kestrel("backup", rig.folder / "backup")
    ingest_and_run("adopted")
    restore(rig)
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))
    with pytest.raises(InputError, match="encoder-1"):
        client.ingest("adopted", rig.points(50, 200))
    rig.kestrel("orphans", "adopt", "--all")

    for dataset, rows in answers.items():
        assert [batch.model for batch in client.batches(dataset)] == ["", "encoder-1"]
        with pytest.raises(InputError, match="encoder-1"):
            client.ingest(dataset, rig.points(50, 200), model="encoder-2")
        assert len(rows) == 49 and client.run(dataset, dataset, **choices).to_arrow() == rows
        rig.kestrel("verify", dataset, "--here")
