# `drain` counted corrupt copies, and waited for ever for lost ones

**How it showed.** A node was down, and its file had been copied to a stand-in. Both other copies were then damaged. `drain` said that the node
could be switched off, though its disk had the last good copy. Had the damage been known, `drain` would have waited for ever, in silence.

**Cause.** It counted the catalog's lists of copies. Repair reads a file through when it moves it, but nothing reads one that needs no move.

**Fix.** There is one rule: `drain` counts a copy only if it was read through, or made, during that very call. Before it returns, each file that the node still holds
must have such copies on two hosts that stay. A corrupt copy is set aside by the reading, and rebuilt.

Repair counts any holder that has its lease, so it does nothing about one that is merely silent. `drain` therefore has another host fetch the file from a copy that was read,
and lists the new copy as repair would. That write also compares that the new holder is not being drained itself. If the silent copy turns out to be good, repair reads it and removes the extra one.
If files stay short of two such copies, and their number has not fallen for `stall_seconds`, `drain` exits with 7 and names one.

**Three forms that failed.** Each took a silent holder at the catalog's word, so that a cut link would stop no drain.

| A silent holder counted | `drain` exited with 0 |
|---|---|
| always | when both other holders were silent |
| beside one copy that was read | when a copy was found bad, and its holder then fell silent, as a failing disk may |
| the same, unless it had been found bad | when that drain was repeated, since the second call knew nothing of the first |

Keeping the findings in etcd would not have helped: a copy may be bad although nobody has found it so.

**Test.** `test_a_drain_does_not_count_on_a_corrupt_copy` and the test after it, in `tests/cluster/repair/test_maintenance.py`,
and `test_a_drain_counts_no_silent_holder` and the two after it, in `tests/cluster/repair/test_silent_holders.py`.
The first of those three replaces a test that demanded exit 0 with one holder silent and no other host, which is the bug itself.

**Cost.** The drain of a node that is down has both other copies of [every file that it may hold](drain-passed-over-unlisted-copies.md) read once, where they lie. One that is up is listed for few files by then.
Each file of a silent holder is copied once more. If the node is down, a holder is silent, and no other host can take the copy, as in a cluster of three, `drain` exits with 7 until that holder answers.
So it does for a client that can reach etcd but neither holder.
