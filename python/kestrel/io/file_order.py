"""Finds files whose order would number their rows otherwise than the numbers in their names suggest."""

import itertools
import re
from collections.abc import Iterable
from typing import Literal, NamedTuple

from kestrel.errors import InputError

#: Which order of files is taken as the user's choice. A Python list that names each file is one. The arguments of a
#: command are none, since a shell sorts what a glob matches by name. With `--as-listed`, any is.
Trust = Literal["none", "list", "any"]

#: A UUID or a hash is one word, since its digits count nothing. So is a number, and any other character.
_WORD = re.compile(
    r"""  [0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}
        | (?<![0-9a-z]) (?=[0-9]*[a-f]) [0-9a-f]{16,}
        | [0-9]+
        | .
    """,
    re.VERBOSE | re.IGNORECASE | re.DOTALL,
)


class TableFile(str):
    """The path of a copy of a table's file. A table gives its files no order, so their names suggest none."""

    __slots__ = ()


class Inversion(NamedTuple):
    """Two files, of which the earlier has the longer and greater number, as `part_10` before `part_2`."""

    first: str
    second: str

    def refusal(self) -> InputError:
        """The error for an input whose rows are known only by their numbers."""
        return InputError(
            f"rows are numbered across the files, and {self.first} comes before {self.second}; name the files "
            "in the order that you mean (as part_{0..11}.npy does, or a list in Python), pad their numbers with "
            "zeros, or accept this order with --as-listed"
        )


def find_inversion(files: Iterable[str], trust: Trust, is_each_named: bool) -> Inversion | None:
    """Returns the first place at which sorting by name may have put a greater number before a smaller one."""
    if trust == "any" or (trust == "list" and is_each_named):
        return None
    paths = [file for file in files if not isinstance(file, TableFile)]
    for before, second in itertools.pairwise(paths):
        if _is_inverted(before, second):
            return Inversion(next(first for first in paths if _is_inverted(first, second)), second)
    return None


def _is_inverted(first: str, second: str) -> bool:
    pairs = zip(_WORD.findall(first), _WORD.findall(second), strict=False)
    one, other = next((pair for pair in pairs if pair[0] != pair[1]), ("", ""))
    return one.isdecimal() and other.isdecimal() and len(one) > len(other) and int(one) > int(other)
