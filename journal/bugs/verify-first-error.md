# `verify` named whichever fault a worker found first

**How it showed.** `test_verify_checks_the_digest_and_the_scores_of_a_commit` failed about one time in seven under load: it wanted a wrong score, and was told of a wrong reason.

**Cause.** Each share of the result raised at its own first fault, and the first worker to answer decided the message. In a small file of repeats, only the reasons differed.

**Fix.** A step of the join returns its faults, and the least of all is reported: scores before reasons, and then the lowest id. In the other passes, the error of the earliest piece is raised, whichever worker ends first.

**Test.** `test_the_fault_that_is_named_does_not_depend_on_which_file_has_it`, in `tests/test_verify.py`. The test that showed it is unchanged.

**Cost.** A wrong result is refused at the end of a pass, and not in the middle.
