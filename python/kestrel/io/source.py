"""An opened input: its points, and the columns to keep beside them."""

import os
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, NamedTuple

from kestrel._native import Input
from kestrel.errors import InputError
from kestrel.io import columns, file_order
from kestrel.io.lake import conversion, listing, store
from kestrel.io.lake.contents import Contents

if TYPE_CHECKING:
    import numpy as np

    from kestrel.io.kept import KeptColumns


class Reading(NamedTuple):
    """How files become points, wherever they are read. All fields but the last are the options of the same names."""

    id_column: str = "id"
    vector_column: str = "vector"
    round_float64: bool = False
    metric: str = "euclidean"
    trusted_order: file_order.Trust = "list"

    @classmethod
    def of(cls, id_column, vector_column, round_float64: bool, metric: str) -> "Reading":
        """From the keywords of `kestrel.knn`."""
        id_column = columns.NO_IDS if id_column is None else str(id_column)
        return cls(id_column, ",".join(columns.named(vector_column)), round_float64, metric)

    def column_option(self) -> str:
        """An option that names a column, if any does."""
        if self.id_column not in ("id", columns.NO_IDS):
            return "id_column"
        return "vector_column" if self.vector_column != "vector" else ""


class Source(NamedTuple):
    """An opened input. `kept` is None if it has no columns to keep."""

    points: Input
    kept: "KeptColumns | None" = None
    #: Whether it is a table without integer ids, whose rows were numbered from 0 in their place.
    is_numbered: bool = False
    #: Tells whether earlier releases overlooked its ids or its key, and numbered the rows. They did so for the index
    #: of a pandas series, and for a column such as `ID`.
    was_numbered: Callable[[], bool] = lambda: False
    #: The name of each coordinate. Empty for a matrix or a column of lists.
    features: tuple[str, ...] = ()
    #: Opens it again, with these features in this order.
    with_features: "Callable[[tuple[str, ...]], Source] | None" = None
    #: The number from which its rows are numbered, if they are.
    first_id: int = 0
    #: Gives its vectors, if they are in memory.
    matrix: "Callable[[], np.ndarray] | None" = None
    #: An option that names columns, if it is a matrix and so has none.
    unused_option: str = ""
    #: Whether it is a matrix that was given neither ids nor a first id, so that its ids are 0, 1, 2 and so on.
    has_default_ids: bool = False
    #: Its features that only count its rows, unless the user chose them. See `columns.counters`.
    counters: tuple[str, ...] = ()

    def matched_to(self, features: Sequence[str], knower: str, owner: str) -> "Source":
        """The same input, with its features in the order that `knower` has. See `columns.in_order_of`.

        Only a `knower` that has such a feature shows that a counter is one.
        """
        columns.refuse_counters(() if features else self.counters)
        ordered = columns.in_order_of(features, self.features, knower, owner)
        return self if ordered == self.features else self.with_features(ordered)

    @property
    def remark(self) -> str | None:
        """What a user should be told of its ids."""
        return remark_on_numbering(self.kept) if self.is_numbered else None


def refuse_unused_option(*sources) -> None:
    """Raises `InputError` if columns were named, and none of these inputs has any."""
    if all(options := [source.unused_option for source in sources if source]):
        raise InputError(
            f"{options[0]} is given, but a matrix has no names for its columns; leave it out, or give a table"
        )


def remark_on_numbering(kept: "KeptColumns | None") -> str:
    """What a user is told of a table whose rows are numbered."""
    key = f"; its key is kept as {kept.key}" if kept and kept.key else ""
    return f"the input has no integer ids, so its rows are numbered{key}"


def keeps_any(keep: Sequence[str], id_column: str) -> bool:
    """Whether `keep` asks for more than the `id` that a result has anyway."""
    return any(name != "id" or id_column != "id" for name in keep)


def open_files(
    paths: Sequence[str | os.PathLike], reading: Reading, keep: Sequence[str] = (), first_id: int = 0
) -> Source:
    """Opens local files and folders. It loads Arrow only if there are columns to keep, or no integer ids."""

    copies = [path for path in paths if isinstance(path, conversion.ConvertedFile)]

    def check_more() -> None:
        listing.refuse_added(files, listing.local_files(paths))
        contents.require_unchanged()
        for check in {copy.require_unchanged for copy in copies}:
            check()

    for copy in copies:
        if fault := copy.fault or (not reading.round_float64 and copy.rounding):
            raise InputError(fault)
    files = listing.local_files(paths)
    # The engine words what is wrong with a file that cannot be read.
    contents = Contents(filter(None, (store.head(file) for file in files if os.access(file, os.R_OK))))
    id_column, vector_column, round_float64, metric, trusted_order = reading
    if vector_column == "vector":
        vector_column = conversion.vector_column_of(paths, vector_column)
    points = Input.open(
        files, id_column, vector_column, round_float64, first_id, metric, check_more, contents.blocks
    )
    with_rows = _files_with_rows(points, files)
    names = [name for name, _ in with_rows]
    inversion = file_order.find_inversion(names, trusted_order, len(files) == len(paths))
    if inversion and ((points.is_numbered and not points.has_key) or any(map(_is_matrix, names))):
        raise inversion.refusal()
    kept, is_numbered = None, points.is_numbered and not first_id
    if points.has_key or keeps_any(keep, id_column):
        from kestrel.io.kept import KeptColumns

        kept = KeptColumns.of_files(points, with_rows, contents, id_column, keep)
    if is_numbered and not points.has_key and _numbers_are_ids(with_rows, contents, id_column):
        is_numbered = False
    features = tuple(vector_column.split(","))
    table = next((name for name in names if not _is_matrix(name)), None)
    if (
        not table
        or len(features) != points.dim
        or (points.dim == 1 and _has_lists(table, contents, vector_column))
    ):
        features = ()

    def was_numbered() -> bool:
        # They refused any other name that a file lacked, and files that differed in their ids.
        if id_column != "id" or (points.is_numbered and not points.has_key):
            return False
        return table is not None and _rows(table, contents).spelling("id") != "id"

    def with_features(ordered: tuple[str, ...]) -> Source:
        return open_files(paths, reading._replace(vector_column=",".join(ordered)), keep, first_id)

    # Where an earlier release overlooked the ids, an ingest needs the number to recognise that batch.
    if first_id and not (points.is_numbered or any(map(_is_matrix, names)) or was_numbered()):
        raise InputError("--first-id numbers rows, but these have ids; leave it out, or add --id-column none")
    unused = "" if table else reading.column_option()
    return Source(
        points,
        kept,
        is_numbered,
        was_numbered,
        features,
        with_features,
        first_id,
        None,
        unused,
        not (table or first_id),
        tuple(dict.fromkeys(name for copy in copies for name in copy.counters)),
    )


def _is_matrix(path: str) -> bool:
    return bool((found := store.head(path)) and listing.matrix_suffix(found))


def _has_lists(path: str, contents: Contents, name: str) -> bool:
    rows = _rows(path, contents)
    kind = rows.types[rows.spelling(name)]
    return getattr(kind, "storage_type", kind).num_fields > 0


def _rows(path: str, contents: Contents):
    from kestrel.io.lake.pinning import ParquetRows, PinnedFile

    found = store.head(path) or store.Object(path, 0, "")
    return ParquetRows(PinnedFile(found).checked_by(contents))


def _files_with_rows(points: Input, files: list[str]) -> list[tuple[str, int]]:
    """`Input.files` under their true names. The engine words a name that is not UTF-8 with stand-ins."""
    names = {}
    for file in files:
        if (first := names.setdefault(os.fsencode(file).decode(errors="replace"), file)) != file:
            raise InputError(f"{first!r} and {file!r} differ only in bytes that are not UTF-8; rename one")
    return [(names[name], first_id) for name, first_id in points.files()]


def _numbers_are_ids(with_rows: list[tuple[str, int]], contents: Contents, id_column: str) -> bool:
    """See `ParquetRows.has_index_of_ids`."""
    tables = [(path, first_id) for path, first_id in with_rows if not _is_matrix(path)]
    indexed = [_rows(path, contents).has_index_of_ids(id_column, first_id) for path, first_id in tables]
    return all(indexed)
