"""What a cluster spends on mending itself follows what has changed, and not what the catalog holds."""

import random
import signal

from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.manifest import Copies, DurableFile, Manifest
from kestrel.cluster.context import Context
from kestrel.cluster.etcd import Entry, Etcd, Session
from kestrel.cluster.membership import HEAD_KEY, WORKERS
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.repair import maintenance
from kestrel.cluster.repair.holdings import Holdings

NODES = ["a", "b", "c", "d"]


def test_holdings_that_follow_each_change_equal_fresh_ones_and_decode_only_that_change(monkeypatch):
    draw, decoded, decode = random.Random(0), [], Copies.decode
    monkeypatch.setattr(Copies, "decode", lambda value: decoded.append(value) or decode(value))
    manifests, copies, followed = {}, {}, None
    for revision in range(1, 600):
        folder, name, step = draw.choice("xyz"), f"file{draw.randrange(9)}", draw.random()
        manifests, copies = dict(manifests), dict(copies)
        if step < 0.1:
            files = [DurableFile(f"file{n}", 1, "sum", 1, tuple(draw.sample(NODES, 2))) for n in range(8)]
            key = keys.manifest(folder)
            manifests[key] = Entry(key, Manifest("owner", files).encode(), revision, revision, 0)
        elif step < 0.13:
            manifests.pop(keys.manifest(folder), None)
        elif step < 0.4:
            copies.pop(keys.copies(folder, name), None)
        else:
            *nodes, leaving = draw.sample(NODES, 3)
            key = keys.copies(folder, name)
            copies[key] = Entry(key, Copies(tuple(nodes), (leaving,)).encode(), revision, revision, 0)
        decoded.clear()
        followed = Holdings("a", manifests, copies, followed)
        assert len(decoded) <= 1
        fresh = Holdings("a", manifests, copies)
        assert {*followed.listed} == {*fresh.listed} == {*followed.compare({})}
        assert sorted(followed.unknown_folders()) == sorted(fresh.unknown_folders())


def test_a_node_owns_up_to_its_lost_copies_without_fetching_their_manifest_for_each(start_rig, monkeypatch):
    rig = start_rig(2, repair_after_seconds=3600)
    rig.client.ingest("cards", rig.points(9000))
    rig.kill("node1")
    lost = [name for name, nodes in rig.listed().items() if "node1" in nodes]
    for name in lost:
        rig.path("node1", name).unlink()
    fetched, txn = [], Etcd.txn

    def counting(*arguments, **options):
        outcome = txn(*arguments, **options)
        fetched.extend(
            e for read in outcome.reads for e in read if e.key.startswith(keys.MANIFESTS) and e.value
        )
        return outcome

    config = rig.config
    with Session(rig.etcd, 60) as session, monkeypatch.context() as patch:
        patch.setattr(Etcd, "txn", counting)
        maintenance.reconcile(Context(config, config.nodes["node1"], rig.etcd, session))
    assert len(fetched) == 1 < len(lost)
    assert not any("node1" in nodes for nodes in rig.listed().values())


def test_a_new_head_of_ray_opens_before_it_removes_the_old_workers(start_rig):
    rig = start_rig(3)
    old = rig.etcd.get(HEAD_KEY)
    with Session(rig.etcd, 3600) as session:
        rig.etcd.put(key := WORKERS + "gone", {"epoch": old.created}, session.id)
        began = rig.etcd.get(key).modified
        ProcessRegistry(rig.config, old.value["host"]).find("head").signal(signal.SIGKILL)
        rig.until(lambda: not rig.etcd.get(key))

    def first_change(prefix: str, is_wanted) -> int:
        changes = (change for some in rig.etcd.changes(prefix, began) for change in some)
        return next(entry.modified for is_deleted, entry in changes if is_wanted(is_deleted, entry))

    opened = first_change(HEAD_KEY, lambda is_deleted, entry: not is_deleted and "cluster_id" in entry.value)
    assert opened < first_change(key, lambda is_deleted, _: is_deleted)
