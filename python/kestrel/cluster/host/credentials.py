"""Handing out and replacing the cluster's credentials.

The full credential includes a certificate from the authority, which is all that etcd asks for. So it is revoked only
by replacing the authority and both tokens together.
"""

import contextlib
import hashlib
import json
import shutil
import ssl
import uuid
from dataclasses import replace
from pathlib import Path

from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.proposal import ISSUE_FILE, Proposal
from kestrel.cluster.secrets import IDENTITY_FILES, READ_ONLY_FILES, Secrets
from kestrel.core.files import write_private
from kestrel.errors import AccessDeniedError, ConflictError

#: The files that must all change if the full credential does.
_FULL_FILES = ("token", "ca.pem", "ca-key.pem", "read-token")
#: The files that are the same on every host.
_SHARED_FILES = ("token", *READ_ONLY_FILES, "etcd-ca.pem", "etcd-cert.pem", "etcd-key.pem", "ray-token")


def write_read_only(config: Config) -> None:
    """Writes the folder for readers, beside the cluster file."""
    reader = config.path.parent / "read-only"
    for name in READ_ONLY_FILES:
        write_private(reader / "secrets" / name, (config.secrets.folder / name).read_text())
    shutil.copy(config.path, reader)


def issue(config: Config, host: str | None, out: Path) -> None:
    """Writes what one host needs, or with None a client that may write, into `out`. The authority's key stays behind."""
    _require_authority(config)
    if Secrets(out / "secrets").can_sign:
        raise ConflictError(
            f"{out} holds an authority's key: choose another folder, or unless that is the administrator's, "
            "delete its secrets/ca-key.pem"
        )
    identity = config.secrets.identity(*(config.addresses_of(host) if host else ()))
    shared = (path for path in config.secrets.folder.iterdir() if path.name in _SHARED_FILES)
    texts = {path.name: path.read_text() for path in shared} | dict(
        zip(IDENTITY_FILES, identity, strict=True)
    )
    texts[ISSUE_FILE] = json.dumps([uuid.uuid4().hex, Proposal.of(config)])
    for name, text in texts.items():
        write_private(out / "secrets" / name, text, durable=True)
    settings = replace(config.settings, secrets="secrets")
    replace(config, path=out.absolute() / config.path.name, settings=settings).save()


def _require_authority(config: Config) -> None:
    if not config.secrets.can_sign:
        raise AccessDeniedError(
            f"{config.secrets.folder} lacks the authority's key: use the folder that `init` wrote"
        )


def rotate(config: Config, *, read_only: bool) -> None:
    """Replaces every credential, or the readers' token alone. A host takes them up when it next starts."""
    if not config.secrets.has("token"):
        raise AccessDeniedError(
            f"{config.secrets.folder} lacks the full credential: rotate the folder that has it"
        )
    if config.secrets.has("cert.pem"):
        _require_authority(config)
    # A running process reads the authority's key afresh for each certificate, and would mix old and new.
    running = [name for name in config.hosts if any(ProcessRegistry(config, name).running())]
    if running and not read_only:
        raise ConflictError(
            f"{running[0]} is running, and would keep the old credential: stop every host first"
        )
    config.secrets.generate(read_only=read_only)
    write_read_only(config)


def check(registry: ProcessRegistry) -> set[str]:
    """The files that have changed since this host last started. Raises if that would revoke too little."""
    digests = _digests(registry)
    _require_own_certificate(registry)
    try:
        before = json.loads(_record_path(registry).read_text())
    except (OSError, ValueError):
        return set()
    changed = {name for name, digest in digests.items() if before.get(name, digest) != digest}
    if changed - {"read-token"} and (stale := [name for name in digests if name in before.keys() - changed]):
        raise ConfigError(
            f"{registry.config.secrets.folder} has a new {' and '.join(sorted(changed))} but the old "
            f"{' and '.join(stale)}, so the old credential would still work: run `kestrel rotate` "
            "on the administrator's folder, and `kestrel issue` each machine its own"
        )
    return changed


def _require_own_certificate(registry: ProcessRegistry) -> None:
    """Shakes hands with itself, in memory. A host that no peer would trust must not become a member, or Ray's head."""
    host, folder = registry.host, registry.config.secrets.folder
    if not registry.config.secrets.is_issued:
        return
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    serving, trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        serving.load_cert_chain(*(folder / name for name in IDENTITY_FILES))
        trusting.load_verify_locations(folder / "ca.pem")
        client = trusting.wrap_bio(back, there, server_hostname=host.ip)
        for side in (client, serving.wrap_bio(there, back, server_side=True), client):
            with contextlib.suppress(ssl.SSLWantReadError):
                side.do_handshake()
    except OSError as error:
        why = getattr(error, "verify_message", None) or error.strerror
        raise ConfigError(
            f"the certificate in {folder} will not do for {host.name} at {host.ip} ({why}): "
            f"`kestrel issue` its folder again, with --host {host.name}"
        ) from None


def last_started_with_this_authority(registry: ProcessRegistry) -> bool:
    """If so, the host's folder is this cluster's. If not, it may still be: a `rotate` changes the authority."""
    with contextlib.suppress(OSError, ValueError):
        return json.loads(_record_path(registry).read_text()).get("ca.pem") == _digests(registry)["ca.pem"]
    return False


def take_up(registry: ProcessRegistry) -> None:
    """Notes the credentials with which this host starts."""
    with contextlib.suppress(OSError):  # A full disk must not keep the host from running.
        registry.host.dir.mkdir(parents=True, exist_ok=True)
        write_private(_record_path(registry), json.dumps(_digests(registry)))


def _record_path(registry: ProcessRegistry) -> Path:
    return registry.host.dir / "credential-digests"


def _digests(registry: ProcessRegistry) -> dict[str, str]:
    secrets = registry.config.secrets
    names = (name for name in _FULL_FILES if not (name == "ca-key.pem" and secrets.is_issued))
    return {name: hashlib.sha256(secrets.read(name).encode()).hexdigest() for name in names}
