"""Small faults after which a job, a command or a node does not go on."""

from dataclasses import replace

from tests.cluster.etcd.test_etcd_members import crash
from tests.known.marks import known_but_not_run


@known_but_not_run("every control host's name is resolved, and one failure is a fault of the file")
def test_a_lost_host_whose_name_is_gone_is_one_host_that_is_down(start_cluster, tmp_path):
    cluster = start_cluster(4)
    crash(cluster, "host3")
    config = cluster.config
    # A name with a space fails in the resolver itself, so no name server is asked.
    config.hosts["host3"] = replace(config.hosts["host3"], address="lost host.invalid")
    replace(config, path=(file := cluster.dir / "nameless.toml")).save()
    cluster.kestrel("status", "--cluster", file)
    cluster.kestrel("backup", tmp_path / "backup", "--cluster", file)
