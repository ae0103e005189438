"""The commit of a job on 1,000 nodes, with 2,400 shards, 5,000 regions and scores."""

import json
import random

from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.manifest import DurableFile, Manifest, Result
from kestrel.cluster.catalog.records import Job
from kestrel.cluster.etcd.connection import OUTSIDE_REQUEST_BYTES_MAX, OWN_REQUEST_BYTES_MAX
from kestrel.cluster.jobs.commit import commit_writes
from kestrel.cluster.packing import unpack


def test_the_largest_job_commits_within_either_limit_and_loses_only_spans():
    dice, nodes = random.Random(0), [f"host{number}-0" for number in range(1000)]
    files = [
        DurableFile(
            f"{stage}-{content}-{index:05}.parquet",
            dice.randrange(10**8),
            dice.randbytes(16).hex(),
            dice.randrange(10**6),
            tuple(dice.sample(nodes, 2)),
        )
        for stage, count in (("home", 5000), ("finish", 5000), ("repeat", 2400))
        for content in ("rows", "scores")
        for index in range(count)
    ]
    timeline = [
        {"task": {"stage": "home", "index": dice.randrange(5000)}, "node": dice.choice(nodes)}
        | {time: 100 * dice.random() for time in ("start", "end", "cpu_seconds")}
        | {"waits": {what: dice.expovariate(20) for what in ("inputs", "core", "outputs")}}
        for _ in range(50_000)
    ]
    plan = {"chosen": {}, "warning": None, "region_seconds": [dice.random() for _ in range(5000)]}
    report = {"timeline": timeline, "faults": [], "plan": plan}
    job, result = Job("j", "d", {}, "f", spec={"k": 20}), Result("j", "d", "f", 1_200_000_000, 20, 1)

    for limit, spans_min in ((OWN_REQUEST_BYTES_MAX, 25_000), (OUTSIDE_REQUEST_BYTES_MAX, 5_000)):
        texts = {write.key: write.text for write in commit_writes(job, result, files, report, limit)}
        assert sum(map(len, texts.values())) < limit
        assert Manifest.decode(json.loads(texts[keys.manifest("f")])).files == files
        assert len(unpack(json.loads(texts[keys.report("j")]))["timeline"]) >= spans_min
