"""A producer that changes an input while `knn` or `ingest` reads it.

The input has keys in place of ids, so only a row's position ties its card to its vector. The command is held between
its reads, and the file is given the same rows in another order. It may refuse, or use either version, but not both.
"""

import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .client import Client
from .history import History, Op, Outcome
from .points import kept_columns

FAILPOINTS = {"knn": "knn.before_kept", "ingest": "ingest.before_upload"}
#: Leaving the file alone shows that the check can pass, and that a refusal has a cause.
CHANGES = ("renamed over", "rewritten", "left alone")
K = 5


def change_input_under(client: Client, command: str, change: str, persist: Callable) -> Op:
    """Records one operation, with each card of the outcome beside its distances. It has a dataset of its own."""
    ids, vectors = client.points.batch(0)
    column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), client.points.dim)
    table = pa.table({"vector": column, **kept_columns(ids)})
    name, start = f"{client.dataset}-{change.replace(' ', '-')}", client.history.now()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(1) as pool:
        folder = Path(scratch)
        path, out, failpoint = folder / "in.parquet", folder / "out", FAILPOINTS[command]
        environment = client.environment | {"KESTREL_FAILPOINTS": scratch}
        send = replace(client, history=History(folder), environment=environment).command
        write = lambda rows, to: pq.write_table(rows, to, compression="none", use_dictionary=False)

        write(table, path)
        (folder / failpoint).touch()
        given = [path, out, f"--k={K}"] if command == "knn" else [name, path]
        sent = pool.submit(persist, lambda: send(command, *given, "--id-column=card", "--keep=amount"))
        while not (held := list(folder.glob(f"{failpoint}.*"))) and not sent.done():
            time.sleep(0.02)
        if change != "left alone":
            new = path if change == "rewritten" else folder / "new"
            write(table.take(np.roll(np.arange(len(table)), 7)), new)
            new.rename(path)
        for each in held:
            each.unlink()

        op, got = sent.result(), {"was_held": bool(held)}
        if command == "ingest" and op.outcome == Outcome.REFUSED:
            got["leftover"] = send("batches", name, "--json").ok
        elif command == "ingest" and op.ok:
            op = persist(lambda: send("run", name, "--job", name, f"--k={K}"))
            op = persist(lambda: send("export", name, out)) if op.ok else op
        if op.ok:
            got["columns"] = pq.read_table(out, columns=["card", "amount", "distances"]).to_pydict()
        elif out.exists():
            got["leftover"] = True
    sent = {"command": command, "change": change, "k": K}
    end = client.history.now()
    return client.history.add(Op("changing", None, start, end, op.outcome, sent, got, client.name, op.stderr))
