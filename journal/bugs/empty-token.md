# An empty token admitted anyone

**How it showed.** With an empty `read-token` file, a host gave the whole catalog to a request with no token.

**Cause.** The HTTPS ports compared the header with whatever the file held.

**Fix.** `Secrets.read` refuses an empty file, and a host reads all its secrets before it starts.

**Test.** `test_a_host_refuses_an_empty_token`, in `tests/cluster/host/test_security.py`.
