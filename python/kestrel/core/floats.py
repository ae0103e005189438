"""Keeps a caller's floating-point state, such as the flushing of subnormals to zero, out of Kestrel's arithmetic."""

import functools
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from kestrel import _native

Arguments = ParamSpec("Arguments")
Answer = TypeVar("Answer")


def with_default_floats(function: Callable[Arguments, Answer]) -> Callable[Arguments, Answer]:
    """For every way into Kestrel that computes. Threads that it starts inherit the default, and the caller keeps its own.

    It adds one frame, which a warning's `stacklevel` must count.
    """

    @functools.wraps(function)
    def call(*arguments: Arguments.args, **keywords: Arguments.kwargs) -> Answer:
        callers = _native.DefaultFloats()
        try:
            return function(*arguments, **keywords)
        finally:
            callers.restore()

    return call
