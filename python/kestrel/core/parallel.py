"""Threads for moving files, with a bound on how many are in memory."""

import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Answer = TypeVar("Answer")

#: Even one core needs a few files in flight, to overlap the disks and the network.
FILES_AT_ONCE = min(12, 2 + 2 * (os.cpu_count() or 1))


def in_parallel(
    work: Callable[[Item], Answer], items: Iterable[Item], width: int = FILES_AT_ONCE
) -> Iterator[Answer]:
    """Like `map`, with at most `width` items begun and not yet handed over."""
    with ThreadPoolExecutor(width) as pool:
        begun = deque()
        for item in items:
            if len(begun) == width:
                yield begun.popleft().result()
            begun.append(pool.submit(work, item))
        while begun:
            yield begun.popleft().result()
