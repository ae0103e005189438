"""Which pieces of a pass each idle worker takes next."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import Protocol


class Placed(Protocol):
    """A piece of work, with the nodes that hold its files. The node that wrote them comes first."""

    @property
    def rows(self) -> int:
        """Its size."""

    @property
    def nodes(self) -> Sequence[str]:
        """Its holders."""

    @property
    def is_worth_fetching(self) -> bool:
        """Whether another node should take it while a holder is at work. A small part of a large file is not."""


def deal(
    pieces: Mapping[int, Placed], idle: Collection[str], rows_max: float, busy: Collection[str] = ()
) -> dict[str, list[int]]:
    """Gives each idle node one piece, or as many as have `rows_max` rows, the largest first. The rest wait.

    A node takes the pieces that it wrote, since a job spreads those evenly, and then those of which it has a copy.
    Only a node that has neither fetches another's. Fetching a result file takes longer than checking it, so the
    `busy` nodes, which should soon be idle, keep what they would take next, and all that is not worth fetching.
    """
    waiting = dict(sorted(pieces.items(), key=lambda item: -item[1].rows))
    now, later = _Turn(waiting, rows_max), _Turn(waiting, rows_max)
    now.give_own(idle)
    if len(now.shares) == len(idle):
        return dict(now.shares)
    later.give_own(at_work := {*busy, *now.shares})
    for place, piece in list(waiting.items()):
        if not piece.is_worth_fetching and not at_work.isdisjoint(piece.nodes):
            del waiting[place]
    for node in [node for node in idle if node not in now.shares]:
        while waiting and now.give(node, next(iter(waiting))):
            pass
    return dict(now.shares)


class _Turn:
    """One share for each node, taken out of `waiting`."""

    def __init__(self, waiting: dict[int, Placed], rows_max: float) -> None:
        self._waiting, self._rows_max = waiting, rows_max
        self._rows: Counter[str] = Counter()
        self.shares: dict[str, list[int]] = defaultdict(list)

    def give(self, node: str, place: int) -> bool:
        """Adds a piece to the node's share. Returns false if it does not fit."""
        if node in self.shares and self._rows[node] + self._waiting[place].rows > self._rows_max:
            return False
        self.shares[node].append(place)
        self._rows[node] += self._waiting.pop(place).rows
        return True

    def give_own(self, nodes: Collection[str]) -> None:
        """Fills the shares of these nodes with pieces that they hold."""
        for copy in range(max((len(piece.nodes) for piece in self._waiting.values()), default=0)):
            for place, piece in list(self._waiting.items()):
                if copy < len(piece.nodes) and piece.nodes[copy] in nodes:
                    self.give(piece.nodes[copy], place)
