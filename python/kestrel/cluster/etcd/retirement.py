"""Which control hosts are *retired*: drained, and no members of etcd. They give up their seats: see `cold_start.seats`.

Each control host notes them on its own disk, since there is no catalog to ask at a cold start.
"""

import contextlib
import json
import time
from collections.abc import Callable, Collection

from kestrel.cluster.config import Config
from kestrel.cluster.etcd.cold_start import retired
from kestrel.cluster.etcd.connection import lease_for_size
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.core.files import sync, write_durably

#: Beyond a lease, how long a command waits for the hosts to take note.
_NOTING_SECONDS = 10


class RetiredHosts:
    """`HOST_DIR/written-off`: the cluster's id, and then twice a list whose second item has the retired hosts."""

    def __init__(self, config: Config, host: str) -> None:
        self._config, self._me = config, host
        self.path = config.host(host).dir / "written-off"

    def read(self) -> list[str] | None:
        """None if there is no note. One that is damaged or another cluster's retires nobody."""
        with contextlib.suppress(OSError, ValueError, TypeError, LookupError):
            if not self.path.exists():
                return None
            cluster_id, first, second = self.path.read_text().splitlines()
            if cluster_id == self._config.settings.id and first == second:
                return sorted(json.loads(first)[1])
        return []

    def update(self, marks: set[str], members: Callable[[], Collection[str]]) -> None:
        """Follows the catalog, in which the nodes of `marks` are drained, and `members` are or are to be members.

        A host stays retired for as long as it is silent, even if a restore has undone its drain.
        """
        config, old = self._config, self.read()
        nodes = {
            each.name: {node.name for node in config.nodes_on(each.name)} for each in config.control_hosts
        }
        new = {host for host, names in nodes.items() if names and names <= marks}
        if undrained := {*(old or ())} - new:
            new |= undrained - ask_hosts(config).keys()
        if (noted := retired(new, members()) if new else []) != old:
            self.path.parent.mkdir(exist_ok=True)
            write_durably(self.path, config.settings.id + f"\n{json.dumps([[self._me], noted])}" * 2)
            sync(self.path.parent.parent)


def wait_until_noted(config: Config, host: str, is_drained: Callable[[], bool]) -> None:
    """Gives the control hosts time to note that `host` was drained, or that it no longer is.

    Only availability depends on it, so it gives up in silence.
    """
    deadline = time.monotonic() + max(config.settings.lease_seconds, lease_for_size(config)) + _NOTING_SECONDS
    while not config.settings.etcd_endpoints and time.monotonic() < deadline:
        reports = ask_hosts(config)
        is_retired = is_drained() and not any(host in each.members for each in reports.values())
        is_noted = all((host in (each.retired or ())) == is_retired for each in reports.values())
        if is_noted or not (is_retired or host in reports):
            return
        time.sleep(0.2)
