# A member of etcd whose host had a new address never came back

**Found by** an independent check of the operator's tools.

**How it showed.** The host's node joined, but its member did not. `etcd replace` and `etcd ctl` exited with 1.

**Cause.** A member was matched to its host by the address that the host's name had now.

**Fix.** A member is known by its name, which is its host's. Its supervisor tells etcd of a new address, and joins by the addresses that etcd lists. A host whose certificate does not name its address, or is another authority's, stays off and says why: it would otherwise take a seat or become Ray's head, and nobody could talk to it.

**Test.** `test_one_host_loses_its_name_and_another_returns_with_a_new_address` and `test_a_host_that_nobody_would_trust_stays_off_and_asks_for_no_key` in `tests/cluster/host/test_bad_peers.py`.

**Cost.** A host with a new address and its old certificate used to serve its files, though it had no workers. It now waits for `kestrel issue`.

**What an independent check of the fix found.** Once all three members had moved in turn, an untouched node stayed down. Its lease was renewed at their first addresses, so it never learnt that it had expired. A lease now counts as lost once two of those addresses have changed. Waiting for all to change failed, since a control host without a member kept its own. Only that check's script shows it.
