"""A control host's consensus data, which is moved aside but never deleted, and what the hosts say of it."""

import contextlib
import functools
import json
import logging
import mmap
import re
import shutil
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kestrel.cluster import web
from kestrel.cluster.config import CATALOG_ID_FILE, Config
from kestrel.cluster.etcd.cold_start import Report
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.etcd.version import Version
from kestrel.core.files import sync, write_durably
from kestrel.errors import KestrelError

log = logging.getLogger(__name__)

#: Where a host supervisor serves its `Report`.
PATH = "/etcd-report"
NOTE = "kestrel.json"
#: How much of a database is searched for the id of its cluster, which starts every key.
_SEARCHED_BYTES = 4 << 20


class EtcdDisk:
    """`HOST_DIR/etcd`. It holds `data`, the `aside-*` that were once data, and briefly a new `incoming`."""

    def __init__(self, config: Config, host: str) -> None:
        self.folder = config.host(host).dir / "etcd"
        self.data, self.incoming = self.folder / "data", self.folder / "incoming"
        self._traces = [node.dir / CATALOG_ID_FILE for node in config.nodes_on(host)]
        self.fence = Fence.of_host(config, host, [node.name for node in config.nodes_on(host)])
        self._cluster_id = config.settings.id

    def report(self, exact: bool = False) -> Report:
        """As much of the host's report as its disk can tell. Only an `exact` one has a position.

        Another cluster's data counts as none. Its generation is a time, and might pass for a restore of this one.
        """
        data, seen = self.incoming if self.incoming.exists() else self.data, self.fence.seen()
        with contextlib.suppress(OSError, ValueError):
            if (wal := data / "member" / "wal").is_dir():
                note, position = (
                    json.loads((data / NOTE).read_text()),
                    _last_position(wal) if exact else (0, 0),
                )
                if not self._other_owner(data, note):
                    is_unstarted = note[3:4] not in ([], [None])  # Up to 0.5, it was a list of hosts.
                    return Report(*note[:3], position, seen=seen, is_unstarted=is_unstarted)
        traces = [self.data, *self.folder.glob("aside-*"), *self._traces]
        return Report(is_blank=not seen and not any(path.exists() for path in traces), seen=seen)

    def _other_owner(self, data: Path, note: list) -> str | None:
        """The cluster whose data this is, unless it may be this one's."""
        owners = note[4:5] or _clusters_in(data / "member/snap/db", (data / NOTE).stat().st_mtime_ns)
        return None if self._cluster_id in owners else min(owners, default=None)

    def disown_foreign_markers(self) -> None:
        """Another cluster's data shows whose the unsigned markers of restores beside it are. Call it before it is moved."""
        with contextlib.suppress(OSError, ValueError):
            note = json.loads((self.data / NOTE).read_text())
            if owner := self._other_owner(self.data, note):
                self.fence.disown(note[0], owner)

    def save(self, report: Report, data: Path | None = None) -> None:
        """Durably notes the generation, the members, whether this one votes, whether it has yet to start, and the cluster."""
        (data := data or self.data).mkdir(mode=0o700, parents=True, exist_ok=True)
        write_durably(data / NOTE, json.dumps([*report[:3], report.is_unstarted or None, self._cluster_id]))

    def cluster_version(self) -> Version | None:
        """The version that all members had reached, by this database. Its freed pages may name earlier ones."""
        with (
            contextlib.suppress(OSError, ValueError),
            open(self.data / "member/snap/db", "rb") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as database,
        ):
            return Version(3, max(map(int, re.findall(rb"clusterVersion3\.(\d+)\.0", database))))
        return None

    def set_aside(self, why: str) -> None:
        """Takes the data out of use. Its member must not be running."""
        if (self.data / "member").exists():
            aside = self.data.rename(self.folder / f"aside-{time.strftime('%FT%H%M%S')}-{time.time_ns()}")
            sync(self.folder)
            log.warning("etcd's data here %s, and is kept in %s", why, aside)

    def take_incoming(self) -> None:
        """Puts a catalog that was just founded or restored in place of the data."""
        if self.incoming.exists():
            self.set_aside("is replaced by a restore")
            shutil.rmtree(self.data, ignore_errors=True)  # At most a note is left.
            self.incoming.rename(self.data)
            sync(self.folder)


def _last_position(wal: Path) -> tuple[int, int]:
    """Imported here, since a client asks hosts for their reports too, and needs no protobuf."""
    from kestrel.cluster.etcd.log import last_position

    return last_position(wal)


@functools.lru_cache(maxsize=8)
def _clusters_in(database: Path, _version: int) -> frozenset[str]:
    """The clusters whose keys a database holds. The notes of earlier releases do not name theirs."""
    with contextlib.suppress(OSError), open(database, "rb") as file:
        return frozenset(
            map(bytes.decode, re.findall(rb"/kestrel/([0-9a-f]{32})/", file.read(_SEARCHED_BYTES)))
        )
    return frozenset()


def ask_host(config: Config, name: str, body: str = "", kept: web.Kept | None = None) -> Report | None:
    """That host's report, if it answers."""
    host = config.hosts[name]
    with contextlib.suppress(KestrelError):
        values = json.loads(web.ask(config, host, PATH, body, kept=kept))
        return Report(*values[: len(Report._fields)])  # A later release may have added some.


def ask_hosts(
    config: Config,
    hosts: Iterable[str] = (),
    exact: bool = False,
    kept: web.Kept | None = None,
    padded_to: int = 0,
) -> dict[str, Report]:
    """The reports of those of `hosts` that answer. By default it asks all control hosts.

    A request that is not `exact` may be `padded_to` some bytes, and its answer is then as long.
    """
    names = list(hosts) or [host.name for host in config.control_hosts]
    body = "exact" if exact else " " * padded_to
    with ThreadPoolExecutor(len(names)) as pool:
        reports = pool.map(lambda name: ask_host(config, name, body, kept), names)
        return {name: report for name, report in zip(names, reports, strict=True) if report}
