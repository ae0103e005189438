"""Adoption after drops, deletions and repeated ingests: in any order, and never at the cost of a last copy."""

import json
from dataclasses import replace

import pyarrow as pa
import pytest
from kestrel.cluster import membership
from kestrel.cluster.catalog import datasets, keys, pins
from kestrel.cluster.etcd import Delete, Put
from kestrel.cluster.restore import orphans
from kestrel.cluster.restore.labels import batch_in, of_orphaned_batches
from kestrel.cluster.storage.drop import drop
from kestrel.core.parallel import in_parallel
from kestrel.errors import UnavailableError


class Story:
    """What happens to a cluster between a backup and its restore. Each dataset has a story of its own."""

    def __init__(self, rig):
        self.rig, self.kestrel = rig, rig.kestrel
        #: The folders of batches and jobs, by the names that the tests give them.
        self.folders: dict[str, str] = {}
        self.exports: dict[str, pa.Table] = {}

    def ingest(self, dataset: str, alias: str, *, name="b", first_id=0, dim=8, card: str | None = None):
        table = self.rig.points(200, first_id, dim)
        if card:
            table = table.append_column("card", pa.array([f"{card}{row}" for row in range(200)]))
        self.rig.client.ingest(dataset, table, batch=name, keep=["card"] if card else ())
        self._note(f"{dataset} {alias}", self.live(dataset)[name])

    def ingest_each(self, names, alias: str, **options):
        """Several datasets at once, since each ingest waits for the nodes' next pass."""
        list(in_parallel(lambda dataset: self.ingest(dataset, alias, **options), names, len(names)))

    def run(self, dataset: str, job: str, k: int = 3):
        result = self.rig.client.run(dataset, job, k, regions=2)
        self.exports[job] = result.to_arrow().sort_by("id")
        self._note(job, result.record.folder)

    def _note(self, alias: str, folder: str):
        self.rig.until(lambda: list(self.rig.cluster.dir.glob(f"node*/labels/{folder}.json")))
        self.folders[alias] = folder

    def drop(self, dataset: str, name: str = "b"):
        """Returns once whatever the drop set free has left every disk."""
        drop(self.rig.etcd, dataset, [name])
        self.collect()

    def misdate(self, dataset: str, year: str):
        """Makes it as if the batch `b` had been ingested by a client whose clock was wrong."""
        record = self.rig.etcd.get(keys.batch(dataset, "b"))
        self.rig.etcd.put(record.key, record.value | {"ingested_at": f"{year}-01-01T00:00:00+00:00"})

    def forget_drops(self, *names: str):
        """Makes it as if the `old` batches of these datasets had never been dropped, so that each can stand for its copy."""
        etcd = self.rig.etcd
        self.rig.until(lambda: not self.rig.etcd.list(keys.UNHEARD))
        for dataset in names:
            self.rig.etcd.delete(keys.removed(self.folders[f"{dataset} old"]))
            # A copy that was ingested later would show the drop too.
            (label,), record = of_orphaned_batches(etcd, dataset), etcd.get(keys.batch(dataset, "b"))
            etcd.put(record.key, record.value | {"ordinal": batch_in(label)[1].ordinal})

    def lose(self, alias: str):
        """Deletes every copy of a folder's files."""
        for path, nodes in self.rig.listed(self.folders[alias]).items():
            for node in nodes:
                self.rig.path(node, path).unlink()

    def collect(self):
        pins.purge_dropped(self.rig.etcd)
        for node in membership.members(self.rig.etcd):
            self.rig.wait_for_a_collection(node)

    def live(self, dataset: str) -> dict[str, str]:
        return {batch.name: batch.folder for batch in datasets.list_batches(self.rig.etcd, dataset)}

    def orphans(self, action: str, *words: str, check: bool = True):
        return self.kestrel("orphans", action, *(self.folders.get(word, word) for word in words), check=check)

    def is_orphan(self, alias: str) -> bool:
        return bool(self.rig.etcd.list(keys.orphan(self.folders[alias])))

    def hide(self, job: str, nodes):
        """Kills `nodes`, and makes it as if they alone had the label of that orphan, and had never told of it."""
        for node in nodes:
            self.rig.cluster.kill(node)
        self.rig.until(lambda: not membership.members(self.rig.etcd).keys() & set(nodes))
        self.rig.etcd.delete(keys.orphan_pin(job.split("-")[0], self.folders[job]))

    def bring_back(self, job: str):
        self.rig.cluster.up()
        self.rig.until(lambda: not self.orphans("adopt", job, check=False).returncode)

    def reads_as_before(self, job: str) -> bool:
        return self.rig.client.result(job).to_arrow().sort_by("id") == self.exports[job]


@pytest.fixture(scope="module")
def story(rig):
    story, backup = Story(rig), rig.folder / "backup"
    for dataset in ("again", "other", "renamed", "reshaped", "away", "rerun", "taken", "reused"):
        story.ingest(dataset, "old")
    for dataset in ("same", "corrected", "spare", "early", "recalled", "shaded"):
        story.ingest(dataset, "old", card="c")
    for dataset in ("same", "corrected", "spare", "rerun", "recalled", "shaded"):
        story.run(dataset, f"{dataset}-1")
    for dataset in ("unseen", "hidden"):
        # A second batch keeps the dataset, so that the next is placed on other nodes.
        story.ingest(dataset, "base", name="a", first_id=1000, card="c")
        story.ingest(dataset, "old", card="c")
    story.run("unseen", "unseen-1")
    story.ingest("hasty", "old", card="c")
    story.ingest("maimed", "old", card="c")
    rig.arm("commit.before")
    rig.kestrel("run", "rerun", "--job", "retried", "--k", 3, "--regions", 2, "--detach")
    held = rig.caught("commit.before")
    rig.kestrel("cancel", "retried")
    held.unlink()
    rig.kestrel("backup", backup)

    story.run("early", "early-1")
    drop(rig.etcd, "early", ["b"])
    story.run("hidden", "hidden-1")
    story.run("hasty", "hasty-1")
    story.run("reused", "reused-1")
    # This one has two files, and the result keeps them on the disks after its drop.
    story.run("maimed", "maimed-1")
    changes = {
        "maimed": {"first_id": 1000, "card": "c"},
        "unseen": {"card": "c"},
        "hidden": {"card": "c"},
        "again": {},
        "other": {"first_id": 1000},
        "away": {"first_id": 1000},
        "renamed": {"name": "c"},
        "reshaped": {"name": "c", "dim": 4},
        "same": {"card": "c"},
        "spare": {"card": "c"},
        "recalled": {"card": "c"},
        "shaded": {"card": "c"},
        "corrected": {"card": "d"},
    }
    for dataset, change in changes.items():
        drop(rig.etcd, dataset, ["b"])
        story.ingest(dataset, "new", **change)
    story.ingest("late", "new", card="c")
    story.ingest("only", "new")
    story.ingest("twice", "first", card="c")
    story.run("twice", "twice-1")
    drop(rig.etcd, "twice", ["b"])
    story.ingest("twice", "second", card="d")
    rig.kestrel("delete", "rerun-1")
    for job in (
        "same-2",
        "corrected-2",
        "late-1",
        "rerun-1",
        "taken-1",
        "unseen-2",
        "recalled-2",
        "shaded-2",
    ):
        story.run(job.split("-")[0], job, k=4)
    story.run("rerun", "retried")
    story.collect()
    files = rig.listed()

    rig.kestrel("restore", backup, "--overwrite")
    rig.cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))
    for path, nodes in files.items():
        folder = path.split("/")[0]
        if not rig.etcd.get(keys.known(folder)):
            rig.until(lambda f=folder, nodes=nodes: all(rig.etcd.get(keys.orphan(f, n)) for n in nodes))
    story.forget_drops("same", "spare", "unseen")
    return story


@pytest.mark.parametrize("dataset", ["again", "other", "renamed", "reshaped"])
def test_a_batch_is_adopted_in_place_of_one_whose_files_are_gone(story, dataset):
    story.orphans("adopt", f"{dataset} new")
    assert list(story.live(dataset).values()) == [story.folders[f"{dataset} new"]]
    story.run(dataset, f"{dataset}-after")
    story.kestrel("verify", f"{dataset}-after")


@pytest.mark.parametrize("job", ["rerun-1", "retried"])
def test_a_result_is_adopted_in_place_of_a_job_that_has_no_files(story, job):
    story.orphans("adopt", job)
    story.collect()
    assert story.reads_as_before(job)


def test_a_result_adopted_before_its_batch_keeps_its_columns(story):
    said = story.orphans("adopt", "late-1").stdout
    story.orphans("adopt", "late new")
    story.drop("late")
    assert story.reads_as_before("late-1") and story.folders["late new"] in said
    story.kestrel("verify", "late-1")
    story.kestrel("delete", "late-1")
    story.collect()
    assert story.folders["late new"] not in story.rig.folders_on_disks()


def test_a_result_keeps_its_columns_while_it_is_an_orphan(story):
    story.drop("early")
    story.orphans("adopt", "early-1")
    assert story.reads_as_before("early-1")


def test_a_second_copy_is_kept_for_the_result_that_reads_it(story):
    assert "same-2" in story.orphans("discard", "same new", check=False).stderr
    story.orphans("adopt", "same new", "same-2")
    story.collect()
    assert story.reads_as_before("same-1") and story.reads_as_before("same-2")
    story.run("same", "same-3")
    assert len(story.exports["same-3"]) == 200


def test_both_results_keep_their_columns_if_the_nodes_remember_the_drop_of_the_first_copy(story):
    assert story.orphans("discard", "recalled new", check=False).returncode == 4
    reply = story.orphans("adopt", "recalled new", check=False)
    assert reply.returncode == 4 and "kestrel drop recalled b" in reply.stderr
    story.drop("recalled")
    story.orphans("adopt", "recalled new", "recalled-2")
    story.collect()
    assert story.reads_as_before("recalled-1") and story.reads_as_before("recalled-2")
    story.run("recalled", "recalled-3")
    assert len(story.exports["recalled-3"]) == 200


def test_other_kept_values_are_no_second_copy(story):
    for action in ("adopt", "discard"):
        reply = story.orphans(action, "corrected new", check=False)
        assert reply.returncode == 4 and "last copy" in reply.stderr
    story.drop("corrected")
    story.orphans("adopt", "corrected-2", "corrected new")
    assert story.reads_as_before("corrected-1") and story.reads_as_before("corrected-2")


def test_a_batch_that_was_replaced_can_be_adopted_for_its_results_alone(story):
    assert story.orphans("adopt", "twice second", "--as-dropped", check=False).returncode == 4
    story.orphans("adopt", "twice second", "twice-1")
    assert "--as-dropped" in story.orphans("adopt", "twice first", check=False).stderr
    story.orphans("adopt", "twice first", "--as-dropped")
    story.collect()
    assert story.reads_as_before("twice-1") and story.live("twice") == {"b": story.folders["twice second"]}


def test_only_a_proven_second_copy_is_discarded_without_a_word(story):
    rig, old = story.rig, story.folders["spare old"]
    assert "discard" in story.orphans("adopt", "spare new").stdout
    reply = story.orphans("discard", "spare new", "only new", check=False)
    assert reply.returncode == 4 and "last copy" in reply.stderr
    assert story.is_orphan("spare new") and story.is_orphan("only new")
    story.orphans("discard", "spare new")
    story.orphans("discard", "only new", "--last-copy")
    story.collect()
    assert {story.folders["spare new"], story.folders["only new"], old} & rig.folders_on_disks() == {old}


def test_a_result_does_not_displace_one_that_can_be_read(story):
    orphan = story.folders["taken-1"]
    # As if its holders had been down when the id was used again.
    etcd = story.rig.etcd
    reported = [etcd.get(keys.label(orphan)), *etcd.list(keys.orphan(orphan))]
    etcd.txn(then=[Delete(entry.key) for entry in reported])
    story.run("taken", "taken-1", k=2)
    etcd.txn(then=[Put(entry.key, entry.value, entry.lease) for entry in reported])
    reply = story.orphans("adopt", orphan, check=False)
    assert reply.returncode == 4 and "last copy" in reply.stderr and story.reads_as_before("taken-1")


def test_the_id_of_an_orphaned_result_is_not_run_again(story):
    reply = story.kestrel("run", "reused", "--job", "reused-1", "--k", 2, check=False)
    assert reply.returncode == 4 and f"orphans adopt {story.folders['reused-1']}" in reply.stderr
    story.orphans("discard", "reused-1", "--last-copy")
    story.run("reused", "reused-1", k=2)


def test_another_batch_is_not_dropped_for_having_lost_one_file(story):
    rig, old = story.rig, story.folders["maimed old"]
    for path, nodes in rig.listed(old).items():
        for node in nodes if "kept-" in path else ():
            rig.path(node, path).unlink()
    reply = story.orphans("adopt", "maimed new", check=False)
    assert reply.returncode == 4 and story.live("maimed") == {"b": old}


def test_files_are_not_taken_for_gone_while_a_node_is_down(story):
    rig = story.rig
    rig.kill("node5")
    reply = story.orphans("adopt", "away new", check=False)
    # The operator's own file may be older than the node.
    older = replace(
        rig.config, nodes={name: node for name, node in rig.config.nodes.items() if name != "node5"}
    )
    with pytest.raises(UnavailableError, match="node5"):
        orphans.adopt(older, rig.etcd, story.folders["away new"], orphans.Choices())
    assert "node5" in reply.stderr and story.live("away") == {"b": story.folders["away old"]}
    rig.cluster.up()
    rig.until(lambda: not story.orphans("adopt", "away new", check=False).returncode)
    assert json.loads(rig.kestrel("batches", "away", "--json").stdout)[0]["name"] == "b"
    assert story.live("away") == {"b": story.folders["away new"]}


def test_kept_columns_are_no_second_copy_while_a_node_that_is_down_may_have_their_result(story):
    story.hide("unseen-2", ["node5"])
    replies = [story.orphans(action, "unseen new", check=False) for action in ("adopt", "discard")]
    story.collect()
    story.bring_back("unseen-2")
    assert all("node5" in reply.stderr for reply in replies), replies
    story.rig.until(lambda: not story.orphans("adopt", "unseen new", check=False).returncode)
    assert story.reads_as_before("unseen-2")


def test_the_successor_of_a_remembered_drop_stays_for_a_result_that_only_a_node_that_is_down_has(story):
    story.hide("shaded-2", ["node5"])
    replies = [story.orphans(action, "shaded new", check=False) for action in ("adopt", "discard")]
    story.drop("shaded")
    story.bring_back("shaded-2")
    assert all(reply.returncode for reply in replies), replies
    story.rig.until(lambda: not story.orphans("adopt", "shaded new", check=False).returncode)
    assert story.reads_as_before("shaded-1") and story.reads_as_before("shaded-2")


def test_a_copy_does_not_displace_kept_columns_that_are_only_out_of_reach(story):
    holders = next(iter(story.rig.listed(story.folders["hidden old"]).values()))
    story.hide("hidden-1", holders)
    reply = story.orphans("adopt", "hidden new", check=False)
    story.collect()
    story.bring_back("hidden-1")
    assert story.reads_as_before("hidden-1") and all(node in reply.stderr for node in holders)


def test_a_drop_spares_kept_columns_until_the_nodes_have_told_of_their_orphans(story):
    rig, folder = story.rig, story.folders["hasty-1"]
    holders = [path.parts[-3] for path in rig.cluster.dir.glob(f"node*/labels/{folder}.json")]
    story.hide("hasty-1", holders)
    rig.etcd.delete(keys.label(folder))
    rig.kestrel("backup", backup := rig.folder / "second-backup")
    rig.kestrel("restore", backup, "--overwrite")
    rig.until(lambda: membership.members(rig.etcd).keys() == rig.config.nodes.keys() - set(holders))
    story.drop("hasty")
    reply = rig.kestrel("run", "taken", "--job", "blind", "--detach", check=False)
    story.bring_back("hasty-1")
    assert story.reads_as_before("hasty-1") and reply.returncode == 7
    assert rig.config.nodes[min(holders)].host in reply.stderr
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD))


@pytest.fixture(scope="module")
def twins(start_module_rig):
    """Each dataset has a batch `a`, and an orphan of a batch `b`. In some, the backup has an earlier copy of `b`."""
    rig, earlier = start_module_rig(3), ("left", "revived", "fast", "mended", "pinned")
    names = (*earlier, "repeated", "damaged", "lost", "slow", "read")
    story, backup = Story(rig), rig.folder / "backup"
    story.ingest_each(names, "base", name="a", first_id=1000, card="c")
    story.ingest_each(earlier, "old", card="c")
    story.misdate("fast", "2999")
    for dataset in ("left", "pinned"):
        story.run(dataset, f"{dataset}-0")  # Its kept columns hold that copy on the disks.
    rig.kestrel("backup", backup)
    for dataset in earlier:
        drop(rig.etcd, dataset, ["b"])
    story.collect()
    story.ingest_each(names, "orphan", card="c")
    story.run("read", "read-1")
    rig.kestrel("restore", backup, "--overwrite")
    rig.cluster.wait_for(lambda status: all(node["worker_pid"] for node in status["nodes"]))
    rig.until(lambda: not rig.etcd.list(keys.UNHEARD) and len(rig.etcd.list(keys.LABELS)) > len(names))
    story.forget_drops("left")
    return story


@pytest.mark.parametrize("dataset", ["revived", "fast", "pinned", "damaged", "lost"])
def test_an_orphan_is_still_wanted_after_the_drop_of_a_copy_that_could_not_stand_for_it(twins, dataset):
    """Three copies were dropped before the orphan was ingested. The others go because `adopt` or `status` asks for that."""
    rig, orphan = twins.rig, twins.folders[f"{dataset} orphan"]
    if dataset == "pinned":  # The old copy is whole, but the nodes remember its drop.
        reply = twins.orphans("discard", orphan, check=False)
        assert reply.returncode == 4 and "last copy" in reply.stderr
    if dataset == "damaged":
        twins.ingest(dataset, "twin", card="c")
        twins.lose("damaged twin")
        rig.kill("node2")
        reply = twins.orphans("adopt", orphan, check=False)
        rig.cluster.up()
        assert "`kestrel drop damaged b`, and adopt again" in reply.stderr
    if dataset == "lost":
        twins.ingest(dataset, "twin", card="c")
        assert "whole copy" in twins.orphans("adopt", orphan).stdout
        twins.lose("lost twin")
        rig.until(lambda: not any(rig.listed(twins.folders["lost twin"]).values()))
    twins.drop(dataset)
    reply = twins.kestrel("run", dataset, "--job", f"{dataset}-1", "--k", 3, check=False)
    assert reply.returncode == 4 and orphan in reply.stderr
    twins.orphans("adopt", orphan)


def test_a_second_copy_of_a_batch_that_is_then_dropped_stops_no_job_and_does_not_come_back(twins):
    client, names = twins.rig.client, ("left", "repeated", "slow", "read", "mended")
    # Unless the test above has dropped them, these copies stand in the way of `adopt --all`.
    for dataset in ("revived", "fast", "pinned"):
        if twins.live(dataset)["b"] == twins.folders[f"{dataset} old"]:
            twins.drop(dataset)
    # As `status` advises, the revived copy whose files are gone is dropped, and ingested again.
    twins.rig.until(lambda: not any(twins.rig.listed(twins.folders["mended old"]).values()))
    client.drop("mended", "b")
    twins.ingest_each(names[1:], "twin", card="c")
    twins.misdate("slow", "1999")
    assert "whole copy" in twins.orphans("adopt", "left orphan").stdout
    for dataset in names:
        client.drop(dataset, "b")
    twins.collect()
    for dataset in names:
        assert len(client.run(dataset, f"{dataset}-2", 3)) == 200
    twins.orphans("adopt", "--all")
    twins.collect()
    assert all(twins.live(dataset).keys() == {"a"} for dataset in names) and twins.reads_as_before("read-1")
    for dataset in ("repeated", "left"):  # Their files were kept, for one who asks for them by name.
        twins.orphans("adopt", f"{dataset} orphan")
        assert len(client.run(dataset, f"{dataset}-3", 3)) == 400
