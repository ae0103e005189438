"""A node's figures, in Prometheus's text format."""

from __future__ import annotations

import os
import shutil

from kestrel import _native
from kestrel.cluster.config import Node
from kestrel.cluster.processes import Process, Site


def render(site: Site, node: Node, store: _native.StoreServer, serving: bool) -> str:
    lines = []

    def add(name: str, samples: dict[str, float] | float) -> None:
        lines.append(f"# TYPE kestrel_{name} {'counter' if name.endswith('_total') else 'gauge'}")
        for labels, value in samples.items() if isinstance(samples, dict) else [("", samples)]:
            lines.append(f'kestrel_{name}{{node="{node.name}",host="{node.host}"{labels}}} {value}')

    worker = site.find(f"{node.name}.worker")
    processes = {',process="store"': Process.of(os.getpid())} | (
        {',process="worker"': worker} if worker else {}
    )
    disk = shutil.disk_usage(node.dir)
    add("node_serving", int(serving))
    add("worker_up", int(worker is not None))
    add("disk_free_bytes", disk.free)
    add("disk_size_bytes", disk.total)
    add("cpu_seconds_total", {labels: process.cpu_seconds for labels, process in processes.items()})
    add("memory_bytes", {labels: process.private_bytes for labels, process in processes.items()})
    for name, count in sorted(store.counters().items()):
        add(f"store_{name}_total", count)
    return "\n".join(lines) + "\n"
