"""Fixtures for the tests of known issues."""

from tests.cluster.conftest import rig, start_module_rig, start_rig
from tests.lake.conftest import s3, sandbox

__all__ = ["rig", "s3", "sandbox", "start_module_rig", "start_rig"]
