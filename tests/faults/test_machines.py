"""A fault that is made with strace must strike, or end the run: it may neither hang nor pass unnoticed."""

import os
import shutil
import subprocess
import sys

import pytest

from . import machines
from .campaign import can_make_sandboxes

FAIL_SYNCS = ["-e", "trace=fsync", "-e", "inject=fsync:error=EIO"]
#: A stopped strace reports nothing and ignores SIGTERM, like one that hangs.
MISHAPS = pytest.mark.parametrize("mishap", ["kill -STOP $$", "exit 1"], ids=["hangs", "exits"])
SYNC_ON_REQUEST = "import os, sys; print(flush=True); input(); os.fsync(os.open(sys.argv[1], os.O_RDONLY))"


@pytest.fixture
def writer(tmp_path):
    if not can_make_sandboxes():
        pytest.skip("needs root, to trace a process")
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", SYNC_ON_REQUEST, tmp_path], text=True, **pipes) as child:
        child.stdout.readline()
        yield child
        child.kill()


def at_the_start_of_strace(command: str, monkeypatch, folder, only_once: bool) -> None:
    is_due = f"mkdir {folder}/stopped 2>/dev/null" if only_once else "true"
    (folder / "strace").write_text(f'#!/bin/sh\n{is_due} && {command}\nexec {shutil.which("strace")} "$@"\n')
    (folder / "strace").chmod(0o755)
    monkeypatch.setenv("PATH", f"{folder}:{os.environ['PATH']}")


@MISHAPS
def test_the_fault_strikes_although_the_first_strace_fails(mishap, writer, tmp_path, monkeypatch):
    at_the_start_of_strace(mishap, monkeypatch, tmp_path, only_once=True)
    monkeypatch.setattr(machines, "STRACE_SECONDS", 3)
    with machines.tracing([writer.pid], FAIL_SYNCS, tmp_path / "log"):
        assert "Input/output error" in writer.communicate("\n")[1]


@MISHAPS
def test_a_fault_that_cannot_strike_ends_the_run(mishap, writer, tmp_path, monkeypatch):
    at_the_start_of_strace(mishap, monkeypatch, tmp_path, only_once=False)
    monkeypatch.setattr(machines, "STRACE_SECONDS", 0.2)
    with pytest.raises(TimeoutError), machines.tracing([writer.pid], FAIL_SYNCS, tmp_path / "log"):
        pass


def test_a_fault_that_misses_one_of_its_processes_ends_the_run(writer, tmp_path, monkeypatch):
    """A process can have only one tracer."""
    with machines.tracing([writer.pid], FAIL_SYNCS, tmp_path / "first"):
        monkeypatch.setattr(machines, "STRACE_SECONDS", 0.5)
        with (
            subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other,
            pytest.raises(TimeoutError),
            machines.tracing([other.pid, writer.pid], FAIL_SYNCS, tmp_path / "log"),
        ):
            pass


def test_a_process_that_ends_before_strace_attaches_is_no_miss(writer, tmp_path, monkeypatch):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other:
        at_the_start_of_strace(f"kill {other.pid} && sleep 0.2", monkeypatch, tmp_path, only_once=True)
        with machines.tracing([other.pid, writer.pid], FAIL_SYNCS, tmp_path / "log"):
            assert "Input/output error" in writer.communicate("\n")[1]
