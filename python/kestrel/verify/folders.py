"""Checks a folder of results against input files, in this process."""

import contextlib
import dataclasses
import json
import os
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.core.options import SCORINGS
from kestrel.core.parallel import in_parallel
from kestrel.core.scratch_folder import ScratchFolder
from kestrel.errors import InputError, NotFoundError, WrongResultError
from kestrel.io import drift, file_order, kept_files, keys
from kestrel.io.columns import find, in_order_of, of_ids, of_kept, typed_as
from kestrel.io.kept import KEY_NAME, RESERVED_NAMES, is_key
from kestrel.io.kept_types import refuse_unit
from kestrel.io.lake import conversion, store
from kestrel.io.lake.listing import (
    MATRIX_SUFFIXES,
    RAW_TYPES,
    SUFFIXES,
    local_files,
    partition_values,
    read_bin_shape,
)
from kestrel.io.lake.pinning import ParquetRows, PinnedFile
from kestrel.io.source import Reading, open_files
from kestrel.io.vectors import as_lists
from kestrel.results import first_rows
from kestrel.verify.brute_force import unit_vectors
from kestrel.verify.check import Effort, Verdict, check, spread_on_threads
from kestrel.verify.groups import DEFINITION_MIN, check_groups
from kestrel.verify.kept import check_kept
from kestrel.verify.links import check_links, check_neighbors_exist
from kestrel.verify.pairs import check_pairs, check_report
from kestrel.verify.progress import Show, show_nothing
from kestrel.verify.scaled import as_scored
from kestrel.verify.scans import RESULT_COLUMNS, SCORE_COLUMNS, THREADS, Claims, Piece, item_type, vectors_of
from kestrel.verify.shuffle import LocalScratch
from kestrel.verify.signs import as_bits, naming_ids

_PARQUET_SUFFIXES = set(SUFFIXES) - set(MATRIX_SUFFIXES)
_REPORT_NAME = "_report.json"
#: Arrow cannot take rows from these.
_VIEWS = (pa.string_view(), pa.binary_view())
_PIECE_ROWS = 1 << 18
#: A batch has about this many values at most, however long its vectors are.
_BATCH_VALUES = 1 << 23
#: `np.load` is not safe for threads in Python 3.11.
_MAPPING = threading.Lock()


@contextlib.contextmanager
def _open(path: Path) -> Iterator[pq.ParquetFile]:
    """Arrow takes a name that is not UTF-8 only as bytes."""
    with pa.OSFile(os.fsencode(path)) as source:
        yield pq.ParquetFile(source)


def _schema(path: Path) -> pa.Schema:
    with _open(path) as file:
        return file.schema_arrow


@dataclass(frozen=True)
class _RowGroups:
    path: Path
    groups: list[int]
    columns: Sequence[str]
    rows: int
    #: Of the first column.
    id_type: pa.DataType | None
    #: Where rows are numbered in place of ids, the number of the first.
    first_id: int | None = None
    #: Where rows are numbered, the column that holds their key, if any does.
    key: str | None = None
    #: Whether to give signed ids, and lists of them, as their bits.
    has_bits: bool = False
    #: The ascending positions of the rows that a job left out as repeats. `rows` does not count them.
    repeats: np.ndarray | None = dataclasses.field(default=None, compare=False)

    def batches(self) -> Iterator[pa.RecordBatch]:
        stop = 0
        for batch in self._all_batches():
            if self.repeats is not None:
                start, stop = stop, stop + len(batch)
                own = self.repeats[slice(*np.searchsorted(self.repeats, [start, stop]))] - start
                columns = [keys.plain(each) if each.type in _VIEWS else each for each in batch.columns]
                batch = pa.record_batch(columns, batch.schema.names).take(
                    np.delete(np.arange(len(batch)), own)
                )
            if len(batch):
                yield batch

    def _all_batches(self) -> Iterator[pa.RecordBatch]:
        with _open(self.path) as file:
            group = file.metadata.row_group(self.groups[0])
            values = sum(group.column(leaf).num_values for leaf in range(group.num_columns))
            size = min(1 << 16, 1 + _BATCH_VALUES * (group.num_rows + 1) // (values + 1))
            start = self.first_id
            for batch in file.iter_batches(size, self.groups, self.columns, use_threads=False):
                if start is None:
                    batch = batch.select(self.columns)
                    if pa.types.is_duration(batch[0].type):
                        batch = batch.set_column(0, self.columns[0], batch[0].cast(pa.int64()))
                    if self.has_bits:
                        for at in range(2 if list(self.columns[:3]) == RESULT_COLUMNS else 1):
                            batch = batch.set_column(at, self.columns[at], as_bits(batch[at]))
                    yield batch
                else:
                    yield batch.select(self.columns).add_column(
                        0, "id", pa.array(np.arange(start, start := start + len(batch), dtype="u8"))
                    )


@dataclass(frozen=True)
class _KeptValues:
    """The ids of a piece, and then some other columns of its file."""

    piece: _RowGroups
    names: Sequence[str]
    #: The type to which a dataset has cast each, as its report words it.
    types: Sequence[str] = ()

    @property
    def rows(self) -> int:
        return self.piece.rows

    def batches(self) -> Iterator[pa.RecordBatch]:
        piece, stored = self.piece, _schema(self.piece.path).names
        # A folder's name, such as day=2026-03-01, stands for a column that the file lacks.
        folders = partition_values(str(piece.path))
        names = [of_kept(name, stored, str(piece.path)) for name in self.names]
        names = [name if name in stored else find(name, folders, str(piece.path)) for name in names]
        if absent := [name for name in names if name not in stored and name not in folders]:
            raise WrongResultError(f"{piece.path} has no column {absent[0]!r}, which the result keeps")
        ids = piece.columns[:1] if piece.first_id is None else []
        wanted = list(dict.fromkeys([*ids, *(name for name in names if name in stored)]))
        for batch in dataclasses.replace(piece, columns=wanted).batches():
            # A key may itself be called "id", like the row numbers before it, so columns go by position.
            own = dict(zip(wanted, batch.columns[not ids :], strict=True))
            values = [
                own[name] if name in own else pa.repeat(pa.scalar(folders[name], pa.string()), len(batch))
                for name in names
            ]
            for at, kind in enumerate(map(drift.parse_type, self.types)):
                if kind is not None and (cast := drift.exact_cast(values[at], kind)) is not None:
                    values[at] = cast
            yield pa.record_batch([batch.column(0), *values], ["id", *self.names])


@dataclass(frozen=True)
class _MatrixRows:
    """The file is mapped anew for each read, since a map holds it open, and an input may have very many."""

    path: Path
    start: int
    rows: int
    first_id: int
    #: Row numbers came in no type.
    id_type = None

    def batches(self) -> Iterator[pa.RecordBatch]:
        with _MAPPING:
            matrix = _mapped(self.path)[self.start : self.start + self.rows]
        yield _batch(np.arange(self.first_id, self.first_id + self.rows, dtype=np.uint64), matrix)


@dataclass(frozen=True)
class _Prepared:
    """A piece of the input as the search sees it: with its features' columns joined, and for cosine, as unit vectors."""

    piece: _RowGroups | _MatrixRows
    metric: str
    #: Whether the search took its values as float32.
    is_rounded: bool

    @property
    def rows(self) -> int:
        return self.piece.rows

    def batches(self) -> Iterator[pa.RecordBatch]:
        for batch in self.piece.batches():
            parts = _values(batch)
            kind = np.float32 if self.is_rounded else np.result_type(np.float32, *parts)
            matrix = np.hstack(parts, dtype=kind, casting="unsafe")
            yield _batch(batch.column(0), unit_vectors(matrix) if self.metric == "cosine" else matrix)


def _values(batch: pa.RecordBatch) -> list[np.ndarray]:
    """The vectors as one matrix, or as one for each feature's column, in the types that the file has."""
    if batch.num_columns == 2 and pa.types.is_nested((lists := as_lists(batch.column(1))).type):
        return [vectors_of(batch.set_column(1, "vector", lists))]
    return [column.to_numpy(zero_copy_only=False)[:, None] for column in batch.columns[1:]]


def _can_be_rounded(pieces: list[Piece]) -> bool:
    """Whether rounding to float32 would change some value, and leave all of them finite."""
    is_changed = False
    for part in (
        part for piece in pieces if piece.rows for batch in piece.batches() for part in _values(batch)
    ):
        with np.errstate(over="ignore"):
            rounded = part.astype(np.float32)
        if not np.isfinite(rounded).all():
            return False
        is_changed |= not np.array_equal(rounded, part)
    return is_changed


def _batch(ids, matrix: np.ndarray) -> pa.RecordBatch:
    values = np.ascontiguousarray(matrix, matrix.dtype.newbyteorder("=")).reshape(-1)
    return pa.record_batch({"id": ids, "vector": pa.FixedSizeListArray.from_arrays(values, matrix.shape[1])})


def check_folder(
    inputs: Sequence[str | os.PathLike],
    out: str | os.PathLike,
    k: int | None,
    effort: Effort,
    columns: Sequence[str] = ("id", "vector"),
    queries: Sequence[str | os.PathLike] = (),
    trusted_order: file_order.Trust = "none",
    show: Show = show_nothing,
) -> Verdict:
    """Without `k`, the lists' own length is taken for it, unless `out` has a report.

    Only a report says what the digest is and how scores were computed, so without one neither is checked,
    and distances are taken to be Euclidean. The lists may then be those of the input's own values, or of rounded ones.
    """
    files = local_files(inputs), local_files(queries)
    report = _report(out)
    if has_radius := "radius" in report:
        if k is not None:
            raise InputError(f"{out} was made with --radius; leave out --k")
        check_report(str(out), report)
    elif Path(out, _REPORT_NAME).exists():
        _check_layout(out, report)
    results = _pieces([out], RESULT_COLUMNS, *SCORE_COLUMNS)
    if has_radius:
        claims = Claims(0, metric=report["metric"], has_queries="queries" in report)
    elif report:
        claims = Claims.of(report)
    else:
        first = next((batch for piece in results for batch in piece.batches()), None)
        if first is not None and "neighbors" not in first.schema.names:
            raise InputError(f"{out} has no lists of neighbours; give the input first, and the result last")
        claims = Claims(0 if first is None else len(first["neighbors"][0]))
    claims = claims if k is None else dataclasses.replace(claims, k=k)
    if report and claims.has_queries != bool(queries):
        raise InputError(
            f"{out} was made {'with queries; give the same' if claims.has_queries else 'without queries; leave out'} --queries"
        )
    claims = dataclasses.replace(claims, has_queries=bool(queries))
    asked_columns, columns = columns, _columns_of(inputs, columns, report.get("features", ()))
    features = columns[1].split(",") if "," in columns[1] or columns[1] != asked_columns[1] else ()
    points = _pieces(files[0], list(columns))
    asked = _pieces(files[1], _columns_of(queries, asked_columns, features))
    for paths, given, pieces in zip(files, (inputs, queries), (points, asked), strict=True):
        # Each batch is numbered by itself, so only the order within one matters.
        if len(report.get("batches", ())) < 2:
            _refuse_inversion(paths, pieces, trusted_order, len(paths) == len(given))
    if "batches" in report:
        points = _as_ingested(
            inputs, points, asked, results, Reading(*columns, True, claims.metric, trusted_order), report
        )
    if report.get("repeats") and all(isinstance(piece, _RowGroups) for piece in points):
        points = _without_repeats(
            points, inputs, Reading(*columns, True, claims.metric, trusted_order), report
        )
    elif report.get("repeats") and len(inputs) > 1 and sum(piece.rows for piece in points) > report["points"]:
        # Each matrix was numbered from 0, and the job saw to it that the longest has the rows of all the others.
        each = (_pieces(local_files([path]), list(columns)) for path in inputs)
        points = max(each, key=lambda pieces: sum(piece.rows for piece in pieces))
    searched_rows = report.get("points", 0) + report.get("queries", 0)
    if "without_file" in report and sum(piece.rows for piece in points + asked) > searched_rows:
        raise InputError(
            f"{out} was made with --without, and does not say which rows that left out; "
            "verify the job itself, or give the input without them"
        )
    _check_id_types(points + asked, results, bool(report))
    for pieces in (points, asked):
        _refuse_repeated_keys(pieces)
    claims = dataclasses.replace(claims, is_signed=_has_negative_ids(points + asked))
    if claims.is_signed:
        _check_signs(points + asked, results)
        points, asked, results = (
            [dataclasses.replace(piece, has_bits=True) if piece.id_type else piece for piece in pieces]
            for pieces in (points, asked, results)
        )
    rows, spread = asked or points, partial(spread_on_threads, show=show)

    @naming_ids(claims.is_signed)
    def check_lists(is_rounded: bool) -> Verdict:
        searched, asking = (
            [_Prepared(piece, claims.metric, is_rounded) for piece in pieces] for pieces in (points, asked)
        )
        if has_radius:
            return check_pairs(searched, results, report, effort.sample, spread, asking, claims.is_signed)
        return check(searched, results, claims, effort, spread, asking)

    try:
        verdict = check_lists(bool(report) and report.get("precision") != "float64")
    except WrongResultError as fault:
        if report or not _can_be_rounded(points + asked):
            raise
        try:
            verdict = dataclasses.replace(check_lists(True), is_rounded=True)
        except WrongResultError as other:
            also = f"; if the input was rounded to float32, {other}" * (str(other) != str(fault))
            raise WrongResultError(f"{fault}{also}") from None
    _check_description(report, points, results)
    if names := _kept_sources(rows, columns[0], _other_columns(out), report):
        types = [report["kept"].get(name, "") for name in names] if report.get("kept") else []
        given = [_KeptValues(piece, list(names.values()), types) for piece in rows]
        with naming_ids(claims.is_signed):
            check_kept(given, [_KeptValues(piece, list(names)) for piece in results], list(names))
    needs_links = not (effort.quick or has_radius)
    if needs_links and asked:
        with naming_ids(claims.is_signed):
            check_neighbors_exist(results, points, verdict.k)
    elif needs_links:
        claims = dataclasses.replace(claims, k=verdict.k)
        searched = [_Prepared(piece, claims.metric, report.get("precision") != "float64") for piece in points]
        with naming_ids(claims.is_signed), ScratchFolder() as folder:
            searched, scored = as_scored(searched, results, claims)
            check_links(scored, verdict.k, verdict.scoring, claims.metric, spread, LocalScratch(folder))
            if claims.scoring and report.get("score_definition", 1) >= DEFINITION_MIN:
                check_groups(searched, scored, claims, report["duplicate_groups"], spread)
                verdict = dataclasses.replace(verdict, has_groups=True)
    return dataclasses.replace(verdict, kept=tuple(names))


def _columns_of(
    paths: Sequence[str | os.PathLike], columns: Sequence[str], known: Sequence[str]
) -> list[str]:
    """An input's columns of ids and of vectors, with any features in the order that is `known`."""
    vectors = conversion.vector_column_of(paths, columns[1])
    if "," in vectors or vectors != columns[1]:
        vectors = ",".join(in_order_of(known, vectors.split(","), "the result", "--vector-column"))
    return [columns[0], vectors]


def kept_names(out: str | os.PathLike) -> list[str]:
    """The columns of its input that a result's report says it keeps. A key called `key` came from the ids."""
    kept = (report := _report(out)).get("kept", {})
    return typed_as((name for name in kept if not name == report.get("key") == KEY_NAME), kept)


def batch_count(out: str | os.PathLike) -> int:
    """How many batches the job of an export read, or 0 for any other result."""
    return len(_report(out).get("batches", ()))


def _other_columns(out: str | os.PathLike) -> list[str]:
    """The columns that its report or its files have beside their own."""
    kept = _report(out).get("kept", {})
    names = typed_as(kept, kept)
    for path in _files(Path(out)):
        names += _schema(path).names
    return [name for name in dict.fromkeys(names) if name not in RESERVED_NAMES]


def _report(out: str | os.PathLike) -> dict:
    path = Path(out, _REPORT_NAME)
    return json.loads(path.read_text()) if path.exists() else {}


def _kept_sources(rows: list[Piece], id_column: str, names: list[str], report: dict) -> dict[str, str]:
    """Each column to check, with its name in the input. One that neither report nor input names is the user's own."""
    if not rows or not all(isinstance(piece, _RowGroups) for piece in rows):
        if report.get("kept"):
            raise WrongResultError("the result keeps columns, but the input is not all Parquet, and has none")
        return {}
    schema, sources = _schema(rows[0].path), {}
    key_name = KEY_NAME if id_column in RESERVED_NAMES else id_column
    # A dataset that was begun before a column `ID` counted as a key goes on without it.
    if rows[0].key == id_column or (rows[0].key and ("batches" not in report or key_name in names)):
        sources[key_name] = id_column
    known = {*report.get("kept", ()), *schema.names, *sources}
    return {name: sources.get(name, name) for name in [*(sources if report else ()), *names] if name in known}


def _as_ingested(
    inputs: Sequence[str | os.PathLike],
    points: list[Piece],
    asked: list[Piece],
    results: list[Piece],
    reading: Reading,
    report: dict,
) -> list[Piece]:
    """The points of an export's input with the ids that `ingest` gave them. Raises `InputError` if the report does not tell those."""
    first_ids, repeats = (
        [each for each in report.get("first_ids", ()) if each is not None],
        report.get("repeats"),
    )
    matrices = [piece for piece in points + asked if isinstance(piece, _MatrixRows)]
    tables = [
        piece for piece in points + asked if isinstance(piece, _RowGroups) and piece.first_id is not None
    ]
    if "query_batches" in report:
        is_unknown = tables or repeats or (matrices and any(first_ids))
    else:
        is_unknown = repeats and matrices and (any(first_ids) or len(matrices) < len(points))
    if is_unknown or (tables and not first_ids and _has_first_ids_beside_keys(points, results)):
        raise InputError(
            "the export does not tell how its job numbered these rows, or which it left out as repeats; verify that job itself"
        )
    if "query_batches" in report or not (tables or (matrices and first_ids and not repeats)):
        return points
    if len(report["batches"]) in (1, len(inputs)):
        return _numbered_as_batches(inputs, reading, report)
    has_ranges = len(matrices) == len(points) and len(first_ids) == len(report["batches"])
    if has_ranges and not min(first_ids) and {*first_ids} <= {piece.first_id for piece in matrices}:
        return points  # Each range begins where the last ended.
    raise InputError(
        f"the job numbered the rows of {len(report['batches'])} batches; give one file or folder for each"
    )


def _has_first_ids_beside_keys(points: list[Piece], results: list[Piece]) -> bool:
    """Release 0.5 took those, and recorded none. A digest gives a batch such small numbers once in 2^22 times."""
    if not all(isinstance(piece, _RowGroups) and piece.key for piece in points):
        return False
    ids = (batch[0] for piece in results for batch in dataclasses.replace(piece, columns=["id"]).batches())
    small = sum(int((run.drop_null().to_numpy() < 2**40).sum()) for run in ids)
    return small >= max(2, min(piece.rows for piece in points))


def _numbered_as_batches(inputs: Sequence[str | os.PathLike], reading: Reading, report: dict) -> list[Piece]:
    """The pieces of an input with one part for each of the report's batches, with the row numbers that `ingest` gave."""

    def takes_a_first_id(paths: Sequence[str | os.PathLike]) -> bool:
        own = _pieces(local_files(paths), list(reading[:2]))
        return any(piece.first_id is not None and not getattr(piece, "key", None) for piece in own)

    pieces, each = [], [inputs] if len(report["batches"]) == 1 else [[path] for path in inputs]
    # The report has them ascending, after a None for each batch that had none.
    first_ids, parts = report.get("first_ids", [None] * len(each)), sorted(each, key=takes_a_first_id)
    for paths in each:
        first_id = first_ids[parts.index(paths)]
        if first_id is not None:
            pieces += _pieces(local_files(paths), list(reading[:2]), first_id=first_id)
            continue
        source = open_files(paths, reading)
        is_keyless = source.was_numbered() and KEY_NAME not in report.get("kept", ())
        digest = kept_files.with_keys(source.points.validate(), None if is_keyless else source.kept)
        first_id = kept_files.first_row_number(digest)
        pieces += _pieces(local_files(paths), list(reading[:2]), first_id=first_id * source.is_numbered)
    return pieces


def _without_repeats(
    pieces: list[_RowGroups], inputs: Sequence[str | os.PathLike], reading: Reading, report: dict
) -> list[_RowGroups]:
    """The pieces of an export's input, less each row whose id or key an older batch has. The report says only which is older."""

    def names(piece: _RowGroups) -> pa.Array:
        runs = _KeptValues(piece, [piece.key] if piece.key else []).batches()
        return pa.concat_arrays([keys.plain(run.columns[-1]) for run in runs])

    if (count := sum(piece.rows for piece in pieces)) <= report["points"]:
        return pieces
    by_file = defaultdict(list)
    for piece in (piece for piece in pieces if piece.rows):
        by_file[piece.path].append(piece)
    # The digest of rows with keys is no sum over their files.
    parts = list(inputs if any(piece.key for piece in pieces) else by_file)
    sources = (open_files([part], reading) for part in parts)
    digests = [kept_files.with_keys(source.points.validate(), source.kept) for source in sources]
    files = (file for at in first_rows.oldest_first(digests, report) for file in local_files([parts[at]]))
    pieces = [piece for file in files for piece in by_file[Path(file)]]
    return [
        dataclasses.replace(piece, rows=piece.rows - len(repeats), repeats=repeats) if len(repeats) else piece
        for piece, repeats in zip(
            pieces, first_rows.repeats_in(lambda: map(names, pieces), count), strict=True
        )
    ]


def _refuse_inversion(
    files: list[str], pieces: list[Piece], trust: file_order.Trust, is_each_named: bool
) -> None:
    """Refuses the order of files that a job refuses, since only the user can say how their rows were numbered."""
    filled = {piece.path for piece in pieces if piece.rows}
    inversion = file_order.find_inversion(
        (file for file in files if Path(file) in filled), trust, is_each_named
    )
    if inversion and any(
        piece.rows and (isinstance(piece, _MatrixRows) or (piece.first_id is not None and not piece.key))
        for piece in pieces
    ):
        raise inversion.refusal()


def _refuse_repeated_keys(pieces: list[Piece]) -> None:
    """An earlier release searched such rows, and made each its own neighbour."""

    def read() -> Iterator[tuple[str, pa.Array]]:
        for piece in pieces:
            if isinstance(piece, _RowGroups) and piece.key and piece.rows:
                yield from (
                    (str(piece.path), batch[1]) for batch in _KeptValues(piece, [piece.key]).batches()
                )

    if repeat := keys.find_repeat(read, sum(piece.rows for piece in pieces)):
        raise WrongResultError(f"{repeat}; {keys.REMEDY}")


def _check_layout(out: str | os.PathLike, report: dict) -> None:
    """A folder that has a report is a result, so what it lacks is damage, and no mistake in the command."""
    if not isinstance(report.get("k"), int):
        raise WrongResultError(f"the report of {out} does not say what k is")
    if report.get("scores", "") == "":
        raise WrongResultError(f"the report of {out} does not say whether there are scores")
    is_scored = report["scores"] in SCORINGS
    if is_scored and "duplicate_groups" not in report:
        raise WrongResultError(f"the report of {out} has lost its duplicate_groups")
    for name in ("score_definition", "scores_scaled_by_power_of_two"):
        if not isinstance(report.get(name, 0), int):
            raise WrongResultError(f"the report of {out} gives {report[name]!r} for its {name}")
    if report.get("metric", "euclidean") not in ("euclidean", "cosine"):
        raise WrongResultError(f"the report of {out} has the unknown metric {report['metric']!r}")
    for path in _files(Path(out)):
        with contextlib.suppress(pa.ArrowException):  # `_pieces` says why it cannot be read.
            names = _schema(path).names
            for name in (name for name in [*RESULT_COLUMNS, *names] if names.count(name) != 1):
                raise WrongResultError(f"{path} has {names.count(name) or 'no'} columns called {name!r}")
            if not is_scored and "score" in names:
                raise WrongResultError(
                    f"{path} has scores, but the report gives {report['scores']!r} for them"
                )


def _check_id_types(points: list[Piece], results: list[Piece], has_report: bool) -> None:
    """Without a report another program may have written the lists, in any type of integer."""
    given, answered = ({piece.id_type for piece in pieces if piece.rows} for pieces in (points, results))
    if len(given) != 1 or None in given:
        return
    if others := answered - given:
        raise WrongResultError(f"the ids are {given.pop()} in the input, but {others.pop()} in the result")
    paths = {piece.path for piece in results if piece.rows and has_report}
    listed = {item_type(_schema(path).field("neighbors").type) for path in paths}
    if others := listed - given - {pa.null()}:
        raise WrongResultError(f"the ids are {given.pop()} in the input, but {others.pop()} in the lists")


def _check_description(report: dict, points: list[Piece], results: list[Piece]) -> None:
    """For a result whose lists are right, so that one row speaks for all."""
    batches = (batch for piece in points if piece.rows for batch in piece.batches() if batch.num_rows)
    facts = {
        "dim": next((sum(part.shape[1] for part in _values(batch)) for batch in batches), None),
        "id_type": next((str(piece.id_type) for piece in results if piece.rows and piece.id_type), None),
    }
    for name, fact in facts.items():
        if fact and report.get(name, fact) != fact:
            raise WrongResultError(f"the {name} is {fact}, but the report says {report[name]}")


def _has_top_bit(piece: _RowGroups, column: int, is_signed: bool) -> bool:
    """Whether a column of ids, or of lists of them, has a negative one; or without `is_signed`, one of 2^63 or more."""
    name = piece.columns[column]
    kind = item_type(_schema(piece.path).field(name).type) if column else piece.id_type
    if not (pa.types.is_signed_integer(kind) if is_signed else kind == pa.uint64()):
        return False
    runs = (batch[0] for batch in dataclasses.replace(piece, columns=[name]).batches())
    bits = ((run.flatten() if column else run).cast(pa.int64(), safe=False) for run in runs)
    return any(run.drop_null().to_numpy().min(initial=0) < 0 for run in bits)


def _has_negative_ids(pieces: list[Piece]) -> bool:
    tables = [piece for piece in pieces if piece.rows and piece.id_type]
    return any(in_parallel(lambda piece: _has_top_bit(piece, 0, is_signed=True), tables, THREADS))


def _check_signs(inputs: list[Piece], results: list[Piece]) -> None:
    """Beside negative ids, one of 2^63 or more would pass for the negative one that has its bits."""
    places = [(piece, 0) for piece in inputs + results] + [(piece, 1) for piece in results]
    for piece, column in places:
        if piece.rows and piece.id_type and _has_top_bit(piece, column, is_signed=False):
            raise WrongResultError(f"the input has negative ids, but {piece.path} has some of 2^63 or more")


def _pieces(
    paths: Sequence[str | os.PathLike], columns: list[str], *optional: str, first_id: int = 0
) -> list[Piece]:
    pieces, rows = [], first_id
    for path in (file for given in paths for file in _files(Path(given))):
        with open(path, "rb") as file:
            is_npy = file.read(6) == b"\x93NUMPY"
        is_matrix = is_npy or path.suffix.lower() in RAW_TYPES
        try:
            found = list(
                _matrix_pieces(path, rows) if is_matrix else _parquet_pieces(path, columns, optional, rows)
            )
        except (pa.ArrowException, ValueError) as error:
            raise InputError(f"cannot read {path}: {error}") from None
        pieces += found
        rows += sum(piece.rows for piece in found)
    return pieces


def _files(path: Path, seen: set[Path] | None = None) -> Iterator[Path]:
    """A file, or the rows in a result's folder. Like its readers, this enters no folder twice, as links would have it."""
    if not path.exists():
        raise NotFoundError(f"{path} does not exist; check the path")
    if not path.is_dir():
        yield path
        return
    seen = seen or {path.resolve()}
    for child in sorted(child for child in path.iterdir() if child.name[0] not in "._"):
        if child.is_dir() and child.resolve() not in seen:
            seen.add(child.resolve())
            yield from _files(child, seen)
        elif child.is_file() and child.suffix.lower() in _PARQUET_SUFFIXES:
            yield child


def _mapped(path: Path) -> np.ndarray:
    if (dtype := RAW_TYPES.get(path.suffix.lower())) is None:
        return np.load(path, mmap_mode="r")
    if path.suffix.lower().endswith("vecs"):
        (dim,) = np.fromfile(path, "<u4", 1).tolist()
        return np.memmap(path, [("dim", "<u4"), ("vector", dtype, (dim,))], "r")["vector"]
    with open(path, "rb") as file:
        shape = read_bin_shape(file)
        return np.memmap(path, dtype, "r", file.tell(), shape)


def _matrix_pieces(path: Path, first_id: int) -> Iterator[Piece]:
    matrix = _mapped(path)
    step = min(_PIECE_ROWS, 1 + _BATCH_VALUES // max(matrix.shape[-1], 1))
    for start in range(0, len(matrix), step):
        yield _MatrixRows(path, start, min(step, len(matrix) - start), first_id + start)


def _parquet_pieces(
    path: Path, columns: list[str], optional: Sequence[str], first_id: int
) -> Iterator[Piece]:
    with _open(path) as file:
        schema = file.schema_arrow
        if columns[-1] not in schema.names:
            columns = [*columns[:-1], *columns[-1].split(",")]
        # Only an input can spell its columns otherwise, or be without integer ids.
        is_numbered, key = False, None
        if not optional:
            ParquetRows(PinnedFile(store.head(str(path)))).refuse_joined()
            if not file.metadata.num_rows:
                return
            ids = of_ids(columns[0], schema.names, "it", columns)
            columns = [ids, *(find(name, schema.names, "it", columns) for name in columns[1:])]
            key = ids if ids in schema.names and is_key(schema.field(ids).type) else None
            is_numbered = bool(key) or ids is None
            for field in (field for field in schema if field.name in columns):
                refuse_unit(field, str(path))
        columns = columns[is_numbered:]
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
            yield _RowGroups(
                path, groups, columns, rows, *((None, first_id, key) if is_numbered else (id_type,))
            )
            groups, rows, first_id = [], 0, first_id + rows
