"""Fixtures for the tests of known issues."""

from tests.cluster.conftest import start_rig
from tests.lake.conftest import s3

__all__ = ["s3", "start_rig"]
