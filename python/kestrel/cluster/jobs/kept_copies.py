"""A result's keys and kept columns lie in its batches, so its commit needs those files on enough hosts too."""

import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Mapping

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.copies import CopyList, Overtaken
from kestrel.cluster.catalog.manifest import DurableFile, Snapshot, is_shard
from kestrel.cluster.context import Context
from kestrel.cluster.copy_check import CopyCheck
from kestrel.cluster.errors import Outage
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE, present
from kestrel.cluster.redundancy import Redundancy
from kestrel.core.parallel import in_parallel
from kestrel.runtime.member import Member

#: A holder that is silent for this long is done without.
_SILENCE_SECONDS = 5.0
_COPIES_AT_ONCE = 8

_Place = tuple[str, DurableFile]


def secure_kept_columns(
    context: Context, store: _native.StoreClient, snapshot: Snapshot, is_over: Callable[[], bool]
) -> set[Member] | None:
    """Makes the copies that they lack, and returns the holders that the commit relies on. None if `is_over` first.

    Raises `Outage` if a file stays short for `stall_seconds`, while no other is mended.
    """
    names = {batch.folder: batch.name for batch in snapshot.batches if batch.kept}
    fewest, since = None, time.monotonic()
    while names:
        members = membership.stores(context.etcd)
        located = catalog.locate_batches(context.etcd, snapshot.dataset, names)
        places = [(folder, file) for folder, files in located.items() for file in files if not is_shard(file)]
        check, rule = CopyCheck(store), Redundancy.of(members.values())
        holders = _confirmed(store.impatient(timeout=_SILENCE_SECONDS), check, places, members)
        staying = {place: [each for each in holders[place] if not each.notice_seconds] for place in places}
        if not (short := [place for place in places if not rule.is_met(staying[place])]):
            return {holder for each in staying.values() for holder in each}
        if fewest is None or len(short) < fewest:
            fewest, since = len(short), time.monotonic()
        elif time.monotonic() > since + context.config.settings.stall_seconds:
            folder, file = min(short, key=lambda place: len(holders[place]))
            raise Outage(
                f"the kept columns of batch {names[folder]} cannot be put on {rule} ({file.name} was on "
                f"{' and '.join(file.nodes)}): see `kestrel status`, and run the job again"
            )
        else:
            context.stop.wait(1)
        if is_over():
            return None
        _copy(context, check, {place: holders[place] for place in short}, members)
    return set()


def _confirmed(
    store: _native.StoreClient, check: CopyCheck, places: list[_Place], members: Mapping[str, Member]
) -> dict[_Place, list[Member]]:
    """The listed holders of each file that say they have it. Each node is asked once."""
    held: dict[Member, dict[str, _Place]] = defaultdict(dict)
    for folder, file in places:
        for holder in present(file.nodes, members):
            held[holder][file.path(folder)] = folder, file

    def ask(holder: Member) -> list[_Place]:
        try:
            bad = set(
                store.confirm(holder.peer, [(path, each[1].checksum) for path, each in held[holder].items()])
            )
        except _native.StoreError as error:
            if error.kind != "disk":
                check.note_silence([holder.name])
            return []
        return [place for path, place in held[holder].items() if path not in bad]

    holders = defaultdict(list)
    for holder, good in zip(held, in_parallel(ask, list(held), NODES_ASKED_AT_ONCE), strict=True):
        for place in good:
            holders[place].append(holder)
    return holders


def _copy(
    context: Context, check: CopyCheck, short: Mapping[_Place, list[Member]], members: Mapping[str, Member]
) -> None:
    """Repair would do the same, but only once it has given up waiting for the absent."""
    rule, drained = Redundancy.of(members.values()), catalog.draining(context.etcd)
    staying = {
        name: each for name, each in members.items() if name not in drained and not each.notice_seconds
    }

    def mend(place: _Place) -> None:
        leaving = [holder for holder in short[place] if holder.name not in staying]
        with contextlib.suppress(Overtaken):
            check.make_safe(CopyList.read(context.etcd, *place), rule, staying, leaving)

    list(in_parallel(mend, list(short), _COPIES_AT_ONCE))
