# A test of notice passed although its aim was missed

**Found by** an independent reading of the tests of `91b70f1`.

**Cause.** `notice_halves_the_cost_of_a_tenth_of_the_hosts_where_helpers_can_do_least` asked only that notice halve the cost of a loss. That allowed 1.3 to 1.7 times the calm time, where the aim is 1.25.

**Fix.** The aim has a test of its own. [Do the tests bite?](../measurements/do-the-tests-bite.md#older-tests) judges the changes to `notice.rs`.

**Test.** `a_tenth_of_the_hosts_cost_at_most_a_quarter_more_time_where_helpers_can_do_least`. Both are expected to fail: the job's time is [a known issue](../../docs/known-issues.md#a-job-fails-or-waits).
