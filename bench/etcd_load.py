"""What many machines ask of etcd while they only keep their places, and what that costs its members.

    python bench/etcd_load.py /tmp/etcd-load 100 400

It starts a cluster of three hosts. Each further machine is a stand-in in this process, with the three clients, the
leases, the watches and the collector's reads of a real one. Their keys have a prefix of their own.
"""

import argparse
import contextlib
import dataclasses
import http.client
import os
import re
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from kestrel.cluster.catalog import keys
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Get, Mirror, Session, connect_to
from kestrel.cluster.membership import FAILING, HEAD_KEY, STORES
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.repair.own_manifests import OwnManifests
from kestrel.core.background import keep_running
from kestrel.core.system import allow_many_connections

MEMBERS = 3
MEASURED_SECONDS = 20
SETTLING_SECONDS = 5


def for_stand_ins(config: Config, machines: int) -> Config:
    """The cluster file under another id, with as many hosts as there are machines. They have the first one's address."""
    real = list(config.hosts.values())
    names = [f"machine{number}" for number in range(MEMBERS, machines)]
    hosts = config.hosts | {name: dataclasses.replace(real[0], name=name) for name in names}
    return dataclasses.replace(
        config, settings=dataclasses.replace(config.settings, id="stand-ins"), hosts=hosts
    )


def stand_in(config: Config, number: int, machines: int, stop: threading.Event) -> list[Session]:
    """Starts the loops of one machine's supervisor, node and worker. They run while the sessions are kept."""
    hosts = list(config.hosts)[:MEMBERS]
    first = number % len(hosts)
    supervisor, node, worker = (connect_to(config, hosts[first:] + hosts[:first], 60) for _ in range(3))
    Mirror(supervisor, HEAD_KEY)
    for prefix in (STORES, FAILING, keys.DRAINING, keys.SUSPENDED, keys.LAST_REMOVAL, keys.COPIES):
        Mirror(node, prefix)
    OwnManifests(node, f"machine{number}")
    gets = [Get(key("job"), keys_only=True) for key in (keys.writing, keys.manifest)]
    pause = config.settings.maintenance_seconds * max(1, machines / 100)
    keep_running("collector", lambda: node.txn(then=gets, fast=True), stop, pause)
    return [Session(etcd, config.settings.lease_seconds) for etcd in (node, worker)]


def counters(config: Config, host: str) -> Counter[str]:
    """One member's own metrics: its calls by method, its CPU time in milliseconds, and whether it leads."""
    authority, certificate, key = ProcessRegistry(config, host).certificate_files("metrics")
    context = ssl.create_default_context(cafile=authority)
    for path, text in zip((certificate, key), config.secrets.etcd_client_identity(), strict=True):
        Path(path).write_text(text)
    context.load_cert_chain(certificate, key)
    place = config.hosts[host]
    with contextlib.closing(http.client.HTTPSConnection(place.ip, place.etcd_port, context=context)) as link:
        link.request("GET", "/metrics")
        text = link.getresponse().read().decode()
    values = dict(line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    found = Counter({"CPU ms": int(1000 * float(values["process_cpu_seconds_total"]))})
    found["leads"] = int(values["etcd_server_is_leader"])
    found["events"] = int(float(values["etcd_debugging_mvcc_events_total"]))
    found["kB sent"] = int(float(values["etcd_network_client_grpc_sent_bytes_total"]) / 1000)
    for name, value in values.items():
        if method := re.match(r'grpc_server_msg_received_total.*grpc_method="(\w+)"', name):
            found[method[1]] += int(float(value))
    return found


def measure(config: Config, machines: int) -> None:
    """Prints each member's counters, for a second."""
    time.sleep(SETTLING_SECONDS)
    before = {host: counters(config, host) for host in config.hosts}
    time.sleep(MEASURED_SECONDS)
    for host in config.hosts:
        after = counters(config, host)
        rates = (f"{name} {n / MEASURED_SECONDS:.0f}" for name, n in (after - before[host]).most_common())
        print(
            f"{machines} machines, {'leader' if after['leads'] else 'follower'}:",
            ", ".join(rates),
            flush=True,
        )


def main() -> None:
    """Measures each count of machines in turn."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("machines", type=int, nargs="+")
    arguments = parser.parse_args()
    kestrel = [sys.executable, "-m", "kestrel"]
    subprocess.run([*kestrel, "up", arguments.folder, "--nodes=3"], check=True, capture_output=True)
    try:
        allow_many_connections()
        config, stop = Config.load(arguments.folder), threading.Event()
        apart = for_stand_ins(config, max(arguments.machines))
        sessions: list[list[Session]] = []
        for machines in sorted(arguments.machines):
            sessions += [stand_in(apart, number, machines, stop) for number in range(len(sessions), machines)]
            measure(config, machines)
        print(sum(session.lost for pair in sessions for session in pair), "leases were lost", flush=True)
        stop.set()
    finally:
        subprocess.run([*kestrel, "down", arguments.folder], check=True, capture_output=True)
    os._exit(0)  # Thousands of threads are waiting for etcd.


if __name__ == "__main__":
    main()
