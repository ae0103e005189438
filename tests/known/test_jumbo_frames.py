"""A link that passes packets of the usual size, among hosts that send larger ones."""

from kestrel.cluster.catalog import records
from kestrel.cluster.etcd import connect

from tests.cluster.conftest import Rig
from tests.faults.cluster import ails
from tests.faults.machines import SCRATCH, sh
from tests.faults.staging import on_machines
from tests.known.marks import known_but_not_run

#: With one segment at a time, each packet is one frame, as on a wire.
JUMBO = "mtu", 9001, "gso_max_segs", 1


@known_but_not_run("the probes are padded to 1,600 bytes, whatever the link's own limit")
@on_machines(large=False)
def test_a_job_commits_although_the_coordinators_link_drops_jumbo_frames(machines):
    for host in machines.hosts:
        host.kill()  # A connection keeps the size that it began with.
        sh("ip", "link", "set", host.name, *JUMBO)
        sh("ip", "-netns", host.name, "link", "set", "eth0", *JUMBO)
    sh("ip", "link", "set", "lan", *JUMBO)
    machines.cluster.start(machines.hosts)
    machines.commands.wait_for(lambda status: not ails(status))
    machines.client.ingest("cards", Rig.points(20_000))
    machines.client.run("cards", "calm")
    host, _ = machines.cluster.coordinator(machines.commands.status())
    (frozen := SCRATCH / "frozen").write_text(
        "".join(f"{pow(3, 50 + n, 10**15 + 37)}\n" for n in range(5000))
    )
    etcd = connect(machines.commands.config)
    with host.dropping(outgoing="meta length > 8500"):
        machines.commands.kestrel("run", "cards", "--job=night", "--detach", "--without", f"id=@{frozen}")
        Rig.until(lambda: not records.find(etcd, "night").is_active)
    job = records.find(etcd, "night")
    assert job.state == records.COMMITTED, job.error
