"""The file that `Index.save` writes.

    "KESTRIDX", the format as a little-endian uint32, and four zero bytes
    an Arrow IPC stream of `id`, `vector` and any kept columns, with the settings as JSON in its metadata
    the 128-bit XXH3 of everything before it

The first two columns are known by their places, since a kept one may also be called `vector`.
It holds the points and not their arrangement, which is quick to make again, and so is free to change between releases.
"""

import contextlib
import itertools
import json
import os
import secrets
import shutil
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import xxhash

from kestrel.core.files import sync_folders_above
from kestrel.errors import InputError, NotFoundError, StorageError

FORMAT = 1
_MAGIC = b"KESTRIDX"
_HEADER = struct.Struct("<8sI4x")
_DIGEST_BYTES = 16
_READ_BYTES = 1 << 20


def write(path: Path, settings: dict[str, Any], pieces: Iterator[pa.Table]) -> None:
    """After a crash, `path` is the whole file or what it was before. There must be a piece."""
    target = path.resolve()
    draft = target.with_name(f".kestrel-{secrets.token_hex(8)}")
    if target.exists() and not target.is_file():
        raise InputError(f"{path} is not a file; name a file to save the index in")
    try:
        with open(draft, "x+b") as file:
            if target.exists():
                shutil.copymode(target, draft)
            file.write(_HEADER.pack(_MAGIC, FORMAT))
            first = next(pieces)
            with pa.ipc.new_stream(
                file, first.schema.with_metadata({"kestrel": json.dumps(settings)})
            ) as writer:
                for piece in itertools.chain([first], pieces):
                    writer.write_table(piece)
            file.seek(0)
            digest = xxhash.xxh3_128()
            while block := file.read(_READ_BYTES):
                digest.update(block)
            file.write(digest.digest())
            file.flush()
            os.fsync(file.fileno())
        draft.replace(target)
        sync_folders_above(target)
    except OSError as error:
        raise StorageError(f"{path} cannot be written ({error.strerror}); save the index elsewhere") from None
    finally:
        with contextlib.suppress(OSError):
            draft.unlink()


def read(path: Path) -> tuple[dict[str, Any], pa.Table]:
    """The settings and the rows. Nothing is parsed until the checksum has matched."""
    try:
        with open(path, "rb") as file:
            if file.read(len(_MAGIC)) != _MAGIC:
                raise InputError(
                    f"{path} is not a saved index, or is damaged; name a file that Index.save wrote"
                )
            file.seek(0)
            data = memoryview(file.read())
    except FileNotFoundError:
        raise NotFoundError(f"{path} does not exist; check the path") from None
    except OSError as error:
        raise InputError(
            f"{path} cannot be read ({error.strerror}); name a file that Index.save wrote"
        ) from None
    body = data[:-_DIGEST_BYTES]
    if xxhash.xxh3_128_digest(body) != data[-_DIGEST_BYTES:]:
        raise InputError(f"{path} is damaged or cut short; build the index again, or restore the file")
    if (found := _HEADER.unpack_from(body)[1]) != FORMAT:
        raise InputError(f"{path} has format {found}, and this Kestrel reads {FORMAT}; upgrade Kestrel")
    table = pa.ipc.open_stream(pa.py_buffer(body[_HEADER.size :])).read_all()
    settings, kind = json.loads(table.schema.metadata[b"kestrel"]), table.schema.types[1]
    dim = len(settings["features"]) or getattr(kind, "list_size", 0)
    if str(kind) not in (f"fixed_size_list<item: {number}>[{dim}]" for number in ("float", "double")):
        raise InputError(
            f"{path} holds a kept column called 'vector' in place of its points; build the index again"
        )
    return settings, table.replace_schema_metadata()
