"""Has the workers write a finished job's files to the store. No row passes through the driver."""

from __future__ import annotations

import collections
import contextlib
import logging
import queue
from concurrent.futures import Future

from kestrel.errors import KestrelError
from kestrel.jobs.roster import Roster
from kestrel.lake.manifest import Output
from kestrel.ray.actor import ScratchFile

log = logging.getLogger(__name__)

#: How often the store may refuse one file, each time after the library's own retries, before the job fails.
_REFUSALS_MAX = 3
_TICK_SECONDS = 0.1


def upload_results(roster: Roster, output: Output, files: list[dict], sizes: dict[str, int]) -> dict | None:
    """Uploads those of the schedule's `files` that are not yet in `sizes`, and adds them to it.

    Returns the size of each file by its name in the store, or None if a file's holders were all lost first.
    Every try at a file writes the same bytes to the same name, so one that was given up on does no harm.
    """
    by_path = {file["path"]: file for file in files}
    rows = {output.file_name(path.split("/")[-1]): file for path, file in by_path.items() if "-rows-" in path}
    replies: queue.SimpleQueue[tuple[str, str, Future]] = queue.SimpleQueue()
    #: By file, the worker that is uploading it, and those that could not read it.
    running: dict[str, str] = {}
    unable: dict[str, set[str]] = collections.defaultdict(set)
    refusals, loads = collections.Counter(), collections.Counter()

    def start(name: str, posts: dict) -> bool:
        file = rows[name]
        holders = [node for node in file["nodes"] if node in posts and node not in unable[name]]
        if not holders:
            return False
        node = running[name] = min(holders, key=lambda node: (refusals[name, node], loads[node]))
        loads[node] += file["bytes"]
        sources = [
            each
            and ScratchFile(
                each["path"], each["checksum"], [posts[n].member.peer for n in each["nodes"] if n in posts]
            )
            for each in (file, by_path.get(file["path"].replace("-rows-", "-scores-")))
        ]
        call = posts[node].actor.upload.remote(name, *sources)
        call.future().add_done_callback(lambda reply: replies.put((name, node, reply)))
        return True

    def finish(name: str, node: str, reply: Future) -> None:
        if running.get(name) == node:
            del running[name]
        if not (error := reply.exception()):
            sizes[name] = reply.result()
            return
        log.warning("%s did not store %s: %s", node, name, error)
        if not isinstance(cause := getattr(error, "cause", None), KestrelError):
            unable[name].add(node)
            return
        refusals.update([name, (name, node)])
        if refusals[name] >= _REFUSALS_MAX and name not in sizes:
            raise cause

    # Listening keeps the failure detector at a job's pace.
    with roster.listening(lambda: None):
        while waiting := rows.keys() - sizes.keys():
            posts = {node: post for node, post in roster.posts().items() if post.actor}
            idle = [name for name in sorted(waiting) if running.get(name) not in posts]
            lost = [name for name in idle if not start(name, posts)]
            if len(lost) == len(waiting):
                return None
            with contextlib.suppress(queue.Empty):
                finish(*replies.get(timeout=_TICK_SECONDS))
    return {name: sizes[name] for name in rows}
