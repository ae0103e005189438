"""Stores a small cluster with one release, and packs it beside this file for `test_stored_clusters.py`.

    python tests/cluster/catalog/stored/make.py PATH/TO/THAT/RELEASES/kestrel NAME

The archive holds the hosts' and nodes' folders, one member's database, the inputs, and what that release
listed and exported. It holds no secret. Make one for each release, and never make an old one again.
"""

import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROWS, DIM = 60, 4
#: By dataset, the options with which each of its batches is ingested.
OPTIONS = {
    "cards": ["--keep", "card,amount"],
    "angles": ["--metric", "cosine"],
    "named": ["--vector-column", "w,x,y,z"],
    "keyed": ["--keep", "payment"],  # Up to 99d274fb it only kept that column, so its rows have no identity.
}
#: By dataset, the `--first-id` of Monday and Tuesday, whose rows have neither ids nor a key. Archives have these from
#: 99d274fb on. Only that one has `bare`, since no later release takes a table without a first id.
FIRST_IDS = {"counted": (1000, 1000 + ROWS), "bare": (None, None), "matrix": (None, ROWS)}
NUMBERED = {name: own for name, own in FIRST_IDS.items() if name != "bare"}
#: From then on they also have a dataset with a key.
WITH_KEY = {"payments": ["--id-column", "payment"]}
#: By job, the rows that it leaves out. Archives have these from ba6d3ef2 on.
WITHOUT = {"less": ["--without=card=c3", "--without=card=c9"], "running": [f"--without=id={2 * ROWS}"]}


class Release:
    def __init__(self, program: str, folder: Path):
        self.program, self.folder, self.cluster = program, folder, folder / "cluster"
        self.ingests = []
        for name in ("inputs", "exports", "failpoints"):
            (folder / name).mkdir()
        self.env = os.environ | {
            "KESTREL_CLUSTER": str(self.cluster / "cluster.toml"),
            "KESTREL_FAILPOINTS": str(folder / "failpoints"),
            "XDG_STATE_HOME": str(folder / "state"),
        }

    def __call__(self, *arguments) -> str:
        command = [self.program, *map(str, arguments), *["--quiet"] * (arguments[0] == "run")]
        return subprocess.check_output(command, env=self.env, cwd=self.folder, text=True)

    def json(self, *arguments):
        return json.loads(self(*arguments, "--json"))

    def ingest(self, dataset: str, batch: str, first_id: int | None = None) -> None:
        path = write(self.folder, dataset, batch, len(self.ingests))
        options = (OPTIONS | WITH_KEY).get(dataset, []) + [f"--first-id={first_id}"] * (first_id is not None)
        options += {"keyed": ["--id-column=payment"], "payments": ["--model=v1"]}.get(dataset, [])
        self.ingests.append(command := ["ingest", dataset, path, "--batch", batch, *options])
        self(*command)

    def folders(self, node: str) -> set[str]:
        return {path.parent.name for path in (self.cluster / node).glob("files/*/*.parquet")}

    def kill(self, *nodes: str) -> None:
        for node in self.json("status")["nodes"]:
            if node["name"] in nodes and node["pid"]:
                os.killpg(node["pid"], signal.SIGKILL)


def table(dataset: str, number: int) -> pa.Table:
    vectors = np.random.default_rng(number).standard_normal((ROWS, DIM), np.float32)
    ids = np.arange(number * ROWS, (number + 1) * ROWS)
    vector = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIM)
    if dataset == "named":
        return pa.table({"id": ids, **dict(zip("wxyz", vectors.T, strict=True))})
    if dataset in ("keyed", *WITH_KEY):
        return pa.table({"payment": [f"p{each}" for each in ids], "vector": vector})
    if dataset in FIRST_IDS:
        return pa.table({"vector": vector})
    kept = {"card": [f"c{each % 7}" for each in ids], "amount": ids * 1.5} if dataset == "cards" else {}
    return pa.table({"id": ids, "vector": vector, **kept})


def write(folder: Path, dataset: str, batch: str, number: int) -> str:
    """Returns the path of a new input, from `folder`."""
    path, rows = (
        f"inputs/{dataset}-{batch}.{'npy' if dataset == 'matrix' else 'parquet'}",
        table(dataset, number),
    )
    if dataset == "matrix":
        np.save(folder / path, np.array(rows["vector"].to_pylist(), np.float32))
    else:
        pq.write_table(rows, folder / path)
    return path


def until(condition):
    deadline = time.monotonic() + 120
    while not (found := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.2)
    return found


def store(kestrel: Release) -> dict:
    """Returns what the release says of the cluster that it leaves."""
    kestrel("up", kestrel.cluster, "--nodes=3", "--hosts=3", "--set=repair_after_seconds=1000")
    for dataset in OPTIONS | WITH_KEY:
        for batch in ("monday", "tuesday"):
            kestrel.ingest(dataset, batch)
    for dataset, first_ids in NUMBERED.items():
        for batch, first_id in zip(("monday", "tuesday"), first_ids, strict=True):
            kestrel.ingest(dataset, batch, first_id)
    kestrel("run", "cards", "--job=scored", "--k=5", "--scores")
    kestrel("run", "cards", "--job=less", "--k=3", *WITHOUT["less"])
    for job in ("angles", "named", "keyed", *NUMBERED, *WITH_KEY):
        kestrel("run", job, "--job", job, "--k=3")
    kestrel("run", "named", "--job=deleted", "--k=2")

    # The result `scored` holds on to Monday. The cancelled job has Tuesday and Wednesday, and holds on to that.
    kestrel("drop", "cards", "monday")
    kestrel.ingest("cards", "wednesday")
    (kestrel.folder / "failpoints/commit.before").touch()
    kestrel("run", "cards", "--job=cancelled", "--k=4", "--detach")
    held = until(lambda: next(kestrel.folder.glob("failpoints/commit.before.*"), None))
    kestrel("cancel", "cancelled")
    held.unlink()
    kestrel("drop", "cards", "wednesday")
    kestrel.ingest("cards", "thursday")
    kestrel.ingest("angles", "purged")

    # A restore leaves its markers, and makes orphans of the batches that came after the backup.
    kestrel("backup", kestrel.folder / "backup")
    kestrel.ingest("named", "orphan")
    time.sleep(5)  # For their holders to label them.
    kestrel("down", kestrel.cluster)
    kestrel("restore", kestrel.folder / "backup", "--overwrite")
    kestrel("up", kestrel.cluster)
    until(lambda: len(kestrel.json("orphans")) == 2)
    orphan, of_cancelled_job = kestrel.json("orphans")
    kestrel("orphans", "discard", of_cancelled_job["folder"], "--last-copy")

    jobs = ("scored", "less", "angles", "named", "keyed", *NUMBERED, *WITH_KEY)
    for job in (*jobs, "deleted"):
        kestrel("export", job, f"exports/{job}")

    # One node is down while a batch is purged and a job deleted, so it still has files of both.
    purged = kestrel.json("batches", "angles")[-1]["folder"]
    stored = kestrel("etcd", "ctl", "get", "--prefix", "/kestrel/", "--print-value-only").splitlines()
    records = [json.loads(line) for line in stored if line.startswith("{")]
    deleted = next(record["folder"] for record in records if record.get("job") == "deleted")
    nodes = ["node0", "node1", "node2"]
    absent = next(node for node in nodes if {purged, deleted} <= kestrel.folders(node))
    kestrel.kill(absent)
    nodes.remove(absent)
    kestrel("drop", "angles", "purged")
    kestrel("delete", "deleted")
    until(lambda: not any({purged, deleted} & kestrel.folders(node) for node in nodes))

    # A job that no coordinator gets to finish.
    (kestrel.folder / "failpoints/commit.before").touch()
    kestrel("run", "angles", "--job=running", "--k=3", "--detach", *WITHOUT["running"])
    until(lambda: next(kestrel.folder.glob("failpoints/commit.before.*"), None))
    time.sleep(1)  # For etcd to write its database.
    return {
        "ingests": kestrel.ingests,
        "datasets": kestrel.json("datasets"),
        "batches": {
            dataset: kestrel.json("batches", dataset) for dataset in (*OPTIONS, *NUMBERED, *WITH_KEY)
        },
        "jobs": kestrel.json("jobs"),
        "outliers": kestrel("outliers", "scored", "--top=5"),
        "orphan": orphan["folder"],
        "without": WITHOUT,
        "given_up": [purged, deleted],
    }


def pack(folder: Path, archive: Path) -> None:
    def portable(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
        name = Path(entry.name).name
        is_local = name in ("secrets", "read-only", "logs", "member") or name.startswith("aside-")
        entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
        return None if is_local else entry

    with tarfile.open(archive, "w:xz") as tar:
        for name in ("cluster", "inputs", "exports", "listed.json"):
            tar.add(folder / name, name, filter=portable)
        # The members' logs hold their ports, so a test makes members afresh from this.
        tar.add(folder / "cluster/host0/etcd/data/member/snap/db", "etcd.db", filter=portable)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        release = Release(sys.argv[1], Path(scratch))
        try:
            (release.folder / "listed.json").write_text(json.dumps(store(release), indent=1))
        finally:
            release("down", release.cluster)
        pack(release.folder, Path(__file__).with_name(f"{sys.argv[2]}.tar.xz"))
