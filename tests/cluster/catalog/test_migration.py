"""The migration of a stored catalog ends the same, wherever it is cut off and however many run it."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from kestrel import errors
from kestrel.cluster.catalog import keys, migration
from kestrel.cluster.catalog.format import CURRENT, Format
from kestrel.cluster.etcd import Delete, Etcd, connect
from kestrel.cluster.etcd.checksum import Unchecked
from kestrel.cluster.membership import NODES

from tests.cluster.catalog.test_stored_clusters import Stored
from tests.cluster.conftest import Rig
from tests.cluster.restore.test_own_etcd_restore import OwnEtcd


@pytest.fixture
def old_catalog(tmp_path):
    """Each call sets etcd back to what 6ea3dbd stored, and gives a client. No node runs."""
    own = OwnEtcd(tmp_path)
    stored = Stored("6ea3dbd", tmp_path, "/tmp", own.url)
    shutil.copy(tmp_path / "etcd.db", tmp_path / "snapshot")

    def set_back() -> Etcd:
        own.restore("--skip-hash-check")
        etcd = connect(stored.config, patience=120)
        etcd.delete(NODES, prefix=True)  # As their leases would.
        return etcd

    yield set_back
    own.stop()
    shutil.rmtree(stored.config.secrets.folder)  # Gives its ports back.


def contents(etcd: Etcd) -> dict:
    return {e.key: (e.value, isinstance(e.value, Unchecked)) for e in etcd.list("") if not e.lease}


def migrated(etcd: Etcd) -> dict:
    migration.migrate(etcd, 60)
    assert Format.read(etcd).version == CURRENT
    return contents(etcd)


class Meddling:
    """A connection that calls `meddle` before one of the migration's writes. The taking of the lock is write 0."""

    def __init__(self, client, before: int, meddle):
        self._client, self._left, self._meddle = client, before, meddle

    def __getattr__(self, name: str):
        return getattr(self._client, name)

    def txn(self, when, then, otherwise):
        if any(verb == "put" for verb, *_ in then):
            if not self._left:
                self._meddle()
            self._left -= 1
        return self._client.txn(when, then, otherwise)


def migrate_with(etcd: Etcd, before: int, meddle) -> None:
    other = etcd.anew()
    other.client = Meddling(etcd.client, before, meddle)
    migration.migrate(other, 60)


class Killed(Exception):
    pass


def kill():
    raise Killed


def test_it_ends_the_same_if_it_is_cut_off_after_every_write(old_catalog):
    expected, etcd, cuts = migrated(old_catalog()), old_catalog(), 0
    while Format.read(etcd).version < CURRENT:
        assert (cuts := cuts + 1) < 200
        with contextlib.suppress(Killed):
            migrate_with(etcd, 2, kill)
    assert cuts > 30 and contents(etcd) == expected


def test_it_ends_the_same_if_many_run_it_at_once(old_catalog):
    expected, etcd = migrated(old_catalog()), old_catalog()

    def has_ended() -> bool:
        with contextlib.suppress(errors.UnavailableError):
            migration.migrate(etcd, 60)
            return True
        return False

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(Rig.until, [has_ended] * 6))
    assert contents(etcd) == expected


def test_a_node_that_has_lost_the_lock_writes_nothing_more(old_catalog):
    """It would set the count of steps back, and the next one would judge deletions by rewritten records."""
    expected, etcd = migrated(old_catalog()), old_catalog()
    while not Format.read(etcd).steps_done:
        with contextlib.suppress(Killed):
            migrate_with(etcd, 2, kill)

    def overtake():
        etcd.revoke(etcd.get(migration.LOCK).lease)
        migration.migrate(etcd, 60)

    with pytest.raises(errors.UnavailableError):
        migrate_with(etcd, 3, overtake)  # After the two tombstones.
    assert contents(etcd) == expected


def test_it_does_not_bring_back_a_record_that_is_deleted_meanwhile(old_catalog):
    etcd, key = old_catalog(), keys.batch("cards", "thursday")
    while Format.read(etcd).steps_done < 3:
        with contextlib.suppress(Killed):
            migrate_with(etcd, 2, kill)
    with pytest.raises(errors.UnavailableError):
        migrate_with(etcd, 1, lambda: etcd.txn(then=[Delete(key)]))
    assert key not in migrated(etcd)


def put_without_checksum(etcd: Etcd, key: str, text: str) -> None:
    etcd.call(etcd.client.txn, [], [("put", etcd._root + key, False, text, 0)], [], idempotent=True)


def test_a_record_that_is_plainly_damaged_gets_no_checksum(old_catalog):
    etcd = old_catalog()
    put_without_checksum(etcd, keys.dataset("keyed"), '{"Dim":4,"slots_dropped":0}')
    assert [key for key, (_, is_bare) in migrated(etcd).items() if is_bare] == [keys.dataset("keyed")]


def test_a_record_that_no_member_can_read_keeps_no_node_out(old_catalog, caplog):
    etcd = old_catalog()
    put_without_checksum(etcd, keys.JOBS + "unreadable", "{|")
    migration.migrate(etcd, 60)
    assert "jobs/unreadable" in caplog.text and Format.read(etcd) == Format()
    etcd.delete(keys.JOBS + "unreadable")
    migrated(etcd)


def test_a_newer_format_is_refused(old_catalog):
    etcd = old_catalog()
    etcd.txn(then=[Format(CURRENT + 1).put()])
    with pytest.raises(errors.InputError, match="install the version that the cluster runs"):
        migration.migrate(etcd, 60)
