"""A job that needs a shard which it cannot read says so at once, and fails at once if no copy can come back."""

import contextlib

from kestrel import _native
from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.manifest import Shard, Snapshot
from kestrel.cluster.copy_check import CopyCheck, Verdict, judge_file
from kestrel.cluster.etcd import Etcd
from kestrel.errors import KestrelError


def _named(snapshot: Snapshot, shard: Shard) -> str:
    return f"{shard.file.path(shard.folder)}, part of batch {shard.batch} of dataset {snapshot.dataset},"


def describe(snapshot: Snapshot, index: int, is_gone: bool = False) -> str:
    """What is wrong with the shard of that number, and the remedy."""
    shard = snapshot.shards[index]
    if is_gone:
        return (
            f"every copy of {_named(snapshot, shard)} is gone or corrupt: repeat that batch's `kestrel ingest`, "
            "which stores it again, and run the job again"
        )
    where = f" (it was on {' and '.join(shard.file.nodes)})" if shard.file.nodes else ""
    return (
        f"no copy of {_named(snapshot, shard)} can be read{where}: bring one of its holders back, or mend the "
        "network to it"
    )


def is_gone(etcd: Etcd, store: _native.StoreClient, shard: Shard) -> bool:
    """Whether every node that might have a copy says that it has none. One that is away may yet bring its own."""
    with contextlib.suppress(KestrelError):
        file = next(each for each in catalog.locate(etcd, shard.folder) if each.name == shard.file.name)
        return judge_file(CopyCheck(store), etcd, shard.folder, file).verdict is Verdict.LOST
    return False
