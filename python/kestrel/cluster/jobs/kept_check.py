"""Whether a result's kept columns can be read. They lie in its batches, so no remake can bring them back."""

from typing import Any

from kestrel._native import StoreClient
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.manifest import is_shard
from kestrel.cluster.copy_check import ONE_COPY, CopyCheck, Verdict, judge_file
from kestrel.cluster.etcd import Etcd
from kestrel.core.parallel import in_parallel
from kestrel.errors import DataLostError, NotFoundError, UnavailableError


def require_kept_columns(store: StoreClient, etcd: Etcd, report: dict[str, Any]) -> None:
    """Raises unless some node reads back each file of the kept columns of the job with this report."""
    if not report.get("kept"):
        return
    check, members = CopyCheck(store), membership.members(etcd)
    located = catalog.locate_batches(etcd, report["dataset"], report["batch_folders"])

    def require(batch: tuple[str, str]) -> None:
        name, folder = batch
        what = f"job {report['job']} has committed, but its kept columns in batch {name}"
        if folder not in located:
            raise NotFoundError(f"{what} are not in the catalog; see `kestrel orphans`")
        for file in located[folder]:
            if is_shard(file) or check.is_safe(
                membership.present(file.nodes, members), folder, file, ONE_COPY
            ):
                continue
            if judge_file(check, etcd, folder, file).verdict is Verdict.LOST:
                raise DataLostError(f"{what} have lost every copy of {file.name}; repeat that batch's ingest")
            raise UnavailableError(f"{what} cannot be read; see `kestrel status`, and try again")

    batches = zip(report["batches"], report["batch_folders"], strict=True)
    list(in_parallel(require, batches, membership.NODES_ASKED_AT_ONCE))
