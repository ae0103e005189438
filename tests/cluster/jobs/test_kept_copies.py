"""A job commits only once its kept columns are as safe as its lists."""

from kestrel import errors


def held_at_its_commit(rig):
    """The running `run`, what holds it, and the path of the kept columns."""
    folder = rig.client.ingest(
        "cards", rig.points(100).append_column("card", [range(100)]), keep="card"
    ).folder
    rig.arm("commit.before")
    run = rig.cluster.popen("run", "cards", "--job=night", "--quiet")
    return run, rig.caught("commit.before"), next(name for name in rig.listed(folder) if "kept" in name)


def test_a_lost_copy_is_made_again_before_the_commit(start_rig):
    rig = start_rig(3, maintenance_seconds=600)
    run, held, kept = held_at_its_commit(rig)
    with run:
        rig.path(rig.listed()[kept][0], kept).unlink()
        held.unlink()
        run.communicate()
    assert run.returncode == 0
    assert sum(rig.path(node, kept).exists() for node in rig.listed()[kept]) >= 2


def test_a_job_whose_kept_columns_are_away_fails_and_keeps_its_work(start_rig):
    rig = start_rig(2, maintenance_seconds=600, stall_seconds=15)
    run, held, kept = held_at_its_commit(rig)
    with run:
        away = {node: rig.path(node, kept).rename(rig.folder / f"{node}.away") for node in rig.config.nodes}
        held.unlink()
        assert "the kept columns of batch" in run.communicate()[1]
    assert run.returncode == errors.JobFailedError.exit_code
    assert rig.cluster.status()["jobs"][0]["is_suspended"]
    for node, path in away.items():
        path.rename(rig.path(node, kept))
    assert rig.client.run("cards", "night").to_arrow()["card"].sort().to_pylist() == list(range(100))
