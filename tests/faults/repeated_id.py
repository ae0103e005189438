"""A dataset in which one id is in two batches. No job on it may commit, whatever strikes the check of its ids.

Its ids are scattered, so they are compared by fingerprints first, and only the last of three stages finds the repeat.
A cluster also looks for repeats before a new job's search, which would hide a fault in those stages. So `knn` gets the same files.
"""

import contextlib
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from .client import Client
from .history import History, Op

DATASET = "repeated"


@contextlib.contextmanager
def unrecorded(client: Client) -> Iterator[tuple[Callable[..., Op], Path]]:
    """A way to send commands that the rules for the main dataset do not see, and a scratch folder."""
    with tempfile.TemporaryDirectory() as scratch:
        yield replace(client, history=History(Path(scratch))).command, Path(scratch)


def write_batches(client: Client, folder: Path) -> Iterator[Path]:
    """Three files. The last has one id of the first, with another vector."""
    for number in range(3):
        ids, vectors = client.points.batch(number)
        ids = ids.copy()
        ids[7] = client.points.batch(0 if number == 2 else number)[0][7]
        column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), client.points.dim)
        pq.write_table(pa.table({"id": ids, "vector": column}), path := folder / f"{number}.parquet")
        yield path


def ingest(client: Client, persist: Callable) -> None:
    with unrecorded(client) as (send, folder):
        for path in write_batches(client, folder):
            stored = persist(lambda path=path: send("ingest", DATASET, path))
            assert stored.ok, stored.stderr


def run(client: Client, job: str, options: dict, persist: Callable) -> None:
    """Records one job on that dataset and one on its files, and whether each could be read afterwards."""
    start, flags = client.history.now(), [f"--{name}={value}" for name, value in options.items()]

    def record(ran: Op, is_readable: bool, wording: str) -> None:
        names_the_id = wording.format(client.points.batch(0)[0][7]) in ran.stderr
        got, end = {"is_readable": is_readable, "names_the_id": names_the_id}, client.history.now()
        client.history.add(
            Op("repeated id", None, start, end, ran.outcome, options, got, client.name, ran.stderr)
        )

    with unrecorded(client) as (send, folder):
        ran = persist(lambda: send("run", DATASET, "--job", job, *flags))
        record(ran, send("export", job, folder / "out").ok, "id {} appears")
    # No fault may catch this process in place of a worker.
    environment = {name: value for name, value in client.environment.items() if name != "KESTREL_FAILPOINTS"}
    with unrecorded(replace(client, environment=environment)) as (send, folder):
        ran = send("knn", *write_batches(client, folder), folder / "out", "--regions=3")
        record(ran, (folder / "out").exists(), "repeats id {},")
