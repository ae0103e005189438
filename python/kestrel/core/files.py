"""Small local files that must survive a crash whole."""

import os
from pathlib import Path


def sync(*paths: str | Path) -> None:
    """Flushes these files or folders to their disk. For a folder, that makes the names in it durable."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def write_durably(path: Path, text: str) -> None:
    """After a power cut, `path` holds all of the old text or all of the new."""
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    with open(draft, "w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync(path.parent)


def write_private(path: Path, text: str, *, durable: bool = False) -> None:
    """Replaces a file atomically with one that only this user can read. `durable` syncs its text first."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        file.write(text)
        if durable:
            file.flush()
            os.fsync(file.fileno())
    draft.replace(path)
