"""Checks a folder of results against input files, in this process."""

import dataclasses
import json
import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.audit.check import Effort, Verdict, check, spread_on_threads
from kestrel.audit.links import check_links
from kestrel.audit.scans import RESULT_COLUMNS, SCORE_COLUMN, Claims, Piece
from kestrel.errors import InputError, NotFoundError, WrongResultError
from kestrel.s3 import SUFFIXES

_PIECE_ROWS = 1 << 18


@dataclass(frozen=True)
class _RowGroups:
    path: Path
    groups: list[int]
    columns: Sequence[str]
    rows: int
    #: Of the first column.
    id_type: pa.DataType

    def batches(self) -> Iterator[pa.RecordBatch]:
        with pq.ParquetFile(self.path) as file:
            for batch in file.iter_batches(row_groups=self.groups, columns=self.columns, use_threads=False):
                yield batch.select(self.columns)


@dataclass(frozen=True)
class _MatrixRows:
    matrix: np.ndarray
    first_id: int
    #: Row numbers came in no type.
    id_type = None

    @property
    def rows(self) -> int:
        return len(self.matrix)

    def batches(self) -> Iterator[pa.RecordBatch]:
        values = np.ascontiguousarray(self.matrix, np.float32).reshape(-1)
        vectors = pa.FixedSizeListArray.from_arrays(values, self.matrix.shape[1])
        ids = np.arange(self.first_id, self.first_id + self.rows, dtype=np.uint64)
        yield pa.record_batch({"id": ids, "vector": vectors})


def check_folder(
    inputs: Sequence[str | os.PathLike],
    out: str | os.PathLike,
    k: int | None,
    effort: Effort,
    columns: Sequence[str] = ("id", "vector"),
    quick: bool = False,
) -> Verdict:
    """Without `k`, the lists' own length is taken for it, unless `out` has a report.

    Only a report says what the digest is and how scores were computed, so without one neither is checked.
    `quick` leaves out `check_links`.
    """
    results, report = _pieces([out], RESULT_COLUMNS, SCORE_COLUMN), Path(out, "_report.json")
    if report.exists():
        claims = Claims.of(json.loads(report.read_text()))
    else:
        claims = Claims(
            next((len(batch["neighbors"][0]) for piece in results for batch in piece.batches()), 0)
        )
    claims = claims if k is None else dataclasses.replace(claims, k=k)
    points = _pieces(inputs, list(columns))
    _check_id_types(points, results)
    verdict = check(points, results, claims, effort, spread_on_threads)
    if not quick:
        check_links(results, verdict.k, verdict.scoring)
    return verdict


def _check_id_types(points: list[Piece], results: list[Piece]) -> None:
    given, answered = ({piece.id_type for piece in pieces if piece.rows} for pieces in (points, results))
    if len(given) == 1 and None not in given and (others := answered - given):
        raise WrongResultError(f"the ids are {given.pop()} in the input, but {others.pop()} in the result")


def _pieces(paths: Sequence[str | os.PathLike], columns: list[str], *optional: str) -> list[Piece]:
    pieces, rows = [], 0
    for path in (file for given in paths for file in _files(Path(given))):
        with open(path, "rb") as file:
            is_npy = file.read(6) == b"\x93NUMPY"
        try:
            found = list(_matrix_pieces(path, rows) if is_npy else _parquet_pieces(path, columns, optional))
        except (pa.ArrowException, ValueError) as error:
            raise InputError(f"cannot read {path}: {error}") from None
        pieces += found
        rows += sum(piece.rows for piece in found)
    return pieces


def _files(path: Path) -> Iterator[Path]:
    if not path.exists():
        raise NotFoundError(f"{path} does not exist; check the path")
    if not path.is_dir():
        yield path
        return
    for child in sorted(path.iterdir()):
        if child.name[0] not in "._" and (child.is_dir() or child.suffix.lower() in SUFFIXES):
            yield from _files(child)


def _matrix_pieces(path: Path, first_id: int) -> Iterator[Piece]:
    matrix = np.load(path, mmap_mode="r")
    for start in range(0, len(matrix), _PIECE_ROWS):
        yield _MatrixRows(matrix[start : start + _PIECE_ROWS], first_id + start)


def _parquet_pieces(path: Path, columns: list[str], optional: Sequence[str]) -> Iterator[Piece]:
    with pq.ParquetFile(path) as file:
        if absent := [name for name in columns if name not in file.schema_arrow.names]:
            raise ValueError(f"it has no column {absent[0]!r}")
        columns = columns + [name for name in optional if name in file.schema_arrow.names]
        id_type = file.schema_arrow.field(columns[0]).type
        if pa.types.is_dictionary(id_type):
            id_type = id_type.value_type
        sizes = [file.metadata.row_group(group).num_rows for group in range(file.num_row_groups)]
    groups, rows = [], 0
    for group, size in enumerate(sizes):
        groups, rows = [*groups, group], rows + size
        if rows >= _PIECE_ROWS or group == len(sizes) - 1:
            yield _RowGroups(path, groups, columns, rows, id_type)
            groups, rows = [], 0
