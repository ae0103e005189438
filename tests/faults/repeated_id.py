"""A dataset in which one id is in two batches. No job on it may commit, whatever strikes the check of its ids.

Its ids are scattered, so they are compared by fingerprints first, and only the last of three stages finds the repeat.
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


def ingest(client: Client, persist: Callable) -> None:
    """Stores three batches. The last has one id of the first, with another vector."""
    with unrecorded(client) as (send, folder):
        for number in range(3):
            ids, vectors = client.points.batch(number)
            ids = ids.copy()
            ids[7] = client.points.batch(0 if number == 2 else number)[0][7]
            column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), client.points.dim)
            pq.write_table(pa.table({"id": ids, "vector": column}), path := folder / f"{number}.parquet")
            stored = persist(lambda path=path: send("ingest", DATASET, path))
            assert stored.ok, stored.stderr


def run(client: Client, job: str, options: dict, persist: Callable) -> Op:
    """Records one job on that dataset, and whether it could be read afterwards."""
    start, flags = client.history.now(), [f"--{name}={value}" for name, value in options.items()]
    with unrecorded(client) as (send, folder):
        ran = persist(lambda: send("run", DATASET, "--job", job, *flags))
        got = {
            "is_readable": send("export", job, folder / "out").ok,
            "names_the_id": f"id {client.points.batch(0)[0][7]} appears" in ran.stderr,
        }
    end = client.history.now()
    return client.history.add(
        Op("repeated id", None, start, end, ran.outcome, options, got, client.name, ran.stderr)
    )
