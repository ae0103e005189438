"""The loss of a rack that holds much of a small cluster."""

from tests.cluster.repair.test_racks import destroy
from tests.known.marks import known_but_not_run
from tests.known.waiting import comes_true


@known_but_not_run("two silent control hosts of five may be running a restored catalog")
def test_five_hosts_go_on_without_a_rack_of_two(start_rig):
    rig = start_rig(5, 5, "--racks=3")
    rig.client.ingest("cards", rig.points(100))
    destroy(rig.config, *(host.name for host in max(rig.config.racks.values(), key=len)))
    assert comes_true(lambda: rig.kestrel("batches", "cards", check=False).returncode == 0, 45)
