"""An option that is given twice adds up or is refused. It never keeps only its last value."""

import argparse
import subprocess
import sys

import pytest
from kestrel import cli
from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError


def parsers(parser):
    yield parser
    for action in parser._actions:
        if isinstance(action, argparse._SubParsersAction):
            for command in action.choices.values():
                yield from parsers(command)


OPTIONS = {
    f"{parser.prog} {action.option_strings[-1]}": (parser, action)
    for parser in parsers(cli._parser())
    for action in parser._actions
    if action.option_strings and action.nargs != 0
}
LISTS = {"--keep", "--where", "--exclude", "--queries", "--only", "--set", "--etcd", "--without"}
LISTS |= {"kestrel init --host", "kestrel outliers --batch", "kestrel report --batch"}


def parse(parser, action, *values):
    """What the option holds after a line that gives it each of `values`, and all else that the command needs."""
    line = ["1" for each in parser._actions if each.nargs in (None, "+") and not each.option_strings]
    for each in parser._actions:
        if each.required and each.option_strings and each is not action:
            line += [each.option_strings[0], "1"]
    for value, spelling in zip(values, action.option_strings * 2, strict=False):
        line += [spelling, value]
    return getattr(parser.parse_args(line), action.dest)


@pytest.mark.parametrize("name", OPTIONS)
def test_no_option_of_any_command_loses_a_value(name, capsys):
    parser, action = OPTIONS[name]
    values = ["2/4", "3/4"] if name.endswith("--slice") else list(action.choices or ["2", "3"])[:2]
    first, second = (parse(parser, action, value) for value in values)
    if LISTS & {name, name.split()[-1]} or isinstance(first, list):
        assert isinstance(first, list) and parse(parser, action, *values) == first + second
        return
    assert parse(parser, action, values[0], values[0]) == first != second
    with pytest.raises(SystemExit) as stop:
        parse(parser, action, *values)
    (line,) = capsys.readouterr().err.splitlines()
    assert stop.value.code == cli.EXIT_USAGE and f"{name.split()[-1]}: takes one value" in line


def test_a_first_value_counts_even_if_it_is_the_default_or_abbreviated(capsys):
    with pytest.raises(SystemExit):
        cli.main(["knn", "in", "out", "--metr=euclidean", "--metric", "cosine"])
    assert "--metric: takes one value" in capsys.readouterr().err


def test_settings_and_endpoints_add_up_but_no_setting_has_two_values(tmp_path, capsys):
    init = ["init", str(tmp_path), "--host=127.0.0.1", "--set=maintenance_seconds=7"]
    assert cli.main([*init, "--set=upkeep_seconds=8"]) == ConfigError.exit_code
    assert "maintenance_seconds is set twice" in capsys.readouterr().err
    for option, name in (("--ray", "ray_address"), ("--etcd", "etcd_endpoints")):
        assert (
            cli.main([*init, f"{option}=127.0.0.1:1", f"--set={name}=127.0.0.1:2"]) == ConfigError.exit_code
        )
        assert f"{name} is set twice" in capsys.readouterr().err
    urls = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]
    assert cli.main([*init, "--set=confine=true", f"--etcd={urls[0]},{urls[1]}", f"--etcd={urls[2]}"]) == 0
    settings = Config.load(tmp_path / "cluster.toml").settings
    assert (settings.maintenance_seconds, settings.confine, list(settings.etcd_endpoints)) == (7, True, urls)


def test_a_generator_writes_every_part_that_is_asked_for(tmp_path):
    options = ["--parts=4", "--only=1", "--only=3"]
    subprocess.run([sys.executable, "-m", "kestrel.datasets.cards", "400", tmp_path, *options], check=True)
    assert len(list(tmp_path.iterdir())) == 2
