"""Negative ids. The checks hold every id as uint64, in two's complement, so only their order and their names differ."""

import contextlib
import re
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.errors import WrongResultError


def flipped(ids: NDArray[np.uint64], is_signed: bool) -> NDArray[np.uint64]:
    """Numbers that are in the order of these ids. Doing it again restores them."""
    return ids ^ np.uint64(2**63) if is_signed else ids


def as_bits(column: pa.Array) -> pa.Array:
    """A column of signed ids, or of lists of them, as uint64. Any other is left for the checks to judge."""
    is_list = hasattr(column.type, "value_field")
    kind = column.type.value_type if is_list else column.type
    if not pa.types.is_signed_integer(kind.value_type if pa.types.is_dictionary(kind) else kind):
        return column
    return column.cast(pa.large_list(pa.uint64()) if is_list else pa.uint64(), safe=False)


@contextlib.contextmanager
def naming_ids(is_signed: bool) -> Iterator[None]:
    """Has a failed check name ids as their owner knows them. No count or distance in its message is as long as those."""

    def signed(number: re.Match[str]) -> str:
        return str(int(number[0]) - 2**64) if 2**63 <= int(number[0]) < 2**64 else number[0]

    try:
        yield
    except WrongResultError as fault:
        if is_signed:
            raise WrongResultError(re.sub(r"(?<= )\d{19,20}\b", signed, str(fault))) from None
        raise
