"""A committed result that has lost a file is made again by the same `run`."""

import pytest
from kestrel import errors
from kestrel.cluster.catalog import keys, manifest, records


def lose_a_file(rig, job: str) -> str:
    """Removes every copy of one file of the result, and returns its folder."""
    folder = records.find(rig.etcd, job).folder
    name = min(name for name in rig.listed(folder) if "-rows-" in name)

    def is_gone() -> bool:
        for node in rig.config.nodes:
            rig.path(node, name).unlink(missing_ok=True)
        return not rig.listed(folder)[name]

    rig.until(is_gone)
    return folder


def committed(rig, name: str):
    points = rig.points(3000)
    rig.client.ingest(name, points.append_column("card", points["id"]), batch="first", keep=["card"])
    return run(rig, name)


def run(rig, name: str):
    return rig.client.run(name, name, k=3, regions=3, scores=True).to_arrow().sort_by("id")


def test_it_has_the_same_rows_though_the_dataset_has_grown_and_leaves_nothing_behind(rig):
    rows = committed(rig, "grown")
    later = rig.points(3000, 3000)
    rig.client.ingest("grown", later.append_column("card", later["id"]), keep=["card"])
    old = lose_a_file(rig, "grown")
    with pytest.raises(errors.DataLostError):
        rig.client.result("grown").to_arrow()
    assert run(rig, "grown").equals(rows)
    rig.kestrel("verify", "grown")
    assert [job["id"] for job in rig.client.jobs() if job["dataset"] == "grown"] == ["grown"]
    assert [pin.key for pin in rig.etcd.list(keys.pin("grown"))] == [keys.pin("grown", "grown")]
    rig.until(lambda: old not in rig.folders_on_disks())


def test_it_is_not_made_from_a_batch_that_was_dropped(rig):
    committed(rig, "dropped")
    rig.client.drop("dropped", "first")
    lose_a_file(rig, "dropped")
    with pytest.raises(errors.DataLostError, match="kestrel delete dropped"):
        run(rig, "dropped")


def test_it_is_not_made_if_its_scores_are_of_the_first_definition(rig):
    committed(rig, "earlier")
    del (report := rig.client.result("earlier").report)["score_definition"]
    rig.etcd.put(keys.report("earlier"), manifest.pack(report))
    lose_a_file(rig, "earlier")
    with pytest.raises(errors.DataLostError, match="kestrel delete earlier"):
        run(rig, "earlier")


def test_other_rows_never_take_its_place_and_its_deletion_takes_the_remake_along(rig):
    committed(rig, "other")
    job = records.find(rig.etcd, "other")
    rig.etcd.txn(then=[job.put(summary=job.summary | {"digest": "0" * 32})])
    old = lose_a_file(rig, "other")
    with pytest.raises(errors.UnavailableError, match=r"still lost.*digest"):
        run(rig, "other")
    assert rig.client.result("other").record.folder == old
    rig.client.delete("other")
    assert not [job for job in rig.client.jobs() if job["dataset"] == "other"]
    assert not rig.etcd.list(keys.pin("other"))


def test_the_old_result_stays_if_its_holders_return_before_the_remake_commits(rig):
    rows = committed(rig, "back")
    folder = records.find(rig.etcd, "back").folder
    saved = {
        (path := rig.path(nodes[0], name)): path.read_bytes() for name, nodes in rig.listed(folder).items()
    }
    lose_a_file(rig, "back")
    held = rig.arm("task.scores.start", "always hold")
    client = rig.cluster.popen("run", "back", "--job=back", "--k=3", "--regions=3", "--scores")
    rig.until(lambda: rig.etcd.get(keys.JOBS + "back@again"))
    for path in (path for path in saved if not path.exists()):
        (rig.folder / "returning").write_bytes(saved[path])
        (rig.folder / "returning").rename(path)
    rig.until(lambda: all(rig.listed(folder).values()))
    held.unlink()
    assert client.communicate() and client.returncode == 0
    assert rig.client.result("back").record.folder == folder and run(rig, "back").equals(rows)


def test_the_job_stays_committed_if_its_remake_is_cancelled_and_the_next_run_makes_it(rig):
    rows = committed(rig, "stopped")
    lose_a_file(rig, "stopped")
    held = rig.arm("task.scores.start", "always hold")
    rig.kestrel("run", "stopped", "--job=stopped", "--k=3", "--regions=3", "--scores", "--detach")
    rig.client.cancel("stopped@again")
    held.unlink()
    assert records.find(rig.etcd, "stopped").state == records.COMMITTED
    assert run(rig, "stopped").equals(rows)
