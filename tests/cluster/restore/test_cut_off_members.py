"""What members refuse that were only cut off, and yet were named in a restore's `--without`.

The tests up to that of the emptied disk share one cluster, and that one changes it.
"""

import contextlib
import shutil

import kestrel
import pytest
from kestrel.cluster import web
from kestrel.cluster.etcd import connect, connect_to
from kestrel.cluster.etcd.disk import ARE_YOU_SURE, ask_hosts
from kestrel.cluster.host.supervisor import request_node
from kestrel.cluster.jobs import client as jobs
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.restore.census import SEEN_PATH
from kestrel.cluster.restore.write_offs import LEFT_OUT, PLEDGED, WRITTEN_OFF, NoteFile
from kestrel.core.options import JobOptions
from kestrel.core.parallel import in_parallel
from kestrel.errors import JobFailedError, UnavailableError

from tests.cluster.etcd.test_etcd_members import crash, start_hosts, wait_until_waiting
from tests.cluster.restore.test_replaced_catalog import (
    NEW,
    OLD,
    OUT_OF_REACH,
    TOO_FEW,
    assert_that_a_restore_does_not_begin,
    batches,
    bring_back,
    ingest,
    lose_in_turn,
    paused,
    start_and_back_up,
    take_away,
    try_ingest,
    until,
    wait_for_nodes_on,
    wait_until_none_is_written_off,
    wake_members_that_were_only_cut_off,
)


@pytest.fixture(scope="module")
def cut_off(start_module_cluster, tmp_path_factory):
    """Both catalogs have the batch `saved`, and the restored one has acknowledged `after` too."""
    cluster = start_module_cluster(5, lease_seconds=4, stall_seconds=10)
    wake_members_that_were_only_cut_off(cluster, tmp_path_factory.mktemp("restore"))
    wait_for_nodes_on(cluster, OLD)
    return cluster


def test_they_list_nothing_that_is_out_of_date(cut_off):
    reply = cut_off.kestrel("batches", "d", check=False)
    assert reply.returncode or "after" in reply.stdout


def test_no_command_answers_from_their_catalog(cut_off, tmp_path):
    """Not even to say that there is no such job."""
    commands = [
        ("datasets",),
        ("jobs",),
        ("jobs", "--cluster", cut_off.dir / "read-only"),
        ("cancel", "night"),
        ("run", "d", "--job", "night", "--k", 2, "--detach"),
        ("export", "night", tmp_path / "out"),
        ("neighbors", "night", 1),
        ("orphans",),
        ("backup", tmp_path / "backup"),
    ]
    for child in [cut_off.popen(*command) for command in commands]:
        _, said = child.communicate()
        assert child.returncode == 7 and OUT_OF_REACH in said, child.args


def test_nor_does_a_client_in_python(cut_off, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    client = kestrel.connect(cut_off.file)

    def refuses(call) -> bool:
        with pytest.raises(UnavailableError, match=OUT_OF_REACH):
            call[0](*call[1:])
        return True

    calls = [(client.datasets,), (client.jobs,), (client.batches, "d"), (client.run, "d", "night", 2)]
    calls += [(client.result, "night"), (client.cancel, "night")]
    assert all(in_parallel(refuses, calls, len(calls)))


def test_status_answers_and_says_that_it_may_be_out_of_date(cut_off):
    assert OUT_OF_REACH in cut_off.status()["may_be_replaced"]
    assert cut_off.kestrel("status").stdout.startswith("DOUBT")


def test_they_do_not_commit_a_job_that_was_submitted_all_the_same(cut_off):
    old = connect_to(cut_off.config, OLD, patience=120)

    def is_held_back() -> bool:
        """It may fail for another reason, while the nodes still lose their leases."""
        with pytest.raises(JobFailedError) as failure:
            jobs.follow(old, jobs.submit(old, "early", "d", JobOptions(2)), 120, print, print)
        return OUT_OF_REACH in str(failure.value)

    until(is_held_back)


def test_they_give_up_no_files_that_the_restored_catalog_may_need(cut_off):
    """Only they hold the batch. The other two commands are refused before they look for what they name."""
    commands = [("drop", "d", "saved"), ("delete", "night"), ("orphans", "discard", "--all")]
    for child in [cut_off.popen(*command) for command in commands]:
        _, said = child.communicate()
        assert child.returncode == 7 and OUT_OF_REACH in said, child.args
    assert connect_to(cut_off.config, OLD, patience=120).get("batches/d/saved")


def test_they_read_of_the_restore_on_the_disks_of_hosts_that_have_stopped_on_this_machine(cut_off, tmp_path):
    for host in NEW:
        (cut_off.dir / host).symlink_to(f"{host}-away")
    try:
        assert try_ingest(cut_off, tmp_path, OUT_OF_REACH).returncode == 7
    finally:
        for host in NEW:
            (cut_off.dir / host).unlink()


def test_they_acknowledge_nothing_beside_a_host_of_the_restore_whose_disk_was_emptied(cut_off, tmp_path):
    cut_off.wipe("node3")
    start_hosts(cut_off, NEW[0])
    wait_for_nodes_on(cut_off, [*OLD, NEW[0]])
    assert try_ingest(cut_off, tmp_path, OUT_OF_REACH).returncode


def forget_the_restore(cluster, host):
    """Leaves a host that was taken away as a copy from just before the restore would."""
    folder = (cluster.dir / f"{host}-away").rename(cluster.dir / host)
    shutil.rmtree(folder / "etcd", ignore_errors=True)
    for marker in [*folder.glob("restored-*"), *cluster.config.nodes_on(host)[0].dir.glob("restored-*")]:
        marker.unlink()


@pytest.mark.parametrize(("hosts", "host"), [(5, "host3"), (7, "host5")])
def test_nor_beside_one_whose_disk_was_set_back(start_cluster, tmp_path, hosts, host):
    """Of seven hosts, it is no control host, and would be the fourth that lets them go on."""
    cluster = start_cluster(hosts, lease_seconds=4)
    wait_until_none_is_written_off(cluster)
    note = (file := NoteFile(cluster.config, "host3")).read()
    wake_members_that_were_only_cut_off(cluster, tmp_path)
    forget_the_restore(cluster, host)
    if host == "host3":
        file.write(note)
    start_hosts(cluster, host)
    wait_for_nodes_on(cluster, [*OLD, host])
    assert try_ingest(cluster, tmp_path, OUT_OF_REACH).returncode == 7


def test_no_catalog_begins_on_a_host_that_was_set_back_to_before_it_wrote_off_the_other(
    start_cluster, tmp_path
):
    """The members go on without both, as they must when hosts are lost in turn."""
    cluster = start_and_back_up(start_cluster, 5, tmp_path)
    note = (file := NoteFile(cluster.config, "host4")).read()
    write_off_in_turn(cluster)
    with paused(cluster, OLD):
        for host in NEW:
            (cluster.dir / f"{host}-away").rename(cluster.dir / host)
        file.write(note)
        start_hosts(cluster, *NEW)
        until(lambda: len(ask_hosts(cluster.config, NEW)) == 2)
        assert_that_a_restore_does_not_begin(cluster, tmp_path / "backup", tmp_path)


def test_a_rack_of_two_that_was_only_cut_off_begins_no_catalog_beside_the_other_three(
    start_cluster, tmp_path
):
    cluster, rack, others = start_cluster(5, lease_seconds=4), ["host0", "host3"], ["host1", "host2", "host4"]
    wait_until_none_is_written_off(cluster)
    catalog = connect(cluster.config, patience=120).across_restores()
    until(lambda: len(catalog.list(PLEDGED)) == 3)
    cluster.kestrel("backup", tmp_path / "backup")
    take_away(cluster, *others)
    cluster.kestrel("restore", tmp_path / "backup", "--name", rack[0], "--without", *others)
    for host in others:  # So that only the pledge holds the catalog back.
        catalog.put(LEFT_OUT + host, {"needs_a_person": False})
    wait_for_nodes_on(cluster, rack)
    assert try_ingest(cluster, tmp_path, TOO_FEW).returncode == 7


def test_two_spares_that_share_a_rack_begin_no_catalog_beside_the_members(start_cluster, tmp_path):
    cluster, rack = start_cluster(5, 5, "--racks=4", lease_seconds=4), ["host0", "host4"]
    cluster.kestrel("etcd", "replace", "host0", "host3")
    wait_until_none_is_written_off(cluster)
    catalog, members = connect(cluster.config, patience=120).across_restores(), ["host1", "host2", "host3"]
    until(lambda: len(catalog.list(PLEDGED)) == 5)
    cluster.kestrel("backup", tmp_path / "backup")
    take_away(cluster, *members)
    cluster.kestrel("restore", tmp_path / "backup", "--name", rack[1], "--without", *members)
    for host in members:  # So that only the pledges hold the catalog back.
        catalog.put(LEFT_OUT + host, {"needs_a_person": False})
    wait_for_nodes_on(cluster, rack)
    until(lambda: all(map(catalog.get, (WRITTEN_OFF + host for host in rack))))
    for _ in range(5):  # Each host looks twice a second whether it may begin.
        assert TOO_FEW in cluster.kestrel("datasets", check=False).stderr
    cluster.kestrel("etcd", "write-off", *members)
    cluster.kestrel("datasets")


def test_a_pledge_is_void_once_its_host_has_written_without_it(start_cluster, tmp_path):
    """As a host does that has gone back to an earlier release."""
    cluster, rack = start_cluster(5, lease_seconds=4), ["host0", "host3"]
    wait_until_none_is_written_off(cluster)
    catalog = connect(cluster.config, patience=120)
    until(lambda: len(catalog.list(PLEDGED)) == 3)
    take_away(cluster, *rack)
    catalog.put(WRITTEN_OFF + rack[0], [])
    assert try_ingest(cluster, tmp_path, OUT_OF_REACH).returncode == 7


def test_a_client_that_reaches_no_nodes_second_port_goes_on_without_two_control_hosts(
    start_cluster, monkeypatch
):
    cluster = start_cluster(6, lease_seconds=4)
    wait_until_none_is_written_off(cluster)
    ingest(cluster, "first", 0)
    config, connected = cluster.config, web.Calls.connected
    last, closed = config.nodes["node5"], {node.metrics_port for node in config.nodes.values()}

    def is_sure() -> bool:
        with contextlib.suppress(UnavailableError):
            return bool(web.fetch(config, (last.address, last.metrics_port), SEEN_PATH, ARE_YOU_SURE))
        return False

    def behind_a_firewall(calls, address, timeout):
        if address[1] in closed:
            raise TimeoutError("timed out")
        return connected(calls, address, timeout)

    until(is_sure)
    take_away(cluster, *NEW)
    wait_for_nodes_on(cluster, [*OLD, "host5"])
    monkeypatch.setattr(web.Calls, "connected", behind_a_firewall)
    for file in (cluster.file, cluster.dir / "read-only"):
        assert [batch.name for batch in kestrel.connect(file).batches("d")] == ["first"]


def write_off_in_turn(cluster):
    lose_in_turn(cluster)
    catalog = connect(cluster.config, patience=120)
    until(lambda: all(catalog.get(WRITTEN_OFF + host).value == NEW for host in OLD))


def test_hosts_that_are_lost_restarted_and_given_new_disks_in_turn_stop_nothing(start_cluster):
    cluster = start_cluster(5, lease_seconds=4)
    wait_until_none_is_written_off(cluster)
    ingest(cluster, "first", 0)
    write_off_in_turn(cluster)
    crash(cluster, "host0")
    cluster.wipe("node4")
    start_hosts(cluster, "host0", "host4")
    wait_for_nodes_on(cluster, [*OLD, "host4"])
    assert batches(cluster) == ["first"] and not cluster.status()["may_be_replaced"]


def test_two_hosts_that_were_lost_at_once_need_both_back_or_a_persons_word(start_cluster):
    cluster = start_cluster(5, lease_seconds=4)
    wait_until_none_is_written_off(cluster)
    ingest(cluster, "first", 0)
    take_away(cluster, *NEW)
    bring_back(cluster, "host3")
    wait_for_nodes_on(cluster, [*OLD, "host3"])
    assert "restored on host4, perhaps with host3" in cluster.status()["may_be_replaced"]
    cluster.kestrel("etcd", "write-off", "host4")
    assert batches(cluster) == ["first"]


def test_a_restore_without_one_dead_host_needs_no_more_although_the_others_have_restarted(
    start_cluster, tmp_path
):
    cluster, others = start_cluster(4, lease_seconds=4), ["host1", "host2", "host3"]
    wait_until_none_is_written_off(cluster)
    ingest(cluster, "first", 0)
    cluster.kestrel("backup", tmp_path / "backup")
    crash(cluster, *cluster.config.hosts)
    take_away(cluster, "host0")
    start_hosts(cluster, *others)
    until(lambda: len(ask_hosts(cluster.config, others)) == 3)
    cluster.kestrel("restore", tmp_path / "backup", "--name", "host1", "--without", "host0")
    wait_for_nodes_on(cluster, others)
    assert batches(cluster) == ["first"]


@pytest.mark.parametrize(("hosts", "dead"), [(4, "host3"), (5, "host0")])
def test_after_a_power_cut_that_one_host_does_not_survive_it_is_enough_to_vouch(
    start_cluster, tmp_path, hosts, dead
):
    cluster = start_cluster(hosts, lease_seconds=4)
    others = [host for host in cluster.config.hosts if host != dead]
    members = [host for host in OLD if host != dead]
    wait_until_none_is_written_off(cluster)
    ingest(cluster, "first", 0)
    cluster.kestrel("run", "d", "--job", "night", "--k", 2)
    crash(cluster, *cluster.config.hosts)
    take_away(cluster, dead)
    start_hosts(cluster, *others)
    wait_until_waiting(cluster, others, dead)
    cluster.kestrel("etcd", "vouch", *members)
    wait_for_nodes_on(cluster, others)
    cluster.kestrel("export", "night", tmp_path / "out")
    assert try_ingest(cluster, tmp_path, OUT_OF_REACH).returncode == 0


def restore_after_a_word(start_cluster, tmp_path):
    """Returns the cluster, with only host3 still on. The word was true when it was given, and so was `--without`."""
    cluster = start_cluster(5, lease_seconds=4)
    wait_until_none_is_written_off(cluster)
    ingest(cluster, "saved", 200)
    cluster.kestrel("backup", tmp_path / "backup")
    crash(cluster, *OLD)
    for host in OLD:  # One at a time, so that none can start on the word.
        start_hosts(cluster, host)
        wait_until_waiting(cluster, [host], "may hold its newest data")
        cluster.kestrel("etcd", "vouch", host)
        assert ask_hosts(cluster.config, [host], exact=True)[host].is_trusted
        crash(cluster, host)
    cluster.kestrel("restore", tmp_path / "backup", "--name", NEW[0], "--without", *OLD)
    wait_for_nodes_on(cluster, NEW)
    ingest(cluster, "after", 100)
    take_away(cluster, "host4")
    cluster.env["XDG_STATE_HOME"] = str(tmp_path / "newcomer")
    return cluster


def start_the_old_members_beside_host3(cluster) -> None:
    start_hosts(cluster, *OLD)
    wait_until_waiting(cluster, [*OLD, "host3"], "kestrel etcd vouch")


def assert_that_the_old_catalog_does_not_answer(cluster) -> None:
    wait_for_nodes_on(cluster, [*OLD, "host3"])
    reply = cluster.kestrel("batches", "d", check=False)
    assert reply.returncode == 7 and OUT_OF_REACH in reply.stderr, reply.stdout


def test_a_word_outlives_no_restart_and_speaks_for_no_host_that_starts_later(start_cluster, tmp_path):
    """host3 has forgotten the restore. The file by which an earlier release took a word appears, freshly dated."""
    cluster = restore_after_a_word(start_cluster, tmp_path)
    take_away(cluster, "host3")
    cluster.wipe("node3")
    start_hosts(cluster, "host3")
    start_the_old_members_beside_host3(cluster)
    for host in OLD:
        (cluster.dir / host / "etcd/disk-is-current").touch()
    assert cluster.kestrel("batches", "d", check=False).returncode == 7
    reports = ask_hosts(cluster.config, OLD, exact=True)
    assert [report.is_trusted or report.is_running for report in reports.values()] == [False] * 3

    crash(cluster, "host3")
    cluster.kestrel("etcd", "vouch", *OLD)
    start_hosts(cluster, "host3")
    assert_that_the_old_catalog_does_not_answer(cluster)
    assert try_ingest(cluster, tmp_path, OUT_OF_REACH).returncode == 7


def test_a_new_word_does_not_speak_for_a_host_that_lost_the_restores_marker_while_it_ran(
    start_cluster, tmp_path
):
    """The word is false, and the supervisor of host3 has seen that for itself."""
    cluster = restore_after_a_word(start_cluster, tmp_path)
    folders = [cluster.dir / "host3", cluster.config.nodes_on("host3")[0].dir]
    with paused(cluster, ["host3"]):
        ProcessRegistry(cluster.config, "host3").kill("etcd")
        shutil.rmtree(folders[0] / "etcd")
        for marker in [marker for folder in folders for marker in folder.glob("restored-*")]:
            marker.unlink()
    start_the_old_members_beside_host3(cluster)
    cluster.kestrel("etcd", "vouch", *OLD)
    assert_that_the_old_catalog_does_not_answer(cluster)


def test_no_catalog_begins_on_a_host_that_has_gone_since_it_brought_its_note(start_cluster, tmp_path):
    """It may be back with the old catalog, on an empty disk. Of the others, host2 has restarted and is in no pair."""
    cluster = start_and_back_up(start_cluster, 5, tmp_path)
    away, restorers = ["host0", "host1"], ["host2", *NEW]
    crash(cluster, *OLD)
    for node in ("node3", "node4"):  # So that too few have joined for it to begin yet.
        ProcessRegistry(cluster.config, node.replace("node", "host")).kill(node)
    start_hosts(cluster, "host2")
    until(lambda: ask_hosts(cluster.config, ["host2"]))
    cluster.kestrel("restore", tmp_path / "backup", "--name", "host3", "--without", *away)
    catalog = connect(cluster.config, patience=120)
    until(lambda: all(catalog.get(WRITTEN_OFF + host) for host in restorers))
    assert [catalog.get(WRITTEN_OFF + host).value for host in NEW] == [[], []] and catalog.list(LEFT_OUT)
    take_away(cluster, "host4")
    request_node(ProcessRegistry(cluster.config, "host3"), "node3")
    wait_for_nodes_on(cluster, ["host2", "host3"])
    assert try_ingest(cluster, tmp_path, TOO_FEW).returncode == 7
