"""A client of the `kestrel` command that records everything it sends and gets."""

import contextlib
import json
import shutil
import signal
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from .checker import READS
from .history import History, Op, Outcome
from .points import Points, Rows, kept_columns

OUTCOMES = {
    0: Outcome.OK,
    1: Outcome.UNKNOWN,
    3: Outcome.REFUSED,
    4: Outcome.REFUSED,
    5: Outcome.REFUSED,
    6: Outcome.NOT_COMMITTED,
    7: Outcome.UNKNOWN,
    8: Outcome.FAILED,
    9: Outcome.UNKNOWN,
    10: Outcome.LOST,
    -signal.SIGKILL: Outcome.UNKNOWN,  # killing a client is one of the faults
}


class Turnstile:
    """Lets any number of commands through at once, unless it is shut."""

    def __init__(self) -> None:
        self._changed, self._inside, self._is_shut = threading.Condition(), 0, False

    @contextlib.contextmanager
    def passing(self) -> Iterator[None]:
        with self._changed:
            self._changed.wait_for(lambda: not self._is_shut)
            self._inside += 1
        try:
            yield
        finally:
            with self._changed:
                self._inside -= 1
                self._changed.notify_all()

    @contextlib.contextmanager
    def shut(self) -> Iterator[None]:
        """Waits for the commands under way to end, and holds back new ones."""
        with self._changed:
            self._is_shut = True
            self._changed.wait_for(lambda: not self._inside)
        try:
            yield
        finally:
            with self._changed:
                self._is_shut = False
                self._changed.notify_all()


@dataclass(frozen=True)
class Client:
    name: str
    kestrel: Path
    environment: dict[str, str] = field(repr=False)
    dataset: str
    points: Points
    history: History
    patience_seconds: float
    turnstile: Turnstile = field(default_factory=Turnstile)
    removals: Turnstile = field(default_factory=Turnstile)
    """Drops and deletions pass this one too."""

    def ingest(self, batch: int) -> Op:
        ids, vectors = self.points.batch(batch)
        column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), self.points.dim)
        with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
            kept = kept_columns(ids) if self.points.keeps else {}
            pq.write_table(
                pa.table({"id": ids.astype(self.points.id_type), "vector": column, **kept}), file.name
            )
            flags = [f"--keep={name}" for name in kept]
            arguments = [self.dataset, file.name, "--batch", f"b{batch}", "--json", *flags]
            return self._call("ingest", batch, arguments, lambda said: {"folder": json.loads(said)["folder"]})

    def drop(self, batch: int) -> Op:
        with self.removals.passing():
            return self._call("drop", batch, [self.dataset, f"b{batch}"])

    def batches(self) -> Op:
        def parse(stdout: str) -> dict:
            return {"batches": [int(batch["name"][1:]) for batch in json.loads(stdout)]}

        return self._call("batches", None, [self.dataset, "--json"], parse)

    def run(self, job: str, options: dict) -> Op:
        flags = [f"--{name}" if value is True else f"--{name}={value}" for name, value in options.items()]
        # Batches are dropped all the time, and the checker holds a retry to those that the job was first given.
        return self._call("run", job, [self.dataset, "--job", job, "--same-batches", *flags], sent=options)

    def cancel(self, job: str) -> Op:
        return self._call("cancel", job, [job])

    def delete(self, job: str) -> Op:
        with self.removals.passing():
            return self._call("delete", job, [job])

    def export(self, job: str) -> Op:
        out = Path(tempfile.mkdtemp()) / "out"

        def parse(_: str) -> dict:
            try:
                report = json.loads((out / "_report.json").read_text())
                rows = self.history.keep_rows(read_rows(out, self.points.id_type))
                # The rows of queries do not show which batches were searched.
                read = (
                    {"batches": [int(name[1:]) for name in report["batches"]]} if "queries" in report else {}
                )
                return {"rows": rows, "digest": report["digest"], "traits": traits(report), **read}
            except (OSError, ValueError, KeyError) as error:
                return {"malformed": repr(error)}

        try:
            op = self._call("export", job, [job, str(out)], parse)
            if not op.ok and out.exists():
                self.history.note("leftover", job, op.start, **parse(""))
            return op
        finally:
            shutil.rmtree(out.parent)

    def neighbors(self, job: str, point: int) -> Op:
        return self._call("neighbors", job, [job, str(point), "--json"], json.loads, sent={"id": point})

    def verify(self, job: str) -> Op:
        return self._call("verify", job, [job, "--rows=50"])

    def status(self) -> dict | None:
        """The whole reply. The history keeps what it says of this dataset's jobs."""
        reply = {}

        def parse(stdout: str) -> dict:
            reply.update(json.loads(stdout))
            return {"jobs": {job["id"]: job["state"] for job in reply["jobs"]}}

        self._call("status", None, ["--json"], parse)
        return reply or None

    def command(self, kind: str, *arguments: object) -> Op:
        """Any other command, of whose answer only the outcome is kept."""
        return self._call(kind, None, list(map(str, arguments)))

    def _call(self, *arguments, **options) -> Op:
        with self.turnstile.passing():
            return self._run(*arguments, **options)

    def _run(
        self,
        kind: str,
        subject: int | str | None,
        arguments: list[str],
        parse: Callable[[str], dict] = lambda _: {},
        sent: dict | None = None,
    ) -> Op:
        op = Op(kind, subject, self.history.now(), 0, sent=sent or {}, client=self.name)
        try:
            done = subprocess.run(
                [self.kestrel, kind, *arguments],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                process_group=0,
                check=False,
                timeout=self.patience_seconds,
            )
        except subprocess.TimeoutExpired as timeout:
            op.end, op.outcome, op.stderr = self.history.now(), Outcome.HUNG, (timeout.stderr or b"").decode()
            return self.history.add(op)
        op.end, op.stderr = self.history.now(), done.stderr[-2000:]
        op.outcome = OUTCOMES.get(done.returncode, Outcome.CRASHED)
        if kind in READS and done.returncode == 5 and "there is no job" in done.stderr:
            # So the checker objects if the job was seen to have committed.
            op.outcome = Outcome.NOT_COMMITTED
        if done.returncode > 0 and ("Traceback" in done.stderr or not done.stderr):
            op.outcome = Outcome.CRASHED
        op.got = parse(done.stdout) if op.ok else {"exit": done.returncode}
        return self.history.add(op)


def traits(report: dict) -> list[str]:
    """What a job went through, by its own account. This is only counted, to show what the runs covered."""
    chosen = report["plan"]["chosen"]
    exchange = chosen["exchange"]
    if "queries" in report:
        return ["queries", *["queries, tasks redone"] * bool(report["tasks_redone"])]
    has_open_points = report["kinds"].get("answers", {}).get("written_bytes")
    if not has_open_points:
        return []
    is_shared = report["plan"]["chosen"]["parts"] > 1 and report["kinds"]["index"]["copied_bytes"] > 0
    found = [f"{exchange} exchange", *["regions shared"] * is_shared]
    found += ["groups"] * any(
        span["task"]["stage"] == "measure" and span["task"]["index"] >= chosen["regions"] * chosen["segments"]
        for span in report["timeline"]
    )
    found += ["exact answers"] * chosen.get("has_exact_answers", False)
    found += ["scouts"] * any(span["task"]["stage"].startswith("scout-") for span in report["timeline"])
    found += ["a hand-over"] * any("handed over" in fault["what"] for fault in report["faults"])
    if any(fault["what"] == "resumed the job" for fault in report["faults"]):
        found.append("a resumed run" if "cpu_seconds_resumed" in report else "a preemption")
    return found + [f"{trait}, tasks redone" for trait in found if report["tasks_redone"]]


def read_rows(folder: Path, id_type: str) -> Rows:
    table = pq.read_table(folder)
    if table["id"].type != id_type:
        raise ValueError(f"the ids went in as {id_type}, and came out as {table['id'].type}")

    def matrix(name: str, dtype: str) -> np.ndarray:
        column = table[name].combine_chunks()
        values = column.flatten().to_numpy()
        if values.dtype != dtype or len(set(pc.list_value_length(column).to_pylist())) != 1:
            raise ValueError(f"{name} is not a column of equally long lists of {dtype}")
        return values.reshape(len(table), -1)

    lof = table["score"].to_numpy() if "score" in table.column_names else None
    ids, neighbors = (
        each.astype(np.uint64) for each in (table["id"].to_numpy(), matrix("neighbors", id_type))
    )
    kept = {
        name: np.array(table[name].to_pylist()) for name in ("card", "amount") if name in table.column_names
    }
    if any(column.dtype == object for column in kept.values()):
        raise ValueError("a kept column has nulls")
    return Rows(ids, neighbors, matrix("distances", "float32"), lof, **kept)
