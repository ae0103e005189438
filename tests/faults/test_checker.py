"""The checker, held against histories made by hand: it must catch each bad one, and pass each legal one."""

import re
import shutil
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from .campaign import REPOSITORY
from .checker import Checker
from .client import read_rows
from .history import History, Op, Outcome
from .plant import BUGS
from .points import Points, Rows, kept_columns, local_outlier_factor

POINTS = Points(seed=1, dim=5, batch_points=40)
K = 4


class Story:
    """Operations that follow one another, a second apart, unless given a `span` of their own."""

    def __init__(self, folder, one_at_a_time=True, points=POINTS):
        self.history = History(folder)
        self.clock = 0
        self.op("setup", got={"points": vars(points), "one_at_a_time": one_at_a_time})
        self.op("healed")

    def op(self, kind, subject=None, outcome=Outcome.OK, span=None, **fields):
        self.clock += 1
        self.history.add(Op(kind, subject, *(span or (self.clock, self.clock + 0.5)), outcome, **fields))
        return self

    def ingest(self, batch, outcome=Outcome.OK, span=None):
        return self.op("ingest", batch, outcome, span)

    def run(self, outcome=Outcome.OK, job="j", k=K, span=None):
        return self.op("run", job, outcome, span, sent={"k": k})

    def export(self, *batches, job="j", edit=lambda rows: rows, span=None):
        rows = edit(POINTS.brute_force(frozenset(batches), K))
        return self.op("export", job, span=span, got={"rows": self.history.keep_rows(rows)})

    def status(self, state):
        return self.op("status", got={"jobs": {"j": state}})

    def broken(self):
        return {violation.promise for violation in Checker(self.history).violations()}


@pytest.fixture
def story(tmp_path):
    return Story(tmp_path).ingest(0)


def test_brute_force_is_the_contract_written_out():
    points = Points(seed=3, dim=3, batch_points=60)
    cloud = [pair for n in (0, 1) for pair in zip(*(part.tolist() for part in points.batch(n)), strict=True)]
    truth = points.brute_force(frozenset({0, 1}), 7)
    assert (truth.distances[:, -1] == 0).any(), "the data should have more than k repeats"
    for row, (id_, a) in enumerate(sorted(cloud)):
        others = ((sum((x - y) * (x - y) for x, y in zip(a, b, strict=True)), other) for other, b in cloud)
        nearest = sorted(pair for pair in others if pair[1] != id_)[:7]
        assert truth.neighbors[row].tolist() == [other for _, other in nearest]
        assert truth.distances[row].tolist() == [np.float32(np.sqrt(squared)) for squared, _ in nearest]


@pytest.mark.parametrize(("shift", "broken"), [(0, set()), (1, {"kept"}), (None, {"kept"})])
def test_kept_columns_must_be_those_of_their_rows(tmp_path, shift, broken):
    def keep(rows):
        return rows if shift is None else replace(rows, **kept_columns(np.roll(rows.ids, shift)))

    story = Story(tmp_path, points=replace(POINTS, keeps=True))
    assert story.ingest(0).run().export(0, edit=keep).broken() == broken


@pytest.mark.parametrize(("shift", "broken"), [(0, set()), (1, {"kept"})])
def test_a_command_whose_input_changed_may_not_mix_its_versions(story, shift, broken):
    truth = POINTS.brute_force(frozenset({0}), K)
    columns = kept_columns(np.roll(truth.ids, shift)) | {"distances": truth.distances}
    got = {"columns": {name: column.tolist() for name, column in columns.items()}}
    story.op("changing", sent={"command": "knn", "change": "rewritten", "k": K}, got=got)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("change", "leftover", "broken"),
    [("rewritten", False, set()), ("rewritten", True, {"kept"}), ("left alone", False, {"kept"})],
)
def test_a_refusal_needs_a_change_and_leaves_nothing(story, change, leftover, broken):
    sent = {"command": "ingest", "change": change}
    assert (
        story.op("changing", None, Outcome.REFUSED, sent=sent, got={"leftover": leftover}).broken() == broken
    )


def test_an_export_whose_ids_changed_their_type_is_malformed(tmp_path):
    types = {"id": pa.uint64(), "neighbors": pa.list_(pa.uint64()), "distances": pa.list_(pa.float32())}
    table = pa.table([[1, 2], [[2], [1]], [[3.0], [3.0]]], schema=pa.schema(types))
    pq.write_table(table, tmp_path / "rows.parquet")
    assert read_rows(tmp_path, "uint64").ids.tolist() == [1, 2]
    with pytest.raises(ValueError, match="went in as int64"):
        read_rows(tmp_path, "int64")


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_still_fits_the_code(bug, tmp_path):
    """A patch that applies may still use a name that has gone. It would then plant a crash in place of its bug."""
    patch = Path(__file__).with_name("planted") / f"{bug}.patch"
    for name in re.findall(r"^\+\+\+ b/(.+)", patch.read_text(), re.MULTILINE):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, tmp_path / name)
    undefined_names = [sys.executable, "-m", "ruff", "check", "--isolated", "--select=F821"]
    for command in (["git", "init", "--quiet"], ["git", "apply", patch], undefined_names):
        subprocess.run(command, cwd=tmp_path, check=True)


def swap_a_tie(rows):
    row = np.flatnonzero(rows.distances[:, 0] == rows.distances[:, 1])[0]
    rows.neighbors[row, :2] = rows.neighbors[row, [1, 0]]
    return rows


def nudge_a_distance(rows):
    rows.distances[-1, -1] = np.nextafter(rows.distances[-1, -1], np.float32(np.inf))
    return rows


def take(index):
    return lambda rows: Rows(rows.ids[index], rows.neighbors[index], rows.distances[index])


def shorten(rows):
    return Rows(rows.ids, rows.neighbors[:, 1:], rows.distances[:, 1:])


@pytest.mark.parametrize("edit", [swap_a_tie, nudge_a_distance, take(np.s_[1:]), take([0, 0]), shorten])
def test_any_wrong_row_is_caught(story, edit):
    assert story.run().export(0, edit=edit).broken() == {"exact"}


@pytest.mark.parametrize(("factor", "broken"), [(1, set()), (1.001, {"exact"})])
def test_scores_are_compared_too(story, factor, broken):
    story.op("run", "j", sent={"k": K, "scores": True})
    story.export(0, edit=lambda rows: replace(rows, lof=local_outlier_factor(rows) * factor))
    assert story.broken() == broken


@pytest.mark.parametrize(("factor", "broken"), [(1, set()), (1 + 1e-7, {"same answer"})])
def test_two_jobs_on_the_same_points_agree_to_the_bit(story, factor, broken):
    for job, by in (("a", 1), ("b", factor)):
        story.op("run", job, sent={"k": K, "scores": True})
        story.export(0, job=job, edit=lambda rows, by=by: replace(rows, lof=local_outlier_factor(rows) * by))
    assert story.broken() == broken


def test_a_wrong_lookup_is_caught(story):
    truth = POINTS.brute_force(frozenset({0}), K)
    got = {"neighbors": truth.neighbors[0].tolist(), "distances": truth.distances[0].tolist()}
    story.run().export(0).op("neighbors", "j", sent={"id": int(truth.ids[0])}, got=got)
    assert not story.broken()
    assert story.op("neighbors", "j", sent={"id": int(truth.ids[-1])}, got=got).broken() == {"exact"}


UNKNOWN, FAILED, REFUSED = Outcome.UNKNOWN, Outcome.FAILED, Outcome.REFUSED

BAD = {
    "an acknowledged batch is left out": ("included", lambda s: s.ingest(1).run().export(0)),
    "a batch that was seen once is left out": (
        "included",
        lambda s: s.ingest(1, UNKNOWN).run(job="a").export(0, 1, job="a").run().export(0),
    ),
    "a listing forgets a batch": ("included", lambda s: s.op("batches", got={"batches": []})),
    "a listing has a batch twice": ("once", lambda s: s.op("batches", got={"batches": [0, 0]})),
    "a refused batch is used": ("pinned", lambda s: s.ingest(1, REFUSED).run().export(0, 1)),
    "a dropped batch is used": ("pinned", lambda s: s.ingest(1).op("drop", 0).run().export(0, 1)),
    "a retry takes a new snapshot": (
        "pinned",
        lambda s: s.run(UNKNOWN).status("running").op("cancel", "j").ingest(1).run().export(0, 1),
    ),
    "a drop changes a pinned job": (
        "included",
        lambda s: s.ingest(1).run(UNKNOWN).status("running").op("drop", 0).run().export(1),
    ),
    "a result is read while the job runs": ("atomic", lambda s: s.run(UNKNOWN).export(0).status("running")),
    "a result is read before submission": ("atomic", lambda s: s.export(0).run()),
    "a commit is not yet readable": (
        "atomic",
        lambda s: s.run().op("export", "j", Outcome.NOT_COMMITTED).export(0),
    ),
    "a committed job is forgotten": ("atomic", lambda s: s.run().export(0).op("export", "j", REFUSED)),
    "a deleted job is read": ("atomic", lambda s: s.run().op("delete", "j").export(0)),
    "a deposed coordinator commits": (
        "fenced",
        lambda s: s.run(span=(4, 20)).op("fence", "j", span=(10, 30)).export(0, span=(40, 41)),
    ),
    "a cancelled job commits": (
        "stays stopped",
        lambda s: s.run(FAILED, span=(4, 9)).op("cancel", "j", span=(5, 6)).export(0, span=(10, 11)),
    ),
    "a rerun changes the output": (
        "repeatable",
        lambda s: s.ingest(1, UNKNOWN).run(span=(0, 99)).export(0).export(0, 1),
    ),
    "a failed export leaves half a folder": (
        "exact",
        lambda s: s.run().export(0).op("leftover", "j", got={"malformed": "no _report.json"}),
    ),
    "other parameters are accepted": ("repeatable", lambda s: s.run().export(0).run(k=K + 1)),
    "a result never comes back": ("durable", lambda s: s.run().op("export", "j", UNKNOWN)),
    "both copies are gone": ("durable", lambda s: s.run().export(0).op("export", "j", Outcome.LOST)),
    "one fault fails a job": ("survives one fault", lambda s: s.run(FAILED).run().export(0)),
    "a job never finishes": ("finishes", lambda s: s.run(UNKNOWN)),
    "a repeated id is let through": (
        "distinct ids",
        lambda s: s.op("repeated id", None, UNKNOWN, got={"is_readable": True, "names_the_id": False}),
    ),
    "a repeated id is not named": (
        "distinct ids",
        lambda s: s.op("repeated id", None, FAILED, got={"is_readable": False, "names_the_id": False}),
    ),
    "a command hangs": ("never hangs", lambda s: s.ingest(1, Outcome.HUNG)),
    "a command ends in a traceback": ("explicit", lambda s: s.ingest(1, Outcome.CRASHED)),
    "the cluster does not recover": ("recovers", lambda s: s.op("stuck", got={"why": "no Ray head"})),
}

LEGAL = {
    "nothing goes wrong": lambda s: s.ingest(1).run().export(0, 1).ingest(2).run().export(0, 1),
    "an unknown ingest happens late": lambda s: (
        s.ingest(1, UNKNOWN).run(job="a").export(0, job="a").run().export(0, 1)
    ),
    "a concurrent ingest is left out": lambda s: s.ingest(1, span=(4, 9)).run().export(0),
    "a concurrent ingest is used": lambda s: s.ingest(1, span=(4, 9)).run().export(0, 1),
    "an unknown submission happens late": lambda s: s.run(UNKNOWN).ingest(1).run().export(0, 1),
    "a job commits after its client dies": lambda s: s.run(UNKNOWN).status("running").export(0),
    "a slow read misses the commit": lambda s: (
        s.op("export", "j", Outcome.NOT_COMMITTED, span=(4, 9)).run().export(0)
    ),
    "a cancelled job is run again": lambda s: s.run(FAILED).op("cancel", "j").run().export(0),
    "a deleted job is gone": lambda s: s.run().export(0).op("delete", "j").op("export", "j", REFUSED),
}


@pytest.mark.parametrize("case", BAD)
def test_a_bad_history_is_caught(story, case):
    promise, tell = BAD[case]
    assert tell(story).broken() == {promise}


@pytest.mark.parametrize("case", LEGAL)
def test_a_legal_history_passes(story, case):
    assert not LEGAL[case](story).broken()


def test_a_file_that_no_node_has_is_lost(story):
    status = {"nodes": [{"state": "up"}], "without_a_live_copy": ["batch 0"]}
    assert story.op("stuck", got={"why": "short of a copy", "status": status}).broken() == {
        "durable",
        "recovers",
    }


def test_overlapping_faults_may_fail_a_job(tmp_path):
    assert not Story(tmp_path, one_at_a_time=False).ingest(0).run(FAILED).run().export(0).broken()


@pytest.mark.parametrize(("until", "broken"), [(20, set()), (4.7, {"included", "atomic", "repeatable"})])
def test_the_catalog_may_deny_what_it_knew_only_until_its_orphans_are_adopted(story, until, broken):
    story.run().op("restore", span=(4.6, until)).op("batches", got={"batches": []}).status("failed")
    story.op("export", "j", Outcome.REFUSED).run(Outcome.REFUSED)
    assert story.export(0, span=(21, 22)).broken() == broken


@pytest.mark.parametrize(
    ("listed", "broken"), [([0, 0], {"once"}), ([0, 1], {"pinned"}), ([0, 2], {"pinned"})]
)
def test_a_listing_may_not_repeat_revive_or_invent_a_batch_even_amid_a_restore(story, listed, broken):
    story.ingest(1).op("drop", 1).op("restore", span=(6, 20)).op("batches", got={"batches": listed})
    assert story.broken() == broken


@pytest.mark.parametrize(("span", "broken"), [((10, 11), set()), ((21, 22), {"included"})])
def test_a_batch_that_was_listed_amid_a_restore_is_there_after_it(story, span, broken):
    story.ingest(1, Outcome.UNKNOWN).op("restore", span=(5, 20)).op("batches", got={"batches": [0, 1]})
    assert story.op("batches", span=span, got={"batches": [0]}).broken() == broken


def test_no_job_may_leave_out_a_batch_even_amid_a_restore(story):
    assert story.ingest(1).op("restore", span=(5, 20)).run().export(0).broken() == {"included"}


def test_no_job_may_change_its_rows_even_amid_a_restore(story):
    story.run().export(0).ingest(1).op("restore", span=(7, 20)).run().export(0, 1)
    assert "repeatable" in story.broken()


@pytest.mark.parametrize(
    ("folder", "span", "broken"),
    [
        ("mine", (10, 11), {"durable"}),
        ("other", (10, 11), set()),
        ("mine", (9, 11), set()),
        ("mine", (10, 12.5), set()),
    ],
)
def test_a_batch_is_on_two_disks_when_it_is_acknowledged(story, folder, span, broken):
    story.op("ingest", 1, span=span, got={"folder": "mine"})
    story.op("lone copies", span=(10, 13), got={"counted_at": 12, "files": [f"{folder}/shard.parquet"]})
    assert story.broken() == broken
    assert not story.op("drop", 1, span=(12.6, 14)).broken()


@pytest.mark.parametrize(("found", "broken"), [("old", set()), ("new", {"same answer"})])
def test_a_succession_gives_the_rows_that_are_owed(story, found, broken):
    story.op("comparison", got={"promise": "same answer", "owed": "old", "found": found})
    assert story.broken() == broken
