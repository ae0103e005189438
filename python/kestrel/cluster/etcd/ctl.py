"""Runs etcd's own client, for backups and for `kestrel etcd ctl`."""

import subprocess
from collections.abc import Sequence
from pathlib import Path

from kestrel.cluster.config import Config
from kestrel.cluster.etcd.server import SERVER_ENV, find_binary
from kestrel.cluster.processes import as_flags, environment
from kestrel.core.scratch_folder import ScratchFolder


def etcdctl(config: Config, hosts: Sequence[str], arguments: Sequence[str], **options):
    """Runs `etcdctl` against the members on `hosts`. `options` go to `subprocess.run`."""
    urls = [host.url(host.etcd_port) for host in map(config.host, hosts)]
    return etcdctl_at(config, urls, arguments, **options)


def etcdctl_at(config: Config, urls: Sequence[str], arguments: Sequence[str], **options):
    """The same, against any servers that hold this cluster's certificates."""
    flags = {"endpoints": ",".join(urls)}
    texts = config.secrets.authority, *config.secrets.etcd_client_identity()
    with ScratchFolder() as private:
        for name, text in zip(("cacert", "cert", "key"), texts, strict=True):
            flags[name] = Path(private, name)
            flags[name].write_text(text)
        command = [find_binary(config, "etcdctl"), *as_flags(flags), *arguments]
        return subprocess.run(command, env=environment(SERVER_ENV), check=False, **options)
