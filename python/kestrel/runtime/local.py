"""A job in this process, from an opened input to a folder of results."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from kestrel import _native
from kestrel.core import units
from kestrel.core.options import JobOptions, whole_number
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import ENGINE_ID_TYPE, REPORT_NAME, joint_id_type, with_id_type
from kestrel.core.system import usable_memory
from kestrel.errors import InputError

if TYPE_CHECKING:
    from kestrel.io.kept import KeptColumns

MEMORY_MIN = 64 << 20
THREADS_MAX = 4096


def thread_count(threads: int | None) -> int:
    """The user's number of threads, checked, or else one for each core."""
    threads = _native.usable_cores() if threads is None else whole_number("threads", threads)
    if not 1 <= threads <= THREADS_MAX:
        raise InputError(f"threads is {threads}: choose from 1 to {THREADS_MAX}")
    return threads


def memory_bytes(memory: int | str | None) -> int:
    """The user's limit on memory, checked, or else half of the machine's."""
    memory = units.parse_bytes(memory) if isinstance(memory, str) else memory
    memory = usable_memory() // 2 if memory is None else whole_number("memory", memory)
    if memory < MEMORY_MIN:
        raise InputError(
            f"memory is {units.format_bytes(memory)}: allow {units.format_bytes(MEMORY_MIN)} or more"
        )
    return memory


def _digest_of(points: _native.Input, threads: int) -> str:
    """What `validate` returns, but from pieces of about a megabyte, and without holding the ids."""
    step = (1 << 18) // points.dim

    def of_piece(start: int) -> int:
        return _native.shard_digest(points.shard(start, min(start + step, points.rows)), 0)

    return f"{sum(in_parallel(of_piece, range(0, points.rows, step), threads)) % 2**128:032x}"


def run_job(
    points: _native.Input,
    folder: Path,
    options: JobOptions,
    *,
    queries: _native.Input | None = None,
    arrays: tuple | None = None,
    threads: int | None = None,
    memory: int | str | None = None,
    shard_rows: int | None = None,
    kept: "KeptColumns | None" = None,
    names_points: bool = False,
    observe: Callable[[dict], None] = lambda event: None,
) -> dict:
    """Writes the result and its report into the empty `folder`, and returns the report.

    With `queries`, the rows are theirs. `arrays` are the rows' ids as uint64, and matrices of uint64 and float32
    whose last columns get the neighbours and the distances. There can be no scores then, and `folder` is made only for scratch files.
    `observe` is given `{"planned": plan}` once, and `{"progress": {round, stage, done, tasks}}` often.
    In between, `{"searched": {task, percent}}` says how far a long task of that stage has got.
    A float64 matrix in memory is searched with its own values, unless it was opened for rounding.
    If float32 would have changed any, the report's `precision` says "float64".
    If it `names_points`, the report has their digest, by which `score` knows them again.
    Raises `InputError` if an input's files have changed since it was opened.
    """
    threads, is_memory_default, memory = thread_count(threads), memory is None, memory_bytes(memory)
    given = points, queries
    points, queries = points.unrounded(), queries and queries.unrounded()
    id_type = points.id_type if queries is None else joint_id_type(points, queries, options)
    settings = vars(options) | {
        "threads": threads,
        "memory_bytes": memory,
        "is_memory_default": is_memory_default,
        "disk_bytes": shutil.disk_usage(folder if arrays is None else folder.parent).free,
        "shard_rows": shard_rows,
    }
    tell = lambda event: observe(json.loads(event))
    report = _native.run_local(points, json.dumps(settings), folder, tell, queries, arrays)
    report = with_id_type(json.loads(report), id_type)
    if (points, queries) != given:
        report["precision"] = "float64"
    if arrays is None and id_type != ENGINE_ID_TYPE:
        files = list(folder.glob("*.parquet"))
        list(in_parallel(lambda file: _native.cast_ids_in_place(file, id_type), files, threads))
    if kept:
        from kestrel.io.kept import add_to_folder, types_of

        _native.failpoint("knn.before_kept")
        _native.release_freed_memory()
        add_to_folder(folder, kept, memory)
        report |= {"kept": types_of(kept.schema), "key": kept.key}
    if names_points:
        report["points_digest"] = _digest_of(given[0], threads)
    for source in filter(None, (points, queries)):
        source.check_unchanged()
    if arrays is None:
        (folder / REPORT_NAME).write_text(json.dumps(report) + "\n")
    return report
