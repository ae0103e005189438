"""Rows with hidden true identities arrive in every form, with replays, restores and adoptions in between.

A job then fails, or has each true row once, as it was first acknowledged. `KESTREL_DELIVERY_SEEDS=0..100` draws more.
"""

import os
import random
from typing import NamedTuple

import kestrel
import numpy as np
import pyarrow as pa
from kestrel.errors import JobFailedError

from tests.cluster.catalog.stored import earlier
from tests.cluster.restore.test_across_a_restore import restore
from tests.cluster.restore.test_before_the_adoption import orphans_of
from tests.cluster.restore.test_order_of_orphans import out_of_sight, wait_for_labels

SEEDS = range(*map(int, os.environ.get("KESTREL_DELIVERY_SEEDS", "0..16").split("..")))
#: By source, version and id. A true row is a source and an id, and a later version corrects it.
VECTORS = np.random.default_rng(0).standard_normal((2, 3, 100, 4), np.float32)


class Feed(NamedTuple):
    name: str
    form: str
    rows: range
    #: Source 0 writes the ids and keys. The rows of source 1 share nothing with those but their numbers.
    source: int
    version: int

    @property
    def is_numbered(self) -> bool:
        return self.form in ("matrix", "range")


class Story:
    """One dataset."""

    def __init__(self, rig, seed: int) -> None:
        self.rig, self.dataset, self.random = rig, f"set{seed}", random.Random(seed)
        self.forms = [["key"], ["int64", "uint64"], ["int64"] * 4 + ["matrix", "range"], ["uint64", "range"]][
            seed % 4
        ]
        self.acknowledged: list[Feed] = []
        #: The feeds whose uint64 ids an old record cannot tell from numbers.
        self.unproved: set[Feed] = set()

    def send(self, feed: Feed) -> None:
        vectors, options = VECTORS[feed.source, feed.version, feed.rows], {"batch": feed.name}
        table = pa.table({"vector": list(vectors)})
        if feed.is_numbered:
            options["first_id"] = feed.rows.start
        elif feed.form == "key":
            table = table.append_column("id", [list(map(str, feed.rows))])
            table, options["keep"] = table.append_column("version", [[feed.version] * len(table)]), "version"
        else:
            table = table.append_column("id", [np.array(feed.rows, feed.form)])
        self.rig.client.ingest(self.dataset, vectors if feed.form == "matrix" else table, **options)

    def send_new(self, release: str | None = None) -> None:
        draw, number = self.random, len(self.acknowledged)
        # No two feeds have one length, so none is another batch under a second name.
        rows = range(start := draw.choice([0, 5, 15, 30, 60]), start + 10 + number)
        feed = Feed(f"b{number}", draw.choice(self.forms), rows, 0, draw.choice([0, 0, 1, 2]))
        feed = feed._replace(source=int(draw.random() < 0.4), version=0) if feed.is_numbered else feed
        self.send(feed)
        self.acknowledged.append(feed)
        if release:
            earlier.rewrite(self.rig, self.dataset, feed.name, release, is_matrix=feed.form == "matrix")
            self.unproved |= {feed} if feed.form == "uint64" and release != "0.5" else set()

    def go_on_after_a_restore(self) -> None:
        hidden = [folder for folder in orphans_of(self.rig, self.dataset) if self.random.random() < 0.4]
        with out_of_sight(self.rig, *hidden):
            self.send_new()
            for feed in self.random.sample(self.acknowledged, 2):
                self.send(feed)

    def check(self) -> bool:
        """Returns whether the job committed."""
        try:
            result = self.rig.client.run(self.dataset, self.dataset, 3, on_repeat="first")
        except JobFailedError:
            assert self._has_a_doubtful_number(), self.acknowledged
            return False
        first = {(feed.source, row): feed.version for feed in self.acknowledged[::-1] for row in feed.rows}
        assert len(result) == len(first), self.acknowledged
        if self.forms == ["key"]:
            assert {(0, int(row["key"])): row["version"] for row in result.to_arrow().to_pylist()} == first
        else:
            vectors = np.array([VECTORS[source, version, row] for (source, row), version in first.items()])
            expected = kestrel.knn(vectors, 3, ids=np.array([row for _, row in first]))
            assert result.report["digest"] == expected.report["digest"], self.acknowledged
        return True

    def _has_a_doubtful_number(self) -> bool:
        return any(
            (one.source, one.version) != (other.source, other.version) and set(one.rows) & set(other.rows)
            for one in self.acknowledged
            for other in self.acknowledged
            if one.is_numbered or one in self.unproved
        )


def test_a_job_fails_or_has_each_true_row_once_as_first_acknowledged(start_rig):
    rig = start_rig(2)
    stories = [Story(rig, seed) for seed in SEEDS]
    for story in stories:
        story.send_new(story.random.choice(["0.3", "0.4", "0.5", None]))
    rig.kestrel("backup", rig.folder / "backup")
    for story in stories * 2:
        story.send_new()
    for _ in range(2):
        restore(rig)
        wait_for_labels(rig)
        for story in stories:
            story.go_on_after_a_restore()
        rig.kestrel("orphans", "adopt", "--all")
        rig.kestrel("orphans", "discard", "--all")
    for story in stories:
        assert [batch.name for batch in rig.client.batches(story.dataset)] == [
            f.name for f in story.acknowledged
        ]
    outcomes = [story.check() for story in stories]
    assert len(stories) // 2 <= sum(outcomes) < len(stories)
