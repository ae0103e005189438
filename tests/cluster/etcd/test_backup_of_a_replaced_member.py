"""A backup saves a member's database first, and only then has it compared."""

from kestrel.cluster.etcd import connect_to, corruption
from kestrel.cluster.etcd.members import members
from kestrel.cluster.restore import backup as backups
from kestrel.cluster.restore.backup import backup

from tests.cluster.etcd.test_etcd_members import crash, kept_aside, voters
from tests.cluster.etcd.test_one_damaged_member import (
    damage_record,
    keep_damaged_members,
    put_without_checksum,
)


def test_a_members_sound_successor_does_not_vouch_for_its_snapshot(start_rig, tmp_path, monkeypatch):
    rig, compare = start_rig(3), corruption.compare
    put_without_checksum(rig, "note", '"as it was written"')
    first = next(iter(members(rig.config, rig.etcd)))  # The one that a backup tries first.
    damage_record(rig, first, "note", b"as it was written", b"as it was wrotten")

    def once_it_is_replaced(*arguments):
        keep_damaged_members(rig).unlink()
        rig.etcd.report_disagreement()
        rig.until(lambda: kept_aside(rig.cluster, first))
        rig.cluster.wait_for(lambda status: len(voters(status)) == 3)
        assert connect_to(rig.config, [first], patience=120).get("note").value == "as it was written"
        monkeypatch.setattr(corruption, "compare", compare)
        return compare(*arguments)

    monkeypatch.setattr(corruption, "compare", once_it_is_replaced)
    backup(rig.config, tmp_path / "backup")
    saved = (tmp_path / "backup").read_bytes()
    assert b"as it was written" in saved and b"wrotten" not in saved


def test_a_backup_turns_to_another_member_if_its_own_dies(start_rig, tmp_path, monkeypatch):
    rig, etcdctl, asked = start_rig(3), backups.etcdctl, []
    rig.etcd.put("note", "kept in the backup")

    def once_the_first_is_dead(config, hosts, *arguments, **options):
        if not asked:
            crash(rig.cluster, *hosts)
        asked.extend(hosts)
        return etcdctl(config, hosts, *arguments, **options)

    monkeypatch.setattr(backups, "etcdctl", once_the_first_is_dead)
    backup(rig.config, tmp_path / "backup")
    assert asked.count(asked[0]) == 1 and b"kept in the backup" in (tmp_path / "backup").read_bytes()
