"""A coordinator that is cut off from some of the nodes."""

from types import SimpleNamespace

from kestrel.cluster.catalog.records import COORDINATOR
from kestrel.cluster.etcd import stall
from kestrel.cluster.jobs.reach import Reach

from tests.cluster.conftest import Rig
from tests.faults.staging import cut, on_machines

WORKERS_PORTS = "7408-7450"


@on_machines(large=True)
def test_a_coordinator_that_cannot_reach_a_files_holders_gives_way(machines):
    machines.client.ingest("cards", Rig.points(100))
    machines.client.run("cards", "calm")
    coordinator, _ = machines.cluster.coordinator(machines.commands.status())
    plain, count = machines.without_roles() - {*machines.hosts[:3]}, 0
    while not (
        pairs := [
            hosts
            for name, hosts in machines.cluster.holders().items()
            if name.startswith("batch-") and name.endswith(".parquet") and hosts <= plain
        ]
    ):
        machines.client.ingest("cards", Rig.points(100, count := count + 100))
    with cut(coordinator, pairs[0]):
        machines.commands.kestrel("run", "cards", "--job=night", "--quiet")
        assert machines.cluster.coordinator(machines.commands.status())[0] is not coordinator


def test_a_node_is_no_better_for_reaching_itself(start_rig):
    """The test is node1's standby, and the coordinator says that it misses one node."""
    rig = start_rig(3)
    seat = rig.until(lambda: rig.etcd.get(COORDINATOR))
    reach = Reach(SimpleNamespace(etcd=rig.etcd, config=rig.config, node=rig.config.nodes["node1"]))

    def is_better(missed: str) -> bool:
        return reach.is_better(seat, seat._replace(value={"seat": seat.created, "nodes": [missed]}))

    assert not any(is_better("node1") for _ in range(30))
    rig.until(lambda: is_better("node2"))


def night_commits(machines) -> bool:
    """Exit 7 says to try again. A command gives it while a leader of etcd on the faulty host is being replaced."""
    done = machines.commands.kestrel("run", "cards", "--job=night", "--quiet", check=False)
    assert done.returncode == 0 or (done.returncode == 7 and "etcd" in done.stderr), done.stderr
    return done.returncode == 0


@on_machines(large=False)
def test_a_coordinator_whose_link_drops_full_packets_gives_way(machines):
    machines.client.ingest("cards", Rig.points(100))
    machines.client.run("cards", "calm")
    coordinator, _ = machines.cluster.coordinator(machines.commands.status())
    with coordinator.dropping("meta length > 1400"):
        Rig.until(lambda: night_commits(machines))
    assert machines.cluster.coordinator(machines.commands.status())[0] is not coordinator


@on_machines(large=False)
def test_a_leader_of_etcd_whose_link_drops_full_packets_gives_way(machines):
    machines.client.ingest("cards", Rig.points(100))
    leader = machines.cluster.etcd_leader(machines.commands.status())
    with leader.dropping(outgoing="meta length > 1400"):
        Rig.until(lambda: night_commits(machines))


@on_machines(large=False)
def test_a_leader_of_etcd_that_receives_no_full_packets_gives_way(machines):
    """Small writes go on being committed, and the job's record never arrives."""
    machines.client.ingest("cards", Rig.points(100))
    leader = machines.cluster.etcd_leader(machines.commands.status())
    with leader.dropping("meta length > 1400"):
        Rig.until(lambda: night_commits(machines))
        machines.commands.wait_for(lambda status: machines.cluster.etcd_leader(status) not in (None, leader))


@on_machines(large=False)
def test_a_leader_of_etcd_is_not_blamed_for_the_link_of_another_host(machines):
    """The test is the leader's supervisor, and judges by the number of its looks alone."""
    stall._SECONDS_MIN = 0
    watcher, leading, (faulty, sound, *_) = stall.Stall(machines.commands.config), (1, 1, 0), machines.hosts
    with faulty.dropping("meta length > 1400"):
        assert not any(watcher.loses_full_packets(leading, [faulty.name, sound.name]) for _ in range(5))
        Rig.until(lambda: watcher.loses_full_packets(leading, [faulty.name]))


@on_machines(large=False)
def test_a_coordinator_that_cannot_call_the_workers_gives_way(machines):
    """Their stores and etcd answer it, as behind a firewall that has lost one rule."""
    machines.client.ingest("cards", Rig.points(40_000))
    machines.run_until_the_last_round("--regions=8")
    coordinator, _ = machines.cluster.coordinator(machines.commands.status())
    with coordinator.dropping(outgoing=f"tcp dport {WORKERS_PORTS}"):
        Rig.until(lambda: machines.cluster.coordinator(machines.commands.status())[0] is not coordinator)
        machines.failpoints.release_all("task.finish.computed")
        machines.commands.kestrel("run", "cards", "--job=night", "--regions=8", "--quiet")
