# `drain` counted corrupt copies, and waited for ever for lost ones

**How it showed.** A node was down, and its file had been copied to a stand-in. Both other copies were then damaged. `drain` said that the node
could be switched off, though its disk had the last good copy. Had the damage been known, `drain` would have waited for ever, in silence.

**Cause.** It counted the catalog's lists of copies. Repair reads a file through when it moves it, but nothing reads one that needs no move.

**Fix.** Before it returns, `drain` has the other holders read through each file that the node is still listed for. A corrupt copy is thereby set aside,
and rebuilt. If files stay damaged, or have no holder that is up, and their number has not fallen for `stall_seconds`, it exits with 7 and names one.
A holder that does not answer the client is taken at the catalog's word, as before, so that a cut link stops no drain, but only beside a copy that was read.
The first form of this fix lacked that condition, and exited with 0 when both other holders were silent. A silent holder is asked again on each pass.

**Test.** `test_a_drain_does_not_count_on_a_corrupt_copy` and the test after it, in `tests/data/test_maintenance.py`,
and `test_a_drain_does_not_count_on_silent_holders_alone`, in `tests/data/test_silent_holders.py`.

**Cost.** The drain of a node that is down has both other copies of its files read once, where they lie. One that is up is listed for few files by then.
A client that can reach etcd but neither holder of such a file gets exit 7.

**A bad copy whose holder then fell silent** was taken at the catalog's word again on the next pass, so `drain` could exit with 0 over one good copy. A failing disk may do just that.
A copy that was found bad now counts only once it has been read and found good. The test is `test_a_drain_does_not_count_a_copy_that_was_bad_before_its_holder_fell_silent`.
