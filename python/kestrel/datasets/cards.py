"""Made-up card transactions, as 24-dimensional embeddings, in well-separated clusters. They are far easier than `ledger`.

    python -m kestrel.datasets.cards 50e6 data/                        # every part
    python -m kestrel.datasets.cards 1.2e9 data/ --parts 400 --only 7  # one machine's slice

Most rows lie in the flat clouds of many merchants, a few of which are far busier than the rest.
A card-testing bot fills one tiny spot, partly with exact repeats, and rare frauds lie far from everything.
A part depends only on (rows, parts, seed, its number), so each machine can make its own.
"""

import numpy as np

from kestrel.datasets.generator import BOT_SHARE, DIM, FRAUD_SHARE, Generator, gauss, popular

MERCHANTS = 20_000
TRADES = 200
HABITS = 9
BOT_REPEAT_SHARE = 1 / 3


class Cards(Generator):
    """One seed's merchants and bot."""

    def __init__(self, seed: int = 0):
        super().__init__(seed)
        random = np.random.default_rng([seed])
        trades = gauss(random, 1, TRADES, DIM)
        self._centres = random.choice(trades, MERCHANTS) + gauss(random, 0.25, MERCHANTS, DIM)
        # A merchant's customers differ in a few habits, each weaker than the last.
        strengths = 0.25 * 0.85 ** np.arange(HABITS) / DIM**0.5
        has_habit = np.arange(HABITS) < random.integers(3, HABITS + 1, (MERCHANTS, 1))
        self._habits = gauss(random, (strengths * has_habit)[..., None], MERCHANTS, HABITS, DIM)
        self._bot_spot = self._purchases(random, 1)
        self._bot_habits = gauss(random, 1e-3 / DIM**0.5, 4, DIM)
        self._bot_scripts = self._bot_tries(random, 100)

    def _transactions(self, random, rows: int) -> tuple[np.ndarray, np.ndarray]:
        vectors, luck = self._purchases(random, rows), random.random(rows)
        is_bot, is_repeat, is_fraud = (
            luck < BOT_SHARE,
            luck < BOT_SHARE * BOT_REPEAT_SHARE,
            luck > 1 - FRAUD_SHARE,
        )
        vectors[is_bot] = self._bot_tries(random, is_bot.sum())
        vectors[is_repeat] = self._bot_scripts[popular(random, len(self._bot_scripts), is_repeat.sum())]
        vectors[is_fraud] += gauss(random, 0.5, is_fraud.sum(), DIM)
        return vectors, is_fraud

    def _purchases(self, random, rows: int) -> np.ndarray:
        merchants = popular(random, MERCHANTS, rows)
        offsets = gauss(random, 1, rows, 1, HABITS) @ self._habits[merchants]
        return self._centres[merchants] + offsets[:, 0] + gauss(random, 0.003, rows, DIM)

    def _bot_tries(self, random, rows: int) -> np.ndarray:
        return self._bot_spot + gauss(random, 1, rows, len(self._bot_habits)) @ self._bot_habits


write = Cards.write

if __name__ == "__main__":
    Cards.main(__doc__)
