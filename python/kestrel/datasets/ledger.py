"""Made-up card transactions, as a neural network would embed them: the realistic dataset.

    python -m kestrel.datasets.ledger 20e6 data/                        # every part
    python -m kestrel.datasets.ledger 1.2e9 data/ --parts 400 --only 7  # one machine's slice

Each merchant's transactions make a curved sheet, and the sheets of one trade touch, so no border avoids them all.
Subscriptions repeat their inputs, and their embeddings differ only in the last bit. A card-testing bot fills one
tiny spot, and rare frauds have inputs like no one else's.
"""

import itertools

import numpy as np

from kestrel.datasets.generator import BOT_SHARE, DIM, FRAUD_SHARE, Generator, gauss, popular

MERCHANTS = 200_000
TRADES = 160
SUBSCRIPTION_SHARE = 0.1
#: How many values each categorical field has, and how far apart their codes lie.
FIELDS = {"country": (30, 0.5), "channel": (3, 0.6), "card type": (8, 0.4)}
#: The share of purchases that are made abroad.
ABROAD_SHARE = 0.1
#: How much the amount, the hour and each of a cardholder's habits vary within one merchant.
SPREADS = np.array([0.7, 0.6, 0.5, 0.4, 0.35, 0.25, 0.17, 0.12], np.float32)
#: The widths of a merchant's code, of a categorical field's, and of the network's hidden layers.
MERCHANT_WIDTH, FIELD_WIDTH, HIDDEN_WIDTH = 12, 3, 56


class Ledger(Generator):
    """One seed's merchants, network and bot."""

    def __init__(self, seed: int = 0):
        super().__init__(seed)
        random = np.random.default_rng([seed])
        # Half of a merchant's code is its own and half its trade's, which also sets the usual amount and hour.
        trades = gauss(random, 0.9, TRADES, MERCHANT_WIDTH // 2 + len(SPREADS))
        trades[:, MERCHANT_WIDTH // 2 + 2 :] = 0
        own = gauss(random, 0.45, MERCHANTS, MERCHANT_WIDTH // 2)
        self._merchants = np.hstack([own, trades[popular(random, TRADES, MERCHANTS)]])
        self._sells_subscriptions = random.random(MERCHANTS) < SUBSCRIPTION_SHARE
        self._codes = [gauss(random, spread, count, FIELD_WIDTH) for count, spread in FIELDS.values()]
        widths = [self._merchants.shape[1] + len(FIELDS) * FIELD_WIDTH, HIDDEN_WIDTH, HIDDEN_WIDTH, DIM]
        self._layers = [gauss(random, a**-0.5, a, b) for a, b in itertools.pairwise(widths)]
        self._bot_inputs = self.inputs(random, 1)

    def inputs(self, random, rows: int) -> np.ndarray:
        """The table that the network embeds: the categorical fields, the merchant, and last what varies freely."""
        merchants = popular(random, MERCHANTS, rows)
        is_abroad = random.random(rows) < ABROAD_SHARE
        values = [popular(random, len(codes), rows) for codes in self._codes]
        values[0] *= is_abroad
        inputs = np.hstack(
            [*(codes[v] for codes, v in zip(self._codes, values, strict=True)), self._merchants[merchants]]
        )
        varies = ~self._sells_subscriptions[merchants, None]
        inputs[:, -len(SPREADS) :] += varies * gauss(random, SPREADS, rows, len(SPREADS))
        return inputs

    def _transactions(self, random, rows: int) -> tuple[np.ndarray, np.ndarray]:
        inputs, luck = self.inputs(random, rows), random.random(rows)
        is_bot, is_fraud = luck < BOT_SHARE, luck > 1 - FRAUD_SHARE
        inputs[is_bot] = self._bot_inputs
        inputs[is_bot, -2:] += gauss(random, 2e-3, is_bot.sum(), 2)
        inputs[is_fraud] += gauss(random, 0.8, is_fraud.sum(), inputs.shape[1])
        return self.embed(random, inputs), is_fraud

    def embed(self, random, inputs: np.ndarray) -> np.ndarray:
        """The vectors of these rows of `inputs`."""
        first, second, last = self._layers
        hidden = np.maximum(inputs @ first, 0)
        vectors = (hidden + np.tanh(hidden @ second)) @ last
        # Batched inference on a GPU does not round equal inputs alike.
        is_nudged = random.random(vectors.shape, np.float32) < 0.1
        return np.where(is_nudged, np.nextafter(vectors, np.float32(np.inf)), vectors)


write = Ledger.write

if __name__ == "__main__":
    Ledger.main(__doc__)
