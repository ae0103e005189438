"""`kestrel knn --radius`: the points are held in memory, and the pairs are written a piece at a time."""

import argparse
import json
import shutil
import time
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq

from kestrel.api.index import Index, Rows
from kestrel.cli.progress import Progress
from kestrel.core.result_format import REPORT_NAME
from kestrel.core.units import format_bytes
from kestrel.errors import InputError
from kestrel.io.kept import types_of
from kestrel.io.source import Source
from kestrel.runtime import local

#: The round under which the search is shown.
_HOME_ROUND = 1
#: A pair takes at least this much in a file: its distance, and its id in 32 bits.
_STORED_PAIR_BYTES = 8


def write_pairs(
    arguments: argparse.Namespace, points: Source, queries: Source | None, folder: Path, progress: Progress
) -> dict[str, Any]:
    """Writes the result and its report into the empty `folder`, and returns the report."""
    started, memory = time.monotonic(), local.memory_bytes(arguments.memory)
    # Each row is held as it was read and as it is arranged, beside the search's tables or a copy as a query.
    held = sum(each.points.rows * (128 + 16 * each.points.dim) for each in (points, queries) if each)
    if held > memory * 3 // 4:
        raise InputError(
            f"--radius holds its input in memory, and this needs {format_bytes(held * 4 // 3)}, "
            f"but {format_bytes(memory)} is allowed; raise --memory"
        )
    progress.update(_HOME_ROUND, 0)
    index = Index.of_source(points, arguments.threads)
    asked = index.queries_of(queries) if queries else Rows(None, index.ids, index.kept)
    search = index.radius_search(asked, arguments.radius)
    estimate, free, pairs = search.estimate(), shutil.disk_usage(folder).free, 0
    if estimate * _STORED_PAIR_BYTES > free:
        raise InputError(
            f"about {estimate:,} pairs lie within the radius, which need {format_bytes(estimate * _STORED_PAIR_BYTES)} "
            f"or more, but the disk has {format_bytes(free)} free; lower the radius"
        )
    pieces = search.pieces(memory - held, estimate, lambda share: progress.update(_HOME_ROUND, share))
    for number, piece in enumerate(pieces):
        layout = {
            "compression": "none",
            "use_dictionary": False,
            "write_page_checksum": True,
            "write_statistics": ["id"],
        }
        with open(folder / f"part-{number:06}.parquet", "wb") as file:
            pq.write_table(piece.to_arrow(), file, **layout)
        pairs += len(piece.distances)
    for source in filter(None, (points, queries)):
        source.points.check_unchanged()
    report = {
        "points": len(index),
        **({"queries": len(asked.ids)} if queries else {}),
        "dim": index.dim,
        "metric": index.metric,
        "radius": arguments.radius,
        "pairs": pairs,
        **({} if asked.kept is None else {"kept": types_of(asked.kept.schema)}),
        "seconds": time.monotonic() - started,
    }
    (folder / REPORT_NAME).write_text(json.dumps(report) + "\n")
    return report
