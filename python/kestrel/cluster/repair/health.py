"""Which durable files have fewer copies than they should."""

from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster.catalog import catalog, keys, pins
from kestrel.cluster.catalog.manifest import DurableFile, Manifest, with_current_copies
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Entry, Etcd, Get
from kestrel.cluster.membership import hosts_of, present
from kestrel.cluster.redundancy import Redundancy
from kestrel.cluster.repair import inventory
from kestrel.runtime.member import Member

#: On a busy host a new connection alone can take a second.
_SILENCE_SECONDS = 3.0
#: The folder and the owner of each, and the file with its current copies.
Files = list[tuple[str, str, DurableFile]]


class ShortFile(NamedTuple):
    """A durable file that is served by fewer hosts or racks than it should be."""

    folder: str
    name: str
    #: The batch or result that it is part of.
    owner: str
    #: The hosts that have a copy on a member, even if that is silent.
    live: int


def silent_members(client: _native.StoreClient, members: Mapping[str, Member]) -> set[str]:
    """Those that do not say, when asked now, that they serve. A lease outlasts the loss of its host.

    A node owns up to the copies that it has lost before it serves, so read the catalog after this.
    """
    answers = client.ping([member.peer for member in members.values()], _SILENCE_SECONDS)
    return {name for name, has_answered in zip(members, answers, strict=True) if not has_answered}


def files_on_disks(config: Config, etcd: Etcd, inventories: inventory.Inventories) -> Files:
    """Every durable file, without the copies that are listed but gone. `inventories` were taken before this call.

    A copy that they lack may be newer than they are, so its node is asked again. One that it still lacks may have been
    given up meanwhile, so the catalog is then read again.
    """
    files = list(all_files(etcd))
    listed = ((node, folder, file.name) for folder, _, file in files for node in file.nodes)
    if not (lacking := _lacking(listed, inventories)):
        return files
    again = inventory.ask(config, {node for node, _, _ in lacking})
    gone = _lacking(
        lacking, inventories | {node: names for node, names in again.items() if names is not None}
    )
    ranges = [Get(keys.MANIFESTS, prefix=True), Get(keys.COPIES, prefix=True)]
    return [
        (
            folder,
            owner,
            file._replace(nodes=tuple(n for n in file.nodes if (n, folder, file.name) not in gone)),
        )
        for folder, owner, file in files_in(*catalog.read(etcd, ranges).reads)
    ]


def _lacking(
    copies: Iterable[tuple[str, str, str]], inventories: inventory.Inventories
) -> set[tuple[str, str, str]]:
    """Those of the copies, each a node, a folder and a name, that their node's inventory does not have."""
    return {
        (node, folder, name)
        for node, folder, name in copies
        if (names := inventories.get(node)) is not None and name not in names.get(folder, ())
    }


def short_of_copies(
    etcd: Etcd, members: Mapping[str, Member], silent: Collection[str] = (), files: Files | None = None
) -> list[ShortFile]:
    """The durable files that too few hosts hold on `members` that are not `silent`, but for those that nobody can miss.

    `files` stand in for the catalog's.
    """
    files = list(all_files(etcd)) if files is None else files
    answering = {name: member for name, member in members.items() if name not in silent}
    redundancy = Redundancy.of(members.values())
    return [
        ShortFile(folder, file.name, owner, len(hosts_of(file.nodes, members)))
        for folder, owner, file in without_the_spent(etcd, members, files)
        if not redundancy.is_met(present(file.nodes, answering))
    ]


def without_the_spent(etcd: Etcd, members: Mapping[str, Member], files: Files) -> Files:
    """Nobody can miss what no member has of a batch that is dropped, unread and no longer whole."""
    broken = {folder for folder, _, file in files if not file.nodes}
    spent = broken and broken & pins.dropped_and_unread(etcd)
    return [
        (folder, owner, f) for folder, owner, f in files if folder not in spent or hosts_of(f.nodes, members)
    ]


def all_files(etcd: Etcd) -> Iterator[tuple[str, str, DurableFile]]:
    """The folder, owner and current copies of every durable file in the cluster."""
    ranges = [Get(keys.MANIFESTS, prefix=True), Get(keys.COPIES, prefix=True)]
    yield from files_in(*etcd.txn(then=ranges, fast=True).reads)


def files_in(manifests: Iterable[Entry], copies: Iterable[Entry]) -> Iterator[tuple[str, str, DurableFile]]:
    """The same, from entries under `keys.MANIFESTS` and `keys.COPIES`."""
    moved = catalog.moved_copies(copies)
    for entry in manifests:
        folder, manifest = entry.key.removeprefix(keys.MANIFESTS), Manifest.decode(entry.value)
        for file in with_current_copies(manifest.files, moved[folder]):
            yield folder, manifest.owner, file
