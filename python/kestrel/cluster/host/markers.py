"""Whose an empty marker of a restore is. Earlier releases wrote nothing in one, and a full disk still may not.

To count another cluster's would have the members give up a good catalog. To pass over this cluster's could
bring a replaced one back. So a host that cannot tell does neither: it stays off, as any host may at any time.
"""

import logging
import threading
from collections.abc import Callable, Sequence
from pathlib import Path

from kestrel.cluster.etcd.disk import EtcdDisk, ask_hosts
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.host import credentials
from kestrel.cluster.processes import ProcessRegistry

log = logging.getLogger(__name__)

_RETRY_SECONDS = 1


def settle(
    registry: ProcessRegistry,
    folder: Path,
    nodes: Sequence[str],
    stop: threading.Event,
    on_doubt: Callable[[], object] = lambda: None,
) -> bool:
    """Waits until no marker of this host or of those `nodes` is in doubt. False if it is to stop instead.

    Call it before serving anything, and before `credentials.take_up` replaces the evidence.
    It signs only in the caller's own `folder`, so that a node's stuck disk does not hold up its host.
    """
    config, said = registry.config, []
    fence = Fence.of_host(config, registry.host.name, nodes)
    while not config.settings.etcd_endpoints and (doubtful := _in_doubt(registry, fence, folder)):
        if doubtful != said:
            on_doubt()
            log.error(
                "%s stays off, since %s may be another cluster's, and no host that answers knows of that restore: "
                "if the disk was another cluster's, remove each such file; if it has always been this one's, "
                "start the other hosts, or `echo ours >` each",
                registry.host.name,
                " and ".join(map(str, said := doubtful)),
            )
        if stop.wait(_RETRY_SECONDS) or not config.path.exists():
            return False
    return True


def _in_doubt(registry: ProcessRegistry, fence: Fence, folder: Path) -> list[Path]:
    """Signs the empty markers that can be shown to be this cluster's, or to tell it nothing new. Returns the rest."""
    if not fence.empty_markers():
        return []
    disk = EtcdDisk(registry.config, registry.host.name)
    disk.disown_foreign_markers()
    is_own_folder = credentials.last_started_with_this_authority(registry) or disk.report().generation
    # A node's disk may have come from elsewhere, so the host's folder speaks only for itself.
    known = fence.seen(empty_in=[registry.host.dir] if is_own_folder else [])
    if known < fence.seen():
        known = max([known, *(report.seen for report in ask_hosts(registry.config).values())])
    fence.sign(folder, known)
    return sorted(marker for marker, generation in fence.empty_markers().items() if generation > known)
