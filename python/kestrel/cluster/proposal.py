"""What one host proposes for the cluster's racks and copies. `topology` decides among the hosts.

An operator edits the hosts' files, or the administrator's, and `issue` copies the latter over the former. So a file
that was issued again may be older than the one that it replaces. A host therefore takes from each of the two only
what has changed in it, as a three-way merge does. journal/designs/issued-files.md has the reasons.
"""

from __future__ import annotations

import contextlib
import hashlib
import json
from collections import defaultdict
from collections.abc import Mapping
from typing import Any, NamedTuple

from kestrel.cluster.config import Config

#: Among the secrets of an issued folder: a name for that issue, and what its `cluster.toml` proposed.
ISSUE_FILE = "issue.json"


class Proposal(NamedTuple):
    """Where copies are to go."""

    copies: int
    #: By host. They are all empty if it names none.
    racks: dict[str, str]

    @staticmethod
    def of(config: Config) -> Proposal:
        """That of this file."""
        return Proposal(config.settings.copies, {host.name: host.rack for host in config.hosts.values()})

    @property
    def digest(self) -> str:
        """Stands for its hosts and their racks. Empty if it names none."""
        if not any(self.racks.values()):
            return ""
        return hashlib.sha256(json.dumps(sorted(self.racks.items())).encode()).hexdigest()[:12]

    def at_least(self, file: Proposal) -> Proposal:
        """With no fewer copies than the file has, and with its racks if they keep copies apart in this one's too."""
        ours, theirs = {*self.racks.values()}, {*file.racks.values()}
        pairs = {(rack, file.racks.get(host)) for host, rack in self.racks.items()}
        joins_racks = len(ours) == len(pairs) > len(theirs) >= max(self.copies, file.copies)
        is_stricter = file.digest and (joins_racks or not self.digest)
        return Proposal(max(self.copies, file.copies), file.racks if is_stricter else self.racks)

    def with_change(self, old: Proposal | None, new: Proposal) -> Proposal:
        """With what has changed in a file from `old` to `new`. If `old` is unknown, it only adds what this lacks."""
        if old is None:
            copies, takes_racks = max(self.copies, new.copies), not self.digest
        else:
            copies = self.copies if old.copies == new.copies else new.copies
            is_edited = any(old.racks.get(host, rack) != rack for host, rack in new.racks.items())
            takes_racks = is_edited or old.racks == self.racks
        if takes_racks:
            return Proposal(copies, new.racks)
        # It says nothing of an added host whose rack it cannot tell.
        racks = overruled(new.racks, self.racks) if self.digest else {}
        return Proposal(copies, {host: rack for host, rack in racks.items() if rack} or self.racks)


class Stance(NamedTuple):
    """A host's proposal, with the file and the issue from which it last followed."""

    proposal: Proposal
    file: Proposal
    issue: str = ""
    issued: Proposal | None = None

    @staticmethod
    def of(config: Config) -> Stance:
        """That of a host which remembers nothing."""
        file = Proposal.of(config)
        with contextlib.suppress(OSError, ValueError, TypeError):
            issue, issued = json.loads((config.secrets.folder / ISSUE_FILE).read_text())
            return Stance(file, file, issue, Proposal(*issued))
        return Stance(file, file)

    @staticmethod
    def decode(
        proposal: list[Any], file: list[Any] | None = None, issue: str = "", issued: list[Any] | None = None
    ) -> Stance:
        """From its fields as JSON has them. Release 0.5 kept only the first."""
        return Stance(
            Proposal(*proposal), Proposal(*file or proposal), issue, Proposal(*issued) if issued else None
        )

    def after(self, earlier: Stance | None) -> Stance:
        """This folder's stance, on a host that had `earlier`."""
        if not (earlier and self.issued):
            return self
        proposal, unedited = earlier.proposal, earlier.file
        if self.issue != earlier.issue:
            proposal, unedited = proposal.with_change(earlier.issued, self.issued), self.issued
        elif self.file.racks.keys() - unedited.racks.keys():
            unedited = self.issued  # After `add-host`, the administrator's file may come without its folder.
        # An issue may equal the last one and still be meant to take an edit back. The stricter reading is the safe one.
        return self._replace(proposal=proposal.with_change(unedited, self.file).at_least(self.file))


def overruled(old: Mapping[str, str], new: Mapping[str, str]) -> dict[str, str]:
    """The racks of `new`. A host that only `old` has follows its rack's new name, or one rack would pass for two."""
    successors: dict[str, set[str]] = defaultdict(set)
    for host in old.keys() & new.keys():
        successors[old[host]] |= {new[host]} - {""}

    def renamed(rack: str) -> str:
        names = successors[rack]
        # Hosts that go to a rack which keeps its own name have moved, and say nothing of those they left.
        if not rack or rack in names or all(name in successors[name] for name in names):
            return rack
        return min(names) if len(names) == 1 else ""

    return {host: renamed(rack) for host, rack in old.items()} | dict(new)
