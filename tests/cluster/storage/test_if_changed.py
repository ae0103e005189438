"""`ingest --if-changed` skips a feed only if its batch holds just that feed, and is safe."""

import time

from kestrel.errors import ConflictError, InputError


def feed_of(rig, name: str, first_id: int = 0):
    (folder := rig.folder / name).mkdir()
    rig.parquet(50, first_id).rename(folder / "part.parquet")
    return folder


def command(dataset: str, feed) -> tuple:
    return "ingest", dataset, feed, "--batch=monday", "--if-changed"


def let_the_files_age():
    """A batch's time is in whole seconds, and these files are to be older than it."""
    time.sleep(1.1)


def test_a_file_that_arrives_during_the_ingest_is_noticed_by_the_next(rig):
    """A feed with a bad row is read from a sifted copy, which does not show the new file."""
    feed = feed_of(rig, "late")
    rig.parquet(1).rename(feed / "repeat.parquet")
    ingest = *command("late", feed), "--reject-to", rig.folder / "rejects.csv"
    rig.arm("ingest.before_upload")
    client = rig.cluster.popen(*ingest)
    held = rig.caught("ingest.before_upload")
    rig.parquet(50, 50).rename(feed / "late.parquet")
    let_the_files_age()
    held.unlink()
    assert client.communicate() and client.returncode == InputError.exit_code
    rig.kestrel(*ingest)
    assert [batch.points for batch in rig.client.batches("late")] == [100]


def test_another_feed_does_not_pass_for_the_batch_by_being_older(rig):
    wrong, right = feed_of(rig, "wrong"), feed_of(rig, "right", 50)
    let_the_files_age()
    (link := rig.folder / "current").symlink_to(wrong)
    rig.kestrel(*command("linked", link))
    link.unlink()
    link.symlink_to(right)
    assert rig.kestrel(*command("linked", link), check=False).returncode == ConflictError.exit_code


def test_an_unchanged_feed_is_read_only_if_its_batch_has_lost_a_file(rig):
    feed = feed_of(rig, "lost")
    let_the_files_age()
    folder = rig.client.ingest("lost", feed, batch="monday").folder
    unread = rig.arm("ingest.before_upload", "error")
    rig.kestrel(*command("lost", feed))
    unread.unlink()
    name = min(rig.listed(folder))

    def is_gone() -> bool:
        for node in rig.config.nodes:
            rig.path(node, name).unlink(missing_ok=True)
        return not rig.listed(folder)[name]

    rig.until(is_gone)
    rig.kestrel(*command("lost", feed))
    assert len(rig.listed(folder)[name]) >= 2
    assert len(rig.client.run("lost", "lost").to_arrow()) == 50
