"""`make demo-ray`: S3 to S3 on a Ray that Kestrel did not start, with a worker killed, and then verified."""

import signal
import sys
import tempfile
from pathlib import Path

from kestrel.datasets import cards

from .sandbox import Sandbox, send, wait_for

ROWS = 1_000_000
NODES = 3


def main() -> int:
    with tempfile.TemporaryDirectory(prefix="kestrel-demo-") as folder:
        print(f"Starting an S3 server, and {NODES} Ray nodes with `ray start`.", flush=True)
        with Sandbox(Path(folder), NODES) as sandbox:
            print(f"Making {ROWS:,} card transactions.", flush=True)
            cards.write(Path(folder, "cards"), ROWS)
            points, out = sandbox.s3.upload(Path(folder, "cards"), "cards"), "s3://lake/neighbors"

            def kestrel(*arguments: str):
                print("\n$ kestrel", *arguments, flush=True)
                return sandbox.popen(*arguments, stdout=None, stderr=None)

            sandbox.hold("task.finish.start")
            job = kestrel("knn", points, out, "--scores", "--ray", "auto")
            wait_for("round 4", lambda: sandbox.is_held("task.finish.start") or job.poll() is not None)
            for worker in sandbox.workers()[:1]:
                print(f"$ kill -9 {worker}  # a worker, late in the job", flush=True)
                send([worker], signal.SIGKILL)
            sandbox.release()
            return (
                job.wait()
                or kestrel("verify", points, out).wait()
                or kestrel("outliers", out, "--top", "5").wait()
            )


if __name__ == "__main__":
    sys.exit(main())
