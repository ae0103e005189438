"""OUT appears whole, and where it was asked for, whatever others do in the folder that holds it."""

import os
import re
import resource
import shutil
import stat
import struct
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors

OPTIONS = ["--keep=card", "--regions=3", "--quiet"]
WRITES = ["-e", "trace=fsync,/^rename,/^link"]


def points(path, seed: int = 0) -> str:
    vectors = np.random.default_rng(seed).standard_normal((2000, 3), np.float32)
    pq.write_table(pa.table({"id": np.arange(2000), "vector": list(vectors), "card": np.arange(2000)}), path)
    return str(path)


@pytest.fixture
def held(tmp_path):
    """Starts a run that waits with its lists written. Returns what lets it go on, and gives its exit code."""
    runs = []

    def start(given, out):
        (failpoints := tmp_path / f"failpoints-{len(runs)}").mkdir()
        (failpoints / "knn.before_kept").touch()
        env = os.environ | {"KESTREL_FAILPOINTS": str(failpoints)}
        runs.append(
            run := subprocess.Popen([sys.executable, "-m", "kestrel", "knn", given, out, *OPTIONS], env=env)
        )
        while not (holds := list(failpoints.glob("knn.before_kept.*"))):
            assert run.poll() is None
            time.sleep(0.02)
        return lambda: holds[0].unlink() or run.wait()

    yield start
    for run in runs:
        run.kill()
        run.wait()


def test_a_run_whose_folder_was_cleared_fails_and_spares_the_next_run(tmp_path, held):
    out, second_input = tmp_path / "night/out", points(tmp_path / "second.parquet", seed=1)
    finish_first = held(points(tmp_path / "first.parquet"), out)
    shutil.rmtree(out.parent)
    finish_second = held(second_input, out)
    assert finish_first() == errors.UnavailableError.exit_code
    assert finish_second() == cli.main(["verify", second_input, str(out)]) == 0
    assert list(out.parent.iterdir()) == [out]


def test_a_run_that_has_lost_one_file_commits_nothing(tmp_path, held):
    out = tmp_path / "night/out"
    finish = held(points(tmp_path / "in.parquet"), out)
    min(out.parent.glob("*/*.parquet")).unlink()
    assert finish() == errors.UnavailableError.exit_code
    assert not any(out.parent.iterdir())


def test_a_link_put_in_the_place_of_a_stage_is_not_followed(tmp_path, held):
    out, home = tmp_path / "night/out", tmp_path / "home"
    finish = held(points(tmp_path / "in.parquet"), out)
    (stage,) = out.parent.iterdir()
    before = {file.name: file.read_bytes() for file in shutil.copytree(stage, home).iterdir()}
    stage.rename(tmp_path / "aside")
    stage.symlink_to(home)
    assert finish() == errors.UnavailableError.exit_code and not os.path.lexists(out)
    assert {file.name: file.read_bytes() for file in home.iterdir()} == before


@pytest.mark.parametrize("name", [".out.partial", ".out.partial-0123abcd"])
@pytest.mark.parametrize("plant", [os.symlink, os.rename])
def test_what_is_planted_under_a_stages_name_is_left_alone(tmp_path, name, plant):
    (tmp_path / "home").mkdir()
    (tmp_path / "home/notes").write_text("the only copy")
    plant(tmp_path / "home", tmp_path / name)
    assert cli.main(["knn", points(tmp_path / "in.parquet"), str(tmp_path / "out"), *OPTIONS]) == 0
    assert os.listdir(tmp_path / name) == ["notes"]


def test_a_result_has_the_rights_of_any_new_folder(tmp_path):
    (tmp_path / "plain").mkdir()
    assert cli.main(["knn", points(tmp_path / "in.parquet"), str(tmp_path / "out"), *OPTIONS]) == 0
    assert len({stat.S_IMODE((tmp_path / name).stat().st_mode) for name in ("plain", "out")}) == 1


@pytest.mark.parametrize(
    "url",
    ["gcs://lake/out", "hdfs://name/out", "S3://lake/out", "s3:/lake/out", "dbfs:/out", "file://host/out"],
)
def test_an_unknown_url_is_not_taken_for_a_folder(tmp_path, monkeypatch, capsys, url):
    monkeypatch.chdir(tmp_path)
    assert cli.main(["knn", points("in.parquet"), url]) == errors.InputError.exit_code
    assert url in capsys.readouterr().err and os.listdir() == ["in.parquet"]


@pytest.mark.parametrize("out", [" s3://lake/out", "base/s3://lake/out", "~/out", "file://{}/my%20out"])
def test_a_name_that_was_meant_otherwise_is_not_made_a_folder(tmp_path, monkeypatch, out):
    monkeypatch.chdir(tmp_path)
    assert cli.main(["knn", points("in.parquet"), out.format(tmp_path)]) == errors.InputError.exit_code
    assert os.listdir() == ["in.parquet"]


def test_a_file_url_names_its_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    given = points("in.parquet"), f"file://{tmp_path}/out"
    assert cli.main(["knn", *given]) == cli.main(["verify", *given]) == 0
    assert sorted(os.listdir()) == ["in.parquet", "out"]


@pytest.mark.parametrize("command", ["outliers", "outliers --format=parquet", "report"])
@pytest.mark.parametrize("earlier", [None, "file", "link"])
def test_a_list_that_cannot_be_written_whole_is_not_left_in_part(tmp_path, command, earlier):
    """A CSV that is cut short looks like a shorter list, and its last row may name another card."""
    assert cli.main(["knn", points(tmp_path / "in.parquet"), f"{tmp_path}/out", "--scores", *OPTIONS]) == 0
    (reports := tmp_path / "reports").mkdir()
    path = reports / "cards"
    if earlier == "link":
        path.symlink_to("../elsewhere")
    if earlier:
        path.write_text("the earlier list")
        path.chmod(0o640)
    arguments = [*command.split(), f"{tmp_path}/out", f"--output={path}"]
    limit = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))
    assert subprocess.run(
        [sys.executable, "-m", "kestrel", *arguments], preexec_fn=limit, check=False
    ).returncode
    left = {None: [], "file": [b"the earlier list"], "link": [b""]}[earlier]
    assert [file.read_bytes() for file in reports.iterdir()] == left

    assert cli.main(arguments) == 0
    assert os.listdir(reports) == ["cards"] and path.stat().st_size > 4096
    assert path.is_symlink() == (earlier == "link")
    assert stat.S_IMODE(path.stat().st_mode) == (
        0o640 if earlier else stat.S_IMODE((tmp_path / "in.parquet").stat().st_mode)
    )


def traced(log, options: list[str], *arguments, program=("-m", "kestrel"), code=0) -> str:
    if not shutil.which("strace"):
        pytest.skip("strace is not installed")
    command = [sys.executable, *program, *arguments]
    assert subprocess.run(["strace", "-fy", "-o", log, *options, *command], check=False).returncode == code
    return log.read_text()


def unsynced(calls: str, out: Path, root: Path) -> list[str]:
    """What a power cut could take of `out` after these calls, if every folder below `root` is new."""
    before, after = calls, calls
    draft = re.search(rf'(?:rename|link)\w*\(.*"([^"]+)", .*"{re.escape(str(out))}"', calls)
    if draft:
        before, after = calls[: draft.start()], calls[draft.end() :]
    written = draft[1] if draft else out
    contents = [f"{written}", *(f"{written}/{name}" for name in (os.listdir(out) if out.is_dir() else ()))]
    folders = [str(folder) for folder in out.parents if folder.is_relative_to(root)]
    is_synced = lambda path, calls: re.search(rf"fsync\(\d+<{re.escape(path)}>", calls)
    return [path for path in contents if not is_synced(path, before)] + [
        path for path in folders if not is_synced(path, after)
    ]


@pytest.mark.parametrize("options", [[], ["--fsync"], ["--radius=0.1"], ["--queries={}", "--keep=card"]])
def test_out_is_on_the_disk_before_the_command_exits(tmp_path, options):
    given, out = points(tmp_path / "in.parquet"), tmp_path / "results/2026/03/out"
    if options:  # As a run that was killed leaves them.
        out.parent.mkdir(parents=True)
    options = [option.format(given) for option in options]
    calls = traced(tmp_path / "log", WRITES, "knn", given, out, *options, "--quiet")
    assert unsynced(calls, out, tmp_path) == []


@pytest.mark.parametrize("is_link", [False, True])
def test_a_list_is_on_the_disk_before_the_command_exits(tmp_path, is_link):
    assert cli.main(["knn", points(tmp_path / "in.parquet"), f"{tmp_path}/out", "--scores", *OPTIONS]) == 0
    (path := tmp_path / "lists/03/a.csv").parent.mkdir(parents=True)
    (link := tmp_path / "latest.csv").symlink_to(path)
    calls = traced(
        tmp_path / "log", WRITES, "outliers", tmp_path / "out", "--output", link if is_link else path
    )
    assert unsynced(calls, path, tmp_path) == []


@pytest.mark.parametrize(
    "code",
    [
        "import kestrel; kestrel.Index([[0.0], [1.0]]).save('{}')",
        "from kestrel.io.lake import store; store.put('{}', b'what a worker on Ray writes')",
        "from kestrel.core.files import Path, write_private; write_private(Path('{}'), 'a token', durable=True)",
    ],
)
def test_a_file_is_on_the_disk_before_its_writer_returns(tmp_path, code):
    (path := tmp_path / "new/03/file").parent.mkdir(parents=True)
    calls = traced(tmp_path / "log", WRITES, code.format(path), program=["-c"])
    assert unsynced(calls, path, tmp_path) == []


@pytest.mark.parametrize("error, code", [("EINVAL", 0), ("EIO", errors.StorageError.exit_code)])
def test_a_folder_that_cannot_be_synced_fails_the_command_only_if_its_disk_fails(tmp_path, error, code):
    given, out = points(tmp_path / "in.parquet"), tmp_path / "out"
    options = ["-P", tmp_path, "-e", "trace=fsync", "-e", f"inject=fsync:error={error}"]
    assert "INJECTED" in traced(tmp_path / "log", options, "knn", given, out, "--quiet", code=code)


def test_a_list_is_written_to_a_file_system_that_cannot_rename(tmp_path):
    """Those that mount a bucket answer that the call is not implemented."""
    assert cli.main(["knn", points(tmp_path / "in.parquet"), f"{tmp_path}/out", "--scores", *OPTIONS]) == 0
    options = ["-e", "trace=/^rename", "-e", "inject=/^rename:error=ENOSYS"]
    calls = traced(tmp_path / "log", options, "outliers", tmp_path / "out", f"--output={tmp_path}/a.csv")
    assert "INJECTED" in calls and (tmp_path / "a.csv").read_text().startswith("id,")


def test_a_list_that_is_replaced_gains_no_reader_and_keeps_its_attributes(tmp_path):
    assert cli.main(["knn", points(tmp_path / "in.parquet"), f"{tmp_path}/out", "--scores", *OPTIONS]) == 0
    (path := tmp_path / "a.csv").touch(0o640)
    # The owner, user 65534, the group, the mask and others, as `setfacl -d -m u:65534:r` leaves them.
    entries = (1, 7, -1), (2, 4, 65534), (4, 5, -1), (16, 5, -1), (32, 0, -1)
    try:
        os.setxattr(path, "user.label", b"secret")
        os.setxattr(
            tmp_path,
            "system.posix_acl_default",
            b"\2\0\0\0" + b"".join(struct.pack("<HHi", *e) for e in entries),
        )
    except OSError:
        pytest.skip("this file system has no access lists")
    before = os.listxattr(path)
    assert cli.main(["outliers", f"{tmp_path}/out", f"--output={path}"]) == 0
    assert path.stat().st_size and os.listxattr(path) == before
