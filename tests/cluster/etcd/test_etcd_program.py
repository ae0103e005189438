"""An etcd that cannot start costs no member and no data. Only damaged data does.

The tests share one cluster. Its members on host1 and host2 keep running while the program is swapped.
"""

import contextlib
import shutil
import socket
from pathlib import Path

import pytest
from kestrel.cluster.etcd import connect
from kestrel.cluster.etcd.diagnosis import last_words
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.members import REACHED, members
from kestrel.cluster.processes import ProcessRegistry

from tests.cluster.etcd.test_etcd_members import copy_of_disk, crash, held_by_each_member, kept_aside, voters
from tests.cluster.restore.test_replaced_catalog import until

REAL = shutil.which("etcd")
UNKNOWN_FLAG = f'#!/bin/sh\nexec {REAL} --renamed-since "$@"\n'.encode()
#: The header of a program for a processor that Linux has never run on.
OTHER_PROCESSOR = b"\x7fELF\x02\x01\x01" + bytes(9) + b"\x02\x00\x01\x00" + bytes(200)
ALWAYS_PANICS = f"""#!/bin/sh
case "$*" in *--version) exec {REAL} "$@";; esac
echo 'panic: a bad build' >&2; exit 2
""".encode()
#: It passes for the version before the oldest that is supported, and runs well on an empty folder.
OTHER_VERSION = f"""#!/bin/sh
case "$*" in
*--version) echo 'etcd Version: 3.3.0';;
*/etcd/data*) echo 'panic: an unknown format' >&2; exit 2;;
*) exec {REAL} "$@";;
esac
""".encode()
WORKING = f'#!/bin/sh\nexec {REAL} "$@"\n'.encode()


def install(path: Path, program: bytes | None) -> None:
    path.unlink(missing_ok=True)
    if program:
        path.write_bytes(program)
        path.chmod(0o755)


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    install(path := tmp_path_factory.mktemp("bin") / "etcd", WORKING)
    return path


@pytest.fixture(scope="module")
def cluster(start_module_cluster, program):
    cluster = start_module_cluster(3, etcd_binary=str(program))
    connect(cluster.config, patience=120).put("test", "kept")
    return cluster


def seats(cluster):
    return members(cluster.config, connect(cluster.config, patience=120))


def assert_harmless(cluster, log: Path, said: str) -> None:
    """Starts host0, and lets its etcd fail once more often than damage takes to be acted on."""
    before = seats(cluster), kept_aside(cluster, "host0")
    with log.open("w") as file:
        cluster.children.append(cluster.popen("host", "--name", "host0", stdout=None, stderr=file))
    until(lambda: log.read_text().count("etcd cannot start") >= 3 or seats(cluster) != before[0])
    assert (seats(cluster), kept_aside(cluster, "host0")) == before
    assert said in cluster.status()["etcd"][0]["failure"]
    assert said in cluster.kestrel("status").stdout


@pytest.mark.parametrize(
    ("broken", "said"),
    [
        (UNKNOWN_FLAG, "flag provided but not defined: -renamed-since"),
        (None, "cannot find"),
        (OTHER_PROCESSOR, "Exec format error"),
        (ALWAYS_PANICS, "panic: a bad build"),
        (OTHER_VERSION, "panic: an unknown format"),
        (WORKING, "address already in use"),
    ],
    ids=["unknown flag", "missing", "other processor", "always panics", "other version", "busy port"],
)
def test_an_etcd_that_cannot_start_keeps_its_seat_and_its_data(cluster, program, tmp_path, broken, said):
    crash(cluster, "host0")
    install(program, broken)
    address = "127.0.0.1", cluster.config.hosts["host0"].etcd_peer_port
    with socket.create_server(address) if broken == WORKING else contextlib.nullcontext():
        assert_harmless(cluster, tmp_path / "log", said)


def test_the_member_returns_by_itself_once_etcd_can_start(cluster, program):
    before = seats(cluster)
    install(program, WORKING)
    status = cluster.wait_for(lambda status: len(voters(status)) == 3 and status)
    assert seats(cluster) == before and not kept_aside(cluster, "host0")
    until(lambda: not ask_hosts(cluster.config)["host0"].failure)
    assert status["etcd"][1]["failure"] is None


def test_a_damaged_member_is_still_replaced_and_so_is_a_former_one(cluster, program):
    restore = copy_of_disk(cluster, "host0")
    crash(cluster, "host0")
    install(program, WORKING)
    (cluster.dir / "host0/etcd/data/member/snap/db").write_bytes(b"garbage" * 10_000)
    cluster.up()
    assert kept_aside(cluster, "host0")
    crash(cluster, "host0")
    restore()
    connect(cluster.config, patience=120).put(
        REACHED + "host0", 0
    )  # As if the new member had only just begun.
    cluster.up()
    assert kept_aside(cluster, "host0")
    assert held_by_each_member(cluster) == ["kept"] * 3


@pytest.mark.parametrize(
    ("broken", "said"),
    [(UNKNOWN_FLAG, "-renamed-since"), (OTHER_VERSION, "it is etcd 3.3, and cannot join")],
    ids=["unknown flag", "other version"],
)
def test_an_empty_disk_keeps_its_seat_until_etcd_could_fill_it(cluster, program, tmp_path, broken, said):
    crash(cluster, "host0")
    install(program, broken)
    shutil.rmtree(cluster.dir / "host0/etcd/data", ignore_errors=True)
    assert_harmless(cluster, tmp_path / "log", said)


def test_status_quotes_the_error_when_it_has_cost_the_quorum(cluster, program):
    install(program, WORKING)
    cluster.up()
    install(program, UNKNOWN_FLAG)
    for host in ("host1", "host2"):
        ProcessRegistry(cluster.config, host).kill("etcd")
    said = "it cannot start on host2: cannot run"
    until(lambda: said in cluster.kestrel("status", check=False).stderr)
    install(program, WORKING)
    cluster.up()
    assert held_by_each_member(cluster) == ["kept"] * 3


def fatal(level: str, message: str, error: str) -> str:
    return f'{{"level":"{level}","msg":"{message}","error":"{error}"}}\n'


@pytest.mark.parametrize(
    ("said", "is_damage"),
    [
        (fatal("panic", "failed to open database", "invalid database"), True),
        (fatal("fatal", "discovery failed", "walpb: crc mismatch"), True),
        ("unexpected fault address 0x7f843c006000\nfatal error: fault\n", True),
        ("panic: tocommit(9) is out of range [lastIndex(4)]\n", True),
        (fatal("panic", "failed to open database", "open db: permission denied") + "panic: failed\n", False),
        ('{"level":"fatal","msg":"range failed to find revision pair","revision-main":41}\n', True),
        (fatal("fatal", "failed to find a bucket", ""), True),
        (fatal("fatal", "failed to write to a bucket", "incompatible value"), True),
        (fatal("fatal", "failed to delete a key", "incompatible value"), True),
        (fatal("fatal", "failed to tombstone an existing key", "mvcc: revision not found"), True),
        (fatal("fatal", "failed to unmarshal mvccpb.KeyValue", "invalid length"), True),
        (fatal("fatal", "failed to open database", "checksum error"), True),
        (fatal("fatal", "unexpected panic during defrag", ""), True),
        (
            fatal(
                "fatal", "discovery failed", "cannot detect storage schema version: missing term information"
            ),
            True,
        ),
        (
            fatal("fatal", "discovery failed", "cannot create migration plan: version 3.9 is not supported"),
            False,
        ),
        (
            fatal("fatal", "discovery failed", "listen tcp 127.0.0.1:2380: bind: address already in use"),
            False,
        ),
        (fatal("fatal", "failed to commit tx", "write db: no space left on device"), False),
        (fatal("fatal", "failed to open database", "open db: too many open files"), False),
        (fatal("fatal", "failed to create WAL", "no space left on device"), False),
        (fatal("fatal", "invalid downgrade; server version is lower than determined", ""), False),
        (fatal("fatal", "discovery failed", "membership: too many learner members in cluster"), False),
        ("fatal error: runtime: out of memory\n", False),
        (fatal("warn", "slow fdatasync of the WAL", ""), False),
        ("", False),
    ],
)
def test_only_a_crash_of_this_run_on_its_files_suggests_damage(tmp_path, said, is_damage):
    earlier = "panic: an earlier run\n"
    (log := tmp_path / "log").write_text(earlier + said)
    assert last_words(log, len(earlier)).suggest_damage == is_damage
