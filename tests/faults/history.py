"""What clients sent and got back, and when. The checker sees this and nothing else."""

import hashlib
import json
import threading
import time
from dataclasses import asdict, dataclass, field
from enum import StrEnum
from pathlib import Path

import numpy as np

from .points import Rows


class Outcome(StrEnum):
    OK = "ok"
    REFUSED = "refused"  # certainly had no effect
    NOT_COMMITTED = "not committed"
    FAILED = "failed"  # the job failed or was cancelled
    LOST = "lost"  # Kestrel says that both copies of something are gone
    UNKNOWN = "unknown"  # may take effect, now or later
    CRASHED = "crashed"  # unknown too, but with a traceback in place of an explanation
    HUNG = "hung"  # unknown too: the client gave up waiting


@dataclass
class Op:
    """One command from one client, or one note from the harness (`fault`, `fence`, `healed`, `stuck`).

    `subject` is a batch's number or a job's id. Times are seconds on one machine's monotonic clock.
    """

    kind: str
    subject: int | str | None
    start: float
    end: float
    outcome: Outcome = Outcome.OK
    sent: dict = field(default_factory=dict)
    got: dict = field(default_factory=dict)
    client: str = ""
    stderr: str = ""

    @property
    def ok(self) -> bool:
        return self.outcome == Outcome.OK

    @property
    def unsure(self) -> bool:
        return self.outcome in (Outcome.UNKNOWN, Outcome.CRASHED, Outcome.HUNG)

    def __str__(self) -> str:
        subject = "" if self.subject is None else f" {self.subject}"
        return f"[{self.start:.2f}-{self.end:.2f} {self.client}: {self.kind}{subject} -> {self.outcome}]"


class History:
    """A folder: `history.jsonl`, with a line for each operation, and `rows/`, with each distinct result."""

    def __init__(self, folder: Path):
        self.folder = folder
        self._log = folder / "history.jsonl"
        self._lock = threading.Lock()
        self._origin = time.monotonic()
        (folder / "rows").mkdir(parents=True, exist_ok=True)

    def now(self) -> float:
        return time.monotonic() - self._origin

    def add(self, op: Op) -> Op:
        with self._lock, self._log.open("a") as log:
            log.write(json.dumps(asdict(op)) + "\n")
        return op

    def note(self, kind: str, subject: str | None = None, since: float | None = None, **got) -> None:
        now = self.now()
        self.add(Op(kind, subject, now if since is None else since, now, got=got, client="harness"))

    def ops(self) -> list[Op]:
        with self._lock:
            lines = self._log.read_text().splitlines()
        return sorted((Op(**json.loads(line)) for line in lines), key=lambda op: op.start)

    def keep_rows(self, rows: Rows) -> str:
        """Stores a result, in order of id, and returns a name that equal results share."""
        order = np.argsort(rows.ids, kind="stable")
        columns = {name: column[order] for name, column in vars(rows).items() if column is not None}
        name = hashlib.sha256(b"".join(column.tobytes() for column in columns.values())).hexdigest()[:16]
        with self._lock:
            if not (path := self.folder / "rows" / f"{name}.npz").exists():
                np.savez(path, **columns)
        return name

    def rows(self, name: str) -> Rows:
        with np.load(self.folder / "rows" / f"{name}.npz") as columns:
            return Rows(**columns)
