# A stranger's long headers took a node's memory

**Found by** testers of `ba6d3ef2`.

**How it showed.** 64 connections without a token took a node of 1 GiB to over twice that.

**Cause.** `http.server` takes 100 lines of 64 KiB, and parses them before the token is looked at.

**Fix.** A request's head may have 16 KiB in all, and the connection is closed beyond that. A stranger's body is read in pieces and dropped.

**Test.** `test_a_request_with_long_headers_is_cut_off` in `tests/cluster/host/test_security.py`.

**Cost.** None.
