"""What each pass of a verification is called, for the person who waits for it."""

from collections.abc import Callable
from typing import TypeVar

Function = TypeVar("Function", bound=Callable[..., object])

#: Is told the title of the current pass, how many of its pieces are done, and how many it has.
Show = Callable[[str, int, int], None]

TITLES: dict[Callable[..., object], str] = {}
#: The functions that take so little time for a piece that a worker had better get all its pieces at once.
LIGHT: set[Callable[..., object]] = set()


def titled(title: str, *, is_light: bool = False) -> Callable[[Function], Function]:
    """Gives a title to a function that is spread over pieces."""

    def register(function: Function) -> Function:
        TITLES[function] = title
        if is_light:
            LIGHT.add(function)
        return function

    return register


def show_nothing(_title: str, _done: int, _pieces: int) -> None:
    """The `Show` of a verification that nobody watches."""
