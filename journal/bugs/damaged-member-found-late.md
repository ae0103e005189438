# A member of etcd that was seen to differ went on for minutes

**How it showed.** A bit flipped in a revision on one member. A command that asked it exited with 7, [as it must](member-acted-alone.md), and said to try again in five minutes.
The nightly script tried three times in 60 s, and gave the night up.

**Cause.** The hosts compared their members' hashes every two minutes. A client that had just seen two members differ told nobody.

**Fix.** Such a client writes the key `etcd-disagreement`: when a vote hears two answers, or when one member reads what another could not. The write compares no revision, so every member makes it.
Each control host already looks at its member every 10 s. It now reads that key too, and compares the hashes if it has been written since. Any number of reports cost one comparison for each look.
A report decides nothing: a member is still set aside only by two witnesses, in two comparisons. A vote may also hear two answers because a write came between them, which costs one needless comparison.

The nightly script pauses for 30, 90 and 180 s. That covers damage which nobody has reported, as when only the read-only credential has met it.

| Option | Why not |
|---|---|
| Compare every 10 s | Each comparison has every member read its whole database, for each of the three hosts, to find a fault that may never come. |
| A page on each control host, which the client calls | The client must then reach the damaged member's host, and wait for those that are down. The key reaches every member through the log. |
| Compare the members' current revisions | They differ only once a write has gone two ways, and on a busy catalog they differ between any two reads. |
| Send the failed write again to another member | Two members would hold different batches until one is replaced, and the client cannot tell which is sound. |

**Test.** `test_a_member_that_is_found_to_differ_is_replaced_before_its_next_periodic_comparison`, in `tests/cluster/etcd/test_one_damaged_member.py`. It replaces the test that was expected to fail, which wanted the first ingest to succeed.
That ingest still exits with 7. The member is then replaced, the ingest is repeated, and a job has all the points.
The other tests of that file need the damage to last, so they hold the comparison at the failpoint `etcd.before_compare`.

`test_no_job_begins_on_a_member_that_has_missed_a_batch` failed once on a busy machine, and the new report was the first suspect. It failed alike before this change, given a pause of 4 s:
a node that asked the damaged member reported the batch as an orphan, and `run` refused before the vote that the test is about. Its nodes now do no maintenance.

That refusal was first taken for right, and was a bug of its own. It exited with 4, which no script retries, and advised adopting or discarding an acknowledged batch.
`orphans discard --last-copy` then wrote the tombstone on the damaged member, and a node deletes a folder on the word of the member that it asks.
Both now have a second member confirm that the folder has no manifest, and otherwise exit with 7 (`completeness.confirm_orphan`, and `test_false_orphans.py`).

**What stays.** Until it is replaced, the member can fail a command or hold up a job. Nothing is acknowledged or committed on its word alone. The user's own etcd is not compared or mended by Kestrel.
