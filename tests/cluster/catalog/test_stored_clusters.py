"""Clusters that earlier releases stored open whole. `stored/make.py` made them, and says what they hold."""

import json
import re
import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

import kestrel
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import errors
from kestrel.cluster import etcd
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.format import CURRENT, Format
from kestrel.cluster.etcd.checksum import Unchecked
from kestrel.cluster.etcd.server import find_binary
from kestrel.cluster.host.layout import BLOCK, reserve_ports
from kestrel.cluster.repair import health

from tests.cluster.catalog.stored.make import FIRST_IDS, OPTIONS, table, write
from tests.cluster.conftest import Rig
from tests.cluster.repair.test_racks import is_spread, name_racks
from tests.cluster.restore.test_own_etcd_restore import OwnEtcd
from tests.conftest import Cluster, _stop
from tests.files import find_files


class Stored:
    """An unpacked cluster, with new ports and secrets."""

    def __init__(self, release: str, folder: Path, run_dir: str, etcd_url: str | None):
        with tarfile.open(Path(__file__).with_name("stored") / f"{release}.tar.xz") as archive:
            archive.extractall(folder, filter="data")
        self.folder, self.listed = folder, json.loads((folder / "listed.json").read_text())
        self.cluster = Cluster(folder / "cluster", {"XDG_STATE_HOME": str(folder / "state")})
        self.release = release
        self.kestrel = self.cluster.kestrel

        first, text = reserve_ports(BLOCK, self.cluster.dir), self.cluster.file.read_text()
        text = re.sub(r"(?m)^port = (\d+)", lambda old: f"port = {first + int(old[1]) % BLOCK}", text)
        changes = {"run_dir": run_dir, "etcd_endpoints": [etcd_url] if etcd_url else []}
        changes |= {"upkeep_seconds": 0.1, "maintenance_seconds": 0.1}
        for name, value in changes.items():
            text = re.sub(rf"(?m)^{name} = .*", f"{name} = {json.dumps(value)}", text)
        self.cluster.file.write_text(text)
        self.config = self.cluster.config
        self.config.secrets.generate()
        self.before = self.files()

    def make_members(self) -> None:
        """Each has the stored keys at their stored revisions. To Kestrel this is no restore."""
        hosts = self.config.control_hosts
        restore = [
            find_binary(self.config, "etcdutl", "etcdctl"),
            "snapshot",
            "restore",
            self.folder / "etcd.db",
        ]
        peers = "--initial-cluster=" + ",".join(f"{host.name}={host.etcd_peer_url}" for host in hosts)
        for host in hosts:
            own = [f"--name={host.name}", f"--initial-advertise-peer-urls={host.etcd_peer_url}"]
            own += [f"--data-dir={host.dir}/draft", "--skip-hash-check"]
            subprocess.run([*restore, peers, *own], check=True, capture_output=True)
            (host.dir / "draft/member").rename(host.dir / "etcd/data/member")

    def json(self, *arguments):
        return json.loads(self.kestrel(*arguments, "--json").stdout)

    def files(self) -> set[Path]:
        return set(find_files(self.cluster.dir, "node*/files/*/*"))

    def rows(self, dataset: str, *batches: str) -> pa.Table:
        return pa.concat_tables(pq.read_table(self.folder / f"inputs/{dataset}-{b}.parquet") for b in batches)


@pytest.fixture(
    scope="module",
    params=[
        "6ea3dbd",
        "08b52fe",
        "91b70f1",
        "91b70f1 from its backup",
        "99d274fb",
        "ba6d3ef2",
        "6ea3dbd on the user's etcd",
        "6ea3dbd restored",
    ],
)
def stored(request, tmp_path_factory):
    release, _, how = request.param.partition(" ")
    folder = tmp_path_factory.mktemp("stored")
    own = OwnEtcd(folder) if "etcd" in how else None
    with tempfile.TemporaryDirectory(prefix="") as run_dir:  # The copies of one cluster share its id.
        stored = Stored(release, folder, run_dir, own and own.url)
        try:
            if own:
                shutil.copy(folder / "etcd.db", folder / "snapshot")
                own.restore("--skip-hash-check")
            else:
                stored.make_members()
            if how == "restored":  # The migration is undone, with the files as it has left them.
                stored.cluster.up()
                stored.cluster.down()
            if how in ("restored", "from its backup"):
                (database := folder / "old/member/snap").mkdir(parents=True)
                shutil.copy(folder / "etcd.db", database / "db")
                stored.kestrel("restore", folder / "old", "--overwrite")
            stored.cluster.up()
            if how == "from its backup":
                discard_the_unconfirmed_result(stored)
            yield stored
        finally:
            _stop([stored.cluster])
            if own:
                own.stop()


def discard_the_unconfirmed_result(stored):
    """The running job was stored with its label written. A restore cannot know whether it then committed."""
    folder = etcd.connect(stored.config).get(keys.JOBS + "running").value["folder"]
    Rig.until(lambda: folder in [orphan["folder"] for orphan in stored.json("orphans")])
    assert stored.json("jobs")[-1]["state"] == "failed"
    stored.kestrel("orphans", "discard", folder, "--last-copy")


def has_all_of(now: list[dict], then: list[dict], but: tuple[str, ...] = ()) -> bool:
    """A listing may have gained fields."""
    return all(
        old[name] == new[name] for old, new in zip(then, now, strict=True) for name in old.keys() - but
    )


def test_it_opens_whole_and_takes_new_work(stored):
    """One test, since each part changes what the next one sees."""
    check_the_format(stored)
    check_the_listings(stored)
    check_the_results(stored)
    check_that_only_what_was_given_up_is_collected(stored)
    check_that_nothing_is_ingested_twice(stored)
    check_the_unfinished_jobs(stored)
    check_the_orphan(stored)
    check_new_batches_and_jobs(stored)
    if "bare_orphan" in stored.listed:
        check_that_batches_without_ids_are_added_to(stored)
    if stored.release != "6ea3dbd":
        check_that_it_spreads_over_racks(stored)


def check_that_it_spreads_over_racks(stored):
    stored.cluster.down()
    name_racks(stored.cluster.config, "aab")
    config = stored.cluster.config
    assert not is_spread(config, "files/*/*.parquet")
    stored.cluster.up()
    stored.cluster.wait_for(lambda status: not status["short_of_copies"])
    assert is_spread(config, "files/*/*.parquet")
    Rig.until(lambda: is_spread(config, "labels/*.json"))


def check_the_format(stored):
    client = etcd.connect(stored.config)
    assert Format.read(client).version == CURRENT
    assert not [entry.key for entry in client.list("") if isinstance(entry.value, Unchecked)]
    # In one read, since a job that was stored as queued may commit between two.
    sealed, manifests = client.txn(
        then=[etcd.Get(key, prefix=True) for key in (keys.SEALED, keys.MANIFESTS)]
    ).reads
    assert len(sealed) >= len(manifests)


def check_the_listings(stored):
    assert has_all_of(stored.json("datasets"), stored.listed["datasets"])
    for dataset, batches in stored.listed["batches"].items():
        assert has_all_of(stored.json("batches", dataset), batches)
    *ended, running = stored.json("jobs")
    assert has_all_of(ended, stored.listed["jobs"][:-1]) and running["id"] == "running"
    assert stored.kestrel("outliers", "scored", "--top=5").stdout == stored.listed["outliers"]


def check_the_results(stored):
    for job in (job for job in stored.listed["jobs"] if job["state"] == "committed"):
        then, now = stored.folder / "exports" / job["id"], stored.folder / f"export-{job['id']}"
        stored.kestrel("export", job["id"], now)
        assert pq.read_table(now).sort_by("id").equals(pq.read_table(then).sort_by("id"))
        assert json.loads((now / "_report.json").read_text())["digest"] == job["digest"]
        options = [f"--k={job['options']['k']}", *["--scores"] * bool(job["options"]["scores"])]
        options += stored.listed.get("without", {}).get(job["id"], [])
        rerun = stored.kestrel("run", job["dataset"], "--job", job["id"], *options)
        assert "had already committed" in rerun.stdout
        stored.kestrel("verify", job["id"])


def check_that_only_what_was_given_up_is_collected(stored):
    given_up, client = set(stored.listed["given_up"]), etcd.connect(stored.config)
    assert given_up <= {path.parent.name for path in stored.before}
    Rig.until(lambda: given_up.isdisjoint(path.parent.name for path in stored.files()))
    kept = {path for path in stored.before if path.parent.name.startswith("batch-") or "-rows-" in path.name}
    unfinished = {job.value["folder"] for job in client.list(keys.JOBS) if job.value["id"] == "running"}
    sealed = {folder for folder, _, _ in health.all_files(client)} - unfinished
    batches = {path.parent.name for path in kept if path.parent.name.startswith("batch-")} - given_up
    orphans = [stored.listed[name] for name in ("bare_orphan", "orphan") if name in stored.listed]
    assert batches - sealed == set(orphans)
    kept = {path for path in kept if path.parent.name in sealed | batches and path.suffix == ".parquet"}
    assert kept and kept <= stored.files()
    assert [orphan["folder"] for orphan in stored.json("orphans")] == orphans


def check_that_nothing_is_ingested_twice(stored):
    for _, dataset, path, _, batch, *options in stored.listed["ingests"]:
        if dataset == "keyed" and batch == "tuesday" and "--id-column=payment" not in options:
            refused = stored.kestrel(
                "ingest", dataset, stored.folder / path, "--id-column=payment", check=False
            )
            assert "already batch tuesday of dataset keyed, without their ids" in refused.stderr
        elif dataset == "bare" and not options:
            refused = stored.kestrel("ingest", dataset, stored.folder / path, check=False)
            assert refused.returncode == errors.InputError.exit_code and "--first-id" in refused.stderr
        elif batch in ("tuesday", "thursday"):
            again = stored.json("ingest", dataset, stored.folder / path, *options)
            assert (again["name"], again["new"]) == (batch, False)


def digest_of(rows: pa.Table, k: int, **options) -> str:
    return kestrel.knn(rows, k=k, **options).report["digest"]


def digest_of_run(stored, dataset: str, job: str, *options) -> str:
    stored.kestrel("run", dataset, "--job", job, *options)
    return next(each["digest"] for each in stored.json("jobs") if each["id"] == job)


def check_the_unfinished_jobs(stored):
    rows = stored.rows("angles", "monday", "tuesday")
    without = stored.listed.get("without", {}).get("running", [])  # That is the first row.
    digest = digest_of(rows[len(without) :], 3, metric="cosine")
    assert digest_of_run(stored, "angles", "running", "--k=3", *without) == digest
    refused = stored.kestrel("run", "cards", "--job=cancelled", "--k=4", check=False)
    assert refused.returncode == errors.ConflictError.exit_code and "wednesday" in refused.stderr
    rows = stored.rows("cards", "tuesday", "wednesday")
    assert digest_of_run(stored, "cards", "cancelled", "--k=4", "--same-batches") == digest_of(rows, 4)


def check_the_orphan(stored):
    refused = stored.kestrel("run", "named", "--job=early", check=False)
    assert refused.returncode == errors.ConflictError.exit_code
    said = stored.kestrel("orphans", "adopt", "--all").stdout
    # The restores of earlier ones kept no history, so nothing proves the orphan's place.
    if stored.release not in ("99d274fb", "ba6d3ef2"):
        assert "It would follow monday" in said
        stored.kestrel("orphans", "adopt", stored.listed["orphan"])
    assert [batch["name"] for batch in stored.json("batches", "named")] == ["monday", "tuesday", "orphan"]


def check_new_batches_and_jobs(stored):
    by_position = ["--by-position"] * (stored.release in ("6ea3dbd", "08b52fe"))  # They recorded no names.
    for number, (dataset, options) in enumerate(OPTIONS.items(), 100):
        pq.write_table(table(dataset, number), path := stored.folder / f"inputs/{dataset}-new.parquet")
        key = ["--id-column=payment"] * (dataset == "keyed")  # The column that it has kept becomes its key.
        assert stored.json("ingest", dataset, path, "--batch=new", *by_position, *options, *key)["new"]
        digest = digest_of_run(stored, dataset, f"new-{dataset}", "--k=3")
        rows = stored.rows(dataset, *(batch["name"] for batch in stored.json("batches", dataset)))
        if dataset == "keyed":  # Its rows are numbered by batch, so one process would give them other ids.
            stored.kestrel("verify", "new-keyed")
        else:
            columns = {"vector_column": list("wxyz")} if dataset == "named" else {}
            assert digest == digest_of(
                rows, 3, metric="cosine" if dataset == "angles" else "euclidean", **columns
            )


def check_that_batches_without_ids_are_added_to(stored):
    inputs, bare = stored.folder / "inputs", ["monday", "tuesday", "orphan"]
    assert not stored.json("ingest", "matrix", inputs / "matrix-monday.npy")["new"]
    for first_id in (0, 5000):
        refused = stored.kestrel(
            "ingest", "bare", inputs / "bare-monday.parquet", "--first-id", first_id, check=False
        )
        assert "already batch monday of dataset bare, without their ids" in refused.stderr
    for number, dataset in enumerate(FIRST_IDS, 200):
        path = stored.folder / write(stored.folder, dataset, "new", number)
        assert stored.json("ingest", dataset, path, "--batch=new", "--first-id=5000")["new"]
    stored.kestrel("run", "bare", "--job=new-bare", "--k=3")
    stored.kestrel("export", "new-bare", out := stored.folder / "export-new-bare")
    stored.kestrel("verify", *(inputs / f"bare-{batch}.parquet" for batch in [*bare, "new"]), out)
