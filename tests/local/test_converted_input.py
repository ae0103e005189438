"""A file that is read from a converted copy must hold still, as any other must."""

import mmap
import tempfile

import pytest
from kestrel.errors import InputError
from kestrel.io import inputs


@pytest.mark.parametrize("change", [lambda path: path.write_text("x,y\n1,2\n"), lambda path: path.unlink()])
def test_a_change_after_the_conversion_is_noticed(tmp_path, change):
    (path := tmp_path / "points.csv").write_text("x,y\n1,2\n3,4\n")
    with inputs.opened(path) as source:
        source.points.check_unchanged()
        change(path)
        with pytest.raises(InputError, match="was changed"):
            source.points.check_unchanged()


def test_a_write_through_a_map_is_noticed():
    """On a tmpfs, only the first write to a mapped page changes the file's times."""
    with tempfile.NamedTemporaryFile(dir="/dev/shm", suffix=".csv", buffering=0) as file:
        file.write(b"x,y\n1,2\n3,4\n")
        with mmap.mmap(file.fileno(), 0) as mapped:
            mapped[4:5] = b"5"
            with inputs.opened(file.name) as source:
                mapped[4:5] = b"6"
                with pytest.raises(InputError, match="was changed"):
                    source.points.check_unchanged()
