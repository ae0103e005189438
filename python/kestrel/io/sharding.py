"""How many shards an input is cut into, at ingest and on the user's Ray alike."""

import math

#: Below this, a shard costs a job more in tasks and messages than it gains by being spread.
SHARD_ROWS_MIN = 1024


def shard_bounds(rows: int, rows_max: int, dataset_rows: int, node_count: int) -> list[int]:
    """The row at which each shard starts, and then `rows`.

    `dataset_rows` counts this batch, those acknowledged and those on their way. The size aimed for
    gives every node the same, least number of that dataset's shards.
    """
    share = dataset_rows / node_count
    target = share / math.ceil(share / rows_max)
    count = max(math.ceil(rows / rows_max), min(round(rows / target), rows // SHARD_ROWS_MIN))
    return [rows * index // count for index in range(count + 1)]
