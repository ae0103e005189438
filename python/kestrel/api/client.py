"""`kestrel.connect`: a cluster, from Python."""

import operator
import os
import warnings

from kestrel.cluster import etcd
from kestrel.cluster.catalog import datasets, records
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.config import Config
from kestrel.cluster.jobs import client as jobs
from kestrel.cluster.jobs import expiry, starting
from kestrel.cluster.jobs.window import Window
from kestrel.cluster.storage import ingest
from kestrel.cluster.storage.drop import drop
from kestrel.cluster.storage.feed import EMPTY_FEED, Feed, ingest_feed
from kestrel.cluster.storage.results import JobResult
from kestrel.core.floats import with_default_floats
from kestrel.core.options import JobOptions
from kestrel.errors import InputError, JobFailedError
from kestrel.io import inputs
from kestrel.io.feeds import REJECTS_DEFAULT, Rejects
from kestrel.io.source import Reading, Source


def connect(cluster: str | os.PathLike | None = None) -> "Client":
    """Opens the cluster that `cluster.toml` describes, or else the one that KESTREL_CLUSTER names.

    Examples
    --------
    ::

        cluster = kestrel.connect("cluster/cluster.toml")
        cluster.ingest("cards", vectors, ids=card_ids, batch="monday")
        result = cluster.run("cards", job="monday", k=20)
        result.neighbors(card_ids[0])
        for batch in result.batches():
            ...
    """
    return Client(Config.load(cluster))


class Client:
    """Threads may share one. Every call that raises `UnavailableError` is safe to make again."""

    def __init__(self, config: Config):
        self._config, self._connection = config, etcd.connect(config)

    @property
    def _etcd(self) -> etcd.Etcd:
        """For one call, which ends if the catalog is restored under it."""
        return self._connection.anew()

    def __repr__(self) -> str:
        return f"<Client of {self._config.path}>"

    @with_default_floats
    def ingest(
        self,
        dataset: str,
        points,
        *,
        ids=None,
        first_id: int | None = None,
        batch: str | None = None,
        metric: str = "euclidean",
        id_column: str | None = "id",
        vector_column: str = "vector",
        round_float64: bool = False,
        keep=(),
        reject_to: str | os.PathLike | None = None,
        max_rejects: int = REJECTS_DEFAULT,
        by_position: bool = False,
        model: str | None = None,
        with_equal_rows: bool = False,
    ) -> Batch | None:
        """Adds points, given as to `kestrel.knn`, and returns once all their copies are stored.

        A batch is known by its contents, so the same points are never added twice. Every row needs an id or a key that is
        distinct across the whole dataset: give `ids` or `first_id` with every matrix but the first, and `first_id` with a table that has neither.
        All batches of a dataset have one `metric`, which its jobs use, and one kind of id, and `keep` the same columns.
        `model` names the encoder of the vectors. Once a batch of a dataset has one, every later batch must name the same.
        `by_position` confirms that the dataset's batches without names have this one's features, in its order.
        `with_equal_rows` confirms that rows with the vectors of a batch that release 0.4 stored without ids are other points.

        With `reject_to`, up to `max_rejects` bad rows of files with ids or keys are listed in that file and left out, with a warning.
        Files that hold no rows add no batch: this then warns, and returns None, or raises `ConflictError` if `batch` exists.
        """
        options = {"id_column": id_column, "vector_column": vector_column, "round_float64": round_float64}
        first_id = None if first_id is None else operator.index(first_id)

        def store(source: Source, stamp: str = "") -> ingest.Acknowledgement:
            given = {"feed_stamp": stamp, "by_position": by_position, "first_id": first_id, "model": model}
            return ingest.ingest(
                self._config, self._etcd, dataset, source, batch, equal_share=float(with_equal_rows), **given
            )

        def add(given, keep, stamp: str) -> ingest.Acknowledgement:
            with feed.opened(given, keep) as source:
                return store(source, stamp)

        paths = points if isinstance(points, list | tuple) else [points]
        if not paths or not all(isinstance(path, str | os.PathLike) for path in paths):
            if reject_to:
                raise InputError("reject_to sets rows of files aside; filter points in memory yourself")
            with inputs.opened(points, ids, metric=metric, keep=keep, **options) as source:
                return store(source).batch
        if ids is not None:
            raise InputError("files carry their own ids, or take a `first_id`; leave `ids` out")
        reading = Reading.of(id_column, vector_column, round_float64, metric)
        rejects = Rejects(reject_to, max_rejects, warnings.warn) if reject_to else None
        feed = Feed(dataset, batch, paths, reading, inputs.names_in(keep), rejects, first_id, model)
        if not (answer := ingest_feed(self._config, self._etcd, feed, add)):
            warnings.warn(EMPTY_FEED, stacklevel=3)
        return answer and answer.batch

    def datasets(self) -> list[datasets.Dataset]:
        """Every dataset that has a batch, with its size, dimension and metric."""
        return datasets.list_datasets(self._etcd)

    def batches(self, dataset: str) -> list[Batch]:
        """Oldest first."""
        return datasets.list_batches(self._etcd, dataset)

    def drop(self, dataset: str, *batches: str) -> None:
        """Leaves these batches out of all jobs submitted from now on."""
        drop(self._etcd, dataset, batches)

    def expire(
        self, dataset: str, *, batches_before=None, jobs_before=None, allow_empty: bool = False
    ) -> list[str]:
        """Drops the batches, and deletes the jobs, whose names begin with a date before these. Returns what it did.

        If that would leave no batch with a date, it raises `InputError` and changes nothing, unless you `allow_empty`.
        """
        return list(expiry.expire(self._etcd, dataset, batches_before, jobs_before, allow_empty))

    def run(
        self,
        dataset: str,
        job: str,
        k: int = 20,
        *,
        same_batches: bool = False,
        afresh: bool = False,
        priority: str | None = None,
        since=None,
        until=None,
        without=None,
        **options,
    ) -> JobResult:
        """Finds the neighbours of all points acknowledged so far, and returns once that has committed.

        The job goes on if this process ends, and the same call follows it again. `options` are
        `scores`, `on_repeat`, `queries_batch`, `regions`, `max_replication` and `deadline_seconds`. Raises `JobFailedError` with the reason.

        A job that failed or was cancelled is resumed on the batches that it had. If one has since been dropped,
        this raises `ConflictError`: `delete` the job to start afresh, or pass `same_batches` to use the dropped points.
        With `afresh`, a job is replaced if its batches are no longer the dataset's, or it cannot be resumed.
        A committed result stays until the new one has committed, and if that fails.

        With the dates `since` and `until`, a new job leaves out the batches whose names begin with an earlier or a later
        one. `afresh` then compares no batch from before `since`, so a job outlasts the expiry of its oldest.

        With `queries_batch`, a name or a pattern such as "2026-03-30*", only the rows of those batches are searched for,
        among the other batches, and each scores its k-distance. `without` maps columns to values, as `exclude` does in
        `outliers`: rows that have one are not searched, and are nobody's neighbours. Other values make another job.

        `priority` is "low", "normal" or "high". A higher job runs at once, and the lower resumes afterwards.
        """
        chosen, window = JobOptions(k, **options), Window.of(since, until)
        request = starting.Request(job, dataset, chosen, same_batches, afresh, priority, window)
        if without is not None:
            from kestrel.cluster.jobs.without import added_to, column_types

            request = added_to(request, without, column_types(self._etcd, dataset))
        started = starting.start(self._config.store_client(), catalog := self._etcd, request)
        committed = jobs.follow(catalog, started, self._config.settings.stall_seconds, _ignore, _ignore)
        result = JobResult(self._config, catalog, job)
        if (
            result.record.folder != committed.folder
            and result.report["digest"] != committed.summary["digest"]
        ):
            raise JobFailedError(f"job {job} was deleted or replaced just after its commit")
        for warning in filter(None, [result.report["plan"]["warning"], result.report.get("warning")]):
            warnings.warn(warning, stacklevel=2)
        return result

    def result(self, job: str) -> JobResult:
        """Raises `NotCommittedError` before the job's commit."""
        return JobResult(self._config, self._etcd, job)

    def jobs(self) -> list[dict]:
        """What `kestrel jobs --json` prints."""
        return records.overview(self._etcd)

    def cancel(self, job: str) -> None:
        """Stops a job that is queued or running, so that it commits nothing. One that is run afresh keeps its result."""
        jobs.cancel(self._etcd, job)

    def delete(self, job: str) -> None:
        """Removes a job and its result, and frees its id."""
        jobs.delete(self._etcd, job)


def _ignore(_: object) -> None:
    pass
