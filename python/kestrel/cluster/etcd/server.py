"""Finds etcd's programs, and gives the server its flags."""

import os
import shutil
import subprocess
import sys

from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.etcd.connection import OWN_REQUEST_BYTES_MAX
from kestrel.cluster.etcd.version import Version
from kestrel.cluster.processes import ProcessRegistry, as_flags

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
            [binary, *flags, "--version"], capture_output=True, timeout=_VERSION_SECONDS, check=False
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
    }
    for name, path in zip(("trusted-ca", "cert", "key"), registry.certificate_files("etcd"), strict=True):
        usual |= {f"{name}-file": path, f"peer-{name}-file": path}
    return [find_binary(registry.config), *server_flags(registry.config), *as_flags(usual | options)]
