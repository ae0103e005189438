"""The forms in which other libraries hold vectors, as plain matrices and lists."""

from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from kestrel.core import units
from kestrel.core.system import usable_memory
from kestrel.errors import InputError

if TYPE_CHECKING:
    import pyarrow as pa

_DIM_MAX = 4096
#: A sparse matrix is made dense if that takes at most this share of the memory. The search needs several times as much.
_DENSE_SHARE_MAX = 1 / 8
#: The fields of Spark ML's `VectorUDT`.
_SPARK_FIELDS = ["type", "size", "indices", "values"]


def dense(points: Any) -> NDArray[Any]:
    """A sparse matrix of SciPy's with its zeros written out. Raises `InputError` first if that is too large."""
    size, room = np.prod(points.shape) * points.dtype.itemsize, int(_DENSE_SHARE_MAX * usable_memory())
    if points.shape[-1] > _DIM_MAX or size > room:
        raise InputError(
            f"the input is a sparse matrix of shape {points.shape}, and is made dense only up to {_DIM_MAX:,} "
            f"columns and {units.format_bytes(room)}; reduce it first, as with TruncatedSVD"
        )
    return points.toarray()


def as_lists(column: "pa.Array | pa.ChunkedArray") -> "pa.Array | pa.ChunkedArray":
    """A column of any library's tensors, or of Spark ML's dense vectors, as one of lists. Any other is only decoded."""
    import pyarrow as pa
    import pyarrow.compute as pc

    from kestrel.io.kept_types import decoded

    if isinstance((column := decoded(column)).type, pa.BaseExtensionType):
        if (axes := getattr(column.type, "permutation", None) or []) != sorted(axes):
            raise InputError(
                "the input has tensors with permuted axes; make them from np.ascontiguousarray of the array"
            )
        return column.cast(column.type.storage_type)
    if not pa.types.is_struct(column.type) or [field.name for field in column.type] != _SPARK_FIELDS:
        return column
    if (row := pc.index(pc.not_equal(pc.struct_field(column, "type"), 1), True).as_py()) >= 0:
        raise InputError(f"row {row} is a sparse vector of Spark ML; convert the column with vector_to_array")
    return pc.struct_field(column, "values")
