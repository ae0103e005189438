# The first call to a replaced host failed on the old connection

**How it showed.** After a host was replaced, and no reset reached its clients, each one's first call to it failed though it was healthy. The next job blamed those nodes, and redid tasks.

**Cause.** A call that broke an old connection was tried again on a new one. A call that found it silent was not.

**Fix.** An old connection gets a quarter of the limit on silence to show life, and a new one gets the rest (`Client::call` in `crates/store/src/flight/client.rs`). So a dead peer is given up on no later than before.

**Test.** `a_machine_that_was_replaced_without_a_word_is_reached_by_the_first_call` and `a_connection_that_was_begun_while_a_machine_was_gone_does_not_hide_its_replacement`
in `crates/store/tests/store/network.rs`.
