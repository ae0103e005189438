"""A committed result that has lost a file is made again by the same `run`."""

import json

import pyarrow.parquet as pq
import pytest
from kestrel import errors
from kestrel.cluster.catalog import keys, manifest, records


def lose_a_file(rig, job: str) -> str:
    """Removes every copy of one file of the result, and returns its folder."""
    folder = records.find(rig.etcd, job).folder
    return lose_every_copy(rig, folder, "-rows-")


def lose_every_copy(rig, folder: str, kind: str) -> str:
    name = min(name for name in rig.listed(folder) if kind in name)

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


def test_it_is_made_from_a_dropped_batch_that_it_holds_for_its_kept_columns(rig):
    rows = committed(rig, "expired")
    rig.client.drop("expired", "first")
    for _ in range(2):
        lose_a_file(rig, "expired")
        assert run(rig, "expired").equals(rows)


def test_it_is_not_made_from_a_batch_that_was_dropped(rig):
    rig.client.ingest("dropped", rig.points(3000), batch="first")
    run(rig, "dropped")
    rig.client.drop("dropped", "first")
    lose_a_file(rig, "dropped")
    with pytest.raises(errors.DataLostError, match="kestrel delete dropped"):
        run(rig, "dropped")


def test_it_is_not_made_from_a_dropped_batch_that_has_only_its_kept_columns_left(rig):
    committed(rig, "hollow")
    (batch,) = rig.client.batches("hollow")
    rig.client.drop("hollow", "first")
    lose_every_copy(rig, batch.folder, "/shard-")
    lose_a_file(rig, "hollow")
    with pytest.raises(errors.DataLostError, match="kestrel delete hollow"):
        run(rig, "hollow")


def test_it_is_not_made_if_its_scores_are_of_the_first_definition(rig):
    committed(rig, "earlier")
    del (report := rig.client.result("earlier").report)["score_definition"]
    rig.etcd.put(keys.report("earlier"), manifest.pack(report))
    lose_a_file(rig, "earlier")
    with pytest.raises(errors.DataLostError, match=r"definition.*kestrel delete earlier"):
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


def test_a_remake_that_has_stopped_is_forgotten_once_the_result_can_be_read_again(rig):
    rows = committed(rig, "needless")
    listed = rig.listed(records.find(rig.etcd, "needless").folder)
    saved = {(path := rig.path(nodes[0], name)): path.read_bytes() for name, nodes in listed.items()}
    folder = lose_a_file(rig, "needless")
    held = rig.arm("task.scores.start", "always hold")
    rig.kestrel("run", "needless", "--job=needless", "--k=3", "--regions=3", "--scores", "--detach")
    rig.client.cancel("needless@again")
    held.unlink()
    for path in (path for path in saved if not path.exists()):
        (rig.folder / "returning").write_bytes(saved[path])
        (rig.folder / "returning").rename(path)
    rig.until(lambda: all(rig.listed(folder).values()))
    assert run(rig, "needless").equals(rows)
    assert [job["id"] for job in rig.client.jobs() if job["dataset"] == "needless"] == ["needless"]
    assert not rig.etcd.get(keys.pin("needless", "needless@again"))


def test_a_remake_that_waits_takes_the_priority_of_a_repeated_run(rig):
    committed(rig, "urgent")
    lose_a_file(rig, "urgent")
    held = rig.arm("task.scores.start", "always hold")
    for priority in ("low", "high"):
        options = "--k=3", "--regions=3", "--scores", "--detach", f"--priority={priority}"
        rig.kestrel("run", "urgent", "--job=urgent", *options)
        assert records.find(rig.etcd, "urgent@again").priority == priority
    rig.client.delete("urgent")
    held.unlink()


def test_shares_and_readers_from_before_a_remake_fit_those_after_it_though_a_node_is_gone(
    start_rig, tmp_path
):
    rig = start_rig(4)
    rig.client.ingest("cards", rig.points(100_000))
    reader = rig.client.run("cards", "night")
    reader.export(tmp_path / "0", slice=(0, 2))
    lose_a_file(rig, "night")
    rig.kill(max(rig.config.nodes))
    assert rig.client.run("cards", "night").record.folder != reader.record.folder
    with pytest.raises(errors.UnavailableError, match="replaced"):
        reader.to_arrow()
    reader.export(tmp_path / "1", slice=(1, 2))
    ids = [point for share in "01" for point in pq.read_table(tmp_path / share)["id"].to_pylist()]
    assert sorted(ids) == list(range(100_000))
    assert len({json.loads((tmp_path / share / "_report.json").read_text())["layout"] for share in "01"}) == 1


def test_run_vouches_only_for_a_result_that_the_nodes_read_back(start_rig):
    """The catalog lists both copies throughout: nothing has read the corrupt ones, and the others' nodes are only down."""
    rig = start_rig(5, scrub_mib_per_second=0.001, repair_after_seconds=600)
    rig.client.ingest("unread", rig.points(3000), batch="first")
    rows = run(rig, "unread")

    def a_file_of_rows() -> tuple[str, tuple[str, ...]]:
        listed = rig.listed(records.find(rig.etcd, "unread").folder)
        return min((name, nodes) for name, nodes in listed.items() if "-rows-" in name)

    name, nodes = a_file_of_rows()
    for node in nodes:
        rig.flip_a_bit(node, name)
    assert run(rig, "unread").equals(rows)

    rig.client.drop("unread", "first")
    for node in a_file_of_rows()[1]:
        rig.kill(node)
    with pytest.raises(errors.UnavailableError, match="cannot be read from"):
        rig.client.run("unread", "unread", k=3, regions=3, scores=True)


def test_run_does_not_vouch_for_a_result_whose_kept_columns_are_lost(rig):
    committed(rig, "bare")
    (batch,) = rig.client.batches("bare")
    lose_every_copy(rig, batch.folder, "/kept-")
    with pytest.raises(errors.DataLostError, match="kept columns"):
        rig.client.run("bare", "bare", k=3, regions=3, scores=True)
