"""What a killed process left in a temporary folder goes with the next, and what is in use stays."""

import subprocess
import sys
from pathlib import Path

from kestrel.core.scratch_folder import ScratchFolder

HOLDER = """
import pathlib, sys
from kestrel.core.scratch_folder import ScratchFolder
folder = ScratchFolder(".kestrel-", sys.argv[1])
pathlib.Path(folder.name, "cards").write_text("4111")
print(folder.name, flush=True)
input()
"""


def test_only_a_killed_processs_folder_is_cleared(tmp_path):
    (other := tmp_path / "kestrel-of-the-user").mkdir()
    (other / "notes").touch()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", HOLDER, tmp_path], **pipes) as holder:
        held = Path(holder.stdout.readline().strip())
        with ScratchFolder(parent=tmp_path) as own:
            Path(own, "points").touch()
            with ScratchFolder(parent=tmp_path):
                assert (held / "cards").exists() and Path(own, "points").exists()
        holder.kill()
    with ScratchFolder(parent=tmp_path):
        assert not held.exists()
    assert list(tmp_path.iterdir()) == [other]
