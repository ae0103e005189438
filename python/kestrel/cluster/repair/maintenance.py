"""What every node does for the data on its disk: reconcile it on joining, then keep it up."""

import contextlib
import itertools
import logging
import random
import threading
from collections.abc import Iterable, Iterator

from kestrel.cluster.catalog import catalog, keys, pins, suspension
from kestrel.cluster.catalog.copies import CopyList, Overtaken
from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.context import Context
from kestrel.cluster.disk import Disk, State
from kestrel.cluster.errors import Garbled
from kestrel.cluster.etcd import Get, Mirror
from kestrel.cluster.membership import FAILING, assemble_failing
from kestrel.cluster.repair import eviction, rebalance
from kestrel.cluster.repair.garbage_collection import collect
from kestrel.cluster.repair.health import files_in
from kestrel.cluster.repair.holdings import Holding, Holdings
from kestrel.cluster.repair.orphan_copies import OrphanRepair
from kestrel.cluster.repair.repair import Absences, Repair
from kestrel.cluster.repair.rescue import Rescue
from kestrel.cluster.repair.scrub import Scrub
from kestrel.cluster.repair.unused_parts import UnusedParts
from kestrel.cluster.restore.labels import Labels
from kestrel.core.background import keep_running
from kestrel.errors import UnavailableError
from kestrel.runtime.member import Member

log = logging.getLogger(__name__)

# A node that has lost its lease starts a new `maintain`, perhaps while the last is still in a step.
# Its fences hold only if one thread at a time raises and lifts them.
_one_at_a_time = threading.Lock()

# Beyond this many nodes, passes grow rarer, so that the load on etcd stays level.
_NODES_AT_FULL_PACE = 100
_PASSES_SKIPPED_MAX = 15
# So few that no repair waits long behind them.
_MOVES_PER_PASS = 4
# During a repair, the lists of copies change all the time.
_LABELS_PAUSE_SECONDS = 0.25
# While a job or an ingest is writing here. Not zero, since jobs may follow each other for ever.
_SCRUB_SHARE_WHEN_BUSY = 1 / 16


def reconcile(context: Context) -> None:
    """Before the node serves: owns up to each copy that its disk has lost, deletes what is dead, and reports its orphans."""
    # The last stay may be about to delete a file, by a catalog that a restore has since replaced.
    if not _one_at_a_time.acquire(timeout=1):
        raise UnavailableError("the maintenance of its last stay has not ended")
    _one_at_a_time.release()
    etcd, node, disk = context.etcd, context.node.name, Disk(context.node.dir)
    holdings = Holdings(node)
    manifests, copies = catalog.read_many(etcd, [Get(keys.MANIFESTS, True), Get(keys.COPIES, True)]).reads
    holdings.load_manifests(manifests)
    holdings.load_copies(copies)
    listing = holdings.listing(disk)
    unlisted = (h for h in holdings.compare(listing) if node in h.copies.nodes and not h.is_present)
    lost = [holding for holding in unlisted if _is_lost(disk, holding)]
    for holding in lost:
        while True:
            with contextlib.suppress(Overtaken):
                listed = CopyList.read(etcd, holding.folder, holding.file)
                if node in listed.copies.nodes and etcd.get(keys.manifest(holding.folder), fast=True):
                    listed.strike(node)
                break
    if lost:
        log.warning(
            "this disk lacks %d files that it once held; their other holders will send them", len(lost)
        )
    labels = Labels(etcd, context.node, disk)
    labels.report(collect(etcd, disk, listing, holdings, labels), context.session.id)


def _is_lost(disk: Disk, holding: Holding) -> bool:
    """A listing cannot tell: one file that the disk will not open hides all of its folder. A last copy may recover."""
    state = disk.examine(holding.folder, holding.file)
    return len(holding.copies.nodes) > 1 if state == State.UNREADABLE else state != State.GOOD


def maintain(context: Context) -> None:
    """Collects, repairs and scrubs until `context.stop` is set."""
    settings = context.config.settings
    period = settings.maintenance_seconds * max(1, len(context.config.nodes) / _NODES_AT_FULL_PACE)
    with _one_at_a_time, contextlib.closing(_Maintenance(context)) as maintenance:
        while not context.stop.wait(period * random.uniform(0.5, 1.5)):
            try:
                maintenance.run(scrub_bytes=settings.scrub_mib_per_second * period * 2**20)
            except (UnavailableError, OSError) as error:
                log.warning("maintenance is put off: %s", error)


@contextlib.contextmanager
def _passing_over(what: str, failure: type[Exception] = OSError):
    """One file that the disk refuses, or one damaged record, must not keep all files from being repaired."""
    try:
        yield
    except failure as error:
        log.warning("%s is put off: %s", what, error)


class _Backoff:
    """Tending a file reads all of it, so one that cannot be helped, as when every other disk is full,
    is tried less and less often, until it or the cluster changes."""

    def __init__(self) -> None:
        self._circumstances: object = None
        #: The passes to skip after the last try, and how many of them are left.
        self._waits: dict[Holding, tuple[int, int]] = {}

    def due(self, wanted: Iterable[Holding], circumstances: object) -> list[Holding]:
        waits = self._waits if circumstances == self._circumstances else {}
        self._circumstances = circumstances
        known = {holding: waits.get(holding, (0, 0)) for holding in wanted}
        self._waits = {holding: (skip, left - 1) for holding, (skip, left) in known.items()}
        return [holding for holding, (_, left) in known.items() if left <= 0]

    def note(self, holding: Holding, is_stuck: bool) -> None:
        skip, _ = self._waits.pop(holding, (0, 0))
        if is_stuck:
            self._waits[holding] = min(2 * skip + 1, _PASSES_SKIPPED_MAX), skip


class _Maintenance:
    def __init__(self, context: Context):
        self._context = context
        self._disk, self._client = Disk(context.node.dir), context.config.store_client()
        self._membership = context.membership
        self._holdings = Holdings(context.node.name)
        self._absences = Absences(context.config.settings.repair_after_seconds)
        self._labels = Labels(context.etcd, context.node, self._disk)
        self._sealed_changed = threading.Event()
        self._mirrors = {
            prefix: Mirror(context.etcd, prefix) for prefix in (keys.DRAINING, keys.SUSPENDED, FAILING)
        }
        for prefix in (keys.MANIFESTS, keys.COPIES):
            self._mirrors[prefix] = Mirror(context.etcd, prefix, self._sealed_changed.set)
        self._closed = threading.Event()
        keep_running("labels", self._save_labels, self._closed, pause=_LABELS_PAUSE_SECONDS)
        self._loaded: dict[str, object] = {}
        #: Its items are durable files, and the paths of orphans' files.
        self._round: Scrub[Holding | str] = Scrub(context.node.dir, self._disk.oldest_file_age)
        self._stuck, self._unused_parts = _Backoff(), UnusedParts(context.etcd)
        #: The copyset as it last was, and the files that are still to be handed to its lighter nodes.
        self._copyset: list[Member] = []
        self._moves: Iterator[tuple[str, DurableFile, Member]] = iter(())
        # On a thread of its own, since a failing disk may take long over each file.
        self._rescue = Rescue(context.etcd)
        keep_running(
            "rescue", self._run_rescue, self._closed, pause=context.config.settings.maintenance_seconds
        )
        self._orphan_repair = OrphanRepair(context.config, context.etcd)
        keep_running(
            "orphans", self._repair_orphans, self._closed, pause=context.config.settings.maintenance_seconds
        )

    def _save_labels(self) -> None:
        """At once, and not at the pace of maintenance: a file that repair has moved is to have its label too."""
        manifests = self._mirrors[keys.MANIFESTS]
        has_news = self._sealed_changed.wait(self._context.config.settings.maintenance_seconds)
        self._sealed_changed.clear()
        self._labels.save(manifests.entries(), checks_one=not has_news)
        config, node = self._context.config, self._context.node
        if config.hosts[node.host] in config.control_hosts and node == config.nodes_on(node.host)[0]:
            self._labels.removals.follow(manifests.entries())

    def _run_rescue(self) -> None:
        context, members = self._context, self._membership.members()
        failing = assemble_failing(self._mirrors[FAILING].entries().values())
        if failing and context.node.name == min(members, default=None):
            manifests, copies = (self._mirrors[prefix].entries() for prefix in (keys.MANIFESTS, keys.COPIES))
            self._rescue.run(
                self._repair(members), failing, manifests, copies, lambda: self._is_outdated(members)
            )

    def _repair_orphans(self) -> None:
        members = self._membership.members()
        if self._context.node.name == min(members, default=None):
            self._orphan_repair.run(self._repair(members), lambda: self._is_outdated(members))

    def _repair(self, members: dict[str, Member]) -> Repair:
        draining = {key.removeprefix(keys.DRAINING) for key in self._mirrors[keys.DRAINING].entries()}
        return Repair(self._context.node.name, members, draining, self._absences, self._disk, self._client)

    def _is_outdated(self, members: dict[str, Member]) -> bool:
        """A long pass would go on sending files to nodes that have died or given notice since it began."""
        return self._context.stop.is_set() or self._membership.members() != members

    def close(self) -> None:
        self._closed.set()
        for mirror in self._mirrors.values():
            mirror.close()

    def run(self, scrub_bytes: float) -> None:
        etcd, node = self._context.etcd, self._context.node.name
        members = self._membership.members()
        if node not in members or not all(mirror.revision for mirror in self._mirrors.values()):
            return
        self._load(keys.MANIFESTS, self._holdings.load_manifests)
        self._load(keys.COPIES, self._holdings.load_copies)
        if node == min(members):
            with _passing_over("the purge of dropped batches", Garbled):
                pins.purge_dropped(etcd)
        listing = self._holdings.listing(self._disk)
        suspended = suspension.by_folder(self._mirrors[keys.SUSPENDED].entries().values())
        if node == min(members):
            eviction.evict_expired(self._context, suspended)
            self._unused_parts.collect()
        with _passing_over("the eviction of suspended jobs"):
            eviction.evict_for_this_disk(self._context, suspended, self._disk, listing)
        unknown = []
        with _passing_over("garbage collection"):
            unknown = collect(etcd, self._disk, listing, self._holdings, self._labels)
            self._labels.report(unknown, self._context.session.id)

        self._absences.forget(members)
        repair = self._repair(members)
        held = list(self._holdings.compare(listing))
        if not all(map(self._holdings.is_sealed, listing.keys() - unknown - suspended.keys())):
            scrub_bytes *= _SCRUB_SHARE_WHEN_BUSY
        due = self._stuck.due(filter(repair.wants, held), circumstances=(members, repair.draining))
        for holding in [*self._scrub(held, unknown, scrub_bytes), *due]:
            if self._is_outdated(members):
                return
            listed = CopyList.read(etcd, holding.folder, holding.file)
            before = listed.revision
            with contextlib.suppress(Overtaken), _passing_over(f"the repair of {listed}"):
                repair.tend(listed)
                self._stuck.note(holding, is_stuck=listed.revision == before)
        self._rebalance(repair)

    def _rebalance(self, repair: Repair) -> None:
        """Weighing the nodes reads every manifest, so it is done only when one of the copyset has come or gone."""
        if (copyset := rebalance.copyset_of(repair)) != self._copyset:
            files = files_in(
                *(self._mirrors[key].entries().values() for key in (keys.MANIFESTS, keys.COPIES))
            )
            self._copyset, self._moves = copyset, rebalance.moves(repair, files)
        for folder, file, taker in itertools.islice(self._moves, _MOVES_PER_PASS):
            with contextlib.suppress(Overtaken):
                repair.hand_over(CopyList.read(self._context.etcd, folder, file), taker)

    def _load(self, prefix: str, load) -> None:
        entries = self._mirrors[prefix].entries()
        if self._loaded.get(prefix) is not entries:
            load(entries.values())
            self._loaded[prefix] = entries

    def _scrub(self, held: list[Holding], orphans: list[str], budget: float) -> list[Holding]:
        """Reads the next few files through, and returns those of `held` that are not good.

        A bad file of an orphan is `OrphanRepair`'s, which finds it missing, or named in this node's report.
        """

        def files() -> dict[str, tuple[int, Holding | str]]:
            sizes = (each for folder in orphans for each in self._disk.sizes(folder).items())
            found = {path: (size, path) for path, size in sizes}
            return found | {each.file.path(each.folder): (each.file.size, each) for each in held}

        corrupt = []
        for item in self._round.due(files, budget):
            if isinstance(item, str):
                self._labels.note_scrub(item, self._disk.is_unreadable(item))
            elif self._disk.examine(item.folder, item.file) != State.GOOD:
                corrupt.append(item)
        return corrupt
