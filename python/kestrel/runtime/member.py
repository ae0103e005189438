"""How the nodes of a job are known to its driver, and to each other."""

from typing import NamedTuple

#: Every certificate carries this name beside its addresses, so a client may always ask for it.
SERVER_NAME = "kestrel"


class Member(NamedTuple):
    """A node that is serving: where its store listens, and which actor is its worker."""

    name: str
    host: str
    #: Its Flight service, as address:port.
    endpoint: str
    pid: int
    dir: str
    cores: int
    memory: int
    #: The path of the cluster file on its host.
    config: str
    #: The revision at which it joined, which changes each time that it comes back.
    incarnation: int
    #: The name of its warm actor in Ray, never used twice. Empty while it has none.
    worker: str
    worker_pid: int

    @property
    def peer(self) -> tuple[str, str]:
        """As the store's client names it."""
        return self.name, self.endpoint
