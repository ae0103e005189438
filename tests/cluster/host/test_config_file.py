"""`cluster.toml` as editors save it, in any locale."""

import os
import subprocess
import sys

import pytest
from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError

TEXT = """format = 1
id = "0"
etcd_binary = "/opt/Zürich/etcd"
nodes = [{ name = "node0", host = "höst", port = 7500, dir = "node0", cores = 1, memory = 1 }]
hosts = [{ name = "höst", address = "127.0.0.1", port = 7400, dir = "host0" }]
"""


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_it_is_read_and_written_as_utf_8_in_any_locale(tmp_path, encoding):
    (path := tmp_path / "cluster.toml").write_text(TEXT, encoding)
    ascii_locale = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    program = "import sys; from kestrel.cluster.config import Config; Config.load(sys.argv[1]).save()"
    subprocess.run([sys.executable, "-c", program, path], env=os.environ | ascii_locale, check=True)
    assert "/opt/Zürich/etcd".encode() in path.read_bytes()
    assert list(Config.load(path).hosts) == ["höst"]


@pytest.mark.parametrize(
    ("data", "said"),
    [
        (TEXT.encode("latin-1"), "is not in UTF-8"),
        (TEXT.encode("utf-16"), "is not in UTF-8"),
        (TEXT.replace("format = 1", 'format = "1"').encode(), "write the number without quotes"),
        (TEXT.replace("format = 1", "format = 2").encode(), "has format 2, and this Kestrel reads 1"),
    ],
    ids=["latin-1", "utf-16", "quoted format", "later format"],
)
def test_a_refusal_names_its_cause(tmp_path, data, said):
    (path := tmp_path / "cluster.toml").write_bytes(data)
    with pytest.raises(ConfigError, match=said):
        Config.load(path)
