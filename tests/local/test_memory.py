"""A job stays within `--memory`, by the kernel's count, or is refused with what it would need."""

import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli, errors
from kestrel.core.options import JobOptions
from kestrel.io import inputs
from kestrel.runtime import local

#: `ru_maxrss` would include the parent's memory, which a child has until it executes.
MEASURED = (
    "import sys; from kestrel import cli; assert not cli.main(sys.argv[1:]); "
    "print(open('/proc/self/status').read())"
)
#: What follows this runs in a child, which has another allocator.
FORKED = "import os, kestrel._native\nif os.fork(): os._exit(bool(os.wait()[1]))\n"
UNTIL_STAGE = """
import os, pathlib, sys, tempfile
from kestrel.core.options import JobOptions
from kestrel.io import inputs
from kestrel.runtime import local

path, folder, stage, k, regions, mib = *sys.argv[1:4], *map(int, sys.argv[4:7])
other_inputs = sys.argv[7:]

def observe(event):
    # Each is a job of this process that begins and ends while the first one runs.
    while other_inputs:
        with inputs.opened(other_inputs.pop()) as other, tempfile.TemporaryDirectory(dir=folder) as out:
            local.run_job(other.points, pathlib.Path(out), JobOptions(k), memory=8 << 30)
    if event.get("progress", {}).get("stage") == stage:
        print(open("/proc/self/status").read(), flush=True)
        os._exit(0)

with inputs.opened(path) as source:
    local.run_job(source.points, pathlib.Path(folder), JobOptions(k, regions=regions or None), memory=mib << 20, observe=observe)
"""
#: Prints the refusal, or "started". A limit of 0 is the default one.
STARTED_OR_REFUSED = """
import os, pathlib, sys
import numpy as np
from kestrel import errors
from kestrel.core.options import JobOptions
from kestrel.io import inputs
from kestrel.runtime import local

def observe(event):
    print("started", flush=True)
    os._exit(0)

folder, memory = pathlib.Path(sys.argv[1]), int(sys.argv[2]) << 20 or None
with inputs.opened(np.zeros((1_200_000, 256), np.float32)) as source:
    try:
        local.run_job(source.points, folder, JobOptions(5), threads=2, memory=memory, observe=observe)
    except errors.InputError as refusal:
        print(refusal)
"""


def peak_mib(status: str) -> float:
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) / 1024


def run(
    points: np.ndarray, out: Path, *options: str, first: str = "", threads: int = 4
) -> tuple[float, dict]:
    """The peak resident MiB of the command, and its report."""
    np.save(source := out.with_suffix(".npy"), points)
    command = [
        sys.executable,
        "-c",
        first + MEASURED,
        "knn",
        source,
        out,
        "--quiet",
        f"--threads={threads}",
        *options,
    ]
    return peak_mib(subprocess.check_output(command, text=True)), json.loads(
        (out / "_report.json").read_text()
    )


def cloud(rows: int, dim: int, spanned: int) -> np.ndarray:
    random = np.random.default_rng(0)
    return random.standard_normal((rows, spanned), np.float32) @ random.random((spanned, dim), np.float32)


@pytest.mark.parametrize(
    ("shape", "mib", "options"),
    [
        pytest.param((10_000, 2048, 8), 256, [], id="wide vectors"),
        pytest.param((60_000, 24, 24), 160, ["--k=300"], id="long lists"),
        pytest.param((500_000, 24, 4), 64, ["--regions=3", "--scores"], id="regions in segments"),
    ],
)
def test_a_job_stays_within_its_memory_and_gives_the_same_rows(tmp_path, shape, mib, options):
    interpreter, _ = run(cloud(10, 2, 2), tmp_path / "idle")
    ample, expected = run(points := cloud(*shape), tmp_path / "ample", "--memory=8GiB", *options)
    peak, report = run(points, tmp_path / "tight", f"--memory={mib}MiB", *options)
    print(interpreter, peak, ample)
    assert peak - interpreter < mib < ample - interpreter
    assert report["digest"] == expected["digest"] and report["plan"]["chosen"]["segments"] > 1


def test_a_job_in_a_forked_child_stays_within_its_memory_and_gives_the_same_rows(tmp_path):
    interpreter, _ = run(cloud(10, 2, 2), tmp_path / "idle", first=FORKED)
    _, expected = run(points := cloud(10_000, 2048, 8), tmp_path / "ample")
    peak, report = run(points, tmp_path / "tight", "--memory=256MiB", first=FORKED)
    assert peak - interpreter < 256 and report["digest"] == expected["digest"]


def test_a_job_runs_that_fits_in_its_memory_but_not_in_one_threads_share(tmp_path):
    """The tasks that draw the sample expect many segments, and so a scan. The one that reads it does not."""
    _, expected = run(points := cloud(1_000_000, 2, 2), tmp_path / "ample", "--k=10", "--memory=8GiB")
    _, report = run(points, tmp_path / "shared", "--k=10", "--memory=512MiB", threads=16)
    assert report["digest"] == expected["digest"]


def test_points_that_a_whole_cloud_would_list_are_searched_for_within_memory(tmp_path):
    """In 64 dimensions, the centre of a cloud is nearer to each of its points than any other point is."""
    points = np.random.default_rng(0).standard_normal((24_000, 64), np.float32)
    points[:4_000] *= 1e-3
    interpreter, _ = run(cloud(10, 2, 2), tmp_path / "idle")
    _, expected = run(points, tmp_path / "whole", "--regions=1")
    peak, report = run(points, tmp_path / "tight", "--regions=2", "--memory=128MiB")
    assert peak - interpreter < 128 and report["digest"] == expected["digest"]


def bot_across_a_border():
    """Its listers are just too few to make hubs of its points."""
    random = np.random.default_rng(0)
    bot = 3.2 * np.eye(24)[0] + 1e-3 * random.standard_normal((40_000, 24))
    return np.vstack([random.standard_normal((100_000, 24)), bot])


def rounded_copies_in_a_cloud():
    """The group's distances from any other point tie in float32."""
    random = np.random.default_rng(0)
    centre = random.standard_normal(64, np.float32)
    group = (centre.view(np.int32) + random.integers(-1, 2, (3000, 64), np.int32)).view(np.float32)
    return np.vstack([centre + random.standard_normal((12_000, 64)), group])


def missing_values():
    """Every ordinary point is about equally far from these, and each of them must list some."""
    points = cloud(30_000, 24, 2)
    for column in range(4):
        points[column * 900 : (column + 1) * 900, column] = -9999
    return points


def group_in_a_cloud():
    points = np.random.default_rng(0).standard_normal((12_000, 32))
    points[::3] *= 1e-3
    return points


def huge_values():
    """They set the widest direction, and all other points tie along it."""
    points = cloud(800_000, 24, 2)
    points[:, :4] = 1
    for column in range(4):
        points[column::300, column] = -1e30
    return points


def pairs_of_categories():
    """Each point has 196 others at one distance, and all the rest tie at a second. Every sender's points would all be found in reverse."""
    first, second = np.triu_indices(100, 1)
    return np.eye(100)[first] + np.eye(100)[second]


def noise_in_halves():
    """One half sends nearly all its points to the other, and each has about a hundred candidates."""
    return np.random.default_rng(0).standard_normal((165_000, 32))


def little_noise():
    """Its regions have about k points. Those with fewer give no finite radius, and are told k by every other region."""
    return np.random.default_rng(0).standard_normal((7000, 8))


def share_of_limit(folder: Path, points: np.ndarray, k: int, regions: int) -> float:
    """The peak of a job that has 128 MiB, over that. Its rows must be those of one ample region."""
    points = np.random.default_rng(1).permutation(points).astype(np.float32)
    interpreter, _ = run(cloud(10, 2, 2), folder / "idle")
    _, expected = run(points, folder / "whole", f"--k={k}", "--regions=1")
    peak, report = run(points, folder / "tight", f"--k={k}", f"--regions={regions}", "--memory=128MiB")
    assert report["digest"] == expected["digest"]
    return (peak - interpreter) / 128


@pytest.mark.parametrize(
    ("make", "k", "regions"),
    [
        (bot_across_a_border, 20, 2),
        (rounded_copies_in_a_cloud, 20, 2),
        (group_in_a_cloud, 500, 8),
        (missing_values, 1000, 2),
        (huge_values, 20, 1),
        (pairs_of_categories, 400, 4),
        (noise_in_halves, 30, 2),
        (little_noise, 1000, 7),
    ],
)
def test_skewed_points_stay_within_memory_and_get_the_same_rows(tmp_path, make, k, regions):
    assert share_of_limit(tmp_path, make(), k, regions) < 1


def share_of_limit_before(
    stage: str, folder: Path, shape: tuple[int, int], k: int, regions: int, mib: int
) -> float:
    """The peak of a job on noise that is ended when it comes to `stage`, over its limit."""
    np.save(source := folder / "in.npy", np.random.default_rng(0).standard_normal(shape, np.float32))
    interpreter, _ = run(cloud(10, 2, 2), folder / "idle")
    command = [sys.executable, "-c", UNTIL_STAGE, source, folder, stage, *map(str, (k, regions, mib))]
    return (peak_mib(subprocess.check_output(command, text=True)) - interpreter) / mib


def test_the_search_of_a_large_region_is_priced_within_memory(tmp_path):
    """In noise, every probe is near the region's whole sample. The job is ended before its long search."""
    assert share_of_limit_before("balance", tmp_path, (1_100_000, 24), 20, 2, 80) < 1


def test_the_sample_of_a_region_is_less_than_one_of_its_segments(tmp_path):
    """`price` holds it several times over, in the memory that was forecast for one segment."""
    points, segments = cloud(200_000, 16, 2), 64
    _, expected = run(points, tmp_path / "whole", "--k=5", "--regions=1")
    _, report = run(points, tmp_path / "cut", "--k=5", "--regions=2", f"--segments={segments}")
    assert 0 < report["kinds"]["region-sample"]["written_bytes"] < points.nbytes / segments / 2
    assert report["digest"] == expected["digest"]


def test_a_wide_region_of_sixty_segments_is_priced_within_memory(tmp_path):
    """The job is ended before its long search."""
    source, peaks = tmp_path / "in.npy", []
    for shape, stage in [((10, 2), "route"), ((300_000, 1024), "balance")]:
        np.save(source, cloud(*shape, 2))
        (folder := tmp_path / stage).mkdir()
        command = [sys.executable, "-c", UNTIL_STAGE, source, folder, stage, "5", "2", "140"]
        peaks.append(peak_mib(subprocess.check_output(command, text=True)))
        shutil.rmtree(folder)
    source.unlink()
    assert peaks[1] - peaks[0] < 140


@pytest.mark.parametrize("other_jobs", [0, 1], ids=["alone", "after another has ended beside it"])
def test_a_job_with_little_memory_keeps_none_that_it_has_freed(tmp_path, other_jobs):
    """It is far from its limit, but on a busy machine it could get there before it next looks. Between two stages it holds little."""
    np.save(source := tmp_path / "in.npy", cloud(20_000, 1024, 2))
    np.save(other := tmp_path / "other.npy", cloud(10, 2, 2))
    resident = []
    for stage in "sample", "route":
        command = [sys.executable, "-c", UNTIL_STAGE, source, tmp_path, stage, "5", "4", "600"]
        status = subprocess.check_output(command + [other] * other_jobs, text=True)
        resident.append(int(re.search(r"VmRSS:\s*(\d+)", status)[1]) / 1024)
    assert resident[1] - resident[0] < (peak_mib(status) - resident[0]) / 2


def test_wide_vectors_are_planned_within_memory(tmp_path):
    assert share_of_limit_before("route", tmp_path, (48_000, 1024), 50, 4, 160) < 1


def test_hundreds_of_regions_are_planned_within_memory(tmp_path):
    """Data of many times the memory has as large a sample, for its segments, but takes longer to make."""
    assert share_of_limit_before("route", tmp_path, (20_000, 1024), 5, 256, 136) < 1


def test_a_limit_that_is_short_of_the_sample_is_refused_with_one_that_planning_keeps(tmp_path, capsys):
    """The data is 19 times the limit, and its segments need a sample of a quarter of the limit."""
    np.save(source := tmp_path / "in.npy", cloud(1_200_000, 256, 2))
    command = ["knn", str(source), str(tmp_path / "out"), "--quiet", "--k=5", "--memory=65MiB"]
    assert cli.main(command) == errors.InputError.exit_code and not (tmp_path / "out").exists()
    needed = int(re.search(r"need (\d+) MiB", capsys.readouterr().err)[1])
    interpreter, _ = run(cloud(10, 2, 2), tmp_path / "idle")
    command = [sys.executable, "-c", UNTIL_STAGE, source, tmp_path, "route", "5", "0", str(needed)]
    peak = peak_mib(subprocess.check_output(command, text=True))
    source.unlink()
    assert peak - interpreter < needed < 100


def test_no_limit_above_the_one_that_a_refusal_names_is_refused(tmp_path):
    """From 138 MiB on there is a second thread, which takes some of the planner's room."""

    class Started(Exception):
        pass

    def stop(event):
        raise Started

    def start(mib: int):
        local.run_job(source.points, tmp_path, JobOptions(1000), threads=2, memory=mib << 20, observe=stop)

    with inputs.opened(np.zeros((10_000_000, 24), np.float32)) as source:
        with pytest.raises(errors.InputError, match="MiB of memory or more") as refusal:
            start(64)
        needed = int(re.search(r"need (\d+) MiB", str(refusal.value))[1])
        for mib in range(needed, needed + 80, 4):
            with pytest.raises(Started):
                start(mib)


def test_the_default_limit_is_refused_only_for_the_width_and_then_with_one_that_will_do(tmp_path):
    """It is half of what the container has. These vectors need 65 MiB for their width, and more for their sample."""
    private, mount = (
        ["unshare", "--map-root-user", "--mount", "sh", "-c"],
        "mount -t tmpfs limits /sys/fs/cgroup",
    )
    if subprocess.run([*private, mount], check=False).returncode:
        pytest.skip("this machine allows no private mounts")

    def outcome(*, container_mib: int, mib: int = 0) -> str:
        script = f'{mount} && echo {container_mib << 20} > /sys/fs/cgroup/memory.max && exec "$@"'
        job = [sys.executable, "-c", STARTED_OR_REFUSED, tmp_path, str(mib)]
        return subprocess.check_output([*private, script, "sh", *job], text=True)

    needed = int(re.search(r"need (\d+) MiB .* but 64 MiB is allowed", outcome(container_mib=128))[1])
    assert "started" in outcome(container_mib=128, mib=needed)
    assert f"need {needed} MiB" in outcome(container_mib=140, mib=70)
    assert "started" in outcome(container_mib=140)


def tiny_groups(rows: int) -> np.ndarray:
    """Most are near-duplicates. With k = 1 they fall into groups of a few points, and borders cut about half of those."""
    points = np.random.default_rng(0).standard_normal((rows, 8), np.float32)
    points[np.arange(rows) % 8 > 0] *= 1e-4
    return points


def test_the_parts_of_tiny_groups_are_joined_within_memory(tmp_path):
    interpreter, _ = run(cloud(10, 2, 2), tmp_path / "idle")
    options = "--k=1", "--regions=160", "--scores", "--memory=72MiB"
    peak, report = run(tiny_groups(3_400_000), tmp_path / "tight", *options)
    assert peak - interpreter < 72 and len(report["duplicate_groups"]) == 200


def test_queries_among_repeats_are_planned_for_all_the_copies_that_travel(tmp_path):
    points = np.tile(cloud(100, 8, 8), (20_000, 1))
    np.save(queries := tmp_path / "queries.npy", cloud(10, 8, 2))
    interpreter, _ = run(cloud(10, 2, 2), tmp_path / "idle")
    peak, _ = run(points, tmp_path / "tight", "--queries", queries, "--k=1000", "--memory=128MiB")
    assert peak - interpreter < 128


def test_too_little_memory_is_refused_with_an_amount_that_will_do(tmp_path, capsys):
    np.save(source := tmp_path / "in.npy", cloud(2_000, 4096, 2))
    command = ["knn", str(source), str(tmp_path / "out"), "--quiet"]
    assert cli.main([*command, "--memory=64MiB"]) == errors.InputError.exit_code
    needed = re.search(r"need (\d+) MiB", capsys.readouterr().err)[1]
    assert not (tmp_path / "out").exists() and cli.main([*command, f"--memory={needed}MiB"]) == 0


def test_queries_that_insist_on_too_little_memory_are_not_cut_into_more_parts_than_they_have_rows(tmp_path):
    """The one thread takes all of the limit."""
    np.save(queries := tmp_path / "queries.npy", cloud(2, 1024, 2))
    points, options = cloud(50, 1024, 2), ["--queries", queries, "--k=5"]
    _, expected = run(points, tmp_path / "ample", *options)
    _, report = run(points, tmp_path / "tight", *options, "--memory=64MiB", "--insist")
    assert report["plan"]["chosen"]["parts"] <= 2 and report["digest"] == expected["digest"]


def test_long_kept_text_stays_within_memory_even_beyond_what_one_array_holds(tmp_path):
    """There are 2.3 GB of it, in a dictionary, so the file's footer says nothing of its size."""
    rows, texts = 570_000, pa.array([f"{number}" * 4000 for number in range(10)])
    vectors = pa.FixedSizeListArray.from_arrays(cloud(rows, 2, 2).ravel(), 2)
    text = pa.DictionaryArray.from_arrays(np.arange(rows, dtype=np.int32) % 10, texts)
    pq.write_table(pa.table({"vector": vectors, "text": text}), tmp_path / "a.parquet", store_schema=False)
    options = ["--k=2", "--threads=2", "--memory=256MiB", "--keep=text", "--quiet"]
    job = subprocess.Popen(
        [sys.executable, "-m", "kestrel", "knn", tmp_path / "a.parquet", tmp_path / "out", *options]
    )
    # The joined columns are mapped from disk, which the kernel's own peak would count.
    peak = 0
    while job.poll() is None:
        found = re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{job.pid}/status").read_text())
        peak = max(peak, int(found[1]) >> 10 if found else 0)
        time.sleep(0.01)
    assert job.returncode == 0 and peak < 256 + 128
    found = pq.read_table(tmp_path / "out", columns=["id", "text"], read_dictionary=["text"])
    assert len(found) == rows
    for batch in found.to_batches(10_000):
        assert batch["text"].dictionary_decode() == texts.take(batch["id"].to_numpy() % 10)
