# One peer's bad certificate was taken for a refusal of the client's own

**Found by** an independent check of the operator's tools.

**How it showed.** A member of the user's etcd restarted with a bad certificate, and the nodes that used it stayed down. A member that ran through a rotation kept the others from ever starting. If it was the first host, every reader got exit 11.

**Cause.** A failed handshake counted as a sign of life, so the client never left that member. A search for another preferred one denial to all other news, and the readers' loop over the hosts ended at the first.

**Fix.** A failed handshake is an unanswered request. The credential is blamed only if two members refuse it and none takes it, or for a reader, if most control hosts refuse it. A host's own processes never blame it, and `web.ask` makes any untrusted host an unavailable one. The stores' errors blame it only if every node that was tried refused it.

**What did not work.** At first one such verdict was enough, and the test failed once in five runs with only one bad member. We infer that a second connection still held the error of an earlier handshake. It now takes three verdicts in a row.

**Test.** `test_a_client_leaves_a_member_whose_new_certificate_is_bad` in `tests/cluster/etcd/test_users_etcd.py`, and `test_a_member_that_runs_through_a_rotation_is_one_host_that_is_down` in `tests/cluster/host/test_bad_peers.py`.

**Cost.** With a revoked credential and most hosts off, a command exits with 7 and not 11.
