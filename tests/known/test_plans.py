"""Plans that keep their limits, but at a needless cost."""

import json

import numpy as np

from tests.known.marks import known_but_not_run
from tests.local.test_forecast import clusters, codes_for_missing_values


@known_but_not_run("the forecast is too high for this data, and so leaves no room for a lost host")
def test_codes_for_missing_values_do_not_put_a_job_on_one_node(start_rig):
    rig, random = start_rig(12), np.random.default_rng(0)
    points = clusters(random, 200_000)
    codes_for_missing_values(points, random)
    rig.client.ingest("cards", points)
    plan = json.loads(rig.kestrel("plan", "cards", "--json").stdout)
    assert plan["chosen"]["regions"] > 1
