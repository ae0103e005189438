"""The handles of the nodes' actors, for a process that is connected to Ray."""

from __future__ import annotations

import contextlib
import os

import ray
from ray.actor import ActorHandle

from kestrel import _native
from kestrel.cluster.membership import Membership
from kestrel.runtime.member import Member


class Workers:
    """Finds each member's actor by name, and remembers it, since every look-up is a call to Ray's head."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._handles: dict[str, ActorHandle] = {}

    def current(self) -> dict[str, tuple[Member, ActorHandle]]:
        """Every node that can take a task now, and so runs this release. Asks Ray only about actors that are new."""
        members = self._membership.members().values()
        # This very worker may not have said so: its joining is the code of Ray's head, which may be older.
        staffed = [
            m
            for m in members
            if m.worker and (m.task_format == _native.TASK_FORMAT or m.worker_pid == os.getpid())
        ]
        known, self._handles = self._handles, {}
        for member in staffed:
            with contextlib.suppress(ValueError):  # It has died, and its key is about to go.
                self._handles[member.worker] = known.get(member.worker) or ray.get_actor(member.worker)
        return {m.name: (m, self._handles[m.worker]) for m in staffed if m.worker in self._handles}
