"""Shows afresh that a recorded batch is on enough hosts and racks. The record alone does not: a holder that is off, or whose disk
has failed, never says what it has lost."""

import contextlib
import random
import time
from collections.abc import Callable, Mapping
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.copies import CopyList, Overtaken
from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.config import Config
from kestrel.cluster.copy_check import CopyCheck, Verdict, judge_file
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.failures import explain
from kestrel.cluster.storage.upload import takers
from kestrel.core.parallel import in_parallel
from kestrel.errors import DataLostError, KestrelError, UnavailableError
from kestrel.runtime.member import Member

#: Repair may be moving the same files, and holders may come and go.
_ATTEMPTS = 4
_RETRY_SECONDS = 0.25


class Original(NamedTuple):
    """The caller's own points, from which a file that no node has can be made again."""

    #: A file's bytes, given all the files. Points in another order give other bytes, which are of no use.
    remake: Callable[[DurableFile, list[DurableFile]], _native.Blob | bytes]
    #: An open folder, where a node works out their checksum before they may take the file's name.
    scratch: str


def confirm_copies(
    config: Config, etcd: Etcd, folder: str, original: Original, owner: str, remedy: str
) -> None:
    """Returns once enough hosts have read each file of a sealed folder through. It makes the copies that are lacking.

    `owner` and `remedy` word the error for a file of which no copy can be read or made.
    """
    client = config.store_client()
    for _ in range(_ATTEMPTS):
        attempt = _Attempt(client, etcd, folder, original, owner, remedy)
        try:
            confirmed = in_parallel(attempt.holders, attempt.files)
            holders = {member for members in confirmed for member in members}
        except (Overtaken, DataLostError, UnavailableError) as error:
            failure = error
            time.sleep(_RETRY_SECONDS)
            continue
        if etcd.txn(membership.can_be_relied_on(etcd, holders)).succeeded:
            return
        failure = Overtaken()
    if isinstance(failure, KestrelError):
        raise failure
    raise UnavailableError(f"these points are {owner}, whose holders keep changing; run it again")


class _Attempt:
    def __init__(
        self,
        client: _native.StoreClient,
        etcd: Etcd,
        folder: str,
        original: Original,
        owner: str,
        remedy: str,
    ) -> None:
        self._client, self._etcd, self._folder = client, etcd, folder
        self._original, self._owner, self._remedy = original, owner, remedy
        self.files = catalog.locate(etcd, folder)
        self._members: Mapping[str, Member] = membership.members(etcd)
        self._takers, self._redundancy = takers(etcd)
        self._check = CopyCheck(client)

    def holders(self, file: DurableFile) -> list[Member]:
        """Members on two hosts that have a good copy, and are listed for it."""
        for _ in range(_ATTEMPTS):
            with contextlib.suppress(Overtaken):
                return self._holders(file)
        raise Overtaken

    def _holders(self, file: DurableFile) -> list[Member]:
        listed, rule = CopyList.read(self._etcd, self._folder, file), self._redundancy
        leaving = membership.present({*listed.copies.nodes} - self._takers.keys(), self._members)
        if not (good := self._check.make_safe(listed, rule, self._takers, leaving)):
            self._store_again(listed)
            good = self._check.make_safe(listed, rule, self._takers)
        if not rule.is_met(good):
            what = f"these points are {self._owner}, but no {rule.next_holder(good)} took {file.name}"
            raise explain(what, list(self._check.errors.values()))
        return good

    def _store_again(self, listed: CopyList) -> None:
        """Gives the file a first holder, or raises."""
        file, data = listed.file, self._original.remake(listed.file, self.files)
        for target in random.sample(list(self._takers.values()), len(self._takers)):
            if target.name in listed.copies.leaving or not self._check.may_take(target):
                continue
            try:
                trial = self._client.put(target.peer, f"{self._original.scratch}/trial-{file.name}", data)
                if trial.checksum != file.checksum:
                    break
                self._client.put(target.peer, str(listed), data)
            except _native.StoreError as error:
                self._check.note_refusal(target, error)
            else:
                return listed.add(target)
        raise self._no_copy(listed)

    def _no_copy(self, listed: CopyList) -> KestrelError:
        lead, file = f"these points are {self._owner}, but", listed.file._replace(nodes=listed.copies.nodes)
        finding = judge_file(self._check, self._etcd, self._folder, file)
        if finding.verdict is Verdict.LOST:
            return DataLostError(f"{lead} every copy of a part of it is gone; {self._remedy}")
        if not finding.silent:
            return UnavailableError(f"{lead} a part of it is being repaired; run it again")
        return UnavailableError(
            f"{lead} a part of it is at best on {' and '.join(finding.silent)}, now down or failing; "
            f"bring one back, or if they are gone for good, {self._remedy}"
        )
