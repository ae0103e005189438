"""The check that each key and kept value of a result is the one beside that row's vector in the input.

Each side is reduced to a salted sum, for each column, of a hash of every row's id and value. So nothing is joined
unless the sums differ, and no code is shared with the join that wrote the result.
"""

import secrets
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from kestrel.core.parallel import in_parallel
from kestrel.errors import WrongResultError
from kestrel.verify.links import scratch, sort_by_id
from kestrel.verify.scans import THREADS, Piece, mix


def check_kept(inputs: Sequence[Piece], results: Sequence[Piece], names: Sequence[str]) -> None:
    """Raises `WrongResultError` unless the two agree in every row. Their batches hold the ids, and then the
    columns that a result calls `names`. `check` must have passed: it shows that the ids are the same."""
    salt = secrets.randbits(64)

    def hashed(piece: Piece) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        for batch in piece.batches():
            ids = batch.column(0).cast(pa.uint64()).to_numpy()
            by_row = mix(ids ^ np.uint64(salt))
            yield ids, np.array([mix(_hashes(column, salt) ^ by_row) for column in batch.columns[1:]])

    def total(piece: Piece) -> np.ndarray:
        return sum((hashes.sum(axis=1) for _, hashes in hashed(piece)), np.zeros(len(names), np.uint64))

    def by_id(pieces: Sequence[Piece], column: int) -> tuple[np.ndarray, np.ndarray]:
        count, start = sum(piece.rows for piece in pieces), 0
        ids, values = scratch(count, np.uint64), scratch(count, np.uint64)
        for some, hashes in (part for piece in pieces for part in hashed(piece)):
            ids[start : start + len(some)], values[start : start + len(some)] = some, hashes[column]
            start += len(some)
        return sort_by_id(ids, values)

    sides = [[piece for piece in pieces if piece.rows] for pieces in (inputs, results)]
    given, answered = (sum(in_parallel(total, pieces, THREADS)) for pieces in sides)
    for column in np.flatnonzero(given != answered):
        (ids, given), (_, answered) = (by_id(pieces, column) for pieces in sides)
        is_wrong = given != answered
        raise WrongResultError(
            f"column {names[column]!r} of id {ids[is_wrong.argmax()]} is not what the input has beside that vector "
            f"({np.count_nonzero(is_wrong):,} of {len(ids):,} rows differ)"
        )


def _hashes(values: pa.Array, salt: int) -> np.ndarray:
    """A uint64 for each value, of any type that Parquet holds. How the array encodes it makes no difference.

    Its type does, since the same bits are another time in another unit, or another number without a sign."""
    kind = values.type
    if isinstance(kind, pa.BaseExtensionType):
        return _hashes(values.storage, salt)
    if pa.types.is_dictionary(kind):
        return _hashes(values.dictionary_decode(), salt)
    if values.null_count == len(values):
        return np.zeros(len(values), np.uint64)
    if pa.types.is_map(kind):
        return _hashes(values.cast(pa.list_(kind.field(0))), salt)
    if pa.types.is_struct(kind):
        hashes = np.full(len(values), salt, np.uint64)
        for member in values.flatten():
            hashes = mix(hashes + _hashes(member, salt))
    elif pa.types.is_nested(kind):
        lengths = pc.list_value_length(values).fill_null(0).to_numpy().astype(np.int64)
        ends = lengths.cumsum()
        places = (np.arange(ends[-1]) - np.repeat(ends - lengths, lengths)).astype(np.uint64)
        items = mix(_hashes(values.flatten(), salt) + mix(places ^ np.uint64(salt)))
        sums = np.concatenate([np.zeros(1, np.uint64), items.cumsum()])
        hashes = sums[ends] - sums[ends - lengths]
    elif pa.types.is_boolean(kind):
        hashes = values.fill_null(False).to_numpy(zero_copy_only=False).astype(np.uint64)
    elif pa.types.is_primitive(kind) and kind.bit_width <= 64:
        bits = np.frombuffer(values.buffers()[1], f"u{kind.byte_width}", values.offset + len(values))
        hashes = bits[values.offset :].astype(np.uint64)
    else:
        # A decimal goes as text, which has its scale, and is the same in any width.
        raw = values.cast(pa.string()) if pa.types.is_decimal(kind) else values
        texts = raw.cast(pa.large_binary()).fill_null(b"").to_pylist()
        hashes = np.array([xxhash.xxh3_64_intdigest(text, salt) for text in texts], np.uint64)
    # A null hashes to zero, which is what one value in 2^64 does, and the salt chooses which.
    salted = mix(hashes ^ np.uint64(xxhash.xxh3_64_intdigest(_meaning(kind).encode(), salt)))
    return salted * values.is_valid().to_numpy(zero_copy_only=False)


def _meaning(kind: pa.DataType) -> str:
    """What a type says of its values, without what it says of their encoding or of their members' types."""
    if pa.types.is_struct(kind):
        return repr([member.name for member in kind])
    if pa.types.is_nested(kind):
        return "list"
    if pa.types.is_decimal(kind):
        return "decimal"
    if pa.types.is_timestamp(kind):  # Parquet holds an instant in UTC, whatever zone it came in.
        return f"{'instant' if kind.tz else 'local time'} in {kind.unit}"
    if kind in (pa.string(), pa.large_string(), pa.string_view()):
        return "text"
    return str(kind) if pa.types.is_primitive(kind) else "bytes"
