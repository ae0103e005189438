"""A node that has nothing to do asks nothing of etcd. A request from each of a thousand, every two seconds, would fill it."""

import os

from kestrel.cluster.repair.scrub import Bookmark

from tests.cluster.conftest import Rig

#: Each node appends a line to a file of its name for every request. Renewals and checks do not pass through here.
COUNTING = """import pathlib, sys
if sys.orig_argv[1:4] == ["-m", "kestrel", "node"]:
    from kestrel.cluster.etcd import Etcd

    def call(self, method, *arguments, call=Etcd.call, **options):
        with open(pathlib.Path(__file__).with_name(sys.orig_argv[5]), "a") as file:
            print(method.__name__, arguments, file=file)
        return call(self, method, *arguments, **options)

    Etcd.call = call
"""


def test_an_idle_node_sends_etcd_no_request_and_still_notes_a_drop(start_rig, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(COUNTING)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    rig: Rig = start_rig(2)
    batch = rig.client.ingest("cards", rig.points(100))
    # The first node also sweeps for the whole cluster.
    requests, disk = tmp_path / "node1", rig.config.nodes["node1"].dir

    def is_quiet_for_four_rounds_of_the_scrub() -> bool:
        """Each takes eight passes of its maintenance."""
        before, rounds = requests.read_text(), set()
        rig.until(lambda: rounds.add((mark := Bookmark.load(disk)) and mark.round_began) or len(rounds) > 5)
        return requests.read_text() == before

    rig.until(is_quiet_for_four_rounds_of_the_scrub)
    rig.client.drop("cards", batch.name)
    rig.until((disk / "removed" / batch.folder).exists)
