"""Local copies of inputs and results, for the commands that run in one process."""

from __future__ import annotations

import contextlib
import glob
import os
import re
import shutil
import tempfile
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import REPORT_NAME
from kestrel.core.scratch_folder import ScratchFolder
from kestrel.errors import InputError, NotFoundError, WrongResultError
from kestrel.io.file_order import TableFile
from kestrel.io.lake import conversion, integrity, listing, manifest, store
from kestrel.io.lake.contents import Contents

if TYPE_CHECKING:
    from kestrel.io.lake.pinning import PinnedPath

_COPY_BYTES = 16 << 20
_SPOOL_PREFIX = "kestrel-input-"


@contextlib.contextmanager
def of_inputs(
    paths: Sequence[str | os.PathLike],
    columns: Sequence[str],
    keep: Sequence[str] = (),
    leave_out: Sequence[str] = (),
    *,
    batch_count: int = 0,
) -> Iterator[list[str | os.PathLike]]:
    """`paths` as plain local files and folders. What is remote, or a table, is copied to the temporary folder.

    An input is read several times, and must not change in between. Errors name the originals, not the copies.
    A table's copy has only the `columns` of ids and vectors, and those to `keep`.
    So has that of a CSV or Arrow file, which becomes Parquet. `leave_out` names further columns that are none of its features.
    If the paths are the feeds of an export's `batch_count` batches, one for each, then so are those that are yielded.
    """
    if all(map(_is_plain, paths)) and not any(map(conversion.is_needed, paths)):
        yield list(paths)
        return
    from kestrel.io.lake import pinning

    pins = [None if _is_plain(path) else pinning.pin(path) for path in paths]
    plain = [os.fspath(path) for path, pinned in zip(paths, pins, strict=True) if not pinned]
    listing.refuse_repeats(
        plain + [file.object.url for pinned in filter(None, pins) for file in pinned.files]
    )
    checks = [_check_of(pinned) for pinned in pins]
    with ScratchFolder(_SPOOL_PREFIX) as spool:
        copies = [
            _copy_input(pinned, columns, keep, Path(spool, str(number))) if pinned else [path]
            for number, (path, pinned) in enumerate(zip(paths, pins, strict=True))
        ]
        needed = (os.fspath(copy) for each in copies for copy in each if conversion.is_needed(copy))
        targets = {path: Path(f"{spool}/{len(paths)}{os.path.realpath(path)}") for path in needed}
        last = next((each[-1] for each in reversed(copies) if each), "")
        try:
            converted = conversion.to_parquet(targets, columns, keep, leave_out, os.fspath(last))
            others = [copy for each in copies for copy in each if os.fspath(copy) not in converted]
            conversion.require_same_features(converted.values(), others, columns, keep, leave_out)
            feeds = [
                [_checked(converted.get(os.fspath(copy), copy), check) for copy in each]
                for each, check in zip(copies, checks, strict=True)
            ]
            if len(paths) == batch_count > 1:
                feeds = [
                    [_as_folder(files, f"{spool}/feed-{number}")] if len(files) > 1 else files
                    for number, files in enumerate(feeds)
                ]
            yield [file for files in feeds for file in files]
        except (InputError, NotFoundError) as error:
            raise type(error)(naming_originals(str(error))) from None


def _as_folder(files: Sequence[str | os.PathLike], path: str) -> conversion.ConvertedFile:
    """A folder of links to the files, in their order, below the folders' names that stand for their columns."""
    for number, file in enumerate(files):
        *folders, name = Path(file).absolute().parts
        link = Path(path, f"{number:09}", *(each for each in folders if "=" in each), f"part-{name}")
        link.parent.mkdir(parents=True)
        link.symlink_to(Path(file).absolute())
    return conversion.ConvertedFile(path).in_place_of(files[0])


def naming_originals(text: str) -> str:
    """The text with the path of each copy that `of_inputs` made replaced by its original's path or URL."""
    spool = re.escape(os.path.join(tempfile.gettempdir(), _SPOOL_PREFIX)) + r"\w+/\d+"
    return re.sub(spool, "", re.sub(rf"{spool}/(\w+:)/", r"\1//", text))


@contextlib.contextmanager
def of_result(path: str) -> Iterator[str]:
    """The result at `path` as a local folder that holds its files, its report and nothing else.

    Raises `WrongResultError` if it is damaged. Its checksums are compared last, since the block can say more of a wrong row.
    """
    url = store.locate(path)
    is_plain = not store.is_url(url) and not glob.glob("run-*.parquet", root_dir=url)
    report = manifest.read_report(url)
    if not (files := manifest.result_files(url, report)) and not is_plain:
        if report:
            integrity.require_rows(url, report, [])
        raise NotFoundError(f"{url} holds no complete result; check the path, or run the job again")
    list(in_parallel(integrity.read_footer, files))
    # Rows that the user has written again, under other names, are judged by their values alone.
    listed = [file for file in files if file.url[len(url) + 1 :] in (report or {}).get("checksums", ())]
    with contextlib.nullcontext() if is_plain else ScratchFolder("kestrel-result-") as spool:
        if spool:
            wanted = [*files, store.head(f"{url}/{REPORT_NAME}")] if report else files
            list(in_parallel(lambda file: _copy(file, Path(spool + file.url[len(url) :])), wanted))
        try:
            yield spool or (url if path.startswith("file:") else path)
        except WrongResultError:
            raise
        except Exception:
            # Whatever went wrong, damage may be its cause.
            integrity.require_checksums(url, report or {}, listed)
            list(in_parallel(integrity.decode, files if not listed else []))
            raise
    integrity.require_checksums(url, report or {}, listed)


def _is_plain(path: str | os.PathLike) -> bool:
    """Whether the engine can be given `path` as it is, if only to say that it does not exist."""
    text = os.fspath(path)
    if store.is_url(text) or text.startswith("file:") or text.endswith(".metadata.json"):
        return False
    if (named := re.fullmatch(r"(.*)@v\d+/*", text, re.DOTALL)) and (
        not os.path.exists(text) or os.path.exists(f"{named[1]}/_delta_log")
    ):
        return False
    if not os.path.exists(text):
        return not re.search(r"[*?\[]", text)
    return not any(os.path.exists(f"{text}/{log}") for log in ("_delta_log", "metadata/version-hint.text"))


def _check_of(pinned: PinnedPath | None) -> Callable[[], None] | None:
    """For what its files or their copies would not show: a change in a bucket, or a further match of a glob."""
    if not pinned or pinned.is_table:
        return None
    if not store.is_url(pinned.name):
        return pinned.require_unchanged
    contents = Contents(file.object for file in pinned.files)

    def require_unchanged() -> None:
        pinned.require_unchanged()
        contents.require_unchanged()

    return require_unchanged


def _checked(path: str | os.PathLike, check: Callable[[], None] | None) -> str | os.PathLike:
    """Has whoever opens this copy also `check` its original."""
    if check:
        path = path if isinstance(path, conversion.ConvertedFile) else conversion.ConvertedFile(path)
        path.require_unchanged = check
    return path


def _copy_input(
    pinned: PinnedPath, columns: Sequence[str], keep: Sequence[str], spool: Path
) -> list[str | Path]:
    import pyarrow.parquet as pq

    from kestrel.io.lake import pinning

    def copy(file: pinning.PinnedFile) -> Path | None:
        url = file.object.url
        if ".." in url.split("/"):
            raise InputError(f"{url} has '..' in its name; rename it")
        target = spool / url.lstrip("/")
        if not pinned.is_table:
            return _copy(file.object, target, file.blocks)
        if not (live := pinning.ParquetRows(file)).rows:
            return None
        ids = [live.spelling(id_column)] if live.has_ids(id_column, vector_columns) else []
        live.require(vector_columns, "vector", [id_column, *vector_columns])
        # `verify` asks for a key by the name that a result gives it.
        live.require_kept([name for name in keep if name not in ("id", "key") or name in live.schema.names])
        others = [live.spelling(name) for name in [*vector_columns, *keep]]
        names = list(dict.fromkeys(ids + [name for name in others if name in live.schema.names]))
        target.parent.mkdir(parents=True, exist_ok=True)
        with contextlib.ExitStack() as stack:
            writer = None
            for batch in live.batches(names, 0, live.rows):
                writer = writer or stack.enter_context(
                    pq.ParquetWriter(target, batch.schema, compression="none", use_dictionary=False)
                )
                writer.write_batch(batch)
        return target

    if not pinned.is_table and not store.is_url(pinned.name):
        return [Path(file.object.url) for file in pinned.files]
    id_column, *vector_columns = pinning.column_names(columns)
    contents = Contents((file.object for file in pinned.files), reads_all=True)
    files = [file.checked_by(contents) for file in pinned.files]
    if not (copies := list(filter(None, in_parallel(copy, files)))):
        raise InputError(f"{pinned.name} has no rows; give at least one point")
    return [TableFile(copy) for copy in copies] if pinned.is_table else copies


def _copy(found: store.Object, target: Path, blocks: bytes | None = None) -> Path:
    target.parent.mkdir(parents=True, exist_ok=True)
    if not store.is_url(found.url):
        target.symlink_to(found.url)
        return target
    with open(target, "wb") as file:
        shutil.copyfileobj(store.Reader(found, blocks), file, _COPY_BYTES)
    return target
