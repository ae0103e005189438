"""Broken links and power cuts, on the simulated machines of the fault check."""

import time

from tests.faults.cluster import ails
from tests.faults.staging import on_machines
from tests.known.marks import known_but_not_run
from tests.known.test_replication_limit import LIMIT, flat_cloud


@known_but_not_run("scratch files are never synced")
@on_machines(large=False)
def test_a_power_cut_leaves_a_job_under_its_limit(machines):
    machines.client.ingest("cards", flat_cloud(150_000, 8))
    machines.run_until_the_last_round()
    time.sleep(3)  # Without its recorded progress, the report would leave out the latest bytes.
    for host in machines.hosts:
        host.freeze()
    for host in machines.hosts:
        host.disk.lose_power()
        host.kill()
        host.disk.unmount()
        host.disk.mount()
        machines.cluster.before_reboot(host)
    machines.failpoints.release_all("task.finish.computed")
    machines.cluster.start(machines.hosts)
    machines.commands.wait_for(lambda status: not ails(status))
    replication = machines.finish()["replication"]
    assert replication <= LIMIT, f"the job ended at {replication:.2f}"
