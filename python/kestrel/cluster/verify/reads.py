"""How many files this process has read for verifications. A share that is slow to read uses no CPU, and yet moves."""

ended = 0


def note() -> None:
    """Counts one. Threads that race may count as one, which still shows movement."""
    global ended
    ended += 1
