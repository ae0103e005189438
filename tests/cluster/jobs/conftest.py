"""Data with a known answer, and a way to stop a cluster's processes at a chosen point."""

import json
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import pytest
from kestrel.datasets import cards

from tests.cluster.conftest import ARRIVAL_SECONDS


class Points(NamedTuple):
    #: Each can be ingested as a batch.
    files: list[Path]
    #: What `kestrel knn` gives for them all, with these options.
    digest: str
    options: tuple = ("--k=20", "--regions=12")


@pytest.fixture(scope="session")
def points(tmp_path_factory) -> Points:
    folder = tmp_path_factory.mktemp("points")
    files = cards.write(folder / "in", 60_000, 6)
    command = [sys.executable, "-m", "kestrel", "knn", folder / "in", folder / "out", "--quiet"]
    subprocess.run(command, check=True)
    return Points(files, json.loads((folder / "out/_report.json").read_text())["digest"])


class Failpoints:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.env = {"KESTREL_FAILPOINTS": str(folder)}

    def arm(self, point: str, action: str = "") -> None:
        """With no action, the first process to reach `point` waits there until `release`."""
        (self.folder / "draft").write_text(action)
        (self.folder / "draft").rename(self.folder / point)

    def wait(self, point: str) -> int:
        """The pid of the process that has reached `point`."""
        deadline = time.monotonic() + ARRIVAL_SECONDS
        while not (hits := list(self.folder.glob(f"{point}.*"))):
            assert time.monotonic() < deadline, f"nothing reached {point}"
            time.sleep(0.005)
        return int(hits[0].suffix[1:])

    def release(self) -> None:
        for file in self.folder.iterdir():
            file.unlink(missing_ok=True)


@pytest.fixture(scope="module")
def module_failpoints(tmp_path_factory) -> Failpoints:
    return Failpoints(tmp_path_factory.mktemp("failpoints"))


@pytest.fixture
def failpoints(module_failpoints):
    yield module_failpoints
    module_failpoints.release()
