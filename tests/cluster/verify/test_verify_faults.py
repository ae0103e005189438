"""`kestrel verify` goes round one sick node, keeps to the nodes' memory, and always ends."""

import contextlib
import itertools
import os
import signal

import kestrel
import numpy as np
import pyarrow as pa
from kestrel import errors
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.catalog.manifest import Manifest, is_shard
from kestrel.cluster.etcd import Session
from kestrel.cluster.packing import pack
from kestrel.cluster.verify.service import REQUESTS, VERIFIER
from kestrel.cluster.verify.stored import Access
from kestrel.core.system import Process

NO_MAINTENANCE = {"scrub_mib_per_second": 0.001, "maintenance_seconds": 1000}


def with_a_result(rig):
    for first in range(0, 9000, 3000):
        rig.client.ingest("cards", rig.points(3000, first))
    rig.client.run("cards", "nightly", 4, regions=6, scores=True)
    return rig


def test_verify_goes_round_a_full_disk_and_names_it_when_all_are_full(start_rig):
    rig = with_a_result(start_rig(4, **NO_MAINTENANCE))
    rig.arm("store.write", "enospc")
    assert "every score" in rig.kestrel("verify", "nightly").stdout
    rig.caught("store.write")

    rig.arm("store.write", "always enospc")
    refused = rig.kestrel("verify", "nightly", check=False)
    assert refused.returncode == errors.StorageError.exit_code and "disk is full" in refused.stderr


def test_a_read_that_never_returns_holds_up_neither_this_verify_nor_the_next(start_rig):
    rig = with_a_result(start_rig(4, **NO_MAINTENANCE))
    rig.arm("verify.before_read")
    for _ in range(2):
        assert "every score" in rig.kestrel("verify", "nightly").stdout
    rig.caught("verify.before_read").unlink()


def test_verify_tries_another_worker_before_it_gives_up_on_a_share_that_is_not_yet_late(start_rig):
    """As when long passes have raised the time after which a share is late far above `stall_seconds`."""
    rig = with_a_result(start_rig(4, stall_seconds=4, **NO_MAINTENANCE))
    rig.arm("verify.before_read")
    assert "every score" in rig.kestrel("verify", "nightly").stdout
    rig.caught("verify.before_read").unlink()


def test_verify_says_how_far_it_has_come(start_rig):
    rig = with_a_result(start_rig(2, stall_seconds=1000, **NO_MAINTENANCE))
    armed = rig.arm("verify.before_read", "always hold")
    with rig.cluster.popen("verify", "nightly") as verify:
        try:
            assert any("joining rows by id 0/1" in line for line in itertools.islice(verify.stderr, 12))
        finally:
            armed.unlink()
        assert "every score" in verify.communicate()[0]


def test_reads_that_are_slow_but_end_are_not_taken_for_stuck(start_rig):
    rig = with_a_result(start_rig(2, stall_seconds=3, **NO_MAINTENANCE))
    rig.arm("verify.before_read", "always sleep 1500")
    assert "every score" in rig.kestrel("verify", "nightly").stdout


def test_verify_ends_when_every_worker_is_stuck(start_rig):
    rig = with_a_result(start_rig(2, stall_seconds=5, **NO_MAINTENANCE))
    armed = rig.arm("verify.before_read", "always hold")
    refused = rig.kestrel("verify", "nightly", check=False)
    assert refused.returncode == errors.UnavailableError.exit_code and "stuck" in refused.stderr
    armed.unlink()
    rig.kestrel("verify", "nightly")


def test_stuck_verifications_end_although_their_workers_compute_for_jobs(start_rig):
    rig = with_a_result(start_rig(2, stall_seconds=5, **NO_MAINTENANCE))
    rig.arm("verify.before_read", "always hold")
    numbers = itertools.count()
    with rig.cluster.popen("verify", "nightly") as verify:

        def has_ended() -> bool:
            rig.client.run("cards", f"meanwhile-{next(numbers)}", 4, regions=6)
            return verify.poll() is not None

        try:
            rig.until(has_ended)
        finally:
            verify.kill()
        assert verify.returncode == errors.UnavailableError.exit_code and "stuck" in verify.stderr.read()


def test_a_request_that_ends_its_verifiers_is_given_up(start_rig):
    rig = with_a_result(start_rig(3, stall_seconds=1000))
    armed = rig.arm("verify.before_read", "always hold")
    with Session(rig.etcd, 600) as session:
        rig.etcd.put(key := REQUESTS + "fatal", {"job": "nightly"}, session.id)
        killed = set()
        while "job" in (request := rig.etcd.get(key).value):
            assert len(killed) < 8, "each verifier begins again"
            rig.until(lambda: open_folders(rig) - killed or "job" not in rig.etcd.get(key).value)
            if begun := open_folders(rig) - killed:
                killed.update(begun)
                Process.of(rig.cluster.node(rig.etcd.get(VERIFIER).value)["worker_pid"]).kill()
    armed.unlink()
    assert request["error"] == "UnavailableError"


def open_folders(rig) -> set[str]:
    return {entry.key.removeprefix(keys.WRITING) for entry in rig.etcd.list(keys.WRITING)}


def test_an_outage_of_etcd_leaves_no_folder_of_verify_open(start_rig):
    rig = with_a_result(start_rig(3, lease_seconds=60))
    rig.arm("verify.before_read")
    verifying = rig.cluster.popen("verify", "nightly")
    held, status = rig.caught("verify.before_read"), rig.cluster.status()
    followers = [member["host"] for member in status["etcd"] if not member["leader"]]
    # Their supervisors too, which would replace a frozen member.
    pids = [host[pid] for host in status["hosts"] if host["name"] in followers for pid in ("pid", "etcd_pid")]
    log = rig.config.hosts[rig.config.nodes[verifier := rig.etcd.get(VERIFIER).value].host].dir / "logs"
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        rig.until(lambda: rig.kestrel("batches", "cards", check=False).returncode)
        held.unlink()
        rig.until(lambda: "verifier: " in (log / f"{verifier}.worker.log").read_text())
    finally:
        for pid in reversed(pids):
            os.kill(pid, signal.SIGCONT)
    verifying.communicate(timeout=240)
    rig.cluster.wait_for(lambda _: not open_folders(rig))


def test_verify_keeps_to_the_memory_of_small_nodes(start_cluster):
    cluster = start_cluster(3, 3, "--memory=448MiB", "--cores=1")
    client = kestrel.connect(cluster.file)
    client.ingest("cards", np.random.default_rng(0).random((5_000_000, 3), np.float32))
    client.run("cards", "nightly", 10, scores=True)
    workers = {node["worker_pid"] for node in cluster.status()["nodes"]}
    assert "every score" in cluster.kestrel("verify", "nightly", "--rows=10", "--top=10").stdout
    assert {node["worker_pid"] for node in cluster.status()["nodes"]} == workers


def test_rows_without_kept_values_are_caught_on_the_nodes_and_here(start_rig):
    rig = start_rig(2, **NO_MAINTENANCE)
    for first in (0, 50):
        ids = np.arange(first, first + 50)
        table = pa.table({"id": ids, "vector": list(ids[:, None].astype(np.float32)), "amount": ids})
        rig.client.ingest("cards", table, keep=["amount"])
    rig.client.run("cards", "nightly", 4)
    rig.kestrel("verify", "nightly")

    key = keys.manifest(catalog.committed(rig.etcd, "nightly")[1]["batch_folders"][0])
    whole = Manifest.decode(rig.etcd.get(key).value)
    rig.etcd.put(key, Manifest(whole.owner, list(filter(is_shard, whole.files))).encode())
    for where in ([], ["--here"]):
        wrong = rig.kestrel("verify", "nightly", *where, check=False)
        assert wrong.returncode == errors.WrongResultError.exit_code and "kept columns" in wrong.stderr


def test_a_copy_that_is_damaged_past_its_footer_is_gone_round_unless_all_are(start_rig):
    rig = start_rig(2, **NO_MAINTENANCE)
    rig.client.ingest("cards", np.random.default_rng(0).random((60_000, 3), np.float32))
    rig.client.run("cards", "nightly", 20, regions=1)
    folder = catalog.committed(rig.etcd, "nightly")[0].folder
    file = max(catalog.locate(rig.etcd, folder), key=lambda file: file.size)
    rig.flip_a_bit(file.nodes[0], file.path(folder))
    read = Access(rig.config, file.nodes[0]).open(folder, "the result", file).read()
    assert read.equals(Access(rig.config).open(folder, "the result", file).read())

    for node in file.nodes[::-1]:
        with contextlib.suppress(
            FileNotFoundError
        ):  # The first has been set aside, and may have been made again.
            rig.flip_a_bit(node, file.path(folder))
    assert rig.kestrel("verify", "nightly", check=False).returncode == errors.DataLostError.exit_code


def test_the_nodes_name_faults_in_the_documented_order_though_the_checks_run_together(start_rig):
    rig = with_a_result(start_rig(2, **NO_MAINTENANCE))
    report = catalog.committed(rig.etcd, "nightly")[1]
    for change, fault in [
        ({"scores": "k-distance"}, "the score of id"),
        ({"digest": "0" * 32}, "the rows have the digest"),
        ({"k": 3}, "does not have 3 neighbors"),
    ]:
        report |= change
        rig.etcd.put(keys.report("nightly"), pack(report))
        wrong = rig.kestrel("verify", "nightly", check=False)
        assert wrong.returncode == errors.WrongResultError.exit_code and fault in wrong.stderr
