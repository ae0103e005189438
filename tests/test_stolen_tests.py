"""Whichever tests a worker of pytest steals, a module's fixtures only meet tests that follow each other in its file."""

import subprocess
import sys

CONFTEST = """from tests.conftest import pytest_runtest_teardown

def pytest_runtestloop(session):
    items = [session.items[place] for place in (4, 5, 0, 1, 3)]
    for item, nextitem in zip(items, [*items[1:], None]):
        item.ihook.pytest_runtest_protocol(item=item, nextitem=nextitem)
    return True
"""
MODULE = """import pytest

@pytest.fixture(scope="session")
def lives():
    yield (lives := [])
    print(lives)

@pytest.fixture(scope="module")
def shared(lives):
    lives.append([])
    return lives[-1]

@pytest.mark.parametrize("place", range(6))
def test(shared, place):
    shared.append(place)
"""


def test_a_step_back_or_a_gap_renews_the_modules_fixtures_and_not_the_sessions(tmp_path, pytestconfig):
    (tmp_path / "conftest.py").write_text(CONFTEST)
    (tmp_path / "test_shared.py").write_text(MODULE)
    command = [sys.executable, "-m", "pytest", "--capture=no", tmp_path]
    done = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True, check=True)
    assert "[[4, 5], [0, 1], [3]]" in done.stdout
