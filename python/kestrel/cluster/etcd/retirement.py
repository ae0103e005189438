"""Which control hosts are *retired*: drained, and meant to stay off. A cold start does not wait for those.

Each control host notes them on its own disk, since there is no catalog to ask at a cold start.
"""

import contextlib
import json
import time
from collections.abc import Callable, Collection, Mapping

from kestrel.cluster.config import Config
from kestrel.cluster.etcd.cold_start import Report
from kestrel.cluster.etcd.connection import lease_for_size
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.write_offs import written_off
from kestrel.core.files import sync, write_durably

#: Beyond a lease, how long a command waits for the hosts to take note.
_NOTING_SECONDS = 10


class RetiredHosts:
    """`HOST_DIR/written-off`: the cluster's id, and then twice a list whose second item has the retired hosts."""

    def __init__(self, config: Config, host: str) -> None:
        self._config, self._me = config, host
        self.path = config.host(host).dir / "written-off"

    def read(self) -> list[str]:
        """Empty if the note is missing, damaged or another cluster's."""
        with contextlib.suppress(OSError, ValueError, TypeError, LookupError):
            cluster_id, first, second = self.path.read_text().splitlines()
            if cluster_id == self._config.settings.id and first == second:
                return sorted(json.loads(first)[1])
        return []

    def update(self, marks: set[str]) -> None:
        """Follows the catalog, in which the nodes of `marks` are drained."""
        config, old = self._config, self.read()
        nodes = {
            each.name: {node.name for node in config.nodes_on(each.name)} for each in config.control_hosts
        }
        drained = {host for host, names in nodes.items() if names and names <= marks}
        if (drained or old) and (new := _retired(self._me, old, drained, ask_hosts(config))) != old:
            self.path.parent.mkdir(parents=True, exist_ok=True)
            write_durably(self.path, config.settings.id + f"\n{json.dumps([[self._me], new])}" * 2)
            sync(self.path.parent.parent)


def _retired(me: str, old: Collection[str], drained: set[str], reports: Mapping[str, Report]) -> list[str]:
    """A drained host retires itself, or is written off. It stays retired while it is off, even if a restore undoes the drain."""
    told = {me, *old, *written_off(reports)}.union(*(report.retired for report in reports.values()))
    return sorted((drained & told) | ({*old} - reports.keys()))


def wait_until_noted(config: Config, host: str, is_drained: Callable[[], bool]) -> None:
    """If `host` is on, gives the control hosts time to note that it was drained, or that it no longer is.

    Only availability depends on it, so it gives up in silence.
    """
    deadline = time.monotonic() + max(config.settings.lease_seconds, lease_for_size(config)) + _NOTING_SECONDS
    while not config.settings.etcd_endpoints and time.monotonic() < deadline:
        reports, is_retired = ask_hosts(config), is_drained()
        if host not in reports or all((host in each.retired) == is_retired for each in reports.values()):
            return
        time.sleep(0.2)
