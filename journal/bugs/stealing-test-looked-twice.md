# A test of stealing lost a race with its own second look

**How it showed.** `test_a_thief_that_dies_is_done_without` failed now and then with an `IndexError`.

**Cause.** It waited until some node looked like a thief, and then looked again to choose one. An owner looks like a thief for the 50 ms between its index and its profiles, and that could end between the two looks.

**Fix.** The test kills the node that its wait found. The product is unchanged, and so are the test's limits and workload.

**Test.** That test itself.

**Cost.** None.
