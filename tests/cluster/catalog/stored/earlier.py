"""A batch's record as an earlier release would have written it."""

from kestrel.cluster.catalog import keys


def rewrite(rig, dataset: str, name: str, release: str, *, is_matrix: bool = False) -> None:
    entry = rig.etcd.get(keys.batch(dataset, name))
    record = dict(entry.value)
    is_numbered = record.pop("has_row_numbers")
    del record["is_by_position"]
    if release != "0.3":
        record["has_default_ids"] = is_matrix and not record["first_id"]
    if release == "0.4":
        record["has_own_ids"] = is_matrix or not (is_numbered or record["key"])
    if release != "0.5":
        del record["first_id"], record["model"]
    if release == "0.3":
        del record["ordinal"]
    rig.etcd.delete(keys.recent(dataset, record["folder"]))
    rig.etcd.put(entry.key, record)
