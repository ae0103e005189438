"""The examples in the documentation, for tests to run."""

import re
from pathlib import Path

DOCS = Path(__file__).parent.parent / "docs"


def examples(page: str) -> list[tuple[str, str]]:
    """The language and the text of each fenced block of Python or shell, in order."""
    return re.findall(r"^```(python|sh)\n(.*?)^```$", (DOCS / page).read_text(), re.DOTALL | re.MULTILINE)
