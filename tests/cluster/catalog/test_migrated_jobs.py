"""A job that an earlier release submitted has no checksums. Once migrated, it runs on the batches that it was given."""

import contextlib
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace

import pytest
from kestrel import errors
from kestrel.cluster.catalog import catalog, keys, records
from kestrel.cluster.config import Config, Settings
from kestrel.cluster.etcd import Delete, connect, majority
from kestrel.cluster.etcd.connection import require_second_member
from kestrel.cluster.jobs import client, question
from kestrel.core.options import JobOptions
from kestrel.core.system import Process

from tests.cluster.catalog.test_damaged_records import cancelled_job, queue_behind_another
from tests.cluster.etcd.test_one_damaged_member import (
    as_an_earlier_release_wrote_it,
    overwrite_file,
    put_without_checksum,
)
from tests.cluster.repair.test_collection import drop_as_an_earlier_release, migrate_again, unsealing
from tests.cluster.restore.test_own_etcd_restore import OwnEtcd, start
from tests.ports import free_port


@pytest.fixture(scope="module")
def member(tmp_path_factory):
    yield (server := OwnEtcd(tmp_path_factory.mktemp("etcd")))
    server.stop()


@pytest.fixture
def own(tmp_path):
    yield (server := OwnEtcd(tmp_path))
    server.stop()


@pytest.fixture(scope="module")
def lone(member, start_module_cluster, tmp_path_factory):
    """Its etcd has one member, and a revision takes two bytes."""
    rig = start(member, start_module_cluster, tmp_path_factory.mktemp("rig"), 2)
    while rig.etcd.put("filler", 0) < 128:
        pass
    return rig


def two_batches(rig, name: str) -> None:
    rig.client.ingest(name, rig.points(100), batch="monday")
    rig.client.ingest(name, rig.points(50, 100), batch="tuesday")


def make_earlier(rig, name: str) -> None:
    put_without_checksum(rig, keys.pin(name, name), "{}")
    as_an_earlier_release_wrote_it(rig, keys.JOBS + name)


def ended(rig, name: str) -> records.Job:
    rig.until(lambda: not records.find(rig.etcd, name).is_active)
    return records.find(rig.etcd, name)


@pytest.mark.parametrize("state", ["queued", "failed", "cancelled"])
def test_repeating_the_run_finishes_the_job_on_its_own_batches(lone, state):
    two_batches(lone, state)
    held = queue_behind_another(lone, state, k=3)
    if state == "cancelled":
        lone.client.cancel(state)
    make_earlier(lone, state)
    lone.client.drop(state, "tuesday")
    lone.client.ingest(state, lone.points(20, 200), batch="wednesday")
    if state == "failed":  # As a coordinator fails it, if the migration has yet to come.
        held.unlink()
        ended(lone, state)
    migrate_again(lone)
    held.unlink(missing_ok=True)

    assert ended(lone, state).state == (records.CANCELLED if state == "cancelled" else records.FAILED)
    assert lone.client.run(state, state, k=3, same_batches=True).report["batches"] == ["monday", "tuesday"]


def test_repeating_the_run_finishes_a_job_whose_pin_was_renewed(lone):
    two_batches(lone, "renewed")
    cancelled_job(lone, "renewed")
    lone.etcd.delete(pin := keys.pin("renewed", "renewed"))
    lone.etcd.put(pin, {"k": 2, "is_renewed": True})
    migrate_again(lone)
    assert len(lone.client.run("renewed", "renewed", k=2)) == 150


def raise_created(rig, member: OwnEtcd, key: str) -> None:
    high, low = divmod(created := rig.etcd.get(key).created, 128)
    good, bad = (key.encode() + bytes([0x10, low | 128, byte]) for byte in (high, high | 64))
    rig.until(lambda: overwrite_file(member.database, good, bad) or rig.etcd.get(key).created != created)


@pytest.mark.parametrize("damaged", ["batch", "pin"])
def test_the_migration_does_not_vouch_for_two_damaged_revisions(lone, member, damaged):
    two_batches(lone, name := f"flipped-{damaged}")
    cancelled_job(lone, name)
    make_earlier(lone, name)
    lone.client.ingest(name, lone.points(20, 200), batch="wednesday")
    batch = keys.batch(name, "tuesday")
    of_batch = (batch, keys.manifest(lone.etcd.get(batch).value["folder"]))
    for key in of_batch if damaged == "batch" else (keys.pin(name, name), keys.JOBS + name):
        raise_created(lone, member, key)
    migrate_again(lone)
    with pytest.raises(errors.JobFailedError, match="etcd is damaged"):
        lone.client.run(name, name, k=2)


def test_the_migration_does_not_vouch_for_the_loss_of_every_record_of_a_batch(lone):
    two_batches(lone, "traceless")
    cancelled_job(lone, "traceless")
    make_earlier(lone, "traceless")
    batch = lone.etcd.get(keys.batch("traceless", "tuesday"))
    lone.etcd.txn(then=[Delete(batch.key), *catalog.discard_folder(batch.value["folder"])])
    migrate_again(lone)
    with pytest.raises(errors.JobFailedError, match="`kestrel delete traceless`"):
        lone.client.run("traceless", "traceless", k=2)


def purge_as_an_earlier_release(rig, name: str) -> None:
    """It writes no tombstone."""
    batch = next(batch for batch in rig.client.batches(name) if batch.name == "tuesday")
    drop_as_an_earlier_release(rig, name, batch, unsealing(batch.folder))
    migrate_again(rig)
    rig.until(lambda: batch.folder not in rig.folders_on_disks())


@pytest.mark.parametrize("release", ["this", "earlier"])
def test_a_batch_that_was_purged_before_the_job_does_not_stop_it(lone, release):
    two_batches(lone, name := f"purged-by-{release}")
    if release == "this":
        lone.client.drop(name, "tuesday")
        lone.until(lambda: not lone.etcd.list(keys.dropped(name)))
    else:
        purge_as_an_earlier_release(lone, name)
    cancelled_job(lone, name)
    make_earlier(lone, name)
    migrate_again(lone)
    assert len(lone.client.run(name, name, k=2)) == 100


def test_the_migration_does_not_vouch_for_a_batch_that_an_earlier_release_lost(lone):
    two_batches(lone, "lost")
    cancelled_job(lone, "lost")
    make_earlier(lone, "lost")
    purge_as_an_earlier_release(lone, "lost")
    with pytest.raises(errors.JobFailedError):
        lone.client.run("lost", "lost", k=2)


@contextlib.contextmanager
def three_members(folder, *, advertise_truly: bool = True):
    urls, peers = ([f"http://127.0.0.1:{free_port()}" for _ in range(3)] for _ in range(2))
    common = ["etcd", "--initial-cluster=" + ",".join(f"m{index}={peer}" for index, peer in enumerate(peers))]
    servers = []
    for index, (url, peer) in enumerate(zip(urls, peers, strict=True)):
        advertised = url if advertise_truly else url.replace("127.0.0.1", "127.0.0.2")
        own = [f"--name=m{index}", f"--data-dir={folder}/m{index}"]
        own += [f"--listen-client-urls={url}", f"--advertise-client-urls={advertised}"]
        own += [f"--{role}-peer-urls={peer}" for role in ("listen", "initial-advertise")]
        servers.append(subprocess.Popen(common + own, stderr=subprocess.DEVNULL))
    try:
        yield urls
    finally:
        for server in servers:
            server.kill()
            server.wait()


@pytest.fixture
def one_url_of_three(tmp_path):
    with three_members(tmp_path) as urls:
        yield urls[0]


@pytest.fixture
def two_urls_that_are_not_advertised(tmp_path):
    with three_members(tmp_path, advertise_truly=False) as urls:
        yield ",".join(urls[:2])


@contextlib.contextmanager
def proxies(tmp_path, targets: list[str], addresses=()):
    """One in front of each list of members. Each gives itself as the whole list."""
    with contextlib.ExitStack() as stack:
        addresses = addresses or [f"127.0.0.1:{free_port()}" for _ in targets]
        for urls, address in zip(targets, addresses, strict=True):
            options = [f"--endpoints={urls}", f"--listen-addr={address}", f"--data-dir={tmp_path}/proxy"]
            proxy = subprocess.Popen(["etcd", "grpc-proxy", "start", *options], stderr=subprocess.DEVNULL)
            stack.enter_context(proxy)
            stack.callback(proxy.kill)
        yield ",".join(f"http://{address}" for address in addresses)


@pytest.fixture
def two_proxies(tmp_path):
    with three_members(tmp_path) as urls, proxies(tmp_path, urls[:2]) as listed:
        yield listed


@pytest.fixture
def two_proxies_for_all(tmp_path):
    with three_members(tmp_path) as urls, proxies(tmp_path, [",".join(urls)] * 2) as listed:
        yield listed


def test_one_member_behind_two_proxies_is_not_two_votes(two_proxies_for_all, start_cluster, tmp_path):
    rig = start(SimpleNamespace(url=two_proxies_for_all), start_cluster, tmp_path, 2)
    rig.etcd.put("word", "the true one")
    database = tmp_path / "m0/member/snap/db"
    rig.until(
        lambda: (
            overwrite_file(database, b"the true one", b"the fake one") or "fake" in rig.etcd.get("word").value
        )
    )

    def read(member) -> tuple[str, ...]:
        """Two reads, which must come from one member."""
        return tuple(member.get("word").value for _ in range(2))

    def vote(_) -> tuple[str, ...] | None:
        return majority.answer(connect(rig.config, patience=120).with_every_member(), read, None)

    with ThreadPoolExecutor(3) as pool:  # So that the proxies do not take their turns in step.
        assert set(pool.map(vote, range(150))) - {None} == {("the true one",) * 2}


def test_the_job_is_migrated_behind_two_proxies_for_all(two_proxies_for_all, start_cluster, tmp_path):
    is_migrated_and_runs(start(SimpleNamespace(url=two_proxies_for_all), start_cluster, tmp_path, 2))


def assert_refused_at_the_start(listed: list[str], folder) -> None:
    """By `up`, and by a host that is started on the settings which that has written."""
    commands = [["up", folder, "--nodes=2", f"--etcd={','.join(listed)}"]]
    commands.append(["host", "--name=host0", f"--cluster={folder}/cluster.toml"])
    command = [sys.executable, "-m", "kestrel"]
    try:
        for arguments in commands:
            done = subprocess.run(
                [*command, *arguments], capture_output=True, text=True, timeout=120, check=False
            )
            assert done.returncode == errors.InputError.exit_code
            assert "only one member of your etcd can be reached" in done.stderr
    finally:
        subprocess.run([*command, "down", folder], check=True)


@pytest.mark.parametrize(("live", "dead"), [(1, 0), (2, 1), (1, 2)])
def test_an_etcd_of_three_of_which_one_can_be_reached_is_refused(tmp_path, live, dead):
    with three_members(tmp_path, advertise_truly=False) as urls:
        listed = [urls[0], urls[0].replace("127.0.0.1", "localhost")][:live]
        listed += [f"http://127.0.0.1:{free_port()}" for _ in range(dead)]
        assert_refused_at_the_start(listed, tmp_path / "cluster")


def test_a_start_waits_for_a_second_member_that_is_reached_a_little_later(tmp_path):
    with three_members(tmp_path, advertise_truly=False) as urls, ThreadPoolExecutor() as pool:
        advertised = urls[1].replace("http://127.0.0.1", "127.0.0.2")
        settings = Settings("0" * 32, etcd_endpoints=urls[:1])
        config = Config(tmp_path / "cluster.toml", settings, {}, {})
        connect(config, patience=120).txn()
        check = pool.submit(require_second_member, config)
        wait([check], 1.5)
        with proxies(tmp_path, urls[1:2], [advertised]):
            assert check.exception() is None


def test_the_advertised_members_stand_in_for_listed_addresses_that_are_silent(
    one_url_of_three, start_cluster, tmp_path
):
    listed = [one_url_of_three, *(f"http://127.0.0.1:{free_port()}" for _ in range(2))]
    rig = start(SimpleNamespace(url=",".join(listed)), start_cluster, tmp_path, 2)
    rig.client.ingest("cards", rig.points(100))


def test_one_member_is_not_believed_when_the_way_to_the_second_is_lost(start_cluster, tmp_path):
    with three_members(tmp_path, advertise_truly=False) as urls:
        with proxies(tmp_path, urls[1:2]) as second:
            rig = start(SimpleNamespace(url=f"{urls[0]},{second}"), start_cluster, tmp_path, 2)
            rig.client.ingest("cards", rig.points(100))
        with pytest.raises(errors.UnavailableError, match="no second member"):
            rig.client.ingest("cards", rig.points(50, 100))


def test_an_etcd_that_is_down_to_one_member_needs_no_second(own, start_cluster, tmp_path):
    """As when one member of three has been restored from a snapshot, and `--etcd` still lists the others."""
    listed = [own.url, *(f"http://127.0.0.1:{free_port()}" for _ in range(2))]
    rig = start(SimpleNamespace(url=",".join(listed)), start_cluster, tmp_path, 2)
    rig.client.ingest("cards", rig.points(100))
    assert len(rig.client.run("cards", "night", k=2)) == 100


def test_a_proxy_that_gives_itself_as_the_only_member_is_not_believed(tmp_path):
    with three_members(tmp_path) as urls, proxies(tmp_path, urls[:1]) as proxy:
        listed = [proxy, *(f"http://127.0.0.1:{free_port()}" for _ in range(2))]
        assert_refused_at_the_start(listed, tmp_path / "cluster")


def test_a_batch_is_not_acknowledged_by_the_only_listed_member_alone(start_cluster, tmp_path):
    with three_members(tmp_path) as urls:
        rig = start(SimpleNamespace(url=urls[0]), start_cluster, tmp_path, 2)
        while rig.etcd.put("filler", 0) < 128:
            pass
        rig.client.ingest("cards", rig.points(100), batch="monday")
        raise_created(rig, SimpleNamespace(database=tmp_path / "m0/member/snap/db"), keys.dataset("cards"))
        with pytest.raises(errors.UnavailableError, match="etcd is damaged"):
            rig.client.ingest("cards", rig.points(50, 100), batch="tuesday")


def test_the_job_is_migrated_behind_two_proxies(two_proxies, start_cluster, tmp_path):
    is_migrated_and_runs(start(SimpleNamespace(url=two_proxies), start_cluster, tmp_path, 2))


def test_the_job_is_migrated_if_one_url_names_an_etcd_of_three(one_url_of_three, start_cluster, tmp_path):
    is_migrated_and_runs(start(SimpleNamespace(url=one_url_of_three), start_cluster, tmp_path, 2))


def test_the_job_is_migrated_if_only_the_listed_urls_can_be_reached(
    two_urls_that_are_not_advertised, start_cluster, tmp_path
):
    is_migrated_and_runs(
        start(SimpleNamespace(url=two_urls_that_are_not_advertised), start_cluster, tmp_path, 2)
    )


def test_the_migration_asks_the_members_that_are_not_listed(one_url_of_three, start_cluster, tmp_path):
    rig = start(SimpleNamespace(url=one_url_of_three), start_cluster, tmp_path, 2)
    while rig.etcd.put("filler", 0) < 128:
        pass
    two_batches(rig, "cards")
    held = queue_behind_another(rig, "cards", k=3)
    make_earlier(rig, "cards")
    batch, listed = rig.etcd.get(keys.batch("cards", "tuesday")), tmp_path / "m0/member/snap/db"
    high, low = divmod(batch.created, 128)
    for key in (batch.key, keys.manifest(batch.value["folder"])):
        good, bad = (
            key.encode() + bytes([0x10, low | 128, x, 0x18, low | 128, x]) for x in (high, high | 64)
        )
        rig.until(
            lambda key=key, good=good, bad=bad: (
                overwrite_file(listed, good, bad) or rig.etcd.get(key).created != batch.created
            )
        )
    migrate_again(rig)
    client.submit(rig.etcd, "cards", "cards", JobOptions(k=3))
    held.unlink()
    job = ended(rig, "cards")
    assert job.summary["points"] == 150 if job.summary else "etcd is damaged" in job.error


def test_two_urls_of_one_member_are_not_two_votes(own, start_cluster, tmp_path):
    urls = f"{own.url},{own.url.replace('127.0.0.1', 'localhost')}"
    rig = start(SimpleNamespace(url=urls), start_cluster, tmp_path, 2)
    two_batches(rig, "cards")
    held = queue_behind_another(rig, "cards", k=3)
    make_earlier(rig, "cards")
    rig.until(
        lambda: (
            overwrite_file(own.database, b'"k":3,"max', b'"k":2,"max')
            or records.find(rig.etcd, "cards").options["k"] == 2
        )
    )
    migrate_again(rig)
    held.unlink()
    job = ended(rig, "cards")
    assert not job.summary, f"it committed with k = {job.summary['k']}"


def test_the_job_is_migrated_on_the_two_members_of_two_hosts(start_rig):
    is_migrated_and_runs(start_rig(2))


def is_migrated_and_runs(rig) -> None:
    two_batches(rig, "cards")
    held = queue_behind_another(rig, "cards", k=3)
    make_earlier(rig, "cards")
    migrate_again(rig)
    held.unlink()
    assert len(rig.client.run("cards", "cards", k=3)) == 150


def test_the_job_outlasts_an_etcd_that_is_away_for_as_long_as_a_vote(start_rig):
    rig = start_rig(3)
    two_batches(rig, "cards")
    cancelled_job(rig, "cards")
    etcd = connect(rig.config, patience=120)
    asked = records.find(etcd, "cards"), catalog.snapshot(etcd, "cards", "cards")
    members = rig.cluster.wait_for(lambda s: sum(m["healthy"] for m in s["etcd"]) == 3 and s["etcd"])
    frozen = [Process.of(member["pid"]) for member in members]
    with ThreadPoolExecutor() as pool:
        try:
            for member in frozen:
                member.signal(signal.SIGSTOP)
            wait([vote := pool.submit(question.borne_out, etcd, *asked)], timeout=17)
        finally:
            for member in frozen:
                member.signal(signal.SIGCONT)
        assert vote.result()[1].points == 150
