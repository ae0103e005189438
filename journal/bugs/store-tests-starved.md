# The store's tests ran at idle priority, and took a starved peer for a dead one

**How it showed.** In `make --jobs lint test`, at a load of over 100 on 32 cores, `a_machine_that_was_replaced_without_a_word_is_reached_by_the_first_call` failed with "silent for 4.0s".

**Likely cause.** All Rust tests ran at idle priority, which is meant for work with no time limit. But the store's client bears only four seconds of silence, and the test's server was starved with it.
Under such a load, three copies of the store's 37 tests each passed in 23 s at normal priority, while three at idle priority had not ended after 70 s.
The failure itself was not staged again: run alone, the test passed 12 times of 12 at either priority.

**Fix.** The store's tests run at normal priority, after the others. Their limits are unchanged. One crate's failure also no longer keeps the later crates from being tested.
