"""During a rolling upgrade, the catalog holds records that a newer release wrote."""

from kestrel import errors
from kestrel.cluster import membership
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.records import JOBS
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Modified, Put
from kestrel.cluster.host.layout import parse_settings

NEW = {"added_later": {"any": ["thing"]}}


def add_a_field(rig, *prefixes: str) -> None:
    for prefix in prefixes:
        entries = rig.etcd.list(prefix)
        assert entries, prefix
        for entry in entries:
            rig.etcd.txn(
                [Modified(entry.key, entry.modified)], [Put(entry.key, entry.value | NEW, entry.lease)]
            )


def has_the_field(rig, prefix: str) -> bool:
    return all(NEW.items() <= entry.value.items() for entry in rig.etcd.list(prefix) or [None])


def test_unknown_fields_are_passed_over_and_kept(start_rig):
    rig = start_rig(3)
    for name, first_id in (("old", 0), ("new", 100)):
        rig.client.ingest("cards", rig.points(100, first_id), batch=name)
    rig.client.run("cards", "done")
    rig.arm("commit.before")
    rig.kestrel("run", "cards", "--job=running", "--detach")
    held = rig.caught("commit.before")
    name, (holder, _) = rig.listed("batch").popitem()
    rig.path(holder, name).unlink()
    rig.until(lambda: rig.etcd.get(keys.COPIES + name) and len(rig.listed()[name]) == 2)

    add_a_field(rig, membership.PREFIX, JOBS, keys.DATASETS, keys.BATCHES)
    add_a_field(rig, keys.MANIFESTS, keys.COPIES, keys.RESULTS)
    for command in ("status", "jobs", "datasets", "batches cards", "verify done", "drop cards old"):
        rig.kestrel(*command.split())
    assert has_the_field(rig, keys.DROPPED)
    holder = rig.listed()[name][0]
    rig.path(holder, name).unlink()
    rig.until(lambda: len(nodes := rig.listed()[name]) == 2 and nodes[0] != holder)
    assert has_the_field(rig, keys.COPIES)
    held.unlink()
    assert len(rig.client.run("cards", "running").to_arrow()) == 200
    assert has_the_field(rig, JOBS)


def test_a_job_with_an_unknown_option_fails_rather_than_answers_another_question(rig):
    rig.client.ingest("cards", rig.points(100))
    for job, value in (("unset", None), ("set", "hamming")):
        rig.arm("commit.before")
        rig.kestrel("run", "cards", "--job", job, "--detach")
        held = rig.caught("commit.before")
        record = rig.etcd.get(JOBS + job).value
        rig.etcd.put(JOBS + job, record | {"options": record["options"] | {"added_later": value}})
        held.unlink()
        rig.until(lambda: rig.client.jobs()[-1]["state"] != "running")
    rig.kestrel("run", "cards", "--job=unset")
    failed = rig.client.jobs()[-1]
    assert failed["state"] == "failed" and "added_later" in failed["error"]
    assert rig.kestrel("run", "cards", "--job=set", check=False).returncode == errors.ConflictError.exit_code


def test_a_cluster_file_with_a_setting_under_its_old_name_is_read(tmp_path):
    (tmp_path / "cluster.toml").write_text(
        'format = 1\nid = "x"\nupkeep_seconds = 7\nhosts = []\nnodes = []\n'
    )
    assert Config.load(tmp_path).settings.maintenance_seconds == 7


def test_a_setting_can_be_given_by_its_former_name():
    assert parse_settings(["upkeep_seconds=7"]) == {"maintenance_seconds": 7}
