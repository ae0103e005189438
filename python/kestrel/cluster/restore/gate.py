"""Holds back answers, commits and deletions while another catalog may be at work. See `restore.exclusion`."""

import contextlib
import threading
import time
from collections.abc import Iterator

from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.restore import census
from kestrel.errors import UnavailableError

_RETRY_SECONDS = 0.5


def wait(config: Config, etcd: Etcd, seconds: float, stop: threading.Event | None = None) -> None:
    """Returns once it is sure that no other catalog had begun when it was called. Raises if the time runs out.

    In a large cluster the hosts have as long as a lease, since all the others may be asking them too.
    """
    deadline, stop = time.monotonic() + max(seconds, etcd.lease_seconds_min), stop or threading.Event()
    while reason := census.doubt(config, etcd):
        if time.monotonic() > deadline or stop.wait(_RETRY_SECONDS):
            raise MayBeReplaced(reason)


def passed(config: Config, etcd: Etcd) -> Etcd:
    """`etcd`, for a command that reads. It holds whatever any catalog had acknowledged when this was called."""
    wait(config, etcd, etcd.patience)
    return etcd


@contextlib.contextmanager
def around(config: Config, etcd: Etcd) -> Iterator[None]:
    """For a command that gives up files or a job. Another catalog would not know that they are gone."""
    wait(config, etcd, etcd.patience)
    yield
    wait(config, etcd, etcd.patience)


class MayBeReplaced(UnavailableError):
    """Too few hosts answer to rule out another catalog."""
