"""Replaces a silent head of Ray, without waiting for its lease.

A new head restarts every worker. So the head's own lease is long, and outlasts a starved etcd. Each control host also
keeps a *pulse*: a key under a short lease, which costs nothing to lose. A head whose pulse has gone is soon deposed,
unless the hosts or etcd have lately been seen to be slow.
"""

import logging
import threading
import time

from kestrel.cluster.etcd import Etcd, Get, Session
from kestrel.cluster.membership import HEAD_KEY

log = logging.getLogger(__name__)

#: By host. The value says whether the same process had a pulse before, and lost it.
PULSES = "ray/pulses/"
HEAD_LEASE_SECONDS = 60
#: The pause between two looks, and how soon etcd must answer one if it is well. That leaves time for an election.
_LOOK_SECONDS, _PROMPT_SECONDS = 1.0, 7.0
#: How many looks in a row must miss the head's pulse, usually and for a minute after a sign of load.
_MISSES, _MISSES_UNDER_LOAD, _LOAD_SECONDS = 3, 30, 60


class Pulse:
    """Call `keep` again whenever it ends."""

    def __init__(self, etcd: Etcd, host: str, seconds: int, stop: threading.Event) -> None:
        self._etcd, self._host, self._seconds, self._stop = etcd, host, seconds, stop
        self._has_beaten = False
        #: The leases of the pulses at the last look. None before the first.
        self._leases: set[int] | None = None
        self._loaded_until = 0.0

    def keep(self) -> None:
        """Keeps this host's pulse and looks at the head's, until its own is lost."""
        etcd, misses = self._etcd, 0
        with Session(etcd, self._seconds, stretch_max=self._seconds) as session:
            etcd.put(PULSES + self._host, self._has_beaten, session.id)
            self._has_beaten = True
            while not self._stop.wait(_LOOK_SECONDS):
                asked = time.monotonic()
                heads, pulses = etcd.txn(then=[Get(HEAD_KEY), Get(PULSES, prefix=True)], fast=True).reads
                now, beating = time.monotonic(), {pulse.key.removeprefix(PULSES) for pulse in pulses}
                known, self._leases = self._leases, {pulse.lease for pulse in pulses}
                has_returned = known is not None and any(
                    each.value and each.lease not in known for each in pulses
                )
                if has_returned or now - asked > _PROMPT_SECONDS:
                    self._loaded_until = now + _LOAD_SECONDS
                if self._host not in beating:
                    return
                is_missed = any(
                    head.value.get("has_pulse") and head.value["host"] not in beating for head in heads
                )
                misses = misses + 1 if is_missed else 0
                if misses >= (_MISSES_UNDER_LOAD if now < self._loaded_until else _MISSES):
                    log.warning("deposing the head of Ray, since %s is silent", heads[0].value["host"])
                    etcd.revoke(heads[0].lease)
                    misses = 0
