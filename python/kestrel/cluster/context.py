"""What a node hands to the services that it hosts."""

from __future__ import annotations

import threading
from dataclasses import dataclass, field
from functools import cached_property

from kestrel import _native
from kestrel.cluster.config import Config, Node
from kestrel.cluster.etcd import Etcd, Session
from kestrel.cluster.membership import PREFIX, STORES, Membership


@dataclass
class Context:
    """One for each stay of a process in the cluster: when its lease is lost, `stop` is set."""

    config: Config
    node: Node
    etcd: Etcd
    session: Session
    #: The node's own store. None in its worker, which is another process.
    store: _native.StoreServer | None = None
    stop: threading.Event = field(default_factory=threading.Event)

    @cached_property
    def membership(self) -> Membership:
        """Opened on first use, since each watch costs etcd. Only a worker's shows the workers."""
        return Membership(self.etcd, prefix=STORES if self.store else PREFIX)

    def close(self) -> None:
        """Stops the services and gives up the lease, so that others need not wait for it to expire."""
        self.stop.set()
        if "membership" in self.__dict__:
            self.membership.close()
        self.session.close()
