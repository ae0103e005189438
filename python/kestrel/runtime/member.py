"""How the nodes of a job are known to its driver, and to each other."""

from typing import NamedTuple

#: Every certificate carries this name beside its addresses, so a client may always ask for it.
SERVER_NAME = "kestrel"
#: How the name of each receipt in a job's folder begins.
RECEIPT_PREFIX = "receipt-"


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
    #: Empty in a cluster that names no racks.
    rack: str = ""
    copyset: str = ""
    #: The hosts, and the racks among them, that its cluster file asks to hold each durable file.
    copies: int = 2
    copy_racks: int = 1
    #: Once it has given notice, for how long it stays at most. For a job, a drained node's notice is infinite.
    notice_seconds: float = 0.0
    #: The cores of its machine that no node has been given.
    spare_cores: int = 0

    @property
    def location(self) -> tuple[str, str, str]:
        """As the rule of where copies go names it."""
        return self.host, self.rack, self.copyset

    @property
    def peer(self) -> tuple[str, str]:
        """As the store's client names it."""
        return self.name, self.endpoint
