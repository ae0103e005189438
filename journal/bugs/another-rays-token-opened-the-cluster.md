# Another Ray's token in the shell opened the cluster, even after `rotate`

**Found by** testers of `ba6d3ef2`.

**How it showed.** With `RAY_AUTH_TOKEN` set for `kestrel up`, the cluster's Ray took that token and not its own.

**Cause.** Ray prefers that variable to the file that Kestrel names, and children inherited it.

**Fix.** Kestrel's own Ray inherits no variable that sets its token, its TLS, its address or its Redis. On the user's Ray, `secrets/ray-token` now wins over the variable too.

**Test.** `test_ray_wants_the_full_token_on_every_port_of_a_cluster_without_tls` in `tests/cluster/host/test_security.py`, which now has a stranger's token in the shell.

**Cost.** None.
