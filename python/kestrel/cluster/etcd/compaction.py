"""Keeps the user's own etcd from filling with history, all of which etcd keeps by default.

History is dropped for every key or for none, and other programs may share that etcd. So Kestrel steps in only once
half the room is gone, which never happens to an etcd that is compacted in time by its owner.
"""

import contextlib
import copy
import http.client
import logging
import re
import ssl
import time
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

from kestrel.cluster.config import Config
from kestrel.cluster.errors import Rejected
from kestrel.cluster.etcd.client import Etcd
from kestrel.errors import AccessDeniedError

log = logging.getLogger(__name__)

#: This key stands while history is due to be dropped, and etcd does not let Kestrel's user do that.
REFUSED = "compaction-refused"
#: etcd's default, which is assumed if no address shows its metrics.
_QUOTA_BYTES = 2 << 30
_QUOTA_METRIC = re.compile(rb"^etcd_server_quota_backend_bytes (\S+)$", re.MULTILINE)
#: How long an address has to show its metrics, and how long the quota is then believed.
_ASK_SECONDS, _QUOTA_SECONDS = 3, 600


class Compactor:
    """Call `step` again and again. Several hosts may do so at once."""

    def __init__(self, config: Config, etcd: Etcd) -> None:
        self._config, self._etcd = config, etcd
        self._quota, self._quota_due = _QUOTA_BYTES, 0.0
        #: The least that the database has held since the last compaction. That much is no history.
        self._live_bytes = 0

    def step(self) -> None:
        """Compacts if the database has taken up half the room that the last compaction left."""
        etcd = self._etcd
        revision, used = etcd.call(etcd.client.usage, idempotent=True)
        if time.monotonic() >= self._quota_due:
            self._quota, self._quota_due = _smallest_quota(self._config), time.monotonic() + _QUOTA_SECONDS
        self._live_bytes = min(self._live_bytes, used)
        is_due = 2 * used > self._live_bytes + self._quota and used > self._live_bytes
        is_refused = is_due and not self._compact(revision, used)
        if is_refused == bool(etcd.get(REFUSED, fast=True)):
            return
        if is_refused:
            log.warning("etcd holds %d bytes of %d, and does not let Kestrel compact it", used, self._quota)
            etcd.put(REFUSED, True)
        else:
            etcd.delete(REFUSED)

    def _compact(self, revision: int, used: int) -> bool:
        """False if it is not permitted. etcd has just taken the same credential, so that is no outage."""
        etcd = copy.copy(self._etcd)
        etcd.blames_credential = True
        try:
            with contextlib.suppress(Rejected):  # Someone else has just done so.
                etcd.call(etcd.client.compact, revision, idempotent=True)
        except AccessDeniedError:
            return False
        log.info("etcd held %d bytes of %d: its history is dropped", used, self._quota)
        self._live_bytes = used
        return True


def _smallest_quota(config: Config) -> int:
    quotas, folder = [], config.secrets.folder
    for url in config.settings.etcd_endpoints:
        with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
            tls = None
            if url.startswith("https:"):
                tls = ssl.create_default_context(cafile=folder / "etcd-ca.pem")
                tls.load_cert_chain(folder / "etcd-cert.pem", folder / "etcd-key.pem")
            address = f"{'' if '//' in url else 'http://'}{url.rstrip('/')}/metrics"
            direct = build_opener(ProxyHandler({}), HTTPSHandler(context=tls))
            with direct.open(address, timeout=_ASK_SECONDS) as page:
                quotas += [int(float(text)) for text in _QUOTA_METRIC.findall(page.read())]
    # A proxy shows a quota of 0.
    return min((quota for quota in quotas if quota > 0), default=_QUOTA_BYTES)
