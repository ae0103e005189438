"""The racks and copies that `init` and `up` write, and those that they refuse."""

import pytest
from kestrel import cli
from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError


def init(folder, *arguments) -> Config:
    assert cli.main(["init", str(folder), *arguments]) == 0
    return Config.load(folder)


def test_the_control_hosts_are_taken_from_each_rack_in_turn(tmp_path):
    config = init(tmp_path, "--copies=3", "--host", *(f"h{n}=127.0.0.{n + 1}@r{n // 3}" for n in range(9)))
    assert list(config.hosts) == ["h0", "h3", "h6", "h1", "h4", "h2", "h5", "h7", "h8"]
    assert (config.hosts["h4"].address, config.hosts["h4"].rack, config.settings.copies) == (
        "127.0.0.5",
        "r1",
        3,
    )


def test_a_cluster_that_uses_neither_has_a_file_that_earlier_releases_read(tmp_path):
    lines = init(tmp_path, "--host", "127.0.0.1", "127.0.0.2").path.read_text().splitlines()
    assert not [line for line in lines if line.startswith(("rack", "copies"))]


@pytest.mark.parametrize(
    ("command", "said"),
    [
        ("init --host 127.0.0.1@ 127.0.0.2@b", "'' cannot name a rack"),
        ("init --host 127.0.0.1@a/b", "'a/b' cannot name a rack"),
        ("init --host 127.0.0.1@a@b", "'a@b' cannot name a rack"),
        ("init --host h=@a", "has no address"),
        ("init --host 127.0.0.1@a 127.0.0.2", "127.0.0.2 has no rack"),
        ("init --host 127.0.0.1@east 127.0.0.2@East", "differ only in case"),
        ("init --host 127.0.0.1 127.0.0.2 --copies 3", "3 copies need 3 hosts"),
        ("init --host 127.0.0.1 127.0.0.2 --copies 1", "must be 2 or 3"),
        ("up --nodes 5 --copies 4", "must be 2 or 3"),
        ("up --nodes 4 --hosts 2 --copies 3", "3 copies need 3 hosts"),
        ("up --nodes 3 --racks 4", "cannot fill 4 racks"),
        ("up --copies 3 --set copies=2", "set twice"),
    ],
)
def test_an_impossible_layout_gets_one_line(tmp_path, capsys, command, said):
    verb, *options = command.split()
    assert cli.main([verb, str(tmp_path), *options]) == ConfigError.exit_code
    (line,) = capsys.readouterr().err.splitlines()
    assert said in line and not (tmp_path / "cluster.toml").exists()
