"""A result that one process holds whole, and copies to a prefix of a bucket."""

import contextlib
import secrets
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from kestrel.errors import ConflictError, KestrelError
from kestrel.lake import store
from kestrel.local import REPORT_NAME

#: Starts the name of a writer's claim on a prefix, which goes on `<contents>-<writer>`. Readers skip it.
_CLAIM = "_unfinished-"


@contextlib.contextmanager
def new_prefix(url: str, contents: str | None = None) -> Iterator[Callable[[str, bytes | Path], None]]:
    """Yields `put(name, data)`, which threads may share. Put the report last: it marks the whole.

    A bucket cannot rename or lock, so a writer leaves a claim under the prefix until it is done. `contents` names
    what it will write. Writers of the same contents write the same objects, so they may share the prefix, and
    one completes what a killed one began. All others are refused. If the block fails, the objects that it wrote
    are deleted, unless another writer has a part in them.
    """
    output = _Output(url, contents or secrets.token_hex(8))
    output.require_room()
    try:
        output.claim()
        yield output.put
    except BaseException:
        with contextlib.suppress(KestrelError):
            output.abandon()
        raise
    # The result is whole, and a credential that may write need not be allowed to delete.
    with contextlib.suppress(KestrelError):
        output.finish()


def refuse_existing(url: str) -> None:
    """Raises `ConflictError` unless `url` is free, or holds an unfinished output that a repeat might complete."""
    _Output(url, contents=None).require_room()


class _Output:
    """One writer's dealings with a prefix.

    Before it writes or deletes, a writer announces that with a claim, and then lists the prefix. Listings
    show every finished write, so of two writers that conflict at least one sees the other, and gives way.
    """

    def __init__(self, url: str, contents: str | None):
        self._url = store.locate(url)
        #: Starts the claims of all writers of the same contents, or of any if those are not yet known.
        self._kin = f"{_CLAIM}{contents}-" if contents else _CLAIM
        self._claim = self._kin + secrets.token_hex(8)
        self._written: list[str] = []

    def require_room(self) -> None:
        names = set(self._names()) - {self._claim}
        claims = [name for name in names if name.startswith(_CLAIM)]
        if not all(claim.startswith(self._kin) for claim in claims):
            raise ConflictError(
                f"another result is being written to {self._url}, or was left unfinished there; "
                "wait, remove it, or choose another name"
            )
        if (names and (not claims or REPORT_NAME in names)) or store.head(self._url):
            raise ConflictError(f"{self._url} already exists; remove it, or choose another name")

    def claim(self) -> None:
        self._write(self._claim, b"")
        self.require_room()

    def put(self, name: str, data: bytes | Path) -> None:
        self._written.append(name)
        self._write(name, data)

    def finish(self) -> None:
        self._delete(name for name in self._names() if name.startswith(self._kin))

    def abandon(self) -> None:
        if not self._written:
            self._delete([self._claim])
            return
        # No writer has these contents, so none starts while objects are being deleted.
        self._write(removal := f"{_CLAIM}removal-{secrets.token_hex(8)}", b"")
        claims = {name for name in self._names() if name.startswith(_CLAIM)}
        # A writer that finishes puts its report before it deletes its claim, so this order misses neither.
        if store.head(f"{self._url}/{REPORT_NAME}"):
            self._delete([self._claim])
        elif claims == {self._claim, removal}:
            self._delete([*self._written, self._claim])
        self._delete([removal])

    def _names(self) -> list[str]:
        return [found.url[len(self._url) + 1 :] for found in store.below(self._url)]

    def _write(self, name: str, data: bytes | Path) -> None:
        store.put(f"{self._url}/{name}", data)

    def _delete(self, names: Iterable[str]) -> None:
        for name in names:
            store.delete(f"{self._url}/{name}")
