"""An input that changes under a job fails it. No result mixes two versions of a file."""

import contextlib
import mmap
import os
import pickle
import shutil
import tempfile
from pathlib import Path

import kestrel
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import convert_to_deltalake
from kestrel import _native, cli, errors
from kestrel.io.lake.pinning import ParquetRows
from kestrel.io.shards import PinnedInput
from kestrel.io.source import Reading

VECTORS = np.random.default_rng(0).normal(size=(500, 4)).astype(np.float32)
CARDS = pa.table({"card": [f"card-{row:03}" for row in range(500)], "vector": list(VECTORS)})
REFUSAL = "was (changed or removed|added to the input) while"


def write(path, step=1):
    """Writes the rows forwards or backwards. Both take the same number of bytes."""
    vectors = np.ascontiguousarray(VECTORS[::step])
    if path.suffix == ".parquet":
        table = CARDS.take(np.arange(500)[::step])
        pq.write_table(table, path, compression="none", use_dictionary=False, write_statistics=False)
    elif path.suffix == ".npy":
        np.save(path, vectors)
    elif path.suffix == ".fbin":
        path.write_bytes(np.uint32(vectors.shape).tobytes() + vectors.tobytes())
    else:
        np.hstack([np.full((500, 1), 4, np.uint32), vectors.view(np.uint32)]).tofile(path)
    return path


def renamed_over(path):
    write(path.with_stem(".new"), -1).rename(path)


def rewritten_with_its_old_time(path):
    before = path.stat()
    os.utime(write(path, -1), ns=(before.st_atime_ns, before.st_mtime_ns))
    assert (path.stat().st_size, path.stat().st_ino) == (before.st_size, before.st_ino)


def truncated(path):
    os.truncate(path, 100)


def removed(path):
    path.unlink()


def joined_by_another(path):
    shutil.copy(path, path.with_stem("more"))


CHANGES = [renamed_over, rewritten_with_its_old_time, truncated, removed, joined_by_another]


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "in").mkdir()
    return tmp_path / "in"


@pytest.fixture
def around_search(monkeypatch):
    """Has something happen just before the engine runs, or just after."""
    search = _native.run_local

    def arrange(before=lambda: None, after=lambda: None):
        monkeypatch.setattr(_native, "run_local", lambda *given: (before(), search(*given), after())[1])

    return arrange


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("are_queries", [False, True])
def test_the_command_never_names_the_wrong_card(folder, around_search, capsys, change, are_queries):
    path, out = write(folder / "cards.parquet"), folder.with_name("out")
    around_search(after=lambda: change(path))
    points = write(folder.with_name("points.npy"))
    given = [points, out, "--queries", folder] if are_queries else [folder, out, "--scores"]
    assert cli.main(["knn", *map(str, given), "--id-column=card"]) == errors.InputError.exit_code
    assert "start again once nothing writes to it" in capsys.readouterr().err
    assert not out.exists()


def id_column_of(suffix: str) -> str:
    return "card" if suffix == "parquet" else "id"


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("moment", ["before", "after"])
@pytest.mark.parametrize("suffix", ["parquet", "npy", "fbin", "fvecs"])
@pytest.mark.parametrize("are_queries", [False, True])
def test_a_change_of_any_input_fails_the_call(folder, around_search, change, moment, suffix, are_queries):
    path = write(folder / f"cards.{suffix}")
    around_search(**{moment: lambda: change(path)})
    given = {"points": VECTORS, "queries": folder} if are_queries else {"points": folder}
    with pytest.raises(errors.InputError, match=REFUSAL):
        kestrel.knn(**given, id_column=id_column_of(suffix))


def test_a_link_that_points_elsewhere_only_during_the_search_is_noticed(folder, around_search):
    first, second = write(folder / "first.parquet"), write(folder / "second.parquet", -1)
    link = folder / "latest.parquet"
    link.symlink_to(first)

    def point_at(target):
        link.unlink()
        link.symlink_to(target)

    around_search(lambda: point_at(second), lambda: point_at(first))
    with pytest.raises(errors.InputError, match=REFUSAL):
        kestrel.knn(link, id_column="card")


def test_files_that_are_no_input_may_come_and_go(folder, around_search):
    write(folder / "cards.parquet")
    around_search((folder / "_SUCCESS").touch, lambda: write(folder / ".next.parquet"))
    assert cli.main(["knn", str(folder), str(folder / "out"), "--id-column=card"]) == 0


@pytest.fixture(params=["disk", "tmpfs"])
def anywhere(request, folder):
    """tmpfs has no disk to flush to, so it never stamps a second write through a memory map."""
    with tempfile.TemporaryDirectory(dir="/dev/shm" if request.param == "tmpfs" else folder) as path:
        yield Path(path)


@pytest.mark.parametrize("suffix", ["parquet", "npy"])
def test_a_write_through_an_open_memory_map_never_names_the_wrong_card(anywhere, around_search, suffix):
    path, backwards = write(anywhere / f"cards.{suffix}"), write(anywhere / f".backwards.{suffix}", -1)
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[:] = path.read_bytes()  # Its pages are now dirty.
        around_search(after=lambda: mapped.write(backwards.read_bytes()))
        with pytest.raises(errors.InputError, match=REFUSAL):
            kestrel.knn(path, id_column=id_column_of(suffix))


@contextlib.contextmanager
def mapped_writer(path):
    """Yields a function that writes the rows forwards or backwards, through a map whose pages are already dirty."""
    versions = {step: write(path, step).read_bytes() for step in (-1, 1)}
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:

        def rewrite(step):
            mapped[:] = versions[step]

        rewrite(1)
        yield rewrite


@pytest.mark.parametrize("suffix", ["parquet", "npy", "fbin", "fvecs"])
def test_a_write_through_a_memory_map_is_noticed_even_if_it_is_undone(anywhere, around_search, suffix):
    with mapped_writer(anywhere / f"cards.{suffix}") as rewrite:
        kestrel.knn(anywhere, id_column=id_column_of(suffix))  # An open map alone is no reason to refuse.
        rewrite(1)
        around_search(lambda: rewrite(-1), lambda: rewrite(1))
        with pytest.raises(errors.InputError, match=REFUSAL):
            kestrel.knn(anywhere, id_column=id_column_of(suffix))


@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize("row", [0, 17_000, 39_999])
def test_one_value_that_is_other_only_during_the_search_is_noticed(anywhere, around_search, order, row):
    mapped = np.lib.format.open_memmap(anywhere / "a.npy", "w+", np.float32, (40_000, 3), order == "F")
    mapped[:] = np.random.default_rng(0).normal(size=mapped.shape)

    def negate():
        mapped[row, 2] *= -1

    assert kestrel.knn(anywhere, 1).report["digest"] == kestrel.knn(mapped, 1).report["digest"]
    around_search(negate, negate)
    with pytest.raises(errors.InputError, match=REFUSAL):
        kestrel.knn(anywhere, 1)


@pytest.mark.parametrize("is_table", [False, True])
def test_keys_that_are_other_only_while_they_are_read_are_noticed(anywhere, monkeypatch, is_table):
    batches = ParquetRows.batches

    def read_backwards(*given):
        rewrite(-1)
        try:
            yield from batches(*given)
        finally:
            rewrite(1)

    with mapped_writer(anywhere / "cards.parquet") as rewrite:
        if is_table:
            convert_to_deltalake(anywhere)
        monkeypatch.setattr(ParquetRows, "batches", read_backwards)
        with pytest.raises(errors.InputError, match=REFUSAL):
            kestrel.knn(anywhere, id_column="card")


@pytest.mark.parametrize("suffix", ["parquet", "npy"])
def test_a_worker_on_ray_reads_only_the_bytes_that_the_driver_saw(anywhere, suffix):
    with mapped_writer(anywhere / f"cards.{suffix}") as rewrite:
        sent = pickle.loads(pickle.dumps(PinnedInput([anywhere], Reading(id_column="card"))))
        sent.load(0)
        rewrite(-1)
        with pytest.raises(errors.InputError, match=REFUSAL):
            sent.load(0)
