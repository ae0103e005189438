"""The client of etcd: transactions, watches, leases and elections.

Keys are relative to the cluster's own prefix, and values are anything that JSON can hold.
"""

from __future__ import annotations

import contextlib
import copy
import json
import logging
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple, Self, TypeVar

from kestrel import _native
from kestrel.cluster import schema
from kestrel.cluster.errors import Garbled, Rejected, Restored, Unknown
from kestrel.cluster.etcd import checksum, majority, parts
from kestrel.cluster.etcd.fence import RESTORED, Fence, admits
from kestrel.errors import AccessDeniedError, KestrelError, UnavailableError

log = logging.getLogger(__name__)

Answer = TypeVar("Answer")

PATIENCE_SECONDS = 10.0
#: How long to keep trying one server, when there are others to ask.
_ONE_MEMBER_SECONDS = 2.0
#: The credential is blamed only after this many refusals in a row. A connection may report a handshake that failed long ago.
_REFUSALS_MIN, _REFUSAL_PAUSE_SECONDS = 3, 0.2
#: The words of those faults which show that etcd is busy, and not absent.
_SIGNS_OF_OVERLOAD = ("timed out", "leader changed", "too many requests", "seems overloaded")
#: What a request needs for itself, and for each clause beside its key and its value.
_REQUEST_BYTES, _CLAUSE_BYTES = 4096, 24
#: Whoever finds that two members differ writes this key, and their hosts then compare them. See `corruption`.
DISAGREEMENT = "etcd-disagreement"


class Entry(NamedTuple):
    """A key and its value, as etcd holds them. `lease` is 0 if the key has none."""

    key: str
    value: Any
    #: The revisions that created the key and that last wrote it.
    created: int
    modified: int
    lease: int


class Outcome(NamedTuple):
    """What a transaction did: whether its comparisons held, and the revision that it left."""

    succeeded: bool
    revision: int
    #: What each `Get` of the branch that ran has found, in order of key.
    reads: list[list[Entry]]


class Clause(NamedTuple):
    """A comparison or an operation. The functions below make them."""

    verb: str
    key: str
    prefix: bool = False
    text: str = ""
    number: int = 0


def _encode(value: Any) -> str:
    return json.dumps(value, separators=(",", ":"), sort_keys=True)


def Absent(key: str, prefix: bool = False) -> Clause:
    """The key does not exist; or with `prefix`, no key under it does."""
    return Clause("created", key, prefix)


def Exists(key: str) -> Clause:
    """The key exists."""
    return Clause("exists", key)


def Created(key: str, revision: int) -> Clause:
    """The key was created at `revision`, and not deleted since. 0 means absent."""
    return Clause("created", key, number=revision)


def Modified(key: str, revision: int) -> Clause:
    """The key was last written at `revision`. 0 means absent."""
    return Clause("modified", key, number=revision)


def Unchanged(key: str, revision: int, prefix: bool = True) -> Clause:
    """No key now under `key`, or without `prefix` that one, was written after `revision`. Deletions go unseen."""
    return Clause("unchanged", key, prefix, number=revision)


def Put(key: str, value: Any, lease: int = 0) -> Clause:
    """Writes the value as JSON. With a `lease`, the key goes when that does."""
    return Clause("put", key, text=_encode(value), number=lease)


def Delete(key: str, prefix: bool = False) -> Clause:
    """Deletes the key; or with `prefix`, every key under it."""
    return Clause("delete", key, prefix)


def Get(key: str, prefix: bool = False, *, keys_only: bool = False) -> Clause:
    """With `keys_only`, values are None."""
    return Clause("keys" if keys_only else "get", key, prefix)


def Count(prefix: str) -> Clause:
    """Finds one entry, whose value is the number of keys under the prefix. etcd reads none of them."""
    return Clause("count", prefix, True)


READ_VERBS = ("get", "keys", "count")
#: Old releases of etcd can answer a read from a paused leader's stale state. Deleting a key that never
#: exists sends the transaction through the Raft log instead, and does not use up a revision.
_THROUGH_THE_LOG = Delete("barrier")


class _Generation:
    """The one generation of the catalog to which a client belongs, from its first answer on."""

    def __init__(self) -> None:
        self.number: int | None = None
        self._entering = threading.Lock()
        self.has_ended = False

    def enter(self, number: int) -> None:
        with self._entering:
            if self.number is None:
                self.number = number
        self.check(number)

    def check(self, number: int) -> None:
        if self.has_ended or self.number not in (None, number):
            self.has_ended = True
            raise Restored(
                "the catalog was restored from a backup meanwhile: see `kestrel orphans`, and try again"
            )


class Etcd:
    """A client that threads may share. It retries for `patience` seconds, then raises `UnavailableError`.

    With a `fence`, a catalog that is older than one already seen counts as unavailable. The client also
    belongs to the generation that first answers it, and raises `Restored` once there is a newer one, so that
    nothing decided before a restore is done after it. See `anew` and `across_restores`.
    """

    def __init__(self, client: Any, cluster_id: str, patience: float, fence: Fence | None = None) -> None:
        self.client = client
        self._fence = fence
        self.patience = patience
        #: For up to this long, its patience begins anew whenever etcd is found to be busy rather than absent.
        self.patience_while_busy = 0.0
        #: If not, a refusal of the credential counts as an outage. That suits a host, which must outlast a peer's
        #: bad certificate, and a client of only some members, which cannot tell whose is at fault.
        self.blames_credential = False
        #: In a large cluster, shorter leases are lengthened to this.
        self.lease_seconds_min = 0
        #: The largest request that etcd is known to take. See `parts`.
        self.request_bytes_max = parts.DEFAULT_REQUEST_BYTES_MAX
        self._root = f"/kestrel/{cluster_id}/"
        self._generation: _Generation | None = _Generation()
        #: Gives a connection to each single server that `client` may ask. See `each_member`.
        self.member_clients: Callable[[], Sequence[Any]] = tuple
        #: For the user's own etcd, whose listed servers need not be its members. See `with_every_member`.
        self.find_members: Callable[[Etcd], Sequence[Any]] | None = None
        #: None if one member's word must do, for want of another. See `majority.seconded`.
        self.seconders: majority.Seconders | None = None
        #: Set while it reads for a vote.
        self.ballot: majority.Ballot | None = None
        self._skips_garbled = False
        #: The revision at which the catalog's format was written, when it was last found to be one that this release
        #: may use. Copies of this client share it.
        self._format_revision = [0]

    def anew(self) -> Self:
        """A client on the same connection, for an operation that begins now."""
        client = copy.copy(self)
        client._generation = _Generation()
        return client

    def across_restores(self) -> Self:
        """A client on the same connection that moves on to each newer catalog.

        It suits only those who keep no conclusion from one transaction to the next.
        """
        client = copy.copy(self)
        client._generation = None
        return client

    def each_member(self) -> Iterator[Self]:
        """Clients with the same fence and generation that each ask only one server, which may be no member now."""
        for client in self.member_clients():
            other = copy.copy(self)
            other.client, other.patience, other.member_clients = client, _ONE_MEMBER_SECONDS, tuple
            other.patience_while_busy, other.blames_credential = 0, False
            yield other

    def with_every_member(self) -> Self:
        """The same client, whose votes go to each member of the user's own etcd, whatever `--etcd` lists.

        Each vote waits for addresses that are out of reach, so this suits only what no checksum covers.
        """
        client = copy.copy(self)
        if self.find_members:
            client.member_clients = partial(self.find_members, self)
        return client

    def has_only_voter(self, member: object) -> bool:
        """Whether that member is all of etcd. A proxy may give itself as the only one, but not under a member's id."""
        with contextlib.suppress(KestrelError):  # A proxy may not pass the question on.
            members = self.call(self.client.members, idempotent=True)
            return [voter for voter, _, is_learner, _ in members if not is_learner] == [member]
        return False

    def from_a_sound_member(
        self, read: Callable[[Self], Answer], damage: tuple[type[KestrelError], ...] = (Garbled,)
    ) -> Answer:
        """What `read` gives here, or if it raises one of `damage`, on the first member where it raises nothing.

        A damaged member answers until it is replaced.
        """
        try:
            return read(self)
        except damage:
            for member in self.each_member():
                with contextlib.suppress(KestrelError):
                    found = read(member)
                    member.report_disagreement()
                    return found
            raise

    def readable(self, prefix: str) -> Outcome:
        """The entries under `prefix`, but for any that no member can read. No promise may rest on it."""
        gets = [Get(prefix, prefix=True)]
        with contextlib.suppress(Garbled):
            return self.txn(then=gets, fast=True)
        lenient = copy.copy(self)
        lenient._skips_garbled = True
        return lenient.txn(then=gets, fast=True)

    def leave_damaged_member(self) -> bool:
        """Whether the member that has been answering differs from two others. If so, they answer from now on."""
        if has_left := self.client.leave_if_outvoted():
            self.report_disagreement()
        return has_left

    def report_disagreement(self) -> None:
        """Asks for the members to be compared now. It tries once, since they are also compared periodically."""
        once = copy.copy(self)
        once.patience, once.patience_while_busy, once.member_clients, once.ballot = 0, 0, tuple, None
        with contextlib.suppress(KestrelError):
            once.put(DISAGREEMENT, True)

    @property
    def is_outlived(self) -> bool:
        """Whether it has raised `Restored`, as it will from then on."""
        return bool(self._generation and self._generation.has_ended)

    def txn(
        self,
        when: Sequence[Clause] = (),
        then: Sequence[Clause] = (),
        otherwise: Sequence[Clause] = (),
        *,
        idempotent: bool = False,
        fast: bool = False,
    ) -> Outcome:
        """Runs `then` if all of `when` holds and else `otherwise`, which may only read, atomically.

        A write that goes unanswered raises `Unknown`, or is sent again if `idempotent`. `fast` lets a
        transaction that only reads skip the Raft log: use it where no promise rests on the answer.

        `when` may have as many comparisons as fit in a request. Beyond 127, do not rely on `otherwise`.
        """
        assert all(clause.verb in READ_VERBS for clause in otherwise), "a fenced catalog would run it"
        if largest := self._put_that_does_not_fit([*when, *then, *otherwise]):
            pointer, pieces = parts.split(largest.key, checksum.appended(largest.key, largest.text))
            for key, piece in pieces.items():
                self.put(key, piece)
            then = [largest._replace(text=str(pointer)) if clause == largest else clause for clause in then]
            receipt, first = Put(parts.receipt(pointer.write, largest.key), True), next(iter(pieces))
            outcome = self.txn([*when, Exists(first)], [*then, receipt], otherwise, idempotent=idempotent)
            if not (outcome.succeeded or self.txn([Exists(first)]).succeeded):
                raise Unknown(f"the write of {largest.key} took too long; try again")
            return outcome
        if not (fence := self._fence):
            return self._in_format(when, then, otherwise, idempotent, fast)
        deadline, which = time.monotonic() + self.patience, Get(RESTORED, prefix=True)
        while True:
            seen = fence.seen()
            if self._generation:
                seen = max(seen, self._generation.number or 0)  # The fence's disk may have failed.
                self._generation.check(seen)
            guard = Exists(f"{RESTORED}{seen}") if seen else Absent(RESTORED, prefix=True)
            outcome = self._in_format([guard, *when], then, [which, *otherwise], idempotent, fast)
            if outcome.succeeded or not outcome.reads:  # No reads: a comparison after the guard failed.
                break
            generation = max((entry.value for entry in outcome.reads[0]), default=0)
            if generation == seen:
                outcome = outcome._replace(reads=outcome.reads[1:])
                break
            if admits(seen, generation):
                fence.advance(generation)
            elif time.monotonic() < deadline:
                time.sleep(0.2)  # Its members stop as soon as they hear of the restore.
            else:
                raise UnavailableError(
                    f"a restore has replaced the catalog that answers, as {fence.folders[0]}/restored-{seen} "
                    "records: start the hosts of the restored one, and the old members will stop"
                )
        if self._generation:
            self._generation.enter(seen)
        return outcome

    def _put_that_does_not_fit(self, clauses: Sequence[Clause]) -> Clause | None:
        """The largest put, if together they are too much for one request."""
        sizes = (_CLAUSE_BYTES + len(self._root) + len(clause.key) + len(clause.text) for clause in clauses)
        if sum(sizes) + _REQUEST_BYTES <= self.request_bytes_max:
            return None
        largest = max(clauses, key=lambda clause: len(clause.text))
        return largest if len(largest.text) > _REQUEST_BYTES else None

    def _in_format(
        self,
        when: Sequence[Clause],
        then: Sequence[Clause],
        otherwise: Sequence[Clause],
        idempotent: bool,
        fast: bool,
    ) -> Outcome:
        """Sends the transaction so that it does nothing to a catalog of a later format, and raises `ConfigError` for one."""
        which = Get(schema.FORMAT_KEY, keys_only=True)
        while True:
            (known,) = self._format_revision
            outcome = self._send(
                [Modified(which.key, known), *when], then, [which, *otherwise], idempotent, fast
            )
            if outcome.succeeded or not outcome.reads:  # No reads: a comparison after the first failed.
                return outcome
            if (now := max((entry.modified for entry in outcome.reads[0]), default=0)) == known:
                return outcome._replace(reads=outcome.reads[1:])
            # Damage to this one record must not stop the whole cluster.
            with contextlib.suppress(Garbled, KeyError):
                for entry in self._send([], [Get(which.key)], [], True, fast).reads[0]:
                    schema.require_readable(entry.value["version"])
                    now = entry.modified
            self._format_revision[:] = [now]

    def _send(
        self,
        when: Sequence[Clause],
        then: Sequence[Clause],
        otherwise: Sequence[Clause],
        idempotent: bool,
        fast: bool,
    ) -> Outcome:
        reads_only = all(clause.verb in READ_VERBS for clause in (*then, *otherwise))
        if reads_only and not fast:
            otherwise = [*otherwise, _THROUGH_THE_LOG]
        # etcd refuses to put a key twice, even with one value, as two parts of a transaction may ask it to.
        firsts = {clause: at for at, clause in reversed(list(enumerate(then))) if clause.verb == "put"}
        then = [clause for at, clause in enumerate(then) if firsts.get(clause, at) == at]
        branches = [[self._raw(*clause) for clause in part] for part in (when, then, otherwise)]
        if idempotent or reads_only:
            return self.from_a_sound_member(lambda member: member._ask(branches, idempotent=True))
        return self._ask(branches, idempotent=False)

    def _ask(self, parts: Sequence[Sequence[tuple]], idempotent: bool) -> Outcome:
        succeeded, revision, reads = self._reply(*parts, idempotent=idempotent)
        return Outcome(succeeded, revision, [[*self._entries(found)] for found in reads])

    def _entries(self, found: Sequence[tuple]) -> Iterator[Entry]:
        for raw in found:
            try:
                yield self._entry(*raw)
            except Garbled:
                if not self._skips_garbled:
                    raise

    def _reply(self, *parts: Sequence[tuple], idempotent: bool) -> tuple[bool, int, list]:
        while True:
            succeeded, revision, member, reads = self.call(self.client.txn, *parts, idempotent=idempotent)
            if not self.ballot or self.ballot.takes(member):
                return succeeded, revision, reads

    def _raw(self, verb: str, key: str, prefix: bool, text: str, number: int) -> tuple:
        return verb, self._root + key, prefix, checksum.appended(key, text), number

    def get(self, key: str, *, fast: bool = False) -> Entry | None:
        """The key's entry, or None. See `txn` for `fast`."""
        return next(iter(self.txn(then=[Get(key)], fast=fast).reads[0]), None)

    def list(self, prefix: str, *, fast: bool = False) -> list[Entry]:
        """The entries under `prefix`, in order of key. See `txn` for `fast`."""
        return self.txn(then=[Get(prefix, prefix=True)], fast=fast).reads[0]

    def put(self, key: str, value: Any, lease: int = 0) -> int:
        """Writes unconditionally, and returns the revision."""
        return self.txn(then=[Put(key, value, lease)], idempotent=True).revision

    def delete(self, key: str, prefix: bool = False) -> None:
        """Deletes unconditionally: the key, or with `prefix` every key under it."""
        self.txn(then=[Delete(key, prefix)], idempotent=True)

    def revoke(self, lease: int) -> None:
        """Ends a lease now, which deletes its keys. It may already have expired."""
        with contextlib.suppress(Rejected):  # It has already expired.
            self.call(self.client.revoke, lease, idempotent=True)

    def alarms(self) -> list[str]:
        """The names of etcd's alarms that are on, such as NOSPACE. Under any of them it refuses writes."""
        return sorted(set(self.call(self.client.alarms, idempotent=True)))

    def wait(self, prefix: str, after_revision: int, timeout: float) -> bool:
        """Waits for a key under `prefix` to change. True may be a false alarm: read again."""
        deadline = time.monotonic() + timeout
        try:
            watch = self.client.watch(self._root + prefix, after_revision)
            while (left := deadline - time.monotonic()) > 0:
                if watch.next(min(left, 0.4)):  # Short enough for Ctrl-C.
                    return True
        except _native.EtcdError:
            time.sleep(min(timeout, 0.05))
            return True
        return False

    def changes(
        self, prefix: str, after_revision: int, *, resumes: bool = True, deletions_only: bool = False
    ):
        """Yields lists of (deleted, entry), with no gaps, and an empty list at least once a second.

        It ends if the changes have been compacted away or are garbled, or etcd has been restored from a backup,
        which sets its revisions back: read again. Unless it `resumes`, it also ends with its member's answers.
        """
        cluster = self.client.cluster_id
        while True:
            try:
                watch = self.client.watch(self._root + prefix, after_revision, deletions_only)
                while True:
                    if self.client.cluster_id != cluster:
                        return
                    changes = [(deleted, self._entry(*raw)) for deleted, raw in watch.next(1.0)]
                    after_revision = changes[-1][1].modified if changes else after_revision
                    yield changes
            except (UnavailableError, AccessDeniedError):
                return
            except _native.EtcdError as error:
                if error.args[0] == "rejected" or not resumes:
                    return
            yield []
            time.sleep(0.1)

    def call(self, method: Callable, *arguments: Any, idempotent: bool = False) -> Any:
        """Calls a method of `self.client`, again and again while that is safe and may help."""
        began = time.monotonic()
        deadline = began + self.patience
        maybe_applied, has_moved, pause, refusals = False, False, 0.02, 0
        while True:
            sent = time.monotonic()
            try:
                return method(*arguments)
            except _native.EtcdError as error:
                kind, reason = error.args
            refusals = refusals + 1 if kind == "denied" and self.blames_credential else 0
            if 0 < refusals < _REFUSALS_MIN:
                time.sleep(_REFUSAL_PAUSE_SECONDS)
                continue
            if refusals:
                raise AccessDeniedError(
                    f"etcd refused the credential ({reason}): use this cluster's own secrets"
                )
            if kind == "rejected":
                raise Rejected(f"etcd refused a request: {reason}")
            maybe_applied |= kind == "unknown"
            if is_busy := any(sign in reason for sign in _SIGNS_OF_OVERLOAD):
                deadline = max(
                    deadline, min(time.monotonic() + self.patience, began + self.patience_while_busy)
                )
            if idempotent and not has_moved and "member or leader changed" in reason:
                # Leaving a stuck member may take all the patience, and the next one has just answered.
                has_moved = True
                continue
            if time.monotonic() > deadline or (maybe_applied and not idempotent):
                remedy = "check that the cluster is up, with most of its etcd members, and try again"
                if "corrupt cluster" in reason:
                    remedy = "the members of etcd differ, so it refuses: `kestrel status` has the remedy"
                failure = Unknown if maybe_applied else UnavailableError
                raise failure(f"no answer from etcd ({reason}): {remedy}")
            # A request that timed out may still be in etcd's queue, like those of all who sent theirs with it.
            backlog = min(time.monotonic() - sent, deadline - time.monotonic()) * ("timed out" in reason)
            time.sleep(random.uniform(pause, max(1.5 * pause, backlog / 2)))
            # The more hosts may be asking a busy etcd, the longer each comes to pause.
            pause = max(min(1.3 * pause, 0.3), min(3 * pause, is_busy * self.lease_seconds_min // 20))

    def _entry(self, key: str, text: str, created: int, modified: int, lease: int) -> Entry:
        key = key[len(self._root) :]
        if pointer := parts.Pointer.parse(text):
            text = self._joined(key, pointer)
        if checksum.holds(key, text):
            with contextlib.suppress(ValueError):
                return Entry(key, checksum.parsed(text) if text else None, created, modified, lease)
        raise Garbled.of(repr(key))

    def _joined(self, key: str, pointer: parts.Pointer) -> str:
        """The text that a pointer stands for. The second try is for a member that lags behind the one that gave it."""
        gets, step = list(map(Get, pointer.keys(key))), parts.PARTS_AT_ONCE
        for fast in (True, False):
            try:
                shares = (gets[at : at + step] for at in range(0, len(gets), step))
                found = [each for share in shares for each in self._send([], share, [], True, fast).reads]
            except UnavailableError as error:  # The transaction that met the pointer may have written, too.
                raise error if isinstance(error, Unknown) else Unknown(str(error)) from None
            text = "".join(str(entry.value) for entries in found for entry in entries)
            if parts.digest(key, text) == pointer.digest:
                return text
        raise Garbled.of(repr(key))


class Mirror:
    """A copy of the keys under a prefix that follows etcd closely. No promise may rest on it.

    `on_change` is called, on the mirror's thread, after the first load and after every change.
    Unless it `resumes`, it loads everything again from the next member, so that it keeps nothing of a damaged one.
    One that `skips_damage` goes on without a record that no member can read, by loading the others again and again.
    """

    def __init__(
        self,
        etcd: Etcd,
        prefix: str,
        on_change: Callable[[], None] | None = None,
        *,
        resumes: bool = True,
        skips_damage: bool = False,
    ) -> None:
        self._skips_damage = skips_damage
        self._etcd, self._prefix, self._on_change, self._resumes = etcd, prefix, on_change, resumes
        self._entries: dict[str, Entry] = {}
        self._changed = threading.Condition()
        self._closed = False
        #: 0 until the first load.
        self.revision = 0
        #: The error, while no member of etcd can read one of the records.
        self.damage: Garbled | None = None
        threading.Thread(target=self._follow, name=f"mirror {prefix}", daemon=True).start()

    def entries(self) -> dict[str, Entry]:
        """By key. Empty until the first load. The dictionary is replaced at each change, never altered."""
        return self._entries

    def wait(self, ready: Callable[[dict[str, Entry]], Any] = lambda _: True, timeout: float | None = None):
        """Returns what `ready(entries)` does, as soon as that is true or the time is up."""
        with self._changed:
            return self._changed.wait_for(lambda: self.revision and ready(self._entries), timeout)

    def close(self) -> None:
        """Stops following, within about a second."""
        self._closed = True

    def _follow(self) -> None:
        while not self._closed:
            try:
                loaded = self._etcd.txn(then=[Get(self._prefix, prefix=True)], fast=True)
            except (UnavailableError, AccessDeniedError, Rejected) as error:
                damage = error if isinstance(error, Garbled) else None
                level = logging.WARNING if damage and not self.damage else logging.DEBUG
                log.log(level, "cannot load %s: %s", self._prefix, error)
                self.damage = damage
                if damage and self._skips_damage:
                    with contextlib.suppress(KestrelError):
                        self._load(self._etcd.readable(self._prefix))
                # Every host follows some key, so in a large cluster all would greet a new etcd together.
                time.sleep(0.2 + random.uniform(0, self._etcd.lease_seconds_min // 4))
                continue
            self.damage = None
            self._load(loaded)
            for changes in self._changes(loaded.revision):
                if self._closed:
                    return
                if changes:
                    self._apply(changes)
            time.sleep(0.02)

    def _load(self, loaded: Outcome) -> None:
        self._publish({entry.key: entry for entry in loaded.reads[0]}, loaded.revision)

    def _changes(self, after_revision: int) -> Iterator[list[tuple[bool, Entry]]]:
        return self._etcd.changes(self._prefix, after_revision, resumes=self._resumes)

    def _apply(self, changes: list[tuple[bool, Entry]]) -> None:
        entries = dict(self._entries)
        for deleted, entry in changes:
            if deleted:
                entries.pop(entry.key, None)
            else:
                entries[entry.key] = entry
        self._publish(entries, max(self.revision, changes[-1][1].modified))

    def _publish(self, entries: dict[str, Entry], revision: int) -> None:
        with self._changed:
            self._entries, self.revision = entries, revision
            self._changed.notify_all()
        if self._on_change:
            self._on_change()


class Session:
    """A lease, renewed in the background until it is closed, or until etcd says that it has expired."""

    def __init__(self, etcd: Etcd, ttl: int, *, stretch_max: int | None = None) -> None:
        """A large cluster stretches `ttl`, but not beyond `stretch_max` seconds. Give that if a successor waits."""
        self.etcd = etcd
        ttl = max(ttl, min(etcd.lease_seconds_min, stretch_max or etcd.lease_seconds_min))
        self._lease = etcd.call(etcd.client.lease, ttl, ttl / 4, idempotent=True)
        self.id: int = self._lease.id
        #: Where it is renewed, if the members go by names, and so may move.
        self._dialled = set(getattr(etcd.client, "dialled", ()))

    @property
    def lost(self) -> bool:
        """Whether etcd has said that the lease has expired. A paused process learns that late.

        It is also lost once two control hosts have left the addresses at which it is renewed, since no member may be left there.
        """
        moved = self._dialled and self._dialled.difference(self.etcd.client.dialled)
        return self._lease.lost or len(moved) >= 2

    def close(self) -> None:
        """Stops renewing, and revokes the lease if etcd answers."""
        self._lease.abandon()
        with contextlib.suppress(UnavailableError):  # It will expire by itself.
            self.etcd.revoke(self.id)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Leadership(NamedTuple):
    """An election won. A paused leader does not know that it has lost: put `guard` in every transaction."""

    session: Session
    key: str
    revision: int

    @property
    def guard(self) -> Clause:
        """Holds only while this election's key stands, so a deposed leader's transaction does nothing."""
        return Created(self.key, self.revision)

    @property
    def lost(self) -> bool:
        """Whether the leader's lease is known to have expired."""
        return self.session.lost

    def resign(self) -> None:
        """Lets another candidate win. It leaves a successor's key alone."""
        self.session.etcd.txn([self.guard], [Delete(self.key)], idempotent=True)


def campaign(
    session: Session,
    key: str,
    value: Any,
    stop: threading.Event,
    hold_back: Callable[[Any], float] = lambda _: 0.0,
) -> Leadership | None:
    """Waits to become the one holder of `key`. None if `stop` is set or the session is lost first.

    When a holder goes, others get a start of as many seconds as `hold_back` gives for that holder's value.
    """
    etcd = session.etcd
    while not stop.is_set() and not session.lost:
        try:
            seen = etcd.txn(then=[Get(key)], fast=True)
            if not seen.reads[0]:
                claim = [Put(key, value, session.id), Get(key)]
                seen = etcd.txn([Absent(key)], claim, [Get(key)], idempotent=True)
        except (UnavailableError, Rejected):
            stop.wait(0.1)
            continue
        (holder,) = seen.reads[0]
        if holder.lease == session.id:
            return Leadership(session, key, holder.created)
        seconds = hold_back(holder.value)
        for changes in etcd.changes(key, seen.revision):
            if stop.is_set() or session.lost or any(gone and entry.key == key for gone, entry in changes):
                break
        stop.wait(max(seconds, hold_back(holder.value)))
    return None
