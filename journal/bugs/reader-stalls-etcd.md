# A reader could stall etcd

**How it showed.** A dozen requests with the read-only token stopped all writes, and thirty outlasted a restart.

**Cause.** The gateway passed on any number of comparisons, through the Raft log, where every member scanned the whole catalog for each. Readers could also take all of a host's turns, and so keep it from answering the other hosts.

**Fix.** A request may have four comparisons, none over a range but the fence's, and may read no key twice. Only an empty transaction goes through the log. Each token has its own turns, and readers have at most two requests at work on any one page.
At first only the gateway had that limit. Sixty-four readers of `/metrics/cluster` then took a node from 80 MB to 790 MB, and as many of `/etcd-report` did the same to a supervisor.

**Test.** `test_a_reader_cannot_have_etcd_go_through_the_catalog_many_times`, `test_readers_have_only_a_few_of_any_page_made_at_once` and `test_readers_that_take_every_turn_do_not_keep_the_hosts_from_each_other`, in `tests/cluster/host/test_security.py`.

**Cost.** A read through the gateway is two requests to etcd, where it was one.
