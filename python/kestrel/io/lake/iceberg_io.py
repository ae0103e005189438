"""How PyIceberg reads a table's files: through `store`, so that it has no endpoint or credential of its own.

Importing this needs the extra `iceberg`.
"""

from __future__ import annotations

import io
from typing import NoReturn

from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io import FileIO, InputFile
from pyiceberg.serializers import FromInputFile
from pyiceberg.table import StaticTable

from kestrel.io.lake import store


def open_table(url: str) -> StaticTable:
    """The table with this metadata file. `StaticTable.from_metadata` would let the file choose how it is reached."""
    files = _StoreIO()
    metadata = FromInputFile.table_metadata(files.new_input(url))
    return StaticTable(("static-table", url), metadata, url, files, NoopCatalog("static-table"))


class _StoreIO(FileIO):
    def new_input(self, location: str) -> InputFile:
        return _StoredFile(location)

    def new_output(self, location: str) -> NoReturn:
        raise NotImplementedError("Kestrel only reads tables")

    def delete(self, location: object) -> NoReturn:
        raise NotImplementedError("Kestrel only reads tables")


class _StoredFile(InputFile):
    def __len__(self) -> int:
        return self._object().size

    def exists(self) -> bool:
        return store.head(store.locate(self.location)) is not None

    def open(self, seekable: bool = True) -> io.BytesIO:
        return io.BytesIO(store.read(self._object()))

    def _object(self) -> store.Object:
        if not (found := store.head(store.locate(self.location))):
            raise FileNotFoundError(f"{self.location} is missing")
        return found
