"""Made-up days of card transactions, with frauds that hide themselves: feeds for `kestrel night`.

    python -m kestrel.datasets.cardholders 20000 feeds/ --days 8 --last 2027-01-08

The embedding is `ledger`'s, but each card has a few haunts, so its own purchases lie close together. A few honest cards
buy dozens of times a day, and some of those are new. Beside `id` and `vector`, a feed has `card_id` and `amount`, and
`planted`, which says what a row is:

- `single`: one purchase unlike its card's others.
- `burst`: one of 25 to 60 alike, by one card, which are each other's nearest neighbours.
- `ring`: the same, but shared among several cards.
"""

from datetime import date, timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.core.command_line import Parser
from kestrel.datasets.generator import DIM, gauss, popular
from kestrel.datasets.ledger import SPREADS, Ledger

HAUNTS = 4
#: How much a card's purchases at one haunt vary, as a share of how much all purchases at that merchant do.
OWN_SPREAD = 0.15
#: The shares of the cards that buy dozens of times a day, and that are replaced by new ones each day.
BUSY_SHARE, NEW_SHARE = 0.005, 0.02
#: The share of the purchases that are at no haunt.
STRAY_SHARE = 0.1
#: A fraud's inputs lie off a purchase's by between these, on each axis. `ledger` has 0.8.
ODDNESS = 0.1, 0.8
RING_CARDS = 8


class Cardholders:
    """One seed's cards. A day needs only the seed and its number. The counts of frauds are for each thousand cards."""

    def __init__(
        self, cards: int, seed: int = 0, singles: float = 2, bursts: float = 2, rings: float = 0.2
    ) -> None:
        self._cards, self._seed, self._ledger = cards, seed, Ledger(seed)
        rates = {"single": singles, "burst": bursts, "ring": rings}
        self._counts = {kind: round(rate * cards / 1000) for kind, rate in rates.items()}

    def day(self, number: int) -> pa.Table:
        """The feed of one day, counting from 0."""
        random, (card_ids, haunts) = np.random.default_rng([self._seed, 3, number]), self._holders(number)
        is_busy = np.arange(self._cards) < BUSY_SHARE * self._cards
        owners = np.arange(self._cards).repeat(random.poisson(np.where(is_busy, 40, 2.5)))
        inputs = self._varied(random, haunts[owners, popular(random, HAUNTS, len(owners)) * ~is_busy[owners]])
        is_stray = random.random(len(owners)) < STRAY_SHARE
        inputs[is_stray] = self._ledger.inputs(random, is_stray.sum())
        parts, victims = [(owners, inputs, "")], iter(random.permutation(np.flatnonzero(~is_busy)))
        for kind, count in self._counts.items():
            for _ in range(count):
                cards = np.fromiter(victims, int, RING_CARDS if kind == "ring" else 1)
                spot = self._ledger.inputs(random, 1)
                spot += gauss(random, random.uniform(*ODDNESS), *spot.shape)
                rows = 1 if kind == "single" else int(random.integers(25, 61))
                parts.append((np.resize(cards, rows), self._varied(random, spot.repeat(rows, axis=0)), kind))
        owners, inputs = (np.concatenate([part[at] for part in parts]) for at in (0, 1))
        columns = {
            "id": (number << 40) + np.arange(len(owners)),
            "vector": pa.FixedSizeListArray.from_arrays(self._ledger.embed(random, inputs).ravel(), DIM),
            "card_id": card_ids[owners],
            "amount": np.exp(3 + inputs[:, -len(SPREADS)].astype(np.float64)).round(2),
            "planted": np.repeat([part[2] for part in parts], [len(part[0]) for part in parts]),
        }
        return pa.table(columns).take(random.permutation(len(owners)))

    def _holders(self, last: int) -> tuple[np.ndarray, np.ndarray]:
        """The id and the haunts of each card that is in use on a day."""
        random = np.random.default_rng([self._seed, 2])
        ids = np.arange(self._cards)
        haunts = self._ledger.inputs(random, self._cards * HAUNTS).reshape(self._cards, HAUNTS, -1)
        for _ in range(last):
            new = np.flatnonzero(random.random(self._cards) < NEW_SHARE)
            ids[new] += self._cards
            haunts[new] = self._ledger.inputs(random, len(new) * HAUNTS).reshape(len(new), *haunts.shape[1:])
        return ids, haunts

    @staticmethod
    def _varied(random: np.random.Generator, inputs: np.ndarray) -> np.ndarray:
        inputs[:, -len(SPREADS) :] += gauss(random, OWN_SPREAD * SPREADS, len(inputs), len(SPREADS))
        return inputs

    def write(self, feeds: Path, days: int, last: date) -> list[Path]:
        """Writes a folder for each of so many days, and returns those."""
        folders = [feeds / str(last - timedelta(age)) for age in reversed(range(days))]
        for number, folder in enumerate(folders):
            folder.mkdir(parents=True, exist_ok=True)
            pq.write_table(self.day(number), folder / "part.parquet")
        return folders


if __name__ == "__main__":
    parser = Parser(description=__doc__.partition("\n")[0])
    parser.add_argument("cards", type=float)
    parser.add_argument("feeds", type=Path)
    parser.add_argument("--days", type=int, default=8)
    parser.add_argument("--last", type=date.fromisoformat, required=True, metavar="DAY")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    Cardholders(int(arguments.cards), arguments.seed).write(arguments.feeds, arguments.days, arguments.last)
