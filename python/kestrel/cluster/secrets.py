"""The cluster's credentials: files in one folder, so that none appears in a log or an argument.

The full credential is `token` (Flight, Ray, HTTP, etcd's clients) and a certificate (TLS). A folder that was issued to one host
has its certificate. In the folder that has `ca-key.pem`, each process signs its own.
The read-only credential is a folder with `read-token` and `ca.pem` alone.
`credentials` replaces them.
"""

from __future__ import annotations

import base64
import contextlib
import hmac
import os
from functools import cached_property
from pathlib import Path

from kestrel import _native
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.schema import FORMAT
from kestrel.core.files import write_private
from kestrel.runtime.member import SERVER_NAME

READ_ONLY_FILES = ("read-token", "ca.pem")
#: A certificate and its key, which stand in for the authority's key.
IDENTITY_FILES = ("cert.pem", "key.pem")
#: The remedy for any fault of a machine's secrets. Copying the administrator's would spread the authority's key.
REISSUE = "`kestrel issue` this machine its folder again, or give a reader `read-only` again"

#: How an Ed25519 key begins in PKCS #8. Its 32 bytes follow.
_ED25519_KEY_START = bytes.fromhex("302e020100300506032b657004220420")


class Secrets:
    """A folder of credentials, full or read-only. Tokens and the authority are read once, on first use."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def generate(self, *, read_only: bool = False) -> None:
        """Writes a new authority and new tokens over any that are there, or just a new `read-token`."""
        texts = {"read-token": os.urandom(32).hex()}
        if not read_only:
            for name in IDENTITY_FILES:  # They would be the old authority's.
                (self.folder / name).unlink(missing_ok=True)
            certificate, key = _native.new_authority()
            texts |= {"token": os.urandom(32).hex(), "ca.pem": certificate, "ca-key.pem": key}
        for name, text in texts.items():
            write_private(self.folder / name, text, durable=True)

    def read(self, name: str) -> str:
        """The text of one file. Raises `ConfigError` if it cannot be read, or is empty and so would admit anyone."""
        path = self.folder / name
        try:
            text, fault = path.read_text().strip(), f"{path} is empty"
        except OSError as error:
            text, fault = "", f"cannot read {path}: {error.strerror}"
        # A power cut just after a file was copied can leave it with its length, and only zeros.
        if not text.strip("\0"):
            remedy = (
                REISSUE if self.is_issued else "put the right file there, or if it is lost, `kestrel rotate`"
            )
            raise ConfigError(f"{fault}; {remedy}")
        return text

    def has(self, name: str) -> bool:
        """Whether the folder holds that file."""
        return (self.folder / name).exists()

    @cached_property
    def read_only(self) -> bool:
        """Whether this is the credential that can only read."""
        return not self.has("token") and self.has("read-token")

    @property
    def is_issued(self) -> bool:
        """Whether the folder goes by a certificate in place of the authority's key."""
        return not self.has("ca-key.pem") or (self.has("cert.pem") and not self.can_sign)

    @property
    def can_sign(self) -> bool:
        """Whether it has the key of its authority. That of an earlier one may have been left behind."""
        if self.has("ca-key.pem"):
            import ssl

            with contextlib.suppress(OSError):
                pair = self.folder / "ca.pem", self.folder / "ca-key.pem"
                ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(*pair)
                return True
        return False

    @cached_property
    def token(self) -> str:
        """The strongest token that this folder holds."""
        return self.read_token if self.read_only else self.read("token")

    @cached_property
    def read_token(self) -> str:
        """The token that lets its holder read, and nothing else."""
        return self.read("read-token")

    @cached_property
    def authority(self) -> str:
        """The certificate, in PEM, that signs all the others."""
        return self.read("ca.pem")

    def etcd_clients_authority(self) -> str:
        """The certificate, in PEM, by which the cluster's own etcd knows its clients."""
        return _native.new_authority(self._etcd_clients_key())[0]

    def etcd_client_identity(self) -> tuple[str, str]:
        """A certificate and its key, in PEM, for such a client."""
        self._require_certificate()
        return _native.new_identity(self._etcd_clients_key(), [SERVER_NAME])

    def _etcd_clients_key(self) -> str:
        """It follows from the token and the format. So no earlier release has it, and an upgrade needs no new folders."""
        seed = hmac.digest(
            self.read("token").encode(), f"etcd's clients of format {FORMAT}".encode(), "sha256"
        )
        key = base64.b64encode(_ED25519_KEY_START + seed).decode()
        return f"-----BEGIN PRIVATE KEY-----\n{key}\n-----END PRIVATE KEY-----\n"

    def _require_certificate(self) -> None:
        if not (self.has("cert.pem") or self.has("ca-key.pem")):
            raise ConfigError(
                f"{self.folder} has no certificate: `kestrel issue` this machine its folder again, "
                "or if this is the administrator's and its key is lost, `kestrel rotate` it"
            )

    def identity(self, *addresses: str) -> tuple[str, str]:
        """A certificate and its key, in PEM, for a client or for a server at `addresses`."""
        self._require_certificate()
        if self.is_issued:
            return tuple(map(self.read, IDENTITY_FILES))
        names = list(dict.fromkeys([SERVER_NAME, "localhost", "127.0.0.1", *addresses]))
        try:
            return _native.new_identity(self.read("ca-key.pem"), names)
        except ValueError as error:
            raise ConfigError(f"{self.folder / 'ca-key.pem'} is not the cluster's key: {error}") from None
