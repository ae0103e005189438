"""Joins a pass's answers as they come, for passes whose answers would not fit in memory together.

Each file answers with its own contenders, though only the best of all files are wanted.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeVar

Function = TypeVar("Function", bound=Callable[..., Any])

#: By function, what makes one answer of several. It is called with a list of them, and with the function's arguments.
#: A `Spread` may give such a function's answers in any order, and already joined.
JOINS: dict[Callable[..., Any], Callable[..., Any]] = {}
#: A join copies all that it keeps, so it waits for this many answers.
_HELD_MAX = 32


def joined_by(join: Callable[..., Any]) -> Callable[[Function], Function]:
    """Enters a function in `JOINS`."""

    def register(function: Function) -> Function:
        JOINS[function] = join
        return function

    return register


class Fold:
    """The answers of one pass so far."""

    def __init__(self, function: Callable[..., Any], arguments: Sequence[Any]) -> None:
        self._join, self._arguments = JOINS[function], arguments
        self._held: list[Any] = []

    def add(self, answer: Any) -> None:
        """Takes in the answer for some pieces. No piece may be answered for twice."""
        self._held.append(answer)
        if len(self._held) >= _HELD_MAX:
            self._held = [self.joined()]

    def joined(self) -> Any:
        """One answer for all. There must have been at least one."""
        return self._join(self._held, *self._arguments)


def folded(
    spread: Callable[..., Iterable[Any]], function: Callable[..., Any], pieces: Sequence[Any], *arguments: Any
) -> Any:
    """The one answer of `function` for all of `pieces`."""
    fold = Fold(function, arguments)
    for answer in spread(function, pieces, *arguments):
        fold.add(answer)
    return fold.joined()
