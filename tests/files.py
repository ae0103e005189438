"""Looks into folders that running processes change."""

import contextlib
import glob
from pathlib import Path


def find_files(folder: Path, pattern: str) -> list[Path]:
    """Like `Path.glob`, which raises if a folder is removed while it looks."""
    names = glob.glob(pattern, root_dir=folder, recursive=True, include_hidden=True)
    return [folder / name for name in sorted(names)]


def ask_threads(pid: int, ask) -> list:
    """What `ask` says of each thread of the process, but for those that end meanwhile."""
    answers = []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            answers.append(ask(int(thread.name)))
    return answers
