"""The handles of the nodes' actors, for a process that is connected to Ray."""

from __future__ import annotations

import contextlib

import ray
from ray.actor import ActorHandle

from kestrel.cluster.membership import Membership
from kestrel.runtime.member import Member


class Workers:
    """Finds each member's actor by name, and remembers it, since every look-up is a call to Ray's head."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._handles: dict[str, ActorHandle] = {}

    def current(self) -> dict[str, tuple[Member, ActorHandle]]:
        """Every node that can take a task now. Asks Ray only about actors that are new."""
        staffed = [member for member in self._membership.members().values() if member.worker]
        known, self._handles = self._handles, {}
        for member in staffed:
            with contextlib.suppress(ValueError):  # It has died, and its key is about to go.
                self._handles[member.worker] = known.get(member.worker) or ray.get_actor(member.worker)
        return {m.name: (m, self._handles[m.worker]) for m in staffed if m.worker in self._handles}
