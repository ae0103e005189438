"""What a list of frozen cards still costs."""

import kestrel
import pyarrow as pa
import pytest
from kestrel.errors import InputError

from tests.known.marks import known
from tests.local.test_exclusions import of_cards


@known("nothing tells a card that was frozen before the earlier list from one that was frozen because of it")
def test_new_since_hides_no_card_because_some_of_the_earlier_list_were_frozen(tmp_path):
    out = of_cards(tmp_path, [f"C{row}" for row in range(20)])
    cards = kestrel.outliers(out, by="card")["card"].to_pylist()
    listed = kestrel.outliers(out, 3, by="card", exclude={"card": cards[:2]}, new_since=out)
    assert listed["card"].to_pylist() == cards[3:6]


@known("the coordinator finds a near miss, and by then the job has been replaced")
def test_afresh_that_is_refused_for_a_near_miss_keeps_the_stopped_job(start_rig):
    rig = start_rig(2)
    rig.client.ingest(
        "cards", rig.points(30).append_column("card", pa.array(["C1", "C2", "C3"] * 10)), keep="card"
    )
    rig.arm("commit.before")
    rig.kestrel("run", "cards", "--job=night", "--k=2", "--without=card=C1", "--detach")
    held = rig.caught("commit.before")
    rig.client.cancel("night")
    held.unlink()
    with pytest.raises(InputError):
        rig.client.run("cards", "night", 2, afresh=True, without={"card": ["C1 "]})
    assert [job["id"] for job in rig.client.jobs()] == ["night"]
