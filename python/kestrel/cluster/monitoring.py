"""What an operator watches: the state of the cluster, and its figures and a node's for Prometheus."""

from __future__ import annotations

import contextlib
import os
import shutil
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from kestrel import _native
from kestrel.cluster import membership, topology
from kestrel.cluster.catalog import catalog, records
from kestrel.cluster.config import Config, Node
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.host import status
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair import exposure, inventory
from kestrel.cluster.repair.health import files_on_disks, short_of_copies, silent_members
from kestrel.cluster.repair.orphan_copies import lone_files
from kestrel.cluster.restore import orphans
from kestrel.core.system import Process
from kestrel.errors import UnavailableError

_JOB_STATES = (records.QUEUED, records.RUNNING, records.COMMITTED, records.FAILED, records.CANCELLED)
#: Each job has series of its own, so only those that are active and this many of the latest in each state are shown.
_JOBS_SHOWN = 20


def cluster_state(config: Config, etcd: Etcd) -> dict:
    """What `kestrel status --json` prints. Raises `UnavailableError` if etcd has no quorum."""
    try:
        members, failing = membership.members_and_failing(etcd)
    except UnavailableError as error:
        raise UnavailableError(status.why_no_quorum(config) or str(error)) from None
    client, whole, draining = config.store_client(), topology.whole(config, etcd), catalog.draining(etcd)
    with ThreadPoolExecutor(1) as pool:  # Both may wait for the same host.
        asking = pool.submit(silent_members, client, members)
        state = status.describe(whole, etcd, members, failing)
    # The topology never forgets a node. One that is drained, off and taken out of this file is not missed.
    retired = draining - {*config.nodes, *members, *failing}
    state["nodes"] = [node for node in state["nodes"] if node["name"] not in retired]
    shown = {*config.hosts, *(node["host"] for node in state["nodes"])}
    state["hosts"] = [host for host in state["hosts"] if host["name"] in shown]
    inventories = inventory.ask(whole, members.keys() - asking.result())
    silent = asking.result() | {name for name, files in inventories.items() if files is None}
    for node in state["nodes"]:
        node["draining"] = node["name"] in draining
        node["scrub_age_seconds"] = inventory.scrub_age_seconds(inventories, node["name"])
        if node["name"] in silent:
            node["state"] = "silent"
    answering = {name: member for name, member in members.items() if name not in silent}
    # In this order, so that an orphan that is adopted meanwhile is counted by one of them.
    lone = lone_files(client, etcd, answering)
    files = files_on_disks(whole, etcd, inventories)
    short = short_of_copies(etcd, members, silent, files)
    rack_of = {m.host: m.rack for m in members.values()} | {
        h["name"]: h["rack"] or "" for h in state["hosts"]
    }
    voters = [member["host"] for member in state["etcd"] if member["voter"]]
    scrub_ages = (node["scrub_age_seconds"] for node in state["nodes"])
    return state | {
        "oldest_scrub_seconds": max((age for age in scrub_ages if age is not None), default=None),
        "redundancy": Redundancy.of(members.values())._asdict(),
        "racks": exposure.by_rack(rack_of, answering, files, voters),
        "short_of_copies": len(short) + len(lone),
        "without_a_live_copy": sorted({file.owner for file in short if not file.live}),
        "orphans": orphans.folders(etcd),
        "jobs": records.overview(etcd),
    }


class _Page:
    """A collector of the figures for one scrape. Every sample has the labels that it is made with."""

    def __init__(self, **labels: str):
        self._labels, self._families = labels, {}

    def add(self, name: str, meaning: str, value: float | None, **labels: str) -> None:
        """A name that ends in `_total` is a counter's. A value of None is left out."""
        labels, kind = (
            self._labels | labels,
            CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily,
        )
        family = self._families.setdefault(name, kind(f"kestrel_{name}", meaning, labels=list(labels)))
        if value is not None:
            family.add_metric(list(labels.values()), value)

    def collect(self) -> Iterable:
        return self._families.values()

    def text(self) -> str:
        return generate_latest(self).decode()


def node_metrics(
    registry: ProcessRegistry, node: Node, store: _native.StoreServer, serving: bool, is_failing: bool
) -> str:
    """The figures of this node, which need nothing from any other."""
    page, worker = _Page(node=node.name, host=node.host), registry.find(f"{node.name}.worker")
    page.add("node_serving", "Whether the node has joined and serves its files.", serving)
    page.add("worker_up", "Whether the node has a worker.", worker is not None)
    page.add(
        "disk_failing", "Whether the node's disk has failed, so that its copies do not count.", is_failing
    )
    if not is_failing:  # Or asking might hang.
        with contextlib.suppress(OSError):
            disk = shutil.disk_usage(node.dir)
            page.add("disk_free_bytes", "Free space on the node's disk.", disk.free)
            page.add("disk_size_bytes", "Size of the node's disk.", disk.total)
    for name, process in {"store": Process.of(os.getpid()), "worker": worker}.items():
        if process:
            page.add("cpu_seconds_total", "CPU time of the process.", process.cpu_seconds, process=name)
            page.add("memory_bytes", "Private memory of the process.", process.private_bytes, process=name)
    for name, count in sorted(store.counters().items()):
        page.add(f"store_{name}_total", f"The store's count of {name.replace('_', ' ')}.", count)
    return page.text()


def cluster_metrics(config: Config, etcd: Etcd) -> str:
    """The figures of the whole cluster, the same from any node. Without etcd there is only `etcd_up`."""
    page = _Page()
    try:
        state = cluster_state(config, etcd)
    except UnavailableError:
        state = None
    page.add("etcd_up", "Whether etcd answers this node.", state is not None)
    if state is None:
        return page.text()
    for member in state["etcd"]:
        page.add(
            "etcd_member_healthy",
            "Whether it votes and has a leader.",
            member["healthy"],
            host=member["host"],
        )
    page.add("etcd_alarms", "Alarms under which etcd refuses writes.", len(state["etcd_alarms"]))
    page.add(
        "etcd_refuses_compaction", "Whether it is filling with history.", state["etcd_refuses_compaction"]
    )
    page.add("nodes", "Nodes in the cluster.", len(state["nodes"]))
    page.add("nodes_up", "Nodes that are up.", sum(node["state"] == "up" for node in state["nodes"]))
    failing = sum(node["state"] == "failing" for node in state["nodes"])
    page.add("nodes_failing", "Nodes that run, but whose disks have failed.", failing)
    page.add(
        "files_short_of_copies", "Durable files that too few hosts or racks serve.", state["short_of_copies"]
    )
    for rack in state["racks"]:
        meaning = "Durable files that would be lost with the rack."
        page.add("files_in_one_rack", meaning, rack["files_only_here"], rack=rack["name"])
    page.add(
        "unreadable",
        "Batches and results with a file that no host serves.",
        len(state["without_a_live_copy"]),
    )
    page.add(
        "orphans", "Folders that the catalog does not know, which wait for a person.", len(state["orphans"])
    )
    page.add(
        "oldest_scrub_seconds",
        "The longest that a copy on a node that is up can have gone unread.",
        state["oldest_scrub_seconds"],
    )
    jobs = state["jobs"]
    commits = sorted((job["committed"], job["dataset"]) for job in jobs if job["committed"])
    for dataset, time in {dataset: time for time, dataset in commits}.items():
        meaning = "When the dataset's latest result committed, in Unix time."
        page.add("last_commit_timestamp_seconds", meaning, time, dataset=dataset)
    # A job that is run again is submitted anew. Each state has its own latest, so that commits hide no failure.
    latest = sorted(jobs, key=lambda job: job["submitted"])
    shown = [job for each in _JOB_STATES for job in [j for j in latest if j["state"] == each][-_JOBS_SHOWN:]]
    for job in jobs:
        if job in shown or job["state"] in records.ACTIVE:
            # Prometheus keeps the label `job` for itself.
            labels = {"job_id": job["id"], "dataset": job["dataset"]}
            for each in _JOB_STATES:
                page.add(
                    "job_state",
                    "1 for the state that the job is in.",
                    job["state"] == each,
                    **labels,
                    state=each,
                )
            page.add("job_progress", "The share of the job that is done.", job["progress"], **labels)
            page.add("job_stalled", "Whether nothing of the job can run.", bool(job["stalled"]), **labels)
            page.add("job_seconds", "How long the job has run.", job["seconds"], **labels)
            page.add("job_seconds_left", "The time that it expects to need.", job["seconds_left"], **labels)
            page.add("job_losses", "Hosts and single nodes that it has lost.", len(job["lost"]), **labels)
            page.add("job_replication", "Bytes exchanged over input bytes.", job["replication"], **labels)
    return page.text()
