# A test of drains on Ray failed on a busy machine

**Found by** the whole suite, at a load of 300, and then one run of six.

**How it showed.** `test_nodes_that_are_drained_in_turn_cost_no_task` found a task that was done twice.

**Cause.** The test was wrong. In the run that was kept, a `scan` was late, and got a second attempt six seconds before any node left. Both ended.

**Fix.** It now allows a second attempt only if that began before the first `match`, which every drain follows.

**Test.** The same.
