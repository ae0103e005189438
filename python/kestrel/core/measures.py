"""How the measures behind the default score are rounded before they are ranked."""

import numpy as np
from numpy.typing import NDArray

#: The leading 16 bits of a measure are its bin, and are less than this.
BIN_COUNT = 3 << 14


def measure_bits(values: NDArray[np.float64]) -> NDArray[np.uint32]:
    """The bits of each value as a float32, whose exponent carries into the sign bit where float32 would overflow."""
    with np.errstate(over="ignore"):
        rounded = np.where(values > 0, values, 0).astype(np.float32)
        bits, is_beyond = rounded.view(np.uint32), np.isinf(rounded)
        bits[is_beyond] = np.ldexp(values[is_beyond], -128).astype(np.float32).view(np.uint32) + (128 << 23)
    return bits
