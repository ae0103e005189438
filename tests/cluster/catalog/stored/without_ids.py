"""Batches as releases up to 99d274fb stored them when a table had neither ids nor a key."""

import numpy as np
from kestrel.cluster.catalog import keys
from kestrel.io import inputs
from kestrel.io.kept_files import first_row_number


def rewrite(rig, dataset: str, name: str, **fields) -> None:
    record = rig.etcd.get(keys.batch(dataset, name))
    rig.etcd.put(record.key, record.value | fields | {"first_id": None})


def ingest_table(rig, dataset: str, table, **options):
    with inputs.opened(
        table, keep=options.get("keep", ()), metric=options.get("metric", "euclidean")
    ) as source:
        digest = source.points.validate()
        of_vectors = source.points.digest_under(0, np.zeros(len(table), np.uint64))
    batch = rig.client.ingest(dataset, table, first_id=first_row_number(digest), **options)
    rewrite(rig, dataset, batch.name, digest=digest, keyed_digest=f"{of_vectors:032x}")
    return batch
