# `verify` killed the workers of small nodes

**How it showed.** On nodes of 448 MiB a job ran well, and its `verify` killed workers again and again. When the victim was the verifier, the next one began the same request, for ever.

**Cause.** The join took 8 million points at a time whatever the nodes' memory, and failures were counted in the verifier's own memory.

**Fix.** Shares and buckets take at most a quarter of the smallest node's memory, a large file is cut into several shares, and a batch of wide rows is shorter. A file is held once and not twice, and freed memory goes back to the system after each piece. The request in etcd counts the verifiers that have begun it, and the fifth answers with exit 7.

**Test.** `test_verify_keeps_to_the_memory_of_small_nodes` and `test_a_request_that_ends_its_verifiers_is_given_up`, in `tests/cluster/verify/test_verify_faults.py`.

**Cost.** Smaller nodes write more temporary files. A request has a new field, `begun`, which older releases pass over.
