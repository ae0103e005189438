"""A host that gets SIGTERM, or is drained, hands over before it leaves."""

import itertools
import os
import signal
from dataclasses import replace

import pytest
from kestrel.cluster import membership, topology
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.manifest import Manifest
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.storage import upload

from tests.files import find_files

#: Far longer than any test waits, so a host that ends has not merely run out of time. Nor does repair step in.
PATIENT = {"notice_seconds": 3600, "repair_after_seconds": 3600}
PATIENCE_SECONDS = 120
LAYOUTS = {"small regions": ("--regions=10",), "parts": ("--regions=5", "--parts=4")}


@pytest.fixture(scope="module")
def shared_rig(start_module_rig, points):
    rig = start_module_rig(5, **PATIENT)
    rig.kestrel("ingest", "cards", *points.files)
    # As many hosts have come and gone before, which must change nothing.
    recorded = topology.read(rig.etcd)
    hosts = {f"gone-{name}": replace(host, name=f"gone-{name}") for name, host in recorded.hosts.items()}
    nodes = {
        f"gone-{name}": replace(node, name=f"gone-{name}", host=f"gone-{node.host}")
        for name, node in recorded.nodes.items()
    }
    grown = replace(recorded, hosts={**recorded.hosts, **hosts}, nodes={**recorded.nodes, **nodes})
    rig.etcd.put(topology.KEY, grown.encode())
    # On crowded cores a job would rightly repeat the tasks of nodes that seem slow. Then a repeat would show nothing.
    rig.arm("job.judge_speed", "always error")
    return rig


@pytest.fixture
def rig(shared_rig):
    shared_rig.cluster.up()
    return shared_rig


def signal_hosts(rig, number: int, *hosts: str) -> list:
    supervisors = [ProcessRegistry(rig.config, host).find("supervisor") for host in hosts]
    for supervisor in supervisors:
        os.kill(supervisor.pid, number)
    return supervisors


def have_ended(supervisors: list) -> bool:
    return all(supervisor.wait(PATIENCE_SECONDS) for supervisor in supervisors)


def has_file(rig, node: str, job: str, pattern: str) -> bool:
    record = rig.etcd.get(f"jobs/{job}")
    return bool(record) and any(find_files(rig.path(node, record.value["folder"]), pattern))


def a_sender(rig, job: str) -> tuple[str, str]:
    """A node whose region has sent sketches, and its host, which has neither Ray's head nor the coordinator."""
    head, leader = rig.etcd.get(membership.HEAD_KEY).value["host"], rig.etcd.get("coordinator").value["node"]
    plain = (node for node in rig.config.nodes.values() if node.host != head and node.name != leader)
    return max((node.name, node.host) for node in plain if has_file(rig, node.name, job, "support-*"))


def run_until(rig, job: str, stage: str, *options: str):
    """Holds every task of the stage at its end. Returns the job's client, and the file whose removal lets them go."""
    hold = rig.arm(f"task.{stage}.end", "always hold")
    client = rig.cluster.popen("run", "cards", "--job", job, "--max-replication=100", *options)
    rig.until(lambda: any(has_file(rig, node, job, f"begun-*-{stage}-*") for node in rig.config.nodes))
    return client, hold


def report_of(rig, client, job: str, points) -> dict:
    """The job must commit the right answer, with no task done twice."""
    _, said = client.communicate(timeout=PATIENCE_SECONDS)
    assert client.returncode == 0, said
    report, ends = rig.client.result(job).report, {}
    for span in sorted(report["timeline"], key=lambda span: span["end"]):
        task = tuple(span["task"].values())
        # A second attempt may begin while the first one's receipt is on its way, but not after its node has left.
        assert span["start"] <= ends.get(task, span["start"]) or span["start"] < left_at(report), span
        if span["ending"] == "done":
            ends.setdefault(task, span["end"])
    assert report["digest"] == points.digest
    return report | {"said": said}


def left_at(report: dict) -> float:
    return min(fault["time"] for fault in report["faults"] if fault["what"] == "handed over and left")


@pytest.mark.parametrize(
    ("how", "layout"), [("stop", "small regions"), ("stop", "parts"), ("drain", "parts")]
)
def test_a_host_that_has_handed_over_is_not_missed_by_the_running_job(rig, points, how, layout):
    job = f"{how}-{layout[0]}"
    client, hold = run_until(rig, job, "match", *LAYOUTS[layout])
    (node, host), unfinished = a_sender(rig, job), rig.arm("task.finish.start", "always hold")
    if how == "stop":
        leaving = signal_hosts(rig, signal.SIGTERM, host)
        rig.until(lambda: not (member := membership.members(rig.etcd).get(node)) or member.notice_seconds)
        assert node not in upload.takers(rig.etcd)[0]
        hold.unlink()
        assert have_ended(leaving)
    else:
        drain = rig.cluster.popen("drain", node)
        rig.until(lambda: rig.etcd.get(membership.DRAINING + node))
        hold.unlink()
        assert "is drained" in drain.communicate(timeout=PATIENCE_SECONDS)[0]
        rig.kill(node)
        rig.kestrel("drain", node, "--undo")
    rig.cluster.wipe(node)
    rig.until(lambda: rig.etcd.get(f"progress/{job}").value["left"])
    unfinished.unlink()
    report = report_of(rig, client, job, points)
    assert report["kinds"]["index"]["replicated_bytes"] > 0
    assert f"{node} handed over and left" in report["said"] and "lost" not in report["said"]


def test_a_host_hands_over_its_last_copies(rig):
    holders = rig.until(lambda: rig.is_settled() and rig.listed("batch"))
    # Two members of etcd must stay.
    name, pair = next((name, nodes) for name, nodes in holders.items() if max(nodes) > "node2")
    first, second = sorted(pair)
    rig.kill(first)
    assert have_ended(signal_hosts(rig, signal.SIGTERM, rig.config.nodes[second].host))
    heirs = set(rig.listed("batch")[name]) - set(pair)
    assert heirs and all(name in rig.on_disk(heir) for heir in heirs)


def give_notice(rig, *nodes: str) -> list:
    """Returns their supervisors, once the catalog has their notice."""
    leaving = signal_hosts(rig, signal.SIGTERM, *(rig.config.nodes[node].host for node in nodes))
    rig.until(lambda: all(membership.members(rig.etcd)[node].notice_seconds for node in nodes))
    return leaving


def test_no_result_is_committed_on_hosts_that_gave_notice_at_the_last_moment(rig):
    rig.arm("commit.after_last_look")
    rig.kestrel("run", "cards", "--job=late", "--regions=30", "--detach")
    held, folder = rig.caught("commit.after_last_look"), rig.etcd.get("jobs/late").value["folder"]
    holders, leader = {}, rig.etcd.get("coordinator").value["node"]
    for node in rig.config.nodes:
        for path in find_files(rig.path(node, folder), "*.parquet"):
            holders.setdefault(path.name, set()).add(node)
    # The coordinator and two members of etcd must stay.
    pair = next(n for n in holders.values() if len(n) == 2 and leader not in n and max(n) > "node2")
    leaving = give_notice(rig, *pair)
    held.unlink()
    assert have_ended(leaving)
    listed = rig.until(lambda: rig.listed(folder))
    first_holders = Manifest.decode(rig.etcd.get(keys.manifest(folder)).value).files
    assert listed and not [file for file in first_holders if pair.intersection(file.nodes)]


def test_no_batch_is_acknowledged_on_a_host_that_gave_notice_during_its_ingest(rig):
    # A host stays for as long as a job neither releases it nor ends.
    rig.arm("commit.before")
    rig.kestrel("run", "cards", "--job=slow", "--detach")
    commit = rig.caught("commit.before")
    rig.arm("ingest.before_record")
    client = rig.cluster.popen("ingest", "new", rig.parquet(1000))
    record, leader = rig.caught("ingest.before_record"), rig.etcd.get("coordinator").value["node"]
    node = max(
        n for n in rig.config.nodes if n != leader and any(find_files(rig.path(n), "batch-new-*/shard-*"))
    )
    leaving = give_notice(rig, node)
    record.unlink()
    client.communicate(timeout=PATIENCE_SECONDS)
    (manifest,) = rig.etcd.list(keys.MANIFESTS + "batch-new-")
    commit.unlink()
    assert have_ended(leaving) and client.returncode == 0
    assert not [file for file in Manifest.decode(manifest.value).files if node in file.nodes]


def test_notice_to_all_hosts_fails_no_commit_and_only_an_interrupt_ends_them(rig, points):
    """No host stays, so the commit must wait. It may not use up the job's turns."""
    # A host without stored files would have no reason to stay.
    batches = (rig.client.ingest(f"more{number}", rig.points(5500)) for number in itertools.count())
    while set().union(*rig.listed("batch").values()) != rig.config.nodes.keys():
        next(batches)
    rig.arm("commit.after_last_look")
    rig.kestrel("run", "cards", "--job=last", "--detach", *points.options)
    held, leader = rig.caught("commit.after_last_look"), rig.etcd.get("coordinator").value["node"]
    log = ProcessRegistry(rig.config, rig.config.nodes[leader].host).log_path(f"{leader}.worker")
    # Ahead of the signals, so that no host finds another that has yet to hear of its own.
    for node in rig.config.nodes:
        rig.etcd.put(membership.DRAINING + node, {})
    leaving = give_notice(rig, *rig.config.nodes)
    for node in rig.config.nodes:
        rig.etcd.delete(membership.DRAINING + node)
    held.unlink()
    rig.until(lambda: "job last: the commit was refused" in log.read_text())
    assert not rig.etcd.get(keys.result("last"))
    assert have_ended(signal_hosts(rig, signal.SIGINT, *rig.config.hosts)) and have_ended(leaving)
    rig.cluster.up()
    rig.kestrel("run", "cards", "--job=last", *points.options)
    assert rig.client.result("last").report["digest"] == points.digest


def test_a_stop_of_all_hosts_waits_for_no_job(rig, points):
    client, held = run_until(rig, "stopped", "home", *points.options)
    assert have_ended(signal_hosts(rig, signal.SIGINT, *rig.config.hosts))
    held.unlink()
    client.kill()
    client.communicate()
    rig.cluster.up()
    rig.kestrel("run", "cards", "--job=stopped", "--max-replication=100", *points.options)
    assert rig.client.result("stopped").report["digest"] == points.digest
