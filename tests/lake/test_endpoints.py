"""A private store gets every request, whichever of AWS's settings names it.

A fault here would send requests to Amazon, so each test runs in a network that has nothing but loopback.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from kestrel import errors

from .private_store import HOST, KEYS, SETTINGS
from .sandbox import KESTREL, Machine, can_isolate, finish


@pytest.fixture
def run_offline(tmp_path):
    if not can_isolate():
        pytest.skip("needs root, for namespaces")
    machine, pipes = Machine(is_isolated=True), {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    base = {"PATH": os.environ["PATH"], "HOME": str(tmp_path), "PYTHONPATH": str(Path(__file__).parents[2])}
    base |= {"AWS_EC2_METADATA_DISABLED": "true"}
    (hosts := tmp_path / "hosts").write_text(f"{Path('/etc/hosts').read_text()}\n127.0.0.1 {HOST}\n")
    finish(machine.popen(["mount", "--bind", hosts, "/etc/hosts"], base, **pipes))
    yield lambda command, env: finish(machine.popen(command, base | env, **pipes), check=False)
    machine.destroy()


@pytest.mark.parametrize(("setting", "where"), [*((each, "here") for each in SETTINGS), ("profile", "ray")])
def test_files_and_tables_are_read_and_written_at_the_endpoint_that_is_set(run_offline, setting, where):
    done = run_offline([sys.executable, "-m", "tests.lake.private_store", setting, where], {})
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(
    ("config", "words"),
    [
        ("[profile other]", "profile (bank) could not be found"),
        ("[profile bank]\nservices = own", '"own" services configuration does not exist'),
        ("[profile bank]\nendpoint_url = store.bank", "Invalid endpoint: store.bank"),
        ("[profile bank", "Unable to parse config file"),
    ],
)
def test_faulty_settings_are_refused_and_not_taken_to_mean_amazon(run_offline, tmp_path, config, words):
    (tmp_path / "config").write_text(config)
    env = KEYS | {"AWS_PROFILE": "bank", "AWS_CONFIG_FILE": str(tmp_path / "config")}
    done = run_offline([*KESTREL, "knn", "s3://lake/cards", tmp_path / "out"], env)
    assert (done.returncode, done.stderr.count("\n")) == (errors.InputError.exit_code, 1), done.stderr
    assert words in done.stderr


@pytest.mark.parametrize(
    ("name", "value"), [("AWS_ENDPOINT_URL_S3", ""), ("AWS_ENDPOINT_URL", ""), ("AWS_ENDPOINT", "store:9000")]
)
def test_a_variable_that_holds_no_url_is_refused(run_offline, tmp_path, name, value):
    """A script that copies it from an unset variable leaves it empty, and did not mean Amazon."""
    done = run_offline([*KESTREL, "knn", "s3://lake/cards", tmp_path / "out"], KEYS | {name: value})
    assert (done.returncode, done.stderr.count("\n")) == (errors.InputError.exit_code, 1), done.stderr
    assert f"{name} is {value!r}" in done.stderr
