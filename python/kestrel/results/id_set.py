"""A set of ids against which many pieces of a result are tested."""

import numpy as np

#: The filter has at least this many slots for each id, unless it would pass the second number.
_SLOTS_PER_ID, _SLOTS_MAX = 16, 1 << 27


class IdSet:
    """Arrow would build its hash table again for every piece, and a binary search misses the cache at each step.

    So a filter of one hash turns most strangers away, and only the rest are searched for.
    """

    def __init__(self, ids: np.ndarray) -> None:
        """Takes over an array of uint64, and sorts it."""
        ids.sort()
        self.ids = ids
        bits = (min(max(_SLOTS_PER_ID * len(ids), 1 << 16), _SLOTS_MAX) - 1).bit_length()
        self._shift, self._filter = np.uint64(64 - bits), np.zeros(1 << bits, bool)
        for some in np.array_split(ids, 1 + (len(ids) >> 20)):
            self._filter[self._slots(some)] = True

    def __len__(self) -> int:
        return len(self.ids)

    def _slots(self, ids: np.ndarray) -> np.ndarray:
        return (ids * np.uint64(0x9FB21C651E98DF25) >> self._shift).view(np.int64)

    def find(self, ids: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The positions of those of `ids` that are members, by ascending id, and their places in `self.ids`."""
        ids = ids.astype(np.uint64, copy=False)
        positions = np.flatnonzero(self._filter.take(self._slots(ids)))
        positions = positions[np.argsort(ids[positions])]
        places = np.searchsorted(self.ids, ids[positions]).clip(max=len(self) - 1)
        is_member = self.ids[places] == ids[positions]
        return positions[is_member], places[is_member]
