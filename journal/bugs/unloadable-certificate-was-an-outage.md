# A certificate that could not be loaded passed for an outage

**Found by** an independent check of the operator's tools.

**How it showed.** With a client certificate of X.509 version 1 for the user's etcd, hosts waited for ever, and commands said that etcd was down.

**Cause.** The certificate was loaded at the first connection, whose errors all became "cannot connect".

**Fix.** It is loaded when the client is made. The error names the files, and exits with 3.

**Test.** `test_a_certificate_of_version_1_is_not_taken_for_an_outage` in `tests/cluster/etcd/test_users_etcd.py`.

**Cost.** Each client parses its certificate once more. Version 1 is still refused, since the TLS library cannot load it.
