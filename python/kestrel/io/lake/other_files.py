"""Judges the files of an input's folder that are not named as Parquet or as a matrix."""

import collections
import os
import re
from collections.abc import Sequence

from kestrel.errors import InputError
from kestrel.io.lake import store

#: Of the files that count if they begin as Parquet. Under any other name, Parquet may be a draft or a spare copy.
_OTHER_PARQUET_SUFFIX = re.compile(r"(\.(gz|gzip|snappy|zst|zstd|lz4|br|brotli|c\d{3}))?")
#: Of the files that are passed over if they are short text with nothing like a row.
_TEXT_SUFFIX = re.compile(r"(\.(txt|json))?")
#: Of those that are passed over unless they begin as Parquet or as a matrix.
_ROWLESS_SUFFIX = re.compile(
    r"\.(md|rst|html|pdf|png|jpe?g|svg|log|ya?ml|toml|ini|cfg|py|ipynb|sh|sql|crc|md5|sha\d+|ivecs|ibin)"
)
_LIKE_ROWS = re.compile(
    rb"""  \d\.\d[\deE+-]{0,30}[,;|\s]+-?\d+\.\d        # Two fractions in a row.
         | (^|[\[,;|\t])-?\d+[,;|\t]\ ?-?\d  # Two integers.
         | ^-?\d+\ +-?\d
         | \}\s*\n\{ | \A\s*\[\s*\{          # Records of JSON.
         | [\x00-\x08]                      # Not text at all.
    """,
    re.MULTILINE | re.VERBOSE,
)
_TEXT_BYTES_MAX = 64 << 10
#: A record that holds no other, and no list of anything but text.
_FLAT_RECORD = re.compile(rb'\{(?:[^{}\[\]]|\[(?:[\s,]|"[^"]*")*\])*\}')
#: A record in a list, or under a row's number.
_RECORD = re.compile(rb'(?:\[|"\d+"\s*:)\s*\{([^{}]*)')
#: A record of averages, as scikit-learn puts them below those of the classes.
_LABELLED_RECORD = re.compile(rb'"\w+ avg"\s*:\s*\{([^{}]*)')
#: A key, and any fraction of its number.
_NUMBER = re.compile(rb'"([^"]*)"\s*:\s*-?\d+(\.\d)?')
#: A key of JSON that holds a number, a list, or numbers by row. Statistics of a column are none of those.
_KEY_OF_VALUES = re.compile(
    rb'"([^"]*)"\s*:(?=\s*(?:\{\s*"(?!mean|min|max|std|count)[^"]*"\s*:\s*)?(?:\[|"?-?\d))'
)


def is_input(file: store.Object, inputs: Sequence[store.Object]) -> bool:
    """Whether `file` is read beside these `inputs`. Raises `InputError` if it is not, and yet might hold rows."""
    head, suffix = bytes(store.read(file, 0, _TEXT_BYTES_MAX)), os.path.splitext(file.url)[1].lower()
    if head.startswith(b"PAR1") and _OTHER_PARQUET_SUFFIX.fullmatch(suffix):
        return True
    is_short_text = _TEXT_SUFFIX.fullmatch(suffix) and file.size <= len(head)
    is_prose = (
        is_short_text and not _has_columns(head, inputs) and not _has_rows(_without_entries(head, inputs))
    )
    if not head.startswith((b"PAR1", b"\x93NUMPY")) and (
        not head or is_prose or _ROWLESS_SUFFIX.fullmatch(suffix)
    ):
        return False
    raise InputError(
        f"{file.url} may hold rows, but is not named as Parquet or a matrix; rename or convert it, "
        "begin its name with _ to leave it out, or choose files with a glob"
    )


def _has_columns(text: bytes, inputs: Sequence[store.Object]) -> bool:
    """However JSON nests a table of the same rows, it has values under the names of their columns."""
    keys = {key.decode(errors="replace").casefold() for key in _KEY_OF_VALUES.findall(text)}
    columns = _columns(inputs) if keys else set()
    return len(columns & keys) >= (1 if len(columns) == 1 else 2)


def _without_entries(text: bytes, inputs: Sequence[store.Object]) -> bytes:
    """A record that names one of the inputs is an entry of their manifest, and its numbers describe that file."""
    names = {os.fsencode(os.path.basename(each.url)) for each in inputs} if b"{" in text else set()
    return _FLAT_RECORD.sub(lambda found: found[0] * names.isdisjoint(re.split(rb'["/\\]', found[0])), text)


def _has_rows(text: bytes) -> bool:
    """JSON with other names than the columns' has rows of several numbers, of which one is a fraction."""
    by_row = collections.defaultdict(list)
    for key, fraction in _NUMBER.findall(text):
        if key.isdigit():
            by_row[key].append(fraction)
    # Where records of averages have the same fields, as in a report on classes 0 and 1, the numbers are labels.
    labelled = [dict(_NUMBER.findall(each)).keys() for each in _LABELLED_RECORD.findall(text)]
    numbered = (dict(_NUMBER.findall(each)) for each in _RECORD.findall(text))
    records = [list(fields.values()) for fields in numbered if fields.keys() not in labelled]
    return bool(_LIKE_ROWS.search(text)) or any(
        len(row) > 1 and any(row) for row in [*records, *by_row.values()]
    )


def _columns(inputs: Sequence[store.Object]) -> set[str]:
    """Those of the first input, if that is Parquet."""
    if not inputs or store.read(inputs[0], 0, 4) != b"PAR1":
        return set()
    import pyarrow as pa
    import pyarrow.parquet as pq

    try:
        return {name.casefold() for name in pq.read_schema(store.Reader(inputs[0])).names}
    except (pa.ArrowException, OSError):  # Its reader words the damage.
        return set()
