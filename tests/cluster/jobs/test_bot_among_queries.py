"""A new bot among a cluster's queries is answered by the nodes that store it."""

import numpy as np
from kestrel.verify import brute_force


def test_a_new_bot_is_answered_and_scored_in_its_shards(rig, tmp_path):
    random = np.random.default_rng(0)
    past, today = random.standard_normal((4000, 6), np.float32), random.standard_normal((9000, 6), np.float32)
    today[1000:] = 3 + today[1000:] * random.choice(np.float32([0, 1e-3]), (8000, 1))
    ids = np.arange(13_000, dtype=np.uint64)
    rig.client.ingest("cards", past, ids=ids[:4000], batch="past")
    for half in range(2):
        rig.client.ingest(
            "cards", today[half::2].copy(), ids=ids[4000 + half :: 2].copy(), batch=f"today-{half}"
        )

    result = rig.client.run("cards", "day", 5, queries_batch="today*", regions=4)
    rows = result.to_arrow().sort_by("id")
    neighbors, distances = brute_force.neighbors(ids[:4000], past, 5, np.arange(9000), queries=today)
    assert rows["neighbors"].to_pylist() == neighbors.tolist()
    assert rows["score"].to_pylist() == distances[:, -1].tolist()
    assert result.report["kinds"]["queries"]["replicated_bytes"] < 0.2 * today.nbytes
    assert result.outliers(1)["score"].to_pylist() == [distances[:, -1].max()]
    rig.kestrel("verify", "day")
    rig.kestrel("export", "day", tmp_path / "out")
