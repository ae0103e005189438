"""The promise check of `kestrel knn --ray`: `python -m tests.lake.faults 1-100`, as root.

Each seed makes its own points and picks two faults, each at a moment of the job. A reader watches the output
throughout, through a client that is not Kestrel's. These are the promises, from docs/ray.md:

1. Once there is a report, all that it lists is there, is the exact answer, and never changes.
2. A driver that exits with 0 has committed. Any other exit is a kill or an explicit error.
3. No fault of a worker or a node, nor a brief one of the store, fails a job. After any other, running it again works.
4. Of drivers that race, those with the winner's options succeed, and the others are told of the conflict.
5. Ray gets its CPUs back and no scratch stays. After a run that succeeded undisturbed, only the result is left.

Every third seed also has an `OutputRun`, in which the output itself is cleared, damaged, or never arrives:

6. A driver that exits with 0 leaves a result that can be read, and running the job again mends one that cannot.
7. An upload that never returns does not fail the job. If none returns, the job fails with an explicit error.
"""

import collections
import contextlib
import hashlib
import io
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import botocore.exceptions
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from kestrel import errors
from kestrel.datasets import cards
from kestrel.verify import brute_force

from .sandbox import (
    BUCKET,
    KESTREL,
    KESTREL_PATIENT_AT_THE_START,
    Sandbox,
    descendants,
    finish,
    send,
    wait_for,
)

#: In the order in which a job comes to them. It reaches each, whatever its plan.
MOMENTS = ["task.sample.start", "task.plan.start", "task.route.end", "task.check-ids.end", "upload.before"]
#: Seeds from this one on have a connected cloud and regions in parts, and their faults strike later stages.
FIRST_CONNECTED_SEED = 1000
LATE_MOMENTS = [
    *(f"task.{stage}.end" for stage in ("index", "search", "sketch", "match", "measure", "answer", "finish")),
    "upload.before",
]
#: From this one on, regions also have segments, and faults strike the choice of rules and the shrinking of radii.
FIRST_SEGMENTED_SEED = 2 * 10**9
SEGMENTED_MOMENTS = [
    f"task.{stage}.end" for stage in ("scan", "profile", "price", "balance", "match", "shrink")
]
#: From this one on, jobs also keep columns, every other has string keys, and faults strike as those are joined.
FIRST_KEPT_SEED = 3 * 10**9
KEPT_MOMENTS = ["task.match.end", "task.finish.end", "knn.before_kept", "upload.before"]
KEPT = ["card", "amount"]
DRIVER_MOMENTS = ["commit.before", "commit.after"]
#: Rows compared with brute force in each run, beside the check that every id has one row.
SAMPLE = 300


def require_nothing_held(sandbox: Sandbox) -> None:
    wait_for("the workers to end", lambda: not sandbox.workers())
    wait_for("the scratch to go", lambda: not any(node.scratch() for node in sandbox.nodes))


class Reader(threading.Thread):
    """Polls the output, and keeps each different result that it finds there."""

    def __init__(self, sandbox: Sandbox, prefix: str):
        super().__init__(daemon=True)
        self._bucket, self._prefix, self.done = sandbox.s3.bucket(), prefix, threading.Event()
        self.seen: dict[str, tuple[dict, list[bytes | None]]] = {}

    def run(self) -> None:
        while not self.done.wait(0.1):
            # The store itself may be down.
            with contextlib.suppress(botocore.exceptions.BotoCoreError):
                self.look(again=False)

    def look(self, again: bool) -> None:
        report = self._get("_report.json")
        if report is None:
            self.seen |= {"gone": ({}, [])} if self.seen else {}
        elif again or json.loads(report) not in [each for each, _ in self.seen.values()]:
            files = [self._get(name) for name in json.loads(report)["files"]]
            version = hashlib.sha256(b"".join([report, *filter(None, files)])).hexdigest()
            self.seen[version] = json.loads(report), files

    def _get(self, name: str) -> bytes | None:
        try:
            return self._bucket.Object(f"{self._prefix}/{name}").get()["Body"].read()
        except self._bucket.meta.client.exceptions.NoSuchKey:
            return None


class Run:
    """One seed. Its faults are the methods whose names are in `FAULTS`."""

    def __init__(self, sandbox: Sandbox, seed: int):
        self._sandbox, self._seed, self._random = sandbox, seed, random.Random(seed)
        self._prefix = f"seed-{seed}"
        self._k, self._scores = self._random.choice([1, 5, 20]), self._random.random() < 0.5
        #: Every driver, with the k that it was given, and those that were killed.
        self._drivers: list[tuple[subprocess.Popen, int]] = []
        self._killed: list[subprocess.Popen] = []
        self.story: list[str] = []

    def kill_worker(self) -> None:
        send(self._some(self._sandbox.workers()), signal.SIGKILL)

    def kill_all_workers(self) -> None:
        send(self._sandbox.workers(), signal.SIGKILL)

    def pause_worker(self) -> None:
        self._pause(self._some(self._sandbox.workers()))

    def destroy_node(self) -> None:
        self._sandbox.remove_node(self._random.choice(self._sandbox.nodes))
        self._sandbox.release()
        self._sandbox.add_node()

    def pause_node(self) -> None:
        self._pause(self._random.choice(self._sandbox.nodes).processes())

    def cut_off_node(self) -> None:
        with self._sandbox.cut_off(self._random.choice(self._sandbox.nodes).address):
            self._let_it_run()

    def kill_driver(self) -> None:
        driver = self._drivers[-1][0]
        self._killed.append(driver)
        send(descendants(driver.pid), signal.SIGKILL)
        driver.wait()
        self._start_driver(self._k)

    def pause_driver(self) -> None:
        self._pause(descendants(self._drivers[-1][0].pid))

    def race_same_job(self) -> None:
        self._race(self._k)

    def race_other_job(self) -> None:
        self._race(self._k + 1)

    def slow_store(self) -> None:
        self._sandbox.release()
        for _ in range(10):
            self._pause([self._sandbox.s3.process.pid], seconds=0.5)
            time.sleep(0.02)

    def crash_store(self) -> None:
        self._sandbox.s3.stop()
        self._let_it_run()
        self._sandbox.s3.start()

    def cut_off_store(self) -> None:
        with self._sandbox.cut_off(self._sandbox.own_address):
            self._let_it_run()

    def _some(self, pids: list[int]) -> list[int]:
        return self._random.sample(pids, min(1, len(pids)))

    def _let_it_run(self, seconds: float | None = None) -> None:
        self._sandbox.release()
        time.sleep(seconds or self._random.uniform(1, 8))

    def _pause(self, pids: list[int], seconds: float | None = None) -> None:
        send(pids, signal.SIGSTOP)
        self._let_it_run(seconds)
        send(pids, signal.SIGCONT)
        # `nsenter` stops itself when its child stops.
        send([driver.pid for driver, _ in self._drivers if driver.poll() is None], signal.SIGCONT)

    def _race(self, k: int) -> None:
        """The rival gets a head start of any length, up to its whole job."""
        self._start_driver(k, workers=1)
        time.sleep(self._random.uniform(0, 12))

    def _start_driver(
        self, k: int, *more: object, workers: int = 2, program: list = KESTREL
    ) -> subprocess.Popen:
        urls = (f"s3://{BUCKET}/{self._prefix}/{name}" for name in ("in", "out"))
        options = [
            "--ray",
            "auto",
            "--k",
            k,
            "--workers",
            workers,
            "--regions",
            5,
            *["--scores"] * self._scores,
            *["--parts=3"] * self._is_connected,
            *["--segments=2"] * (self._seed >= FIRST_SEGMENTED_SEED),
            *[f"--keep={','.join(KEPT)}"] * self._keeps,
            *more,
        ]
        self._drivers.append((self._sandbox.popen("knn", *urls, *options, program=program), k))
        return self._drivers[-1][0]

    def check(self) -> None:
        """Raises `AssertionError` if a promise is broken."""
        sandbox, folder = self._sandbox, self._sandbox.folder / self._prefix
        self._make_input(folder)
        reader = Reader(sandbox, f"{self._prefix}/out")
        reader.start()
        try:
            self._start_driver(self._k)
            self._inject()
            ended = [
                (finish(driver, check=False), k) for driver, k in self._drivers if driver not in self._killed
            ]
        finally:
            reader.done.set()
            sandbox.release()
            for driver, _ in self._drivers:
                send(descendants(driver.pid) if driver.poll() is None else [], signal.SIGKILL)
        reader.join()
        reader.look(again=True)
        assert len(reader.seen) == 1, f"{len(reader.seen)} results were seen: {[d.stderr for d, _ in ended]}"
        ((report, files),) = reader.seen.values()
        assert None not in files, "the report lists a file that is not there"
        for done, k in ended:
            due = 0 if k == report["k"] else errors.ConflictError.exit_code
            assert done.returncode == due, f"exit {done.returncode}, not {due}: {done.stderr}"
        self._require_exact(pq.read_table(folder), files, report["k"])
        self._require_tidy(report)
        for path in (folder, sandbox.s3.folder / BUCKET / self._prefix):
            shutil.rmtree(path)

    def _make_input(self, folder: Path) -> None:
        cards.write(
            folder, self._random.randrange(20_000, 60_000), self._random.randint(1, 5), seed=self._seed
        )
        if self._is_connected:
            self._make_connected(folder)
        if self._keeps:
            self._add_columns(folder)
        self._sandbox.s3.upload(folder, f"{self._prefix}/in")

    @property
    def _is_connected(self) -> bool:
        return self._seed >= FIRST_CONNECTED_SEED

    @property
    def _keeps(self) -> bool:
        return self._seed >= FIRST_KEPT_SEED

    def _add_columns(self, folder: Path) -> None:
        """Adds the `KEPT` columns, one with nulls, and for an even seed turns the ids into strings."""
        rng = np.random.default_rng(self._seed)
        for path in sorted(folder.glob("*.parquet")):
            table = pq.read_table(path)
            rows = len(table)
            if self._seed % 2 == 0:
                table = table.set_column(0, "id", [[f"payment-{each}" for each in table["id"].to_pylist()]])
            table = table.append_column("card", [[f"card-{each}" for each in rng.integers(10**6, size=rows)]])
            table = table.append_column("amount", [pa.array(rng.random(rows), mask=rng.random(rows) < 0.1)])
            pq.write_table(table, path, row_group_size=7000)

    def _make_connected(self, folder: Path) -> None:
        """Replaces every vector by a point of a lattice, so that many cross a border and many distances tie."""
        rng = np.random.default_rng(self._seed)
        for path in sorted(folder.glob("*.parquet")):
            ids = pq.read_table(path)["id"]
            values = np.round(4 * rng.normal(size=5 * len(ids))).astype(np.float32)
            pq.write_table(
                pa.table({"id": ids, "vector": pa.FixedSizeListArray.from_arrays(values, 5)}), path
            )

    def _inject(self) -> None:
        # The first fault goes round the list, so that any run of seeds has them all.
        faults = [FAULTS[self._seed % len(FAULTS)], self._random.choice(FAULTS)]
        moments = (LATE_MOMENTS if self._is_connected else MOMENTS) + DRIVER_MOMENTS
        if self._seed >= FIRST_SEGMENTED_SEED:
            moments = SEGMENTED_MOMENTS + DRIVER_MOMENTS
        if self._keeps:
            moments = KEPT_MOMENTS + DRIVER_MOMENTS
        for fault in faults:
            # By the time of the commit there are no workers left to break.
            apt = [
                each
                for each in moments
                if each not in DRIVER_MOMENTS or not fault.endswith(("worker", "workers", "node"))
            ]
            if not apt:
                break
            moment = self._random.choice(apt)
            moments = moments[moments.index(moment) + 1 :]
            self._sandbox.hold(moment)
            wait_for(moment, lambda moment=moment: self._sandbox.is_held(moment) or self._all_have_ended())
            if self._all_have_ended():
                break
            self.story.append(f"{fault} at {moment}")
            getattr(self, fault)()
            self._sandbox.release()
        self._sandbox.release()

    def _all_have_ended(self) -> bool:
        return all(driver.poll() is not None for driver, _ in self._drivers)

    def _require_exact(self, points: pa.Table, files: list[bytes], k: int) -> None:
        def matrix(lists: pa.ChunkedArray) -> np.ndarray:
            return lists.combine_chunks().flatten().to_numpy().reshape(len(lists), -1)

        points = points.sort_by("id")
        lists = pa.concat_tables(pq.read_table(io.BytesIO(data)) for data in files)
        if pa.types.is_string(points["id"].type):
            # Any numbering will do, if each key has a number of its own and the lists are exact under it.
            lists = lists.sort_by("key")
            assert points["id"].to_pylist() == lists["key"].to_pylist(), "a key is missing or repeated"
            assert len(lists["id"].unique()) == len(lists), "two keys have one number"
            points, lists = points.set_column(0, "id", lists["id"]).sort_by("id"), lists.drop_columns("key")
        lists = lists.sort_by("id")
        assert points["id"].equals(lists["id"]), "the result does not have one row for each point"
        for name in KEPT * self._keeps:
            assert points[name].to_pylist() == lists[name].to_pylist(), f"{name} has other rows' values"
            lists = lists.drop_columns(name)
        assert (lists.num_columns > 3) == self._scores
        rows = np.random.default_rng(self._seed).choice(len(points), SAMPLE)
        ids, distances = brute_force.neighbors(points["id"].to_numpy(), matrix(points["vector"]), k, rows)
        assert np.array_equal(matrix(lists["neighbors"])[rows], ids), "a list differs from brute force"
        assert np.array_equal(matrix(lists["distances"])[rows], distances), "a distance differs"

    def _require_tidy(self, report: dict) -> None:
        require_nothing_held(self._sandbox)
        # A worker that was paused or cut off may finish an upload after its driver has gone.
        if any(word in step for step in self.story for word in ("pause", "cut_off", "kill_driver")):
            finish(self._start_driver(report["k"]))
        left = self._sandbox.s3.names(f"s3://{BUCKET}/{self._prefix}/out")
        due = {"_report.json", f"_run-{report['run']}-commit", *report["files"]}
        assert left == due, f"left behind: {left - due}; missing: {due - left}"


class OutputRun(Run):
    """One seed with a fault of the output. Its faults are the methods whose names are in `OUTPUT_FAULTS`.

    Someone else removes files here, so a result may go, and a driver may fail. Each is judged as it exits.
    """

    def __init__(self, sandbox: Sandbox, seed: int):
        super().__init__(sandbox, seed)
        self._prefix = f"output-{seed}"
        self._folder, self._out = sandbox.folder / self._prefix, f"s3://{BUCKET}/{self._prefix}/out"

    def clear_output(self) -> None:
        """The output is cleared under a driver, and a second one gets as far as its commit. Either goes on first."""
        moment = self._random.choice(["upload.before", *DRIVER_MOMENTS])
        self._clear_at(moment, self._k + self._random.randrange(2), stale_first=self._random.random() < 0.7)

    def clear_output_before_commit(self) -> None:
        """The worst case of `clear_output`: the stale driver writes its manifest first."""
        self._clear_at("commit.before", self._k, stale_first=True)

    def damage_result(self) -> None:
        """A file of a committed result is removed or cut short, and two drivers race to mend it."""
        name = self._random.choice(sorted(self._require_success(self._start_driver(self._k))["files"]))
        if self._random.random() < 0.5:
            self._sandbox.s3.remove(self._out, {name})
        else:
            self._sandbox.s3.bucket().put_object(Key=f"{self._prefix}/out/{name}", Body=b"PAR1")
        drivers = [self._start_driver(self._k, workers=1) for _ in range(2)]
        first, second = map(self._require_success, drivers)
        assert first == second, "a mended result was replaced"

    def stall_upload(self) -> None:
        """One upload never returns, on a worker that goes on answering."""
        self._sandbox.hold("upload.before")
        self._require_success(self._start_driver(self._k, workers=self._random.randint(1, 3)))
        assert self._sandbox.is_held("upload.before")

    def stall_every_upload(self) -> None:
        self._sandbox.hold_all("upload.before")
        driver = self._start_driver(self._k, "--wait", "20s", workers=1, program=KESTREL_PATIENT_AT_THE_START)
        done = finish(driver, check=False)
        assert done.returncode == errors.UnavailableError.exit_code, f"exit {done.returncode}: {done.stderr}"
        assert "no upload" in done.stderr and not self._sandbox.s3.names(self._out), done.stderr
        self._sandbox.release()
        self._require_success(self._start_driver(self._k))

    def check(self) -> None:
        """Raises `AssertionError` if a promise is broken."""
        self._make_input(self._folder)
        self.story.append(OUTPUT_FAULTS[self._seed % len(OUTPUT_FAULTS)])
        try:
            getattr(self, self.story[0])()
        finally:
            self._sandbox.release()
            for driver, _ in self._drivers:
                send(descendants(driver.pid) if driver.poll() is None else [], signal.SIGKILL)
        self._require_tidy(self._require_readable())
        for path in (self._folder, self._sandbox.s3.folder / BUCKET / self._prefix):
            shutil.rmtree(path)

    def _clear_at(self, moment: str, new_k: int, stale_first: bool) -> None:
        sandbox = self._sandbox
        self.story[0] += f" at {moment}"
        sandbox.hold(moment)
        stale = self._start_driver(self._k, workers=1)
        stale_hold = sandbox.wait_until_held(moment)
        sandbox.s3.remove(self._out)
        sandbox.hold("commit.before")
        new = self._start_driver(new_k)
        # A stale driver that was held in an upload races it, and may come to the commit first.
        new_hold = sandbox.wait_until_held("commit.before", others=(stale_hold,))
        order = [(stale, self._k, stale_hold), (new, new_k, new_hold)]
        if moment == "upload.before":
            sandbox.release()
        for driver, k, hold in order if stale_first else reversed(order):
            hold.unlink(missing_ok=True)
            done = finish(driver, check=False)
            if done.returncode == 0:
                assert self._require_readable()["k"] == k, "a driver succeeded with another job's result"
            elif done.returncode == errors.ConflictError.exit_code:
                assert self._require_readable()["k"] != k, f"a driver lost to its own job: {done.stderr}"
            else:
                is_excused = driver is stale and "were removed" in done.stderr
                assert is_excused, f"exit {done.returncode}: {done.stderr}"

    def _require_success(self, driver: subprocess.Popen) -> dict:
        finish(driver)
        return self._require_readable()

    def _require_readable(self) -> dict:
        reader = Reader(self._sandbox, f"{self._prefix}/out")
        reader.look(again=True)
        assert reader.seen, "there is no report"
        ((report, files),) = reader.seen.values()
        assert None not in files, "the report lists a file that is not there"
        assert list(map(len, files)) == list(report["files"].values()), "a file has another size"
        self._require_exact(pq.read_table(self._folder), files, report["k"])
        return report


FAULTS, OUTPUT_FAULTS = (
    [name for name in vars(kind) if not name.startswith("_") and name != "check"] for kind in (Run, OutputRun)
)


def main() -> int:
    first, _, last = sys.argv[1].partition("-")
    counts, failures = collections.Counter(), []
    with tempfile.TemporaryDirectory(prefix="kestrel-faults-") as folder, Sandbox(Path(folder)) as sandbox:
        for seed in range(int(first), int(last or first) + 1):
            for kind in (Run,) if seed % 3 else (Run, OutputRun):
                run, verdict = kind(sandbox, seed), "ok"
                try:
                    run.check()
                except (AssertionError, subprocess.TimeoutExpired) as error:
                    failures.append(seed)
                    verdict = f"FAILED: {error}"
                counts.update(step.partition(" ")[0] for step in run.story)
                print(f"seed {seed}: {', '.join(run.story)}: {verdict}", flush=True)
    print(f"faults: {dict(counts)}\nfailed seeds: {failures or 'none'}")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
