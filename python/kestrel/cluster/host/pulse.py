"""Replaces a silent head of Ray in a large cluster, without waiting for its lease.

A new head restarts every worker. So the head's own lease is as long as a node's, and outlasts a starved etcd. Each
control host also keeps a *pulse*: a key under a short lease, which costs nothing to lose. The head is deposed only if
its pulse stays away while another host's holds, since the fault is then not etcd's.
"""

import logging
import threading
import time

from kestrel.cluster.etcd import Etcd, Get, Session
from kestrel.cluster.membership import HEAD_KEY

log = logging.getLogger(__name__)

PULSES = "ray/pulses/"
#: The pause between two looks, and how soon etcd must answer one if it is well.
_LOOK_SECONDS, _PROMPT_SECONDS = 1.0, 2.0
#: How many looks in a row must miss the head's pulse. One that is alive has a new pulse by then.
_MISSES_MAX = 4


def keep(etcd: Etcd, host: str, seconds: int, stop: threading.Event) -> None:
    """Keeps this host's pulse and looks at the head's, until its own is lost. Call it again whenever it ends."""
    with Session(etcd, seconds, stretch_max=seconds) as session:
        etcd.put(PULSES + host, True, session.id)
        well_since, misses = time.monotonic(), 0
        while not stop.wait(_LOOK_SECONDS):
            asked = time.monotonic()
            heads, pulses = etcd.txn(then=[Get(HEAD_KEY), Get(PULSES, prefix=True)], fast=True).reads
            now, beating = time.monotonic(), {pulse.key.removeprefix(PULSES) for pulse in pulses}
            if host not in beating:
                return
            if now - asked > _PROMPT_SECONDS:
                well_since = now
            is_missed = any(
                head.value.get("has_pulse") and head.value["host"] not in beating for head in heads
            )
            misses = misses + 1 if is_missed else 0
            if misses >= _MISSES_MAX and now - well_since > seconds:
                log.warning("deposing the head of Ray, since %s is silent", heads[0].value["host"])
                etcd.revoke(heads[0].lease)
                misses = 0
