# Adoption and `orphans copy` called whole files lost

**Found by** testers of ba6d3ef2.

**How it showed.** Both exited with 10 around a restart of two holders, and `adopt` advised discarding the last copy. `adopt --all` also said nothing of orphans without labels.

**Cause.** `adopt` asked the nodes that had reported when the command began, but judged who was down by a later list. `copy` never asked who was down.

**Fix.** Both use one function, which asks every member before it calls a file lost, and exits with 7 while any node is down. `orphans write-off` ends that wait, now also for a host that died after it had reported, which `drain` refuses. `adopt --all` lists the orphans without labels.

**Test.** `test_files_are_not_called_lost_while_their_holders_are_down_or_yet_to_report` in `tests/cluster/restore/test_before_the_adoption.py`.

**Cost.** A partial copy needs dead hosts to be written off first.
