"""How the read-only credential reads the catalog: through a host, never from etcd itself.

etcd's own roles cannot hold a reader. In Debian's release any user may compact and, inside a nested
transaction, write. Any client also reads that way from a member that it cannot reach: see `relays`.
"""

from __future__ import annotations

import itertools
import json
import time
from collections.abc import Callable

from kestrel.cluster import web
from kestrel.cluster.config import Config
from kestrel.cluster.etcd.checksum import Unchecked
from kestrel.cluster.etcd.client import READ_VERBS, Clause, Entry, Etcd, Outcome
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.fence import RESTORED, Fence
from kestrel.cluster.etcd.majority import Ballot
from kestrel.errors import AccessDeniedError, UnavailableError

PATH = "/catalog"
ALARMS_PATH = "/alarms"
MEMBER_PATH = "/catalog-of-member"
_REFUSAL = "this credential can only read: use the cluster's full secrets"
#: A reader compares only its fence, and perhaps a key or two.
_COMPARISONS_MAX = 4
#: How long a host has to ask a member, which takes two requests.
_RELAY_SECONDS = 10


def answer(etcd: Etcd, body: bytes) -> str:
    """Runs a transaction that only reads, within this cluster's keys, and reads no key twice."""
    when, then, otherwise = ([Clause(*clause) for clause in part] for part in json.loads(body))
    if any(clause.verb not in READ_VERBS for clause in (*then, *otherwise)):
        raise AccessDeniedError(_REFUSAL)
    is_scan = any(clause.prefix and clause.key != RESTORED for clause in when)
    if is_scan or len(when) > _COMPARISONS_MAX or _overlap(then) or _overlap(otherwise):
        raise AccessDeniedError("this credential may not go through the catalog more than once in a request")
    # Every member runs what goes through the log, and applies no write meanwhile. So only an empty
    # transaction goes that way. The member that answers it is then current, and alone runs the reader's.
    etcd.txn()
    return json.dumps(etcd.txn(when, then, otherwise, fast=True))


def answer_from_member(config: Config, connect_to_host: Callable[[str], Etcd], body: bytes) -> str:
    """The id of the member on the host that the first line names, and on a second line its `answer` to the rest."""
    host, _, request = body.partition(b"\n")
    if (name := host.decode()) not in (each.name for each in config.control_hosts):
        raise ValueError("no such control host")
    member = connect_to_host(name)
    member.ballot = Ballot({})
    found = answer(member, request)
    return f"{member.ballot.member}\n{found}"


def _outcome(text: str) -> Outcome:
    succeeded, revision, reads = json.loads(text, object_hook=Unchecked)
    return Outcome(succeeded, revision, [[Entry(*entry) for entry in found] for found in reads])


def _overlap(reads: list[Clause]) -> bool:
    """Whether some key could be read twice. A range sorts just before all that lies within it."""
    ordered = sorted(reads, key=lambda read: (read.key, not read.prefix))
    return any(
        later.key.startswith(read.key) if read.prefix else later.key == read.key
        for read, later in itertools.pairwise(ordered)
    )


class Gateway(Etcd):
    """A client for which every write raises `AccessDeniedError`. It cannot watch, so it polls."""

    def __init__(self, config: Config, patience: float, fence: Fence) -> None:
        super().__init__(_NoClient(), config.settings.id, patience, fence)
        self._config = config
        self._hosts = config.control_hosts

    def _in_format(self, when, then, otherwise, *_):
        """The host compares the format."""
        return _outcome(self._post(PATH, json.dumps([when, then, otherwise])))

    def alarms(self) -> list[str]:
        """The alarms that are on, as a control host reports them."""
        return json.loads(self._post(ALARMS_PATH))

    def _post(self, path: str, body: str = "") -> str:
        """Tries every host at least once, since one that is silent may use up all the patience.

        A host that refuses may have missed a rotation. So the credential is blamed only if most of them do.
        """
        deadline, refusals, failure = time.monotonic() + self.patience, {}, None
        for tries in itertools.count(1):
            host, *others = self._hosts
            try:
                return web.fetch(self._config, (host.address, host.port), path, body, timeout=4)
            except AccessDeniedError as error:
                refusals[host.name] = error
            except UnavailableError as error:
                failure = error
            if tries >= len(self._hosts):
                if 2 * len(refusals) > len(self._hosts):
                    raise refusals.popitem()[1]
                if time.monotonic() > deadline:
                    raise UnavailableError(f"no host answers ({failure}): check that the cluster is up")
            self._hosts = [*others, host]
            time.sleep(0.03)

    def wait(self, prefix: str, after_revision: int, timeout: float) -> bool:
        """Sleeps briefly and claims a change, so that the caller reads again."""
        time.sleep(min(timeout, 0.5))
        return True

    def changes(
        self, prefix: str, after_revision: int, *, resumes: bool = True, deletions_only: bool = False
    ):
        """Sleeps briefly and yields nothing, so that the caller reads again."""
        time.sleep(0.5)
        return iter(())


def relays(config: Config, etcd: Etcd) -> list[Etcd]:
    """For a vote, a client of each member by way of its own host, or if that is silent, by way of another."""
    reports = ask_hosts(config)
    return [
        _Relay(config, etcd, host.name, via=host.name if host.name in reports else next(iter(reports)))
        for host in config.control_hosts
        if reports and (host.name not in reports or reports[host.name].is_running)
    ]


class _Relay(Etcd):
    """Reads from the member on `host`, with the fence and the generation of `etcd`."""

    def __init__(self, config: Config, etcd: Etcd, host: str, via: str) -> None:
        super().__init__(_NoClient(), config.settings.id, 0, etcd._fence)
        self._generation = etcd._generation
        self._config, self._host, self._via = config, host, config.hosts[via]

    def _in_format(self, when, then, otherwise, *_):
        body = f"{self._host}\n{json.dumps([when, then, otherwise])}"
        reply = web.ask(self._config, self._via, MEMBER_PATH, body, _RELAY_SECONDS)
        member, _, found = reply.partition("\n")
        self.ballot.member = int(member)
        return _outcome(found)


class _NoClient:
    def __getattr__(self, _: str):
        raise AccessDeniedError(_REFUSAL)
