# A forked process hung on its first call to a cluster

**How it showed.** After `kestrel.connect`, a child of `multiprocessing` never returned from any call, with its own client or its parent's.

**Cause.** All clients of etcd shared one thread, which a child does not inherit.

**Fix.** That thread, and each client's connections, belong to a process. A child makes its own on first use. A result that the parent opened holds connections to the stores too, and in a child refuses to be read until it is opened again.

**Test.** `test_a_forked_child_can_use_its_own_client_and_its_parents`, in `tests/cluster/etcd/test_half_alive.py`.
