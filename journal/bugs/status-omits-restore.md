# `status` did not say that only a restore could help

**How it showed.** With two members' hosts gone for good, it said only that etcd waits for them.

**Cause.** The advice was given only once those hosts had answered, with empty disks.

**Fix.** A member that alone has its data also names `kestrel restore`.

**Test.** `test_the_last_member_that_answers_names_the_way_out`, in `tests/cluster/etcd/test_cold_start.py`.
