"""Marks for the tests of docs/known-issues.md. Each asserts what is right, and `--runxfail` shows it fail."""

import pytest


def known(reason: str) -> pytest.MarkDecorator:
    """For a quick test that always fails. Once it passes the suite fails, until the mark is removed."""
    return pytest.mark.xfail(strict=True, reason=reason)


def known_but_not_run(reason: str) -> pytest.MarkDecorator:
    """For a test that is slow, hangs or depends on timing. It runs only with `--runxfail`."""
    return pytest.mark.xfail(run=False, reason=reason)
