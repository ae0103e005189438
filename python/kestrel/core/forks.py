"""Lets a process fork while another of its threads has Kestrel import something, and refuses what no child can do.

The child has no such thread, so it would wait for ever for Python's lock on that module. Kestrel and its libraries
import much on first use, so the fork waits for the import to end. See `journal/bugs/forked-during-an-import.md`.
"""

import _thread
import functools
import gc
import os
import sys
import time
from types import FrameType

from kestrel.errors import InputError

#: A fork waits no longer than this, since the import may itself be waiting for the thread that forks.
_PATIENCE_SECONDS = 10.0
_POLL_SECONDS = 0.002
#: The functions that count as importing. The last two are those in which `tempfile` sets itself up, under a lock.
_FIRST_USES = ("_find_and_load", "_gettempdir", "_get_candidate_names")

#: The other threads that were inside Kestrel at the last fork.
_callers: set[int] = set()
#: The process that first used each library that keeps threads of its own.
_users: dict[str, int] = {}


def claim(library: str, what: str) -> None:
    """Raises `InputError` in a child whose parent has used `library`. It would wait for ever for the parent's threads."""
    if _users.setdefault(library, os.getpid()) != os.getpid():
        raise InputError(
            f"{what} cannot be reached from a process that was forked after its parent had used {library}; "
            'start it with multiprocessing.get_context("spawn")'
        )


@functools.cache
def wait_for_imports_at_forks() -> None:
    """Has every later fork wait until no other thread is in an import that Kestrel began."""
    # Hooks run last to first. These modules' hooks take locks that an import may need, so they must come after ours.
    import concurrent.futures.thread  # noqa: F401
    import logging  # noqa: F401

    os.register_at_fork(before=_wait_for_imports)


def _wait_for_imports() -> None:
    deadline = time.monotonic() + _PATIENCE_SECONDS
    while any(_threads_in_kestrel().values()) and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)


def _threads_in_kestrel() -> dict[int, bool]:
    """Each other thread that is inside Kestrel, and whether it has begun an import from there."""
    threads = {}
    frame: FrameType | None
    for thread, frame in _innermost_frames().items():
        is_importing = False
        while frame and thread != _thread.get_ident():
            is_importing |= frame.f_code.co_name in _FIRST_USES
            if _is_ours(str(frame.f_globals.get("__name__"))):
                threads[thread] = is_importing
            frame = frame.f_back
    return threads


def _innermost_frames() -> dict[int, FrameType]:
    """Python 3.11.7 may collect garbage while it has its list of threads locked for this, and then deadlocks."""
    was_collecting = gc.isenabled()
    gc.disable()
    try:
        return sys._current_frames()
    finally:
        if was_collecting:
            gc.enable()


def _is_ours(module: str) -> bool:
    return module.partition(".")[0] == "kestrel"


def _note_callers() -> None:
    global _callers
    _callers = set(_threads_in_kestrel())


def _forget_unfinished_imports() -> None:
    """Has the child begin afresh an import that outlasted the wait, or began after it, as if it had failed."""
    locks = sys.modules["_frozen_importlib"]._module_locks
    owners = {name: lock.owner for name, held in list(locks.items()) if (lock := held())}
    gone = _callers | {owner for name, owner in owners.items() if _is_ours(name)}
    for name, owner in owners.items():
        if owner in gone - {None, _thread.get_ident()}:
            del locks[name]
            if getattr(getattr(sys.modules.get(name), "__spec__", None), "_initializing", False):
                del sys.modules[name]


os.register_at_fork(before=_note_callers, after_in_child=_forget_unfinished_imports)
