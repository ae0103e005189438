# The fault check missed planted bugs

**Found by** [the last check before `91b70f1`](../measurements/last-check.md), which also left out the bugs in Rust.

**Cause and fix.** [Do the tests bite?](../measurements/do-the-tests-bite.md#planted-bugs) has what was wrong with the check, and every run since.

**Test.** `make planted-bugs`.

**What is left.** [A second run](../measurements/do-the-tests-bite.md#planted-bugs-again) had one miss, whose cause was not found.

**Cost.** None for users.
