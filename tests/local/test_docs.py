"""The examples in the documentation and in the commands' help."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from kestrel import cli
from kestrel.cli.notes import NOTES

from tests.examples import examples


def run(program: list[str], folder: Path) -> subprocess.CompletedProcess:
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    return subprocess.run(
        program, cwd=folder, env=os.environ | {"PATH": path}, text=True, capture_output=True, check=False
    )


@pytest.mark.parametrize("page", ["start.md", "data.md", "queries.md", "cards.md"])
def test_a_page_runs_word_for_word(page, tmp_path):
    assert examples(page)
    for language, text in examples(page):
        done = run([language, "-ec" if language == "sh" else "-c", text], tmp_path)
        assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("command", cli.EXAMPLES)
def test_the_help_shows_examples_that_parse(command, capsys):
    with pytest.raises(SystemExit):
        cli.main([command, "--help"])
    lines = capsys.readouterr().out.partition("examples:\n")[2].splitlines()
    assert len(lines) == len(cli.EXAMPLES[command])
    for line in lines:
        cli._parser().parse_args(line.split()[1:])


@pytest.mark.parametrize("command", NOTES)
def test_the_help_shows_each_note_as_a_paragraph(command, capsys, monkeypatch):
    monkeypatch.setenv("COLUMNS", "10000")
    with pytest.raises(SystemExit):
        cli.main([command, "--help"])
    lines = capsys.readouterr().out.splitlines()
    assert all(" ".join(note.split()) in lines for note in NOTES[command].split("\n\n"))


@pytest.fixture
def without_extras(tmp_path):
    """Runs Python code in a process that cannot import any optional package."""
    hidden = [
        "ray",
        "obstore",
        "boto3",
        "botocore",
        "prometheus_client",
        "google",
        "scipy",
        "sklearn",
    ]
    prelude = f"import sys; sys.modules.update(dict.fromkeys({hidden})); import kestrel.cli\n"
    return lambda code: run(["python", "-c", prelude + code], tmp_path)


def test_the_start_needs_no_extra(without_extras):
    for language, text in examples("start.md"):
        commands = [f"assert kestrel.cli.main({line.split()[1:]}) == 0" for line in text.splitlines()]
        done = without_extras(text if language == "python" else "\n".join(commands))
        assert done.returncode == 0, done.stderr


def test_a_client_of_a_cluster_needs_no_extra(without_extras):
    done = without_extras("kestrel.Client, kestrel.JobResult, kestrel.connect, kestrel.night")
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(
    ("code", "extra"),
    [
        ("kestrel.cli.main(['knn', 'a', 'b', '--ray', 'auto'])", "ray"),
        ("kestrel.knn_on_ray('a', 'b')", "ray"),
        ("kestrel.knn('s3://bucket/points')", "cloud"),
        ("kestrel.cli.main(['up', 'cluster', '--nodes', '2'])", "cluster"),
    ],
)
def test_a_missing_extra_says_what_to_install(without_extras, code, extra):
    assert f"pip install 'kestrel-knn[{extra}]'" in without_extras(code).stderr
