# `adopt --all` committed a cancelled job, or a deleted result

**Found by.** An independent check of restores.

**How it showed.** A host that was down kept a result that had been replaced, or the label of a job that was then cancelled. After a
restore, `adopt --all` committed it, and readers got its rows.

**Cause.** A label is stored before the commit, and adoption took it for proof. Nothing but the catalog knew of a deletion.

**Fix.** `adopt --all` takes a result only if a holder's mark shows that it was sealed, no node remembers its deletion, and no other such
orphan has its id. It leaves the rest for the operator to name. Each holder notes the drops and deletions that it sees, and reports them
after a restore (`restore/removals.py`).

**What did not work.** Marks alone tell a cancelled job from a committed one, but not a deleted result from a live one. The early collection
of a stopped job's labelled folder stays, since it spares the operator the question.

**Test.** `test_a_result_that_readers_did_not_have_is_left_to_the_operator` in `tests/cluster/restore/test_as_it_was.py`.

**Cost.** A result that committed in the moment before a restore may need to be named. A node keeps up to 2,000 empty files, and reads one
key in each pass. If every holder missed a deletion, nothing shows it, and the operator must still delete the job again.
