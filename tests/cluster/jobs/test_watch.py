"""`status --watch` follows a job to its end."""

import json


def test_watching_ends_with_the_commit(start_rig):
    rig = start_rig(2)
    rig.client.ingest("cards", rig.points(500))
    rig.arm("commit.before")
    rig.kestrel("run", "cards", "--job=night", "--detach")
    held = rig.caught("commit.before")
    with rig.cluster.popen("status", "--watch", "--json") as watcher:
        states = (json.loads(line)["jobs"][0]["state"] for line in watcher.stdout)
        first = next(states)
        held.unlink()
        assert (first, list(states)[-1], watcher.wait()) == ("running", "committed", 0)
