"""Outlasts a spell in which a large cluster's nodes have lost their leases to a slow etcd, and are joining again.

The stores of such nodes answer that they do not serve, and those of lost hosts do not answer. So a few stores tell the
two cases apart, and a busy etcd is asked nothing. See journal/designs/ingests-at-once.md.
"""

import random
import time
from collections.abc import Callable
from typing import TypeVar

from kestrel import _native
from kestrel.cluster.config import Config, Node
from kestrel.core.parallel import in_parallel
from kestrel.errors import UnavailableError

Answer = TypeVar("Answer")

_NODES_ASKED = 12
_ANSWER_SECONDS = 2.0
#: The spell lasts while more than this share of the stores that answer do not serve.
_REJOINING_SHARE = 0.25
#: The pause between two looks is random within these, so that the clients which wait together go on apart.
_PAUSE_SECONDS = 1.0, 5.0


class Rejoining:
    """One upload's patience with such spells. It grows with the cluster, and a small one has none."""

    def __init__(self, config: Config, client: _native.StoreClient, folder: str) -> None:
        self._client, self._folder = client.impatient(timeout=_ANSWER_SECONDS), folder
        self._asked = random.sample(list(config.nodes.values()), min(_NODES_ASKED, len(config.nodes)))
        self._seconds_left = config.settings.stall_seconds * (config.period_scale - 1)

    def wait(self) -> bool:
        """Returns once no spell is on, or the patience is used up, and says whether there was one."""
        deadline, has_waited = time.monotonic() + self._seconds_left, False
        while time.monotonic() < deadline and self._is_on():
            time.sleep(random.uniform(*_PAUSE_SECONDS))
            self._seconds_left, has_waited = deadline - time.monotonic(), True
        return has_waited

    def outlast(self, step: Callable[[], Answer]) -> Answer:
        """Repeats a step that a spell has made fail. It gets one more try in any case, since a spell may just have ended."""
        has_spare_try = True
        while True:
            try:
                return step()
            except UnavailableError as error:
                # The subclasses tell of etcd, whose client has a patience of its own.
                if type(error) is not UnavailableError or self._seconds_left <= 0:
                    raise
                if not self.wait():
                    if not has_spare_try:
                        raise
                    has_spare_try = False

    def _is_on(self) -> bool:
        answers = [each for each in in_parallel(self._serves, self._asked, _NODES_ASKED) if each is not None]
        return answers.count(False) > _REJOINING_SHARE * len(answers)

    def _serves(self, node: Node) -> bool | None:
        """None if its store gives no answer."""
        try:
            self._client.list((node.name, node.endpoint), self._folder)
        except _native.StoreError as error:
            return False if error.kind == "not-serving" else None
        return True
