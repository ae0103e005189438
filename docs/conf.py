"""Settings for Sphinx. `make docs` builds the site into site/."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "python"))

project = "Kestrel"
extensions = ["myst_parser", "sphinx.ext.autodoc", "sphinx.ext.napoleon", "sphinxarg.ext"]
html_theme = "furo"
html_title = project
myst_heading_anchors = 3
autodoc_member_order = "bysource"
autodoc_typehints = "none"
autodoc_mock_imports = ["ray"]
highlight_language = "none"


def _name_files_outside_the_site(_app, _name, source: list[str]) -> None:
    """The pages are also read in the repository, where they can link to its other files. Here those are only named."""
    source[0] = re.sub(r"\[([^\]]+)\]\(\.\./([^)#]*)[^)]*\)", r"\1 (`\2` in the repository)", source[0])


def setup(app):
    app.connect("source-read", _name_files_outside_the_site)
