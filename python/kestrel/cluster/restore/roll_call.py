"""Keeps a control host's write-offs up to date, and lets a restored catalog begin. See `restore.exclusion`."""

import contextlib

from kestrel.cluster import membership, topology
from kestrel.cluster.config import Config
from kestrel.cluster.errors import Rejected
from kestrel.cluster.etcd import Clause, Delete, Etcd, Exists, Get, Modified, Put, cold_start, connect
from kestrel.cluster.etcd.disk import EtcdDisk
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.etcd.members import DESIRED_MEMBERS
from kestrel.cluster.restore import census, exclusion
from kestrel.cluster.restore.write_offs import (
    AT_RESTORE,
    COUNTS_BY,
    LEFT_OUT,
    PLEDGED,
    WRITTEN_OFF,
    Note,
    NoteFile,
    ask_notes,
    by_host,
    give_up,
    still_left_out,
)
from kestrel.errors import UnavailableError

#: A retired host counts again once this many others have stopped taking it for retired. One may lose its disk.
_WITNESSES_OF_A_RETURN = 2


class RollCall:
    """Call `step` again and again, for as long as the host runs."""

    def __init__(self, config: Config, host: str, fence: Fence) -> None:
        self._config, self._me, self._fence = config, host, fence
        self._disk, self._file = EtcdDisk(config, host), NoteFile(config, host)
        self._nodes = {h.name: [node.name for node in config.nodes_on(h.name)] for h in config.control_hosts}
        self._etcd = connect(config, patience=1, fence=fence)
        #: Whether this process has seen that its note has all that a working catalog holds of it.
        self._is_note_current = False

    def answer(self, _: bytes) -> str:
        """This host's `Note`, in JSON."""
        return self._file.read().encode()

    def step(self) -> None:
        """Does nothing while there is no catalog, or the disk fails. Others say so in the log."""
        with contextlib.suppress(UnavailableError, Rejected, OSError):
            self._step(self._etcd.anew())

    def _step(self, etcd: Etcd) -> None:
        gets = [
            Get(LEFT_OUT, True),
            Get(WRITTEN_OFF, True),
            Get(WRITTEN_OFF + self._me),
            Get(COUNTS_BY + self._me),
            Get(PLEDGED + self._me),
            Get(AT_RESTORE),
        ]
        left_out, published, own, size, pledge, at_restore = etcd.txn(then=gets, fast=True).reads
        left_out, published, old = still_left_out(left_out, at_restore), by_host(published), self._file.read()
        if self._me in left_out and not cold_start.is_superseded(report := self._disk.report(), report.seen):
            etcd.delete(LEFT_OUT + self._me)
        if left_out:
            # Until a restored catalog has begun, the old one may still be counting on what this host told it.
            # A note from before this process started may be an old one, and lack some of that.
            new = old if self._is_note_current else old._replace(written_off=old.written_off | {self._me})
        elif census.catch_up(self._config, etcd, self._fence):
            new = self._survey(etcd, old, published)
        else:
            return
        is_size_told = not new.hosts or by_host(size) == {self._me: len(new.hosts)}
        is_told = published.get(self._me) == sorted(new.written_off) and bool(pledge) == bool(new.pledged)
        if new != old or not is_told or not is_size_told:
            self._publish(etcd, old, new, Modified(WRITTEN_OFF + self._me, own[0].modified if own else 0))
        elif not left_out:
            self._is_note_current = True
        else:
            self._begin(etcd, left_out, published)

    def _survey(self, etcd: Etcd, old: Note, published: exclusion.WriteOffs) -> Note:
        """Whom to write off now. A host whose first node has joined need not be asked."""
        firsts = [Get(membership.NODES + node) for nodes in self._nodes.values() for node in nodes[:1]]
        gets = [Get(DESIRED_MEMBERS), Get(membership.DRAINING, True), *firsts]
        (desired,), marks, *joined = etcd.txn(then=gets, fast=True).reads
        draining = {mark.key.removeprefix(membership.DRAINING) for mark in marks}
        drained = {host for host, nodes in self._nodes.items() if nodes and draining.issuperset(nodes)}
        others = self._nodes.keys() - {self._me}
        absent = others - drained - {found[0].value["host"] for found in joined if found}
        written_off = drained | (absent - ask_notes(self._config, absent).keys())
        noted = old.retired
        if self._me in old.written_off - written_off:
            notes = ask_notes(self._config, others).values()
            if sum(self._me not in note.retired for note in notes) < _WITNESSES_OF_A_RETURN:
                written_off.add(self._me)
            # It may have lost its note, and after a restore only the others' notes say who is retired.
            noted |= {host for note in notes for host in note.retired & drained}
        # A restored catalog has no note of a host that has been off ever since, and that stays as it was.
        # So it does if the backup is from before the drain, since its own disk still writes it off.
        retired = (noted - published.keys()) | {host for host in drained if host in published.get(host, ())}
        members = desired.value["hosts"] if self._me in desired.value["hosts"] else ()
        racks, sizes = topology.read(etcd).racks, by_host(etcd.list(COUNTS_BY, fast=True))
        hosts, spares = frozenset(racks), [racks[host] for host in racks.keys() - desired.value["hosts"]]
        up_to_date = frozenset(host for host, size in sizes.items() if size >= len(hosts) > 0)
        beside = desired.value["hosts"] if exclusion.must_spares_pledge(spares) else members
        pledged = [self._me] if exclusion.pledges(beside, written_off, len(hosts)) else []
        return Note(
            frozenset(written_off),
            frozenset(retired),
            frozenset(members),
            hosts,
            up_to_date,
            frozenset(pledged),
        )

    def _publish(self, etcd: Etcd, old: Note, new: Note, is_latest: Clause) -> None:
        """A write-off or a pledge is on the disk before it is in the catalog, and stays there longer."""
        both = Note(old.written_off | new.written_off, old.retired & new.retired, old.members, new.hosts)
        self._file.write(both._replace(pledged=old.pledged | new.pledged))
        still_drained = [
            Exists(membership.DRAINING + self._nodes[host][0]) for host in new.retired - old.retired
        ]
        writes = [Put(WRITTEN_OFF + self._me, sorted(new.written_off))]
        writes += [Put(COUNTS_BY + self._me, len(new.hosts))] if new.hosts else []
        writes.append(Put(PLEDGED + self._me, True) if new.pledged else Delete(PLEDGED + self._me))
        if etcd.txn([is_latest, *still_drained], writes).succeeded:
            self._file.write(new)
            self._is_note_current = True  # Or it has just written itself off, which covers whatever it lacks.

    def _begin(self, etcd: Etcd, left_out: dict[str, dict], published: exclusion.WriteOffs) -> None:
        hosts = topology.whole(self._config, etcd).hosts.keys()
        # By the very count that gives up the others below. The restoring host's file may have had more hosts.
        is_small = exclusion.is_small(len(hosts))
        if is_small and any(terms["needs_a_person"] for terms in left_out.values()):
            return
        joined = {node.host for node in membership.members(etcd).values()}
        # A host may have lost its disk since it told this catalog, and have gone back to the old one.
        notes = ask_notes(self._config, published.keys() & self._nodes.keys())
        written_off = {host: note.written_off.union(published[host]) for host, note in notes.items()}
        counted_by = {host: note.hosts or hosts for host, note in notes.items()}
        pledged = [host for host, note in notes.items() if note.pledged]
        if exclusion.may_begin_by_own_counts(written_off, joined, counted_by, pledged):
            writes = [Delete(LEFT_OUT, prefix=True)]
            if is_small:
                writes = [write for host in left_out for write in give_up(host)]
            for host in left_out:
                if sizes := [len(note.hosts) for note in notes.values() if host in note.up_to_date]:
                    writes.append(Put(COUNTS_BY + host, max(sizes)))
            etcd.txn([Exists(LEFT_OUT + host) for host in left_out], writes)
