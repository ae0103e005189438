"""The bar that a long call from Python shows, in a terminal or a notebook."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

_FORMAT = "{desc} {percentage:3.0f}%|{bar}| {elapsed}<{remaining}"


@contextlib.contextmanager
def _bar(title: str) -> Iterator[Any]:
    from tqdm.auto import tqdm

    with tqdm(desc=title, total=100, bar_format=_FORMAT) as bar:
        yield bar
        _move(bar, 100)


def _move(bar: Any, percent: float) -> None:
    """Threads may report out of order, and the bar never goes back."""
    with bar.get_lock():
        bar.update(max(0, int(percent) - bar.n))


@contextlib.contextmanager
def of_search(is_shown: bool) -> Iterator[Callable[[int], None] | None]:
    """Yields a function that takes the percentage done, or None if nothing is to be shown."""
    if not is_shown:
        yield None
        return
    with _bar("search") as bar:
        yield lambda percent: _move(bar, percent)


@contextlib.contextmanager
def of_job(is_shown: bool) -> Iterator[Callable[[dict[str, Any]], None]]:
    """Yields an observer for `local.run_job`. The bar names each stage, and begins again with it."""
    if not is_shown:
        yield lambda event: None
        return
    percents: dict[int, int] = {}
    task_count = 1

    def observe(event: dict[str, Any]) -> None:
        nonlocal task_count
        match event:
            case {"progress": {"stage": stage, "done": 0, "tasks": tasks}}:
                task_count = max(tasks, 1)
                percents.clear()
                bar.set_description_str(stage, refresh=False)
                bar.reset()
            case {"progress": {"done": done}}:
                _move(bar, 100 * done / task_count)
            case {"searched": {"task": task, "percent": percent}}:
                percents[task] = percent
                _move(bar, sum(percents.values()) / task_count)

    with _bar("read") as bar:
        yield observe
