"""Jobs that end over their limit on replication, or do not say that they will."""

import numpy as np
import pytest

from tests.known.marks import known_but_not_run

DIM, LIMIT = 24, 2
#: No repair, and no lease that lapses on a busy machine.
CALM = {"lease_seconds": 30, "maintenance_seconds": 2, "repair_after_seconds": 600}


def flat_cloud(count: int, dim: int) -> np.ndarray:
    """A normal cloud that fills only `dim` of the dimensions."""
    random = np.random.default_rng(0)
    axes, _ = np.linalg.qr(random.normal(size=(DIM, DIM)))
    return (random.normal(size=(count, dim)) @ axes[:dim]).astype(np.float32)


def with_far_outliers(points: np.ndarray, random: np.random.Generator) -> None:
    points[::20] = random.normal(0, 1e4, points[::20].shape)


def with_codes_for_missing_values(points: np.ndarray, random: np.random.Generator) -> None:
    points[random.random(points.shape) < 0.08] = -999


def final_report(rig) -> dict:
    return rig.client.run("cards", "night").report


@known_but_not_run("the forecast counts too few bytes for points whose neighbours are all far away")
@pytest.mark.parametrize("spoil", [with_far_outliers, with_codes_for_missing_values])
def test_an_undisturbed_job_ends_near_its_forecast(spoil, start_rig):
    rig, random = start_rig(12, None, "--cores=1", **CALM), np.random.default_rng(2)
    points = flat_cloud(200_000, 6) / 2 + random.choice(random.normal(size=(200, DIM)), 200_000)
    points += random.normal(0, 0.01, points.shape)
    spoil(points, random)
    rig.client.ingest("cards", points.astype(np.float32))
    report = final_report(rig)
    assert report["replication"] <= min(LIMIT, report["forecast_replication"] + 0.35)


@known_but_not_run("`--regions` turns off the limit, and its warnings too")
def test_regions_that_pass_the_limit_are_warned_of(start_rig):
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(10_000, dim=DIM))
    said = rig.kestrel("run", "cards", "--job=night", "--regions=24", "--quiet").stderr
    assert rig.client.result("night").report["replication"] <= LIMIT or "replication" in said
