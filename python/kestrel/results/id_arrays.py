"""Arrays of ids, between the types that users give and the uint64 that the engine holds."""

from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kestrel.core.result_format import common_id_type, require_no_huge_ids


def as_bits(ids: Iterable[int]) -> NDArray[np.uint64]:
    """These ids, of either sign, as the engine holds them."""
    return np.array([each % 2**64 for each in ids], np.uint64)


def type_holding(*arrays: NDArray[Any]) -> str:
    """The type that a result gives the ids in all these arrays. Raises `InputError` if there is none."""
    if has_negative_ids := any(ids.dtype.kind == "i" and ids.min() < 0 for ids in arrays):
        require_no_huge_ids(any(int(ids.max()) >= 2**63 for ids in arrays))
    return common_id_type([ids.dtype.name for ids in arrays], has_negative_ids)
