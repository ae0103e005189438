"""The versions of etcd, which differ in their flags and in the data that they can open."""

import re
from typing import NamedTuple


class Version(NamedTuple):
    """A version of etcd without its patch number, which is how its members agree on one."""

    major: int
    minor: int

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}"

    @staticmethod
    def first_in(text: str) -> "Version | None":
        """The first version that `text` names."""
        found = re.search(r"(\d+)\.(\d+)\.\d", text)
        return Version(int(found[1]), int(found[2])) if found else None
