"""A lease outlasts the loss of its host, so `status` and a commit count a copy only if its holder answers."""

import contextlib
import itertools
import json
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import replace

from kestrel.cluster import membership, web
from kestrel.cluster.catalog import keys
from kestrel.cluster.disk import Disk
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.repair import health, inventory, orphan_copies
from kestrel.cluster.repair.disk_probe import DiskProbe
from kestrel.cluster.repair.repair import Repair

from tests.files import find_files


def with_a_batch(start_rig, **settings):
    """Its leases outlast the test. A frozen node refuses no connection, so nothing revokes its lease either."""
    rig = start_rig(4, lease_seconds=600, **settings)
    rig.client.ingest("cards", rig.points(9000))
    return rig


@contextlib.contextmanager
def frozen(rig, node: str):
    pid = rig.cluster.signal(node, signal.SIGSTOP)
    try:
        yield
    finally:
        os.killpg(pid, signal.SIGCONT)


def last_holder(rig) -> str:
    """Never `node0`, since each file has two."""
    return max(node for nodes in rig.listed().values() for node in nodes)


def cluster_metrics(rig) -> list[str]:
    node = rig.config.nodes["node0"]
    return web.fetch(
        rig.config, (node.address, node.metrics_port), "/metrics/cluster", timeout=60
    ).splitlines()


def test_status_counts_no_copy_on_a_node_that_is_lost_but_still_has_its_lease(start_rig):
    rig = with_a_batch(start_rig, repair_after_seconds=3600)
    lost = last_holder(rig)
    held = [name for name, nodes in rig.listed().items() if lost in nodes]
    with frozen(rig, lost):
        status, shown, metrics = rig.cluster.status(), rig.kestrel("status").stdout, cluster_metrics(rig)
        assert lost in membership.members(rig.etcd)
    assert status["short_of_copies"] >= len(held) > 0
    assert next(node for node in status["nodes"] if node["name"] == lost)["state"] == "silent"
    assert not status["without_a_live_copy"]
    assert "every one is on two hosts" not in shown and "4 of 4 up" not in shown
    assert any(line.startswith("SILENT") and lost in line for line in shown.splitlines())
    assert {"kestrel_files_short_of_copies 0.0", "kestrel_nodes_up 4.0"}.isdisjoint(metrics)

    rig.cluster.wait_for(lambda status: not status["short_of_copies"])


def test_a_job_does_not_commit_copies_on_a_node_that_has_fallen_silent(start_rig):
    rig = with_a_batch(start_rig)
    rig.arm("commit.before")
    with rig.cluster.popen("run", "cards", "--job=job", "--regions=12") as client:
        before = rig.caught("commit.before")
        others = [
            m.name for m in membership.members(rig.etcd).values() if m.worker_pid != int(before.suffix[1:])
        ]
        holder = max(others, key=lambda node: len(find_files(rig.path(node), "job-*/*-rows-*.parquet")))
        with frozen(rig, holder):
            rig.arm("commit.after")
            before.unlink()
            after = rig.caught("commit.after")
            result = rig.etcd.get(keys.result("job"))
        after.unlink()
        assert client.wait() == 0, client.stderr.read()
    assert not result
    assert len(rig.client.result("job").to_arrow()) == 9000


def test_the_read_only_credential_gets_a_status_while_the_first_host_is_silent(start_rig):
    rig = start_rig(3, lease_seconds=600)
    supervisor = ProcessRegistry(rig.config, "host0").find("supervisor")
    supervisor.signal(signal.SIGSTOP)
    try:
        reply = rig.kestrel("status", "--json", "--cluster", rig.cluster.dir / "read-only")
    finally:
        supervisor.signal(signal.SIGCONT)
    assert len(json.loads(reply.stdout)["nodes"]) == 3


def test_an_orphan_is_counted_and_repaired_and_so_outlives_both_its_disks(start_rig, tmp_path):
    """And a second restore, after which only the disks can say what it is."""
    rig = start_rig(4, lease_seconds=4)
    rig.kestrel("backup", tmp_path / "backup")
    rig.client.ingest("cards", rig.points(500))
    ((name, holders),) = rig.listed().items()
    rig.kestrel("restore", tmp_path / "backup", "--overwrite")

    def status_with_every_node() -> dict:
        def is_whole(now: dict) -> bool:
            return now["orphans"] and all(
                node["state"] == "up" and node["worker_pid"] for node in now["nodes"]
            )

        return rig.cluster.wait_for(lambda now: is_whole(now) and now)

    status_with_every_node()
    rig.until(lambda: "kestrel_orphans 1.0" in cluster_metrics(rig))
    for node in holders:
        held = rig.arm("repair.before_copy", "always hold")
        rig.kill(node)
        rig.cluster.wipe(node)
        rig.cluster.up(node)
        copies = sum(rig.path(each, name).exists() for each in rig.config.nodes)
        assert status_with_every_node()["short_of_copies"] or copies >= 2
        held.unlink()
        rig.until(lambda: not status_with_every_node()["short_of_copies"])
    rig.kestrel("restore", tmp_path / "backup", "--overwrite")
    status_with_every_node()
    rig.kestrel("orphans", "adopt", "--all")
    assert len(rig.client.run("cards", "job", k=2).to_arrow()) == 500
    rig.until(rig.is_settled)


def test_a_node_that_comes_and_goes_does_not_put_off_the_repair_of_an_orphan_for_ever(
    start_rig, tmp_path, monkeypatch
):
    """The nodes would wait too long, so the test makes the passes itself, with shorter waits."""
    rig = start_rig(4, lease_seconds=4, repair_after_seconds=1000)
    rig.kestrel("backup", tmp_path / "backup")
    rig.client.ingest("cards", rig.points(500))
    ((name, holders),) = rig.listed().items()
    rig.kestrel("restore", tmp_path / "backup", "--overwrite")
    rig.until(lambda: len(rig.etcd.list(keys.ORPHANS)) == 2 and not rig.etcd.list(keys.UNHEARD))
    rig.path(holders[0], name).unlink()

    monkeypatch.setattr(orphan_copies, "_ABSENCE_SECONDS_MIN", 2.0)
    config = replace(rig.config, settings=replace(rig.config.settings, repair_after_seconds=1))
    orphan_repair, client = orphan_copies.OrphanRepair(rig.etcd, lambda: config), config.store_client()
    fickle = min(config.nodes.keys() - set(holders))
    absentees, disk = itertools.cycle([None, fickle]), Disk(config.nodes[holders[1]].dir)

    def is_repaired() -> bool:
        away = next(absentees)
        members = {node: member for node, member in membership.members(rig.etcd).items() if node != away}
        orphan_repair.run(Repair(holders[1], members, (), disk, client), lambda: False)
        return sum(rig.path(node, name).exists() for node in config.nodes) >= 2

    with contextlib.closing(orphan_repair):
        rig.until(is_repaired)


def status_of_a_whole_cluster(rig) -> dict:
    return rig.cluster.wait_for(lambda now: all(node["state"] == "up" for node in now["nodes"]) and now)


def test_status_knows_at_once_of_files_that_vanish_under_a_running_node(start_rig):
    rig = with_a_batch(start_rig, maintenance_seconds=1000)
    holder, listed = last_holder(rig), rig.listed()
    held = [name for name, nodes in listed.items() if holder in nodes]
    for name in held:
        rig.path(holder, name).unlink()
    status = status_of_a_whole_cluster(rig)
    assert status["short_of_copies"] == len(held) and not status["without_a_live_copy"]
    assert "kestrel_files_short_of_copies 0.0" not in cluster_metrics(rig)
    reply = rig.kestrel("status", "--json", "--cluster", rig.cluster.dir / "read-only")
    assert json.loads(reply.stdout)["short_of_copies"]

    for node in listed[held[0]]:
        rig.path(node, held[0]).unlink(missing_ok=True)
    assert status_of_a_whole_cluster(rig)["without_a_live_copy"]
    assert rig.listed() == listed


def test_a_batch_that_is_newer_than_the_nodes_answers_is_not_taken_for_lost(start_rig):
    rig = start_rig(2)
    early = rig.until(
        lambda: None not in (got := inventory.ask(rig.config, rig.config.nodes)).values() and got
    )
    rig.client.ingest("cards", rig.points(500))
    assert [len(file.nodes) for _, _, file in health.files_on_disks(rig.config, rig.etcd, early)] == [2]


def test_a_flood_of_requests_shares_a_few_inventories(start_rig, monkeypatch):
    """The first is held up until all the others wait, and none of those may have its answer."""
    rig = start_rig(1)
    node, begun, may_end = rig.config.nodes["node0"], [], threading.Event()
    monkeypatch.setattr(inventory, "_PATIENCE_SECONDS", 600)
    page = inventory.Inventory(node, DiskProbe(rig.config, node)).page
    monkeypatch.setattr(inventory, "pack", lambda _: begun.append(0) or may_end.wait() and str(len(begun)))
    with ThreadPoolExecutor(41) as pool:
        first = pool.submit(page, b"")
        rig.until(lambda: begun)
        later = [pool.submit(page, b"") for _ in range(40)]
        rig.until(lambda: all(call.running() for call in later))
        may_end.set()
    assert first.result() == "1" and "1" not in {call.result() for call in later} and len(begun) < 10


def test_status_knows_of_every_flipped_bit_that_is_older_than_the_oldest_scrub(start_rig):
    """A round takes a pass for each file, and repair is held up so that the losses stay in sight."""
    rig = with_a_batch(start_rig, scrub_mib_per_second=0.3)
    rig.arm("repair.before_copy", "always enospc")
    holder = last_holder(rig)
    held = [name for name, nodes in rig.listed().items() if holder in nodes]
    for name in held:
        rig.flip_a_bit(holder, name)
    flipped = time.monotonic()

    def status_that_covers_the_flips() -> dict | None:
        elapsed, status = time.monotonic() - flipped, status_of_a_whole_cluster(rig)
        ages = [node["scrub_age_seconds"] for node in status["nodes"]]
        return status if None not in ages and status["oldest_scrub_seconds"] < elapsed else None

    assert rig.until(status_that_covers_the_flips)["short_of_copies"] == len(held)
    assert "\nscrub   the oldest check of a copy is at most " in rig.kestrel("status").stdout
    assert any(line.startswith("kestrel_oldest_scrub_seconds ") for line in cluster_metrics(rig))


def test_a_node_that_waits_for_a_shared_core_is_not_taken_for_silent(start_rig, monkeypatch):
    """Its pause is many times the usual patience, as when hundreds of nodes share a machine."""
    rig = start_rig(1)
    crowd = {name: replace(node, cores=1000 * os.cpu_count()) for name, node in rig.config.nodes.items()}
    monkeypatch.setattr(inventory, "_PATIENCE_SECONDS", 0.1)
    with ThreadPoolExecutor(1) as pool:
        with frozen(rig, "node0"):
            asking = pool.submit(inventory.ask, replace(rig.config, nodes=crowd), ["node0"])
            wait([asking], timeout=1)
        assert asking.result()["node0"] is not None


def with_a_stand_in(start_rig, nodes: int, **settings):
    """One file, its first holder, which is down, and its two others. Nothing scrubs them."""
    rig = start_rig(nodes, lease_seconds=600, scrub_mib_per_second=0, **settings)
    rig.client.ingest("cards", rig.points(1000))
    ((name, (first, _)),) = rig.listed().items()
    rig.kill(first)
    rig.until(rig.is_settled)
    return rig, name, first, sorted(set(rig.listed()[name]) - {first})


def good_copies(rig, name: str, original: str) -> set[str]:
    """The other nodes that are listed for the file, and have the same bytes as `original`."""
    paths = {node: rig.path(node, name) for node in rig.listed()[name] if node != original}
    good = rig.path(original, name).read_bytes()
    return {node for node, path in paths.items() if path.exists() and path.read_bytes() == good}


def test_a_drain_counts_no_silent_holder(start_rig):
    """The drained node is down, and there is no other host to take a copy."""
    rig, _, first, (second, third) = with_a_stand_in(start_rig, 3, stall_seconds=1)
    with frozen(rig, second):
        with frozen(rig, third):
            refusals = [rig.kestrel("drain", first, check=False)]
        refusals.append(rig.kestrel("drain", first, check=False))
    assert all(refused.returncode == 7 and "of dataset cards" in refused.stderr for refused in refusals)
    rig.until(lambda: rig.kestrel("drain", first, check=False).returncode == 0)


def test_a_drain_does_not_pass_a_member_that_cannot_say_whether_it_has_an_orphan(start_rig):
    rig = start_rig(4, stall_seconds=1, lease_seconds=600)
    with frozen(rig, "node3"):
        refused = rig.kestrel("drain", "node3", check=False)
    assert refused.returncode == 7 and "whether it holds an orphan" in refused.stderr, refused.stderr


def test_a_repeated_drain_does_not_count_a_copy_that_was_bad_before_its_holder_fell_silent(start_rig):
    rig, name, first, others = with_a_stand_in(start_rig, 3, stall_seconds=1)
    armed = rig.arm("repair.before_copy", "always enospc")
    rig.flip_a_bit(others[0], name)
    with frozen(rig, others[0]):
        assert [rig.kestrel("drain", first, check=False).returncode for _ in range(2)] == [7, 7]
    armed.unlink()
    rig.until(lambda: rig.kestrel("drain", first, check=False).returncode == 0)
    assert good_copies(rig, name, first) == set(others)


def test_a_drain_has_a_copy_made_in_place_of_a_silent_one(start_rig):
    rig, name, first, (silent, _) = with_a_stand_in(start_rig, 4)
    armed = rig.arm("repair.before_copy", "always enospc")  # Or repair might make the copy first.
    rig.flip_a_bit(silent, name)
    with frozen(rig, silent):
        rig.kestrel("drain", first)
        assert len(good_copies(rig, name, first)) == 2
    armed.unlink()
    rig.until(lambda: rig.is_settled() and len(good_copies(rig, name, first)) == 2)
