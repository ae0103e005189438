"""The reports that earlier releases left: no day is listed again, and a list that never appeared is made."""

import json
import tarfile
from pathlib import Path

import pytest

from tests.cluster.night.helpers import night, rows_of

LISTS = [f"2024-03-0{name}.csv" for name in ("1", "2", "3", "3.late", "4")]


@pytest.fixture(
    params=sorted(Path(__file__).with_name("stored").glob("*.tar.xz")), ids=lambda path: path.name
)
def reports(rig, request) -> Path:
    """The cluster has the batches that the release's had, and its records name this cluster's folders for them."""
    with tarfile.open(request.param) as archive:
        for member in (member for member in archive if member.isfile()):
            (path := rig.folder / member.name).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(archive.extractfile(member).read())
    for day, was in json.loads((rig.folder / "folders.json").read_text()).items():
        rig.client.ingest("cards", rig.folder / "feeds" / day, batch=day, keep="card_id")
        folder = rig.client.batches("cards")[-1].folder
        for path in (rig.folder / "reports").glob("*.json"):
            path.write_text(path.read_text().replace(was, folder))
    rig.night_keys |= {"days": 3, "top": 5}
    return rig.folder / "reports"


def files_of_listed_days(reports: Path) -> dict[str, bytes]:
    paths = (path for path in reports.glob("2024-03-0[1-4].*") if path.suffix != ".json")
    return {path.name: path.read_bytes() for path in paths}


@pytest.mark.parametrize("are_moved", [False, True])
def test_only_the_day_whose_night_was_killed_is_listed_even_in_a_longer_window(rig, reports, are_moved):
    (rig.folder / "frozen.csv").write_text("".join(f"{rows_of(rig, name)[0]['card_id']}\n" for name in LISTS))
    for name in LISTS * are_moved:
        (reports / name).unlink()
    before = files_of_listed_days(reports)
    assert night(rig, "2024-03-05") == 0 and len(rows_of(rig, "2024-03-05.csv")) == 5
    rig.client.drop("cards", "2024-03-04")
    assert night(rig, "2024-03-05", days=6) == 0 and len(rig.client.batches("cards")) == 5
    assert files_of_listed_days(reports) == before and not list(reports.glob("2024-03-05.late*"))


def test_a_day_that_was_mended_before_the_upgrade_gets_its_late_list(rig, reports):
    rig.client.drop("cards", "2024-03-04")
    (rig.folder / "frozen.csv").write_text(rows_of(rig, "2024-03-04.csv")[0]["card_id"])
    assert night(rig, "2024-03-05") == 0 and (reports / "2024-03-04.late.csv").exists()
