"""Ray's notices that it is draining a node, as before a preemption."""

import math
import time

from ray._private.state import state

#: How often Ray's head is asked.
POLL_SECONDS = 0.5
#: The least notice, since zero would mean none.
_SECONDS_MIN = 0.001


def draining_hosts() -> dict[str, float]:
    """For the id of each node that is being drained, the seconds that it has left. Without a deadline they are infinite.

    Ray has no public call for this. Its own libraries use the same one.
    """
    return {
        node: max(deadline_ms / 1000 - time.time(), _SECONDS_MIN) if deadline_ms else math.inf
        for node, deadline_ms in state.get_draining_nodes().items()
    }
