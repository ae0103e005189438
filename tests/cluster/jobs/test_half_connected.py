"""A coordinator that is cut off from some of the nodes."""

from tests.cluster.conftest import Rig
from tests.faults.staging import cut, on_machines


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
