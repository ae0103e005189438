"""Finds etcd's programs, and gives the server its flags."""

import contextlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd.connection import OWN_REQUEST_BYTES_MAX
from kestrel.cluster.etcd.version import Version
from kestrel.cluster.processes import ProcessRegistry, as_flags, environment
from kestrel.core.files import write_private

SERVER_ENV = {"GOMAXPROCS": "4", "NO_PROXY": "*", "no_proxy": "*"}
#: The options of a server that has no peers and a port that nobody knows, and that elects itself at once.
ALONE: dict[str, object] = {
    "listen-client-urls": "https://127.0.0.1:0",
    "listen-peer-urls": "https://127.0.0.1:0",
    "heartbeat-interval": 10,
    "election-timeout": 100,
}
#: How long the server has to print its version.
_VERSION_SECONDS = 30
#: Three times the usual share of a busy core. Its host's node, supervisor and network need the core too.
_NICENESS = -5
#: How long the members wait for a silent leader: etcd's default, what each host warrants, and the most, which
#: leaves room for an election within a client's patience.
_ELECTION_MS_MIN, _ELECTION_MS_PER_HOST, _ELECTION_MS_MAX = 1000, 30, 3000
#: From here on a member's host runs no tasks, or has cores to spare, and so has the memory.
_HOSTS_FOR_A_LARGER_HEAP = 200
#: The heap may grow by 400% between collections among 400 hosts, and by less among more. It then takes about a gigabyte.
_HEAP_GROWTH_PERCENT_HOSTS = 400 * 400
_SERVER_FLAGS = (
    "--logger=zap",
    "--log-level=warn",
    "--client-cert-auth",
    "--peer-client-cert-auth",
    "--enable-grpc-gateway=false",
    # A member that returns from a partition does not unseat the leader.
    "--pre-vote",
    # It would refuse changes for 5 s after any start. Adding a learner cannot cost the quorum.
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=10m",
    f"--max-request-bytes={OWN_REQUEST_BYTES_MAX}",
    "--snapshot-count=10000",
)


def find_binary(config: Config, *tools: str) -> str:
    """The server, or the first of `tools` that is installed.

    It may be on the PATH, beside `etcd_binary`, or beside Python, where it travels with a copied environment.
    """
    server = config.settings.etcd_binary
    folders = [os.path.dirname(server), os.environ.get("PATH", os.defpath), os.path.dirname(sys.executable)]
    for name in tools or [server]:
        if binary := shutil.which(name, path=os.pathsep.join(filter(None, folders))):
            return binary
    remedy = f"install Debian's etcd-{'client' if tools else 'server'}, or set etcd_binary in {config.path}"
    raise ConfigError(f"cannot find {name}: {remedy}")


def server_version(config: Config, *flags: str) -> Version:
    """Runs the server only to ask. Raises `ConfigError`, with its words, if it cannot run or rejects `flags`."""
    binary = find_binary(config)
    try:
        done = subprocess.run(
            [binary, *flags, "--version"],
            env=environment(),
            capture_output=True,
            timeout=_VERSION_SECONDS,
            check=False,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ConfigError(f"cannot run {binary}: {getattr(error, 'strerror', 'it hangs')}") from None
    if done.returncode or not (version := Version.first_in(done.stdout.decode(errors="replace"))):
        said = (done.stderr or done.stdout).decode(errors="replace").strip().partition("\n")[0]
        raise ConfigError(f"cannot run {binary}: {said or f'it ends with status {done.returncode}'}")
    return version


def server_flags(config: Config) -> list[str]:
    """The flags that every member gets. Raises `ConfigError` unless the installed server runs and takes them."""
    version = server_version(config)
    # Its alarm stops every member, so it is rare, and only for damage that `corruption` could not pin on one.
    flags = [*_SERVER_FLAGS, f"--{'experimental-' * (version < (3, 6))}corrupt-check-time=6h"]
    server_version(config, *flags)
    return flags


def favour(session: int) -> None:
    """Raises the priority of the server that leads this session, if this user may. The whole cluster waits for it.

    Linux shares a core between sessions first, but not within a control group, so both kinds of priority are set.
    """
    with contextlib.suppress(OSError):
        os.setpriority(os.PRIO_PGRP, session, os.nice(0) + _NICENESS)
        Path(f"/proc/{session}/autogroup").write_text(str(_NICENESS))


def member_env(hosts: int) -> dict[str, str]:
    """Each collection of a member's garbage walks the stacks of all its clients' streams, so among many it collects seldom."""
    growth = min(max(_HEAP_GROWTH_PERCENT_HOSTS // hosts, 100), 400)
    return SERVER_ENV | ({"GOGC": str(growth)} if hosts >= _HOSTS_FOR_A_LARGER_HEAP else {})


def election_options(hosts: int) -> dict[str, object]:
    """Heartbeats queue behind the clients' requests, and an election in such a rush ends every request and watch."""
    timeout = min(_ELECTION_MS_PER_HOST * hosts, _ELECTION_MS_MAX)
    return {"election-timeout": timeout} if timeout > _ELECTION_MS_MIN else {}


def server_command(registry: ProcessRegistry, options: dict[str, object]) -> list[str]:
    """The command that runs this host's member. `options` add to the usual ones, or override them."""
    host = registry.host
    usual = {
        "name": host.name,
        "listen-client-urls": host.etcd_url,
        "advertise-client-urls": host.etcd_url,
        "listen-peer-urls": host.etcd_peer_url,
        "initial-advertise-peer-urls": host.etcd_peer_url,
        "quota-backend-bytes": registry.config.settings.etcd_quota_mib << 20,
        **election_options(len(registry.config.hosts)),
    }
    for name, path in zip(("trusted-ca", "cert", "key"), registry.certificate_files("etcd"), strict=True):
        usual |= {f"{name}-file": path, f"peer-{name}-file": path}
    usual["trusted-ca-file"] = clients = registry.folder / "etcd-clients-ca.pem"
    write_private(clients, registry.config.secrets.etcd_clients_authority())
    return [find_binary(registry.config), *server_flags(registry.config), *as_flags(usual | options)]
