"""Every reader refuses a damaged result, and a run of the same job does not take it for a commit."""

import json
import os
import re
import shutil
from pathlib import Path

import kestrel
import numpy as np
import pytest
from kestrel import cli, errors
from kestrel.io.lake import manifest
from kestrel.io.lake.manifest import Output


@pytest.fixture(scope="module")
def whole(tmp_path_factory) -> Path:
    """The input, and its result both as a `plain` folder and `listed` by a manifest."""
    folder = tmp_path_factory.mktemp("whole")
    np.save(folder / "in.npy", np.random.default_rng(0).standard_normal((3000, 3), np.float32))
    assert cli.main(["knn", str(folder / "in.npy"), str(folder / "plain"), "--scores", "--regions=3"]) == 0
    copy(folder / "plain", folder / "listed")
    return folder


def copy(result: Path, out: Path, job_key: str = "job") -> None:
    with manifest.new_result(str(out), job_key) as put:
        for file in result.iterdir():
            put(file.name, file)


def first(out: Path) -> Path:
    return min(out.glob("*.parquet"))


def edit_report(out: Path, edit) -> None:
    edit(report := json.loads((out / "_report.json").read_text()))
    (out / "_report.json").write_text(json.dumps(report))


def flip_a_bit(out: Path) -> None:
    data = bytearray(first(out).read_bytes())
    data[len(data) // 2] ^= 1
    first(out).write_bytes(data)


def zero_the_pages(out: Path) -> None:
    for file in out.glob("*.parquet"):
        data = file.read_bytes()
        footer = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
        file.write_bytes(data[:4] + bytes(footer - 4) + data[footer:])


def unlist_a_file(out: Path) -> None:
    edit_report(out, lambda report: report.get("files", {}).pop(first(out).name, None))
    first(out).unlink()


def flip_a_digit_of_the_report(out: Path) -> None:
    data = bytearray((out / "_report.json").read_bytes())
    data[re.search(rb'"tasks_run": \d+', data).end() - 1] ^= 1
    (out / "_report.json").write_bytes(data)


DAMAGE = {
    "a file lost": lambda out: first(out).unlink(),
    "all files lost": lambda out: [file.unlink() for file in out.glob("*.parquet")],
    "a file neither there nor listed": unlist_a_file,
    "a file cut short": lambda out: os.truncate(first(out), 100),
    "a file zeroed": lambda out: first(out).write_bytes(bytes(first(out).stat().st_size)),
    "pages zeroed": zero_the_pages,
    "a report cut short": lambda out: os.truncate(out / "_report.json", 100),
    "an empty report": lambda out: os.truncate(out / "_report.json", 0),
    "a flipped bit": flip_a_bit,
    "a flipped digit in the report": flip_a_digit_of_the_report,
}
#: Without checksums, a flipped bit shows only to `verify`.
CASES = [(name, is_old) for name in DAMAGE for is_old in (False, True) if not (is_old and "flipped" in name)]


def copy_of(result: Path, folder: Path, is_old: bool) -> Path:
    out = shutil.copytree(result, folder / "out")
    if is_old:
        edit_report(out, lambda report: report.pop("checksums", None))
    return out


def exit_codes(whole: Path, out: Path) -> set[int]:
    readers = ["outliers", out], ["neighbors", out, 7], ["report", out, "-o", out.with_name("page.html")]
    commands = *readers, ["verify", whole / "in.npy", out, "--rows=1", "--top=1"]
    return {cli.main(list(map(str, command))) for command in commands}


@pytest.mark.parametrize("kind", ["plain", "listed"])
@pytest.mark.parametrize(("damage", "is_old"), CASES)
def test_every_reader_refuses_a_damaged_result(whole, tmp_path, kind, damage, is_old):
    DAMAGE[damage](out := copy_of(whole / kind, tmp_path, is_old))
    assert exit_codes(whole, out) == {errors.WrongResultError.exit_code}


@pytest.mark.parametrize("kind", ["plain", "listed"])
def test_a_result_without_checksums_is_read(whole, tmp_path, kind):
    out = copy_of(whole / kind, tmp_path, is_old=True)
    assert exit_codes(whole, out) == {0}
    assert kestrel.outliers(out) == kestrel.outliers(whole / kind)


@pytest.mark.parametrize(("damage", "is_old"), CASES)
def test_the_same_job_mends_a_damaged_result(whole, tmp_path, damage, is_old):
    out = copy_of(whole / "listed", tmp_path, is_old)
    assert Output(str(out)).committed("job")
    DAMAGE[damage](out)
    assert Output(str(out)).committed("job") is None
    copy(whole / "plain", out)
    assert kestrel.outliers(out) == kestrel.outliers(whole / "plain")
    assert len(os.listdir(out)) == len(os.listdir(whole / "plain")) + 1  # The commit marker.


@pytest.mark.parametrize("damage", ["a flipped bit", "a report cut short"])
def test_another_job_spares_a_damaged_result(whole, tmp_path, damage):
    DAMAGE[damage](out := copy_of(whole / "listed", tmp_path, is_old=False))
    left = sorted(os.listdir(out))
    with pytest.raises(errors.ConflictError):
        copy(whole / "plain", out, "another")
    assert sorted(os.listdir(out)) == left
