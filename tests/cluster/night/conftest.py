"""One cluster for all the nights of a module, which each test finds empty."""

import copy

import pytest
from kestrel.nightly import calendar

from tests.cluster.night.helpers import TODAY


@pytest.fixture(scope="module")
def shared_rig(start_module_rig):
    return start_module_rig(3)


@pytest.fixture
def rig(shared_rig, tmp_path, monkeypatch):
    """It has the test's own folder, and the day does not change under the test."""
    monkeypatch.setattr(calendar, "today", lambda: TODAY)
    rig = copy.copy(shared_rig)
    rig.folder, rig.night_keys = tmp_path, {}
    yield rig
    for job in rig.client.jobs():
        rig.client.delete(job["id"])
    for dataset in rig.client.datasets():
        rig.client.drop(dataset.name, *(batch.name for batch in rig.client.batches(dataset.name)))
